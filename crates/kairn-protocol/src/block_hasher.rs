//! A hash of many short records, whose state can be stored.

use serde::{Deserialize, Serialize};

use crate::{
    Digest, OptionalTerms, TaggedFields, TradeDate, TradeId, TradeNumber, TradeSplit, TradeTerms,
    encode_into, limits::MAX_TRADE_ID_BYTES, prefetch_line,
};

/// BLAKE3 needs this much input to use all its SIMD lanes.
const BLOCK_BYTES: usize = 16 << 10;
const BLOCK_KEY: &[u8; 32] = b"kairn block hasher: a full block";
/// These take the position of a record's trade number. Batch 0 has no trades.
const OPTIONAL_TERMS_MARKER: [u8; 8] = 0u64.to_le_bytes();
const SPLIT_MARKER: [u8; 8] = 1u64.to_le_bytes();

/// Hashes its input in blocks, each of which starts with the digest of the one before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockHasher {
    block: Vec<u8>,
}

impl Default for BlockHasher {
    fn default() -> Self {
        Self { block: Digest::ZERO.0.to_vec() }
    }
}

impl BlockHasher {
    /// Starts to load what the next [`Self::add_trade`] writes.
    #[inline(always)]
    pub fn prefetch_end(&self) {
        [0, 64, 128].into_iter().for_each(|it| prefetch_line(&self.block, self.block.len() + it));
    }

    /// Adds a trade as one of its parties sees it; see [`crate::StatementExtension::trades_digest`].
    #[inline(always)]
    pub fn add_trade(
        &mut self,
        number: TradeNumber,
        trade_date: TradeDate,
        trade_id: &TradeId,
        terms: &TradeTerms,
    ) {
        const FIELD_BYTES: usize = 34;
        let (start, id_length) = (self.block.len(), trade_id.as_bytes().len());
        // A member with many trades in one group passes what `prefetch_end` has loaded.
        [192, 256].into_iter().for_each(|offset| prefetch_line(&self.block, start + offset));
        self.block.extend_from_slice(&[0; FIELD_BYTES + MAX_TRADE_ID_BYTES]);
        let record = &mut self.block[start..][..FIELD_BYTES + MAX_TRADE_ID_BYTES];
        record[..8].copy_from_slice(&number.0.to_le_bytes());
        record[8..16].copy_from_slice(&terms.quantity.to_le_bytes());
        record[16..24].copy_from_slice(&terms.amount.to_le_bytes());
        record[24..28].copy_from_slice(&terms.instrument.0.to_le_bytes());
        record[28..30].copy_from_slice(&terms.counterparty.0.to_le_bytes());
        record[30..32].copy_from_slice(&trade_date.0.to_le_bytes());
        record[32..FIELD_BYTES].copy_from_slice(&[terms.side as u8, id_length as u8]);
        record[FIELD_BYTES..].copy_from_slice(trade_id.as_padded_bytes());
        self.block.truncate(start + FIELD_BYTES + id_length);
        self.compress_blocks();
    }

    /// Must follow the [`Self::add_trade`] of the trade. It adds nothing if `terms` is empty.
    #[inline]
    pub fn add_optional_terms(&mut self, terms: &OptionalTerms) {
        if !terms.is_empty() {
            self.add_value(&(OPTIONAL_TERMS_MARKER, terms, 0u8));
        }
    }

    /// Takes the position of the two children among the trades.
    pub fn add_split(&mut self, split: &TradeSplit) {
        self.add_value(&(SPLIT_MARKER, split));
    }

    pub fn add_value(&mut self, value: &impl Serialize) {
        encode_into(value, &mut self.block);
        self.compress_blocks();
    }

    #[inline]
    fn compress_blocks(&mut self) {
        while self.block.len() >= BLOCK_BYTES {
            let digest = blake3::keyed_hash(BLOCK_KEY, &self.block[..BLOCK_BYTES]);
            self.block.splice(..BLOCK_BYTES, *digest.as_bytes());
        }
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::hash_parts("kairn last block", &[&self.block])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{AssetId, MemberId, Side};

    #[test]
    fn digest_depends_on_every_field_of_every_trade() {
        const TRADE_COUNT: usize = 600;
        const FIELD_COUNT: usize = 8;
        let compute_digest = |changed_field: usize| {
            let mut hasher = BlockHasher::default();
            for index in 0..TRADE_COUNT {
                let [number, date, id, side, party, asset, quantity, amount]: [u8; FIELD_COUNT] =
                    std::array::from_fn(|field| {
                        u8::from(index * FIELD_COUNT + field == changed_field)
                    });
                let terms = TradeTerms {
                    side: [Side::Buy, Side::Sell][usize::from(side)],
                    counterparty: MemberId(party.into()),
                    instrument: AssetId(asset.into()),
                    quantity: quantity.into(),
                    amount: amount.into(),
                };
                let trade_id = TradeId::from_parts(&[b'T'; 35], &[b'0' + id]).unwrap();
                hasher.add_trade(
                    TradeNumber(number.into()),
                    TradeDate(date.into()),
                    &trade_id,
                    &terms,
                );
            }
            hasher.compute_digest()
        };
        let digests: BTreeSet<_> = (0..=TRADE_COUNT * FIELD_COUNT).map(compute_digest).collect();
        assert_eq!(digests.len(), TRADE_COUNT * FIELD_COUNT + 1);
    }
}
