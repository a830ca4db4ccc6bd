//! Bit-packed trade rows, which the log and the history's trade tables both store.
//!
//! A row is a *head* of fixed width and a *body*, whose length follows from the head. The head holds
//! the side, the id's length, and for each of the four values which of four widths it has. The body
//! holds the values, and then the id in words of four characters, in the radix of the alphabet.

use kairn_protocol::{
    AssetId, MemberId, Side, TradeRow, TradeTerms, count_encoded_bytes, decode_next,
    limits::MAX_TRADE_ID_BYTES,
};
use serde::{Deserialize, Serialize};

use crate::packing::{BitReader, BitWriter, count_bits, mask_bits, write_truncated, write_varint};

const VALUE_COUNT: usize = 4;
const CLASS_BITS: u32 = 2;
const CLASS_COUNT: usize = 1 << CLASS_BITS;
const SIDE_SHIFT: u32 = VALUE_COUNT as u32 * CLASS_BITS;
const LENGTH_SHIFT: u32 = SIDE_SHIFT + 1;
const WORD_CHARACTERS: usize = 4;
/// The fractional bits of [`RowDecoder::radix_reciprocal`]. The division of a word is then exact.
const RECIPROCAL_BITS: u32 = 40;
/// The widths are chosen from every nth row.
const SAMPLE_INTERVAL: usize = 8;
/// The index of the variant `Command::SubmitTrades`.
const SUBMIT_TRADES_TAG: u32 = 0;

/// An upper bound of the bytes of a row's head and body.
pub(crate) const MAX_ROW_BYTES: usize = 8 + 8 * VALUE_COUNT + MAX_TRADE_ID_BYTES;

/// An id, with room to copy a whole id's length from any offset in it.
pub(crate) type IdBuffer = [u8; 2 * MAX_TRADE_ID_BYTES];

/// Returns the trade date, the id prefix and the rows of a command's `payload`, if it is a trade group.
pub(crate) fn parse_trade_group(mut payload: &[u8]) -> Option<(u16, &[u8], &[u8])> {
    (decode_next::<u32>(&mut payload).ok()? == SUBMIT_TRADES_TAG).then_some(())?;
    decode_next(&mut payload).ok()
}

/// Also returns whether [`write_trade_row`] gives the same bytes. A member may pad its varints.
#[inline(always)]
pub(crate) fn read_trade_row<'a>(input: &mut &'a [u8]) -> Option<(TradeRow<'a>, bool)> {
    #[inline(never)]
    fn read_any_row(mut input: &[u8]) -> Option<(TradeRow<'_>, bool, &[u8])> {
        let input_length = input.len();
        let row = decode_next(&mut input).ok()?;
        Some((row, count_encoded_bytes(&row) == input_length - input.len(), input))
    }

    if let Some(row) = TradeRow::decode_fast(input) {
        return Some((row, true));
    }
    let (row, is_canonical);
    (row, is_canonical, *input) = read_any_row(input)?;
    Some((row, is_canonical))
}

/// Appends an encoded `TradeRow` whose id is `id[start..end]`.
#[inline(always)]
pub(crate) fn write_trade_row(
    id: &IdBuffer,
    [start, end]: [usize; 2],
    terms: &TradeTerms,
    output: &mut Vec<u8>,
) -> Option<()> {
    let length = end.checked_sub(start)?;
    output.push(length as u8);
    write_truncated::<MAX_TRADE_ID_BYTES>(id[start..].first_chunk()?, length, output);
    write_terms(terms, output);
    Some(())
}

/// Appends the same bytes as postcard.
#[inline(always)]
pub(crate) fn write_terms(terms: &TradeTerms, output: &mut Vec<u8>) {
    output.push(terms.side as u8);
    write_varint(terms.counterparty.0.into(), output);
    write_varint(terms.instrument.0.into(), output);
    write_varint(terms.quantity, output);
    write_varint(terms.amount, output);
}

