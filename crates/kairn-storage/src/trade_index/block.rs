//! The rows of a run's blocks.
//!
//! In format 1 a row is an [`Entry`]. In format 2 it omits the bits of the key that its block and
//! its fingerprint imply, and the other numbers take only the bits that the run needs.

use bytes::{Buf, BufMut};
use kairn_protocol::{MemberId, TradeNumber, TradeRecord};

use super::entry::{
    ENTRY_BYTES, Entry, Fingerprint, Layout, decode_key, decode_record, encode_entry,
};
use crate::packing::{BitReader, BitWriter, WRITER_SLACK_BYTES, count_bits};

#[derive(Clone, Copy)]
pub(super) struct RowFormat {
    layout: Layout,
    min_number: u64,
    number_bits: u32,
    member_bits: u32,
}

impl RowFormat {
    /// Returns the narrowest format for `entries`.
    pub(super) fn from_entries(layout: Layout, entries: &[Entry]) -> Self {
        let (mut min_number, mut max_number, mut member_union) = (u64::MAX, 0, 0);
        for TradeRecord { number, buyer, seller, .. } in entries.iter().map(decode_record) {
            (min_number, max_number) = (min_number.min(number.0), max_number.max(number.0));
            member_union |= buyer.0 | seller.0;
        }
        let number_bits = count_bits(max_number - min_number);
        Self { layout, min_number, number_bits, member_bits: count_bits(member_union.into()) }
    }

    /// Returns the number of bytes that [`Self::encode`] appends.
    pub(super) fn get_encoded_length(layout: Layout) -> usize {
        if layout.is_packed { size_of::<u64>() + 2 } else { 0 }
    }

    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        if self.layout.is_packed {
            output.put_u64_le(self.min_number);
            output.extend([self.number_bits as u8, self.member_bits as u8]);
        }
    }

    /// `input` has [`Self::get_encoded_length`] bytes.
    pub(super) fn decode(layout: Layout, mut input: &[u8]) -> Option<Self> {
        let (min_number, number_bits, member_bits) = match layout.is_packed {
            true => (input.get_u64_le(), input.get_u8().into(), input.get_u8().into()),
            false => (0, 0, 0),
        };
        let format = Self { layout, min_number, number_bits, member_bits };
        (number_bits <= u64::BITS && member_bits <= u16::BITS).then_some(format)
    }

    fn get_row_bits(&self) -> usize {
        if !self.layout.is_packed {
            return 8 * ENTRY_BYTES;
        }
        let key_bits = u128::BITS - self.layout.count_implied_bits();
        (key_bits + u64::BITS + self.number_bits + 2 * self.member_bits) as usize
    }

    /// Returns the length of the first `block_count` blocks, which have `row_count` rows.
    pub(super) fn count_bytes(&self, row_count: usize, block_count: usize) -> usize {
        // A packed block may end within a byte.
        row_count * self.get_row_bits() / 8 + block_count * usize::from(self.layout.is_packed)
    }

    /// Replaces `block` with the `length` bytes of the rows of `entries`.
    pub(super) fn encode_block(&self, entries: &[Entry], length: usize, block: &mut Vec<u8>) {
        block.clear();
        if !self.layout.is_packed {
            return block.extend_from_slice(entries.as_flattened());
        }
        block.resize(length + WRITER_SLACK_BYTES, 0);
        let (mut writer, implied_bits) = (BitWriter::new(block), self.layout.count_implied_bits());
        for entry in entries {
            let (key, record) = (decode_key(entry), decode_record(entry));
            writer.write_field((key.0 >> 64) as u64, u64::BITS);
            writer
                .write_field(self.layout.hash_key(key).0 >> implied_bits, u64::BITS - implied_bits);
            writer.write_field(record.number.0 - self.min_number, self.number_bits);
            writer.write_field(record.terms_hash, u64::BITS);
            writer.write_field(record.buyer.0.into(), self.member_bits);
            writer.write_field(record.seller.0.into(), self.member_bits);
        }
        block.truncate(length);
    }

    /// Returns the high half of the key at `row_index` of `block`.
    #[inline]
    pub(super) fn read_high_key_bits(&self, block: &[u8], row_index: usize) -> u64 {
        let offset = if self.layout.is_packed { 0 } else { 64 };
        let bit_position = row_index * self.get_row_bits() + offset;
        BitReader { bytes: block, bit_position }.read_field(u64::BITS)
    }

    /// `block` is that of `shard`. Only format 2 needs its `fingerprints`.
    pub(super) fn decode_row(
        &self,
        block: &[u8],
        fingerprints: &[Fingerprint],
        shard: usize,
        row_index: usize,
    ) -> Entry {
        if !self.layout.is_packed {
            return block.as_chunks().0[row_index];
        }
        let mut reader = BitReader { bytes: block, bit_position: row_index * self.get_row_bits() };
        let high_bits = reader.read_field(u64::BITS);
        let hash_bits = reader.read_field(u64::BITS - self.layout.count_implied_bits());
        let record = TradeRecord {
            number: TradeNumber(self.min_number.wrapping_add(reader.read_field(self.number_bits))),
            terms_hash: reader.read_field(u64::BITS),
            buyer: MemberId(reader.read_field(self.member_bits) as u16),
            seller: MemberId(reader.read_field(self.member_bits) as u16),
        };
        encode_entry(
            self.layout.restore_key(high_bits, hash_bits, shard, fingerprints[row_index]),
            &record,
        )
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn arbitrary_row_format_is_refused_or_decodes_any_block_reversibly() {
        let (mut rng, mut decoded_count) = (rand_chacha::ChaCha8Rng::seed_from_u64(0), 0);
        for _ in 0..3000 {
            let layout = Layout {
                salt: rng.random(),
                run_bits: rng.random_range(Layout::RUN_BITS_RANGE),
                is_packed: true,
            };
            let mut encoded = [0; 10];
            encoded[8..].copy_from_slice(&[rng.random_range(0..80), rng.random_range(0..20)]);
            let Some(format) = RowFormat::decode(layout, &encoded) else { continue };
            let (mut block, fingerprints) =
                (rng.random::<[u8; 120]>().to_vec(), rng.random::<[Fingerprint; 3]>());
            let shard = rng.random_range(0..layout.get_shard_count());
            let decode_block = |block: &[u8]| {
                [0, 1, 2].map(|row| format.decode_row(block, &fingerprints, shard, row))
            };
            let entries = decode_block(&block);
            format.encode_block(&entries, format.count_bytes(3, 1), &mut block);
            assert_eq!(decode_block(&block), entries);
            decoded_count += 1;
        }
        assert!((1000..2900).contains(&decoded_count));
    }
}
