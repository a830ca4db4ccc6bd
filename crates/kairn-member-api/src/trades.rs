//! Looks up one trade, and lists the pending ones.

use std::{sync::Arc, time::Duration};

use axum::{Json, extract::State, response::Response};
use futures::{StreamExt, TryStreamExt, stream};
use kairn_member::{BookedTrade, MemberNode, books::Shortfalls};
use kairn_protocol::{MemberId, TradeDate, TradeId, TradeNumber, TradeStatus};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::{
    MAX_REQUEST_TRADES,
    batches::ARCHIVE_TIMEOUT,
    error::{ApiError, ApiResult, Query},
    families::{find_in_family, list_child_ids},
    names::{Names, PendingState, resolve_names},
    responses::{CHUNK_ITEMS, MAX_CONCURRENT_JOBS, ResponseLimit, encode_json, stream_json},
    shortfalls::read_shortfalls,
    state::ApiState,
    statements::{read_archive, wait_for_archive},
    trade_references::{Reference, Unresolved, find_trade_date, parse_reference},
    types::{FailPage, PendingPage, TradeDetails, TradeState, U64},
};

const DEFAULT_PAGE_TRADES: usize = 1000;
/// A page with more trades counts as a bulk response.
const MAX_ORDINARY_PAGE_TRADES: usize = 50_000;
/// How long a look-up waits for the books to verify the batch that ended its trade.
const BOOKING_TIMEOUT: Duration = Duration::from_secs(10);

struct FoundTrade {
    number: TradeNumber,
    /// The buyer and the seller.
    parties: [MemberId; 2],
    /// One replica's word. It is `Pending` if the books gave the trade, since those then have its state.
    status: TradeStatus,
    /// Present if the books gave the trade.
    booked: Option<BookedTrade>,
}

impl FoundTrade {
    fn from_books(node: &MemberNode, booked: BookedTrade) -> Self {
        let trade = booked.terms.to_trade(node.member_id(), booked.number);
        let (parties, status) = ([trade.buyer, trade.seller], TradeStatus::Pending);
        Self { number: booked.number, parties, status, booked: Some(booked) }
    }
}

/// Returns whether the books have a pending trade with `trade_id`, and every settled batch. They then answer for it,
/// and the look-up does not wait for a replica's close.
async fn is_pending_state_current(node: &MemberNode, trade_id: TradeId) -> Result<bool, ApiError> {
    let context = node.context();
    if context.books.read().await.list_pending_by_key(trade_id.compute_key()).is_empty() {
        return Ok(false);
    }
    let settled_batch = node.client().get_identity().await?.settled_batch;
    Ok(context.books.read().await.settled_batch() >= settled_batch)
}

