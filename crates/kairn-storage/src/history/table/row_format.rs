//! The bit-packed rows of a tile.
//!
//! A row is a *head* of fixed width and a *body*, whose length follows from the head. The head holds
//! the side, the id's length, and for each of the four values which of four [widths](crate::widths) it has. The body
//! holds the values, and then the [id](crate::id_codec).

use kairn_protocol::{AssetId, MemberId, Side, TradeTerms, limits::MAX_TRADE_ID_BYTES};
use serde::{Deserialize, Serialize};

use crate::{
    id_codec::{IdBuffer, IdDecoder, IdEncoder},
    packing::{BitReader, BitWriter, count_bits, mask_bits},
    widths::{
        CLASS_BITS, CLASS_COUNT, Classifier, WidthHistogram, Widths, are_widths_valid, get_width,
    },
};

const VALUE_COUNT: usize = 4;
const SIDE_SHIFT: u32 = VALUE_COUNT as u32 * CLASS_BITS;
const LENGTH_SHIFT: u32 = SIDE_SHIFT + 1;
/// The widths are chosen from every nth row.
const SAMPLE_INTERVAL: usize = 16;

/// An upper bound of the bytes of a row's body.
pub(super) const MAX_BODY_BYTES: usize = 8 * VALUE_COUNT + MAX_TRADE_ID_BYTES;

/// The input of a [`RowEncoder`].
#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    /// The stored characters of the id are both parts: at most [`MAX_TRADE_ID_BYTES`].
    pub id_parts: [&'a [u8]; 2],
    /// The distance of its ordinal from that of the tile's previous row, then the instrument, the quantity and the amount.
    values: [u64; VALUE_COUNT],
    side: Side,
    pub counterparty: MemberId,
}

impl<'a> Row<'a> {
    #[inline(always)]
    pub fn new(gap: u64, id_parts: [&'a [u8]; 2], terms: &TradeTerms) -> Self {
        let TradeTerms { side, counterparty, instrument, quantity, amount } = *terms;
        let values = [gap, instrument.0.into(), quantity, amount];
        Self { id_parts, values, side, counterparty }
    }

    #[inline(always)]
    fn get_id_length(&self) -> usize {
        self.id_parts[0].len().wrapping_add(self.id_parts[1].len())
    }
}

/// The widths and the alphabet that some rows share.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct RowFormat<'a> {
    widths: [Widths; VALUE_COUNT],
    min_id_length: u8,
    id_length_bits: u8,
    alphabet: &'a [u8],
}

impl RowFormat<'_> {
    #[inline]
    pub fn get_head_bits(&self) -> u32 {
        LENGTH_SHIFT + u32::from(self.id_length_bits)
    }

    #[inline(always)]
    fn get_width(&self, head: u64, index: usize) -> u32 {
        get_width(&self.widths, head, index)
    }
}

/// What a [`RowEncoder`] must know of all its rows.
pub(super) struct RowStatistics {
    row_count: usize,
    is_character_used: [bool; 256],
    /// One bit for each length of id.
    id_lengths: u64,
    /// The bitwise OR of each value.
    unions: [u64; VALUE_COUNT],
    histograms: [WidthHistogram; VALUE_COUNT],
}

impl Default for RowStatistics {
    fn default() -> Self {
        let (is_character_used, histograms) = ([false; _], Default::default());
        Self { row_count: 0, is_character_used, id_lengths: 0, unions: [0; _], histograms }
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
            self.histograms.iter_mut().zip(row.values).for_each(|(it, value)| it.add_value(value));
        }
        self.row_count = self.row_count.wrapping_add(1);
    }
}

pub(super) struct RowEncoder {
    /// Without its alphabet.
    format: RowFormat<'static>,
    alphabet: Vec<u8>,
    id_encoder: IdEncoder,
    classifier: Classifier<VALUE_COUNT>,
}

impl RowEncoder {
    pub fn new(statistics: &RowStatistics) -> Self {
        let RowStatistics { is_character_used, id_lengths, unions, histograms, .. } = statistics;
        let alphabet: Vec<_> =
            (0..=u8::MAX).filter(|it| is_character_used[usize::from(*it)]).collect();
        let widths =
            std::array::from_fn(|index| histograms[index].choose_widths(count_bits(unions[index])));
        let id_lengths = (*id_lengths).max(1);
        let (min_length, max_length) = (id_lengths.trailing_zeros(), id_lengths.ilog2());
        assert!(max_length as usize <= MAX_TRADE_ID_BYTES, "an id has {max_length} characters");
        let format = RowFormat {
            widths,
            min_id_length: min_length as u8,
            id_length_bits: count_bits((max_length - min_length).into()) as u8,
            alphabet: &[],
        };
        Self {
            format,
            id_encoder: IdEncoder::new(&alphabet),
            alphabet,
            classifier: Classifier::new(widths),
        }
    }

