//! The close-out of a default, and the defaulter's removal.

use crate::fixture::*;

#[test]
fn counterparty_closes_out_a_defaulter_that_is_then_removed() {
    let mut workspace = Workspace::start_trading_network("");
    workspace.get_text(&format!("funding stop --as {BUYER}"));
    workspace.start_batches();
    workspace.submit_purchases(&["T1", "T2"]);
    let remove = format!("operator remove-member {BUYER}");
    workspace.expect_error(&remove, 1, "not suspended");
    workspace.get_text(&format!("operator declare-default {BUYER}"));
    assert!(workspace.get_text("directory").contains("in default"));
    let withdraw = |key| format!("withdraw EUR 10000 --idempotency-key {key} --as {BUYER}");
    workspace.expect_error(&withdraw("first"), 1, "in default");

    workspace.wait_for_trade_status("T2", "pending");
    let report = workspace.get_json(&format!("cancel --counterparty {BUYER} --as {SELLER}"));
    assert_eq!(report["cancelled_count"], 2);
    workspace.kill_node(&format!("members/{BUYER}"));
    workspace.start_member(BUYER);
    for bic in [BUYER, SELLER] {
        workspace.wait_until(&format!("trade T2 --as {bic}"), |it| it["status"] == "cancelled");
    }
    workspace.expect_error(&remove, 1, "has a balance");

    workspace.get_text(&format!("operator reinstate {BUYER}"));
    workspace.get_text(&withdraw("second"));
    workspace.get_text(&format!("operator suspend {BUYER}"));
    workspace.get_text(&remove);
    workspace.get_text(&remove);
    let directory = workspace.get_text("directory");
    assert!(directory.contains("removed") && !directory.contains("suspended"), "{directory}");
    let key = format!("--key network/members/{BUYER}/key.pem");
    workspace.expect_error(&format!("directory {key}"), 1, "not admitted");
    workspace.expect_error(&format!("deposit {BUYER} EUR 1"), 1, "removed");
    workspace.expect_error(&format!("operator reinstate {BUYER}"), 1, "removed");
    workspace.get_text(&format!("deposit {SELLER} EUR 1"));
    workspace.wait_for_holding(SELLER, "EUR", "balance", "1");
    workspace.get_text("audit");
}
