//! The published and the requested snapshots, and when the next one is due.

use std::{collections::BTreeMap, time::Duration};

use kairn_consensus::ApplyPoint;
use kairn_ledger::{Admission, SettlementSnapshot};
use kairn_protocol::{BatchId, Digest, LogIndex, SecretKey};
use kairn_storage::{IndexCheckpoint, Snapshot, SnapshotStore};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use crate::{
    ReplicaError, Tuning,
    peer::{Attestations, Subject},
};

/// How long a replaced snapshot is kept after a peer last read it.
const RETENTION_TIME: Duration = Duration::from_secs(15);
/// A state may exceed the log since the last snapshot by this much, and still be written.
const NEGLIGIBLE_STATE_BYTES: u64 = 1 << 20;
/// Under overload, millions of unmatched trades make each snapshot write hundreds of megabytes, and the disk
/// is then scarce. So a snapshot also waits until its average rate is this low, or until the log since the
/// last one has [`MAX_LOG_RATIO`] times its size, which bounds a restart's replay.
const MAX_BYTES_PER_SECOND: u64 = 16 << 20;
const MAX_LOG_RATIO: u64 = 4;

/// `log_bytes` and `elapsed` count from the last snapshot, which wrote `written_bytes`.
fn is_throttled(written_bytes: u64, log_bytes: u64, elapsed: Duration) -> bool {
    elapsed.as_secs() < written_bytes / MAX_BYTES_PER_SECOND
        && log_bytes < MAX_LOG_RATIO * written_bytes
}

/// The state file includes the index's checksums and the pages' digests, so its digest covers all files.
pub(super) fn compute_snapshot_digest(index: LogIndex, state_digest: Digest) -> Digest {
    Digest::hash_value("kairn snapshot", &(index, state_digest))
}

/// The first stage's part of a snapshot, taken copy-on-write.
pub(crate) struct AdmissionSnapshot {
    pub point: ApplyPoint,
    pub admission: Admission,
    pub trade_index: IndexCheckpoint,
}

pub(crate) struct Snapshots {
    pub store: SnapshotStore,
    pub(super) state: Mutex<State>,
    pub has_request: Notify,
    /// The last file that a peer received with a wrong digest.
    pub reported_file: watch::Sender<Digest>,
}

#[derive(Default)]
pub(super) struct State {
    /// Only the newest request is built.
    pub request: Option<(AdmissionSnapshot, SettlementSnapshot)>,
    pub is_building: bool,
    requested_batch: BatchId,
    request_time: Option<Instant>,
    published_batch: BatchId,
    restored_point: (LogIndex, BatchId),
    log_bytes_since_request: u64,
    /// The length of the last snapshot's new files of pages.
    pub written_page_bytes: u64,
    /// Replaced snapshots that peers may be downloading, each with the time of its last use.
    retained: BTreeMap<LogIndex, (Snapshot, Instant)>,
}

impl Snapshots {
    pub fn new(store: SnapshotStore) -> Self {
        Self {
            store,
            state: Mutex::default(),
            has_request: Notify::new(),
            reported_file: watch::Sender::default(),
        }
    }

    /// Records that the stages were loaded from the latest snapshot, taken after `batch_id`.
    pub fn note_restored(&self, batch_id: BatchId, attestations: &Attestations, key: &SecretKey) {
        let mut state = self.state.lock();
        (state.requested_batch, state.published_batch) = (batch_id, batch_id);
        if let Some(snapshot) = self.store.get_latest() {
            state.restored_point = (snapshot.index, batch_id);
            // A majority signed this digest already, and a slower replica may still be asking.
            let digest = compute_snapshot_digest(snapshot.index, snapshot.state.get_info().digest);
            attestations.sign(key, Subject::Snapshot(snapshot.index), digest);
        }
    }

    /// Returns the log index and the settled batch of the snapshot from which the stages were loaded.
    pub fn get_restored_point(&self) -> (LogIndex, BatchId) {
        self.state.lock().restored_point
    }

    pub fn add_log_bytes(&self, byte_count: u64) {
        self.state.lock().log_bytes_since_request += byte_count;
    }

    /// Returns whether the leader should ask for a snapshot after `batch_id`.
    pub fn is_due(&self, tuning: &Tuning, batch_id: BatchId) -> bool {
        let state_bytes =
            self.store.get_latest().map_or(0, |snapshot| snapshot.state.get_info().length);
        let state = self.state.lock();
        let state_bytes = state_bytes + state.written_page_bytes;
        let is_log_long =
            state.log_bytes_since_request >= tuning.snapshot_interval_bytes.max(state_bytes);
        let is_old =
            batch_id.0.saturating_sub(state.requested_batch.0) >= tuning.snapshot_interval_batches;
        // An idle network must not write a large state again and again.
        let is_state_small = state_bytes <= state.log_bytes_since_request + NEGLIGIBLE_STATE_BYTES;
        let elapsed = state.request_time.map_or(Duration::MAX, |time| time.elapsed());
        let is_throttled = is_throttled(state_bytes, state.log_bytes_since_request, elapsed);
        !state.is_building && !is_throttled && (is_log_long || is_old && is_state_small)
    }

    pub fn request_build(&self, admission: AdmissionSnapshot, settlement: SettlementSnapshot) {
        let mut state = self.state.lock();
        state.requested_batch = admission.admission.chain().batch_id;
        (state.log_bytes_since_request, state.request_time) = (0, Some(Instant::now()));
        state.request = Some((admission, settlement));
        self.has_request.notify_one();
    }

    pub fn get_published_batch(&self) -> BatchId {
        self.state.lock().published_batch
    }

    pub fn extend_retention(&self, index: LogIndex) {
        if let Some((_, last_use)) = self.state.lock().retained.get_mut(&index) {
            *last_use = Instant::now();
        }
    }

    /// Makes `snapshot` the latest, durably, unless a newer one is. It blocks.
    pub(super) fn publish(
        &self,
        snapshot: Snapshot,
        batch_id: BatchId,
    ) -> Result<bool, ReplicaError> {
        {
            let retained = &mut self.state.lock().retained;
            retained.retain(|_, (_, last_use)| last_use.elapsed() < RETENTION_TIME);
            retained.extend(
                self.store.get_latest().map(|latest| (latest.index, (latest, Instant::now()))),
            );
        }
        let is_published = self.store.publish(snapshot)?;
        let mut state = self.state.lock();
        state.published_batch = state.published_batch.max(batch_id);
        Ok(is_published)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_snapshot_waits_for_time_or_for_a_long_log() {
        let is_waiting = |written_mib: u64, log_mib: u64, seconds| {
            is_throttled(written_mib << 20, log_mib << 20, Duration::from_secs(seconds))
        };
        assert!(!is_waiting(15, 15, 0) && !is_waiting(100, 260, 10));
        assert!(is_waiting(500, 900, 10) && is_waiting(500, 1800, 20));
        assert!(!is_waiting(500, 2700, 30) && !is_waiting(500, 600, 40));
    }
}
