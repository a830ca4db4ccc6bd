//! What the state machine receives.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use kairn_coordinator::rejoin::LogId;
use kairn_protocol::{LogIndex, ReplicaId};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::entry::{EntryHeader, EntryKind, Membership};

/// A committed position in the log, with the membership in force there. It is equal on every
/// replica, and is stored with a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApplyPoint {
    pub(crate) log_id: LogId,
    pub(crate) membership_log_id: LogId,
    pub(crate) membership: Arc<Membership>,
}

impl ApplyPoint {
    pub fn get_index(&self) -> LogIndex {
        self.log_id.index
    }

    /// Returns the term of the leader that appended the entry.
    pub fn get_term(&self) -> u64 {
        self.log_id.ballot.term
    }

    /// Returns the voters, of both halves if the membership is joint.
    pub fn get_voters(&self) -> BTreeSet<ReplicaId> {
        self.membership.collect_voters()
    }

    /// Returns the point after applying the entry with `header` at `previous`.
    pub(crate) fn from_entry(previous: Option<&Self>, header: &EntryHeader) -> Self {
        let log_id = header.log_id;
        match &header.kind {
            EntryKind::Membership(membership) => {
                Self { log_id, membership_log_id: log_id, membership: membership.clone() }
            }
            _ => Self { log_id, ..previous.expect("the log starts with a membership").clone() },
        }
    }
}

/// Names a snapshot. The `descriptor` tells a receiver how to fetch it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPoint {
    pub point: ApplyPoint,
    pub descriptor: Bytes,
}

#[derive(Clone, Debug)]
pub struct Committed {
    pub point: ApplyPoint,
    /// `None` for Raft's own entries.
    pub payload: Option<Bytes>,
}

#[derive(Debug)]
pub enum Output {
    /// The next committed entries, with contiguous indexes.
    Entries(Vec<Committed>),
    /// Replace the whole state with `snapshot`, which is above every index sent so far, fetching it
    /// from `sender`. Nothing else is sent until `done` is answered or dropped.
    ///
    /// Answer `Ok` only once a restart would restore this snapshot. After an error, entries
    /// continue from the old state.
    InstallSnapshot {
        snapshot: SnapshotPoint,
        sender: ReplicaId,
        done: oneshot::Sender<Result<(), String>>,
    },
}
