//! The messages between replicas, and their validation.

use bytes::Bytes;
use kairn_coordinator::rejoin::{Ballot, LogId};
use kairn_protocol::{ReplicaId, decode, encode};
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, ConflictHint};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tonic::Status;

use crate::{
    entry::{Entry, EntryHeader, MAX_PAYLOAD_BYTES, PAGE_BYTES, get_next_index},
    output::SnapshotPoint,
    raft_types::*,
};

pub(crate) mod proto {
    tonic::include_proto!("kairn.raft");
}
pub(crate) use proto::Envelope;

pub(crate) const MAX_MESSAGE_BYTES: usize = MAX_PAYLOAD_BYTES + PAGE_BYTES as usize;

#[derive(Serialize, Deserialize)]
struct AppendHeader {
    ballot: Ballot,
    previous: Option<LogId>,
    committed: Option<LogId>,
    /// A majority has acknowledged the sender recently.
    has_majority: bool,
    entries: Vec<EntryHeader>,
}

#[derive(Serialize, Deserialize)]
enum AppendReply {
    Matched(Option<RaftLogId>),
    Conflict { log_id: RaftLogId, hint: Option<Vec<RaftLogId>> },
    HigherVote(Vote),
}

/// A part of the log of a replica that a rejoining one copies from.
#[derive(Serialize, Deserialize)]
pub(crate) struct CopyPage {
    pub source_log_id: Option<LogId>,
    pub contents: CopyContents,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum CopyContents {
    /// The entries after the last one that both logs share.
    Entries { previous: Option<LogId>, entries: Vec<EntryHeader> },
    /// The source has purged the entries that the caller needs.
    Snapshot(SnapshotPoint),
}

impl Envelope {
    pub fn from_header(header: &impl Serialize) -> Self {
        Self::from_parts(header, Vec::new())
    }

    pub fn from_parts(header: &impl Serialize, payloads: Vec<Bytes>) -> Self {
        Self { header: encode(header).into(), payloads, ..Self::default() }
    }

    pub fn decode_header<T: DeserializeOwned>(&self) -> Result<T, Status> {
        decode(&self.header).map_err(|error| Status::invalid_argument(error.to_string()))
    }
}

pub(crate) fn split_entries(
    entries: impl IntoIterator<Item = Entry>,
) -> (Vec<EntryHeader>, Vec<Bytes>) {
    entries.into_iter().map(|entry| (entry.header, entry.payload)).unzip()
}

/// Rebuilds entries, which must follow `previous` without a gap and not exceed `max_ballot`.
/// openraft does not check this, and would corrupt its log.
pub(crate) fn join_entries(
    mut previous: Option<LogId>,
    max_ballot: Ballot,
    headers: Vec<EntryHeader>,
    payloads: Vec<Bytes>,
) -> Result<Vec<Entry>, Status> {
    if headers.len() != payloads.len() {
        let (header_count, payload_count) = (headers.len(), payloads.len());
        let message = format!("{header_count} entries have {payload_count} payloads");
        return Err(Status::invalid_argument(message));
    }
    if previous.is_some_and(|log_id| log_id.ballot > max_ballot || log_id.index > u64::MAX / 2) {
        return Err(Status::invalid_argument(format!("{previous:?} is out of range")));
    }
    for &EntryHeader { log_id, .. } in &headers {
        let is_next = log_id.index == get_next_index(previous) && Some(log_id) > previous;
        if !is_next || log_id.ballot > max_ballot {
            let message = format!("{log_id:?} cannot follow {previous:?} under {max_ballot:?}");
            return Err(Status::invalid_argument(message));
        }
        previous = Some(log_id);
    }
    Ok(headers
        .into_iter()
        .zip(payloads)
        .map(|(header, payload)| Entry { header, payload })
        .collect())
}

/// Fails unless `ballot` is the `caller`'s own.
pub(crate) fn check_ballot_owner(ballot: Ballot, caller: ReplicaId) -> Result<(), Status> {
    if ballot.candidate == caller {
        return Ok(());
    }
    Err(Status::permission_denied(format!("replica {caller} cannot use {ballot:?}")))
}

pub(crate) fn encode_append(request: AppendEntriesRequest<Types>, has_majority: bool) -> Envelope {
    let (entries, payloads) = split_entries(request.entries.into_iter().map(from_raft_entry));
    let header = AppendHeader {
        ballot: get_ballot(&request.vote),
        previous: request.prev_log_id.map(from_raft_log_id),
        committed: request.leader_commit.map(from_raft_log_id),
        has_majority,
        entries,
    };
    Envelope::from_parts(&header, payloads)
}

/// Returns the request from `caller`, and whether the caller has a majority.
pub(crate) fn decode_append(
    envelope: Envelope,
    caller: ReplicaId,
) -> Result<(AppendEntriesRequest<Types>, bool), Status> {
    let header: AppendHeader = envelope.decode_header()?;
    check_ballot_owner(header.ballot, caller)?;
    let entries = join_entries(header.previous, header.ballot, header.entries, envelope.payloads)?;
    let request = AppendEntriesRequest {
        vote: to_raft_vote(header.ballot, true),
        prev_log_id: header.previous.map(to_raft_log_id),
        leader_commit: header.committed.map(to_raft_log_id),
        entries: to_raft_entries(entries),
    };
    Ok((request, header.has_majority))
}

pub(crate) fn encode_append_result(result: AppendResult<Types>) -> Envelope {
    Envelope::from_header(&match result {
        Ok(log_id) => AppendReply::Matched(log_id),
        Err(AppendError::Conflict { log_id, hint }) => {
            AppendReply::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
        }
        Err(AppendError::HigherVote(vote)) => AppendReply::HigherVote(vote),
    })
}

pub(crate) fn decode_append_result(envelope: &Envelope) -> Result<AppendResult<Types>, Status> {
    Ok(match envelope.decode_header()? {
        AppendReply::Matched(log_id) => Ok(log_id),
        AppendReply::Conflict { log_id, hint } => {
            Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
        }
        AppendReply::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
    })
}
