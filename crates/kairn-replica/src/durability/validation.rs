//! Decides whether a chunk with valid checksums is this network's history.
//!
//! Its certificate must be the one to which the next batch's refers. A certificate does not cover
//! every event, so a copied chunk must also equal a second peer's, unless no other peer that answers
//! has that batch.

use anyhow::{anyhow, ensure};
use kairn_protocol::{
    BatchId, Digest, Event, HistoryEpoch, HistoryEpochId, ReplicaId, StreamId, decode_events,
    is_in_history,
};
use kairn_storage::{Candidate, Chunk, HistoryHandle, StorageError, Tier, Verdict};

use super::{
    download::{MAX_GROUP_CHUNKS, WrongChunk, download_peer_chunk, is_invalid, is_missing_on_peer},
    find_lost_batches,
    state::Source,
};
use crate::{node::Node, peer::PeerRequest};

/// Returns the settlement digest of `batch_id`, unless this replica lacks the next chunk.
fn find_settlement_digest(node: &Node, batch_id: BatchId) -> Option<Digest> {
    if node.history.get_sealed_batch() == batch_id {
        let settlement = node.settlement.lock();
        if settlement.chain().batch_id == batch_id {
            return Some(settlement.chain().digest);
        }
    }
    let certificate = node.history.open_chunk(batch_id.next()).ok()?.read_certificate().ok()?;
    Some(certificate.result.previous_digest)
}

/// Returns the settlement digest of the batch before `chunk`.
fn check_certificate(
    node: &Node,
    chunk: &Chunk,
    expected_digest: Option<Digest>,
) -> anyhow::Result<Digest> {
    let result = chunk.read_certificate()?.result;
    ensure!(
        (result.network_id, result.batch_id) == (node.network_id, chunk.get_batch_id())
            && expected_digest.is_none_or(|digest| digest == result.compute_digest()),
        WrongChunk::OutsideChain(chunk.get_batch_id())
    );
    Ok(result.previous_digest)
}

/// Returns whether no peer has the chunk of `batch_id`, which this replica lacks too. Without a
/// majority, it cannot tell.
fn is_lost(node: &Node, batch_id: BatchId) -> bool {
    let is_caught_up = *node.health.is_serving.borrow();
    is_caught_up && find_lost_batches(node).contains(&batch_id.0)
}

/// Verifies the files in `tier` that have no record, once the replica has caught up. Until then its
/// own chain may be one that a restore has abandoned.
pub(super) fn verify_stored_chunks(node: &Node, tier: Tier) -> Result<(), StorageError> {
    if !*node.health.is_serving.borrow() {
        return Ok(());
    }
    node.history.verify_candidates(tier, |candidate| check_candidate(node, candidate))
}

/// Returns whether `candidate`, which was found on this replica's disks, is this network's history.
fn check_candidate(node: &Node, candidate: Candidate) -> Verdict {
    let (Candidate { chunk, has_changed }, batch_id) = (&candidate, candidate.chunk.get_batch_id());
    let check = || {
        let digest = find_settlement_digest(node, batch_id);
        check_certificate(node, chunk, digest)?;
        // After an installation, the history is reset before the epochs are replaced.
        if node.progress.admission.borrow().pipeline.last_settled < batch_id
            || digest.is_none() && !is_lost(node, batch_id.next())
        {
            return Ok(false);
        }
        // A certificate does not cover every event, so a doubtful file is used only as the last copy.
        let is_doubtful = *has_changed || !is_in_current_epochs(node, chunk)?;
        anyhow::Ok(!is_doubtful || digest.is_some() && is_lost(node, batch_id))
    };
    match check() {
        Ok(true) => Verdict::Valid,
        Err(error) if is_invalid(&error) => Verdict::Invalid,
        Ok(false) | Err(_) => Verdict::Undecided,
    }
}

fn list_epochs(node: &Node) -> Vec<HistoryEpoch> {
    node.admission.lock().history_epochs().to_vec()
}

/// Returns false if `chunk` may end after a restore abandoned its history epoch.
///
/// The chain does not show that: a batch whose `CloseFunding` survives a restore settles with the
/// same certificate, but with other events before its `Settle`.
fn is_in_current_epochs(node: &Node, chunk: &Chunk) -> anyhow::Result<bool> {
    let (epochs, context) = (list_epochs(node), chunk.read_certificate()?.result.context);
    let (after_index, through_index) = (chunk.get_after_index(), chunk.get_through_index());
    let is_within_one_epoch = epochs
        .iter()
        .skip(1)
        .all(|it| !(after_index + 1..=through_index).contains(&it.first_index));
    Ok(match context {
        None if is_within_one_epoch => true,
        Some(context) if is_in_history(&epochs, context.epoch, through_index) => true,
        _ => is_in_history(&epochs, read_last_epoch(chunk)?, through_index),
    })
}

