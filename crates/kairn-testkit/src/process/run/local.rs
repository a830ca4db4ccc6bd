//! A whole run on this machine: replica processes, and all simulated members in this process.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow};
use kairn_protocol::{BatchId, TradeAck};

use super::{
    AuditMode,
    member_group::MemberGroup,
    network_record::{NetworkFollower, NetworkRecord},
    result_files::ResultFiles,
    run_until_signal,
    verdict::FinishedRun,
};
use crate::process::{
    FaultKind, FaultRecord, Progress, ProgressSink, Report, RunPlan,
    check::MemberSummary,
    faults::FaultInjector,
    member::{AckRecord, SimulatedMember, play_events},
    network::{
        CoreAssignment, LocalCluster, NetworkLayout, Provisioner, ReplicaMonitor, Topology,
        pin_thread,
    },
};

/// From the schedule's command to the start of the load. It covers the command's commit.
const START_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct LocalRunOptions {
    /// The `kairn` binary that runs the replicas.
    pub executable: PathBuf,
    pub replica_count: usize,
    pub cores_per_replica: Option<usize>,
    pub faults: Vec<FaultKind>,
    pub fault_seed: u64,
    pub audit_mode: AuditMode,
    /// Where the result files go. Without it, none is written.
    pub output_directory: Option<PathBuf>,
    /// The directory in which the run creates its own, for all nodes' keys, data and logs.
    pub data_directory: PathBuf,
    pub keeps_data: bool,
    /// Whether replica 1 serves its console, whose URL `progress` then gets.
    pub has_console: bool,
    /// Ends the run with an error if an acknowledgement takes longer.
    pub max_ack_latency: Option<Duration>,
    pub progress: ProgressSink,
}

/// Starts a cluster, plays `plan`, checks the results, and stops the cluster, also on a signal.
///
/// A failed check is not an error: it is listed in [`Report::failures`].
pub fn run_locally(plan: RunPlan, options: &LocalRunOptions) -> Result<Report> {
    options.faults.iter().try_for_each(|kind| kind.check_replica_count(options.replica_count))?;
    let topology = Topology::for_local_run(options)?;
    run_in_scratch_directory(options, async |layout, cores| {
        LocalRun { plan: Arc::new(plan), options, layout }.run_cluster(&topology, cores).await
    })
}

/// Gives `run` an empty directory and a runtime on the driver's cores. A signal ends it.
pub(crate) fn run_in_scratch_directory<T: Send>(
    options: &LocalRunOptions,
    run: impl AsyncFnOnce(NetworkLayout, CoreAssignment) -> Result<T> + Send,
) -> Result<T> {
    let cores = CoreAssignment::new(options.replica_count, options.cores_per_replica)?;
    if cores.is_overlapping {
        options
            .report_step("warning: too few cores, so replicas and members share them".to_owned());
    }
    let parent = &options.data_directory;
    let scratch_directory = fs::create_dir_all(parent)
        .and_then(|()| {
            tempfile::Builder::new()
                .prefix("kairn-")
                .disable_cleanup(options.keeps_data)
                .tempdir_in(parent)
        })
        .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
    if options.keeps_data {
        options.report_step(format!(
            "the nodes' data and logs are in {}",
            scratch_directory.path().display()
        ));
    }
    let layout = NetworkLayout::new(scratch_directory.path());
    // The thread's core affinity passes to the runtime's threads, and ends with the run.
    let run_on_thread = || {
        pin_thread(&cores.driver)?;
        let runtime = build_runtime()?;
        let report = runtime.block_on(run_until_signal(run(layout, cores.clone())));
        runtime.shutdown_timeout(Duration::from_secs(5));
        report?.context("the run was interrupted")
    };
    let result = std::thread::scope(|scope| scope.spawn(run_on_thread).join());
    result.map_err(|_| anyhow!("the run panicked"))?
}

/// Every member verifies its funding call and its statement at the same moment, on a blocking thread.
/// By default tokio would start hundreds of threads for that, and end them before the next batch.
fn build_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    /// Threads beyond one per core, for jobs that wait for the disk.
    const SPARE_THREAD_COUNT: usize = 8;
    tokio::runtime::Builder::new_multi_thread()
        .max_blocking_threads(std::thread::available_parallelism()?.get() + SPARE_THREAD_COUNT)
        .thread_keep_alive(Duration::from_secs(3600))
        .enable_all()
        .build()
}

impl LocalRunOptions {
    /// Returns the options of a run on five unpinned replicas, without faults or result files.
    pub fn new(executable: PathBuf, progress: ProgressSink) -> Self {
        Self {
            executable,
            replica_count: 5,
            cores_per_replica: None,
            faults: Vec::new(),
            fault_seed: 0,
            audit_mode: AuditMode::Auto,
            output_directory: None,
            data_directory: std::env::temp_dir(),
            keeps_data: false,
            has_console: false,
            max_ack_latency: None,
            progress,
        }
    }

    pub(crate) fn report_step(&self, text: String) {
        (self.progress)(&Progress::Step(text));
    }
}

