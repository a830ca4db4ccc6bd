//! One lane's limits on bytes in flight and bytes per second.

use std::time::Duration;

use tokio::time::Instant;

/// The bytes that a lane may have in flight, as the time that its rate takes to send them.
const IN_FLIGHT_TIME: Duration = Duration::from_millis(500);
const MIN_IN_FLIGHT_BYTES: usize = 4 << 20;
/// How far a lane may run ahead of its rate, such as after a failover.
const BURST_TIME: Duration = Duration::from_secs(3);

/// A token bucket, kept as the time at which everything charged so far is paid for.
pub(super) struct Quota {
    /// `None` for the operator and the issuers, whose bulk commands are limited in flight only.
    bytes_per_second: Option<u64>,
    in_flight_bytes: usize,
    paid_at: Instant,
}

impl Quota {
    pub fn new(bytes_per_second: Option<u64>, now: Instant) -> Self {
        Self { bytes_per_second, in_flight_bytes: 0, paid_at: now }
    }

    /// Charges `bytes` and returns true, unless a limit has been reached.
    pub fn try_acquire(&mut self, bytes: usize, now: Instant) -> bool {
        let rate_bytes = self.bytes_per_second.unwrap_or(0) as f64 * IN_FLIGHT_TIME.as_secs_f64();
        let is_within_limits = self.in_flight_bytes < MIN_IN_FLIGHT_BYTES.max(rate_bytes as usize)
            && self.paid_at <= now + BURST_TIME;
        if is_within_limits {
            self.in_flight_bytes += bytes;
            self.charge(bytes, now);
        }
        is_within_limits
    }

    pub fn release(&mut self, bytes: usize) {
        self.in_flight_bytes -= bytes;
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
    fn limits_bytes_in_flight_until_they_are_released() {
        let now = Instant::now();
        let mut quota = Quota::new(None, now);
        assert!(quota.try_acquire(MIN_IN_FLIGHT_BYTES, now));
        assert!(!quota.try_acquire(1, now));
        quota.release(MIN_IN_FLIGHT_BYTES);
        assert!(quota.try_acquire(1, now));
    }
}
