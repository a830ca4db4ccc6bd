//! The commands of the operator and the issuers.

mod calendar;
mod close_out;
mod deposits;
mod early_deposits;
mod quorum;
mod replica_guards;
mod settlement_control;

use std::fmt::Write;

use kairn_protocol::limits::MAX_COMMAND_ITEMS;

use crate::fixture::*;

#[test]
fn the_operator_maintains_the_directory_and_the_parameters() {
    let workspace = Workspace::start_network();
    workspace.write_file("bad.csv", "isin\nAU0000XVGZA3\nUS0378331006\n");
    workspace.expect_error("operator list-instruments --file bad.csv --issuer 1", 1, "line 3");
    workspace
        .write_file("good.csv", &format!("\u{feff}name;ISIN\r\na;AU0000XVGZA3\r\nb;{ISIN}\r\n"));
    let listing = workspace
        .get_json("operator list-instruments --file good.csv --issuer 1 --ignore-column name");
    assert_eq!([&listing["listed_count"], &listing["skipped_count"]], [1, 1]);
    assert_eq!(workspace.get_json("directory instruments")[1]["isin"], "AU0000XVGZA3");

    let admission = format!("operator admit-member network/members/{BUYER}/admission.toml");
    workspace.expect_error(&admission, 1, "already registered");
    workspace.expect_error(&format!("operator suspend {BUYER} --as {SELLER}"), 1, "operator's key");
    for (command, is_suspended) in [("suspend", true), ("reinstate", false)] {
        workspace.get_text(&format!("operator {command} {BUYER}"));
        assert_eq!(workspace.get_json("directory")[0]["is_suspended"], is_suspended);
    }

    workspace.get_text("operator parameters --readmission false");
    workspace.expect_error("operator parameters --retention-days 1", 1, "retention_days");
    let parameters = workspace.get_json("operator parameters");
    assert!(parameters["is_readmission_enabled"] == false && parameters["retention_days"] == 5);
    workspace.expect_error("operator activate-rules 99", 1, "rejected");
    workspace.expect_error(
        "operator schedule --first-close 2020-01-01T00:00:00Z",
        1,
        "in the past",
    );

    let network = workspace.read_file("network/network.toml");
    workspace.write_file("other.toml", &network.replace("EUR", "USD"));
    let status = "status --network other.toml --key network/operator/key.pem";
    expect_status_refusal(&workspace, status, "kairn-network-id");
    workspace.generate_key("stranger");
    expect_status_refusal(&workspace, "status --as stranger", "not admitted");
}

/// `status` waits only 2 s for a replica, so the command is repeated until one has answered.
fn expect_status_refusal(workspace: &Workspace, arguments: &str, expected: &str) {
    wait_for_condition(&format!("{arguments}: no replica has answered"), || {
        let message = workspace.expect_error(arguments, 1, "");
        let is_refused = message.contains(expected);
        assert!(is_refused || message.contains("No answer from replica 1, 2"), "{message}");
        is_refused
    });
}

#[test]
fn a_deposit_file_applies_once_and_a_bad_one_not_at_all() {
    let mut workspace = Workspace::start_network();
    workspace.start_member(BUYER);
    let row_count = MAX_COMMAND_ITEMS + 5;
    let mut rows = "member,asset,amount\n".to_owned();
    (0..row_count).for_each(|_| writeln!(rows, "{BUYER},EUR,1").unwrap());
    for (bad_row, expected) in [
        ("NONEDEFF,EUR,1".to_owned(), "not the BIC"),
        (format!("{BUYER},{ISIN},1"), "does not issue"),
    ] {
        workspace.write_file("bad.csv", &format!("{rows}{bad_row}\n"));
        let message = workspace.expect_error("deposit --file bad.csv", 1, expected);
        assert!(message.contains(&format!("line {}", row_count + 2)), "{message}");
    }
    workspace.expect_error(&format!("deposit {BUYER} EUR 1 --as operator"), 1, "only an issuer");

    workspace.write_file("good.csv", &rows);
    let result = workspace.get_json("deposit --file good.csv");
    let sequence = result["sequence"].as_str().unwrap();
    workspace.get_text(&format!("deposit --file good.csv --sequence {sequence}"));
    workspace.expect_error(
        &format!("deposit {BUYER} EUR 7 --sequence {sequence}"),
        1,
        "already used",
    );
    workspace.get_text(&format!("deposit {BUYER} EUR 1000000"));
    workspace.wait_for_holding(BUYER, "EUR", "balance", &(1_000_000 + row_count).to_string());
}

fn replace_with_replica_4(workspace: &mut Workspace, old_id: u64) {
    let (key, address) = workspace.configure_replica(4);
    workspace.get_text(&format!(
        "operator replace-replica {old_id} --id 4 --public-key {key} --address {address}"
    ));
    workspace.get_text("operator export-network network/network.toml");
    workspace.start_replica(4);
    workspace.wait_for_replicas(3);
}

#[test]
fn a_lost_replica_is_replaced_while_batches_settle() {
    let mut workspace = Workspace::start_network();
    workspace.start_batches();
    workspace.kill_node("replicas/3");
    workspace.wait_until("status", |status| status["replicas"][2]["error"].is_string());
    workspace.expect_error("operator remove-replica 1", 1, "no majority");

    replace_with_replica_4(&mut workspace, 3);
    let batch = workspace.wait_until("batch --replica 4", |batch| {
        batch["certificate"]["result"]["next_signers"][2]["id"] == 4
    });
    let same_batch = format!("batch {} --replica 1", batch["batch_id"]);
    workspace.wait_until(&same_batch, |it| it["settlement_digest"] == batch["settlement_digest"]);
}

#[test]
fn a_running_leader_is_replaced() {
    let mut workspace = Workspace::start_network();
    let status =
        workspace.wait_until("status", |it| it["replicas"][0]["status"]["leader"].is_u64());
    let leader = status["replicas"][0]["status"]["leader"].as_u64().unwrap();
    replace_with_replica_4(&mut workspace, leader);
    let expected_voters: serde_json::Value = (1..=4).filter(|id| *id != leader).collect();
    workspace.wait_until("status", |it| it["replicas"][2]["status"]["voters"] == expected_voters);
}

#[test]
fn remove_replica_returns_once_the_replica_can_be_stopped() {
    let mut workspace = Workspace::start_network();
    workspace.get_text("operator remove-replica 3");
    workspace.kill_node("replicas/3");
    let status = workspace.get_json("status");
    for replica in status["replicas"].as_array().unwrap() {
        assert_eq!(replica["status"]["voters"], serde_json::json!([1, 2]), "{status}");
    }
}

#[test]
fn a_replica_without_a_majority_takes_no_deposit() {
    let mut workspace = Workspace::start_network();
    workspace.kill_node("replicas/1");
    workspace.kill_node("replicas/2");
    workspace.expect_error(&format!("deposit {BUYER} EUR 5 --timeout-ms 1000"), 1, "unavailable");
    workspace.expect_error("status", 1, "no majority");
}
