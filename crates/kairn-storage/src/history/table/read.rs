//! Rebuilds one stream's frames from its residual and its tiles. `None` means malformed input.

use std::ops::Range;

use kairn_protocol::{LogIndex, StreamId, decode, limits::MAX_TRADE_ID_BYTES};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Directory, IdBuffer, TRADE_RECEIVED_TAG, Terms, WORD_CHARACTERS};
use crate::{
    HistoryPage,
    history::span::{read_frame, write_frame},
    packing::{
        BitReader, MAX_FIELD_BITS, mask_bits, read_bytes, read_varint, write_truncated,
        write_varint,
    },
};

/// The fractional bits of [`TableReader::radix_reciprocal`]. The division of a word is then exact.
const RECIPROCAL_BITS: u32 = 40;

/// A trade of the reader's member, of which only the leading fields are decoded.
#[derive(Clone, Copy)]
struct RowPosition {
    ordinal: u32,
    /// The index of its [`super::Run`].
    run_index: u32,
    /// Of the remaining fields, within the member's tiles.
    bit_position: usize,
    submitter: u16,
    receiver: u16,
    suffix_length: u8,
    value_bits: [u8; 3],
}

pub(in crate::history) struct TableReader<'a> {
    directory: Directory<'a>,
    /// The member and its band, unless the stream can have no trade.
    member: Option<(u16, usize)>,
    /// One more than there are tiles, or members.
    tile_offsets: Vec<usize>,
    prefix_offsets: Vec<usize>,
    word_bits: u32,
    radix_reciprocal: u64,
    tiles: &'a [u8],
}

/// Appends the part `range` of `id`, then the terms. A `TradeRow` and a
/// `TradeReceived` both end so.
#[inline(always)]
fn write_id_and_terms(
    id: &IdBuffer,
    range: Range<usize>,
    side: u8,
    counterparty: u16,
    values: [u64; 3],
    output: &mut Vec<u8>,
) -> Option<()> {
    let length = range.end.checked_sub(range.start)?;
    output.push(length as u8);
    write_truncated::<MAX_TRADE_ID_BYTES>(id[range.start..].first_chunk()?, length, output);
    output.push(side);
    write_varint(counterparty.into(), output);
    for value in values {
        write_varint(value, output);
    }
    Some(())
}

fn compute_offsets(lengths: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut end = 0;
    let ends = lengths.map(|length| {
        end += length;
        end
    });
    std::iter::once(0).chain(ends).collect()
}

impl<'a> TableReader<'a> {
    pub fn new(directory: &'a [u8], stream: StreamId) -> Option<Self> {
        let directory: Directory = decode(directory).ok()?;
        let Directory { runs, band_bounds, tile_lengths, prefix_lengths, .. } = &directory;
        let prefix_offsets = compute_offsets(prefix_lengths.iter().map(|it| usize::from(*it)));
        let is_valid = runs.first()?.first_ordinal == 0
            && runs.is_sorted_by(|left, right| {
                left.first_ordinal < right.first_ordinal && left.log_index <= right.log_index
            })
            && (*band_bounds.first()?, usize::from(*band_bounds.last()?))
                == (0, prefix_lengths.len())
            && band_bounds.is_sorted_by(|left, right| left < right)
            && tile_lengths.len() == (band_bounds.len() - 1).pow(2)
            && prefix_offsets.last() == Some(&directory.prefixes.len())
            && directory.alphabet.len() <= 1 << u8::BITS
            && u32::from(directory.date_bits) <= u16::BITS
            && u32::from(directory.suffix_length_bits) <= u8::BITS;
        let member = stream.to_index().checked_sub(1).filter(|it| *it < prefix_lengths.len());
        let add_band = |member| (member, band_bounds.partition_point(|it| *it <= member) - 1);
        is_valid.then_some(())?;
        Some(Self {
            member: member.map(|member| add_band(member as u16)),
            tile_offsets: compute_offsets(tile_lengths.iter().map(|length| *length as usize)),
            prefix_offsets,
            word_bits: directory.get_word_bits(),
            radix_reciprocal: (1u64 << RECIPROCAL_BITS)
                .div_ceil(directory.alphabet.len().max(1) as u64),
            tiles: &[],
            directory,
        })
    }

    fn count_bands(&self) -> usize {
        self.directory.band_bounds.len() - 1
    }

    /// Returns the ascending ranges of the indexes of the member's tiles.
    fn iter_tile_ranges(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let band_count = self.count_bands();
        self.member.into_iter().flat_map(move |(_, band)| {
            (0..band_count).map(move |row| match row == band {
                true => row * band_count..(row + 1) * band_count,
                false => row * band_count + band..row * band_count + band + 1,
            })
        })
    }

