//! Wrong replicas, changed signers, and a cluster that has gone back.

use std::time::Duration;

use futures::FutureExt;
use kairn_member::{
    BooksError, MemberError, MemberNode, NodeOptions, Rollback, read_confirmed_page,
};
use kairn_member_api::types::TradeState;
use kairn_platform::{FileSystem, MemoryFileSystem};
use kairn_protocol::*;
use kairn_replica::{backup::allow_lost_majority, testing::describe_replica};
use tokio::time::sleep;

use crate::{
    fixture::*,
    process_fixture::{MemberProcess, ProcessFixture},
    proxy::{double_amounts, falsify_answers, falsify_streams},
};

#[tokio::test(start_paused = true)]
async fn books_nothing_from_a_wrong_replica_and_reads_another() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let seller = fixture.start_node(SELLER).await;
    falsify_streams(&mut fixture, BUYER, 2, double_amounts);
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    submit_trades(&seller, 0..4).await;
    wait_for_batches(&buyer, 4).await;
    assert_buyer_books(&buyer, 40, 0).await;
}

#[tokio::test(start_paused = true)]
async fn stops_if_every_replica_is_wrong() {
    let mut fixture = Fixture::start(2, create_parameters()).await;
    let seller = fixture.start_node(SELLER).await;
    falsify_streams(&mut fixture, BUYER, 3, double_amounts);
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    submit_trades(&seller, 0..4).await;
    let error = await_bounded(buyer.wait_for_failure()).await;
    assert!(
        matches!(error, MemberError::Unverifiable(BooksError::PositionsMismatch(_))),
        "{error}"
    );
    assert_buyer_books(&buyer, 0, 0).await;
}

fn omit_command(event: Event, is_omitted: fn(Command) -> bool) -> Option<Event> {
    match &event {
        Event::CommandRecorded(it) if is_omitted(it.command.decode_command().unwrap()) => None,
        _ => Some(event),
    }
}

#[tokio::test(start_paused = true)]
async fn continues_after_a_replica_omits_a_group_that_nets_to_zero() {
    let mut fixture = Fixture::start(6, create_parameters()).await;
    let _seller = fixture.start_node(SELLER).await;
    falsify_streams(&mut fixture, BUYER, 2, |event| {
        omit_command(event, |command| matches!(command, Command::SubmitRows(_)))
    });
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    let mut trades = create_trades(BUYER, 0..2);
    trades[1].terms.side = Side::Sell;
    buyer.submit_trades(trades).await.unwrap().wait_for_acks().await.unwrap();
    wait_for_batches(&buyer, 4).await;
    assert!(buyer.is_ready());
    assert_buyer_books(&buyer, 0, 0).await;
}

#[tokio::test(start_paused = true)]
async fn rebuilds_a_checkpoint_that_lacks_a_standing_cap_while_a_replica_is_down() {
    let mut fixture = Fixture::start(7, create_parameters()).await;
    let seller = fixture.start_node(SELLER).await;
    fixture.cluster.kill_replica(ReplicaId(1));
    let cap = Command::Authorise(vec![AssetAmount { asset: AssetId::CASH, amount: 100 }]);
    fixture.connect(&get_bic(BUYER)).execute(&cap).await.unwrap();
    falsify_streams(&mut fixture, BUYER, 1, |event| {
        omit_command(event, |command| matches!(command, Command::Authorise(_)))
    });
    let buyer = fixture.try_start_node(BUYER, Default::default(), None).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    submit_trades(&seller, 0..4).await;
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 40, 0).await;
}

#[tokio::test(start_paused = true)]
async fn retry_after_a_lost_disk_applies_once_although_a_replica_omits_the_first_attempt() {
    let parameters = Parameters { batch_interval_ms: 20_000, ..create_parameters() };
    let mut fixture = Fixture::start(10, parameters).await;
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    await_bounded(buyer.execute_command(create_withdrawal(7), Some("first"))).await.unwrap();
    fixture.cut_power(buyer);
    fixture.disks[0] = MemoryFileSystem::new(9);
    falsify_streams(&mut fixture, BUYER, 1, |event| {
        omit_command(event, |command| matches!(command, Command::Withdraw(_)))
    });
    let buyer = fixture.start_node(BUYER).await;
    await_bounded(buyer.execute_command(create_withdrawal(7), Some("first"))).await.unwrap();
    wait_for_batches(&buyer, 2).await;
    assert_buyer_books(&buyer, 7, 0).await;
}

