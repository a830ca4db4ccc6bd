//! Checks the requests that wait for books which lag, or whose node stops as in a key rotation.

use std::{pin::pin, sync::Arc, time::Duration};

use axum::{
    Extension,
    body::{Body, to_bytes},
    extract::State,
    http::HeaderMap,
    response::IntoResponse,
};
use futures::future::join3;
use kairn_member::MemberNode;
use kairn_protocol::{BatchId, Command, LogIndex};
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::{
    commands::{IDEMPOTENCY_KEY_HEADER, execute_command},
    cursor::Cursor,
    error::{ApiError, JsonBody, Query},
    events::list_events,
    freshness::{CATCH_UP_TIMEOUT, wait_for_accepted_trades},
    instructions::instruct_trades,
    scan_tests::start_buyer,
    state::{ApiState, NETWORK_TIMEOUT},
    statements::wait_for_archive,
    submission::submit_trades,
    types::{CommandRequest, EventPage, SubmissionStatus, SubmitResponse, U64, U128},
};
use crate::node_fixture::*;

/// Virtual time, longer than `CATCH_UP_TIMEOUT` and shorter than `NETWORK_TIMEOUT`.
const LAG_DURATION: Duration = Duration::from_secs(5);
/// The withdrawal leaves 3 for a pending purchase of 10.
const WITHDRAWAL_AMOUNT: u64 = OPENING_BALANCE - 3;
const EXPECTED_SHORTFALL: Option<U128> = Some(U128(7));

/// The network is paused, so a read lock on the books blocks no reader before the next event.
async fn start_idle_buyer() -> (Fixture, MemberNode, Arc<ApiState>) {
    let (mut fixture, node, state, _) = start_buyer().await;
    fixture.connect("operator").execute(&Command::SetPaused { is_paused: true }).await.unwrap();
    sleep(NETWORK_TIMEOUT).await;
    *state.node.lock() = Some(node.clone());
    (fixture, node, state)
}

/// Returns the projected shortfall. Each call has the same idempotency key.
async fn withdraw_cash(state: &Arc<ApiState>) -> Result<Option<U128>, ApiError> {
    let mut headers = HeaderMap::new();
    headers.insert(IDEMPOTENCY_KEY_HEADER, "withdrawal".parse().unwrap());
    let asset = state.genesis.currency.to_string();
    let request = JsonBody(CommandRequest::Withdraw { asset, amount: U64(WITHDRAWAL_AMOUNT) });
    let start = Extension(state.host.order.start_request(None));
    Ok(execute_command(State(state.clone()), start, headers, request).await?.projected_shortfall)
}

#[tokio::test(start_paused = true)]
async fn withdrawal_takes_its_shortfall_from_the_next_node() {
    check_withdrawal_with_node_replacement(CATCH_UP_TIMEOUT / 2).await;
    check_withdrawal_with_node_replacement(LAG_DURATION).await;
}

async fn check_withdrawal_with_node_replacement(stop_delay: Duration) {
    let (mut fixture, node, state) = start_idle_buyer().await;
    let books_guard = node.context().books.read().await;
    let replace_node = async {
        sleep(stop_delay).await;
        *state.node.lock() = None;
        tokio::join!(node.shut_down(), async {
            node.wait_for_failure().await;
            drop(books_guard);
        });
        let next_node = fixture.start_node(BUYER).await;
        *state.node.lock() = Some(next_node);
    };
    let (result, ()) = tokio::join!(withdraw_cash(&state), replace_node);
    assert_eq!(result.unwrap(), EXPECTED_SHORTFALL);
    assert_buyer_books(&state.get_node().unwrap(), WITHDRAWAL_AMOUNT, 1).await;
}

#[tokio::test(start_paused = true)]
async fn withdrawal_that_the_books_lack_has_an_unknown_outcome_and_applies_once() {
    let (_fixture, node, state) = start_idle_buyer().await;
    let books_guard = node.context().books.read().await;
    let error = await_bounded(withdraw_cash(&state)).await.unwrap_err();
    assert!(error.to_string().starts_with("the withdrawal has applied"), "{error}");
    assert_eq!(error.into_response().status(), 504);
    drop(books_guard);
    assert_eq!(withdraw_cash(&state).await.unwrap(), EXPECTED_SHORTFALL);
    assert_buyer_books(&node, WITHDRAWAL_AMOUNT, 1).await;
}

#[tokio::test(start_paused = true)]
async fn waits_for_the_books_and_the_archive_end_when_the_node_stops() {
    let (_fixture, node, state) = start_idle_buyer().await;
    node.context().archived_batch.send_replace(BatchId(0));
    let mut archive_wait = pin!(wait_for_archive(&node, NETWORK_TIMEOUT));
    assert!(timeout(LAG_DURATION, &mut archive_wait).await.is_err());
    let books_guard = node.context().books.read().await;
    node.execute_command(create_withdrawal(1), None).await.unwrap();
    let waits = join3(
        state.get_current_node(),
        wait_for_accepted_trades(&node, NETWORK_TIMEOUT),
        archive_wait,
    );
    let (current_node, accepted_trades, is_archived) =
        stop_node_during(&node, books_guard, waits).await;
    for error in [current_node.err().unwrap(), accepted_trades.unwrap_err()] {
        assert_eq!(error.into_response().status(), 503);
    }
    assert!(!is_archived);
}

