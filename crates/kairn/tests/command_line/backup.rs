//! `backup` and `restore`.

use std::{fs, time::Duration};

use serde_json::Value;

use crate::fixture::*;

const MEMBERS: [&str; 2] = [BUYER, SELLER];

/// Starts a network that takes a snapshot every third batch, and settles the trade `EARLY`.
fn start_settling_network() -> Workspace {
    let workspace = Workspace::start_trading_network(SMALL_FILE_TUNING);
    workspace.start_batches();
    assert_eq!(workspace.submit_purchases(&["EARLY"])["accepted"], 1);
    workspace.wait_for_trade_status("EARLY", "settled");
    workspace.wait_for_snapshot();
    workspace
}

fn restore_replica(workspace: &Workspace, id: usize) -> Value {
    workspace.get_json(&format!("restore backup --config network/replicas/{id}/replica.toml"))
}

fn allow_lost_majority(workspace: &Workspace, id: usize) {
    let config = format!("network/replicas/{id}/replica.toml");
    workspace.get_text(&format!("restore --config {config} --allow-lost-majority"));
}

pub fn remove_data(workspace: &Workspace, node: &str) {
    fs::remove_dir_all(workspace.get_path(&format!("network/{node}/data"))).unwrap();
}

pub fn resume_after_loss(workspace: &Workspace) {
    for bic in MEMBERS {
        workspace.get_text(&format!("funding resume --as {bic}"));
    }
    workspace.get_text("operator resume");
}

