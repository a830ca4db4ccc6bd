//! How an operator sees the copies of history, and how replicas repair themselves.

use std::{
    fs,
    io::Write,
    os::{fd::OwnedFd, unix::net::UnixStream},
    path::PathBuf,
    process::{Child, Command},
};

use crate::fixture::*;

fn start_settling_network(settings: &str) -> Workspace {
    let mut workspace = Workspace::new();
    workspace.create_network(3);
    for id in 1..=3 {
        workspace.prepend_config(id, settings);
        workspace.start_replica(id);
    }
    workspace.wait_for_replicas(3);
    workspace.start_batches();
    workspace.wait_for_snapshot();
    workspace
}

fn wait_for_status_text(workspace: &Workspace, expected: &str) {
    wait_for_condition(&format!("`kairn status` does not print {expected:?}"), || {
        String::from_utf8_lossy(&workspace.run_command("status").stdout).contains(expected)
    });
}

fn get_second_chunk(workspace: &Workspace, id: usize) -> PathBuf {
    workspace.get_path(&format!("network/replicas/{id}/data/history/000000000002.chunk"))
}

fn wait_until_second_batch_is_unavailable(workspace: &Workspace) {
    wait_for_condition("`kairn status` does not fail for batch 2", || {
        let output = workspace.run_command("status");
        let message = String::from_utf8_lossy(&output.stderr);
        !output.status.success()
            && message.contains("no reachable replica has the history of batch 2")
    });
}

#[test]
fn a_batch_that_no_replica_has_returns_from_a_backup() {
    let mut workspace = start_settling_network(SMALL_FILE_TUNING);
    workspace.get_text(&format!("operator admit-auditor {}", workspace.generate_key("auditor")));
    workspace.get_text("backup backup");
    // The replica that served the backup has the file open, and could still supply it to the others.
    (1..=3).for_each(|id| workspace.kill_node(&format!("replicas/{id}")));
    for id in 1..=3 {
        fs::remove_file(get_second_chunk(&workspace, id)).unwrap();
        workspace.start_replica(id);
    }
    wait_until_second_batch_is_unavailable(&workspace);
    workspace.kill_node("replicas/1");
    let source = workspace.get_path("backup/history/000000000002.chunk");
    fs::copy(source, get_second_chunk(&workspace, 1)).unwrap();
    workspace.start_replica(1);
    wait_for_status_text(&workspace, "3 of 3 copies of every batch");
    workspace.get_text("audit");
}

#[test]
fn the_last_copy_of_a_batch_is_visible_and_cannot_be_removed() {
    let mut workspace = start_settling_network(SMALL_FILE_TUNING);
    wait_for_status_text(&workspace, "3 of 3 copies of every batch");
    workspace.kill_node("replicas/3");
    (1..=2).for_each(|id| fs::remove_file(get_second_chunk(&workspace, id)).unwrap());
    wait_until_second_batch_is_unavailable(&workspace);
    let (key, address) = workspace.configure_replica(4);
    let replace =
        format!("operator replace-replica 3 --id 4 --public-key {key} --address {address}");
    for command in ["operator remove-replica 3", "operator remove-replica 3 --force", &replace] {
        workspace.expect_error(command, 1, "history of batches 2 to 2");
    }
    workspace.start_replica(3);
    wait_for_status_text(&workspace, "3 of 3 copies of every batch");
    workspace.get_text("operator remove-replica 3");
}

