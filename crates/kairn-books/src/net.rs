//! The member's own netting, which shares no code with the replicas'.

use kairn_protocol::{AssetId, CarriedTotals, Position, Side, TradeTerms};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The running net of a set of trades. It is updated as trades arrive, so that answering a funding
/// call costs O(assets), not O(trades).
#[derive(Clone, Debug, Default)]
pub struct Net {
    trade_count: u64,
    cash: i128,
    gross_payments: u128,
    instruments: FxHashMap<AssetId, i128>,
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
        let instrument = self.instruments.entry(terms.instrument).or_default();
        self.trade_count = self.trade_count.wrapping_add_signed(sign);
        if terms.side == Side::Buy {
            self.gross_payments = self.gross_payments.wrapping_add_signed(amount);
            (self.cash, *instrument) = (self.cash - amount, *instrument + quantity);
        } else {
            (self.cash, *instrument) = (self.cash + amount, *instrument - quantity);
        }
    }

    pub fn compute_totals(&self) -> NetTotals {
        let Self { trade_count, gross_payments, .. } = *self;
        NetTotals { trade_count, gross_payments, positions: self.compute_positions() }
    }

    /// Returns the non-zero positions, in ascending order of asset.
    pub fn compute_positions(&self) -> Vec<Position> {
        let nets = std::iter::once((&AssetId::CASH, &self.cash)).chain(&self.instruments);
        let mut positions: Vec<_> = nets
            .filter(|(_, net)| **net != 0)
            .map(|(asset, net)| Position { asset: *asset, net: *net })
            .collect();
        positions.sort_unstable_by_key(|position| position.asset);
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

/// Returns the non-zero sums of `left` and `sign` times `right`. All are in ascending order of asset.
pub fn add_positions(left: &[Position], sign: i128, right: &[Position]) -> Vec<Position> {
    let mut sums = Vec::with_capacity(left.len() + right.len());
    let mut left = left.iter().peekable();
    for &Position { asset, net } in right {
        sums.extend(std::iter::from_fn(|| left.next_if(|position| position.asset < asset)));
        let left_position = left.next_if(|position| position.asset == asset);
        let net = left_position.map_or(0, |position| position.net) + sign * net;
        sums.extend((net != 0).then_some(Position { asset, net }));
    }
    sums.extend(left);
    sums
}
