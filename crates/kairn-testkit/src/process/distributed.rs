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

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kairn_client::Client;
use kairn_protocol::{BatchId, Identity, MemberId, Principal};

use super::{
    LocalCluster, NetworkLayout, layout::load_member_endpoint, verify::create_record_file,
};
use crate::{
    DEALER, Progress, ProgressSink, Report, RunPlan,
    check::{LostMember, LostMembers, MemberSummary, SUMMARY_FORMAT_VERSION},
    clock::Poller,
    files::find_files,
    member::{Member, MemberGroup},
    record::{Exchange, Recorder, Sink},
    run::*,
    workload::{Actions, play_deposits},
};

/// How often a member asks whether it is admitted, or the schedule is set.
const START_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// From the schedule's command to the start of the load: several polls of every member.
const START_DELAY: Duration = Duration::from_secs(3);
/// A member counts as lost before the start if no other member has started for this long.
const START_LOSS_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_CONCURRENT_READS: usize = 16;
const CRASH_OUTAGE: Duration = Duration::from_secs(2);
/// How often the operator is told which members it is waiting for.
const WAIT_REPORT_INTERVAL: Duration = Duration::from_secs(15);
const ALREADY_RUN: &str = "this network has already run: remove every node's data directory and data.served, or create a new network";
const SUMMARY_PREFIX: &str = "summary-";
/// Of the file in which a process says why it failed, so that it cannot pass as a lost machine.
const FAILURE_PREFIX: &str = "failure-";

/// Provisions a new network, waits for up to `timeout` until every member's node has started, and
/// sets the schedule. Returns the Unix time in milliseconds at which the load starts.
///
/// It signs the agreements of up to `max_lost_count` members that do not start, with their keys in
/// `layout`, so that the other members' trades with them are accepted.
pub async fn provision_network(
    layout: &NetworkLayout,
    plan: &RunPlan,
    timeout: Duration,
    max_lost_count: usize,
    progress: &ProgressSink,
) -> Result<u64> {
    progress(&Progress::Step("waiting for the replicas".to_owned()));
    // The replicas run elsewhere, so this starts no process.
    let cluster = LocalCluster::new(Path::new(""), layout, plan, Default::default());
    ensure!(!is_schedule_set(&wait_for_replicas(&cluster).await?).await?, ALREADY_RUN);
    progress(&Progress::Step(plan.describe_provisioning()));
    let authorities = cluster.provision_ledger(plan).await?;
    let member_count = plan.scenario.members.len();
    progress(&Progress::Step(format!("waiting for the agreements of {member_count} members")));
    let monitor = layout.create_monitor(Sink::Discard)?;
    monitor.wait_for_gateways().await?;
    let poller = Poller::new("every member has started", timeout);
    let (mut last_report, mut last_start) = (Instant::now(), Instant::now());
    let mut missing = Vec::from_iter(plan.scenario.iter_member_ids());
    loop {
        let find_missing = async |id| {
            let agreement_count = monitor.client.get_account(id).await?.agreements.len();
            anyhow::Ok((agreement_count + 1 < member_count).then_some(id))
        };
        let reads = stream::iter(missing.clone()).map(find_missing).buffered(MAX_CONCURRENT_READS);
        let remaining: Vec<_> =
            reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        if std::mem::replace(&mut missing, remaining).len() > missing.len() {
            last_start = Instant::now();
        }
        let Some(first) = missing.first() else { break };
        let (count, bic) = (missing.len(), &plan.scenario.members[first.to_index()].bic);
        if count <= max_lost_count && last_start.elapsed() >= START_LOSS_TIMEOUT {
            progress(&Progress::Step(format!("starting without {count} members, such as {bic}")));
            layout.sign_agreements(plan, missing).await?;
            break;
        }
        if last_report.elapsed() >= WAIT_REPORT_INTERVAL {
            last_report = Instant::now();
            progress(&Progress::Step(format!(
                "waiting for {count} members, such as {bic}: see its output"
            )));
        }
        let retry = poller.wait_for_retry().await;
        retry.with_context(|| format!("member {bic} has not signed its agreements"))?;
    }
    Ok(authorities.start_schedule(plan, START_DELAY).await?.get_start_time_ms())
}

