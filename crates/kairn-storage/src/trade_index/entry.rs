//! The stored form of one record, and the keyed hash that locates it.

use bytes::{Buf, BufMut};
use kairn_protocol::{MemberId, TradeKey, TradeNumber, TradeRecord};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) const ENTRY_BYTES: usize = 36;
const FINGERPRINT_BITS: u32 = 24;

/// The number of keys whose cache misses are overlapped.
pub(super) const PREFETCH_KEYS: usize = 64;

/// A key and its record, little-endian.
pub(super) type Entry = [u8; ENTRY_BYTES];

#[inline]
pub(super) fn encode_entry(key: TradeKey, record: &TradeRecord) -> Entry {
    let mut entry = [0; ENTRY_BYTES];
    let mut output = &mut entry[..];
    output.put_u128_le(key.0);
    output.put_u64_le(record.number.0);
    output.put_u64_le(record.terms_hash);
    output.put_u16_le(record.buyer.0);
    output.put_u16_le(record.seller.0);
    entry
}

#[inline]
pub(super) fn decode_key(entry: &Entry) -> TradeKey {
    TradeKey((&entry[..]).get_u128_le())
}

#[inline]
pub(super) fn decode_record(entry: &Entry) -> TradeRecord {
    let mut input = &entry[size_of::<TradeKey>()..];
    TradeRecord {
        number: TradeNumber(input.get_u64_le()),
        terms_hash: input.get_u64_le(),
        buyer: MemberId(input.get_u16_le()),
        seller: MemberId(input.get_u16_le()),
    }
}

/// The parameters that all structures of one trade date share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Layout {
    /// Secret from members, who could otherwise search for ids whose keys share a bucket.
    pub salt: u64,
    pub run_bits: u32,
    /// Whether the date has format 2. No file of format 1 is written.
    pub is_packed: bool,
}

impl Layout {
    /// A block of a run has 64 entries on average.
    const BLOCK_BITS: u32 = 6;
    pub(super) const RUN_BITS_RANGE: std::ops::RangeInclusive<u32> = Self::BLOCK_BITS..=20;

    /// Returns the number of entries in a run.
    pub(super) fn get_run_length(self) -> usize {
        1 << self.run_bits
    }

    pub(super) fn get_shard_count(self) -> usize {
        1 << (self.run_bits - Self::BLOCK_BITS)
    }

    /// In format 2, the hash and the key's high half determine the key. Keys are digests, so nobody
    /// can find many with the same high half.
    #[inline]
    pub(super) fn hash_key(self, key: TradeKey) -> KeyHash {
        KeyHash(match self.is_packed {
            true => key.0 as u64 ^ self.hash_high_bits((key.0 >> 64) as u64),
            false => xxh3_64_with_seed(&key.0.to_le_bytes(), self.salt),
        })
    }

    #[inline]
    fn hash_high_bits(self, high_bits: u64) -> u64 {
        xxh3_64_with_seed(&high_bits.to_le_bytes(), self.salt)
    }

    /// Returns the number of low bits of a hash that are its fingerprint and its shard.
    #[inline]
    pub(super) fn count_implied_bits(self) -> u32 {
        FINGERPRINT_BITS + self.run_bits - Self::BLOCK_BITS
    }

    /// Inverts [`Self::hash_key`] of format 2. `hash_bits` are those that are not implied.
    pub(super) fn restore_key(
        self,
        high_bits: u64,
        hash_bits: u64,
        shard: usize,
        [low, middle, high]: Fingerprint,
    ) -> TradeKey {
        let hash = hash_bits << self.count_implied_bits()
            | (shard as u64) << FINGERPRINT_BITS
            | u64::from(u32::from_le_bytes([low, middle, high, 0]));
        TradeKey(u128::from(high_bits) << 64 | u128::from(hash ^ self.hash_high_bits(high_bits)))
    }

    /// Returns the index of both the key's locator shard and its block in a run.
    #[inline]
    pub(super) fn get_shard(self, hash: KeyHash) -> usize {
        (hash.0 >> FINGERPRINT_BITS) as usize & (self.get_shard_count() - 1)
    }
}

/// Bits 0 to 23 are the fingerprint, bits 24 to 37 the shard, and bits 40 to 63 the memtable slot.
#[derive(Clone, Copy, Default)]
pub(super) struct KeyHash(pub u64);

/// The bits of a hash that tell the keys of one shard apart.
pub(super) type Fingerprint = [u8; 3];

impl KeyHash {
    #[inline]
    pub(super) fn get_fingerprint(self) -> Fingerprint {
        let [low, middle, high, ..] = self.0.to_le_bytes();
        [low, middle, high]
    }
}