/// Asks the network, and then the books, which also know trades from before the retention window.
async fn find_trade(
    node: &MemberNode,
    (trade_date, trade_id): (TradeDate, TradeId),
    is_pending_current: bool,
) -> Result<FoundTrade, ApiError> {
    let key = trade_id.compute_key();
    if is_pending_current
        && let Some(pending) =
            node.context().books.read().await.find_pending_by_key(trade_date, key)
    {
        return Ok(FoundTrade::from_books(node, pending.trade));
    }
    // In this order, a row that is accepted meanwhile is found.
    let is_queued = node.context().outbox.list_queued_dates(key).contains(&trade_date);
    if let Some(view) = node.client().get_trade(trade_date, trade_id).await? {
        let parties = [view.buyer, view.seller];
        return Ok(FoundTrade { number: view.number, parties, status: view.status, booked: None });
    }
    let books = node.context().books.read().await;
    let pending = books.find_pending_by_key(trade_date, key).map(|it| it.trade);
    let late = || find_in_family(&books, (trade_id, None), Some(trade_date)).ok().map(|it| it.0);
    match pending.or_else(late) {
        Some(booked) => Ok(FoundTrade::from_books(node, booked)),
        None if is_queued => Err(ApiError::not_found(format!(
            "trade_id {trade_id:?}: the trade is still queued, and will be sent; repeat the request once the \
             network has accepted it"
        ))),
        None => Err(Unresolved::NotFound.into_api_error(trade_id.as_str())),
    }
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
    let Reference { trade_id: id, part, trade_date } =
        parse_reference(&trade_id, trade_date.as_deref())?;
    let find_date = async {
        match trade_date {
            Some(trade_date) => Ok(trade_date),
            None => find_trade_date(&state, &node, id).await,
        }
    };
    let (trade_date, FoundTrade { number, parties, status, mut booked }) = if part.is_some() {
        let books = state.get_current_node().await?.context().books.clone().read_owned().await;
        let (child, ..) = find_in_family(&books, (id, part), trade_date)
            .map_err(|dates| Unresolved::from_dates(dates).into_api_error(&trade_id))?;
        (child.trade_date, FoundTrade::from_books(&node, child))
    } else {
        let (trade_date, is_pending_current) =
            tokio::try_join!(find_date, is_pending_state_current(&node, id))?;
        (trade_date, find_trade(&node, (trade_date, id), is_pending_current).await?)
    };
    if let TradeStatus::Settled(batch_id) | TradeStatus::Cancelled(batch_id) = status {
        // Another client may know the outcome already, so `pending` would be a stale answer.
        let booking = tokio::time::timeout(BOOKING_TIMEOUT, node.wait_for_batch(batch_id)).await;
        booking.map_err(|_| {
            ApiError::unavailable(format!("the node has not yet verified batch {batch_id}"))
        })??;
    }
    let books = node.context().books.read().await;
    let pending = books.find_pending(number).map(|pending| PendingState::new(&books, pending));
    let known = find_in_family(&books, (id, part), Some(trade_date)).ok();
    let children = list_child_ids(&books, &id, number);
    drop(books);
    // One replica gave `status`. The books are certified, so they overrule it.
    let (mut status, final_batch) = match (status, &pending) {
        (_, None) if let Some((_, state, final_batch)) = known => (state, final_batch),
        (TradeStatus::Pending, _) | (_, Some(_)) => (TradeState::Pending, None),
        (TradeStatus::Settled(batch_id), None) => (TradeState::Settled, Some(batch_id)),
        (TradeStatus::Cancelled(batch_id), None) => (TradeState::Cancelled, Some(batch_id)),
    };
    booked = booked.or(pending.as_ref().map(|it| it.pending.trade)).or(known.map(|it| it.0));
    if let (None, Some(batch_id)) = (booked, final_batch) {
        wait_for_archive(&node, ARCHIVE_TIMEOUT).await;
        booked = read_archive(&node, move |mut reader| reader.find_trade(number, batch_id)).await?;
        if status == TradeState::Cancelled
            && booked.is_some_and(|it| it.optional_terms.is_some_and(|terms| terms.allows_partial))
            && read_archive(&node, move |mut reader| reader.is_split(number, batch_id)).await?
        {
            status = TradeState::Split;
        }
    }
    let details = resolve_names(&node, |names| TradeDetails {
        trade_id: trade_id.clone(),
        trade_date: trade_date.to_string(),
        trade_number: U64(number.0),
        buyer: names.get_bic(parties[0]),
        seller: names.get_bic(parties[1]),
        status,
        acknowledged_batch: number.batch_id().0,
        final_batch: final_batch.map(|batch_id| batch_id.0),
        trade: booked.as_ref().map(|booked| names.describe_trade(booked)),
        pending: pending.as_ref().map(|pending| names.describe_pending(pending)),
        children: children.clone(),
    });
    Ok(Json(details.await?))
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
    let (responses, after, limit) = parameters.resolve_page(&state)?;
    responses.run_handler(stream_pending(state.clone(), after, limit)).await
}

/// Lists the trades that were due at the last settled batch and did not settle, oldest first, each with its age and
/// the party at fault.
#[utoipa::path(get, path = "/v1/fails", params(PendingParameters),
    responses((status = OK, description = "One page of fails", body = FailPage)))]
