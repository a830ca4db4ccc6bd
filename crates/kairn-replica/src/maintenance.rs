//! Periodic checks of the data directory's free space, and of the peers.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::join_all;
use tokio::task::JoinSet;

use crate::{
    ReplicaError, leader,
    node::Node,
    peer::{PeerHealth, PeerRequest, lacks_majority_with_space},
};

const SHARING_TIMEOUT: Duration = Duration::from_secs(5);
const HEALTH_INTERVAL: Duration = Duration::from_millis(500);
/// A starting peer needs less than this to find this replica at one of its addresses.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// Polls the peers. Refuses new trades while this disk is nearly full, or while no majority has free space.
pub(crate) async fn monitor_health(node: Arc<Node>) -> Result<(), ReplicaError> {
    loop {
        // During a pause, no later write would report the failure of a background write.
        node.history.check_writes()?;
        node.trade_index.read().check_writes()?;
        let space = node
            .run_blocking(|node| {
                node.environment.file_system.get_disk_space(&node.config.data_directory)
            })
            .await?;
        node.telemetry.metrics.set_free_disk_bytes(space.available_bytes);
        let is_disk_low = space.available_bytes < node.config.tuning.min_free_disk_bytes;
        if node.health.is_disk_low.swap(is_disk_low, Ordering::Relaxed) != is_disk_low {
            tracing::warn!(
                space.available_bytes,
                is_disk_low,
                "free disk space crossed min_free_disk_bytes"
            );
        }
        let peer_ids = node.peers.list_peers();
        let polls = peer_ids.iter().map(|id| {
            tokio::time::timeout(
                HEALTH_INTERVAL.max(node.consensus.get_round_trip(*id) * 2),
                node.peers.call::<PeerHealth>(*id, &PeerRequest::Health),
            )
        });
        let reports: Vec<PeerHealth> =
            join_all(polls).await.into_iter().flatten().flatten().collect();
        let is_disk_full =
            is_disk_low || lacks_majority_with_space(false, &reports, peer_ids.len());
        node.relay.is_disk_full.store(is_disk_full, Ordering::Relaxed);
        node.peers.record_health(reports, node.consensus.get_vote_epoch());
        crate::monitoring::update_problems(&node);
        leader::update_leader_preference(&node);
        tokio::time::sleep(HEALTH_INTERVAL).await;
    }
}

/// Looks for each peer that did not answer the last poll, or is rejoining, at its other known addresses.
pub(crate) async fn locate_silent_peers(node: Arc<Node>) -> Result<(), ReplicaError> {
    loop {
        tokio::time::sleep(HEALTH_INTERVAL).await;
        let is_blocking = |id| node.consensus.is_waiting_for_report(id, REPORT_TIMEOUT);
        node.peers.locate_missing_peers(node.consensus.get_vote_epoch(), is_blocking).await;
    }
}

/// Passes the members' reports of their verifications to each peer, once. A peer that misses some shows
/// a lower count.
pub(crate) async fn share_verifications(node: Arc<Node>) -> Result<(), ReplicaError> {
    let mut calls = JoinSet::new();
    loop {
        tokio::time::sleep(HEALTH_INTERVAL).await;
        while calls.try_join_next().is_some() {}
        node.telemetry.timelines.close_verifications();
        let unshared = node.telemetry.timelines.take_unshared();
        for id in node.peers.list_peers().into_iter().filter(|_| !unshared.is_empty()) {
            let (peers, request) =
                (node.peers.clone(), PeerRequest::ShareVerifications(unshared.clone()));
            calls.spawn(async move {
                let _ = tokio::time::timeout(SHARING_TIMEOUT, peers.call::<()>(id, &request)).await;
            });
        }
    }
}
