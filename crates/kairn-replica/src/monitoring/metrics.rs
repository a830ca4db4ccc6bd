//! `/metrics`. Most values are read from the node at each scrape; [`Metrics`] holds the rest.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use axum::{extract::State, response::Response};
use kairn_http::encode_metrics;
use kairn_protocol::{Outcome, Problem, Receipt, Refusal, ReplicaRole};
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use tokio::time::Instant;

use super::{
    BucketCounts, Console, ConsoleError,
    health::{ReplicaHealth, count_history_copies, list_replica_health},
    histogram::Histogram,
    problems::{NETWORK_OUTAGE_CODES, update_problems},
};
use crate::{durability, node::Node, readiness};

const ROLES: [(ReplicaRole, &str); 5] = [
    (ReplicaRole::Rejoining, "rejoining"),
    (ReplicaRole::Learner, "learner"),
    (ReplicaRole::Follower, "follower"),
    (ReplicaRole::Candidate, "candidate"),
    (ReplicaRole::Leader, "leader"),
];

/// Each is exported from the start, so that a first refusal shows as an increase.
const REFUSAL_LABELS: [&str; 6] =
    ["batch_full", "pending_quota", "overloaded", "no_majority", "disk_full", "ledger_date_behind"];

/// Refusals with no longer gap form a series, and a series that is longer is an outage.
const REFUSAL_SERIES_INTERVAL: Duration = Duration::from_secs(10);

/// A metric with one label.
type Labelled<M> = Family<[(&'static str, &'static str); 1], M>;

/// What the replica's tasks record as they run.
#[derive(Default)]
pub(crate) struct Metrics {
    recorded: Mutex<Recorded>,
    /// The last result of [`update_problems`].
    pub(super) problems: Mutex<Vec<Problem>>,
}

#[derive(Clone, Default)]
struct Recorded {
    ack_latency: Histogram,
    /// The moving average over the last few dozen groups, and the time of the last one.
    recent_ack_latency: Option<(Duration, Instant)>,
    finality: Histogram,
    refusal_counts: [u64; REFUSAL_LABELS.len()],
    free_disk_bytes: Option<u64>,
    /// The latest refusal, and the first and the last time of the series that it belongs to.
    refusal_series: Option<(Refusal, Instant, Instant)>,
}

impl Recorded {
    fn get_refusal_series(&self) -> Option<(Refusal, Instant, Instant)> {
        self.refusal_series.filter(|(.., end)| end.elapsed() < REFUSAL_SERIES_INTERVAL)
    }

    fn get_recent_ack_latency(&self) -> Option<Duration> {
        let recent =
            self.recent_ack_latency.filter(|(_, time)| time.elapsed() < Duration::from_secs(1));
        recent.map(|(latency, _)| latency)
    }
}

impl Metrics {
    /// Records the reply to a command that this replica took `latency` ago.
    pub fn record_reply(&self, outcome: &Outcome, latency: Duration) {
        match outcome {
            Outcome::Applied(Receipt::Trades(acks)) => {
                let mut recorded = self.recorded.lock();
                recorded.ack_latency.observe(latency, acks.row_count.into());
                let previous = recorded.get_recent_ack_latency().unwrap_or_default();
                recorded.recent_ack_latency =
                    Some(((previous * 31 + latency) / 32, Instant::now()));
            }
            Outcome::Refused(refusal) => {
                let (mut recorded, now) = (self.recorded.lock(), Instant::now());
                recorded.refusal_counts[get_refusal_index(refusal)] += 1;
                // The others concern one submitter, or are problems with their own code.
                if matches!(refusal, Refusal::BatchFull | Refusal::LedgerDateBehind { .. }) {
                    let start = recorded.get_refusal_series().map_or(now, |(_, start, _)| start);
                    recorded.refusal_series = Some((*refusal, start, now));
                }
            }
            _ => {}
        }
    }

    pub(super) fn find_lasting_refusal(&self) -> Option<Refusal> {
        let (refusal, start, end) = self.recorded.lock().get_refusal_series()?;
        (end - start > REFUSAL_SERIES_INTERVAL).then_some(refusal)
    }

    pub fn record_finality(&self, finality_ms: u64) {
        self.recorded.lock().finality.observe(Duration::from_millis(finality_ms), 1);
    }

    pub fn set_free_disk_bytes(&self, free_disk_bytes: u64) {
        self.recorded.lock().free_disk_bytes = Some(free_disk_bytes);
    }

