//! A common period for groups, bundles and entries, so that a trade waits for only one of them.
//!
//! The leader proposes at each of its ticks. A gateway ticks a little earlier, and its members earlier
//! again. Each learns the phase from its upstream's messages, so no clocks need to agree. A wrong
//! phase costs at most one period. See `journal/gateways.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Bounds the period that an untrusted sender can ask for.
const MAX_PERIOD_US: u32 = 100_000;
/// Messages can only be late, so an early one moves the estimate further than a late one.
const MAX_ADVANCE: Duration = Duration::from_micros(900);
const MAX_POSTPONEMENT: Duration = Duration::from_micros(500);

/// A [`Tick`] as a message carries it. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TickHint {
    pub period_us: u32,
    /// From the sending of the message until the receiver's next tick.
    pub delay_us: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tick {
    /// The time of any one tick.
    origin: Instant,
    period: Duration,
}

impl Tick {
    /// Returns `None` if `period` is zero.
    pub fn new(origin: Instant, period: Duration) -> Option<Self> {
        (!period.is_zero()).then_some(Self { origin, period })
    }

    /// Returns the first tick after `time`.
    pub fn find_next(self, time: Instant) -> Instant {
        let offset = (time.saturating_duration_since(self.origin).as_nanos() as i128)
            - (self.origin.saturating_duration_since(time).as_nanos() as i128);
        let phase = offset.rem_euclid(self.period.as_nanos() as i128);
        time + (self.period - Duration::from_nanos(phase as u64))
    }

    /// Returns the hint for a receiver that is to tick `lead_time` earlier, less the message's delay.
    pub fn to_hint(self, now: Instant, lead_time: Duration) -> TickHint {
        let delay = self.find_next(now + lead_time) - (now + lead_time);
        TickHint { period_us: self.period.as_micros() as u32, delay_us: delay.as_micros() as u32 }
    }

    /// Returns `estimate`, moved towards a `hint` that arrived at `now`.
    pub fn refine_estimate(estimate: Option<Self>, hint: TickHint, now: Instant) -> Option<Self> {
        let period = Duration::from_micros(hint.period_us.min(MAX_PERIOD_US).into());
        let sample = Self::new(now + Duration::from_micros(hint.delay_us.into()), period)?;
        let Some(estimate) = estimate.filter(|it| it.period == period) else { return Some(sample) };
        let next = estimate.find_next(sample.origin);
        let origin = match next - sample.origin {
            earliness if earliness < period / 2 => next - earliness.min(MAX_ADVANCE),
            earliness => next + (period - earliness).min(MAX_POSTPONEMENT),
        };
        Some(Self { origin, period })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_the_fastest_messages_from_any_start() {
        let [lead_time, period] = [5, 15].map(Duration::from_millis);
        let upstream = Tick::new(Instant::now(), period).unwrap();
        for first_delay_ms in 1..30 {
            let (mut estimate, mut now) = (None, upstream.origin);
            for delay_ms in [first_delay_ms].into_iter().chain([3, 1, 22, 1].repeat(15)) {
                now += Duration::from_millis(200);
                let arrival = now + Duration::from_millis(delay_ms);
                estimate =
                    Tick::refine_estimate(estimate, upstream.to_hint(now, lead_time), arrival);
            }
            let own_tick = estimate.unwrap().find_next(now);
            assert_eq!(upstream.find_next(own_tick) - own_tick, Duration::from_millis(4));
            assert_eq!(Tick::refine_estimate(estimate, TickHint::default(), now), None);
        }
    }
}
