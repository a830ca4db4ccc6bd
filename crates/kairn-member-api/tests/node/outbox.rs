//! The windows of the outbox, and the trades that wait behind them.

use std::{path::Path, time::Duration};

use kairn_client::SubmitDelay;
use kairn_member::{Delay, MemberNode, OutboxStatus};
use kairn_platform::{FileSystem, MemoryFileSystem};
use kairn_protocol::*;
use tokio::time::sleep;

use crate::fixture::*;

/// Submits trades one at a time, further apart than groups are.
async fn submit_slowly(node: &MemberNode, indexes: std::ops::Range<u64>) {
    for index in indexes {
        node.submit_trades(create_trades(BUYER, index..index + 1)).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    sleep(BATCH_INTERVAL).await;
}

#[tokio::test(start_paused = true)]
async fn unsigned_trades_survive_a_power_loss_and_leave_in_few_groups() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    wait_for_batches(&buyer, 1).await;
    fixture.set_isolated(BUYER, true);
    submit_slowly(&buyer, 0..100).await;
    buyer.submit_trades(create_trades(BUYER, 100..80_000)).await.unwrap();
    sleep(BATCH_INTERVAL).await;
    let status = buyer.get_outbox_status();
    assert!(
        matches!(status.delay, Some(Delay::Network(SubmitDelay::Unavailable(_)))),
        "{status:?}"
    );
    assert_eq!(status.trade_count, 80_000);
    fixture.cut_power(buyer);
    fixture.set_isolated(BUYER, false);
    let buyer = fixture.start_node(BUYER).await;
    assert!(buyer.list_queued_trades().await.unwrap() == create_trades(BUYER, 0..80_000));
    // This trade shares a group with recovered ones, and must get the answer of its own row.
    assert!(matches!(submit_trades(&buyer, 0..1).await[..], [TradeAck::Duplicate(_)]));
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 800_000, 0).await;
    let first_sequence = CommandStream::Trades.compute_first_sequence(buyer.node_epoch());
    assert!(buyer.client().get_trade_sequence().await.unwrap() - first_sequence < 30);
    fixture.cut_power(buyer);
    assert_eq!(fixture.start_node(BUYER).await.get_outbox_status().trade_count, 0);
}

#[tokio::test(start_paused = true)]
async fn old_disk_sends_no_unsigned_trade_that_was_since_rejected() {
    let mut fixture = Fixture::start(2, create_parameters()).await;
    let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let operator = fixture.connect("operator");
    let create_suspension = |is_suspended| Command::SetSuspended { member: BUYER, is_suspended };
    operator.execute(&create_suspension(true)).await.unwrap();
    // A rejection from before a trade was queued is no answer to it.
    submit_trades(&buyer, 19..20).await;
    fixture.set_isolated(BUYER, true);
    submit_slowly(&buyer, 0..20).await;
    fixture.cut_power(buyer);
    let old_disk = std::mem::replace(&mut fixture.disks[0], MemoryFileSystem::new(9));
    fixture.set_isolated(BUYER, false);
    let buyer = fixture.start_node(BUYER).await;
    let rejection = TradeAck::Rejected(TradeRejection::MemberSuspended);
    assert_eq!(submit_trades(&buyer, 6..17).await, [rejection; 11]);
    operator.execute(&create_suspension(false)).await.unwrap();
    fixture.cut_power(buyer);
    fixture.disks[0] = old_disk;
    let buyer = fixture.start_node(BUYER).await;
    buyer.promote().await.unwrap();
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 90, 0).await;
}

#[tokio::test(start_paused = true)]
async fn refused_trades_wait_with_the_reason_and_delay_no_funding_answer() {
    let parameters = Parameters { max_batch_trades: 4096, ..create_parameters() };
    let mut fixture = Fixture::start(3, parameters).await;
    let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let submission = buyer.submit_trades(create_trades(BUYER, 0..80_000)).await.unwrap();
    sleep(BATCH_INTERVAL).await;
    let delay = Some(Delay::Deferred(Deferral::BatchFull));
    assert_eq!(buyer.get_outbox_status(), OutboxStatus { trade_count: 80_000 - 4096, delay });
    await_bounded(buyer.wait_for_batch(BatchId(1))).await.unwrap();
    let holdings = buyer.read_books(|books| books.compute_holdings()).await;
    assert_eq!(OPENING_BALANCE - holdings[0].balance, 40_960);
    assert_eq!(await_bounded(submission.wait_for_acks()).await.unwrap().len(), 80_000);
    wait_for_batches(&buyer, 2).await;
    assert_buyer_books(&buyer, 800_000, 0).await;
}

