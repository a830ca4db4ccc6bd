//! A metric that divides the elapsed time among the states of one task.

use prometheus_client::{
    metrics::{counter::Counter, family::Family},
    registry::Registry,
};
use tokio::time::Instant;

/// The seconds in each named state. Time without a state does not count.
#[derive(Clone, Debug, Default)]
pub struct StateTimes {
    current: Option<(&'static str, Instant)>,
    seconds: Vec<(&'static str, f64)>,
}

impl StateTimes {
    /// Ends the current state at `now`.
    pub fn set_state(&mut self, state: Option<&'static str>, now: Instant) {
        let next = state.map(|state| (state, now));
        let Some((previous, start)) = std::mem::replace(&mut self.current, next) else { return };
        let seconds = (now - start).as_secs_f64();
        match self.seconds.iter_mut().find(|(state, _)| *state == previous) {
            Some((_, total_seconds)) => *total_seconds += seconds,
            None => self.seconds.push((previous, seconds)),
        }
    }

    /// Registers a counter with the label `cause`. It includes the current state's time so far.
    pub fn register_metric(mut self, registry: &mut Registry, name: &str, help: &str) {
        self.set_state(None, Instant::now());
        let counters = Family::<[(&str, &str); 1], Counter<f64>>::default();
        for (state, seconds) in self.seconds {
            counters.get_or_create(&[("cause", state)]).inc_by(seconds);
        }
        registry.register(name, help, counters);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn sums_the_time_of_each_state_and_skips_time_without_one() {
        let (mut times, start) = (StateTimes::default(), Instant::now());
        let changes = [(0, Some("a")), (1, Some("b")), (3, None), (10, Some("a")), (14, None)];
        for (seconds, state) in changes {
            times.set_state(state, start + Duration::from_secs(seconds));
        }
        let (mut registry, mut text) = (Registry::default(), String::new());
        times.register_metric(&mut registry, "delay_seconds", "Time");
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        assert!(text.contains("delay_seconds_total{cause=\"a\"} 5.0\n"), "{text}");
        assert!(text.contains("delay_seconds_total{cause=\"b\"} 2.0\n"), "{text}");
    }
}
