//! Submits trades.

use std::{ops::Range, sync::Arc, time::Duration};

use axum::{
    body::{Body, HttpBody},
    extract::State,
    response::Response,
};
use futures::{FutureExt, TryStreamExt, stream};
use kairn_protocol::{
    Side, TradeAck, TradeDate, TradeRejection, TradeTerms, parse_trade_date, parse_trade_id,
};
use serde::Deserialize;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};
use utoipa::IntoParams;

use super::{
    ApiState,
    earlier_spelling::SpellingLookup,
    error::{ApiError, Query, shorten_text},
    names::Names,
    responses::{CHUNK_ITEMS, stream_json},
    state::NETWORK_TIMEOUT,
    trade_decoder::{TradeDecoder, check_submission_size},
    types::{SubmissionStatus, SubmitRequest, SubmitResponse, TradeRequest, TradeResult, U64},
};
use crate::{MemberError, MemberNode, NewTrade, Submission, SubmissionProgress};

/// The bytes of the body that are decoded at a time.
const DECODE_CHUNK_BYTES: usize = 256 << 10;
/// The memory that each request may use outside the shared budget, so that large requests cannot
/// keep a small one out. It holds 1,000 valid trades.
const UNBUDGETED_BYTES: usize = 256 << 10;
/// How long a request waits for room in a full outbox.
const MAX_QUEUEING_TIME: Duration = Duration::from_secs(1);
/// The most bytes of an invalid trade id that its result repeats.
const MAX_ECHOED_ID_BYTES: usize = 128;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct SubmitParameters {
    /// How long to wait for acknowledgements. The default is 30,000.
    timeout_ms: Option<u32>,
    /// Whether a trade whose terms conflict with those that its counterparty submitted holds that
    /// party's trade. The default is the node's `holds_conflicts`, which is true unless configured.
    holds_conflicts: Option<bool>,
}

/// Submits 1 to 1,000,000 trades, each of which is accepted or rejected by itself.
///
/// It is idempotent: a trade with the same date, id and terms gets `duplicate` and its first batch.
#[utoipa::path(post, path = "/v1/trades", params(SubmitParameters), request_body = SubmitRequest,
    responses((status = OK, description = "One result per trade", body = SubmitResponse)))]
pub(super) async fn submit_trades(
    State(state): State<Arc<ApiState>>,
    Query(parameters): Query<SubmitParameters>,
    body: Body,
) -> Result<Response, ApiError> {
    let node = state.get_node()?;
    let (mut rows, mut trades) = read_submission(&state, &node, body).await?;
    if !trades.is_sorted_by_key(|trade| trade.trade_date) {
        let sort = move || {
            rows.sort_by_date(&mut trades);
            (rows, trades)
        };
        (rows, trades) = node.context().disk.environment.run_blocking(sort).await;
    }
    let timeout = parameters
        .timeout_ms
        .map_or(NETWORK_TIMEOUT, |timeout_ms| Duration::from_millis(timeout_ms.into()));
    let deadline = Instant::now() + timeout;
    let queued = node.submit_trades_with_flag(trades, parameters.holds_conflicts);
    let Ok(submission) = tokio::time::timeout(timeout.min(MAX_QUEUEING_TIME), queued).await else {
        let message = format!("{}; {}", MemberError::OutboxFull, describe_delay(&node));
        return Err(ApiError::outbox_full(message));
    };
    // The header is sent now, and tells the caller that its next request cannot overtake this one.
    let chunks = wait_for_answers(node, submission?, deadline).map(|answers| {
        let chunk_starts = (0..rows.rows.len()).step_by(CHUNK_ITEMS);
        stream::iter(chunk_starts.map(move |start| Ok(rows.describe_chunk(start, &answers))))
    });
    Ok(stream_json(&SubmitResponse { results: Vec::new() }, chunks.flatten_stream()))
}

