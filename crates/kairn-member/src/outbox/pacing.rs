//! When to sign the next group of trades.
//!
//! A group costs every replica a signature check and its follower two packets, which is as much as
//! about 50 trades. So trades wait briefly for others, and longer while the replicas are
//! congested. See `journal/grouping.md`.

use std::time::Duration;

use kairn_protocol::limits::MAX_GROUP_TRADES;
use tokio::time::Instant;

/// How long the oldest queued trade waits while the replicas keep up.
const MIN_DELAY: Duration = Duration::from_millis(25);
const MAX_DELAY: Duration = Duration::from_millis(250);
/// The first trade after this long without a group is sent at once.
const IDLE_TIME: Duration = Duration::from_secs(1);
/// From this size, a group waits less, and the larger it is, the less congestion delays it.
const MEDIUM_GROUP_TRADES: usize = 16;
const MEDIUM_GROUP_DELAY: Duration = Duration::from_millis(20);
/// The fixed cost of a group of this size is small beside that of its trades.
const LARGE_GROUP_TRADES: usize = 256;
const LARGE_GROUP_DELAY: Duration = Duration::from_millis(10);
/// The delay per unit of the round trip's excess over its minimum and `NORMAL_JITTER`.
const CONGESTION_GAIN: u32 = 4;
const NORMAL_JITTER: Duration = Duration::from_millis(6);
/// Round trips must be slow for this long to show congestion. A burst or the close of a batch is over
/// sooner, and a longer delay would then only add to its latency.
const CONGESTION_TIME: Duration = Duration::from_millis(500);
/// Unanswered groups that span more than this, beyond two round trips, show an outage. The interval
/// between groups then doubles, because every retry of each one costs every replica a signature check.
const MAX_NORMAL_SPAN: Duration = Duration::from_millis(100);
const MAX_OUTAGE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Pacer {
    last_group: Option<Instant>,
    /// When the oldest queued trade arrived.
    queued_since: Option<Instant>,
    /// The smoothed and the minimum time from signing a group to its acknowledgement.
    round_trip: Option<(Duration, Duration)>,
    /// Since when every round trip has been slow.
    slow_since: Option<Instant>,
    is_congested: bool,
}

impl Pacer {
    pub fn note_trades_queued(&mut self, now: Instant) {
        self.queued_since.get_or_insert(now);
    }

    pub fn note_group_signed(&mut self, remaining_count: usize, now: Instant) {
        self.last_group = Some(now);
        self.queued_since = self.queued_since.filter(|_| remaining_count > 0);
    }

    pub fn note_round_trip(&mut self, sample: Duration, now: Instant) {
        let (smoothed, minimum) = self.round_trip.unwrap_or((sample, sample));
        // One stall, such as a failover, must not slow the member for long. The minimum drifts up,
        // so that a more distant leader stops counting as congestion.
        let capped = sample.min(smoothed * 2);
        let minimum = sample.min(minimum + Duration::from_micros(20));
        let smoothed = (smoothed * 7 + capped) / 8;
        self.round_trip = Some((smoothed, minimum));
        let is_slow = |round_trip| compute_delay(round_trip, minimum) > MIN_DELAY;
        self.slow_since = is_slow(sample).then(|| self.slow_since.unwrap_or(now));
        let is_persistent = self.slow_since.is_some_and(|since| now - since >= CONGESTION_TIME);
        self.is_congested = is_slow(smoothed) && (self.is_congested || is_persistent);
    }

    /// Returns when the next group is due, or `None` if no trade is queued. `oldest_unanswered` is
    /// when the oldest group that is still being sent was signed.
    pub fn get_deadline(
        &self,
        queued_count: usize,
        oldest_unanswered: Option<Instant>,
    ) -> Option<Instant> {
        let queued_since = self.queued_since.filter(|_| queued_count > 0)?;
        if queued_count >= MAX_GROUP_TRADES {
            return Some(queued_since);
        }
        let was_idle = self.last_group.is_none_or(|last| queued_since >= last + IDLE_TIME);
        let (smoothed, minimum) = self.round_trip.unwrap_or_default();
        let small_group_delay =
            if self.is_congested { compute_delay(smoothed, minimum) } else { MIN_DELAY };
        let delay = if was_idle {
            Duration::ZERO
        } else if queued_count >= MEDIUM_GROUP_TRADES {
            let is_large = queued_count >= LARGE_GROUP_TRADES;
            let base_delay = if is_large { LARGE_GROUP_DELAY } else { MEDIUM_GROUP_DELAY };
            let congestion_delay = (small_group_delay - MIN_DELAY) * MEDIUM_GROUP_TRADES as u32;
            base_delay + congestion_delay / queued_count as u32
        } else {
            small_group_delay
        };
        let outage_deadline = self.last_group.zip(oldest_unanswered).map(|(last, oldest)| {
            let excess = (last - oldest).saturating_sub(2 * minimum + MAX_NORMAL_SPAN);
            last + excess.min(MAX_OUTAGE_INTERVAL)
        });
        Some(queued_since + delay).max(outage_deadline)
    }
}

