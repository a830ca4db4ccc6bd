//! The active set: which of five replicas commit, elect and answer Rejoin's polls.
//!
//! [Rejoin](crate::rejoin) polls every replica that may hold a commit. While two of five are silent, a restart of a
//! third would therefore wait for them. So the others first commit that nothing commits without themselves:
//!
//! 1. Commits and elections need three *voters*, however many there are.
//! 2. A replica campaigns only if it is a voter of its own newest membership, committed or not.
//! 3. One entry changes either the voters or the *polled* replicas, which include the voters. It adds or removes,
//!    never both, and keeps the leader and three voters.
//! 4. The leader appends one only after it has committed the previous membership, and an entry of its own ballot.
//! 5. A silent replica ceases to be a voter, and then to be polled. A returning one goes the opposite way.
//! 6. Rejoin polls every polled replica of the best log that it finds.
//!
//! Simpler rules lose commits. `journal/active-set.md` has the counterexamples, and the cost in availability.

use std::collections::BTreeSet;

use kairn_protocol::ReplicaId;

/// Only a membership of this many replicas is ever reduced.
pub const REPLICA_COUNT: usize = 5;
pub const QUORUM_SIZE: usize = 3;

/// `voters` is a subset of `polled`, and that of `replicas`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ActiveSet {
    pub voters: BTreeSet<ReplicaId>,
    pub polled: BTreeSet<ReplicaId>,
    /// The operator's membership. All of them receive the log, sign results and report their clocks.
    pub replicas: BTreeSet<ReplicaId>,
}

impl ActiveSet {
    /// Returns `None` unless `voter_sets` is one set of [`REPLICA_COUNT`] replicas, or from [`Self::to_voter_sets`].
    pub fn from_voter_sets(voter_sets: &[BTreeSet<ReplicaId>]) -> Option<Self> {
        match voter_sets {
            [replicas] if replicas.len() == REPLICA_COUNT => Some(Self {
                voters: replicas.clone(),
                polled: replicas.clone(),
                replicas: replicas.clone(),
            }),
            _ => Self::find_reduced(voter_sets),
        }
    }

    /// Returns `None` if `voter_sets` is an ordinary membership, of one set or a joint one of two.
    pub fn find_reduced(voter_sets: &[BTreeSet<ReplicaId>]) -> Option<Self> {
        let [first, second, polled, replicas] = voter_sets else { return None };
        Some(Self { voters: first | second, polled: polled.clone(), replicas: replicas.clone() })
    }

    /// Returns a Raft membership, whose quorums have a majority of each set.
    ///
    /// Three voters A, B and C give the sets AB and BC. Any three voters are a majority of `polled` and of `replicas`,
    /// so those two sets only carry their members. Release 0.6.0 reads the entry, and finds the same quorums.
    pub fn to_voter_sets(&self) -> Vec<BTreeSet<ReplicaId>> {
        if self.voters == self.replicas {
            return vec![self.replicas.clone()];
        }
        let [mut first, mut second] = [self.voters.clone(), self.voters.clone()];
        if self.voters.len() == QUORUM_SIZE {
            first.pop_last();
            second.pop_first();
        }
        vec![first, second, self.polled.clone(), self.replicas.clone()]
    }

    /// Returns the next membership, if any, on the way to one that has the `responsive` replicas and lacks the
    /// `silent` ones. The two are disjoint, and the leader is not `silent`. Safety depends on neither.
    pub fn plan_step(
        &self,
        responsive: &BTreeSet<ReplicaId>,
        silent: &BTreeSet<ReplicaId>,
    ) -> Option<Self> {
        let (responsive, mut next) = (responsive & &self.replicas, self.clone());
        let remaining_voters = &self.voters - silent;
        if !responsive.is_subset(&self.polled) {
            next.polled.extend(responsive);
        } else if !responsive.is_subset(&self.voters) {
            next.voters.extend(responsive);
        } else if (QUORUM_SIZE..self.voters.len()).contains(&remaining_voters.len()) {
            next.voters = remaining_voters;
        } else {
            next.polled.retain(|id| self.voters.contains(id) || !silent.contains(id));
        }
        (next != *self).then_some(next)
    }
}

/// Returns the operator's membership within `voter_sets`: one set, or two if it is joint.
pub fn get_replica_sets(voter_sets: &[BTreeSet<ReplicaId>]) -> &[BTreeSet<ReplicaId>] {
    match voter_sets {
        [_, _, _, replicas] => std::slice::from_ref(replicas),
        _ => voter_sets,
    }
}

/// Returns the replicas of `voter_sets` that count in no quorum, and must not campaign.
pub fn list_inactive_replicas(voter_sets: &[BTreeSet<ReplicaId>]) -> BTreeSet<ReplicaId> {
    ActiveSet::find_reduced(voter_sets).map(|it| &it.replicas - &it.voters).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_ids(mask: u8) -> BTreeSet<ReplicaId> {
        (0..5).filter(|bit| mask >> bit & 1 == 1).map(ReplicaId).collect()
    }

    fn list_active_sets() -> impl Iterator<Item = ActiveSet> {
        let masks = (0..32u8).flat_map(|voters| (0..32).map(move |polled| (voters, polled)));
        let masks =
            masks.filter(|(voters, polled)| voters.count_ones() >= 3 && voters & !polled == 0);
        masks.map(|(voters, polled)| ActiveSet {
            voters: to_ids(voters),
            polled: to_ids(polled),
            replicas: to_ids(31),
        })
    }

    #[test]
    fn voter_sets_keep_the_active_set_and_have_exactly_the_quorums_of_three_voters() {
        for active_set in list_active_sets() {
            let voter_sets = active_set.to_voter_sets();
            assert_eq!(ActiveSet::from_voter_sets(&voter_sets).as_ref(), Some(&active_set));
            for ids in (0..32).map(to_ids) {
                let is_quorum = voter_sets.iter().all(|set| 2 * (set & &ids).len() > set.len());
                assert_eq!(is_quorum, (&ids & &active_set.voters).len() >= 3, "{voter_sets:?}");
            }
        }
    }

    #[test]
    fn steps_change_one_set_in_one_direction_and_end_with_the_responsive_replicas() {
        let is_nested = |left: &BTreeSet<ReplicaId>, right: &BTreeSet<ReplicaId>| {
            left.is_subset(right) || left.is_superset(right)
        };
        for (first, mask) in
            list_active_sets().flat_map(|it| (0..32).map(move |mask| (it.clone(), mask)))
        {
            let (responsive, silent, mut current) = (to_ids(mask), to_ids(!mask), first);
            while let Some(next) = current.plan_step(&responsive, &silent) {
                assert!(next.voters == current.voters || next.polled == current.polled);
                assert!(
                    is_nested(&next.voters, &current.voters)
                        && is_nested(&next.polled, &current.polled)
                );
                assert!(next.voters.len() >= 3 && next.voters.is_subset(&next.polled));
                current = next;
            }
            assert!(
                responsive.len() < 3
                    || [current.voters, current.polled] == [responsive.clone(), responsive]
            );
        }
    }
}
