//! The worker that writes snapshots and has them certified.

use std::{sync::Arc, time::Duration};

use kairn_ledger::SettlementSnapshot;
use kairn_protocol::{BatchId, encode};
use kairn_storage::Snapshot;

use super::{
    Metadata, describe_snapshot,
    pages::{PageCache, SnapshotPageWriter},
    state::{AdmissionSnapshot, compute_snapshot_digest},
};
use crate::{
    ReplicaError,
    backup::is_epoch_pending,
    durability::find_lost_batches,
    node::Node,
    peer::{Subject, gather_attestations},
};

/// How long a snapshot waits for attestations even though a newer one has been requested.
const MIN_CERTIFICATION_TIME: Duration = Duration::from_secs(1);

pub(crate) async fn build_snapshots(node: Arc<Node>) -> Result<(), ReplicaError> {
    let mut page_cache = PageCache::default();
    loop {
        wait_for_request(&node).await;
        let request = {
            let mut state = node.snapshots.state.lock();
            state.is_building = true;
            state.request.take()
        };
        let (admission, settlement) = request.expect("only this worker takes requests");
        if is_epoch_pending(&node, admission.admission.history_epoch().id) {
            node.snapshots.state.lock().is_building = false;
        } else {
            build_snapshot(&node, admission, settlement, &mut page_cache).await?;
        }
    }
}

async fn wait_for_request(node: &Node) {
    while node.snapshots.state.lock().request.is_none() {
        node.snapshots.has_request.notified().await;
    }
}

/// Returns whether the chunks after the published snapshot, through `batch_id`, are all durable.
///
/// A majority's signatures of a snapshot let every replica purge its log, from which those chunks
/// could be written again. So a signature also states that the signer has them.
fn has_new_history(node: &Node, batch_id: BatchId) -> Result<bool, ReplicaError> {
    let mut batch_ids = (node.snapshots.get_published_batch().0 + 1..=batch_id.0).map(BatchId);
    match batch_ids.find(|id| !node.history.has_chunk(*id)) {
        Some(id) if find_lost_batches(node).contains(&id.0) => {
            Err(ReplicaError::HistoryDamaged(id))
        }
        missing_batch => Ok(missing_batch.is_none()),
    }
}

async fn build_snapshot(
    node: &Node,
    first_stage: AdmissionSnapshot,
    settlement: SettlementSnapshot,
    page_cache: &mut PageCache,
) -> Result<(), ReplicaError> {
    let AdmissionSnapshot { point, admission, trade_index } = first_stage;
    let (index, chain) = (point.get_index(), admission.chain().clone());
    let sealed_batch = node.history.get_sealed_batch();
    assert!(
        chain.batch_id <= sealed_batch,
        "a snapshot of batch {} is ahead of the history, at batch {sealed_batch}",
        chain.batch_id
    );
    let (store, is_damaged) = (&node.snapshots.store, node.durability.is_snapshot_damaged());
    let mut writer = store.create_state_file()?;
    let mut pages = SnapshotPageWriter::new(store, std::mem::take(page_cache), is_damaged);
    admission.write_paged_snapshot(&mut writer, Some(&mut pages))?;
    // While this copy lives, the stage copies whatever it changes.
    drop(admission);
    settlement.write_paged(&mut writer, Some(&mut pages))?;
    let (page_files, page_bytes);
    (page_files, page_bytes, *page_cache) = pages.finish()?;
    node.snapshots.state.lock().written_page_bytes = page_bytes;
    let state = writer.finish()?;
    let digest = compute_snapshot_digest(index, state.get_info().digest);
    node.history.sync()?;
    let is_attested = has_new_history(node, chain.batch_id)?;
    if is_attested {
        node.attestations.sign(&node.key, Subject::Snapshot(index), digest);
    }
    let shared_files = [page_files, trade_index.persist()?].concat();
    node.snapshots.state.lock().is_building = false;
    if !is_attested {
        return Ok(());
    }

    let attestations = tokio::select! {
        biased;
        attestations = gather_attestations(node, Subject::Snapshot(index), digest, chain.signers) => attestations?,
        // Too many replicas skipped this snapshot.
        () = async { tokio::time::sleep(MIN_CERTIFICATION_TIME).await; wait_for_request(node).await } => return Ok(()),
    };
    // A restart from this snapshot would not make the earlier records due again.
    node.holder_records.wait_for_writes().await;
    let state_bytes = state.get_info().length;
    let snapshot = Snapshot {
        index,
        metadata: encode(&Metadata { point, attestations }),
        state,
        shared_files,
    };
    let description = describe_snapshot(&snapshot)?;
    if node.snapshots.publish(snapshot, chain.batch_id)? {
        node.consensus.publish_snapshot(description);
        tracing::info!(index, batch_id = %chain.batch_id, state_bytes, page_bytes, "published a snapshot");
    }
    Ok(())
}
