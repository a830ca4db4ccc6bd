//! This replica's clock and the readings of the others', around [`MajorityClock`].

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use kairn_coordinator::clock::{MajorityClock, MajorityTime};
use kairn_platform::WallClock;
use kairn_protocol::ReplicaId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::transport::CALL_TIMEOUT;

pub(crate) const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A poll replaces or removes each reading within this time, unless this process stalls.
const MAX_READING_AGE: Duration =
    CALL_TIMEOUT.saturating_mul(2).saturating_add(CLOCK_POLL_INTERVAL);

pub(crate) struct Clock {
    replica_id: ReplicaId,
    wall_clock: WallClock,
    injected_offset_ms: AtomicU64,
    start: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    majority_clock: MajorityClock,
    /// When the poll for each voter's reading was sent.
    poll_times: BTreeMap<ReplicaId, Instant>,
    /// The last estimate, and its monotonic time in milliseconds.
    estimate: Option<(MajorityTime, u64)>,
}

impl Clock {
    pub fn new(replica_id: ReplicaId, wall_clock: WallClock) -> Self {
        let (injected_offset_ms, state) = Default::default();
        Self { replica_id, wall_clock, injected_offset_ms, start: Instant::now(), state }
    }

    pub fn inject_offset(&self, offset_ms: u64) {
        self.injected_offset_ms.store(offset_ms, Relaxed);
    }

    pub fn set_voters(&self, voters: BTreeSet<ReplicaId>) {
        let State { majority_clock, poll_times, .. } = &mut *self.state.lock();
        for (peer, _) in poll_times.extract_if(.., |peer, _| !voters.contains(peer)) {
            majority_clock.remove_reading(peer);
        }
        majority_clock.set_voters(voters);
    }

    /// Records the `time_ms`, if any, with which `peer` has just answered a poll sent at `start`.
    pub fn record_poll(&self, peer: ReplicaId, start: Instant, time_ms: Option<u64>) {
        let [start_ms, end_ms] = [start, Instant::now()].map(|time| self.to_monotonic_ms(time));
        let mut state = self.state.lock();
        if let Some(time_ms) = time_ms {
            state.majority_clock.record_reading(peer, time_ms, start_ms, end_ms);
            state.poll_times.insert(peer, start);
        } else {
            state.majority_clock.remove_reading(peer);
            state.poll_times.remove(&peer);
        }
    }

    pub fn get_own_time_ms(&self) -> u64 {
        (self.wall_clock)().saturating_add(self.injected_offset_ms.load(Relaxed))
    }

    pub fn get_majority_time(&self) -> Option<MajorityTime> {
        let start_ms = self.to_monotonic_ms(Instant::now());
        let time_ms = self.get_own_time_ms();
        let end_ms = self.to_monotonic_ms(Instant::now());
        let mut state = self.state.lock();
        // Readings from both sides of a stall could show a majority that existed at no time.
        if state.poll_times.values().all(|time| time.elapsed() <= MAX_READING_AGE) {
            state.majority_clock.record_reading(self.replica_id, time_ms, start_ms, end_ms);
            state.estimate = state.majority_clock.estimate_time(end_ms).zip(Some(end_ms));
        }
        let (estimate, estimate_ms) = state.estimate?;
        let [time_ms, max_time_ms] = [estimate.time_ms, estimate.max_time_ms]
            .map(|time_ms| time_ms.saturating_add(end_ms.saturating_sub(estimate_ms)));
        Some(MajorityTime { time_ms, max_time_ms })
    }

    fn to_monotonic_ms(&self, time: Instant) -> u64 {
        (time - self.start).as_millis() as u64
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reading_from_before_a_stall_forms_no_majority_with_a_later_one() {
        const OFFSET_MS: u64 = 1 << 30;
        let start = Instant::now();
        let clock = Clock::new(ReplicaId(1), Arc::new(move || start.elapsed().as_millis() as u64));
        let record_polls = |times_ms: &[u64]| {
            clock.set_voters([1, 2, 3].map(ReplicaId).into());
            for (peer, time_ms) in (2..).map(ReplicaId).zip(times_ms) {
                clock.record_poll(peer, Instant::now(), Some(*time_ms));
            }
            clock.get_majority_time().map(|time| [time.time_ms, time.max_time_ms])
        };
        // Replica 4 is no voter, and is not polled again.
        assert_eq!(record_polls(&[OFFSET_MS, 0, 0]), Some([0; 2]));

        // During the stall, replica 2's clock is corrected, and later this one's goes wrong.
        tokio::time::advance(Duration::from_secs(60)).await;
        clock.inject_offset(OFFSET_MS);
        assert_eq!(record_polls(&[]), Some([60_000; 2]));
        assert_eq!(record_polls(&[60_000; 2]), Some([60_000; 2]));
        assert_eq!(record_polls(&[70_000; 2]), Some([70_000; 2]));
    }
}
