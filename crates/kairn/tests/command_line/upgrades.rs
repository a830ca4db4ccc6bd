//! What an upgrade relies on: rolling restarts, the activation of rules, and stored formats.

use serde_json::Value;

use crate::fixture::*;

#[test]
fn a_rolling_restart_under_load_loses_nothing() {
    let workspace = Workspace::new();
    let text = workspace.get_text(
        "bench --rate 2000 --members 8 --instruments 30 --batch-interval-ms 1000 --batches 10 \
         --faults rolling-restart --data-directory scratch",
    );
    let report: Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    assert_eq!([&report["accepted"], &report["settled"]], [20_000, 20_000]);
    assert_eq!(report["faults"][0]["kind"], "rolling-restart");
    assert_eq!(report["is_audited"], true);
}

#[test]
fn new_rules_activate_at_a_logged_batch_once_every_replica_supports_them() {
    let mut workspace = Workspace::start_configured_trading_network(|workspace| {
        // The genesis and the replicas have rules 2.
        let network = workspace.read_file("network/network.toml");
        let newest_rules = format!("rules_version = {}\n", kairn_protocol::RULES_VERSION);
        workspace.write_file(
            "network/network.toml",
            &network.replace(&newest_rules, "rules_version = 2\n"),
        );
        for id in 1..=3 {
            workspace.prepend_config(id, "fault_injection = { control_file = 'faults.toml' }");
            workspace
                .write_file(&format!("network/replicas/{id}/faults.toml"), "rules_version = 2");
        }
    });
    let install_build = |workspace: &mut Workspace, id: usize, rules_version: u32| {
        workspace.kill_node(&format!("replicas/{id}"));
        let faults = format!("rules_version = {rules_version}");
        workspace.write_file(&format!("network/replicas/{id}/faults.toml"), &faults);
        workspace.start_replica(id);
    };
    let activate = "operator activate-rules 3 --first-batch 3";
    for id in 1..=3 {
        workspace.expect_error(activate, 1, "has not reported support for version 3");
        install_build(&mut workspace, id, 3);
        workspace.wait_for_replicas(3);
    }
    workspace.wait_until(activate, |_| true);

    // A replica that is downgraded stops at the first batch under the new rules.
    install_build(&mut workspace, 3, 2);
    workspace.submit_purchases(&["T1"]);
    workspace.start_batches();
    workspace.wait_for_log("replicas/3", "batch 3 needs rules version 3");
    assert!(!workspace.wait_for_exit("replicas/3").success());
    for (batch_id, expected_version) in [(2, 2), (3, 3)] {
        let is_settled = |batch: &Value| !batch["certificate"].is_null();
        let batch = workspace.wait_until(&format!("batch {batch_id}"), is_settled);
        assert_eq!(batch["certificate"]["result"]["rules_version"], expected_version);
    }
    workspace.wait_until("audit", |audit| audit["settled"] == 1);
}

/// Starts the fixture's nodes, and checks each kind of stored file through what only it holds.
fn check_fixture_network(version: u32, is_restored: bool) {
    let mut workspace = Workspace::unpack_fixture(&format!("format-{version}"));
    if is_restored {
        std::fs::remove_dir_all(workspace.get_path("network/replicas/1/data")).unwrap();
        workspace.get_text(
            "restore backup --config network/replicas/1/replica.toml --allow-lost-majority",
        );
    }
    let summary: Value = serde_json::from_str(&workspace.read_file("summary.json")).unwrap();
    workspace.start_replica(1);
    workspace.wait_for_replicas(1);
    let status = &workspace.wait_until("status", |_| true)["replicas"][0]["status"];
    assert!(status["snapshot_index"].as_u64() > Some(0));
    for field in ["settled_digest", "accepted_trade_count"] {
        assert_eq!(status[field], summary[field]);
    }
    let audit = workspace.get_json("audit");
    assert_eq!([&audit["settled"], &audit["pending"]], [100, 1]);
    assert_eq!(audit["settlement_digest"], summary["settled_digest"]);

    workspace.start_member(BUYER);
    workspace.start_member(SELLER);
    let statement = workspace.get_json(&format!("statement {} --as {BUYER}", workspace.trade_date));
    workspace.write_file("new-statement.json", &statement.to_string());
    workspace.get_text("verify new-statement.json");
    workspace.get_text("verify statement.json");
    workspace.get_text(&format!("withdraw EUR 100 --idempotency-key stored --as {BUYER}"));
    workspace.wait_for_holding(BUYER, "EUR", "balance", "8900");
    workspace.wait_for_holding(SELLER, "EUR", "standing_cap", "40");
    let funding = workspace.get_json(&format!("funding --as {SELLER}"));
    assert_eq!(funding["node"]["is_funding_enabled"], false);
    let settled_ids = (1..=100).map(|number| format!("SETTLED-{number}"));
    let trade_ids: Vec<_> = settled_ids.chain(["HELD", "TAIL", "NEW"].map(String::from)).collect();
    let report = workspace.submit_purchases(&trade_ids);
    assert_eq!([&report["duplicate"], &report["accepted"]], [102, 1]);

    workspace.get_text(&format!("funding resume --as {SELLER}"));
    if version == 1 {
        // The fixture has rules 1, under which a node refuses new commands.
        workspace.wait_until("operator activate-rules 3", |_| true);
    }
    if is_restored {
        workspace.get_text("operator resume");
    }
    workspace.start_batches();
    workspace.wait_until(&format!("release HELD --as {BUYER}"), |_| true);
    workspace.wait_for_holding(BUYER, ISIN, "balance", "103");
    workspace.wait_until("audit", |audit| audit["settled"] == 103);
}

#[test]
fn data_directories_of_format_1_open_whole() {
    check_fixture_network(1, false);
}

#[test]
fn a_backup_of_format_1_restores() {
    check_fixture_network(1, true);
}

#[test]
fn data_directories_of_format_2_open_whole() {
    check_fixture_network(2, false);
}

#[test]
fn a_backup_of_format_2_restores() {
    check_fixture_network(2, true);
}
