//! Sends one instruction for many trades, in commands without an idempotency key.

use futures::{StreamExt, TryStreamExt, stream};
use kairn_client::ClientError;
use kairn_member::{
    MemberError, MemberNode,
    request_order::{Change, RequestStart, TradeSubject},
};
use kairn_protocol::{Command, Instruction, InstructionResult, Receipt, limits::MAX_COMMAND_ITEMS};
use tokio::time::timeout;

use super::{error::ApiError, state::NETWORK_TIMEOUT};

/// Few, because an authorisation may have to wait for them.
const MAX_COMMANDS_IN_FLIGHT: usize = 2;
pub(super) const SKIPPED: &str =
    "the trade is settling or has settled, or a later instruction overtook this one";

/// A trade to instruct, as the command names it, or why it gets no instruction.
pub(super) type Target<T> = Result<(T, TradeSubject), &'static str>;
pub(super) type TradeResult = Result<InstructionResult, &'static str>;

pub(super) fn create_unanswered_error<T>(_: T) -> ApiError {
    ApiError::outcome_unknown("some trades have no answer; repeat the request")
}

/// Returns one result for each of `targets`. If `common_change` is superseded, so is each of them.
pub(super) async fn send_commands<T: Copy + Send + Sync>(
    node: &MemberNode,
    request: (Instruction, RequestStart),
    targets: &[Target<T>],
    common_change: Option<Change>,
    build_command: impl Fn(Vec<T>) -> Command + Copy + Send + Sync,
) -> Result<Vec<TradeResult>, ApiError> {
    let commands = targets.chunks(MAX_COMMAND_ITEMS).map(|targets| async move {
        let command = send_command(node, request, targets.to_vec(), common_change, build_command);
        match timeout(NETWORK_TIMEOUT, command).await {
            Ok(Ok(results)) => Ok(results),
            result => Err(create_unanswered_error(result)),
        }
    });
    stream::iter(Vec::from_iter(commands)).buffered(MAX_COMMANDS_IN_FLIGHT).try_concat().await
}

/// Instructs those of `targets` that no later request has instructed otherwise.
async fn send_command<T: Copy>(
    node: &MemberNode,
    (instruction, start): (Instruction, RequestStart),
    mut targets: Vec<Target<T>>,
    common_change: Option<Change>,
    build_command: impl Fn(Vec<T>) -> Command,
) -> Result<Vec<TradeResult>, MemberError> {
    let context = node.context();
    let receipt = loop {
        let position = context.order.get_position(&start, node.node_epoch())?;
        if common_change.is_some_and(|change| context.order.is_superseded(&change, position)) {
            return Ok(targets.into_iter().map(|target| target.and(Err(SKIPPED))).collect());
        }
        let (mut trades, mut changes) = (Vec::new(), Vec::from_iter(common_change));
        for target in &mut targets {
            let Ok((trade, subject)) = *target else { continue };
            let change = Change::from_instruction(subject, instruction);
            if context.order.is_superseded(&change, position) {
                *target = Err(SKIPPED);
            } else {
                trades.push(trade);
                changes.push(change);
            }
        }
        let command = build_command(trades);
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
