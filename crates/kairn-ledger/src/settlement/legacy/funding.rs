//! Batch authorisations, the cover that they give, and when funding may close.

use std::sync::Arc;

use kairn_netting::legacy::Cover;
use kairn_protocol::{AssetId, BatchAuthorisation, BatchId, MemberId, Rejection, RollReason};

use super::{LegacySettlement, freeze::Frozen};
use crate::{
    member_table::iter_member_ids,
    settlement::{
        cover::{AuthorisationOrigin, BatchCaps, BatchCover},
        progress::AnswerState,
        recording::check_order,
    },
};

/// Finds an uncovered frozen debit. It resumes at the one that it found last, which is usually
/// still uncovered.
#[derive(Clone, Debug, Default)]
pub(super) struct ShortfallSearch {
    member_index: usize,
    position_index: usize,
    /// The search found nothing. It is repeated only after a command that can lower a cover.
    is_exhausted: bool,
}

impl ShortfallSearch {
    fn is_anybody_short(&mut self, frozen: &Frozen, cover: &BatchCover) -> bool {
        if self.is_exhausted {
            return false;
        }
        let member_count = cover.caps.len();
        let find_short = |member_index: usize, first_position: usize| {
            let member = MemberId(member_index as u16);
            let mut positions =
                frozen.netted.positions(member).iter().enumerate().skip(first_position);
            let found = positions.find(|(_, position)| {
                position.net < 0 && -position.net > cover.get_cover(member, position.asset).into()
            });
            found.map(|(position_index, _)| (member_index, position_index))
        };
        // A member that has not answered is usually short at its first debit, so those come first.
        let members = (0..member_count).map(|offset| (self.member_index + offset) % member_count);
        let unanswered = members.clone().filter(|index| cover.caps[*index].is_none());
        let answered = members.filter(|index| cover.caps[*index].is_some());
        let found = find_short(self.member_index, self.position_index)
            .or_else(|| unanswered.chain(answered).find_map(|index| find_short(index, 0)));
        match found {
            Some(found) => (self.member_index, self.position_index) = found,
            None => self.is_exhausted = true,
        }
        found.is_some()
    }
}

impl LegacySettlement {
    pub fn iter_answer_states(
        &self,
    ) -> impl Iterator<Item = (BatchId, impl Iterator<Item = (MemberId, AnswerState)>)> {
        self.open_batches.iter().map(|batch| {
            let members = iter_member_ids().zip(&self.members).zip(&batch.caps);
            let called = members.filter(|((member, _), _)| batch.frozen.has_trades(*member));
            let states = called.map(|((member, state), caps)| {
                (member, AnswerState::new(caps.is_some(), state.is_suspended, state.is_absent))
            });
            (batch.frozen.batch_id, states)
        })
    }

    /// Returns whether the batch of [`Self::get_funding_batch`] need not wait for its timeout:
    /// every awaited member has answered, or nobody is short. It is advice for the leader, cheap
    /// enough to ask after every entry, and no result depends on it.
    pub fn is_funding_ready(&mut self) -> bool {
        let (Some(batch), None) = (self.open_batches.front_mut(), &self.closed_batch) else {
            return false;
        };
        let members = || {
            let members = iter_member_ids().zip(&self.members).zip(&batch.caps);
            members.filter(|((member, _), _)| batch.frozen.has_trades(*member))
        };
        if members()
            .all(|((_, state), caps)| caps.is_some() || state.is_suspended || state.is_absent)
        {
            return true;
        }
        let cover = BatchCover { accounts: &self.register.accounts, caps: &batch.caps };
        batch.frozen.carried.is_none()
            && !batch.may_withhold_trades(&self.instructions)
            && !members().any(|((_, state), _)| state.is_suspended)
            && !batch.search.is_anybody_short(&batch.frozen, &cover)
    }

    /// Must follow a command that can lower a cover: a pause keeps funding open after it was ready.
    pub(super) fn resume_shortfall_search(&mut self) {
        self.open_batches.iter_mut().for_each(|batch| batch.search.is_exhausted = false);
    }

    /// A later authorisation replaces an earlier one. Only `CloseFunding` reads it, so the two
    /// cannot both be spent.
    pub(super) fn authorise_batch(
        &mut self,
        member: MemberId,
        sequence: Option<u64>,
        authorisation: &BatchAuthorisation,
        is_automatic: bool,
    ) -> Result<(), Rejection> {
        let BatchAuthorisation { batch_id, call_digest, cash_cap, delivery_caps } =
            authorisation.clone();
        let is_stopped = self.is_funding_stopped(member);
        let batch = self
            .open_batches
            .iter_mut()
            .find(|batch| batch.frozen.batch_id == batch_id && member.to_index() < batch.caps.len())
            .ok_or(Rejection::FundingNotOpen(batch_id))?;
        if batch.frozen.call_digests[member.to_index()] != call_digest {
            return Err(Rejection::CallDigestMismatch(batch_id));
        }
        if is_automatic && is_stopped {
            return Err(Rejection::FundingStopped);
        }
        let (origins, key) = (&mut self.authorisation_origins, (batch_id, member));
        check_order(sequence, origins.get(&key).map(|origin| origin.sequence))?;
        origins
            .extend(sequence.map(|sequence| (key, AuthorisationOrigin { sequence, is_automatic })));
        let caps = Arc::new(BatchCaps { cash_cap, delivery_caps });
        if batch.caps[member.to_index()].replace(caps).is_some() {
            self.resume_shortfall_search();
        }
        self.members[member.to_index()].is_absent = false;
        Ok(())
    }

    pub(super) fn set_funding_switch(&mut self, member: MemberId, is_enabled: bool) {
        self.funding_switches.insert(member, is_enabled);
        self.resume_shortfall_search();
        for batch in self.open_batches.iter_mut().filter(|_| !is_enabled) {
            let origin = self.authorisation_origins.get(&(batch.frozen.batch_id, member));
            // An authorisation from before rules 4 has no origin, and counts as automatic.
            if origin.is_none_or(|origin| origin.is_automatic)
                && let Some(caps) = batch.caps.get_mut(member.to_index())
            {
                *caps = None;
            }
        }
    }

    fn is_funding_stopped(&self, member: MemberId) -> bool {
        self.get_funding_switch(member) == Some(false)
    }

    /// Returns what `member`, which has `shortfalls`, is told in place of `reason`.
    pub(super) fn refine_roll_reason(
        &self,
        cover: &BatchCover,
        member: MemberId,
        shortfalls: &[(AssetId, u128)],
        reason: RollReason,
    ) -> RollReason {
        let (cash, instruments) =
            shortfalls.split_at(shortfalls.partition_point(|(asset, _)| *asset == AssetId::CASH));
        let of_same_kind = match reason {
            RollReason::OwnCash => cash,
            RollReason::OwnSecurities => instruments,
            _ => return reason,
        };
        let relevant = if of_same_kind.is_empty() { shortfalls } else { of_same_kind };
        let exceeds_balance = |&(asset, shortfall): &(AssetId, u128)| {
            let balance = cover.accounts[member.to_index()].balances.get(asset);
            shortfall > u128::from(balance - cover.get_cover(member, asset))
        };
        if relevant.is_empty() || relevant.iter().any(exceeds_balance) {
            reason
        } else if cover.caps[member.to_index()].is_none() && !self.is_funding_stopped(member) {
            RollReason::OwnNoAnswer
        } else {
            RollReason::OwnNotAuthorised
        }
    }
}
