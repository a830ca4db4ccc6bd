//! The state that the workload, the faults and the checks of one run share.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    fmt::Display,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use kairn_client::Client;
use kairn_platform::{MemoryFileSystem, ThreadDelay, WallClock};
use kairn_protocol::{Digest, MemberId, ReplicaId};
use kairn_replica::testing::{MemoryCluster, derive_key};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::simulation::{
    Check,
    check::SharedRecord,
    failure::Verdict,
    members::Member,
    random::Random,
    replicas::Replica,
    settings::{FAULT_PHASE_MS, Settings},
};

const POLL_INTERVAL_MS: u64 = 100;
/// The timeout of a client that must not give up during a run.
pub(crate) const UNLIMITED_TIMEOUT: Duration = Duration::from_secs(3_600);

/// All users run on one task, and none holds a borrow across an await.
pub(crate) struct World {
    pub settings: Settings,
    pub random: Random,
    pub cluster: RefCell<MemoryCluster>,
    pub replicas: RefCell<BTreeMap<ReplicaId, Replica>>,
    pub members: BTreeMap<MemberId, Member>,
    pub record: SharedRecord,
    /// How many faults block each one-way link.
    blocked_links: RefCell<BTreeMap<(String, String), u32>>,
    pub counters: RefCell<BTreeMap<String, u64>>,
    pub trace_digest: Cell<Digest>,
    pub start: Instant,
}

/// The faults of one machine's clock and threads.
#[derive(Clone, Default)]
pub(crate) struct Timing {
    pub clock_offset_ms: Arc<AtomicI64>,
    pub stall: Arc<Mutex<Option<Stall>>>,
}

/// Delays each step of the threads whose name starts with `name_prefix`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stall {
    pub name_prefix: &'static str,
    pub max_delay_ms: u64,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let random = Random::new(seed);
        let settings = Settings::generate(&random);
        let cluster = MemoryCluster::new(seed, settings.replica_count, settings.parameters.clone());
        let max_delay = Duration::from_millis(settings.max_network_delay_ms);
        cluster.network.set_default_delay(Duration::ZERO..=max_delay);
        let members = settings.list_members().map(|id| (id, Member::new(id, random.draw_seed())));
        Self {
            members: members.collect(),
            settings,
            random,
            cluster: RefCell::new(cluster),
            replicas: RefCell::default(),
            record: SharedRecord::default(),
            blocked_links: RefCell::default(),
            counters: RefCell::default(),
            trace_digest: Cell::default(),
            start: Instant::now(),
        }
    }

    /// Counts an event under `name`, logs it, and adds it to the trace digest with its time.
    pub fn trace_event(&self, name: &str, details: impl Display) {
        *self.counters.borrow_mut().entry(name.to_owned()).or_default() += 1;
        let details = details.to_string();
        tracing::info!("{name} {details}");
        let event = (self.trace_digest.get(), self.start.elapsed(), name, details);
        self.trace_digest.set(Digest::hash_value("kairn simulation trace", &event));
    }

    /// Returns a client on `host` with the key of `key_name`.
    pub fn create_client(&self, host: &str, key_name: &str) -> Client {
        let cluster = &mut *self.cluster.borrow_mut();
        let key = derive_key(key_name);
        let connector = cluster.create_connector(host, &key);
        let environment = cluster.create_environment(&MemoryFileSystem::new(0));
        Client::new(&cluster.config, key, environment, connector).with_timeout(UNLIMITED_TIMEOUT)
    }

    pub fn create_wall_clock(&self, timing: &Timing) -> WallClock {
        let correct_clock = self.cluster.borrow().wall_clock.clone();
        let offset_ms = timing.clock_offset_ms.clone();
        Arc::new(move || correct_clock().saturating_add_signed(offset_ms.load(Ordering::Relaxed)))
    }

    pub fn create_thread_delay(&self, timing: &Timing) -> ThreadDelay {
        let (random, stall) = (self.random.clone(), timing.stall.clone());
        let probability = self.settings.thread_delay_probability;
        Arc::new(move |name| {
            Duration::from_millis(match *stall.lock() {
                Some(stall) if name.starts_with(stall.name_prefix) => {
                    random.draw_from(0..=stall.max_delay_ms)
                }
                _ if random.draw_bool(probability) => random.draw_from(1..=4),
                _ => 0,
            })
        })
    }

    /// Blocks each `(from_host, to_host)` of `links` while `future` runs.
    pub async fn block_links<T>(
        &self,
        links: &[(String, String)],
        future: impl Future<Output = T>,
    ) -> T {
        let change_counts = |change: i32| {
            for link in links {
                let mut counts = self.blocked_links.borrow_mut();
                let count = counts.entry(link.clone()).or_default();
                *count = count.strict_add_signed(change);
                self.cluster.borrow().network.set_link_blocked(&link.0, &link.1, *count > 0);
            }
        };
        change_counts(1);
        let output = future.await;
        change_counts(-1);
        output
    }

    /// Sleeps for up to `max_duration_ms`, and often for much less.
    pub async fn sleep_randomly(&self, max_duration_ms: u64) {
        let divisor = self.random.choose_item([1, 1, 4, 20]);
        sleep_ms(self.random.draw_from(1..=max_duration_ms.div_ceil(divisor))).await;
    }

    /// Starts a task from `start_task` at random gaps during the fault phase, and waits for all.
    pub async fn run_randomly<F: Future<Output = Verdict>>(
        &self,
        max_gap_ms: u64,
        start_task: impl Fn() -> F,
    ) -> Verdict {
        let mut tasks = FuturesUnordered::new();
        let mut start_ms = self.random.draw_from(0..=max_gap_ms);
        while start_ms < FAULT_PHASE_MS {
            tasks.push(sleep_ms(start_ms).then(|()| Box::pin(start_task())));
            start_ms += self.random.draw_from(0..=max_gap_ms);
        }
        while tasks.next().await.transpose()?.is_some() {}
        Ok(())
    }
}

pub(crate) fn sleep_ms(duration_ms: u64) -> tokio::time::Sleep {
    tokio::time::sleep(Duration::from_millis(duration_ms))
}

/// Repeats `poll` until it returns a value.
pub(crate) async fn wait_until<T>(mut poll: impl AsyncFnMut() -> Option<T>) -> T {
    loop {
        if let Some(value) = poll().await {
            return value;
        }
        sleep_ms(POLL_INTERVAL_MS).await;
    }
}

/// Fails the progress check unless `future`, which does `task`, ends within `timeout_ms`.
pub(crate) async fn require_progress<T>(
    task: impl Display,
    timeout_ms: u64,
    future: impl Future<Output = Verdict<T>>,
) -> Verdict<T> {
    let result = tokio::time::timeout(Duration::from_millis(timeout_ms), future).await;
    result.map_err(|_| Check::Progress.to_failure(format!("{task} took over {timeout_ms} ms")))?
}
