//! Opens what release 0.6.0 stored under rules 5, and 0.7.0 under rules 6.
//! `scripts/create-release-fixture` describes each trade.

use std::fs;

use serde_json::{Value, json};

use crate::fixture::*;

/// The member whose agreement with the seller is matched.
const MATCHER: &str = "MTCHGB2L";
const MEMBERS: [&str; 3] = [BUYER, SELLER, MATCHER];
/// The buyer's trades that a quota keeps in its outbox, in their order.
const BUYER_QUEUED_IDS: [&str; 4] = ["QUEUED-HELD-1", "QUEUED-HELD-2", "QUEUED-1", "QUEUED-2"];
/// Only the fixture of 0.7.0 has these two members. They trade only with each other.
const LENDER: &str = "LENDCHZZ";
const BORROWER: &str = "BORRITMM";
const BOND: &str = "DE0007164600";
const RETIRED_ISIN: &str = "FR0000120271";

/// The trades of a fixture's backup, as the audit counts them: a split trade is cancelled, and both are settled.
struct BackupCounts {
    accepted: u64,
    settled: u64,
    cancelled: u64,
}

const COUNTS_OF_0_6_0: BackupCounts = BackupCounts { accepted: 111, settled: 102, cancelled: 1 };
const COUNTS_OF_0_7_0: BackupCounts = BackupCounts { accepted: 219, settled: 108, cancelled: 3 };

fn read_json(workspace: &Workspace, name: &str) -> Value {
    serde_json::from_str(&workspace.read_file(name)).unwrap()
}

/// Asserts that `actual` equals `recorded`, except that its objects may have further fields.
#[track_caller]
fn assert_includes(actual: &Value, recorded: &Value, path: &str) {
    match (actual, recorded) {
        (Value::Object(_), Value::Object(fields)) => {
            for (name, field) in fields {
                assert_includes(&actual[name], field, &format!("{path}.{name}"));
            }
        }
        (Value::Array(items), Value::Array(recorded_items)) => {
            assert_eq!(items.len(), recorded_items.len(), "{path}: {actual}");
            assert_starts_with(actual, recorded, path);
        }
        _ => assert_eq!(actual, recorded, "{path}"),
    }
}

#[track_caller]
fn assert_starts_with(actual: &Value, recorded: &Value, path: &str) {
    for (index, item) in recorded.as_array().unwrap().iter().enumerate() {
        assert_includes(&actual[index], item, &format!("{path}[{index}]"));
    }
}

/// Starts the replica, and checks its state and history against the backup's summary.
fn start_and_audit_replica(
    workspace: &mut Workspace,
    counts: &BackupCounts,
    later_trade_count: u64,
) {
    let summary = read_json(workspace, "summary.json");
    workspace.start_replica(1);
    workspace.wait_for_replicas(1);
    let status = &workspace.wait_until("status", |_| true)["replicas"][0]["status"];
    let snapshot_index = status["snapshot_index"].as_u64().unwrap();
    assert!((1..summary["last_index"].as_u64().unwrap()).contains(&snapshot_index), "{status}");
    assert_eq!(status["settled_digest"], summary["settled_digest"]);
    assert_eq!(status["accepted_trade_count"], counts.accepted + later_trade_count);
    let audit = workspace.get_json("audit");
    assert_eq!([&audit["settled"], &audit["cancelled"]], [counts.settled, counts.cancelled]);
    assert_eq!(audit["settlement_digest"], summary["settled_digest"]);
}

/// Activates the newest rules, which needs a few batches, while the member nodes wait. It then stops the batches.
fn activate_rules(workspace: &mut Workspace) {
    MEMBERS.iter().for_each(|bic| workspace.start_waiting_member(bic));
    workspace.start_batches();
    let activation = format!("operator activate-rules {}", kairn_protocol::RULES_VERSION);
    workspace.wait_until(&activation, |it| it["is_active"] == true);
    workspace.get_text("operator schedule --first-close 2100-01-01T00:00:00Z");
    for bic in MEMBERS {
        workspace.wait_until(&format!("funding --as {bic}"), |it| it["node"]["is_ready"] == true);
    }
}

