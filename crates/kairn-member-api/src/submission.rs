//! Submits trades.

use std::{pin::pin, sync::Arc, time::Duration};

use axum::{
    Extension,
    body::Body,
    extract::State,
    http::{HeaderMap, header::CONTENT_LENGTH},
    response::Response,
};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use kairn_member::{
    MemberError, MemberNode, NewTrade, Submission, SubmissionProgress,
    legacy::check_trade_date,
    released_conflicts::check_repeated_rows,
    request_order::{RequestStart, TradeSubject},
};
use kairn_protocol::{
    Side, TradeAck, TradeDate, TradeRejection, TradeTerms, parse_trade_date, parse_trade_id,
};
use rustc_hash::FxHashSet;
use serde::Deserialize;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};
use utoipa::IntoParams;

use super::{
    error::{ApiError, Query, shorten_text},
    expired_trades::{ExpiredRows, UNKNOWN_REASON},
    freshness::{run_until_stopped, wait_for_own_commands},
    names::Names,
    responses::{CHUNK_ITEMS, MAX_CONCURRENT_JOBS, encode_json, stream_json},
    state::{ApiState, NETWORK_TIMEOUT},
    trade_decoder::{BodySplitter, BorrowedTrade, DecodeError, Fragment, check_submission_size},
    types::{SubmissionStatus, SubmitRequest, SubmitResponse, TradeResult, U64},
};

/// Holds the token of the first attempt, in a submission that is repeated with a new one.
pub(super) const FIRST_TOKEN_HEADER: &str = "First-Order-Token";
/// The memory that each request may use outside the shared budget, so that large requests cannot
/// keep a small one out. It holds 1,000 valid trades.
const UNBUDGETED_BYTES: usize = 256 << 10;
/// How long a request waits for room in a full outbox, or for earlier submissions.
const MAX_QUEUEING_TIME: Duration = Duration::from_secs(1);
/// The ledger has one rejection for both ends of its window, whose text is meant for a past date.
const FUTURE_DATE_REASON: &str =
    "trade_date is in the future; use the day on which the trade was made, not its settlement date";
