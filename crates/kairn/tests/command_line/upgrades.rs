//! What an upgrade relies on: rolling restarts and the activation of rules.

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
    let mut workspace = Workspace::start_configured_network(|workspace| {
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
    workspace.get_text(&format!("operator admit-auditor {}", workspace.generate_key("auditor")));
    workspace.start_batches();
    workspace.wait_for_log("replicas/3", "batch 3 needs rules version 3");
    assert!(!workspace.wait_for_exit("replicas/3").success());
    for (batch_id, expected_version) in [(2, 2), (3, 3)] {
        let is_settled = |batch: &Value| !batch["certificate"].is_null();
        let batch = workspace.wait_until(&format!("batch {batch_id}"), is_settled);
        assert_eq!(batch["certificate"]["result"]["rules_version"], expected_version);
    }
    workspace.wait_until("audit", |audit| audit["batch_count"].as_u64() >= Some(3));
}
