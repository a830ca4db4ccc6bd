//! Trades: the compact form that members sign, the form that is netted, and their identity.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AssetId, DecodeError, MemberId, TradeDate, TradeNumber, decode_next, encode_into,
    limits::MAX_TRADE_ID_BYTES, short_message::ShortMessage,
};

/// An accepted trade, as it is netted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trade {
    pub number: TradeNumber,
    pub quantity: u64,
    /// The total cash that the buyer pays.
    pub amount: u64,
    pub instrument: AssetId,
    pub buyer: MemberId,
    pub seller: MemberId,
}

/// A member's role in a trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Side {
    Buy,
    Sell,
}

/// A trade's terms, as one party sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeTerms {
    pub side: Side,
    pub counterparty: MemberId,
    pub instrument: AssetId,
    pub quantity: u64,
    pub amount: u64,
}

impl TradeTerms {
    /// Returns the trade that these terms describe when `party` holds them.
    #[inline]
    pub fn to_trade(self, party: MemberId, number: TradeNumber) -> Trade {
        let (buyer, seller) = match self.side {
            Side::Buy => (party, self.counterparty),
            Side::Sell => (self.counterparty, party),
        };
        let Self { instrument, quantity, amount, .. } = self;
        Trade { number, quantity, amount, instrument, buyer, seller }
    }
}

impl Trade {
    /// Returns the terms as `party`, the buyer or the seller, sees them.
    #[inline]
    pub fn to_terms(&self, party: MemberId) -> TradeTerms {
        let (side, counterparty) =
            if party == self.buyer { (Side::Buy, self.seller) } else { (Side::Sell, self.buyer) };
        let Self { instrument, quantity, amount, .. } = *self;
        TradeTerms { side, counterparty, instrument, quantity, amount }
    }
}

/// One trade of a [`TradeGroup`], from the submitter's side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeRow<'a> {
    /// The trade id without the group's `id_prefix`.
    #[serde(serialize_with = "serialize_bytes")]
    pub id_suffix: &'a [u8],
    pub terms: TradeTerms,
}

pub(crate) fn serialize_bytes<S: serde::Serializer>(
    bytes: &&[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Trades of one submitter and trade date under one signature, at about 29 bytes a trade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeGroup {
    pub trade_date: TradeDate,
    /// The prefix that all trade ids of the group share.
    pub id_prefix: Bytes,
    /// Consecutive encoded [`TradeRow`] values.
    pub rows: Bytes,
}

impl TradeGroup {
    /// Packs `(trade id, terms)` pairs, at most [`crate::limits::MAX_GROUP_TRADES`] of them.
    pub fn pack<'a>(
        trade_date: TradeDate,
        trades: impl Iterator<Item = (&'a [u8], TradeTerms)> + Clone,
    ) -> Self {
        let id_prefix = find_common_prefix(trades.clone().map(|(trade_id, _)| trade_id));
        let mut rows = Vec::with_capacity(trades.size_hint().0 * 32);
        for (trade_id, terms) in trades {
            encode_into(&TradeRow { id_suffix: &trade_id[id_prefix.len()..], terms }, &mut rows);
        }
        Self { trade_date, id_prefix: Bytes::copy_from_slice(id_prefix), rows: rows.into() }
    }

    #[inline]
    pub fn iter_rows(&self) -> impl Iterator<Item = Result<TradeRow<'_>, DecodeError>> {
        let mut input = &self.rows[..];
        std::iter::from_fn(move || match TradeRow::decode_fast(&mut input) {
            Some(row) => Some(Ok(row)),
            None if input.is_empty() => None,
            None => Some(decode_next(&mut input).inspect_err(|_| input = &[])),
        })
    }
}

pub(crate) fn find_common_prefix<'a>(trade_ids: impl Iterator<Item = &'a [u8]>) -> &'a [u8] {
    let prefix = trade_ids.reduce(|prefix, trade_id| {
        if trade_id.starts_with(prefix) {
            return prefix;
        }
        &prefix[..prefix.iter().zip(trade_id).take_while(|(left, right)| left == right).count()]
    });
    prefix.unwrap_or_default()
}

/// A valid trade id, stored inline.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct TradeId {
    length: u8,
    bytes: [u8; MAX_TRADE_ID_BYTES],
}

impl TradeId {
    /// Returns `None` unless `trade_id` has 1 to 52 printable ASCII characters.
    #[inline]
    pub fn new(trade_id: &[u8]) -> Option<Self> {
        Self::from_parts(trade_id, &[])
    }

    /// Returns `None` unless `prefix` and `suffix` together are a valid trade id.
    #[inline]
    pub fn from_parts(prefix: &[u8], suffix: &[u8]) -> Option<Self> {
        let mut trade_id = Self::PLACEHOLDER;
        trade_id.set_parts(prefix, suffix).then_some(trade_id)
    }

