//! An eligible trade, its shard, and the 32 bytes in which it is stored.

use kairn_protocol::{
    AssetId, BatchId, MemberId, Trade, TradeNumber,
    limits::{MAX_AMOUNT, MAX_INSTRUMENTS, MAX_MEMBERS},
};
use serde::{Deserialize, Serialize};

/// The number of shards. Results and statements depend on it, so it is a constant of the rules.
pub const SHARD_COUNT: usize = 64;

const MEMBER_BITS: u32 = 11;
const BOOK_BITS: u32 = 12;
const SUBMITTER_SHIFT: u32 = 2 * MEMBER_BITS + BOOK_BITS;
const AGE_BITS: u32 = u64::BITS - SUBMITTER_SHIFT - 1;
const _: () = assert!(MAX_MEMBERS <= 1 << MEMBER_BITS);
const _: () = assert!(MAX_INSTRUMENTS < SHARD_COUNT << BOOK_BITS);

/// A trade that is matched, not held, due, and has no suspended party.
///
/// Either `amount` or `quantity` may be 0. `instrument` may be cash only if `quantity` is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EligibleTrade {
    pub trade: Trade,
    /// The batch in which the trade first became eligible. A value above the id of the batch that
    /// freezes the trade stands for that id. Values of 2^29 - 1 and above are equal.
    pub age: BatchId,
    /// The close only keeps it for the caller.
    pub is_submitted_by_buyer: bool,
}

impl EligibleTrade {
    /// The highest age that a collector returns unchanged.
    pub const MAX_AGE: BatchId = BatchId((1 << AGE_BITS) - 1);
}

/// The position whose slack is less than a rolled trade's debit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Blocker {
    /// The buyer's cash.
    Cash,
    /// The seller's holding of the instrument.
    Securities,
}

impl Blocker {
    /// Returns what a trade of `quantity` for `amount` debits from the position.
    #[inline]
    pub fn get_debit(self, quantity: u64, amount: u64) -> u64 {
        if self == Self::Cash { amount } else { quantity }
    }
}

/// Returns the shard of `instrument`.
#[inline]
pub fn get_shard(instrument: AssetId) -> usize {
    instrument.to_index() % SHARD_COUNT
}

/// Returns the index of `instrument` within its shard.
#[inline]
pub(super) fn get_book(instrument: AssetId) -> usize {
    instrument.to_index() / SHARD_COUNT
}

#[inline]
pub(super) fn get_instrument(shard: usize, book: usize) -> AssetId {
    AssetId((book * SHARD_COUNT + shard) as u32)
}

#[inline]
pub(super) fn convert_to_age(batch_id: BatchId) -> u32 {
    batch_id.min(EligibleTrade::MAX_AGE).0 as u32
}

/// Returns a key that sorts older trades first. It is below 2^96.
#[inline]
pub(super) fn get_order(age: u32, number: TradeNumber) -> u128 {
    (u128::from(age) << 64) | u128::from(number.0)
}

/// An [`EligibleTrade`] whose shard is known from its container.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Record {
    pub number: TradeNumber,
    pub quantity: u64,
    pub amount: u64,
    /// From the highest bits: the age, `is_submitted_by_buyer`, the book, the seller and the buyer.
    packed: u64,
}

impl Record {
    /// # Panics
    ///
    /// If admission must reject the trade.
    #[inline]
    pub fn from_trade(
        &EligibleTrade { trade, age, is_submitted_by_buyer }: &EligibleTrade,
    ) -> Self {
        let is_valid = trade.buyer != trade.seller
            && trade.buyer.max(trade.seller).to_index() < MAX_MEMBERS
            && trade.instrument.to_index() <= MAX_INSTRUMENTS
            && (trade.instrument != AssetId::CASH || trade.quantity == 0)
            && (1..=MAX_AMOUNT).contains(&trade.quantity.max(trade.amount));
        assert!(is_valid, "{trade:?} has an invalid party, instrument or size");
        let high_bits = (u64::from(convert_to_age(age)) << 1) | u64::from(is_submitted_by_buyer);
        let packed = (high_bits << SUBMITTER_SHIFT)
            | ((get_book(trade.instrument) as u64) << (2 * MEMBER_BITS))
            | (u64::from(trade.seller.0) << MEMBER_BITS)
            | u64::from(trade.buyer.0);
        Self { number: trade.number, quantity: trade.quantity, amount: trade.amount, packed }
    }

    #[inline]
    pub fn to_trade(self, shard: usize) -> EligibleTrade {
        let Self { number, quantity, amount, .. } = self;
        let (buyer, seller) = (self.buyer(), self.seller());
        let instrument = get_instrument(shard, self.book());
        let trade = Trade { number, quantity, amount, instrument, buyer, seller };
        let is_submitted_by_buyer = self.is_submitted_by_buyer();
        EligibleTrade { trade, age: BatchId(self.age().into()), is_submitted_by_buyer }
    }

    #[inline]
    pub fn is_submitted_by_buyer(&self) -> bool {
        (self.packed >> SUBMITTER_SHIFT) & 1 == 1
    }

    #[inline]
    pub fn buyer(&self) -> MemberId {
        MemberId(self.packed as u16 % (1 << MEMBER_BITS))
    }

    #[inline]
    pub fn seller(&self) -> MemberId {
        MemberId((self.packed >> MEMBER_BITS) as u16 % (1 << MEMBER_BITS))
    }

    #[inline]
    pub fn book(&self) -> usize {
        (self.packed >> (2 * MEMBER_BITS)) as usize % (1 << BOOK_BITS)
    }

    #[inline]
    pub fn age(&self) -> u32 {
        (self.packed >> (u64::BITS - AGE_BITS)) as u32
    }

    #[inline]
    pub fn order(&self) -> u128 {
        get_order(self.age(), self.number)
    }

    #[inline]
    pub fn has_party(&self, member: MemberId) -> bool {
        self.buyer() == member || self.seller() == member
    }
}

/// Returns a bound above the book of each of `records`.
pub(super) fn count_books(records: &[Record]) -> usize {
    records.iter().map(|record| record.book() + 1).max().unwrap_or(0)
}

/// Hashes a trade number for an index.
#[inline]
pub(super) fn hash_number(number: TradeNumber) -> u64 {
    let bits = (number.0 ^ (number.0 >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    bits ^ (bits >> 31)
}
