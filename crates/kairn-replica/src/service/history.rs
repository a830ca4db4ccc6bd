//! Reads of settled history: whole chunks for auditors, and single events for queries.

use std::{collections::VecDeque, sync::Arc};

use futures::StreamExt;
use kairn_api::proto::HistoryPage;
use kairn_protocol::{
    BatchId, BatchReport, CertifiedStatement, Digest, Event, FundingCall, LogIndex, MemberId,
    Outcome, Principal, RecordedCommand, Rejection, RequestView, StreamId, decode_events,
};
use tonic::Status;

use super::{ResponseStream, access::Access, errors::to_unavailable, page_budget::PAGE_BYTES};
use crate::node::Node;

/// Streams every stream of one settled batch's chunk.
pub(super) async fn stream_chunk(
    access: Access,
    batch_id: BatchId,
) -> Result<ResponseStream<HistoryPage>, Status> {
    access.check_readable(StreamId::NETWORK)?;
    access.check_current()?;
    let is_settled = |access: &Access| {
        (BatchId::FIRST..=access.node.history.get_sealed_batch()).contains(&batch_id)
    };
    if !is_settled(&access) {
        access.synchronize_settlement().await?;
        if !is_settled(&access) {
            return Err(Status::not_found(format!("batch {batch_id} has not settled")));
        }
    }
    let chunk = access
        .run_read(move |node| node.history.open_chunk(batch_id))
        .await
        .map_err(to_unavailable)?;
    let cursors: VecDeque<_> =
        chunk.list_streams().into_iter().map(|stream| (stream, chunk.get_after_index())).collect();
    let access = Arc::new(access);
    let pages = futures::stream::try_unfold(
        (access, chunk, cursors),
        async |(access, chunk, mut cursors)| {
            let Some((stream, after_index)) = cursors.pop_front() else { return Ok(None) };
            let (reader, caller) = (chunk.clone(), access.clone());
            // The page is counted at once, because the client may have stopped reading.
            let read = move |node: &Node| {
                let max_bytes = caller.pages.get_page_bytes();
                let page = node.history.read_chunk(&reader, stream, after_index, max_bytes);
                let page = page.map_err(to_unavailable)?;
                node.read_pacer.charge_bytes(page.frames.len());
                caller.pages.reserve_page(page.frames.len()).map(|()| page)
            };
            let page = access.run_history_read(read).await?;
            access.check_key()?;
            if page.through_index < chunk.get_through_index() {
                cursors.push_front((stream, page.through_index));
            }
            Ok(Some((
                HistoryPage { stream: stream.0, frames: page.frames.into() },
                (access, chunk, cursors),
            )))
        },
    );
    Ok(pages.boxed())
}

/// Returns the frames of `stream` after `after_index`, and charges for them.
pub(super) fn read_page(
    node: &Node,
    stream: StreamId,
    after_index: LogIndex,
    max_bytes: usize,
) -> Result<kairn_storage::HistoryPage, Status> {
    let page = node.history.read(stream, after_index, max_bytes).map_err(to_unavailable)?;
    node.read_pacer.charge_bytes(page.frames.len());
    Ok(page)
}

/// Returns the first event of `stream` after `after_index` for which `select` gives a value.
fn find_event<T>(
    node: &Node,
    stream: StreamId,
    mut after_index: LogIndex,
    last_index: LogIndex,
    mut select: impl FnMut(LogIndex, Event) -> Option<T>,
) -> Result<Option<T>, Status> {
    while after_index < last_index.min(node.history.get_through_index()) {
        let max_bytes = if after_index + 1 == last_index { 1 } else { PAGE_BYTES };
        let page = read_page(node, stream, after_index, max_bytes)?;
        for event in decode_events(&page.frames) {
            let (index, event) = event.map_err(to_unavailable)?;
            if let Some(value) = select(index, event).filter(|_| index <= last_index) {
                return Ok(Some(value));
            }
        }
        after_index = page.through_index;
    }
    Ok(None)
}

/// Returns the log index of the `Settle` of `batch_id`, or `None` if it has not settled.
fn find_settle_index(node: &Node, batch_id: BatchId) -> Result<Option<LogIndex>, Status> {
    if !(BatchId::FIRST..=node.history.get_sealed_batch()).contains(&batch_id) {
        return Ok(None);
    }
    Ok(Some(node.history.open_chunk(batch_id).map_err(to_unavailable)?.get_through_index()))
}

fn find_settle_event(
    node: &Node,
    stream: StreamId,
    batch_id: BatchId,
) -> Result<Option<Event>, Status> {
    let Some(index) = find_settle_index(node, batch_id)? else { return Ok(None) };
    find_event(node, stream, index - 1, index, |_, event| Some(event))
}

pub(crate) fn find_report(node: &Node, batch_id: BatchId) -> Result<Option<BatchReport>, Status> {
    let Some(Event::BatchSettled(report)) = find_settle_event(node, StreamId::NETWORK, batch_id)?
    else {
        return Ok(None);
    };
    Ok(Some(*report))
}

pub(super) fn find_statement(
    node: &Node,
    member: MemberId,
    batch_id: BatchId,
) -> Result<Option<CertifiedStatement>, Status> {
    let Some(Event::Settled(statement)) = find_settle_event(node, member.into(), batch_id)? else {
        return Ok(None);
    };
    Ok(Some(*statement))
}

/// Returns the first command of the entry at `log_index` in which `signer` used the request key `key`.
pub(super) fn read_request(
    node: &Node,
    signer: Principal,
    key: Digest,
    log_index: LogIndex,
) -> Result<RequestView, Status> {
    let view =
        find_event(node, signer.stream_id(), log_index - 1, log_index, |_, event| {
            let Event::CommandRecorded(recorded) = event else { return None };
            let RecordedCommand { command, outcome, .. } = *recorded;
            let request_key = command.decode_parts().ok()?.get_effective_key()?;
            let is_key_used = outcome != Outcome::Rejected(Rejection::WrongHistoryEpoch);
            (command.signer == signer && request_key.key == key && is_key_used)
                .then_some(RequestView { request: request_key.request, log_index, outcome })
        })?;
    view.ok_or_else(|| {
        to_unavailable(format!("this replica's history lacks log index {log_index}"))
    })
}

pub(super) fn find_funding_call(
    node: &Node,
    member: MemberId,
    batch_id: BatchId,
) -> Result<Option<FundingCall>, Status> {
    // Batch N freezes after batch N - 2 has settled, and before it settles itself.
    let earlier_batch = BatchId(batch_id.0.saturating_sub(2));
    if batch_id < BatchId::FIRST || earlier_batch > node.history.get_sealed_batch() {
        return Ok(None);
    }
    let after_index = find_settle_index(node, earlier_batch)?.unwrap_or(0);
    let freeze_index =
        find_event(node, StreamId::NETWORK, after_index, LogIndex::MAX, |index, event| {
            matches!(event, Event::BatchFrozen { batch_id: frozen, .. } if frozen == batch_id)
                .then_some(index)
        })?;
    let Some(index) = freeze_index else { return Ok(None) };
    find_event(node, member.into(), index - 1, index, |_, event| match event {
        Event::FundingCalled(call) => Some(*call),
        _ => None,
    })
}
