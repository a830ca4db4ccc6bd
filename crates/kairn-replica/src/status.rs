//! What a replica reports about itself.

use kairn_consensus::Role;
use kairn_protocol::{ReplicaRole, ReplicaStatus};

use crate::{durability, node::Node};

pub(crate) fn get_status(node: &Node) -> ReplicaStatus {
    let status = node.consensus.watch_status().borrow().clone();
    let admission = *node.progress.admission.borrow();
    let is_caught_up = *node.health.is_serving.borrow();
    let (cpu_time_ms, peak_rss_bytes) = node.environment.measure_resource_usage();
    let mut voters = &status.voters | &status.committed_voters;
    if status.is_rejoined {
        voters.extend(node.peers.get_voters());
    }
    ReplicaStatus {
        replica: node.id,
        role: match status.role {
            Role::Rejoining => ReplicaRole::Rejoining,
            Role::Learner => ReplicaRole::Learner,
            Role::Follower => ReplicaRole::Follower,
            Role::Candidate => ReplicaRole::Candidate,
            Role::Leader => ReplicaRole::Leader,
        },
        term: status.term,
        leader: status.leader,
        voters: voters.into_iter().collect(),
        is_serving: is_caught_up && durability::find_pending_repair(node).is_none(),
        applied_index: admission.index,
        snapshot_index: node.snapshots.store.get_latest().map_or(0, |snapshot| snapshot.index),
        pipeline: admission.pipeline,
        settled_digest: admission.settled_digest,
        max_batches_in_flight: admission.max_batches_in_flight,
        accepted_trade_count: admission.accepted_trade_count,
        settled_trade_count: node.progress.settlement.borrow().settled_trade_count,
        cpu_time_ms,
        peak_rss_bytes,
        version: env!("CARGO_PKG_VERSION").to_owned(),
    }
}
