//! The time of a run, which is 0 when its load starts.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail};
use tokio::time::Instant;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Reads the wall clock once, so a later step of it does not distort an acknowledgement's latency.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    start_time_ms: u64,
    anchor: Instant,
    /// The run's time at `anchor`. It is negative before the start.
    anchor_time_us: i64,
}

impl RunClock {
    /// `start_time_ms` is the Unix time of the run's time 0.
    pub fn new(start_time_ms: u64) -> Self {
        let anchor_time_us = get_unix_time().as_micros() as i64 - start_time_ms as i64 * 1000;
        Self { start_time_ms, anchor: Instant::now(), anchor_time_us }
    }

    pub fn get_start_time_ms(&self) -> u64 {
        self.start_time_ms
    }

    /// Returns the time since the start, or 0 before it.
    pub fn get_time_us(&self) -> u64 {
        (self.anchor_time_us + self.anchor.elapsed().as_micros() as i64).max(0) as u64
    }

    pub fn get_time_ms(&self) -> u64 {
        self.get_time_us() / 1000
    }

    /// Converts a Unix time to the run's time.
    pub fn to_time_us(self, unix_time_ms: u64) -> u64 {
        unix_time_ms.saturating_sub(self.start_time_ms) * 1000
    }

    /// Returns the time since the Unix time `close_time_ms`, by whichever clock gives more.
    ///
    /// The leader closes batches by its wall clock, and by its monotonic one if that is ahead. After
    /// a step of the wall clock, the other one would understate every later batch by that step.
    pub fn measure_finality_us(&self, close_time_ms: u64) -> u64 {
        let monotonic_us = self.get_time_us().saturating_sub(self.to_time_us(close_time_ms));
        let wall_clock = get_unix_time().saturating_sub(Duration::from_millis(close_time_ms));
        monotonic_us.max(wall_clock.as_micros() as u64)
    }

    pub async fn sleep_until(&self, time_us: u64) {
        let offset_us = (i128::from(time_us) - i128::from(self.anchor_time_us)).max(0) as u64;
        let remaining = Duration::from_micros(offset_us).saturating_sub(self.anchor.elapsed());
        if !remaining.is_zero() {
            tokio::time::sleep(remaining).await;
        }
    }
}

pub fn get_unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

/// Paces a polling loop, and ends it at a timeout.
pub struct Poller {
    condition: String,
    timeout: Duration,
    start: Instant,
}

impl Poller {
    /// `condition` completes the phrase "waiting until".
    pub fn new(condition: impl Into<String>, timeout: Duration) -> Self {
        Self { condition: condition.into(), timeout, start: Instant::now() }
    }

    /// Sleeps until the next attempt. The interval grows with the time already spent.
    pub async fn wait_for_retry(&self) -> Result<()> {
        let elapsed = self.start.elapsed();
        if elapsed >= self.timeout {
            bail!("timed out after {:?} waiting until {}", self.timeout, self.condition);
        }
        tokio::time::sleep((elapsed / 20).clamp(POLL_INTERVAL, 10 * POLL_INTERVAL)).await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_of_the_wall_clock_never_lowers_finality() {
        let now_ms = get_unix_time().as_millis() as u64;
        for step_us in [150_000, -150_000] {
            let mut clock = RunClock::new(now_ms - 10_000);
            clock.anchor_time_us -= step_us;
            let leader_time_ms = now_ms.max(now_ms - 10_000 + clock.get_time_ms());
            assert!(clock.measure_finality_us(leader_time_ms - 200) >= 200_000, "{step_us}");
        }
    }
}
