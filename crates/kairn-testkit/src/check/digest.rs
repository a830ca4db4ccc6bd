//! Order-independent digests. They detect defects, and are not meant to resist an adversary.

use std::ops::Add;

use kairn_protocol::{AssetId, MemberId, OptionalTerms, Trade, TradeDate, TradeId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The digest of a multiset: an item that occurs twice counts twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetDigest {
    pub count: u64,
    hash_sum: u64,
}

impl SetDigest {
    #[inline]
    pub fn insert(&mut self, hash: u64) {
        *self = *self + Self { count: 1, hash_sum: hash };
    }
}

impl Add for SetDigest {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        let hash_sum = self.hash_sum.wrapping_add(other.hash_sum);
        Self { count: self.count.saturating_add(other.count), hash_sum }
    }
}

#[inline]
pub fn hash_trade_id(trade_date: TradeDate, trade_id: &TradeId) -> u64 {
    xxh3_64(trade_id.as_bytes()).wrapping_add(trade_date.0.into())
}

/// Returns 0 for a plain trade.
#[inline]
pub fn hash_optional_terms(terms: Option<&OptionalTerms>) -> u64 {
    let Some(OptionalTerms { settlement_date, kind, after, allows_partial }) = terms else {
        return 0;
    };
    let date = settlement_date.map_or(0, |date| u64::from(date.0) + 1);
    let after = after.as_ref().map_or(0, |(date, trade_id)| hash_trade_id(*date, trade_id));
    after.wrapping_mul(3).wrapping_add(date << 3 | (*kind as u64) << 1 | u64::from(*allows_partial))
}

/// Hashes everything that both parties know of a trade.
#[inline]
pub fn hash_trade(id_hash: u64, trade: &Trade, submitter: MemberId) -> u64 {
    let parties = pack_members([trade.buyer, trade.seller, submitter]);
    let words = [trade.number.0, trade.quantity, trade.amount, trade.instrument.0.into(), parties];
    xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), id_hash)
}

#[inline]
pub fn hash_transfer(asset: AssetId, sender: MemberId, receiver: MemberId, amount: u64) -> u64 {
    let words = [asset.0.into(), pack_members([sender, receiver]), amount];
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

#[inline]
fn pack_members<const COUNT: usize>(members: [MemberId; COUNT]) -> u64 {
    members.iter().fold(0, |word, member| (word << 16) | u64::from(member.0))
}

/// A linear digest of one signed amount per asset: the sum of the amounts, each multiplied by a
/// pseudo-random weight of its asset. Amounts that cancel for every asset give the default value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssetDigest(i128);

impl AssetDigest {
    #[inline]
    pub fn add_amount(&mut self, asset: AssetId, amount: i128) {
        let weight = i128::from(xxh3_64(&asset.0.to_le_bytes()) | 1);
        self.0 = self.0.wrapping_add(weight.wrapping_mul(amount));
    }

    /// Adds what `party` receives and pays when `trade` settles.
    #[inline]
    pub fn add_trade(&mut self, trade: &Trade, party: MemberId) {
        let sign = if party == trade.buyer { 1 } else { -1 };
        self.add_amount(trade.instrument, sign * i128::from(trade.quantity));
        self.add_amount(AssetId::CASH, -sign * i128::from(trade.amount));
    }
}

impl Add for AssetDigest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl FromIterator<(AssetId, i128)> for AssetDigest {
    fn from_iter<I: IntoIterator<Item = (AssetId, i128)>>(amounts: I) -> Self {
        let mut digest = Self::default();
        amounts.into_iter().for_each(|(asset, amount)| digest.add_amount(asset, amount));
        digest
    }
}