/// Compares the member's pending trades, events and statement with the recorded answers. Batches before an
/// activation have added to them, and had no member's answer.
fn check_recorded_answers(workspace: &Workspace, bic: &str) {
    let read_answer = |query: &str| read_json(workspace, &format!("answers/{bic}-{query}.json"));
    for (query, list) in [("pending", "trades"), ("events", "events")] {
        let recorded = &mut read_answer(query)[list];
        for trade in recorded.as_array_mut().unwrap().iter_mut().filter(|_| query == "pending") {
            trade.as_object_mut().unwrap().retain(|name, _| !name.ends_with("_reason"));
        }
        assert!(!recorded.as_array().unwrap().is_empty());
        let text = workspace.get_text(&format!("{query} --as {bic} --json"));
        let pages = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let items = pages.flat_map(|page| page[list].as_array().unwrap().clone());
        assert_starts_with(&items.collect(), recorded, &format!("{bic} {query}"));
    }

    let statement = workspace.get_json(&format!("statement {} --as {bic}", workspace.trade_date));
    for list in ["movements", "trades", "proof_batches"] {
        assert_starts_with(
            &statement[list],
            &read_answer("statement")[list],
            &format!("{bic} {list}"),
        );
    }
    workspace.write_file("statement.json", &statement.to_string());
    workspace.get_text("verify statement.json");
    workspace.get_text(&format!("verify answers/{bic}-statement.json"));
}

fn list_queued_ids(workspace: &Workspace, bic: &str) -> Vec<String> {
    let text = workspace.get_text(&format!("queued --as {bic}"));
    text.lines().skip(1).map(|row| row.split(',').next().unwrap().to_owned()).collect()
}

/// Submits the matcher's purchases of one unit for 10, and returns the report.
fn submit_matcher_purchases(workspace: &Workspace, submitter: &str, trade_ids: &[&str]) -> Value {
    let format_row = |id| format!("{id},{MATCHER},{SELLER},{ISIN},1,10,{}\n", workspace.trade_date);
    let rows: String = trade_ids.iter().map(format_row).collect();
    workspace.write_file("matcher.csv", &format!("{TRADES_HEADER}\n{rows}"));
    workspace.get_json(&format!("submit matcher.csv --as {submitter}"))
}

/// Repeats the stored deposits, withdrawals and trades. None may apply again.
fn repeat_stored_requests(workspace: &Workspace) {
    workspace.get_text(&format!("deposit {BUYER} EUR 10000 --reference CASH-1"));
    for (amount, key) in [(100, "snapshot-withdrawal"), (200, "tail-withdrawal")] {
        workspace.get_text(&format!("withdraw EUR {amount} --idempotency-key {key} --as {BUYER}"));
        let other_request = format!("withdraw EUR 1 --idempotency-key {key} --as {BUYER}");
        workspace.expect_error(&other_request, 1, "idempotency key");
    }
    for (amount, key) in [(40, "snapshot-cap"), (2, "tail-cap")] {
        workspace
            .get_text(&format!("authorise EUR {amount} --idempotency-key {key} --as {SELLER}"));
    }
    let settled_ids = (1..=100).map(|number| format!("SETTLED-{number}"));
    let trade_ids = Vec::from_iter(settled_ids.chain(["HELD", "CANCELLED"].map(String::from)));
    assert_eq!(workspace.submit_purchases(&trade_ids)["duplicate"], 102);
    let report = submit_matcher_purchases(workspace, MATCHER, &["TAIL-SETTLED", "TAIL-PENDING"]);
    assert_eq!(report["duplicate"], 2);
}

/// Waits until the member's pending trades are `expected`, each as its id and its reason.
#[track_caller]
fn wait_for_pending_trades(workspace: &Workspace, bic: &str, expected: &[(&str, &str)]) {
    workspace.wait_until(&format!("pending --as {bic}"), |page| {
        let trades = page["trades"].as_array().unwrap().iter();
        let reasons = trades.map(|it| json!([it["trade"]["trade_id"], it["wait_reason"]]));
        Value::from_iter(reasons) == json!(expected)
    });
}

/// Expects every queued trade to be accepted. Checks that only the blocked trades wait, and then
/// removes each cause and checks the final balances.
fn settle_all_trades(workspace: &Workspace) {
    workspace.start_batches();
    let buyer_trades = [
        ("HELD", "own_hold"),
        ("CONFLICT", "counterparty_hold"),
        ("CANCEL-REQUESTED", "counterparty_hold"),
        ("LACKS-CASH-1", "own_cash"),
        ("LACKS-CASH-2", "own_cash"),
        ("LACKS-CASH-3", "own_cash"),
        ("LACKS-UNITS", "counterparty_securities"),
        ("QUEUED-HELD-1", "own_hold"),
        ("QUEUED-HELD-2", "own_hold"),
    ];
    wait_for_pending_trades(workspace, BUYER, &buyer_trades);
    let unmatched_ids = ["UNMATCHED", "QUEUED-UNMATCHED"];
    wait_for_pending_trades(workspace, MATCHER, &unmatched_ids.map(|id| (id, "own_unmatched")));
    workspace.wait_for_holding(BUYER, ISIN, "balance", "102");

    assert_eq!(submit_matcher_purchases(workspace, MATCHER, &unmatched_ids)["duplicate"], 2);
    for trade_id in ["HELD", "QUEUED-HELD-1", "QUEUED-HELD-2"] {
        workspace.get_text(&format!("release {trade_id} --as {BUYER}"));
    }
    workspace.get_text(&format!("hold HELD --idempotency-key snapshot-hold --as {BUYER}"));
    workspace.get_text(&format!("release CONFLICT --as {SELLER}"));
    workspace.get_text(&format!("cancel CANCEL-REQUESTED --as {BUYER}"));
    workspace.get_text(&format!("deposit {BUYER} EUR 60000 --reference CASH-3"));
    workspace.get_text(&format!("deposit {SELLER} {ISIN} 1000 --reference UNITS-2"));
    let balances = [(BUYER, "8630", "1109"), (SELLER, "61120", "86"), (MATCHER, "450", "5")];
    for (bic, cash, units) in balances {
        wait_for_pending_trades(workspace, bic, &[]);
        workspace.wait_for_holding(bic, "EUR", "balance", cash);
        workspace.wait_for_holding(bic, ISIN, "balance", units);
    }
}

