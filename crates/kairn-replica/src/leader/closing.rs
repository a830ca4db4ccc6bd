//! Closes funding so that every history that shares the `CloseFunding` has closed the same state.
//!
//! After a lost majority, a deposed leader's `CloseFunding` may survive, and the batch then settles.
//! The lost majority must not have confirmed a hold of its trades meanwhile. So a leader first commits
//! an *announcement*, and neither it nor a successor proposes a command between that and the close.

use std::{sync::Arc, time::Duration};

use kairn_protocol::{BatchId, Entry, LogIndex, decode, encode};

use super::propose_entry;
use crate::{ReplicaError, node::Node, watch::wait_until};

/// An announcement is a `CloseFunding` with this bit in its batch id, which every release ignores.
const ANNOUNCEMENT_BIT: u64 = 1 << 63;
/// Only commands and `Settle` are larger.
const MAX_CONTROL_ENTRY_BYTES: usize = 64;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Returns once the close is applied, or the majority is lost. Until it is applied, the scheduler would repeat both
/// entries.
pub(super) async fn close_funding(node: &Node, batch_id: BatchId) {
    if let Some(index) = commit_close(node, batch_id).await {
        wait_until(&node.progress.admission, |progress| progress.index >= index).await;
    }
}

/// Returns the index of the close once it is committed, or `None` if the majority is lost. A failed proposal may be
/// missing from the log, so commands wait until the close is in it.
async fn commit_close(node: &Node, batch_id: BatchId) -> Option<LogIndex> {
    let gate = node.proposals.gate.lock().await;
    let announcement = Entry::CloseFunding { batch_id: BatchId(batch_id.0 | ANNOUNCEMENT_BIT) };
    while propose_entry(node, &announcement).await.is_err() {
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    let commit = loop {
        match node.consensus.append_payload(encode(&Entry::CloseFunding { batch_id }).into()).await
        {
            Ok(commit) => break commit,
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    };
    drop(gate);
    // After an error the entry stays in the log until the term ends, and commits once a majority answers.
    commit.await.ok()
}

/// Closes the batch, if any, that the log announces after its last command and close.
pub(super) async fn finish_announced_close(node: &Arc<Node>) -> Result<(), ReplicaError> {
    let mut end_index = LogIndex::MAX;
    while let Some((index, payload)) = node.consensus.read_last_payload(end_index).await? {
        match (payload.len() <= MAX_CONTROL_ENTRY_BYTES).then(|| decode(&payload)) {
            Some(Ok(Entry::CloseFunding { batch_id })) if batch_id.0 & ANNOUNCEMENT_BIT != 0 => {
                commit_close(node, BatchId(batch_id.0 & !ANNOUNCEMENT_BIT)).await;
                break;
            }
            None | Some(Ok(Entry::Commands(_) | Entry::CloseFunding { .. })) => break,
            Some(_) => end_index = index,
        }
    }
    Ok(())
}