fn flip_last_byte(workspace: &Workspace, directory: &str) {
    let files = fs::read_dir(workspace.get_path(directory)).unwrap();
    let path = files.map(|entry| entry.unwrap().path()).min().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_restored_cluster_has_every_trade_of_the_backup_and_members_detect_the_loss() {
    let mut workspace = start_settling_network();
    workspace.get_text("backup backup");
    // The schedule moves away, so that `UNSETTLED` is only in the log after the last snapshot.
    workspace.get_text("operator schedule --first-close 2100-01-01T00:00:00Z");
    workspace.submit_purchases(&["UNSETTLED"]);
    let backup = workspace.get_json("backup backup");
    assert_eq!(backup["accepted_trade_count"], 2);

    workspace.start_batches();
    workspace.submit_purchases(&["LOST"]);
    workspace.wait_for_trade_status("LOST", "settled");
    workspace.wait_for_holding(BUYER, ISIN, "balance", "3");
    workspace.wait_for_snapshot();
    workspace.get_text("backup later-backup");
    for id in 1..=3 {
        workspace.kill_node(&format!("replicas/{id}"));
        remove_data(&workspace, &format!("replicas/{id}"));
    }
    for id in 1..=3 {
        assert_eq!(restore_replica(&workspace, id)["settled_digest"], backup["settled_digest"]);
        workspace.start_replica(id);
    }
    workspace.wait_for_log("replicas/1", "--allow-lost-majority");
    workspace.expect_error("status", 1, "no majority");
    for id in 1..=3 {
        workspace.kill_node(&format!("replicas/{id}"));
        allow_lost_majority(&workspace, id);
        workspace.start_replica(id);
    }
    workspace.wait_for_replicas(3);
    workspace.expect_error("backup later-backup", 1, "does not continue this backup");

    for bic in MEMBERS {
        let node = format!("members/{bic}");
        workspace.wait_for_log(&node, "the cluster has gone back behind what this member holds");
        assert!(!workspace.wait_for_exit(&node).success());
        remove_data(&workspace, &node);
        workspace.start_member(bic);
    }
    let report = workspace.submit_purchases(&["EARLY", "UNSETTLED", "LOST"]);
    assert_eq!([&report["duplicate"], &report["accepted"]], [2, 1]);
    workspace.get_text(&format!("submit purchases.csv --as {SELLER}"));
    resume_after_loss(&workspace);
    workspace.start_batches();
    workspace.wait_for_holding(BUYER, ISIN, "balance", "3");
    workspace.wait_for_holding(SELLER, "EUR", "balance", "30");
    let audit = workspace.wait_until("audit", |audit| audit["settled"] == 3);
    assert_eq!([&audit["accepted"], &audit["pending"]], [3, 0]);

    // The new history passes the old one's length, and still differs from it.
    let old_batch =
        workspace.get_json("backup later-backup --verify-only")["settled_batch"].clone();
    workspace.wait_until(&format!("batch {old_batch}"), |batch| !batch["certificate"].is_null());
    workspace.wait_for_snapshot();
    workspace.expect_error("backup later-backup", 1, "the backup failed");
    workspace.get_text("backup later-backup --verify-only");
}

/// Stops every replica, and restores the backup on it.
fn restore_all_replicas(workspace: &mut Workspace) {
    (1..=3).for_each(|id| workspace.kill_node(&format!("replicas/{id}")));
    for id in 1..=3 {
        remove_data(workspace, &format!("replicas/{id}"));
        restore_replica(workspace, id);
    }
}

pub fn start_restored_cluster(workspace: &mut Workspace) {
    restore_all_replicas(workspace);
    for id in 1..=3 {
        allow_lost_majority(workspace, id);
        workspace.start_replica(id);
    }
    // As the runbook says. Until then, a slow replica can begin a further history epoch.
    workspace.wait_for_replicas(3);
}

#[test]
fn a_backup_has_the_files_of_waiting_trades_and_verifies_them() {
    let mut workspace = start_settling_network();
    // The seller has 99 units left.
    let trade_ids = Vec::from_iter((0..300).map(|index| format!("SHORT-{index}")));
    assert_eq!(workspace.submit_purchases(&trade_ids)["accepted"], 300);
    workspace.wait_for_holding(BUYER, ISIN, "balance", "100");
    workspace.wait_for_snapshot();
    workspace.get_text("backup backup");
    let files = fs::read_dir(workspace.get_path("backup/snapshots/files")).unwrap();
    let mut paths = files.map(|entry| entry.unwrap().path());
    let path = paths.find(|path| fs::read(path).unwrap().starts_with(b"KAIRNPAG")).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[100] ^= 1;
    fs::write(path, bytes).unwrap();
    workspace.expect_error("backup backup --verify-only", 1, "is absent or damaged");
    workspace.get_text("backup backup");

    for bic in MEMBERS {
        workspace.kill_node(&format!("members/{bic}"));
        remove_data(&workspace, &format!("members/{bic}"));
    }
    start_restored_cluster(&mut workspace);
    MEMBERS.iter().for_each(|bic| workspace.start_member(bic));
    workspace.get_text(&format!("deposit {SELLER} {ISIN} 201"));
    resume_after_loss(&workspace);
    workspace.wait_for_holding(BUYER, ISIN, "balance", "301");
    workspace.wait_until("audit", |audit| audit["settled"] == 301);
}

#[test]
fn a_restored_cluster_is_paused_so_that_a_lost_cancellation_can_be_repeated() {
    let mut workspace = Workspace::start_trading_network("");
    workspace.get_text(&format!("authorise EUR 100 --as {BUYER}"));
    workspace.get_text(&format!("authorise {ISIN} 10 --as {SELLER}"));
    workspace.submit_purchases(&["CANCELLED", "KEPT"]);
    let close_time = jiff::Timestamp::now() + Duration::from_secs(10);
    workspace.get_text(&format!("operator schedule --first-close {close_time:.0}"));
    assert_eq!(workspace.get_json("backup backup")["settled_batch"], 0);
    workspace.get_text("operator schedule --first-close 2100-01-01T00:00:00Z");
    for bic in MEMBERS {
        workspace.get_text(&format!("cancel CANCELLED --as {bic}"));
        workspace.kill_node(&format!("members/{bic}"));
        remove_data(&workspace, &format!("members/{bic}"));
    }

    start_restored_cluster(&mut workspace);
    MEMBERS.iter().for_each(|bic| workspace.start_member(bic));
    wait_for_condition("the restored close is not overdue", || {
        jiff::Timestamp::now() > close_time + Duration::from_secs(3)
    });
    for bic in MEMBERS {
        workspace.get_text(&format!("cancel CANCELLED --as {bic}"));
    }
    resume_after_loss(&workspace);
    workspace.wait_for_trade_status("KEPT", "settled");
    workspace.wait_for_trade_status("CANCELLED", "cancelled");
}

#[test]
fn a_deposit_that_runs_across_a_restore_does_not_credit_the_new_owner_of_a_member_id() {
    let bics = ["AAAADEFF", "BBBBDEFF"];
    let mut workspace = Workspace::start_trading_network("");
    workspace.get_text("backup backup");
    let admit_member = |workspace: &Workspace, bic: &str| {
        workspace.get_text(&format!("keygen {bic} --bic {bic}"));
        workspace.get_text(&format!("operator admit-member {bic}/admission.toml"));
    };
    admit_member(&workspace, bics[0]);
    // The command waits for this lock after it has resolved the BIC.
    let journal = fs::File::create(workspace.get_path("journal")).unwrap();
    journal.lock().unwrap();
    let deposit = format!("deposit {} EUR 777 --journal journal --timeout-ms 60000", bics[0]);
    let mut command = workspace.create_command(&deposit);
    let process = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    wait_for_condition("the command does not open its journal", || {
        let mut descriptors = fs::read_dir(format!("/proc/{}/fd", process.id())).unwrap().flatten();
        descriptors.any(|it| fs::read_link(it.path()).is_ok_and(|path| path.ends_with("journal")))
    });
    start_restored_cluster(&mut workspace);
    admit_member(&workspace, bics[1]);
    journal.unlock().unwrap();
    let output = process.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8(output.stderr).unwrap().contains("restored"));
    assert_eq!(workspace.get_json("supply")["assets"][0]["supply"], "10000");
}

