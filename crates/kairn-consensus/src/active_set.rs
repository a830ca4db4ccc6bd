//! The I/O around [`kairn_coordinator::active_set`]: the leader omits silent replicas, and takes them back.

use std::{collections::BTreeSet, time::Duration};

use kairn_coordinator::active_set::ActiveSet;
use kairn_protocol::ReplicaId;
use openraft::{EntryPayload, ServerState};
use tokio::time::sleep;

use crate::{
    entry::Membership,
    error::{ConsensusError, FatalError},
    node::Node,
    proposals::wait_for_leadership_loss,
    raft::{Metrics, Raft, iter_responsive_followers, read_metrics, require_same_membership},
    raft_types::{from_raft_membership, to_raft_membership},
};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Counts each peer's silence on every replica, so that a change of leader does not restart the count. A stall
/// of this process, or an outage, counts for one interval at most.
pub(crate) async fn measure_silence(node: &Node) -> Result<(), FatalError> {
    loop {
        sleep(CHECK_INTERVAL).await;
        let status = node.status.borrow();
        let mut peers = status.voters.clone();
        peers.retain(|id| status.has_majority && *id != node.config.replica_id);
        node.presence.add_silence(&peers, CHECK_INTERVAL);
    }
}

pub(crate) async fn adapt_active_set(node: &Node, raft: &Raft) -> Result<(), FatalError> {
    loop {
        sleep(CHECK_INTERVAL).await;
        let committed = read_metrics(raft)?.committed_membership_config;
        node.log.update_reduction(from_raft_membership(committed.membership()).is_reduced())?;
        // The operator's change restores every voter first, and must not be undone meanwhile.
        let Ok(_guard) = node.membership_lock.try_lock() else { continue };
        loop {
            let metrics = read_metrics(raft)?;
            let Some(next) = plan_step(node, &metrics) else { break };
            let result = tokio::select! {
                biased;
                result = append_active_set(raft, &metrics, &next) => result,
                error = wait_for_leadership_loss(node, metrics.current_term) => Err(error),
            };
            if let Err(error) = result {
                tracing::debug!(%error, "cannot change the active set");
                break;
            }
        }
    }
}

fn plan_step(node: &Node, metrics: &Metrics) -> Option<ActiveSet> {
    if metrics.state != ServerState::Leader || !node.status.borrow().has_majority {
        return None;
    }
    let membership = from_raft_membership(metrics.membership_config.membership());
    let current = ActiveSet::from_voter_sets(&membership.voter_sets)?;
    if !node.presence.list_by_support(false).is_disjoint(&current.replicas) {
        return current.plan_step(&current.replicas, &BTreeSet::new());
    }
    let max_age = node.detector.get_election_timeout();
    let responsive: BTreeSet<_> =
        iter_responsive_followers(metrics, max_age).map(|it| it.0).collect();
    // An inactive replica had shown its support to an earlier leader.
    let mut unknown = &current.voters - &node.presence.list_by_support(true);
    unknown.remove(&ReplicaId(metrics.id));
    let mut silent = BTreeSet::new();
    if unknown.is_empty() && membership.learners.is_empty() {
        let timeout = Duration::from_millis(node.config.tuning.inactive_timeout_ms);
        silent = &node.presence.list_silent(timeout) - &responsive;
    }
    current.plan_step(&responsive, &silent)
}

/// Commits `next`, unless the membership is no longer that of `metrics`. openraft refuses it until the leader has
/// committed that membership, and an entry of its own ballot.
pub(crate) async fn append_active_set(
    raft: &Raft,
    metrics: &Metrics,
    next: &ActiveSet,
) -> Result<(), ConsensusError> {
    let membership = Membership { voter_sets: next.to_voter_sets(), learners: BTreeSet::new() };
    let preconditions = [require_same_membership(metrics)];
    let result =
        raft.append_membership(to_raft_membership(&membership), EntryPayload::Blank, preconditions);
    result.await.map_err(ConsensusError::from_cause)?;
    let [voters, polled] =
        [&next.voters, &next.polled].map(|ids| Vec::from_iter(ids.iter().map(|id| id.0)));
    tracing::warn!(?voters, ?polled, "changed the active set");
    Ok(())
}
