//! When trades were waiting and when acknowledgements arrived, at one bit per millisecond, and their
//! latencies in each interval.

use std::ops::Range;

use serde::{Deserialize, Serialize};

const COUNT_INTERVAL_MS: u64 = 250;

/// For each `COUNT_INTERVAL_MS`, the trades scheduled in it, as `(latency in ms, count)` in
/// ascending order. Latencies are rounded up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyTimeline(Vec<Vec<(u32, u32)>>);

impl LatencyTimeline {
    #[inline]
    pub fn record_latency(&mut self, scheduled_us: u64, latency_us: u64) {
        let index = (scheduled_us / (1000 * COUNT_INTERVAL_MS)) as usize;
        self.0.resize_with(self.0.len().max(index + 1), Vec::new);
        let (buckets, latency_ms) = (&mut self.0[index], latency_us.div_ceil(1000) as u32);
        match buckets.binary_search_by_key(&latency_ms, |bucket| bucket.0) {
            Ok(index) => buckets[index].1 += 1,
            Err(index) => buckets.insert(index, (latency_ms, 1)),
        }
    }

    /// Returns `(microseconds, count)` for the trades of the intervals that overlap `period_ms`.
    pub fn iter_samples(&self, period_ms: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
        let intervals = self.0.iter().take(period_ms.end.div_ceil(COUNT_INTERVAL_MS) as usize);
        let buckets = intervals.skip((period_ms.start / COUNT_INTERVAL_MS) as usize).flatten();
        buckets.map(|(latency_ms, count)| (1000 * u64::from(*latency_ms), u64::from(*count)))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Bitmap(Vec<u64>);

impl Bitmap {
    fn insert(&mut self, index: u64) {
        let word_index = (index / 64) as usize;
        self.0.resize(self.0.len().max(word_index + 1), 0);
        self.0[word_index] |= 1 << (index % 64);
    }

    fn contains(&self, index: u64) -> bool {
        self.0.get((index / 64) as usize).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(word, other_word)| *word |= other_word);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AckTimeline {
    waiting: Bitmap,
    acknowledged: Bitmap,
    last_ack_ms: u64,
}

impl AckTimeline {
    /// Records trades that waited from `scheduled_ms` to `ack_ms`. Calls are in order of `scheduled_ms`.
    pub fn record_wait(&mut self, scheduled_ms: u64, ack_ms: u64) {
        (scheduled_ms.max(self.last_ack_ms)..ack_ms).for_each(|time| self.waiting.insert(time));
        self.acknowledged.insert(ack_ms);
        self.last_ack_ms = self.last_ack_ms.max(ack_ms);
    }

    pub fn merge(&mut self, other: &Self) {
        self.waiting.merge(&other.waiting);
        self.acknowledged.merge(&other.acknowledged);
        self.last_ack_ms = self.last_ack_ms.max(other.last_ack_ms);
    }

    /// Returns the share of `period_ms` in which trades were waiting.
    pub fn compute_waiting_share(&self, period_ms: Range<u64>) -> f64 {
        let times_ms = period_ms.start..period_ms.end.min(self.last_ack_ms);
        let waiting_ms = times_ms.filter(|time_ms| self.waiting.contains(*time_ms)).count();
        waiting_ms as f64 / (period_ms.end - period_ms.start).max(1) as f64
    }

    /// Returns the longest time within `period_ms` in which trades were waiting and no
    /// acknowledgement arrived.
    pub fn compute_longest_gap_ms(&self, period_ms: Range<u64>) -> u64 {
        let gaps =
            (period_ms.start..period_ms.end.min(self.last_ack_ms)).scan(0, |gap_ms, time_ms| {
                let earlier_ms = if self.acknowledged.contains(time_ms) { 0 } else { *gap_ms };
                *gap_ms = if self.waiting.contains(time_ms) { earlier_ms + 1 } else { 0 };
                Some(*gap_ms)
            });
        gaps.max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_timeline(waits: &[(u64, u64)]) -> AckTimeline {
        let mut timeline = AckTimeline::default();
        waits.iter().for_each(|(scheduled, ack)| timeline.record_wait(*scheduled, *ack));
        timeline
    }

    #[test]
    fn samples_are_those_of_the_intervals_that_overlap_the_period() {
        let mut timeline = LatencyTimeline::default();
        for (scheduled_us, latency_us) in [(0, 900_000), (300_000, 50_000), (600_000, 50_001)] {
            timeline.record_latency(scheduled_us, latency_us);
        }
        let list_samples = |period_ms| Vec::from_iter(timeline.iter_samples(period_ms));
        assert_eq!(list_samples(0..250), [(900_000, 1)]);
        assert_eq!(list_samples(260..510), [(50_000, 1), (51_000, 1)]);
        assert_eq!(list_samples(750..9000), []);
    }

    #[test]
    fn idle_time_is_not_a_gap() {
        assert_eq!(
            build_timeline(&[(0, 10), (5000, 5030)]).compute_longest_gap_ms(0..u64::MAX),
            30
        );
    }

    #[test]
    fn acknowledgement_at_another_member_ends_a_gap() {
        let mut timeline = build_timeline(&[(100, 1100)]);
        assert_eq!(timeline.compute_longest_gap_ms(0..u64::MAX), 1000);
        timeline.merge(&build_timeline(&[(390, 400)]));
        assert_eq!(timeline.compute_longest_gap_ms(0..u64::MAX), 700);
        assert_eq!(timeline.compute_longest_gap_ms(0..500), 300);
    }
}