/// Stops `node` while `request` waits for the books, which `books_guard` blocks. Returns its result.
async fn stop_node_during<T>(
    node: &MemberNode,
    books_guard: impl Sized,
    request: impl Future<Output = T>,
) -> T {
    let mut request = pin!(request);
    assert!(timeout(LAG_DURATION, &mut request).await.is_err());
    let (result, ()) = tokio::join!(
        async {
            let result = timeout(LAG_DURATION, request).await;
            drop(books_guard);
            result
        },
        node.shut_down()
    );
    result.expect("a wait outlived the node")
}

#[tokio::test(start_paused = true)]
async fn cancellation_for_a_counterparty_ends_when_the_node_stops() {
    let (_fixture, node, state) = start_idle_buyer().await;
    let books_guard = node.context().books.read().await;
    node.execute_command(create_withdrawal(1), None).await.unwrap();
    let request = json!({ "instruction": "cancel", "counterparty": get_bic(SELLER) });
    let request = JsonBody(serde_json::from_value(request).unwrap());
    let cancellation = instruct_trades(
        State(state.clone()),
        Extension(state.host.order.start_request(None)),
        request,
    );
    assert_status(stop_node_during(&node, books_guard, cancellation).await, 503);
}

#[tokio::test(start_paused = true)]
async fn conflicting_row_is_unknown_if_the_node_stops_before_its_books_show_the_conflict() {
    let (_fixture, node, state) = start_idle_buyer().await;
    let books_guard = node.context().books.read().await;
    let submission = submit_row(&state, "TRADE-0", None);
    assert_eq!(stop_node_during(&node, books_guard, submission).await, SubmissionStatus::Unknown);
}

#[tokio::test(start_paused = true)]
async fn submission_with_timeout_0_is_queued() {
    let (fixture, node, state) = start_idle_buyer().await;
    node.context().directory.refresh(node.client()).await.unwrap();
    fixture.set_isolated(BUYER, true);
    assert_eq!(submit_row(&state, "T", Some(0)).await, SubmissionStatus::Queued);
    assert_eq!(node.get_outbox_status().trade_count, 1);
}

/// Its terms differ from those of the pending trade `TRADE-0`.
async fn submit_row(
    state: &Arc<ApiState>,
    trade_id: &str,
    timeout_ms: Option<u32>,
) -> SubmissionStatus {
    let trade = json!({
        "trade_id": trade_id, "trade_date": create_trades(BUYER, 0..1)[0].trade_date.to_string(),
        "buyer": get_bic(BUYER), "seller": get_bic(SELLER),
        "isin": ISIN, "quantity": "1", "amount": "11",
    });
    let body = Body::from(json!({ "trades": [trade] }).to_string());
    let parameters = Query(serde_json::from_value(json!({ "timeout_ms": timeout_ms })).unwrap());
    let start = Extension(state.host.order.start_request(None));
    let response =
        submit_trades(State(state.clone()), parameters, start, HeaderMap::new(), body).await;
    let body = to_bytes(response.unwrap().into_body(), usize::MAX).await.unwrap();
    serde_json::from_slice::<SubmitResponse>(&body).unwrap().results[0].status
}

#[track_caller]
fn assert_status<T: std::fmt::Debug>(result: Result<T, ApiError>, expected_status: u16) {
    let error = result.unwrap_err();
    let message = error.to_string();
    assert_eq!(error.into_response().status(), expected_status, "{message}");
}

#[tokio::test(start_paused = true)]
async fn command_that_waits_for_a_claim_ends_when_the_node_stops() {
    let (_fixture, node, state) = start_idle_buyer().await;
    node.context().role.state.send_modify(|role| role.claim_index = LogIndex::MAX);
    assert_status(stop_node_during(&node, (), withdraw_cash(&state)).await, 504);
}

#[tokio::test(start_paused = true)]
async fn promoted_node_serves_no_read_before_its_books_reach_the_claim() {
    let (_fixture, node, state) = start_idle_buyer().await;
    let cursor = node.context().progress.borrow().cursor;
    for (claim_index, is_readable) in [(cursor + 1, false), (cursor, true)] {
        node.context().role.state.send_modify(|role| role.claim_index = claim_index);
        assert_eq!(state.get_ready_node().is_ok(), is_readable);
    }
}

#[tokio::test(start_paused = true)]
async fn long_poll_continues_on_the_next_node() {
    let (mut fixture, node, state) = start_idle_buyer().await;
    let books_guard = node.context().books.read().await;
    let after = U128::from(Cursor::from_books(&node, &books_guard));
    let parameters = serde_json::from_value(json!({ "after": after, "wait_ms": 60_000 })).unwrap();
    let mut poll = pin!(list_events(State(state.clone()), Query(parameters)));
    assert!(timeout(LAG_DURATION, &mut poll).await.is_err());
    *state.node.lock() = None;
    tokio::join!(node.shut_down(), async {
        node.wait_for_failure().await;
        drop(books_guard);
    });
    assert!(timeout(LAG_DURATION, &mut poll).await.is_err());
    *state.node.lock() = Some(fixture.start_node(BUYER).await);
    let response = timeout(LAG_DURATION, poll).await.expect("the poll outlived the node").unwrap();
    let body = to_bytes(response.into_body(), usize::MAX).await.unwrap();
    assert_ne!(serde_json::from_slice::<EventPage>(&body).unwrap().next_cursor, after);
}