#[test]
fn an_unusable_archive_is_reported_and_its_history_is_copied_again() {
    let workspace = start_settling_network(
        "archive_directory = 'archive'\n\
         tuning = { snapshot_interval_batches = 3, local_history_batches = 1 }",
    );
    let get_path = |name| workspace.get_path(&format!("network/replicas/1/{name}"));
    let wait_for_chunk = |directory| {
        let path = get_path(directory).join("000000000001.chunk");
        wait_for_condition(&format!("{} does not exist", path.display()), || path.exists());
    };
    wait_for_chunk("archive");
    // Permissions do not restrict root, so a file replaces the directory. The replica can create
    // a temporary file during the removal.
    wait_for_condition("cannot replace the archive", || {
        let path = get_path("archive");
        fs::remove_dir_all(&path).and_then(|()| fs::write(&path, "")).is_ok()
    });
    wait_for_status_text(&workspace, "replica 1 cannot use its archive");
    wait_for_chunk("data/history");
    fs::remove_file(get_path("archive")).unwrap();
    wait_for_status_text(&workspace, "it has no file `owner`");
    fs::create_dir(get_path("archive")).unwrap();
    fs::write(get_path("archive/owner"), "").unwrap();
    wait_for_chunk("archive");
    workspace.wait_until("status", |it| it["replicas"][0]["storage"]["archive_error"].is_null());
}

struct KillOnDrop(Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn a_replica_restarts_itself_after_its_executable_was_replaced() {
    let mut workspace = Workspace::start_trading_network("");
    workspace.kill_node("replicas/3");
    workspace.write_file("network/replicas/3/faults.toml", "wrong_result = true");
    workspace.prepend_config(3, "fault_injection = { control_file = 'faults.toml' }");
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let executable = directory.path().join("kairn");
    let install = || fs::hard_link(env!("CARGO_BIN_EXE_kairn"), &executable).unwrap();
    install();
    let mut command = Command::new(&executable);
    command.args(["replica", "--config", "replica.toml"]);
    command.current_dir(workspace.get_path("network/replicas/3")).env_clear();
    command.stderr(fs::File::create(workspace.get_path("network/replicas/3/log")).unwrap());
    let _replica = KillOnDrop(command.spawn().unwrap());
    workspace.wait_for_replicas(3);
    fs::remove_file(&executable).unwrap();
    install();

    workspace.submit_purchases(&["T1"]);
    workspace.start_batches();
    wait_for_condition("replica 3 has not started again", || {
        workspace.read_file("network/replicas/3/log").matches("startup: started").count() > 1
    });
}

#[test]
fn the_last_batch_of_a_slow_replica_is_never_behind_an_earlier_read() {
    let workspace = start_settling_network(&format!(
        "fault_injection = {{ control_file = 'faults.toml' }}\n{SMALL_FILE_TUNING}"
    ));
    let status =
        workspace.wait_until("status", |it| it["replicas"][0]["status"]["leader"].is_u64());
    let leader = status["replicas"][0]["status"]["leader"].as_u64().unwrap();
    let follower = leader % 3 + 1;
    let read_last_batch = |id| {
        let output =
            workspace.run_command(&format!("batch --replica {id} --json --timeout-ms 2000"));
        serde_json::from_slice::<serde_json::Value>(&output.stdout).ok()?["batch_id"].as_u64()
    };
    // The follower falls behind, and answers until it notices that.
    let faults = format!("blocked_peers = [{leader}]");
    workspace.write_file(&format!("network/replicas/{follower}/faults.toml"), &faults);
    for _ in 0..100 {
        let (earlier, Some(later)) = (read_last_batch(leader), read_last_batch(follower)) else {
            return;
        };
        assert!(earlier <= Some(later), "batch {later} was read after batch {earlier:?}");
    }
}

#[test]
fn replica_serves_although_its_log_is_not_read() {
    let workspace = Workspace::new();
    workspace.create_network(1);
    let network_file = workspace.read_file("network/network.toml");
    workspace.write_file("network/replicas/1/network.toml", &network_file);
    let (_reader, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[0; 64]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    let mut command = workspace.create_command("replica --config network/replicas/1/replica.toml");
    let _replica = KillOnDrop(command.stderr(OwnedFd::from(log)).spawn().unwrap());
    workspace.wait_for_replicas(1);
    workspace.start_batches();
    workspace.wait_until("status", |it| {
        it["replicas"][0]["status"]["pipeline"]["last_settled"].as_u64() > Some(1)
    });
}