    /// An id for [`Self::set_parts`] to overwrite.
    pub const PLACEHOLDER: Self = {
        let mut bytes = [0; MAX_TRADE_ID_BYTES];
        bytes[0] = b'?';
        Self { length: 1, bytes }
    };

    /// Like [`Self::from_parts`], in place, because moving an id just after its bytes were written stalls the
    /// processor. It returns false, and changes nothing, if the id would be invalid.
    #[inline(always)]
    pub fn set_parts(&mut self, prefix: &[u8], suffix: &[u8]) -> bool {
        let length = prefix.len() + suffix.len();
        let is_valid = |part: &[u8]| part.is_empty() || crate::is_valid_trade_id(part);
        if !((1..=MAX_TRADE_ID_BYTES).contains(&length) && is_valid(prefix) && is_valid(suffix)) {
            return false;
        }
        *self = Self { length: length as u8, bytes: [0; MAX_TRADE_ID_BYTES] };
        self.bytes[..prefix.len()].copy_from_slice(prefix);
        self.bytes[prefix.len()..length].copy_from_slice(suffix);
        true
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }

    /// Returns the characters, and then zeros.
    #[inline]
    pub(crate) fn as_padded_bytes(&self) -> &[u8; MAX_TRADE_ID_BYTES] {
        &self.bytes
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(self.as_bytes()).expect("a trade id is ASCII")
    }

    /// Returns the key under which the trade is de-duplicated within its trade date.
    #[inline]
    pub fn compute_key(&self) -> TradeKey {
        // A trade id fits one block, which SHA instructions compress faster than BLAKE3 can.
        let mut message = ShortMessage::new(&[]);
        self.write_message(&mut message);
        TradeKey(message.compute_hash())
    }

    #[inline(always)]
    pub(crate) fn write_message(&self, message: &mut ShortMessage) {
        message.set_bytes(&self.bytes, self.length.into());
    }
}

impl std::fmt::Display for TradeId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl std::fmt::Debug for TradeId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.as_str().fmt(formatter)
    }
}

impl Serialize for TradeId {
    #[inline]
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(self.as_str())
        } else {
            serializer.serialize_bytes(self.as_bytes())
        }
    }
}

impl<'de> Deserialize<'de> for TradeId {
    #[inline]
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let trade_id = if deserializer.is_human_readable() {
            Self::new(String::deserialize(deserializer)?.as_bytes())
        } else {
            Self::new(<&[u8]>::deserialize(deserializer)?)
        };
        trade_id.ok_or_else(|| serde::de::Error::custom(crate::TradeRejection::InvalidTradeId))
    }
}

/// 128 bits of the SHA-256 digest of a trade id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TradeKey(pub u128);

/// The date under which the trade-id index keeps request keys and deposit references. It is never
/// below the retention floor.
pub const PERMANENT_DATE: TradeDate = TradeDate(u16::MAX);

/// What the trade-id index keeps of an accepted trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeRecord {
    pub number: TradeNumber,
    /// See [`TradeKey::summarize_terms`], and for rules 2 and 3 [`TradeKey::hash_terms`].
    pub terms_hash: u64,
    pub buyer: MemberId,
    pub seller: MemberId,
}

impl TradeKey {
    /// The low bits of an exact summary of terms, which hold the instrument.
    pub const SUMMARY_INSTRUMENT_BITS: u32 = 18;

    /// Returns what a record keeps of the terms from rules 4 on. If the quantity and the amount have
    /// at most 40 bits together, it is those numbers and the instrument, which costs no hash.
    /// Otherwise it is 63 bits of [`Self::hash_terms`] under a set top bit.
    #[inline]
    pub fn summarize_terms(self, terms: &TradeTerms) -> u64 {
        const INSTRUMENT_BITS: u32 = TradeKey::SUMMARY_INSTRUMENT_BITS;
        const WIDTH_BITS: u32 = 5;
        const SIZE_BITS: u32 = 63 - INSTRUMENT_BITS - WIDTH_BITS;
        let quantity_bits = u64::BITS - terms.quantity.leading_zeros();
        let is_exact = terms.instrument.0 >> INSTRUMENT_BITS == 0
            && quantity_bits >> WIDTH_BITS == 0
            && terms.amount >> (SIZE_BITS - quantity_bits) == 0;
        if !is_exact {
            return self.hash_terms(terms) | 1 << 63;
        }
        let sizes = terms.amount << quantity_bits | terms.quantity;
        (sizes << WIDTH_BITS | u64::from(quantity_bits)) << INSTRUMENT_BITS
            | u64::from(terms.instrument.0)
    }

