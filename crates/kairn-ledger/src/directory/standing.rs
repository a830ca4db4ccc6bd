//! Suspensions, defaults and removals of members.

use kairn_protocol::{BatchId, MemberId, Principal, Rejection, Standings};

use super::Directory;

impl Directory {
    pub fn standings(&self) -> &Standings {
        &self.standings
    }

    /// A reinstatement also ends a default, and a removal that is pending.
    pub(crate) fn set_suspended(
        &mut self,
        member: MemberId,
        is_suspended: bool,
    ) -> Result<(), Rejection> {
        self.check_member(member)?;
        if self.standings.removed.contains(&member) {
            return Err(Rejection::MemberRemoved(member));
        }
        self.members[member.to_index()].is_suspended = is_suspended;
        if !is_suspended {
            self.standings.defaulted.remove(&member);
            self.standings.pending_removals.remove(&member);
        }
        Ok(())
    }

    pub(crate) fn declare_default(&mut self, member: MemberId) -> Result<(), Rejection> {
        self.set_suspended(member, true)?;
        self.standings.defaulted.insert(member);
        Ok(())
    }

    /// Fails for a member that may get no deposit.
    pub(crate) fn check_not_removed(&self, member: MemberId) -> Result<(), Rejection> {
        self.check_member(member)?;
        let Standings { pending_removals, removed, .. } = &self.standings;
        match pending_removals.contains_key(&member) || removed.contains(&member) {
            true => Err(Rejection::MemberRemoved(member)),
            false => Ok(()),
        }
    }

    /// The funding of `batch_id` must not have closed, so that no credit can follow its check of the balances.
    pub(crate) fn request_removal(
        &mut self,
        member: MemberId,
        batch_id: BatchId,
    ) -> Result<(), Rejection> {
        self.check_not_removed(member)?;
        if !self.is_suspended(member) {
            return Err(Rejection::Invalid(format!("member {member} is not suspended")));
        }
        self.standings.pending_removals.insert(member, batch_id);
        Ok(())
    }

    pub(crate) fn list_due_removals(&self, batch_id: BatchId) -> Vec<MemberId> {
        let due = self.standings.pending_removals.iter().filter(|(_, it)| **it == batch_id);
        due.map(|(member, _)| *member).collect()
    }

    pub(crate) fn finish_removal(&mut self, member: MemberId, is_removed: bool) {
        self.standings.pending_removals.remove(&member);
        if is_removed {
            self.standings.defaulted.remove(&member);
            self.standings.removed.insert(member);
            self.remove_key(Principal::Member(member));
            self.remove_key(Principal::Recovery(member));
        }
    }
}
