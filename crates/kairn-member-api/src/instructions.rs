//! Holds, releases or cancels many trades at once.

use std::sync::Arc;

use axum::{Extension, Json, extract::State};
use kairn_member::{InstructedTrade, MemberError, MemberNode, RequestStart, Topic};
use kairn_protocol::{Command, Instruction, InstructionOutcome, MemberId};

use super::{
    error::{ApiError, ApiResult, JsonBody},
    freshness::{fetch_log_end, wait_for_own_commands, wait_while_running},
    names::resolve_names,
    recovery::is_recovering,
    state::{ApiState, NETWORK_TIMEOUT},
    trade_references::{
        parse_reference, resolve_references, select_counterparty_trades, select_rejected_trades,
    },
    types::{InstructionFailure, InstructionKind, InstructionReport, InstructionRequest},
};

pub(super) const MAX_LISTED_TRADES: usize = 100_000;
pub(super) const MAX_BODY_BYTES: usize = 16 << 20;
/// This many instructions share one [`NETWORK_TIMEOUT`].
const CHUNK_TRADES: usize = 1 << 16;

/// Holds, releases or cancels up to 100,000 listed trades, or all pending trades with one
/// counterparty.
///
/// Each trade succeeds or fails by itself. The request takes no idempotency key: a repeat gives the
/// same instruction to the trades that are pending then.
#[utoipa::path(post, path = "/v1/instructions", request_body = InstructionRequest,
    responses((status = OK, description = "The results", body = InstructionReport)))]
pub(super) async fn instruct_trades(
    State(state): State<Arc<ApiState>>,
    Extension(start): Extension<RequestStart>,
    JsonBody(request): JsonBody<InstructionRequest>,
) -> ApiResult<InstructionReport> {
    let node = state.get_node()?;
    fetch_log_end(&node).await?;
    node.context().role.check_active()?;
    state.host.order.check_token(&start)?;
    let instruction = match request.instruction {
        InstructionKind::Hold => Instruction::Hold,
        InstructionKind::Release => Instruction::Release,
        InstructionKind::Cancel => Instruction::Cancel,
    };
    let mut rejected_trades = Vec::new();
    let selection = match (&request.counterparty, &request.trades) {
        (Some(bic), None) => {
            let counterparty = resolve_names(&node, |names| names.find_member(bic)).await?;
            let counterparty = counterparty.ok_or_else(|| {
                ApiError::invalid(format!("counterparty {bic:?} is not a member"))
            })?;
            let is_cancellation = instruction == Instruction::Cancel;
            state
                .host
                .order
                .record_request(Topic::Selection { counterparty, is_cancellation }, &start)?;
            // The record comes first, so that the selection has each row of a replaced node that precedes it.
            record_for_counterparty(&node, (instruction, start), counterparty).await?;
            let selection = select_counterparty_trades(&node, instruction, counterparty).await?;
            if !is_cancellation {
                rejected_trades = select_rejected_trades(&node, counterparty).await;
            }
            selection
        }
        (None, Some(trades)) if trades.len() <= MAX_LISTED_TRADES => {
            let references =
                trades.iter().map(|it| parse_reference(&it.trade_id, it.trade_date.as_deref()));
            let references: Vec<_> = references.collect::<Result<_, _>>()?;
            resolve_references(&node, (instruction, start), &references).await?
        }
        (None, Some(_)) => {
            return Err(ApiError::too_large(format!(
                "trades has more than {MAX_LISTED_TRADES} items"
            )));
        }
        _ => return Err(ApiError::invalid("pass either counterparty or trades")),
    };
    // After a takeover, the active node may have queued a trade that this one lacks.
    node.context().role.check_active()?;
    let holds_incomplete =
        instruction == Instruction::Cancel && is_recovering(&state, &node).await?;
    // The report omits the rejected trades, whose outcomes come last.
    let trades = Vec::from_iter(selection.iter().flatten().copied().chain(rejected_trades));
    let outcomes = send_instructions(&node, (instruction, start), &trades).await?;
    if holds_incomplete {
        // See `commands::hold_incomplete_cancellation`.
        let incomplete = trades
            .iter()
            .zip(&outcomes)
            .filter(|it| matches!(it.1, InstructionOutcome::Applied(_)));
        let incomplete = Vec::from_iter(incomplete.map(|(trade, _)| *trade));
        send_instructions(&node, (Instruction::Hold, start), &incomplete).await?;
    }
    wait_for_own_commands(&node).await;

    let (mut report, mut outcomes) = (InstructionReport::default(), outcomes.into_iter());
    let mut references = request.trades.into_iter().flatten();
    for selected in selection {
        let reference = references.next();
        let outcome =
            selected.map(|_| outcomes.next().expect("each selected trade has an outcome"));
        let reason = match outcome.map(|outcome| (outcome, describe_failure(outcome))) {
            Err(unresolved) => unresolved.to_string(),
            Ok((_, Some(reason))) => reason.to_owned(),
            Ok((outcome, None)) => {
                let is_withdrawn =
                    instruction == Instruction::Cancel && outcome == InstructionOutcome::Recorded;
                report.applied_count += 1;
                report.withdrawn_count += u64::from(is_withdrawn);
                report.cancelled_count +=
                    u64::from(is_withdrawn || matches!(outcome, InstructionOutcome::Cancelled(_)));
                continue;
            }
        };
        report.failed_count += 1;
        report.failures.extend(reference.map(|trade| InstructionFailure { trade, reason }));
    }
    Ok(Json(report))
}

/// Has the ledger apply `instruction` to the rows with `counterparty` that only an earlier node has.
async fn record_for_counterparty(
    node: &MemberNode,
    (instruction, start): (Instruction, RequestStart),
    counterparty: MemberId,
) -> Result<(), ApiError> {
    let command = Command::InstructCounterparty { counterparty, instruction };
    let receipt = node.context().execute_back_office_command(command, None, start);
    match wait_while_running(node, NETWORK_TIMEOUT, receipt).await {
        Some(Ok(_)) => Ok(()),
        Some(Err(error @ MemberError::StaleOrderToken)) => Err(error.into()),
        _ => Err(ApiError::outcome_unknown("the instruction has no answer; repeat the request")),
    }
}

/// Returns one outcome for each of `trades`.
async fn send_instructions(
    node: &MemberNode,
    (instruction, start): (Instruction, RequestStart),
    trades: &[InstructedTrade],
) -> Result<Vec<InstructionOutcome>, ApiError> {
    let mut outcomes = Vec::with_capacity(trades.len());
    for trades in trades.chunks(CHUNK_TRADES) {
        let commands = node.instruct_trades(instruction, trades, None, start);
        let Some(Ok(chunk)) = wait_while_running(node, NETWORK_TIMEOUT, commands).await else {
            return Err(ApiError::outcome_unknown(
                "some trades have no answer; repeat the request",
            ));
        };
        outcomes.extend(chunk);
    }
    Ok(outcomes)
}

/// Returns `None` if the instruction has applied.
pub(super) fn describe_failure(outcome: InstructionOutcome) -> Option<&'static str> {
    use InstructionOutcome::*;
    Some(match outcome {
        Applied(_) | Cancelled(_) | Recorded => return None,
        Superseded => "a later instruction or submission of the trade overtook this one",
        NotPending | NotDisputable => "the member has no such pending trade",
        Reserved => "the trade is settling: funding has closed on its batch",
        DateOutsideWindow => {
            "the trade is not pending, and its trade_date is outside the retention window"
        }
        TooManyRecords => {
            "the member has too many instructions for trades that are not accepted yet"
        }
    })
}
