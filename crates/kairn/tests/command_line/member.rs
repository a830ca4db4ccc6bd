//! A member's day, from a CSV file to a verified statement.

mod business_day;
mod outcomes;

use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::*;

fn find_key_option(message: &str) -> &str {
    let start_index = message.find("--idempotency-key").expect("stderr names no idempotency key");
    &message[start_index..message.find(')').unwrap()]
}

/// Waits until `process` catches SIGINT, which it does from the start of its request.
fn wait_for_interrupt_handler(process: &Child) {
    wait_for_condition("the command does not catch SIGINT", || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", process.id())).unwrap();
        let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
        u64::from_str_radix(mask.trim(), 16).unwrap() & (1 << (Signal::INT.as_raw() - 1)) != 0
    });
}

/// Writes trades.csv with the buyer's purchases, each a trade id, a quantity and an amount.
fn write_trades(workspace: &Workspace, purchases: &[(&str, &str, &str)]) {
    let rows: Vec<_> = (purchases.iter())
        .map(|(id, quantity, amount)| {
            format!("{id},{BUYER},{SELLER},{ISIN},{quantity},{amount},{}", workspace.trade_date)
        })
        .collect();
    workspace.write_file("trades.csv", &format!("{TRADES_HEADER}\n{}\n", rows.join("\n")));
}

#[test]
fn a_submitted_file_settles_once_and_its_statement_verifies() {
    let workspace = Workspace::start_trading_network("");
    let submit = format!("submit trades.csv --as {BUYER}");
    write_trades(&workspace, &[("T1", "10", "1000"), ("T2", "5", "12.50")]);
    workspace.expect_error(&submit, 1, "trades.csv, line 3");
    workspace.expect_error(&format!("trade T1 --as {BUYER}"), 1, "T1");

    write_trades(&workspace, &[("T1", "10", "1000"), ("T2", "0", "500")]);
    workspace.expect_error(&submit, 1, "1 of 2 trades were rejected");
    write_trades(&workspace, &[("T1", "10", "1000"), ("T2", "5", "500")]);
    let report = workspace.get_json(&submit);
    assert_eq!([&report["accepted"], &report["duplicate"]], [1, 1]);

    workspace.start_batches();
    workspace.wait_for_trade_status("T2", "settled");
    workspace.wait_for_holding(BUYER, ISIN, "balance", "15");
    workspace.wait_for_holding(BUYER, "EUR", "balance", "8500");
    workspace.wait_for_holding(SELLER, "EUR", "balance", "1500");
    workspace.wait_until("batch 1", |batch| batch["report"]["counts"]["trade_count"] == 2);
    assert!(workspace.get_json(&format!("batch 1 --as {BUYER}"))["report"].is_null());

    assert!(workspace.get_text(&format!("statement --as {BUYER}")).contains("8500"));
    let statement = workspace.get_text(&format!("statement --json --as {BUYER}"));
    workspace.write_file("statement.json", &statement);
    workspace.get_text("verify statement.json");
    workspace.write_file("statement.json", &statement.replace("\"8500\"", "\"9500\""));
    workspace.expect_error("verify statement.json", 1, "not a valid statement");
}

#[test]
fn held_short_and_cancelled_trades_stay_pending_until_resolved() {
    let workspace = Workspace::start_trading_network("");
    write_trades(&workspace, &[("HELD", "1", "10"), ("SHORT", "150", "20"), ("VOID", "200", "30")]);
    workspace.get_text(&format!("submit trades.csv --as {BUYER}"));
    workspace.get_text(&format!("hold HELD --as {BUYER}"));
    workspace.start_batches();
    workspace.wait_until(&format!("pending --as {SELLER}"), |pending| {
        let reasons = [0, 1].map(|index| &pending["trades"][index]["roll_reason"]);
        reasons == ["counterparty_hold", "own_securities"]
    });

    for (bic, is_complete) in [(BUYER, false), (SELLER, true)] {
        let result = workspace.get_json(&format!("cancel VOID --as {bic}"));
        assert_eq!(result["is_cancellation_complete"], is_complete);
    }
    workspace.wait_for_trade_status("VOID", "cancelled");
    workspace.get_text(&format!("release HELD --as {BUYER}"));
    workspace.get_text(&format!("deposit {SELLER} {ISIN} 51"));
    workspace.wait_for_holding(BUYER, ISIN, "balance", "151");
    workspace.wait_for_holding(SELLER, "EUR", "balance", "30");
}