/// Sends and records the issuers' deposits: those of `market` and `gridlock` throughout the run, or
/// those that refill the low balances of the mixed workload after its load.
pub async fn drain_run(
    layout: &NetworkLayout,
    plan: &RunPlan,
    output_directory: &Path,
) -> Result<()> {
    let workload = plan.get_workload().filter(|it| plan.is_mixed() || it.has_deposits());
    let workload =
        workload.context("only the workloads market, gridlock and mixed need a drain")?;
    let file = create_record_file(output_directory, "drain")?;
    let recorder = Recorder::from_system_clock(Sink::File(file.clone()));
    let cluster = LocalCluster::new(Path::new(""), layout, plan, Default::default());
    let authorities = Authorities::new(&cluster, recorder.clone())?;
    let auditor = layout.create_monitor(Sink::Discard)?.client;
    if plan.is_mixed() {
        workload.drain_remote_members(plan, &authorities, &auditor).await?;
    } else {
        let start_time_ms = wait_for_first_close(&auditor).await? - plan.compute_first_close_ms();
        play_deposits(plan, &authorities, &auditor, recorder.clock.with_start_time(start_time_ms))
            .await?;
    }
    file.close()
}

/// Returns whether the last step of provisioning has been applied.
pub(super) async fn is_schedule_set(client: &Client) -> Result<bool> {
    Ok(fetch_current_status(client).await?.pipeline.next_close_ms.is_some())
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
    let client = load_member_endpoint(directory)?.create_client();
    let name = format!("{:.16}", client.key().public_key().to_string());
    let record_file = create_record_file(&options.output_directory, &name)?;
    let recorder = Recorder::from_system_clock(Sink::File(record_file.clone()));
    let failure_file = options.output_directory.join(format!("{FAILURE_PREFIX}{name}.txt"));
    // Only an earlier attempt can have left one.
    let _ = fs::remove_file(&failure_file);
    let result = play_members(plan, options, &client, &recorder, progress).await;
    if let Err(error) = &result {
        let cause = format!("{}: {error:#}", directory.display());
        // The run's own error is the one to return.
        let _ = fs::write(failure_file, &cause);
        recorder.record_event(Exchange::Failure(cause));
    }
    let closing = record_file.close();
    let summary_files = result?;
    closing.map(|()| summary_files)
}

