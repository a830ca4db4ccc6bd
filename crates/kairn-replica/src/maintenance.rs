//! Care of the data directory: its owner and its free space.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::join_all;
use kairn_platform::Environment;
use kairn_protocol::{BatchId, Capability, NetworkId};
use kairn_storage::{Format, StorageError, read_value, write_value};

use crate::{
    ReplicaConfig, ReplicaError, leader,
    node::Node,
    peer::{PeerHealth, PeerRequest},
};

const OWNER_FORMAT: Format = Format { magic: *b"KAIRNOWN", version: 1 };
/// The same contents, once rules 5 are activated. Release 0.5.0 then refuses to start. Otherwise every
/// replica could go back to it before the first batch of those rules, and all would stop there.
const RULES_5_OWNER_FORMAT: Format = Format { version: 2, ..OWNER_FORMAT };
const HEALTH_INTERVAL: Duration = Duration::from_millis(500);
/// A starting peer needs less than this to find this replica at one of its addresses.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// Records which replica of which network owns the data directory, and refuses another's.
/// Returns the format of that record.
pub(crate) fn check_directory_owner(
    environment: &Environment,
    config: &ReplicaConfig,
    network_id: NetworkId,
) -> Result<Format, ReplicaError> {
    let read_owner = |format| {
        (format, read_value::<(NetworkId, u64)>(environment, &get_owner_path(config), format))
    };
    let (format, owner) = match read_owner(OWNER_FORMAT) {
        (_, Err(StorageError::UnsupportedVersion { .. })) => read_owner(RULES_5_OWNER_FORMAT),
        result => result,
    };
    match owner {
        Ok(Some(owner)) if owner == (network_id, config.id) => Ok(format),
        Ok(Some((network_id, id))) => Err(ReplicaError::Config(format!(
            "{} belongs to replica {id} of network {network_id}",
            config.data_directory.display()
        ))),
        Err(error) if !error.is_corrupt() => Err(error.into()),
        _ => write_owner(environment, config, network_id, OWNER_FORMAT).map(|()| OWNER_FORMAT),
    }
}

fn get_owner_path(config: &ReplicaConfig) -> PathBuf {
    config.data_directory.join("owner")
}

fn write_owner(
    environment: &Environment,
    config: &ReplicaConfig,
    network_id: NetworkId,
    format: Format,
) -> Result<(), ReplicaError> {
    Ok(write_value(environment, &get_owner_path(config), format, &(network_id, config.id))?)
}

/// Follows the activation of rules 5 and its cancellation. A replay may not have reached either yet.
async fn update_owner_format(node: &Arc<Node>, stored: Format) -> Result<Format, ReplicaError> {
    let has_rules_5 =
        node.get_directory().get_rules(BatchId(u64::MAX)).has(Capability::MandatorySignatures);
    let format = if has_rules_5 { RULES_5_OWNER_FORMAT } else { OWNER_FORMAT };
    if format.version == stored.version || !(has_rules_5 || *node.is_serving.borrow()) {
        return Ok(stored);
    }
    let write =
        move |node: &Node| write_owner(&node.environment, &node.config, node.network_id, format);
    node.run_blocking(write).await.map(|()| format)
}

/// Returns whether a disk is nearly full, and the other replicas that answer are no majority. `is_disk_low`
/// is this replica's state, and `peer_count` includes the peers that have no entry in `reports`.
pub(crate) fn lacks_majority_with_space(
    is_disk_low: bool,
    reports: &[PeerHealth],
    peer_count: usize,
) -> bool {
    let low_count = reports.iter().filter(|it| it.is_disk_low).count() + usize::from(is_disk_low);
    low_count > 0 && 2 * (reports.len() + 1 - low_count) <= peer_count + 1
}

/// Polls the peers. Refuses new trades while this disk is nearly full, or while no majority has free space.
pub(crate) async fn monitor_health(
    node: Arc<Node>,
    mut owner_format: Format,
) -> Result<(), ReplicaError> {
    loop {
        // During a pause, no later write would report the failure of a background write.
        node.history.check_writes()?;
        node.trade_index.read().check_writes()?;
        owner_format = update_owner_format(&node, owner_format).await?;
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
    loop {
        tokio::time::sleep(HEALTH_INTERVAL).await;
        node.timelines.close_verifications();
        let unshared = node.timelines.take_unshared();
        if !unshared.is_empty() {
            let request = PeerRequest::ShareVerifications(unshared);
            let share =
                |id| tokio::time::timeout(HEALTH_INTERVAL, node.peers.call::<()>(id, &request));
            join_all(node.peers.list_peers().into_iter().map(share)).await;
        }
    }
}
