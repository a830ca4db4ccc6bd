//! Why a replica stops.

use std::io;

use kairn_consensus::FatalError;
use kairn_protocol::BatchId;
use kairn_storage::StorageError;

/// A local failure. It never becomes the result of a command: the replica stops instead.
#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    #[error("invalid configuration: {0}")]
    Config(String),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Consensus(#[from] FatalError),
    #[error("this replica's state differs from the majority's: {0}")]
    Diverged(String),
    #[error(
        "replicas {witnesses:?} have another history than this one; move the data \
         directory away, keep it as evidence, and start again"
    )]
    Forked { witnesses: Vec<u64> },
    #[error("no replica has the history of batch {0}, so it must be written again from the log")]
    HistoryDamaged(BatchId),
    #[error(
        "batch {batch_id} needs rules version {required}, and this build implements only version \
         {supported}; install a newer release"
    )]
    UnsupportedRules { batch_id: BatchId, required: u32, supported: u32 },
    #[error("stopped by the fault injection control file")]
    InjectedCrash,
}

impl ReplicaError {
    /// Returns whether starting again repairs the failure.
    ///
    /// A start loads the last snapshot, which a majority certified, and recomputes the rest from the
    /// log. If the snapshot is corrupt, it is fetched from another replica.
    pub fn is_repaired_by_restart(&self) -> bool {
        matches!(
            self,
            Self::Diverged(_)
                | Self::HistoryDamaged(_)
                | Self::Storage(StorageError::Corrupt { .. })
        )
    }
}
