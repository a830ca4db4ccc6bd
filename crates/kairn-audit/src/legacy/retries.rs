//! Checks which rolled trades rejoin a batch, before rules 4.
//!
//! The ledger chooses the slice of a backlog that exceeds `max_retry_trades`. A smaller backlog must
//! rejoin whole, and from rules 3 the trades of absent members must not displace the others.

use kairn_protocol::{BatchId, Capability, FundingCall};

use super::{pending::FrozenBatch, pending_trade::PendingTrade};
use crate::{
    Auditor, ViolationKind,
    funding::FundingBatch,
    parties::{get_parties, iter_member_ids},
    violation::{Check, require},
};

/// The limit on the retries of absent members is `max_retry_trades` divided by this, rounded up.
const ABSENT_SLICE_DIVISOR: usize = 10;

impl Auditor {
    /// Moves the trades that `calls` retry out of the rolled trades.
    pub(crate) fn take_retried_trades(
        &mut self,
        batch_id: BatchId,
        calls: &[FundingCall],
    ) -> Check<Vec<PendingTrade>> {
        let mut numbers: Vec<_> = calls.iter().flat_map(|call| call.retried.iter()).collect();
        self.workers.sort_items(&mut numbers);
        numbers.dedup();
        let retried = self
            .legacy
            .pending
            .rolled
            .take_trades(&numbers)
            .map_err(ViolationKind::InvalidRetry)?;
        if let Some(pending) = retried.iter().find(|pending| self.is_withheld(pending)) {
            return Err(ViolationKind::WithheldRetry(pending.trade.number));
        }

        let max_count = self.directory.parameters.max_retry_trades as usize;
        require(retried.len() <= max_count, ViolationKind::ExcessRetries(retried.len()))?;
        let is_backlog_sliced = !self.check_none_omitted(max_count - retried.len(), |_| true)?;
        if is_backlog_sliced && self.schedule.get_rules(batch_id).has(Capability::AbsentRetryLimit)
        {
            self.check_absent_slice(&retried, max_count)?;
        }
        Ok(retried)
    }

    /// Marks the members that missed the call of `batch`, in which a trade rolled.
    pub(crate) fn mark_absent_members(&mut self, batch: &FrozenBatch, funding: &FundingBatch) {
        for (member, call) in iter_member_ids(batch.calls.len()).zip(&batch.calls) {
            self.accounts[member.to_index()].is_absent |=
                funding.calls[member.to_index()].authorisation.is_none()
                    && !call.trade_indexes.is_empty()
                    && !self.directory.suspended_members.contains(&member);
        }
    }

    fn check_absent_slice(&self, retried: &[PendingTrade], max_count: usize) -> Check {
        let is_absent: Vec<bool> = (self.accounts.iter())
            .map(|account| account.is_absent && !account.has_standing_cap())
            .collect();
        let is_fundable = |pending: &PendingTrade| {
            !get_parties(&pending.trade).iter().any(|party| is_absent[party.to_index()])
        };
        let max_absent_count = max_count.div_ceil(ABSENT_SLICE_DIVISOR);
        let fundable_count = retried.iter().filter(|pending| is_fundable(pending)).count();
        let Some(free_count) = (max_count - max_absent_count).checked_sub(fundable_count) else {
            return Ok(());
        };
        let absent_count = retried.len() - fundable_count;
        let has_all_fundable = self.check_none_omitted(free_count, is_fundable)?;
        require(
            !has_all_fundable || absent_count <= max_absent_count,
            ViolationKind::ExcessAbsentRetries(absent_count),
        )
    }

    /// Returns whether no trade that `is_selected` accepts still waits. If some do, they must be more
    /// than `free_count`, the number that could still have rejoined.
    fn check_none_omitted(
        &self,
        free_count: usize,
        is_selected: impl Fn(&PendingTrade) -> bool,
    ) -> Check<bool> {
        let omitted =
            self.legacy.pending.rolled.iter().filter(|it| is_selected(it) && !self.is_withheld(it));
        let omitted_count = omitted.take(free_count + 1).count();
        let is_allowed = omitted_count == 0 || omitted_count > free_count;
        require(is_allowed, ViolationKind::MissingRetries(omitted_count))?;
        Ok(omitted_count == 0)
    }

    pub(crate) fn is_withheld(&self, pending: &PendingTrade) -> bool {
        self.legacy.pending.find_withholding(&pending.trade, &self.directory).is_some()
    }
}
