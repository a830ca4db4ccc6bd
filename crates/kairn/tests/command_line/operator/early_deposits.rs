//! The repeat of a deposit that an earlier release made under rules 3, with or without its journal.

use std::ops::RangeInclusive;

use kairn_client::Client;
use kairn_protocol::{
    AssetId, Command, Deposit, MemberId, ReferencedDeposit, limits::SEQUENCE_WINDOW,
};
use serde_json::json;

use super::deposits::assert_buyer_cash;
use crate::fixture::*;

fn create_deposit(amount: u64) -> Deposit {
    Deposit { member: MemberId(0), asset: AssetId::CASH, amount }
}

/// Sends a command with the buyer's deposits of `amounts` under each of `sequences`.
fn send_deposits(workspace: &Workspace, sequences: RangeInclusive<u64>, amounts: &[u64]) {
    let network = kairn_api::NetworkConfig::load(&workspace.get_path("network/network.toml"));
    let key = kairn_api::load_key(&workspace.get_path("network/central-bank/key.pem"));
    let command = Command::Deposit(amounts.iter().copied().map(create_deposit).collect());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new_tls(&network.unwrap(), key.unwrap());
        for sequence in sequences {
            // The ledger may reject it.
            client.submit_with_sequence(&command, sequence).await.unwrap();
        }
    });
}

/// Appends a line to the file `journal`, as an earlier release did before it sent the command.
fn append_entry(workspace: &Workspace, sequence: u64, rows: &[(&str, u64)]) {
    let rows = Vec::from_iter(rows.iter().map(|(reference, amount)| ReferencedDeposit {
        reference: reference.to_string(),
        deposit: create_deposit(*amount),
    }));
    let names = json!({ "members": { "0": BUYER }, "assets": { "0": "EUR" } });
    let entry = json!({ "sequence": sequence, "rows": rows, "names": names });
    let journal = std::fs::read_to_string(workspace.get_path("journal")).unwrap_or_default();
    workspace.write_file("journal", &format!("{journal}{entry}\n"));
}

fn make_early_deposit(workspace: &Workspace, sequence: u64, rows: &[(&str, u64)]) {
    append_entry(workspace, sequence, rows);
    send_deposits(workspace, sequence..=sequence, &Vec::from_iter(rows.iter().map(|row| row.1)));
}

fn format_deposit(reference: &str, amount: u64) -> String {
    format!("deposit {BUYER} EUR {amount} --reference {reference} --journal journal")
}

#[track_caller]
fn count_deposits(workspace: &Workspace, reference: &str, amount: u64) -> u64 {
    workspace.get_json(&format_deposit(reference, amount))["deposit_count"].as_u64().unwrap()
}

#[test]
fn the_journal_decides_each_repeat_of_its_references() {
    let mut workspace = Workspace::start_network_with_rules(3);
    make_early_deposit(&workspace, 1, &[("APPLIED", 5)]);
    make_early_deposit(&workspace, 2, &[("PART-1", 1), ("PART-2", 10)]);
    append_entry(&workspace, 3, &[("UNSENT", 5)]);
    append_entry(&workspace, 4, &[("UNSENT-1", 100), ("UNSENT-2", 1000)]);
    // This is like an entry that a restore lost, after many others.
    append_entry(&workspace, 1 << 40, &[("LOST", 7)]);
    workspace.write_file("journal", &(workspace.read_file("journal") + "{\"sequence\":"));
    workspace.expect_error(&format_deposit("NEW", 5), 1, "needs rules 4");
    workspace.activate_newest_rules();

    assert_eq!(count_deposits(&workspace, "APPLIED", 5), 0);
    workspace.expect_error(&format_deposit("APPLIED", 6), 1, "already used with another");
    // Each run sends two commands under one sequence, and some runs hedge the first.
    (0..20).for_each(|_| assert_eq!(count_deposits(&workspace, "PART-1", 1), 0));
    for (reference, amount) in [("NEW", 5), ("UNSENT", 5), ("UNSENT-1", 200), ("LOST", 7)] {
        let counts = [0, 1].map(|_| count_deposits(&workspace, reference, amount));
        assert_eq!(counts, [1, 0], "{reference}");
    }
    assert_buyer_cash(&workspace, 233);
}

#[test]
fn a_possible_repeat_that_the_journal_does_not_confirm_is_refused() {
    let mut workspace = Workspace::start_network_with_rules(3);
    // Another machine sent these. This one never sent its entry for 6, and the ledger rejected that for 7.
    send_deposits(&workspace, 1..=1, &[5, 6, 7]);
    append_entry(&workspace, 2, &[("UNSENT", 6)]);
    make_early_deposit(&workspace, 3, &[("REJECTED", 7), ("MISTYPED", i64::MAX as u64)]);
    workspace.activate_newest_rules();
    for (reference, amount) in [("OTHER", 5), ("UNSENT", 6), ("OTHER", 7)] {
        workspace.expect_error(&format_deposit(reference, amount), 1, "may be a repeat");
    }
    for expected_count in [1, 0] {
        let result = workspace.get_json(&format!("{} --new", format_deposit("OTHER", 5)));
        assert_eq!(result["deposit_count"], expected_count);
    }
    assert_buyer_cash(&workspace, 23);
}

#[test]
fn a_journal_entry_explains_its_credit_after_the_ledger_has_forgotten_the_outcome() {
    let mut workspace = Workspace::start_network_with_rules(3);
    make_early_deposit(&workspace, 1, &[("A1", 5)]);
    make_early_deposit(&workspace, 2, &[("B1", 7)]);
    workspace.activate_newest_rules();
    // The next equal deposit asks the ledger for the outcome, and records it.
    assert_eq!(count_deposits(&workspace, "A2", 5), 1);
    send_deposits(&workspace, 10_000..=10_000 + SEQUENCE_WINDOW as u64, &[]);
    assert_eq!(count_deposits(&workspace, "A3", 5), 1);
    workspace.expect_error(&format_deposit("B2", 7), 1, "may be a repeat");
    assert_buyer_cash(&workspace, 22);
}
