//! The time that commands spend in each hop of an acknowledgement, and the messages of each hop.
//!
//! Each duration is measured on one node's clock, so the network's time is a difference of means:
//!
//! - between member and gateway, both ways: `MemberRoundTrip - GatewayQueue - GatewayRoundTrip`;
//! - to the leader and back from a replica: `GatewayRoundTrip` less the four hops of the replicas.

use std::{collections::BTreeMap, time::Duration};

use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder, NoLabelSet},
    metrics::{MetricType, counter::Counter, family::Family},
    registry::Registry,
};
use serde::{Deserialize, Serialize};

use crate::histogram::estimate_quantile;

/// The inclusive upper bounds. One further bucket has no bound.
const BOUNDS_US: [u64; 24] = [
    25, 50, 100, 200, 350, 500, 750, 1_000, 1_500, 2_000, 3_000, 4_000, 6_000, 8_000, 12_000,
    16_000, 24_000, 32_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 5_000_000,
];

/// The order of the variants is the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hop {
    /// From the submission of a group's oldest trade until the group is signed. A message is a group.
    MemberQueue,
    /// From the signature of a group until its outcome. A message is an outcome.
    MemberRoundTrip,
    /// From the arrival of a command until its bundle leaves. A message is a bundle.
    GatewayQueue,
    /// From then until the reply arrives. A message is one replica's list of replies.
    GatewayRoundTrip,
    /// From the arrival at the leader until the proposal. A message is a received bundle.
    LeaderQueue,
    /// From the proposal until the leader knows of the commit. A message is an entry.
    Commit,
    /// The decoding of committed entries and the verification of their signatures. A message is one job.
    Verification,
    /// From then until `Admission` has the replies. A message is an entry.
    Admission,
}

impl Hop {
    pub fn get_label(self) -> &'static str {
        match self {
            Self::MemberQueue => "member_queue",
            Self::MemberRoundTrip => "member_round_trip",
            Self::GatewayQueue => "gateway_queue",
            Self::GatewayRoundTrip => "gateway_round_trip",
            Self::LeaderQueue => "leader_queue",
            Self::Commit => "commit",
            Self::Verification => "verification",
            Self::Admission => "admission",
        }
    }
}

/// The totals of one hop since the start of a process. Each command counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HopTotals {
    bucket_counts: [u64; BOUNDS_US.len() + 1],
    sum_us: u64,
    pub message_count: u64,
}

impl HopTotals {
    pub fn count_commands(&self) -> u64 {
        self.bucket_counts.iter().fold(0, |sum, count| sum.saturating_add(*count))
    }

    /// Returns `None` if no command has passed the hop.
    pub fn compute_mean_ms(&self) -> Option<f64> {
        let command_count = Some(self.count_commands()).filter(|count| *count > 0)?;
        Some(self.sum_us as f64 / command_count as f64 / 1000.0)
    }

    /// Interpolates within a bucket. Returns `None` if no command has passed the hop.
    pub fn estimate_quantile_ms(&self, quantile: f64) -> Option<f64> {
        Some(estimate_quantile(&self.bucket_counts, &BOUNDS_US, quantile)? / 1000.0)
    }
}

impl EncodeMetric for HopTotals {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let bounds = BOUNDS_US.iter().map(|bound| *bound as f64 / 1e6).chain([f64::INFINITY]);
        let buckets: Vec<_> = bounds.zip(self.bucket_counts).collect();
        let sum_seconds = self.sum_us as f64 / 1e6;
        encoder.encode_histogram::<NoLabelSet>(sum_seconds, self.count_commands(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

/// The hops that one node has measured, or the sum over several nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HopStats(pub BTreeMap<Hop, HopTotals>);

impl HopStats {
    /// Records that each of `command_count` commands spent `duration` in `hop`.
    pub fn record_duration(&mut self, hop: Hop, duration: Duration, command_count: usize) {
        let (totals, duration_us) = (self.0.entry(hop).or_default(), duration.as_micros() as u64);
        let index = BOUNDS_US.partition_point(|bound| *bound < duration_us);
        totals.bucket_counts[index] += command_count as u64;
        totals.sum_us += duration_us * command_count as u64;
    }

    pub fn count_message(&mut self, hop: Hop) {
        self.0.entry(hop).or_default().message_count += 1;
    }

    /// Records one message whose `command_count` commands all spent `duration` in `hop`.
    pub fn record_message(&mut self, hop: Hop, duration: Duration, command_count: usize) {
        self.record_duration(hop, duration, command_count);
        self.count_message(hop);
    }

    /// Adds the totals of `other`, which may come from an untrusted gateway.
    pub fn add_stats(&mut self, other: &Self) {
        for (hop, added) in &other.0 {
            let totals = self.0.entry(*hop).or_default();
            for (count, added_count) in totals.bucket_counts.iter_mut().zip(added.bucket_counts) {
                *count = count.saturating_add(added_count);
            }
            totals.sum_us = totals.sum_us.saturating_add(added.sum_us);
            totals.message_count = totals.message_count.saturating_add(added.message_count);
        }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let message_counts = Family::<[(&str, &str); 1], Counter>::default();
        for (hop, totals) in &self.0 {
            let name = format!("hop_{}_seconds", hop.get_label());
            registry.register(name, "Per command, the time in this hop", *totals);
            message_counts.get_or_create(&[("hop", hop.get_label())]).inc_by(totals.message_count);
        }
        registry.register("hop_messages", "The messages of each hop", message_counts);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_over_nodes_weighs_each_command_once() {
        let (mut first, mut second) = (HopStats::default(), HopStats::default());
        first.record_message(Hop::Commit, Duration::from_micros(1_000), 3);
        second.record_message(Hop::Commit, Duration::from_micros(5_000), 1);
        first.add_stats(&second);
        let totals = first.0[&Hop::Commit];
        assert_eq!((totals.count_commands(), totals.message_count), (4, 2));
        assert_eq!(totals.compute_mean_ms(), Some(2.0));
        assert_eq!(totals.estimate_quantile_ms(0.75), Some(1.0));

        let (mut registry, mut text) = (Registry::default(), String::new());
        first.register_metrics(&mut registry);
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        assert!(text.contains("hop_commit_seconds_bucket{le=\"0.001\"} 3\n"), "{text}");
        assert!(text.contains("hop_messages_total{hop=\"commit\"} 2\n"), "{text}");
    }
}
