//! A latency histogram. Unlike that of `prometheus_client`, it takes a weight per observation, and
//! its counts can be read, sent to a peer and subtracted.

use std::time::Duration;

use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder, NoLabelSet},
    metrics::MetricType,
};
use serde::{Deserialize, Serialize};

/// The inclusive upper bounds. One further bucket has no bound.
const BOUNDS_MS: [u64; 22] = [
    1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 75, 100, 150, 250, 500, 1_000, 2_000, 3_000, 5_000, 10_000,
    30_000, 60_000,
];

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct BucketCounts(pub [u64; BOUNDS_MS.len() + 1]);

impl BucketCounts {
    /// Adds what `current` has counted since `previous`. If its process has restarted meanwhile,
    /// that is all of `current`.
    pub fn add_increase(&mut self, previous: &Self, current: &Self) {
        let has_restarted = previous.0.iter().zip(&current.0).any(|(before, after)| before > after);
        for (index, count) in self.0.iter_mut().enumerate() {
            let baseline = if has_restarted { 0 } else { previous.0[index] };
            *count = count.saturating_add(current.0[index] - baseline);
        }
    }

    /// Interpolates within a bucket, as Prometheus does. Returns `None` if there is no observation.
    pub fn estimate_quantile_ms(&self, quantile: f64) -> Option<f64> {
        estimate_quantile(&self.0, &BOUNDS_MS, quantile)
    }
}

/// Returns a value in the unit of `bounds`, which are the upper bounds of all `counts` but the last.
pub(crate) fn estimate_quantile(counts: &[u64], bounds: &[u64], quantile: f64) -> Option<f64> {
    let mut rank = quantile * counts.iter().map(|count| *count as f64).sum::<f64>();
    if rank == 0.0 {
        return None;
    }
    let mut lower = 0.0;
    for (count, upper) in counts.iter().zip(bounds) {
        let (count, upper) = (*count as f64, *upper as f64);
        if rank <= count {
            return Some(lower + (upper - lower) * rank / count);
        }
        (rank, lower) = (rank - count, upper);
    }
    Some(lower)
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Histogram {
    pub counts: BucketCounts,
    sum_seconds: f64,
}

impl Histogram {
    pub fn observe(&mut self, latency: Duration, weight: u64) {
        let index = BOUNDS_MS.partition_point(|bound| Duration::from_millis(*bound) < latency);
        self.counts.0[index] += weight;
        self.sum_seconds += latency.as_secs_f64() * weight as f64;
    }
}

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        // The encoder makes the counts cumulative.
        let bounds = BOUNDS_MS.iter().map(|bound| *bound as f64 / 1000.0).chain([f64::INFINITY]);
        let buckets: Vec<_> = bounds.zip(self.counts.0).collect();
        let count = self.counts.0.iter().sum();
        encoder.encode_histogram::<NoLabelSet>(self.sum_seconds, count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

/// One metric with a histogram for each value of `label`.
#[derive(Clone, Debug)]
pub struct HistogramFamily {
    pub label: &'static str,
    pub histograms: Vec<(&'static str, Histogram)>,
}

impl EncodeMetric for HistogramFamily {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        self.histograms.iter().try_for_each(|(value, histogram)| {
            histogram.encode(encoder.encode_family(&[(self.label, *value)])?)
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_latencies(observations: &[(u64, u64)]) -> BucketCounts {
        let mut histogram = Histogram::default();
        for (latency_ms, weight) in observations {
            histogram.observe(Duration::from_millis(*latency_ms), *weight);
        }
        histogram.counts
    }

    #[test]
    fn estimates_weighted_quantiles() {
        let counts = count_latencies(&[(20, 100), (400, 100)]);
        assert_eq!(counts.estimate_quantile_ms(0.25), Some(17.5));
        assert_eq!(counts.estimate_quantile_ms(0.75), Some(375.0));
        assert_eq!(count_latencies(&[]).estimate_quantile_ms(0.5), None);
        assert_eq!(count_latencies(&[(99_000, 1)]).estimate_quantile_ms(0.5), Some(60_000.0));
    }

    #[test]
    fn increase_survives_a_restart_of_the_peer() {
        let previous = count_latencies(&[(1, 10)]);
        for current in [count_latencies(&[(1, 10), (20, 4)]), count_latencies(&[(20, 4)])] {
            let mut increase = BucketCounts::default();
            increase.add_increase(&previous, &current);
            assert_eq!(increase.0, count_latencies(&[(20, 4)]).0);
        }
    }
}