/// The most bytes of an invalid trade id that its result repeats.
const MAX_ECHOED_ID_BYTES: usize = 128;
/// A body or a response of up to this size takes under 0.1 ms, and stays on the request's thread.
const MAX_INLINE_BYTES: usize = 16 << 10;
const MAX_INLINE_ROWS: usize = 100;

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
    Extension(mut start): Extension<RequestStart>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    // The layer that times out a request's body drops the body's size hint.
    let content_length = headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    check_submission_size(content_length.unwrap_or(0), 0)?;
    if let Some(first_token) = headers.get(FIRST_TOKEN_HEADER) {
        state.order.set_first_token(&mut start, first_token.to_str().unwrap_or_default());
    }
    let node = state.get_node()?;
    let environment = node.context().disk.environment.clone();
    let mut rows = read_submission(&state, &node, body).await?;
    if !rows.trades.is_sorted_by_key(|trade| trade.trade_date) {
        rows = environment.run_blocking(move || rows.sort_by_date()).await;
    }
    if let Some(oldest) = rows.trades.first() {
        check_trade_date(oldest.trade_date, *state.last_padded_date.lock())?;
    }
    let timeout = parameters
        .timeout_ms
        .map_or(NETWORK_TIMEOUT, |timeout_ms| Duration::from_millis(timeout_ms.into()));
    let deadline = Instant::now() + timeout;
    let holds_conflicts = parameters.holds_conflicts.unwrap_or(node.holds_conflicts());
    if holds_conflicts {
        let check = check_repeated_rows(node.context(), &rows.trades, start, timeout);
        run_until_stopped(&node, check).await.ok_or(MemberError::BooksBehind)??;
    }
    let expired = ExpiredRows::find_rows(&node, &rows.trades).await;
    let other_trades = expired.list_other_trades(&rows.trades);
    let queued_trades = other_trades.as_deref().unwrap_or(&rows.trades);
    let queued = node.submit_request(queued_trades, Some(holds_conflicts), start);
    // With room in the outbox, the request waits only for earlier submissions.
    let queueing_time = match node.context().outbox.has_room(queued_trades.len())? {
        true => MAX_QUEUEING_TIME,
        false => timeout.min(MAX_QUEUEING_TIME),
    };
    let Ok(submission) = tokio::time::timeout(queueing_time, queued).await else {
        let message = format!("{}; {}", MemberError::OutboxFull, describe_delay(&node));
        return Err(ApiError::outbox_full(message));
    };
    let submission = submission?;
    // A delayed copy of the request may find the member or the instrument that this one did not.
    let invalid_rows = rows.rows.iter().filter_map(|row| row.as_ref().err());
    state.order.add_submission_barriers(invalid_rows.filter_map(|row| row.subject));
    // The header is sent now, and tells the caller that its next request cannot overtake this one.
    let answers = async move {
        let request = (&rows.trades[..], holds_conflicts, start);
        // A hold must not wait for a queued row, or its trade could settle meanwhile.
        let (mut answers, expired) = tokio::join!(
            wait_for_answers(&node, submission, deadline),
            expired.answer_rows(&node, request, deadline)
        );
        let acks = &mut answers.progress.acks;
        answers.unknown_indexes = expired.merge_acks(&node, request, acks, deadline).await;
        if acks.contains(&Some(TradeAck::Rejected(TradeRejection::ConflictingTermsHeld))) {
            wait_for_own_commands(&node).await;
        }
        (rows, answers)
    };
    let chunks = answers.map(|(rows, answers)| {
        assert_eq!(answers.progress.acks.len(), rows.trades.len(), "each trade has one ack slot");
        let chunk_starts = (0..rows.rows.len()).step_by(CHUNK_ITEMS);
        let is_small = rows.rows.len() <= MAX_INLINE_ROWS;
        let shared = Arc::new((rows, answers));
        let jobs = stream::iter(chunk_starts).map(move |start| {
            let (shared, environment) = (shared.clone(), environment.clone());
            let today = TradeDate::from_time_ms(environment.get_time_ms());
            let encode = move || Ok(encode_json(&shared.0.describe_chunk(start, &shared.1, today)));
            async move { if is_small { encode() } else { environment.run_blocking(encode).await } }
        });
        jobs.buffered(MAX_CONCURRENT_JOBS)
    });
    Ok(stream_json(&SubmitResponse { results: Vec::new() }, chunks.flatten_stream()))
}

fn split_body(body: Body) -> impl Stream<Item = Result<Fragment, ApiError>> {
    let start = Some((body.into_data_stream(), BodySplitter::default()));
    stream::try_unfold(start, |state| async {
        let Some((mut body, mut splitter)) = state else { return Ok(None) };
        while let Some(bytes) = body.try_next().await.map_err(ApiError::from_body_error)? {
            if let Some(fragment) = splitter.push_bytes(&bytes)? {
                return Ok(Some((fragment, Some((body, splitter)))));
            }
        }
        Ok(Some((splitter.finish(), None)))
    })
}

async fn read_submission(
    state: &ApiState,
    node: &MemberNode,
    body: Body,
) -> Result<Rows, ApiError> {
    let jobs = split_body(body).map_ok(|fragment| {
        let is_small = fragment.count_bytes() <= MAX_INLINE_BYTES;
        state.convert_sized(node, fragment, is_small, resolve_trades)
    });
    let mut fragments = pin!(jobs.try_buffered(MAX_CONCURRENT_JOBS));
    let mut rows = Rows::default();
    while let Some(fragment) = fragments.try_next().await? {
        let trades = fragment.map_err(|error| error.into_api_error(rows.rows.len()))?;
        check_submission_size(0, rows.rows.len() + trades.len())?;
        trades.into_iter().for_each(|trade| rows.push_row(trade));
        rows.reserve_memory(&state.submission_budget)?;
    }
    Ok(rows)
}

