//! Log entries, as they are stored and sent.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use kairn_coordinator::{
    active_set::{ActiveSet, list_inactive_replicas},
    rejoin::LogId,
};
use kairn_protocol::{DecodeError, LogIndex, ReplicaId, decode_next, encode};
use serde::{Deserialize, Serialize};

/// The largest payload of one entry. It must hold a `Settle` entry with a backlog between every
/// pair of members, or that batch could never settle. Entries of commands stay below 4 MiB.
pub const MAX_PAYLOAD_BYTES: usize = 128 << 20;

/// The size of the entries in one message, unless a single entry is larger.
pub(crate) const PAGE_BYTES: u64 = 1 << 20;

pub(crate) fn get_next_index(log_id: Option<LogId>) -> LogIndex {
    log_id.map_or(0, |log_id| log_id.index + 1)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// One set, two while joint, or four for a reduced [active set](kairn_coordinator::active_set).
    pub voter_sets: Vec<BTreeSet<ReplicaId>>,
    pub learners: BTreeSet<ReplicaId>,
}

impl Membership {
    pub fn collect_voters(&self) -> BTreeSet<ReplicaId> {
        self.voter_sets.iter().flatten().copied().collect()
    }

    pub fn is_reduced(&self) -> bool {
        ActiveSet::find_reduced(&self.voter_sets).is_some()
    }

    pub fn list_inactive_voters(&self) -> BTreeSet<ReplicaId> {
        list_inactive_replicas(&self.voter_sets)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EntryKind {
    Blank,
    Payload,
    Membership(Arc<Membership>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EntryHeader {
    pub log_id: LogId,
    pub kind: EntryKind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub header: EntryHeader,
    /// Empty unless the kind is [`EntryKind::Payload`].
    pub payload: Bytes,
}

impl Entry {
    pub fn from_genesis(voters: BTreeSet<ReplicaId>) -> Self {
        Self::from_voters(LogId::GENESIS, voters)
    }

    pub fn from_voters(log_id: LogId, voters: BTreeSet<ReplicaId>) -> Self {
        let membership = Membership { voter_sets: vec![voters], learners: BTreeSet::new() };
        let kind = EntryKind::Membership(Arc::new(membership));
        Self { header: EntryHeader { log_id, kind }, payload: Bytes::new() }
    }

    pub fn encode_record(&self) -> Vec<u8> {
        [&encode(&self.header)[..], &self.payload].concat()
    }

    /// Returns the payload within an encoded record.
    pub fn locate_payload(mut record: &[u8]) -> Option<&[u8]> {
        decode_next::<EntryHeader>(&mut record).ok().map(|_| record)
    }

    pub fn decode_record(record: &Bytes) -> Result<Self, DecodeError> {
        let mut remainder = &record[..];
        let header = decode_next(&mut remainder)?;
        Ok(Self { header, payload: record.slice(record.len() - remainder.len()..) })
    }
}
