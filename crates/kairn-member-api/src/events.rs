//! The member's events from a cursor.
//!
//! The node keeps no copy of its stream. It reads the range from two replicas, no further than its
//! books have come, and verifies each statement in it again.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::State,
    response::{IntoResponse, Response},
};
use kairn_member::{BooksError, MemberNode, books::SignerHistory, read_confirmed_page};
use kairn_protocol::{Event, LogIndex, MemberId, decode_events};
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

use super::{
    carried_positions::add_omitted_trades,
    cursor::Cursor,
    error::{ApiError, Query},
    event_views::{CheckedEvent, count_items, describe_event},
    freshness::run_until_stopped,
    shortfalls::explain_statement,
    state::{ApiState, NETWORK_TIMEOUT},
    types::{EventPage, U128},
};

const MAX_WAIT_MS: u64 = 60_000;
/// About 2.5 MB of JSON. A page with a higher limit counts as a large one.
const DEFAULT_PAGE_EVENTS: usize = 10_000;
const MAX_PAGE_EVENTS: usize = 100_000;
/// A page ends with the funding call that takes its carried positions to this count.
const MAX_PAGE_POSITIONS: usize = 100_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct EventParameters {
    /// The `next_cursor` of the previous page. The default, 0, starts at the member's admission.
    after: Option<U128>,
    /// How long to wait for the cursor to advance, up to 60,000. The default is 0.
    wait_ms: Option<u64>,
    /// The page ends with the log entry that takes it to this many events. From 1 to 100,000. The default
    /// is 10,000.
    limit: Option<usize>,
}

type IndexedEvent = (LogIndex, CheckedEvent);

/// Returns the next events in log order. A page may be empty while `next_cursor` advances.
///
/// A cursor from a history that a restore abandoned gets 410 `cursor_abandoned`.
#[utoipa::path(get, path = "/v1/events", params(EventParameters),
    responses((status = OK, description = "One page of events", body = EventPage)))]
pub(super) async fn list_events(
    State(state): State<Arc<ApiState>>,
    Query(parameters): Query<EventParameters>,
) -> Result<Response, ApiError> {
    let (after, wait_ms) = (parameters.after.unwrap_or_default(), parameters.wait_ms.unwrap_or(0));
    if wait_ms > MAX_WAIT_MS {
        return Err(ApiError::invalid(format!("wait_ms must be at most {MAX_WAIT_MS}")));
    }
    let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_EVENTS);
    if !(1..=MAX_PAGE_EVENTS).contains(&limit) {
        return Err(ApiError::invalid(format!("limit must be from 1 to {MAX_PAGE_EVENTS}")));
    }
    let after = Cursor::from(after);
    let Some(node) = wait_for_events(&state, after, Duration::from_millis(wait_ms)).await? else {
        let page = EventPage { events: Vec::new(), next_cursor: after.into() };
        return Ok(Json(page).into_response());
    };
    let is_large = limit > DEFAULT_PAGE_EVENTS;
    let responses = if is_large { &state.large_event_responses } else { &state.read_responses };
    responses.run_handler(build_response(state.clone(), node, after, limit)).await
}

/// Returns the node once its books are past `after`, or `None` after `duration`. At a key rotation, the
/// wait continues on the next node.
async fn wait_for_events(
    state: &ApiState,
    after: Cursor,
    duration: Duration,
) -> Result<Option<MemberNode>, ApiError> {
    let (mut node, deadline) = (state.get_node()?, Instant::now() + duration);
    loop {
        run_with_timeout(check_foreign_cursor(&node, after)).await?;
        let advanced = node.context().wait_for_progress(|it| it.cursor > after.log_index);
        if let Some(result) = run_until_stopped(&node, timeout_at(deadline, advanced)).await {
            return Ok(result.is_ok().then_some(node));
        }
        match timeout_at(deadline, state.wait_for_current_node()).await {
            Ok(next_node) => node = next_node,
            Err(_) => return Ok(None),
        }
    }
}

async fn run_with_timeout<T>(
    read: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let result = tokio::time::timeout(NETWORK_TIMEOUT, read).await;
    result.map_err(|_| ApiError::unavailable("no replica serves this part of the stream"))?
}

