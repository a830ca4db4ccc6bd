//! Reads the replicas' timelines and every server's counters after a run, for `timings.md`.

use std::collections::BTreeMap;

use futures::future::join_all;
use kairn_protocol::{BatchId, NodeUsage, Principal, ReplicaId};
use tokio::time::Instant;

use super::ReplicaMonitor;
use crate::{Evidence, RunPlan, report::ServerTimings};

const ROUND_TRIP_COUNT: usize = 21;

pub(super) async fn fetch_server_timings(
    monitor: &ReplicaMonitor,
    plan: &RunPlan,
    evidence: &Evidence,
) -> ServerTimings {
    let first_close_ms =
        evidence.reports.first().map_or(0, |it| it.certificate.result.close_time_ms);
    let origin_ms = first_close_ms.saturating_sub(plan.compute_first_close_ms());
    let period = plan.compute_load_period_ms();
    let (start_ms, end_ms) = (origin_ms + period.start, origin_ms + period.end);
    let fetch_replica = async |replica: ReplicaId| {
        let (probe, mut timelines) = (monitor.get_probe(replica), Vec::new());
        let Ok(nodes) = probe.list_usage(start_ms, end_ms).await else { return Default::default() };
        for batch_id in (1..=evidence.reports.len() as u64).map(BatchId) {
            timelines.extend(probe.list_timelines(batch_id).await);
        }
        (nodes, timelines)
    };
    let (mut nodes, mut timelines) = (BTreeMap::<Principal, NodeUsage>::new(), Vec::new());
    for answer in join_all(monitor.list_replicas().into_iter().map(fetch_replica)).await {
        timelines.extend(answer.1);
        // Every replica reports every gateway, and one that has restarted knows less of the period.
        let get_duration = |node: &NodeUsage| node.usage.map(|usage| usage.duration_ms);
        for node in answer.0 {
            if nodes.get(&node.node).is_none_or(|known| get_duration(known) < get_duration(&node)) {
                nodes.insert(node.node, node);
            }
        }
    }
    let leader = monitor.find_leader().await;
    let round_trip_ms = match leader {
        Some(leader) => measure_round_trip_ms(monitor, leader).await,
        None => None,
    };
    ServerTimings { leader, round_trip_ms, nodes: nodes.into_values().collect(), timelines }
}

/// Returns the median time of a query that `replica` answers from memory.
async fn measure_round_trip_ms(monitor: &ReplicaMonitor, replica: ReplicaId) -> Option<f64> {
    let (probe, mut times) = (monitor.get_probe(replica), Vec::new());
    for _ in 0..ROUND_TRIP_COUNT {
        let start = Instant::now();
        probe.get_schedule_slip().await.ok()?;
        times.push(start.elapsed());
    }
    times.sort_unstable();
    Some(times[ROUND_TRIP_COUNT / 2].as_secs_f64() * 1000.0)
}
