//! An operator of m of n keys, and an issuer's recovery key.

use std::fs;

use crate::fixture::*;

fn approve_proposal(workspace: &Workspace, file: &str, officers: &[&str]) {
    for officer in officers {
        workspace.get_text(&format!(
            "operator approve {file} --key network/{officer}/key.pem --network absent"
        ));
    }
}

/// Proposes `command` in `file`, has `officers` approve it, and sends it.
fn execute_approved(workspace: &Workspace, command: &str, file: &str, officers: &[&str]) {
    let command = format!("operator {command} --proposal {file}");
    workspace.expect_error(&command, 1, "not sent");
    approve_proposal(workspace, file, officers);
    workspace.get_text(&command);
}

#[test]
fn quorum_resumes_a_paused_network_after_the_loss_of_the_operators_key() {
    let workspace = Workspace::start_trading_network("");
    workspace.start_batches();
    let [a, b, c, d] = ["a", "b", "c", "d"].map(|name| workspace.generate_key(name));
    workspace.expect_error("operator pause --proposal early.json", 1, "no quorum");
    workspace.expect_error(&format!("operator set-quorum {a} {b} --threshold 2"), 1, "fatal");
    execute_approved(
        &workspace,
        &format!("set-quorum {a} {b} {c} --threshold 2"),
        "1.json",
        &["a", "b"],
    );
    assert_eq!(workspace.get_json("operator quorum")["keys"], serde_json::json!([a, b, c]));
    workspace.expect_error(&format!("operator quorum --as {BUYER}"), 1, "permission denied");

    workspace.expect_error("operator pause", 1, "--proposal FILE");
    let pause = "operator pause --proposal 2.json";
    workspace.expect_error(pause, 1, "2 more of the current");
    approve_proposal(&workspace, "2.json", &["c", "c", "d"]);
    workspace.expect_error(pause, 1, "1 more of the current");
    workspace.expect_error("operator resume --proposal 2.json", 1, "holds another command");
    workspace.write_file("edited.json", &workspace.read_file("2.json").replace("true", "false"));
    workspace.expect_error(
        "operator approve edited.json --key network/a/key.pem",
        1,
        "does not match",
    );
    let shown = workspace.get_json("operator approve 2.json --dry-run");
    assert_eq!(shown["command"]["SetPaused"]["is_paused"], true);
    approve_proposal(&workspace, "2.json", &["a"]);
    workspace.get_text(pause);
    workspace.expect_error(pause, 1, "already applied");

    fs::remove_file(workspace.get_path("network/operator/key.pem")).unwrap();
    let new_key = workspace.generate_key("operator");
    let replacement = format!(
        "set-quorum {a} {b} {d} --threshold 2 --operator-key {new_key} --key network/a/key.pem"
    );
    execute_approved(&workspace, &replacement, "3.json", &["a", "b"]);
    workspace.expect_error("operator quorum --key network/c/key.pem", 1, "was replaced");
    workspace.submit_purchases(&["T1"]);
    execute_approved(&workspace, "resume", "4.json", &["b", "d"]);
    workspace.expect_error(pause, 1, "a later proposal has applied");
    workspace.wait_for_trade_status("T1", "settled");
    workspace.get_text("audit");
}

#[test]
fn replacement_of_a_replica_takes_two_proposals_in_one_file() {
    let workspace = Workspace::start_trading_network("");
    let [a, b, key] = ["a", "b", "replica"].map(|name| workspace.generate_key(name));
    execute_approved(&workspace, &format!("set-quorum {a} {b} --threshold 1"), "1.json", &["a"]);
    let command = format!(
        "operator replace-replica 3 --id 4 --public-key {key} --address {} --proposal 2.json",
        allocate_address()
    );
    workspace.wait_for_replicas(3);
    workspace.expect_error(&command, 1, "not sent");
    approve_proposal(&workspace, "2.json", &["a"]);
    workspace.expect_error(&command, 1, "replica 3 was removed");
    approve_proposal(&workspace, "2.json", &["b"]);
    assert_eq!(workspace.get_json(&command)[2]["id"], 4);
}

#[test]
fn recovery_key_replaces_the_lost_key_of_an_issuer() {
    let workspace = Workspace::start_trading_network("");
    let [first, second] = ["first", "second"].map(|name| workspace.generate_key(name));
    workspace.get_text(&format!("operator permit-recovery-key 0 {first}"));
    workspace.get_text(&format!("key add-recovery {first} --as central-bank"));
    let second_key = format!("key add-recovery {second} --as central-bank");
    workspace.expect_error(&second_key, 1, "already registered");
    fs::rename(workspace.get_path("network/central-bank/key.pem"), workspace.get_path("old.pem"))
        .unwrap();
    workspace.get_text(
        "key recover --recovery-key network/first/key.pem --new-key network/central-bank/key.pem",
    );
    workspace.expect_error(&format!("deposit {BUYER} EUR 1 --key old.pem"), 1, "was replaced");
    workspace.get_text(&format!("deposit {BUYER} EUR 1"));
}
