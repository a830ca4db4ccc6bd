//! `kairn load floor`: the lowest acknowledgement latency that a network's machines allow.
//!
//! Each submission's bytes go from its member to a gateway, the leader and the followers, and the
//! acknowledgement returns the same way once a majority of the replicas has synced them. No hop
//! waits for a timer, encrypts, verifies or decodes a trade. Each node is one thread with one event
//! loop, and the leader has a second thread for its sync.
//!
//! The leader starts the run when every node has connected. A member measures both ends of a
//! latency on its own monotonic clock, so the machines' clocks need not agree.

mod config;
mod connection;
mod follower;
mod gateway;
mod inbound;
mod leader;
mod members;
mod report;
mod schedule;
mod sync_file;

use std::{
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
pub use config::write_floor_configs;
use config::{FLOOR_FILE, NodeConfig, Role, shift_port};
use connection::Session;
use inbound::Inbound;
pub use report::{FloorReport, FloorSamples, merge_floor_samples};
use sync_file::SyncFile;

use crate::{NetworkLayout, Progress, ProgressSink, RunPlan};

/// Each thread of members also has a thread that generates its schedule.
const MAX_MEMBER_THREADS: usize = 8;

pub struct FloorOptions {
    /// Directories of nodes, or of whole networks, as `kairn init` wrote them.
    pub directories: Vec<PathBuf>,
    /// Replaces `plan.toml` of the first member's directory.
    pub plan_file: Option<PathBuf>,
    /// Is added to each real node's port.
    pub port_offset: u16,
    /// The longest wait for the other nodes before the load, and for acknowledgements after it.
    pub timeout: Duration,
    /// Whether to refuse to run only some of the members, whose samples the caller would discard.
    pub needs_all_members: bool,
}

type NodeTask = Box<dyn FnOnce() -> Result<FloorSamples> + Send>;

/// Runs the nodes of `options.directories` to the end of the plan. It returns at the first error of
/// any node; the other nodes' threads then end at their timeout, unless the process exits.
pub fn run_floor(options: &FloorOptions, progress: &ProgressSink) -> Result<FloorSamples> {
    let mut tasks: Vec<(String, NodeTask)> = Vec::new();
    let (mut members, mut member_directory, mut member_session) = (Vec::new(), None, None);
    let mut roles = Vec::new();
    for directory in list_node_directories(&options.directories)? {
        let NodeConfig { network_id, upstream_address, listen_address, role } =
            kairn_api::load_toml(&directory.join(FLOOR_FILE))?;
        ensure!(!roles.contains(&role), "{role} is given twice, in {}", directory.display());
        roles.push(role);
        let session = Session { network_id, timeout: options.timeout };
        let shift = |address: Option<String>, key: &str| {
            let file = directory.join(FLOOR_FILE);
            let address = address.with_context(|| format!("{} has no {key}", file.display()))?;
            shift_port(&address, options.port_offset)
        };
        let is_listening = listen_address.is_some();
        let listen = || Inbound::listen(&shift(listen_address.clone(), "listen_address")?, session);
        let get_upstream = || shift(upstream_address.clone(), "upstream_address");
        match role {
            Role::Leader(size) => {
                let (inbound, file) = (listen()?, SyncFile::create(&directory)?);
                let task = move || leader::run_leader(inbound, file, size, session);
                tasks.push((role.to_string(), Box::new(task)));
            }
            Role::Follower { id } => {
                let (leader, file) = (get_upstream()?, SyncFile::create(&directory)?);
                let task = move || follower::run_follower(id, &leader, file, session);
                tasks.push((role.to_string(), Box::new(task)));
            }
            Role::Gateway { .. } => {}
            Role::Member { id } => {
                members.push((id, get_upstream()?));
                member_directory.get_or_insert(directory.clone());
                member_session = Some(session);
            }
        }
        // In a network without gateways, each follower is one too.
        if let (Role::Gateway { id } | Role::Follower { id }, true) = (role, is_listening) {
            let (inbound, leader) = (listen()?, get_upstream()?);
            let task = move || gateway::run_gateway(id, inbound, &leader, session);
            tasks.push((role.to_string(), Box::new(task)));
        }
    }
    if let Some((directory, session)) = member_directory.zip(member_session) {
        let default_file = NetworkLayout::new(directory).get_plan_file();
        let plan = RunPlan::load_workload(options.plan_file.as_ref().unwrap_or(&default_file))?;
        let member_count = plan.scenario.members.len();
        for (id, _) in &members {
            ensure!(id.to_index() < member_count, "the plan has no member {id}");
        }
        ensure!(
            members.len() == member_count || !options.needs_all_members,
            "only {} of the {member_count} members run here, so their samples need --output",
            members.len()
        );
        progress(&Progress::Step(plan.describe_load()));
        let plan = Arc::new(plan);
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count = core_count.min(members.len()).min(MAX_MEMBER_THREADS);
        members.sort();
        for index in 0..thread_count {
            let members = Vec::from_iter(members.iter().skip(index).step_by(thread_count).cloned());
            let plan = plan.clone();
            let task = move || members::run_members(&members, plan, session);
            tasks.push(("members".to_owned(), Box::new(task)));
        }
    }
    run_tasks(tasks)
}

fn run_tasks(tasks: Vec<(String, NodeTask)>) -> Result<FloorSamples> {
    let ((sender, results), task_count) = (mpsc::channel(), tasks.len());
    for (name, task) in tasks {
        let sender = sender.clone();
        let thread = std::thread::Builder::new().name(name.clone());
        thread.spawn(move || sender.send(task().context(name)))?;
    }
    drop(sender);
    let mut samples = FloorSamples::default();
    for _ in 0..task_count {
        samples.append(results.recv().context("a thread of the floor panicked")??);
    }
    Ok(samples)
}

/// Replaces each directory of a whole network with those of its nodes.
fn list_node_directories(directories: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let is_node = |directory: &Path| directory.join(FLOOR_FILE).is_file();
    let mut nodes = Vec::new();
    for directory in directories {
        if is_node(directory) {
            nodes.push(directory.clone());
            continue;
        }
        let parents = ["replicas", "gateways", "members"].map(|name| directory.join(name));
        let entries = parents.iter().flat_map(|parent| parent.read_dir()).flatten().flatten();
        let previous_count = nodes.len();
        nodes.extend(entries.map(|entry| entry.path()).filter(|path| is_node(path)));
        ensure!(
            nodes.len() > previous_count,
            "{} has no {FLOOR_FILE}: give the directory of a network that `kairn init` created, or of its nodes",
            directory.display()
        );
    }
    Ok(nodes)
}
