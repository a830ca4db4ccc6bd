//! Optional terms from a file to a verified statement.

use kairn_protocol::TradeDate;

use crate::fixture::*;

const HEADER: &str =
    "trade_id,buyer,seller,isin,quantity,amount,settlement_date,kind,after,allows_partial";

fn write_trades(workspace: &Workspace, title: &str, rows: &[String]) -> String {
    workspace.write_file("trades.csv", &format!("{title}{HEADER}\n{}\n", rows.join("\n")));
    format!("submit trades.csv --trade-date {}", workspace.trade_date)
}

#[test]
fn a_file_with_every_optional_term_settles_splits_and_verifies() {
    let workspace = Workspace::start_trading_network("");
    let (parties, later_date) =
        (format!("{BUYER},{SELLER}"), TradeDate(workspace.trade_date.0 + 2));
    for (row, expected) in [
        (format!("T,{parties},{ISIN},1,5,,gift,,"), r#"kind "gift" is not dvp, free or payment"#),
        (format!("T,{parties},{ISIN},1,5,,free,,"), r#"amount "5" must be empty or 0"#),
        (format!("T,{parties},{ISIN},,5,,payment,,"), "must be empty for a payment"),
        (format!("T,{parties},{ISIN},1,,,,,"), "amount is empty"),
        (format!("T,{parties},{ISIN},1,5,2001-01-01,,,"), "is before the trade_date"),
        (
            format!("T,{parties},{ISIN},1,5,,,,maybe"),
            r#"allows_partial "maybe" is not true or false"#,
        ),
        (format!("T,{parties},{ISIN},1,5,,,T,"), "line 2: after leads to a cycle"),
    ] {
        let submit = write_trades(&workspace, "", &[row]);
        workspace.expect_error(&format!("{submit} --as {BUYER}"), 1, expected);
    }
    let dated_row = format!("CLOSE,{SELLER},{BUYER},{ISIN},10,101,{later_date},,OPEN,");
    let rows = [
        dated_row.clone(),
        format!("OPEN,{parties},{ISIN},10,100,,,,"),
        format!("FREE,{parties},{ISIN},10,,,Free,,"),
        format!("PAY,{parties},,,7,,payment,,"),
        format!("SHORT,{parties},{ISIN},100,1000,,dvp,,TRUE"),
    ];
    let title = format!("Settlement date: {later_date}\n");
    let submit = write_trades(&workspace, &title, &rows);
    workspace.expect_error(&format!("{submit} --as {BUYER}"), 1, "after today (business date");
    write_trades(&workspace, "", &rows);
    let report = workspace.get_json(&format!("{submit} --as {BUYER}"));
    assert_eq!(
        (&report["accepted"], &report["results"][0]["trade_id"]),
        (&5.into(), &"CLOSE".into())
    );
    assert_eq!(workspace.get_json(&format!("{submit} --as {SELLER}"))["duplicate"], 5);
    write_trades(&workspace, &title, &[dated_row]);
    assert_eq!(workspace.get_json(&format!("{submit} --as {SELLER}"))["duplicate"], 1);

    workspace.get_text(&format!("hold SHORT --as {SELLER}"));
    workspace.start_batches();
    workspace.wait_for_holding(SELLER, ISIN, "balance", "80");
    let text = workspace.get_text(&format!("fails --as {BUYER}"));
    assert!(text.contains("counterparty") && text.contains("1 of 1 fails so far"), "{text}");
    assert!(
        workspace
            .get_text(&format!("pending --as {BUYER}"))
            .contains(&format!("due on {later_date}"))
    );
    assert!(
        workspace
            .get_text(&format!("funding --as {SELLER}"))
            .contains(&format!("settlement date {later_date}: 1 trades"))
    );

    workspace.expect_error(&format!("split OPEN 1 --as {SELLER}"), 1, "is final");
    assert!(workspace.get_text(&format!("split SHORT 80 --as {SELLER}")).contains("SHORT·2"));
    workspace.write_file("children.csv", "trade_id,quantity,allows_partial\nSHORT·1,80,true\n");
    workspace.get_text(&format!("release --file children.csv --as {SELLER}"));
    workspace.wait_for_trade_status("SHORT·1", "settled");
    workspace.wait_for_trade_status("SHORT", "split");
    workspace.wait_for_holding(SELLER, "EUR", "balance", "907");
    workspace.write_file("parent.csv", "trade_id,quantity\nSHORT,100\n");
    workspace.get_text(&format!("hold --file parent.csv --as {BUYER}"));
    assert_eq!(
        workspace.get_json(&format!("trade SHORT·2 --as {BUYER}"))["pending"]["is_held"],
        true
    );
    let text = workspace.get_text(&format!("statement --as {SELLER}"));
    assert!(
        text.contains("\nsplit,") && text.contains(&format!(",not_due,{later_date},,OPEN,")),
        "{text}"
    );
    let statement = workspace.get_text(&format!("statement --json --as {SELLER}"));
    workspace.write_file("statement.json", &statement);
    workspace.get_text("verify statement.json");
    workspace.write_file("statement.json", &statement.replace(r#","kind":"free""#, ""));
    workspace.expect_error("verify statement.json", 1, "not a valid statement");
}