/// Checks a cursor that this node cannot have issued lately, for which a request might otherwise wait
/// without an error.
async fn check_foreign_cursor(node: &MemberNode, after: Cursor) -> Result<(), ApiError> {
    let books_cursor = Cursor::from_books(node, &*node.context().books.read().await);
    if after.epoch != books_cursor.epoch || after.log_index > books_cursor.log_index {
        after.check_history(&node.list_history_epochs().await?)?;
        if after.log_index > node.client().get_identity().await?.log_index {
            return Err(ApiError::cursor_abandoned(None));
        }
    }
    Ok(())
}

async fn build_response(
    state: Arc<ApiState>,
    node: MemberNode,
    after: Cursor,
    limit: usize,
) -> Result<Response, ApiError> {
    let (checked, cursor) = run_with_timeout(read_page(&state, &node, after, limit)).await?;
    let response = state.convert(&node, checked, move |names, checked: &Vec<IndexedEvent>| {
        let (mut events, mut entry_events) = (Vec::new(), Vec::new());
        // A page can end after any log entry, so only the events of one entry may be merged.
        for entry in checked.chunk_by(|left, right| left.0 == right.0) {
            entry.iter().for_each(|(_, event)| describe_event(names, event, &mut entry_events));
            events.append(&mut entry_events);
        }
        Json(EventPage { events, next_cursor: cursor.into() }).into_response()
    });
    response.await
}

async fn read_page(
    state: &Arc<ApiState>,
    node: &MemberNode,
    after: Cursor,
    limit: usize,
) -> Result<(Vec<IndexedEvent>, Cursor), ApiError> {
    let books = node.context().books.read().await;
    let (end, signers) = (Cursor::from_books(node, &books), books.checkpoint().signers.clone());
    drop(books);
    let member = node.member_id();
    // The books may have gone back since the caller saw them pass `after`.
    if end.log_index <= after.log_index {
        return Ok((Vec::new(), after));
    }
    let kairn_client::EventPage { replica, through_index, frames } =
        read_confirmed_page(node.client(), member, after.log_index, end.log_index).await?;
    // The epochs are read after the page, so they include any restore that the page comes from.
    let epochs = node.list_history_epochs().await?;
    after.check_history(&epochs)?;
    let next = Cursor { log_index: through_index, ..end };
    next.check_history(&epochs).map_err(|_| {
        ApiError::unavailable("the network was restored, and this node holds the abandoned history")
    })?;
    let state = state.clone();
    let check = move || check_events(&state, &signers, member, &frames, limit);
    let (events, last_index) =
        node.context().disk.environment.run_blocking(check).await.map_err(|error| {
            node.client().ban_replica(replica);
            ApiError::unavailable(format!("replica {replica} sent bad events: {error}"))
        })?;
    let mut next = Cursor { log_index: last_index.unwrap_or(through_index), ..next };
    let (mut page, mut position_count) = (Vec::new(), 0);
    let mut may_have_backlog = true;
    for (log_index, mut event) in events {
        if log_index > next.log_index {
            break;
        }
        if let CheckedEvent::Other(Event::FundingCalled(call)) = &mut event
            && add_omitted_trades(node, call, may_have_backlog).await?
        {
            position_count += call.positions.len();
            if position_count >= MAX_PAGE_POSITIONS {
                next.log_index = log_index;
            }
        }
        if let CheckedEvent::Settled(statement, result) = &mut event {
            may_have_backlog = statement.extension.backlog.trade_count > 0;
            explain_statement(node, result, statement).await?;
        }
        page.push((log_index, event));
    }
    Ok((page, next))
}

/// Returns the events of the log entries that fit `limit`, and the last of those if `frames` has more.
fn check_events(
    state: &ApiState,
    signers: &SignerHistory,
    member: MemberId,
    frames: &[u8],
    limit: usize,
) -> Result<(Vec<IndexedEvent>, Option<LogIndex>), BooksError> {
    let (mut events, mut item_count) = (Vec::<IndexedEvent>::new(), 0);
    for event in decode_events(frames) {
        let (log_index, event) = event?;
        if let Some(&(last_index, _)) = events.last()
            && item_count >= limit
            && log_index > last_index
        {
            return Ok((events, Some(last_index)));
        }
        let event = match event {
            Event::Settled(certified) => {
                let signers =
                    signers.truncate(&state.genesis, certified.certificate.result.batch_id);
                signers.verify(&certified.certificate)?;
                let statement = Box::new(certified.open_statement(member)?);
                CheckedEvent::Settled(statement, Box::new(certified.certificate.result))
            }
            event => CheckedEvent::Other(event),
        };
        item_count += count_items(&event);
        events.push((log_index, event));
    }
    Ok((events, None))
}
