//! Notices history files that have been removed, and moves old ones to the archive.

use std::{sync::Arc, time::Duration};

use kairn_protocol::BatchId;
use kairn_storage::{StorageError, Tier};
use tokio::time::Instant;

use super::{state::record_outcome, validation::verify_stored_chunks};
use crate::{ReplicaError, node::Node};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// An archive gains three million files a year. After a listing, none follows for this many times
/// its duration.
const LISTING_PAUSE_FACTOR: u32 = 200;
const MAX_LISTING_PAUSE: Duration = Duration::from_secs(600);
const WORKER_BLOCKED: &str = "archive_directory answers again, but a listing or a move that began \
    before has not returned, so no history is archived; if this lasts, restart the replica";

/// Lists the directory of one tier periodically.
struct Lister {
    tier: Tier,
    next_listing: Instant,
    error: Option<String>,
}

impl Lister {
    fn new(tier: Tier) -> Self {
        Self { tier, next_listing: Instant::now(), error: None }
    }

    fn list_if_due(&mut self, node: &Node) {
        let start = Instant::now();
        if start >= self.next_listing
            || self.tier == Tier::Archive && node.history.is_archive_listing_due()
        {
            self.error = node.history.check_files(self.tier).err().map(|error| error.to_string());
            let pause = MAX_LISTING_PAUSE.min(start.elapsed() * LISTING_PAUSE_FACTOR);
            self.next_listing = start + pause;
        }
    }
}

/// Runs on a worker, which a hung archive blocks only until a timeout.
pub(crate) async fn monitor_directories(node: Arc<Node>) -> Result<(), ReplicaError> {
    let mut lister = Lister::new(Tier::Local);
    loop {
        lister.list_if_due(&node);
        let error = node.history.check_archive().err().map(|error| error.to_string());
        let error = error
            .or_else(|| node.history.is_archive_worker_blocked().then(|| WORKER_BLOCKED.to_owned()))
            .or_else(|| lister.error.clone());
        record_outcome(&node.durability.directory_error, "checking the history directories", error);
        tokio::time::sleep(ROUND_INTERVAL).await;
    }
}

/// Runs on a worker, which a hang that begins during a listing or a move blocks until a remount.
pub(crate) async fn maintain_archive(node: Arc<Node>) -> Result<(), ReplicaError> {
    let mut lister = Lister::new(Tier::Archive);
    loop {
        tokio::time::sleep(ROUND_INTERVAL).await;
        lister.list_if_due(&node);
        let error = move_chunks(&node).err().map(|error| error.to_string());
        let error = lister.error.clone().or(error);
        record_outcome(&node.durability.archive_error, "archiving history", error);
    }
}

fn move_chunks(node: &Node) -> Result<(), StorageError> {
    verify_stored_chunks(node, Tier::Archive)?;
    // Until then, this may be a start without the data volume.
    if *node.health.is_serving.borrow() {
        node.history.withdraw_superseded_chunks()?;
    }
    let local_count = node.config.tuning.local_history_batches;
    let old_batch = BatchId(node.history.get_sealed_batch().0.saturating_sub(local_count));
    // Only what a snapshot covers is final here: a restart rewrites the chunks after it.
    node.history.archive_chunks(old_batch.min(node.snapshots.get_published_batch())).map(drop)
}
