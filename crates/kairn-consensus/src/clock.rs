//! This replica's clock and the readings of the others', around [`MajorityClock`].

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use kairn_coordinator::clock::{MajorityClock, MajorityTime};
use kairn_platform::WallClock;
use kairn_protocol::ReplicaId;
use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) struct Clock {
    replica_id: ReplicaId,
    wall_clock: WallClock,
    injected_offset_ms: AtomicU64,
    start: Instant,
    majority_clock: Mutex<MajorityClock>,
}

impl Clock {
    pub fn new(replica_id: ReplicaId, wall_clock: WallClock) -> Self {
        let (injected_offset_ms, majority_clock) = Default::default();
        Self { replica_id, wall_clock, injected_offset_ms, start: Instant::now(), majority_clock }
    }

    pub fn inject_offset(&self, offset_ms: u64) {
        self.injected_offset_ms.store(offset_ms, Relaxed);
    }

    pub fn set_voters(&self, voters: BTreeSet<ReplicaId>) {
        self.majority_clock.lock().set_voters(voters);
    }

    /// Records the `time_ms`, if any, with which `peer` has just answered a poll sent at `start`.
    pub fn record_poll(&self, peer: ReplicaId, start: Instant, time_ms: Option<u64>) {
        let [start_ms, end_ms] = [start, Instant::now()].map(|time| self.to_monotonic_ms(time));
        match time_ms {
            Some(time_ms) => {
                self.majority_clock.lock().record_reading(peer, time_ms, start_ms, end_ms)
            }
            None => self.majority_clock.lock().remove_reading(peer),
        }
    }

    pub fn get_own_time_ms(&self) -> u64 {
        (self.wall_clock)().saturating_add(self.injected_offset_ms.load(Relaxed))
    }

    pub fn get_majority_time(&self) -> Option<MajorityTime> {
        let start_ms = self.to_monotonic_ms(Instant::now());
        let time_ms = self.get_own_time_ms();
        let end_ms = self.to_monotonic_ms(Instant::now());
        let mut majority_clock = self.majority_clock.lock();
        majority_clock.record_reading(self.replica_id, time_ms, start_ms, end_ms);
        majority_clock.estimate_time(end_ms)
    }

    fn to_monotonic_ms(&self, time: Instant) -> u64 {
        (time - self.start).as_millis() as u64
    }
}
