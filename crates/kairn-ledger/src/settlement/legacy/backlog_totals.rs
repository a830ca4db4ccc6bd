//! The count and value of the backlog under each agreement, kept up to date trade by trade.

use std::collections::BTreeSet;

use kairn_protocol::{AgreementBacklog, BacklogSummary, MemberBacklog, MemberId, Trade};

use super::trade_list::get_counterparty;
use crate::member_table::{get_or_extend, iter_member_ids};

#[derive(Clone, Debug, Default)]
pub(super) struct BacklogTotals {
    /// By submitter, then by counterparty. Rows grow on demand.
    totals: Vec<Vec<Total>>,
    /// The submitters with a changed total.
    changed_submitters: BTreeSet<MemberId>,
    /// By party.
    summaries: Vec<BacklogSummary>,
    pub trade_count: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Total {
    value: u128,
    trade_count: u64,
    is_changed: bool,
}

impl BacklogTotals {
    #[inline]
    pub fn add_trade(&mut self, trade: &Trade, submitter: MemberId) {
        let total = self.get_total_mut(trade, submitter);
        total.trade_count += 1;
        total.value += u128::from(trade.amount);
        self.trade_count += 1;
        self.update_summaries(trade, 1);
    }

    #[inline]
    pub fn remove_trade(&mut self, trade: &Trade, submitter: MemberId) {
        let total = self.get_total_mut(trade, submitter);
        total.trade_count -= 1;
        total.value -= u128::from(trade.amount);
        self.trade_count -= 1;
        self.update_summaries(trade, -1);
    }

    pub fn get_summary(&self, member: MemberId) -> BacklogSummary {
        self.summaries.get(member.to_index()).copied().unwrap_or_default()
    }

    #[inline]
    fn update_summaries(&mut self, trade: &Trade, sign: i64) {
        for party in [trade.buyer, trade.seller] {
            get_or_extend(&mut self.summaries, party).add_trade(trade.number, sign);
        }
    }

    pub fn sum_by_member(&self, member_count: usize) -> Vec<MemberBacklog> {
        let members = iter_member_ids().take(member_count);
        let mut sums: Vec<_> =
            members.map(|member| MemberBacklog { member, ..Default::default() }).collect();
        for (submitter_index, row) in self.totals.iter().enumerate() {
            for (counterparty_index, total) in row.iter().enumerate() {
                for index in [submitter_index, counterparty_index] {
                    sums[index].trade_count += total.trade_count;
                    sums[index].value += total.value;
                }
            }
        }
        sums.retain(|sum| sum.trade_count > 0);
        sums.sort_by_key(|sum| std::cmp::Reverse(sum.value));
        sums
    }

    /// Returns the totals that changed since the last call, or all non-zero ones.
    pub fn take_totals(&mut self, lists_changes: bool) -> Vec<AgreementBacklog> {
        let (changed_submitters, mut totals) =
            (std::mem::take(&mut self.changed_submitters), Vec::new());
        for (submitter, row) in iter_member_ids().zip(&mut self.totals) {
            if lists_changes && !changed_submitters.contains(&submitter) {
                continue;
            }
            for (counterparty, total) in iter_member_ids().zip(row) {
                let Total { value, trade_count, is_changed } = *total;
                total.is_changed = false;
                if if lists_changes { is_changed } else { trade_count > 0 } {
                    totals.push(AgreementBacklog { submitter, counterparty, trade_count, value });
                }
            }
        }
        totals
    }

    #[inline]
    fn get_total_mut(&mut self, trade: &Trade, submitter: MemberId) -> &mut Total {
        let row = get_or_extend(&mut self.totals, submitter);
        let total = get_or_extend(row, get_counterparty(trade, submitter));
        if !std::mem::replace(&mut total.is_changed, true) {
            self.changed_submitters.insert(submitter);
        }
        total
    }
}
