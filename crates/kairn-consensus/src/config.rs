//! Settings, and their translation to openraft's.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

use kairn_coordinator::rejoin::RestoredReplicas;
use kairn_protocol::ReplicaId;
use openraft::SnapshotPolicy;
use serde::{Deserialize, Serialize};

use crate::{
    codec::{AppendObserver, PayloadCodec},
    error::FatalError,
};

#[derive(Clone, Debug)]
pub struct ConsensusConfig {
    pub replica_id: ReplicaId,
    /// The first membership of a new cluster. It must be the same on every replica.
    pub genesis_voters: BTreeSet<ReplicaId>,
    /// Further replicas to contact, because the own log may name an old membership.
    pub seed_replicas: BTreeSet<ReplicaId>,
    /// Replicas that the operator declares permanently dead, so that a restart of the whole cluster
    /// does not wait for them. Each counts as a lost disk, and its calls are refused.
    pub lost_replicas: BTreeSet<ReplicaId>,
    /// What a restore has recorded, if this replica has had one.
    pub restored_replicas: Option<RestoredReplicas>,
    /// From this Unix time on, empty disks everywhere are a lost majority and not a new cluster.
    pub bootstrap_deadline_ms: u64,
    /// How long a replica whose log names no other voter waits before it starts to write.
    pub sole_voter_delay: Duration,
    /// Holds the log and the vote.
    pub directory: PathBuf,
    pub payload_codec: Option<Arc<dyn PayloadCodec>>,
    pub append_observer: Option<Arc<dyn AppendObserver>>,
    pub tuning: ConsensusTuning,
}

impl ConsensusConfig {
    pub fn new(
        replica_id: ReplicaId,
        genesis_voters: BTreeSet<ReplicaId>,
        directory: PathBuf,
    ) -> Self {
        Self {
            replica_id,
            genesis_voters,
            seed_replicas: BTreeSet::new(),
            lost_replicas: BTreeSet::new(),
            restored_replicas: None,
            bootstrap_deadline_ms: u64::MAX,
            sole_voter_delay: Duration::ZERO,
            directory,
            payload_codec: None,
            append_observer: None,
            tuning: ConsensusTuning::default(),
        }
    }

    pub(crate) fn build_raft_config(&self) -> Result<openraft::Config, FatalError> {
        let tuning = &self.tuning;
        // `failover` starts the elections. openraft's timeout is a fallback, and also the leader's
        // lease: it rejects writes while acknowledgements take longer, so it must be long. A range
        // of one value keeps openraft's unseeded generator out of the simulation.
        let timeout_ms = 2 * tuning.election_timeout_ms + self.replica_id.0 % 8;
        let config = openraft::Config {
            heartbeat_interval: tuning.heartbeat_interval_ms,
            heartbeat_min_interval: Some(tuning.heartbeat_interval_ms),
            election_timeout_min: timeout_ms,
            election_timeout_max: timeout_ms + 1,
            enable_pre_vote: Some(true),
            enable_elect: false,
            enable_leader_restore: Some(false),
            allow_log_reversion: Some(true),
            snapshot_policy: SnapshotPolicy::Never,
            // The log is purged by size, in `maintenance`.
            max_in_snapshot_log_to_keep: u64::MAX,
            // A full channel would stop heartbeats while the state machine is busy.
            state_machine_channel_size: Some(1 << 20),
            broadcast_submitted_on_append: Some(true),
            backoff: Some("25ms 50ms ...200ms".to_owned()),
            ..Default::default()
        };
        config.validate().map_err(|error| FatalError::InvalidConfig(error.to_string()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConsensusTuning {
    pub heartbeat_interval_ms: u64,
    /// A follower campaigns after this much silence from the leader, or up to three times as much
    /// if it has recently observed long delays.
    pub election_timeout_ms: u64,
    /// A leader hands over when its disk trails a majority's by this much three times in a row.
    pub slow_disk_timeout_ms: u64,
    /// Of five replicas, one that no other has heard for this long leaves the active set.
    pub inactive_timeout_ms: u64,
    /// The size of the recent entries that are kept in memory.
    pub log_cache_bytes: u64,
    pub log_segment_bytes: u64,
    /// The size of the log that is kept although a snapshot covers it.
    pub retained_log_bytes: u64,
    /// The same, while a responsive follower lags or installs a snapshot.
    pub max_retained_log_bytes: u64,
}

impl Default for ConsensusTuning {
    fn default() -> Self {
        Self {
            heartbeat_interval_ms: 50,
            election_timeout_ms: 540,
            slow_disk_timeout_ms: 200,
            inactive_timeout_ms: 15_000,
            log_cache_bytes: 64 << 20,
            log_segment_bytes: 64 << 20,
            retained_log_bytes: 64 << 20,
            max_retained_log_bytes: 4 << 30,
        }
    }
}
