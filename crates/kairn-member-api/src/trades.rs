//! Looks up one trade, and lists the pending ones.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use axum::{Json, extract::State, response::Response};
use futures::{StreamExt, TryStreamExt, stream};
use kairn_member::{Books, CurrentShortfalls, MemberNode, PendingTrade};
use kairn_protocol::{
    BatchId, MemberId, TradeDate, TradeId, TradeNumber, TradeRejection, TradeStatus,
    parse_trade_date,
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    MAX_REQUEST_TRADES,
    batches::ARCHIVE_TIMEOUT,
    error::{ApiError, ApiResult, Query},
    names::{InstructedTrade, Names},
    queued_trades::STILL_QUEUED,
    responses::stream_named_items,
    shortfalls::compute_shortfalls,
    state::ApiState,
    statements::{read_archive, wait_for_archive},
    types::{PendingPage, TradeDetails, TradeState, U64},
};

const DEFAULT_PAGE_TRADES: usize = 1000;
/// A page with more trades counts as a bulk response.
const MAX_ORDINARY_PAGE_TRADES: usize = 50_000;
/// The most dates that one look-up queries at a time.
const MAX_CONCURRENT_QUERIES: usize = 32;
/// The longest lag of the ledger's clock that a search covers. With two retention windows, this many dates
/// fit [`kairn_protocol::limits::MAX_TRADE_LOOKUPS`].
const MAX_CLOCK_LAG_DAYS: u16 = 800;
/// How long a look-up waits for the books to verify the batch that ended its trade.
const BOOKING_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct FoundTrade {
    pub number: TradeNumber,
    pub trade_date: TradeDate,
    buyer: MemberId,
    seller: MemberId,
    status: TradeStatus,
}

/// Asks the network and the books, which also know pending trades from before the retention
/// window.
pub(super) async fn find_trade(
    state: &ApiState,
    node: &MemberNode,
    trade_id: &str,
    trade_date: Option<&str>,
) -> Result<FoundTrade, ApiError> {
    search_trade(state, node, trade_id, trade_date, false).await
}

/// Like [`find_trade`], but fails if the result depends on queued rows that the node cannot search now.
pub(super) async fn find_trade_to_instruct(
    state: &ApiState,
    node: &MemberNode,
    trade_id: &str,
    trade_date: Option<&str>,
) -> Result<FoundTrade, ApiError> {
    search_trade(state, node, trade_id, trade_date, true).await
}

async fn search_trade(
    state: &ApiState,
    node: &MemberNode,
    trade_id: &str,
    trade_date: Option<&str>,
    requires_row_index: bool,
) -> Result<FoundTrade, ApiError> {
    let trade_id = TradeId::new(trade_id.as_bytes());
    let trade_id = trade_id.ok_or_else(|| ApiError::invalid(TradeRejection::InvalidTradeId))?;
    let trade_date = trade_date.map(parse_trade_date).transpose().map_err(ApiError::invalid)?;
    let dates = match trade_date {
        Some(trade_date) => BTreeSet::from([trade_date]),
        None => list_retained_dates(state, node).await?,
    };
    // In this order, a row that is accepted meanwhile is in one of the lists.
    let dates = Vec::from_iter(dates);
    let queued_dates = node.context().outbox.list_queued_dates(trade_id.compute_key(), &dates);
    let queries = stream::iter(dates).map(|trade_date| async move {
        let view = node.client().get_trade(trade_date, trade_id).await?;
        Ok::<_, ApiError>(view.map(|view| FoundTrade {
            number: view.number,
            trade_date,
            buyer: view.buyer,
            seller: view.seller,
            status: view.status,
        }))
    });
    let answers: Vec<_> = queries.buffered(MAX_CONCURRENT_QUERIES).try_collect().await?;
    let mut found: Vec<_> = answers.into_iter().flatten().collect();
    if found.is_empty() || trade_date.is_none() {
        let member = node.member_id();
        let search = move |books: &Books| search_pending(books, member, trade_id, trade_date);
        found.extend(node.scan_books_for_read(search).await);
    }
    let queued_dates = match requires_row_index && (found.is_empty() || trade_date.is_none()) {
        true => queued_dates?,
        false => queued_dates.unwrap_or_default(),
    };
    // The sort is stable, so of two answers for one date the network's remains.
    found.sort_by_key(|trade| trade.trade_date);
    found.dedup_by_key(|trade| trade.trade_date);
    let dates = BTreeSet::from_iter(found.iter().map(|trade| trade.trade_date).chain(queued_dates));
    if dates.len() > 1 {
        let dates: Vec<_> = dates.iter().map(TradeDate::to_string).collect();
        return Err(ApiError::invalid(format!(
            "trade_id {trade_id:?} exists on several dates ({}); pass trade_date",
            dates.join(", ")
        )));
    }
    match found.pop() {
        Some(trade) => Ok(trade),
        None if !dates.is_empty() => Err(ApiError::not_found(format!(
            "trade_id {trade_id:?}: {STILL_QUEUED}, and will be sent; repeat the request once the \
             network has accepted it"
        ))),
        None => Err(ApiError::not_found(format!(
            "the member has no trade with trade_id {trade_id:?} that is pending or \
             within the retention window"
        ))),
    }
}

