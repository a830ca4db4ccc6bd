//! Moves the leadership to a replica that would commit clearly faster: it is nearer to a majority, or
//! loses less processor time. See `journal/sites.md`.

use std::{collections::BTreeMap, time::Duration};

use kairn_protocol::ReplicaId;
use openraft::ServerState;
use tokio::time::{Instant, sleep};

use crate::{
    clock::CLOCK_POLL_INTERVAL,
    error::FatalError,
    failover::{is_lagging, iter_successors},
    node::Node,
    poll::estimate_leader_latency,
    raft::{Metrics, Raft, read_metrics},
};

/// A successor must save at least this much, and this share of the leader's latency.
const MIN_GAIN: Duration = Duration::from_millis(5);
const MIN_GAIN_DIVISOR: u32 = 8;
/// It must do so at every check for this long, so that a replica that keeps crashing never leads.
const CONFIRMATION_TIME: Duration = Duration::from_secs(20);
/// The same just after the leader's own start, so that a new network moves before its first batch.
const FIRST_CONFIRMATION_TIME: Duration = Duration::from_millis(1500);

pub(crate) async fn transfer_leadership_if_distant(
    node: &Node,
    raft: &Raft,
) -> Result<(), FatalError> {
    let start = Instant::now();
    // Since when each replica has been a better leader.
    let mut first_times = BTreeMap::<ReplicaId, Instant>::new();
    loop {
        sleep(CLOCK_POLL_INTERVAL).await;
        let metrics = read_metrics(raft)?;
        if metrics.state != ServerState::Leader {
            first_times.clear();
            continue;
        }
        node.distances.record_own_leadership();
        let (candidates, now) = (list_nearer_replicas(node, &metrics), Instant::now());
        let get_first_time = |id| first_times.get(id).copied().unwrap_or(now);
        first_times = candidates.iter().map(|(_, id)| (*id, get_first_time(id))).collect();
        let is_confirmed = |(_, id): &(Duration, ReplicaId)| {
            let age = first_times[id] - start;
            now - first_times[id] >= age.clamp(FIRST_CONFIRMATION_TIME, CONFIRMATION_TIME)
        };
        if let Some((latency, successor)) = candidates.into_iter().filter(is_confirmed).min() {
            let own_latency = estimate_leader_latency(node);
            tracing::info!(%successor, ?latency, ?own_latency, "handing over leadership to a faster replica");
            raft.trigger().transfer_leader(successor.0).await.map_err(FatalError::from_raft)?;
            first_times.clear();
        }
    }
}

/// Returns the followers that could lead now with a clearly lower latency, each with that latency.
fn list_nearer_replicas(node: &Node, metrics: &Metrics) -> Vec<(Duration, ReplicaId)> {
    let is_stable = node.status.borrow().has_majority && node.membership_lock.try_lock().is_ok();
    let Some(own_latency) = estimate_leader_latency(node).filter(|_| is_stable) else {
        return Vec::new();
    };
    let min_gain = MIN_GAIN.max(own_latency / MIN_GAIN_DIVISOR);
    let round_trips = &node.transport.round_trips;
    let get_latency = |(id, _)| {
        let latency = node.distances.get_reported_latency(id)?;
        let is_nearer = latency + min_gain <= own_latency;
        let max_write_duration = Duration::from_millis(node.config.tuning.slow_disk_timeout_ms);
        let is_healthy =
            !is_lagging(node, id) && round_trips.get_write_duration(id) < max_write_duration;
        (is_nearer && is_healthy).then_some((latency, id))
    };
    iter_successors(node, metrics).filter_map(get_latency).collect()
}
