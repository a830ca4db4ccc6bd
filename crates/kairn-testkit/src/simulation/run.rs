//! Runs seeds: the seeded runtime, and the phases of one run.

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
};

use futures::future::try_join_all;
use kairn_protocol::{Digest, ReplicaId};
use parking_lot::Mutex;
use rayon::iter::{ParallelBridge, ParallelIterator};
use tokio::runtime::{Builder, RngSeed};

use crate::simulation::{
    Check, Failure, check,
    failure::Verdict,
    faults, logging,
    settings::FAULT_PHASE_MS,
    workload::Workload,
    world::{World, require_progress},
};

/// The simulated time in which the network must provision, or recover after the last fault starts.
const PROGRESS_TIMEOUT_MS: u64 = 60_000;
/// Paused time does not advance while a task is ready, so no timeout would end a livelock.
const MAX_POLL_COUNT: u64 = 20_000_000;

/// A run that passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// Covers every command, answer and fault with its time, the final settlement digest, and the
    /// number of task polls.
    pub trace_digest: Digest,
    /// How often each fault and each notable outcome occurred.
    pub counters: BTreeMap<String, u64>,
}

/// The results of many seeds.
#[derive(Debug, Default)]
pub struct Summary {
    pub passed_count: u64,
    pub failures: BTreeMap<u64, Failure>,
    /// The sums of [`Report::counters`] over the seeds that passed.
    pub counters: BTreeMap<String, u64>,
}

thread_local! {
    /// The message of this thread's first panic since its run started.
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs `seeds` on all cores, and passes each result to `on_result` as soon as it is known.
pub fn run_seeds(
    seeds: Range<u64>,
    on_result: impl Fn(u64, &Result<Report, Failure>) + Sync,
) -> Summary {
    let summary = Mutex::new(Summary::default());
    seeds.par_bridge().for_each(|seed| {
        let result = run_seed(seed);
        on_result(seed, &result);
        let summary = &mut *summary.lock();
        match result {
            Ok(report) => {
                summary.passed_count += 1;
                for (name, count) in report.counters {
                    *summary.counters.entry(name).or_default() += count;
                }
            }
            Err(failure) => drop(summary.failures.insert(seed, failure)),
        }
    });
    summary.into_inner()
}

/// Runs one simulation. The result depends only on `seed` and the source code.
pub fn run_seed(seed: u64) -> Result<Report, Failure> {
    static PANIC_HOOK: Once = Once::new();
    PANIC_HOOK.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let message = info.to_string().replace('\n', " ");
            FIRST_PANIC.with_borrow_mut(|first| *first = first.take().or(Some(message)));
            previous_hook(info);
        }));
    });
    // A new thread has no thread-local state from an earlier run.
    let thread = std::thread::Builder::new().name(format!("seed {seed}")).spawn(move || {
        let result = panic::catch_unwind(|| run_in_runtime(seed));
        match FIRST_PANIC.take() {
            Some(message) => Err(Check::Panic.to_failure(message)),
            None => result.expect("the hook records every panic"),
        }
    });
    thread.expect("cannot start a thread").join().expect("the thread catches panics")
}

/// Ends a run once any of its tasks has panicked. It needs no waker, since the supervisors wake the
/// same task often. tokio's `UnhandledPanic::ShutdownRuntime` can abort the whole process instead.
fn wait_for_panic() -> impl Future<Output = Failure> {
    std::future::poll_fn(|_| match FIRST_PANIC.with_borrow(Clone::clone) {
        Some(message) => Poll::Ready(Check::Panic.to_failure(message)),
        None => Poll::Pending,
    })
}

fn run_in_runtime(seed: u64) -> Verdict<Report> {
    let poll_count = Arc::new(AtomicU64::new(0));
    let counter = poll_count.clone();
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true);
    builder.rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()));
    logging::track_hosts(&mut builder, move || {
        let count = counter.fetch_add(1, Ordering::Relaxed);
        assert!(count != MAX_POLL_COUNT, "livelock: tasks were polled {MAX_POLL_COUNT} times");
    });
    let runtime = builder.build().expect("a runtime without I/O needs no system resource");
    runtime.block_on(Box::pin(async {
        let world = World::new(seed);
        logging::reset_context(world.start);
        tracing::info!(seed, settings = ?world.settings);
        (1..=world.settings.replica_count).for_each(|id| world.register_replica(ReplicaId(id)));
        let verdict = tokio::select! {
            biased;
            failure = wait_for_panic() => Err(failure),
            failure = world.record.wait_for_failure() => Err(failure),
            result = world.supervise_replicas() => result,
            result = run_phases(&world) => result,
        };
        if verdict.is_err() {
            world.list_statuses().await.iter().for_each(|status| tracing::info!("{status:?}"));
        }
        verdict?;
        let trace = (world.trace_digest.get(), poll_count.load(Ordering::Relaxed));
        let mut counters = world.counters.take();
        counters.insert("simulated_ms".to_owned(), world.start.elapsed().as_millis() as u64);
        Ok(Report { trace_digest: Digest::hash_value("kairn simulation", &trace), counters })
    }))
}

async fn run_phases(world: &World) -> Verdict {
    let workload = Workload::new(world);
    require_progress("provisioning", PROGRESS_TIMEOUT_MS, workload.provision_network()).await?;
    let supervisors = world.members.values().map(|member| world.supervise_member(member));
    let phases = async {
        let timeout_ms = FAULT_PHASE_MS + PROGRESS_TIMEOUT_MS;
        tokio::try_join!(
            biased;
            require_progress("recovery from the faults", timeout_ms, faults::inject_faults(world)),
            require_progress("answering all commands", timeout_ms, workload.send_commands()),
            check::probe_replicas(world),
        )?;
        require_progress("settling all trades", PROGRESS_TIMEOUT_MS, workload.drain_trades())
            .await?;
        require_progress("reading the final state", PROGRESS_TIMEOUT_MS, check::check_run(world))
            .await
    };
    tokio::select! {
        biased;
        result = try_join_all(supervisors) => result.map(drop),
        result = phases => result,
    }
}