#[test]
fn a_repeated_deposit_follows_its_names_after_a_restore_reassigns_their_ids() {
    let (bics, isins) = (["AAAADEFF", "BBBBDEFF"], ["US88160R1014", "US0231351067"]);
    let mut workspace = Workspace::start_trading_network("");
    for bic in bics {
        workspace.get_text(&format!("keygen network/members/{bic} --bic {bic}"));
    }
    let register_names = |workspace: &Workspace, index: usize| {
        let (bic, isin) = (bics[index], isins[index]);
        workspace.get_text(&format!("operator admit-member network/members/{bic}/admission.toml"));
        workspace.get_text(&format!("operator list-instruments {isin} --issuer 1"));
    };
    let rows = format!("member,asset,amount\n{},EUR,777\n{BUYER},EUR,5\n", bics[0]);
    workspace.write_file("cash.csv", &rows);
    let deposits = [
        "deposit --file cash.csv --reference R1",
        &format!("deposit {BUYER} {} 9 --reference R2", isins[0]),
    ];
    let count_deposits =
        |workspace: &Workspace| deposits.map(|it| workspace.get_json(it)["deposit_count"].clone());
    workspace.get_text("backup backup");
    register_names(&workspace, 0);
    assert_eq!(count_deposits(&workspace), [2, 1]);

    for bic in MEMBERS {
        workspace.kill_node(&format!("members/{bic}"));
        remove_data(&workspace, &format!("members/{bic}"));
    }
    start_restored_cluster(&mut workspace);
    for index in [1, 0] {
        register_names(&workspace, index);
    }
    assert_eq!(count_deposits(&workspace), [2, 1]);
    assert_eq!(count_deposits(&workspace), [0, 0]);

    let config_name = format!("network/members/{}/member.toml", bics[0]);
    let config = workspace.read_file(&config_name).replace("127.0.0.1:7300", &allocate_address());
    workspace.write_file(&config_name, &config);
    for (bic, expected_cash) in [(bics[0], "777"), (BUYER, "10005")] {
        workspace.start_member(bic);
        workspace.wait_for_holding(bic, "EUR", "balance", expected_cash);
    }
    workspace.wait_for_holding(BUYER, isins[0], "balance", "9");
    assert!(!workspace.get_text(&format!("balances --as {BUYER}")).contains(isins[1]));
}

