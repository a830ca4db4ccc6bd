//! Submits trades, looks one up, and lists the pending ones.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    body::HttpBody,
    extract::{Request, State, rejection::JsonRejection},
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use futures::future::try_join_all;
use kairn_protocol::{
    MemberId, Side, TradeAck, TradeDate, TradeId, TradeNumber, TradeRejection, TradeStatus,
    TradeTerms,
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    ApiState,
    error::{ApiError, ApiResult, Query},
    names::Names,
    state::NETWORK_TIMEOUT,
    types::{
        PendingPage, SubmissionStatus, SubmitRequest, SubmitResponse, TradeDetails, TradeRequest,
        TradeResult, TradeState, U64,
    },
};
use crate::{Books, MemberNode, NewTrade, PendingTrade, SubmissionProgress, TradeInstructions};

/// The most trades in one request, and in one page of pending trades.
pub const MAX_REQUEST_TRADES: usize = 1_000_000;
const MAX_SUBMISSION_BYTES: usize = 384 << 20;
const DEFAULT_PAGE_TRADES: usize = 1000;
/// A look-up without a date searches this many past days at most.
const MAX_SEARCH_DAYS: u16 = 31;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct SubmitParameters {
    /// How long to wait for acknowledgements. The default is 30,000.
    timeout_ms: Option<u32>,
}

/// Submits 1 to 1,000,000 trades, each of which is accepted or rejected by itself.
///
/// It is idempotent: a trade with the same date, id and terms gets `duplicate` and its first batch.
#[utoipa::path(post, path = "/v1/trades", params(SubmitParameters), request_body = SubmitRequest,
    responses((status = OK, body = SubmitResponse)))]
pub(super) async fn submit_trades(
    State(state): State<Arc<ApiState>>,
    Query(parameters): Query<SubmitParameters>,
    request: Request,
) -> Result<Response, ApiError> {
    let node = state.get_node()?;
    let environment = &node.context().disk.environment;
    let too_large = || {
        let limit_mib = MAX_SUBMISSION_BYTES >> 20;
        ApiError::too_large(format!(
            "a request holds at most {MAX_REQUEST_TRADES} trades and {limit_mib} MiB"
        ))
    };
    let body = request.into_body();
    let body_bytes = body.size_hint().upper().unwrap_or(MAX_SUBMISSION_BYTES as u64);
    if body_bytes > MAX_SUBMISSION_BYTES as u64 {
        return Err(too_large());
    }
    let _budget = state.submission_budget.acquire_many((body_bytes >> 20) as u32).await;
    let body = axum::body::to_bytes(body, MAX_SUBMISSION_BYTES).await.map_err(ApiError::invalid)?;
    let requests =
        Arc::new(environment.run_blocking(move || parse_submission(&body)).await?.trades);
    if requests.len() > MAX_REQUEST_TRADES {
        return Err(too_large());
    }
    let Resolved { trades, request_indexes, errors } = state
        .convert::<Vec<_>, _>(&node, requests.clone(), |names, requests| {
            resolve_trades(names, requests)
        })
        .await?;
    let timeout = parameters
        .timeout_ms
        .map_or(NETWORK_TIMEOUT, |timeout_ms| Duration::from_millis(timeout_ms.into()));
    let progress = submit_with_timeout(&node, trades, timeout).await?;
    let respond = move || {
        let requests = Arc::unwrap_or_clone(requests).into_iter();
        let mut results: Vec<_> = requests.map(|request| create_result(request.trade_id)).collect();
        for (index, reason) in errors {
            (results[index].status, results[index].reason) =
                (SubmissionStatus::Rejected, Some(reason));
        }
        for (trade_index, request_index) in request_indexes.into_iter().enumerate() {
            fill_result(&mut results[request_index], &progress, trade_index);
        }
        // `Json` would write each token through `io::Write` for `BytesMut`, which is slower.
        let body = serde_json::to_vec(&SubmitResponse { results }).expect("all keys are strings");
        ([(CONTENT_TYPE, "application/json")], body).into_response()
    };
    Ok(environment.run_blocking(respond).await)
}

/// `Json` tracks the path of every field for its error message, which doubles the time. So it parses
/// only a body that has an error.
fn parse_submission(body: &[u8]) -> Result<SubmitRequest, JsonRejection> {
    let request = str::from_utf8(body).ok().and_then(|text| serde_json::from_str(text).ok());
    request.map_or_else(|| Json::from_bytes(body).map(|Json(request)| request), Ok)
}

