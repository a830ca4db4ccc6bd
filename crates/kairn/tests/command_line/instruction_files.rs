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
        ("date", "2020-01-02", "$D"),
        ("counterparty", "OTHRDEFF", SELLER),
        ("buyer", SELLER, BUYER),
        ("seller", BUYER, SELLER),
        ("isin", "AU0000XVGZA3", ISIN),
        ("side", "sell", "buy"),
        ("quantity", "2", "1"),
        ("amount", "777", "10"),
    ];
    for (name, value, _) in columns {
        let command =
            prepare_command(&workspace, "cancel", &format!("trade_id,{name}\nT1,{value}"));
        workspace.expect_error(&command, 1, &format!("line 2: {name} is \"{value}\", but"));
    }
    assert_no_trade_is_instructed(&workspace);

    let (names, values) = (columns.map(|it| it.0).join(","), columns.map(|it| it.2).join(","));
    let text = format!("trade_id,{names}\nT0,{values}\nT1,{values}\n");
    let output = workspace.run_command(&prepare_command(&workspace, "hold", &text));
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8(output.stdout).unwrap().contains("1 held, 1 failed"));
}

#[test]
fn a_column_named_after_the_instruction_must_request_it_in_every_row() {
    let workspace = Workspace::start_trading_network("");
    workspace.submit_purchases(&["T1", "T2"]);
    for (instruction, name, [first, second], expected) in [
        ("cancel", "cancel", ["no", "no"], "line 2: cancel is \"no\", but"),
        ("cancel", "Cancel trade?", ["Y", "N"], "line 3: Cancel trade? is \"N\", but"),
        ("cancel", "cancel", ["yes", ""], "line 3: an extra column requests the instruction"),
        ("cancel", "action", ["", "cancel"], "line 2: an extra column requests the instruction"),
        ("cancel", "do_not_cancel", ["0", "1"], "line 3: do_not_cancel is \"1\", but"),
        ("hold", "isHeld", ["false", "false"], "line 2: isHeld is \"false\", but"),
        ("hold", "action", ["release", "release"], "line 2: action is \"release\", but"),
        ("release", "release", ["no", "no"], "line 2: release is \"no\", but"),
    ] {
        let text = format!("trade_id,{name}\nT1,{first}\nT2,{second}\n");
        workspace.expect_error(&prepare_command(&workspace, instruction, &text), 1, expected);
    }
    assert_no_trade_is_instructed(&workspace);
    for name in ["hold", "release", "cancel"] {
        let text = format!("trade_id,{name},{name}_reason\nT1,yes,error\nT2,TRUE,\n");
        assert_eq!(
            workspace.get_json(&prepare_command(&workspace, name, &text))["applied_count"],
            2
        );
    }
}

#[test]
fn a_row_that_defers_or_declines_its_instruction_refuses_the_file() {
    let workspace = Workspace::start_trading_network("");
    workspace.submit_purchases(&["T1", "T2"]);
    for (instruction, name, value) in [
        ("release", "release_date", "2099-02-01"),
        ("release", "hold_until", "2099-02-01"),
        ("release", "keep_on_hold", "Y"),
        ("release", "Legal Hold", "x"),
        ("release", "release_approved", "denied"),
        ("release", "release_approved_by_counterparty", "N"),
        ("release", "approval", "false"),
        ("release", "authorised", "no"),
        ("release", "manager_approval", "pending"),
        ("release", "risk_approved", "no"),
        ("release", "approved_by_manager", "false"),
        ("release", "approval_level_2", "N"),
        ("release", "manager_authorised", "false"),
        ("release", "release_approval_status", "pending"),
        ("release", "approval_pending", "true"),
        ("release", "pending_approval", "true"),
        ("release", "awaiting_approval", "yes"),
        ("release", "not_approved", "true"),
        ("release", "unapproved", "1"),
        ("release", "approval_missing", "x"),
        ("release", "approval_denied", "Y"),
        ("release", "release_approval_pending", "true"),
        ("release", "release_denied", "true"),
        ("release", "required_approval", "pending"),
        ("release", "approval", "on its way"),
        ("release", "manager_approval", "not yet approved"),
        ("release", "manager_approval", "to be approved"),
        ("release", "manager_approval", "expired"),
        ("release", "approval_in_review", "true"),
        ("release", "released_without_approval", "true"),
        ("release", "manager_approval", "rejected 2027-01-08"),
        ("release", "approval", "not approved (2nd reviewer)"),
        ("release", "approval", "needs 2nd approval"),
        ("release", "approval", "approved then revoked"),
        ("release", "approval", "none"),
        ("release", "approved_without_changes", "false"),
        ("cancel", "cancel_rejected", "true"),
        ("release", "action", "Keep on hold"),
        ("cancel", "cancel_on", "1.2.2099"),
        ("cancel", "cancel_approved", "pending"),
        ("cancel", "decision", "Not approved"),
        ("cancel", "keep", "Y"),
        ("cancel", "action", "do not cancel"),
        ("hold", "skip_hold", "true"),
        ("hold", "exclude", "1"),
    ] {
        let command =
            prepare_command(&workspace, instruction, &format!("trade_id,{name}\nT1,{value}\n"));
        workspace.expect_error(&command, 1, &format!("line 2: {name} is \"{value}\", but"));
    }
    let text = "trade_id,cancel_request\nT1,requested\nT2,\n";
    let command = prepare_command(&workspace, "cancel", text);
    workspace.expect_error(&command, 1, "line 3: an extra column requests the instruction");
    assert_no_trade_is_instructed(&workspace);
}