fn describe_delay(node: &MemberNode) -> String {
    let delay = node.get_outbox_status().delay;
    delay.map_or_else(|| "the network has not answered yet".to_owned(), |it| it.to_string())
}

async fn wait_for_answers(
    node: &MemberNode,
    mut submission: Submission,
    deadline: Instant,
) -> Answers {
    let answered = tokio::time::timeout_at(deadline, submission.wait_until_answered()).await;
    let context = node.context();
    let is_queued = !matches!(answered, Ok(Ok(())))
        && context.outbox.flush_queued_trades().await.is_ok()
        && context.outbox.read(|outbox| outbox.check_active().is_ok());
    let (progress, queue_reason) =
        (submission.into_progress(), is_queued.then(|| describe_delay(node)));
    Answers { progress, queue_reason, unknown_indexes: FxHashSet::default() }
}

struct Answers {
    progress: SubmissionProgress,
    /// Set if the unanswered trades are on disk, and this node will send them.
    queue_reason: Option<String>,
    /// The trades without an answer that are not in the outbox; see [`ExpiredRows`].
    unknown_indexes: FxHashSet<usize>,
}

/// A trade that the node rejects by itself.
struct InvalidRow {
    trade_id: String,
    /// Present if the date and the id are valid.
    subject: Option<TradeSubject>,
    reason: String,
}

type ResolvedRow = Result<NewTrade, Box<InvalidRow>>;

/// What the outbox and the response need of the request.
#[derive(Default)]
struct Rows {
    /// One per trade of the request. A valid one has its index in `trades`.
    rows: Vec<Result<usize, Box<InvalidRow>>>,
    trades: Vec<NewTrade>,
    used_bytes: usize,
    /// One permit per byte of the shared budget.
    permits: Vec<OwnedSemaphorePermit>,
    reserved_bytes: usize,
}

impl Rows {
    fn push_row(&mut self, trade: ResolvedRow) {
        let row = trade.map(|trade| {
            self.trades.push(trade);
            self.trades.len() - 1
        });
        self.used_bytes += size_of_val(&row)
            + match &row {
                Ok(_) => size_of::<(NewTrade, Option<TradeAck>)>(),
                Err(row) => size_of::<InvalidRow>() + row.trade_id.len() + row.reason.capacity(),
            };
        self.rows.push(row);
    }

    /// Takes the memory of the rows so far from `budget`. It does not wait, because requests that
    /// each hold a part of the budget would deadlock.
    fn reserve_memory(&mut self, budget: &Arc<Semaphore>) -> Result<(), ApiError> {
        let missing_bytes = self.used_bytes.saturating_sub(UNBUDGETED_BYTES + self.reserved_bytes);
        let permit = budget.clone().try_acquire_many_owned(missing_bytes as u32).map_err(|_| {
            ApiError::unavailable("too many large submissions are in progress; no trade was taken")
        })?;
        self.permits.push(permit);
        self.reserved_bytes += missing_bytes;
        Ok(())
    }

    /// Sorts `trades` stably, because a signed group has one date.
    fn sort_by_date(mut self) -> Self {
        let mut indexes: Vec<_> = self.rows.iter_mut().flatten().collect();
        indexes.sort_by_key(|index| self.trades[**index].trade_date);
        indexes.into_iter().enumerate().for_each(|(sorted_index, index)| *index = sorted_index);
        self.trades.sort_by_key(|trade| trade.trade_date);
        self
    }

    fn describe_chunk(
        &self,
        start: usize,
        answers: &Answers,
        today: TradeDate,
    ) -> Vec<TradeResult> {
        let describe_row = |row: &Result<usize, Box<InvalidRow>>| {
            let mut result = TradeResult {
                trade_id: String::new(),
                status: SubmissionStatus::Rejected,
                batch_id: None,
                trade_number: None,
                reason: None,
                is_counterparty_trade_held: false,
            };
            match row {
                Ok(trade_index) => {
                    let trade = &self.trades[*trade_index];
                    result.trade_id = trade.trade_id.as_str().to_owned();
                    fill_result(&mut result, answers, *trade_index, trade.trade_date > today);
                }
                Err(row) => {
                    (result.trade_id, result.reason) =
                        (row.trade_id.clone(), Some(row.reason.clone()));
                }
            }
            result
        };
        self.rows[start..].iter().take(CHUNK_ITEMS).map(describe_row).collect()
    }
}