/// Returns every row of the request, and the valid trades among them.
async fn read_submission(
    state: &ApiState,
    node: &MemberNode,
    body: Body,
) -> Result<(Rows, Vec<NewTrade>), ApiError> {
    check_submission_size(body.size_hint().lower())?;
    let (mut body, mut decoder) = (body.into_data_stream(), TradeDecoder::default());
    let (mut rows, mut trades, mut lookup) = (Rows::default(), Vec::new(), SpellingLookup::new());
    loop {
        let is_last = match body.try_next().await.map_err(ApiError::from_body_error)? {
            Some(bytes) if decoder.push_bytes(&bytes)? < DECODE_CHUNK_BYTES => continue,
            bytes => bytes.is_none(),
        };
        let decode = move || decoder.decode_trades(is_last).map(|requests| (decoder, requests));
        let requests;
        (decoder, requests) = node.context().disk.environment.run_blocking(decode).await?;
        let requests = Arc::new(requests);
        let resolve = |names: &Names, requests: &Vec<_>| resolve_trades(names, requests);
        let mut resolved = state.convert(node, requests.clone(), resolve).await?;
        let rejected = (0..requests.len()).filter(|index| resolved[*index].is_err());
        let rejected = rejected.map(|index| (index, requests[index].clone())).collect();
        for (index, trade) in lookup.find_repeats(state, node, rejected).await? {
            resolved[index] = Ok(trade);
        }
        for (request, trade) in requests.iter().zip(resolved) {
            rows.push_row(&request.trade_id, trade.as_ref().map(|_| trades.len()));
            trades.extend(trade);
        }
        rows.reserve_memory(&state.submission_budget)?;
        if is_last {
            return Ok((rows, trades));
        }
    }
}

fn describe_delay(node: &MemberNode) -> String {
    let delay = node.get_outbox_status().delay;
    delay.map_or_else(|| "the network has not answered yet".to_owned(), |it| it.to_string())
}

async fn wait_for_answers(
    node: MemberNode,
    mut submission: Submission,
    deadline: Instant,
) -> Answers {
    let answered = tokio::time::timeout_at(deadline, submission.wait_until_answered()).await;
    let context = node.context();
    let is_queued = !matches!(answered, Ok(Ok(())))
        && context.outbox.flush().await.is_ok()
        && context.outbox.read(|outbox| outbox.check_active().is_ok());
    Answers {
        progress: submission.into_progress(),
        queue_reason: is_queued.then(|| describe_delay(&node)),
    }
}

struct Answers {
    progress: SubmissionProgress,
    /// Set if the unanswered trades are on disk, and this node will send them.
    queue_reason: Option<String>,
}

/// One trade of a request. The ranges are in [`Rows::text`].
struct Row {
    trade_id: Range<usize>,
    /// The index among the valid trades, or the reason for which the node rejected it.
    trade_index: Result<usize, Range<usize>>,
}

/// What the response needs of the request.
#[derive(Default)]
struct Rows {
    rows: Vec<Row>,
    text: String,
    /// One permit per byte of the shared budget.
    permits: Vec<OwnedSemaphorePermit>,
    reserved_bytes: usize,
}

impl Rows {
    fn push_row(&mut self, trade_id: &str, trade_index: Result<usize, &String>) {
        let mut push_text = |text: &str| {
            self.text.push_str(text);
            self.text.len() - text.len()..self.text.len()
        };
        let trade_id = push_text(&shorten_text(trade_id, MAX_ECHOED_ID_BYTES));
        let trade_index = trade_index.map_err(|reason| push_text(reason));
        self.rows.push(Row { trade_id, trade_index });
    }

    /// Takes the memory of the rows so far from `budget`. It does not wait, because requests that
    /// each hold a part of the budget would deadlock.
    fn reserve_memory(&mut self, budget: &Arc<Semaphore>) -> Result<(), ApiError> {
        let row_bytes = size_of::<(Row, NewTrade, Option<TradeAck>)>();
        let used_bytes = self.rows.len() * row_bytes + self.text.len();
        let missing_bytes = used_bytes.saturating_sub(UNBUDGETED_BYTES + self.reserved_bytes);
        let permit = budget.clone().try_acquire_many_owned(missing_bytes as u32).map_err(|_| {
            ApiError::unavailable("too many large submissions are in progress; no trade was taken")
        })?;
        self.permits.push(permit);
        self.reserved_bytes += missing_bytes;
        Ok(())
    }

    /// Sorts `trades` stably, because a signed group has one date.
    fn sort_by_date(&mut self, trades: &mut [NewTrade]) {
        let mut indexes: Vec<_> = self.rows.iter_mut().flat_map(|it| &mut it.trade_index).collect();
        indexes.sort_by_key(|index| trades[**index].trade_date);
        indexes.into_iter().enumerate().for_each(|(sorted_index, index)| *index = sorted_index);
        trades.sort_by_key(|trade| trade.trade_date);
    }

