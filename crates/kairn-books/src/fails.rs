//! Why a pending trade waits, for how long it has been due, and whose fault that is.

use std::collections::BTreeMap;

use kairn_protocol::{OptionalTerms, RollReason, TradeDate, TradeNumber, TradeNumberSet};
use serde::{Deserialize, Serialize};

use crate::{
    Books, PendingTrade, TradeInstructions, backlog::is_shortage, business_dates::BusinessDates,
    trade_table::TradeTable,
};

/// The state of a trade that is due, and has not settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fail {
    /// The business days since the one on which the trade was due.
    pub age_days: u16,
    /// See [`Books::find_wait_reason`].
    pub reason: Option<RollReason>,
    pub is_own_fault: bool,
    pub is_counterparty_fault: bool,
}

/// The fails after a day's last batch, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayFails(Vec<(Fail, TradeNumberSet)>);

impl DayFails {
    /// Returns the trades in ascending order.
    pub fn list_trades(&self) -> Vec<(TradeNumber, Fail)> {
        let trades = self.0.iter().flat_map(|(fail, numbers)| numbers.iter().map(|it| (it, *fail)));
        let mut trades = Vec::from_iter(trades);
        trades.sort_by_key(|(number, _)| *number);
        trades
    }
}

impl Books {
    /// Returns why a trade cannot settle now under rules 6, whatever its parties' cover.
    pub fn find_parking_reason(&self, pending: &PendingTrade) -> Option<RollReason> {
        let reason = self.account.find_parking_reason(self.checkpoint.member, &pending.into());
        // A trade that a close has tried was due, and had no pending predecessor.
        if reason
            .is_some_and(|it| !matches!(it, RollReason::Suspended | RollReason::InstrumentBlocked))
            || pending.roll_reason.is_some_and(is_shortage)
        {
            return reason;
        }
        match pending.trade.optional_terms {
            Some(OptionalTerms { settlement_date: Some(date), .. })
                if date > self.get_due_date() =>
            {
                Some(RollReason::NotDue)
            }
            Some(OptionalTerms { after: Some((date, id)), .. })
                if self.iter_family(date, id.compute_key()).next().is_some() =>
            {
                Some(RollReason::AwaitsPredecessor)
            }
            _ => reason.or(self.is_network_closed().then_some(RollReason::NetworkClosed)),
        }
    }

    /// Returns `None` if the trade waits only for its next batch. Unlike the reason of the last roll, this follows the
    /// instructions and suspensions since then.
    pub fn find_wait_reason(&self, pending: &PendingTrade) -> Option<RollReason> {
        self.find_parking_reason(pending).or(pending.roll_reason.filter(|it| is_shortage(*it)))
    }

    /// A trade without a settlement date is due on the business date of the batch that accepted it, or its root.
    fn find_due_date(&self, table: &TradeTable, index: usize) -> TradeDate {
        let rows = table.get_rows();
        rows.get_settlement_date(index).unwrap_or_else(|| {
            let batch_id = rows.get_root_number(index).batch_id();
            self.account.current.dates.find_date(batch_id).unwrap_or(table.get_trade_date(index))
        })
    }

    /// Returns `None` unless the trade is pending, is due, and is neither cancelled nor split.
    pub fn find_fail(&self, number: TradeNumber) -> Option<Fail> {
        let (table, index) = self.find_row(number)?;
        Some(self.describe_fail(&self.account.current.dates, (table, index))?.1)
    }

    #[inline]
    fn describe_fail(
        &self,
        dates: &BusinessDates,
        (table, index): (&TradeTable, usize),
    ) -> Option<(PendingTrade, Fail)> {
        let age_days = dates.compute_age(self.find_due_date(table, index))?;
        let pending = self.update_reason(table.get_pending(index));
        let reason = self.find_wait_reason(&pending);
        if let Some(RollReason::Cancelling | RollReason::Split) = reason {
            return None;
        }
        let TradeInstructions { own, counterparty } = self.get_instructions(pending.trade.number);
        let (is_suspended, is_own_submission) =
            (reason == Some(RollReason::Suspended), pending.trade.is_own_submission);
        let is_unavailable =
            self.is_suspended() || self.is_available(self.checkpoint.member) == Some(false);
        let fail = Fail {
            age_days,
            reason,
            is_own_fault: own.is_held
                || (pending.is_unmatched && !is_own_submission)
                || (is_suspended && is_unavailable)
                || reason.is_some_and(RollReason::is_own_shortage),
            is_counterparty_fault: counterparty.is_held
                || (pending.is_unmatched && is_own_submission)
                || (is_suspended && !is_unavailable)
                || reason.is_some_and(RollReason::is_counterparty_shortage),
        };
        Some((pending, fail))
    }

    /// Returns the trades that were due at the last settled batch and did not settle, in ascending order.
    pub fn iter_fails(&self) -> impl Iterator<Item = (PendingTrade, Fail)> {
        let dates = &self.checkpoint.account.current.dates;
        self.checkpoint.backlog.iter_tables().flat_map(move |table| {
            table
                .iter_indexes(|_| true)
                .filter_map(move |index| self.describe_fail(dates, (table, index)))
        })
    }

    pub(crate) fn collect_fails(&self) -> DayFails {
        let mut sets = BTreeMap::<_, TradeNumberSet>::new();
        for (pending, fail) in self.iter_fails() {
            sets.entry(fail).or_default().push(pending.trade.number);
        }
        DayFails(sets.into_iter().collect())
    }
}