/// The input of a [`RowEncoder`].
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    /// The stored characters of the id are both parts: at most [`MAX_TRADE_ID_BYTES`].
    pub id_parts: [&'a [u8]; 2],
    /// A number that the caller defines, then the instrument, the quantity and the amount.
    values: [u64; VALUE_COUNT],
    side: Side,
    pub counterparty: MemberId,
}

impl<'a> Row<'a> {
    #[inline(always)]
    pub fn new(first_value: u64, id_parts: [&'a [u8]; 2], terms: &TradeTerms) -> Self {
        let TradeTerms { side, counterparty, instrument, quantity, amount } = *terms;
        let values = [first_value, instrument.0.into(), quantity, amount];
        Self { id_parts, values, side, counterparty }
    }

    #[inline(always)]
    fn get_id_length(&self) -> usize {
        self.id_parts[0].len() + self.id_parts[1].len()
    }
}

/// The widths and the alphabet that some rows share.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RowFormat<'a> {
    /// By value, in ascending order.
    widths: [[u8; CLASS_COUNT]; VALUE_COUNT],
    min_id_length: u8,
    id_length_bits: u8,
    alphabet: &'a [u8],
}

impl RowFormat<'_> {
    #[inline]
    pub fn get_head_bits(&self) -> u32 {
        LENGTH_SHIFT + u32::from(self.id_length_bits)
    }

    fn get_word_bits(&self) -> u32 {
        count_bits((self.alphabet.len() as u64).pow(WORD_CHARACTERS as u32).saturating_sub(1))
    }

    #[inline(always)]
    fn get_width(&self, head: u64, index: usize) -> u32 {
        self.widths[index][(head >> (index as u32 * CLASS_BITS)) as usize % CLASS_COUNT].into()
    }
}

/// What a [`RowEncoder`] must know of all its rows.
pub(crate) struct RowStatistics {
    row_count: usize,
    is_character_used: [bool; 256],
    /// One bit for each length of id.
    id_lengths: u64,
    /// The bitwise OR of each value.
    unions: [u64; VALUE_COUNT],
    /// By value and by number of bits, in the sample.
    counts: [[u32; u64::BITS as usize + 1]; VALUE_COUNT],
}

impl Default for RowStatistics {
    fn default() -> Self {
        let (is_character_used, counts) = ([false; _], [[0; _]; _]);
        Self { row_count: 0, is_character_used, id_lengths: 0, unions: [0; _], counts }
    }
}

impl RowStatistics {
    #[inline(always)]
    pub fn add_row(&mut self, row: &Row) {
        let mut mark_used = |character: &u8| self.is_character_used[usize::from(*character)] = true;
        let (words, remainder) = row.id_parts[1].as_chunks::<8>();
        words.iter().for_each(|word| word.iter().for_each(&mut mark_used));
        remainder.iter().chain(row.id_parts[0]).for_each(mark_used);
        self.id_lengths |= 1 << row.get_id_length();
        self.unions.iter_mut().zip(row.values).for_each(|(union, value)| *union |= value);
        if self.row_count.is_multiple_of(SAMPLE_INTERVAL) {
            for (counts, value) in self.counts.iter_mut().zip(row.values) {
                counts[count_bits(value) as usize] += 1;
            }
        }
        self.row_count = self.row_count.wrapping_add(1);
    }
}

/// Starts with `max_width` alone, and adds the width that saves the most bits until there are enough.
fn choose_widths(counts: &[u32], max_width: u8) -> [u8; CLASS_COUNT] {
    let mut widths = [max_width; CLASS_COUNT];
    for _ in 1..CLASS_COUNT {
        let (mut class, mut count, mut best) = (0, 0, (0, max_width));
        for width in 0..max_width {
            count += u64::from(counts[usize::from(width)]);
            while widths[class] <= width {
                (class, count) = (class + 1, 0);
            }
            best = best.max((count * u64::from(widths[class] - width), width));
        }
        // The last two widths are both `max_width`.
        widths[CLASS_COUNT - 1] = best.1;
        widths.sort_unstable();
    }
    widths
}

