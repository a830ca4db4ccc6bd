//! How much of a surviving log is known to have been committed before a loss of data.
//!
//! The rest may be a deposed leader's entries, at indexes where the lost majority committed others.

use std::{path::PathBuf, time::Duration};

use kairn_platform::Environment;
use kairn_protocol::{BatchId, LogIndex};
use kairn_storage::{Format, StorageError, read_value, write_value};

use super::BackupSummary;
use crate::{ReplicaConfig, node::Node, peer::PeerRequest};

const PEER_TIMEOUT: Duration = Duration::from_millis(500);
const BACKUP_END_FORMAT: Format = Format { magic: *b"KAIRNBEN", version: 1 };

fn get_backup_end_path(config: &ReplicaConfig) -> PathBuf {
    config.data_directory.join("backup-end")
}

pub(super) fn record_backup_end(
    environment: &Environment,
    config: &ReplicaConfig,
    summary: &BackupSummary,
) -> Result<(), StorageError> {
    let point = (summary.last_index, summary.settled_batch);
    write_value(environment, &get_backup_end_path(config), BACKUP_END_FORMAT, &point)
}

/// Returns the log index and the settled batch of the loaded snapshot or of the restored backup,
/// whichever is later. Both hold only committed entries.
pub(crate) fn read_committed_point(node: &Node) -> Result<(LogIndex, BatchId), StorageError> {
    let path = get_backup_end_path(&node.config);
    let backup_end = read_value(&node.environment, &path, BACKUP_END_FORMAT)?;
    Ok(node.snapshots.get_restored_point().max(backup_end.unwrap_or_default()))
}

/// Returns the latest committed point of any replica below `end_index`, the end of the surviving log.
/// The leader may have only a copy of that log. A peer that does not answer makes the point earlier.
pub(crate) async fn find_committed_point(
    node: &Node,
    end_index: LogIndex,
) -> Result<(LogIndex, BatchId), StorageError> {
    let calls = node.peers.list_peers().into_iter().map(|id| async move {
        let call = node.peers.call::<(LogIndex, BatchId)>(id, &PeerRequest::CommittedPoint);
        tokio::time::timeout(PEER_TIMEOUT, call).await.ok()?.ok()
    });
    let peer_points = futures::future::join_all(calls).await.into_iter().flatten();
    let points = peer_points.chain([read_committed_point(node)?]);
    Ok(points.filter(|(index, _)| *index < end_index).max().unwrap_or_default())
}
