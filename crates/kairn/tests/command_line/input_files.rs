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
fn a_column_that_contradicts_its_trade_refuses_the_file() {
    let workspace = Workspace::start_trading_network("");
    let today = workspace.trade_date.to_string();
    let columns = [
        ("currency", "USD", "eur"),
        ("Sttlm Ccy", "US Dollar", "€"),
        ("Währung", "CHF", "EUR"),
        ("Settlement Date", "2140-01-02", &*today),
        ("SettlDate", "21400102", "20200102"),
        ("value_date", "T+2", "T+0"),
        ("Valuta", "2140-01-02", &*today),
        ("Lieferung", "2.1.2140", "2.1.2020"),
        ("Date", "2020-01-02", &*today),
        ("Side", "SELL", "Buy"),
        ("B/S", "S", "B"),
        ("type", "Sale", "bond"),
        ("trade_type", "Repo", "outright"),
        ("status", "settled", "Matched"),
        ("OrdStatus", "CXL", "filled"),
        ("is_cancelled", "TRUE", "FALSE"),
        ("Hold Indicator", "Y", ""),
        ("matched", "no", "yes"),
        ("payment_type", "FREE", "APMT"),
        ("Settlement Type", "FoP", "DvP"),
        ("price", "125.00", "1.25"),
        ("Unit Price", "126", "125"),
        ("Cancelled (Y/N)", "Y", "N"),
        ("Price [EUR]", "12.50", "1.25"),
        ("Value Date (YYYYMMDD)", "21400102", "20200102"),
        ("Date (Value)", "2140-01-02", "2020-01-02"),
        ("Type (Buy/Sell)", "Sell", "Buy"),
        ("Approved (DD/MM/YYYY)", "02/01/2140", "02/01/2020"),
        ("Net Amount", "1260", "1250"),
        ("Qty", "11", "10"),
        ("counterparty", "OTHRDEFF", "SELLFRPPXXX"),
        ("security", "AU0000XVGZA3", "Apple Inc."),
        ("note", "Cancelled", "replaces a cancelled order"),
    ];
    let trade = format_trade(&workspace, "T1");
    for (name, value, _) in columns {
        workspace.write_file("trades.csv", &format!("{TRADES_HEADER},{name}\n{trade},{value}\n"));
        workspace.expect_error(SUBMIT, 1, &format!("line 2: {name} is \"{value}\", but"));
    }
    for title in ["Currency: USD", "Settlement date,2140-01-02", "All amounts in GBP"] {
        workspace.write_file("trades.csv", &format!("{title}\n{TRADES_HEADER}\n{trade}\n"));
        workspace.expect_error(SUBMIT, 1, "nothing was sent");
    }
    for (title, label) in [
        ("Desk:,Rates,Settlement date:,2140-01-02,,,", "Settlement date"),
        ("Desk,Rates,Settlement date,2140-01-02", "Settlement date"),
        ("Count: 1; Value date: 2140-01-02", "Value date"),
        ("Trades (value date 2.1.2140)", "Trades value date"),
        ("Desk: Rates | Status: cancelled", "Status"),
        ("Desk:,,Side:,sell", "Side"),
        ("Desk=Rates Side=sell", "Side"),
        ("Zero coupon bonds (value date\u{a0}2140-01-02)", "Zero coupon bonds value date"),
        ("Date (settlement): 2140-01-02", "Date (settlement)"),
        ("Desk:,Rates,Status:,Cancelled at 12:30", "Status"),
        ("Desk:,,Status: cancelled", "Status"),
        ("Desk: Rates / Value date: 09-Feb-2140", "Rates / Value date"),
        ("Desk,Rates,Settlement date,T+2", "Settlement date"),
    ] {
        workspace.write_file("trades.csv", &format!("{title}\n{TRADES_HEADER}\n{trade}\n"));
        workspace.expect_error(SUBMIT, 1, &format!("line 3: {label} is "));
        workspace.expect_error(&format!("{SUBMIT} --ignore-column Desk"), 1, "nothing was sent");
    }
    workspace.write_file("trades.csv", &format!("{trade}\n{TRADES_HEADER}\n"));
    workspace.expect_error(SUBMIT, 1, "line 1: a data row precedes the header");
    assert_no_trade_is_pending(&workspace);

    let (names, values) = (columns.map(|it| it.0).join(","), columns.map(|it| it.2).join(","));
    let text = format!(
        "Trades in EUR\nDesk:,Rates,Status:,,Side:,buy,Maturity:,2140-01-02,Time: 12:30\n\
         Value date 2.1.2020\nDate (UTC): 2020-01-02\nNext coupon payment date: 2140-01-02\n\
         Dividend payment date,2140-01-02\nNext value date: 2140-01-02\n\
         Trades by value date - 1 trade\nReport: Trades to hold: 2\n{TRADES_HEADER},{names},fee_currency,maturity,first_call_date,Ex-Date,\
         Price (%),Net Amount (EUR),Side (Counterparty),Hold (reason)\n\
         {trade},{values},USD,2140-01-02,2140-01-02,2140-01-02,99.5,12.50,sell,late"
    );
    workspace.write_file("trades.csv", &text);
    let report = workspace
        .get_json(&format!("{SUBMIT} --ignore-column FeeCurrency --ignore-column NextValueDate"));
    assert_eq!(report["accepted"], 1);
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
        ("", "", "--expected-count 3", "row count is 2, but the control total is 3"),
        ("Total amount: 125007\n", "", "", "line 1: the total amount is 132"),
        ("Total: EUR 125007\n", "", "", "line 1: the total amount is 132"),
        ("Total (EUR) 125007\n", "", "", "line 1: the total amount is 132"),
        ("Total value: 125007\n", "", "", "line 1: Total value 125007 may be a control total"),
        ("Total value: 125007 cents\n", "", "", "may be a control total"),
        ("Total for 2027-01-09 is 125007\n", "", "", "may be a control total"),
        ("2027-01-09 Total: 125007\n", "", "", "line 1: the total amount is 132"),
        ("Export 2027-01-09,Count,2,Total,125007\n", "", "", "line 1: the total amount is 132"),
        ("Total,132,000,Count,2\n", "", "", "line 1: the total amount is 132"),
        ("File 7,Record count,3\n", "", "", "line 1: the row count is 2"),
        ("2027-01-09T10:00:00Z Records: 3\n", "", "", "line 1: the row count is 2"),
        ("2027-01-09 10:00 CET Rows: 3\n", "", "", "line 1: the row count is 2"),
        ("2027-01-09T10:00:00Z Number of trades: 3\n", "", "", "line 1: the row count is 2"),
        ("2027-01-09 10:00 UTC Total: 100\n", "", "", "line 1: the total amount is 132"),
        ("Record count,3\n", "", "", "line 1: the row count is 2"),
        ("", "\nTotal,,,,3,125007", "", "line 4: the total amount is 132"),
        ("", "\nTotal,,,,4,132", "", "line 4: the total quantity is 3"),
    ] {
        workspace.write_file("trades.csv", &format!("{title}{text}{footer}"));
        workspace.expect_error(&format!("{submit} {option}"), 1, expected);
    }
    assert_no_trade_is_pending(&workspace);

    workspace.write_file("trades.csv", &text);
    assert!(workspace.get_text(&submit).contains("rows read: 2; total amount: 132\n2 accepted"));
    let titles = "Total Return Fund 2027-01-09\nFile 7,Total,132 EUR,Count,2\n";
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
        workspace.write_file("trades.csv", &format!("{TRADES_HEADER},side\n{row},buy\n"));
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
    for ((command, header, row), name, value) in [
        (deposit, "ccy", "USD"),
        (deposit, "Value Date", "2140-01-02"),
        (deposit, "CdtDbtInd", "DBIT"),
        (deposit, "action", "withdraw"),
        (deposit, "status", "returned"),
        (deposit, "isin", ISIN),
        (deposit, "Payment Reference", "PAY-1"),
        (deposit, "Ref", "PAY-1"),
        (deposit, "EndToEndId", "PAY-1"),
        (agreement, "Agreement Mode", "matched"),
        (agreement, "matched", "yes"),
        (agreement, "Art", "Trusted"),
        (listing, "issuer", "2"),
        (listing, "status", "delisted"),
        (listing, "settlement_currency", "AUD"),
        (agreement, "currency", "JPY"),
        (agreement, "valid_until", "2140-01-02"),
        (agreement, "active", "no"),
        (agreement, "isin", ISIN),
    ] {
        workspace.write_file("a.csv", &format!("{header},{name}\n{row},{value}\n"));
        let expected = format!("line 2: {name} is \"{value}\", but");
        workspace.expect_error(&format!("{command} --file a.csv"), 1, &expected);
    }
    for (command, header, row) in [deposit, listing, agreement] {
        workspace.write_file("a.csv", &format!("{header}\n{row}"));
        let command = format!("{command} --file a.csv --expected-count");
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
        workspace.expect_error("deposit --file a.csv", 1, expected);
    }
    assert!(!workspace.get_text("movements").contains(BUYER));

    let text = "member,asset,amount,reference\r$M,EUR,500,R1\r$M,EUR,700,R2\n";
    workspace.write_file("a.csv", &text.replace("$M", BUYER));
    assert_eq!(workspace.get_json("deposit --file a.csv")["total_amount"], "1200");
    assert!(workspace.get_text("movements").contains(BUYER));
}

#[test]
#[should_panic(expected = "known issue K22")]
fn a_file_that_is_cut_inside_its_last_amount_is_refused_without_a_control_total() {
    let workspace = Workspace::start_network();
    let text = format!("member,asset,amount\n{BUYER},EUR,125000\n");
    workspace.write_file("a.csv", &text[..text.len() - 4]);
    let is_credited = workspace.run_command("deposit --file a.csv").status.success();
    assert!(!is_credited, "known issue K22: the deposit of 125000 credited 125");
}
