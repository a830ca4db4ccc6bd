//! Checks the instructions for queued trades at a node that is active again, before it has indexed them.

use std::sync::Arc;

use axum::{Extension, extract::State, http::HeaderMap, response::IntoResponse};
use kairn_member::{
    MemberNode, NewTrade,
    role::{NodeRole, RoleState},
};
use kairn_protocol::{Command, LogIndex, Parameters, TradeDate};
use tokio::time::sleep;

use super::{
    commands::{IDEMPOTENCY_KEY_HEADER, execute_command},
    error::{ApiError, JsonBody},
    instructions::instruct_trades,
    queued_trades::{QueuedTrades, STILL_QUEUED, SelectedTrade},
    scan_tests::start_buyer,
    state::{ApiState, NETWORK_TIMEOUT},
    trades::find_trade,
    types::{
        CommandRequest, InstructionKind, InstructionReport, InstructionRequest, TradeReference,
    },
};
use crate::node_fixture::*;

/// Returns the buyer with the pending trade `TRADE-0`. Its `rows` are queued behind a full batch, which
/// closes in an hour.
async fn start_with_queued_rows(
    rows: &[NewTrade],
    is_paused: bool,
) -> (Fixture, MemberNode, Arc<ApiState>) {
    let (mut fixture, node, state, _) = start_buyer().await;
    let operator = fixture.connect("operator");
    let first_close_ms = node.context().disk.environment.get_time_ms() + 3_600_000;
    operator.execute(&Command::SetSchedule { first_close_ms }).await.unwrap();
    let parameters = Parameters { max_batch_trades: 1, ..create_parameters() };
    operator.execute(&Command::SetParameters(parameters)).await.unwrap();
    if is_paused {
        operator.execute(&Command::SetPaused { is_paused }).await.unwrap();
    }
    node.submit_trades(create_trades(BUYER, 100..101)).await.unwrap();
    sleep(NETWORK_TIMEOUT).await;
    node.submit_trades(rows.to_vec()).await.unwrap();
    sleep(NETWORK_TIMEOUT).await;
    assert!(node.list_queued_trades().await.unwrap().ends_with(rows));
    *state.node.lock() = Some(node.clone());
    (fixture, node, state)
}

/// Gives the outbox the roles of a takeover and a failback. The books never reach that claim.
fn inject_failback(node: &MemberNode) {
    let active = node.context().role.get_state();
    node.context().outbox.update(|outbox| {
        outbox.change_role(RoleState { role: NodeRole::Superseded, ..active });
        outbox.change_role(RoleState { claim_index: LogIndex::MAX, ..active });
    });
}

fn finish_failback(node: &MemberNode) {
    let active = node.context().role.get_state();
    node.context().outbox.update(|outbox| outbox.change_role(active));
}

fn create_reference(trade: &NewTrade, has_date: bool) -> TradeReference {
    let trade_date = has_date.then(|| trade.trade_date.to_string());
    TradeReference { trade_id: trade.trade_id.to_string(), trade_date }
}

async fn cancel_listed_trade(
    state: &Arc<ApiState>,
    reference: &TradeReference,
) -> Result<InstructionReport, ApiError> {
    let (instruction, trades) = (InstructionKind::Cancel, Some(vec![reference.clone()]));
    let request = JsonBody(InstructionRequest { instruction, counterparty: None, trades });
    let start = Extension(state.order.start_request(None));
    Ok(instruct_trades(State(state.clone()), start, request).await?.0)
}

async fn cancel_single_trade(
    state: &Arc<ApiState>,
    reference: &TradeReference,
) -> Result<(), ApiError> {
    let mut headers = HeaderMap::new();
    headers.insert(IDEMPOTENCY_KEY_HEADER, "cancellation".parse().unwrap());
    let TradeReference { trade_id, trade_date } = reference.clone();
    let request = JsonBody(CommandRequest::Cancel { trade_id, trade_date });
    let start = Extension(state.order.start_request(None));
    execute_command(State(state.clone()), start, headers, request).await.map(drop)
}

#[track_caller]
pub(super) fn assert_status<T: std::fmt::Debug>(result: Result<T, ApiError>, expected_status: u16) {
    let error = result.unwrap_err();
    let message = error.to_string();
    assert_eq!(error.into_response().status(), expected_status, "{message}");
}

/// Returns a queued trade, or with `reuses_id` a queued one that makes the id of `TRADE-0` ambiguous.
pub(super) fn create_row(reuses_id: bool) -> NewTrade {
    let trades = create_trades(BUYER, 0..2);
    match reuses_id {
        true => NewTrade { trade_date: TradeDate(trades[0].trade_date.0 - 1), ..trades[0] },
        false => trades[1],
    }
}

/// Each case has `reuses_id`, whether the reference has a date, and a part of the expected reason.
const CASES: [(bool, bool, &str); 3] =
    [(false, true, STILL_QUEUED), (false, false, STILL_QUEUED), (true, false, "several dates")];

#[tokio::test(start_paused = true)]
async fn listed_cancellation_during_a_failback_misses_no_queued_trade() {
    for (reuses_id, has_date, expected_reason) in CASES {
        let row = create_row(reuses_id);
        let (_fixture, node, state) = start_with_queued_rows(&[row], false).await;
        let reference = create_reference(&row, has_date);
        inject_failback(&node);
        assert_status(cancel_listed_trade(&state, &reference).await, 503);
        finish_failback(&node);
        let report = cancel_listed_trade(&state, &reference).await.unwrap();
        assert!(report.failures[0].reason.contains(expected_reason), "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn single_cancellation_during_a_failback_misses_no_queued_trade() {
    for (reuses_id, has_date, expected_reason) in CASES {
        let row = create_row(reuses_id);
        let (_fixture, node, state) = start_with_queued_rows(&[row], false).await;
        let reference = create_reference(&row, has_date);
        inject_failback(&node);
        assert_status(cancel_single_trade(&state, &reference).await, 503);
        assert!(find_trade(&state, &node, "TRADE-0", None).await.is_ok(), "a read needs no index");
        finish_failback(&node);
        let error = cancel_single_trade(&state, &reference).await.unwrap_err();
        assert!(error.to_string().contains(expected_reason), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn withdrawal_during_a_failback_misses_no_queued_trade() {
    let row = create_row(false);
    let (_fixture, node, state) = start_with_queued_rows(&[row], true).await;
    let start = state.order.start_request(None);
    let rows = QueuedTrades::find_rows(&node, start, |_| true).await.unwrap();
    inject_failback(&node);
    let mut selection = vec![Ok(SelectedTrade::Queued(row.to_subject()))];
    assert_status(rows.withdraw_selected(&node, start, None, &mut selection).await, 504);
    finish_failback(&node);
    let report = cancel_listed_trade(&state, &create_reference(&row, true)).await.unwrap();
    assert_eq!(report.withdrawn_count, 1, "{report:?}");
}
