//! Standing caps, batch authorisations, the funding switch, and when funding may close.

use std::sync::Arc;

use kairn_protocol::{AssetAmount, AssetId, BatchAuthorisation, BatchId, MemberId, Rejection};

use super::CurrentSettlement;
use crate::{
    member_table::iter_member_ids,
    settlement::{
        cover::{AuthorisationOrigin, BatchCaps},
        progress::AnswerState,
        recording::check_order,
    },
};

impl CurrentSettlement {
    pub fn iter_answer_states(
        &self,
    ) -> impl Iterator<Item = (BatchId, impl Iterator<Item = (MemberId, AnswerState)>)> {
        self.open_batches.iter().map(|batch| {
            let members =
                iter_member_ids().zip(&self.members).zip(batch.calls.iter().zip(&batch.caps));
            let states = members.filter(|(_, (call, _))| call.has_trades).map(
                |((member, state), (_, caps))| {
                    (member, AnswerState::new(caps.is_some(), state.is_suspended, state.is_absent))
                },
            );
            (batch.batch_id, states)
        })
    }

    pub fn is_funding_ready(&self) -> bool {
        let first = self.iter_answer_states().next().filter(|_| self.closed_batch.is_none());
        first.is_some_and(|(_, mut states)| states.all(|(_, state)| state != AnswerState::Awaited))
    }

    pub(super) fn raise_standing_caps(
        &mut self,
        member: MemberId,
        version: u64,
        increments: &[AssetAmount],
    ) -> Result<(), Rejection> {
        let account = &mut self.register.accounts[member.to_index()];
        let cap_increases = &mut self.members[member.to_index()].cap_increases;
        for &AssetAmount { asset, .. } in increments {
            cap_increases.remove_drawn_amounts(asset, account.standing_caps.get(asset));
        }
        account.raise_standing_caps(increments)?;
        for increment in increments.iter().filter(|increment| increment.amount > 0) {
            cap_increases.add_increase(version, *increment);
            self.book.note_cover_change(member, increment.asset);
        }
        Ok(())
    }

    /// Returns the amount that was revoked.
    pub(super) fn revoke_standing_cap(
        &mut self,
        member: MemberId,
        version: u64,
        asset: AssetId,
    ) -> u64 {
        let kept_amount =
            self.members[member.to_index()].cap_increases.revoke_increases(version, asset);
        self.book.note_cover_change(member, asset);
        self.register.accounts[member.to_index()].revoke_standing_cap(asset, kept_amount)
    }

    /// Revokes the member's standing caps, and its authorisations of batches whose funding is open.
    pub(super) fn revoke_authorisations(&mut self, member: MemberId) {
        self.register.accounts[member.to_index()].standing_caps = Arc::default();
        self.members[member.to_index()].cap_increases = Default::default();
        self.book.note_member_change(member);
        self.remove_batch_caps(member, |_| true);
    }

    pub(super) fn set_funding_switch(&mut self, member: MemberId, is_enabled: bool) {
        self.members[member.to_index()].funding_switch = Some(is_enabled);
        self.remove_batch_caps(member, |origin| origin.is_automatic && !is_enabled);
    }

    fn remove_batch_caps(
        &mut self,
        member: MemberId,
        is_removed: impl Fn(AuthorisationOrigin) -> bool,
    ) {
        for batch in &mut self.open_batches {
            if batch
                .calls
                .get(member.to_index())
                .and_then(|call| call.origin)
                .is_some_and(&is_removed)
            {
                batch.caps[member.to_index()] = None;
            }
        }
    }

    /// A later authorisation replaces an earlier one. Only `CloseFunding` reads it, so the two
    /// cannot both be spent.
    pub(super) fn authorise_batch(
        &mut self,
        member: MemberId,
        version: u64,
        authorisation: BatchAuthorisation,
        is_automatic: bool,
    ) -> Result<(), Rejection> {
        let BatchAuthorisation { batch_id, call_digest, cash_cap, delivery_caps } = authorisation;
        let (index, state) = (member.to_index(), &mut self.members[member.to_index()]);
        let batch = self
            .open_batches
            .iter_mut()
            .find(|it| it.batch_id == batch_id && index < it.calls.len());
        let batch = batch.ok_or(Rejection::FundingNotOpen(batch_id))?;
        let call = &mut batch.calls[index];
        if call.digest != call_digest {
            return Err(Rejection::CallDigestMismatch(batch_id));
        }
        if is_automatic && state.funding_switch == Some(false) {
            return Err(Rejection::FundingStopped);
        }
        check_order(Some(version), call.origin.map(|origin| origin.sequence))?;
        call.origin = Some(AuthorisationOrigin { sequence: version, is_automatic });
        batch.caps[index] = Some(Arc::new(BatchCaps { cash_cap, delivery_caps }));
        state.is_absent = false;
        Ok(())
    }
}