#[tokio::test(start_paused = true)]
async fn old_disk_does_not_repeat_a_withdrawal_without_a_key_that_a_replica_omits() {
    let parameters = Parameters { batch_interval_ms: 20_000, ..create_parameters() };
    let mut fixture = Fixture::start(12, parameters).await;
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    fixture.set_isolated(BUYER, true);
    buyer.execute_command(create_withdrawal(7), None).now_or_never();
    sleep(BATCH_INTERVAL).await;
    let old_disk = fixture.disks[0].clone_image();
    fixture.set_isolated(BUYER, false);
    for _ in 0..limits::SEQUENCE_WINDOW + 10 {
        buyer.execute_command(Command::ReportReady, None).await.unwrap();
    }
    fixture.cut_power(buyer);
    fixture.disks[0] = old_disk;
    falsify_streams(&mut fixture, BUYER, 1, |event| {
        omit_command(event, |command| matches!(command, Command::Withdraw(_)))
    });
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 2).await;
    assert_buyer_books(&buyer, 7, 0).await;
}

#[tokio::test(start_paused = true)]
async fn restores_a_key_from_before_a_checkpoint_of_a_replacement() {
    let mut fixture = Fixture::start(11, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    await_bounded(buyer.execute_command(create_withdrawal(7), Some("first"))).await.unwrap();
    fixture.cut_power(buyer);
    fixture.disks[0] = MemoryFileSystem::new(9);
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 5).await;
    fixture.cut_power(buyer);
    let buyer = fixture.start_node(BUYER).await;
    await_bounded(buyer.execute_command(create_withdrawal(7), Some("first"))).await.unwrap();
    wait_for_batches(&buyer, 2).await;
    assert_buyer_books(&buyer, 7, 0).await;
}

#[tokio::test(start_paused = true)]
async fn leaves_a_replica_that_sends_only_heartbeats() {
    let mut fixture = Fixture::start(8, create_parameters()).await;
    falsify_streams(&mut fixture, BUYER, 2, |_| None);
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 2).await;
    assert_buyer_books(&buyer, 0, 0).await;
}

#[tokio::test(start_paused = true)]
async fn back_office_gets_no_page_from_which_one_replica_omitted_a_statement() {
    let mut fixture = Fixture::start(9, create_parameters()).await;
    wait_for_batches(&fixture.start_node(SELLER).await, 3).await;
    falsify_streams(&mut fixture, BUYER, 1, |event| {
        Some(event).filter(|event| !matches!(event, Event::Settled(_)))
    });
    fixture.cluster.config = fixture.member_network.clone();
    let client = fixture.connect(&get_bic(BUYER));
    let end_index = client.get_identity().await.unwrap().log_index;
    let (mut cursor, mut statement_count, mut error_count) = (0, 0, 0);
    while cursor < end_index && error_count < 10 {
        let Ok(page) = await_bounded(read_confirmed_page(&client, BUYER, cursor, end_index)).await
        else {
            error_count += 1;
            continue;
        };
        let events = decode_events(&page.frames).map(Result::unwrap);
        statement_count += events.filter(|(_, event)| matches!(event, Event::Settled(_))).count();
        cursor = page.through_index;
    }
    assert!(statement_count == 3 && error_count > 0, "{statement_count}, {error_count}");
}