#[test]
fn the_permission_to_lose_a_majority_is_visible_and_applies_once() {
    let mut workspace = Workspace::start_trading_network("");
    workspace.get_text("backup backup");
    let command = "restore --config network/replicas/1/replica.toml --allow-lost-majority";
    workspace.expect_error(command, 1, "stop the replica");
    restore_all_replicas(&mut workspace);
    for id in 1..=3 {
        allow_lost_majority(&workspace, id);
        workspace.start_replica(id);
        workspace.wait_for_log("replicas/1", "a lost majority is allowed once");
    }
    workspace.wait_until("operator resume", |_| true);

    restore_all_replicas(&mut workspace);
    (1..=3).for_each(|id| workspace.start_replica(id));
    workspace.wait_for_log("replicas/1", "a majority, have lost their disks");
    workspace.expect_error("status", 1, "no majority");
}

#[test]
fn erased_disks_do_not_start_the_network_again() {
    let mut workspace = Workspace::start_network();
    for id in 1..=3 {
        workspace.kill_node(&format!("replicas/{id}"));
        remove_data(&workspace, &format!("replicas/{id}"));
    }
    (1..=3).for_each(|id| workspace.start_replica(id));
    workspace.wait_for_log("replicas/1", "a majority, have lost their disks");
    workspace.expect_error("status", 1, "no majority");
}

/// Restores replicas 1 and 2, with `settings`, to the time before a trade that replica 3 has settled.
fn restore_without_third_replica(settings: &str) -> Workspace {
    let mut workspace = start_settling_network();
    workspace.get_text("backup backup");
    workspace.submit_purchases(&["LOST"]);
    workspace.wait_for_trade_status("LOST", "settled");
    workspace.wait_for_snapshot();
    MEMBERS.iter().for_each(|bic| workspace.kill_node(&format!("members/{bic}")));
    (1..=3).for_each(|id| workspace.kill_node(&format!("replicas/{id}")));
    for id in 1..=2 {
        remove_data(&workspace, &format!("replicas/{id}"));
        restore_replica(&workspace, id);
        allow_lost_majority(&workspace, id);
        workspace.prepend_config(id, "lost_replicas = [3]");
        workspace.prepend_config(id, settings);
        workspace.start_replica(id);
    }
    workspace.wait_until("operator resume", |_| true);
    workspace
}

fn expect_third_replica_to_stop(workspace: &mut Workspace) {
    for id in 1..=2 {
        workspace.kill_node(&format!("replicas/{id}"));
        let name = format!("network/replicas/{id}/replica.toml");
        workspace.write_file(&name, &workspace.read_file(&name).replace("[3]", "[]"));
        workspace.start_replica(id);
    }
    workspace.start_replica(3);
    workspace.wait_for_log("replicas/3", "the cluster has abandoned entries");
    assert!(!workspace.wait_for_exit("replicas/3").success());
    assert!(!workspace.read_file("network/replicas/3/log").contains("readiness: serving"));
}

#[test]
fn a_replica_with_an_abandoned_history_installs_no_snapshot() {
    let mut workspace = restore_without_third_replica(
        "consensus = { retained_log_bytes = 0, max_retained_log_bytes = 0 }",
    );
    let history = fs::read_dir(workspace.get_path("network/replicas/3/data/history")).unwrap();
    // The log is then purged far beyond the last index of replica 3.
    let later_batch = history.count() + 20;
    workspace.wait_until(&format!("batch {later_batch}"), |it| !it["certificate"].is_null());
    expect_third_replica_to_stop(&mut workspace);
    assert!(workspace.read_file("network/replicas/3/log").contains("snapshot download ended"));
}