/// Returns the delay of a small group under congestion.
fn compute_delay(round_trip: Duration, minimum: Duration) -> Duration {
    let queueing = round_trip.saturating_sub(minimum + NORMAL_JITTER);
    (queueing * CONGESTION_GAIN).clamp(MIN_DELAY, MAX_DELAY)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay of `queued_count` trades after round trips of these milliseconds, which
    /// end 40 ms apart.
    fn get_delay(round_trips_ms: impl IntoIterator<Item = u64>, queued_count: usize) -> Duration {
        let (mut pacer, mut now) = (Pacer::default(), Instant::now());
        for round_trip_ms in round_trips_ms {
            now += Duration::from_millis(40);
            pacer.note_round_trip(Duration::from_millis(round_trip_ms), now);
        }
        pacer.note_group_signed(0, now);
        pacer.note_trades_queued(now);
        pacer.get_deadline(queued_count, None).unwrap() - now
    }

    #[test]
    fn sends_a_first_trade_and_a_full_group_at_once() {
        let (mut pacer, now) = (Pacer::default(), Instant::now());
        assert_eq!(pacer.get_deadline(0, None), None);
        pacer.note_trades_queued(now);
        assert_eq!(pacer.get_deadline(1, None), Some(now));
        assert_eq!(get_delay([], MAX_GROUP_TRADES), Duration::ZERO);
    }

    #[test]
    fn signs_few_groups_during_an_outage_and_the_next_as_soon_as_it_ends() {
        let (mut pacer, start) = (Pacer::default(), Instant::now());
        let (mut now, mut group_count) = (start, 0);
        while now < start + Duration::from_secs(10) {
            pacer.note_group_signed(0, now);
            pacer.note_trades_queued(now);
            assert_eq!(pacer.get_deadline(1, None), Some(now + MIN_DELAY));
            (now, group_count) = (pacer.get_deadline(1, Some(start)).unwrap(), group_count + 1);
        }
        assert!((10..=20).contains(&group_count), "{group_count}");
    }

    #[test]
    fn only_congestion_delays_groups_further_and_large_ones_least() {
        let congested = || [10].into_iter().chain([200; 50]);
        assert_eq!(get_delay(congested(), 1), MAX_DELAY);
        assert_eq!(get_delay(congested(), 10 * MEDIUM_GROUP_TRADES), Duration::from_micros(42_500));
        assert_eq!(get_delay(congested(), 360), Duration::from_millis(20));
        assert_eq!(get_delay([10; 50], LARGE_GROUP_TRADES - 1), MEDIUM_GROUP_DELAY);
        assert_eq!(get_delay([10; 50], LARGE_GROUP_TRADES), LARGE_GROUP_DELAY);
        assert_eq!(get_delay([70; 50], 1), MIN_DELAY, "a distant leader");
        assert_eq!(get_delay([10, 10, 1000, 10], 1), MIN_DELAY, "one failover");
    }

    #[test]
    fn congestion_starts_after_congestion_time_and_ends_with_the_smoothed_round_trip() {
        let get_delay_after = |slow_count, fast_count| {
            get_delay([vec![10], vec![200; slow_count], vec![10; fast_count]].concat(), 1)
        };
        assert_eq!(get_delay_after(12, 0), MIN_DELAY);
        assert!(get_delay_after(14, 0) > MIN_DELAY);
        assert_eq!(get_delay_after(50, 1), MAX_DELAY);
        assert_eq!(get_delay_after(50, 30), MIN_DELAY);
    }
}
