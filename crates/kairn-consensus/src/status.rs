//! What a replica reports about itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kairn_protocol::{LogIndex, ReplicaId};
use openraft::{ServerState, async_runtime::WatchReceiver};
use tokio::time::Instant;

use crate::{
    FatalError,
    node::{Metrics, Node, read_metrics, wait_for_raft_error},
    raft_types::{Raft, from_raft_membership, get_ballot},
};

const REFRESH_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    /// Not yet allowed to vote, or stopped.
    #[default]
    Rejoining,
    Learner,
    Follower,
    Candidate,
    Leader,
}

/// The slowly changing state of a replica. Until it has rejoined, only `rejoin_blocker` is set.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub role: Role,
    pub term: u64,
    pub leader: Option<ReplicaId>,
    /// The voters of the newest membership, of both halves if it is joint.
    pub voters: BTreeSet<ReplicaId>,
    /// The same for the newest membership that is known to be committed.
    pub committed_voters: BTreeSet<ReplicaId>,
    pub learners: BTreeSet<ReplicaId>,
    pub is_joint: bool,
    /// The log is complete. The state machine may still be replaying it.
    pub is_rejoined: bool,
    /// Within about a second, the replica has heard from a majority or from a leader that has one.
    pub has_majority: bool,
    /// Why the replica has not rejoined yet, for the operator.
    pub rejoin_blocker: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub first_log_index: Option<LogIndex>,
    pub last_log_index: Option<LogIndex>,
    pub committed_index: Option<LogIndex>,
    /// On the leader, the last index that each replica has acknowledged.
    pub matched_indexes: BTreeMap<ReplicaId, Option<LogIndex>>,
}

pub(crate) fn read_progress(node: &Node) -> Progress {
    let metrics = node.get_raft().ok().and_then(|raft| read_metrics(&raft).ok());
    let range = node.log.lock_view().get_range();
    Progress {
        first_log_index: range.clone().next(),
        last_log_index: range.end.checked_sub(1),
        committed_index: metrics.as_ref().and_then(get_committed_index),
        matched_indexes: metrics.iter().flat_map(iter_matched_indexes).collect(),
    }
}

pub(crate) fn get_committed_index(metrics: &Metrics) -> Option<LogIndex> {
    metrics.local_committed.map(|log_id| log_id.index)
}

pub(crate) fn iter_matched_indexes(
    metrics: &Metrics,
) -> impl Iterator<Item = (ReplicaId, Option<LogIndex>)> {
    let matched_log_ids = metrics.replication.iter().flatten();
    matched_log_ids.map(|(&id, log_id)| (ReplicaId(id), log_id.map(|log_id| log_id.index)))
}

/// Returns the other replicas that acknowledged this leader within `max_age`, with their indexes.
pub(crate) fn iter_responsive_followers(
    metrics: &Metrics,
    max_age: Duration,
) -> impl Iterator<Item = (ReplicaId, Option<LogIndex>)> {
    iter_matched_indexes(metrics).filter(move |(id, _)| {
        let time = metrics.heartbeat.as_ref().and_then(|times| times.get(&id.0)?.as_ref());
        id.0 != metrics.id && time.is_some_and(|time| openraft::Instant::elapsed(&**time) < max_age)
    })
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
    let role = match metrics.state {
        ServerState::Leader => Role::Leader,
        ServerState::Candidate => Role::Candidate,
        ServerState::Follower => Role::Follower,
        ServerState::Learner | ServerState::Shutdown => Role::Learner,
    };
    let membership = from_raft_membership(metrics.membership_config.membership());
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
            detector.record_leader_contact(ballot, time);
        }
    }
    Status {
        role,
        term: metrics.current_term,
        leader: metrics.current_leader.map(ReplicaId),
        voters,
        committed_voters: committed_membership.collect_voters(),
        is_joint: membership.voter_sets.len() > 1,
        learners: membership.learners,
        is_rejoined: true,
        has_majority: detector.has_majority(),
        rejoin_blocker: None,
    }
}
