//! The net cash of each pair of members in a set of trades, kept as trades come and go.

use std::hint::select_unpredictable;

use kairn_protocol::{MemberId, prefetch_line};

use super::record::Record;
use crate::pairs::{count_pairs, get_pair_index};

/// One member's cash in a set of trades.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CashTotals {
    pub sales: i128,
    pub purchases: i128,
    pub trade_count: i64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct CashEdges {
    /// By pair index: the net that the lower member receives.
    nets: Vec<i128>,
    /// By pair index.
    trade_counts: Vec<u32>,
    /// By member, up to the highest that ever had a trade.
    totals: Vec<CashTotals>,
    edge_count: u64,
}

impl CashEdges {
    /// Adds the trade if `sign` is 1, and removes it if `sign` is -1.
    #[inline]
    pub fn update(&mut self, record: &Record, sign: i32) {
        let (buyer, seller) = (record.buyer(), record.seller());
        self.reserve_members(buyer.max(seller).to_index() + 1);
        let amount = i128::from(record.amount as i64 * i64::from(sign));
        let receipt = select_unpredictable(seller < buyer, amount, -amount);
        self.update_pair(get_pair_index(buyer, seller), receipt, sign);
        self.totals[buyer.to_index()].purchases += amount;
        self.totals[seller.to_index()].sales += amount;
        for party in [buyer, seller] {
            self.totals[party.to_index()].trade_count += i64::from(sign);
        }
    }

    #[inline]
    pub fn prefetch_pair(&self, buyer: MemberId, seller: MemberId) {
        let pair = get_pair_index(buyer, seller);
        prefetch_line(&self.nets, pair * size_of::<i128>());
        prefetch_line(&self.trade_counts, pair * size_of::<u32>());
    }

    /// Adds the trades of `other` if `sign` is 1, and removes them if `sign` is -1.
    pub fn add_edges(&mut self, other: &Self, sign: i32) {
        self.reserve_members(other.totals.len());
        for (pair, (net, count)) in other.nets.iter().zip(&other.trade_counts).enumerate() {
            let count = i32::try_from(*count).expect("a pair has below 2^31 trades");
            self.update_pair(pair, i128::from(sign) * net, sign * count);
        }
        for (totals, other) in self.totals.iter_mut().zip(&other.totals) {
            totals.sales += i128::from(sign) * other.sales;
            totals.purchases += i128::from(sign) * other.purchases;
            totals.trade_count += i64::from(sign) * other.trade_count;
        }
    }

    #[inline]
    fn update_pair(&mut self, pair: usize, receipt: i128, count_change: i32) {
        self.nets[pair] += receipt;
        let old_count = self.trade_counts[pair];
        let count = old_count.strict_add_signed(count_change);
        self.trade_counts[pair] = count;
        self.edge_count = self.edge_count + u64::from(count > 0) - u64::from(old_count > 0);
    }

    #[inline]
    fn reserve_members(&mut self, member_count: usize) {
        if self.totals.len() < member_count {
            self.totals.resize(member_count, CashTotals::default());
            self.nets.resize(count_pairs(member_count), 0);
            self.trade_counts.resize(count_pairs(member_count), 0);
        }
    }

    /// Returns the net cash that `member` receives from `counterparty`, which is another member.
    #[inline]
    pub fn get_receipt(&self, member: MemberId, counterparty: MemberId) -> i128 {
        let net = self.nets.get(get_pair_index(member, counterparty)).copied().unwrap_or(0);
        if member < counterparty { net } else { -net }
    }

    #[inline]
    pub fn has_edge(&self, first: MemberId, second: MemberId) -> bool {
        self.trade_counts.get(get_pair_index(first, second)).is_some_and(|count| *count > 0)
    }

    #[inline]
    pub fn get_totals(&self, member: MemberId) -> CashTotals {
        self.totals.get(member.to_index()).copied().unwrap_or_default()
    }

    /// Returns a bound above every member that has a trade.
    pub fn member_bound(&self) -> usize {
        self.totals.len()
    }

    pub fn edge_count(&self) -> u64 {
        self.edge_count
    }

    pub fn count_trades(&self) -> usize {
        self.totals.iter().map(|totals| totals.trade_count as usize).sum::<usize>() / 2
    }

    pub fn sum_amounts(&self) -> u128 {
        self.totals.iter().map(|totals| totals.purchases.unsigned_abs()).sum()
    }
}

/// Returns each member's sum of net debits to the individual counterparties, in the union of `sets`.
pub(super) fn compute_worst_cases(sets: [&CashEdges; 2], member_count: usize) -> Vec<u128> {
    let mut worst_cases = vec![0; member_count];
    for high in 1..sets[0].member_bound().max(sets[1].member_bound()) {
        for low in 0..high {
            let [first, second] = sets.map(|set| set.nets.get(count_pairs(high) + low));
            let net = first.unwrap_or(&0) + second.unwrap_or(&0);
            worst_cases[select_unpredictable(net < 0, low, high)] += net.unsigned_abs();
        }
    }
    worst_cases
}
