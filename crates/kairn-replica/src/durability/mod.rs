//! Keeps a copy of all settled history on every replica, and knows where one is absent.
//!
//! A replica that lacks history votes, takes commands and settles, so no repair delays a batch. It
//! only does not report itself serving, because that tells an operator that it is repaired.

mod archive;
mod backfill;
mod peers;
mod scrub;
mod validation;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use kairn_protocol::{HistoryInventory, StorageStatus};
use parking_lot::Mutex;
use rangemap::RangeSet;

use self::peers::PeerStorage;
pub(crate) use self::{
    archive::{maintain_archive, monitor_directories},
    backfill::{backfill_history, download_chunk, read_small_chunks},
    peers::poll_peer_storage,
    scrub::{scrub_history, scrub_snapshots},
    validation::hash_chunks,
};
use crate::node::Node;

/// A set of batch ids.
type BatchSet = RangeSet<u64>;

#[derive(Default)]
pub(crate) struct Durability {
    pub peers: PeerStorage,
    pub scrubbed_bytes: AtomicU64,
    pub copied_chunk_count: AtomicU64,
    /// The last sealed batch when the replica caught up. A replay can outrun the writing of chunks.
    pub replayed_batch: AtomicU64,
    /// Until then, the first peer that answers would seem to have the only copies.
    has_polled_peers: AtomicBool,
    directory_error: Mutex<Option<String>>,
    archive_error: Mutex<Option<String>>,
    snapshot_error: Mutex<Option<String>>,
    /// Why the last round of the backfill left chunks that a peer has.
    backfill_error: Mutex<Option<String>>,
}

impl Durability {
    /// Returns whether the scrub has found a damaged file in the latest snapshot.
    pub fn is_snapshot_damaged(&self) -> bool {
        self.snapshot_error.lock().is_some()
    }
}

fn get_missing_batches(inventory: &HistoryInventory) -> BatchSet {
    inventory.missing_batches.iter().filter(|batches| !batches.is_empty()).cloned().collect()
}

pub(crate) fn count_batches(batches: &BatchSet) -> u64 {
    batches.iter().map(|range| range.end - range.start).sum()
}

/// Stores the outcome of a repeated `operation` in `last_error`, and logs the first failure in a row.
fn record_outcome(last_error: &Mutex<Option<String>>, operation: &str, error: Option<String>) {
    let previous = std::mem::replace(&mut *last_error.lock(), error.clone());
    match (previous, error) {
        (None, Some(error)) => tracing::warn!(%error, "{operation} failed"),
        (Some(_), None) => tracing::info!("{operation} no longer fails"),
        _ => {}
    }
}

pub(crate) fn get_storage_status(node: &Node) -> StorageStatus {
    // Read first: an inventory from before a snapshot's installation lists nothing as missing.
    let is_caught_up = *node.is_serving.borrow();
    let directory_error = node.durability.directory_error.lock().clone();
    StorageStatus {
        history: node.history.get_inventory(),
        is_caught_up,
        is_disk_low: node.is_disk_low.load(Ordering::Relaxed),
        archive_error: directory_error.or_else(|| node.durability.archive_error.lock().clone()),
        snapshot_error: node.durability.snapshot_error.lock().clone(),
        written_bytes: node.environment.measure_written_bytes(),
    }
}

/// Returns the batches that this replica lacks, and that no peer can supply.
pub(crate) fn find_lost_batches(node: &Node) -> BatchSet {
    peers::select_lost_batches(node, get_missing_batches(&node.history.get_inventory()))
}

/// Returns what this replica must still repair before it counts as a full copy.
pub(crate) fn find_pending_repair(node: &Node) -> Option<String> {
    if node.consensus.watch_status().borrow().inactive_voters.contains(&node.id) {
        return Some("waiting until the leader takes it back into the active set".to_owned());
    }
    if let Some(error) = &*node.durability.snapshot_error.lock() {
        return Some(format!(
            "the snapshot is damaged, and is rebuilt once a majority of other replicas serves: {error}"
        ));
    }
    let inventory = node.history.get_inventory();
    let replayed_batch = node.durability.replayed_batch.load(Ordering::Relaxed);
    if inventory.last_batch.0 < replayed_batch {
        return Some(format!("writing the history through batch {replayed_batch}"));
    }
    let unverified_count = count_batches(&node.history.collect_unverified_batches());
    if unverified_count > 0 {
        return Some(format!("verifying the stored history of {unverified_count} batches"));
    }
    let missing = get_missing_batches(&inventory);
    let batch_count =
        count_batches(&missing) - count_batches(&peers::select_lost_batches(node, missing));
    (batch_count > 0).then(|| {
        let cause = node.durability.backfill_error.lock().as_ref().map(|it| format!(": {it}"));
        format!(
            "copying the history of {batch_count} batches from the other replicas{}",
            cause.unwrap_or_default()
        )
    })
}
