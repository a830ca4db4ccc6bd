//! A whole run on this machine: replica processes, and all simulated members in this process.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use kairn_protocol::ReplicaId;

use super::{CoreAssignment, LocalCluster, NetworkLayout, Topology, pin_thread, run_until_signal};
use crate::{FaultKind, Progress, ProgressSink, Report, RunPlan, run::*};

#[derive(Clone)]
pub struct LocalRunOptions {
    /// The `kairn` binary that runs the replicas.
    pub executable: PathBuf,
    pub replica_count: usize,
    pub gateway_count: usize,
    /// The nodes and the members' APIs take the free loopback ports from this one on.
    pub first_port: u16,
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
    options.faults.iter().try_for_each(|it| it.check_requirements(&plan, options))?;
    let has_output = options.output_directory.is_some();
    ensure!(
        !(plan.is_mixed() && has_output),
        "the mixed workload has no result files: omit --output"
    );
    let topology = Topology::for_local_run(options)?;
    run_in_scratch_directory(options, async |layout, cores| {
        run_cluster(Arc::new(plan), options, &topology, layout, cores).await
    })
}

async fn run_cluster(
    plan: Arc<RunPlan>,
    options: &LocalRunOptions,
    topology: &Topology,
    layout: NetworkLayout,
    cores: CoreAssignment,
) -> Result<Report> {
    let output_directory = options.output_directory.as_deref();
    let files = output_directory.map(|it| ResultFiles::create(it, &plan)).transpose()?;
    options.report_step(describe_start(options.replica_count, options.gateway_count));
    topology.write_network(&layout, &plan)?;
    let run_options = RunOptions {
        seed: options.fault_seed,
        has_faults: !options.faults.is_empty(),
        allows_rolls: options.faults.iter().any(|kind| *kind != FaultKind::Outage),
        audit_mode: options.audit_mode,
        output_directory,
        events: files.as_ref().map(|files| files.get_sender().clone()),
        max_ack_latency: options.max_ack_latency,
        ..RunOptions::new(options.progress.clone())
    };
    let RunResult { mut report, timings, acks, .. } = {
        let mut driver = LocalCluster::new(&options.executable, &layout, &plan, cores);
        driver.first_port = options.first_port;
        let cluster = Cluster::new(&driver, plan.clone(), run_options)?;
        let faults = async {
            if let Some(url) = layout.find_console_url(ReplicaId(1)) {
                options.report_step(format!("the console is at {url}"));
            }
            cluster.inject_in_turn(&options.faults).await
        };
        cluster.run_plan(faults).await?
    };
    if let Some((files, directory)) = files.zip(output_directory) {
        options.report_step(format!("writing the result files to {}", directory.display()));
        let totals = files.finish(&plan, &timings, acks)?;
        if (totals.accepted, totals.settled) != (report.accepted, report.settled) {
            report.failures.push(format!("the result files have other totals: {totals:?}"));
        }
        kairn_scenario::write_report(directory, &report)?;
    }
    Ok(report)
}

pub(super) fn describe_start(replica_count: usize, gateway_count: usize) -> String {
    match gateway_count {
        0 => format!("starting {replica_count} replicas"),
        _ => format!("starting {replica_count} replicas and {gateway_count} gateways"),
    }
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
            gateway_count: 0,
            first_port: crate::ports::choose_first_port(),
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
