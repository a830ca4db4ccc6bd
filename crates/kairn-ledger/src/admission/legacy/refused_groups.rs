//! From rules 5: keeps a group that is in flight from overtaking one that was refused for lack of room.
//!
//! Such a group is refused too, but only a few times, because its sender then knows of the earlier refusal.
//! So a refused group that never returns blocks nothing.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{MemberId, Refusal, limits::SEQUENCE_WINDOW};
use serde::{Deserialize, Serialize};

/// It exceeds the copies of one attempt: a client's hedge, and a gateway's repeat for a new leader.
const MAX_REFUSAL_COUNT: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct RefusedGroup {
    refusal: Refusal,
    /// If present, only the groups with this counterparty must wait.
    counterparty: Option<MemberId>,
    /// Its refusals although it had room, since an earlier group last passed.
    refusal_count: u8,
}

/// A group of a submitter, as far as its order depends on it.
pub(in crate::admission) struct OrderedGroup {
    pub submitter: MemberId,
    pub sequence: u64,
    /// Distinct and ascending. It is empty if the group needs no room.
    pub counterparties: Vec<MemberId>,
}

impl OrderedGroup {
    fn is_behind(&self, sequence: u64, refused: &RefusedGroup) -> bool {
        let is_shared = |counterparty| self.counterparties.binary_search(&counterparty).is_ok();
        sequence < self.sequence
            && refused.counterparty.map_or(!self.counterparties.is_empty(), is_shared)
    }
}

/// By submitter and sequence. No submitter's map is empty, so a network without refusals has no
/// section for them in its snapshots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::admission) struct RefusedGroups(BTreeMap<MemberId, Arc<BTreeMap<u64, RefusedGroup>>>);

impl RefusedGroups {
    #[inline]
    pub fn has_member(&self, member: MemberId) -> bool {
        self.0.contains_key(&member)
    }

    /// A full table loses its lowest sequence, which the sender has most likely replaced.
    /// `is_pair_limited` says that only the quotas of single counterparties are reached.
    pub fn record_refusal(
        &mut self,
        group: &OrderedGroup,
        refusal: Refusal,
        is_pair_limited: bool,
    ) {
        let groups = Arc::make_mut(self.0.entry(group.submitter).or_default());
        let refusal_count = groups.get(&group.sequence).map_or(0, |it| it.refusal_count);
        if groups.len() >= SEQUENCE_WINDOW && !groups.contains_key(&group.sequence) {
            groups.pop_first();
        }
        let counterparty = match group.counterparties[..] {
            [counterparty] if is_pair_limited => Some(counterparty),
            _ => None,
        };
        groups.insert(group.sequence, RefusedGroup { refusal, counterparty, refusal_count });
    }

    /// Decides about a group that has room: it returns the refusal of an earlier one that must go first.
    pub fn check_order(&mut self, group: &OrderedGroup) -> Option<Refusal> {
        let groups = self.0.get(&group.submitter)?;
        let was_refused = groups.contains_key(&group.sequence);
        let may_wait =
            groups.get(&group.sequence).is_none_or(|it| it.refusal_count < MAX_REFUSAL_COUNT);
        let earlier = groups.iter().find(|(sequence, it)| group.is_behind(**sequence, it));
        if let Some((_, &earlier)) = earlier.filter(|_| may_wait) {
            self.record_refusal(group, earlier.refusal, earlier.counterparty.is_some());
            let own = self.iter_groups_mut(group).next().expect("the refusal is recorded");
            own.refusal_count += 1;
            return Some(earlier.refusal);
        }
        if was_refused {
            self.iter_groups_mut(group).for_each(|later| later.refusal_count = 0);
        }
        self.remove_groups(group.submitter, |sequence, refused| {
            sequence == group.sequence || group.is_behind(sequence, refused)
        });
        None
    }

    /// Returns the submitter's records from the sequence of `group` on.
    fn iter_groups_mut(&mut self, group: &OrderedGroup) -> impl Iterator<Item = &mut RefusedGroup> {
        let groups = self.0.get_mut(&group.submitter).expect("the submitter has records");
        Arc::make_mut(groups).range_mut(group.sequence..).map(|(_, refused)| refused)
    }

    /// Forgets the groups that a `Fence` or a `ClaimEpoch` with `sequence` has invalidated.
    pub fn fence_sequences(&mut self, member: MemberId, sequence: u64) {
        self.remove_groups(member, |refused_sequence, _| refused_sequence <= sequence);
    }

    fn remove_groups(&mut self, member: MemberId, is_ended: impl Fn(u64, &RefusedGroup) -> bool) {
        let Some(groups) = self.0.get_mut(&member) else { return };
        Arc::make_mut(groups).retain(|sequence, refused| !is_ended(*sequence, refused));
        if groups.is_empty() {
            self.0.remove(&member);
        }
    }
}
