//! The snapshots' files of waiting trades, and rebuilds across the activation of rules 6.

use std::{collections::BTreeSet, path::PathBuf};

use kairn_platform::FileSystem;
use kairn_protocol::*;

use crate::fixture::*;

const TRADE_COUNT: u64 = 1500;
/// The buyer cannot pay for one of these.
const LARGE_PURCHASE: TradeTerms = TradeTerms { amount: 2 * OPENING_BALANCE, ..PURCHASE };
const UNMATCHED_PURCHASE: TradeTerms = TradeTerms { counterparty: MemberId(2), ..PURCHASE };

fn list_trade_ids(prefix: &str) -> Vec<String> {
    (0..TRADE_COUNT).map(|index| format!("{prefix}-{index}")).collect()
}

fn list_page_files(fixture: &mut Fixture, replica: ReplicaId) -> BTreeSet<PathBuf> {
    let disk = &fixture.cluster.get_machine(replica).disk;
    let has_pages =
        |path: &PathBuf| disk.read_file(path).unwrap().unwrap().starts_with(b"KAIRNPAG");
    disk.list_files().into_iter().filter(has_pages).collect()
}

async fn wait_for_snapshots(fixture: &mut Fixture, replica: ReplicaId, count: usize) {
    for _ in 0..count {
        let applied_index =
            fixture.wait_for_status(replica, |it| it.is_serving).await.applied_index;
        fixture.wait_for_status(replica, |it| it.snapshot_index > applied_index).await;
    }
}

/// Returns a network with trades that lack cash and trades that lack a match, and one of its followers.
async fn start_with_waiting_trades() -> (Fixture, ReplicaId) {
    let mut fixture = Fixture::start().await;
    let agreement = Command::SetDefaultAgreement(AgreementLimit::Unlimited);
    fixture.members[2].execute(&agreement).await.unwrap();
    for (prefix, terms) in [("LARGE", LARGE_PURCHASE), ("UNMATCHED", UNMATCHED_PURCHASE)] {
        let rows = build_rows(get_trade_date(), terms, &list_trade_ids(prefix));
        fixture.members[0].execute(&rows).await.unwrap();
    }
    let replica = fixture.find_follower().await;
    wait_for_snapshots(&mut fixture, replica, 3).await;
    (fixture, replica)
}

/// Funds the large purchases. `replica` would stop if its result differed from the others'.
async fn check_large_purchases_settle(fixture: &mut Fixture, replica: ReplicaId, other_count: u64) {
    let (member, asset, amount) = (MemberId(0), AssetId::CASH, TRADE_COUNT * LARGE_PURCHASE.amount);
    let central_bank = create_client(&mut fixture.cluster, "central-bank");
    central_bank.execute(&Command::Deposit(vec![Deposit { member, asset, amount }])).await.unwrap();
    let authorisation = Command::Authorise(vec![AssetAmount { asset, amount }]);
    fixture.members[0].execute(&authorisation).await.unwrap();
    let last_frozen = fixture.operator.get_status().await.unwrap().pipeline.last_frozen;
    fixture.wait_for_batch(replica, BatchId(last_frozen.0 + 3)).await;
    let account = fixture.auditor.with_replica(replica).get_account(member).await.unwrap();
    let balances = Vec::from_iter(account.holdings.iter().map(|holding| holding.balance));
    let expected_units = OPENING_BALANCE + TRADE_COUNT + other_count;
    assert_eq!(balances, [OPENING_BALANCE - other_count * PRICE, expected_units]);
}

async fn check_all_trades_settle(fixture: &mut Fixture, replica: ReplicaId) {
    let terms = UNMATCHED_PURCHASE.to_trade(MemberId(0), TradeNumber(0)).to_terms(MemberId(2));
    let matches = build_rows(get_trade_date(), terms, &list_trade_ids("UNMATCHED"));
    fixture.members[2].execute(&matches).await.unwrap();
    check_large_purchases_settle(fixture, replica, TRADE_COUNT).await;
}