/// Returns the retention windows around the ledger's date and this machine's, and the dates between. They differ if
/// settlement is delayed, or if a clock is wrong. While the ledger's clock catches up after an outage, it
/// also returns the dates from the retention floor on.
pub(super) async fn list_retained_dates(
    state: &ApiState,
    node: &MemberNode,
) -> Result<BTreeSet<TradeDate>, ApiError> {
    let day_count = state.get_retention_days(node).await?;
    let local_date = TradeDate::from_time_ms(node.context().disk.environment.get_time_ms());
    let read_date =
        |books: &Books| (books.settled_batch() != BatchId(0)).then_some(books.checkpoint().date);
    let settled_date = node.read_books(read_date).await;
    let get_window = |TradeDate(day)| day.saturating_sub(day_count)..=day.saturating_add(1);
    let TradeDate(floor) = node.client().get_network().await?.retention_floor;
    // Before the member's first statement, only the floor shows the ledger's date.
    let ledger_date = settled_date.unwrap_or(TradeDate(floor.saturating_add(day_count)));
    let window_start = *get_window(ledger_date).start();
    let earlier_days = floor.max(window_start.saturating_sub(MAX_CLOCK_LAG_DAYS))..window_start;
    let pause_days = (ledger_date.0..local_date.0).take(MAX_CLOCK_LAG_DAYS as usize);
    let days = [local_date, ledger_date].into_iter().flat_map(get_window);
    Ok(days.chain(earlier_days).chain(pause_days).map(TradeDate).collect())
}

fn search_pending(
    books: &Books,
    member: MemberId,
    trade_id: TradeId,
    trade_date: Option<TradeDate>,
) -> Vec<FoundTrade> {
    let trades = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade);
    let matches = trades.filter(|booked| {
        booked.trade_id == trade_id && trade_date.is_none_or(|date| date == booked.trade_date)
    });
    let found = matches.map(|booked| {
        let trade = booked.terms.to_trade(member, booked.number);
        let (trade_date, status) = (booked.trade_date, TradeStatus::Pending);
        FoundTrade {
            number: trade.number,
            trade_date,
            buyer: trade.buyer,
            seller: trade.seller,
            status,
        }
    });
    found.collect()
}

fn add_instructions(books: &Books, pending: PendingTrade) -> InstructedTrade {
    let number = pending.trade.number;
    let (instructions, is_held_for_conflict) =
        (books.get_instructions(number), books.is_conflict_held(number));
    InstructedTrade { pending, instructions, is_held_for_conflict }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct TradeParameters {
    trade_id: String,
    /// Without it, the retention window is searched.
    trade_date: Option<String>,
}

/// Looks up a trade. It is `settled` or `cancelled` only once this node has verified the statement.
#[utoipa::path(get, path = "/v1/trade", params(TradeParameters),
    responses((status = OK, description = "The trade", body = TradeDetails)))]
