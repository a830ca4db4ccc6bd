//! Holds, releases or cancels many trades at once.

use std::sync::Arc;

use axum::{Json, extract::State};
use futures::{StreamExt, TryStreamExt, stream};
use kairn_protocol::{
    Command, Instruction, InstructionResult, Receipt, TradeNumber, limits::MAX_COMMAND_ITEMS,
};
use tokio::time::timeout;

use super::{
    ApiState,
    commands::wait_for_own_commands,
    error::{ApiError, ApiResult, JsonBody},
    state::NETWORK_TIMEOUT,
    trade_references::resolve_references,
    types::{InstructionFailure, InstructionKind, InstructionReport, InstructionRequest},
};
use crate::{Books, MemberError, MemberNode};

pub(super) const MAX_LISTED_TRADES: usize = 100_000;
pub(super) const MAX_BODY_BYTES: usize = 16 << 20;
/// Few, because an authorisation may have to wait for them.
const MAX_COMMANDS_IN_FLIGHT: usize = 2;
const SKIPPED: &str =
    "the trade is settling or has settled, or a later instruction overtook this one";

/// Holds, releases or cancels up to 100,000 listed trades, or all pending trades with one
/// counterparty. It needs rules 4.
///
/// Each trade succeeds or fails by itself. The request takes no idempotency key: a repeat gives the
/// same instruction to the trades that are pending then.
#[utoipa::path(post, path = "/v1/instructions", request_body = InstructionRequest,
    responses((status = OK, description = "The results", body = InstructionReport)))]
pub(super) async fn instruct_trades(
    State(state): State<Arc<ApiState>>,
    JsonBody(request): JsonBody<InstructionRequest>,
) -> ApiResult<InstructionReport> {
    let node = state.get_current_node().await?;
    node.context().role.check_active()?;
    let (references, selection): (_, Vec<_>) = match (request.counterparty, request.trades) {
        (Some(bic), None) => {
            let unknown = ApiError::invalid(format!("counterparty {bic:?} is not a member"));
            let member = state.convert(&node, bic, |names, bic: &String| names.find_member(bic));
            let member = member.await?.ok_or(unknown)?;
            let select = move |books: &Books| {
                let trades = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade);
                trades
                    .filter(|it| it.terms.counterparty == member)
                    .map(|it| Ok(it.number))
                    .collect()
            };
            (Vec::new(), node.read_books(select).await)
        }
        (None, Some(references)) if references.len() <= MAX_LISTED_TRADES => {
            let selection = resolve_references(&state, &node, &references).await?;
            (references, selection)
        }
        (None, Some(_)) => {
            return Err(ApiError::too_large(format!(
                "trades has more than {MAX_LISTED_TRADES} items"
            )));
        }
        _ => return Err(ApiError::invalid("pass either counterparty or trades")),
    };
    let numbers: Vec<_> = selection.iter().flatten().copied().collect();
    let mut results = send_instructions(&node, request.instruction, &numbers).await?.into_iter();
    wait_for_own_commands(&node).await;
    let (mut report, mut references) = (InstructionReport::default(), references.into_iter());
    for selected in selection {
        let reference = references.next();
        let result = selected.and_then(|_| {
            results.next().filter(|it| *it != InstructionResult::Skipped).ok_or(SKIPPED)
        });
        match result {
            Ok(result) => {
                report.applied_count += 1;
                report.cancelled_count += u64::from(result == InstructionResult::Cancelled);
            }
            Err(reason) => {
                report.failed_count += 1;
                report.failures.extend(
                    reference.map(|trade| InstructionFailure { trade, reason: reason.to_owned() }),
                );
            }
        }
    }
    Ok(Json(report))
}

async fn send_instructions(
    node: &MemberNode,
    kind: InstructionKind,
    numbers: &[TradeNumber],
) -> Result<Vec<InstructionResult>, ApiError> {
    let instruction = match kind {
        InstructionKind::Hold => Instruction::Hold,
        InstructionKind::Release => Instruction::Release,
        InstructionKind::Cancel => Instruction::Cancel,
    };
    let chunks: Vec<_> = numbers.chunks(MAX_COMMAND_ITEMS).map(<[_]>::to_vec).collect();
    let receipts = stream::iter(chunks).map(|trades| async move {
        let receipt = node.execute_command(Command::Instruct { instruction, trades }, None);
        match timeout(NETWORK_TIMEOUT, receipt).await {
            Ok(Ok(Receipt::Instructions(results))) => Ok(results),
            Ok(Err(error @ MemberError::RulesTooOld(_))) => Err(error.into()),
            _ => Err(ApiError::outcome_unknown("some trades have no answer; repeat the request")),
        }
    });
    receipts.buffered(MAX_COMMANDS_IN_FLIGHT).try_concat().await
}
