//! The data of releases before 0.6.0. `format-1` has rules 1, and `format-2` has rules 4.
//!
//! In each, the buyer has withdrawn 100 of 10,000 and bought 100 units for 10 each. Its purchases `HELD` and
//! `TAIL` are pending, and the seller has a standing cap of 40 and has stopped funding.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use kairn_protocol::RULES_VERSION;
use serde_json::Value;

use crate::fixture::*;

const RESTORE: &str =
    "restore backup --config network/replicas/1/replica.toml --allow-lost-majority";

/// Returns the contents of each file below `directory`, and `None` for each directory.
fn read_tree(directory: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let mut files = BTreeMap::from([(directory.to_owned(), None)]);
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        match path.is_dir() {
            true => files.extend(read_tree(&path)),
            false => drop(files.insert(path.clone(), Some(fs::read(path).unwrap()))),
        }
    }
    files
}

#[test]
fn a_data_directory_that_needs_release_0_6_0_is_refused_and_unchanged() {
    for (name, members) in [("format-1", &[BUYER, SELLER][..]), ("format-2", &[])] {
        let workspace = Workspace::unpack_fixture(name);
        let files = read_tree(&workspace.get_path("network"));
        let replica = "replica --config network/replicas/1/replica.toml".to_owned();
        let members =
            members.iter().map(|bic| format!("member --config network/members/{bic}/member.toml"));
        for command in members.chain([replica]) {
            workspace.expect_error(&command, 1, "is unchanged. Run release 0.6.0 on it");
        }
        assert!(read_tree(&workspace.get_path("network")) == files, "{name} has changed");
    }
}

/// Release 0.6.0 has stopped after it replaced the checkpoint, and before it converted the funding stop.
#[test]
fn a_partly_converted_member_directory_is_refused_and_unchanged() {
    let [original, workspace] = ["format-1", "format-1-upgraded"].map(Workspace::unpack_fixture);
    let switch_path = format!("network/members/{SELLER}/data/funding-switch");
    fs::copy(original.get_path(&switch_path), workspace.get_path(&switch_path)).unwrap();
    let files = read_tree(&workspace.get_path("network"));
    let command = format!("member --config network/members/{SELLER}/member.toml");
    workspace.expect_error(&command, 1, "is unchanged. Run release 0.6.0 on it");
    assert!(read_tree(&workspace.get_path("network")) == files, "the directory has changed");
}

/// Checks each kind of stored file through what only it holds, and settles the pending trades.
/// Both member nodes must be ready.
fn check_members(workspace: &mut Workspace, format_version: u32) {
    let statement = workspace.get_json(&format!("statement {} --as {BUYER}", workspace.trade_date));
    workspace.write_file("new-statement.json", &statement.to_string());
    workspace.get_text("verify new-statement.json");
    workspace.get_text("verify statement.json");
    workspace.get_text(&format!("withdraw EUR 100 --idempotency-key stored --as {BUYER}"));
    let other_request = format!("withdraw EUR 1 --idempotency-key stored --as {BUYER}");
    workspace.expect_error(&other_request, 1, "idempotency key");
    workspace.wait_for_holding(BUYER, "EUR", "balance", "8900");
    workspace.wait_for_holding(SELLER, "EUR", "standing_cap", "40");
    let funding = workspace.wait_until(&format!("funding --as {SELLER}"), |_| true);
    assert_eq!(funding["node"]["is_funding_enabled"], false);

    if format_version == 1 {
        let row = format!("NEW,{BUYER},{SELLER},{ISIN},1,10,{}", workspace.trade_date);
        workspace.write_file("new.csv", &format!("{TRADES_HEADER}\n{row}\n"));
        workspace.expect_error(&format!("submit new.csv --as {BUYER}"), 1, "skips_padded_id_check");
        let (node, config) =
            (format!("members/{BUYER}"), format!("network/members/{BUYER}/member.toml"));
        workspace.kill_node(&node);
        let text = format!("skips_padded_id_check = true\n{}", workspace.read_file(&config));
        workspace.write_file(&config, &text);
        workspace.start_member(BUYER);
    }
    let settled_ids = (1..=100).map(|number| format!("SETTLED-{number}"));
    let trade_ids: Vec<_> = settled_ids.chain(["HELD", "TAIL", "NEW"].map(String::from)).collect();
    let report = workspace.submit_purchases(&trade_ids);
    assert_eq!([&report["duplicate"], &report["accepted"]], [102, 1]);

    workspace.get_text(&format!("funding resume --as {SELLER}"));
    workspace.start_batches();
    workspace.wait_for_holding(BUYER, ISIN, "balance", "102");
    workspace.get_text(&format!("release HELD --as {BUYER}"));
    workspace.wait_for_holding(BUYER, ISIN, "balance", "103");
    workspace.wait_until("audit", |audit| audit["settled"] == 103);
}