pub(super) async fn list_fails(
    State(state): State<Arc<ApiState>>,
    Query(parameters): Query<PendingParameters>,
) -> Result<Response, ApiError> {
    let (responses, after, limit) = parameters.resolve_page(&state)?;
    responses.run_handler(stream_fails(state.clone(), after, limit)).await
}

impl PendingParameters {
    fn resolve_page<'a>(
        &self,
        state: &'a ApiState,
    ) -> Result<(&'a ResponseLimit, TradeNumber, usize), ApiError> {
        let limit = self.limit.unwrap_or(DEFAULT_PAGE_TRADES);
        if !(1..=MAX_REQUEST_TRADES).contains(&limit) {
            return Err(ApiError::invalid(format!("limit must be from 1 to {MAX_REQUEST_TRADES}")));
        }
        let is_bulk = limit > MAX_ORDINARY_PAGE_TRADES;
        let responses = if is_bulk { &state.bulk_responses } else { &state.read_responses };
        Ok((responses, TradeNumber(self.after.unwrap_or_default().0), limit))
    }
}

async fn stream_fails(
    state: Arc<ApiState>,
    after: TradeNumber,
    limit: usize,
) -> Result<Response, ApiError> {
    let node = state.get_ready_node()?;
    let page = node.scan_books(move |books| {
        let (mut trades, mut next, mut total_count) = (Vec::<PendingState>::new(), None, 0);
        for (pending, _) in books.iter_fails() {
            total_count += 1;
            if trades.len() == limit {
                next = trades.last().map(|last| U64(last.pending.trade.number.0));
            } else if pending.trade.number > after {
                trades.push(PendingState::new(books, pending));
            }
        }
        let (checkpoint, date) = (books.checkpoint(), books.checkpoint().get_due_date());
        let is_final =
            checkpoint.get_business_day().is_some_and(|day| day.is_last || day.date > date);
        (
            trades,
            FailPage {
                trades: Vec::new(),
                business_date: date.to_string(),
                is_final,
                next,
                total_count,
            },
        )
    });
    let (trades, page) = page.await;
    stream_trades(state, node, page, trades).await
}

async fn stream_pending(
    state: Arc<ApiState>,
    after: TradeNumber,
    limit: usize,
) -> Result<Response, ApiError> {
    let node = state.get_ready_node()?;
    let page = node.read_books(move |books| {
        let mut pending = books.iter_pending(after);
        let trades: Vec<_> =
            pending.by_ref().take(limit).map(|pending| PendingState::new(books, pending)).collect();
        let next = pending.next().and(trades.last()).map(|last| U64(last.pending.trade.number.0));
        (trades, next, books.count_pending())
    });
    let (trades, next, total_count) = page.await;
    let shortfalls = read_shortfalls(&node).await;
    let describe = |names: &Names, it: &Shortfalls| names.describe_shortfalls(&it.amounts);
    let shortfalls = state.convert(&node, shortfalls, describe).await?;
    let page = PendingPage { trades: Vec::new(), next, total_count, shortfalls };
    stream_trades(state, node, page, trades).await
}

/// Returns `page`, with `trades` in its empty first field.
async fn stream_trades(
    state: Arc<ApiState>,
    node: MemberNode,
    page: impl Serialize,
    trades: Vec<PendingState>,
) -> Result<Response, ApiError> {
    let encode_chunk = |names: &Names, chunk: &Vec<PendingState>| {
        encode_json(&Vec::from_iter(chunk.iter().map(|trade| names.describe_pending(trade))))
    };
    let jobs = stream::iter(trades).chunks(CHUNK_ITEMS).map(move |chunk| {
        let (state, node) = (state.clone(), node.clone());
        async move { state.convert(&node, chunk, encode_chunk).await }
    });
    let mut chunks = Box::pin(jobs.buffered(MAX_CONCURRENT_JOBS));
    // If the directory is unavailable, the first chunk fails while the status can still say so.
    let first_chunk = stream::iter(chunks.try_next().await?.map(Ok));
    Ok(stream_json(&page, first_chunk.chain(chunks)))
}
