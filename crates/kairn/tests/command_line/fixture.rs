//! A scratch directory in which to run commands, and a network built with those commands alone.

use std::{
    collections::BTreeMap,
    fs,
    net::TcpListener,
    path::PathBuf,
    process::{Child, Command, ExitStatus, Output, Stdio},
    sync::atomic::{AtomicU32, Ordering},
    time::{Duration, Instant},
};

use kairn_platform::Environment;
use kairn_protocol::TradeDate;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

pub const BUYER: &str = "BUYRDEFF";
pub const SELLER: &str = "SELLFRPP";
pub const ISIN: &str = "US0378331005";
pub const TRADES_HEADER: &str = "trade_id,buyer,seller,isin,quantity,amount,trade_date";
/// Frequent snapshots and short index runs, so that a few trades produce every kind of file.
pub const SMALL_FILE_TUNING: &str =
    "tuning = { snapshot_interval_batches = 3, index_run_bits = 6 }";

/// Only a defect takes this long.
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Workspace {
    directory: tempfile::TempDir,
    nodes: BTreeMap<String, Child>,
    /// The day on which the test started.
    pub trade_date: TradeDate,
}

/// Returns a free loopback address. Its port is below the ephemeral range, so no outgoing connection
/// takes it before the node starts, and below the range of `kairn bench`.
pub fn allocate_address() -> String {
    static COUNTER: AtomicU32 = AtomicU32::new(0);
    let candidates = std::iter::repeat_with(|| {
        let offset = std::process::id() * 61 + COUNTER.fetch_add(1, Ordering::Relaxed);
        format!("127.0.0.1:{}", 2_000 + offset % 5_000)
    });
    candidates.take(5_000).find(|address| TcpListener::bind(address).is_ok()).unwrap()
}

