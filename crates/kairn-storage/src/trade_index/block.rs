//! The rows of a run's blocks.
//!
//! In format 1 a row is an [`Entry`]. In format 2 it omits the bits of the key that its block and
//! its fingerprint imply. It holds the distance of its number from the previous row's, and the two
//! parts of its terms, each in one of four [widths](crate::widths).

use bytes::{Buf, BufMut};
use kairn_protocol::{MemberId, TradeKey, TradeNumber, TradeRecord};

use super::entry::{
    ENTRY_BYTES, Entry, Fingerprint, Layout, decode_key, decode_record, encode_entry,
};
use crate::{
    packing::{BitReader, BitWriter, WRITER_SLACK_BYTES, count_bits, mask_bits},
    widths::{CLASS_BITS, Classifier, WidthHistogram, Widths, are_widths_valid, get_width},
};

const VALUE_COUNT: usize = 3;
const CLASSES_BITS: u32 = VALUE_COUNT as u32 * CLASS_BITS;
/// The low bits of a summary of terms are usually the instrument, which is often small.
const LOW_TERMS_BITS: u32 = TradeKey::SUMMARY_INSTRUMENT_BITS;

#[inline(always)]
fn split_record(record: &TradeRecord, previous_number: &mut u64) -> [u64; VALUE_COUNT] {
    let TradeRecord { number: TradeNumber(number), terms_hash, .. } = *record;
    let gap = number.wrapping_sub(std::mem::replace(previous_number, number));
    [gap, mask_bits(terms_hash, LOW_TERMS_BITS), terms_hash >> LOW_TERMS_BITS]
}

#[derive(Clone, Copy)]
pub(super) struct RowFormat {
    layout: Layout,
    /// Precedes the first row of each block.
    base_number: u64,
    member_bits: u32,
    widths: [Widths; VALUE_COUNT],
}

