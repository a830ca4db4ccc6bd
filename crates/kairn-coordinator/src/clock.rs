//! The time on which a majority of the voters' clocks agree.
//!
//! Every majority contains a correct clock, as long as only a minority is wrong. So the true time
//! is at least the latest time that a majority has reached, and at most the earliest time that a
//! majority has not passed. When every voter answers, both bounds are the median. When some do not,
//! a wrong clock can widen the bounds, so the estimate follows the monotonic clock and moves only
//! when a bound excludes it.
//!
//! The clocks are read at different times, so two that were wrong one after the other could look like
//! two that are wrong together. A clock that has jumped therefore moves no bound past the estimate
//! until every other clock has been read again.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::ReplicaId;

/// A smaller change between two readings of a clock is drift or jitter.
const MAX_DRIFT_MS: i64 = 50;

/// Unix times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MajorityTime {
    /// The estimate. No minority can move it ahead of every correct clock.
    pub time_ms: u64,
    /// The upper bound. No minority can move it behind every correct clock.
    pub max_time_ms: u64,
}

#[derive(Clone, Copy, Debug)]
struct Reading {
    /// The lower and the upper bound of the replica's offset.
    offset_ms: (i64, i64),
    /// The monotonic time at which the reading was requested.
    start_ms: u64,
    /// The monotonic time from which every reading has shown this offset.
    stable_since_ms: u64,
}

/// Offsets are a wall clock's time less this process's monotonic time.
#[derive(Clone, Debug, Default)]
pub struct MajorityClock {
    voters: BTreeSet<ReplicaId>,
    readings: BTreeMap<ReplicaId, Reading>,
    estimated_offset_ms: Option<i64>,
}

impl MajorityClock {
    pub fn set_voters(&mut self, voters: BTreeSet<ReplicaId>) {
        self.voters = voters;
    }

    /// Records that `replica` read `time_ms` between the monotonic times `start_ms` and `end_ms`.
    pub fn record_reading(&mut self, replica: ReplicaId, time_ms: u64, start_ms: u64, end_ms: u64) {
        let time_ms = i64::try_from(time_ms).unwrap_or(i64::MAX);
        let offset_ms @ (lower_ms, upper_ms) = (time_ms - end_ms as i64, time_ms - start_ms as i64);
        let previous = self.readings.get(&replica).filter(|previous| {
            lower_ms.saturating_sub(MAX_DRIFT_MS) <= previous.offset_ms.1
                && upper_ms.saturating_add(MAX_DRIFT_MS) >= previous.offset_ms.0
        });
        let stable_since_ms = previous.map_or(end_ms, |previous| previous.stable_since_ms);
        self.readings.insert(replica, Reading { offset_ms, start_ms, stable_since_ms });
    }

    pub fn remove_reading(&mut self, replica: ReplicaId) {
        self.readings.remove(&replica);
    }

