//! What the other replicas store.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::join_all;
use kairn_protocol::{ReplicaId, StorageStatus};
use tonic::Status;

use super::{
    batch_set::{BatchSet, get_missing_batches},
    state::{PeerRecord, Source},
};
use crate::{ReplicaError, node::Node, peer::PeerRequest};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the peers that answered the last poll. The leader is last: its network is the scarcest.
pub(super) fn list_sources(node: &Node) -> Vec<Source> {
    let mut peers = node.peers.list_peers();
    let leader = node.consensus.watch_status().borrow().leader;
    peers.sort_by_key(|id| Some(*id) == leader);
    peers.into_iter().filter_map(|id| node.durability.peers.get_source(id)).collect()
}

/// Returns those of `batches` for which every peer has reported that it has no file. A voter that has never
/// answered may have any batch, unless the operator has declared it lost.
pub(super) fn select_lost_batches(node: &Node, mut batches: BatchSet) -> BatchSet {
    for peer in node.peers.list_peers() {
        if batches.is_empty() || node.config.lost_replicas.contains(&peer.0) {
            continue;
        }
        let is_voter = node.consensus.watch_status().borrow().voters.contains(&peer);
        match node.durability.peers.0.lock().get(&peer) {
            Some(record) => {
                batches = &batches & &record.missing_batches;
                record.unverified_batches.iter().for_each(|it| batches.remove(it.clone()));
            }
            None if is_voter => batches.clear(),
            None => {}
        }
    }
    batches
}

pub(crate) async fn poll_peer_storage(node: Arc<Node>) -> Result<(), ReplicaError> {
    loop {
        join_all(node.peers.list_peers().into_iter().map(|peer| poll_peer(&node, peer))).await;
        node.durability.has_polled_peers.store(true, Ordering::Release);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn fetch_storage(
    node: &Node,
    peer: ReplicaId,
) -> Result<(StorageStatus, Vec<Range<u64>>), Status> {
    let status: StorageStatus = node.peers.call(peer, &PeerRequest::Storage).await?;
    if status.history.missing_batches.is_empty() {
        return Ok((status, Vec::new()));
    }
    node.peers.call(peer, &PeerRequest::UnverifiedStorage).await
}

async fn poll_peer(node: &Node, peer: ReplicaId) {
    let answer = tokio::time::timeout(POLL_TIMEOUT, fetch_storage(node, peer)).await;
    let mut records = node.durability.peers.0.lock();
    match answer {
        Ok(Ok((status, unverified))) => {
            let unverified_batches = unverified.into_iter().filter(|it| !it.is_empty()).collect();
            let (last_batch, missing_batches) =
                (status.history.last_batch, get_missing_batches(&status.history));
            let status = Some(status);
            records.insert(
                peer,
                PeerRecord { status, last_batch, missing_batches, unverified_batches },
            );
        }
        _ => {
            records.entry(peer).and_modify(|record| record.status = None);
        }
    }
}
