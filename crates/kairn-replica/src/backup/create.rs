//! Copies a backup from one serving replica.

use std::{cell::Cell, path::Path, time::Duration};

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use kairn_api::Channel;
use kairn_consensus::{LogRecord, MAX_PAYLOAD_BYTES};
use kairn_platform::Environment;
use kairn_protocol::{BatchId, Digest, Genesis, LogIndex, decode, encode};
use kairn_storage::Chunk;
use serde::de::DeserializeOwned;
use tonic::Code;

use super::{
    BackupOffer, BackupRequest, BackupSummary,
    directory::{BackupDirectory, BackupManifest},
    verify::{CopyPlan, FileSource, describe_fork},
};
use crate::peer::proto::{Encoded, backup_client::BackupClient};

const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The replica could not begin a backup, as during an election. A later attempt may succeed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ReplicaUnavailable(String);

struct ReplicaSource {
    channel: Channel,
    snapshot_index: LogIndex,
    received_bytes: Cell<u64>,
}

impl ReplicaSource {
    /// `T` is the type of answer that the request's variant names.
    async fn call<T: DeserializeOwned>(&self, request: BackupRequest) -> anyhow::Result<T> {
        let call = self.channel.call_with_idle_timeout(IDLE_TIMEOUT, async |channel| {
            let mut client =
                BackupClient::new(channel).max_decoding_message_size(2 * MAX_PAYLOAD_BYTES);
            client.read(Encoded { postcard: encode(&request).into() }).await
        });
        let response = call.await.context("no answer")?;
        let response = response.map_err(|status| match (&request, status.code()) {
            (BackupRequest::Begin, Code::Unavailable) => {
                ReplicaUnavailable(status.message().to_owned()).into()
            }
            _ => anyhow!("{}", status.message()),
        });
        let bytes = response?.into_inner();
        self.received_bytes.update(|count| count + bytes.postcard.len() as u64);
        Ok(decode(&bytes.postcard)?)
    }

    async fn copy_log(
        &self,
        offer: &BackupOffer,
        backup: &BackupDirectory,
    ) -> anyhow::Result<Vec<Digest>> {
        let (mut unread, mut log_pages) = (offer.get_log_range(), Vec::new());
        while !unread.is_empty() {
            let (snapshot_index, range) = (self.snapshot_index, unread.clone());
            let records: Vec<LogRecord> =
                self.call(BackupRequest::ReadLog { snapshot_index, range }).await?;
            ensure!(!records.is_empty(), "log entry {} was purged during the copy", unread.start);
            unread.start += records.len() as u64;
            log_pages.push(backup.write_log_page(&records)?);
        }
        Ok(log_pages)
    }
}

impl FileSource for ReplicaSource {
    async fn read_snapshot_file(&self, digest: Digest, offset: u64) -> anyhow::Result<Bytes> {
        let snapshot_index = self.snapshot_index;
        self.call(BackupRequest::ReadSnapshotFile { snapshot_index, digest, offset }).await
    }

    async fn read_chunk(&self, batch_id: BatchId, offset: u64) -> anyhow::Result<Bytes> {
        self.call(BackupRequest::ReadChunk { batch_id, offset }).await
    }
}

/// Creates or updates the backup in `directory`, from the replica at `channel`, which must be
/// connected with an auditor's key. It also returns the number of bytes that it received.
///
/// After an error, `directory` still holds the previous backup, and the files copied so far.
pub async fn create_backup(
    environment: &Environment,
    genesis: &Genesis,
    channel: Channel,
    directory: &Path,
    mut on_progress: impl FnMut(BatchId, BatchId),
) -> anyhow::Result<(BackupSummary, u64)> {
    let backup = BackupDirectory::create(environment, directory, genesis.compute_network_id())?;
    let (previous, last_protected_batch) = match backup.read_manifest() {
        Ok(Some(manifest)) => {
            let last_chunk = backup.find_last_chunk(&manifest);
            (Some(manifest), last_chunk)
        }
        Ok(None) => (None, BatchId(0)),
        // Only the chunks still show which history the directory holds.
        Err(error) if error.is_corrupt() => (None, BatchId(u64::MAX)),
        Err(error) => return Err(error.into()),
    };
    let mut source = ReplicaSource { channel, snapshot_index: 0, received_bytes: Cell::new(0) };
    let start_time_ms = environment.get_time_ms();
    let offer: BackupOffer = source.call(BackupRequest::Begin).await?;
    source.snapshot_index = offer.snapshot.as_ref().map_or(0, |snapshot| snapshot.index);
    if let Some(previous) = &previous {
        let (old, new) = (previous.offer.get_log_range(), offer.get_log_range());
        ensure!(new.start >= old.start && new.end >= old.end, describe_fork(&previous.summary));
    }
    // The log goes first, because the replica purges it soonest.
    let log_pages = source.copy_log(&offer, &backup).await?;
    let previous_epoch = previous.as_ref().and_then(|manifest| backup.read_last_epoch(manifest));
    let previous = previous.as_ref().map(|manifest| &manifest.summary);
    let plan = CopyPlan {
        genesis,
        backup: &backup,
        offer: &offer,
        log_pages: &log_pages,
        start_time_ms,
        previous,
        previous_epoch,
        last_protected_batch,
    };
    let copy = plan.copy_and_verify(&source, directory, &mut on_progress).await?;
    backup.write_manifest(&BackupManifest { offer, log_pages, summary: copy.summary.clone() })?;
    // Only an interrupted run leaves later chunks, and a restore may have abandoned their history.
    let last_chunk = copy.last_chunk.max(last_protected_batch);
    Chunk::remove_after(environment, &directory.join("history"), last_chunk)?;
    copy.store.remove_unused_files()?;
    Ok((copy.summary, source.received_bytes.get()))
}

/// Supplies nothing, so that any absent or damaged file is an error.
struct NoSource;

impl FileSource for NoSource {
    async fn read_snapshot_file(&self, digest: Digest, _offset: u64) -> anyhow::Result<Bytes> {
        bail!("snapshot file {digest} is absent or damaged")
    }

    async fn read_chunk(&self, _batch_id: BatchId, _offset: u64) -> anyhow::Result<Bytes> {
        bail!("the chunk is absent or damaged")
    }
}

/// Repeats the checks of [`create_backup`] on `directory`, without a cluster.
pub async fn verify_backup(
    environment: &Environment,
    genesis: &Genesis,
    directory: &Path,
    mut on_progress: impl FnMut(BatchId, BatchId),
) -> anyhow::Result<BackupSummary> {
    let backup = BackupDirectory::open(environment, directory, genesis.compute_network_id())?;
    let manifest = backup.require_manifest()?;
    let plan = CopyPlan::from_manifest(genesis, &backup, &manifest);
    Ok(plan.copy_and_verify(&NoSource, directory, &mut on_progress).await?.summary)
}
