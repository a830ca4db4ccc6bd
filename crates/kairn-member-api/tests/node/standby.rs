//! Several nodes of one member: the standby, its promotion, and the node that it replaces.

use std::{future::poll_fn, task::Poll, time::Duration};

use kairn_client::Client;
use kairn_member::{Books, FundingPolicy, MemberError, MemberNode, NodeOptions, NodeRole};
use kairn_platform::{FileSystem, MemoryFileSystem};
use kairn_protocol::*;
use tokio::time::sleep;

use crate::{fixture::*, process_fixture::wait_until};

/// In simulated time.
const MAX_CRASH_DELAY_MS: u64 = 160;

async fn start_standby(
    fixture: &mut Fixture,
    disk: &MemoryFileSystem,
    funding: FundingPolicy,
) -> MemberNode {
    let options = NodeOptions { is_standby: true, ..NodeOptions::default() };
    fixture.try_start_on(BUYER, ("standby", disk), options, funding, None).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn standby_keeps_books_and_signs_nothing() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let seller = fixture.start_node(SELLER).await;
    let sequence = fixture.connect(&get_bic(BUYER)).get_identity().await.unwrap().next_sequence;
    let standby = start_standby(&mut fixture, &MemoryFileSystem::new(9), UNLIMITED_FUNDING).await;
    submit_trades(&seller, 0..2).await;
    wait_for_batches(&standby, 8).await;
    assert_buyer_books(&standby, 0, 2).await;
    for error in [
        standby.submit_trades(create_trades(BUYER, 2..3)).await.err(),
        standby.execute_command(create_withdrawal(1), Some("k")).await.err(),
        standby.set_funding_enabled(false).await.err(),
    ] {
        assert!(matches!(error, Some(MemberError::Standby)), "{error:?}");
    }
    assert_eq!(standby.client().get_identity().await.unwrap().next_sequence, sequence);
    standby.promote().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn promoted_standby_answers_a_call_that_is_already_open() {
    let mut fixture = Fixture::start(2, create_parameters()).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let standby = start_standby(&mut fixture, &MemoryFileSystem::new(9), UNLIMITED_FUNDING).await;
    wait_for_batches(&standby, 2).await;
    fixture.cut_power(buyer);
    let TradeAck::Accepted(trade) = submit_trades(&seller, 0..1).await[0] else { panic!() };
    wait_for_open_call(&standby).await;
    assert_eq!(standby.promote().await.unwrap(), NodeEpoch(2));
    assert_eq!(standby.promote().await.unwrap(), NodeEpoch(2));
    await_bounded(standby.wait_for_batch(trade.batch_id())).await.unwrap();
    assert_buyer_books(&standby, 10, 0).await;
}

#[tokio::test(start_paused = true)]
async fn replaced_node_never_acts_again_on_its_own_an_old_or_an_empty_disk() {
    let mut fixture = Fixture::start(3, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    let standby_disk = MemoryFileSystem::new(9);
    let standby = start_standby(&mut fixture, &standby_disk, UNLIMITED_FUNDING).await;
    let old_disk = fixture.disks[0].clone_image();
    standby.promote().await.unwrap();
    sleep(BATCH_INTERVAL).await;
    assert_eq!(buyer.role(), NodeRole::Superseded);
    fixture.cut_power(buyer);
    for (disk, expected) in [
        (fixture.disks[0].clone(), NodeRole::Superseded),
        (old_disk, NodeRole::Superseded),
        (MemoryFileSystem::new(8), NodeRole::Standby),
    ] {
        fixture.disks[0] = disk;
        let buyer = fixture.start_node(BUYER).await;
        wait_for_batches(&buyer, 2).await;
        assert!(buyer.execute_command(create_withdrawal(1), None).await.is_err());
        assert_eq!((buyer.role(), standby.role()), (expected, NodeRole::Active));
        fixture.cut_power(buyer);
    }
    standby.shut_down().await;
    let standby = start_standby(&mut fixture, &standby_disk, UNLIMITED_FUNDING).await;
    assert_eq!((standby.role(), standby.node_epoch()), (NodeRole::Active, NodeEpoch(3)));
}

/// Starts the buyer's node, and cuts its power after it has stored its claim and before it sends it.
async fn crash_before_claim(fixture: &mut Fixture) {
    let disk = fixture.disks[0].clone();
    // The `select!` polls this after each step of the start, so it needs no waker.
    let role_stored = poll_fn(|_| match disk.list_files().contains(&"/member/role".into()) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    });
    tokio::select! {
        biased;
        _ = fixture.start_node(BUYER) => panic!("the node started without a role file"),
        () = role_stored => {}
    }
    fixture.cut_machine_power(BUYER);
}

/// Starts the buyer's node, and cuts its power after `delay` or at the end of the start.
async fn crash_during_start(fixture: &mut Fixture, delay: Duration) {
    let has_started = tokio::time::timeout(delay, fixture.start_node(BUYER)).await.is_ok();
    let is_last_delay = delay == Duration::from_millis(MAX_CRASH_DELAY_MS);
    assert!(has_started || !is_last_delay, "MAX_CRASH_DELAY_MS does not cover the whole start");
    fixture.cut_machine_power(BUYER);
}

/// Applies the claim of `epoch` that a node of the buyer sent before its machine was lost.
async fn deliver_delayed_claim(client: &Client, epoch: NodeEpoch) -> Outcome {
    let claim = Command::ClaimEpoch { node: NodeId(7), is_promoted: false, nonce: 0 };
    let claim = sign_command(client, epoch.claim_sequence(), &claim, &CommandFields::default());
    await_bounded(client.submit_without_timeout(claim)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn replacement_that_crashed_takes_over_after_a_delayed_claim_of_its_predecessor() {
    let mut fixture = Fixture::start(7, create_parameters()).await;
    crash_before_claim(&mut fixture).await;
    let outcome = deliver_delayed_claim(&fixture.connect(&get_bic(BUYER)), NodeEpoch(1)).await;
    assert!(matches!(outcome, Outcome::Applied(_)), "{outcome:?}");
    let buyer = fixture.start_node(BUYER).await;
    assert_eq!((buyer.role(), buyer.node_epoch()), (NodeRole::Active, NodeEpoch(2)));
    buyer.execute_command(create_withdrawal(1), None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn replacement_takes_over_if_a_delayed_claim_applies_at_any_time_of_its_restart() {
    for (delay_ms, crashes_again) in
        (0..=MAX_CRASH_DELAY_MS).step_by(2).flat_map(|it| [(it, false), (it, true)])
    {
        let mut fixture = Fixture::start(8, create_parameters()).await;
        crash_before_claim(&mut fixture).await;
        let (predecessor, delay) =
            (fixture.connect(&get_bic(BUYER)), Duration::from_millis(delay_ms));
        if crashes_again {
            crash_during_start(&mut fixture, delay).await;
            deliver_delayed_claim(&predecessor, NodeEpoch(1)).await;
        }
        let (buyer, _) = tokio::join!(fixture.start_node(BUYER), async {
            sleep(delay).await;
            deliver_delayed_claim(&predecessor, NodeEpoch(1)).await
        });
        assert_eq!(buyer.role(), NodeRole::Active, "{delay:?}, crashes_again = {crashes_again}");
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_crashed_before_its_first_claim_yields_to_a_promotion_or_a_later_epoch() {
    for is_promoted in [false, true] {
        let mut fixture = Fixture::start(9, create_parameters()).await;
        crash_before_claim(&mut fixture).await;
        let disk = MemoryFileSystem::new(9);
        let (successor, expected_epoch) = if is_promoted {
            (start_standby(&mut fixture, &disk, UNLIMITED_FUNDING).await, NodeEpoch(1))
        } else {
            deliver_delayed_claim(&fixture.connect(&get_bic(BUYER)), NodeEpoch(1)).await;
            (fixture.start_buyer_on("successor", &disk).await, NodeEpoch(2))
        };
        assert_eq!(successor.promote().await.unwrap(), expected_epoch);
        assert_eq!(fixture.start_node(BUYER).await.role(), NodeRole::Superseded);
        successor.execute_command(create_withdrawal(1), None).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_node_is_superseded_after_a_crash_at_any_time_of_a_restart() {
    for delay in (0..=MAX_CRASH_DELAY_MS).map(Duration::from_millis) {
        let mut fixture = Fixture::start(10, create_parameters()).await;
        let buyer = fixture.start_node(BUYER).await;
        fixture.cut_power(buyer);
        crash_during_start(&mut fixture, delay).await;
        let successor = fixture.start_buyer_on("successor", &MemoryFileSystem::new(9)).await;
        assert_eq!(fixture.start_node(BUYER).await.role(), NodeRole::Superseded, "{delay:?}");
        successor.execute_command(create_withdrawal(1), None).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_node_lists_its_queued_trades_until_a_node_submits_them() {
    for is_promoted_again in [false, true] {
        let mut fixture = Fixture::start(4, create_parameters()).await;
        let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        let standby =
            start_standby(&mut fixture, &MemoryFileSystem::new(9), UNLIMITED_FUNDING).await;
        fixture.set_isolated(BUYER, true);
        let queued = buyer.submit_trades(create_trades(BUYER, 0..5)).await.unwrap();
        standby.promote().await.unwrap();
        submit_trades(&standby, 0..2).await;
        fixture.set_isolated(BUYER, false);
        assert!(await_bounded(queued.wait_for_acks()).await.is_err());
        wait_for_batches(&buyer, 2).await;
        assert_eq!(buyer.list_queued_trades().await.unwrap(), create_trades(BUYER, 2..5));
        fixture.cut_power(buyer);
        let buyer = fixture.start_node(BUYER).await;
        wait_for_batches(&buyer, 1).await;
        assert_eq!(buyer.list_queued_trades().await.unwrap(), create_trades(BUYER, 2..5));
        if is_promoted_again {
            buyer.promote().await.unwrap();
        } else {
            standby.submit_trades(buyer.list_queued_trades().await.unwrap()).await.unwrap();
        }
        wait_for_batches(&buyer, 3).await;
        assert_eq!(buyer.list_queued_trades().await.unwrap(), []);
        assert_buyer_books(&buyer, 50, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn daily_limit_holds_whenever_the_active_node_changes() {
    let mut fixture = Fixture::start(5, create_parameters()).await;
    let policy = FundingPolicy {
        batch_cash_limit: Some(20),
        daily_cash_limit: Some(150),
        ..UNLIMITED_FUNDING
    };
    let (buyer, seller) = fixture.start_nodes(policy.clone()).await;
    let standby = start_standby(&mut fixture, &MemoryFileSystem::new(9), policy).await;
    submit_trades(&seller, 0..20).await;
    for (index, node) in [&standby, &buyer].into_iter().cycle().take(80).enumerate() {
        node.promote().await.unwrap();
        sleep(Duration::from_millis(index as u64 * 37 % 400)).await;
    }
    wait_for_batches(&buyer, 9).await;
    assert_buyer_books(&buyer, 150, 5).await;
}

#[tokio::test(start_paused = true)]
async fn confirmed_stop_follows_a_promotion_and_an_unconfirmed_one_is_reported_and_dropped() {
    let mut fixture = Fixture::start(6, create_parameters()).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let standby = start_standby(&mut fixture, &MemoryFileSystem::new(9), UNLIMITED_FUNDING).await;
    fixture.set_isolated(BUYER, true);
    let (stop, ()) = tokio::join!(await_bounded(buyer.set_funding_enabled(false)), async {
        standby.promote().await.unwrap();
        fixture.set_isolated(BUYER, false);
    });
    assert!(matches!(stop, Err(MemberError::Superseded { .. })), "{stop:?}");
    buyer.promote().await.unwrap();
    submit_trades(&seller, 0..1).await;
    wait_for_batches(&buyer, 2).await;
    buyer.set_funding_enabled(false).await.unwrap();
    standby.promote().await.unwrap();
    submit_trades(&seller, 1..2).await;
    wait_for_batches(&standby, 3).await;
    assert_buyer_books(&standby, 10, 1).await;
}

#[tokio::test(start_paused = true)]
async fn replaced_node_never_sends_a_trade_that_was_rejected_at_the_new_node() {
    // With one of these delays, the node has read the rejection but not yet changed its role.
    for delay_ms in (0..1500).step_by(100) {
        let mut fixture = Fixture::start(6, create_parameters()).await;
        let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        let standby =
            start_standby(&mut fixture, &MemoryFileSystem::new(9), UNLIMITED_FUNDING).await;
        let operator = fixture.connect("operator");
        let create_suspension =
            |is_suspended| Command::SetSuspended { member: SELLER, is_suspended };
        operator.execute(&create_suspension(true)).await.unwrap();
        wait_for_batches(&buyer, 1).await;
        fixture.set_isolated(BUYER, true);
        buyer.submit_trades(create_trades(BUYER, 0..1)).await.unwrap();
        standby.promote().await.unwrap();
        assert!(matches!(submit_trades(&standby, 0..1).await[..], [TradeAck::Rejected(_)]));
        operator.execute(&create_suspension(false)).await.unwrap();
        wait_for_batches(&standby, 3).await;
        let next_batch = buyer.read_books(|books| BatchId(books.settled_batch().0 + 1)).await;
        fixture.set_link_delays(BUYER, Some(Duration::from_millis(100)));
        fixture.set_isolated(BUYER, false);
        await_bounded(buyer.wait_for_batch(next_batch)).await.unwrap();
        sleep(Duration::from_millis(delay_ms)).await;
        fixture.cut_power(buyer);
        fixture.set_link_delays(BUYER, None);
        let buyer = fixture.start_node(BUYER).await;
        buyer.promote().await.unwrap();
        wait_for_batches(&buyer, 3).await;
        assert_buyer_books(&buyer, 0, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_is_promoted_again_answers_the_call_whose_answer_was_lost() {
    let parameters = Parameters { funding_timeout_ms: 30_000, ..create_parameters() };
    let mut fixture = Fixture::start(7, parameters).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let standby =
        start_standby(&mut fixture, &MemoryFileSystem::new(9), FundingPolicy::default()).await;
    wait_for_batches(&buyer, 1).await;
    fixture.set_link_delays(BUYER, Some(Duration::from_millis(100)));
    let TradeAck::Accepted(trade) = submit_trades(&seller, 0..1).await[0] else { panic!() };
    let has_call = move |books: &kairn_member::Books| {
        books.list_calls().iter().any(|it| it.call.batch_id == trade.batch_id())
    };
    while !buyer.read_books(has_call).await {
        sleep(Duration::from_millis(1)).await;
    }
    fixture.set_isolated(BUYER, true);
    standby.promote().await.unwrap();
    fixture.set_isolated(BUYER, false);
    while buyer.role() != NodeRole::Superseded {
        sleep(Duration::from_millis(10)).await;
    }
    buyer.promote().await.unwrap();
    await_bounded(buyer.wait_for_batch(trade.batch_id())).await.unwrap();
    assert_eq!(buyer.read_books(|books| books.count_pending()).await, 0);
}

#[tokio::test(start_paused = true)]
async fn automatic_answer_does_not_replace_a_manual_cap_that_is_in_flight() {
    let parameters = Parameters { funding_timeout_ms: 900, ..create_parameters() };
    let mut fixture = Fixture::start(8, parameters).await;
    let buyer = fixture.start_node(BUYER).await;
    let standby = start_standby(&mut fixture, &MemoryFileSystem::new(9), UNLIMITED_FUNDING).await;
    // The seller does not answer, which keeps funding open.
    let delivery_cap = vec![AssetAmount { asset: INSTRUMENT, amount: 1 }];
    fixture.connect(&get_bic(SELLER)).execute(&Command::Authorise(delivery_cap)).await.unwrap();
    wait_for_batches(&buyer, 1).await;
    let TradeAck::Accepted(trade) = submit_trades(&buyer, 0..1).await[0] else { panic!() };
    fixture.set_link_delays(BUYER, Some(Duration::from_millis(100)));
    wait_for_open_call(&standby).await;
    let call_digest = standby.read_books(|books| books.list_calls()[0].call_digest).await;
    let (batch_id, delivery_caps) = (trade.batch_id(), Vec::new());
    let manual = BatchAuthorisation { batch_id, call_digest, cash_cap: 1, delivery_caps };
    buyer.execute_command(Command::AuthoriseBatch(manual), Some("manual")).await.unwrap();
    await_bounded(standby.wait_for_batch(batch_id)).await.unwrap();
    assert_buyer_books(&standby, 0, 1).await;
}

#[tokio::test(start_paused = true)]
async fn old_copy_of_the_directory_starts_active_after_a_failback() {
    let mut fixture = Fixture::start(9, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    let standby = start_standby(&mut fixture, &MemoryFileSystem::new(9), UNLIMITED_FUNDING).await;
    let old_disk = fixture.disks[0].clone_image();
    standby.promote().await.unwrap();
    wait_for_batches(&buyer, 2).await;
    assert_eq!(buyer.role(), NodeRole::Superseded);
    buyer.promote().await.unwrap();
    fixture.cut_power(buyer);
    fixture.disks[0] = old_disk;
    assert_eq!(fixture.start_node(BUYER).await.role(), NodeRole::Active);
}

/// Returns an image of `disk` on a machine with another id.
fn copy_to_other_machine(disk: &MemoryFileSystem) -> MemoryFileSystem {
    let copy = disk.clone_image();
    copy.create_directory("/etc".as_ref()).unwrap();
    copy.replace_file("/etc/machine-id".as_ref(), b"other").unwrap();
    copy
}

#[tokio::test(start_paused = true)]
async fn standby_on_a_copy_of_a_promoted_directory_takes_over_only_if_the_original_has_stopped() {
    let mut fixture = Fixture::start(10, create_parameters()).await;
    let (disk, _seller) = (MemoryFileSystem::new(9), fixture.start_node(SELLER).await);
    let promoted = start_standby(&mut fixture, &disk, UNLIMITED_FUNDING).await;
    promoted.promote().await.unwrap();
    let [standby_disk, restored_disk] = [(); 2].map(|()| copy_to_other_machine(&disk));
    let submit = async {
        for index in 0..100 {
            assert!(matches!(
                submit_trades(&promoted, index..index + 1).await[0],
                TradeAck::Accepted(_)
            ));
        }
    };
    let (copy, ()) =
        tokio::join!(start_standby(&mut fixture, &standby_disk, UNLIMITED_FUNDING), submit);
    wait_for_batches(&promoted, 3).await;
    assert_eq!((promoted.role(), copy.role()), (NodeRole::Active, NodeRole::Standby));
    assert_buyer_books(&promoted, 1000, 0).await;

    tokio::join!(promoted.shut_down(), copy.shut_down());
    for (disk, expected) in [(standby_disk, NodeRole::Standby), (restored_disk, NodeRole::Active)] {
        assert_eq!(start_standby(&mut fixture, &disk, UNLIMITED_FUNDING).await.role(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn standby_on_a_copy_from_release_0_5_0_does_not_take_over() {
    let mut fixture = Fixture::start(10, create_parameters()).await;
    let disk = MemoryFileSystem::new(9);
    let promoted = start_standby(&mut fixture, &disk, UNLIMITED_FUNDING).await;
    promoted.promote().await.unwrap();
    let copy_disk = copy_to_other_machine(&disk);
    copy_disk.remove_file("/member/last-run".as_ref()).unwrap();
    let copy = start_standby(&mut fixture, &copy_disk, UNLIMITED_FUNDING).await;
    assert_eq!(copy.role(), NodeRole::Standby);
}

#[tokio::test(start_paused = true)]
async fn two_identical_copies_that_start_together_take_over_only_if_the_original_has_stopped() {
    for is_original_running in [true, false] {
        let mut fixture = Fixture::start(10, create_parameters()).await;
        let disk = MemoryFileSystem::new(9);
        let promoted = start_standby(&mut fixture, &disk, UNLIMITED_FUNDING).await;
        promoted.promote().await.unwrap();
        let options = NodeOptions { is_standby: true, lease_timeout: None, ..Default::default() };
        let starts = ["first", "second"].map(|host| {
            fixture.prepare_start(
                BUYER,
                (host, &disk.clone_image()),
                options,
                UNLIMITED_FUNDING,
                None,
            )
        });
        let promoted = is_original_running.then_some(promoted);
        let copies = futures::future::try_join_all(starts).await.unwrap();
        sleep(5 * BATCH_INTERVAL).await;
        let active_count = copies.iter().filter(|copy| copy.role() == NodeRole::Active).count();
        assert_eq!(active_count, usize::from(!is_original_running));
        assert!(promoted.is_none_or(|promoted| promoted.role() == NodeRole::Active));
    }
}

#[tokio::test(start_paused = true)]
async fn conflicting_row_of_a_superseded_node_undoes_no_release_at_the_failback() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let standby = start_standby(&mut fixture, &MemoryFileSystem::new(9), UNLIMITED_FUNDING).await;
    fixture.connect("operator").execute(&Command::SetPaused { is_paused: true }).await.unwrap();
    let TradeAck::Accepted(trade) = submit_trades(&seller, 0..1).await[0] else { panic!() };
    fixture.set_isolated(BUYER, true);
    let mut conflict = create_trades(BUYER, 0..1);
    conflict[0].terms.amount += 1;
    buyer.submit_trades(conflict.clone()).await.unwrap();
    standby.promote().await.unwrap();
    for command in [create_hold(trade), create_release(trade)] {
        standby.execute_command(command, None).await.unwrap();
    }
    fixture.set_isolated(BUYER, false);
    await_bounded(buyer.promote()).await.unwrap();
    sleep(5 * BATCH_INTERVAL).await;
    let is_held = move |books: &Books| books.get_instructions(trade).own.is_held;
    assert_eq!(
        (buyer.read_books(is_held).await, buyer.get_outbox_status().trade_count),
        (false, 0)
    );

    // A new submission of the row follows the release.
    buyer.submit_trades(conflict).await.unwrap();
    sleep(5 * BATCH_INTERVAL).await;
    assert!(buyer.read_books(is_held).await);
}

#[tokio::test(start_paused = true)]
async fn failback_sends_the_rows_that_can_undo_no_release() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let standby = start_standby(&mut fixture, &MemoryFileSystem::new(9), UNLIMITED_FUNDING).await;
    fixture.connect("operator").execute(&Command::SetPaused { is_paused: true }).await.unwrap();
    let acks = submit_trades(&seller, 0..3).await;
    let [TradeAck::Accepted(disputed), TradeAck::Accepted(held), TradeAck::Accepted(matched)] =
        acks[..]
    else {
        panic!("{acks:?}")
    };
    fixture.set_isolated(BUYER, true);
    let mut rows = create_trades(BUYER, 0..3);
    rows[..2].iter_mut().for_each(|row| row.terms.amount += 1);
    buyer.submit_trades(rows).await.unwrap();
    standby.promote().await.unwrap();
    for command in [create_hold(held), create_hold(matched), create_release(matched)] {
        standby.execute_command(command, None).await.unwrap();
    }
    fixture.set_isolated(BUYER, false);
    await_bounded(buyer.promote()).await.unwrap();
    sleep(5 * BATCH_INTERVAL).await;
    let list_holds = move |books: &Books| {
        [disputed, held, matched].map(|it| books.get_instructions(it).own.is_held)
    };
    assert_eq!(buyer.read_books(list_holds).await, [true, true, false]);
}

#[tokio::test(start_paused = true)]
async fn failback_undoes_no_release_at_any_time_of_the_promotion() {
    let mut concurrent_count = 0;
    for delay_ms in (0..2200).step_by(100) {
        let mut fixture = Fixture::start(1, create_parameters()).await;
        let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        let standby =
            start_standby(&mut fixture, &MemoryFileSystem::new(9), UNLIMITED_FUNDING).await;
        fixture.connect("operator").execute(&Command::SetPaused { is_paused: true }).await.unwrap();
        let acks = submit_trades(&seller, 0..2).await;
        let [TradeAck::Accepted(trade), TradeAck::Accepted(disputed)] = acks[..] else { panic!() };
        fixture.set_isolated(BUYER, true);
        let mut conflicts = create_trades(BUYER, 0..2);
        conflicts.iter_mut().for_each(|row| row.terms.amount += 1);
        buyer.submit_trades(conflicts).await.unwrap();
        standby.promote().await.unwrap();
        standby.execute_command(create_hold(trade), None).await.unwrap();
        fixture.set_isolated(BUYER, false);
        wait_until(async || (buyer.role() == NodeRole::Superseded).then_some(())).await;
        fixture.set_link_delays(BUYER, Some(Duration::from_millis(100)));
        let (promotion, release) = tokio::join!(await_bounded(buyer.promote()), async {
            sleep(Duration::from_millis(delay_ms)).await;
            // The counterparty's release must not keep a row from holding its trade.
            let own_release = standby.execute_command(create_release(trade), None);
            let other_release = seller.execute_command(create_release(disputed), None);
            tokio::join!(own_release, other_release).0
        });
        promotion.unwrap();
        concurrent_count += usize::from(release.is_ok());
        wait_until(async || (buyer.get_outbox_status().trade_count == 0).then_some(())).await;
        sleep(5 * BATCH_INTERVAL).await;
        let list_holds =
            move |books: &Books| [trade, disputed].map(|it| books.get_instructions(it).own.is_held);
        assert_eq!(buyer.read_books(list_holds).await, [release.is_err(), true], "{delay_ms} ms");
    }
    assert!((2..20).contains(&concurrent_count), "the delays miss the claim");
}

/// Records the role of `node` at the moment of each wake-up, which another thread could read then.
struct RoleRecorder {
    node: MemberNode,
    roles: parking_lot::Mutex<Vec<NodeRole>>,
    waker: futures::task::AtomicWaker,
}

impl std::task::Wake for RoleRecorder {
    fn wake(self: std::sync::Arc<Self>) {
        self.roles.lock().push(self.node.role());
        self.waker.wake();
    }
}

#[tokio::test(start_paused = true)]
async fn request_that_fails_at_a_takeover_already_sees_the_new_role() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let standby = start_standby(&mut fixture, &MemoryFileSystem::new(9), UNLIMITED_FUNDING).await;
    let (roles, waker) = Default::default();
    let recorder = std::sync::Arc::new(RoleRecorder { node: buyer.clone(), roles, waker });
    fixture.set_isolated(BUYER, true);
    let command = Command::Revoke { asset: kairn_protocol::AssetId(0) };
    let mut request = std::pin::pin!(buyer.execute_command(command, None));
    let recorded_request = std::future::poll_fn(|context| {
        recorder.waker.register(context.waker());
        request.as_mut().poll(&mut std::task::Context::from_waker(&recorder.clone().into()))
    });
    let (result, ()) = tokio::join!(await_bounded(recorded_request), async {
        standby.promote().await.unwrap();
        fixture.set_isolated(BUYER, false);
    });
    assert!(matches!(result, Err(MemberError::Superseded { .. })), "{result:?}");
    assert_eq!(recorder.roles.lock().last(), Some(&NodeRole::Superseded));
}
