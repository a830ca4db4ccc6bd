//! When a subscription sends its trades. Funding calls, statements and the member's own control commands
//! do not wait for this.
//!
//! Messages cost more than trades, so trades are sent together. But a member that has a trade's event
//! matches it by number, which costs every replica less than a whole row. So a busy stream is flushed more
//! often; see `journal/storage-cost.md`.

use std::time::Duration;

use tokio::time::Instant;

pub(super) const MAX_FLUSH_INTERVAL: Duration = Duration::from_millis(250);
/// The intervals are this many at most, and a power of two, in each [`MAX_FLUSH_INTERVAL`].
const MAX_FLUSH_COUNT: usize = 8;
/// A shorter interval must leave each page this many bytes, which are about 20 trades.
const MIN_PAGE_BYTES: usize = 2 << 10;

pub(super) struct FlushSchedule {
    /// Flushes are at multiples of the interval after this time, so that subscriptions share packets.
    origin: Instant,
    /// The number of the current period of [`MAX_FLUSH_INTERVAL`].
    period: u32,
    /// The bytes of the pages in the two periods before it, and in it.
    byte_counts: [usize; 3],
}

impl FlushSchedule {
    pub fn new(origin: Instant) -> Self {
        Self { origin, period: 0, byte_counts: [0; _] }
    }

    fn count_intervals(&self, interval: Duration) -> u64 {
        (self.origin.elapsed().as_nanos() / interval.as_nanos()) as u64
    }

    pub fn record_page(&mut self, byte_count: usize) {
        let period = self.count_intervals(MAX_FLUSH_INTERVAL) as u32;
        for _ in (std::mem::replace(&mut self.period, period)..period).take(self.byte_counts.len())
        {
            self.byte_counts = [self.byte_counts[1], self.byte_counts[2], 0];
        }
        self.byte_counts[2] += byte_count;
    }

    pub fn compute_next_time(&self) -> Instant {
        // One large page, such as a statement, does not make a stream busy.
        let page_count = self.byte_counts[0].min(self.byte_counts[1]) / MIN_PAGE_BYTES;
        let interval = MAX_FLUSH_INTERVAL / (1 << page_count.clamp(1, MAX_FLUSH_COUNT).ilog2());
        let nanoseconds = interval.as_nanos() as u64 * (self.count_intervals(interval) + 1);
        self.origin + Duration::from_nanos(nanoseconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of flushes in the next second, of a stream with `bytes_per_second`.
    async fn count_flushes(schedule: &mut FlushSchedule, bytes_per_second: f64) -> usize {
        let (end, mut flush_count) = (Instant::now() + Duration::from_secs(1), 0);
        while Instant::now() < end {
            let start = Instant::now();
            tokio::time::sleep_until(schedule.compute_next_time()).await;
            schedule.record_page((start.elapsed().as_secs_f64() * bytes_per_second) as usize);
            flush_count += 1;
        }
        flush_count
    }

    #[tokio::test(start_paused = true)]
    async fn flushes_follow_the_rate_of_the_stream_and_not_one_large_page() {
        let mut schedule = FlushSchedule::new(Instant::now());
        for (bytes_per_second, expected) in [(1e4, 4), (1e7, 32), (4e4, 16), (0.0, 4)] {
            count_flushes(&mut schedule, bytes_per_second).await;
            let flush_count = count_flushes(&mut schedule, bytes_per_second).await;
            assert_eq!(flush_count, expected, "at {bytes_per_second} bytes a second");
        }
        schedule.record_page(1 << 20);
        assert_eq!(count_flushes(&mut schedule, 0.0).await, 4);
    }
}
