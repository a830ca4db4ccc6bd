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
