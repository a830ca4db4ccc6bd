//! One member's waiting trades, netted per counterparty and instrument.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use hashbrown::HashMap;
use kairn_protocol::{AssetId, CarriedTotals, MemberId, Position, Side, TradeTerms};
use smallvec::SmallVec;

use crate::prefetch::{PREFETCH_COUNT, prefetch_values};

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
    counterparty: MemberId,
}

/// The sum of an instrument's debit legs. Packed like [`Leg`].
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed(4))]
struct WorstCase(i128);

#[derive(Clone, Debug, Default)]
pub(super) struct MemberNets {
    pub totals: CarriedTotals,
    pub sale_count: u64,
    pub gross_purchases: u128,
    pub pairs: BTreeMap<MemberId, Pair>,
    /// By instrument, in ascending order of counterparty. No list is empty.
    legs: HashMap<AssetId, SmallVec<[Leg; 1]>>,
    pub leg_count: u64,
    /// By instrument, without zeros. Every new debit is looked up here, and this is smaller than `legs`.
    worst_cases: HashMap<AssetId, WorstCase>,
    /// A superset of the instruments whose debit legs exceed the member's cover. Without a new
    /// debit, exclusion cannot make it short of any other.
    pub at_risk_assets: FixedBitSet,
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
        let legs = self.legs.entry(instrument).or_default();
        let index = find_leg(legs, counterparty).unwrap_or_else(|index| {
            legs.insert(index, Leg { counterparty, ..Leg::default() });
            self.leg_count += 1;
            index
        });
        let mut trade_counts = legs[index].trade_counts;
        trade_counts[side as usize] = trade_counts[side as usize].strict_add_signed(sign);
        let old_quantity = legs[index].quantity;
        legs[index] = Leg { quantity: old_quantity + quantity, trade_counts, counterparty };
        let debit_change = old_quantity.min(0) - (old_quantity + quantity).min(0);
        if debit_change != 0 {
            let worst_case = self.worst_cases.entry(instrument).or_default();
            *worst_case = WorstCase(worst_case.0 + debit_change);
            if matches!(*worst_case, WorstCase(0)) {
                self.worst_cases.remove(&instrument);
            }
        }
        if trade_counts == [0; 2] {
            legs.remove(index);
            self.leg_count -= 1;
            if legs.is_empty() {
                self.legs.remove(&instrument);
            }
        } else if quantity < 0 {
            self.at_risk_assets.grow_and_insert(instrument.to_index());
        }
    }

    /// Returns the sum of the debit legs in the instrument `asset`, as a positive number.
    #[inline]
    pub fn get_worst_case(&self, asset: AssetId) -> i128 {
        self.worst_cases.get(&asset).map_or(0, |worst_case| worst_case.0)
    }

    /// Prefetches the legs that at most `PREFETCH_COUNT` instruments and counterparties identify.
    #[inline]
    pub fn prefetch_legs(&self, keys: impl Iterator<Item = (AssetId, MemberId)> + Clone) {
        let mut lists: [&[Leg]; PREFETCH_COUNT] = [&[]; _];
        keys.clone().zip(&mut lists).for_each(|((asset, _), legs)| *legs = self.get_legs(asset));
        prefetch_values(
            lists.iter().map(|legs| legs.get(legs.len() / 2).map(|leg| leg.counterparty)),
        );
        prefetch_values(
            keys.zip(lists).map(|((_, counterparty), legs)| find_leg(legs, counterparty)),
        );
    }

    #[inline]
    pub fn has_leg(&self, asset: AssetId, counterparty: MemberId) -> bool {
        find_leg(self.get_legs(asset), counterparty).is_ok()
    }

    /// Returns each counterparty in the instrument `asset`, and the net quantity received from it.
    #[inline]
    pub fn iter_legs(&self, asset: AssetId) -> impl Iterator<Item = (MemberId, i128)> {
        self.get_legs(asset).iter().map(|leg| (leg.counterparty, leg.quantity))
    }

    /// Returns the counterparties of the member's purchases or sales of `asset`.
    pub fn iter_counterparties(
        &self,
        asset: AssetId,
        side: Side,
    ) -> impl Iterator<Item = MemberId> {
        let legs = self.get_legs(asset).iter();
        legs.filter(move |leg| leg.trade_counts[side as usize] > 0).map(|leg| leg.counterparty)
    }

    #[inline]
    fn get_legs(&self, asset: AssetId) -> &[Leg] {
        self.legs.get(&asset).map_or(&[], |legs| legs)
    }

    #[inline]
    pub fn record_cover_change(&mut self, asset: AssetId, get_cover: impl FnOnce() -> u64) {
        let worst_case = self.get_worst_case(asset);
        if worst_case > 0 && worst_case > get_cover().into() {
            self.at_risk_assets.grow_and_insert(asset.to_index());
        }
    }

    /// Returns the instruments of the member's trades, in no order.
    pub fn iter_instruments(&self) -> impl Iterator<Item = AssetId> {
        self.legs.keys().copied()
    }

    pub fn record_account_change(&mut self) {
        self.at_risk_assets = self.worst_cases.keys().map(|asset| asset.to_index()).collect();
    }
}

#[inline]
fn find_leg(legs: &[Leg], counterparty: MemberId) -> Result<usize, usize> {
    legs.binary_search_by_key(&counterparty, |leg| leg.counterparty)
}
