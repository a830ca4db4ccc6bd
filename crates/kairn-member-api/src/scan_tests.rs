//! Checks that each handler's scan of the backlog waits for the lock of [`MemberNode::scan_books`].

use std::{pin::pin, sync::Arc, time::Duration};

use futures::poll;
use kairn_member::{MemberNode, NewTrade};
use kairn_protocol::Instruction;
use tokio::{sync::mpsc, time::timeout};

use super::{
    projection::find_shortfall,
    state::ApiState,
    trade_references::{find_trade_date, resolve_references, select_counterparty_trades},
};
use crate::node_fixture::*;

/// Virtual time, in which a handler does everything up to its next scan.
const STEP_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns a scan that has joined the lock's queue. It is not polled again, so it keeps the lock
/// from its turn until it is dropped, and does not lock the books.
async fn enqueue_scan(node: &MemberNode) -> impl Sized {
    let mut scan = Box::pin(node.scan_books(|_| ()));
    assert!(poll!(&mut scan).is_pending());
    scan
}

/// Returns how often `request` waits for another scan, if one follows each of its turns.
async fn count_waits(node: &MemberNode, request: impl Future) -> usize {
    let books_guard = node.context().books.write().await;
    let first_scan = enqueue_scan(node).await;
    let mut scan = enqueue_scan(node).await;
    drop((first_scan, books_guard));
    let (mut request, mut wait_count) = (pin!(request), 0);
    while timeout(STEP_TIMEOUT, &mut request).await.is_err() {
        wait_count += 1;
        assert!(wait_count < 10, "the request waits for something other than a scan");
        drop(std::mem::replace(&mut scan, enqueue_scan(node).await));
    }
    wait_count
}

/// Returns the buyer with one trade, which stays pending because the seller has no node.
pub(super) async fn start_buyer() -> (Fixture, MemberNode, Arc<ApiState>, NewTrade) {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let node = fixture.start_node(BUYER).await;
    submit_trades(&node, 0..1).await;
    wait_for_batches(&node, 1).await;
    let (genesis, environment) =
        (fixture.cluster.config.genesis.clone(), node.context().disk.environment.clone());
    let settings = (UNLIMITED_FUNDING, true);
    let mut state =
        ApiState::new(genesis, settings, mpsc::channel(1).0, environment, "/member".into());
    // The node was started without a host, so it has an order of requests of its own.
    let host = &mut Arc::get_mut(&mut state).unwrap().host;
    Arc::get_mut(host).unwrap().order = node.context().order.clone();
    (fixture, node, state, create_trades(BUYER, 0..1)[0])
}

#[tokio::test(start_paused = true)]
async fn only_a_selection_by_counterparty_waits_for_other_scans() {
    let (_fixture, node, state, trade) = start_buyer().await;
    let hold = (Instruction::Hold, node.context().order.start_request(None));
    let references = [(trade.trade_id, Some(trade.trade_date)), (trade.trade_id, None)];
    let references = references.map(|(trade_id, trade_date)| crate::trade_references::Reference {
        trade_id,
        part: None,
        trade_date,
    });
    let listed = async { resolve_references(&node, hold, &references).await.unwrap() };
    assert_eq!(count_waits(&node, listed).await, 0, "resolve_references");

    let lookup = async { find_trade_date(&state, &node, trade.trade_id).await.unwrap() };
    assert_eq!(count_waits(&node, lookup).await, 0, "find_trade_date");

    let by_counterparty =
        async { select_counterparty_trades(&node, hold.0, SELLER).await.unwrap() };
    assert_eq!(count_waits(&node, by_counterparty).await, 1, "select_counterparty_trades");
}

#[tokio::test(start_paused = true)]
async fn projection_waits_for_no_other_scan() {
    let (fixture, node, state, _) = start_buyer().await;
    let projection = find_shortfall(&state, &node, fixture.cluster.config.genesis.currency.clone());
    assert_eq!(count_waits(&node, projection).await, 0);
}
