//! Care of the data directory: ownership, free space, and backfill, scrubbing and archiving of history.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use kairn_platform::Environment;
use kairn_protocol::{BatchId, NetworkId, ReplicaId};
use kairn_storage::{Format, HistoryHandle, read_value, write_value};
use tokio::time::Instant;

use crate::{
    ReplicaConfig, ReplicaError, leader,
    node::Node,
    peer::{PeerHealth, PeerRequest},
};

const OWNER_FORMAT: Format = Format { magic: *b"KAIRNOWN", version: 1 };
const HEALTH_INTERVAL: Duration = Duration::from_millis(500);
const HISTORY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_BACKFILL_BACKOFF: Duration = Duration::from_secs(8);
/// One chunk is scrubbed after this many rounds of `HISTORY_INTERVAL`.
const SCRUB_PERIOD_ROUNDS: u64 = 1200;

/// Records which replica of which network owns the data directory, and refuses another's.
pub(crate) fn check_directory_owner(
    environment: &Environment,
    config: &ReplicaConfig,
    network_id: NetworkId,
) -> Result<(), ReplicaError> {
    let path = config.data_directory.join("owner");
    match read_value::<(NetworkId, u64)>(environment, &path, OWNER_FORMAT) {
        Ok(Some(owner)) if owner == (network_id, config.id) => Ok(()),
        Ok(Some((network_id, id))) => Err(ReplicaError::Config(format!(
            "{} belongs to replica {id} of network {network_id}",
            config.data_directory.display()
        ))),
        Err(error) if !error.is_corrupt() => Err(error.into()),
        _ => Ok(write_value(environment, &path, OWNER_FORMAT, &(network_id, config.id))?),
    }
}

/// Polls the peers. Refuses new trades while this disk is nearly full, or while no majority has free space.
pub(crate) async fn monitor_health(node: Arc<Node>) -> Result<(), ReplicaError> {
    loop {
        let space = node
            .run_blocking(|node| {
                node.environment.file_system.get_disk_space(&node.config.data_directory)
            })
            .await?;
        node.metrics.set_free_disk_bytes(space.available_bytes);
        let is_disk_low = space.available_bytes < node.config.tuning.min_free_disk_bytes;
        if node.is_disk_low.swap(is_disk_low, Ordering::Relaxed) != is_disk_low {
            tracing::warn!(
                space.available_bytes,
                is_disk_low,
                "free disk space crossed min_free_disk_bytes"
            );
        }
        let peer_ids = node.peers.list_peers();
        let polls = peer_ids.iter().map(|id| {
            tokio::time::timeout(
                HEALTH_INTERVAL,
                node.peers.call::<PeerHealth>(*id, &PeerRequest::Health),
            )
        });
        let reports: Vec<PeerHealth> =
            join_all(polls).await.into_iter().flatten().flatten().collect();
        let low_disk_count = reports.iter().filter(|report| report.is_disk_low).count();
        node.intake.set_disk_full(is_disk_low || 2 * low_disk_count > peer_ids.len());
        node.peers.record_health(reports);
        node.consensus.set_lagging_replicas(leader::list_lagging_replicas(&node));
        tokio::time::sleep(HEALTH_INTERVAL).await;
    }
}

/// The retry time and the back-off of each missing chunk that no peer has supplied.
#[derive(Default)]
struct BackfillBackoffs(BTreeMap<BatchId, (Instant, Duration)>);

impl BackfillBackoffs {
    fn is_due(&self, batch_id: BatchId) -> bool {
        self.0.get(&batch_id).is_none_or(|(retry_time, _)| *retry_time <= Instant::now())
    }

    fn record_failure(&mut self, batch_id: BatchId) {
        let backoff = self.0.get(&batch_id).map_or(HISTORY_INTERVAL, |(_, last)| *last * 2);
        let backoff = backoff.min(MAX_BACKFILL_BACKOFF);
        self.0.insert(batch_id, (Instant::now() + backoff, backoff));
    }
}

