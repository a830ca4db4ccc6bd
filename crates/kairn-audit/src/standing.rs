//! Suspensions, declared defaults and removals of members.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::{Event, MemberId, Principal};

use crate::{
    Auditor,
    chunk::Streams,
    parties::get_parties,
    validation::{Validity, require_rule},
    violation::Check,
};

#[derive(Default)]
pub(crate) struct Standings {
    pub(crate) defaulted: BTreeSet<MemberId>,
    /// Once funding has closed after the request, each has whether its account was empty then.
    pub(crate) pending_removals: BTreeMap<MemberId, Option<bool>>,
    removed: BTreeSet<MemberId>,
}

impl Auditor {
    pub(crate) fn validate_current_member(&self, member: MemberId) -> Validity {
        require_rule(self.directory.has_member(member), "the member does not exist")?;
        require_rule(!self.standings.removed.contains(&member), "the member is removed")
    }

    /// A member whose removal is pending gets no deposit, and no second request.
    pub(crate) fn validate_no_removal(&self, member: MemberId) -> Validity {
        self.validate_current_member(member)?;
        require_rule(
            !self.standings.pending_removals.contains_key(&member),
            "the member is being removed",
        )
    }

    pub(crate) fn replay_suspension(
        &mut self,
        member: MemberId,
        is_suspended: bool,
        streams: &mut Streams,
    ) -> Check {
        let event = Event::SuspensionChanged { is_suspended };
        streams.expect_event(member.into(), "SuspensionChanged", &event)?;
        let was_available = self.is_available(member);
        if is_suspended {
            self.directory.suspended_members.insert(member);
        } else {
            self.directory.suspended_members.remove(&member);
            self.standings.defaulted.remove(&member);
            self.standings.pending_removals.remove(&member);
        }
        if self.has_ordered_streams() && self.is_available(member) != was_available {
            self.replay_availability_change(member, streams)?;
        }
        Ok(())
    }

    /// Call it when funding closes.
    pub(crate) fn check_accounts_for_removal(&mut self) {
        for (member, is_empty) in &mut self.standings.pending_removals {
            let mut holdings = self.accounts[member.to_index()].holdings.values();
            *is_empty = Some(holdings.all(|holding| holding.balance == 0));
        }
    }

    /// Call it after a batch has settled.
    pub(crate) fn finish_removals(&mut self) {
        let Standings { defaulted, pending_removals, removed } = &mut self.standings;
        for (member, is_empty) in pending_removals.extract_if(.., |_, is_empty| is_empty.is_some())
        {
            let mut trades = self.book.trades.values();
            if is_empty == Some(true) && !trades.any(|it| get_parties(&it.trade).contains(&member))
            {
                defaulted.remove(&member);
                removed.insert(member);
                self.directory.remove_key(Principal::Member(member));
                self.directory.remove_key(Principal::Recovery(member));
            }
        }
    }
}
