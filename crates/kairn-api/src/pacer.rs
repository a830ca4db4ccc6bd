//! Decides when a hop sends the commands that it has collected: a member its group, a gateway its
//! bundle, and the leader its entry. It does no I/O. See `journal/acknowledgements.md`.
//!
//! A message costs far more than a trade, so a hop trades latency for fewer messages:
//!
//! - After a pause it sends at once. Otherwise it keeps a short *interval* between two messages.
//! - The interval grows with the *standing delay*, by which even the fastest recent round trip exceeds
//!   the fastest of the last minute. Whichever processor on the path is saturated thus gets fewer and
//!   larger messages. Distance alone adds no standing delay, nor does a single slow answer.
//! - A *window* of unanswered messages covers one round trip, and stops the hop early in a stall.

use std::{collections::VecDeque, time::Duration};

use tokio::{sync::Notify, time::Instant};

/// The fastest round trip is remembered for one to two of these periods.
const BASE_PERIOD: Duration = Duration::from_secs(30);
/// The same for the fastest recent round trip.
const RECENT_PERIOD: Duration = Duration::from_millis(25);
/// A period lasts for at least this many answers, or a hop with few messages would take jitter for congestion.
const MIN_PERIOD_SAMPLES: usize = 3;
/// A slower path counts as congested, so that a lasting overload cannot become the base.
const MAX_BASE_ROUND_TRIP: Duration = Duration::from_millis(80);
/// The messages that may be unanswered beyond those of one base round trip.
const WINDOW_SLACK: usize = 2;
/// A hop that gets no answers still sends at its longest interval, and forgets the oldest messages.
const MAX_TRACKED_MESSAGES: usize = 256;

/// The intervals of one hop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PacerLimits {
    /// The least time between two messages if every earlier one is answered.
    pub idle_interval: Duration,
    /// The same while one is unanswered.
    pub busy_interval: Duration,
    pub max_interval: Duration,
    /// The standing delay that the later hops' own intervals and the path's jitter cause without congestion.
    pub tolerated_delay: Duration,
    /// The percentage of any further standing delay that is added to the interval.
    pub backoff_percent: u32,
}

/// What waits to be sent, from the least to the most urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Backlog {
    /// Trades that more could join.
    Trades,
    /// A command other than a trade group. It skips the interval, but not the window.
    Control,
    /// A message that has no room for more. Only flow control limits those.
    Full,
}

/// The least sample of the current period and the one before it.
#[derive(Clone, Copy, Debug, Default)]
struct WindowedMinimum {
    period_start: Option<Instant>,
    sample_count: usize,
    minimums: [Option<Duration>; 2],
}

impl WindowedMinimum {
    fn record_sample(&mut self, sample: Duration, period: Duration, now: Instant) {
        let [current, previous] = &mut self.minimums;
        let elapsed = now - *self.period_start.get_or_insert(now);
        if elapsed >= period && self.sample_count >= MIN_PERIOD_SAMPLES {
            (*previous, self.period_start, self.sample_count) = (current.take(), Some(now), 0);
        }
        self.sample_count += 1;
        *current = Some(current.map_or(sample, |minimum| minimum.min(sample)));
    }

    fn get_minimum(&self) -> Duration {
        self.minimums.into_iter().flatten().min().unwrap_or_default()
    }
}

/// The caller reports each message and each answer, and asks [`Self::find_send_time`] again after each.
#[derive(Clone, Debug, Default)]
pub struct Pacer {
    pub limits: PacerLimits,
    last_send_time: Option<Instant>,
    /// The send times of the messages after the newest answered one, in ascending order.
    unanswered: VecDeque<Instant>,
    base_round_trip: WindowedMinimum,
    recent_round_trip: WindowedMinimum,
    last_round_trip: Duration,
}

impl Pacer {
    pub fn new(limits: PacerLimits) -> Self {
        Self { limits, ..Self::default() }
    }

    pub fn record_send(&mut self, now: Instant) {
        self.last_send_time = Some(now);
        if self.unanswered.len() == MAX_TRACKED_MESSAGES {
            self.unanswered.pop_front();
        }
        self.unanswered.push_back(now);
    }

    /// Takes the answer to any command of the message of `send_time`. Earlier messages then count as
    /// answered too, because the leader's fair queue may keep their commands for long.
    pub fn record_answer(&mut self, send_time: Instant, now: Instant) {
        while self.unanswered.pop_front_if(|time| *time <= send_time).is_some() {}
        self.base_round_trip.record_sample(now - send_time, BASE_PERIOD, now);
        self.recent_round_trip.record_sample(now - send_time, RECENT_PERIOD, now);
        self.last_round_trip = now - send_time;
    }

    pub fn get_last_round_trip(&self) -> Duration {
        self.last_round_trip
    }

    fn get_base_round_trip(&self) -> Duration {
        self.base_round_trip.get_minimum().min(MAX_BASE_ROUND_TRIP)
    }

    /// Returns the standing delay beyond `tolerated_delay`, which is zero unless the path is congested.
    pub fn get_excess_delay(&self) -> Duration {
        let expected = self.get_base_round_trip() + self.limits.tolerated_delay;
        self.recent_round_trip.get_minimum().saturating_sub(expected)
    }

    fn compute_interval(&self, min_interval: Duration) -> Duration {
        let backoff = self.get_excess_delay() * self.limits.backoff_percent / 100;
        (min_interval + backoff).min(self.limits.max_interval.max(min_interval))
    }

    /// Returns how many messages may be unanswered.
    pub fn compute_window(&self) -> usize {
        let interval_us = self.compute_interval(self.limits.busy_interval).as_micros().max(1);
        let message_count = self.get_base_round_trip().as_micros().div_ceil(interval_us);
        (message_count as usize).max(1) + WINDOW_SLACK
    }

