//! Copies the history chunks that this replica lacks from the peers that have them, newest first.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::{Context, ensure};
use bytes::Bytes;
use kairn_protocol::{BatchId, ReplicaId};
use kairn_storage::{HistoryHandle, Tier, VerifiedImport};

use super::{
    batch_set::get_missing_batches,
    download::{MAX_GROUP_CHUNKS, download_peer_chunk, is_invalid, is_missing_on_peer},
    peers::list_sources,
    state::{Source, record_outcome},
    validation::{validate_copies, verify_stored_chunks},
};
use crate::{
    ReplicaError,
    node::Node,
    peer::{FILE_READ_BYTES, PeerRequest},
};

const ROUND_INTERVAL: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(8);

/// Runs on a worker: it writes whole chunks.
pub(crate) async fn backfill_history(node: Arc<Node>) -> Result<(), ReplicaError> {
    let mut delay = ROUND_INTERVAL;
    loop {
        tokio::time::sleep(delay).await;
        let mut error = verify_stored_chunks(&node, Tier::Local).err().map(anyhow::Error::from);
        let has_polled = node.durability.has_polled_peers.load(Ordering::Acquire);
        for source in list_sources(&node).into_iter().filter(|it| has_polled && it.is_caught_up) {
            error = copy_missing_chunks(&node, source).await.err().or(error);
        }
        let error = error.filter(|_| node.history.get_inventory().count_missing_batches() > 0);
        delay = if error.is_some() { MAX_BACKOFF.min(delay * 2) } else { ROUND_INTERVAL };
        let message = error.map(|error| format!("{error:#}"));
        record_outcome(&node.durability.backfill_error, "copying history", message);
    }
}

/// Tries each missing chunk of `source` once. An invalid chunk does not keep the others from being
/// copied; any other failure ends the attempt.
async fn copy_missing_chunks(node: &Node, mut source: Source) -> anyhow::Result<()> {
    let (peer, mut outcome) = (source.replica, Ok(()));
    // After a group with an invalid chunk, its batches from this one on are copied singly.
    let mut first_single_batch = u64::MAX;
    loop {
        let mut missing = get_missing_batches(&node.history.get_inventory());
        node.history.collect_unverified_batches().into_iter().for_each(|it| missing.remove(it));
        let Some(Range { start, end }) = missing.intersection(&source.batches).last() else {
            return outcome;
        };
        check_free_space(node)?;
        let (batch_id, mut group) = (BatchId(end - 1), Vec::new());
        if batch_id.0 < first_single_batch {
            let request = PeerRequest::ReadSmallChunks(start..end);
            group =
                node.peers.call(peer, &request).await.with_context(|| format!("replica {peer}"))?;
        }
        let batches = end - (group.len() as u64).clamp(1, end - start)..end;
        let result = import_group(node, peer, batches.clone(), &group).await;
        let chunk_count = batches.end - batches.start;
        match result.with_context(|| format!("batch {batch_id} from replica {peer}")) {
            Ok(()) => {
                _ = node.durability.copied_chunk_count.fetch_add(chunk_count, Ordering::Relaxed)
            }
            Err(error) if is_invalid(&error) && !group.is_empty() => {
                first_single_batch = batches.start;
                continue;
            }
            Err(error) if is_invalid(&error) => outcome = Err(error),
            Err(error) if is_missing_on_peer(&error) => {
                node.durability.peers.record_missing_chunk(peer, batch_id)
            }
            Err(error) => return Err(error),
        }
        source.batches.remove(batches);
    }
}

/// Old history must not take the space that new trades need. The archive may be draining the disk.
fn check_free_space(node: &Node) -> anyhow::Result<()> {
    let space = node.environment.file_system.get_disk_space(&node.config.data_directory)?;
    ensure!(
        space.available_bytes / 2 >= node.config.tuning.min_free_disk_bytes,
        "data_directory has {} free bytes, less than twice min_free_disk_bytes",
        space.available_bytes
    );
    Ok(())
}

/// Returns the files of the last of `batches`, newest first, as far as they are readable and fit
/// one answer whole. It blocks.
pub(crate) fn read_small_chunks(history: &HistoryHandle, batches: Range<u64>) -> Vec<Bytes> {
    let mut free_bytes = FILE_READ_BYTES as u64;
    let read_file = |batch_id| {
        free_bytes = free_bytes.checked_sub(history.open_chunk(batch_id).ok()?.get_length())?;
        history.read_chunk_bytes(batch_id, 0, FILE_READ_BYTES).ok().map(Bytes::from)
    };
    batches.rev().take(MAX_GROUP_CHUNKS).map(BatchId).map_while(read_file).collect()
}

/// Imports the peer's result of [`read_small_chunks`], or without `files` the one chunk of `batches`.
async fn import_group(
    node: &Node,
    peer: ReplicaId,
    batches: Range<u64>,
    files: &[Bytes],
) -> anyhow::Result<()> {
    let mut imports = Vec::new();
    if files.is_empty() {
        imports.push(download_peer_chunk(node, peer, BatchId(batches.start)).await?);
    }
    for (batch, bytes) in batches.rev().zip(files) {
        let mut import = node.history.begin_import(BatchId(batch))?;
        import.write(bytes)?;
        imports.push(import.verify()?);
    }
    validate_copies(node, peer, imports.iter().map(VerifiedImport::get_chunk).collect()).await?;
    Ok(node.history.finish_imports(imports)?)
}
