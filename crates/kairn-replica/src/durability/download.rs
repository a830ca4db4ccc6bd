//! Downloads one history chunk from a peer, and classifies the failures.

use bytes::Bytes;
use kairn_protocol::{BatchId, ReplicaId};
use kairn_storage::{ChunkImport, StorageError, VerifiedImport};
use tonic::Status;

use crate::{node::Node, peer::PeerRequest};

/// The most chunks in one answer. Each takes a file descriptor until the group is published.
pub(super) const MAX_GROUP_CHUNKS: usize = 128;

fn is_corrupt(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(StorageError::is_corrupt)
}

pub(super) fn is_invalid(error: &anyhow::Error) -> bool {
    is_corrupt(error) || error.is::<WrongChunk>()
}

/// This failure has no status code of its own.
pub(super) fn is_missing_on_peer(error: &anyhow::Error) -> bool {
    let suffix = StorageError::Missing(String::new()).to_string();
    error.downcast_ref().is_some_and(|status: &Status| status.message().ends_with(&suffix))
}

pub(super) async fn download_peer_chunk(
    node: &Node,
    peer: ReplicaId,
    batch_id: BatchId,
) -> anyhow::Result<VerifiedImport> {
    let read_chunk = |offset| async move {
        Ok(node.peers.call(peer, &PeerRequest::ReadChunk { batch_id, offset }).await?)
    };
    let import = download_chunk(node.history.begin_import(batch_id)?, read_chunk).await;
    if import.as_ref().is_err_and(is_corrupt) {
        // The peer's own scrub finds the damage too, but later.
        let _ = node.peers.call::<()>(peer, &PeerRequest::ReportCorruptChunk(batch_id)).await;
    }
    import
}

/// Copies one chunk. `read_chunk` takes an offset, and returns no bytes at the end.
pub(crate) async fn download_chunk<F: Future<Output = anyhow::Result<Bytes>>>(
    mut import: ChunkImport,
    read_chunk: impl Fn(u64) -> F,
) -> anyhow::Result<VerifiedImport> {
    let mut offset = 0;
    loop {
        let bytes = read_chunk(offset).await?;
        if bytes.is_empty() {
            return Ok(import.verify()?);
        }
        import.write(&bytes)?;
        offset += bytes.len() as u64;
    }
}

#[derive(Debug, thiserror::Error)]
pub(super) enum WrongChunk {
    #[error("the certificate of batch {0} is not the one that the next batch continues")]
    OutsideChain(BatchId),
    #[error("batch {0} follows a restore, and cannot be checked without the next batch")]
    Unlinked(BatchId),
    #[error(
        "replica {replica} has other events for batch {batch_id}; \
         audit both history directories, and remove the chunk that fails"
    )]
    Disputed { batch_id: BatchId, replica: ReplicaId },
}