    /// Returns when to send `backlog`, which is not before `ready_time`. A full window delays it by at most
    /// `max_interval`, so a lost answer stops nothing.
    pub fn find_send_time(&self, backlog: Backlog, ready_time: Instant) -> Instant {
        let interval = match backlog {
            Backlog::Full => Duration::ZERO,
            _ if self.unanswered.len() >= self.compute_window() => self.limits.max_interval,
            Backlog::Control => Duration::ZERO,
            _ if self.unanswered.is_empty() => self.compute_interval(self.limits.idle_interval),
            _ => self.compute_interval(self.limits.busy_interval),
        };
        self.last_send_time.map_or(ready_time, |time| ready_time.max(time + interval))
    }
}

/// Returns whether a sending task that sleeps until `wake_time` must be woken for `send_time`. The
/// runtime's timer is about a millisecond late, so any event after `send_time` wakes the task too.
pub fn must_wake_sender(wake_time: Option<Instant>, send_time: Instant, now: Instant) -> bool {
    send_time <= now || wake_time.is_none_or(|time| send_time < time)
}

/// The sending task's side of [`must_wake_sender`].
pub async fn wait_for_wake(signal: &Notify, wake_time: Option<Instant>) {
    match wake_time {
        Some(time) => drop(tokio::time::timeout_at(time, signal.notified()).await),
        None => signal.notified().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);
    const LIMITS: PacerLimits = PacerLimits {
        idle_interval: Duration::ZERO,
        busy_interval: Duration::from_millis(4),
        max_interval: Duration::from_millis(32),
        tolerated_delay: Duration::from_millis(3),
        backoff_percent: 200,
    };

    /// Runs `sender_count` senders that always have trades for `seconds`, through one server that takes
    /// `cost` for each message, on a path of `round_trip`. The senders start within the first second.
    /// Returns the messages of the last second, and their mean round trip.
    fn run_senders(
        sender_count: usize,
        cost: Duration,
        round_trip: Duration,
        seconds: u32,
    ) -> (usize, Duration) {
        let start = Instant::now();
        let (mut pacers, mut answers) =
            (vec![Pacer::new(LIMITS); sender_count], VecDeque::<(Instant, usize, Instant)>::new());
        let (mut busy_until, mut round_trips) = (start, Vec::new());
        for time_ms in 0..seconds * 1000 {
            let now = start + MILLISECOND * time_ms;
            while let Some((_, sender, send_time)) = answers.pop_front_if(|(time, ..)| *time <= now)
            {
                pacers[sender].record_answer(send_time, now);
                round_trips.extend((time_ms >= (seconds - 1) * 1000).then(|| now - send_time));
            }
            let started_count = sender_count * (time_ms as usize + 1) / 1000;
            for (sender, pacer) in pacers.iter_mut().enumerate().take(started_count) {
                if pacer.find_send_time(Backlog::Trades, now) == now {
                    pacer.record_send(now);
                    busy_until = busy_until.max(now) + cost;
                    answers.push_back((busy_until + round_trip, sender, now));
                }
            }
        }
        (round_trips.len(), round_trips.iter().sum::<Duration>() / round_trips.len() as u32)
    }

    #[test]
    fn distance_does_not_lower_the_rate_of_messages() {
        for round_trip_ms in [7, 20, 45] {
            let (message_count, _) = run_senders(1, Duration::ZERO, MILLISECOND * round_trip_ms, 3);
            assert_eq!(message_count, 250, "at a round trip of {round_trip_ms} ms");
        }
    }

    #[test]
    fn saturated_server_gets_fewer_messages_and_keeps_a_short_queue() {
        // The senders' shortest interval would need twice the server's time, and their windows alone
        // would keep the round trip at 32 ms.
        let (message_count, round_trip) = run_senders(40, MILLISECOND / 5, MILLISECOND * 7, 5);
        assert!(
            (4_000..5_100).contains(&message_count) && round_trip < MILLISECOND * 25,
            "{message_count}, {round_trip:?}"
        );
    }

    #[test]
    fn full_window_delays_all_but_full_messages_until_an_answer_or_the_longest_interval() {
        let (mut pacer, start) = (Pacer::new(LIMITS), Instant::now());
        assert_eq!(pacer.find_send_time(Backlog::Trades, start), start);
        pacer.record_send(start);
        assert_eq!(pacer.find_send_time(Backlog::Trades, start), start + LIMITS.busy_interval);
        assert_eq!(pacer.find_send_time(Backlog::Control, start), start);
        let now = start + MILLISECOND;
        (1..pacer.compute_window()).for_each(|_| pacer.record_send(now));
        assert_eq!(pacer.find_send_time(Backlog::Control, now), now + LIMITS.max_interval);
        assert_eq!(pacer.find_send_time(Backlog::Full, now), now);
        pacer.record_answer(now, now);
        assert_eq!(pacer.find_send_time(Backlog::Trades, now), now);
    }

    #[test]
    fn interval_grows_after_a_series_of_slow_answers_and_recovers_with_one_prompt_answer() {
        let (mut pacer, mut now) = (Pacer::new(LIMITS), Instant::now());
        let intervals = [7, 300, 300, 300, 300, 300, 300, 7].map(|round_trip_ms| {
            pacer.record_answer(now, now + MILLISECOND * round_trip_ms);
            now += MILLISECOND * round_trip_ms;
            pacer.compute_interval(LIMITS.busy_interval).as_millis()
        });
        assert_eq!(intervals, [4, 4, 4, 4, 4, 4, 32, 4]);
    }
}