pub(crate) struct RowEncoder {
    /// Without its alphabet.
    format: RowFormat<'static>,
    alphabet: Vec<u8>,
    word_bits: u32,
    /// By value and by number of bits.
    classes: [[u8; u64::BITS as usize + 1]; VALUE_COUNT],
    /// What each character adds to a word, at each of its positions.
    summands: [[u32; 256]; WORD_CHARACTERS],
}

impl RowEncoder {
    pub fn new(statistics: &RowStatistics) -> Self {
        let RowStatistics { is_character_used, id_lengths, unions, counts, .. } = statistics;
        let alphabet: Vec<_> =
            (0..=u8::MAX).filter(|it| is_character_used[usize::from(*it)]).collect();
        let widths: [_; VALUE_COUNT] = std::array::from_fn(|index| {
            choose_widths(&counts[index], count_bits(unions[index]) as u8)
        });
        let classes = widths.map(|widths| {
            std::array::from_fn(|bits| widths.partition_point(|it| usize::from(*it) < bits) as u8)
        });
        let mut summands = [[0; _]; _];
        for (position, summands) in (0..).zip(&mut summands) {
            for (digit, character) in (0..).zip(&alphabet) {
                summands[usize::from(*character)] = digit * (alphabet.len() as u32).pow(position);
            }
        }
        let id_lengths = (*id_lengths).max(1);
        let (min_length, max_length) = (id_lengths.trailing_zeros(), id_lengths.ilog2());
        assert!(max_length as usize <= MAX_TRADE_ID_BYTES, "an id has {max_length} characters");
        let format = RowFormat {
            widths,
            min_id_length: min_length as u8,
            id_length_bits: count_bits((max_length - min_length).into()) as u8,
            alphabet: &[],
        };
        let word_bits = RowFormat { alphabet: &alphabet, ..format }.get_word_bits();
        Self { format, alphabet, word_bits, classes, summands }
    }

    pub fn get_format(&self) -> RowFormat<'_> {
        RowFormat { alphabet: &self.alphabet, ..self.format }
    }

    /// `row` must be among those of the statistics.
    #[inline(always)]
    pub fn encode_head(&self, row: &Row) -> u64 {
        let extra_length = row.get_id_length() - usize::from(self.format.min_id_length);
        let head = (extra_length as u64) << 1 | row.side as u64;
        self.classes.iter().zip(row.values).rfold(head, |head, (classes, value)| {
            head << CLASS_BITS | u64::from(classes[count_bits(value) as usize])
        })
    }

    #[inline(always)]
    pub fn write_body(&self, row: &Row, head: u64, writer: &mut BitWriter) {
        for (index, value) in row.values.into_iter().enumerate() {
            writer.write_field(value, self.format.get_width(head, index));
        }
        let joined: Vec<u8>;
        let id = match row.id_parts {
            [[], id] => id,
            parts => {
                joined = parts.concat();
                &joined
            }
        };
        let encode_word = |characters: &[u8]| {
            let pairs = characters.iter().zip(&self.summands);
            let summands = pairs.map(|(character, summands)| summands[usize::from(*character)]);
            u64::from(summands.fold(0, u32::wrapping_add))
        };
        let (words, remainder) = id.as_chunks::<WORD_CHARACTERS>();
        let (word_pairs, odd_word) = words.as_chunks();
        for [low, high] in word_pairs {
            let pair = encode_word(low) | encode_word(high) << (self.word_bits % 64);
            writer.write_field(pair, self.word_bits.wrapping_mul(2));
        }
        for word in [odd_word.as_flattened(), remainder] {
            if !word.is_empty() {
                writer.write_field(encode_word(word), self.word_bits);
            }
        }
    }
}

