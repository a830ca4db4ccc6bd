//! Nodes whose threads are slow. Every duration is virtual.

use std::{sync::Arc, time::Duration};

use kairn_member::{MemberNode, NewTrade, NodeConfig};
use kairn_platform::ThreadDelay;
use kairn_protocol::*;
use kairn_replica::testing::derive_key;
use tokio::time::{Instant, sleep};

use crate::fixture::*;

/// Makes the thread `thread_name` wait `delay_ms` whenever it has work.
fn create_thread_delay(thread_name: &'static str, delay_ms: u64) -> Option<ThreadDelay> {
    Some(Arc::new(move |name| {
        Duration::from_millis(if name == thread_name { delay_ms } else { 0 })
    }))
}

fn restart_replica(fixture: &mut Fixture, replica: ReplicaId, thread_delay: Option<ThreadDelay>) {
    fixture.cluster.cut_power(replica);
    let machine = fixture.cluster.get_machine(replica);
    machine.thread_delay = thread_delay;
    machine.config.tuning.index_run_bits = 16;
    machine.config.tuning.snapshot_interval_batches = 60;
    fixture.cluster.start_replica(replica);
}

/// Starts a network with the default batch interval and funding timeout.
async fn start_network() -> Fixture {
    let mut fixture = Fixture::start(1, Parameters::default()).await;
    (1..=3).for_each(|id| restart_replica(&mut fixture, ReplicaId(id), None));
    fixture
}

/// Starts the buyer, whose books take `page_ms` for each large page of events.
async fn start_buyer(fixture: &mut Fixture, page_ms: u64) -> MemberNode {
    let key = derive_key(&get_bic(BUYER));
    let connector = fixture.cluster.create_connector(&get_bic(BUYER), &key);
    let mut environment = fixture.cluster.create_environment(&fixture.disks[0]);
    environment.thread_delay = create_thread_delay("blocking", page_ms);
    let config = NodeConfig {
        peer: None,
        network: fixture.member_network.clone(),
        data_directory: "/member".into(),
        funding: UNLIMITED_FUNDING,
        funding_rule: None,
    };
    MemberNode::start(config, key, environment, connector, None).await.unwrap()
}

/// Returns the trades that roll after the seller has submitted 200,000 in the last seconds of a batch.
async fn count_rolled_trades(page_ms: u64) -> u64 {
    let mut fixture = start_network().await;
    let (buyer, seller) =
        (start_buyer(&mut fixture, page_ms).await, fixture.start_node(SELLER).await);
    wait_for_batches(&buyer, 1).await;
    wait_for_batches(&seller, 1).await;
    sleep(Duration::from_secs(8)).await;
    submit_trades(&seller, 0..200_000).await;
    wait_for_batches(&seller, 1).await;
    seller.read_books(|books| books.count_pending()).await
}

#[tokio::test(start_paused = true)]
async fn member_that_submits_faster_than_it_books_is_not_excluded() {
    let mut fixture = start_network().await;
    let (buyer, seller) =
        (start_buyer(&mut fixture, 1_000).await, fixture.start_node(SELLER).await);
    submit_trades(&buyer, 0..1_000).await;
    wait_for_batches(&seller, 1).await;
    sleep(Duration::from_secs(8)).await;
    let acks = submit_trades(&buyer, 1_000..120_000).await;
    let Some(&TradeAck::Accepted(last_trade)) = acks.last() else { panic!("{:?}", acks.last()) };
    await_bounded(seller.wait_for_batch(last_trade.batch_id())).await.unwrap();
    assert_eq!(seller.read_books(|books| books.count_pending()).await, 0);
}

/// Nothing limits a counterparty's trades to the rate at which the member books them, and the funding
/// call follows them in its stream.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K5")]
async fn funded_member_whose_books_are_slower_than_its_counterparty_is_not_excluded() {
    assert_eq!(count_rolled_trades(0).await, 0);
    assert_eq!(count_rolled_trades(1_000).await, 0, "known issue K5");
}

/// A member leaves a slow replica only once its call is overdue, and the batch waits for its answer.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K28")]
async fn slow_follower_does_not_delay_finality() {
    for replica in (1..=3).map(ReplicaId) {
        let mut fixture = start_network().await;
        restart_replica(&mut fixture, replica, create_thread_delay("settlement", 400));
        // A member reads its events from a replica that serves when its node starts.
        wait_for_settled_batch(&fixture.connect("operator"), BatchId::FIRST).await;
        let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        wait_for_batches(&buyer, 1).await;
        let TradeAck::Accepted(trade) = submit_trades(&seller, 0..1).await[0] else { panic!() };
        await_bounded(seller.wait_for_batch(trade.batch_id())).await.unwrap();
        let leader = seller.client().get_status().await.unwrap().leader.unwrap();
        let batch = seller.client().with_replica(leader).get_batch(trade.batch_id()).await;
        let finality_ms = batch.unwrap().unwrap().timings.unwrap().finality_ms;
        assert!(leader == replica || finality_ms < 200, "known issue K28: {finality_ms} ms");
    }
}

