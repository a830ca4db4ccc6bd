//! Submits trades.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    body::HttpBody,
    extract::{Request, State, rejection::JsonRejection},
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use kairn_protocol::{Side, TradeAck, TradeDate, TradeId, TradeRejection, TradeTerms};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    ApiState,
    error::{ApiError, Query},
    names::Names,
    state::NETWORK_TIMEOUT,
    types::{SubmissionStatus, SubmitRequest, SubmitResponse, TradeRequest, TradeResult, U64},
};
use crate::{MemberNode, NewTrade, SubmissionProgress};

/// The most trades in one request, and in one page of pending trades.
pub const MAX_REQUEST_TRADES: usize = 1_000_000;
const MAX_SUBMISSION_BYTES: usize = 384 << 20;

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
