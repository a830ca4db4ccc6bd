//! The members' agreements, and the unsettled trades that count against them and against the quotas.

use std::sync::Arc;

use kairn_protocol::{AgreementLimit, AgreementMode, MemberId, TradeRejection, prefetch_line};
use serde::{Deserialize, Serialize};

use crate::{
    book_change::{FinalTotals, PairTotal},
    member_table::get_or_extend,
};

/// By member.
#[derive(Clone, Debug, Default)]
pub(in crate::admission) struct Agreements(pub(super) Vec<Arc<MemberAgreements>>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct MemberAgreements {
    /// What this member grants each submitter for which it has set nothing. It is never trusted.
    default_limit: AgreementLimit,
    /// By counterparty, with this member as the submitter.
    pairs: Vec<PairState>,
    /// The sum of the trade counts of `pairs`.
    pending_count: u64,
    /// This member's new trades in the collecting batch.
    batch_count: u32,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(in crate::admission) struct PairState {
    /// What the counterparty has granted the submitter, if it has set that.
    pub limit: Option<AgreementLimit>,
    pub unsettled: PairTotal,
}

impl Agreements {
    pub fn add_members(&mut self, member_count: usize) {
        self.0.resize_with(member_count, Arc::default);
    }

    /// Sets all agreements and unsettled trades of `submitter`. `pairs` is by counterparty.
    pub fn set_pairs(&mut self, submitter: MemberId, pairs: Vec<PairState>) {
        let member = self.get_member_mut(submitter);
        member.pending_count = pairs.iter().map(|pair| pair.unsettled.trade_count).sum();
        member.pairs = pairs;
    }

    #[inline]
    fn get_pair(&self, submitter: MemberId, counterparty: MemberId) -> PairState {
        let pairs = &self.0[submitter.to_index()].pairs;
        pairs.get(counterparty.to_index()).copied().unwrap_or_default()
    }

    #[inline]
    pub fn prefetch_pair(&self, submitter: MemberId, counterparty: MemberId) {
        let (pairs, size) = (&self.0[submitter.to_index()].pairs, size_of::<PairState>());
        [0, size - 1]
            .into_iter()
            .for_each(|it| prefetch_line(pairs, counterparty.to_index() * size + it));
    }

    #[inline]
    fn get_member_mut(&mut self, member: MemberId) -> &mut MemberAgreements {
        Arc::make_mut(&mut self.0[member.to_index()])
    }

    /// Returns the agreement that applies, which may be the default of `grantor`.
    #[inline]
    pub fn get_limit(&self, submitter: MemberId, grantor: MemberId) -> AgreementLimit {
        let limit = self.get_pair(submitter, grantor).limit;
        limit.unwrap_or_else(|| self.0[grantor.to_index()].default_limit)
    }

    pub fn set_limit(&mut self, submitter: MemberId, grantor: MemberId, limit: AgreementLimit) {
        get_or_extend(&mut self.get_member_mut(submitter).pairs, grantor).limit = Some(limit);
    }

    pub fn set_default_limit(&mut self, grantor: MemberId, limit: AgreementLimit) {
        self.get_member_mut(grantor).default_limit = limit.to_matched();
    }

    /// Turns every trusted agreement into a matched one.
    pub fn require_matching(&mut self) {
        for pair in self.0.iter_mut().flat_map(|member| &mut Arc::make_mut(member).pairs) {
            pair.limit = pair.limit.map(AgreementLimit::to_matched);
        }
    }

    /// Returns the mode of the agreement under which `submitter` may add a trade of `amount`.
    #[inline]
    pub fn check_trade(
        &self,
        submitter: MemberId,
        counterparty: MemberId,
        amount: u64,
    ) -> Result<AgreementMode, TradeRejection> {
        let limit = self.get_limit(submitter, counterparty);
        let mode = limit.get_mode().ok_or(TradeRejection::NoAgreement)?;
        let total = self.get_pair(submitter, counterparty).unsettled.value + u128::from(amount);
        if limit.get_value().is_some_and(|value| total > value.into()) {
            return Err(TradeRejection::AgreementLimitExceeded);
        }
        Ok(mode)
    }

    #[inline]
    pub fn count_pending_trades(&self, submitter: MemberId) -> u64 {
        self.0[submitter.to_index()].pending_count
    }

    #[inline]
    pub fn count_pair_trades(&self, submitter: MemberId, counterparty: MemberId) -> u64 {
        self.get_pair(submitter, counterparty).unsettled.trade_count
    }

    #[inline]
    pub fn count_batch_trades(&self, submitter: MemberId) -> u32 {
        self.0[submitter.to_index()].batch_count
    }

    #[inline]
    pub fn add_trade(&mut self, submitter: MemberId, counterparty: MemberId, amount: u64) {
        let member = self.get_member_mut(submitter);
        let unsettled = &mut get_or_extend(&mut member.pairs, counterparty).unsettled;
        unsettled.trade_count += 1;
        unsettled.value += u128::from(amount);
        member.pending_count += 1;
        member.batch_count += 1;
    }

    pub fn reset_batch_counts(&mut self) {
        for member in self.0.iter_mut().filter(|member| member.batch_count > 0) {
            Arc::make_mut(member).batch_count = 0;
        }
    }

    pub fn subtract_final_trades(&mut self, finals: &FinalTotals) {
        let members = self.0.iter_mut().zip(&finals.totals);
        for (member, totals) in members.filter(|(_, totals)| !totals.is_empty()) {
            let member = Arc::make_mut(member);
            for (PairState { unsettled, .. }, total) in member.pairs.iter_mut().zip(totals) {
                member.pending_count -= total.trade_count;
                unsettled.trade_count -= total.trade_count;
                // A total from earlier rules may be an upper bound.
                unsettled.value =
                    if unsettled.trade_count == 0 { 0 } else { unsettled.value - total.value };
            }
        }
    }
}