async fn play_members(
    mut plan: RunPlan,
    options: &MemberRunOptions,
    client: &Client,
    recorder: &Recorder,
    progress: &ProgressSink,
) -> Result<Vec<PathBuf>> {
    // Only the issuers need them, and they are most of a member process's memory.
    plan.scenario.opening_balances = Vec::new();
    let plan = Arc::new(plan);
    progress(&Progress::Step("waiting for the operator to start the run".to_owned()));
    let start = async {
        let mut members = Vec::new();
        for directory in &options.member_directories {
            let endpoint = load_member_endpoint(directory)?;
            let (id, has_signed) = wait_for_admission(&endpoint.create_client()).await?;
            ensure!(id.to_index() < plan.scenario.members.len(), "the plan has no member {id}");
            let member = Member::new(id, endpoint, &plan, recorder, None);
            ensure_no_earlier_run(&member, has_signed)?;
            member.ack_record.lock().latency_timeline = Some(Default::default());
            members.push(member);
        }
        ensure!(!is_schedule_set(client).await?, ALREADY_RUN);
        let group = MemberGroup::new(members, plan.clone(), recorder.clock);
        group.start_members(Member::start_node).await?;
        let start_time_ms = wait_for_first_close(client).await? - plan.compute_first_close_ms();
        group.set_clock(recorder.clock.with_start_time(start_time_ms));
        anyhow::Ok(group)
    };
    let start = tokio::time::timeout(options.start_timeout, start).await;
    let group = start
        .with_context(|| format!("the run did not start within {:?}", options.start_timeout))??;

    let crash_nodes = async {
        let Some(crash_time) = options.crash_time else { return Ok(()) };
        group.get_clock().sleep_until(crash_time.as_micros() as u64).await;
        group.members.iter().for_each(|member| drop(member.replace_node(None)));
        tokio::time::sleep(CRASH_OUTAGE).await;
        group.members.iter().try_for_each(|member| member.start_node())
    };
    let actions = Actions::new(&group, None);
    let play_actions = async {
        let Some(actions) = &actions else { return Ok(()) };
        // A member may read only its own trades. One reader is enough, however many machines there are.
        let read_trades = async {
            let dealer = group.members.iter().find(|member| member.id == DEALER)?;
            let monitor = ReplicaMonitor::new(dealer.endpoint.clone(), recorder.clone());
            monitor.probe_trades(std::slice::from_ref(dealer)).await;
            Some(())
        };
        tokio::select! {
        result = actions.play_actions(group.get_clock()) => result,
        Some(()) = read_trades => Ok(()),
        }
    };
    let record_run = async {
        futures::try_join!(group.play_trades(), play_actions, crash_nodes)?;
        let last_batch = if let Some(actions) = &actions {
            actions.drain_trades(false).await?;
            client.get_identity().await?.settled_batch
        } else {
            group.wait_for_workload_end(client).await?
        };
        group.wait_for_batch(last_batch.max(plan.compute_min_last_batch())).await?;
        group.summarise_members().await
    };
    let summaries = group.supervise_members(&RunOptions::new(progress.clone()), record_run).await?;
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
fn ensure_no_earlier_run(member: &Member, has_signed: bool) -> Result<()> {
    let (id, directory) = (member.id, &member.endpoint.data_directory);
    let has_data = fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some());
    match (has_data, has_signed) {
        (true, false) => bail!(
            "{} is left from an earlier run, because the network has no command of member {id}: remove it",
            directory.display()
        ),
        (false, true) => bail!(
            "the network already has commands of member {id}: stop every process of an earlier run, and remove every node's data directory and data.served"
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

/// Returns the Unix time in milliseconds at which batch 1 closes.
async fn wait_for_first_close(client: &Client) -> Result<u64> {
    loop {
        let pipeline = client.get_status().await?.pipeline;
        if pipeline.last_frozen >= BatchId::FIRST {
            let batch = client.get_batch(BatchId::FIRST).await?.and_then(|batch| batch.certificate);
            if let Some(certificate) = batch {
                return Ok(certificate.result.close_time_ms);
            }
        } else if let Some(first_close_ms) = pipeline.next_close_ms {
            return Ok(first_close_ms);
        }
        tokio::time::sleep(START_POLL_INTERVAL).await;
    }
}

/// The most machines that a check may find lost.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LossLimits {
    /// Check up to this many members without a summary or a complete record from their streams on
    /// the replicas
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub max_lost_members: usize,
    /// Omit up to this many replicas that do not answer
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub max_lost_replicas: usize,
}

pub struct MergeOptions {
    pub audit_mode: AuditMode,
    /// Whether a fault may have made a funded member miss a funding call.
    pub allows_rolls: bool,
    pub limits: LossLimits,
}

/// Checks the summaries below `summary_directory` against each other and the running replicas, and
/// writes `report.json` and `replica_digests.csv` to `output_directory`.
pub async fn merge_run(
    layout: &NetworkLayout,
    plan: &RunPlan,
    summary_directory: &Path,
    output_directory: &Path,
    MergeOptions { audit_mode, allows_rolls, limits }: MergeOptions,
    progress: &ProgressSink,
) -> Result<Report> {
    let mut summaries = read_summaries(summary_directory)?;
    progress(&Progress::Step(format!("checking {} summaries", summaries.len())));
    let network_id = layout.load_network()?.compute_network_id();
    let own_summaries = summaries.iter().filter(|summary| summary.network_id == network_id);
    let last_batch = own_summaries.map(MemberSummary::get_settled_batch).min().unwrap_or_default();
    let monitor = layout.create_monitor(Sink::Discard)?;
    let lost_replicas = monitor.exclude_lost_replicas(limits.max_lost_replicas).await?;
    let network = NetworkRecorder::new(monitor.client.clone(), plan);
    let network_record = tokio::select! {
        record = network.wait_for_batch(last_batch) => record?,
        Err(error) = network.record_stream(None, None) => return Err(error),
    };
    let options = RunOptions {
        allows_rolls,
        audit_mode,
        output_directory: Some(output_directory),
        ..RunOptions::new(progress.clone())
    };
    let mut missing = Vec::from_iter(plan.scenario.iter_member_ids());
    missing.retain(|member| summaries.iter().all(|summary| summary.member != *member));
    missing.truncate(if missing.len() <= limits.max_lost_members { missing.len() } else { 0 });
    ensure!(missing.is_empty() || last_batch >= BatchId::FIRST, "no member has a summary");
    let log_index = monitor.client.get_identity().await?.log_index;
    let read_stream = async |member: MemberId| {
        let (mut stream, mut pages) = (monitor.client.subscribe(member.into(), 0), Vec::new());
        while stream.cursor() < log_index {
            pages.push(stream.next_page().await?.frames);
        }
        tokio::task::spawn_blocking(move || LostMember::read_stream(member, pages)).await?
    };
    let mut streams = stream::iter(missing).map(read_stream).buffered(MAX_CONCURRENT_READS);
    let mut lost = LostMembers::default();
    while let Some(member) = streams.try_next().await? {
        summaries.push(lost.rebuild_summary(network_id, plan, member, last_batch));
    }
    let mut report =
        check_run(plan, &monitor, network_record, (summaries, lost), Vec::new(), &options)
            .await?
            .report;
    report.unchecked.extend(lost_replicas);
    for file in find_files(summary_directory, FAILURE_PREFIX, ".txt")? {
        report.failures.push(fs::read_to_string(file)?);
    }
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
