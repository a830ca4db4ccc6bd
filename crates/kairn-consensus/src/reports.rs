//! The owners' reports of their progress. They travel in appends and their replies, so they cost no
//! packet, and reach the leader whenever it can commit.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use kairn_coordinator::flow::{NetworkProgress, ProgressReport, StageIndexes};
use kairn_protocol::{ReplicaId, decode, encode};
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use crate::{config::ConsensusTuning, detector::FailureDetector, status::Status, wire::Envelope};

/// A follower that is silent for this many heartbeat intervals counts as not serving, unless the round
/// trip to a quorum explains that.
const MAX_SILENT_HEARTBEATS: u64 = 8;

pub(crate) struct Reports {
    own_id: ReplicaId,
    max_age: Duration,
    detector: Arc<FailureDetector>,
    status: watch::Receiver<Status>,
    pub own: Mutex<ProgressReport>,
    followers: Mutex<BTreeMap<ReplicaId, (ProgressReport, Instant)>>,
    /// On a follower, the leader's last [`NetworkProgress::majority`].
    pub majority: Mutex<StageIndexes>,
}

impl Reports {
    pub fn new(
        own_id: ReplicaId,
        tuning: &ConsensusTuning,
        detector: Arc<FailureDetector>,
        status: watch::Receiver<Status>,
    ) -> Self {
        let (own, followers, majority) = Default::default();
        let max_age = Duration::from_millis(tuning.heartbeat_interval_ms * MAX_SILENT_HEARTBEATS);
        Self { own_id, max_age, detector, status, own, followers, majority }
    }

    pub fn compute_network_progress(&self) -> NetworkProgress {
        let own = *self.own.lock();
        NetworkProgress::from_reports(&own, &self.list_reports(own, &self.status.borrow().voters))
    }

    fn list_reports(&self, own: ProgressReport, ids: &BTreeSet<ReplicaId>) -> Vec<ProgressReport> {
        let max_age = self.max_age.max(self.detector.get_round_trip_timeout());
        let followers = self.followers.lock();
        let reports = ids.iter().map(|id| match followers.get(id) {
            _ if *id == self.own_id => own,
            Some((report, time)) if time.elapsed() < max_age => *report,
            Some((report, _)) => ProgressReport { is_serving: false, ..*report },
            None => ProgressReport::default(),
        });
        reports.collect()
    }

    /// Returns the last report of `follower`, however old it is.
    pub fn get_report(&self, follower: ReplicaId) -> Option<ProgressReport> {
        Some(self.followers.lock().get(&follower)?.0)
    }

    pub fn attach_to_append(&self, append: Envelope) -> Envelope {
        Envelope { progress: encode(&self.compute_network_progress().majority).into(), ..append }
    }

    pub fn record_append(&self, append: &Envelope) {
        *self.majority.lock() = decode(&append.progress).unwrap_or_default();
    }

    pub fn attach_to_reply(&self, reply: Envelope) -> Envelope {
        Envelope { progress: encode(&*self.own.lock()).into(), ..reply }
    }

    pub fn record_reply(&self, follower: ReplicaId, reply: &Envelope) {
        let report = decode(&reply.progress).unwrap_or_default();
        self.followers.lock().insert(follower, (report, Instant::now()));
    }
}
