//! A command applies once per idempotency key, whichever node or disk sends it.

use std::{path::Path, time::Duration};

use kairn_platform::{FileSystem, MemoryFileSystem};
use kairn_protocol::*;
use tokio::time::sleep;

use crate::fixture::*;

fn copy_checkpoint(source: &MemoryFileSystem, target: &MemoryFileSystem) {
    let path = Path::new("/member/checkpoint");
    target.replace_file(path, &source.read_file(path).unwrap().unwrap()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn stalled_node_does_not_repeat_a_command_that_its_replacement_applied() {
    let cap = Command::Authorise(vec![AssetAmount { asset: AssetId::CASH, amount: 100 }]);
    for (command, expected) in [(create_withdrawal(100), (100, 0)), (cap.clone(), (0, 100))] {
        let mut fixture = Fixture::start(1, create_parameters()).await;
        let stalled = fixture.start_node(BUYER).await;
        stalled.execute_command(Command::ReportReady, Some("earlier")).await.unwrap();
        fixture.set_isolated(BUYER, true);
        let first_command = command.clone();
        let first_attempt =
            tokio::spawn(async move { stalled.execute_command(first_command, Some("k")).await });
        let disk = MemoryFileSystem::new(9);
        let replacement = fixture.start_buyer_on("replacement", &disk).await;
        await_bounded(replacement.execute_command(command, Some("k"))).await.unwrap();
        fixture.set_isolated(BUYER, false);
        drop(await_bounded(first_attempt).await.unwrap());
        let cash = replacement.client().get_account(BUYER).await.unwrap().holdings[0];
        assert_eq!((OPENING_BALANCE - cash.balance, cash.standing_cap), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn retry_applies_once_on_a_disk_whose_checkpoint_is_newer_than_its_outbox() {
    let mut fixture = Fixture::start(2, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    buyer.execute_command(Command::ReportReady, Some("earlier")).await.unwrap();
    wait_for_batches(&buyer, 2).await;
    let copy = fixture.disks[0].clone_image();
    buyer.execute_command(create_withdrawal(100), Some("k")).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    copy_checkpoint(&fixture.disks[0], &copy);
    fixture.cut_power(buyer);
    fixture.disks[0] = copy;
    let buyer = fixture.start_node(BUYER).await;
    await_bounded(buyer.execute_command(create_withdrawal(100), Some("k"))).await.unwrap();
    wait_for_batches(&buyer, 2).await;
    assert_buyer_books(&buyer, 100, 0).await;
}

#[tokio::test(start_paused = true)]
async fn repeated_key_of_a_released_hold_does_not_keep_a_matched_trade_pending() {
    let mut fixture = Fixture::start(3, create_parameters()).await;
    let (buyer, seller) = fixture.start_nodes(OWN_RECORD_POLICY).await;
    sleep(Duration::from_millis(500)).await;
    let TradeAck::Accepted(trade) = submit_trades(&seller, 0..1).await[0] else { panic!() };
    let (hold, release) = (create_hold(trade), create_release(trade));
    for (command, key) in [(hold.clone(), "hold"), (release, "release"), (hold, "hold")] {
        await_bounded(buyer.execute_command(command, Some(key))).await.unwrap();
    }
    wait_for_batches(&buyer, 2).await;
    assert_buyer_books(&buyer, 0, 1).await;
    submit_trades(&buyer, 0..1).await;
    wait_for_batches(&buyer, 4).await;
    assert_buyer_books(&buyer, 10, 0).await;
}

#[tokio::test(start_paused = true)]
async fn old_outbox_sends_only_the_trades_that_no_process_got_an_answer_for() {
    for is_checkpoint_newer in [false, true] {
        let mut fixture = Fixture::start(4, create_parameters()).await;
        let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        let operator = fixture.connect("operator");
        let create_suspension =
            |is_suspended| Command::SetSuspended { member: BUYER, is_suspended };
        operator.execute(&create_suspension(true)).await.unwrap();
        // A rejection from before a trade was queued is no answer to it.
        submit_trades(&buyer, 4..5).await;
        fixture.set_isolated(BUYER, true);
        buyer.submit_trades(create_trades(BUYER, 0..5)).await.unwrap();
        sleep(BATCH_INTERVAL).await;
        fixture.cut_power(buyer);
        let old_disk = std::mem::replace(&mut fixture.disks[0], MemoryFileSystem::new(9));
        fixture.set_isolated(BUYER, false);
        let buyer = fixture.start_node(BUYER).await;
        let rejection = TradeAck::Rejected(TradeRejection::MemberSuspended);
        for index in 0..3 {
            assert_eq!(submit_trades(&buyer, index..index + 1).await, [rejection]);
        }
        operator.execute(&create_suspension(false)).await.unwrap();
        wait_for_batches(&buyer, 6).await;
        if is_checkpoint_newer {
            copy_checkpoint(&fixture.disks[0], &old_disk);
        }
        fixture.cut_power(buyer);
        fixture.disks[0] = old_disk;
        let buyer = fixture.start_node(BUYER).await;
        buyer.promote().await.unwrap();
        wait_for_batches(&buyer, 3).await;
        assert_buyer_books(&buyer, 20, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restart_keeps_a_flagged_conflict_whose_unflagged_copy_was_answered() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let seller = fixture.start_node(SELLER).await;
    // Once the buyer's books have the trade, its node would hold it for the waiting row.
    crate::proxy::delay_streams(&mut fixture, BUYER, BATCH_INTERVAL);
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    fixture.connect("operator").execute(&Command::SetPaused { is_paused: true }).await.unwrap();
    fixture.set_isolated(BUYER, true);
    fixture.cluster.network.reset_connections(&get_bic(BUYER));
    let TradeAck::Accepted(trade) = submit_trades(&seller, 0..1).await[0] else { panic!() };
    // The first row is signed, and the other two wait for its answer.
    let mut submissions = Vec::new();
    for (amount, holds_conflicts) in [(11, false), (12, false), (12, true)] {
        let mut rows = create_trades(BUYER, 0..1);
        rows[0].terms.amount = amount;
        submissions.push(submit_with_flag(&buyer, &rows, holds_conflicts).await);
        sleep(BATCH_INTERVAL).await;
    }
    assert_eq!(buyer.list_queued_trades().await.unwrap().len(), 3);
    // With slower answers, the node would have the time to hold the trade for its delayed conflict.
    fixture.set_link_delays(BUYER, Some(Duration::from_millis(10)));
    fixture.set_isolated(BUYER, false);
    await_bounded(submissions.remove(1).wait_for_acks()).await.unwrap();
    let disk = fixture.disks[0].clone_image();
    fixture.set_isolated(BUYER, true);
    fixture.cut_power(buyer);
    drop(submissions);
    sleep(BATCH_INTERVAL).await;
    let get_instructions = move |books: &kairn_member::Books| books.get_instructions(trade);
    assert!(!seller.read_books(get_instructions).await.counterparty.is_held);

    fixture.disks[0] = disk;
    fixture.set_isolated(BUYER, false);
    let buyer = fixture.start_node(BUYER).await;
    sleep(5 * BATCH_INTERVAL).await;
    assert!(buyer.read_books(get_instructions).await.own.is_held, "the flagged row was dropped");
}
