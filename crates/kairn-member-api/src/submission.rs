//! Submits trades.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use axum::{
    Extension,
    body::Body,
    extract::State,
    http::{HeaderMap, header::CONTENT_LENGTH},
    response::Response,
};
use futures::{FutureExt, StreamExt, stream};
use kairn_member::{
    Books, MemberError, NewRow, Outbox, RequestStart, Submission, SubmissionProgress,
    legacy::check_trade_date,
};
use kairn_protocol::{TradeAck, TradeDate, TradeRejection};
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

use super::{
    error::{ApiError, Query},
    freshness::{run_until_stopped, wait_for_own_commands},
    responses::{CHUNK_ITEMS, MAX_CONCURRENT_JOBS, encode_json, stream_json},
    state::{ApiState, NETWORK_TIMEOUT},
    submitted_rows::{InvalidRow, SubmittedRows},
    trade_decoder::check_submission_size,
    types::{SubmissionStatus, SubmitRequest, SubmitResponse, TradeResult, U64},
};

/// Holds the token of the first attempt, in a submission that is repeated with a new one.
pub(super) const FIRST_TOKEN_HEADER: &str = "First-Order-Token";
/// How long a request waits for room in a full outbox, or for earlier submissions.
const MAX_QUEUEING_TIME: Duration = Duration::from_secs(1);
/// The API listens before the node has opened its outbox. A request waits this long for that.
const STORED_INTAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The ledger has one rejection for both ends of its window, whose text is meant for a past date.
const FUTURE_DATE_REASON: &str = "trade_date is in the future; use the day on which the trade was made, and pass a later day as settlement_date";
const STALE_NAMES_REASON: &str = "the node does not know the row's BIC or ISIN, and cannot ask the network now, \
    so the row is not queued; check it, and submit it again";
const UNKNOWN_HOLD_REASON: &str = "trade_id was already accepted with other terms, and the node has not yet read \
    whether that trade is held; submit the row again";
const QUEUED_HOLD_REASON: &str = "the hold is not in effect until the network has the row";
/// A response with up to this many results takes under 0.1 ms, and stays on the request's thread.
const MAX_INLINE_ROWS: usize = 100;
const CONFLICT: Option<TradeAck> = Some(TradeAck::Rejected(TradeRejection::ConflictingTerms));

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
        state.host.order.set_first_token(&mut start, first_token.to_str().unwrap_or_default());
    }
    if state.is_padded_date_unknown.load(Ordering::Acquire) {
        return Err(state.create_starting_error());
    }
    if state.get_node().is_err() {
        _ = tokio::time::timeout(STORED_INTAKE_TIMEOUT, state.host.wait_for_stored_intake()).await;
    }
    let intake = state.get_intake()?;
    let mut rows = SubmittedRows::read_body(&state, &intake, body).await?;
    let last_padded_date = *state.last_padded_date.lock();
    if last_padded_date.is_some()
        && let Some(oldest) = rows.valid_rows.iter().map(|row| row.trade.trade_date).min()
    {
        check_trade_date(oldest, last_padded_date)?;
    }
    let timeout = parameters
        .timeout_ms
        .map_or(NETWORK_TIMEOUT, |timeout_ms| Duration::from_millis(timeout_ms.into()));
    let (deadline, outbox) = (Instant::now() + timeout, intake.outbox);
    let holds_conflicts = parameters.holds_conflicts.unwrap_or(state.holds_conflicts);
    rows.valid_rows.iter_mut().for_each(|row| row.ignores_conflict = !holds_conflicts);
    // With room in the outbox, the request waits only for earlier submissions.
    let queueing_time = match outbox.has_capacity(rows.valid_rows.len())? {
        true => MAX_QUEUEING_TIME,
        false => timeout.min(MAX_QUEUEING_TIME),
    };
    let queued = outbox.submit_rows(rows.valid_rows.clone(), start);
    let Ok(submission) = tokio::time::timeout(queueing_time, queued).await else {
        let message = format!("{}; {}", MemberError::OutboxFull, describe_delay(&outbox));
        return Err(ApiError::outbox_full(message));
    };
    let submission = submission?;
    if rows.valid_rows.len() < rows.rows.len() {
        // A delayed copy of the request may find the member or the instrument that this one did not.
        state
            .host
            .order
            .record_rejections(rows.rows.iter().filter_map(|row| row.as_ref().err()?.id));
    }
    // The header is sent now, and tells the caller that its next request cannot overtake this one.
    let chunks = async move {
        let mut answers = wait_for_answers(&outbox, &rows.valid_rows, submission, deadline).await;
        if holds_conflicts && answers.progress.acks.contains(&CONFLICT) {
            answers.is_hold_unknown =
                mark_held_conflicts(&state, &rows.valid_rows, &mut answers.progress.acks, deadline)
                    .await
                    .is_none();
        }
        let (row_count, today) =
            (rows.rows.len(), TradeDate::from_time_ms(state.environment.get_time_ms()));
        let shared = Arc::new((rows, answers));
        let jobs = stream::iter((0..row_count).step_by(CHUNK_ITEMS)).map(move |first_index| {
            let (shared, state) = (shared.clone(), state.clone());
            let encode = move || {
                let (rows, answers) = &*shared;
                let chunk = rows.rows[first_index..].iter().take(CHUNK_ITEMS);
                Ok(encode_json(&Vec::from_iter(chunk.map(|row| match row {
                    Ok(index) => answers.describe_row(&rows.valid_rows[*index], *index, today),
                    Err(row) => describe_invalid_row(row, rows.are_names_stale),
                }))))
            };
            async move { state.run_sized_job(row_count <= MAX_INLINE_ROWS, encode).await }
        });
        jobs.buffered(MAX_CONCURRENT_JOBS)
    };
    Ok(stream_json(&SubmitResponse { results: Vec::new() }, chunks.flatten_stream()))
}

