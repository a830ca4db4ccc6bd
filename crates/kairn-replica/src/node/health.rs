//! A replica's readiness.

use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

/// Whether the replica can answer members and take trades.
#[derive(Default)]
pub(crate) struct Health {
    /// Whether the replica is in contact with a majority and has caught up. It then answers
    /// members, but reports itself serving only if it also has no pending repair.
    pub is_serving: watch::Sender<bool>,
    /// When `is_serving` last changed while batches were scheduled, which a new network's start is not.
    pub serving_change_time: Mutex<Option<Instant>>,
    pub is_disk_low: AtomicBool,
}
