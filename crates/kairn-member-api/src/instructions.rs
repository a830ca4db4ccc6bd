//! Holds, releases or cancels many trades at once.

use std::sync::Arc;

use axum::{Extension, Json, extract::State};
use kairn_member::{
    Books, MemberNode,
    request_order::{Change, RequestStart, TradeSubject},
};
use kairn_protocol::{Command, Instruction, InstructionResult, TradeNumber};

use super::{
    error::{ApiError, ApiResult, JsonBody},
    freshness::wait_for_own_commands,
    instruction_commands::{SKIPPED, Target, TradeResult, create_unanswered_error, send_commands},
    queued_conflicts::{CONFLICT_QUEUED, wait_for_queued_conflicts},
    queued_trades::{SelectedTrade, Selection},
    recovery::is_recovering,
    state::ApiState,
    trade_references::{select_counterparty_trades, select_listed_trades},
    types::{InstructionFailure, InstructionKind, InstructionReport, InstructionRequest},
};

pub(super) const MAX_LISTED_TRADES: usize = 100_000;
pub(super) const MAX_BODY_BYTES: usize = 16 << 20;
const SUBMITTED_LATER: &str = "a submission of the trade began after this cancellation";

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
    let node = state.get_current_node().await?;
    node.context().role.check_active()?;
    let position = state.order.get_position(&start, node.node_epoch())?;
    let instruction = match request.instruction {
        InstructionKind::Hold => Instruction::Hold,
        InstructionKind::Release => Instruction::Release,
        InstructionKind::Cancel => Instruction::Cancel,
    };
    let (references, counterparty, (mut selection, unaccepted)) =
        match (request.counterparty, request.trades) {
            (Some(bic), None) => {
                let unknown = ApiError::invalid(format!("counterparty {bic:?} is not a member"));
                let member =
                    state.convert(&node, bic, |names, bic: &String| names.find_member(bic));
                let member = member.await?.ok_or(unknown)?;
                state.order.record_changes(
                    &[Change::from_selection(member, instruction, position)],
                    position,
                )?;
                (
                    Vec::new(),
                    Some(member),
                    select_counterparty_trades(&node, (instruction, start), member).await?,
                )
            }
            (None, Some(references)) if references.len() <= MAX_LISTED_TRADES => {
                let selection =
                    select_listed_trades(&state, &node, (instruction, start), &references).await?;
                (references, None, selection)
            }
            (None, Some(_)) => {
                return Err(ApiError::too_large(format!(
                    "trades has more than {MAX_LISTED_TRADES} items"
                )));
            }
            _ => return Err(ApiError::invalid("pass either counterparty or trades")),
        };
    let (request, mut results) = ((instruction, start), vec![None; selection.len()]);
    if instruction == Instruction::Hold {
        // These can settle first, and millions of queued trades take many seconds.
        instruct_pending_trades(&state, &node, request, &selection, &mut results).await?;
    }
    unaccepted.instruct_selected(&node, request, counterparty, &mut selection).await?;
    results.resize(selection.len(), None);
    instruct_pending_trades(&state, &node, request, &selection, &mut results).await?;
    wait_for_own_commands(&node).await;
    let (mut report, mut references) = (InstructionReport::default(), references.into_iter());
    for (selected, result) in selection.into_iter().zip(results) {
        let reference = references.next();
        let result = selected.and_then(|selected| match selected {
            SelectedTrade::Pending(_) => result.unwrap_or(Err(SKIPPED)),
            SelectedTrade::Queued(_) if instruction == Instruction::Cancel => {
                report.withdrawn_count += 1;
                Ok(InstructionResult::Cancelled)
            }
            SelectedTrade::Queued(_) => Ok(InstructionResult::Applied),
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

/// Instructs each pending trade of `selection` that has no item in `results` yet, and sets that item.
async fn instruct_pending_trades(
    state: &ApiState,
    node: &MemberNode,
    request @ (instruction, start): (Instruction, RequestStart),
    selection: &Selection,
    results: &mut [Option<TradeResult>],
) -> Result<(), ApiError> {
    let open = selection.iter().zip(results).filter_map(|item| match item {
        (Ok(SelectedTrade::Pending(number)), result @ None) => Some((*number, result)),
        _ => None,
    });
    let (numbers, open_results): (Vec<_>, Vec<_>) = open.unzip();
    let holds_incomplete = instruction == Instruction::Cancel && is_recovering(state, node).await?;
    let results = send_instructions(node, request, numbers.clone()).await?;
    if holds_incomplete {
        // See `commands::execute_request`.
        let incomplete = numbers.into_iter().zip(&results);
        let incomplete =
            incomplete.filter(|(_, result)| **result == Ok(InstructionResult::Applied));
        let numbers = incomplete.map(|(number, _)| number).collect();
        send_instructions(node, (Instruction::Hold, start), numbers).await?;
    }
    open_results.into_iter().zip(results).for_each(|(open, result)| *open = Some(result));
    Ok(())
}

/// Returns one result for each of `numbers`.
pub(super) async fn send_instructions(
    node: &MemberNode,
    (instruction, start): (Instruction, RequestStart),
    numbers: Vec<TradeNumber>,
) -> Result<Vec<TradeResult>, ApiError> {
    let add_subjects = move |books: &Books| -> Vec<_> {
        let get_subject = |number| {
            let trade = books.find_pending(number)?.trade;
            Some((number, TradeSubject::new(trade.trade_date, &trade.trade_id)))
        };
        numbers.into_iter().map(|number| get_subject(number).ok_or(SKIPPED)).collect()
    };
    let mut targets = node.read_books(add_subjects).await;
    if instruction == Instruction::Release {
        let trades = Vec::from_iter(targets.iter().flatten().copied());
        let blocked = wait_for_queued_conflicts(node, &trades, start).await?;
        let is_blocked = |target: &&mut Target<_>| target.is_ok_and(|it| blocked.contains(&it.1));
        targets.iter_mut().filter(is_blocked).for_each(|target| *target = Err(CONFLICT_QUEUED));
    }
    if instruction == Instruction::Cancel {
        let later_trades = node.context().order.collect_later_trades(&start, node.node_epoch());
        let later_trades = later_trades.map_err(create_unanswered_error)?;
        let is_later =
            |target: &&mut Target<_>| target.is_ok_and(|it| later_trades.contains(&it.1));
        targets.iter_mut().filter(is_later).for_each(|target| *target = Err(SUBMITTED_LATER));
    }
    let build_command = move |trades| Command::Instruct { instruction, trades };
    send_commands(node, (instruction, start), &targets, None, build_command).await
}