/// Runs on a worker: it reads and writes whole chunks.
pub(crate) async fn maintain_history(node: Arc<Node>) -> Result<(), ReplicaError> {
    let mut backoffs = BackfillBackoffs::default();
    for round in 1.. {
        tokio::time::sleep(HISTORY_INTERVAL).await;
        backfill_chunks(&node, &mut backoffs).await;
        let sealed_batch = node.history.get_sealed_batch();
        if round % SCRUB_PERIOD_ROUNDS == 0 && sealed_batch >= BatchId::FIRST {
            let batch_id = BatchId(1 + node.environment.generate_u64() % sealed_batch.0);
            if let Err(error) = node.history.verify_chunk(batch_id) {
                tracing::warn!(%batch_id, %error, "a history chunk is damaged, and will be fetched again");
            }
        }
        // Only what a snapshot covers is final here: a restart rewrites the chunks after it.
        let archivable = sealed_batch.0.saturating_sub(node.config.tuning.local_history_batches);
        if let Err(error) = node
            .history
            .archive_chunks(BatchId(archivable).min(node.snapshots.get_published_batch()))
        {
            tracing::warn!(%error, "cannot archive history; it stays in the data directory");
        }
    }
    Ok(())
}

async fn backfill_chunks(node: &Node, backoffs: &mut BackfillBackoffs) {
    for batch_id in node.history.list_missing_chunks(usize::MAX) {
        // An import can return earlier chunks to the archive.
        if node.history.has_chunk(batch_id) || !backoffs.is_due(batch_id) {
            continue;
        }
        let peer_ids: Vec<_> =
            node.peers.list_health().iter().map(|health| health.status.replica).collect();
        if peer_ids.is_empty() {
            break;
        }
        if !backfill_chunk(node, batch_id, peer_ids).await {
            backoffs.record_failure(batch_id);
        }
    }
    backoffs.0.retain(|batch_id, _| !node.history.has_chunk(*batch_id));
}

/// Returns whether one of `peer_ids` has supplied the chunk.
async fn backfill_chunk(node: &Node, batch_id: BatchId, mut peer_ids: Vec<ReplicaId>) -> bool {
    let leader = node.consensus.watch_status().borrow().leader;
    // The leader's network is the scarcest.
    peer_ids.sort_by_key(|id| Some(*id) == leader);
    for peer in &peer_ids {
        let read_chunk = |offset| async move {
            Ok(node.peers.call(*peer, &PeerRequest::ReadChunk { batch_id, offset }).await?)
        };
        match copy_chunk(&node.history, batch_id, read_chunk).await {
            Ok(()) => return true,
            Err(error) => tracing::debug!(%batch_id, %peer, %error, "cannot copy a history chunk"),
        }
    }
    false
}

/// Imports the chunk of `batch_id`. `read_chunk` takes an offset, and returns no bytes at the end.
pub(crate) async fn copy_chunk<F: Future<Output = anyhow::Result<Bytes>>>(
    history: &HistoryHandle,
    batch_id: BatchId,
    read_chunk: impl Fn(u64) -> F,
) -> anyhow::Result<()> {
    let mut import = history.begin_import(batch_id)?;
    let mut offset = 0;
    loop {
        let bytes = read_chunk(offset).await?;
        if bytes.is_empty() {
            return Ok(import.finish()?);
        }
        import.write(&bytes)?;
        offset += bytes.len() as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn backoff_of_one_chunk_doubles_up_to_its_limit_and_delays_no_other() {
        let (mut backoffs, start) = (BackfillBackoffs::default(), Instant::now());
        let mut attempt_times_ms = Vec::new();
        while start.elapsed() < Duration::from_secs(30) {
            if backoffs.is_due(BatchId(1)) {
                attempt_times_ms.push(start.elapsed().as_millis());
                backoffs.record_failure(BatchId(1));
            }
            assert!(backoffs.is_due(BatchId(2)));
            tokio::time::sleep(HISTORY_INTERVAL).await;
        }
        assert_eq!(attempt_times_ms, [0, 250, 750, 1750, 3750, 7750, 15_750, 23_750]);
    }
}
