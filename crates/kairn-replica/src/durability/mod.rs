//! Keeps a copy of all settled history on every replica, and knows where one is absent.
//!
//! A replica that lacks history votes, takes commands and settles, so no repair delays a batch. It
//! only does not report itself serving, because that tells an operator that it is repaired.

mod archive;
mod backfill;
mod batch_set;
mod download;
mod peers;
mod scrub;
mod state;
mod validation;

use std::sync::atomic::Ordering;

use kairn_protocol::StorageStatus;

use self::batch_set::{BatchSet, get_missing_batches};
pub(crate) use self::{
    archive::{maintain_archive, monitor_directories},
    backfill::{backfill_history, read_small_chunks},
    batch_set::count_batches,
    download::download_chunk,
    peers::poll_peer_storage,
    scrub::{scrub_history, scrub_snapshots},
    state::Durability,
    validation::hash_chunks,
};
use crate::node::Node;

pub(crate) fn get_storage_status(node: &Node) -> StorageStatus {
    // Read first: an inventory from before a snapshot's installation lists nothing as missing.
    let is_caught_up = *node.health.is_serving.borrow();
    let directory_error = node.durability.directory_error.lock().clone();
    StorageStatus {
        history: node.history.get_inventory(),
        is_caught_up,
        is_disk_low: node.health.is_disk_low.load(Ordering::Relaxed),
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