#[test]
fn a_command_with_an_idempotency_key_applies_once() {
    let mut workspace = Workspace::start_trading_network("");
    for _ in 0..2 {
        workspace.get_text(&format!("withdraw EUR 100 --idempotency-key w1 --as {BUYER}"));
        workspace.get_text(&format!("authorise EUR 40 --idempotency-key a1 --as {BUYER}"));
    }
    assert_eq!(workspace.get_json(&format!("revoke EUR --as {BUYER}"))["revoked_amount"], "40");
    workspace.expect_error(&format!("withdraw EUR 9901 --as {BUYER}"), 1, "only 9900");

    workspace.kill_node(&format!("members/{BUYER}"));
    workspace.expect_error(&format!("withdraw EUR 1 --as {BUYER}"), 1, "no answer");
}

#[test]
fn an_interrupted_withdrawal_prints_the_key_with_which_it_applies_once() {
    let mut workspace = Workspace::start_trading_network("");
    (1..=2).for_each(|id| workspace.kill_node(&format!("replicas/{id}")));
    let withdrawal = format!("withdraw EUR 100 --as {BUYER}");
    let process = workspace.create_command(&withdrawal).stderr(Stdio::piped()).spawn().unwrap();
    wait_for_interrupt_handler(&process);
    kill_process(Pid::from_child(&process), Signal::INT).unwrap();
    let output = process.wait_with_output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(3) && message.contains("a signal"), "{message}");
    let option = find_key_option(&message);

    (1..=2).for_each(|id| workspace.start_replica(id));
    workspace.wait_until(&format!("{withdrawal} {option}"), |_| true);
    workspace.expect_error(&format!("withdraw EUR 9901 --as {BUYER}"), 1, "only 9900");
}

#[test]
fn a_command_under_nohup_survives_sighup() {
    let mut workspace = Workspace::start_trading_network("");
    (1..=2).for_each(|id| workspace.kill_node(&format!("replicas/{id}")));
    let withdrawal = workspace.create_command(&format!("withdraw EUR 100 --as {BUYER}"));
    let mut command = std::process::Command::new("nohup");
    command.arg(withdrawal.get_program()).args(withdrawal.get_args());
    command.current_dir(workspace.get_path(".")).env_clear();
    let process = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    wait_for_interrupt_handler(&process);
    for id in 1..=2 {
        kill_process(Pid::from_child(&process), Signal::HUP).unwrap();
        workspace.start_replica(id);
    }
    let message = String::from_utf8(process.wait_with_output().unwrap().stderr).unwrap();
    assert!(!message.contains("a signal"), "{message}");
}

#[test]
fn a_withdrawal_that_is_repeated_after_sigkill_with_its_printed_key_applies_once() {
    let mut workspace = Workspace::start_trading_network("");
    (1..=2).for_each(|id| workspace.kill_node(&format!("replicas/{id}")));
    let withdrawal = format!("withdraw EUR 100 --as {BUYER}");
    let mut process = workspace.create_command(&withdrawal).stderr(Stdio::piped()).spawn().unwrap();
    wait_for_interrupt_handler(&process);
    process.kill().unwrap();
    let killed_output = process.wait_with_output().unwrap();
    assert_eq!(killed_output.status.code(), None);
    (1..=2).for_each(|id| workspace.start_replica(id));
    let repeat_withdrawal = |stderr| {
        let message = String::from_utf8(stderr).unwrap();
        workspace.wait_until(&format!("{withdrawal} {}", find_key_option(&message)), |_| true);
    };
    repeat_withdrawal(killed_output.stderr);

    // SIGKILL may have preceded the request. This one is known to apply before its repeat.
    let completed_output = workspace.run_command(&withdrawal);
    assert_eq!(completed_output.stdout, b"withdrew 100 EUR\n");
    repeat_withdrawal(completed_output.stderr);
    workspace.expect_error(&format!("{withdrawal} --json"), 2, "pass --idempotency-key");
    workspace.expect_error(&format!("authorise EUR 1 --json --as {BUYER}"), 2, "--idempotency-key");
    let overdraft = format!("withdraw EUR 9801 --idempotency-key w1 --json --as {BUYER}");
    let error = workspace.expect_error(&overdraft, 1, "only 9800");
    serde_json::from_str::<serde_json::Value>(&error).expect("stderr must be one JSON value");
}

