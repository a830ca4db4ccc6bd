//! Rotation and recovery of keys.

use std::fs;

use crate::fixture::*;

#[test]
fn a_rotation_revokes_the_old_key_and_can_be_resumed() {
    let workspace = Workspace::start_network();
    let copy_file = |from, to| fs::copy(workspace.get_path(from), workspace.get_path(to)).unwrap();
    copy_file("network/operator/key.pem", "old.pem");
    let rotation = workspace.get_json("key rotate --as operator");
    workspace.expect_error("directory --key old.pem", 1, "was replaced");

    // The files as a crash leaves them between the ledger's change and the rename.
    copy_file("network/operator/key.pem", "network/operator/key.pem.new");
    copy_file("old.pem", "network/operator/key.pem");
    assert_eq!(workspace.get_json("key rotate --as operator"), rotation);
    workspace.get_text(&format!("operator suspend {SELLER}"));

    workspace.get_text(&format!("key rotate --key network/members/{BUYER}/recovery-key.pem"));
    workspace.expect_error(&format!("key rotate --as {BUYER}"), 1, "rotate-key");
}

#[test]
fn the_operator_keeps_its_key_for_a_restore_from_before_a_rotation() {
    let mut workspace = Workspace::start_trading_network("");
    let old_key = workspace.get_text("key show network/operator/key.pem");
    workspace.get_text("backup backup");
    workspace.get_text("key rotate --as operator");
    (1..=3).for_each(|id| workspace.kill_node(&format!("replicas/{id}")));
    for id in 1..=3 {
        fs::remove_dir_all(workspace.get_path(&format!("network/replicas/{id}/data"))).unwrap();
        workspace.get_text(&format!(
            "restore backup --config network/replicas/{id}/replica.toml --allow-lost-majority"
        ));
        workspace.start_replica(id);
    }
    workspace.wait_until("directory members --as auditor", |_| true);
    workspace.expect_error(&format!("operator suspend {SELLER}"), 1, "was replaced");

    let key_file = format!("network/operator/key.pem.replaced-{old_key:.16}");
    workspace.get_text(&format!("key rotate --key {key_file}"));
    workspace.get_text(&format!("operator suspend {SELLER} --key {key_file}"));
}

#[test]
fn a_member_rotates_its_key_and_recovers_from_its_loss() {
    let mut workspace = Workspace::start_network();
    workspace.start_member(BUYER);
    workspace.get_text(&format!("deposit {BUYER} EUR 900"));
    workspace.get_text(&format!("rotate-key --as {BUYER}"));
    workspace.wait_until(&format!("authorise EUR 500 --idempotency-key a --as {BUYER}"), |_| true);
    workspace.wait_for_holding(BUYER, "EUR", "standing_cap", "500");

    workspace.kill_node(&format!("members/{BUYER}"));
    let directory = format!("network/members/{BUYER}");
    let key_file = format!("{directory}/key.pem");
    fs::rename(workspace.get_path(&key_file), workspace.get_path("stolen.pem")).unwrap();
    fs::remove_dir_all(workspace.get_path(&format!("{directory}/data"))).unwrap();
    let recover = format!("key recover --recovery-key {directory}/recovery-key.pem --new-key");
    workspace.expect_error(&format!("{recover} stolen.pem"), 1, "already registered");
    workspace.get_text(&format!("{recover} {key_file}"));
    workspace.expect_error("directory --key stolen.pem", 1, "was replaced");

    workspace.start_member(BUYER);
    workspace.wait_for_holding(BUYER, "EUR", "balance", "900");
    workspace.wait_for_holding(BUYER, "EUR", "standing_cap", "0");
}