#[tokio::test(start_paused = true)]
async fn resubmission_after_a_crash_does_not_overtake_the_stored_trade() {
    // The stored group is signed again once the stream shows that it has not applied. With one of
    // these delays, the resubmission would then be in flight.
    for delay_ms in (0..36).step_by(3) {
        let parameters = Parameters { max_batch_trades: 1, ..create_parameters() };
        let mut fixture = Fixture::start(5, parameters).await;
        let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        let set_limit = async |limit| {
            let command = Command::SetAgreements(vec![Agreement { submitter: BUYER, limit }]);
            seller.execute_command(command, None).await.unwrap();
        };
        set_limit(AgreementLimit::Value(10)).await;
        let mut trades = create_trades(BUYER, 0..2);
        trades[0].terms.amount = 20;
        fixture.set_isolated(BUYER, true);
        buyer.submit_trades(trades[..1].to_vec()).await.unwrap();
        sleep(BATCH_INTERVAL).await;
        fixture.cut_power(buyer);
        fixture.set_isolated(BUYER, false);
        crate::proxy::delay_streams(&mut fixture, BUYER, Duration::from_millis(delay_ms));
        let buyer = fixture.start_node(BUYER).await;
        // The second trade fills the batch, so a later group waits for the next one.
        let acks = buyer.submit_trades(trades).await.unwrap().wait_for_acks().await.unwrap();
        assert_eq!(acks[0], TradeAck::Rejected(TradeRejection::AgreementLimitExceeded));
        set_limit(AgreementLimit::Unlimited).await;
        wait_for_batches(&buyer, 4).await;
        assert_buyer_books(&buyer, 10, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn resubmission_after_a_timeout_does_not_overtake_the_queued_trade() {
    // The first copy is refused, and sent again after a back-off. With one of these delays, the
    // resubmission would reach the next batch before it.
    for delay_ms in (0..BATCH_INTERVAL.as_millis() as u64).step_by(100) {
        let parameters = Parameters { max_batch_trades: 1, ..create_parameters() };
        let mut fixture = Fixture::start(5, parameters).await;
        let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        let set_limit = async |limit| {
            let command = Command::SetAgreements(vec![Agreement { submitter: BUYER, limit }]);
            seller.execute_command(command, None).await.unwrap();
        };
        set_limit(AgreementLimit::Value(20)).await;
        wait_for_batches(&buyer, 1).await;
        submit_trades(&buyer, 2..3).await;
        let mut trades = create_trades(BUYER, 0..2);
        trades[0].terms.amount = 30;
        drop(buyer.submit_trades(trades[..1].to_vec()).await.unwrap());
        sleep(Duration::from_millis(delay_ms)).await;
        let acks = buyer.submit_trades(trades).await.unwrap().wait_for_acks().await.unwrap();
        assert_eq!(acks[0], TradeAck::Rejected(TradeRejection::AgreementLimitExceeded));
        set_limit(AgreementLimit::Unlimited).await;
        wait_for_batches(&buyer, 4).await;
        assert_buyer_books(&buyer, 20, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn repeat_shares_the_answer_of_a_copy_whose_caller_still_waits() {
    for is_second_awaited in [true, false] {
        let mut fixture = Fixture::start(6, create_parameters()).await;
        let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        let operator = fixture.connect("operator");
        let create_suspension =
            |is_suspended| Command::SetSuspended { member: SELLER, is_suspended };
        operator.execute(&create_suspension(true)).await.unwrap();
        wait_for_batches(&buyer, 1).await;
        // The second copy is behind enough trades to reach the ledger after the reinstatement.
        let first = buyer.submit_trades(create_trades(BUYER, 0..1)).await.unwrap();
        let mut trades = create_trades(BUYER, 1..50_000);
        trades.iter_mut().for_each(|trade| trade.terms.quantity = 0);
        buyer.submit_trades(trades).await.unwrap();
        let second = buyer.submit_trades(create_trades(BUYER, 0..1)).await.unwrap();
        let rejection = [TradeAck::Rejected(TradeRejection::MemberSuspended)];
        assert_eq!(await_bounded(first.wait_for_acks()).await.unwrap(), rejection);
        let second = is_second_awaited.then_some(second);
        operator.execute(&create_suspension(false)).await.unwrap();
        wait_for_batches(&buyer, 3).await;
        assert_buyer_books(&buyer, 0, 0).await;
        if let Some(second) = second {
            assert_eq!(second.wait_for_acks().await.unwrap(), rejection);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn node_refuses_to_start_if_the_end_of_the_outbox_is_lost() {
    let mut fixture = Fixture::start(7, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    fixture.set_isolated(BUYER, true);
    submit_slowly(&buyer, 0..20).await;
    buyer.shut_down().await;
    fixture.set_isolated(BUYER, false);
    let (disk, directory) = (fixture.disks[0].clone(), Path::new("/member/outbox"));
    let names = disk.list_directory(directory).unwrap();
    let path = directory.join(names.iter().filter(|name| *name != "start").max().unwrap());
    let data_length = disk.read_file(&path).unwrap().unwrap().iter().rposition(|it| *it != 0);
    disk.open_file(&path).unwrap().set_length(data_length.unwrap() as u64 / 2).unwrap();
    for _ in 0..2 {
        let result = fixture.try_start_node(BUYER, UNLIMITED_FUNDING, None).await;
        let error = result.err().expect("the node started without its queued trades").to_string();
        assert!(error.contains("/member/outbox is corrupt"), "{error}");
    }
    disk.remove_file(Path::new("/member/durable-outbox-end")).unwrap();
    fixture.start_node(BUYER).await;
}
