//! The settings of one run. Each seed draws its own, with limits small enough to be reached.

use kairn_protocol::Parameters;
use kairn_replica::testing::Machine;

use crate::{FaultKind, WorkloadKind, WorkloadSpec, random::Random};

/// About the simulated time for which commands and faults start.
const LOAD_DURATION_MS: u64 = 10_000;

#[derive(Clone, Debug)]
pub struct Settings {
    /// Its seed is that of the whole run.
    pub workload: WorkloadSpec,
    pub parameters: Parameters,
    pub replica_count: u64,
    pub gateway_count: u16,
    /// Most outages of a seed are too short to reduce the active set with the default, which `None` selects.
    pub inactive_timeout_ms: Option<u64>,
    pub max_network_delay_ms: u64,
    /// The probability that one step of a thread is delayed, also without a fault.
    pub thread_delay_probability: f64,
    /// A random subset, so that some runs repeat a few kinds many times.
    pub fault_kinds: Vec<FaultKind>,
    pub max_fault_gap_ms: u64,
}

impl Settings {
    pub fn generate(seed: u64) -> Self {
        let (random, defaults) = (Random::new(!seed), Parameters::default());
        let batch_interval_ms = random.choose_item([500, 800, 1_200]);
        let mut fault_kinds = random.shuffle_items(FaultKind::ALL.to_vec());
        fault_kinds.retain(|kind| kind.can_overlap());
        let gateway_count = random.choose_item([0, 0, 1, 2, 3]);
        fault_kinds.retain(|kind| gateway_count > 0 || !kind.needs_gateways());
        fault_kinds.truncate(random.draw_from(2..=fault_kinds.len()));
        // This one kind has six misbehaviors, and a member leaves a gateway at its first forgery.
        if fault_kinds.contains(&FaultKind::FaultyGateway) {
            fault_kinds.extend([FaultKind::FaultyGateway; 5]);
        }
        Self {
            workload: WorkloadSpec {
                seed,
                rate: random.choose_item([10, 20]),
                batch_count: LOAD_DURATION_MS.div_ceil(batch_interval_ms),
                member_count: random.draw_from(4..=5),
                instrument_count: random.draw_from(1..=3),
                batch_interval_ms,
                ..WorkloadSpec::new(WorkloadKind::Mixed)
            },
            parameters: Parameters {
                batch_interval_ms,
                funding_timeout_ms: batch_interval_ms / random.draw_from(2..=5),
                is_readmission_enabled: random.draw_bool(0.8),
                max_batch_trades: random.choose_item([40, defaults.max_batch_trades]),
                ..defaults
            },
            gateway_count,
            replica_count: random.choose_item([3, 5]),
            max_network_delay_ms: random.choose_item([1, 3, 10, 25]),
            thread_delay_probability: random.choose_item([0.0, 0.1, 0.5]),
            fault_kinds,
            max_fault_gap_ms: random.choose_item([300, 700, 1_400]),
            inactive_timeout_ms: random.choose_item([Some(100), Some(1_000), None]),
        }
    }

    /// Replaces the seed's own faults, and adds the gateway that `fault_kinds` need.
    pub fn with_faults(mut self, fault_kinds: &[FaultKind]) -> Self {
        let needs_gateways = fault_kinds.iter().any(|kind| kind.needs_gateways());
        self.gateway_count = self.gateway_count.max(needs_gateways.into());
        Self { fault_kinds: fault_kinds.to_vec(), ..self }
    }
}

/// Draws one replica's local settings. They differ between replicas, and must not affect a result.
pub(super) fn randomize_tuning(random: &Random, machine: &mut Machine) {
    // With several cores, the pipeline prepares entries concurrently.
    machine.core_count = random.choose_item([1, 2, 8]);
    let config = &mut machine.config;
    config.tuning.snapshot_interval_batches = random.choose_item([1, 3, 8]);
    config.tuning.local_history_batches = random.choose_item([2, 1_000]);
    config.archive_directory = random.draw_bool(0.3).then(|| "/archive".into());
    let consensus = &mut config.consensus;
    consensus.log_cache_bytes = random.choose_item([1 << 10, consensus.log_cache_bytes]);
    consensus.log_segment_bytes = random.choose_item([8 << 10, 1 << 20]);
    consensus.retained_log_bytes = random.choose_item([0, 0, 4 << 10, 1 << 20]);
}
