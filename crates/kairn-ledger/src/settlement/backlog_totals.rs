//! The count and value of the backlog under each agreement, kept up to date trade by trade.

use kairn_protocol::{AgreementBacklog, MemberId, Trade};

use super::trade_list::get_counterparty;
use crate::member_table::{get_or_extend, iter_member_ids};

/// `(trade count, value)` by submitter, then by counterparty. Rows grow on demand.
#[derive(Clone, Debug, Default)]
pub(super) struct BacklogTotals(Vec<Vec<(u64, u128)>>);

impl BacklogTotals {
    #[inline]
    pub fn add_trade(&mut self, trade: &Trade, submitter: MemberId) {
        let (trade_count, value) = self.get_total_mut(trade, submitter);
        *trade_count += 1;
        *value += u128::from(trade.amount);
    }

    #[inline]
    pub fn remove_trade(&mut self, trade: &Trade, submitter: MemberId) {
        let (trade_count, value) = self.get_total_mut(trade, submitter);
        *trade_count -= 1;
        *value -= u128::from(trade.amount);
    }

    pub fn list_totals(&self) -> Vec<AgreementBacklog> {
        let mut totals = Vec::new();
        for (submitter, row) in iter_member_ids().zip(&self.0) {
            for (counterparty, &(trade_count, value)) in iter_member_ids().zip(row) {
                if trade_count > 0 {
                    totals.push(AgreementBacklog { submitter, counterparty, trade_count, value });
                }
            }
        }
        totals
    }

    #[inline]
    fn get_total_mut(&mut self, trade: &Trade, submitter: MemberId) -> &mut (u64, u128) {
        let row = get_or_extend(&mut self.0, submitter);
        get_or_extend(row, get_counterparty(trade, submitter))
    }
}
