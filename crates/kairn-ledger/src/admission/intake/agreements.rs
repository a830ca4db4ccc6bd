//! The members' agreements, and the unsettled trades that count against them and against the quotas.

use std::sync::Arc;

use kairn_protocol::{
    AgreementLimit, AgreementMode, BatchId, MemberId, TradeRejection, prefetch_line,
};
use serde::{Deserialize, Serialize};

use crate::{
    book_change::{FinalTotals, PairTotal},
    member_table::get_or_extend,
};

#[derive(Clone, Debug, Default)]
pub(in crate::admission) struct Agreements {
    pub(super) members: Vec<Arc<MemberAgreements>>,
    /// The settled batch whose totals are not subtracted yet, and the trades that were added since.
    late_batch: Option<(BatchId, Vec<AddedTrade>)>,
}

/// The submitter, the counterparty and the amount.
type AddedTrade = (MemberId, MemberId, u64);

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
    pub(super) fn new(members: Vec<Arc<MemberAgreements>>) -> Self {
        Self { members, late_batch: None }
    }

    pub fn add_members(&mut self, member_count: usize) {
        self.members.resize_with(member_count, Arc::default);
    }

    /// Sets all agreements and unsettled trades of `submitter`. `pairs` is by counterparty.
    pub fn set_pairs(&mut self, submitter: MemberId, pairs: Vec<PairState>) {
        let member = self.get_member_mut(submitter);
        member.pending_count = pairs.iter().map(|pair| pair.unsettled.trade_count).sum();
        member.pairs = pairs;
    }

    #[inline]
    fn get_pair(&self, submitter: MemberId, counterparty: MemberId) -> PairState {
        let pairs = &self.members[submitter.to_index()].pairs;
        pairs.get(counterparty.to_index()).copied().unwrap_or_default()
    }

    #[inline]
    pub fn prefetch_pair(&self, submitter: MemberId, counterparty: MemberId) {
        let (pairs, size) = (&self.members[submitter.to_index()].pairs, size_of::<PairState>());
        [0, size - 1]
            .into_iter()
            .for_each(|it| prefetch_line(pairs, counterparty.to_index() * size + it));
    }

    #[inline]
    fn get_member_mut(&mut self, member: MemberId) -> &mut MemberAgreements {
        Arc::make_mut(&mut self.members[member.to_index()])
    }

    /// Returns the agreement that applies, which may be the default of `grantor`.
    #[inline]
    pub fn get_limit(&self, submitter: MemberId, grantor: MemberId) -> AgreementLimit {
        let limit = self.get_pair(submitter, grantor).limit;
        limit.unwrap_or_else(|| self.members[grantor.to_index()].default_limit)
    }

    pub fn set_limit(&mut self, submitter: MemberId, grantor: MemberId, limit: AgreementLimit) {
        get_or_extend(&mut self.get_member_mut(submitter).pairs, grantor).limit = Some(limit);
    }

    pub fn set_default_limit(&mut self, grantor: MemberId, limit: AgreementLimit) {
        self.get_member_mut(grantor).default_limit = limit.to_matched();
    }

    /// Turns every trusted agreement into a matched one.
    pub fn require_matching(&mut self) {
        for pair in self.members.iter_mut().flat_map(|member| &mut Arc::make_mut(member).pairs) {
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
        let mode = self
            .get_limit(submitter, counterparty)
            .get_mode()
            .ok_or(TradeRejection::NoAgreement)?;
        if self.exceeds_limit(submitter, counterparty, amount) {
            return Err(TradeRejection::AgreementLimitExceeded);
        }
        Ok(mode)
    }

    #[inline]
    pub fn exceeds_limit(&self, submitter: MemberId, counterparty: MemberId, amount: u64) -> bool {
        let total = self.get_pair(submitter, counterparty).unsettled.value + u128::from(amount);
        self.get_limit(submitter, counterparty)
            .get_value()
            .is_some_and(|value| total > value.into())
    }

    #[inline]
    pub fn count_pending_trades(&self, submitter: MemberId) -> u64 {
        self.members[submitter.to_index()].pending_count
    }

    #[inline]
    pub fn count_pair_trades(&self, submitter: MemberId, counterparty: MemberId) -> u64 {
        self.get_pair(submitter, counterparty).unsettled.trade_count
    }

    #[inline]
    pub fn count_batch_trades(&self, submitter: MemberId) -> u32 {
        self.members[submitter.to_index()].batch_count
    }

    #[inline]
    pub fn add_trade(&mut self, submitter: MemberId, counterparty: MemberId, amount: u64) {
        if let Some((_, added)) = &mut self.late_batch {
            added.push((submitter, counterparty, amount));
        }
        let member = self.get_member_mut(submitter);
        let unsettled = &mut get_or_extend(&mut member.pairs, counterparty).unsettled;
        unsettled.trade_count += 1;
        unsettled.value += u128::from(amount);
        member.pending_count += 1;
        member.batch_count += 1;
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
