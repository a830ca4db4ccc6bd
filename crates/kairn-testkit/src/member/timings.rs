//! What a member records for the per-batch figures of `report.json`, and for `timings.md`.

use std::ops::Range;

use kairn_http::HopStats;
use kairn_protocol::{MemberId, Usage};
use serde::{Deserialize, Serialize};

/// A latency keeps this many leading bits, and so is rounded up by less than 1.6%.
const SIGNIFICANT_BITS: u32 = 7;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberTimings {
    pub interval_latencies: IntervalLatencies,
    /// Since the last start of the member's node.
    pub hop_stats: HopStats,
    /// That of the member's process during the load. The process is named by its first member.
    pub process_usage: Option<(MemberId, Usage)>,
}

/// The acknowledgements' latencies, by the batch interval in which each trade was scheduled.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntervalLatencies {
    /// Interval 0 ends at the first close.
    first_close_us: u64,
    interval_us: u64,
    /// For each interval, `(microseconds, count)` in ascending order.
    intervals: Vec<Vec<(u32, u32)>>,
}

impl IntervalLatencies {
    pub fn new(first_close_ms: u64, interval_ms: u64) -> Self {
        let [first_close_us, interval_us] = [first_close_ms, interval_ms].map(|it| it * 1000);
        Self { first_close_us, interval_us, intervals: Vec::new() }
    }

    /// Does nothing on the default value, which has no schedule.
    #[inline]
    pub fn record_latency(&mut self, scheduled_us: u64, latency_us: u64) {
        let time_us = (scheduled_us + self.interval_us).saturating_sub(self.first_close_us);
        let Some(index) = time_us.checked_div(self.interval_us) else { return };
        self.intervals.resize_with(self.intervals.len().max(index as usize + 1), Vec::new);
        let dropped_bits =
            (u64::BITS - latency_us.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        let bound_us = u32::try_from(latency_us | ((1 << dropped_bits) - 1)).unwrap_or(u32::MAX);
        let buckets = &mut self.intervals[index as usize];
        match buckets.binary_search_by_key(&bound_us, |bucket| bucket.0) {
            Ok(index) => buckets[index].1 += 1,
            Err(index) => buckets.insert(index, (bound_us, 1)),
        }
    }

    /// Returns `(microseconds, count)` for the trades of the intervals `indexes`.
    pub fn iter_samples(&self, indexes: Range<usize>) -> impl Iterator<Item = (u64, u64)> {
        let buckets = self.intervals.iter().take(indexes.end).skip(indexes.start).flatten();
        buckets.map(|&(latency_us, count)| (latency_us.into(), count.into()))
    }
}

#[test]
fn trade_counts_in_the_interval_of_its_scheduled_time() {
    let mut latencies = IntervalLatencies::new(1_100, 1_000);
    for (scheduled_ms, latency_us) in [(0, 5), (1_099, 5), (1_100, 100_000), (3_500, 7)] {
        latencies.record_latency(scheduled_ms * 1000, latency_us);
    }
    let samples = [0..1, 1..3, 3..9].map(|indexes| Vec::from_iter(latencies.iter_samples(indexes)));
    assert_eq!(samples, [[(5, 2)], [(100_351, 1)], [(7, 1)]]);
}
