//! `/metrics`. Most values are read from the node at each scrape; [`Metrics`] holds the rest.

use std::sync::{Arc, atomic::Ordering};

use axum::{extract::State, response::Response};
use kairn_http::encode_metrics;
use kairn_protocol::ReplicaRole;
use prometheus_client::{
    metrics::{
        counter::ConstCounter,
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};

use super::{
    Console, ConsoleError,
    health::{ReplicaHealth, count_history_copies, list_replica_health},
    problems::{NETWORK_OUTAGE_CODES, update_problems},
    recorded::Recorded,
    timelines::register_timelines,
};
use crate::{durability, node::Node, status::get_status};

const ROLES: [(ReplicaRole, &str); 5] = [
    (ReplicaRole::Rejoining, "rejoining"),
    (ReplicaRole::Learner, "learner"),
    (ReplicaRole::Follower, "follower"),
    (ReplicaRole::Candidate, "candidate"),
    (ReplicaRole::Leader, "leader"),
];

/// A metric with one label.
type Labelled<M> = Family<[(&'static str, &'static str); 1], M>;

/// Registers each `(name, help, value)` whose value is known.
fn register_gauges(registry: &mut Registry, gauges: &[(&str, &str, Option<u64>)]) {
    for (name, help, value) in gauges {
        if let Some(value) = value {
            registry.register(*name, *help, ConstGauge::new(*value));
        }
    }
}

fn register_status(registry: &mut Registry, node: &Node) {
    let (status, log) = (get_status(node), node.consensus.get_progress());
    let roles = Labelled::<Gauge>::default();
    for (role, label) in ROLES {
        roles.get_or_create(&[("role", label)]).set((role == status.role).into());
    }
    registry.register("role", "1 for the replica's current role", roles);
    let accepted = ConstCounter::new(status.accepted_trade_count);
    registry.register("accepted_trades", "Trades that the network has accepted", accepted);
    let settled = ConstCounter::new(status.settled_trade_count);
    registry.register(
        "settled_trades",
        "Trades that the network has settled or cancelled",
        settled,
    );
    let (pipeline, settlement_index) = (status.pipeline, node.progress.settlement.borrow().index);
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
            (
                "inactive_voters",
                "Replicas outside the active set",
                Some(node.consensus.watch_status().borrow().inactive_voters.len() as u64),
            ),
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
    let Recorded { finality, free_disk_bytes } = node.telemetry.metrics.recorded.lock().clone();
    node.intake.metrics.lock().register_metrics(registry);
    crate::relay::get_hop_stats(node).register_metrics(registry);
    let (delays, help) = (node.proposals.delays.lock().clone(), "Time in which trades were held");
    delays.register_metric(registry, "proposal_delay_seconds", help);
    let unmatched_count = Some(node.progress.admission.borrow().unmatched_trade_count);
    let help = "Per batch, from its scheduled close until this replica applied Settle";
    registry.register("finality_seconds", help, finality);
    let min_free_disk_bytes = Some(node.config.tuning.min_free_disk_bytes);
    register_gauges(
        registry,
        &[
            ("unmatched_trades", "Recent trades that wait for their match", unmatched_count),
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
    let (totals, slip) =
        (node.telemetry.timelines.get_totals(), node.telemetry.slip.lock().get_total());
    register_timelines(&mut registry, &totals, slip, &node.get_directory());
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
