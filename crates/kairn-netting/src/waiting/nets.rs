//! One member's waiting trades, netted per counterparty and instrument.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::{AssetId, CarriedTotals, MemberId, Position, Side, TradeTerms};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pair {
    /// The net cash that the member receives.
    pub cash: i128,
    pub trade_count: u32,
}

/// Packed, because the alignment of `i128` would add a third to its size.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed(4))]
struct Leg {
    /// The net quantity that the member receives.
    quantity: i128,
    /// By [`Side`].
    trade_counts: [u32; 2],
}

#[derive(Clone, Debug, Default)]
pub(super) struct MemberNets {
    pub totals: CarriedTotals,
    pub sale_count: u64,
    pub gross_purchases: u128,
    pub pairs: BTreeMap<MemberId, Pair>,
    legs: BTreeMap<(AssetId, MemberId), Leg>,
    /// A superset of the instruments whose debit legs exceed the member's cover. Without a new
    /// debit, exclusion cannot make it short of any other.
    pub at_risk_assets: BTreeSet<AssetId>,
}

impl MemberNets {
    /// Adds a trade if `sign` is 1, or subtracts it if `sign` is -1.
    #[inline]
    pub fn add_trade(&mut self, terms: &TradeTerms, sign: i32) {
        let TradeTerms { side, counterparty, instrument, .. } = *terms;
        let direction = i128::from(if side == Side::Buy { sign } else { -sign });
        let (quantity, cash) =
            (direction * i128::from(terms.quantity), -direction * i128::from(terms.amount));
        self.totals.trade_count = self.totals.trade_count.strict_add_signed(sign.into());
        self.totals.add_position(Position { asset: AssetId::CASH, net: cash });
        self.totals.add_position(Position { asset: instrument, net: quantity });
        match side {
            Side::Buy => self.gross_purchases = self.gross_purchases.strict_add_signed(-cash),
            Side::Sell => self.sale_count = self.sale_count.strict_add_signed(sign.into()),
        }

        let pair = self.pairs.entry(counterparty).or_default();
        *pair =
            Pair { cash: pair.cash + cash, trade_count: pair.trade_count.strict_add_signed(sign) };
        if pair.trade_count == 0 {
            self.pairs.remove(&counterparty);
        }
        let leg = self.legs.entry((instrument, counterparty)).or_default();
        let mut trade_counts = leg.trade_counts;
        trade_counts[side as usize] = trade_counts[side as usize].strict_add_signed(sign);
        *leg = Leg { quantity: leg.quantity + quantity, trade_counts };
        if trade_counts == [0; 2] {
            self.legs.remove(&(instrument, counterparty));
        } else if quantity < 0 {
            self.at_risk_assets.insert(instrument);
        }
    }

    pub fn count_legs(&self) -> u64 {
        self.legs.len() as u64
    }

    pub fn has_leg(&self, asset: AssetId, counterparty: MemberId) -> bool {
        self.legs.contains_key(&(asset, counterparty))
    }

    /// Returns each counterparty in the instrument `asset`, and the net quantity received from it.
    #[inline]
    pub fn iter_legs(&self, asset: AssetId) -> impl Iterator<Item = (MemberId, i128)> {
        self.find_legs(asset).map(|(counterparty, leg)| (counterparty, leg.quantity))
    }

    /// Returns the counterparties of the member's purchases of `asset`.
    pub fn iter_sellers(&self, asset: AssetId) -> impl Iterator<Item = MemberId> {
        let legs =
            self.find_legs(asset).filter(|(_, leg)| leg.trade_counts[Side::Buy as usize] > 0);
        legs.map(|(counterparty, _)| counterparty)
    }

    #[inline]
    fn find_legs(&self, asset: AssetId) -> impl Iterator<Item = (MemberId, &Leg)> {
        let legs = self.legs.range((asset, MemberId(0))..);
        legs.take_while(move |(key, _)| key.0 == asset).map(|(key, leg)| (key.1, leg))
    }

    #[inline]
    pub fn record_cover_change(&mut self, asset: AssetId, get_cover: impl FnOnce() -> u64) {
        let worst_case = sum_debits(self.iter_legs(asset));
        if worst_case > 0 && worst_case > get_cover().into() {
            self.at_risk_assets.insert(asset);
        }
    }

    pub fn record_account_change(&mut self) {
        let debits = self.legs.iter().filter(|(_, leg)| leg.quantity < 0);
        let mut assets: Vec<_> = debits.map(|(key, _)| key.0).collect();
        assets.dedup();
        self.at_risk_assets = assets.into_iter().collect();
    }
}

/// Returns the sum of the debits among `legs`, as a positive number.
#[inline]
pub(super) fn sum_debits(legs: impl Iterator<Item = (MemberId, i128)>) -> i128 {
    legs.map(|(_, quantity)| -quantity.min(0)).sum()
}
