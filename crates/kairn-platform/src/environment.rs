//! A node's handle on its file system, wall clock, randomness and threads.

use std::{
    borrow::Cow,
    future::poll_fn,
    num::NonZero,
    pin::pin,
    sync::Arc,
    task::ready,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tokio::{runtime::Handle, sync::Semaphore};

use crate::{FileSystem, LocalFileSystem, MemoryFileSystem};

/// Returns the Unix time in milliseconds. It may jump in either direction.
pub type WallClock = Arc<dyn Fn() -> u64 + Send + Sync>;

/// Returns the time that the next step of a simulated thread waits for its core or its disk.
/// The argument is the worker's name, or `blocking` for a job.
pub type ThreadDelay = Arc<dyn Fn(&str) -> Duration + Send + Sync>;

/// Where blocking work runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Threading {
    /// On other threads, as in production.
    Threads,
    /// On the calling tokio runtime, so that a seed fixes the order of everything.
    Inline,
}

/// With more cores, the threads that acknowledge trades rarely share one with a long computation.
const MAX_SCARCE_CORES: usize = 2;

/// How far a thread yields its core to those that acknowledge trades. See `journal/peak.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LowPriority {
    /// For threads that would otherwise occupy many cores at once.
    Netting,
    /// For work that a stage waits for only once its buffers are full.
    Background,
}

impl LowPriority {
    /// Lowers the priority of the calling thread, where the system has one per thread.
    pub fn apply_to_thread(self) {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let niceness_increment = match (self, core_count <= MAX_SCARCE_CORES) {
            (_, false) => 5,
            (Self::Netting, true) => 3,
            (Self::Background, true) => 12,
        };
        if cfg!(target_os = "linux") {
            // A failure affects latency only.
            let _ = rustix::process::nice(niceness_increment);
        }
    }
}

#[derive(Clone)]
pub struct Environment {
    pub file_system: Arc<dyn FileSystem>,
    pub wall_clock: WallClock,
    pub threading: Threading,
    /// Applies to [`Threading::Inline`] only. Without it, blocking work takes no simulated time.
    pub thread_delay: Option<ThreadDelay>,
    /// Limits the concurrent [`Self::run_disk_job`] calls of all nodes that share it and one disk.
    pub disk_permits: Option<Arc<Semaphore>>,
    rng: Arc<Mutex<ChaCha20Rng>>,
}

impl Environment {
    pub fn new(
        file_system: Arc<dyn FileSystem>,
        wall_clock: WallClock,
        threading: Threading,
        seed: [u8; 32],
    ) -> Self {
        let rng = Arc::new(Mutex::new(ChaCha20Rng::from_seed(seed)));
        Self { file_system, disk_permits: None, wall_clock, threading, thread_delay: None, rng }
    }

    /// Returns the real machine, with a generator seeded by the operating system.
    pub fn from_system() -> Self {
        let wall_clock = Arc::new(|| {
            SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_millis() as u64)
        });
        Self::new(Arc::new(LocalFileSystem), wall_clock, Threading::Threads, rand::random())
    }

    /// Returns a deterministic environment on `file_system`, with a wall clock that stays at 0.
    pub fn in_memory(file_system: &MemoryFileSystem, seed: u64) -> Self {
        let seed = ChaCha20Rng::seed_from_u64(seed).get_seed();
        Self::new(Arc::new(file_system.clone()), Arc::new(|| 0), Threading::Inline, seed)
    }

    pub fn get_time_ms(&self) -> u64 {
        (self.wall_clock)()
    }

    /// Returns the bytes of memory that the process may use, if the system says. A simulation does not.
    pub fn read_memory_limit(&self) -> Option<u64> {
        crate::memory_limit::read_memory_limit(|path| match self.threading {
            Threading::Threads => std::fs::read_to_string(path).ok(),
            Threading::Inline => None,
        })
    }

    pub fn generate_u64(&self) -> u64 {
        self.rng.lock().next_u64()
    }

    pub fn generate_seed(&self) -> [u8; 32] {
        let mut seed = [0; 32];
        self.rng.lock().fill_bytes(&mut seed);
        seed
    }

    /// Runs `worker`, which may block and compute between its awaits, on its own thread.
    pub fn spawn_worker(&self, name: &str, worker: impl Future<Output = ()> + Send + 'static) {
        match self.threading {
            Threading::Inline => drop(tokio::spawn(delay_polls(
                self.thread_delay.clone(),
                name.to_owned().into(),
                worker,
            ))),
            Threading::Threads => {
                let runtime = Handle::current();
                let builder = std::thread::Builder::new().name(name.to_owned());
                builder.spawn(move || runtime.block_on(worker)).expect("cannot start a thread");
            }
        }
    }

    /// Like [`Self::spawn_worker`], at [`LowPriority::Background`].
    pub fn spawn_background_worker(
        &self,
        name: &str,
        worker: impl Future<Output = ()> + Send + 'static,
    ) {
        let threading = self.threading;
        self.spawn_worker(name, async move {
            if threading == Threading::Threads {
                LowPriority::Background.apply_to_thread();
            }
            worker.await;
        });
    }

    /// Like [`Self::run_blocking`], but first waits for one of `disk_permits`, if there are any.
    pub async fn run_disk_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _permit = match &self.disk_permits {
            Some(permits) => permits.acquire().await.ok(),
            None => None,
        };
        self.run_blocking(job).await
    }

    /// Runs one blocking `job` without blocking the runtime. It starts when first polled.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match self.threading {
            Threading::Inline => {
                delay_polls(self.thread_delay.clone(), "blocking".into(), async { job() }).await
            }
            Threading::Threads => match tokio::task::spawn_blocking(job).await {
                Ok(value) => value,
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The runtime is shutting down, and will drop this future.
                Err(_) => std::future::pending().await,
            },
        }
    }
}

/// Runs `future`, with a pause from `thread_delay` before each poll.
async fn delay_polls<T>(
    thread_delay: Option<ThreadDelay>,
    name: Cow<'static, str>,
    future: impl Future<Output = T>,
) -> T {
    let Some(thread_delay) = thread_delay else { return future.await };
    let mut future = pin!(future);
    let mut pause = None;
    poll_fn(|context| {
        if pause.is_none() {
            let delay = thread_delay(&name);
            pause = (!delay.is_zero()).then(|| Box::pin(tokio::time::sleep(delay)));
        }
        if let Some(sleep) = &mut pause {
            ready!(sleep.as_mut().poll(context));
            pause = None;
        }
        future.as_mut().poll(context)
    })
    .await
}
