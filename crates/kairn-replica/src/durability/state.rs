//! What a replica knows of its own copies of history, and of its peers'.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, AtomicU64},
};

use kairn_protocol::{BatchId, ReplicaId, StorageStatus};
use parking_lot::Mutex;

use super::batch_set::BatchSet;

/// It outlasts the peer's reachability: a stopped replica gains no chunk.
#[derive(Default)]
pub(super) struct PeerRecord {
    /// The answer to the last poll, if there was one.
    pub status: Option<StorageStatus>,
    pub last_batch: BatchId,
    pub missing_batches: BatchSet,
    /// The missing batches for which the peer has a file that it has yet to verify.
    pub unverified_batches: BatchSet,
}

/// A peer, and the batches whose chunks it can supply.
pub(super) struct Source {
    pub replica: ReplicaId,
    pub batches: BatchSet,
    /// Any other peer may have missed a restore.
    pub is_caught_up: bool,
}

#[derive(Default)]
pub(crate) struct PeerStorage(pub(super) Mutex<BTreeMap<ReplicaId, PeerRecord>>);

impl PeerStorage {
    /// Returns the peer's answer to the last poll.
    pub fn get_status(&self, peer: ReplicaId) -> Option<StorageStatus> {
        self.0.lock().get(&peer)?.status.clone()
    }

    /// Returns `None` unless the peer answered the last poll.
    pub(super) fn get_source(&self, replica: ReplicaId) -> Option<Source> {
        let records = self.0.lock();
        let record = records.get(&replica)?;
        let is_caught_up = record.status.as_ref()?.is_caught_up;
        let batches = record.missing_batches.gaps(&(0..record.last_batch.0 + 1)).collect();
        Some(Source { replica, batches, is_caught_up })
    }

    pub(super) fn record_missing_chunk(&self, peer: ReplicaId, batch_id: BatchId) {
        self.0.lock().entry(peer).or_default().missing_batches.insert(batch_id.0..batch_id.0 + 1);
    }
}

#[derive(Default)]
pub(crate) struct Durability {
    pub peers: PeerStorage,
    pub scrubbed_bytes: AtomicU64,
    pub copied_chunk_count: AtomicU64,
    /// The last sealed batch when the replica caught up. A replay can outrun the writing of chunks.
    pub replayed_batch: AtomicU64,
    /// Until then, the first peer that answers would seem to have the only copies.
    pub has_polled_peers: AtomicBool,
    pub directory_error: Mutex<Option<String>>,
    pub archive_error: Mutex<Option<String>>,
    pub snapshot_error: Mutex<Option<String>>,
    /// Why the last round of the backfill left chunks that a peer has.
    pub backfill_error: Mutex<Option<String>>,
}

impl Durability {
    /// Returns whether the scrub has found a damaged file in the latest snapshot.
    pub fn is_snapshot_damaged(&self) -> bool {
        self.snapshot_error.lock().is_some()
    }
}

/// Stores the outcome of a repeated `operation` in `last_error`, and logs the first failure in a row.
pub(super) fn record_outcome(
    last_error: &Mutex<Option<String>>,
    operation: &str,
    error: Option<String>,
) {
    let previous = std::mem::replace(&mut *last_error.lock(), error.clone());
    match (previous, error) {
        (None, Some(error)) => tracing::warn!(%error, "{operation} failed"),
        (Some(_), None) => tracing::info!("{operation} no longer fails"),
        _ => {}
    }
}