fn describe_delay(outbox: &Outbox) -> String {
    let delay = outbox.get_status().delay;
    delay.map_or_else(|| "the network has not answered yet".to_owned(), |it| it.to_string())
}

async fn wait_for_answers(
    outbox: &Arc<Outbox>,
    rows: &[NewRow],
    mut submission: Submission,
    deadline: Instant,
) -> Answers {
    let answered = timeout_at(deadline, submission.wait_until_answered()).await;
    let is_queued = !matches!(answered, Ok(Ok(())))
        && outbox.flush_queued_trades().await.is_ok()
        && outbox.check_active().is_ok();
    let is_copied = if is_queued { outbox.copy_queued_rows(rows).await } else { Vec::new() };
    let queue_reason = is_queued.then(|| describe_delay(outbox));
    Answers {
        progress: submission.into_progress(),
        queue_reason,
        is_copied,
        is_hold_unknown: false,
    }
}

/// Only the member's stream says whether a conflicting row has held the counterparty's trade. This replaces the
/// `acks` of such rows with `ConflictingTermsHeld`, or returns `None` if the books do not catch up by `deadline`.
async fn mark_held_conflicts(
    state: &ApiState,
    rows: &[NewRow],
    acks: &mut [Option<TradeAck>],
    deadline: Instant,
) -> Option<()> {
    let node = match state.get_node() {
        Ok(node) => node,
        Err(_) => timeout_at(deadline, state.wait_for_current_node()).await.ok()?,
    };
    if !wait_for_own_commands(&node).await {
        run_until_stopped(&node, timeout_at(deadline, node.context().wait_for_books()))
            .await?
            .ok()?
            .ok()?;
    }
    let conflicts =
        rows.iter().map(|row| row.trade).enumerate().filter(|it| acks[it.0] == CONFLICT);
    let mut conflicts = Vec::from_iter(conflicts);
    let select_held = move |books: &Books| {
        conflicts.retain(|(_, row)| {
            books.iter_family(row.trade_date, row.trade_id.compute_key()).any(|it| {
                !it.trade.is_own_submission
                    && it.trade.terms.counterparty == row.terms.counterparty
                    && books.get_instructions(it.trade.number).own.is_held
            })
        });
        conflicts
    };
    for (index, _) in node.read_books(select_held).await {
        acks[index] = Some(TradeAck::Rejected(TradeRejection::ConflictingTermsHeld));
    }
    Some(())
}

struct Answers {
    progress: SubmissionProgress,
    /// Set if the unanswered trades are on disk, and this node will send them.
    queue_reason: Option<String>,
    /// With `queue_reason`: for each row, whether the member's other node has it too.
    is_copied: Vec<bool>,
    /// See [`mark_held_conflicts`].
    is_hold_unknown: bool,
}

impl Answers {
    fn describe_row(
        &self,
        NewRow { trade, is_held, .. }: &NewRow,
        index: usize,
        today: TradeDate,
    ) -> TradeResult {
        use SubmissionStatus::*;
        let ack = self.progress.acks[index];
        let (status, number, reason) = match ack {
            Some(TradeAck::Accepted(number)) => (Accepted, Some(number), None),
            Some(TradeAck::Duplicate(number)) => (Duplicate, Some(number), None),
            CONFLICT if self.is_hold_unknown => {
                (Unknown, None, Some(UNKNOWN_HOLD_REASON.to_owned()))
            }
            Some(TradeAck::Rejected(TradeRejection::DateOutsideWindow))
                if trade.trade_date > today =>
            {
                (Rejected, None, Some(FUTURE_DATE_REASON.to_owned()))
            }
            Some(TradeAck::Rejected(rejection)) => (Rejected, None, Some(rejection.to_string())),
            None => match (&self.progress.rejection, &self.queue_reason) {
                (None, Some(reason)) if *is_held => {
                    (Queued, None, Some(format!("{reason}; {QUEUED_HOLD_REASON}")))
                }
                (None, Some(reason)) => (Queued, None, Some(reason.clone())),
                (rejection, _) => (Unknown, None, rejection.as_ref().map(ToString::to_string)),
            },
        };
        TradeResult {
            trade_id: trade.trade_id.as_str().to_owned(),
            status,
            batch_id: number.map(|number| number.batch_id().0),
            trade_number: number.map(|number| U64(number.0)),
            reason,
            is_counterparty_trade_held: ack
                == Some(TradeAck::Rejected(TradeRejection::ConflictingTermsHeld)),
            copy_count: (status == Queued).then(|| 1 + u8::from(self.is_copied[index])),
        }
    }
}

fn describe_invalid_row(row: &InvalidRow, are_names_stale: bool) -> TradeResult {
    let (status, reason) = match row.has_unknown_name && are_names_stale {
        true => (SubmissionStatus::Unknown, STALE_NAMES_REASON),
        false => (SubmissionStatus::Rejected, &*row.reason),
    };
    TradeResult {
        trade_id: row.trade_id.clone(),
        status,
        batch_id: None,
        trade_number: None,
        reason: Some(reason.to_owned()),
        is_counterparty_trade_held: false,
        copy_count: None,
    }
}
