//! `kairn load floor`, in one process and in several.

use std::{
    fs,
    io::{ErrorKind, Read, Write},
    net::TcpStream,
    process::Stdio,
};

use serde_json::Value;

use crate::fixture::{Workspace, allocate_address, wait_for_condition};

const PLAN: &str = "--members 6 --rate 1000 --batches 2 --batch-interval-ms 150";
const FLOOR: &str = "load floor --port-offset 0 --wait-seconds 60";

/// Creates a network on free ports, and returns the replicas' and the gateways' addresses.
fn create_network(workspace: &Workspace, host_count: usize, options: &str) -> Vec<String> {
    let addresses = Vec::from_iter((0..host_count).map(|_| allocate_address()));
    workspace.write_file("hosts", &addresses.join("\n"));
    workspace.get_text(&format!("init --hosts hosts {PLAN} {options}"));
    addresses
}

#[track_caller]
fn check_report(text: &str, submission_count: u64, replica_count: u64) {
    let report: Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    assert_eq!(report["submission_count"], submission_count, "{report}");
    assert_eq!(report["replica_count"], replica_count, "{report}");
    assert!(report["sent_bytes"].as_u64().unwrap() > 16 * submission_count, "{report}");
    let [p50, p99, max] = ["p50", "p99", "max"].map(|key| report["ack_ms"][key].as_f64().unwrap());
    assert!(0.0 < p50 && p50 <= p99 && p99 <= max, "{report}");
    assert!(report["send_delay_ms"]["p50"].as_f64().unwrap() <= p50, "{report}");
}

#[test]
fn floor_runs_a_whole_network_in_one_process() {
    for (replica_count, options, submission_count) in [(1, "", 300), (3, "--matched", 600)] {
        let workspace = Workspace::new();
        create_network(&workspace, replica_count, options);
        check_report(&workspace.get_text(FLOOR), submission_count, replica_count as u64);
    }
}

#[test]
fn floor_refuses_junk_and_merges_the_samples_of_several_processes() {
    let workspace = Workspace::new();
    let addresses = create_network(&workspace, 5, "--gateways 2");
    let start_process = |index: usize, directories: &str| {
        let mut command =
            workspace.create_command(&format!("{FLOOR} {directories} --output out/{index}"));
        command.stdout(Stdio::null()).spawn().unwrap()
    };
    let mut processes = vec![
        start_process(0, "network/replicas/1 network/gateways/1"),
        start_process(1, "network/replicas/2 network/replicas/3 network/gateways/2"),
    ];
    let mut idle_connections = Vec::new();
    for address in [&addresses[0], &addresses[3]] {
        wait_for_condition("the node does not listen", || TcpStream::connect(address).is_ok());
        idle_connections.push(TcpStream::connect(address).unwrap());
        // A frame of 4 GiB, an unknown message, and data without a Hello.
        for junk in [&[0xff; 4][..], &[1, 0, 0, 0, 99], &[3, 0, 0, 0, 4, 1, 0]] {
            let mut connection = TcpStream::connect(address).unwrap();
            connection.write_all(junk).unwrap();
            let result = connection.read(&mut [0]).map_err(|error| error.kind());
            assert!(matches!(result, Ok(0) | Err(ErrorKind::ConnectionReset)), "{result:?}");
        }
    }
    let members = fs::read_dir(workspace.get_path("network/members")).unwrap();
    let mut members = Vec::from_iter(members.map(|it| it.unwrap().path().display().to_string()));
    members.sort();
    workspace.expect_error(&format!("{FLOOR} {}", members[0]), 1, "only 1 of the 6 members");
    processes.push(start_process(2, &members[..4].join(" ")));
    processes.push(start_process(3, &members[4..].join(" ")));
    for mut process in processes {
        assert!(process.wait().unwrap().success());
    }
    check_report(&workspace.get_text("load floor --merge out"), 300, 3);

    let file = fs::read_dir(workspace.get_path("out/3")).unwrap().next().unwrap().unwrap().path();
    fs::copy(file, workspace.get_path("out/2/floor-copy.json")).unwrap();
    workspace.expect_error("load floor --merge out", 1, "member 4 has samples in two files");
    workspace.expect_error("load floor --merge out/3", 1, "member 0 has no samples");
}

#[test]
fn floor_ends_when_a_node_does_not_start() {
    let workspace = Workspace::new();
    create_network(&workspace, 3, "");
    let command = "load floor network/replicas/1 --port-offset 0 --wait-seconds 1";
    workspace.expect_error(command, 1, "0 of 2 followers, 0 of 2 gateways and 0 of 6 members");
}
