//! One flow's limits on bytes in flight and bytes per second.

use std::time::Duration;

use tokio::time::Instant;

/// The bytes that a flow may have in flight, as the time that its rate takes to send them.
const IN_FLIGHT_TIME: Duration = Duration::from_millis(500);
const MIN_IN_FLIGHT_BYTES: usize = 4 << 20;
/// How far a flow may run ahead of its rate, such as after a failover.
const BURST_TIME: Duration = Duration::from_secs(3);
/// The old duplicates that a flow is expected to have in flight, beyond its last command. Each
/// costs every replica a disk read, for which all later acknowledgements wait.
const MAX_IN_FLIGHT_OLD_TRADES: f64 = 1024.0;
/// The weight that the estimate of old duplicates keeps at each answer.
const OLD_TRADE_DECAY: f64 = 0.9;

/// A token bucket, kept as the time at which everything charged so far is paid for.
pub(super) struct Quota {
    /// `None` for the operator and the issuers, whose bulk commands are limited in flight only.
    bytes_per_second: Option<u64>,
    in_flight_bytes: usize,
    paid_at: Instant,
    /// A decaying maximum over the answered commands.
    old_trades_per_byte: f64,
}

impl Quota {
    pub fn new(bytes_per_second: Option<u64>, now: Instant) -> Self {
        Self { bytes_per_second, in_flight_bytes: 0, paid_at: now, old_trades_per_byte: 0.0 }
    }

    /// Charges `bytes` and returns true, unless a limit has been reached.
    pub fn try_acquire(&mut self, bytes: usize, now: Instant) -> bool {
        let rate_bytes = self.bytes_per_second.unwrap_or(0) as f64 * IN_FLIGHT_TIME.as_secs_f64();
        let is_within_limits = self.in_flight_bytes < MIN_IN_FLIGHT_BYTES.max(rate_bytes as usize)
            && self.in_flight_bytes as f64 * self.old_trades_per_byte < MAX_IN_FLIGHT_OLD_TRADES
            && self.paid_at <= now + BURST_TIME;
        if is_within_limits {
            self.in_flight_bytes += bytes;
            self.charge(bytes, now);
        }
        is_within_limits
    }

    pub fn get_in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    pub fn release(&mut self, bytes: usize) {
        self.in_flight_bytes -= bytes;
    }

    /// Takes the number of old duplicates in an answered command of `bytes`.
    pub fn record_old_trades(&mut self, trade_count: usize, bytes: usize) {
        let decayed = self.old_trades_per_byte * OLD_TRADE_DECAY;
        self.old_trades_per_byte = decayed.max(trade_count as f64 / bytes as f64);
    }

    pub fn charge(&mut self, bytes: usize, now: Instant) {
        if let Some(bytes_per_second) = self.bytes_per_second {
            self.paid_at = self.paid_at.max(now)
                + Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_past_the_burst_and_recovers_at_the_rate() {
        let now = Instant::now();
        let mut quota = Quota::new(Some(1000), now);
        let accepted_count = (0..10).filter(|_| quota.try_acquire(1000, now)).count();
        assert_eq!(accepted_count, 4);
        assert!(quota.try_acquire(1000, now + Duration::from_secs(1)));
        assert!(!quota.try_acquire(1000, now + Duration::from_secs(1)));
    }

    #[test]
    fn old_duplicates_limit_a_flow_to_one_full_group_until_they_end() {
        const GROUP_BYTES: usize = 120_000;
        let now = Instant::now();
        let mut quota = Quota::new(None, now);
        let count_accepted = |quota: &mut Quota| {
            let accepted_count = (0..10).filter(|_| quota.try_acquire(GROUP_BYTES, now)).count();
            quota.release(accepted_count * GROUP_BYTES);
            accepted_count
        };
        quota.record_old_trades(4096, GROUP_BYTES);
        assert_eq!(count_accepted(&mut quota), 1);
        (0..40).for_each(|_| quota.record_old_trades(1, GROUP_BYTES));
        assert_eq!(count_accepted(&mut quota), 10);
    }

    #[test]
    fn limits_bytes_in_flight_until_they_are_released() {
        let now = Instant::now();
        let mut quota = Quota::new(None, now);
        assert!(quota.try_acquire(MIN_IN_FLIGHT_BYTES, now));
        assert!(!quota.try_acquire(1, now));
        quota.release(MIN_IN_FLIGHT_BYTES);
        assert!(quota.try_acquire(1, now));
    }
}
