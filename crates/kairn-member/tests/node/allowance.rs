//! The outbox while the leader delays its groups, because the collecting batch is ahead of its allowance.

use std::time::Duration;

use kairn_member::{Delay, MemberNode, NewTrade};
use kairn_protocol::*;
use tokio::time::sleep;

use crate::fixture::*;

const MAX_BATCH_TRADES: u64 = 1000;
/// The allowance needs over 13 s to reach this count.
const BURST_COUNT: u64 = MAX_BATCH_TRADES / 2;
const OBSERVATION_TIME: Duration = Duration::from_secs(2);
const HELD_ACK: TradeAck = TradeAck::Rejected(TradeRejection::ConflictingTerms);

/// The seller's `trade`, with index 0, is in a batch whose funding waits for the seller.
/// The seller's burst into the next batch makes the leader delay every trade group.
struct DelayFixture {
    fixture: Fixture,
    buyer: MemberNode,
    seller: MemberNode,
    trade: TradeNumber,
}

impl DelayFixture {
    async fn start(limit: AgreementLimit, burst_count: u64) -> Self {
        let parameters = Parameters {
            max_batch_trades: MAX_BATCH_TRADES as u32,
            batch_interval_ms: 30_000,
            funding_timeout_ms: 10_000,
            ..create_parameters()
        };
        let mut fixture = Fixture::start(1, parameters).await;
        let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        let command = Command::SetAgreements(vec![Agreement { submitter: SELLER, limit }]);
        buyer.execute_command(command, None).await.unwrap();
        seller.set_funding_enabled(false).await.unwrap();
        let TradeAck::Accepted(trade) = submit_trades(&seller, 0..1).await[0] else { panic!() };
        // The buyer's own trade keeps funding open even if `trade` is unmatched.
        submit_trades(&buyer, 1..2).await;
        wait_for_open_call(&buyer).await;
        submit_trades(&seller, 1000..1000 + burst_count).await;
        Self { fixture, buyer, seller, trade }
    }

    /// Returns whether `trade` is pending after its batch has settled.
    async fn close_funding(&self) -> bool {
        let trade = self.trade;
        sleep(OBSERVATION_TIME).await;
        self.seller.set_funding_enabled(true).await.unwrap();
        await_bounded(self.buyer.wait_for_batch(trade.batch_id())).await.unwrap();
        self.buyer.read_books(move |books| books.find_pending(trade).is_some()).await
    }
}

fn create_conflicting_row() -> NewTrade {
    let mut row = create_trades(BUYER, 0..1)[0];
    row.terms.amount += 1;
    row
}