    pub fn get_format(&self) -> RowFormat<'_> {
        RowFormat { alphabet: &self.alphabet, ..self.format }
    }

    /// Writes the body of `row`, which must be among those of the statistics, and returns its head.
    #[inline(always)]
    pub fn write_body(&self, row: &Row, writer: &mut BitWriter) -> u64 {
        let extra_length = row.get_id_length().wrapping_sub(self.format.min_id_length.into());
        let (classes, widths) = self.classifier.classify_values(row.values);
        let [gap, instrument, quantity, amount] = row.values;
        writer.write_two_fields([gap, instrument], [widths[0], widths[1]]);
        writer.write_two_fields([quantity, amount], [widths[2], widths[3]]);
        let mut joined: IdBuffer;
        let id = match row.id_parts {
            [[], suffix] => suffix,
            [infix, suffix] => {
                joined = [0; _];
                joined[..infix.len()].copy_from_slice(infix);
                joined[infix.len()..][..suffix.len()].copy_from_slice(suffix);
                &joined[..row.get_id_length()]
            }
        };
        assert!(self.id_encoder.write_id(id, writer), "the alphabet has every character");
        (extra_length as u64) << LENGTH_SHIFT | (row.side as u64) << SIDE_SHIFT | classes
    }
}

pub(super) struct RowDecoder {
    /// Without its alphabet.
    pub format: RowFormat<'static>,
    id_decoder: IdDecoder,
    /// The sum of two widths, by the four bits of their classes: of the first two values, and of the others.
    pair_widths: [[u8; CLASS_COUNT * CLASS_COUNT]; 2],
}

impl RowDecoder {
    /// Returns `None` if no encoder has `format`.
    pub fn new(format: RowFormat) -> Option<Self> {
        let RowFormat { widths, min_id_length, id_length_bits, alphabet } = format;
        let is_valid = are_widths_valid(&widths)
            && widths[0].iter().all(|it| u32::from(*it) <= u32::BITS)
            && u32::from(id_length_bits) <= count_bits(MAX_TRADE_ID_BYTES as u64);
        is_valid.then_some(())?;
        let pair_widths = [0, 2].map(|index| {
            std::array::from_fn(|classes| {
                widths[index][classes % CLASS_COUNT] + widths[index + 1][classes / CLASS_COUNT]
            })
        });
        let format = RowFormat { widths, min_id_length, id_length_bits, alphabet: &[] };
        Some(Self { format, id_decoder: IdDecoder::new(alphabet)?, pair_widths })
    }

    /// The bits of `head` above [`RowFormat::get_head_bits`] are ignored, here and below.
    #[inline(always)]
    fn get_id_length(&self, head: u64) -> usize {
        let extra_length = mask_bits(head >> LENGTH_SHIFT, self.format.id_length_bits.into());
        usize::from(self.format.min_id_length).wrapping_add(extra_length as usize)
    }

    /// Returns the row's gap, and leaves `reader` after its body.
    #[inline(always)]
    pub fn skip_body(&self, head: u64, reader: &mut BitReader) -> u32 {
        let start = reader.bit_position;
        let gap = reader.read_word(self.format.get_width(head, 0));
        let value_bits = usize::from(self.pair_widths[0][head as usize % 16])
            + usize::from(self.pair_widths[1][head as usize / 16 % 16]);
        let id_bits = self.id_decoder.count_id_bits(self.get_id_length(head));
        reader.bit_position = start.wrapping_add(value_bits.wrapping_add(id_bits));
        gap as u32
    }

    /// Puts the stored characters into `id` from `id_offset` on. Returns the terms, and the end of the id.
    #[inline(always)]
    pub fn read_body(
        &self,
        (head, counterparty): (u64, MemberId),
        reader: &mut BitReader,
        id: &mut IdBuffer,
        id_offset: usize,
    ) -> Option<(TradeTerms, usize)> {
        let get_width = |index| self.format.get_width(head, index);
        let [_, instrument] = reader.read_two_fields([get_width(0), get_width(1)]);
        let [quantity, amount] = reader.read_two_fields([get_width(2), get_width(3)]);
        let side = if head >> SIDE_SHIFT & 1 == 0 { Side::Buy } else { Side::Sell };
        let (instrument, length) = (AssetId(instrument as u32), self.get_id_length(head));
        self.id_decoder.read_id(reader, length, id, id_offset)?;
        Some((TradeTerms { side, counterparty, instrument, quantity, amount }, id_offset + length))
    }
}