fn fill_result(result: &mut TradeResult, answers: &Answers, trade_index: usize, is_future: bool) {
    let Answers { progress, queue_reason, unknown_indexes } = answers;
    if unknown_indexes.contains(&trade_index) {
        (result.status, result.reason) =
            (SubmissionStatus::Unknown, Some(UNKNOWN_REASON.to_owned()));
        return;
    }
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
        Some(TradeAck::Rejected(TradeRejection::DateOutsideWindow)) if is_future => {
            result.reason = Some(FUTURE_DATE_REASON.to_owned());
        }
        Some(TradeAck::Rejected(rejection)) => result.reason = Some(rejection.to_string()),
        None => {
            result.reason =
                progress.rejection.as_ref().map(ToString::to_string).or(queue_reason.clone())
        }
    }
}

fn resolve_trades(names: &Names, fragment: &Fragment) -> Result<Vec<ResolvedRow>, DecodeError> {
    let requests = fragment.decode_trades()?;
    let mut trades = Vec::with_capacity(requests.len());
    for run in requests.chunk_by(|left, right| left.trade_date == right.trade_date) {
        let trade_date =
            parse_trade_date(&run[0].trade_date).map_err(|error| format!("trade_date {error}"));
        for request in run {
            let trade = trade_date.clone().and_then(|date| resolve_trade(names, request, date));
            trades.push(trade.map_err(|reason| {
                let trade_id = shorten_text(&request.trade_id, MAX_ECHOED_ID_BYTES).into_owned();
                let key = trade_date.as_ref().ok().zip(parse_trade_id(&request.trade_id).ok());
                let subject = key.map(|(trade_date, id)| TradeSubject::new(*trade_date, &id));
                Box::new(InvalidRow { trade_id, subject, reason })
            }));
        }
    }
    Ok(trades)
}

fn resolve_trade(
    names: &Names,
    request: &BorrowedTrade,
    trade_date: TradeDate,
) -> Result<NewTrade, String> {
    let trade_id =
        parse_trade_id(&request.trade_id).map_err(|error| format!("trade_id {error}"))?;
    let terms = resolve_terms(names, request).map_err(|rejection| rejection.to_string())?;
    Ok(NewTrade { trade_date, trade_id, terms })
}

fn resolve_terms(names: &Names, request: &BorrowedTrade) -> Result<TradeTerms, TradeRejection> {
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
    use kairn_protocol::{AssetId, MemberId};

    use super::*;

    fn reserve_rows(row_count: usize, budget: &Arc<Semaphore>) -> Option<Rows> {
        let mut rows = Rows::default();
        let (counterparty, instrument) = (MemberId(1), AssetId(1));
        let trade = NewTrade {
            trade_date: TradeDate(0),
            trade_id: parse_trade_id(&"T".repeat(52)).unwrap(),
            terms: TradeTerms { side: Side::Buy, counterparty, instrument, quantity: 1, amount: 1 },
        };
        (0..row_count).for_each(|_| rows.push_row(Ok(trade)));
        rows.reserve_memory(budget).ok().map(|()| rows)
    }

    #[test]
    fn full_budget_refuses_only_large_submissions() {
        assert!(reserve_rows(1000, &Arc::new(Semaphore::new(0))).is_some());
        let budget = Arc::new(Semaphore::new(3 << 19));
        let first = reserve_rows(10_000, &budget).unwrap();
        assert!(reserve_rows(10_000, &budget).is_none());
        drop(first);
        assert!(reserve_rows(10_000, &budget).is_some());
    }
}
