//! Derives a replica's status and progress from Raft's metrics.

use std::time::Duration;

use kairn_coordinator::active_set::get_replica_sets;
use kairn_protocol::ReplicaId;
use openraft::{ServerState, async_runtime::WatchReceiver};
use tokio::time::Instant;

use crate::{
    error::FatalError,
    node::Node,
    raft::{Metrics, Raft, get_committed_index, read_metrics, wait_for_raft_error},
    raft_types::{from_raft_membership, get_ballot},
    status::{Progress, Role, Status},
};

const REFRESH_INTERVAL: Duration = Duration::from_millis(25);

pub(crate) fn read_progress(node: &Node) -> Progress {
    let metrics = node.get_raft().ok().and_then(|raft| read_metrics(&raft).ok());
    let range = node.log.lock_view().get_range();
    Progress {
        first_log_index: range.clone().next(),
        last_log_index: range.end.checked_sub(1),
        committed_index: metrics.as_ref().and_then(get_committed_index),
    }
}

/// Keeps the status of a rejoined replica current, until Raft fails.
pub(crate) async fn publish_status(node: &Node, raft: &Raft) -> Result<(), FatalError> {
    let mut changes = raft.server_metrics();
    loop {
        let status = build_status(node, &read_metrics(raft)?);
        node.status.send_if_modified(|current| {
            let is_changed = *current != status;
            if is_changed {
                let Status { role, term, leader, has_majority, .. } = &status;
                tracing::info!(?role, term, ?leader, has_majority, "consensus status changed");
                *current = status;
            }
            is_changed
        });
        let deadline = Instant::now() + REFRESH_INTERVAL;
        if let Ok(Err(_)) = tokio::time::timeout_at(deadline, changes.changed()).await {
            return Err(wait_for_raft_error(raft).await);
        }
        node.detector.record_delay(deadline.elapsed());
    }
}

fn build_status(node: &Node, metrics: &Metrics) -> Status {
    let membership = from_raft_membership(metrics.membership_config.membership());
    let inactive_voters = membership.list_inactive_voters();
    let role = match metrics.state {
        ServerState::Leader => Role::Leader,
        _ if inactive_voters.contains(&node.config.replica_id) => Role::Learner,
        ServerState::Candidate => Role::Candidate,
        ServerState::Follower => Role::Follower,
        ServerState::Learner | ServerState::Shutdown => Role::Learner,
    };
    let committed_membership =
        from_raft_membership(metrics.committed_membership_config.membership());
    let voters = membership.collect_voters();
    let (detector, ballot) = (&node.detector, get_ballot(&metrics.vote));
    if role == Role::Leader {
        let previous = node.status.borrow();
        let is_new_leader = (previous.role, previous.term) != (role, metrics.current_term);
        if is_new_leader || voters.iter().eq([&node.config.replica_id]) {
            detector.record_leader_contact(ballot, Instant::now());
        } else if let Some(time) = &metrics.last_quorum_acked {
            let time = Instant::now() - openraft::Instant::elapsed(&**time);
            detector.record_quorum_ack(ballot, time);
        }
    }
    Status {
        role,
        term: metrics.current_term,
        leader: metrics.current_leader.map(ReplicaId),
        voters,
        committed_voters: committed_membership.collect_voters(),
        inactive_voters,
        is_joint: get_replica_sets(&membership.voter_sets).len() > 1,
        learners: membership.learners,
        is_rejoined: true,
        has_majority: detector.has_majority(),
        rejoin_blocker: None,
    }
}