/// Snapshots are due by bytes and batches, and not by the time that the log after them takes to replay.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K14")]
async fn wait_after_a_power_loss_does_not_grow_with_the_log() {
    let mut waits = Vec::new();
    for group_count in [1, 100] {
        let mut fixture = start_network().await;
        let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        for index in 0..group_count {
            submit_trades(&buyer, 4_000 * index..4_000 * (index + 1)).await;
            sleep(Duration::from_millis(400)).await;
        }
        // At this delay the replicas would still have kept up with those groups.
        for replica in (1..=3).map(ReplicaId) {
            restart_replica(&mut fixture, replica, create_thread_delay("blocking", 100));
        }
        let start = Instant::now();
        submit_trades(&buyer, 1_000_000..1_000_001).await;
        waits.push(start.elapsed());
    }
    assert!(waits[1] < waits[0] + Duration::from_secs(5), "known issue K14: {waits:?}");
}

/// Starts a network whose batches take one full group, and in which the buyer must match each trade.
async fn start_with_small_batches() -> (Fixture, MemberNode, MemberNode) {
    let parameters = Parameters { max_batch_trades: 4_000, ..create_parameters() };
    let mut fixture = Fixture::start(1, parameters).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let agreement = Agreement { submitter: SELLER, limit: AgreementLimit::MatchedUnlimited };
    buyer.execute_command(Command::SetAgreements(vec![agreement]), None).await.unwrap();
    (fixture, buyer, seller)
}

#[tokio::test(start_paused = true)]
async fn match_does_not_wait_for_the_new_trades_in_its_outbox() {
    let (_fixture, buyer, seller) = start_with_small_batches().await;
    submit_trades(&seller, 0..1).await;
    buyer.submit_trades(create_trades(BUYER, 1..60_000)).await.unwrap();
    let start = Instant::now();
    submit_trades(&buyer, 0..1).await;
    assert!(start.elapsed() < 4 * BATCH_INTERVAL, "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn only_rows_of_known_trades_move_ahead_and_a_restart_keeps_the_order_of_the_others() {
    let (mut fixture, buyer, seller) = start_with_small_batches().await;
    submit_trades(&seller, 0..4).await;
    fixture.connect("operator").execute(&Command::SetPaused { is_paused: true }).await.unwrap();
    let [first, second, third, fourth] = create_trades(BUYER, 0..4)[..] else { panic!() };
    let amend = |it: NewTrade| NewTrade { terms: TradeTerms { amount: 11, ..it.terms }, ..it };
    let new_trades = create_trades(BUYER, 4..30_000);
    let last_rows = [amend(first), first, second, amend(third), fourth, amend(fourth)];
    let mut submissions = Vec::new();
    for rows in [new_trades.clone(), last_rows.to_vec(), vec![amend(second)]] {
        submissions.push(submit_with_flag(&buyer, &rows, false).await);
        sleep(3 * BATCH_INTERVAL).await;
    }

    // Each of these rows adds no trade, so it has passed the others, but no variant of its own.
    let expected = buyer.list_queued_trades().await.unwrap();
    assert!(expected.len() > 20_000 && new_trades.ends_with(&expected), "another row has moved");
    let acks = await_bounded(futures::future::join_all(
        submissions.drain(1..).map(|it| it.wait_for_acks()),
    ));
    let acks = Vec::from_iter(acks.await.into_iter().flat_map(Result::unwrap));
    let is_match = acks.iter().map(|ack| matches!(ack, TradeAck::Duplicate(_)));
    assert_eq!(Vec::from_iter(is_match), [false, true, true, false, true, false, false]);
    fixture.cut_power(buyer);
    let buyer = fixture.start_node(BUYER).await;
    assert!(buyer.list_queued_trades().await.unwrap() == expected, "the restart moved a row");
}

#[tokio::test(start_paused = true)]
async fn scans_of_the_books_run_one_at_a_time() {
    let mut fixture = start_network().await;
    let (buyer, start) = (start_buyer(&mut fixture, 100).await, Instant::now());
    let scans = (0..8).map(|_| buyer.scan_books(move |_| start.elapsed()));
    let times = futures::future::join_all(scans).await;
    assert!(times.is_sorted_by(|a, b| *a + Duration::from_millis(100) <= *b), "{times:?}");
}
