//! The settings of one run. Each seed draws its own, with limits small enough to be reached.

use kairn_member::FundingPolicy;
use kairn_protocol::{AssetId, MemberId, Parameters, limits::MAX_AMOUNT};
use kairn_replica::ReplicaConfig;

use crate::simulation::{FaultKind, random::Random};

/// The simulated time for which commands and faults start.
pub(crate) const FAULT_PHASE_MS: u64 = 10_000;

#[derive(Debug)]
pub(crate) struct Settings {
    pub replica_count: u64,
    pub instrument_count: u32,
    /// One for each member.
    pub funding_policies: Vec<FundingPolicy>,
    pub parameters: Parameters,
    pub max_opening_balance: u64,
    pub max_network_delay_ms: u64,
    /// The probability that one step of a thread is delayed, also without a fault.
    pub thread_delay_probability: f64,
    /// A random subset, so that some runs repeat a few kinds many times.
    pub fault_kinds: Vec<FaultKind>,
    pub max_fault_gap_ms: u64,
}

impl Settings {
    pub fn generate(random: &Random) -> Self {
        let defaults = Parameters::default();
        let batch_interval_ms = random.choose_item([500, 800, 1_200]);
        let parameters = Parameters {
            batch_interval_ms,
            funding_timeout_ms: batch_interval_ms / random.draw_from(2..=5),
            is_readmission_enabled: random.draw_bool(0.8),
            max_batch_trades: random.choose_item([40, defaults.max_batch_trades]),
            max_retry_trades: random.choose_item([30, defaults.max_retry_trades]),
            ..defaults
        };
        let generate_policy = |_| FundingPolicy {
            batch_cash_limit: random.choose_item([None, Some(300), Some(2_000), Some(MAX_AMOUNT)]),
            daily_cash_limit: random.draw_bool(0.2).then_some(3_000),
            requires_own_record: random.draw_bool(0.1),
        };
        let mut fault_kinds = random.shuffle_items(FaultKind::ALL.to_vec());
        fault_kinds.truncate(random.draw_from(2..=FaultKind::ALL.len()));
        Self {
            replica_count: random.choose_item([3, 5]),
            instrument_count: random.draw_from(1..=3),
            funding_policies: (0..random.draw_from(3..=4)).map(generate_policy).collect(),
            parameters,
            max_opening_balance: random.choose_item([500, 3_000, 50_000]),
            max_network_delay_ms: random.choose_item([1, 3, 10, 25]),
            thread_delay_probability: random.choose_item([0.0, 0.1, 0.5]),
            fault_kinds,
            max_fault_gap_ms: random.choose_item([500, 1_200, 2_500]),
        }
    }

    pub fn list_members(&self) -> impl Iterator<Item = MemberId> + use<> {
        (0..self.funding_policies.len() as u16).map(MemberId)
    }

    /// Returns cash and every instrument.
    pub fn list_assets(&self) -> impl Iterator<Item = AssetId> + use<> {
        (0..=self.instrument_count).map(AssetId)
    }
}

/// Draws one replica's local settings. They differ between replicas, and must not affect a result.
pub(crate) fn randomize_tuning(random: &Random, config: &mut ReplicaConfig) {
    config.tuning.snapshot_interval_batches = random.choose_item([1, 3, 8]);
    config.tuning.local_history_batches = random.choose_item([2, 1_000]);
    config.archive_directory = random.draw_bool(0.3).then(|| "/archive".into());
    let consensus = &mut config.consensus;
    consensus.log_cache_bytes = random.choose_item([1 << 10, consensus.log_cache_bytes]);
    consensus.log_segment_bytes = random.choose_item([8 << 10, 1 << 20]);
    consensus.retained_log_bytes = random.choose_item([0, 0, 4 << 10, 1 << 20]);
}