#[test]
fn a_replica_with_the_history_that_a_restore_abandoned_stops() {
    let mut workspace = restore_without_third_replica("");
    expect_third_replica_to_stop(&mut workspace);

    remove_data(&workspace, "replicas/3");
    workspace.start_replica(3);
    workspace.wait_for_replicas(3);
    // The replica fetches its history in the background.
    assert_eq!(
        workspace.wait_until("backup backup --replica 3", |_| true)["accepted_trade_count"],
        1
    );
}

#[test]
fn a_repeated_backup_copies_only_new_files_and_repairs_damaged_ones() {
    use std::os::unix::fs::MetadataExt;

    let workspace = start_settling_network();
    workspace.get_text("backup backup");
    let get_inode =
        || workspace.get_path("backup/history/000000000001.chunk").metadata().unwrap().ino();
    let inode = get_inode();
    workspace.wait_for_snapshot();
    workspace.get_text("backup backup");
    assert_eq!(get_inode(), inode);
    assert_eq!(workspace.get_json("audit --directory backup")["settled"], 1);

    workspace.get_text("operator schedule --first-close 2100-01-01T00:00:00Z");
    workspace.configure_replica(4);
    for directory in ["history", "snapshots/files", "log"] {
        workspace.submit_purchases(&[directory]);
        workspace.get_text("backup backup");
        workspace.get_text("backup backup --verify-only");
        flip_last_byte(&workspace, &format!("backup/{directory}"));
        workspace.expect_error("backup backup --verify-only", 1, "error:");
        workspace.expect_error("restore backup --config network/replicas/4/replica.toml", 1, "");
    }
}

#[test]
fn one_restored_replica_catches_up_with_the_running_cluster() {
    let mut workspace = Workspace::start_trading_network("");
    // No snapshot exists yet, so the backup is the log from the genesis.
    assert_eq!(workspace.get_json("backup backup")["settled_batch"], 0);
    workspace.submit_purchases(&["LATER"]);
    let restore = "restore backup --config network/replicas/1/replica.toml";
    workspace.expect_error(restore, 1, "stop the replica");
    workspace.kill_node("replicas/1");
    workspace.expect_error(restore, 1, "is not empty");
    remove_data(&workspace, "replicas/1");

    fs::rename(workspace.get_path("backup/log"), workspace.get_path("log")).unwrap();
    workspace.expect_error(restore, 1, "the log page is absent");
    workspace.expect_error("replica --config network/replicas/1/replica.toml", 1, "not finished");
    fs::rename(workspace.get_path("log"), workspace.get_path("backup/log")).unwrap();
    restore_replica(&workspace, 1);
    workspace.start_replica(1);
    workspace.wait_for_replicas(3);
    assert_eq!(workspace.get_json("backup backup --replica 1")["accepted_trade_count"], 1);
}

#[test]
fn a_backup_needs_an_auditor_and_a_directory_of_its_own() {
    let workspace = Workspace::start_trading_network("");
    for role in ["operator", BUYER] {
        workspace.expect_error(&format!("backup backup --as {role}"), 1, "an auditor's key");
    }
    workspace.expect_error("backup backup --verify-only", 1, "no backup into backup has finished");
    workspace.expect_error("backup network", 1, "is not a backup directory");
    workspace.expect_error("backup backup --replica 9", 1, "no replica 9");
    let other = Workspace::new();
    other.create_network(1);
    let directory = workspace.get_path("backup");
    let arguments = format!("backup {} --verify-only", directory.display());
    other.expect_error(&arguments, 1, "is a backup of network");
}

