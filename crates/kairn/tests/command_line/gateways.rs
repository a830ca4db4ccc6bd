//! A gateway's process, from its admission to its removal.

use serde_json::Value;

use crate::fixture::*;

fn wait_for_subscriptions(workspace: &Workspace, expected_count: u64) -> Value {
    workspace.wait_until("status", |it| {
        it["gateways"][0]["status"]["subscription_count"] == expected_count
    })
}

#[test]
fn members_follow_the_admission_draining_and_removal_of_a_gateway() {
    let mut workspace = Workspace::start_trading_network("");
    workspace.start_batches();
    let (key, address) = (workspace.generate_key("gateway"), allocate_address());
    let config = format!(
        "network_file = 'network.toml'\nkey_file = 'key.pem'\nlisten_address = '{address}'\n"
    );
    workspace.write_file("network/gateway/gateway.toml", &config);
    workspace.start_node("gateway", "gateway");
    workspace.wait_for_log("gateway", "has admitted no gateway");
    workspace.expect_error("operator drain-gateway 1", 1, "no replica lists gateway 1");
    let admission = format!("operator add-gateway --id 1 --public-key {key} --address");
    workspace.expect_error(&format!("{admission} no-port"), 1, "host:port");

    workspace.get_text(&format!("{admission} {address}"));
    wait_for_subscriptions(&workspace, 2);
    workspace.submit_purchases(&["relayed"]);
    workspace.wait_for_trade_status("relayed", "settled");
    workspace
        .wait_until("status", |it| it["gateways"][0]["status"]["reply_count"].as_u64() > Some(0));

    workspace.get_text("operator drain-gateway 1");
    wait_for_subscriptions(&workspace, 0);
    assert!(workspace.get_text("status").contains("draining"));
    workspace.get_text("operator remove-gateway 1");
    workspace.wait_until("status", |it| it["gateways"].as_array().unwrap().is_empty());
    workspace.submit_purchases(&["direct"]);
    workspace.wait_for_trade_status("direct", "settled");
    workspace.get_text("audit");
}

#[test]
fn a_drain_does_not_undo_a_concurrent_removal() {
    let workspace = Workspace::start_network();
    let key = workspace.generate_key("gateway");
    workspace.get_text(&format!("operator add-gateway --id 1 --public-key {key} --address a:1"));
    // A silent replica delays any read that waits for all of them.
    workspace.pause_node("replicas/3");
    let mut drain = workspace.create_command("operator drain-gateway 1").spawn().unwrap();
    workspace.wait_until("operator remove-gateway 1", |_| true);
    drain.wait().unwrap();
    workspace.expect_error("directory --key network/gateway/key.pem", 1, "not admitted");
}