    /// Returns `None` until a majority's clocks have been known at one time.
    pub fn estimate_time(&mut self, monotonic_ms: u64) -> Option<MajorityTime> {
        let iter_readings = || self.readings.iter().filter(|(id, _)| self.voters.contains(id));
        let offsets_ms = iter_readings().map(|(id, reading)| {
            let (lower_ms, upper_ms) = reading.offset_ms;
            let is_unconfirmed = iter_readings().any(|(other_id, other)| {
                other_id != id && other.start_ms < reading.stable_since_ms
            });
            match self.estimated_offset_ms.filter(|_| is_unconfirmed) {
                Some(estimate_ms) => (lower_ms.min(estimate_ms), upper_ms.max(estimate_ms)),
                None => (lower_ms, upper_ms),
            }
        });
        let (mut lower_ms, mut upper_ms): (Vec<_>, Vec<_>) = offsets_ms.unzip();
        let majority_count = self.voters.len() / 2 + 1;
        let mut max_time_ms = u64::MAX;
        if let Some(spare_count) = lower_ms.len().checked_sub(majority_count) {
            let min_offset_ms = *lower_ms.select_nth_unstable(spare_count).1;
            let max_offset_ms = *upper_ms.select_nth_unstable(majority_count - 1).1;
            let offset_ms = self.estimated_offset_ms.unwrap_or(min_offset_ms);
            self.estimated_offset_ms = Some(offset_ms.clamp(min_offset_ms, max_offset_ms));
            max_time_ms = monotonic_ms.saturating_add_signed(max_offset_ms);
        }
        let time_ms = monotonic_ms.saturating_add_signed(self.estimated_offset_ms?);
        Some(MajorityTime { time_ms, max_time_ms })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE_MS: u64 = 1_000_000;

    /// `None` is a voter that does not answer.
    fn estimate_from(clock: &mut MajorityClock, times: &[Option<u64>]) -> Option<MajorityTime> {
        clock.set_voters((0..times.len() as u64).map(ReplicaId).collect());
        for (id, time_ms) in (0..).map(ReplicaId).zip(times) {
            match time_ms {
                Some(time_ms) => clock.record_reading(id, *time_ms, 0, 0),
                None => clock.remove_reading(id),
            }
        }
        clock.estimate_time(0)
    }

    #[test]
    fn no_minority_of_wrong_clocks_moves_the_estimate_whichever_voters_answer() {
        let states = [Some(TRUE_MS), None, Some(0), Some(u64::MAX)];
        for voter_count in 1..=7 {
            for case in 0..1usize << (2 * voter_count) {
                let times: Vec<_> =
                    (0..voter_count).map(|index| states[case >> (2 * index) & 3]).collect();
                let wrong_count = times.iter().flatten().filter(|time| **time != TRUE_MS).count();
                if 2 * wrong_count >= voter_count {
                    continue;
                }
                let mut clock = MajorityClock::default();
                let first = estimate_from(&mut clock, &times);
                assert_eq!(first.is_some(), 2 * times.iter().flatten().count() > voter_count);
                assert!(first.is_none_or(|it| (it.time_ms..=it.max_time_ms).contains(&TRUE_MS)));
                estimate_from(&mut clock, &vec![Some(TRUE_MS); voter_count]);
                assert_eq!(
                    estimate_from(&mut clock, &times).unwrap().time_ms,
                    TRUE_MS,
                    "{times:?}"
                );
            }
        }
    }

    #[test]
    fn clocks_that_are_wrong_one_after_the_other_form_no_majority() {
        for wrong_ms in [0, 2 * TRUE_MS] {
            let mut clock = MajorityClock::default();
            estimate_from(&mut clock, &[Some(TRUE_MS), Some(wrong_ms), Some(TRUE_MS)]);
            let mut read_clock = |id, offset_ms, monotonic_ms| {
                clock.record_reading(
                    ReplicaId(id),
                    offset_ms + monotonic_ms,
                    monotonic_ms,
                    monotonic_ms,
                );
                clock.estimate_time(monotonic_ms).unwrap().time_ms - monotonic_ms
            };
            assert_eq!(read_clock(0, wrong_ms, 20), TRUE_MS);
            assert_eq!(read_clock(2, TRUE_MS, 500), TRUE_MS);
            assert_eq!(read_clock(1, TRUE_MS, 500), TRUE_MS);
            // Now two are wrong together.
            assert_eq!(read_clock(1, wrong_ms, 1_000), TRUE_MS);
            read_clock(0, wrong_ms, 1_500);
            assert_eq!(read_clock(2, TRUE_MS, 1_500), wrong_ms);
        }
    }

    #[test]
    fn follows_a_majority_in_both_directions() {
        let mut clock = MajorityClock::default();
        for expected in [TRUE_MS, 2 * TRUE_MS, 5] {
            let times = [Some(expected), Some(TRUE_MS), Some(expected)];
            assert_eq!(estimate_from(&mut clock, &times).unwrap().time_ms, expected);
        }
    }
}
