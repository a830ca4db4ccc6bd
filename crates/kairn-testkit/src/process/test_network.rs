//! Runs every node of a test network as a process of this machine.

use std::{convert::Infallible, net::SocketAddr, path::Path, time::Duration};

use anyhow::{Context, Result};
use kairn_member::MemberConfig;
use kairn_member_api::ApiClient;
use kairn_platform::{FileSystem, LocalFileSystem};
use kairn_protocol::{GatewayInfo, ReplicaInfo};
use rustix::process::Signal;
use serde::Serialize;

use super::{cluster::SUPERVISION_INTERVAL, layout::MEMBER_CONFIG_FILE, *};
use crate::{
    Progress, ProgressSink, RunPlan, clock::Poller, driver::Driver, run::wait_for_replicas,
};

const MEMBER_START_TIMEOUT: Duration = Duration::from_secs(120);

/// The nodes of a network that is ready for trades.
#[derive(Clone, Debug, Serialize)]
pub struct RunningNetwork {
    pub replicas: Vec<ReplicaInfo>,
    pub gateways: Vec<GatewayInfo>,
    pub members: Vec<RunningMember>,
    pub isins: Vec<String>,
    /// The URL of each replica's console, with its read-only token.
    pub console_urls: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct RunningMember {
    pub bic: String,
    /// The address of the back-office API.
    pub address: Option<SocketAddr>,
}

/// Starts the replicas, provisions the network unless that is done, starts the member nodes, and
/// calls `report_ready`. It stops every process, and returns, on SIGINT, SIGTERM or SIGHUP.
///
/// A node that exits later is reported and left stopped, so that users can try failures by hand.
pub async fn run_test_network(
    executable: &Path,
    layout: &NetworkLayout,
    progress: &ProgressSink,
    report_ready: impl FnOnce(&RunningNetwork) -> Result<()>,
) -> Result<()> {
    let root = layout.get_root();
    let lock = LocalFileSystem.lock_directory(root);
    let _lock = lock.with_context(|| format!("{} is in use by another cluster", root.display()))?;
    let plan = RunPlan::load_workload(&layout.get_plan_file())?;
    let mut nodes = Vec::new();
    let cluster = LocalCluster::new(executable, layout, &plan, CoreAssignment::default());
    let replica_ids = cluster.start_replicas()?;
    let gateways = cluster.load_admissions()?.gateways;
    gateways.iter().try_for_each(|gateway| cluster.start_gateway(gateway.id))?;
    let run = async {
        progress(&Progress::Step(local::describe_start(replica_ids.len(), gateways.len())));
        let start = async {
            provision_once(&cluster, &plan, progress).await?;
            progress(&Progress::Step(format!(
                "starting {} member nodes",
                plan.scenario.members.len()
            )));
            start_members(executable, layout, &plan, &mut nodes).await
        };
        let members = tokio::select! {
            members = start => members?,
            Err(error) = cluster.supervise_replicas() => return Err(error),
        };
        let (replicas, isins) = (layout.load_network()?.replicas, plan.scenario.isins.clone());
        let console_urls =
            replica_ids.iter().filter_map(|id| layout.find_console_url(*id)).collect();
        report_ready(&RunningNetwork { replicas, gateways, members, isins, console_urls })?;
        nodes.extend(cluster.processes.take().into_values());
        report_exits(&mut nodes, progress).await
    };
    let result = run_until_signal(run).await;
    progress(&Progress::Step("stopping every node".to_owned()));
    nodes.extend(cluster.processes.take().into_values());
    NodeProcess::stop_all(nodes, Signal::TERM).await?;
    result.map(drop)
}

async fn report_exits(nodes: &mut Vec<NodeProcess>, progress: &ProgressSink) -> Result<Infallible> {
    while !nodes.is_empty() {
        tokio::time::sleep(SUPERVISION_INTERVAL).await;
        let report = |error: &anyhow::Error| progress(&Progress::Step(error.to_string()));
        nodes.retain_mut(|node| node.ensure_running().inspect_err(report).is_ok());
    }
    anyhow::bail!("every node has exited")
}

async fn provision_once(
    cluster: &LocalCluster,
    plan: &RunPlan,
    progress: &ProgressSink,
) -> Result<()> {
    if distributed::is_schedule_set(&wait_for_replicas(cluster).await?).await? {
        return Ok(());
    }
    progress(&Progress::Step("provisioning members, instruments and balances".to_owned()));
    let authorities = cluster.provision_ledger(plan).await?;
    cluster.layout.sign_agreements(plan, plan.scenario.iter_member_ids().collect()).await?;
    authorities.start_schedule(plan, Duration::ZERO).await.map(drop)
}

/// Adds each member's process to `nodes`, and returns once each API is ready.
async fn start_members(
    executable: &Path,
    layout: &NetworkLayout,
    plan: &RunPlan,
    nodes: &mut Vec<NodeProcess>,
) -> Result<Vec<RunningMember>> {
    let bics = || plan.scenario.members.iter().map(|member| &member.bic);
    for bic in bics() {
        nodes.push(NodeProcess::start(
            executable,
            "member",
            &layout.get_member_directory(bic),
            &[],
        )?);
    }
    let mut members = Vec::new();
    for (bic, node) in bics().zip(nodes) {
        let config =
            MemberConfig::load(&layout.get_member_directory(bic).join(MEMBER_CONFIG_FILE))?;
        let poller = Poller::new(format!("member {bic} is ready"), MEMBER_START_TIMEOUT);
        while config.api.is_some() && !is_member_ready(&config).await {
            node.ensure_running()?;
            poller.wait_for_retry().await?;
        }
        members.push(RunningMember {
            bic: bic.clone(),
            address: config.api.map(|api| api.listen_address),
        });
    }
    Ok(members)
}

async fn is_member_ready(config: &MemberConfig) -> bool {
    // The client cannot be made until the node has written its token.
    let Ok(client) = ApiClient::from_config(config) else { return false };
    client.get_status().await.is_ok_and(|status| status.is_ready)
}
