//! Finds a member's trades by side and instrument.

use std::{collections::BTreeSet, ops::RangeInclusive};

use kairn_protocol::{AssetId, MemberId, Trade, TradeNumber};

/// A trade as one of its parties sees it. Purchases sort first, and each instrument's oldest trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C, packed(2))]
pub(super) struct IndexKey {
    /// The instrument, plus `SALE_FLAG` for a sale.
    group: u32,
    number: TradeNumber,
    pub counterparty: MemberId,
}

const SALE_FLAG: u32 = 1 << 31;

impl IndexKey {
    pub fn new(trade: &Trade, member: MemberId) -> Self {
        let flag = if trade.seller == member { SALE_FLAG } else { 0 };
        let counterparty = trade.to_terms(member).counterparty;
        Self { group: flag | trade.instrument.0, number: trade.number, counterparty }
    }

    pub fn get_number(self) -> TradeNumber {
        self.number
    }

    pub fn get_successor(self) -> Self {
        Self { number: TradeNumber(self.get_number().0 + 1), counterparty: MemberId(0), ..self }
    }

    /// Returns the keys of the trades that credit a member in `asset`. For cash those are all its
    /// sales, starting with the sales of `first_instrument`.
    pub fn list_receipt_ranges(
        asset: AssetId,
        first_instrument: AssetId,
    ) -> impl Iterator<Item = RangeInclusive<Self>> {
        let first_sales = SALE_FLAG | first_instrument.0;
        let groups = match asset {
            AssetId::CASH => [Some((first_sales, u32::MAX)), Some((SALE_FLAG, first_sales - 1))],
            _ => [Some((asset.0, asset.0)), None],
        };
        groups.into_iter().flatten().filter(|(first, last)| first <= last).map(|(first, last)| {
            let start = Self { group: first, number: TradeNumber(0), counterparty: MemberId(0) };
            start..=Self { group: last, number: TradeNumber(u64::MAX), ..start }
        })
    }
}

pub(super) type TradeIndex = BTreeSet<IndexKey>;
