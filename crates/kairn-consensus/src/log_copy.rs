//! Copies a peer's log while Raft is stopped, and serves such a copy.

use std::io;

use kairn_coordinator::rejoin::LogId;
use kairn_protocol::{LogIndex, ReplicaId};
use tonic::Status;

use crate::{
    entry::{Entry, PAGE_BYTES, get_next_index},
    error::FatalError,
    node::Node,
    output::SnapshotPoint,
    poll::build_report,
    transport::{Client, ConnectionKind, PAGE_TIMEOUT},
    wire::{self, CopyContents, CopyPage, Envelope},
};

enum CopyStep {
    Append { previous: Option<LogId>, entries: Vec<Entry> },
    Install(SnapshotPoint),
}

/// Copies from `source` until the end of the own log `is_complete`. If `source` fails, the log is still valid.
pub(crate) async fn copy_log(
    node: &Node,
    source: ReplicaId,
    is_complete: impl Fn(Option<LogId>) -> bool,
) -> Result<(), FatalError> {
    let get_last = || node.log.lock_view().get_last();
    while !is_complete(get_last()) {
        let error = match fetch_step(node, source).await {
            Ok(step) => match apply_step(node, step, source).await? {
                Ok(()) => continue,
                // Its snapshot may be damaged, which it can repair only with a majority.
                Err(_) if copy_prefix_from_others(node, source).await? => continue,
                Err(error) => error,
            },
            Err(error) => error,
        };
        tracing::warn!(%source, %error, "cannot copy the log");
        break;
    }
    Ok(())
}

/// Copies what other replicas have of the log of `source`. Returns whether the own log has changed.
async fn copy_prefix_from_others(node: &Node, source: ReplicaId) -> Result<bool, FatalError> {
    let first_log_id = node.log.lock_view().get_last();
    let membership = node.delivery.get_last_membership();
    let mut peers = &node.config.genesis_voters | &node.config.seed_replicas;
    peers.extend(membership.iter().flat_map(|it| it.collect_voters()));
    for peer in peers.into_iter().filter(|id| ![source, node.config.replica_id].contains(id)) {
        while let Ok(step) = fetch_shared_step(node, peer, source).await
            && apply_step(node, step, peer).await?.is_ok()
        {}
    }
    Ok(node.log.lock_view().get_last() != first_log_id)
}

/// The inner error is that of a snapshot from `sender`.
async fn apply_step(
    node: &Node,
    step: CopyStep,
    sender: ReplicaId,
) -> Result<Result<(), Status>, FatalError> {
    match step {
        CopyStep::Append { previous, entries } => {
            node.log.truncate_after(previous).await?;
            node.log.append_durably(entries).await?;
        }
        CopyStep::Install(snapshot) => {
            let log_id = snapshot.point.log_id;
            if let Err(error) = node.install_snapshot(snapshot, sender).await {
                return Ok(Err(Status::aborted(error.to_string())));
            }
            node.log.reconcile_with_snapshot(log_id).await?;
        }
    }
    Ok(Ok(()))
}

/// Returns the next page of `peer` for a log whose ballots end at `ballot_ends`, with its payloads.
async fn request_page(
    node: &Node,
    peer: ReplicaId,
    ballot_ends: &[LogId],
) -> Result<(CopyPage, Envelope), Status> {
    let request = Envelope::from_header(&ballot_ends);
    let send_request = |mut client: Client| async move { client.copy_log(request).await };
    let reply = node.transport.call(peer, ConnectionKind::Bulk, PAGE_TIMEOUT, send_request).await?;
    Ok((reply.decode_header()?, reply))
}

fn create_error(source_log_id: Option<LogId>) -> Status {
    Status::aborted(format!("cannot copy from a log at {source_log_id:?}"))
}

fn check_source(node: &Node, source_log_id: Option<LogId>) -> Result<(), Status> {
    let own_report = build_report(node);
    let may_copy = source_log_id.is_some_and(|it| node.rejoin.lock().may_copy(&own_report, it));
    may_copy.then_some(()).ok_or_else(|| create_error(source_log_id))
}

async fn fetch_step(node: &Node, source: ReplicaId) -> Result<CopyStep, Status> {
    let ballot_ends = node.log.lock_view().list_ballot_ends();
    let (page, reply) = request_page(node, source, &ballot_ends).await?;
    check_source(node, page.source_log_id)?;
    decode_step(node, (page, reply), LogIndex::MAX).await
}

/// Returns a step from `peer` that `source` could have given, had it not purged those entries. Logs that have an entry
/// in common are equal up to it.
async fn fetch_shared_step(
    node: &Node,
    peer: ReplicaId,
    source: ReplicaId,
) -> Result<CopyStep, Status> {
    let ballot_ends = node.log.lock_view().list_ballot_ends();
    let (page, reply) = request_page(node, peer, &ballot_ends).await?;
    let mut peer_log_ids = Vec::from_iter(page.source_log_id);
    if let CopyContents::Snapshot(snapshot) = &page.contents {
        peer_log_ids.push(snapshot.point.log_id);
    }
    let (CopyPage { source_log_id, contents }, _) =
        request_page(node, source, &peer_log_ids).await?;
    check_source(node, source_log_id)?;
    match contents {
        CopyContents::Entries { previous: Some(shared), .. } => {
            decode_step(node, (page, reply), shared.index).await
        }
        _ => Err(create_error(page.source_log_id)),
    }
}

/// The step ends at `max_index` or before.
async fn decode_step(
    node: &Node,
    (CopyPage { source_log_id, contents }, reply): (CopyPage, Envelope),
    max_index: LogIndex,
) -> Result<CopyStep, Status> {
    let step = match contents {
        CopyContents::Entries { previous, entries } => {
            let mut entries =
                wire::join_entries(previous, node.log.get_vote(), entries, reply.payloads)?;
            entries.retain(|entry| entry.header.log_id.index <= max_index);
            let delivered = node.delivery.get_delivered().await.map(|point| point.log_id);
            let is_shared = previous.is_none_or(|log_id| node.log.lock_view().contains(log_id));
            let is_valid = is_shared && previous >= delivered && !entries.is_empty();
            is_valid.then_some(CopyStep::Append { previous, entries })
        }
        CopyContents::Snapshot(snapshot) => {
            let log_id = snapshot.point.log_id;
            let is_valid = log_id.index <= max_index && !node.log.lock_view().contains(log_id);
            is_valid.then_some(CopyStep::Install(snapshot))
        }
    };
    step.ok_or_else(|| create_error(source_log_id))
}

/// Returns the next [`CopyPage`] for a log whose ballots end at `ballot_ends`.
pub(crate) async fn read_copy_page(node: &Node, ballot_ends: &[LogId]) -> io::Result<Envelope> {
    let (source_log_id, previous, range) = {
        let view = node.log.lock_view();
        (view.get_last(), view.find_common_log_id(ballot_ends), view.get_range())
    };
    let start_index = get_next_index(previous);
    let (contents, payloads) = match node.delivery.get_published() {
        Some(snapshot) if start_index < range.start => {
            (CopyContents::Snapshot(snapshot), Vec::new())
        }
        _ => {
            let entries = node.log.read_page(start_index..range.end, PAGE_BYTES).await?;
            if !source_log_id.is_some_and(|log_id| node.log.lock_view().contains(log_id)) {
                return Err(io::Error::other("the log was truncated during the read"));
            }
            let (entries, payloads) = wire::split_entries(entries);
            (CopyContents::Entries { previous, entries }, payloads)
        }
    };
    Ok(Envelope::from_parts(&CopyPage { source_log_id, contents }, payloads))
}
