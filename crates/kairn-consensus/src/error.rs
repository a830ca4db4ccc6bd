use std::{fmt::Display, io};

use kairn_coordinator::rejoin::Blocker;
use kairn_protocol::ReplicaId;
use kairn_storage::StorageError;

use crate::entry::MAX_PAYLOAD_BYTES;

/// Why a request failed. The outcome of a failed proposal is unknown: it may still commit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConsensusError {
    /// This replica does not lead, or has stopped leading.
    #[error("this replica is not the leader")]
    NotLeader { leader: Option<ReplicaId> },
    /// The request may succeed later.
    #[error("consensus is unavailable: {0}")]
    Unavailable(String),
    #[error("the payload has {byte_count} bytes, above the limit of {MAX_PAYLOAD_BYTES}")]
    PayloadTooLarge { byte_count: usize },
    #[error("consensus has stopped")]
    Stopped,
}

impl ConsensusError {
    pub(crate) fn from_cause(cause: impl Display) -> Self {
        Self::Unavailable(cause.to_string())
    }
}

/// Why consensus cannot continue in this process.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FatalError {
    #[error("invalid consensus configuration: {0}")]
    InvalidConfig(String),
    /// A read, write or fsync failed. A failed fsync is never retried.
    #[error("the consensus log failed: {0}")]
    Storage(String),
    #[error("Raft failed: {0}")]
    Raft(String),
    /// The cluster continued from an older state, after a restore or the loss of a majority.
    #[error(
        "the cluster has abandoned entries that this replica applied, up to index {index}; move the \
         data directory away, keep it as evidence, and start again"
    )]
    AbandonedHistory { index: u64 },
    #[error(
        "this replica's vote is from a restore that the serving replicas lack, such as a rehearsal; move \
         the data directory away, and start again"
    )]
    AbandonedEpoch,
    #[error("{}", Blocker::Forked(*witness))]
    Forked { witness: ReplicaId },
    #[error(
        "this replica has signed that replica {replica} joined the network, so its disk and its \
         network.toml are out of date; install the newest network.toml, and start again"
    )]
    OutdatedImage { replica: ReplicaId },
    #[error(
        "replica {witness} has seen a later state of this process, which must have been resumed from \
         a memory image; start it again"
    )]
    RolledBack { witness: ReplicaId },
    #[error(
        "replica {witness} knows of a newer process of this replica; run each replica on one machine only"
    )]
    Superseded { witness: ReplicaId },
}

impl FatalError {
    pub(crate) fn from_raft(cause: impl Display) -> Self {
        Self::Raft(cause.to_string())
    }
}

impl From<StorageError> for FatalError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error.to_string())
    }
}

impl From<io::Error> for FatalError {
    fn from(error: io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}