async fn submit_with_timeout(
    node: &MemberNode,
    trades: Vec<NewTrade>,
    timeout: Duration,
) -> Result<SubmissionProgress, ApiError> {
    let deadline = tokio::time::Instant::now() + timeout;
    let mut submission = tokio::time::timeout_at(deadline, node.submit_trades(trades))
        .await
        .map_err(|_| ApiError::unavailable("the outbox is full; no trade was taken"))??;
    let answered = tokio::time::timeout_at(deadline, submission.wait_until_answered()).await;
    let mut progress = submission.get_progress();
    if !matches!(answered, Ok(Ok(()))) && node.context().flush_outbox().await.is_err() {
        progress.signed_count = 0;
    }
    Ok(progress)
}

fn create_result(trade_id: String) -> TradeResult {
    TradeResult {
        trade_id,
        status: SubmissionStatus::Unknown,
        batch_id: None,
        trade_number: None,
        reason: None,
    }
}

fn fill_result(result: &mut TradeResult, progress: &SubmissionProgress, trade_index: usize) {
    let ack = progress.acks[trade_index];
    result.status = match ack {
        Some(TradeAck::Accepted(_)) => SubmissionStatus::Accepted,
        Some(TradeAck::Duplicate(_)) => SubmissionStatus::Duplicate,
        Some(TradeAck::Rejected(_)) => SubmissionStatus::Rejected,
        None if trade_index < progress.signed_count && progress.rejection.is_none() => {
            SubmissionStatus::Queued
        }
        None => SubmissionStatus::Unknown,
    };
    match ack {
        Some(TradeAck::Accepted(number) | TradeAck::Duplicate(number)) => {
            (result.batch_id, result.trade_number) =
                (Some(number.batch_id().0), Some(U64(number.0)));
        }
        Some(TradeAck::Rejected(rejection)) => result.reason = Some(rejection.to_string()),
        None => result.reason = progress.rejection.as_ref().map(ToString::to_string),
    }
}

struct Resolved {
    /// Ordered by date, because a signed group has one date.
    trades: Vec<NewTrade>,
    /// The index in the request of each of `trades`.
    request_indexes: Vec<usize>,
    errors: Vec<(usize, String)>,
}

fn resolve_trades(names: &Names, requests: &[TradeRequest]) -> Resolved {
    let mut trades = Vec::with_capacity(requests.len());
    let (mut request_indexes, mut errors) = (Vec::with_capacity(requests.len()), Vec::new());
    for run in requests.chunk_by(|left, right| left.trade_date == right.trade_date) {
        let trade_date = run[0].trade_date.parse::<TradeDate>().map_err(|error| error.to_string());
        for request in run {
            let index = trades.len() + errors.len();
            let resolve = |date| resolve_trade(names, request, date).map_err(|it| it.to_string());
            match trade_date.clone().and_then(resolve) {
                Ok(trade) => {
                    trades.push(trade);
                    request_indexes.push(index);
                }
                Err(reason) => errors.push((index, reason)),
            }
        }
    }
    if !trades.is_sorted_by_key(|trade| trade.trade_date) {
        let mut resolved: Vec<_> = request_indexes.into_iter().zip(trades).collect();
        resolved.sort_by_key(|(_, trade)| trade.trade_date);
        (request_indexes, trades) = resolved.into_iter().unzip();
    }
    Resolved { trades, request_indexes, errors }
}

fn resolve_trade(
    names: &Names,
    request: &TradeRequest,
    trade_date: TradeDate,
) -> Result<NewTrade, TradeRejection> {
    let trade_id =
        TradeId::new(request.trade_id.as_bytes()).ok_or(TradeRejection::InvalidTradeId)?;
    let find_member = |bic| names.find_member(bic).ok_or(TradeRejection::UnknownMember);
    let (side, counterparty) = match (find_member(&request.buyer)?, find_member(&request.seller)?) {
        (buyer, seller) if buyer == names.member => (Side::Buy, seller),
        (buyer, seller) if seller == names.member => (Side::Sell, buyer),
        _ => return Err(TradeRejection::SubmitterNotParty),
    };
    let instrument =
        names.find_instrument(&request.isin).ok_or(TradeRejection::UnknownInstrument)?;
    let (quantity, amount) = (request.quantity.0, request.amount.0);
    Ok(NewTrade {
        trade_date,
        trade_id,
        terms: TradeTerms { side, counterparty, instrument, quantity, amount },
    })
}

pub(super) struct FoundTrade {
    pub number: TradeNumber,
    trade_date: TradeDate,
    buyer: MemberId,
    seller: MemberId,
    status: TradeStatus,
}

