//! A deposit is credited once, however often its command runs.

use std::{io::Write, process::Stdio, time::Duration};

use crate::fixture::*;

/// Makes one more deposit, so that the node cannot show `expected` merely because it lags.
#[track_caller]
fn assert_buyer_cash(workspace: &Workspace, expected: u64) {
    workspace.get_text(&format!("deposit {BUYER} EUR 1000000000"));
    workspace.wait_for_holding(BUYER, "EUR", "balance", &(1_000_000_000 + expected).to_string());
}

fn check_repeated_deposits(rules_version: u32) {
    let workspace = Workspace::start_trading_network_with_rules(rules_version);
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
fn repeated_deposits_credit_once_under_rules_3() {
    check_repeated_deposits(3);
}

#[test]
fn repeated_deposits_credit_once_under_rules_4() {
    check_repeated_deposits(4);
}

#[test]
fn a_deposit_that_is_repeated_after_sigkill_credits_once() {
    for rules_version in [3, 4] {
        let workspace = Workspace::start_trading_network_with_rules(rules_version);
        let mut expected = 10_000;
        // The delay grows until the process ends first, so the kills cover its whole run.
        for amount in 1.. {
            let deposit = format!("deposit {BUYER} EUR {amount}");
            let mut process =
                workspace.create_command(&deposit).stdout(Stdio::null()).spawn().unwrap();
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
}

#[test]
fn rules_4_need_no_local_state() {
    let workspace = Workspace::start_trading_network("");
    for (journal, expected_count) in [("first", 1), ("second", 0)] {
        let deposit = format!("deposit {BUYER} EUR 5 --reference R1 --journal {journal}");
        assert_eq!(workspace.get_json(&deposit)["deposit_count"], expected_count);
        assert!(!workspace.get_path(journal).exists());
    }
}

#[test]
fn a_reference_survives_a_torn_journal_and_the_activation_of_rules_4() {
    let workspace = Workspace::start_trading_network_with_rules(3);
    let count_deposits = |reference: &str| {
        let deposit = format!("deposit {BUYER} EUR 5 --reference {reference} --journal journal");
        workspace.get_json(&deposit)["deposit_count"].clone()
    };
    assert_eq!(count_deposits("R1"), 1);
    let journal = std::fs::File::options().append(true).open(workspace.get_path("journal"));
    journal.unwrap().write_all(b"{\"sequence\":").unwrap();
    assert_eq!(["R1", "R2"].map(count_deposits), [0, 1]);

    workspace.wait_until("operator activate-rules 4", |_| true);
    workspace.start_batches();
    workspace.wait_until("batch", |batch| batch["certificate"]["result"]["rules_version"] == 4);
    assert_eq!(["R1", "R2", "R3", "R3"].map(count_deposits), [0, 0, 1, 0]);
    assert_buyer_cash(&workspace, 10_015);
}

#[test]
fn a_repeat_without_the_journal_is_refused_before_and_after_the_activation_of_rules_4() {
    let workspace = Workspace::start_trading_network_with_rules(3);
    let deposit = format!("deposit {BUYER} EUR 5 --reference");
    workspace.get_text(&format!("{deposit} R1 --journal journal"));
    workspace.expect_error(&format!("{deposit} R1 --journal other"), 1, "may be a repeat");
    // This machine's command was never sent, and the other machine has repeated it.
    append_unsent_entry(&workspace);
    workspace.get_text(&format!("{deposit} R2 --journal other --new"));
    workspace.expect_error(&format!("{deposit} R2 --journal journal"), 1, "may be a repeat");

    workspace.wait_until("operator activate-rules 4", |_| true);
    workspace.start_batches();
    workspace.wait_until("batch", |batch| batch["certificate"]["result"]["rules_version"] == 4);
    workspace.expect_error(&format!("{deposit} R1 --journal third"), 1, "may be a repeat");
    for expected_count in [1, 0] {
        let result = workspace.get_json(&format!("{deposit} R3 --journal third --new"));
        assert_eq!(result["deposit_count"], expected_count);
    }
    assert_buyer_cash(&workspace, 10_015);
}

#[test]
fn an_unapplied_journal_entry_does_not_hide_a_repeat() {
    let workspace = Workspace::start_trading_network_with_rules(3);
    let repeat = format!("deposit {BUYER} EUR 5 --reference MONDAY --journal");
    workspace.get_text(&format!("{repeat} other"));
    // The second row overflows the supply, so the ledger rejects both.
    let rows = format!("{BUYER},EUR,5,TUESDAY\n{SELLER},EUR,{},MISTYPED\n", i64::MAX);
    workspace.write_file("a.csv", &format!("member,asset,amount,reference\n{rows}"));
    workspace.expect_error("deposit --file a.csv --journal journal --new", 1, "no deposit was");
    workspace.expect_error(&format!("{repeat} journal"), 1, "may be a repeat");
    assert_buyer_cash(&workspace, 10_005);
}

#[test]
fn a_journal_entry_explains_its_credit_after_the_ledger_has_forgotten_the_outcome() {
    let workspace = Workspace::start_trading_network_with_rules(3);
    let format_deposit = |amount: u64, reference: &str| {
        format!("deposit {BUYER} EUR {amount} --reference {reference} --journal journal")
    };
    for (amount, reference) in [(5, "A1"), (7, "B1")] {
        workspace.get_text(&format_deposit(amount, reference));
    }
    // Release 0.5.0 records no outcomes. The next equal deposit asks the ledger for one.
    let journal = workspace.read_file("journal");
    let lines = journal.split_inclusive('\n').filter(|line| !line.contains("applied_epoch"));
    workspace.write_file("journal", &lines.collect::<String>());
    workspace.get_text(&format_deposit(5, "A2"));

    for index in 0..kairn_protocol::limits::SEQUENCE_WINDOW {
        workspace.get_text(&format!("deposit {SELLER} EUR 1 --reference C{index} --new"));
    }
    workspace.get_text(&format_deposit(5, "A3"));
    workspace.expect_error(&format_deposit(7, "B2"), 1, "may be a repeat");
    assert_buyer_cash(&workspace, 10_022);
}

#[test]
fn a_repeat_finishes_although_its_sequence_is_outside_the_window() {
    let far_sequence = 1u64 << 40;
    let workspace = Workspace::start_trading_network("");
    workspace.get_text(&format!("deposit {BUYER} EUR 5 --reference R1 --sequence {far_sequence}"));
    assert_buyer_cash(&workspace, 10_005);

    let workspace = Workspace::start_trading_network_with_rules(3);
    let deposit = format!("deposit {BUYER} EUR 5 --reference R1 --journal journal");
    // The journal then has an entry like one that a restore lost, after many others.
    workspace.expect_error(&format!("{deposit} --sequence {far_sequence}"), 3, "unknown");
    for expected_count in [1, 0] {
        assert_eq!(workspace.get_json(&deposit)["deposit_count"], expected_count);
    }
    assert_buyer_cash(&workspace, 10_005);
}

#[test]
fn an_unsent_journal_entry_is_not_confused_with_an_equal_deposit() {
    let workspace = Workspace::start_trading_network_with_rules(3);
    let run_deposit = |reference: &str| {
        let deposit = format!("deposit {BUYER} EUR 5 --reference {reference} --journal journal");
        workspace.get_json(&deposit)
    };
    run_deposit("R1");
    append_unsent_entry(&workspace);
    for reference in ["R3", "R2", "R2", "R3"] {
        run_deposit(reference);
    }
    assert_buyer_cash(&workspace, 10_015);
}

#[test]
fn an_unsent_journal_entry_is_reported_as_credited_by_the_run_that_sends_it() {
    let workspace = Workspace::start_trading_network_with_rules(3);
    let deposit = format!("deposit {BUYER} EUR 5 --journal journal --reference");
    workspace.get_json(&format!("{deposit} R1"));
    append_unsent_entry(&workspace);
    for expected_count in [1, 0] {
        assert_eq!(workspace.get_json(&format!("{deposit} R2"))["deposit_count"], expected_count);
    }
    assert_buyer_cash(&workspace, 10_010);
}

#[test]
fn a_partial_or_changed_repeat_of_an_unsent_journal_entry_credits_only_the_given_rows() {
    for is_partial in [true, false] {
        let workspace = Workspace::start_trading_network_with_rules(3);
        let count_deposits = |reference: &str, amounts: &[u64]| {
            let rows: String = amounts.iter().map(|it| format!("{BUYER},EUR,{it}\n")).collect();
            workspace.write_file("a.csv", &format!("member,asset,amount\n{rows}"));
            let deposit = format!("deposit --file a.csv --reference {reference} --journal journal");
            workspace.get_json(&deposit)["deposit_count"].clone()
        };
        assert_eq!(count_deposits("R1", &[1, 10, 100]), 3);
        append_unsent_entry(&workspace);
        // Each run sends two commands under one sequence, and some runs hedge the first.
        (0..20).for_each(|_| assert_eq!(count_deposits("R1", &[1]), 0));
        if is_partial {
            assert_eq!(count_deposits("R2", &[1]), 1);
            assert_eq!(count_deposits("R2", &[1, 10]), 1);
            assert_buyer_cash(&workspace, 10_122);
        } else {
            assert_eq!(count_deposits("R2", &[2, 10, 100]), 3);
            assert_buyer_cash(&workspace, 10_223);
        }
    }
}

/// After the entry of R1, adds one for R2, as of a run that was killed between the write and the send.
fn append_unsent_entry(workspace: &Workspace) {
    let journal = workspace.read_file("journal");
    let line = journal.lines().next().unwrap().replace("R1", "R2");
    let mut entry: serde_json::Value = serde_json::from_str(&line).unwrap();
    entry["sequence"] = (entry["sequence"].as_u64().unwrap() + 1).into();
    workspace.write_file("journal", &format!("{journal}{entry}\n"));
}