pub(super) async fn get_trade(
    State(state): State<Arc<ApiState>>,
    Query(TradeParameters { trade_id, trade_date }): Query<TradeParameters>,
) -> ApiResult<TradeDetails> {
    let node = state.get_ready_node()?;
    let found = find_trade(&state, &node, &trade_id, trade_date.as_deref()).await?;
    state.probe_network(&node).await;
    if let TradeStatus::Settled(batch_id) | TradeStatus::Cancelled(batch_id) = found.status {
        // Another client may know the outcome already, so `pending` would be a stale answer.
        let booked = tokio::time::timeout(BOOKING_TIMEOUT, node.wait_for_batch(batch_id)).await;
        booked.map_err(|_| {
            ApiError::unavailable(format!("the node has not yet verified batch {batch_id}"))
        })??;
    }
    let number = found.number;
    let read = move |books: &Books| {
        let pending = books.find_pending(number)?;
        Some((add_instructions(books, pending), books.share_rolled_trades()))
    };
    let mut pending = None;
    if let Some((mut instructed, rolled)) = node.read_books(read).await {
        compute_shortfalls(&state, &node, rolled).await.update_reason(&mut instructed.pending);
        pending = Some(instructed);
    }
    // One replica gave `found.status`. The books are certified, so they overrule it.
    let (status, final_batch) = match (found.status, &pending) {
        (TradeStatus::Pending, _) | (_, Some(_)) => (TradeState::Pending, None),
        (TradeStatus::Settled(batch_id), None) => (TradeState::Settled, Some(batch_id.0)),
        (TradeStatus::Cancelled(batch_id), None) => (TradeState::Cancelled, Some(batch_id.0)),
    };
    let booked = match (&pending, final_batch.map(BatchId)) {
        (Some(instructed), _) => Some(instructed.pending.trade),
        (None, None) => None,
        (None, Some(batch_id)) => {
            wait_for_archive(&node, ARCHIVE_TIMEOUT).await;
            read_archive(&node, move |mut reader| reader.find_trade(number, batch_id)).await?
        }
    };
    let describe =
        |names: &Names, booked: &Option<_>| booked.as_ref().map(|it| names.describe_trade(it));
    let trade = state.convert(&node, booked, describe).await?;
    let parties = (found.buyer, found.seller, pending);
    let named =
        state.convert(&node, parties, |names, (buyer, seller, pending): &(_, _, Option<_>)| {
            (
                names.get_bic(*buyer),
                names.get_bic(*seller),
                pending.as_ref().map(|pending| names.describe_pending(pending)),
            )
        });
    let (buyer, seller, pending) = named.await?;
    Ok(Json(TradeDetails {
        trade_id,
        trade_date: found.trade_date.to_string(),
        trade_number: U64(number.0),
        buyer,
        seller,
        status,
        acknowledged_batch: number.batch_id().0,
        final_batch,
        trade,
        pending,
    }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct PendingParameters {
    /// The `next` of the previous page.
    after: Option<U64>,
    /// From 1 to 1,000,000. The default is 1,000.
    limit: Option<usize>,
}

/// Lists the unsettled trades, oldest first, each with the reason for which it last rolled.
#[utoipa::path(get, path = "/v1/pending", params(PendingParameters),
    responses((status = OK, description = "One page of trades", body = PendingPage)))]
pub(super) async fn list_pending(
    State(state): State<Arc<ApiState>>,
    Query(parameters): Query<PendingParameters>,
) -> Result<Response, ApiError> {
    let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_TRADES);
    if !(1..=MAX_REQUEST_TRADES).contains(&limit) {
        return Err(ApiError::invalid(format!("limit must be from 1 to {MAX_REQUEST_TRADES}")));
    }
    let is_bulk = limit > MAX_ORDINARY_PAGE_TRADES;
    let responses = if is_bulk { &state.bulk_responses } else { &state.read_responses };
    let after = TradeNumber(parameters.after.unwrap_or_default().0);
    responses.run_handler(stream_pending(state.clone(), after, limit)).await
}

async fn stream_pending(
    state: Arc<ApiState>,
    after: TradeNumber,
    limit: usize,
) -> Result<Response, ApiError> {
    let node = state.get_ready_node()?;
    // It refreshes the suspensions.
    state.probe_network(&node).await;
    let page = node.read_books(move |books| {
        let mut pending = books.iter_pending(after);
        let trades: Vec<_> =
            pending.by_ref().take(limit).map(|pending| add_instructions(books, pending)).collect();
        let next = pending.next().and(trades.last()).map(|last| U64(last.pending.trade.number.0));
        (trades, next, books.count_pending(), books.share_rolled_trades())
    });
    let (mut trades, next, total_count, rolled) = page.await;
    let shortfalls = compute_shortfalls(&state, &node, rolled).await;
    trades.iter_mut().for_each(|it| shortfalls.update_reason(&mut it.pending));
    let describe = |names: &Names, it: &CurrentShortfalls| names.describe_shortfalls(&it.amounts);
    let shortfalls = state.convert(&node, shortfalls, describe).await?;
    let page = PendingPage { trades: Vec::new(), next, total_count, shortfalls };
    stream_named_items(state, node, page, trades, Names::describe_pending).await
}