pub(crate) struct RowDecoder<'a> {
    pub format: RowFormat<'a>,
    word_bits: u32,
    radix_reciprocal: u64,
}

impl<'a> RowDecoder<'a> {
    /// Returns `None` if no encoder has `format`.
    pub fn new(format: RowFormat<'a>) -> Option<Self> {
        let is_valid = format.widths.as_flattened().iter().all(|it| u32::from(*it) <= u64::BITS)
            && u32::from(format.id_length_bits) <= count_bits(MAX_TRADE_ID_BYTES as u64)
            && format.alphabet.len() <= 1 << u8::BITS;
        is_valid.then(|| Self {
            format,
            word_bits: format.get_word_bits(),
            radix_reciprocal: (1u64 << RECIPROCAL_BITS)
                .div_ceil(format.alphabet.len().max(1) as u64),
        })
    }

    /// The bits of `head` above [`RowFormat::get_head_bits`] are ignored, here and below.
    #[inline(always)]
    fn get_id_length(&self, head: u64) -> usize {
        let extra_length = mask_bits(head >> LENGTH_SHIFT, self.format.id_length_bits.into());
        usize::from(self.format.min_id_length).wrapping_add(extra_length as usize)
    }

    /// Returns the first value of a body, and leaves `reader` after the body.
    #[inline(always)]
    pub fn skip_body(&self, head: u64, reader: &mut BitReader) -> u64 {
        let first_value = reader.read_field(self.format.get_width(head, 0));
        let widths = (1..VALUE_COUNT).map(|index| self.format.get_width(head, index) as usize);
        let word_count = self.get_id_length(head).div_ceil(WORD_CHARACTERS);
        let bit_count =
            widths.fold(word_count.wrapping_mul(self.word_bits as usize), usize::wrapping_add);
        reader.bit_position = reader.bit_position.wrapping_add(bit_count);
        first_value
    }

    /// Puts the stored characters into `id` from `id_offset` on. Returns the first value, the terms
    /// with member 0 as the counterparty, and the end of the id.
    #[inline(always)]
    pub fn read_body(
        &self,
        head: u64,
        reader: &mut BitReader,
        id: &mut IdBuffer,
        id_offset: usize,
    ) -> Option<(u64, TradeTerms, usize)> {
        let mut read_value = |index| reader.read_field(self.format.get_width(head, index));
        let first_value = read_value(0);
        let terms = TradeTerms {
            side: if head >> SIDE_SHIFT & 1 == 0 { Side::Buy } else { Side::Sell },
            counterparty: MemberId(0),
            instrument: AssetId(read_value(1) as u32),
            quantity: read_value(2),
            amount: read_value(3),
        };
        let (length, alphabet) = (self.get_id_length(head), self.format.alphabet);
        (id_offset + length <= MAX_TRADE_ID_BYTES).then_some(())?;
        let (words, _) = id[id_offset..].as_chunks_mut::<WORD_CHARACTERS>();
        for characters in &mut words[..length.div_ceil(WORD_CHARACTERS)] {
            let (mut word, mut decoded) = (reader.read_field(self.word_bits), 0);
            for shift in [0, 8, 16, 24] {
                let quotient = word.wrapping_mul(self.radix_reciprocal) >> RECIPROCAL_BITS;
                let digit = word.wrapping_sub(quotient.wrapping_mul(alphabet.len() as u64));
                decoded |= u32::from(*alphabet.get(digit as usize)?) << shift;
                word = quotient;
            }
            *characters = decoded.to_le_bytes();
        }
        Some((first_value, terms, id_offset + length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn widths_follow_the_frequent_lengths_and_include_the_largest() {
        let mut counts = [0; 65];
        (counts[3], counts[9], counts[10], counts[20]) = (50, 1, 100, 30);
        assert_eq!(choose_widths(&counts, 63), [3, 10, 20, 63]);
        assert_eq!(choose_widths(&[9], 0), [0; 4]);
    }
}