struct LocalRun<'a> {
    plan: Arc<RunPlan>,
    options: &'a LocalRunOptions,
    layout: NetworkLayout,
}

/// What the members and the auditor recorded.
struct Recording {
    members: Vec<(MemberSummary, Vec<TradeAck>)>,
    network: NetworkRecord,
    faults: Vec<FaultRecord>,
}

impl LocalRun<'_> {
    async fn run_cluster(&self, topology: &Topology, cores: CoreAssignment) -> Result<Report> {
        let Self { plan, options, layout } = self;
        let output_directory = options.output_directory.as_deref();
        let files =
            output_directory.map(|directory| ResultFiles::create(directory, plan)).transpose()?;
        options.report_step(format!("starting {} replicas", options.replica_count));
        let genesis = topology.write_network(layout, plan)?.genesis;
        let cluster = LocalCluster::start(&options.executable, layout, cores)?;
        let monitor = ReplicaMonitor::new(layout.create_auditor_client()?);
        let play_and_check = async {
            let Recording { members, network, faults } =
                self.play_plan(&cluster, &monitor, files.as_ref()).await?;
            let (summaries, acks) = members.into_iter().unzip();
            let run = FinishedRun {
                plan,
                genesis,
                monitor: &monitor,
                network_record: &network,
                summaries,
                faults,
            };
            let report =
                run.build_report(options.audit_mode, output_directory, &options.progress).await?;
            anyhow::Ok((report, network.timings, acks))
        };
        let (mut report, timings, acks) = tokio::select! {
            result = play_and_check => result?,
            Err(error) = cluster.supervise_replicas() => return Err(error),
        };
        drop(cluster);
        if let Some((files, directory)) = files.zip(output_directory) {
            options.report_step(format!("writing the result files to {}", directory.display()));
            let totals = files.finish(plan, &timings, acks)?;
            if (totals.accepted, totals.settled) != (report.accepted, report.settled) {
                report.failures.push(format!("the result files have other totals: {totals:?}"));
            }
            kairn_scenario::write_report(directory, &report)?;
        }
        Ok(report)
    }

    async fn start_members(&self, files: Option<&ResultFiles>) -> Result<MemberGroup> {
        let scenario = &self.plan.scenario;
        self.options.report_step(format!("starting {} member nodes", scenario.members.len()));
        let members = scenario.iter_member_ids().zip(&scenario.members).map(|(id, member)| {
            let events = files.map(|files| files.get_sender().clone());
            let directory = self.layout.get_member_directory(&member.bic);
            SimulatedMember::load(id, &directory, Arc::clone(&self.plan), events)
        });
        MemberGroup::start(members.collect::<Result<_>>()?, Arc::clone(&self.plan)).await
    }

    async fn play_plan(
        &self,
        cluster: &LocalCluster,
        monitor: &ReplicaMonitor,
        files: Option<&ResultFiles>,
    ) -> Result<Recording> {
        let Self { plan, options, layout } = self;
        let progress = &options.progress;
        let provisioner = Provisioner::connect(layout, plan).await?;
        if let Some(url) = layout.find_console_url(cluster.replicas[0]) {
            options.report_step(format!("the console is at {url}"));
        }
        options.report_step(plan.describe_provisioning());
        let issuers = provisioner.provision_ledger().await?;
        let group = self.start_members(files).await?;
        let clock = provisioner.start_schedule(START_DELAY).await?;
        options.report_step(plan.describe_load());

        let follower = NetworkFollower::new(monitor.client.clone(), plan);
        let injector =
            FaultInjector { cluster, monitor, members: &group.members, plan, clock, progress };
        let create_record =
            || AckRecord::new(files.is_some()).with_latency_timeline(!options.faults.is_empty());
        let record_run = async {
            let (records, last_event_batch, faults) = tokio::try_join!(
                group.play_trades(clock, create_record),
                play_events(plan, &group.members, &issuers, &monitor.client, clock),
                injector.inject_faults(&options.faults, options.fault_seed),
            )?;
            let last_batch = if plan.get_workload().is_some() {
                group.wait_for_workload_end(&monitor.client).await?
            } else {
                let trade_batches = records.iter().map(|record| record.last_batch);
                let last_active = trade_batches.fold(last_event_batch, BatchId::max);
                BatchId(last_active.0 + plan.scenario.settings.drain_batches)
            };
            let last_batch = last_batch.max(plan.compute_min_last_batch());
            let network = follower.wait_for_batch(last_batch).await?;
            group.wait_for_batch(last_batch).await?;
            options.report_step("checking every member's record".to_owned());
            anyhow::Ok(Recording {
                members: group.summarise_members(records).await?,
                network,
                faults,
            })
        };
        let recording = tokio::select! {
            recording = record_run => recording?,
            Err(error) = follower.follow_stream(Some((clock, progress)), files.map(ResultFiles::get_sender)) => return Err(error),
            Err(error) = group.supervise_members(clock, options.max_ack_latency, progress) => return Err(error),
        };
        group.shut_down().await;
        Ok(recording)
    }
}