/// Checks a copy whose next chunk this replica lacks, so that the chain does not reach it.
fn check_unlinked_copy(node: &Node, chunk: &Chunk) -> anyhow::Result<()> {
    let batch_id = chunk.get_batch_id();
    let precedes_every_restore =
        is_in_history(&list_epochs(node), HistoryEpochId::default(), chunk.get_through_index());
    ensure!(
        precedes_every_restore
            || is_lost(node, batch_id.next()) && is_in_current_epochs(node, chunk)?,
        WrongChunk::Unlinked(batch_id)
    );
    Ok(())
}

/// Returns the last history epoch that `chunk` names. A certificate before rules 4 names none.
fn read_last_epoch(chunk: &Chunk) -> anyhow::Result<HistoryEpochId> {
    let mut epoch_id = chunk.read_certificate()?.result.context.unwrap_or_default().epoch;
    for event in decode_events(&chunk.read(StreamId::NETWORK, 0, usize::MAX)?.frames) {
        if let (_, Event::EpochBegan(epoch)) = event? {
            epoch_id = epoch.id;
        }
    }
    Ok(epoch_id)
}

/// Checks `chunks` from `source`, which are consecutive and newest first.
pub(super) async fn validate_copies(
    node: &Node,
    source: ReplicaId,
    mut chunks: Vec<&Chunk>,
) -> anyhow::Result<()> {
    let mut digest = find_settlement_digest(node, chunks[0].get_batch_id());
    if digest.is_none() {
        check_unlinked_copy(node, chunks[0])?;
    }
    for chunk in &chunks {
        digest = Some(check_certificate(node, chunk, digest)?);
    }
    let mut objections = Vec::new();
    for peer in super::peers::list_sources(node).iter().filter(|peer| peer.replica != source) {
        let shared: Vec<_>;
        (shared, chunks) =
            chunks.iter().partition(|it| peer.batches.contains(&it.get_batch_id().0));
        let mut digests = fetch_file_digests(node, peer, &shared).await.into_iter();
        let mut has_failed = false;
        for chunk in shared {
            if digests.next().flatten() == Some(chunk.hash_file()?) {
                continue;
            }
            let (batch_id, replica) = (chunk.get_batch_id(), peer.replica);
            if has_failed {
                objections.push((batch_id, anyhow!("replica {replica} does not answer")));
                chunks.push(chunk);
                continue;
            }
            match has_equal_events(node, replica, chunk).await {
                Ok(true) => continue,
                Ok(false) => {
                    objections.push((batch_id, WrongChunk::Disputed { batch_id, replica }.into()))
                }
                Err(error) if is_invalid(&error) || is_missing_on_peer(&error) => {}
                // Another peer may confirm the chunk.
                Err(error) => {
                    let error = error.context(format!("comparing with replica {replica}"));
                    objections.push((batch_id, error));
                    has_failed = true;
                }
            }
            chunks.push(chunk);
        }
    }
    objections.retain(|(batch_id, _)| chunks.iter().any(|it| it.get_batch_id() == *batch_id));
    objections.pop().map_or(Ok(()), |(_, error)| Err(error))
}

/// Replicas of one release write equal files, so these digests usually save a second download.
async fn fetch_file_digests(node: &Node, peer: &Source, chunks: &[&Chunk]) -> Vec<Option<Digest>> {
    if chunks.is_empty() {
        return Vec::new();
    }
    let request = PeerRequest::HashChunks(chunks.iter().map(|it| it.get_batch_id()).collect());
    node.peers.call(peer.replica, &request).await.unwrap_or_default()
}

/// Returns the digest of each chunk's file, if it is readable. It blocks.
pub(crate) fn hash_chunks(history: &HistoryHandle, batch_ids: &[BatchId]) -> Vec<Option<Digest>> {
    let hash_chunk = |batch_id: &BatchId| history.open_chunk(*batch_id).ok()?.hash_file().ok();
    batch_ids.iter().take(MAX_GROUP_CHUNKS).map(hash_chunk).collect()
}

/// Fails if the peer's copy is itself invalid.
async fn has_equal_events(node: &Node, peer: ReplicaId, chunk: &Chunk) -> anyhow::Result<bool> {
    let copy = download_peer_chunk(node, peer, chunk.get_batch_id()).await?;
    check_certificate(node, copy.get_chunk(), find_settlement_digest(node, chunk.get_batch_id()))?;
    Ok(copy.get_chunk().hash_events()? == chunk.hash_events()?)
}