#[tokio::test(start_paused = true)]
async fn unchanged_waiting_trades_are_written_once_and_survive_a_restart_and_a_rebuild() {
    let (mut fixture, replica) = start_with_waiting_trades().await;
    let files = list_page_files(&mut fixture, replica);
    assert!(!files.is_empty());
    fixture.cluster.kill_replica(replica);
    fixture.cluster.start_replica(replica);
    wait_for_snapshots(&mut fixture, replica, 2).await;
    assert_eq!(list_page_files(&mut fixture, replica), files);

    fixture.cluster.replace_disk(replica, None);
    fixture.cluster.start_replica(replica);
    wait_for_snapshots(&mut fixture, replica, 1).await;
    check_all_trades_settle(&mut fixture, replica).await;
    // A replaced snapshot stays for 15 s.
    wait_for_snapshots(&mut fixture, replica, 8).await;
    assert_eq!(list_page_files(&mut fixture, replica), BTreeSet::new());
}

#[tokio::test(start_paused = true)]
async fn damaged_file_of_waiting_trades_is_repaired_at_a_restart_or_by_the_scrub() {
    for is_restarted in [true, false] {
        let (mut fixture, replica) = start_with_waiting_trades().await;
        let disk = fixture.cluster.get_machine(replica).disk.clone();
        for path in list_page_files(&mut fixture, replica) {
            disk.flip_bit(&path, 8 * 500).unwrap();
        }
        if is_restarted {
            fixture.cluster.kill_replica(replica);
            fixture.cluster.start_replica(replica);
        }
        // These snapshots take longer than a pass of the scrub.
        wait_for_snapshots(&mut fixture, replica, if is_restarted { 1 } else { 20 }).await;
        fixture.cluster.kill_replica(replica);
        fixture.cluster.start_replica(replica);
        sleep_ms(100).await;
        let is_quarantined = |path: &PathBuf| path.to_string_lossy().contains("quarantine");
        let disk = fixture.cluster.get_machine(replica).disk.clone();
        assert!(is_restarted || !disk.list_files().iter().any(is_quarantined));
        check_all_trades_settle(&mut fixture, replica).await;
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_miss_the_activation_catch_up_from_the_log_or_from_a_snapshot() {
    let mut fixture = Fixture::start_with_rules(5).await;
    let trade_ids = list_trade_ids("LARGE");
    let rows = trade_ids.iter().map(|id| (id.as_bytes(), LARGE_PURCHASE));
    let group = Command::SubmitTrades(TradeGroup::pack(get_trade_date(), rows));
    fixture.members[0].execute(&group).await.unwrap();
    let leader = fixture.find_leader().await;
    let [restarted, stopped] = [0, 1].map(|offset| ReplicaId((leader.0 + offset) % 5 + 1));
    wait_for_snapshots(&mut fixture, stopped, 2).await;
    let read_owner_version = |fixture: &mut Fixture, replica| {
        let disk = &fixture.cluster.get_machine(replica).disk;
        disk.read_file("/data/owner".as_ref()).unwrap().unwrap()[8]
    };

    let last_frozen = fixture.operator.get_status().await.unwrap().pipeline.last_frozen;
    let (version, first_batch) = (RULES_VERSION, BatchId(last_frozen.0 + 3));
    fixture.operator.execute(&Command::ActivateRules { version, first_batch }).await.unwrap();
    fixture.wait_for_batch(stopped, last_frozen.next()).await;
    fixture.cluster.kill_replica(stopped);
    assert_eq!(
        read_owner_version(&mut fixture, stopped),
        2,
        "the activation can still be cancelled"
    );
    fixture.wait_for_batch(restarted, first_batch).await;
    fixture.cluster.kill_replica(restarted);
    fixture.cluster.start_replica(restarted);
    wait_for_snapshots(&mut fixture, restarted, 3).await;
    fixture.cluster.start_replica(stopped);
    wait_for_snapshots(&mut fixture, stopped, 1).await;

    fixture.members =
        ["AAAADEFF", "BBBBDEFF"].map(|bic| create_client(&mut fixture.cluster, bic)).to_vec();
    for member in &fixture.members {
        member.execute(&Command::ReportRules { version }).await.unwrap();
    }
    check_large_purchases_settle(&mut fixture, stopped, 0).await;
    for batch_id in (1..=first_batch.0 + 10).map(BatchId) {
        let read_history =
            async |id| fixture.auditor.with_replica(id).read_history(batch_id).await.unwrap();
        assert!(read_history(stopped).await == read_history(restarted).await, "batch {batch_id}");
    }
    assert_eq!([restarted, stopped].map(|id| read_owner_version(&mut fixture, id)), [3, 3]);
}
