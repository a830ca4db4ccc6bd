//! The members' agreements, and the unsettled trades that count against them and against the quotas.

use std::sync::Arc;

use kairn_protocol::{
    AgreementLimit, AgreementMode, BatchId, MemberId, TradeRejection, prefetch_line, prefetch_value,
};
use serde::{Deserialize, Serialize};

use crate::{
    book_change::{FinalTotals, PairTotal},
    member_table::get_or_extend,
};

#[derive(Clone, Debug, Default)]
pub(in crate::admission) struct Agreements {
    pub(super) members: Vec<Arc<MemberAgreements>>,
    /// By member: what it grants each submitter for which it has set nothing. It is never trusted.
    pub(super) default_limits: Vec<AgreementLimit>,
    /// The settled batch whose totals are not subtracted yet, and the trades that were added since.
    late_batch: Option<(BatchId, Vec<AddedTrade>)>,
}

/// The submitter, the counterparty and the amount.
type AddedTrade = (MemberId, MemberId, u64);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct MemberAgreements {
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

impl PairState {
    #[inline(always)]
    fn exceeds_limit(&self, limit: AgreementLimit, amount: u64) -> bool {
        limit.get_value().is_some_and(|it| self.unsettled.value + u128::from(amount) > it.into())
    }
}

impl MemberAgreements {
    #[inline(always)]
    fn get_pair(&self, counterparty: MemberId) -> &PairState {
        const UNUSED: PairState =
            PairState { limit: None, unsettled: PairTotal { trade_count: 0, value: 0 } };
        self.pairs.get(counterparty.to_index()).unwrap_or(&UNUSED)
    }
}

/// The result of [`Agreements::borrow_submitter`].
pub(super) struct SubmitterAgreements<'a> {
    submitter: MemberId,
    member: &'a mut MemberAgreements,
    default_limits: &'a [AgreementLimit],
    added_trades: Option<&'a mut Vec<AddedTrade>>,
}

impl SubmitterAgreements<'_> {
    /// Returns the mode of the agreement under which the submitter may add a trade of `amount`.
    #[inline(always)]
    pub fn check_trade(
        &self,
        counterparty: MemberId,
        amount: u64,
    ) -> Result<AgreementMode, TradeRejection> {
        let pair = self.member.get_pair(counterparty);
        let limit = pair.limit.unwrap_or_else(|| self.default_limits[counterparty.to_index()]);
        let mode = limit.get_mode().ok_or(TradeRejection::NoAgreement)?;
        if pair.exceeds_limit(limit, amount) {
            return Err(TradeRejection::AgreementLimitExceeded);
        }
        Ok(mode)
    }

    #[inline(always)]
    pub fn count_pending_trades(&self) -> u64 {
        self.member.pending_count
    }

    #[inline(always)]
    pub fn count_pair_trades(&self, counterparty: MemberId) -> u64 {
        self.member.get_pair(counterparty).unsettled.trade_count
    }

    #[inline(always)]
    pub fn count_batch_trades(&self) -> u32 {
        self.member.batch_count
    }

    #[inline(always)]
    pub fn add_trade(&mut self, counterparty: MemberId, amount: u64) {
        if let Some(added_trades) = &mut self.added_trades {
            added_trades.push((self.submitter, counterparty, amount));
        }
        let unsettled = &mut get_or_extend(&mut self.member.pairs, counterparty).unsettled;
        unsettled.trade_count += 1;
        unsettled.value += u128::from(amount);
        self.member.pending_count += 1;
        self.member.batch_count += 1;
    }
}

impl Agreements {
    pub(super) fn new(
        members: Vec<Arc<MemberAgreements>>,
        default_limits: Vec<AgreementLimit>,
    ) -> Self {
        Self { members, default_limits, late_batch: None }
    }

    pub fn add_members(&mut self, member_count: usize) {
        self.members.resize_with(member_count, Arc::default);
        self.default_limits.resize(member_count, AgreementLimit::default());
    }

    /// Sets all agreements and unsettled trades of `submitter`. `pairs` is by counterparty.
    pub fn set_pairs(&mut self, submitter: MemberId, pairs: Vec<PairState>) {
        let member = self.get_member_mut(submitter);
        member.pending_count = pairs.iter().map(|pair| pair.unsettled.trade_count).sum();
        member.pairs = pairs;
    }

