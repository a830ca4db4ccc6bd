//! Decides when the learners become voters without a leader, after the loss of a majority.
//!
//! Voters may be lost before a new replica votes, and a backup may be from that time. Only a leader could
//! promote that replica, so one of the remaining replicas appends the membership itself. Nothing needs to
//! intersect an earlier quorum, because the loss has been accepted, and the entry is of the new history epoch.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::ReplicaId;

use crate::rejoin::{Ballot, RejoinConfig, Report, RestoredReplicas, compute_epoch};

/// The next step of a replica that has accepted the loss, and whose log reaches its floor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PromotionStep {
    /// Some log has the entry, or no entry would let a leader be elected.
    StartRaft,
    /// Poll again, and keep the permission to lose a majority until one log has the entry.
    WaitFor(Vec<u64>),
    /// Store `ballot` as the vote, and append a membership of `voters` with it.
    Append { ballot: Ballot, voters: BTreeSet<ReplicaId> },
}

/// Returns whether a majority of each of `voter_sets` is outside `lost_replicas`.
pub fn has_remaining_majority(
    voter_sets: &[BTreeSet<ReplicaId>],
    lost_replicas: &BTreeSet<ReplicaId>,
) -> bool {
    voter_sets.iter().all(|voters| (voters - lost_replicas).len() > voters.len() / 2)
}

/// If no majority of the voters of `report` remains, returns a set of which one does: the voters and the
/// learners, or else the ledger's replicas. Every replica that finds a set for one log finds the same.
pub fn find_promoted_voters(report: &Report, config: &RejoinConfig) -> Option<BTreeSet<ReplicaId>> {
    if has_remaining_majority(&report.voter_sets, &config.lost_replicas) {
        return None;
    }
    let members = report.voter_sets.last()? | &report.learners;
    let restored =
        RestoredReplicas::find_ids(config.restored_replicas.as_ref(), report.last_log_id);
    let mut candidates = [members, restored].into_iter();
    candidates.find(|it| has_remaining_majority(std::slice::from_ref(it), &config.lost_replicas))
}

/// The remaining replica with the best log appends the entry, and the others wait for it.
pub fn plan_promotion(
    config: &RejoinConfig,
    own_report: &Report,
    peer_reports: &BTreeMap<ReplicaId, Report>,
) -> PromotionStep {
    let (own_id, lost_replicas) = (config.replica_id, &config.lost_replicas);
    let Some(voters) = find_promoted_voters(own_report, config) else {
        return PromotionStep::StartRaft;
    };
    let remaining = &voters - lost_replicas;
    let get_report =
        |id: &ReplicaId| if *id == own_id { Some(own_report) } else { peer_reports.get(id) };
    let best = remaining.iter().filter_map(|id| Some((*id, get_report(id)?)));
    let Some((best_id, best)) = best.max_by_key(|(id, report)| (report.last_log_id, *id)) else {
        return PromotionStep::StartRaft;
    };
    if best_id != own_id {
        if !best.voter_sets.is_empty() && has_remaining_majority(&best.voter_sets, lost_replicas) {
            return PromotionStep::StartRaft;
        }
        return PromotionStep::WaitFor(vec![best_id.0]);
    }
    // As with an election, a majority stores the epoch before any log has an entry of it.
    let epoch = compute_epoch(own_report.vote.term);
    let is_pending =
        |id: &&ReplicaId| get_report(id).is_none_or(|it| compute_epoch(it.vote.term) != epoch);
    let pending_ids: Vec<_> = remaining.iter().filter(is_pending).map(|id| id.0).collect();
    if !pending_ids.is_empty() {
        return PromotionStep::WaitFor(pending_ids);
    }
    // No leader has this ballot: a later campaign of this replica takes the next term.
    let ballot = Ballot { term: own_report.vote.term + 1, candidate: own_id };
    PromotionStep::Append { ballot, voters }
}