/// Asks the network, then the books, which also know pending trades from before the retention
/// window.
pub(super) async fn find_trade(
    state: &ApiState,
    node: &MemberNode,
    trade_id: &str,
    trade_date: Option<&str>,
) -> Result<FoundTrade, ApiError> {
    let trade_id = TradeId::new(trade_id.as_bytes());
    let trade_id = trade_id.ok_or_else(|| ApiError::invalid(TradeRejection::InvalidTradeId))?;
    let trade_date =
        trade_date.map(str::parse::<TradeDate>).transpose().map_err(ApiError::invalid)?;
    let days = if let Some(TradeDate(day)) = trade_date {
        day..=day
    } else {
        let TradeDate(today) =
            TradeDate::from_time_ms(node.context().disk.environment.get_time_ms());
        let day_count = state.get_retention_days(node).await?.min(MAX_SEARCH_DAYS);
        today.saturating_sub(day_count)..=today.saturating_add(1)
    };
    let queries = days.map(TradeDate).map(|trade_date| async move {
        let view = node.client().get_trade(trade_date, trade_id).await?;
        Ok::<_, ApiError>(view.map(|view| FoundTrade {
            number: view.number,
            trade_date,
            buyer: view.buyer,
            seller: view.seller,
            status: view.status,
        }))
    });
    let mut found: Vec<_> = try_join_all(queries).await?.into_iter().flatten().collect();
    if found.is_empty() {
        let member = node.member_id();
        found =
            node.read_books(move |books| search_pending(books, member, trade_id, trade_date)).await;
    }
    match found.pop() {
        Some(trade) if found.is_empty() => Ok(trade),
        Some(_) => Err(ApiError::invalid(format!(
            "trade_id {trade_id:?} exists on several dates; pass trade_date"
        ))),
        None => Err(ApiError::not_found(format!(
            "the member has no trade with trade_id {trade_id:?} that is pending or \
             within the retention window"
        ))),
    }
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

fn add_instructions(books: &Books, pending: PendingTrade) -> (PendingTrade, TradeInstructions) {
    (pending, books.get_instructions(pending.trade.number))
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
    responses((status = OK, body = TradeDetails)))]
pub(super) async fn get_trade(
    State(state): State<Arc<ApiState>>,
    Query(TradeParameters { trade_id, trade_date }): Query<TradeParameters>,
) -> ApiResult<TradeDetails> {
    let node = state.get_ready_node()?;
    let found = find_trade(&state, &node, &trade_id, trade_date.as_deref()).await?;
    let number = found.number;
    let read = move |books: &Books| {
        (
            books.settled_batch(),
            books.find_pending(number).map(|pending| add_instructions(books, pending)),
        )
    };
    let (settled_batch, pending) = node.read_books(read).await;
    let (status, final_batch) = match found.status {
        _ if pending.is_some() => (TradeState::Pending, None),
        TradeStatus::Settled(batch_id) if batch_id <= settled_batch => {
            (TradeState::Settled, Some(batch_id.0))
        }
        TradeStatus::Cancelled(batch_id) if batch_id <= settled_batch => {
            (TradeState::Cancelled, Some(batch_id.0))
        }
        _ => (TradeState::Pending, None),
    };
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
    responses((status = OK, body = PendingPage)))]
pub(super) async fn list_pending(
    State(state): State<Arc<ApiState>>,
    Query(parameters): Query<PendingParameters>,
) -> Result<Response, ApiError> {
    let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_TRADES);
    if !(1..=MAX_REQUEST_TRADES).contains(&limit) {
        return Err(ApiError::invalid(format!("limit must be from 1 to {MAX_REQUEST_TRADES}")));
    }
    let node = state.get_ready_node()?;
    let page = node.read_books(move |books| {
        let mut pending = books.iter_pending(TradeNumber(parameters.after.unwrap_or_default().0));
        let trades: Vec<_> =
            pending.by_ref().take(limit).map(|pending| add_instructions(books, pending)).collect();
        let next = pending.next().and(trades.last()).map(|(last, _)| U64(last.trade.number.0));
        (trades, next, books.count_pending(), books.shortfalls().to_vec())
    });
    let response = state.convert(
        &node,
        page.await,
        |names, (trades, next, total_count, shortfalls): &(Vec<_>, _, _, Vec<_>)| {
            let trades = trades.iter().map(|pending| names.describe_pending(pending)).collect();
            let shortfalls = names.describe_shortfalls(shortfalls);
            Json(PendingPage { trades, next: *next, total_count: *total_count, shortfalls })
                .into_response()
        },
    );
    response.await
}