    /// Returns the parts of the table's tiles that [`Self::extend_page`] needs.
    pub fn iter_byte_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        let ranges = self.iter_tile_ranges();
        ranges.map(|tiles| self.tile_offsets[tiles.start]..self.tile_offsets[tiles.end])
    }

    /// Returns the member's submitted and received trades, each in order.
    fn find_rows(&self) -> Option<[Vec<RowPosition>; 2]> {
        let (mut rows, mut offset) = (<[Vec<_>; 2]>::default(), 0);
        for index in self.iter_tile_ranges().flatten() {
            let length = self.directory.tile_lengths[index] as usize;
            if length > 0 {
                self.scan_tile(index, offset..offset + length, &mut rows)?;
            }
            offset += length;
        }
        for rows in &mut rows {
            // Each tile is in order already, and this sort merges them.
            rows.sort_by_key(|row| row.ordinal);
            let (runs, mut run_index) = (&self.directory.runs, 0);
            for row in rows {
                while runs.get(run_index + 1).is_some_and(|it| it.first_ordinal <= row.ordinal) {
                    run_index += 1;
                }
                row.run_index = run_index as u32;
            }
        }
        Some(rows)
    }

    fn scan_tile(
        &self,
        index: usize,
        range: Range<usize>,
        [submitted, received]: &mut [Vec<RowPosition>; 2],
    ) -> Option<()> {
        let (directory, (member, _)) = (&self.directory, self.member?);
        let (body, checksum) = self.tiles.get(range.clone())?.split_last_chunk()?;
        let (widths @ &[gap_bits, ref value_bits @ ..], mut rows) =
            body.split_first_chunk::<4>()?;
        let is_valid = xxh3_64_with_seed(body, index as u64) == u64::from_le_bytes(*checksum)
            && widths.iter().all(|width| u32::from(*width) <= u64::BITS);
        let row_count = read_varint(&mut rows).filter(|_| is_valid)?;
        let end_position = 8 * (range.start + body.len());
        let mut reader =
            BitReader { bytes: self.tiles, bit_position: end_position - 8 * rows.len() };

        let bands = [index / self.count_bands(), index % self.count_bands()];
        let [first_submitter, first_receiver] = bands.map(|band| directory.band_bounds[band]);
        let [submitter_bits, receiver_bits] = bands.map(|band| directory.get_member_bits(band));
        let party_bits = submitter_bits + receiver_bits;
        let key_bits = party_bits + u32::from(directory.suffix_length_bits);
        let fixed_bits = usize::from(directory.date_bits + 1 + value_bits.iter().sum::<u8>());
        let count_body_bits = |suffix_length: u8| {
            fixed_bits
                + usize::from(suffix_length).div_ceil(WORD_CHARACTERS) * self.word_bits as usize
        };
        let (mut suffix_length, mut body_bits) = (0, count_body_bits(0));
        let (mut ordinal, head_bits) = (0u32, key_bits + u32::from(gap_bits));
        (head_bits <= MAX_FIELD_BITS).then_some(())?;
        for _ in 0..row_count {
            let head = reader.read_field(head_bits);
            let key = mask_bits(head, key_bits);
            ordinal = ordinal.wrapping_add((head >> key_bits) as u32);
            let row = RowPosition {
                ordinal,
                run_index: 0,
                bit_position: reader.bit_position,
                submitter: first_submitter.wrapping_add(mask_bits(key, submitter_bits) as u16),
                receiver: first_receiver
                    .wrapping_add(mask_bits(key >> submitter_bits, receiver_bits) as u16),
                suffix_length: directory.min_suffix_length.wrapping_add((key >> party_bits) as u8),
                value_bits: *value_bits,
            };
            // With ids of one length, the next row's position then does not wait for this row.
            if row.suffix_length != suffix_length {
                std::hint::cold_path();
                (suffix_length, body_bits) =
                    (row.suffix_length, count_body_bits(row.suffix_length));
            }
            reader.bit_position += body_bits;
            (reader.bit_position <= end_position).then_some(())?;
            if row.submitter == member {
                submitted.push(row);
            }
            if row.receiver == member {
                received.push(row);
            }
        }
        Some(())
    }

    /// Returns the trade's date and terms, and the length of the id that it puts in `id`.
    #[inline(always)]
    fn decode_row(&self, row: &RowPosition, id: &mut IdBuffer) -> Option<(u16, Terms, usize)> {
        let directory = &self.directory;
        let mut reader = BitReader { bytes: self.tiles, bit_position: row.bit_position };
        let date_and_side = reader.read_field(u32::from(directory.date_bits) + 1);
        let values = row.value_bits.map(|width| reader.read_field(width.into()));
        let &[start, end] = self.prefix_offsets.get(usize::from(row.submitter)..)?.first_chunk()?;
        let (prefix_length, suffix_length) = (end - start, usize::from(row.suffix_length));
        (prefix_length + suffix_length <= MAX_TRADE_ID_BYTES).then_some(())?;
        id[..prefix_length].copy_from_slice(&directory.prefixes[start..end]);
        let (words, _) = id[prefix_length..].as_chunks_mut::<WORD_CHARACTERS>();
        for characters in &mut words[..suffix_length.div_ceil(WORD_CHARACTERS)] {
            let mut word = reader.read_field(self.word_bits);
            for character in characters {
                let quotient = word.wrapping_mul(self.radix_reciprocal) >> RECIPROCAL_BITS;
                let multiple = quotient.wrapping_mul(directory.alphabet.len() as u64);
                *character = *directory.alphabet.get(word.wrapping_sub(multiple) as usize)?;
                word = quotient;
            }
        }
        let date = directory.min_date.wrapping_add((date_and_side >> 1) as u16);
        let terms = Terms { side: date_and_side as u8 & 1, receiver: row.receiver, values };
        Some((date, terms, prefix_length + suffix_length))
    }

    fn get_log_index(&self, row: &RowPosition) -> LogIndex {
        self.directory.runs[row.run_index as usize].log_index
    }

    /// Removes the trades up to `log_index` from the start of `rows`, and returns them.
    fn take_rows<'b>(
        &self,
        rows: &mut &'b [RowPosition],
        log_index: LogIndex,
    ) -> &'b [RowPosition] {
        let taken;
        (taken, *rows) =
            rows.split_at(rows.partition_point(|it| self.get_log_index(it) <= log_index));
        taken
    }

    fn write_received_frames(&self, rows: &[RowPosition], output: &mut Vec<u8>) -> Option<()> {
        let mut id = [0; _];
        for row in rows {
            let run = &self.directory.runs[row.run_index as usize];
            let (date, Terms { side, values, .. }, id_length) = self.decode_row(row, &mut id)?;
            write_varint(run.log_index, output);
            // The event has fewer than 128 bytes, so its length is one byte.
            let length_offset = output.len();
            output.extend_from_slice(&[0, TRADE_RECEIVED_TAG]);
            write_varint(
                run.first_number.wrapping_add((row.ordinal - run.first_ordinal).into()),
                output,
            );
            write_varint(date.into(), output);
            write_id_and_terms(&id, 0..id_length, side ^ 1, row.submitter, values, output)?;
            output[length_offset] = (output.len() - length_offset - 1) as u8;
        }
        Some(())
    }

    /// Appends the event whose residual continues with `input`, and takes its rows from `submitted`.
    fn write_event(
        &self,
        mut input: &[u8],
        submitted: &mut &[RowPosition],
        output: &mut Vec<u8>,
    ) -> Option<()> {
        output.extend_from_slice(read_bytes(&mut input)?);
        if input.is_empty() {
            return Some(());
        }
        let (prefix_length, mut id) = (read_varint(&mut input)? as usize, [0; _]);
        self.decode_row(submitted.first()?, &mut id)?;
        output.extend_from_slice(id.get(..prefix_length)?);
        while !input.is_empty() {
            output.extend_from_slice(read_bytes(&mut input)?);
            let count_and_flag = read_varint(&mut input)?;
            let rows = submitted.split_off(..(count_and_flag >> 1) as usize)?;
            for row in if count_and_flag & 1 == 0 { rows } else { &[] } {
                let (_, Terms { side, receiver, values }, id_length) =
                    self.decode_row(row, &mut id)?;
                write_id_and_terms(&id, prefix_length..id_length, side, receiver, values, output)?;
            }
        }
        Some(())
    }

    /// Extends `page` by whole log indexes. Returns false if `max_bytes` ended the page. `tiles` are
    /// the bytes of [`Self::iter_byte_ranges`].
    pub fn extend_page(
        mut self,
        tiles: &'a [u8],
        mut residual: &[u8],
        page: &mut HistoryPage,
        max_bytes: usize,
    ) -> Option<bool> {
        self.tiles = tiles;
        let rows = self.find_rows()?;
        let [mut submitted, mut received] = rows.each_ref().map(Vec::as_slice);
        let (mut frames, mut event) = (Vec::new(), Vec::new());
        while !residual.is_empty() {
            frames.push(read_frame(&mut residual)?);
        }
        let mut frames = frames.into_iter().peekable();
        loop {
            let next_indexes =
                [frames.peek().map(|it| it.0), received.first().map(|it| self.get_log_index(it))];
            let Some(log_index) = next_indexes.into_iter().flatten().min() else {
                return Some(true);
            };
            let mut entry_submitted = self.take_rows(&mut submitted, log_index);
            let mut entry_received = self.take_rows(&mut received, log_index);
            let entry_frames = std::iter::from_fn(|| frames.next_if(|it| it.0 == log_index));
            if log_index <= page.through_index {
                entry_frames.for_each(drop);
                continue;
            }
            let previous_length = page.frames.len();
            for (_, mut input) in entry_frames {
                let preceding = entry_received.split_off(..read_varint(&mut input)? as usize)?;
                self.write_received_frames(preceding, &mut page.frames)?;
                event.clear();
                self.write_event(input, &mut entry_submitted, &mut event)?;
                write_frame(log_index, &event, &mut page.frames);
            }
            self.write_received_frames(entry_received, &mut page.frames)?;
            if previous_length > 0 && page.frames.len() > max_bytes {
                page.frames.truncate(previous_length);
                return Some(false);
            }
            page.through_index = log_index;
        }
    }
}
