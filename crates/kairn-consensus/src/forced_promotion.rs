//! Makes the learners voters after the loss of a majority, if no leader can be elected without them.
//!
//! A backup may be from before a new replica voted. Only a leader could promote that replica, so one of the
//! remaining replicas appends the membership itself. Nothing needs to intersect an earlier quorum,
//! because the loss has been accepted, and the entry is of the new history epoch.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use kairn_coordinator::rejoin::{Ballot, LogId, Report, compute_epoch};
use kairn_protocol::ReplicaId;

use crate::{
    entry::{Entry, get_next_index},
    node::Node,
    poll::build_report,
};

fn has_remaining_majority(node: &Node, voter_sets: &[BTreeSet<ReplicaId>]) -> bool {
    let count_remaining = |voters: &BTreeSet<_>| (voters - &node.config.lost_replicas).len();
    voter_sets.iter().all(|voters| count_remaining(voters) > voters.len() / 2)
}

/// Returns the voters and the learners, if a majority remains of both together, but not of the voters.
fn find_promoted_voters(node: &Node) -> Option<BTreeSet<ReplicaId>> {
    let membership = node.delivery.get_last_membership()?;
    let voters = membership.voter_sets.last()? | &membership.learners;
    let is_needed = !has_remaining_majority(node, &membership.voter_sets)
        && has_remaining_majority(node, std::slice::from_ref(&voters));
    is_needed.then_some(voters)
}

/// Promotes the learners if that is needed and this replica has the best log. Returns the replicas
/// for which it must wait first. The loss must have been accepted, and Raft must be stopped.
///
/// Every remaining replica waits here until one log has the entry, so none gives up its permission earlier.
pub(crate) async fn promote_learners(
    node: &Node,
    reports: &BTreeMap<ReplicaId, Report>,
) -> io::Result<Vec<u64>> {
    let (own_id, own_report) = (node.config.replica_id, build_report(node));
    let Some(voters) = find_promoted_voters(node)
        .filter(|_| node.rejoin.lock().reaches_log_floor(own_report.last_log_id))
    else {
        return Ok(Vec::new());
    };
    let remaining = &voters - &node.config.lost_replicas;
    let get_report =
        |id: &ReplicaId| if *id == own_id { Some(&own_report) } else { reports.get(id) };
    let best = remaining.iter().filter_map(|id| Some((*id, get_report(id)?)));
    let Some((best_id, best)) = best.max_by_key(|(id, report)| (report.last_log_id, *id)) else {
        return Ok(Vec::new());
    };
    if best_id != own_id {
        let is_promoted =
            !best.voter_sets.is_empty() && has_remaining_majority(node, &best.voter_sets);
        return Ok(if is_promoted { Vec::new() } else { vec![best_id.0] });
    }
    // As with an election, a majority stores the epoch before any log has an entry of it.
    let epoch = compute_epoch(own_report.vote.term);
    let is_pending =
        |id: &&ReplicaId| get_report(id).is_none_or(|it| compute_epoch(it.vote.term) != epoch);
    let pending_ids: Vec<_> = remaining.iter().filter(is_pending).map(|id| id.0).collect();
    if pending_ids.is_empty() {
        tracing::warn!(
            ?voters,
            "promoting the learners, because no majority of the voters remains"
        );
        // No leader has this ballot: a later campaign of this replica takes the next term.
        let ballot = Ballot { term: own_report.vote.term + 1, candidate: own_id };
        node.log.raise_vote(ballot).await?;
        let log_id = LogId { ballot, index: get_next_index(own_report.last_log_id) };
        node.log.append_durably(vec![Entry::from_voters(log_id, voters)]).await?;
    }
    Ok(pending_ids)
}
