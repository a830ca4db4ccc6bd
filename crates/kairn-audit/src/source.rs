//! Feeds an [`Auditor`] from a running cluster or from stored history. Neither source is trusted.
//! After the last source, the caller must call [`Auditor::finish`].

use std::{
    path::{Path, PathBuf},
    sync::mpsc::sync_channel,
    time::Duration,
};

use kairn_client::{Client, ClientError};
use kairn_platform::Environment;
use kairn_protocol::{BatchId, StreamId};
use kairn_storage::{Chunk, StorageError};
use tokio_util::task::AbortOnDropHandle;

use crate::{Auditor, Violation, workers::Workers};

/// A follower may apply a `Settle` later than the replica that reported it.
const LAG_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const LAG_RETRY_COUNT: usize = 100;

type Pages = Vec<(StreamId, Vec<u8>)>;

/// Why an audit did not pass. Only [`Self::Violation`] is a finding about the history.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error(transparent)]
    Violation(#[from] Violation),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("cannot read the history in {}", directory.display())]
    Storage { directory: PathBuf, source: StorageError },
    #[error("the history of batch {0} is missing: an audit needs every batch from the first")]
    MissingBatch(BatchId),
    #[error("batch {batch_id} has rules version {version}, which needs a newer kairn to audit")]
    UnknownRules { batch_id: BatchId, version: u32 },
    #[error("cannot keep the trade ids in {}; set TMPDIR to a directory with room", std::env::temp_dir().display())]
    TemporaryFile(#[from] std::io::Error),
}

/// Audits every batch that has settled when the call starts. `client` holds an auditor's key.
///
/// `on_progress` gets the auditor and the last batch to audit. The audit computes on the calling
/// task, while another task downloads the next chunk.
pub async fn audit_cluster(
    auditor: &mut Auditor,
    client: &Client,
    mut on_progress: impl FnMut(&Auditor, BatchId),
) -> Result<(), AuditError> {
    let last_batch = client.get_identity().await?.settled_batch;
    let start_download = |batch_id: BatchId| {
        (batch_id <= last_batch)
            .then(|| AbortOnDropHandle::new(tokio::spawn(download_chunk(client.clone(), batch_id))))
    };
    let mut next_download = start_download(auditor.get_next_batch());
    while let Some(download) = next_download {
        let pages = download.await.map_err(|_| ClientError::Closed)??;
        next_download = start_download(auditor.get_next_batch().next());
        auditor.audit_chunk(&pages)?;
        on_progress(auditor, last_batch);
    }
    Ok(())
}

async fn download_chunk(client: Client, batch_id: BatchId) -> Result<Pages, AuditError> {
    for _ in 0..LAG_RETRY_COUNT {
        if let Some(streams) = client.read_history(batch_id).await? {
            return Ok(streams.into_iter().collect());
        }
        tokio::time::sleep(LAG_RETRY_INTERVAL).await;
    }
    Err(AuditError::MissingBatch(batch_id))
}

/// Audits every batch stored in `directories`, which are history or archive directories that
/// together have no gap. It changes no file. `on_progress` is as in [`audit_cluster`].
pub fn audit_directories(
    auditor: &mut Auditor,
    environment: &Environment,
    directories: &[PathBuf],
    mut on_progress: impl FnMut(&Auditor, BatchId),
) -> Result<(), AuditError> {
    let mut last_batch = BatchId::FIRST;
    for directory in directories {
        let batches = Chunk::list(environment, directory)
            .map_err(|source| AuditError::Storage { directory: directory.clone(), source })?;
        last_batch = batches.into_iter().fold(last_batch, BatchId::max);
    }
    let (first_batch, workers) = (auditor.get_next_batch(), auditor.workers.clone());
    let read_batch = |batch_id| {
        // A running replica moves chunks to its archive, which may happen between two of these reads.
        for directory in directories.iter().rev().cycle().take(2 * directories.len()) {
            match read_chunk(environment, directory, batch_id, &workers) {
                Ok(pages) => return Ok(pages),
                Err(error) if error.is_missing() => {}
                Err(source) => {
                    return Err(AuditError::Storage { directory: directory.clone(), source });
                }
            }
        }
        Err(AuditError::MissingBatch(batch_id))
    };
    std::thread::scope(|scope| {
        // The reader is one chunk ahead.
        let (sender, chunks) = sync_channel(0);
        let batches = (first_batch.0..=last_batch.0).map(BatchId);
        scope.spawn(move || batches.map(read_batch).try_for_each(|pages| sender.send(pages).ok()));
        for pages in chunks {
            auditor.audit_chunk(&pages?)?;
            on_progress(auditor, last_batch);
        }
        Ok(())
    })
}

fn read_chunk(
    environment: &Environment,
    directory: &Path,
    batch_id: BatchId,
    workers: &Workers,
) -> Result<Pages, StorageError> {
    let chunk = Chunk::open(environment, directory, batch_id)?;
    let read_stream = |stream| Ok((stream, chunk.read(stream, 0, usize::MAX)?.frames));
    workers.try_map_items(chunk.list_streams(), read_stream)
}