#[track_caller]
pub fn wait_for_condition(failure_message: &str, condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < WAIT_TIMEOUT, "{failure_message}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

impl Workspace {
    pub fn new() -> Self {
        let trade_date = TradeDate::from_time_ms(Environment::from_system().get_time_ms());
        Self { directory: tempfile::tempdir().unwrap(), nodes: BTreeMap::new(), trade_date }
    }

    /// Unpacks `tests/fixtures/NAME.tar.gz`, and moves its nodes to free ports.
    pub fn unpack_fixture(name: &str) -> Self {
        let mut workspace = Self::new();
        let archive = format!("{}/tests/fixtures/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let mut tar = Command::new("tar");
        tar.args(["-xzf", &archive]).current_dir(&workspace.directory);
        assert!(tar.status().unwrap().success());
        workspace.trade_date = workspace.read_file("trade-date").trim().parse().unwrap();
        let replace_address = |name: &str, address: &str| {
            let text = workspace.read_file(&format!("network/{name}"));
            let stored = text.split('"').find(|value| value.starts_with("127.0.0.1:")).unwrap();
            workspace.write_file(&format!("network/{name}"), &text.replace(stored, address));
        };
        let replica_address = allocate_address();
        replace_address("network.toml", &replica_address);
        replace_address("replicas/1/replica.toml", &replica_address);
        for member in fs::read_dir(workspace.get_path("network/members")).unwrap() {
            let bic = member.unwrap().file_name().into_string().unwrap();
            replace_address(&format!("members/{bic}/member.toml"), &allocate_address());
        }
        workspace
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, text: &str) {
        fs::write(self.get_path(name), text).unwrap();
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kairn"));
        command.args(arguments.split_whitespace()).current_dir(&self.directory).env_clear();
        command
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.create_command(arguments).output().unwrap()
    }

    /// Returns the standard output of a command that must succeed.
    #[track_caller]
    pub fn get_text(&self, arguments: &str) -> String {
        let output = self.run_command(arguments);
        assert!(
            output.status.success(),
            "{arguments}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn get_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.get_text(&format!("{arguments} --json"))).unwrap()
    }

    /// Returns the message of a command that must fail with `exit_code` and contain `expected`.
    #[track_caller]
    pub fn expect_error(&self, arguments: &str, exit_code: i32, expected: &str) -> String {
        let output = self.run_command(arguments);
        let message = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(exit_code), "{arguments}: {message}");
        assert!(message.contains(expected), "{arguments}: {message}");
        message
    }

    /// Repeats a command until it succeeds with a result that satisfies `condition`.
    #[track_caller]
    pub fn wait_until(&self, arguments: &str, condition: impl Fn(&Value) -> bool) -> Value {
        let start = Instant::now();
        loop {
            let output = self.run_command(&format!("{arguments} --json"));
            match serde_json::from_slice(&output.stdout) {
                // `status` also fails while nothing settles.
                Ok(value)
                    if (output.status.success() || arguments == "status") && condition(&value) =>
                {
                    return value;
                }
                _ => assert!(start.elapsed() < WAIT_TIMEOUT, "{arguments}: {output:?}"),
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Generates the key of the directory `network/NAME`, and returns its public key.
    pub fn generate_key(&self, name: &str) -> String {
        self.get_json(&format!("keygen network/{name}"))["public_key"].as_str().unwrap().to_owned()
    }

    pub fn start_node(&mut self, name: &str, role: &str) {
        fs::copy(
            self.get_path("network/network.toml"),
            self.get_path(&format!("network/{name}/network.toml")),
        )
        .unwrap();
        let log = fs::File::create(self.get_path(&format!("network/{name}/log"))).unwrap();
        let mut command =
            self.create_command(&format!("{role} --config network/{name}/{role}.toml"));
        self.nodes
            .insert(name.to_owned(), command.stdout(Stdio::null()).stderr(log).spawn().unwrap());
    }

    pub fn kill_node(&mut self, name: &str) {
        let mut node = self.nodes.remove(name).unwrap();
        node.kill().unwrap();
        node.wait().unwrap();
    }

    pub fn pause_node(&self, name: &str) {
        kill_process(Pid::from_child(&self.nodes[name]), Signal::STOP).unwrap();
    }

    pub fn start_replica(&mut self, id: usize) {
        self.start_node(&format!("replicas/{id}"), "replica");
    }

    /// Returns the public key and the address of a new replica.
    pub fn configure_replica(&self, id: usize) -> (String, String) {
        let (key, address) = (self.generate_key(&format!("replicas/{id}")), allocate_address());
        let config = format!(
            "id = {id}\nnetwork_file = 'network.toml'\nkey_file = 'key.pem'\n\
             data_directory = 'data'\nlisten_address = '{address}'\n"
        );
        self.write_file(&format!("network/replicas/{id}/replica.toml"), &config);
        (key, address)
    }

    /// Writes `network/network.toml`, and starts nothing.
    pub fn create_network(&self, replica_count: usize) {
        let [operator, central_bank] = ["operator", "central-bank"].map(|it| self.generate_key(it));
        let replicas: Vec<_> = (1..=replica_count)
            .map(|id| self.configure_replica(id))
            .map(|(key, address)| format!("--replica {key}@{address}"))
            .collect();
        self.get_text(&format!(
            "operator create-network network/network.toml --operator-key {operator} \
             --central-bank-key {central_bank} {}",
            replicas.join(" ")
        ));
    }

    /// Starts three replicas with one instrument and two admitted members, whose nodes do not run.
    pub fn start_network() -> Self {
        Self::start_configured_network(|_| {})
    }

    pub fn start_configured_network(configure: impl FnOnce(&Self)) -> Self {
        let mut workspace = Self::new();
        workspace.create_network(3);
        configure(&workspace);
        (1..=3).for_each(|id| workspace.start_replica(id));
        workspace.wait_for_replicas(3);
        let depository = workspace.generate_key("depository");
        assert_eq!(workspace.get_json(&format!("operator admit-issuer {depository}"))["id"], 1);
        workspace.get_text(&format!("operator list-instruments {ISIN} --issuer 1"));
        for bic in [BUYER, SELLER] {
            workspace.get_text(&format!("keygen network/members/{bic} --bic {bic}"));
            let name = format!("network/members/{bic}/member.toml");
            let config = (workspace.read_file(&name))
                .replace("127.0.0.1:7300", &allocate_address())
                .replace("[funding]", "[funding]\nbatch_cash_limit = 1000000");
            workspace.write_file(&name, &config);
            workspace
                .get_text(&format!("operator admit-member network/members/{bic}/admission.toml"));
        }
        workspace
    }

    /// Also starts both member nodes, and admits an auditor. The buyer has 10,000 in cash and the
    /// seller 100 units. No batch closes yet. `settings` are added to each `replica.toml`.
    pub fn start_trading_network(settings: &str) -> Self {
        let mut workspace = Self::start_configured_network(|workspace| {
            (1..=3).for_each(|id| workspace.prepend_config(id, settings))
        });
        workspace.start_member(BUYER);
        workspace.start_member(SELLER);
        let auditor = workspace.generate_key("auditor");
        workspace.get_text(&format!("operator admit-auditor {auditor}"));
        workspace.get_text(&format!("deposit {BUYER} EUR 10000"));
        workspace.get_text(&format!("deposit {SELLER} {ISIN} 100"));
        workspace.write_file("agreements.csv", &format!("submitter,limit\n{BUYER},unlimited\n"));
        let agreements = workspace
            .get_json(&format!("agreements --file agreements.csv --mode trusted --as {SELLER}"));
        assert_eq!(agreements[0]["submitter"], BUYER);
        workspace
    }

    pub fn prepend_config(&self, id: usize, settings: &str) {
        let name = format!("network/replicas/{id}/replica.toml");
        self.write_file(&name, &format!("{settings}\n{}", self.read_file(&name)));
    }

    /// Submits, for each id, the buyer's purchase of one unit for 10, and returns the report.
    #[track_caller]
    pub fn submit_purchases(&self, trade_ids: &[impl AsRef<str>]) -> Value {
        let rows: String = (trade_ids.iter())
            .map(|id| format!("{},{BUYER},{SELLER},{ISIN},1,10,{}\n", id.as_ref(), self.trade_date))
            .collect();
        self.write_file("purchases.csv", &format!("{TRADES_HEADER}\n{rows}"));
        self.get_json(&format!("submit purchases.csv --as {BUYER}"))
    }

    #[track_caller]
    pub fn wait_for_trade_status(&self, trade_id: &str, status: &str) {
        self.wait_until(&format!("trade {trade_id} --as {SELLER}"), |it| it["status"] == status);
    }

    /// Waits until every replica has a snapshot that includes all that is applied now.
    pub fn wait_for_snapshot(&self) {
        let list_indexes = |status: &Value, field: &str| -> Vec<_> {
            let replicas = status["replicas"].as_array().unwrap().iter();
            replicas.map(|replica| replica["status"][field].as_u64()).collect()
        };
        let applied_indexes = list_indexes(
            &self.wait_until("status", |it| it["is_available"] == true),
            "applied_index",
        );
        self.wait_until("status", |status| {
            list_indexes(status, "snapshot_index").iter().min() >= applied_indexes.iter().max()
        });
    }

    #[track_caller]
    pub fn wait_for_log(&self, name: &str, expected: &str) {
        wait_for_condition(&format!("{name} has not logged {expected:?}"), || {
            self.read_file(&format!("network/{name}/log")).contains(expected)
        });
    }

    pub fn wait_for_exit(&mut self, name: &str) -> ExitStatus {
        self.nodes.remove(name).unwrap().wait().unwrap()
    }

    /// Waits until the network has `count` replicas, and all of them serve.
    pub fn wait_for_replicas(&self, count: usize) {
        self.wait_until("status", |status| {
            let replicas = status["replicas"].as_array().unwrap();
            replicas.len() == count && replicas.iter().all(|it| it["status"]["is_serving"] == true)
        });
    }

    pub fn start_member(&mut self, bic: &str) {
        self.start_node(&format!("members/{bic}"), "member");
        self.wait_until(&format!("funding --as {bic}"), |it| it["node"]["is_ready"] == true);
    }

    /// Starts the connector `name` of the member `bic`, whose configuration ends with `tables`.
    pub fn start_connector(&mut self, name: &str, bic: &str, tables: &str) {
        let member: toml::Table =
            self.read_file(&format!("network/members/{bic}/member.toml")).parse().unwrap();
        let [address, token_file] =
            ["listen_address", "token_file"].map(|key| member["api"][key].as_str().unwrap());
        let token_file = self.get_path(&format!("network/members/{bic}")).join(token_file);
        fs::create_dir_all(self.get_path(&format!("network/{name}"))).unwrap();
        let config = format!(
            "data_directory = 'data'\n[member]\nurl = 'http://{address}'\n\
         token_file = {token_file:?}\n{tables}"
        );
        self.write_file(&format!("network/{name}/connector.toml"), &config);
        self.start_node(name, "connector");
    }

    pub fn start_batches(&self) {
        self.get_text("operator parameters --batch-interval-ms 300");
        self.get_text("operator schedule");
    }

    /// Waits until the member's node shows `expected` in the `field` of its holding of `asset`.
    #[track_caller]
    pub fn wait_for_holding(&self, bic: &str, asset: &str, field: &str, expected: &str) {
        self.wait_until(&format!("balances --as {bic}"), |balances| {
            let mut holdings = balances["holdings"].as_array().unwrap().iter();
            holdings.any(|holding| holding["asset"] == asset && holding[field] == expected)
        });
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        for name in self.nodes.keys().cloned().collect::<Vec<_>>() {
            self.kill_node(&name);
            if std::thread::panicking() {
                eprintln!("log of {name}:\n{}", self.read_file(&format!("network/{name}/log")));
            }
        }
    }
}