fn list_chunk_names(workspace: &Workspace, backup: &str) -> Vec<std::ffi::OsString> {
    let entries = fs::read_dir(workspace.get_path(&format!("{backup}/history"))).unwrap();
    let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name()).collect();
    names.sort();
    names
}

/// Restores the backup, and appends log entries, but no batch, until the log has passed `log_index`.
fn restore_and_extend_log(workspace: &mut Workspace, log_index: u64) {
    for bic in MEMBERS {
        workspace.kill_node(&format!("members/{bic}"));
        remove_data(workspace, &format!("members/{bic}"));
    }
    start_restored_cluster(workspace);
    MEMBERS.iter().for_each(|bic| workspace.start_member(bic));
    for round in 0.. {
        if workspace.get_json("backup probe")["last_index"].as_u64() > Some(log_index) {
            return;
        }
        (0..10).for_each(|it| drop(workspace.submit_purchases(&[&format!("NEW-{round}-{it}")])));
    }
}

#[test]
fn a_backup_of_a_restored_network_leaves_the_backup_of_the_abandoned_history_intact() {
    let mut workspace = start_settling_network();
    let first_batch = workspace.get_json("backup backup")["settled_batch"].as_u64().unwrap();
    workspace.wait_until(&format!("batch {}", first_batch + 15), |it| !it["certificate"].is_null());
    let previous = workspace.get_json("backup periodic");
    let (last_index, names) =
        (previous["last_index"].as_u64().unwrap(), list_chunk_names(&workspace, "periodic"));
    restore_and_extend_log(&mut workspace, last_index);
    workspace.get_text("operator resume");
    workspace.wait_until("status", |it| {
        it["replicas"][0]["status"]["snapshot_index"].as_u64() > Some(last_index)
    });
    workspace.get_text("operator pause");
    workspace.expect_error("backup periodic", 1, "any earlier one is unchanged");
    assert_eq!(list_chunk_names(&workspace, "periodic"), names);
    assert_eq!(workspace.get_json("backup periodic --verify-only")["last_index"], last_index);
}

#[test]
fn a_backup_of_abandoned_trades_is_not_replaced_although_no_batch_differs() {
    let mut workspace = Workspace::start_trading_network("");
    workspace.get_text("backup backup");
    workspace.submit_purchases(&["ABANDONED"]);
    let last_index = workspace.get_json("backup periodic")["last_index"].as_u64().unwrap();
    restore_and_extend_log(&mut workspace, last_index);
    workspace.expect_error("backup periodic", 1, "does not continue this backup");
    workspace.get_text("backup backup");
}

#[test]
fn a_repeat_completes_an_interrupted_backup_and_silently_replaces_damaged_files() {
    let workspace = start_settling_network();
    fs::create_dir(workspace.get_path("backup")).unwrap();
    workspace.write_file("backup/network.tmp", "");
    workspace.get_text("backup backup");
    for name in ["manifest", "network", "history/000000000001.chunk"] {
        workspace.write_file(&format!("backup/{name}"), "damaged");
        let output = workspace.run_command("backup backup --json");
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
        workspace.get_text("backup backup --verify-only");
    }
}

#[test]
fn a_restore_can_be_repeated_until_the_replica_starts() {
    let mut workspace = Workspace::start_trading_network("");
    workspace.get_text("backup backup");
    workspace.kill_node("replicas/1");
    remove_data(&workspace, "replicas/1");
    fs::create_dir(workspace.get_path("network/replicas/1/data")).unwrap();
    workspace.write_file("network/replicas/1/data/restore-in-progress.tmp", "");
    assert_eq!(restore_replica(&workspace, 1), restore_replica(&workspace, 1));
    workspace.start_replica(1);
    workspace.wait_for_replicas(3);
    workspace.kill_node("replicas/1");
    workspace.expect_error(
        "restore backup --config network/replicas/1/replica.toml",
        1,
        "is not empty",
    );
}