#[tokio::test(start_paused = true)]
async fn delayed_conflicting_row_holds_its_trade_until_a_release() {
    // With 600 earlier rows in flight, the conflicting row is not signed yet.
    for earlier_count in [0, 600] {
        let delay = DelayFixture::start(AgreementLimit::Unlimited, BURST_COUNT).await;
        let DelayFixture { buyer, trade, .. } = &delay;
        let earlier_rows = create_trades(BUYER, 2000..2000 + earlier_count);
        let earlier = buyer.submit_trades(earlier_rows).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        let submission = buyer.submit_trades(vec![create_conflicting_row()]).await.unwrap();
        assert!(delay.close_funding().await, "the disputed trade settled");
        assert_eq!(buyer.get_outbox_status().trade_count as u64, earlier_count + 1);

        assert_eq!(await_bounded(submission.wait_for_acks()).await.unwrap(), [HELD_ACK]);
        let acks = await_bounded(earlier.wait_for_acks()).await.unwrap();
        assert!(acks.iter().all(|ack| matches!(ack, TradeAck::Accepted(_))), "{acks:?}");
        buyer.execute_command(create_release(*trade), None).await.unwrap();
        wait_for_batches(buyer, 1).await;
        wait_for_batches(buyer, 1).await;
        assert_buyer_books(buyer, 10 * (2 + BURST_COUNT + earlier_count), 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_conflicting_row_holds_its_trade_after_a_restart() {
    let mut delay = DelayFixture::start(AgreementLimit::Unlimited, BURST_COUNT).await;
    delay.buyer.submit_trades(vec![create_conflicting_row()]).await.unwrap();
    delay.fixture.set_isolated(BUYER, true);
    assert_eq!(delay.buyer.list_queued_trades().await.unwrap().len(), 1);
    delay.buyer.shut_down().await;
    delay.fixture.set_isolated(BUYER, false);
    delay.buyer = delay.fixture.start_node(BUYER).await;
    assert!(delay.close_funding().await, "the disputed trade settled");
}

#[tokio::test(start_paused = true)]
async fn delayed_row_holds_nothing_without_a_conflict_or_without_the_flag() {
    let matching_row = create_trades(BUYER, 0..1)[0];
    let mut row_of_own_trade = create_trades(BUYER, 1..2)[0];
    row_of_own_trade.terms.amount += 1;
    for (row, holds_conflicts) in
        [(matching_row, true), (row_of_own_trade, true), (create_conflicting_row(), false)]
    {
        let delay = DelayFixture::start(AgreementLimit::Unlimited, BURST_COUNT).await;
        submit_with_flag(&delay.buyer, &[row], holds_conflicts).await;
        delay.close_funding().await;
        assert_eq!(delay.buyer.get_outbox_status().trade_count, 1);
        assert_buyer_books(&delay.buyer, 20, BURST_COUNT).await;
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_row_with_an_invalid_quantity_or_amount_holds_nothing() {
    for (quantity, amount) in [(1, 0), (0, 10), (1, 1 << 63)] {
        let delay = DelayFixture::start(AgreementLimit::Unlimited, BURST_COUNT).await;
        let mut row = create_conflicting_row();
        (row.terms.quantity, row.terms.amount) = (quantity, amount);
        delay.buyer.submit_trades(vec![row]).await.unwrap();
        assert!(!delay.close_funding().await, "{quantity} for {amount} held the trade");
    }
}

#[tokio::test(start_paused = true)]
async fn hold_for_a_delayed_row_reports_no_quota() {
    let delay = DelayFixture::start(AgreementLimit::Unlimited, BURST_COUNT).await;
    delay.buyer.submit_trades(vec![create_conflicting_row()]).await.unwrap();
    for _ in 0..OBSERVATION_TIME.as_millis() {
        let reason = delay.buyer.get_outbox_status().delay;
        assert!(matches!(reason, None | Some(Delay::Window)), "{reason:?}");
        sleep(Duration::from_millis(1)).await;
    }
    assert!(delay.close_funding().await, "the disputed trade settled");
}

#[tokio::test(start_paused = true)]
async fn many_delayed_conflicts_keep_the_order_of_other_rows() {
    const CONFLICT_COUNT: u64 = 400;
    let parameters = Parameters {
        max_batch_trades: MAX_BATCH_TRADES as u32,
        batch_interval_ms: 1_800_000,
        ..create_parameters()
    };
    let mut fixture = Fixture::start(1, parameters.clone()).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let first_close_ms = fixture.cluster.config.genesis.time_ms + parameters.batch_interval_ms;
    let operator = fixture.connect("operator");
    operator.execute(&Command::SetSchedule { first_close_ms }).await.unwrap();
    submit_trades(&seller, 0..CONFLICT_COUNT + BURST_COUNT).await;

    let first = buyer.submit_trades(create_trades(BUYER, 2000..2001)).await.unwrap();
    for mut row in create_trades(BUYER, 0..CONFLICT_COUNT) {
        row.terms.amount += 1;
        buyer.submit_trades(vec![row]).await.unwrap();
        sleep(Duration::from_millis(700)).await;
    }
    assert_eq!(buyer.get_outbox_status().trade_count as u64, CONFLICT_COUNT + 1);

    let parameters = Parameters { max_batch_trades: 1_000_000, ..parameters };
    operator.execute(&Command::SetParameters(parameters)).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    let second = buyer.submit_trades(create_trades(BUYER, 2001..2002)).await.unwrap();
    let acks = await_bounded(async { [first.wait_for_acks().await, second.wait_for_acks().await] });
    let acks = acks.await.map(|acks| acks.unwrap()[0]);
    assert!(
        matches!(acks, [TradeAck::Accepted(it), TradeAck::Accepted(next)] if it < next),
        "{acks:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn row_after_a_full_batch_reports_no_pending_quota() {
    let batch_interval_ms = 1_800_000;
    let limit_batch = |max_batch_trades| Parameters {
        max_batch_trades,
        batch_interval_ms,
        ..create_parameters()
    };
    let mut fixture = Fixture::start(1, limit_batch(1000)).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let first_close_ms = fixture.cluster.config.genesis.time_ms + batch_interval_ms;
    let operator = fixture.connect("operator");
    operator.execute(&Command::SetSchedule { first_close_ms }).await.unwrap();
    submit_trades(&seller, 0..BURST_COUNT).await;

    operator.execute(&Command::SetParameters(limit_batch(100))).await.unwrap();
    buyer.submit_trades(create_trades(BUYER, 2000..2001)).await.unwrap();
    for mut row in create_trades(BUYER, 0..2) {
        sleep(OBSERVATION_TIME).await;
        row.terms.amount += 1;
        buyer.submit_trades(vec![row]).await.unwrap();
        sleep(OBSERVATION_TIME).await;
        operator.execute(&Command::SetParameters(limit_batch(1000))).await.unwrap();
    }
    let reason = format!("{:?}", buyer.get_outbox_status().delay);
    assert!(!reason.contains("Quota"), "{reason}");
}

#[tokio::test(start_paused = true)]
async fn match_after_a_burst_into_the_collecting_batch_settles_in_that_batch() {
    let delay = DelayFixture::start(AgreementLimit::MatchedUnlimited, BURST_COUNT).await;
    let submission = delay.buyer.submit_trades(create_trades(BUYER, 0..1)).await.unwrap();
    delay.close_funding().await;
    assert_eq!(
        await_bounded(submission.wait_for_acks()).await,
        Ok(vec![TradeAck::Duplicate(delay.trade)])
    );
    await_bounded(delay.buyer.wait_for_batch(delay.trade.batch_id().next())).await.unwrap();
    assert_buyer_books(&delay.buyer, 20, BURST_COUNT).await;
}
