//! The running openraft instance, and what its metrics show.

use std::time::Duration;

use kairn_protocol::{LogIndex, ReplicaId};
use openraft::{Precondition, async_runtime::WatchReceiver};

use crate::{delivery::StateMachine, error::FatalError, raft_types::Types};

pub(crate) type Raft = openraft::Raft<Types, StateMachine>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;

/// Returns Raft's current metrics, or the error that has stopped it.
pub(crate) fn read_metrics(raft: &Raft) -> Result<Metrics, FatalError> {
    let metrics = raft.metrics().borrow_watched().clone();
    metrics.running_state.clone().map_err(FatalError::from_raft)?;
    Ok(metrics)
}

/// Returns the error that stops Raft.
pub(crate) async fn wait_for_raft_error(raft: &Raft) -> FatalError {
    let mut changes = raft.server_metrics();
    while changes.changed().await.is_ok() {}
    read_metrics(raft).err().unwrap_or_else(|| FatalError::from_raft("the core task has ended"))
}

/// Makes Raft refuse a change of membership that was planned from outdated `metrics`.
pub(crate) fn require_same_membership(metrics: &Metrics) -> Precondition<Types> {
    Precondition::LastMembershipLogId {
        last_membership_log_id: *metrics.membership_config.log_id(),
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
