//! Runs seeds, each in its own seeded runtime.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    ops::Range,
    panic,
    sync::{
        Arc, Once,
        atomic::{AtomicU64, Ordering},
    },
    task::Poll,
    time::Duration,
};

use anyhow::{Result, anyhow, bail};
use kairn_protocol::Digest;
use parking_lot::Mutex;
use tokio::runtime::{Builder, RngSeed};

use super::{Settings, driver::Simulation, logging};
use crate::{Cluster, RunPlan, RunResult, WorkloadPlan, run::RunOptions};

/// The simulated time in which each phase must end.
const PHASE_TIMEOUT: Duration = Duration::from_secs(60);
/// Paused time does not advance while a task is ready, so no timeout would end a livelock.
const MAX_POLL_COUNT: u64 = 20_000_000;
const STACK_BYTES: usize = 16 << 20;

/// A seed that passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeedReport {
    /// Covers the times of every exchange, every batch's result, and `counts`.
    pub trace_digest: Digest,
    /// How often each fault and each notable outcome occurred, and the number of task polls.
    pub counts: BTreeMap<String, u64>,
}

/// The results of many seeds.
#[derive(Debug, Default)]
pub struct Summary {
    pub failures: BTreeMap<u64, String>,
    /// The sums of [`SeedReport::counts`].
    pub counts: BTreeMap<String, u64>,
}

thread_local! {
    /// The message of this thread's first panic.
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs `seeds` on all cores, and passes each result to `on_result` as soon as it is known.
pub fn run_seeds(
    seeds: Range<u64>,
    build_settings: impl Fn(u64) -> Settings + Sync,
    on_result: impl Fn(u64, &Result<SeedReport>) + Sync,
) -> Summary {
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let run_remaining = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            let result = run_seed(&build_settings(seed));
            on_result(seed, &result);
            let Summary { failures, counts } = &mut *summary.lock();
            match result {
                Ok(report) => report
                    .counts
                    .into_iter()
                    .for_each(|(name, count)| *counts.entry(name).or_default() += count),
                Err(error) => drop(failures.insert(seed, format!("{error:#}"))),
            }
        }
    };
    std::thread::scope(|scope| {
        (0..rayon::current_num_threads()).for_each(|_| drop(scope.spawn(run_remaining)))
    });
    summary.into_inner()
}

/// Runs the mixed workload under the overlapping faults of `settings`, and fails if any check does.
pub fn run_seed(settings: &Settings) -> Result<SeedReport> {
    let max_gap = Duration::from_millis(settings.max_fault_gap_ms);
    let result = simulate(settings, async |cluster| {
        cluster.inject_overlapping(&settings.fault_kinds, max_gap).await
    })?;
    if !result.report.failures.is_empty() {
        bail!("{}", result.report.failures.join("; "));
    }
    let times = Vec::from_iter(result.records.iter().map(|it| (it.start_us, it.end_us)));
    let trace = (times, &result.evidence.reports, &result.verdict.counts);
    Ok(SeedReport {
        trace_digest: Digest::hash_value("kairn simulation", &trace),
        counts: result.verdict.counts,
    })
}

/// Plays the workload of `settings` while `inject_faults` runs. The result depends only on the
/// arguments and the source code.
pub fn simulate(
    settings: &Settings,
    inject_faults: impl AsyncFnOnce(&Cluster) -> Result<()> + Send,
) -> Result<RunResult> {
    static PANIC_HOOK: Once = Once::new();
    PANIC_HOOK.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            FIRST_PANIC
                .with_borrow_mut(|it| _ = it.get_or_insert(info.to_string().replace('\n', " ")));
            previous_hook(info);
        }));
    });
    // A new thread has no thread-local state of an earlier run, and parallel iterators stay on it.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).stack_size(STACK_BYTES).build()?;
    pool.install(|| {
        let result = panic::catch_unwind(panic::AssertUnwindSafe(|| {
            run_in_runtime(settings, inject_faults)
        }));
        match FIRST_PANIC.take() {
            Some(message) => bail!("Panic: {message}"),
            None => result.expect("the hook records every panic").map_err(|it| it.context("Run")),
        }
    })
}

fn run_in_runtime(
    settings: &Settings,
    inject_faults: impl AsyncFnOnce(&Cluster) -> Result<()>,
) -> Result<RunResult> {
    let (seed, poll_count) = (settings.workload.seed, Arc::new(AtomicU64::new(0)));
    let (mut builder, counter) = (Builder::new_current_thread(), poll_count.clone());
    builder.enable_time().start_paused(true).rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()));
    logging::track_hosts(&mut builder, move || {
        let count = counter.fetch_add(1, Ordering::Relaxed);
        assert!(count != MAX_POLL_COUNT, "livelock: tasks were polled {MAX_POLL_COUNT} times");
    });
    builder.build()?.block_on(Box::pin(async {
        logging::reset_context(tokio::time::Instant::now());
        tracing::info!(?settings);
        let plan =
            WorkloadPlan { is_readmission_enabled: true, workload: settings.workload.clone() };
        let mut plan = RunPlan::from_workload(&plan)?;
        plan.parameters = settings.parameters.clone();
        let simulation = Simulation::new(settings, &plan);
        let options = RunOptions::new(Arc::new(|progress| tracing::info!("{progress}")));
        let options =
            RunOptions { seed, has_faults: true, phase_timeout: Some(PHASE_TIMEOUT), ..options };
        let cluster = Cluster::new(&simulation, Arc::new(plan), options)?;
        // It needs no waker, since the supervisors wake this task often. tokio's
        // `UnhandledPanic::ShutdownRuntime` can abort the whole process instead.
        let panic = std::future::poll_fn(|_| {
            if FIRST_PANIC.with_borrow(Option::is_some) { Poll::Ready(()) } else { Poll::Pending }
        });
        let mut result = tokio::select! {
            biased;
            () = panic => Err(anyhow!("a task panicked")),
            result = cluster.run_plan(inject_faults(&cluster)) => result,
        };
        match &mut result {
            Ok(result) => {
                result.verdict.add_count("task_polls", poll_count.load(Ordering::Relaxed))
            }
            Err(_) => cluster
                .monitor
                .fetch_statuses()
                .await
                .iter()
                .for_each(|it| tracing::info!("{it:?}")),
        }
        result
    }))
}