#[test]
fn an_auditor_recomputes_the_history_from_the_cluster_and_from_files() {
    let workspace = Workspace::start_trading_network("");
    write_trades(&workspace, &[("T1", "10", "1000"), ("SHORT", "500", "10")]);
    workspace.get_text(&format!("submit trades.csv --as {BUYER}"));
    workspace.start_batches();

    for source in ["", "--directory network/replicas/2/data"] {
        let summary = workspace.wait_until(&format!("audit {source}"), |it| it["settled"] == 1);
        assert_eq!([&summary["accepted"], &summary["pending"]], [2, 1]);
        let history = workspace.get_text(&format!("audit trade T1 {source}"));
        for expected in ["accepted in batch 1", "signature ", "settled in batch", " signed "] {
            assert!(history.contains(expected), "{history}");
        }
    }
    assert_eq!(workspace.get_json("audit trade SHORT")[2]["step"], "rolled");
    workspace.expect_error("audit trade T9", 1, "is not in the history");
    workspace.expect_error(&format!("audit --as {BUYER}"), 1, "permission denied");
    workspace.expect_error("audit --directory network", 1, "batch 1 is missing");
}

#[test]
fn a_trade_without_a_date_is_refused() {
    let workspace = Workspace::start_trading_network("");
    let row = format!("T1,{BUYER},{SELLER},{ISIN},1,10");
    let submit = format!("submit trades.csv --as {BUYER}");
    workspace.write_file("trades.csv", &format!("{TRADES_HEADER}\n{row},\n"));
    workspace.expect_error(&submit, 1, "line 2: the row has no trade_date");
    let header = TRADES_HEADER.strip_suffix(",trade_date").unwrap();
    workspace.write_file("trades.csv", &format!("{header}\n{row}\n"));
    workspace.expect_error(&submit, 1, "line 2: the row has no trade_date");
    for status in ["accepted", "duplicate"] {
        let report = workspace.get_json(&format!("{submit} --trade-date {}", workspace.trade_date));
        assert_eq!(report[status], 1);
    }
}

#[test]
fn a_padded_trade_id_is_refused() {
    let workspace = Workspace::start_trading_network("");
    write_trades(&workspace, &[("T1  ", "1", "10")]);
    let submit = format!("submit trades.csv --as {BUYER}");
    workspace.expect_error(&submit, 1, "line 2: trade_id \"T1  \" starts or ends with a space");
}

#[test]
fn rejections_name_assets_and_trades_as_the_user_does() {
    let workspace = Workspace::start_trading_network("");
    let max_amount = i64::MAX;
    workspace.expect_error(&format!("deposit {BUYER} EUR {max_amount}"), 1, "supply of EUR above");
    workspace.get_text(&format!("authorise {ISIN} {max_amount} --as {BUYER}"));
    let expected = format!("standing cap on {ISIN} would");
    workspace.expect_error(&format!("authorise {ISIN} 1 --as {BUYER}"), 1, &expected);
    workspace.submit_purchases(&["T1"]);
    workspace.start_batches();
    workspace.wait_for_trade_status("T1", "settled");
    workspace.expect_error(&format!("hold T1 --as {BUYER}"), 1, "trade \"T1\" is not");
}
