//! A file does only what it says.

use crate::fixture::*;

/// The buyer's purchase of 10 units for 1250.
fn format_trade(workspace: &Workspace, trade_id: &str) -> String {
    format!("{trade_id},{BUYER},{SELLER},{ISIN},10,1250,{}", workspace.trade_date)
}

const SUBMIT: &str = "submit trades.csv --as BUYRDEFF";

#[track_caller]
fn assert_no_trade_is_pending(workspace: &Workspace) {
    workspace.submit_purchases(&["LAST"]);
    let pending = workspace.wait_until(&format!("pending --as {BUYER}"), |pending| {
        pending.to_string().contains("LAST")
    });
    assert_eq!(pending["trades"].as_array().unwrap().len(), 1, "{pending}");
}

#[test]
fn an_undeclared_column_or_a_malformed_name_refuses_the_file() {
    let workspace = Workspace::start_trading_network("");
    let trade = format_trade(&workspace, "T1");
    for (names, values, options, expected) in [
        (
            ",Action,HldInd",
            ",Cancel Buy,true",
            "",
            r#"line 1: unknown columns "Action", "HldInd"; "#,
        ),
        (",Action,HldInd", ",Buy,", "--ignore-column action", r#"unknown column "HldInd"; "#),
        (",Счёт,Отмена", ",1,Y", "--ignore-column счёт", r#"unknown column "Отмена"; "#),
        (",#,?", ",1,Y", "--ignore-column #", r#"unknown column "?"; "#),
        (",,note", ",void,a", "--ignore-column note", "line 2: column 8 has no name"),
        (",", ",void", "", "line 2: the row has 8 fields"),
        (",Amount", ",7", "", r#"column amount twice, as "amount" and "Amount""#),
        ("", "", "--ignore-column TradeDate", r#""trade_date" cannot be ignored"#),
    ] {
        workspace.write_file("trades.csv", &format!("{TRADES_HEADER}{names}\n{trade}{values}\n"));
        workspace.expect_error(&format!("{SUBMIT} {options}"), 1, expected);
    }
    let other_trade = format_trade(&workspace, "T2");
    for (valid, malformed, expected) in [
        (BUYER, "buyrdeff", r#"line 3: buyer "buyrdeff" is not a BIC"#),
        (SELLER, "SELL", r#"line 3: seller "SELL" is not a BIC"#),
        (ISIN, "US0378331006", r#"line 3: isin "US0378331006" is not an ISIN"#),
        (",10,", ",10.5,", r#"line 3: quantity "10.5" is not an integer"#),
        (",10,", ",10.000,", r#"line 3: quantity "10.000" is ambiguous"#),
        (",1250,", ",1250.00,", r#"line 3: amount "1250.00" is not an integer"#),
    ] {
        let row = other_trade.replace(valid, malformed);
        workspace.write_file("trades.csv", &format!("{TRADES_HEADER}\n{trade}\n{row}\n"));
        workspace.expect_error(SUBMIT, 1, expected);
    }
    assert_no_trade_is_pending(&workspace);

    let row = trade.replace(",10,", ",10.0,");
    workspace.write_file("trades.csv", &format!("{TRADES_HEADER},,Note,note\n{row},,a,b\n"));
    assert_eq!(workspace.get_json(&format!("{SUBMIT} --ignore-column note"))["accepted"], 1);
    workspace.write_file("trades.csv", &format!("{TRADES_HEADER}\n{trade}\n"));
    assert_eq!(workspace.get_json(SUBMIT)["duplicate"], 1);

    let row = other_trade.replace(&workspace.trade_date.to_string(), "2140-01-02");
    workspace.write_file("trades.csv", &format!("{TRADES_HEADER}\n{row}\n"));
    let report = String::from_utf8(workspace.run_command(SUBMIT).stdout).unwrap();
    assert!(report.contains("is in the future") && !report.contains("settled"), "{report}");
}

#[test]
fn a_title_that_may_change_the_rows_refuses_the_file() {
    let workspace = Workspace::start_trading_network("");
    let today = workspace.trade_date;
    let submit = format!("{SUBMIT} --trade-date {today} --ignore-column Desk");
    let rows =
        format!("trade_id,buyer,seller,isin,quantity,amount\nT1,{BUYER},{SELLER},{ISIN},1,7");
    let write_titles =
        |text: &str| workspace.write_file("trades.csv", &format!("{text}\n{rows}\n"));
    for (title, expected) in [
        ("Status: void", "has an unknown label"),
        ("Storno,ja", "has an unknown label"),
        ("Desk,Rates,Settlement date,T+2", r#""Settlement date: T+2" has the date "T+2""#),
        ("Desk: Rates | Side: sell", r#""Side: sell" has an unknown label"#),
        ("Desk:,,Side:,sell", r#""Side: sell" has an unknown label"#),
        ("Desk=Rates Side=sell", "has an unknown label"),
        ("Currency: USD", "names USD"),
        ("All amounts in GBP", "names GBP"),
        ("Cancellations", "may ask to cancel"),
        ("Trades on hold", "may ask to hold"),
        ("VOID", "submit must not apply the rows"),
        ("Report: Void", "submit must not apply the rows"),
        ("Report: Cancellations", "may ask to cancel"),
        ("Do not settle", "submit must not apply the rows"),
        ("Free of payment", "submit must not apply the rows"),
        (&format!("Reversed,{today}"), "submit must not apply the rows"),
        ("Settlement date T+2", "may be after today"),
        ("Settlement date 09FEB2140", "may be after today"),
        ("Value date - 9.2.40", "may be after today"),
        ("Count: 1; Value date: 2140-01-02", "has a date after today"),
        ("Trades (value date 2.1.2140)", "has a date after today"),
        ("Due 09-Feb-2140", "has a date after today"),
        ("Trades of 2020-01-02", "has an earlier date"),
        ("Trade date: 2020-01-02", "differs from the row's trade date"),
        ("Quantity: 2", "differs from the row's column"),
        ("Holds conflicts: false", "differs from the row's column"),
        (&format_trade(&workspace, "T0"), "line 1: a data row precedes the header"),
    ] {
        write_titles(title);
        workspace.expect_error(&submit, 1, expected);
    }
    assert_no_trade_is_pending(&workspace);

    write_titles(&format!(
        "Holdings and trades, in EUR\nDesk:,Rates,Currency:,EUR\nExported: {today} 12:30 UTC\n\
         Report: Daily trades\nExported by,Operations\n\
         Trade date,{today}\nISIN: {ISIN}\nMaturing 2140-01-02\nhttps://bank.example/trades"
    ));
    assert_eq!(workspace.get_json(&format!("{submit} --ignore-column Maturing"))["accepted"], 1);
}

#[test]
fn a_caption_refuses_only_the_commands_that_it_contradicts() {
    let workspace = Workspace::start_trading_network("");
    workspace.submit_purchases(&["T1"]);
    let trade_ids = format!("trade_id,trade_date\nT1,{}", workspace.trade_date);
    let deposits = format!("member,asset,amount\n{BUYER},EUR,5");
    let agreements = format!("submitter,limit\n{SELLER},5");
    for (command, rows, refused_caption, accepted_caption) in [
        ("hold --as BUYRDEFF", &trade_ids, "Do not hold", "Do not settle"),
        ("release --as BUYRDEFF", &trade_ids, "Keep on hold", "Holds"),
        ("release --as BUYRDEFF", &trade_ids, "Do not release", "To release"),
        ("cancel --as BUYRDEFF", &trade_ids, "Don't cancel", "Void"),
        ("deposit", &deposits, "Reversal", "Payments by value date (1 of 2)"),
        ("agreements --as BUYRDEFF", &agreements, "Matched", "Limits"),
    ] {
        let command = format!("{command} --file a.csv");
        workspace.write_file("a.csv", &format!("{refused_caption}\n{rows}\n"));
        workspace.expect_error(&command, 1, "must not apply the rows");
        workspace.write_file("a.csv", &format!("{accepted_caption}\n{rows}\n"));
        workspace.get_text(&command);
    }
}

#[test]
fn titles_and_column_names_may_be_in_windows_1252() {
    let workspace = Workspace::start_trading_network("");
    let write_title = |title: &[u8]| {
        let row = format!("\n{},x\n", format_trade(&workspace, "T1"));
        let parts = [title, b"\n", TRADES_HEADER.as_bytes(), b",H\xe4ndler", row.as_bytes()];
        std::fs::write(workspace.get_path("trades.csv"), parts.concat()).unwrap();
    };
    let submit = format!("{SUBMIT} --ignore-column Händler");
    write_title(b"Value date\xa02140-02-09");
    workspace.expect_error(&submit, 1, "has a date after today");
    write_title(b"Total: 1250 \x80");
    assert_eq!(workspace.get_json(&submit)["accepted"], 1);
}

const MAPPING: &str = r#"
ignore = ["Comment", "amount"]
titles = ["Daily export"]
rename = { "Deal Ref" = "trade_id", Cents = "amount", Nominal = "quantity" }
require = { Ccy = ["EUR"], Action = ["Buy", "Sell", ""] }

[hold]
require = { Action = ["Hold"] }

[deposit]
rename = { "Deal Ref" = "reference" }
"#;

#[test]
fn one_mapping_serves_several_commands() {
    let workspace = Workspace::start_trading_network("");
    workspace.write_file("bank.toml", MAPPING);
    let submit = format!("{SUBMIT} --mapping bank.toml --trade-date {}", workspace.trade_date);
    let text = format!(
        "Daily export 7\nCcy: eur\nDEAL REF,buyer,seller,isin,Nominal,amount,Cents,Action,Comment\n\
         T1,{BUYER},{SELLER},{ISIN},10,12.50,1250,buy,x\nT2,{BUYER},{SELLER},{ISIN},1,0.07,7,,y\n"
    );
    for (valid, invalid, expected) in [
        (",,y", ",Cancel Buy,y", r#"line 5: Action is "Cancel Buy", but the mapping requires"#),
        ("eur", "JPY", r#"line 2: Ccy is "JPY", but the mapping requires"#),
        ("Comment", "Account", r#"line 3: unknown column "Account""#),
        ("Comment", "quantity", r#"quantity twice, as "Nominal" and "quantity""#),
        ("Daily export", "Storno", "starts with none of the mapping's titles"),
    ] {
        workspace.write_file("trades.csv", &text.replace(valid, invalid));
        workspace.expect_error(&submit, 1, expected);
    }
    workspace.write_file("trades.csv", &text);
    workspace.expect_error(&format!("{submit} --ignore-column ccy"), 1, "contradicts the mapping");
    assert_no_trade_is_pending(&workspace);
    assert_eq!(workspace.get_json(&submit)["total_amount"], "1257");

    let hold = format!("hold --file a.csv --mapping bank.toml --as {BUYER}");
    workspace.write_file("a.csv", "Deal Ref,Action\nT1,Buy\n");
    workspace.expect_error(&hold, 1, r#"Action is "Buy""#);
    workspace.write_file("a.csv", "Deal Ref,Action\nT1,Hold\n");
    assert_eq!(workspace.get_json(&hold)["applied_count"], 1);

    workspace.write_file("a.csv", &format!("member,asset,Cents,Deal Ref\n{BUYER},EUR,5,R1\n"));
    assert_eq!(workspace.get_json("deposit --file a.csv --mapping bank.toml")["deposit_count"], 1);
    let repeat = workspace.get_json(&format!("deposit {BUYER} EUR 5 --reference R1"));
    assert_eq!(repeat["duplicate_count"], 1);

    for (mapping, expected) in [
        ("ignored = ['a']", "unknown field `ignored`"),
        ("[deposit]\nskip = ['a']", "[deposit]: unknown field `skip`"),
        ("rename = { a = 'amuont' }", "names no column"),
        ("[deposit.rename]\na = 'trade_id'", "names no column"),
        ("rename = { 'a b' = 'amount', A_B = 'quantity' }", "twice"),
        ("rename = { a = 'amount' }\nignore = ['A']", "is in ignore, and also"),
        ("require = { a = ['x'] }\nignore = ['A']", "is in ignore, and also"),
        ("require = { a = [] }", "has no value"),
    ] {
        workspace.write_file("bank.toml", mapping);
        workspace.expect_error(&submit, 1, expected);
    }
}

#[test]
fn mangled_or_repeated_identifiers_refuse_the_file_with_their_lines() {
    let workspace = Workspace::start_trading_network("");
    for (trade_id, first_line, expected) in [
        ("2.02701E+13", 2, "trade_id \"2.02701E+13\" is a number in scientific notation"),
        ("202701080000010000", 3, "repeats the trade_id and trade_date of line 2"),
    ] {
        let rows = format!("{}\n", format_trade(&workspace, trade_id)).repeat(5);
        workspace.write_file("trades.csv", &format!("{TRADES_HEADER}\n{rows}"));
        let message = workspace.expect_error(SUBMIT, 1, "nothing was sent");
        for line in first_line..=6 {
            assert!(message.contains(&format!("line {line}: {expected}")), "{message}");
        }
    }
    let trade = format_trade(&workspace, "T1");
    workspace.write_file("trades.csv", &format!("{TRADES_HEADER}\n{trade}T23:30:00-05:00\n"));
    workspace.expect_error(SUBMIT, 1, "without a time");
    assert_no_trade_is_pending(&workspace);
}

#[test]
fn control_totals_reveal_a_truncated_file() {
    let workspace = Workspace::start_trading_network("");
    let submit = format!("{SUBMIT} --trade-date {}", workspace.trade_date);
    let parties = format!("{BUYER},{SELLER},{ISIN}");
    let text =
        format!("trade_id,buyer,seller,isin,quantity,amount\nT1,{parties},1,7\nT2,{parties},2,125");
    for (title, footer, option, expected) in [
        ("", "", "--expected-total 125007", "total amount is 132, but the control total is 125007"),
        ("", "", "", "line 3: the last row ends in a number without a line end"),
        ("", "", "--expected-count 2", "may have been cut inside its amount"),
        ("", "", "--expected-count 3", "row count is 2, but the control total is 3"),
        ("Total amount: 125007\n", "", "", "line 1: the total amount is 132"),
        ("Total: EUR 125007\n", "", "", "line 1: the total amount is 132"),
        ("Total (EUR) 125007\n", "", "", "line 1: the total amount is 132"),
        ("Total value: 125007\n", "", "", "may be a control total"),
        ("Total value: 125007 cents\n", "", "", "may be a control total"),
        ("Total for $D is 125007\n", "", "", "may be a control total"),
        ("$D Total: 125007\n", "", "", "line 1: the total amount is 132"),
        ("Export $D,Count,2,Total,125007\n", "", "", "line 1: the total amount is 132"),
        ("Total,132,000,Count,2\n", "", "", "line 1: the total amount is 132"),
        ("File 7,Record count,3\n", "", "", "line 1: the row count is 2"),
        ("$DT10:00:00Z Records: 3\n", "", "", "line 1: the row count is 2"),
        ("$D 10:00 CET Rows: 3\n", "", "", "line 1: the row count is 2"),
        ("$DT10:00:00Z Number of trades: 3\n", "", "", "line 1: the row count is 2"),
        ("$D 10:00 UTC Total: 100\n", "", "", "line 1: the total amount is 132"),
        ("Record count,3\n", "", "", "line 1: the row count is 2"),
        ("", "\nTotal,,,,3,125007", "", "line 4: the total amount is 132"),
        ("", "\nTotal,,,,4,132", "", "line 4: the total quantity is 3"),
    ] {
        let title = title.replace("$D", &workspace.trade_date.to_string());
        workspace.write_file("trades.csv", &format!("{title}{text}{footer}"));
        workspace.expect_error(&format!("{submit} {option}"), 1, expected);
    }
    assert_no_trade_is_pending(&workspace);

    workspace.write_file("trades.csv", &text);
    let report = workspace.get_text(&format!("{submit} --expected-total 132"));
    assert!(report.contains("rows read: 2; total amount: 132\n2 accepted"));
    let titles =
        format!("Total Return Fund {}\nFile 7,Total,132 EUR,Count,2\n", workspace.trade_date);
    workspace.write_file("trades.csv", &format!("{titles}{text}"));
    assert_eq!(workspace.get_json(&submit)["row_count"], 2);
    workspace
        .write_file("trades.csv", &format!("Count: 2\nTotal: EUR 132\n{text}\nTotal,,,,3,132\n"));
    let report = workspace.get_json(&format!("{submit} --expected-count 2 --expected-total 132"));
    assert!(report["row_count"] == 2 && report["total_amount"] == "132", "{report}");
}

#[test]
fn both_forms_of_a_bic_are_one_member() {
    let workspace = Workspace::start_trading_network("");
    let trade = format_trade(&workspace, "T1");
    let long_trade = trade.replace("DEFF", "DEFFXXX").replace("FRPP", "FRPPXXX");
    for (row, status) in [(long_trade, "accepted"), (trade, "duplicate")] {
        workspace.write_file("trades.csv", &format!("{TRADES_HEADER}\n{row}\n"));
        assert_eq!(workspace.get_json(SUBMIT)[status], 1);
    }
    for bic in ["BUYRDEFFXXX", "LONGDEFFXXX", "LONGDEFF"] {
        workspace.get_text(&format!("keygen {bic} --bic {bic}"));
    }
    workspace.get_text("operator admit-member LONGDEFFXXX/admission.toml");
    for bic in ["BUYRDEFFXXX", "LONGDEFF"] {
        let admission = format!("operator admit-member {bic}/admission.toml");
        workspace.expect_error(&admission, 1, "already registered");
    }
    for (bic, expected_count) in [("LONGDEFFXXX", 1), ("LONGDEFF", 0)] {
        let result = workspace.get_json(&format!("deposit {bic} EUR 5 --reference R1"));
        assert_eq!(result["deposit_count"], expected_count);
    }
}

#[test]
fn the_files_of_the_other_commands_are_checked_too() {
    let workspace = Workspace::start_trading_network("");
    let deposit = ("deposit", "member,asset,amount", "BUYRDEFF,EUR,5");
    let listing = ("operator list-instruments --issuer 1", "isin", "AU0000XVGZA3");
    let agreement = ("agreements --as BUYRDEFF", "submitter,limit", "SELLFRPP,unlimited");
    for (command, header, row) in [deposit, listing, agreement] {
        workspace.write_file(
            "a.csv",
            &format!("{header}\n{}\n", row.replacen(char::is_alphabetic, "?", 1)),
        );
        let field_name = header.split(',').next().unwrap();
        workspace.expect_error(
            &format!("{command} --file a.csv"),
            1,
            &format!("line 2: {field_name} \"?"),
        );
        workspace.write_file("a.csv", &format!("{header},Cancelled (Y/-)\n{row},-\n"));
        workspace.expect_error(&format!("{command} --file a.csv"), 1, "column \"Cancelled (Y/-)\"");
        let command =
            format!("{command} --file a.csv --ignore-column cancelled(y/-) --expected-count");
        workspace.expect_error(&format!("{command} 2"), 1, "the row count is 1");
        workspace.get_text(&format!("{command} 1"));
    }
    workspace.write_file("a.csv", "submitter,limit\nSELLFRPP,5\nSELLFRPPXXX,unlimited\n");
    let expected = "line 3: repeats the submitter of line 2";
    workspace.expect_error("agreements --as BUYRDEFF --file a.csv", 1, expected);
}

#[test]
fn a_conflicting_row_holds_the_counterparty_trade_unless_disabled() {
    let workspace = Workspace::start_trading_network("");
    workspace.submit_purchases(&["HELD", "T1"]);
    for (trade_id, option, expected_held) in [("HELD", "", 1), ("T1", "--no-conflict-hold", 0)] {
        let trade = format_trade(&workspace, trade_id);
        workspace.write_file("trades.csv", &format!("{TRADES_HEADER}\n{trade}\n"));
        let output =
            workspace.run_command(&format!("submit trades.csv --json --as {SELLER} {option}"));
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert_eq!([&report["rejected"], &report["held"]], [1, expected_held]);
    }
    workspace.start_batches();
    workspace.wait_for_trade_status("T1", "settled");
    workspace.wait_for_holding(BUYER, ISIN, "balance", "1");
    workspace.get_text(&format!("release HELD --as {SELLER}"));
    workspace.wait_for_trade_status("HELD", "settled");
}

#[test]
fn a_deposit_file_that_can_be_read_in_two_ways_credits_nothing() {
    let workspace = Workspace::start_network();
    for (text, expected) in [
        ("member,asset,amount,note\n$M,EUR,750,000,\n", "line 2: the row has 5 fields"),
        ("member,note,asset,amount\n$M,\"a,EUR,5\n$M,\"b\" c,EUR,9\n", "line 2: text follows"),
        ("member, asset, amount, reference\n$M, EUR, 5, \"R 1\"\n", "line 2: a space precedes"),
    ] {
        workspace.write_file("a.csv", &text.replace("$M", BUYER));
        workspace.expect_error("deposit --file a.csv --ignore-column note", 1, expected);
    }
    for (last_column, value) in [("amount,reference", "125,R1"), ("reference,amount", "R1,125")] {
        workspace.write_file("a.csv", &format!("member,asset,{last_column}\n{BUYER},EUR,{value}"));
        workspace.expect_error("deposit --file a.csv", 1, "without a line end");
    }
    assert!(!workspace.get_text("movements").contains(BUYER));

    let text = "member,asset,amount,reference\r$M,EUR,500,R1\r$M,EUR,700,R2\n";
    workspace.write_file("a.csv", &text.replace("$M", BUYER));
    assert_eq!(workspace.get_json("deposit --file a.csv")["total_amount"], "1200");
    assert!(workspace.get_text("movements").contains(BUYER));
}
