//! Notices history files that have been removed, and moves old ones to the archive.

use std::{sync::Arc, time::Duration};

use kairn_protocol::BatchId;
use tokio::time::Instant;

use super::record_outcome;
use crate::{ReplicaError, node::Node};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// An archive gains three million files a year. After a listing, none follows for this many times
/// its duration.
const LISTING_PAUSE_FACTOR: u32 = 200;
const MAX_LISTING_PAUSE: Duration = Duration::from_secs(600);

/// Runs on a worker: it lists directories and copies whole chunks.
pub(crate) async fn maintain_archive(node: Arc<Node>) -> Result<(), ReplicaError> {
    let (mut next_listing, mut listing_error) = (Instant::now(), None);
    loop {
        tokio::time::sleep(ROUND_INTERVAL).await;
        let start = Instant::now();
        if start >= next_listing {
            listing_error = node.history.check_files().err();
            next_listing = start + MAX_LISTING_PAUSE.min(start.elapsed() * LISTING_PAUSE_FACTOR);
        }
        let local_count = node.config.tuning.local_history_batches;
        let old_batch = BatchId(node.history.get_sealed_batch().0.saturating_sub(local_count));
        // Only what a snapshot covers is final here: a restart rewrites the chunks after it.
        let result =
            node.history.archive_chunks(old_batch.min(node.snapshots.get_published_batch()));
        let message = result.as_ref().err().or(listing_error.as_ref()).map(ToString::to_string);
        record_outcome(&node.durability.archive_error, "archiving history", message);
    }
}