#[tokio::test(start_paused = true)]
async fn late_member_derives_changed_signers_from_the_genesis() {
    let mut fixture = Fixture::start(3, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    let operator = fixture.connect("operator");
    for (added, removed) in [(ReplicaId(4), ReplicaId(1)), (ReplicaId(5), ReplicaId(2))] {
        fixture.cluster.add_machine(added);
        operator.execute(&Command::AddReplica(describe_replica(added))).await.unwrap();
        fixture.cluster.start_replica(added);
        wait_for_batches(&buyer, 6).await;
        operator.execute(&Command::RemoveReplica { replica: removed }).await.unwrap();
        wait_for_batches(&buyer, 4).await;
    }
    operator.execute(&Command::AdmitMembers(vec![create_admission(MemberId(2))])).await.unwrap();
    wait_for_batches(&fixture.start_node(MemberId(2)).await, 3).await;
}

fn back_up_cluster(fixture: &Fixture) -> Vec<(ReplicaId, MemoryFileSystem)> {
    fixture.cluster.machines.iter().map(|(id, machine)| (*id, machine.disk.clone_image())).collect()
}

/// Returns disks from which the cluster starts in a new history epoch.
pub fn back_up_one_replica(fixture: &mut Fixture) -> Vec<(ReplicaId, MemoryFileSystem)> {
    let mut backup = back_up_cluster(fixture);
    backup[1..].iter_mut().for_each(|(id, disk)| *disk = MemoryFileSystem::new(id.0));
    for (id, disk) in &backup {
        let environment = fixture.cluster.create_environment(disk);
        allow_lost_majority(&environment, &fixture.cluster.machines[id].config).unwrap();
    }
    backup
}

/// Returns a network whose second batch closes only after the test.
async fn start_with_one_batch() -> Fixture {
    Fixture::start(14, Parameters { batch_interval_ms: 600_000, ..create_parameters() }).await
}

async fn back_up_after_batch(
    fixture: &mut Fixture,
    node: &MemberNode,
) -> Vec<(ReplicaId, MemoryFileSystem)> {
    wait_for_batches(node, 1).await;
    sleep(BATCH_INTERVAL).await;
    back_up_one_replica(fixture)
}

pub fn restore_cluster(fixture: &mut Fixture, backup: Vec<(ReplicaId, MemoryFileSystem)>) {
    backup.into_iter().for_each(|(id, disk)| fixture.cluster.replace_disk(id, Some(disk)));
    fixture.cluster.start_all();
}

#[tokio::test(start_paused = true)]
async fn running_and_restarted_nodes_stop_when_the_cluster_is_behind_a_certificate() {
    let mut fixture = Fixture::start(4, create_parameters()).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let backup = back_up_cluster(&fixture);
    // An acknowledgement of the buyer would reveal the loss before a certificate does.
    submit_trades(&seller, 0..5).await;
    wait_for_batches(&buyer, 4).await;
    fixture.cut_power(buyer);
    restore_cluster(&mut fixture, backup);
    let result = fixture.try_start_node(BUYER, UNLIMITED_FUNDING, None).await;
    assert!(matches!(result, Err(MemberError::RolledBack(Rollback::SettledBatch { .. }))));
    assert!(matches!(await_bounded(seller.wait_for_failure()).await, MemberError::RolledBack(_)));

    // By now the restored cluster is further than the buyer's certificate, on another history.
    sleep(Duration::from_secs(40)).await;
    let error = match fixture.try_start_node(BUYER, UNLIMITED_FUNDING, None).await {
        Ok(node) => await_bounded(node.wait_for_failure()).await,
        Err(error) => error,
    };
    assert!(matches!(error, MemberError::RolledBack(Rollback::Certificate(_))), "{error}");
}

#[tokio::test(start_paused = true)]
async fn stops_when_the_cluster_has_lost_an_acknowledged_trade() {
    let mut fixture =
        Fixture::start(5, Parameters { batch_interval_ms: 20_000, ..create_parameters() }).await;
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    sleep(BATCH_INTERVAL).await;
    let backup = back_up_cluster(&fixture);
    submit_trades(&buyer, 0..5).await;
    restore_cluster(&mut fixture, backup);
    // A later command hides the gap from a check of the next sequence.
    await_bounded(buyer.execute_command(Command::ReportReady, None)).await.unwrap();
    let error = await_bounded(buyer.wait_for_failure()).await;
    assert!(matches!(error, MemberError::RolledBack(Rollback::Acknowledgement(_))), "{error}");
}

#[tokio::test(start_paused = true)]
async fn counterparty_stops_when_old_disks_have_lost_a_trade_that_it_received() {
    for is_lost in [false, true] {
        let parameters = Parameters { batch_interval_ms: 20_000, ..create_parameters() };
        let mut fixture = Fixture::start(5, parameters).await;
        let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        wait_for_batches(&buyer, 1).await;
        submit_trades(&seller, 0..1).await;
        sleep(BATCH_INTERVAL).await;
        let earlier_backup = back_up_cluster(&fixture);
        submit_trades(&seller, 1..2).await;
        sleep(BATCH_INTERVAL).await;
        assert_buyer_books(&buyer, 0, 2).await;
        let backup = if is_lost { earlier_backup } else { back_up_cluster(&fixture) };
        restore_cluster(&mut fixture, backup);
        if is_lost {
            let error = await_bounded(buyer.wait_for_failure()).await;
            let expected = Rollback::ReceivedTrade("TRADE-1".to_owned());
            assert!(matches!(&error, MemberError::RolledBack(it) if *it == expected), "{error}");
        } else {
            wait_for_batches(&buyer, 2).await;
            assert_buyer_books(&buyer, 20, 0).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn trade_that_only_a_wrong_replica_sends_does_not_stop_the_node() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let seller = fixture.start_node(SELLER).await;
    falsify_streams(&mut fixture, BUYER, 1, |mut event| {
        if let Event::CounterpartySubmitted(notice) = &mut event {
            notice.trade_id = TradeId::new(b"INVENTED").unwrap();
        }
        Some(event)
    });
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    submit_trades(&seller, 0..1).await;
    wait_for_batches(&buyer, 4).await;
    assert_buyer_books(&buyer, 10, 0).await;
    assert_eq!(buyer.context().metrics.refused_pages.get(), 1);
}

#[tokio::test(start_paused = true)]
async fn history_epoch_reveals_a_restore_that_lost_only_a_trade_of_the_counterparty() {
    let mut fixture = start_with_one_batch().await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let backup = back_up_after_batch(&mut fixture, &buyer).await;
    submit_trades(&seller, 0..1).await;
    sleep(BATCH_INTERVAL).await;
    assert_buyer_books(&buyer, 0, 1).await;
    restore_cluster(&mut fixture, backup);
    let error = await_bounded(buyer.wait_for_failure()).await;
    assert!(matches!(error, MemberError::RolledBack(Rollback::Restored { .. })), "{error}");
    fixture.cut_power(buyer);
    // The buyer's checkpoint precedes the fork, so a restart continues in the new history.
    let buyer = fixture.start_node(BUYER).await;
    sleep(Duration::from_secs(25)).await;
    assert!(buyer.is_ready());
    assert_buyer_books(&buyer, 0, 0).await;
}

#[tokio::test(start_paused = true)]
async fn node_that_was_down_during_a_restore_stops_for_a_lost_withdrawal() {
    let mut fixture = start_with_one_batch().await;
    let buyer = fixture.start_node(BUYER).await;
    let backup = back_up_after_batch(&mut fixture, &buyer).await;
    buyer.execute_command(create_withdrawal(1), Some("key")).await.unwrap();
    buyer.shut_down().await;
    fixture.cut_power(buyer);
    restore_cluster(&mut fixture, backup);
    let result = fixture.try_start_node(BUYER, UNLIMITED_FUNDING, None).await;
    assert!(matches!(result, Err(MemberError::RolledBack(Rollback::Acknowledgement(_)))));
}

#[tokio::test(start_paused = true)]
async fn later_sequence_does_not_hide_that_a_restore_lost_a_withdrawal() {
    for is_replaced in [true, false] {
        let mut fixture = start_with_one_batch().await;
        let buyer = fixture.start_node(BUYER).await;
        let backup = back_up_after_batch(&mut fixture, &buyer).await;
        buyer.execute_command(create_withdrawal(1), Some("key")).await.unwrap();
        let client = fixture.connect(&get_bic(BUYER));
        let sequence = client.get_identity().await.unwrap().next_sequence - 1;
        buyer.shut_down().await;
        restore_cluster(&mut fixture, backup);
        if is_replaced {
            fixture.start_buyer_on("new", &MemoryFileSystem::new(9)).await;
        } else {
            // A copy of the lost command was in flight during the restore.
            let fields =
                CommandFields { history_epoch: Some(HistoryEpochId(0)), ..Default::default() };
            let signed = sign_command(&client, sequence, &create_withdrawal(1), &fields);
            let outcome = await_bounded(client.submit_without_timeout(signed)).await.unwrap();
            assert_eq!(outcome, Outcome::Rejected(Rejection::WrongHistoryEpoch));
        }
        let result = fixture.try_start_node(BUYER, UNLIMITED_FUNDING, None).await;
        assert!(matches!(result, Err(MemberError::RolledBack(_))), "{is_replaced}");
    }
}

#[tokio::test(start_paused = true)]
async fn node_notices_that_a_restore_lost_a_promotion_a_rejection_or_the_result_of_a_repeat() {
    let mut unnoticed = Vec::new();
    for case in ["promotion", "rejection", "repeat"] {
        let mut fixture = start_with_one_batch().await;
        let mut buyer = fixture.start_node(BUYER).await;
        let backup = back_up_after_batch(&mut fixture, &buyer).await;
        let amount = if case == "rejection" { OPENING_BALANCE + 1 } else { 1 };
        let result = buyer.execute_command(create_withdrawal(amount), Some("key")).await;
        assert_eq!(result.is_err(), case == "rejection");
        let options = NodeOptions { is_standby: case == "promotion", ..NodeOptions::default() };
        if case != "rejection" {
            fixture.cut_power(buyer);
            let disk = MemoryFileSystem::new(9);
            let start =
                fixture.try_start_on(BUYER, ("new", &disk), options, UNLIMITED_FUNDING, None);
            buyer = start.await.unwrap();
            fixture.disks[BUYER.to_index()] = disk;
        }
        match case {
            "promotion" => _ = buyer.promote().await.unwrap(),
            "repeat" => {
                drop(buyer.execute_command(create_withdrawal(1), Some("key")).await.unwrap())
            }
            _ => {}
        }
        buyer.shut_down().await;
        restore_cluster(&mut fixture, backup);
        let result = fixture.try_start_node(BUYER, UNLIMITED_FUNDING, None).await;
        unnoticed.extend((!matches!(result, Err(MemberError::RolledBack(_)))).then_some(case));
    }
    assert!(unnoticed.is_empty(), "{unnoticed:?}");
}

#[tokio::test(start_paused = true)]
async fn node_that_crashed_just_after_an_answer_notices_that_a_restore_lost_it() {
    for is_restarted_first in [false, true] {
        let mut fixture = start_with_one_batch().await;
        let buyer = fixture.start_node(BUYER).await;
        let backup = back_up_after_batch(&mut fixture, &buyer).await;
        buyer.execute_command(create_withdrawal(1), Some("key")).await.unwrap();
        fixture.cut_power(buyer);
        if is_restarted_first {
            fixture.start_node(BUYER).await.shut_down().await;
        }
        restore_cluster(&mut fixture, backup);
        let result = fixture.try_start_node(BUYER, UNLIMITED_FUNDING, None).await;
        assert!(matches!(result, Err(MemberError::RolledBack(_))), "{is_restarted_first}");
    }
}

#[tokio::test(start_paused = true)]
async fn node_notices_that_a_restore_lost_its_match_or_its_funding_stop() {
    for is_match in [true, false] {
        let mut fixture = start_with_one_batch().await;
        let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        wait_for_batches(&buyer, 1).await;
        submit_trades(&seller, 0..1).await;
        sleep(BATCH_INTERVAL).await;
        let backup = back_up_one_replica(&mut fixture);
        match is_match {
            true => drop(submit_trades(&buyer, 0..1).await),
            false => buyer.set_funding_enabled(false).await.unwrap(),
        }
        buyer.shut_down().await;
        restore_cluster(&mut fixture, backup);
        let result = fixture.try_start_node(BUYER, UNLIMITED_FUNDING, None).await;
        assert!(matches!(result, Err(MemberError::RolledBack(_))), "{is_match}");
    }
}

#[tokio::test(start_paused = true)]
async fn rebuilt_node_restarts_if_its_last_batch_froze_between_the_fork_and_the_new_epoch() {
    let mut fixture = Fixture::start(14, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    fixture.cut_power(buyer);
    let backup = back_up_one_replica(&mut fixture);
    // Without a commit point, the epoch forks before the batch.
    backup[0].1.remove_file("/data/commit-point".as_ref()).unwrap();
    restore_cluster(&mut fixture, backup);
    fixture.disks[BUYER.to_index()] = MemoryFileSystem::new(9);
    for _ in 0..2 {
        let buyer = fixture.start_node(BUYER).await;
        sleep(Duration::from_secs(25)).await;
        assert!(buyer.is_ready());
        fixture.cut_power(buyer);
    }
}

#[tokio::test(start_paused = true)]
async fn trade_from_before_a_restore_is_not_accepted_in_the_instrument_that_got_its_id() {
    for is_restarted in [false, true] {
        let mut fixture = start_with_one_batch().await;
        let list_instrument = async |fixture: &mut Fixture, isin: &str| {
            let (issuer, isins) = (IssuerId::CENTRAL_BANK, vec![isin.to_owned()]);
            let operator = fixture.connect("operator");
            operator.execute(&Command::ListInstruments { issuer, isins }).await.unwrap();
            operator
        };
        let buyer = fixture.start_node(BUYER).await;
        let backup = back_up_after_batch(&mut fixture, &buyer).await;
        list_instrument(&mut fixture, "US88160R1014").await;
        fixture.set_isolated(BUYER, true);
        // Some of them are signed, and the others wait for room in the window.
        let mut trades = create_trades(BUYER, 0..50_000);
        trades.iter_mut().for_each(|trade| trade.terms.instrument = AssetId(INSTRUMENT.0 + 1));
        let _submission = buyer.submit_trades(trades).await.unwrap();
        sleep(BATCH_INTERVAL).await;
        restore_cluster(&mut fixture, backup);
        let operator = list_instrument(&mut fixture, "US0231351067").await;

        fixture.set_isolated(BUYER, false);
        let mut buyer = Ok(buyer);
        if is_restarted {
            fixture.cut_power(buyer.unwrap());
            buyer = fixture.try_start_node(BUYER, UNLIMITED_FUNDING, None).await;
        }
        sleep(Duration::from_secs(30)).await;
        assert_eq!(operator.get_status().await.unwrap().accepted_trade_count, 0, "{is_restarted}");
        let error = match buyer {
            Ok(node) => await_bounded(node.wait_for_failure()).await,
            Err(error) => error,
        };
        assert!(matches!(error, MemberError::RolledBack(_)), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn command_from_before_a_restore_affects_no_other_trade_and_leaves_its_key_unused() {
    let mut fixture = start_with_one_batch().await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let backup = back_up_after_batch(&mut fixture, &buyer).await;
    let TradeAck::Accepted(trade) = submit_trades(&seller, 0..1).await[0] else { panic!() };
    let (command, key) = (create_instruction(trade, TradeInstruction::Cancel), Some("key"));
    let client = fixture.connect(&get_bic(BUYER));
    let start_index = client.get_identity().await.unwrap().log_index;
    buyer.execute_command(command.clone(), None).await.unwrap();
    buyer.execute_command(create_withdrawal(1), key).await.unwrap();
    buyer.execute_command(create_withdrawal(1), None).await.unwrap();
    submit_trades(&buyer, 2..3).await;
    // The node stops once it learns of the restore, but these bytes can reach the ledger first.
    let (mut stream, mut stale_commands) =
        (client.subscribe(BUYER.into(), start_index), Vec::new());
    while stale_commands.len() < 4 {
        for event in decode_events(&await_bounded(stream.next_page()).await.unwrap().frames) {
            if let (_, Event::CommandRecorded(recorded)) = event.unwrap() {
                stale_commands.push(recorded.command);
            }
        }
    }
    fixture.cut_power(buyer);
    fixture.cut_power(seller);
    restore_cluster(&mut fixture, backup);
    fixture.disks[SELLER.to_index()] = MemoryFileSystem::new(9);
    let seller = fixture.start_node(SELLER).await;
    assert_eq!(submit_trades(&seller, 1..2).await, [TradeAck::Accepted(trade)]);
    for signed in stale_commands {
        let outcome = await_bounded(client.submit_without_timeout(signed)).await.unwrap();
        assert_eq!(outcome, Outcome::Rejected(Rejection::WrongHistoryEpoch));
    }
    fixture.disks[BUYER.to_index()] = MemoryFileSystem::new(10);
    let buyer = fixture.start_node(BUYER).await;
    // Without a match, the seller could cancel the trade alone.
    assert_eq!(submit_trades(&buyer, 1..2).await, [TradeAck::Duplicate(trade)]);
    let receipt = seller.execute_command(command.clone(), None).await.unwrap();
    assert_eq!(receipt, Receipt::InstructionOutcomes(vec![InstructionOutcome::Applied(trade)]));

    let receipt = buyer.execute_command(command, key).await.unwrap();
    assert_eq!(receipt, Receipt::InstructionOutcomes(vec![InstructionOutcome::Cancelled(trade)]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trade_that_the_books_hold_as_pending_stays_pending_when_a_replica_answers_settled() {
    let fixture = ProcessFixture::start_today().await;
    let config = falsify_answers(&fixture, SELLER, |answer| {
        if let Answer::Trade(Some(trade)) = answer {
            trade.status = TradeStatus::Settled(trade.number.batch_id());
        }
    });
    let seller = MemberProcess::start(config.await).await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let unpayable = fixture.create_trade("unpayable", OPENING_BALANCE + 1);
    buyer.api.submit_trades(&[unpayable]).await.unwrap();
    let trade = seller.api.get_trade("unpayable", None).await.unwrap();
    assert_eq!((trade.status, trade.final_batch), (TradeState::Pending, None));
}
