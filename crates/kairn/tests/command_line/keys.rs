//! Rotation and recovery of keys.

use std::{cell::OnceCell, fs, io::Write};

use rustix::fs::{CWD, Mode, OFlags, mkfifoat};

use crate::fixture::*;

#[test]
fn a_rotation_revokes_the_old_key_and_can_be_resumed() {
    let workspace = Workspace::start_network();
    let copy_file = |from, to| fs::copy(workspace.get_path(from), workspace.get_path(to)).unwrap();
    copy_file("network/operator/key.pem", "old.pem");
    workspace.get_json("key rotate --as operator");
    workspace.expect_error("directory --key old.pem", 1, "was replaced");

    // The files as a crash leaves them between the ledger's change and the rename.
    copy_file("network/operator/key.pem", "network/operator/key.pem.new");
    copy_file("old.pem", "network/operator/key.pem");
    copy_file("network/operator/key.pem.new", "leaked.pem");
    let rotation = workspace.get_json("key rotate --as operator");
    assert_eq!(
        workspace.get_json("key show network/operator/key.pem")["public_key"],
        rotation["public_key"]
    );
    workspace.expect_error("directory --key leaked.pem", 1, "was replaced");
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

    workspace.get_text(&format!("directory --key network/operator/key.pem.replaced-{old_key:.16}"));
    let lost_key = workspace.get_text("key show network/operator/key.pem");
    workspace.get_text("key rotate --as operator");
    workspace.get_text(&format!("operator suspend {SELLER}"));
    // The restore of a later backup would need this one.
    for key in [old_key, lost_key] {
        assert_eq!(
            workspace.get_text(&format!("key show network/operator/key.pem.replaced-{key:.16}")),
            key
        );
    }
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

#[test]
fn a_rotation_or_recovery_never_registers_a_key_that_existed_before_it() {
    let mut workspace = Workspace::start_network();
    workspace.start_member(BUYER);
    workspace.generate_key("leaked");
    let copy_file = |from: &str, to: &str| {
        fs::copy(workspace.get_path(from), workspace.get_path(to)).unwrap();
    };
    let directory = format!("network/members/{BUYER}");
    copy_file(&format!("{directory}/key.pem"), "former.pem");
    let recover = format!("key recover --recovery-key {directory}/recovery-key.pem --new-key");
    for (arguments, key_file, extension) in [
        ("key rotate --as operator".to_owned(), "network/operator/key.pem".to_owned(), "new"),
        (format!("rotate-key --as {BUYER}"), format!("{directory}/key.pem"), "next"),
        (format!("{recover} recovered.pem"), "recovered.pem".to_owned(), "new"),
    ] {
        copy_file("network/leaked/key.pem", &format!("{key_file}.{extension}"));
        workspace.get_text(&arguments);
        workspace.get_text(&format!("directory --key {key_file}"));
        workspace.expect_error("directory --key network/leaked/key.pem", 1, "not admitted");
    }
    workspace.expect_error(&format!("{recover} former.pem"), 1, "move that file away");
    workspace.expect_error("directory --key former.pem", 1, "was replaced");
}

#[test]
fn a_rotation_resumes_from_the_key_of_any_earlier_attempt() {
    let workspace = Workspace::start_network();
    let copy_file = |from, to| fs::copy(workspace.get_path(from), workspace.get_path(to)).unwrap();
    copy_file("network/operator/key.pem", "old.pem");
    workspace.get_text("key rotate --as operator");
    // The first attempt's command applied after the second attempt had written its key.
    copy_file("network/operator/key.pem", "old.pem.new-0123456789abcdef");
    workspace.generate_key("second");
    copy_file("network/second/key.pem", "old.pem.new");
    workspace.get_text("key rotate --key old.pem");
    workspace.get_text(&format!("operator suspend {SELLER} --key old.pem"));
}

#[test]
fn a_member_rotates_its_key_after_every_replica_of_its_network_file_has_stopped() {
    let mut workspace = Workspace::start_network();
    // The node's file lists only replica 3. The node learns of replica 4 from the ledger.
    let (key, address) = workspace.configure_replica(4);
    workspace
        .get_text(&format!("operator add-replica --id 4 --public-key {key} --address {address}"));
    workspace.get_text("operator export-network network/network.toml");
    workspace.start_replica(4);
    workspace.wait_for_replicas(4);
    let path = workspace.get_path("network/network.toml");
    let complete = kairn_api::NetworkConfig::load(&path).unwrap();
    let mut partial = complete.clone();
    partial.replicas.retain(|replica| replica.id.0 == 3);
    partial.save(&path).unwrap();
    workspace.start_member(BUYER);
    complete.save(&path).unwrap();
    workspace.wait_until(&format!("authorise EUR 1 --idempotency-key a --as {BUYER}"), |_| true);
    workspace.kill_node("replicas/3");
    workspace.wait_until(&format!("authorise EUR 1 --idempotency-key b --as {BUYER}"), |_| true);
    workspace.get_text(&format!("rotate-key --as {BUYER}"));
}

#[test]
fn a_member_starts_although_its_key_is_replaced_after_it_has_looked_for_a_new_one() {
    let mut workspace = Workspace::start_network();
    let directory = format!("network/members/{BUYER}");
    // The process waits at this pipe, in its search for the key of an interrupted rotation.
    let candidate_path = workspace.get_path(&format!("{directory}/key.pem.next"));
    mkfifoat(CWD, &candidate_path, Mode::RUSR | Mode::WUSR).unwrap();
    workspace.start_node(&format!("members/{BUYER}"), "member");
    let mut pipe = OnceCell::new();
    wait_for_condition("the process has not opened key.pem.next", || {
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        rustix::fs::open(&candidate_path, flags, Mode::empty()).is_ok_and(|it| pipe.set(it).is_ok())
    });

    workspace.get_text(&format!(
        "key recover --recovery-key {directory}/recovery-key.pem --new-key new.pem"
    ));
    let new_key = workspace.read_file("new.pem");
    fs::rename(workspace.get_path("new.pem"), &candidate_path).unwrap();
    // That search finds an unregistered key, as it does while the rotation is in transit.
    workspace.generate_key("unregistered");
    let unregistered_key = workspace.read_file("network/unregistered/key.pem");
    fs::File::from(pipe.take().unwrap()).write_all(unregistered_key.as_bytes()).unwrap();

    workspace.wait_until(&format!("funding --as {BUYER}"), |it| it["node"]["is_ready"] == true);
    assert_eq!(workspace.read_file(&format!("{directory}/key.pem")), new_key);
}

#[test]
fn a_rotation_ignores_the_lock_of_its_directory_and_refuses_a_concurrent_one() {
    let workspace = Workspace::start_network();
    // A running node or cluster holds this lock on its directory.
    let directory = fs::File::open(workspace.get_path("network/operator")).unwrap();
    directory.lock_shared().unwrap();
    let lock_file = fs::File::create(workspace.get_path("network/operator/key.pem.lock")).unwrap();
    lock_file.lock().unwrap();
    workspace.expect_error("key rotate --as operator", 1, "another command is replacing");
    lock_file.unlock().unwrap();
    workspace.get_text("key rotate --as operator");
}
