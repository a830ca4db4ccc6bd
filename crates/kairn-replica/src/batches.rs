//! What this process computed for its most recent batches.

use std::collections::BTreeMap;

use kairn_protocol::{BatchId, BatchTimings, BatchView, Digest};
use parking_lot::Mutex;

pub(crate) const RETAINED_BATCH_COUNT: usize = 512;

/// Older batches are read from history, without their timings.
#[derive(Default)]
pub(crate) struct RecentBatches(Mutex<BTreeMap<BatchId, BatchView>>);

impl RecentBatches {
    pub fn insert_frozen(&self, batch_id: BatchId, positions_digest: Digest, freeze_us: u64) {
        let timings = Some(BatchTimings { freeze_us, ..BatchTimings::default() });
        let view = BatchView {
            batch_id,
            positions_digest,
            settlement_digest: None,
            certificate: None,
            report: None,
            timings,
        };
        let mut batches = self.0.lock();
        batches.insert(batch_id, view);
        if batches.len() > RETAINED_BATCH_COUNT {
            batches.pop_first();
        }
    }

    pub fn update(&self, batch_id: BatchId, change: impl FnOnce(&mut BatchView)) {
        self.0.lock().get_mut(&batch_id).map(change);
    }

    pub fn get(&self, batch_id: BatchId) -> Option<BatchView> {
        self.0.lock().get(&batch_id).cloned()
    }

    /// Returns, oldest first, the newest `max_count` values for which `select` returns `Some`.
    pub fn select_newest<T>(
        &self,
        max_count: usize,
        select: impl FnMut(&BatchView) -> Option<T>,
    ) -> Vec<T> {
        let mut selected: Vec<_> =
            self.0.lock().values().rev().filter_map(select).take(max_count).collect();
        selected.reverse();
        selected
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }
}
