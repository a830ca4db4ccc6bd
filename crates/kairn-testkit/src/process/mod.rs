//! The process driver: replicas are real processes, with TLS and real disks.
//!
//! [`run_locally`] plays a whole run on this machine. [`provision_network`], [`run_members`],
//! [`merge_run`] and [`verify_run`] do one step each, on any machine.

mod cluster;
mod cores;
mod create;
mod distributed;
mod history;
mod layout;
mod local;
mod node_process;
mod search;
mod test_network;
mod verify;

use cluster::LocalCluster;
use cores::{CoreAssignment, pin_thread};
pub use create::{Topology, create_network};
pub use distributed::{
    LossLimits, MemberRunOptions, MergeOptions, drain_run, merge_run, provision_network,
    run_members,
};
pub use history::{HistoryPlan, HistoryReport, run_history};
pub use layout::NetworkLayout;
pub use local::{LocalRunOptions, run_locally};
use node_process::NodeProcess;
pub use search::{LatencyLimits, find_max_rate};
pub use test_network::{RunningMember, RunningNetwork, run_test_network};
use tokio::signal::unix::{SignalKind, signal};
pub use verify::{Isolation, probe_run, verify_run};

/// Runs `future` until it completes, or returns `None` on SIGINT, SIGTERM or SIGHUP.
async fn run_until_signal<T>(
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
    let mut signals = kinds.into_iter().map(signal).collect::<Result<Vec<_>, _>>()?;
    tokio::select! {
        result = future => result.map(Some),
        _ = futures::future::select_all(signals.iter_mut().map(|it| Box::pin(it.recv()))) => Ok(None),
    }
}
