//! Why this replica does not serve, and how every replica looks from it.

use std::sync::atomic::Ordering;

use kairn_protocol::{Digest, HistoryCopies, ReplicaId, ReplicaStatus, StorageStatus};
use serde::Serialize;

use crate::{durability, node::Node, status::get_status};

pub(super) fn find_unready_reason(node: &Node) -> Option<String> {
    if *node.health.is_serving.borrow() {
        return durability::find_pending_repair(node);
    }
    let status = node.consensus.watch_status().borrow().clone();
    Some(if !status.is_rejoined {
        let blocker = status.rejoin_blocker.as_deref();
        format!("rejoining: {}", blocker.unwrap_or("contacting the other replicas"))
    } else if !status.has_majority {
        "not in contact with a majority".to_owned()
    } else {
        format!("applying the log, at index {}", node.progress.settlement.borrow().index)
    })
}

#[derive(Serialize)]
pub(super) struct ReplicaHealth {
    pub id: ReplicaId,
    /// `None` if the replica did not answer the last poll.
    pub status: Option<ReplicaStatus>,
    pub storage: Option<StorageStatus>,
    pub is_disk_low: bool,
    /// Whether the digest of the replica's last settled batch is the one that this replica has for
    /// that batch. `None` if it has none.
    pub is_digest_equal: Option<bool>,
}

/// Returns this replica and its peers, in ascending order of id.
pub(super) fn list_replica_health(node: &Node) -> Vec<ReplicaHealth> {
    let own_status = get_status(node);
    let describe = |id, status: Option<&ReplicaStatus>, is_disk_low| ReplicaHealth {
        id,
        status: status.cloned(),
        storage: match id == node.id {
            true => Some(durability::get_storage_status(node)),
            false => node.durability.peers.get_status(id),
        },
        is_disk_low,
        is_digest_equal: status.and_then(|status| {
            let batch = node.batches.get(status.pipeline.last_settled);
            compare_digests(&own_status, batch.and_then(|batch| batch.settlement_digest), status)
        }),
    };
    let reports = node.peers.list_health();
    let peers = node.peers.list_peers().into_iter().map(|id| {
        let report = reports.iter().find(|report| report.status.replica == id);
        describe(id, report.map(|report| &report.status), report.is_some_and(|it| it.is_disk_low))
    });
    let own = describe(node.id, Some(&own_status), node.health.is_disk_low.load(Ordering::Relaxed));
    let mut replicas: Vec<_> = peers.chain([own]).collect();
    replicas.sort_by_key(|replica| replica.id);
    replicas
}

pub(super) fn count_history_copies(replicas: &[ReplicaHealth]) -> Option<HistoryCopies> {
    HistoryCopies::from_statuses(&replicas.iter().flat_map(|it| &it.storage).collect::<Vec<_>>())
}

/// `computed` is this process's result for the last settled batch of `other`. A batch from a
/// snapshot has none, but its certified digest is in `own` until the next one settles.
fn compare_digests(
    own: &ReplicaStatus,
    computed: Option<Digest>,
    other: &ReplicaStatus,
) -> Option<bool> {
    let is_same_batch = own.pipeline.last_settled == other.pipeline.last_settled;
    let expected = computed.or(is_same_batch.then_some(own.settled_digest))?;
    Some(expected == other.settled_digest)
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{BatchId, PipelineState, ReplicaRole};

    use super::*;

    fn create_status(batch_id: u64, digest_byte: u8) -> ReplicaStatus {
        ReplicaStatus {
            replica: ReplicaId(1),
            role: ReplicaRole::Follower,
            term: 1,
            leader: None,
            voters: Vec::new(),
            is_serving: true,
            applied_index: 0,
            snapshot_index: 0,
            pipeline: PipelineState { last_settled: BatchId(batch_id), ..PipelineState::default() },
            settled_digest: Digest([digest_byte; 32]),
            max_batches_in_flight: 0,
            accepted_trade_count: 0,
            settled_trade_count: 0,
            cpu_time_ms: 0,
            peak_rss_bytes: 0,
            version: String::new(),
        }
    }

    #[test]
    fn compares_digests_of_the_same_batch_only() {
        let own = create_status(5, 5);
        for (other_batch, other_digest, computed, expected) in [
            (5, 5, None, Some(true)),
            (5, 9, None, Some(false)),
            (4, 4, Some(4), Some(true)),
            (4, 9, Some(4), Some(false)),
            (5, 5, Some(9), Some(false)),
            (6, 6, None, None),
        ] {
            let other = create_status(other_batch, other_digest);
            let computed = computed.map(|byte| Digest([byte; 32]));
            assert_eq!(compare_digests(&own, computed, &other), expected, "{other:?}");
        }
    }
}
