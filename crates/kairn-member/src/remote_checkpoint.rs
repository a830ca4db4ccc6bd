//! The copy of the checkpoint that replicas keep, from which a node with an empty disk starts.
//!
//! The node signs it, because it has verified all of it, and it holds things that no certificate covers,
//! such as the ids of waiting trades. The certificate of its batch ties it to the present history.

use std::{cmp::Reverse, sync::Arc};

use bytes::Bytes;
use kairn_api::MAX_CHECKPOINT_BYTES;
use kairn_client::Client;
use kairn_protocol::{
    BatchId, Digest, Signature, count_encoded_bytes, decode, decode_next, encode, encode_into,
};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    Checkpoint, MemberError,
    archive::get_checkpoint_file,
    books::CheckpointFormat2,
    context::Context,
    continuity::{check_epoch, get_certificate, wait_for_epochs},
    disk::Disk,
};

/// A copy is made after this many batches or this much of the stream, whichever comes first. That is
/// the most that a node with an empty disk reads, unless the books are large.
const COPY_INTERVAL_BATCHES: u64 = 30;
const COPY_INTERVAL_BYTES: u64 = 16 << 20;
/// Large books wait for this many times their size, because a copy takes the replicas' disks from the log.
const MIN_STREAM_RATIO: u64 = 16;
const SIGNATURE_BYTES: usize = size_of::<Signature>();

fn compute_digest(client: &Client, version: u32, encoded_checkpoint: &[u8]) -> Digest {
    let header = encode(&(client.network_id(), version));
    Digest::hash_parts("kairn member checkpoint", &[&header, encoded_checkpoint])
}

#[derive(Default)]
struct UploadState {
    checkpoint: Option<Checkpoint>,
    last_batch: Option<BatchId>,
    stream_bytes: u64,
}

#[derive(Default)]
pub(crate) struct CheckpointUploader {
    state: Mutex<UploadState>,
    upload_due: Notify,
}

impl CheckpointUploader {
    /// Takes a checkpoint that was just stored in `stored_bytes`, `stream_bytes` after the previous one.
    pub fn offer_checkpoint(&self, checkpoint: Checkpoint, stored_bytes: u64, stream_bytes: u64) {
        let state = &mut *self.state.lock();
        // The member's id spreads the members' copies over the interval.
        let offset = checkpoint.member.to_index() as u64;
        let get_interval = |batch_id: BatchId| (batch_id.0 + offset) / COPY_INTERVAL_BATCHES;
        let last_batch = state.last_batch.replace(checkpoint.settled_batch);
        state.stream_bytes += stream_bytes;
        if last_batch
            .is_some_and(|last| get_interval(last) < get_interval(checkpoint.settled_batch))
            || state.stream_bytes >= COPY_INTERVAL_BYTES.max(MIN_STREAM_RATIO * stored_bytes)
        {
            (state.checkpoint, state.stream_bytes) = (Some(checkpoint), 0);
            self.upload_due.notify_one();
        }
    }

    pub async fn upload_checkpoints(&self, context: &Context) -> Result<(), MemberError> {
        loop {
            self.upload_due.notified().await;
            let checkpoint = self.state.lock().checkpoint.take();
            let is_usable = |it: &Checkpoint| it.history_epoch().is_some() && context.is_acting();
            let Some(checkpoint) = checkpoint.filter(is_usable) else { continue };
            let client = context.client.clone();
            let sign = move || {
                // Encoding a large backlog only to discard it would double the peak memory.
                let length = SIGNATURE_BYTES + count_encoded_bytes(&checkpoint);
                if length > MAX_CHECKPOINT_BYTES {
                    return None;
                }
                let mut copy = Vec::with_capacity(length);
                copy.resize(SIGNATURE_BYTES, 0);
                encode_into(&checkpoint, &mut copy);
                let version = get_checkpoint_file().format.version;
                let digest = compute_digest(&client, version, &copy[SIGNATURE_BYTES..]);
                copy[..SIGNATURE_BYTES].copy_from_slice(&encode(&client.key().sign(&digest)));
                Some(Bytes::from(copy))
            };
            let Some(copy) = context.disk.environment.run_blocking(sign).await else {
                tracing::warn!(member = %context.member, "the checkpoint is too large for the replicas");
                continue;
            };
            let byte_count = copy.len();
            if context.client.store_checkpoint(copy).await == 0 {
                tracing::warn!(member = %context.member, byte_count, "no replica took the checkpoint");
            }
        }
    }
}

fn open_copy(client: &Client, mut copy: &[u8]) -> Option<Checkpoint> {
    let signature: Signature = decode_next(&mut copy).ok()?;
    let is_own = |version| {
        client.key().public_key().verify(&compute_digest(client, version, copy), &signature)
    };
    if is_own(get_checkpoint_file().format.version) {
        return decode(copy).ok();
    }
    is_own(2).then(|| decode::<CheckpointFormat2>(copy).ok().map(Checkpoint::from))?
}

/// Makes the newest valid copy, if there is one, the checkpoint of an empty data directory.
pub(crate) async fn restore_checkpoint(
    disk: &Arc<Disk>,
    client: &Client,
) -> Result<Option<Checkpoint>, MemberError> {
    let (copies, verifier) = (client.load_checkpoints().await, client.clone());
    let open =
        move || Vec::from_iter(copies.into_iter().filter_map(|it| open_copy(&verifier, &it)));
    let mut checkpoints = disk.environment.run_blocking(open).await;
    checkpoints.sort_by_key(|checkpoint| Reverse(checkpoint.settled_batch));
    for mut checkpoint in checkpoints {
        // A restore of the cluster may have abandoned the copy's history.
        let (epochs, epoch) = (wait_for_epochs(client).await?, checkpoint.history_epoch());
        let certificate = get_certificate(client, checkpoint.settled_batch).await;
        if epoch.is_none_or(|epoch| check_epoch(&epochs, epoch, checkpoint.cursor).is_err())
            || certificate.is_none_or(|it| it.result.compute_digest() != checkpoint.settled_digest)
        {
            continue;
        }
        tracing::info!(batch_id = %checkpoint.settled_batch, "starting from a replica's copy of the books");
        checkpoint.extension.outbox_end_index = 0;
        let store = move |disk: &Disk| {
            disk.write_backfill_start(None)?;
            disk.write_checkpoint(&checkpoint).map(|_| Some(checkpoint))
        };
        return disk.run(store).await;
    }
    Ok(None)
}
