//! Stores a member's checkpoint at the replicas, and loads it from them.

use std::time::Duration;

use bytes::Bytes;
use futures::{future::join_all, stream};
use kairn_api::{
    MAX_CHECKPOINT_BYTES,
    proto::{CheckpointPiece, LoadCheckpointRequest, checkpoints_client::CheckpointsClient},
};

use crate::Client;

/// The number of replicas that get each checkpoint.
const COPY_COUNT: usize = 2;
const PIECE_BYTES: usize = 256 << 10;
const STORE_TIMEOUT: Duration = Duration::from_secs(30);
/// Each this many bytes extend [`STORE_TIMEOUT`] by a second.
const MIN_BYTES_PER_SECOND: usize = 4 << 20;
const LOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// Replaces the member's checkpoint at some replicas, and returns how many took it.
    pub async fn store_checkpoint(&self, checkpoint: Bytes) -> usize {
        let (servers, length) = (&self.shared.servers, checkpoint.len());
        let pieces = (0..length).step_by(PIECE_BYTES).map(|start| {
            let end = length.min(start + PIECE_BYTES);
            CheckpointPiece { bytes: checkpoint.slice(start..end), is_last: end == length }
        });
        let (pieces, mut stored_count) = (pieces.collect::<Vec<_>>(), 0);
        let timeout = STORE_TIMEOUT + Duration::from_secs((length / MIN_BYTES_PER_SECOND) as u64);
        for replica in servers.rank_replicas() {
            if stored_count == COPY_COUNT || length > MAX_CHECKPOINT_BYTES {
                break;
            }
            let mut client = CheckpointsClient::new(servers.create_channel(&replica));
            let call = tokio::time::timeout(timeout, client.store(stream::iter(pieces.clone())));
            stored_count += usize::from(matches!(call.await, Ok(Ok(_))));
        }
        stored_count
    }

    /// Returns what each replica that answers has as the member's checkpoint. Nothing is verified.
    pub async fn load_checkpoints(&self) -> Vec<Vec<u8>> {
        let servers = &self.shared.servers;
        let load = |channel| async {
            let response = CheckpointsClient::new(channel).load(LoadCheckpointRequest {}).await;
            let (mut pieces, mut checkpoint) = (response.ok()?.into_inner(), Vec::new());
            while checkpoint.len() < MAX_CHECKPOINT_BYTES {
                let piece = pieces.message().await.ok()?.filter(|it| !it.bytes.is_empty())?;
                checkpoint.extend_from_slice(&piece.bytes);
                if piece.is_last {
                    return Some(checkpoint);
                }
            }
            None
        };
        let loads = servers.rank_replicas().into_iter().map(|replica| async move {
            servers.create_channel(&replica).call_with_idle_timeout(LOAD_IDLE_TIMEOUT, load).await?
        });
        join_all(loads).await.into_iter().flatten().collect()
    }
}
