//! The network's throughput and acknowledgement latency over the last minutes, for the plots.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kairn_http::BucketCounts;
use kairn_protocol::Principal;
use serde::Serialize;
use tokio::time::Instant;

use crate::node::Node;

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const RETAINED_SAMPLE_COUNT: usize = 300;

#[derive(Clone, Copy, Serialize)]
pub(super) struct Sample {
    time_ms: u64,
    /// `None` unless the replica was serving, since a replay of the log is not throughput.
    trades_per_second: Option<f64>,
    ack_p50_ms: Option<f64>,
    ack_p99_ms: Option<f64>,
}

#[derive(Default)]
pub(super) struct Samples {
    pub recent: VecDeque<Sample>,
    last_accepted: Option<(Instant, u64)>,
    last_ack_counts: BTreeMap<Principal, BucketCounts>,
}

impl Samples {
    pub(super) fn record_sample(&mut self, node: &Node) {
        let accepted = (Instant::now(), node.progress.admission.borrow().accepted_trade_count);
        let accepted = node.health.is_serving.borrow().then_some(accepted);
        let interval = std::mem::replace(&mut self.last_accepted, accepted).zip(accepted);
        let trades_per_second = interval.map(|((start, start_count), (end, end_count))| {
            end_count.saturating_sub(start_count) as f64 / (end - start).as_secs_f64()
        });

        // Each trade is timed by the one replica or gateway that took it, so the histograms are summed.
        let peers =
            node.peers.list_health().into_iter().map(|it| (it.status.replica, it.ack_counts));
        let own_counts = node.intake.metrics.lock().ack_latency.counts;
        let replicas =
            peers.chain([(node.id, own_counts)]).map(|(id, it)| (Principal::Replica(id), it));
        let gateways = node.relay.list_gateways().into_iter().filter_map(|gateway| {
            let counts = BucketCounts(gateway.status?.ack_counts.try_into().ok()?);
            Some((Principal::Gateway(gateway.info.id), counts))
        });
        let mut ack_counts = BucketCounts::default();
        let previous_counts = std::mem::take(&mut self.last_ack_counts);
        for (id, current) in replicas.chain(gateways) {
            ack_counts.add_increase(previous_counts.get(&id).unwrap_or(&current), &current);
            self.last_ack_counts.insert(id, current);
        }

        if self.recent.len() == RETAINED_SAMPLE_COUNT {
            self.recent.pop_front();
        }
        self.recent.push_back(Sample {
            time_ms: node.environment.get_time_ms(),
            trades_per_second,
            ack_p50_ms: ack_counts.estimate_quantile_ms(0.5),
            ack_p99_ms: ack_counts.estimate_quantile_ms(0.99),
        });
    }
}
