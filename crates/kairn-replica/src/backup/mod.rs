//! Backups of a running cluster, and their restoration.
//!
//! A backup is a committed prefix of the log, stored as a certified snapshot, the entries after it,
//! and the history before it:
//!
//! | path | contents |
//! |---|---|
//! | `network` | the network id, which marks the directory as a backup |
//! | `manifest` | names the files below; replacing it completes a backup atomically |
//! | `snapshots/files/<digest>` | the state and the trade-id index |
//! | `log/<digest>` | pages of the entries after the snapshot |
//! | `history/<batch id>.chunk` | one chunk for each batch up to the snapshot |
//!
//! All files but the manifest are immutable, so a repeated backup copies only the new ones, and an
//! interrupted one leaves the previous backup whole. The functions here block between their awaits.

mod commit_point;
mod create;
mod directory;
mod lost_majority;
mod restore;
mod restored_replicas;
mod verify;

use std::ops::Range;

use kairn_protocol::{BatchId, Digest, LogIndex};
use kairn_storage::Manifest;
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    commit_point::{find_fork_point, is_epoch_pending, read_commit_point, record_commit_points},
    lost_majority::{read_bootstrap_deadline_ms, record_first_service},
    restore::check_restore_finished,
    restored_replicas::find_restored_replicas,
};
pub use self::{
    create::{ReplicaUnavailable, create_backup, verify_backup},
    lost_majority::allow_lost_majority,
    restore::restore_backup,
};

/// Where a backup ends. It holds every command that was acknowledged before `start_time_ms`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupSummary {
    /// A Unix time: that of the backup's start, or the ledger's clock in it if that is earlier.
    pub start_time_ms: u64,
    pub last_index: LogIndex,
    pub settled_batch: BatchId,
    pub settled_digest: Digest,
    /// The trades accepted since the genesis, settled or not.
    pub accepted_trade_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum BackupRequest {
    /// Answered with a [`BackupOffer`].
    Begin,
    /// Answered with the first `LogRecord`s of `range`, or with none if they are purged.
    ReadLog { snapshot_index: LogIndex, range: Range<LogIndex> },
    /// Answered with the next bytes of a file of the snapshot.
    ReadSnapshotFile { snapshot_index: LogIndex, digest: Digest, offset: u64 },
    /// Answered with the next bytes of a history chunk, which are empty at its end.
    ReadChunk { batch_id: BatchId, offset: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BackupOffer {
    /// `None` before the first snapshot, when the log starts at the genesis.
    pub snapshot: Option<Manifest>,
    /// At or after every entry that was committed before the request.
    pub last_index: LogIndex,
}

impl BackupOffer {
    /// Returns the indexes of the entries that follow the snapshot.
    fn get_log_range(&self) -> Range<LogIndex> {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.index + 1)..self.last_index + 1
    }
}