/// Ends each pending trade of [`LENDER`] and [`BORROWER`], and checks their final balances.
fn settle_trades_with_optional_terms(workspace: &Workspace) {
    assert_eq!(workspace.get_json(&format!("submit parked.csv --as {LENDER}"))["duplicate"], 100);
    let lender_trades = [
        ("DATED", "not_due"),
        ("REPO-OPEN", "own_hold"),
        ("REPO-CLOSE", "awaits_predecessor"),
        ("PARTIAL·2", "own_securities"),
    ];
    wait_for_pending_trades(workspace, LENDER, &lender_trades);
    workspace.expect_error(&format!("deposit {LENDER} {RETIRED_ISIN} 1"), 1, "retired");
    workspace.get_text(&format!("release REPO-OPEN --as {LENDER}"));
    workspace.get_text(&format!("deposit {LENDER} {BOND} 1200 --reference BONDS-2"));
    for bic in [LENDER, BORROWER] {
        workspace.get_text(&format!("cancel DATED --as {bic}"));
    }
    for (bic, cash, units) in [(LENDER, "4001", "95"), (BORROWER, "999", "2105")] {
        wait_for_pending_trades(workspace, bic, &[]);
        workspace.wait_for_holding(bic, "EUR", "balance", cash);
        workspace.wait_for_holding(bic, BOND, "balance", units);
    }
}

#[track_caller]
fn check_final_audit(workspace: &Workspace, settled_count: u64, cancelled_count: u64) {
    let audit = workspace.wait_until("audit", |audit| audit["pending"] == 0);
    assert_eq!([&audit["settled"], &audit["cancelled"]], [settled_count, cancelled_count]);
}

#[test]
fn data_directories_of_0_6_0_open_whole() {
    let mut workspace = Workspace::unpack_fixture("release-0.6.0");
    start_and_audit_replica(&mut workspace, &COUNTS_OF_0_6_0, 1);
    activate_rules(&mut workspace);
    check_and_settle_data_directories(&workspace, &COUNTS_OF_0_6_0);
    check_final_audit(&workspace, 117, 2);
}

#[test]
fn data_directories_of_0_7_0_open_whole() {
    let mut workspace = Workspace::unpack_fixture("release-0.7.0");
    start_and_audit_replica(&mut workspace, &COUNTS_OF_0_7_0, 1);
    MEMBERS.iter().chain(&[LENDER, BORROWER]).for_each(|bic| workspace.start_member(bic));
    [LENDER, BORROWER].iter().for_each(|bic| check_recorded_answers(&workspace, bic));
    let holders = workspace.get_json(&format!("holders {BOND} --batch 1 --as depository"));
    assert_includes(&holders, &read_json(&workspace, "answers/holders.json"), "holders");
    // The repeat must pay nothing.
    workspace
        .get_text(&format!("distribute {BOND} --event COUPON --batch 1 --rate 1 --as {LENDER}"));
    check_and_settle_data_directories(&workspace, &COUNTS_OF_0_7_0);
    settle_trades_with_optional_terms(&workspace);
    check_final_audit(&workspace, 227, 5);
}

