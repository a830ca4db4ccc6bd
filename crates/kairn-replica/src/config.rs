//! `replica.toml`.

use std::path::{Path, PathBuf};

use kairn_api::{ConfigError, Validate, load_toml, resolve_path, validate_address};
use kairn_consensus::ConsensusTuning;
use kairn_http::ServerConfig;
use serde::{Deserialize, Serialize};

/// One replica's configuration. Relative paths in the file are relative to the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaConfig {
    pub id: u64,
    pub network_file: PathBuf,
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    pub listen_address: String,
    /// Where history older than `tuning.local_history_batches` moves. Without it, none is moved.
    pub archive_directory: Option<PathBuf>,
    /// The health checks, metrics and web console, which are off if absent.
    pub console: Option<ConsoleConfig>,
    /// Replicas that are permanently dead, so that a restart of the whole cluster does not wait for
    /// them. Each counts as a lost disk.
    #[serde(default)]
    pub lost_replicas: Vec<u64>,
    #[serde(default)]
    pub tuning: Tuning,
    #[serde(default)]
    pub consensus: ConsensusTuning,
    pub fault_injection: Option<FaultInjection>,
}

pub type ConsoleConfig = ServerConfig<7500>;

/// Local settings. They affect speed and resource use, never a result.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// A follower that forwards at least this many bytes a second also sends them to the other
    /// followers, which relieves the leader's network. Below it, the further packets would cost more
    /// than they gain. See `journal/dissemination.md`.
    /// The gateways broadcast from the same total rate.
    pub broadcast_bytes_per_second: u64,
    /// One member's quota of command bytes per second, for each core of the replica.
    pub member_bytes_per_second_per_core: u64,
    /// The bytes of old history per second that all clients together may read while trades arrive, for
    /// each core of the replica, less half a core.
    pub history_bytes_per_second_per_core: u64,
    /// As the unsettled trades near this number, this replica admits smaller batches while it leads. With 0 it is
    /// what fits the smallest replica's memory.
    pub max_unsettled_trades: u64,
    /// A snapshot is due after this many log bytes, or the last snapshot's size if that is larger.
    pub snapshot_interval_bytes: u64,
    /// A snapshot is also due after this many batches.
    pub snapshot_interval_batches: u64,
    /// Below this much free disk space, new trades are refused.
    pub min_free_disk_bytes: u64,
    /// The number of recent batches whose history stays out of the archive.
    pub local_history_batches: u64,
    /// The rate at which stored history, and again the snapshot, is read to find damage.
    pub scrub_bytes_per_second: u64,
    /// The heap memory that is touched at start, whatever the network's size. With 4 GiB, a cold start
    /// at 2,000,000 trades/s had an ack p99 of 93 to 112 ms instead of 171 to 578. It is 0 because the
    /// memory stays resident; set it if a new process must take such a rate at once. See `journal/memory.md`.
    pub min_prefault_bytes: u64,
    /// A sorted run of the trade-id index holds 2 to this power records; from 6 to 20.
    pub index_run_bits: u32,
    /// This and the next two have no effect. They are read so that the files of release 0.6.0 load.
    #[serde(rename = "forward_interval_ms", skip_serializing)]
    pub obsolete_forward_interval_ms: u64,
    #[serde(rename = "proposal_interval_ms", skip_serializing)]
    pub obsolete_proposal_interval_ms: u64,
    #[serde(rename = "tick_interval_ms", skip_serializing)]
    pub obsolete_tick_interval_ms: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            broadcast_bytes_per_second: 768 << 10,
            member_bytes_per_second_per_core: 4 << 20,
            history_bytes_per_second_per_core: 32 << 20,
            max_unsettled_trades: 0,
            snapshot_interval_bytes: 64 << 20,
            snapshot_interval_batches: 60,
            min_free_disk_bytes: 1 << 30,
            local_history_batches: 8_640,
            scrub_bytes_per_second: 4 << 20,
            min_prefault_bytes: 0,
            index_run_bits: kairn_storage::TradeIndexOptions::default().run_bits,
            obsolete_forward_interval_ms: 0,
            obsolete_proposal_interval_ms: 0,
            obsolete_tick_interval_ms: 0,
        }
    }
}

