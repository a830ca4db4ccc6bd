//! Replaces a lost or damaged snapshot with a peer's, before the replica starts.
//!
//! A start without a snapshot abandons a purged log, and so counts as a lost disk. A peer's snapshot
//! is certified, and one of the same log lets the replica keep its entries and its vote.

use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use kairn_consensus::{
    ConsensusConfig, is_lost_majority_allowed, is_snapshot_needed, is_snapshot_of_log,
};
use kairn_platform::Environment;
use kairn_protocol::{Genesis, ReplicaId, ReplicaRole, ReplicaStatus};
use kairn_storage::{Manifest, SnapshotStore};
use tokio::time::{Instant, sleep, timeout};

use super::{
    LedgerState, decode_metadata, load_state, restore::copy_peer_snapshot, verify_snapshot,
};
use crate::{
    ReplicaError, Tuning,
    peer::{PeerHealth, PeerRequest, PeerTable},
};

const POLL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct SnapshotReplacement<'a> {
    pub environment: &'a Environment,
    pub tuning: &'a Tuning,
    pub genesis: &'a Genesis,
    pub consensus_config: &'a ConsensusConfig,
    pub peers: &'a PeerTable,
    /// It has no snapshot.
    pub store: &'a SnapshotStore,
}

impl SnapshotReplacement<'_> {
    /// Publishes a peer's snapshot, and returns its state. Returns `None` if the log needs none, or
    /// if a majority runs without this replica, and so without its log. It blocks between its awaits.
    ///
    /// After a lost majority this log may be the newest, and the peers may be on backups. It is then given
    /// up only for a majority that has rejoined, or once no peer has a snapshot from which it continues.
    pub async fn fetch_state(&self) -> Result<Option<LedgerState>, ReplicaError> {
        if !is_snapshot_needed(self.environment, self.consensus_config)? {
            return Ok(None);
        }
        let (file_system, config) = (&*self.environment.file_system, self.consensus_config);
        let is_loss_allowed = is_lost_majority_allowed(file_system, &config.directory)?;
        let mut next_warning = Instant::now();
        loop {
            let mut awaited_peers = self.peers.list_peers();
            awaited_peers.retain(|id| !config.lost_replicas.contains(id));
            let mut reports = self.poll_peers().await;
            // The leader's network is the scarcest.
            reports.sort_by_key(|it| it.status.leader == Some(it.status.replica));
            for status in reports.iter().map(|report| &report.status) {
                let peer = status.replica;
                match self.fetch_from_peer(status).await {
                    Ok(Some(state)) => return Ok(Some(state)),
                    Ok(None) => awaited_peers.retain(|id| *id != peer),
                    Err(error) => tracing::info!(%peer, "cannot use the snapshot: {error:#}"),
                }
            }
            reports.retain(|it| !is_loss_allowed || it.status.role != ReplicaRole::Rejoining);
            let log_holders = self.list_log_holders(&reports).await;
            if has_majority(&reports, &log_holders) || (is_loss_allowed && awaited_peers.is_empty())
            {
                return Ok(None);
            }
            if Instant::now() >= next_warning {
                next_warning = Instant::now() + WARNING_INTERVAL;
                let remedy = if is_loss_allowed {
                    "start the awaited replicas, or list those that cannot start in lost_replicas"
                } else {
                    "if a majority of disks is lost, run `kairn restore --allow-lost-majority`"
                };
                tracing::warn!(
                    awaited_replicas = ?Vec::from_iter(awaited_peers.iter().map(|id| id.0)),
                    "the snapshot is lost and the log is intact; waiting for a replica with a \
                     snapshot; {remedy}"
                );
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn poll_peers(&self) -> Vec<PeerHealth> {
        let poll = |id| timeout(POLL_TIMEOUT, self.peers.call(id, &PeerRequest::Health));
        let results = join_all(self.peers.list_peers().into_iter().map(poll)).await;
        results.into_iter().flatten().flatten().collect()
    }

    /// Returns the peers without a snapshot whose log starts at the genesis. Release 0.6.0 does not tell.
    async fn list_log_holders(&self, reports: &[PeerHealth]) -> Vec<ReplicaId> {
        let poll = async |id| {
            let answer =
                timeout(POLL_TIMEOUT, self.peers.call(id, &PeerRequest::HasWholeLog)).await;
            matches!(answer, Ok(Ok(true))).then_some(id)
        };
        let statuses = reports.iter().map(|report| &report.status);
        let ids = Vec::from_iter(statuses.filter(|it| it.snapshot_index == 0).map(|it| it.replica));
        join_all(ids.into_iter().map(poll)).await.into_iter().flatten().collect()
    }

    /// Returns `None` if the peer has no snapshot from which the log continues.
    async fn fetch_from_peer(&self, status: &ReplicaStatus) -> anyhow::Result<Option<LedgerState>> {
        let (Self { environment, tuning, genesis, store, .. }, peer) = (self, status.replica);
        // A peer on an empty disk gives no manifest to a replica that is not in the genesis.
        if status.snapshot_index == 0 {
            return Ok(None);
        }
        let manifest: Option<Manifest> =
            self.peers.call(peer, &PeerRequest::SnapshotManifest).await?;
        let Some(manifest) = manifest else { return Ok(None) };
        let point = decode_metadata(&manifest.metadata)?.point;
        ensure!(point.get_index() == manifest.index, "the manifest contradicts its metadata");
        if !is_snapshot_of_log(environment, self.consensus_config, &point)? {
            tracing::info!(%peer, index = manifest.index, "the log does not continue from the snapshot");
            return Ok(None);
        }
        let snapshot = copy_peer_snapshot(store, self.peers, peer, manifest).await?;
        let state = load_state(environment, tuning, genesis, store, Some(&snapshot))?;
        verify_snapshot(&snapshot, &state, genesis.compute_network_id())?;
        store.publish(snapshot)?;
        tracing::info!(index = state.index, %peer, "replaced the snapshot, and kept the log");
        Ok(Some(state))
    }
}

/// Returns whether a majority runs with its state. A replica that lacks only its snapshot does not answer.
fn has_majority(reports: &[PeerHealth], log_holders: &[ReplicaId]) -> bool {
    let has_state = |status: &ReplicaStatus| {
        !status.voters.is_empty()
            || status.snapshot_index > 0
            || log_holders.contains(&status.replica)
    };
    let statuses =
        || reports.iter().map(|report| &report.status).filter(|status| has_state(status));
    reports.iter().filter(|report| has_state(&report.status)).any(|report| {
        // A rejoining replica reports no voters, and may be waiting for this one's answer.
        let voters = match &report.status.voters[..] {
            [] => report.replicas.iter().map(|replica| replica.id).collect(),
            voters => voters.to_vec(),
        };
        statuses().filter(|status| voters.contains(&status.replica)).count() > voters.len() / 2
    })
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{Digest, LogIndex, PublicKey, ReplicaInfo};

    use super::*;

    fn describe_rejoining_peer(id: u64, snapshot_index: LogIndex) -> PeerHealth {
        let status = ReplicaStatus {
            replica: ReplicaId(id),
            role: ReplicaRole::Rejoining,
            term: 1,
            leader: None,
            voters: Vec::new(),
            is_serving: false,
            applied_index: snapshot_index,
            snapshot_index,
            pipeline: Default::default(),
            settled_digest: Digest::ZERO,
            max_batches_in_flight: 0,
            accepted_trade_count: 0,
            settled_trade_count: 0,
            cpu_time_ms: 0,
            peak_rss_bytes: 0,
            version: String::new(),
        };
        let describe_replica =
            |id| ReplicaInfo { id: ReplicaId(id), key: PublicKey([0; 32]), address: String::new() };
        let replicas = (1..=3).map(describe_replica).collect();
        PeerHealth {
            status,
            is_disk_low: false,
            retired: None,
            replicas,
            ack_counts: Default::default(),
        }
    }

    #[test]
    fn rejoining_peers_are_a_majority_unless_one_has_lost_its_disk() {
        let is_majority = |second_index| {
            has_majority(
                &[describe_rejoining_peer(1, 9), describe_rejoining_peer(2, second_index)],
                &[],
            )
        };
        assert_eq!([9, 0].map(is_majority), [true, false]);
    }
}