/// Resumes settlement, activates the newest rules, and waits until both member nodes are ready.
fn activate_rules(workspace: &mut Workspace) {
    // The ledger's clock then stays near the fixture's date.
    workspace.get_text("operator parameters --batch-interval-ms 300 --max-clock-step-ms 600");
    workspace.get_text("operator parameters --funding-timeout-ms 300");
    workspace.get_text("operator resume");
    workspace.activate_newest_rules();
    assert_eq!(workspace.wait_until("status", |_| true)["rules_version"], RULES_VERSION);
    for bic in [BUYER, SELLER] {
        workspace.wait_until(&format!("funding --as {bic}"), |it| it["node"]["is_ready"] == true);
    }
}

/// `scripts/upgrade-format-fixture` has made the directories of `workspace`.
fn check_upgraded_directories(mut workspace: Workspace, format_version: u32) {
    workspace.start_replica(1);
    workspace.wait_for_replicas(1);
    let audit = workspace.get_json("audit");
    assert_eq!([&audit["settled"], &audit["pending"]], [100, 2]);
    activate_rules(&mut workspace);
    // Format 1 stored no settled trade.
    let csv = workspace.get_text(&format!("statement {} --as {BUYER}", workspace.trade_date));
    assert_eq!(csv.contains("\nmissing_trades,"), format_version == 1);
    check_members(&mut workspace, format_version);
}

/// Restores the backup, and activates the newest rules while the member nodes wait.
fn check_restored_backup(format_version: u32) {
    let mut workspace = Workspace::unpack_fixture(&format!("format-{format_version}"));
    let summary: Value = serde_json::from_str(&workspace.read_file("summary.json")).unwrap();
    let audit = workspace.get_json("audit --directory network/replicas/1/data");
    assert_eq!(audit["settlement_digest"], summary["settled_digest"]);
    for node in ["replicas/1", &format!("members/{BUYER}"), &format!("members/{SELLER}")] {
        fs::remove_dir_all(workspace.get_path(&format!("network/{node}/data"))).unwrap();
    }
    workspace.get_text(RESTORE);
    workspace.start_replica(1);
    workspace.wait_for_replicas(1);
    // The restored directory has earlier rules, and still opens.
    workspace.kill_node("replicas/1");
    workspace.start_replica(1);
    workspace.wait_for_replicas(1);
    let status = &workspace.wait_until("status", |_| true)["replicas"][0]["status"];
    for field in ["settled_digest", "accepted_trade_count"] {
        assert_eq!(status[field], summary[field]);
    }
    let audit = workspace.get_json("audit");
    assert_eq!([&audit["settled"], &audit["pending"]], [100, 1]);
    assert_eq!(audit["settlement_digest"], summary["settled_digest"]);

    activate_rules(&mut workspace);
    check_members(&mut workspace, format_version);
}

#[test]
fn directories_of_format_1_open_whole_after_release_0_6_0() {
    check_upgraded_directories(Workspace::unpack_fixture("format-1-upgraded"), 1);
}

#[test]
fn directories_of_format_2_open_whole_after_release_0_6_0() {
    check_upgraded_directories(Workspace::unpack_fixture("format-2-upgraded"), 2);
}

#[test]
fn member_directories_of_format_2_open_whole_without_a_statement_of_rules_5() {
    let [original, workspace] = ["format-2", "format-2-upgraded"].map(Workspace::unpack_fixture);
    for bic in [BUYER, SELLER] {
        let directory = format!("network/members/{bic}/data");
        fs::remove_dir_all(workspace.get_path(&directory)).unwrap();
        fs::rename(original.get_path(&directory), workspace.get_path(&directory)).unwrap();
    }
    check_upgraded_directories(workspace, 2);
}

#[test]
fn a_backup_of_format_1_restores() {
    check_restored_backup(1);
}

#[test]
fn a_backup_of_format_2_restores() {
    check_restored_backup(2);
}