/// Expects the nodes of [`MEMBERS`] to run on the fixture's directories.
fn check_and_settle_data_directories(workspace: &Workspace, counts: &BackupCounts) {
    MEMBERS.iter().for_each(|bic| check_recorded_answers(workspace, bic));
    assert_eq!(list_queued_ids(workspace, BUYER), BUYER_QUEUED_IDS);
    workspace.get_text("operator parameters --max-pending-trades 1000");
    for bic in MEMBERS {
        wait_for_condition("trades stay queued", || list_queued_ids(workspace, bic).is_empty());
    }
    // The ledger already had IN-FLIGHT, which was also in the matcher's outbox.
    workspace.wait_until("status", |it| {
        it["replicas"][0]["status"]["accepted_trade_count"] == counts.accepted + 6
    });

    repeat_stored_requests(workspace);
    for bic in MEMBERS {
        for query in ["balances", "agreements"] {
            let mut recorded = read_json(workspace, &format!("answers/{bic}-{query}.json"));
            recorded.as_object_mut().and_then(|fields| fields.remove("settled_batch"));
            assert_includes(&workspace.get_json(&format!("{query} --as {bic}")), &recorded, query);
        }
    }
    let funding = workspace.wait_until(&format!("funding --as {SELLER}"), |_| true);
    assert_eq!(funding["node"]["is_funding_enabled"], false);
    workspace.get_text(&format!("funding resume --as {SELLER}"));
    settle_all_trades(workspace);
    workspace.wait_for_holding(SELLER, "EUR", "standing_cap", "42");
}

fn restore_replica(workspace: &Workspace, backup: &str) {
    fs::remove_dir_all(workspace.get_path("network/replicas/1/data")).unwrap();
    let config = "network/replicas/1/replica.toml";
    workspace.get_text(&format!("restore {backup} --config {config} --allow-lost-majority"));
}

/// Follows the runbook "A ledger with earlier rules".
#[test]
fn a_backup_of_0_6_0_restores_with_its_log_suffix() {
    let mut workspace = Workspace::unpack_fixture("release-0.6.0");
    workspace.get_text("backup backup --verify-only");
    restore_replica(&workspace, "backup");
    start_and_audit_replica(&mut workspace, &COUNTS_OF_0_6_0, 0);
    for bic in MEMBERS {
        workspace.get_text(&format!("operator suspend {bic}"));
        fs::remove_dir_all(workspace.get_path(&format!("network/members/{bic}/data"))).unwrap();
    }
    workspace.start_batches();
    workspace.get_text("operator resume");
    workspace.wait_until("operator activate-rules 6", |it| it["is_active"] == true);
    workspace.get_text("backup second-backup");
    workspace.kill_node("replicas/1");
    restore_replica(&workspace, "second-backup");
    workspace.start_replica(1);
    workspace.wait_for_replicas(1);
    for bic in MEMBERS {
        workspace.get_text(&format!("operator reinstate {bic} --force"));
        workspace.start_member(bic);
    }
    recover_and_settle(&workspace);
    check_final_audit(&workspace, 117, 2);
}

#[test]
fn a_backup_of_0_7_0_restores_with_its_log_suffix() {
    let mut workspace = Workspace::unpack_fixture("release-0.7.0");
    workspace.get_text("backup backup --verify-only");
    restore_replica(&workspace, "backup");
    start_and_audit_replica(&mut workspace, &COUNTS_OF_0_7_0, 0);
    for bic in MEMBERS.iter().chain(&[LENDER, BORROWER]) {
        fs::remove_dir_all(workspace.get_path(&format!("network/members/{bic}/data"))).unwrap();
        workspace.start_member(bic);
    }
    for bic in [LENDER, BORROWER] {
        check_recorded_answers(&workspace, bic);
        workspace.get_text(&format!("funding resume --as {bic}"));
    }
    recover_and_settle(&workspace);
    settle_trades_with_optional_terms(&workspace);
    check_final_audit(&workspace, 227, 5);
}

/// Follows the runbook "After a loss of data", once the nodes of [`MEMBERS`] have rebuilt their books.
fn recover_and_settle(workspace: &Workspace) {
    workspace.expect_error(&format!("withdraw EUR 1 --as {BUYER}"), 1, "withdrawals are blocked");
    workspace.get_text("operator allow-withdrawals");
    MEMBERS.iter().for_each(|bic| check_recorded_answers(workspace, bic));
    repeat_stored_requests(workspace);
    workspace.wait_for_holding(BUYER, "EUR", "balance", "8700");
    workspace.wait_for_holding(SELLER, "EUR", "standing_cap", "0");

    // In the pause, both parties submit each lost trade.
    workspace.get_text("operator parameters --max-pending-trades 1000");
    assert_eq!(workspace.submit_purchases(&BUYER_QUEUED_IDS)["accepted"], 4);
    assert_eq!(workspace.get_json(&format!("submit purchases.csv --as {SELLER}"))["duplicate"], 4);
    let report = submit_matcher_purchases(workspace, SELLER, &["IN-FLIGHT", "QUEUED-UNMATCHED"]);
    assert_eq!(report["accepted"], 2);
    assert_eq!(submit_matcher_purchases(workspace, MATCHER, &["IN-FLIGHT"])["duplicate"], 1);
    for bic in MEMBERS {
        workspace.get_text(&format!("funding resume --as {bic}"));
    }
    workspace.get_text("operator resume");
    settle_all_trades(workspace);
}