impl RowFormat {
    /// Returns a format for any entries whose members' ids have at most the bits of `member_union`.
    /// It is narrow for those like `sample_blocks`.
    pub(super) fn new<'a>(
        layout: Layout,
        base_number: TradeNumber,
        member_union: u16,
        sample_blocks: impl Iterator<Item = impl Iterator<Item = &'a Entry>>,
    ) -> Self {
        let mut histograms = [WidthHistogram::default(); VALUE_COUNT];
        for block in sample_blocks {
            let mut number = base_number.0;
            for values in block.map(|entry| split_record(&decode_record(entry), &mut number)) {
                histograms.iter_mut().zip(values).for_each(|(it, value)| it.add_value(value));
            }
        }
        let max_widths = [u64::BITS, LOW_TERMS_BITS, u64::BITS - LOW_TERMS_BITS];
        let widths =
            std::array::from_fn(|index| histograms[index].choose_widths(max_widths[index]));
        let member_bits = count_bits(member_union.into());
        Self { layout, base_number: base_number.0, member_bits, widths }
    }

    /// Returns the number of the run's first entry, or 0 in format 1.
    pub(super) fn get_base_number(&self) -> TradeNumber {
        TradeNumber(self.base_number)
    }

    /// Returns the number of bytes that [`Self::encode`] appends.
    pub(super) fn get_encoded_length(layout: Layout) -> usize {
        if layout.is_packed { size_of::<u64>() + 1 + size_of::<[Widths; VALUE_COUNT]>() } else { 0 }
    }

    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        output.put_u64_le(self.base_number);
        output.put_u8(self.member_bits as u8);
        output.put_slice(self.widths.as_flattened());
    }

    /// `input` has [`Self::get_encoded_length`] bytes.
    pub(super) fn decode(layout: Layout, mut input: &[u8]) -> Option<Self> {
        let mut format = Self { layout, base_number: 0, member_bits: 0, widths: [[0; _]; _] };
        if layout.is_packed {
            (format.base_number, format.member_bits) = (input.get_u64_le(), input.get_u8().into());
            input.copy_to_slice(format.widths.as_flattened_mut());
        }
        (format.member_bits <= u16::BITS && are_widths_valid(&format.widths)).then_some(format)
    }

    /// Returns a function that replaces its second argument with the rows of a block's entries.
    pub(super) fn create_block_encoder(self) -> impl Fn(&[Entry], &mut Vec<u8>) {
        let Self { layout, base_number, member_bits, widths } = self;
        let (classifier, implied_bits) = (Classifier::new(widths), layout.count_implied_bits());
        move |entries, block| {
            block.clear();
            // The implied bits leave room for the classes.
            block.resize(size_of_val(entries) + WRITER_SLACK_BYTES, 0);
            let (mut writer, mut number) = (BitWriter::new(block), base_number);
            for entry in entries {
                let (key, record) = (decode_key(entry), decode_record(entry));
                let values @ [gap, low_terms, high_terms] = split_record(&record, &mut number);
                let (classes, [gap_bits, low_bits, high_bits]) = classifier.classify_values(values);
                let members = u64::from(record.seller.0) << member_bits | u64::from(record.buyer.0);
                writer.write_field((key.0 >> 64) as u64, u64::BITS);
                writer.write_word(layout.hash_key(key).0 >> implied_bits, u64::BITS - implied_bits);
                writer
                    .write_word(members << CLASSES_BITS | classes, 2 * member_bits + CLASSES_BITS);
                writer.write_two_fields([gap, low_terms], [gap_bits, low_bits]);
                writer.write_word(high_terms, high_bits);
            }
            let length = writer.into_bytes().len();
            block.truncate(length);
        }
    }

    /// Returns those of the `row_count` entries of `block` whose key's high half satisfies `filter`.
    /// `block` is that of `shard`. Only format 2 needs its `fingerprints`.
    #[inline]
    pub(super) fn decode_block(
        &self,
        (block, fingerprints): (&[u8], &[Fingerprint]),
        shard: usize,
        row_count: usize,
        filter: impl Fn(u64) -> bool,
    ) -> impl Iterator<Item = Entry> {
        let Self { layout, base_number: mut number, member_bits, widths } = *self;
        let mut reader = BitReader { bytes: block, bit_position: 0 };
        (0..row_count).filter_map(move |index| {
            if !layout.is_packed {
                let entry = block.as_chunks::<ENTRY_BYTES>().0[index];
                return filter((decode_key(&entry).0 >> 64) as u64).then_some(entry);
            }
            let high_bits = reader.read_field(u64::BITS);
            let hash_bits = reader.read_word(u64::BITS - layout.count_implied_bits());
            let classes = reader.read_word(2 * member_bits + CLASSES_BITS);
            let mut read_value = |index| reader.read_field(get_width(&widths, classes, index));
            number = number.wrapping_add(read_value(0));
            let record = TradeRecord {
                number: TradeNumber(number),
                terms_hash: read_value(1) | read_value(2) << LOW_TERMS_BITS,
                buyer: MemberId(mask_bits(classes >> CLASSES_BITS, member_bits) as u16),
                seller: MemberId((classes >> CLASSES_BITS >> member_bits) as u16),
            };
            let restore_key =
                || layout.restore_key(high_bits, hash_bits, shard, fingerprints[index]);
            filter(high_bits).then(|| encode_entry(restore_key(), &record))
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn arbitrary_row_format_is_refused_or_decodes_any_block_to_entries_that_are_stored_exactly() {
        let (mut rng, mut decoded_count) = (rand_chacha::ChaCha8Rng::seed_from_u64(0), 0);
        for _ in 0..3000 {
            let layout = Layout {
                salt: rng.random(),
                run_bits: rng.random_range(Layout::RUN_BITS_RANGE),
                is_packed: true,
            };
            let mut encoded = rng.random::<[u8; 8]>().to_vec();
            encoded.push(rng.random_range(0..20));
            encoded.extend([(); 12].map(|()| rng.random_range(0..67)));
            let Some(format) = RowFormat::decode(layout, &encoded) else { continue };
            let (mut block, fingerprints) =
                (rng.random::<[u8; 120]>().to_vec(), rng.random::<[Fingerprint; 3]>());
            let shard = rng.random_range(0..layout.get_shard_count());
            let decode_block = |format: RowFormat, block: &[u8]| -> Vec<_> {
                format.decode_block((block, &fingerprints), shard, 3, |_| true).collect()
            };
            let entries = decode_block(format, &block);
            let sample = [entries[..rng.random_range(0..=3)].iter()].into_iter();
            let format = RowFormat::new(layout, TradeNumber(rng.random()), u16::MAX, sample);
            format.create_block_encoder()(&entries, &mut block);
            assert_eq!(decode_block(format, &block), entries);
            decoded_count += 1;
        }
        assert!((1000..2900).contains(&decoded_count));
    }
}
