//! A file of holds, releases or cancellations acts only on the trades that it describes.

use crate::fixture::*;

#[test]
fn an_id_without_a_date_fails_if_it_has_settled_on_another_date() {
    let workspace = Workspace::start_trading_network("");
    let yesterday = kairn_protocol::TradeDate(workspace.trade_date.0 - 1);
    let row = format!("T1,{BUYER},{SELLER},{ISIN},1,10,{yesterday}");
    workspace.write_file("a.csv", &format!("{TRADES_HEADER}\n{row}\n"));
    workspace.get_text(&format!("submit a.csv --as {BUYER}"));
    workspace.start_batches();
    workspace.wait_for_trade_status("T1", "settled");
    workspace.get_text(&format!("agreements {BUYER} unlimited --mode matched --as {SELLER}"));
    workspace.submit_purchases(&["T1", "T2"]);

    workspace.write_file("a.csv", "trade_id\nT1\nT2\n");
    let output = workspace.run_command(&format!("cancel --file a.csv --json --as {BUYER}"));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!([&report["cancelled_count"], &report["failed_count"]], [1, 1], "{report}");
    assert_eq!(report["failures"][0]["trade"]["trade_id"], "T1");
    assert!(report["failures"][0]["reason"].as_str().unwrap().contains("several dates"));
}

/// Writes `text` with today's date for `$D`, and returns the buyer's command for that file.
fn prepare_command(workspace: &Workspace, instruction: &str, text: &str) -> String {
    workspace.write_file("a.csv", &text.replace("$D", &workspace.trade_date.to_string()));
    format!("{instruction} --file a.csv --as {BUYER}")
}

#[track_caller]
fn assert_no_trade_is_instructed(workspace: &Workspace) {
    let pending = workspace.get_json(&format!("pending --as {BUYER}"));
    for trade in pending["trades"].as_array().unwrap() {
        assert!(trade["is_held"] == false && trade["is_cancel_requested"] == false, "{trade}");
    }
}

#[test]
fn the_failure_of_a_padded_or_rewritten_id_names_its_spelling() {
    let workspace = Workspace::start_trading_network("");
    workspace.submit_purchases(&["T1"]);
    for (trade_id, cause) in [("T1 ", "ends with a space"), ("2.02701E+13", "scientific notation")]
    {
        let command = prepare_command(&workspace, "cancel", &format!("trade_id\n{trade_id}\n"));
        let output = workspace.run_command(&command);
        let report = String::from_utf8(output.stdout).unwrap();
        assert_eq!(output.status.code(), Some(1), "{report}");
        assert!(report.contains(cause), "{report}");
    }
    assert_no_trade_is_instructed(&workspace);
}

#[test]
fn a_column_that_contradicts_the_pending_trade_refuses_the_file() {
    let workspace = Workspace::start_trading_network("");
    workspace.submit_purchases(&["T1"]);
    let columns = [
        ("counterparty", "OTHRDEFF", SELLER),
        ("buyer", SELLER, BUYER),
        ("seller", BUYER, SELLER),
        ("isin", "AU0000XVGZA3", ISIN),
        ("quantity", "2", "1"),
        ("amount", "777", "10"),
    ];
    for (name, value, _) in columns {
        let command =
            prepare_command(&workspace, "cancel", &format!("trade_id,{name}\nT1,{value}\n"));
        workspace.expect_error(&command, 1, &format!("line 2: {name} \"{value}\" differs"));
    }
    for (text, expected) in [
        ("trade_id,cancel\nT1,no\n", "unknown column \"cancel\""),
        ("Trade date: 2020-01-02\ntrade_id\nT1\n", "differs from the row's trade date"),
        ("Trades of 2020-01-02\ntrade_id\nT1\n", "has an earlier date"),
        ("Trades to release\ntrade_id\nT1\n", "may ask to release"),
        ("trade_id\nT1", "without a line end"),
    ] {
        workspace.expect_error(&prepare_command(&workspace, "cancel", text), 1, expected);
    }
    assert_no_trade_is_instructed(&workspace);

    let command = prepare_command(&workspace, "hold", "trade_id,amount\nT1,0.10\n");
    assert_eq!(workspace.get_json(&(command + " --ignore-column amount"))["applied_count"], 1);
    let (names, values) = (columns.map(|it| it.0).join(","), columns.map(|it| it.2).join(","));
    let text = format!("trade_id,{names}\nT0,{values}\nT1,{values}\n");
    let output = workspace.run_command(&prepare_command(&workspace, "hold", &text));
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8(output.stdout).unwrap().contains("1 held, 1 failed"));
}

#[test]
fn a_control_total_covers_the_amounts_that_the_file_states() {
    let workspace = Workspace::start_trading_network("");
    workspace.submit_purchases(&["T1", "T2"]);
    let (rows, total) = ("trade_id,amount\nT1,10\nT2,10\n", 27);
    let command = prepare_command(&workspace, "hold", &format!("{rows}Total,{total}\n"));
    workspace.expect_error(&command, 1, &format!("but the control total is {total}"));
    let command = prepare_command(&workspace, "hold", "trade_id,trade_date\nT1,$D\nTotal,20\n");
    workspace.expect_error(&command, 1, "line 3: trade_date \"20\" may be a control total");
    assert_no_trade_is_instructed(&workspace);

    // T3 is not pending, so only its own row fails.
    let text = format!("Total: {total}\n{rows}T3,7\nTotal,{total}\nTotal,-\n");
    let output = workspace.run_command(&(prepare_command(&workspace, "hold", &text) + " --json"));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!([&report["applied_count"], &report["failed_count"]], [2, 1], "{report}");
}

#[test]
fn an_id_is_never_skipped_as_a_title_or_a_total() {
    let workspace = Workspace::start_trading_network("");
    workspace.submit_purchases(&["BND-1", "ALPHA", "EQ 7", "SUM", "XS-3"]);
    for (text, expected) in [
        ("BND-1,$D\ntrade_id,trade_date\nXS-3,$D\n", "line 1: a data row precedes the header"),
        ("ALPHA\ntrade_id\nXS-3\n", "line 1: \"ALPHA\" is the id of a trade"),
        ("Holds\nEQ 7\ntrade_id\nXS-3\n", "line 2: \"EQ 7\" is the id of a trade"),
        ("trade_id\nSUM\nXS-3\n", "line 2: \"SUM\" is the id of a trade"),
    ] {
        workspace.expect_error(&prepare_command(&workspace, "hold", text), 1, expected);
    }
    assert_no_trade_is_instructed(&workspace);
    let text = "Trades to hold on $D\nCount: 1\n\nTrade ID\nXS-3\nTotal\n";
    assert_eq!(workspace.get_json(&prepare_command(&workspace, "hold", text))["applied_count"], 1);
}
