//! Checks that each handler's scan of the backlog waits for the lock of [`MemberNode::scan_books`].

use std::{pin::pin, time::Duration};

use futures::{future::join, poll};
use kairn_member::{MemberNode, NewTrade, funding::EarlyStop};
use kairn_protocol::Instruction;
use tokio::{sync::mpsc, time::timeout};

use super::{
    expired_trades::ExpiredRows,
    id_holds::instruct_selected_ids,
    projection::find_shortfall,
    queued_trades::{QueuedTrades, SelectedTrade},
    state::ApiState,
    trade_references::{select_counterparty_trades, select_listed_trades},
    trades::find_trade,
    types::TradeReference,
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
pub(super) async fn start_buyer() -> (Fixture, MemberNode, std::sync::Arc<ApiState>, NewTrade) {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let node = fixture.start_node(BUYER).await;
    submit_trades(&node, 0..1).await;
    wait_for_batches(&node, 1).await;
    let early_stop = EarlyStop::new(node.context().disk.environment.clone(), "/member".into());
    let genesis = fixture.cluster.config.genesis.clone();
    let state = ApiState::new(genesis, UNLIMITED_FUNDING, mpsc::channel(1).0, 1, early_stop);
    (fixture, node, state, create_trades(BUYER, 0..1)[0])
}

#[tokio::test(start_paused = true)]
async fn each_scan_for_an_instruction_or_an_expired_row_waits_for_other_scans() {
    let (_fixture, node, state, trade) = start_buyer().await;
    let start = node.context().order.start_request(None);
    let hold = (Instruction::Hold, start);
    let trade_date = Some(trade.trade_date.to_string());
    let references = [TradeReference { trade_id: "TRADE-0".to_owned(), trade_date }];
    let listed = async { select_listed_trades(&state, &node, hold, &references).await.unwrap() };
    assert_eq!(count_waits(&node, listed).await, 2, "select_listed_trades");

    let by_counterparty = async { select_counterparty_trades(&node, hold, SELLER).await.unwrap() };
    assert_eq!(count_waits(&node, by_counterparty).await, 1, "select_counterparty_trades");

    // The trade was accepted after the request had found it queued.
    let selection = || vec![Ok(SelectedTrade::Queued(trade.to_subject()))];
    let ids = vec![(trade.trade_date, trade.trade_id)];
    let id_hold =
        async { instruct_selected_ids(&node, hold, &ids, None, &mut selection()).await.unwrap() };
    assert_eq!(count_waits(&node, id_hold).await, 1, "instruct_selected_ids");

    let withdrawal = async {
        QueuedTrades::default()
            .withdraw_selected(&node, start, None, &mut selection())
            .await
            .unwrap()
    };
    assert_eq!(count_waits(&node, withdrawal).await, 1, "withdraw_selected");

    let expired = [NewTrade { trade_date: kairn_protocol::TradeDate(1), ..trade }];
    assert_eq!(count_waits(&node, ExpiredRows::find_rows(&node, &expired)).await, 1, "find_rows");
}

/// Two reads that joined the lock's queue together would both precede the next scan, and wait once.
#[tokio::test(start_paused = true)]
async fn concurrent_reads_join_the_queue_of_scans_one_at_a_time() {
    let (fixture, node, state, _) = start_buyer().await;
    let read_trade = async || assert!(find_trade(&state, &node, "TRADE-0", None).await.is_ok());
    assert_eq!(count_waits(&node, join(read_trade(), read_trade())).await, 2, "find_trade");

    let currency = &fixture.cluster.config.genesis.currency;
    let read_projection = || find_shortfall(&state, &node, currency.to_string());
    let reads = join(read_projection(), read_projection());
    assert_eq!(count_waits(&node, reads).await, 2, "read_exposures");
}
