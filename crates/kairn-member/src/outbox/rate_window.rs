//! Limits on the trades in flight that follow measured rates, so that each bounds a time on a network
//! and a machine of any speed. `journal/flow-control.md` has the measurements.

use std::time::Duration;

use kairn_protocol::limits::MAX_GROUP_TRADES;
use tokio::time::Instant;

/// The leader's queue holds about this much work under overload. Much more would outlast the timeouts
/// after which members and gateways send their commands again.
const ANSWER_PERIOD: Duration = Duration::from_secs(1);
const MIN_UNANSWERED_TRADES: usize = 512;
/// It allows 600,000 trades a second at a round trip of 100 ms.
const MAX_UNANSWERED_TRADES: usize = 1 << 16;
/// A funding call waits this long behind the member's own trades in its stream.
const BOOKING_PERIOD: Duration = Duration::from_millis(500);
/// The stream pauses while a replica closes a batch, which must not delay a member with a low rate.
const MIN_UNBOOKED_TRADES: usize = 1 << 15;
const INITIAL_UNBOOKED_TRADES: usize = 1 << 20;

/// Returns `size`, a moving average of the trades completed per `period`, after `trade_count` more
/// were completed in `elapsed`.
fn update_size(size: usize, period: Duration, trade_count: usize, elapsed: Duration) -> usize {
    (size.saturating_add(trade_count) as f64 * period.div_duration_f64(period + elapsed)) as usize
}

pub(super) struct RateWindows {
    answer_size: usize,
    last_answer_time: Option<Instant>,
    booking_size: usize,
}

impl Default for RateWindows {
    fn default() -> Self {
        Self { answer_size: 0, last_answer_time: None, booking_size: INITIAL_UNBOOKED_TRADES }
    }
}

impl RateWindows {
    pub fn record_answer(&mut self, trade_count: usize, now: Instant) {
        let elapsed = self.last_answer_time.replace(now).map_or(ANSWER_PERIOD, |time| now - time);
        self.answer_size = update_size(self.answer_size, ANSWER_PERIOD, trade_count, elapsed);
    }

    /// Notes that the books took `elapsed` to apply a page with `trade_count` of the member's own trades.
    pub fn record_booking(&mut self, trade_count: usize, elapsed: Duration) {
        self.booking_size = update_size(self.booking_size, BOOKING_PERIOD, trade_count, elapsed);
    }

    /// `unbooked_count` counts the trades that are acknowledged, and not in the books yet.
    pub fn has_room(&self, unanswered_count: usize, unbooked_count: usize) -> bool {
        unanswered_count < self.answer_size.clamp(MIN_UNANSWERED_TRADES, MAX_UNANSWERED_TRADES)
            && unbooked_count < self.booking_size.max(MIN_UNBOOKED_TRADES)
    }

    /// Returns the most trades that are merged into one group.
    pub fn get_group_limit(&self) -> usize {
        self.answer_size.clamp(MIN_UNANSWERED_TRADES, MAX_GROUP_TRADES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_limit(has_room: impl Fn(usize) -> bool) -> usize {
        (0..).find(|trade_count| !has_room(*trade_count)).unwrap()
    }

    #[test]
    fn unanswered_trades_are_those_of_one_period() {
        let (mut windows, mut now) = (RateWindows::default(), Instant::now());
        for (interval_ms, expected) in [(1, 65_536), (200, 20_480), (2_000, 2_048), (13_000, 512)] {
            for _ in 0..200 {
                now += Duration::from_millis(interval_ms);
                windows.record_answer(4096, now);
            }
            let limit = find_limit(|trade_count| windows.has_room(trade_count, 0));
            assert!(limit.abs_diff(expected) < 10, "{limit} at {interval_ms} ms");
            assert_eq!(windows.get_group_limit(), limit.min(MAX_GROUP_TRADES));
        }
    }

    #[test]
    fn unbooked_trades_are_those_that_the_books_apply_in_one_period() {
        let mut windows = RateWindows::default();
        for (elapsed_ms, expected) in [(50, 200_000), (5_000, 32_768), (10, 1_000_000)] {
            (0..2_000)
                .for_each(|_| windows.record_booking(20_000, Duration::from_millis(elapsed_ms)));
            let limit = find_limit(|trade_count| windows.has_room(0, trade_count));
            assert!(limit.abs_diff(expected) < 100, "{limit} at {elapsed_ms} ms");
        }
    }
}
