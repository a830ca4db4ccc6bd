//! The ledger's replicas at the end of a restored or surviving log, which a starting replica has not applied yet.

use std::path::PathBuf;

use kairn_consensus::{ConsensusConfig, LogTail};
use kairn_coordinator::rejoin::RestoredReplicas;
use kairn_platform::Environment;
use kairn_protocol::Genesis;
use kairn_storage::{Format, SnapshotStore, StorageError, read_value, write_value};

use super::verify::{collect_replica_ids, replay_page};
use crate::{
    ReplicaConfig,
    snapshot::{describe_snapshot, load_state},
};

const FORMAT: Format = Format { magic: *b"KAIRNRRP", version: 1 };

fn get_path(config: &ReplicaConfig) -> PathBuf {
    config.data_directory.join("restored-replicas")
}

pub(super) fn write_restored_replicas(
    environment: &Environment,
    config: &ReplicaConfig,
    replicas: &RestoredReplicas,
) -> Result<(), StorageError> {
    write_value(environment, &get_path(config), FORMAT, replicas)
}

/// Returns what a restore has recorded. If that is not of the log's end, and no leader can be elected without the
/// ledger's replicas, it replays the log on a second copy of the state. Only a recovery from a lost majority can
/// need the result, so no error stops the replica.
pub(crate) fn find_restored_replicas(
    environment: &Environment,
    config: &ReplicaConfig,
    consensus_config: &ConsensusConfig,
    genesis: &Genesis,
    store: &SnapshotStore,
) -> Option<RestoredReplicas> {
    let recorded: Option<RestoredReplicas> = read_value(environment, &get_path(config), FORMAT)
        .unwrap_or_else(|error| {
            tracing::warn!(%error, "ignoring the replicas that the restore has recorded");
            None
        });
    let replay_log = || -> anyhow::Result<_> {
        let snapshot = store.get_latest();
        let point = snapshot.as_ref().map(describe_snapshot).transpose()?.map(|it| it.point);
        let tail = LogTail::open_without_majority(environment, consensus_config, point.as_ref())?;
        let recorded_log_id = recorded.as_ref().map(|it| it.log_id);
        let Some(mut tail) = tail.filter(|it| Some(it.last_log_id) != recorded_log_id) else {
            return Ok(None);
        };
        tracing::info!("replaying the log for the ledger's replicas");
        let mut state = load_state(environment, &config.tuning, genesis, store, snapshot.as_ref())?;
        let mut indexes = point.map_or(0, |it| it.get_index() + 1)..;
        while let Some(records) = tail.read_page()? {
            replay_page(&mut state, records, &mut indexes, |_| Ok(()))?;
        }
        Ok(Some(RestoredReplicas { log_id: tail.last_log_id, ids: collect_replica_ids(&state) }))
    };
    let replayed = replay_log().unwrap_or_else(|error| {
        tracing::warn!("cannot replay the log for the ledger's replicas: {error:#}");
        None
    });
    replayed.or(recorded)
}
