//! The funding policy on a running cluster.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use kairn_member::{FundingPolicy, MemberNode};
use kairn_protocol::*;

use crate::fixture::*;

async fn list_roll_reasons(node: &MemberNode) -> Vec<Option<RollReason>> {
    node.read_books(|books| {
        books.iter_pending(TradeNumber(0)).map(|pending| pending.roll_reason).collect()
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn stopped_funding_survives_a_restart_and_resumes() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    buyer.set_funding_enabled(false).await.unwrap();
    fixture.cut_power(buyer);
    let buyer = fixture.start_node(BUYER).await;
    submit_trades(&seller, 0..1).await;
    wait_for_batches(&buyer, 3).await;
    assert_eq!(list_roll_reasons(&buyer).await, [Some(RollReason::OwnNotAuthorised)]);
    assert_eq!(list_roll_reasons(&seller).await, [Some(RollReason::CounterpartyCash)]);
    assert_eq!(
        buyer.read_books(|books| books.prepare_shortfalls()()).await.amounts,
        [(AssetId::CASH, 10)]
    );
    buyer.set_funding_enabled(true).await.unwrap();
    wait_for_batches(&buyer, 2).await;
    assert_buyer_books(&buyer, 10, 0).await;
}

#[tokio::test(start_paused = true)]
async fn daily_limit_holds_across_batches_and_a_restart() {
    let mut fixture = Fixture::start(2, create_parameters()).await;
    let policy = FundingPolicy {
        splits_deliverable: false,
        sweep_threshold: None,
        batch_cash_limit: Some(30),
        daily_cash_limit: Some(70),
        requires_own_record: false,
    };
    let (buyer, _seller) = fixture.start_nodes(policy.clone()).await;
    submit_trades(&buyer, 0..10).await;
    wait_for_batches(&buyer, 1).await;
    assert_buyer_books(&buyer, 30, 7).await;
    fixture.cut_power(buyer);
    let buyer = fixture.try_start_node(BUYER, policy, None).await.unwrap();
    wait_for_batches(&buyer, 6).await;
    assert_buyer_books(&buyer, 70, 3).await;
}

#[tokio::test(start_paused = true)]
async fn holds_a_trade_until_the_back_office_has_its_own_record() {
    let mut fixture = Fixture::start(3, create_parameters()).await;
    let policy = FundingPolicy { requires_own_record: true, ..UNLIMITED_FUNDING };
    let (buyer, seller) = fixture.start_nodes(policy.clone()).await;
    let TradeAck::Accepted(trade) = submit_trades(&seller, 0..3).await[0] else { panic!() };
    buyer.execute_command(create_hold(trade), None).await.unwrap();
    submit_trades(&buyer, 2..4).await;
    wait_for_batches(&buyer, 2).await;
    assert_eq!(
        list_roll_reasons(&buyer).await,
        [RollReason::OwnHold, RollReason::OwnUnmatched].map(Some)
    );
    fixture.cut_power(buyer);
    let buyer = fixture.try_start_node(BUYER, policy, None).await.unwrap();
    submit_trades(&buyer, 0..2).await;
    wait_for_batches(&buyer, 4).await;
    // The back office's own hold stays.
    assert_buyer_books(&buyer, 30, 1).await;
}

#[tokio::test(start_paused = true)]
async fn commands_pass_trades_that_stay_refused_beyond_the_sequence_window() {
    let mut fixture =
        Fixture::start(4, Parameters { max_pending_trades: 4 * 5, ..create_parameters() }).await;
    let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    buyer.set_funding_enabled(false).await.unwrap();
    submit_trades(&buyer, 0..5).await;
    let refused = buyer.submit_trades(create_trades(BUYER, 5..8)).await.unwrap();
    for _ in 0..limits::SEQUENCE_WINDOW * 2 {
        await_bounded(buyer.execute_command(Command::ReportReady, None)).await.unwrap();
    }
    buyer.set_funding_enabled(true).await.unwrap();
    let acks = await_bounded(refused.wait_for_acks()).await.unwrap();
    assert!(acks.iter().all(|ack| matches!(ack, TradeAck::Accepted(_))), "{acks:?}");
    wait_for_batches(&buyer, 2).await;
    assert_buyer_books(&buyer, 80, 0).await;
}

#[tokio::test(start_paused = true)]
async fn daily_limit_holds_while_the_clocks_of_the_replicas_are_a_year_ahead() {
    let parameters = Parameters { max_clock_step_ms: DAY_MS, ..create_parameters() };
    let mut fixture = Fixture::start(6, parameters).await;
    let offset_ms = Arc::new(AtomicU64::new(0));
    for id in (1..=3).map(ReplicaId) {
        let (clock, offset_ms) = (fixture.cluster.wall_clock.clone(), offset_ms.clone());
        fixture.cluster.kill_replica(id);
        fixture.cluster.get_machine(id).wall_clock =
            Arc::new(move || clock() + offset_ms.load(Ordering::Relaxed));
    }
    fixture.cluster.start_all();
    let policy = FundingPolicy { daily_cash_limit: Some(30), ..UNLIMITED_FUNDING };
    let (buyer, _seller) = fixture.start_nodes(policy).await;
    submit_trades(&buyer, 0..10).await;
    wait_for_batches(&buyer, 2).await;
    offset_ms.store(365 * DAY_MS, Ordering::Relaxed);
    tokio::time::sleep(BATCH_INTERVAL * 3).await;
    offset_ms.store(0, Ordering::Relaxed);
    tokio::time::sleep(BATCH_INTERVAL * 7 / 2).await;
    assert_buyer_books(&buyer, 30, 7).await;
}

#[tokio::test(start_paused = true)]
async fn member_without_an_eligible_trade_sends_no_command_and_then_funds_the_next_one() {
    let mut fixture = Fixture::start(3, create_parameters()).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let held = create_trades(SELLER, 0..1)
        .into_iter()
        .map(|trade| kairn_member::NewRow { is_held: true, ..trade.into() });
    seller.submit_rows(held.collect()).await.unwrap().wait_for_acks().await.unwrap();
    for index in 1..3 {
        wait_for_batches(&buyer, 5).await;
        let get_sequence = async || buyer.client().get_identity().await.unwrap().next_sequence;
        let sequence = get_sequence().await;
        wait_for_batches(&buyer, 5).await;
        assert_eq!(get_sequence().await, sequence);
        let TradeAck::Accepted(number) = submit_trades(&seller, index..index + 1).await[0] else {
            panic!("the trade was not accepted")
        };
        await_bounded(buyer.wait_for_batch(number.batch_id())).await.unwrap();
        assert_buyer_books(&buyer, 10 * index, 1).await;
    }
}