#[test]
fn a_descriptive_column_is_not_a_flag_of_the_instruction() {
    let workspace = Workspace::start_trading_network("");
    workspace.submit_purchases(&["T1", "T2"]);
    for (instruction, name, [first, second]) in [
        ("hold", "is_held_by_counterparty", ["false", "true"]),
        ("hold", "is_held_for_conflict", ["false", "false"]),
        ("hold", "hold_reason_code", ["1", "2"]),
        ("hold", "credit_approved", ["no", "pending"]),
        ("hold", "days_on_hold", ["0", "1"]),
        ("hold", "hold_until", ["2099-02-01", ""]),
        ("hold", "keep_on_hold", ["Y", "Y"]),
        ("hold", "reason", ["\"Disputed price.\nCall Bob, then Al\"", "client does not hold it"]),
        ("release", "days_on_hold", ["1", "0"]),
        ("release", "is_held_by_counterparty", ["true", "false"]),
        ("release", "hold_id", ["1", "2"]),
        ("release", "remove_hold", ["Y", "Y"]),
        ("release", "release_date", ["$D", ""]),
        ("release", "release_approved", ["approved", "Y"]),
        ("release", "release_approved_by", ["Bob", "Al"]),
        ("release", "approval_required", ["N", "Y"]),
        ("release", "needs_approval", ["N", "Y"]),
        ("release", "approval_status", ["approved", "Approved"]),
        ("release", "approval_pending", ["N", ""]),
        ("release", "not_approved", ["false", "0"]),
        ("release", "no_approval_required", ["N", "Y"]),
        ("release", "release_approval_pending", ["N", "N"]),
        ("release", "release_denied", ["N", ""]),
        ("release", "approval", ["Approved by Bob", "A-17"]),
        ("release", "approval_comment", ["no objections", "n/a"]),
        ("release", "approval_in_review", ["false", ""]),
        ("release", "approved_without_changes", ["true", "Y"]),
        ("hold", "approval_pending", ["Y", "N"]),
        ("cancel", "keep", ["N", ""]),
        ("cancel", "is_cancel_requested_by_counterparty", ["false", "true"]),
    ] {
        let text = format!("trade_id,{name}\nT1,{first}\nT2,{second}\n");
        let report = workspace.get_json(&prepare_command(&workspace, instruction, &text));
        assert_eq!(report["applied_count"], 2, "{instruction} with {name}");
    }
}

#[test]
fn a_control_total_covers_the_amounts_that_the_file_states() {
    let workspace = Workspace::start_trading_network("");
    workspace.submit_purchases(&["T1", "T2"]);
    let (rows, total) = ("trade_id,amount\nT1,10\nT2,10\n", 27);
    let command = prepare_command(&workspace, "hold", &format!("{rows}Total,{total}\n"));
    workspace.expect_error(&command, 1, &format!("but the control total is {total}"));
    for text in ["Amount (EUR)\nT1,10", "trade_date\nT1,$D"] {
        let command = prepare_command(&workspace, "hold", &format!("trade_id,{text}\nTotal,20\n"));
        workspace.expect_error(&command, 1, "line 3: 20 may be a control total");
    }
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
