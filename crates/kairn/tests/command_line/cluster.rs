//! `init` and `cluster up`.

use std::{
    io::{BufRead, BufReader},
    net::TcpStream,
    process::{Child, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::fixture::{TRADES_HEADER, Workspace, allocate_address};

/// A running `kairn cluster up`, and the description that it printed.
struct Cluster(Child, Value);

impl Cluster {
    fn start(workspace: &Workspace) -> Self {
        let mut command = workspace.create_command("cluster up --json");
        let mut cluster = Self(command.stdout(Stdio::piped()).spawn().unwrap(), Value::Null);
        let line = BufReader::new(cluster.0.stdout.take().unwrap()).lines().next();
        cluster.1 =
            serde_json::from_str(&line.expect("the cluster did not start").unwrap()).unwrap();
        cluster
    }

    fn count_listening_nodes(&self) -> usize {
        let nodes =
            ["replicas", "members"].into_iter().flat_map(|role| self.1[role].as_array().unwrap());
        nodes.filter(|node| TcpStream::connect(node["address"].as_str().unwrap()).is_ok()).count()
    }

    fn stop(&mut self, signal: Signal) -> bool {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap().success()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn cluster_settles_a_trade_across_a_restart_and_leaves_no_process() {
    let workspace = Workspace::new();
    let address = allocate_address();
    let (_, port) = address.split_once(':').unwrap();
    // Other tests take ports below 7,000, and `kairn bench` from 10,000.
    let first_port = 7_600 + port.parse::<u16>().unwrap() % 2_300;
    workspace.get_text(&format!(
        "init --replicas 3 --members 2 --batch-interval-ms 300 --first-port {first_port}"
    ));
    let mut cluster = Cluster::start(&workspace);
    assert_eq!(cluster.count_listening_nodes(), 5);
    let [buyer, seller] =
        [0, 1].map(|index| cluster.1["members"][index]["bic"].as_str().unwrap().to_owned());
    let isin = cluster.1["isins"][0].as_str().unwrap();
    workspace.write_file(
        "trades.csv",
        &format!("{TRADES_HEADER}\nT1,{buyer},{seller},{isin},10,500,{}\n", workspace.trade_date),
    );
    workspace.get_text(&format!("submit trades.csv --as {buyer}"));
    assert!(cluster.stop(Signal::INT));
    assert_eq!(cluster.count_listening_nodes(), 0);

    let mut cluster = Cluster::start(&workspace);
    workspace.expect_error("cluster up", 1, "in use by another cluster");
    workspace.wait_until(&format!("trade T1 --as {seller}"), |trade| trade["status"] == "settled");
    cluster.stop(Signal::KILL);
    let is_stopped = |_| {
        std::thread::sleep(std::time::Duration::from_millis(50));
        cluster.count_listening_nodes() == 0
    };
    assert!(!cfg!(target_os = "linux") || (0..600).any(is_stopped), "a node outlived its parent");
}

#[test]
fn init_never_overwrites_and_names_a_bad_host() {
    let workspace = Workspace::new();
    workspace.write_file("hosts", "# replicas\nreplica-a\nreplica-b:7500\n");
    let network = workspace.get_json("init --hosts hosts");
    assert_eq!(network["replicas"][0]["address"], "replica-a:7400");
    workspace.expect_error("init --hosts hosts", 1, "is not empty");
    workspace.write_file("hosts", "replica-a\nreplica b\n");
    workspace.expect_error("init other --hosts hosts", 1, "hosts, line 2");
}