    pub fn get_recent_ack_latency(&self) -> Option<Duration> {
        self.recorded.lock().get_recent_ack_latency()
    }

    pub fn get_ack_counts(&self) -> BucketCounts {
        self.recorded.lock().ack_latency.counts
    }
}

/// Returns an index into [`REFUSAL_LABELS`].
fn get_refusal_index(refusal: &Refusal) -> usize {
    match refusal {
        Refusal::BatchFull => 0,
        Refusal::PendingQuota => 1,
        Refusal::Overloaded => 2,
        Refusal::NoMajority => 3,
        Refusal::DiskFull => 4,
        Refusal::LedgerDateBehind { .. } => 5,
    }
}

/// Registers each `(name, help, value)` whose value is known.
fn register_gauges(registry: &mut Registry, gauges: &[(&str, &str, Option<u64>)]) {
    for (name, help, value) in gauges {
        if let Some(value) = value {
            registry.register(*name, *help, ConstGauge::new(*value));
        }
    }
}

fn register_status(registry: &mut Registry, node: &Node) {
    let (status, log) = (readiness::get_status(node), node.consensus.get_progress());
    let roles = Labelled::<Gauge>::default();
    for (role, label) in ROLES {
        roles.get_or_create(&[("role", label)]).set((role == status.role).into());
    }
    registry.register("role", "1 for the replica's current role", roles);
    let accepted = ConstCounter::new(status.accepted_trade_count);
    registry.register("accepted_trades", "Trades that the network has accepted", accepted);
    let settled = ConstCounter::new(status.settled_trade_count);
    registry.register("settled_trades", "Trades that the network has settled", settled);
    let (pipeline, settlement_index) = (status.pipeline, node.settlement_progress.borrow().index);
    if let Some(skew_ms) = node.consensus.get_clock_skew_ms() {
        let skew = ConstGauge::new(skew_ms as f64 / 1000.0);
        registry.register("clock_skew_seconds", "This clock's time less the majority's", skew);
    }
    let is_loss_allowed =
        node.consensus.was_lost_majority_allowed() && status.role == ReplicaRole::Rejoining;
    let next_close_seconds = pipeline.next_close_ms.map(|time_ms| time_ms / 1000);
    register_gauges(
        registry,
        &[
            ("serving", "1 while commands and reads are served", Some(status.is_serving.into())),
            (
                "lost_majority_allowed",
                "1 while a start after a lost majority is allowed",
                Some(is_loss_allowed.into()),
            ),
            ("term", "The Raft term", Some(status.term)),
            ("voters", "Replicas that vote", Some(status.voters.len() as u64)),
            ("log_index", "The last index in the local log", log.last_log_index),
            ("committed_index", "The last index known to be committed", log.committed_index),
            ("applied_index", "The last index that Admission applied", Some(status.applied_index)),
            ("settlement_index", "The last index that Settlement applied", Some(settlement_index)),
            ("snapshot_index", "The index of the newest snapshot", Some(status.snapshot_index)),
            ("settled_batch", "The last settled batch", Some(pipeline.last_settled.0)),
            ("batches_in_flight", "Unsettled batches", Some(pipeline.count_batches_in_flight())),
            ("next_close_time_seconds", "The collecting batch's close", next_close_seconds),
        ],
    );
}

fn register_outages(registry: &mut Registry, node: &Node) {
    let (problems, start_times) = (update_problems(node), Labelled::<Gauge>::default());
    for code in NETWORK_OUTAGE_CODES {
        let outage = problems.iter().find(|problem| problem.is_outage && problem.code == code);
        let since_ms = outage.and_then(|outage| outage.since_ms).unwrap_or(0);
        start_times.get_or_create(&[("reason", code)]).set((since_ms / 1000) as i64);
    }
    registry.register("outage_start_time_seconds", "When the outage began, or 0", start_times);
}

fn register_last_batch(registry: &mut Registry, node: &Node) {
    let counts = node.batches.select_newest(1, |batch| Some(batch.report.as_ref()?.counts));
    let Some(counts) = counts.first() else { return };
    register_gauges(
        registry,
        &[
            ("batch_trades", "Trades in the last settled batch", Some(counts.trade_count)),
            (
                "batch_settled_trades",
                "Trades that the last batch settled",
                Some(counts.settled_count),
            ),
            ("backlog_trades", "Trades unsettled after the last batch", Some(counts.backlog_count)),
            (
                "excluded_members",
                "Members that the last batch excluded",
                Some(counts.excluded_count),
            ),
            (
                "exclusion_rounds",
                "Exclusion rounds of the last batch",
                Some(counts.exclusion_rounds),
            ),
        ],
    );
}

