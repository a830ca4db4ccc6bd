//! Chooses which rolled trades rejoin a batch when more than `max_retry_trades` are waiting.
//!
//! Instruments are hashed into buckets. A cursor passes over all buckets, in another order on each
//! pass, and each slice takes the next whole buckets that fit. So a slice keeps every leg, chain and
//! cycle of an instrument together, slices vary, and each waiting trade is retried once per pass.
//!
//! A bucket that is larger than a slice is split between legs, and a leg that is larger than a
//! slice is split by age.
//!
//! From rules 3, the trades of absent members do not displace those that can settle. If all the others
//! fit beside a small slice, they all rejoin, and only the absent members' trades are sliced.

use kairn_protocol::{AssetId, Trade, TradeNumber};
use serde::{Deserialize, Serialize};

const BUCKET_BITS: u32 = 12;
pub(super) const BUCKET_COUNT: usize = 1 << BUCKET_BITS;
/// 2^64 divided by the golden ratio. It is odd, so multiplication by it is a bijection.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A slice of the absent members' trades has at most `max_retry_trades` divided by this.
pub(super) const ABSENT_SLICE_DIVISOR: usize = 10;

/// What the choice of retried trades depends on, besides the backlog.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct RetryPolicy {
    pub max_count: usize,
    /// By member: whether it missed its last funding call, and has no standing authorisation.
    pub is_absent: Vec<bool>,
}

#[inline]
pub(super) fn compute_bucket(instrument: AssetId) -> u16 {
    (u64::from(instrument.0).wrapping_mul(MULTIPLIER) >> (64 - BUCKET_BITS)) as u16
}

/// The order of trades within a split bucket: by leg, then by age.
type SplitKey = (u64, TradeNumber);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RetryCursor {
    /// The number of buckets that the cursor has passed.
    position: u64,
    /// Where the next slice starts within the bucket at `position`.
    split: Option<Split>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Split {
    first_key: SplitKey,
    /// Trades of the first leg above this number wait for the next pass. Otherwise a leg that grows
    /// faster than it is retried would hold the cursor for ever.
    last_number: TradeNumber,
}

/// The waiting trades that rejoin one batch.
pub(super) struct RetrySlice {
    /// Whether each bucket is taken whole.
    pub buckets: Box<[bool; BUCKET_COUNT]>,
    pub split_bucket: Option<u16>,
    /// The trades that are taken from `split_bucket`.
    pub numbers: Vec<TradeNumber>,
}

impl RetryCursor {
    /// Selects at most `max_count` trades. `counts` has the number of waiting trades per bucket,
    /// and `list_bucket` returns those of one bucket.
    pub fn select_slice(
        &mut self,
        counts: &[usize; BUCKET_COUNT],
        max_count: usize,
        list_bucket: impl FnOnce(u16) -> Vec<Trade>,
    ) -> RetrySlice {
        let takes_all = counts.iter().sum::<usize>() <= max_count;
        let buckets = Box::new([takes_all; BUCKET_COUNT]);
        let mut slice = RetrySlice { buckets, split_bucket: None, numbers: Vec::new() };
        if takes_all {
            return slice;
        }
        while counts[self.get_bucket()] == 0 {
            self.advance_bucket();
        }
        let first_bucket = self.get_bucket();
        if counts[first_bucket] > max_count {
            slice.split_bucket = Some(first_bucket as u16);
            slice.numbers = self.split_bucket(&list_bucket(first_bucket as u16), max_count);
            if self.split.is_some() {
                return slice;
            }
            self.advance_bucket();
        }
        // Not all trades fit, so this ends within the next pass.
        let mut free_count = max_count - slice.numbers.len();
        loop {
            let bucket = self.get_bucket();
            if !slice.buckets[bucket] {
                if counts[bucket] > free_count {
                    return slice;
                }
                free_count -= counts[bucket];
                slice.buckets[bucket] = true;
            }
            self.advance_bucket();
        }
    }

    /// Returns the next part of a large bucket, and leaves `split` set if any of it remains.
    fn split_bucket(&mut self, trades: &[Trade], max_count: usize) -> Vec<TradeNumber> {
        let (salt, previous) = (self.compute_pass_salt(), self.split.take());
        let keys = trades.iter().map(|trade| (compute_leg_key(trade, salt), trade.number));
        let mut keys: Vec<SplitKey> = keys
            .filter(|key| {
                previous.is_none_or(|split| {
                    key.0 > split.first_key.0
                        || (*key >= split.first_key && key.1 <= split.last_number)
                })
            })
            .collect();
        if keys.len() > max_count {
            let boundary = *keys.select_nth_unstable(max_count).1;
            keys.truncate(max_count);
            let mut split = Split { first_key: boundary, last_number: TradeNumber(u64::MAX) };
            if keys.iter().any(|key| key.0 < boundary.0) {
                split.first_key.1 = TradeNumber(0);
                keys.retain(|key| key.0 < boundary.0);
            } else {
                let same_leg = previous.filter(|previous| previous.first_key.0 == boundary.0);
                let newest_number = trades[trades.len() - 1].number;
                split.last_number = same_leg
                    .map_or(newest_number, |previous| previous.last_number.min(newest_number));
            }
            self.split = Some(split);
        }
        keys.into_iter().map(|key| key.1).collect()
    }

    fn advance_bucket(&mut self) {
        self.position += 1;
        self.split = None;
    }

    /// Returns the bucket at the cursor. Each pass is an affine permutation of the buckets.
    fn get_bucket(&self) -> usize {
        let salt = self.compute_pass_salt();
        let bucket = self.position.wrapping_mul((salt >> 48) | 1).wrapping_add(salt >> 32);
        (bucket % BUCKET_COUNT as u64) as usize
    }

    fn compute_pass_salt(&self) -> u64 {
        (self.position >> BUCKET_BITS).wrapping_mul(MULTIPLIER)
    }
}

/// Returns a key that is unique to the trade's leg, and keeps an instrument's legs adjacent.
fn compute_leg_key(trade: &Trade, salt: u64) -> u64 {
    let (low, high) = (trade.buyer.min(trade.seller), trade.buyer.max(trade.seller));
    let edge = (u32::from(low.0) << 16) | u32::from(high.0);
    let shuffled_edge = (edge ^ (salt >> 32) as u32).wrapping_mul(MULTIPLIER as u32);
    (u64::from(trade.instrument.0) << 32) | u64::from(shuffled_edge)
}
