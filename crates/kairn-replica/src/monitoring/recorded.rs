//! The measurements that a replica's tasks record for `/metrics` and the console.

use std::{sync::OnceLock, time::Duration};

use kairn_http::Histogram;
use kairn_protocol::{BatchReport, Problem};
use parking_lot::Mutex;

/// What the replica's tasks record as they run.
#[derive(Default)]
pub(crate) struct Metrics {
    pub(super) recorded: Mutex<Recorded>,
    /// The last result of [`update_problems`].
    pub(super) problems: Mutex<Vec<Problem>>,
    /// The reports from before this process's first, newest first. Only a console loads them.
    pub(super) earlier_reports: OnceLock<Vec<BatchReport>>,
}

#[derive(Clone, Default)]
pub(super) struct Recorded {
    pub finality: Histogram,
    pub free_disk_bytes: Option<u64>,
}

impl Metrics {
    pub fn record_finality(&self, finality_ms: u64) {
        self.recorded.lock().finality.observe(Duration::from_millis(finality_ms), 1);
    }

    pub fn set_free_disk_bytes(&self, free_disk_bytes: u64) {
        self.recorded.lock().free_disk_bytes = Some(free_disk_bytes);
    }
}