/// For rehearsals only: the replica obeys the [`crate::Faults`] in `control_file`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultInjection {
    pub control_file: PathBuf,
}

impl ReplicaConfig {
    pub fn new(
        id: u64,
        network_file: impl Into<PathBuf>,
        key_file: impl Into<PathBuf>,
        data_directory: impl Into<PathBuf>,
        listen_address: impl Into<String>,
    ) -> Self {
        Self {
            id,
            network_file: network_file.into(),
            key_file: key_file.into(),
            data_directory: data_directory.into(),
            listen_address: listen_address.into(),
            archive_directory: None,
            console: None,
            lost_replicas: Vec::new(),
            tuning: Tuning::default(),
            consensus: ConsensusTuning::default(),
            fault_injection: None,
        }
    }

    pub fn load(config_file: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_toml(config_file)?;
        let paths = [&mut config.network_file, &mut config.key_file, &mut config.data_directory]
            .into_iter()
            .chain(&mut config.archive_directory)
            .chain(config.console.iter_mut().flat_map(ConsoleConfig::iter_paths_mut))
            .chain(config.fault_injection.as_mut().map(|faults| &mut faults.control_file));
        for path in paths {
            *path = resolve_path(config_file, path);
        }
        Ok(config)
    }
}

impl Validate for ReplicaConfig {
    fn validate(&self) -> Result<(), String> {
        validate_address(&self.listen_address)?;
        self.console.as_ref().map_or(Ok(()), |console| console.validate("console"))?;
        if self.fault_injection.is_some() && !cfg!(feature = "fault-injection") {
            return Err("fault_injection is set, but this build has no test harness".to_owned());
        }
        let (tuning, consensus) = (&self.tuning, &self.consensus);
        let ranges = [
            ("id", self.id, 1..=u64::MAX),
            (
                "tuning.member_bytes_per_second_per_core",
                tuning.member_bytes_per_second_per_core,
                1 << 10..=1 << 40,
            ),
            (
                "tuning.history_bytes_per_second_per_core",
                tuning.history_bytes_per_second_per_core,
                1 << 20..=1 << 40,
            ),
            ("tuning.scrub_bytes_per_second", tuning.scrub_bytes_per_second, 64 << 10..=1 << 40),
            ("tuning.index_run_bits", tuning.index_run_bits.into(), 6..=20),
            ("tuning.min_prefault_bytes", tuning.min_prefault_bytes, 0..=1 << 40),
            ("consensus.inactive_timeout_ms", consensus.inactive_timeout_ms, 100..=1 << 40),
            ("consensus.election_timeout_ms", consensus.election_timeout_ms, 50..=600_000),
            (
                "consensus.heartbeat_interval_ms",
                consensus.heartbeat_interval_ms,
                1..=consensus.election_timeout_ms / 2,
            ),
        ];
        match ranges.iter().find(|(_, value, range)| !range.contains(value)) {
            Some((name, value, range)) => {
                Err(format!("{name} is {value}, expected {} to {}", range.start(), range.end()))
            }
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn min_prefault_bytes_out_of_range_is_refused() {
        let mut config = ReplicaConfig::new(1, "n", "k", "d", "127.0.0.1:7400");
        config.tuning.min_prefault_bytes = (1 << 40) + 1;
        let error = config.validate().unwrap_err();
        assert!(error.starts_with("tuning.min_prefault_bytes is"), "{error}");
    }

    #[test]
    fn consensus_durations_out_of_range_are_refused() {
        let largest = i64::MAX as u64;
        for (heartbeat_interval_ms, election_timeout_ms, key) in [
            (50, largest, "election_timeout_ms"),
            (0, 0, "election_timeout_ms"),
            (largest, 540, "heartbeat_interval_ms"),
            (271, 540, "heartbeat_interval_ms"),
            (0, 540, "heartbeat_interval_ms"),
        ] {
            let mut config = ReplicaConfig::new(1, "n", "k", "d", "127.0.0.1:7400");
            config.consensus =
                ConsensusTuning { heartbeat_interval_ms, election_timeout_ms, ..config.consensus };
            let error = config.validate().unwrap_err();
            assert!(error.starts_with(&format!("consensus.{key} is")), "{error}");
        }
    }
}
