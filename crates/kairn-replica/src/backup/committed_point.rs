//! How much of a surviving log is known to have been committed before a loss of data.
//!
//! The rest may be a deposed leader's entries, at indexes where the lost majority committed others.

use std::path::PathBuf;

use kairn_platform::Environment;
use kairn_protocol::{BatchId, LogIndex};
use kairn_storage::{Format, StorageError, read_value, write_value};

use super::BackupSummary;
use crate::{ReplicaConfig, node::Node};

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
pub(crate) fn find_committed_point(node: &Node) -> Result<(LogIndex, BatchId), StorageError> {
    let path = get_backup_end_path(&node.config);
    let backup_end = read_value(&node.environment, &path, BACKUP_END_FORMAT)?;
    Ok(node.snapshots.get_restored_point().max(backup_end.unwrap_or_default()))
}
