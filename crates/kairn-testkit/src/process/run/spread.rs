//! A run over many machines: one function for the operator, one for members, one for the auditor.
//!
//! The machines share only `plan.toml` and the ledger. The common start time is the ledger's
//! schedule, which the operator sets once every member has signed its agreements.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use crate::verification::{Exchange, RecordFile, RecordSink};
use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use kairn_client::Client;
use kairn_protocol::{BatchId, Identity, MemberId, Principal};

use super::{
    AuditMode, member_group::MemberGroup, network_record::NetworkFollower, verdict::FinishedRun,
    verify::create_record_file,
};
use crate::process::{
    Progress, ProgressSink, Report, RunPlan,
    check::{MemberSummary, SUMMARY_FORMAT_VERSION},
    clock::{Poller, RunClock},
    files::find_files,
    member::{AckRecord, SimulatedMember},
    network::{NetworkLayout, Provisioner, ReplicaMonitor, fetch_current_status},
};

/// How often a member asks whether it is admitted, or the schedule is set.
const START_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// From the schedule's command to the start of the load: several polls of every member.
const START_DELAY: Duration = Duration::from_secs(3);
const CRASH_OUTAGE: Duration = Duration::from_secs(2);
/// How often the operator is told which member it is waiting for.
const WAIT_REPORT_INTERVAL: Duration = Duration::from_secs(15);
const ALREADY_RUN: &str =
    "this network has already run: empty every node's data directory, or create a new network";
const SUMMARY_PREFIX: &str = "summary-";

/// Provisions a new network, waits for up to `timeout` until every member's node has started, and
/// sets the schedule. Returns the Unix time in milliseconds at which the load starts.
pub async fn provision_network(
    layout: &NetworkLayout,
    plan: &RunPlan,
    timeout: Duration,
    progress: &ProgressSink,
) -> Result<u64> {
    progress(&Progress::Step("waiting for the replicas".to_owned()));
    let provisioner = Provisioner::connect(layout, plan).await?;
    ensure!(!provisioner.is_schedule_set().await?, ALREADY_RUN);
    progress(&Progress::Step(plan.describe_provisioning()));
    provisioner.provision_ledger().await?;
    let member_count = plan.scenario.members.len();
    progress(&Progress::Step(format!("waiting for the agreements of {member_count} members")));
    let auditor = layout.create_auditor_client()?;
    let poller = Poller::new("every member has started", timeout);
    let mut last_report = Instant::now();
    for (id, member) in plan.scenario.iter_member_ids().zip(&plan.scenario.members) {
        while auditor.get_account(id).await?.agreements.len() + 1 < member_count {
            if last_report.elapsed() >= WAIT_REPORT_INTERVAL {
                last_report = Instant::now();
                let bic = &member.bic;
                progress(&Progress::Step(format!("waiting for member {bic}: see its output")));
            }
            let retry = poller.wait_for_retry().await;
            retry
                .with_context(|| format!("member {} has not signed its agreements", member.bic))?;
        }
    }
    Ok(provisioner.start_schedule(START_DELAY).await?.get_start_time_ms())
}

pub struct MemberRunOptions {
    /// One directory per member, as `kairn init` wrote it.
    pub member_directories: Vec<PathBuf>,
    pub output_directory: PathBuf,
    /// The longest wait for the operator to start the run.
    pub start_timeout: Duration,
    /// The run's time at which these members' nodes crash, to restart two seconds later.
    pub crash_time: Option<Duration>,
}

/// Runs some members' part of `plan`, and returns the summary file that it wrote for each. It also
/// writes one record file for them all, even if the run fails.
pub async fn run_members(
    plan: RunPlan,
    options: &MemberRunOptions,
    progress: &ProgressSink,
) -> Result<Vec<PathBuf>> {
    let directory = options.member_directories.first().context("no member directory was given")?;
    let client = NetworkLayout::create_client(directory)?;
    let name = format!("{:.16}", client.key().public_key().to_string());
    let record_file = create_record_file(&options.output_directory, &name)?;
    let result = play_members(plan, options, &client, &record_file, progress).await;
    if let Err(error) = &result {
        record_file.record_event(Exchange::Failure(format!("{}: {error:#}", directory.display())));
    }
    let closing = record_file.close();
    let summary_files = result?;
    closing.map(|()| summary_files)
}