    /// Returns 64 bits of the SHA-256 digest of this key, the instrument, the quantity and the
    /// amount. Finding other terms with the hash of a matched trade takes 2^64 attempts.
    #[inline]
    pub fn hash_terms(self, terms: &TradeTerms) -> u64 {
        let [instrument, quantity, amount] = encode_terms(terms);
        let [low, high] = [self.0 as u64, (self.0 >> 64) as u64].map(u64::to_le_bytes);
        let words = [low, high, instrument, quantity, amount];
        ShortMessage::new(words.as_flattened()).compute_hash() as u64
    }

    /// Returns the hash of rules 1, for which a counterparty can construct collisions.
    #[inline]
    pub fn hash_terms_by_first_rules(self, terms: &TradeTerms) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(encode_terms(terms).as_flattened(), self.0 as u64)
    }
}

#[inline]
fn encode_terms(terms: &TradeTerms) -> [[u8; 8]; 3] {
    [u64::from(terms.instrument.0), terms.quantity, terms.amount].map(u64::to_le_bytes)
}

/// An order-independent checksum of the index records of one trade date. `Admission` keeps one per
/// date, so that a snapshot's digest covers the index however its files are laid out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexChecksum {
    pub record_count: u64,
    pub hash_sum: u64,
}

impl IndexChecksum {
    #[inline]
    pub fn add_record(&mut self, key: TradeKey, record: &TradeRecord) {
        let parties = (u64::from(record.buyer.0) << 16) | u64::from(record.seller.0);
        let words =
            [key.0 as u64, (key.0 >> 64) as u64, record.number.0, record.terms_hash, parties];
        let hash = xxhash_rust::xxh3::xxh3_64(words.map(u64::to_le_bytes).as_flattened());
        self.record_count += 1;
        self.hash_sum = self.hash_sum.wrapping_add(hash);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn id_is_invalid_with_one_unprintable_byte_at_any_position() {
        for length in 0..=70 {
            let bytes = vec![b'~'; length];
            let is_valid = |bytes: &[u8]| {
                let results = [0, length / 2, length]
                    .map(|it| TradeId::from_parts(&bytes[..it], &bytes[it..]));
                assert!(results.iter().all(|it| *it == results[0]), "{bytes:?}");
                results[0].is_some_and(|it| it.as_bytes() == bytes)
            };
            assert_eq!(is_valid(&bytes), (1..=MAX_TRADE_ID_BYTES).contains(&length));
            for (index, byte) in (0..length).flat_map(|it| [(it, 0x1f), (it, 0x7f), (it, 0xa0)]) {
                let mut bytes = bytes.clone();
                bytes[index] = byte;
                assert!(!is_valid(&bytes), "{bytes:?}");
            }
        }
    }

    #[test]
    fn key_of_every_id_length_is_its_sha256_digest() {
        let characters: Vec<u8> = (b'0'..).take(MAX_TRADE_ID_BYTES).collect();
        for length in 1..=MAX_TRADE_ID_BYTES {
            let expected = <sha2::Sha256 as sha2::Digest>::digest(&characters[..length]);
            let key = TradeId::new(&characters[..length]).unwrap().compute_key();
            assert_eq!(key.0.to_le_bytes(), expected[..16]);
        }
    }

    #[test]
    fn different_terms_have_different_summaries_on_both_sides_of_the_exact_range() {
        let sizes: std::collections::BTreeSet<u64> =
            (0..64).flat_map(|shift| [1 << shift, (1 << shift) + 1, u64::MAX >> shift]).collect();
        let mut summaries = std::collections::BTreeSet::new();
        for instrument in [1, 2, (1 << 18) - 1, 1 << 18, (1 << 18) + 1].map(AssetId) {
            for (&quantity, &amount) in
                sizes.iter().flat_map(|it| sizes.iter().map(move |to| (it, to)))
            {
                let (side, counterparty) = (Side::Buy, MemberId(0));
                let terms = TradeTerms { side, counterparty, instrument, quantity, amount };
                assert!(summaries.insert(TradeKey(7).summarize_terms(&terms)), "{terms:?}");
            }
        }
        let exact_count = summaries.range(..1 << 63).count();
        assert!((10_000..summaries.len() / 2).contains(&exact_count), "{exact_count}");
    }

    #[test]
    fn group_stores_the_common_prefix_once() {
        let terms = TradeTerms {
            side: Side::Sell,
            counterparty: MemberId(200),
            instrument: AssetId(9000),
            quantity: 500,
            amount: 5_000_000,
        };
        let ids: [&[u8]; 2] = [b"PREFIXA1", b"PREFIXB22"];
        let group = TradeGroup::pack(TradeDate(1), ids.iter().map(|trade_id| (*trade_id, terms)));
        assert_eq!(&group.id_prefix[..], b"PREFIX");
        let rows: Vec<_> = group.iter_rows().map(Result::unwrap).collect();
        assert_eq!(
            rows,
            [TradeRow { id_suffix: b"A1", terms }, TradeRow { id_suffix: b"B22", terms }]
        );
    }
}
