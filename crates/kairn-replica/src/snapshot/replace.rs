//! Replaces a lost or damaged snapshot with a peer's, before the replica starts.
//!
//! A start without a snapshot abandons a purged log, and so counts as a lost disk. A peer's snapshot
//! is certified, and one of the same log lets the replica keep its entries and its vote.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use kairn_consensus::{ConsensusConfig, is_snapshot_needed, is_snapshot_of_log};
use kairn_platform::Environment;
use kairn_protocol::{Genesis, ReplicaId, ReplicaStatus};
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
    pub async fn fetch_state(&self) -> Result<Option<LedgerState>, ReplicaError> {
        if !is_snapshot_needed(self.environment, self.consensus_config)? {
            return Ok(None);
        }
        let mut next_warning = Instant::now();
        loop {
            let mut reports = self.poll_peers().await;
            // The leader's network is the scarcest.
            reports.sort_by_key(|it| it.status.leader == Some(it.status.replica));
            for peer in reports.iter().map(|report| report.status.replica) {
                match self.fetch_from_peer(peer).await {
                    Ok(state) => return Ok(Some(state)),
                    Err(error) => tracing::info!(%peer, "cannot use the snapshot: {error:#}"),
                }
            }
            if has_majority(&reports) {
                return Ok(None);
            }
            if Instant::now() >= next_warning {
                next_warning = Instant::now() + WARNING_INTERVAL;
                tracing::warn!(
                    "the snapshot is lost and the log is intact; waiting for a replica with a \
                     snapshot, or for `kairn restore --allow-lost-majority`"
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

    async fn fetch_from_peer(&self, peer: ReplicaId) -> anyhow::Result<LedgerState> {
        let Self { environment, tuning, genesis, store, .. } = *self;
        let manifest: Option<Manifest> =
            self.peers.call(peer, &PeerRequest::SnapshotManifest).await?;
        let manifest = manifest.context("the replica has none")?;
        let point = decode_metadata(&manifest.metadata)?.point;
        ensure!(
            point.get_index() == manifest.index
                && is_snapshot_of_log(environment, self.consensus_config, &point)?,
            "this replica's log does not continue from index {}",
            manifest.index
        );
        let snapshot = copy_peer_snapshot(store, self.peers, peer, manifest).await?;
        let state = load_state(environment, tuning, genesis, store, Some(&snapshot))?;
        verify_snapshot(&snapshot, &state, genesis.compute_network_id())?;
        store.publish(snapshot)?;
        tracing::info!(index = state.index, %peer, "replaced the snapshot, and kept the log");
        Ok(state)
    }
}

/// Returns whether a majority runs with its state. A replica that lacks only its snapshot does not answer.
fn has_majority(reports: &[PeerHealth]) -> bool {
    let has_state = |status: &ReplicaStatus| !status.voters.is_empty() || status.snapshot_index > 0;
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
    use kairn_protocol::{Digest, LogIndex, PublicKey, ReplicaInfo, ReplicaRole};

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
            has_majority(&[describe_rejoining_peer(1, 9), describe_rejoining_peer(2, second_index)])
        };
        assert_eq!([9, 0].map(is_majority), [true, false]);
    }
}