async fn play_members(
    mut plan: RunPlan,
    options: &MemberRunOptions,
    client: &Client,
    record_file: &Arc<RecordFile>,
    progress: &ProgressSink,
) -> Result<Vec<PathBuf>> {
    // Only the issuers need them, and they are most of a member process's memory.
    plan.scenario.opening_balances = Vec::new();
    let plan = Arc::new(plan);
    progress(&Progress::Step("waiting for the operator to start the run".to_owned()));
    let start = async {
        let mut members = Vec::new();
        for directory in &options.member_directories {
            let (id, has_signed) =
                wait_for_admission(&NetworkLayout::create_client(directory)?).await?;
            ensure!(id.to_index() < plan.scenario.members.len(), "the plan has no member {id}");
            let member = SimulatedMember::load(id, directory, Arc::clone(&plan), None)?;
            ensure_no_earlier_run(&member, has_signed)?;
            members.push(member.with_recorder(record_file.clone()));
        }
        ensure!(fetch_current_status(client).await?.pipeline.next_close_ms.is_none(), ALREADY_RUN);
        let group = MemberGroup::start(members, Arc::clone(&plan)).await?;
        anyhow::Ok((group, wait_for_schedule(client, &plan).await?))
    };
    let start = tokio::time::timeout(options.start_timeout, start).await;
    let (group, clock) = start
        .with_context(|| format!("the run did not start within {:?}", options.start_timeout))??;

    let crash_nodes = async {
        let Some(crash_time) = options.crash_time else { return Ok(()) };
        clock.sleep_until(crash_time.as_micros() as u64).await;
        group.members.iter().for_each(|member| member.crash_node());
        tokio::time::sleep(CRASH_OUTAGE).await;
        try_join_all(group.members.iter().map(|member| member.start_node())).await.map(drop)
    };
    let record_run = async {
        let (records, ()) =
            tokio::try_join!(group.play_trades(clock, || AckRecord::new(false)), crash_nodes)?;
        let last_batch = group.wait_for_workload_end(client).await?;
        group.wait_for_batch(last_batch.max(plan.compute_min_last_batch())).await?;
        group.summarise_members(records).await
    };
    let summaries = tokio::select! {
        summaries = record_run => summaries?,
        Err(error) = group.supervise_members(clock, None, progress) => return Err(error),
    };
    let mut files = Vec::new();
    for (summary, _) in summaries {
        let bic = &plan.scenario.members[summary.member.to_index()].bic;
        let path = options.output_directory.join(format!("{SUMMARY_PREFIX}{bic}.json"));
        fs::write(&path, serde_json::to_vec(&summary)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        files.push(path);
    }
    group.shut_down().await;
    Ok(files)
}

/// A run with the keys of an earlier one has the same network id, so no node can tell that what it
/// finds is left over.
fn ensure_no_earlier_run(member: &SimulatedMember, has_signed: bool) -> Result<()> {
    let (id, directory) = (member.id, &member.config.data_directory);
    let has_data = fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some());
    match (has_data, has_signed) {
        (true, false) => bail!(
            "{} is left from an earlier run, because the network has no command of member {id}: remove it",
            directory.display()
        ),
        (false, true) => bail!(
            "the network already has commands of member {id}: stop every process of an earlier run, and empty every node's data directory"
        ),
        _ => Ok(()),
    }
}

/// Returns the member's id, and whether the network has applied any command of it.
async fn wait_for_admission(client: &Client) -> Result<(MemberId, bool)> {
    use kairn_client::ClientError::{Unavailable, UnknownKey};
    loop {
        match client.get_identity().await {
            Ok(Identity { principal: Principal::Member(member), next_sequence, .. }) => {
                return Ok((member, next_sequence > 1));
            }
            Ok(Identity { principal, .. }) => {
                bail!("the key belongs to {principal}, which is not a member")
            }
            Err(UnknownKey(_) | Unavailable { .. }) => {
                tokio::time::sleep(START_POLL_INTERVAL).await
            }
            Err(error) => return Err(error.into()),
        }
    }
}

async fn wait_for_schedule(client: &Client, plan: &RunPlan) -> Result<RunClock> {
    loop {
        let pipeline = client.get_status().await?.pipeline;
        if pipeline.last_frozen >= BatchId::FIRST {
            let batch = client.get_batch(BatchId::FIRST).await?.and_then(|batch| batch.certificate);
            if let Some(certificate) = batch {
                return Ok(RunClock::new(
                    certificate.result.close_time_ms - plan.compute_first_close_ms(),
                ));
            }
        } else if let Some(first_close_ms) = pipeline.next_close_ms {
            return Ok(RunClock::new(first_close_ms - plan.compute_first_close_ms()));
        }
        tokio::time::sleep(START_POLL_INTERVAL).await;
    }
}

/// Checks the summaries below `summary_directory` against each other and the running replicas, and
/// writes `report.json` and `replica_digests.csv` to `output_directory`.
pub async fn merge_run(
    layout: &NetworkLayout,
    plan: &RunPlan,
    summary_directory: &Path,
    output_directory: &Path,
    audit_mode: AuditMode,
    progress: &ProgressSink,
) -> Result<Report> {
    let summaries = read_summaries(summary_directory)?;
    progress(&Progress::Step(format!("checking {} summaries", summaries.len())));
    let genesis = layout.load_network()?.genesis;
    let network_id = genesis.compute_network_id();
    let own_summaries = summaries.iter().filter(|summary| summary.network_id == network_id);
    let last_batch = own_summaries.map(MemberSummary::get_settled_batch).min().unwrap_or_default();
    let monitor = ReplicaMonitor::new(layout.create_auditor_client()?);
    // Fails clearly if the replicas have been stopped.
    monitor.client.with_timeout(Duration::from_secs(10)).get_identity().await?;
    let follower = NetworkFollower::new(monitor.client.clone(), plan);
    let network_record = tokio::select! {
        record = follower.wait_for_batch(last_batch) => record?,
        Err(error) = follower.follow_stream(None, None) => return Err(error),
    };
    let faults = Vec::new();
    let run = FinishedRun {
        plan,
        genesis,
        monitor: &monitor,
        network_record: &network_record,
        summaries,
        faults,
    };
    let report = run.build_report(audit_mode, Some(output_directory), progress).await?;
    kairn_scenario::write_report(output_directory, &report)?;
    Ok(report)
}

/// Reads every summary file in `directory` and its subdirectories.
fn read_summaries(directory: &Path) -> Result<Vec<MemberSummary>> {
    let read_summary = |path: &Path| {
        let summary: MemberSummary = serde_json::from_slice(&fs::read(path)?)?;
        let version = summary.format_version;
        ensure!(
            version == SUMMARY_FORMAT_VERSION,
            "format_version is {version}, expected {SUMMARY_FORMAT_VERSION}"
        );
        Ok(summary)
    };
    let paths = find_files(directory, SUMMARY_PREFIX, ".json")?.into_iter();
    paths
        .map(|path| read_summary(&path).with_context(|| format!("cannot read {}", path.display())))
        .collect()
}