fn register_peers(registry: &mut Registry, node: &Node) {
    let replicas = list_replica_health(node);
    let count = |predicate: fn(&ReplicaHealth) -> bool| {
        Some(replicas.iter().filter(|replica| predicate(replica)).count() as u64)
    };
    register_gauges(
        registry,
        &[
            (
                "unreachable_peers",
                "Peers that missed the last poll",
                count(|it| it.status.is_none()),
            ),
            (
                "digest_matches",
                "Replicas whose last settled digest equals this replica's",
                count(|it| it.is_digest_equal == Some(true)),
            ),
            (
                "digest_mismatches",
                "Replicas whose last settled digest differs from this replica's",
                count(|it| it.is_digest_equal == Some(false)),
            ),
        ],
    );
}

fn register_storage(registry: &mut Registry, node: &Node) {
    let (storage, replicas) = (durability::get_storage_status(node), list_replica_health(node));
    let copy_count = count_history_copies(&replicas).map(|copies| copies.min_copy_count);
    let missing_count = storage.history.count_missing_batches();
    let lost_count = durability::count_batches(&durability::find_lost_batches(node));
    let [is_archive_failing, is_snapshot_damaged] =
        [storage.archive_error, storage.snapshot_error].map(|error| Some(error.is_some().into()));
    register_gauges(
        registry,
        &[
            ("missing_history_chunks", "Batches whose history is absent", Some(missing_count)),
            ("lost_history_chunks", "Batches whose history no replica has", Some(lost_count)),
            ("min_history_copies", "The fewest reachable copies of any batch", copy_count),
            ("archive_failing", "1 while history cannot be archived", is_archive_failing),
            ("snapshot_damaged", "1 while the snapshot awaits a rebuild", is_snapshot_damaged),
        ],
    );
    for (name, help, counter) in [
        ("scrubbed_bytes", "Stored bytes read to find damage", &node.durability.scrubbed_bytes),
        ("copied_history_chunks", "Chunks copied from peers", &node.durability.copied_chunk_count),
    ] {
        registry.register(name, help, ConstCounter::new(counter.load(Ordering::Relaxed)));
    }
}

fn register_recorded(registry: &mut Registry, node: &Node) {
    let Recorded { ack_latency, finality, refusal_counts, free_disk_bytes, .. } =
        node.metrics.recorded.lock().clone();
    let help = "Per trade, from its arrival at this replica to the reply";
    registry.register("ack_latency_seconds", help, ack_latency);
    let help = "Per batch, from its scheduled close until this replica applied Settle";
    registry.register("finality_seconds", help, finality);
    let refusals = Labelled::<Counter>::default();
    for (label, count) in REFUSAL_LABELS.into_iter().zip(refusal_counts) {
        refusals.get_or_create(&[("reason", label)]).inc_by(count);
    }
    registry.register("refused_commands", "Commands answered with a temporary refusal", refusals);
    let min_free_disk_bytes = Some(node.config.tuning.min_free_disk_bytes);
    register_gauges(
        registry,
        &[
            ("free_disk_bytes", "Free space for the data directory", free_disk_bytes),
            ("min_free_disk_bytes", "Trades are refused below this space", min_free_disk_bytes),
        ],
    );
}

pub(super) async fn get_metrics(
    State(console): State<Arc<Console>>,
) -> Result<Response, ConsoleError> {
    let node = console.get_node()?;
    let mut registry = Registry::with_prefix("kairn_replica");
    register_status(&mut registry, node);
    register_outages(&mut registry, node);
    register_last_batch(&mut registry, node);
    register_peers(&mut registry, node);
    register_storage(&mut registry, node);
    register_recorded(&mut registry, node);
    let (start_seconds, repair_count) = (console.start_time_ms / 1000, console.repair_count.into());
    register_gauges(
        &mut registry,
        &[
            ("start_time_seconds", "When the process started", Some(start_seconds)),
            ("repairs", "Consecutive restarts to rebuild the state", Some(repair_count)),
        ],
    );
    Ok(encode_metrics(&registry))
}
