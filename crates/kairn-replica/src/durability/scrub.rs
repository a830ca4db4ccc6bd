//! Reads every stored byte again and again, so that damage is found while other copies exist.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use kairn_protocol::{BatchId, Digest};
use kairn_storage::StorageError;

use super::state::record_outcome;
use crate::{ReplicaError, leader, node::Node};

/// The time before each pass.
const PASS_INTERVAL: Duration = Duration::from_secs(30);
/// The cost of opening a file, so that small files do not take the disk's operations.
const FILE_COST_BYTES: u64 = 64 << 10;
/// The scrub sleeps after reading at least this much.
const BURST_BYTES: u64 = 256 << 10;
/// Several polls of health. Replicas that find damage together then see each other not serving.
const REBUILD_DELAY: Duration = Duration::from_secs(3);

/// Limits reads to `scrub_bytes_per_second`.
struct Scrubber<'a> {
    node: &'a Node,
    bytes_since_sleep: u64,
}

impl Scrubber<'_> {
    async fn scrub_file(
        &mut self,
        steps: Result<impl Iterator<Item = Result<u64, StorageError>>, StorageError>,
    ) -> Result<(), StorageError> {
        for step in steps? {
            let byte_count = step?;
            self.node.durability.scrubbed_bytes.fetch_add(byte_count, Ordering::Relaxed);
            self.charge_bytes(byte_count).await;
        }
        self.charge_bytes(FILE_COST_BYTES).await;
        Ok(())
    }

    async fn charge_bytes(&mut self, byte_count: u64) {
        self.bytes_since_sleep += byte_count;
        if self.bytes_since_sleep >= BURST_BYTES {
            let rate = self.node.config.tuning.scrub_bytes_per_second;
            let delay_us = std::mem::take(&mut self.bytes_since_sleep) * 1_000_000 / rate;
            tokio::time::sleep(Duration::from_micros(delay_us)).await;
        }
    }
}

/// Runs on a worker. A damaged chunk becomes missing, and the backfill replaces it.
pub(crate) async fn scrub_history(node: Arc<Node>) -> Result<(), ReplicaError> {
    let mut scrubber = Scrubber { node: &node, bytes_since_sleep: 0 };
    loop {
        tokio::time::sleep(PASS_INTERVAL).await;
        let last_batch = node.history.get_inventory().last_batch.0;
        // A random start reaches every chunk even if the process never lasts a whole pass.
        let first_batch = 1 + node.environment.generate_u64() % last_batch.max(1);
        for batch_id in (first_batch..=last_batch).chain(1..first_batch).map(BatchId) {
            match scrubber.scrub_file(node.history.scrub_chunk(batch_id)).await {
                Err(error) if !error.is_missing() => {
                    tracing::warn!(%batch_id, %error, "cannot scrub a history chunk")
                }
                _ => {}
            }
        }
    }
}

/// Runs on a worker. Fails, so that the replica is rebuilt, if its snapshot is damaged.
///
/// A file of the trade-id index can stay unread for days, and is part of every later snapshot. Each
/// replica has its own salts, so no peer has that file.
pub(crate) async fn scrub_snapshots(node: Arc<Node>) -> Result<(), ReplicaError> {
    let mut reports = node.snapshots.reported_file.subscribe();
    loop {
        let digest = tokio::select! {
            biased;
            _ = reports.changed() => *reports.borrow_and_update(),
            result = find_damaged_file(&node) => result?,
        };
        // The next snapshot can replace the file, and a failure to read it can be transient.
        while let Some(error) = verify_current_file(&node, digest) {
            let was_reported = node.durability.snapshot_error.lock().is_some();
            if was_reported && is_other_majority_serving(&node) {
                let path = node.config.data_directory.join("snapshots");
                return Err(StorageError::Corrupt { path, reason: error }.into());
            }
            record_outcome(&node.durability.snapshot_error, "verifying the snapshot", Some(error));
            tokio::time::sleep(REBUILD_DELAY).await;
            // A follower needs a snapshot, which another leader can supply.
            if reports.borrow_and_update().has_changed() {
                leader::transfer_leadership(&node).await;
            }
        }
        record_outcome(&node.durability.snapshot_error, "verifying the snapshot", None);
    }
}

fn list_current_files(node: &Node) -> Vec<Digest> {
    let manifest = node.snapshots.store.get_latest().map(|snapshot| snapshot.to_manifest());
    manifest.iter().flat_map(|manifest| manifest.iter_files()).map(|file| file.digest).collect()
}

/// Scrubs the latest snapshot repeatedly, until one of its files fails.
async fn find_damaged_file(node: &Node) -> Result<Digest, ReplicaError> {
    let (store, mut scrubber) = (&node.snapshots.store, Scrubber { node, bytes_since_sleep: 0 });
    loop {
        tokio::time::sleep(PASS_INTERVAL).await;
        if store.repair_manifest()? {
            tracing::warn!("the snapshot's manifest was damaged, and has been written again");
        }
        // The state file goes last: the next snapshot replaces it, but not the index files.
        for digest in list_current_files(node).into_iter().rev() {
            let result = scrubber.scrub_file(store.scrub_file(digest)).await;
            if result.is_err() && list_current_files(node).contains(&digest) {
                return Ok(digest);
            }
        }
    }
}

/// Returns why the file is unusable, if it is, and is part of the latest snapshot.
fn verify_current_file(node: &Node, digest: Digest) -> Option<String> {
    let steps = node.snapshots.store.scrub_file(digest);
    let error = steps.and_then(Iterator::sum::<Result<u64, _>>).err()?;
    list_current_files(node).contains(&digest).then(|| error.to_string())
}

/// A rebuild discards the state in memory, which is intact, and counts as a lost disk.
fn is_other_majority_serving(node: &Node) -> bool {
    let voters = node.consensus.watch_status().borrow().voters.clone();
    let peers = node.peers.list_health().into_iter().map(|health| health.status);
    let serving = peers.filter(|peer| peer.is_serving && voters.contains(&peer.replica));
    serving.count() > voters.len() / 2
}
