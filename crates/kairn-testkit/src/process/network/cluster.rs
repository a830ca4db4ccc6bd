//! The replica processes of a network on this machine.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    convert::Infallible,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use kairn_protocol::ReplicaId;
use rustix::process::Signal;

use super::{CoreAssignment, NetworkLayout, process::NodeProcess};

pub(super) const SUPERVISION_INTERVAL: Duration = Duration::from_millis(200);

/// Dropping it kills the replicas.
pub struct LocalCluster {
    pub layout: NetworkLayout,
    pub replicas: Vec<ReplicaId>,
    executable: PathBuf,
    cores: CoreAssignment,
    /// The processes that must be running.
    processes: RefCell<BTreeMap<ReplicaId, NodeProcess>>,
}

impl LocalCluster {
    /// Starts each replica of `network.toml` that has a directory in `layout`.
    pub fn start(executable: &Path, layout: &NetworkLayout, cores: CoreAssignment) -> Result<Self> {
        let network = layout.load_network()?;
        let ids = network.replicas.iter().map(|replica| replica.id);
        let cluster = Self {
            layout: layout.clone(),
            replicas: ids.filter(|id| layout.get_replica_directory(*id).is_dir()).collect(),
            executable: executable.to_owned(),
            cores,
            processes: RefCell::default(),
        };
        cluster.replicas.iter().try_for_each(|replica| cluster.start_replica(*replica))?;
        Ok(cluster)
    }

    pub fn start_replica(&self, replica: ReplicaId) -> Result<()> {
        let directory = self.layout.get_replica_directory(replica);
        let cores = self.cores.get_replica_cores(replica.to_index() - 1);
        let process = NodeProcess::start(&self.executable, "replica", &directory, cores)?;
        self.supervise_process(replica, process);
        Ok(())
    }

    /// Sends SIGKILL, and waits for the process to end.
    pub fn kill_replica(&self, replica: ReplicaId) {
        self.processes.borrow_mut().remove(&replica);
    }

    /// Ends the supervision of `replica`, whose exit is then no failure.
    pub fn take_process(&self, replica: ReplicaId) -> Result<NodeProcess> {
        let process = self.processes.borrow_mut().remove(&replica);
        process.with_context(|| format!("replica {replica} is not running"))
    }

    pub fn supervise_process(&self, replica: ReplicaId, process: NodeProcess) {
        self.processes.borrow_mut().insert(replica, process);
    }

    pub fn signal_replica(&self, replica: ReplicaId, signal: Signal) -> Result<()> {
        let mut process = self.take_process(replica)?;
        process.send_signal(signal)?;
        self.supervise_process(replica, process);
        Ok(())
    }

    /// Returns only when a supervised replica exits.
    pub async fn supervise_replicas(&self) -> Result<Infallible> {
        loop {
            self.processes.borrow_mut().values_mut().try_for_each(NodeProcess::ensure_running)?;
            tokio::time::sleep(SUPERVISION_INTERVAL).await;
        }
    }

    pub async fn stop_replicas(&self) -> Result<()> {
        NodeProcess::stop_all(self.processes.take().into_values().collect()).await
    }
}
