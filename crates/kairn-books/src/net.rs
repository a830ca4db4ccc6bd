//! The member's own netting, which shares no code with the replicas'.

use std::hint::select_unpredictable;

use kairn_protocol::{AssetId, CarriedTotals, Position, Side, TradeTerms, limits::MAX_INSTRUMENTS};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// A hash table of this many instruments is slower than an array, if at least one in `MAX_IDS_PER_INSTRUMENT` of
/// the array's entries is used. The array also needs no sort.
const MIN_DENSE_COUNT: usize = 1024;
const MAX_IDS_PER_INSTRUMENT: usize = 16;

/// The running net of a set of trades. It is updated as trades arrive, so that answering a funding
/// call costs O(assets), not O(trades).
#[derive(Clone, Debug, Default)]
pub struct Net {
    trade_count: u64,
    cash: i128,
    gross_payments: u128,
    /// By instrument. `sparse` has those beyond its end.
    dense: Vec<i128>,
    sparse: FxHashMap<AssetId, i128>,
}

impl Net {
    #[inline]
    pub fn add_trade(&mut self, terms: &TradeTerms) {
        self.add_terms(terms, 1);
    }

    /// The trade need not be in the set: the counts wrap, and [`NetTotals::add_totals`] undoes that.
    #[inline]
    pub fn remove_trade(&mut self, terms: &TradeTerms) {
        self.add_terms(terms, -1);
    }

    #[inline]
    fn add_terms(&mut self, terms: &TradeTerms, sign: i64) {
        let (amount, quantity) = (i128::from(terms.amount), i128::from(terms.quantity));
        let (amount, quantity) = if sign < 0 { (-amount, -quantity) } else { (amount, quantity) };
        // The side is unpredictable.
        let (payment, cash, receipt) = select_unpredictable(
            terms.side == Side::Buy,
            (amount, -amount, quantity),
            (0, amount, -quantity),
        );
        self.trade_count = self.trade_count.wrapping_add_signed(sign);
        self.gross_payments = self.gross_payments.wrapping_add_signed(payment);
        self.cash += cash;
        match self.dense.get_mut(terms.instrument.to_index()) {
            Some(net) => *net += receipt,
            None => self.add_sparse(terms.instrument, receipt),
        }
    }

    fn add_sparse(&mut self, instrument: AssetId, receipt: i128) {
        let old_count = self.sparse.len();
        *self.sparse.entry(instrument).or_default() += receipt;
        let count = self.sparse.len();
        if count > old_count && count >= MIN_DENSE_COUNT && count.is_power_of_two() {
            let max_length =
                (MAX_INSTRUMENTS + 1).min(self.dense.len() + count * MAX_IDS_PER_INSTRUMENT);
            let lengths = self.sparse.keys().map(|asset| asset.to_index() + 1);
            let Some(length) = lengths.filter(|length| *length <= max_length).max() else { return };
            self.dense.resize(length, 0);
            for (asset, net) in self.sparse.extract_if(|asset, _| asset.to_index() < length) {
                self.dense[asset.to_index()] = net;
            }
        }
    }

    pub fn compute_totals(&self) -> NetTotals {
        let Self { trade_count, gross_payments, .. } = *self;
        NetTotals { trade_count, gross_payments, positions: self.compute_positions() }
    }

    /// Returns the non-zero positions, in ascending order of asset.
    pub fn compute_positions(&self) -> Vec<Position> {
        let placeholder = Position { asset: AssetId::CASH, net: self.cash };
        let mut positions =
            vec![placeholder; 2 + self.dense.iter().filter(|net| **net != 0).count()];
        let mut count = usize::from(self.cash != 0);
        for (id, &net) in (0..).zip(&self.dense) {
            positions[count] = Position { asset: AssetId(id), net };
            count += usize::from(net != 0);
        }
        positions.truncate(count);
        let sparse = self.sparse.iter().filter(|(_, net)| **net != 0);
        positions.extend(sparse.map(|(&asset, &net)| Position { asset, net }));
        positions[count..].sort_unstable_by_key(|position| position.asset);
        positions
    }
}

/// The result of a [`Net`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NetTotals {
    pub trade_count: u64,
    pub gross_payments: u128,
    pub positions: Vec<Position>,
}

impl NetTotals {
    /// Returns these totals with the trades of `other` if `sign` is 1, or without them if it is -1.
    pub fn add_totals(&self, sign: i64, other: &Self) -> Self {
        Self {
            trade_count: self.trade_count.wrapping_add_signed(sign * other.trade_count as i64),
            gross_payments: self
                .gross_payments
                .wrapping_add_signed(i128::from(sign) * other.gross_payments as i128),
            positions: add_positions(&self.positions, sign.into(), &other.positions),
        }
    }

    pub fn summarise(&self) -> CarriedTotals {
        CarriedTotals::from_positions(self.trade_count, self.positions.iter().copied())
    }
}

/// Returns the non-zero sums of `left` and `sign`, which is 1 or -1, times `right`. All are in ascending order of asset.
pub fn add_positions(left: &[Position], sign: i128, right: &[Position]) -> Vec<Position> {
    let mut sums = Vec::with_capacity(left.len() + right.len());
    let (mut left_index, mut right_index) = (0, 0);
    while let (Some(first), Some(second)) = (left.get(left_index), right.get(right_index)) {
        let (has_left, has_right) = (first.asset <= second.asset, second.asset <= first.asset);
        let right_net = select_unpredictable(has_right, second.net, 0);
        let net = select_unpredictable(has_left, first.net, 0)
            + if sign < 0 { -right_net } else { right_net };
        if net != 0 {
            sums.push(Position { asset: first.asset.min(second.asset), net });
        }
        left_index += usize::from(has_left);
        right_index += usize::from(has_right);
    }
    sums.extend(&left[left_index..]);
    let rest = right[right_index..].iter().filter(|position| position.net != 0);
    sums.extend(rest.map(|it| Position { net: sign * it.net, ..*it }));
    sums
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use kairn_protocol::MemberId;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn positions_equal_an_ordered_map_across_changes_of_form() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut net, mut expected) = (Net::default(), BTreeMap::<_, i128>::new());
        let (mut previous, mut change) = (Vec::new(), Net::default());
        for step in 1..=20_000 {
            let id = if step % 50 == 0 { u32::MAX - step } else { rng.random_range(1..40_000) };
            let (side, sign) = [(Side::Buy, 1), (Side::Sell, -1)][rng.random_range(0..2)];
            let (counterparty, instrument) = (MemberId(1), AssetId(id));
            let terms = TradeTerms { side, counterparty, instrument, quantity: 2, amount: 3 };
            net.add_trade(&terms);
            change.remove_trade(&terms);
            *expected.entry(instrument).or_default() += 2 * sign;
            *expected.entry(AssetId::CASH).or_default() -= 3 * sign;
            if step % 500 == 0 {
                expected.retain(|_, net| *net != 0);
                let positions = net.compute_positions();
                assert!(positions.iter().map(|it| (&it.asset, &it.net)).eq(&expected));
                let change = std::mem::take(&mut change).compute_positions();
                assert_eq!(add_positions(&previous, -1, &change), positions);
                assert_eq!(add_positions(&positions, 1, &change), previous);
                previous = positions;
            }
        }
        assert!(!net.dense.is_empty() && !net.sparse.is_empty());
    }
}
