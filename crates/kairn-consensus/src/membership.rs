//! Moves the membership to a desired set of voters. Each step is derived from the current
//! membership, so a new leader can continue a change that its predecessor began.

use std::{collections::BTreeSet, time::Duration};

use kairn_protocol::ReplicaId;
use openraft::{ChangeMembers, EmptyNode};
use tokio::time::sleep;

use crate::{
    error::ConsensusError,
    node::Node,
    poll::poll_replica,
    proposals::wait_for_leadership_loss,
    raft::{Raft, get_committed_index, iter_matched_indexes, read_metrics},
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
    loop {
        let metrics = read_metrics(raft).map_err(ConsensusError::from_cause)?;
        if metrics.membership_config != metrics.committed_membership_config {
            sleep(CHECK_INTERVAL).await;
            continue;
        }
        let membership = from_raft_membership(metrics.membership_config.membership());
        let new_voters = voters - &membership.collect_voters();
        let new_learners = &new_voters - &membership.learners;
        let obsolete_learners = &membership.learners - voters;
        let change = if !obsolete_learners.is_empty() {
            ChangeMembers::RemoveNodes(obsolete_learners.iter().map(|id| id.0).collect())
        } else if !new_learners.is_empty() {
            ChangeMembers::AddNodes(new_learners.iter().map(|id| (id.0, EmptyNode {})).collect())
        } else if membership.voter_sets != std::slice::from_ref(voters) {
            wait_until_caught_up(node, raft, &new_voters).await?;
            ChangeMembers::ReplaceAllVoters(voters.iter().map(|id| id.0).collect())
        } else {
            return Ok(());
        };
        raft.change_membership(change, false).await.map_err(ConsensusError::from_cause)?;
    }
}

/// Returns when each of `learners` has rejoined and trails the commit by at most one check.
async fn wait_until_caught_up(
    node: &Node,
    raft: &Raft,
    learners: &BTreeSet<ReplicaId>,
) -> Result<(), ConsensusError> {
    let read_metrics = || read_metrics(raft).map_err(ConsensusError::from_cause);
    for &learner in learners {
        loop {
            let committed_index = get_committed_index(&read_metrics()?);
            sleep(CHECK_INTERVAL * 4).await;
            let report = poll_replica(node, learner);
            let has_rejoined = report.await.is_ok_and(|report| !report.has_lost_disk);
            let is_current = iter_matched_indexes(&read_metrics()?)
                .any(|(id, matched_index)| id == learner && matched_index >= committed_index);
            if has_rejoined && is_current {
                break;
            }
        }
    }
    Ok(())
}
