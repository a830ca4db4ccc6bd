//! A replica as an operating-system process: threads, signals and restarts.

use std::{
    mem::ManuallyDrop,
    num::NonZero,
    os::unix::process::CommandExt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::Context;
use kairn_api::{Listener, NetworkConfig, TlsConnector, load_key};
use kairn_platform::{Environment, LowPriority, watch_shutdown_signals};
use tokio::time::timeout;

use crate::{ReplicaConfig, ReplicaSetup, monitoring::Console, startup::run_replica_with_console};

/// Counts the repairs in a row across `exec`.
const REPAIR_COUNT_VARIABLE: &str = "KAIRN_REPAIR_COUNT";
const MAX_REPAIR_COUNT: u32 = 8;
/// A process that ran this long was repaired, so the count starts again.
const STABLE_RUN_TIME: Duration = Duration::from_secs(600);
/// Enough for the preparation of entries and the peers' reads together. On busy
/// cores tokio would start far more, and the allocator keeps memory for each thread.
const MAX_BLOCKING_THREADS: usize = 16;
/// Enough for the reads that clients may run at a time.
const MAX_CLIENT_BLOCKING_THREADS: usize = 32;

/// Runs a replica until SIGTERM or SIGINT.
///
/// After a failure that a restart repairs, it executes the same command line again, in this process.
pub fn run_process(config: ReplicaConfig) -> anyhow::Result<()> {
    let start = Instant::now();
    // Once a package upgrade has replaced the file, the system reports a path that does not exist.
    let executable = std::env::current_exe();
    let network = NetworkConfig::load(&config.network_file)?;
    let key = load_key(&config.key_file)?;
    let repair_count =
        std::env::var(REPAIR_COUNT_VARIABLE).ok().and_then(|count| count.parse().ok());
    let repair_count: u32 = repair_count.unwrap_or(0);
    let console = config.console.as_ref().map(|it| Console::start(it, repair_count)).transpose()?;
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    // Netting uses every core, and its low priority lets acknowledgements go first.
    rayon::ThreadPoolBuilder::new()
        .num_threads(core_count.min(16))
        .thread_name(|index| format!("netting-{index}"))
        .start_handler(|_| LowPriority::Netting.apply_to_thread())
        .build_global()?;
    let worker_count = (core_count / 2).clamp(1, 4);
    let build_runtime = |name: &'static str, max_blocking_threads| {
        // The workers start first. A profile then shows the blocking jobs apart from them.
        let thread_count = AtomicUsize::new(0);
        tokio::runtime::Builder::new_multi_thread()
            .thread_name_fn(move || {
                match thread_count.fetch_add(1, Ordering::Relaxed) < worker_count {
                    true => name.to_owned(),
                    false => format!("{name}-job"),
                }
            })
            .worker_threads(worker_count)
            .max_blocking_threads(max_blocking_threads)
            .enable_all()
            .build()
    };
    let runtime = build_runtime("replica", MAX_BLOCKING_THREADS)?;
    let client_runtime = build_runtime("clients", MAX_CLIENT_BLOCKING_THREADS)?;

    let shutdown = runtime.block_on(async { watch_shutdown_signals() })?;
    let result = runtime.block_on(async {
        let listener = Listener::bind(&config.listen_address)
            .await
            .with_context(|| format!("cannot listen on {}", config.listen_address))?;
        let network_id = network.compute_network_id();
        let setup = ReplicaSetup {
            connector: Arc::new(TlsConnector::new(network_id, &key)),
            environment: Environment::from_system(),
            config,
            network,
            key,
            listener,
            client_runtime: Some(client_runtime.handle().clone()),
            core_count,
        };
        anyhow::Ok(run_replica_with_console(setup, shutdown.clone(), console).await)
    });
    // Worker threads may still use the runtime, which the end of the process frees.
    let (runtime, _client_runtime) =
        (ManuallyDrop::new(runtime), ManuallyDrop::new(client_runtime));

    let Err(error) = result? else { return Ok(()) };
    let repair_count = if start.elapsed() < STABLE_RUN_TIME { repair_count } else { 0 };
    if !error.is_repaired_by_restart() || repair_count >= MAX_REPAIR_COUNT {
        return Err(error.into());
    }
    tracing::error!(%error, repair_count, "restarting to rebuild this replica's state");
    let delay = Duration::from_millis(250 << repair_count);
    if runtime.block_on(async { timeout(delay, shutdown.cancelled()).await }).is_ok() {
        return Ok(());
    }
    let mut command = std::process::Command::new(executable?);
    command
        .args(std::env::args_os().skip(1))
        .env(REPAIR_COUNT_VARIABLE, (repair_count + 1).to_string());
    Err(command.exec()).context("cannot restart the replica")
}