    #[inline(always)]
    pub(super) fn prefetch_submitter(&self, submitter: MemberId) {
        prefetch_value(&*self.members[submitter.to_index()]);
    }

    #[inline(always)]
    pub(super) fn prefetch_pair(&self, submitter: MemberId, counterparty: MemberId) {
        let (pairs, size) = (&self.members[submitter.to_index()].pairs, size_of::<PairState>());
        prefetch_line(pairs, counterparty.to_index() * size);
        prefetch_line(pairs, counterparty.to_index() * size + size - 1);
    }

    /// Borrows what a group of `submitter` changes, with one atomic operation for all its rows.
    #[inline]
    pub(super) fn borrow_submitter(&mut self, submitter: MemberId) -> SubmitterAgreements<'_> {
        SubmitterAgreements {
            submitter,
            member: Arc::make_mut(&mut self.members[submitter.to_index()]),
            default_limits: &self.default_limits,
            added_trades: self.late_batch.as_mut().map(|it| &mut it.1),
        }
    }

    #[inline]
    fn get_member_mut(&mut self, member: MemberId) -> &mut MemberAgreements {
        Arc::make_mut(&mut self.members[member.to_index()])
    }

    /// Returns the agreement that applies, which may be the default of `grantor`.
    #[inline]
    pub fn get_limit(&self, submitter: MemberId, grantor: MemberId) -> AgreementLimit {
        let limit = self.members[submitter.to_index()].get_pair(grantor).limit;
        limit.unwrap_or(self.default_limits[grantor.to_index()])
    }

    pub fn set_limit(&mut self, submitter: MemberId, grantor: MemberId, limit: AgreementLimit) {
        get_or_extend(&mut self.get_member_mut(submitter).pairs, grantor).limit = Some(limit);
    }

    pub fn set_default_limit(&mut self, grantor: MemberId, limit: AgreementLimit) {
        self.default_limits[grantor.to_index()] = limit.to_matched();
    }

    /// Turns every trusted agreement into a matched one.
    pub fn require_matching(&mut self) {
        for pair in self.members.iter_mut().flat_map(|member| &mut Arc::make_mut(member).pairs) {
            pair.limit = pair.limit.map(AgreementLimit::to_matched);
        }
    }

    #[inline]
    pub fn exceeds_limit(&self, submitter: MemberId, counterparty: MemberId, amount: u64) -> bool {
        let pair = self.members[submitter.to_index()].get_pair(counterparty);
        pair.exceeds_limit(self.get_limit(submitter, counterparty), amount)
    }

    #[inline]
    pub fn count_pending_trades(&self, submitter: MemberId) -> u64 {
        self.members[submitter.to_index()].pending_count
    }

    #[inline]
    pub fn count_pair_trades(&self, submitter: MemberId, counterparty: MemberId) -> u64 {
        self.members[submitter.to_index()].get_pair(counterparty).unsettled.trade_count
    }

    pub fn reset_batch_counts(&mut self) {
        for member in self.members.iter_mut().filter(|member| member.batch_count > 0) {
            Arc::make_mut(member).batch_count = 0;
        }
    }

    pub fn get_late_batch(&self) -> Option<BatchId> {
        self.late_batch.as_ref().map(|(batch_id, _)| *batch_id)
    }

    pub fn expect_late_totals(&mut self, batch_id: BatchId) {
        self.late_batch = Some((batch_id, Vec::new()));
    }

    /// The subtraction resets the value of a pair that has no trade left, so it must not see the later trades.
    pub fn subtract_late_totals(&mut self, finals: &FinalTotals) {
        let (_, added) = self.late_batch.take().expect("a batch's totals are late");
        for &(submitter, counterparty, amount) in &added {
            let unsettled =
                &mut self.get_member_mut(submitter).pairs[counterparty.to_index()].unsettled;
            unsettled.trade_count -= 1;
            unsettled.value -= u128::from(amount);
        }
        self.subtract_final_trades(finals);
        for (submitter, counterparty, amount) in added {
            let unsettled =
                &mut self.get_member_mut(submitter).pairs[counterparty.to_index()].unsettled;
            unsettled.trade_count += 1;
            unsettled.value += u128::from(amount);
        }
    }

    pub fn subtract_final_trades(&mut self, finals: &FinalTotals) {
        let members = self.members.iter_mut().zip(&finals.totals);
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
