//! What `status` and the commands that change the replicas count.

use crate::fixture::*;

fn start_replicas(replica_count: usize) -> Workspace {
    let mut workspace = Workspace::new();
    workspace.create_network(replica_count);
    (1..=replica_count).for_each(|id| workspace.start_replica(id));
    workspace.wait_for_replicas(replica_count);
    workspace
}

/// Returns the options that describe a new replica `id`.
fn configure_options(workspace: &Workspace, id: usize) -> String {
    let (key, address) = workspace.configure_replica(id);
    format!("--id {id} --public-key {key} --address {address}")
}

#[test]
fn removal_is_refused_if_the_signers_of_an_unsettled_batch_would_lack_a_running_majority() {
    let mut workspace = start_replicas(5);
    workspace.kill_node("replicas/5");
    wait_for_condition("replica 4 cannot be removed", || {
        workspace.run_command("operator remove-replica 4").status.success()
    });
    // No batch closes, so all five are still the signers.
    wait_for_condition("the remaining replicas do not all serve", || {
        let message = workspace.expect_error("operator remove-replica 3", 1, "");
        let is_refused_for_signers = message.contains("majority of replicas 1, 2, 3, 4");
        // An earlier guard refuses while an election follows the removal of a leader.
        assert!(is_refused_for_signers || message.contains("replicas serve now"), "{message}");
        is_refused_for_signers
    });
}

#[test]
fn replacement_during_a_pause_needs_force() {
    let workspace = start_replicas(3);
    workspace.start_batches();
    workspace.get_text("operator pause");
    let command = format!("operator replace-replica 3 {}", configure_options(&workspace, 4));
    workspace.expect_error(&command, 1, "stays a signer");
    workspace.get_text(&format!("{command} --force"));
    let output = String::from_utf8(workspace.run_command("status").stdout).unwrap();
    assert!(output.contains("a majority of replicas 1, 2, 3 must sign"), "{output}");
}

#[test]
fn replacement_returns_once_the_old_key_is_revoked_and_can_be_repeated_after_each_step() {
    let workspace = start_replicas(5);
    let command = format!("operator replace-replica 5 {}", configure_options(&workspace, 6));
    workspace.get_text(&command);
    let status = workspace.get_json("status");
    assert_eq!(status["replicas"][0]["status"]["voters"], serde_json::json!([1, 2, 3, 4]));
    workspace.get_text(&command);

    let workspace = start_replicas(3);
    workspace.get_text("operator remove-replica 3");
    workspace.get_text("operator remove-replica 3");
    let options = configure_options(&workspace, 4);
    workspace.expect_error(&format!("operator replace-replica 9 {options}"), 1, "replica");
    let replicas = workspace.get_json(&format!("operator replace-replica 3 {options}"));
    assert_eq!(replicas[2]["id"], 4);
}

#[test]
fn replica_without_an_address_is_counted() {
    let mut workspace = start_replicas(3);
    workspace.kill_node("replicas/3");
    let network = workspace.read_file("network/network.toml");
    let last_replica_offset = network.rfind("[[replicas]]").unwrap();
    workspace.write_file("network/network.toml", &network[..last_replica_offset]);
    let status = workspace.wait_until("status", |status| status["replicas"][2]["id"] == 3);
    assert!(status["replicas"][2]["error"].as_str().unwrap().contains("address"), "{status}");
    workspace.expect_error("operator remove-replica 2", 1, "no majority");
    workspace.expect_error("operator export-network exported.toml", 1, "address of replica 3");
}

#[test]
fn status_reports_no_outage_while_a_single_replica_waits_for_a_second() {
    let workspace = start_replicas(1);
    workspace.start_batches();
    workspace
        .get_text(&format!("operator add-replica --force {}", configure_options(&workspace, 2)));
    assert_eq!(workspace.get_json("status")["is_available"], true);
    workspace.get_text("operator remove-replica 2");
}