    fn describe_chunk(&self, start: usize, answers: &Answers) -> Vec<TradeResult> {
        let describe_row = |row: &Row| {
            let mut result = TradeResult {
                trade_id: self.text[row.trade_id.clone()].to_owned(),
                status: SubmissionStatus::Rejected,
                batch_id: None,
                trade_number: None,
                reason: None,
                is_counterparty_trade_held: false,
            };
            match row.trade_index.clone() {
                Ok(trade_index) => fill_result(&mut result, answers, trade_index),
                Err(reason) => result.reason = Some(self.text[reason].to_owned()),
            }
            result
        };
        self.rows[start..].iter().take(CHUNK_ITEMS).map(describe_row).collect()
    }
}

fn fill_result(result: &mut TradeResult, answers: &Answers, trade_index: usize) {
    let Answers { progress, queue_reason } = answers;
    let ack = progress.acks[trade_index];
    result.is_counterparty_trade_held =
        ack == Some(TradeAck::Rejected(TradeRejection::ConflictingTermsHeld));
    result.status = match ack {
        Some(TradeAck::Accepted(_)) => SubmissionStatus::Accepted,
        Some(TradeAck::Duplicate(_)) => SubmissionStatus::Duplicate,
        Some(TradeAck::Rejected(_)) => SubmissionStatus::Rejected,
        None if queue_reason.is_some() && progress.rejection.is_none() => SubmissionStatus::Queued,
        None => SubmissionStatus::Unknown,
    };
    match ack {
        Some(TradeAck::Accepted(number) | TradeAck::Duplicate(number)) => {
            (result.batch_id, result.trade_number) =
                (Some(number.batch_id().0), Some(U64(number.0)));
        }
        Some(TradeAck::Rejected(rejection)) => result.reason = Some(rejection.to_string()),
        None => {
            result.reason =
                progress.rejection.as_ref().map(ToString::to_string).or(queue_reason.clone())
        }
    }
}

fn resolve_trades(names: &Names, requests: &[TradeRequest]) -> Vec<Result<NewTrade, String>> {
    let runs = requests.chunk_by(|left, right| left.trade_date == right.trade_date);
    let trades = runs.flat_map(|run| {
        let trade_date =
            parse_trade_date(&run[0].trade_date).map_err(|error| format!("trade_date {error}"));
        run.iter().map(move |request| resolve_trade(names, request, trade_date.clone()?))
    });
    trades.collect()
}

fn resolve_trade(
    names: &Names,
    request: &TradeRequest,
    trade_date: TradeDate,
) -> Result<NewTrade, String> {
    let trade_id =
        parse_trade_id(&request.trade_id).map_err(|error| format!("trade_id {error}"))?;
    let terms = resolve_terms(names, request).map_err(|rejection| rejection.to_string())?;
    Ok(NewTrade { trade_date, trade_id, terms })
}

pub(super) fn resolve_terms(
    names: &Names,
    request: &TradeRequest,
) -> Result<TradeTerms, TradeRejection> {
    let find_member = |bic| names.find_member(bic).ok_or(TradeRejection::UnknownMember);
    let (side, counterparty) = match (find_member(&request.buyer)?, find_member(&request.seller)?) {
        (buyer, seller) if buyer == names.member => (Side::Buy, seller),
        (buyer, seller) if seller == names.member => (Side::Sell, buyer),
        _ => return Err(TradeRejection::SubmitterNotParty),
    };
    let instrument =
        names.find_instrument(&request.isin).ok_or(TradeRejection::UnknownInstrument)?;
    let (quantity, amount) = (request.quantity.0, request.amount.0);
    Ok(TradeTerms { side, counterparty, instrument, quantity, amount })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reserve_rows(row_count: usize, budget: &Arc<Semaphore>) -> Option<Rows> {
        let mut rows = Rows::default();
        (0..row_count).for_each(|index| rows.push_row(&"T".repeat(52), Ok(index)));
        rows.reserve_memory(budget).ok().map(|()| rows)
    }

    #[test]
    fn full_budget_refuses_only_large_submissions() {
        assert!(reserve_rows(1000, &Arc::new(Semaphore::new(0))).is_some());
        let budget = Arc::new(Semaphore::new(3 << 20));
        let first = reserve_rows(10_000, &budget).unwrap();
        assert!(reserve_rows(10_000, &budget).is_none());
        drop(first);
        assert!(reserve_rows(10_000, &budget).is_some());
    }
}
