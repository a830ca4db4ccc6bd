//! Moves the membership to a desired set of voters. Each step is derived from the current
//! membership, so a new leader can continue a change that its predecessor began.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use kairn_coordinator::active_set::{ActiveSet, get_replica_sets};
use kairn_protocol::ReplicaId;
use openraft::{ChangeMembers, EmptyNode};
use tokio::time::sleep;

use crate::{
    active_set::append_active_set,
    error::ConsensusError,
    node::Node,
    poll::poll_replica,
    proposals::wait_for_leadership_loss,
    raft::{
        Metrics, Raft, get_committed_index, iter_matched_indexes, read_metrics,
        require_same_membership,
    },
    raft_types::from_raft_membership,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) async fn set_membership(
    node: &Node,
    voters: &BTreeSet<ReplicaId>,
) -> Result<(), ConsensusError> {
    let raft = node.get_rejoined_raft()?;
    let term = node.status.borrow().term;
    tokio::select! {
        biased;
        error = wait_for_leadership_loss(node, term) => Err(error),
        result = change_until_equal(node, &raft, voters) => result,
    }
}

async fn change_until_equal(
    node: &Node,
    raft: &Raft,
    voters: &BTreeSet<ReplicaId>,
) -> Result<(), ConsensusError> {
    let _guard = node.membership_lock.lock().await;
    loop {
        let metrics = read_metrics(raft).map_err(ConsensusError::from_cause)?;
        if metrics.membership_config != metrics.committed_membership_config {
            sleep(CHECK_INTERVAL).await;
            continue;
        }
        let membership = from_raft_membership(metrics.membership_config.membership());
        let replica_sets = get_replica_sets(&membership.voter_sets);
        if replica_sets == std::slice::from_ref(voters) && membership.learners.is_empty() {
            return Ok(());
        }
        // A joint change starts from the whole membership. Its silent replicas need not answer for that.
        if let Some(reduced) = ActiveSet::find_reduced(&membership.voter_sets) {
            let next = reduced.plan_step(&reduced.replicas, &BTreeSet::new());
            append_active_set(raft, &metrics, &next.expect("a replica is inactive")).await?;
            wait_for_next_membership(raft, &metrics).await?;
            continue;
        }
        let new_voters = voters - &membership.collect_voters();
        let new_learners = &new_voters - &membership.learners;
        let obsolete_learners = &membership.learners - voters;
        let change = if !obsolete_learners.is_empty() {
            ChangeMembers::RemoveNodes(obsolete_learners.iter().map(|id| id.0).collect())
        } else if !new_learners.is_empty() {
            ChangeMembers::AddNodes(new_learners.iter().map(|id| (id.0, EmptyNode {})).collect())
        } else {
            let next_voters = match membership.voter_sets.as_slice() {
                [current] => wait_for_next_voters(node, raft, current, voters).await?,
                joint => joint.last().expect("a leader has a membership").clone(),
            };
            ChangeMembers::ReplaceAllVoters(next_voters.iter().map(|id| id.0).collect())
        };
        let result = raft.change_membership_if(change, false, [require_same_membership(&metrics)]);
        result.await.map_err(ConsensusError::from_cause)?;
        wait_for_next_membership(raft, &metrics).await?;
    }
}

/// Raft's metrics can lag its answer to a change.
async fn wait_for_next_membership(raft: &Raft, previous: &Metrics) -> Result<(), ConsensusError> {
    while read_metrics(raft).map_err(ConsensusError::from_cause)?.membership_config
        == previous.membership_config
    {
        sleep(CHECK_INTERVAL).await;
    }
    Ok(())
}

/// Returns the next set of voters on the way from `current` to `desired`, once one is safe.
///
/// A removal revokes a key, so it waits for no learner unless the remaining voters need that one.
async fn wait_for_next_voters(
    node: &Node,
    raft: &Raft,
    current: &BTreeSet<ReplicaId>,
    desired: &BTreeSet<ReplicaId>,
) -> Result<BTreeSet<ReplicaId>, ConsensusError> {
    let read_metrics = || read_metrics(raft).map_err(ConsensusError::from_cause);
    loop {
        let committed_index = get_committed_index(&read_metrics()?);
        sleep(CHECK_INTERVAL * 4).await;
        let has_rejoined = async |&id| {
            let is_rejoined = id == node.config.replica_id
                || poll_replica(node, id).await.is_ok_and(|report| !report.has_lost_disk);
            is_rejoined.then_some(id)
        };
        let rejoined = join_all(desired.iter().map(has_rejoined)).await;
        // Each of these runs, and trails the commit by at most one check.
        let responsive: BTreeSet<_> = iter_matched_indexes(&read_metrics()?)
            .filter(|&(id, index)| index >= committed_index && rejoined.contains(&Some(id)))
            .map(|(id, _)| id)
            .collect();
        let extended = current | &responsive;
        let has_majority = 2 * responsive.len() > desired.len();
        let next_voters = if has_majority { &extended & desired } else { extended };
        if next_voters != *current {
            return Ok(next_voters);
        }
    }
}
