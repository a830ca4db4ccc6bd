//! The time of a run, which is 0 when its load starts.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail};
use tokio::time::Instant;

use crate::timer::sleep_precisely;

/// The wait for a tick counts as latency.
const TICK_US: u64 = 500;
/// Simulated time advances in whole milliseconds.
const SIMULATED_TICK_US: u64 = 2000;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Reads the wall clock once, so a later step of it does not distort an acknowledgement's latency.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    /// The Unix time of the run's time 0.
    start_time_ms: u64,
    anchor: Instant,
    /// The Unix time at `anchor`.
    anchor_time_us: u64,
    is_simulated: bool,
}

impl RunClock {
    pub fn from_system() -> Self {
        let anchor_time_us = get_unix_time().as_micros() as u64;
        Self { anchor_time_us, is_simulated: false, ..Self::from_simulated_time(0) }
    }

    pub fn from_simulated_time(unix_time_ms: u64) -> Self {
        let (anchor, anchor_time_us) = (Instant::now(), unix_time_ms * 1000);
        Self { start_time_ms: 0, anchor, anchor_time_us, is_simulated: true }
    }

    pub fn with_start_time(self, start_time_ms: u64) -> Self {
        Self { start_time_ms, ..if self.is_simulated { self } else { Self::from_system() } }
    }

    /// It never decreases.
    pub fn get_unix_time_us(&self) -> u64 {
        self.anchor_time_us + self.anchor.elapsed().as_micros() as u64
    }

    pub fn get_start_time_ms(&self) -> u64 {
        self.start_time_ms
    }

    /// Returns the time since the start, or 0 before it.
    pub fn get_time_us(&self) -> u64 {
        self.get_unix_time_us().saturating_sub(self.start_time_ms * 1000)
    }

    pub fn get_time_ms(&self) -> u64 {
        self.get_time_us() / 1000
    }

    /// Converts a Unix time to the run's time.
    fn to_time_us(self, unix_time_ms: u64) -> u64 {
        unix_time_ms.saturating_sub(self.start_time_ms) * 1000
    }

    /// Returns the time since the Unix time `close_time_ms`, by whichever clock gives more.
    ///
    /// The leader closes batches by its wall clock, and by its monotonic one if that is ahead. After
    /// a step of the wall clock, the other one would understate every later batch by that step.
    pub fn measure_finality_us(&self, close_time_ms: u64) -> u64 {
        let monotonic_us = self.get_time_us().saturating_sub(self.to_time_us(close_time_ms));
        let wall_clock = get_unix_time().saturating_sub(Duration::from_millis(close_time_ms));
        monotonic_us.max(if self.is_simulated { 0 } else { wall_clock.as_micros() as u64 })
    }

    /// Returns the time from `anchor` to the run's `time_us`.
    fn to_offset(self, time_us: u64) -> Duration {
        let unix_time_us = time_us.saturating_add(self.start_time_ms * 1000);
        Duration::from_micros(unix_time_us.saturating_sub(self.anchor_time_us))
    }

    pub async fn sleep_until(&self, time_us: u64) {
        let remaining = self.to_offset(time_us).saturating_sub(self.anchor.elapsed());
        if !remaining.is_zero() {
            tokio::time::sleep(remaining).await;
        }
    }

    /// Returns the first tick at or after `time_us`. All members of a process submit at the same ticks,
    /// so that one expiry of a timer serves many trades.
    pub fn round_to_tick(&self, time_us: u64) -> u64 {
        time_us.next_multiple_of(if self.is_simulated { SIMULATED_TICK_US } else { TICK_US })
    }

    /// Like [`Self::sleep_until`], but it is late by microseconds instead of a millisecond.
    pub async fn sleep_until_tick(&self, time_us: u64) {
        match self.anchor.into_std().checked_add(self.to_offset(time_us)) {
            Some(deadline) if !self.is_simulated => sleep_precisely(deadline).await,
            _ => self.sleep_until(time_us).await,
        }
    }
}

pub fn get_unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

pub fn sleep_ms(duration_ms: u64) -> tokio::time::Sleep {
    tokio::time::sleep(Duration::from_millis(duration_ms))
}

/// Repeats `poll` until it returns a value.
pub async fn wait_until<T>(mut poll: impl AsyncFnMut() -> Option<T>) -> T {
    loop {
        if let Some(value) = poll().await {
            return value;
        }
        tokio::time::sleep(5 * POLL_INTERVAL).await;
    }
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
            let mut clock = RunClock::from_system().with_start_time(now_ms - 10_000);
            clock.anchor_time_us = clock.anchor_time_us.saturating_add_signed(step_us);
            let leader_time_ms = now_ms.max(now_ms - 10_000 + clock.get_time_ms());
            assert!(clock.measure_finality_us(leader_time_ms - 200) >= 200_000, "{step_us}");
        }
    }
}
