//! A deposit is credited once, however often its command runs.

use std::{process::Stdio, time::Duration};

use crate::fixture::*;

/// Makes one more deposit, so that the node cannot show `expected` merely because it lags.
#[track_caller]
pub fn assert_buyer_cash(workspace: &Workspace, expected: u64) {
    workspace.get_text(&format!("deposit {BUYER} EUR 1000000000"));
    workspace.wait_for_holding(BUYER, "EUR", "balance", &(1_000_000_000 + expected).to_string());
}

#[test]
fn repeated_deposits_credit_once() {
    let workspace = Workspace::start_trading_network("");
    let get_counts = |arguments: &str| {
        let result = workspace.get_json(arguments);
        ["deposit_count", "duplicate_count"].map(|name| result[name].as_u64().unwrap_or(0))
    };
    let deposit_file = "deposit --file a.csv";
    let text = format!("member,asset,amount,Reference\n{BUYER},EUR,1,R1\n{BUYER},EUR,1,R2\n");
    workspace.write_file("a.csv", &text);
    assert_eq!([get_counts(deposit_file), get_counts(deposit_file)], [[2, 0], [0, 2]]);
    for (reference, expected) in [("R1", "repeats the reference of line 2"), ("", "reference \"\"")]
    {
        workspace.write_file("a.csv", &format!("{text}{BUYER},EUR,1,{reference}\n"));
        workspace.expect_error(deposit_file, 1, &format!("line 4: {expected}"));
    }
    workspace.write_file("a.csv", &format!("{text}{BUYER},EUR,1,R3\n"));
    assert_eq!(get_counts(deposit_file), [1, 2]);
    let expected = "reference \"R2\" was already used with another";
    workspace.expect_error(&format!("deposit {BUYER} EUR 2 --reference R2"), 1, expected);

    // Without references, equal rows of one file are separate deposits.
    let rows = format!("{BUYER},EUR,10\n").repeat(2);
    workspace.write_file("a.csv", &format!("member,asset,amount\n{rows}"));
    assert_eq!(get_counts(deposit_file), [2, 0]);
    workspace.expect_error(deposit_file, 1, "pass --reference");
    workspace.expect_error(&format!("deposit {BUYER} EUR 10"), 1, "pass --reference");
    for expected_counts in [[2, 0], [0, 2]] {
        assert_eq!(get_counts("deposit --file a.csv --reference day-2"), expected_counts);
    }
    workspace.write_file("a.csv", &format!("member,asset,amount\n{BUYER},EUR,100\n{rows}"));
    workspace.expect_error(deposit_file, 1, "lines 3, 4 were skipped");
    assert_buyer_cash(&workspace, 10_143);
}

#[test]
fn a_deposit_that_is_repeated_after_sigkill_credits_once() {
    let workspace = Workspace::start_trading_network("");
    let mut expected = 10_000;
    // The delay grows until the process ends first, so the kills cover its whole run.
    for amount in 1.. {
        let deposit = format!("deposit {BUYER} EUR {amount}");
        let mut process = workspace.create_command(&deposit).stdout(Stdio::null()).spawn().unwrap();
        std::thread::sleep(Duration::from_micros(amount * amount * 100));
        process.kill().unwrap();
        let has_finished = process.wait().unwrap().code().is_some();
        workspace.run_command(&deposit);
        expected += amount;
        if has_finished {
            break;
        }
    }
    assert_buyer_cash(&workspace, expected);
}

#[test]
fn deposits_need_no_local_state() {
    let workspace = Workspace::start_trading_network("");
    for (journal, expected_count) in [("first", 1), ("second", 0)] {
        let deposit = format!("deposit {BUYER} EUR 5 --reference R1 --journal {journal}");
        assert_eq!(workspace.get_json(&deposit)["deposit_count"], expected_count);
        assert!(!workspace.get_path(journal).exists());
    }
}

#[test]
fn a_repeat_finishes_although_its_sequence_is_outside_the_window() {
    let far_sequence = 1u64 << 40;
    let workspace = Workspace::start_trading_network("");
    workspace.get_text(&format!("deposit {BUYER} EUR 5 --reference R1 --sequence {far_sequence}"));
    assert_buyer_cash(&workspace, 10_005);
}
