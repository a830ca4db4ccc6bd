//! Holds, releases or cancels many trades at once.

use std::sync::Arc;

use axum::{Extension, Json, extract::State};
use futures::{StreamExt, TryStreamExt, stream};
use kairn_client::ClientError;
use kairn_protocol::{
    Command, Instruction, InstructionResult, Receipt, TradeNumber, limits::MAX_COMMAND_ITEMS,
};
use tokio::time::timeout;

use super::{
    ApiState,
    error::{ApiError, ApiResult, JsonBody},
    freshness::wait_for_own_commands,
    queued_conflicts::{CONFLICT_QUEUED, wait_for_queued_conflicts},
    queued_trades::SelectedTrade,
    recovery::is_recovering,
    state::NETWORK_TIMEOUT,
    trade_references::{select_counterparty_trades, select_listed_trades},
    types::{InstructionFailure, InstructionKind, InstructionReport, InstructionRequest},
};
use crate::{
    Books, MemberError, MemberNode,
    request_order::{Change, RequestStart, TradeSubject},
};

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
    let (references, selection): (_, Vec<_>) = match (request.counterparty, request.trades) {
        (Some(bic), None) => {
            let unknown = ApiError::invalid(format!("counterparty {bic:?} is not a member"));
            let member = state.convert(&node, bic, |names, bic: &String| names.find_member(bic));
            let member = member.await?.ok_or(unknown)?;
            state.order.record_changes(
                &[Change::from_selection(member, instruction, position)],
                position,
            )?;
            (Vec::new(), select_counterparty_trades(&node, (instruction, start), member).await?)
        }
        (None, Some(references)) if references.len() <= MAX_LISTED_TRADES => {
            let selection =
                select_listed_trades(&state, &node, (instruction, start), &references).await?;
            (references, selection)
        }
        (None, Some(_)) => {
            return Err(ApiError::too_large(format!(
                "trades has more than {MAX_LISTED_TRADES} items"
            )));
        }
        _ => return Err(ApiError::invalid("pass either counterparty or trades")),
    };
    let numbers = Vec::from_iter(selection.iter().filter_map(|selected| match selected {
        Ok(SelectedTrade::Pending(number)) => Some(*number),
        _ => None,
    }));
    let holds_incomplete =
        instruction == Instruction::Cancel && is_recovering(&state, &node).await?;
    let results = send_instructions(&node, (instruction, start), numbers.clone()).await?;
    if holds_incomplete {
        // See `commands::execute_request`.
        let incomplete = numbers.into_iter().zip(&results);
        let incomplete =
            incomplete.filter(|(_, result)| **result == Ok(InstructionResult::Applied));
        let numbers = incomplete.map(|(number, _)| number).collect();
        send_instructions(&node, (Instruction::Hold, start), numbers).await?;
    }
    let mut results = results.into_iter();
    wait_for_own_commands(&node).await;
    let (mut report, mut references) = (InstructionReport::default(), references.into_iter());
    for selected in selection {
        let reference = references.next();
        report.withdrawn_count += u64::from(matches!(selected, Ok(SelectedTrade::Queued(_))));
        let result = selected.and_then(|selected| match selected {
            SelectedTrade::Pending(_) => results.next().unwrap_or(Err(SKIPPED)),
            SelectedTrade::Queued(_) => Ok(InstructionResult::Cancelled),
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

type TradeResult = Result<InstructionResult, &'static str>;

/// Returns one result for each of `numbers`.
async fn send_instructions(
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
        let is_blocked = |target: &&mut Target| target.is_ok_and(|it| blocked.contains(&it.1));
        targets.iter_mut().filter(is_blocked).for_each(|target| *target = Err(CONFLICT_QUEUED));
    }
    let commands = targets.chunks(MAX_COMMAND_ITEMS).map(|targets| async move {
        let targets = targets.to_vec();
        match timeout(NETWORK_TIMEOUT, send_command(node, (instruction, start), targets)).await {
            Ok(Ok(results)) => Ok(results),
            Ok(Err(error @ MemberError::RulesTooOld(_))) => Err(error.into()),
            _ => Err(ApiError::outcome_unknown("some trades have no answer; repeat the request")),
        }
    });
    stream::iter(Vec::from_iter(commands)).buffered(MAX_COMMANDS_IN_FLIGHT).try_concat().await
}

/// A trade to instruct, or why it gets no instruction.
type Target = Result<(TradeNumber, TradeSubject), &'static str>;

/// Instructs those of `targets` that no later request has instructed otherwise.
async fn send_command(
    node: &MemberNode,
    (instruction, start): (Instruction, RequestStart),
    mut targets: Vec<Target>,
) -> Result<Vec<TradeResult>, MemberError> {
    let context = node.context();
    let receipt = loop {
        let position = context.order.get_position(&start, node.node_epoch())?;
        let (mut trades, mut changes) = (Vec::new(), Vec::new());
        for target in &mut targets {
            let Ok((number, subject)) = *target else { continue };
            let change = Change::from_instruction(subject, instruction);
            if context.order.is_superseded(&change, position) {
                *target = Err(SKIPPED);
            } else {
                trades.push(number);
                changes.push(change);
            }
        }
        let command = Command::Instruct { instruction, trades };
        match context.execute_back_office_command(command, None, Some((start, changes))).await {
            Err(MemberError::RequestSuperseded) => {}
            result => break result?,
        }
    };
    let mut results = match receipt {
        Receipt::Instructions(results) => results.into_iter(),
        receipt => return Err(ClientError::InvalidResponse(format!("{receipt:?}")).into()),
    };
    let mut take_result =
        || results.next().filter(|it| *it != InstructionResult::Skipped).ok_or(SKIPPED);
    Ok(targets.into_iter().map(|target| target.and_then(|_| take_result())).collect())
}
