//! openraft's type parameters, and conversions between its types and ours.

use std::{fmt, sync::Arc};

use bytes::Bytes;
use kairn_coordinator::rejoin::{Ballot, LogId};
use kairn_protocol::ReplicaId;
use openraft::{EmptyNode, EntryPayload, type_config::alias};
use serde::{Deserialize, Serialize};

use crate::{
    entry::{Entry, EntryHeader, EntryKind, Membership},
    output::{ApplyPoint, SnapshotPoint},
};

openraft::declare_raft_types!(
    pub(crate) Types: D = Payload, R = (), NodeId = u64, Node = EmptyNode
);

pub(crate) type RaftEntry = alias::EntryOf<Types>;
pub(crate) type RaftLogId = alias::LogIdOf<Types>;
pub(crate) type RaftMembership = openraft::Membership<u64, EmptyNode>;
pub(crate) type RaftSnapshot = alias::SnapshotOf<Types, SnapshotPoint>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;

/// An entry's payload, or `None` in an entry that was read only for its header.
#[derive(Serialize, Deserialize)]
pub(crate) struct Payload(pub Option<Bytes>);

/// Omits the contents, which are confidential.
impl fmt::Display for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes", self.0.as_ref().map_or(0, Bytes::len))
    }
}

impl fmt::Debug for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

fn from_leader_id(leader_id: &alias::LeaderIdOf<Types>) -> Ballot {
    Ballot { term: leader_id.term, candidate: ReplicaId(leader_id.node_id) }
}

pub(crate) fn get_ballot(vote: &Vote) -> Ballot {
    from_leader_id(&vote.leader_id)
}

pub(crate) fn to_raft_vote(ballot: Ballot, is_committed: bool) -> Vote {
    Vote { committed: is_committed, ..Vote::new(ballot.term, ballot.candidate.0) }
}

pub(crate) fn from_raft_log_id(log_id: RaftLogId) -> LogId {
    LogId { ballot: from_leader_id(&log_id.leader_id), index: log_id.index }
}

pub(crate) fn to_raft_log_id(log_id: LogId) -> RaftLogId {
    RaftLogId::new(to_raft_vote(log_id.ballot, true).leader_id, log_id.index)
}

pub(crate) fn from_raft_membership(membership: &RaftMembership) -> Membership {
    let voter_sets = membership.get_joint_config().iter();
    Membership {
        voter_sets: voter_sets.map(|set| set.iter().copied().map(ReplicaId).collect()).collect(),
        learners: membership.non_write_voter_ids().map(ReplicaId).collect(),
    }
}

pub(crate) fn to_raft_membership(membership: &Membership) -> RaftMembership {
    let voter_sets = membership.voter_sets.iter().map(|set| set.iter().map(|id| id.0).collect());
    RaftMembership::new_with_defaults(
        voter_sets.collect(),
        membership.learners.iter().map(|id| id.0),
    )
}

pub(crate) fn from_raft_entry(entry: RaftEntry) -> Entry {
    let (kind, payload) = match entry.payload {
        EntryPayload::Blank => (EntryKind::Blank, Bytes::new()),
        EntryPayload::Normal(Payload(payload)) => {
            (EntryKind::Payload, payload.expect("only loaded entries are stored or sent"))
        }
        EntryPayload::Membership(membership) => {
            (EntryKind::Membership(Arc::new(from_raft_membership(&membership))), Bytes::new())
        }
    };
    Entry { header: EntryHeader { log_id: from_raft_log_id(entry.log_id), kind }, payload }
}

pub(crate) fn to_raft_entry(header: &EntryHeader, payload: Option<Bytes>) -> RaftEntry {
    let payload = match &header.kind {
        EntryKind::Blank => EntryPayload::Blank,
        EntryKind::Payload => EntryPayload::Normal(Payload(payload)),
        EntryKind::Membership(membership) => {
            EntryPayload::Membership(to_raft_membership(membership))
        }
    };
    RaftEntry { log_id: to_raft_log_id(header.log_id), payload }
}

pub(crate) fn to_raft_entries(entries: Vec<Entry>) -> Vec<RaftEntry> {
    entries.into_iter().map(|entry| to_raft_entry(&entry.header, Some(entry.payload))).collect()
}

pub(crate) fn to_stored_membership(point: &ApplyPoint) -> StoredMembership {
    let log_id = to_raft_log_id(point.membership_log_id);
    StoredMembership::new(Some(log_id), to_raft_membership(&point.membership))
}

pub(crate) fn to_raft_snapshot(snapshot: SnapshotPoint) -> RaftSnapshot {
    let meta = openraft::SnapshotMeta {
        last_log_id: Some(to_raft_log_id(snapshot.point.log_id)),
        last_membership: to_stored_membership(&snapshot.point),
    };
    RaftSnapshot { meta, snapshot }
}
