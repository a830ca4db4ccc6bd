//! Rebuilds one stream's frames from its residual and its tiles. `None` means malformed input.

use std::{collections::BTreeMap, ops::Range};

use kairn_protocol::{
    LogIndex, MemberId, StreamId, TradeNumber, TradeTerms, decode, decode_next,
    limits::{MAX_MEMBERS, MAX_TRADE_ID_BYTES},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    CHECKSUM_BYTES, Directory, MAX_DATE_AND_VARIANT_BITS, MAX_EARLIER_TABLES, RowVariant, Run,
    count_variant_bits, get_member_bits,
    match_notice::MatchNotices,
    row_format::RowDecoder,
    row_group::{self, ROW_GROUP_MARKER, TradeSource},
};
use crate::{
    HistoryPage,
    history::{
        group::{Origin, write_received_frame},
        page::{PageWriter, write_frame},
    },
    id_codec::IdBuffer,
    packing::{BitReader, count_bits, mask_bits, read_bytes, read_varint, write_truncated},
    trade_rows::{write_trade_row, write_values},
};

/// That of every row in format 2.
static FORMAT_2_VARIANT: RowVariant = RowVariant { has_prefix: true, ending: Vec::new() };

/// A trade of the reader's member, of which only the key and the ordinal are decoded.
#[derive(Clone, Copy)]
struct RowPosition {
    ordinal: u32,
    /// The row's head, and then its date and its variant.
    head: u32,
    /// Of the body, within the member's tiles.
    bit_position: usize,
    submitter: u16,
    /// The submitter's band.
    band: u16,
    receiver: MemberId,
}

/// A row's key, its ordinal and the bit position of its body.
type ScannedRow = (u64, u32, usize);

/// Returns `rows` in order of their ordinals.
fn sort_rows(mut rows: Vec<RowPosition>) -> Vec<RowPosition> {
    let max_ordinal = rows.iter().map(|row| row.ordinal).max().unwrap_or(0);
    let digit_bits = count_bits(max_ordinal.into()).div_ceil(2);
    if digit_bits > count_bits(rows.len() as u64) + 2 {
        rows.sort_unstable_by_key(|row| row.ordinal);
        return rows;
    }
    // A radix sort in two passes is several times faster than a comparison sort.
    let (mut input, mut output) = (rows.clone(), rows);
    for shift in [0, digit_bits] {
        let get_digit =
            |row: &RowPosition| mask_bits((row.ordinal >> shift).into(), digit_bits) as usize;
        let mut cursors = vec![0usize; 1 << digit_bits];
        input.iter().for_each(|row| cursors[get_digit(row)] += 1);
        cursors.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for row in &input {
            let cursor = &mut cursors[get_digit(row)];
            output[*cursor] = *row;
            *cursor += 1;
        }
        std::mem::swap(&mut input, &mut output);
    }
    input
}

/// The readers of one stream's earlier tables, by the position of the table in the chunk.
pub(in crate::history) type EarlierTables = BTreeMap<usize, TableReader>;

struct MemberTrades<'a> {
    reader: &'a TableReader,
    submitted: &'a [RowPosition],
    /// The earlier tables and then `reader`, each with the number of its first trade.
    window: Vec<(u64, &'a TableReader)>,
}

impl TradeSource for MemberTrades<'_> {
    #[inline]
    fn take_submitted_trade(&mut self, id: &mut IdBuffer) -> Option<(TradeTerms, usize)> {
        self.reader.decode_row(self.submitted.split_off_first()?, id)
    }

    #[inline]
    fn find_received_trade(
        &self,
        TradeNumber(number): TradeNumber,
        id: &mut IdBuffer,
    ) -> Option<(TradeTerms, usize)> {
        let index = self.window.partition_point(|(first, _)| *first <= number).checked_sub(1)?;
        let reader = self.window[index].1;
        let row = reader.find_received_row(number)?;
        let (terms, id_length) = reader.decode_row(row, id)?;
        let trade = terms.to_trade(MemberId(row.submitter), TradeNumber(number));
        Some((trade.to_terms(row.receiver), id_length))
    }
}

pub(in crate::history) struct TableReader {
    runs: Vec<Run>,
    band_bounds: Vec<u16>,
    tile_offsets: Vec<u8>,
    min_date: u16,
    date_bits: u8,
    /// By the submitter's band. It is empty in format 2.
    variants: Vec<Vec<RowVariant>>,
    /// By the submitter's band.
    decoders: Vec<RowDecoder>,
    /// The member and its band, unless the stream can have no trade.
    member: Option<(u16, usize)>,
    /// One more than there are members.
    prefix_offsets: Vec<usize>,
    /// The directory's prefixes, with room to copy a whole id's length from any of them.
    prefixes: Vec<u8>,
    tiles: Vec<u8>,
    /// The member's trades, in order.
    submitted: Vec<RowPosition>,
    received: Vec<RowPosition>,
    /// Those of `received`, for a search that stays in the processor's cache.
    received_ordinals: Vec<u32>,
}

impl TableReader {
    pub fn new(mut bytes: &[u8], stream: StreamId) -> Option<Self> {
        let directory: Directory = decode_next(&mut bytes).ok()?;
        let variants: Vec<Vec<RowVariant>> =
            if bytes.is_empty() { Vec::new() } else { decode(bytes).ok()? };
        let max_variant_count = variants.iter().map(Vec::len).max().unwrap_or(0);
        let Directory { runs, band_bounds, row_formats, prefix_lengths, .. } = &directory;
        let prefix_ends = prefix_lengths.iter().scan(0, |end, length| {
            *end += usize::from(*length);
            Some(*end)
        });
        let prefix_offsets: Vec<_> = std::iter::once(0).chain(prefix_ends).collect();
        let is_valid = runs.first()?.first_ordinal == 0
            && runs.is_sorted_by(|left, right| {
                left.first_ordinal < right.first_ordinal && left.log_index <= right.log_index
            })
            && (*band_bounds.first()?, usize::from(*band_bounds.last()?))
                == (0, prefix_lengths.len())
            && band_bounds.is_sorted_by(|left, right| left < right)
            && prefix_lengths.len() <= MAX_MEMBERS
            && row_formats.len() == band_bounds.len() - 1
            && directory.tile_offsets.len() == 4 * (row_formats.len().pow(2) + 1)
            && prefix_offsets.last() == Some(&directory.prefixes.len())
            && [0, row_formats.len()].contains(&variants.len())
            && u32::from(directory.date_bits) + count_variant_bits(max_variant_count)
                <= MAX_DATE_AND_VARIANT_BITS;
        let member = stream.to_index().checked_sub(1).filter(|it| *it < prefix_lengths.len());
        let add_band = |member| (member, band_bounds.partition_point(|it| *it <= member) - 1);
        is_valid.then_some(())?;
        let reader = Self {
            decoders: row_formats.iter().copied().map(RowDecoder::new).collect::<Option<_>>()?,
            member: member.map(|member| add_band(member as u16)),
            prefix_offsets,
            prefixes: [directory.prefixes, &[0; MAX_TRADE_ID_BYTES]].concat(),
            tiles: Vec::new(),
            submitted: Vec::new(),
            received: Vec::new(),
            received_ordinals: Vec::new(),
            variants,
            tile_offsets: directory.tile_offsets.to_vec(),
            min_date: directory.min_date,
            date_bits: directory.date_bits,
            band_bounds: directory.band_bounds,
            runs: directory.runs,
        };
        let is_ordered = |index| reader.get_tile_offset(index) <= reader.get_tile_offset(index + 1);
        reader.iter_tile_ranges().flatten().all(is_ordered).then_some(reader)
    }

    fn get_tile_offset(&self, index: usize) -> usize {
        u32::from_le_bytes(self.tile_offsets.as_chunks().0[index]) as usize
    }

    /// Returns the ascending ranges of the indexes of the member's tiles.
    fn iter_tile_ranges(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let band_count = self.decoders.len();
        self.member.into_iter().flat_map(move |(_, band)| {
            (0..band_count).map(move |row| match row == band {
                true => row * band_count..(row + 1) * band_count,
                false => row * band_count + band..row * band_count + band + 1,
            })
        })
    }

    /// Returns the parts of the table's tiles that [`Self::load_tiles`] needs.
    pub fn iter_byte_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        let ranges = self.iter_tile_ranges();
        ranges.map(|tiles| self.get_tile_offset(tiles.start)..self.get_tile_offset(tiles.end))
    }

    /// Finds the member's trades. `tiles` are the bytes of [`Self::iter_byte_ranges`].
    pub fn load_tiles(mut self, tiles: Vec<u8>) -> Option<Self> {
        self.tiles = tiles;
        let (mut lists, mut buffer, mut offset) = (<[Vec<_>; 2]>::default(), Vec::new(), 0);
        for index in self.iter_tile_ranges().flatten() {
            let length = self.get_tile_offset(index + 1) - self.get_tile_offset(index);
            if length > 0 {
                self.scan_tile(index, offset..offset + length, &mut buffer, &mut lists)?;
            }
            offset += length;
        }
        [self.submitted, self.received] = lists.map(sort_rows);
        self.received_ordinals = self.received.iter().map(|row| row.ordinal).collect();
        Some(self)
    }

    fn get_variant_bits(&self, band: usize) -> u32 {
        self.variants.get(band).map_or(0, |variants| count_variant_bits(variants.len()))
    }

    fn scan_tile(
        &self,
        index: usize,
        range: Range<usize>,
        buffer: &mut Vec<ScannedRow>,
        lists: &mut [Vec<RowPosition>; 2],
    ) -> Option<()> {
        let (band_bounds, (member, member_band)) = (&self.band_bounds, self.member?);
        let (mut bytes, checksum) =
            self.tiles.get(range.clone())?.split_last_chunk::<CHECKSUM_BYTES>()?;
        (xxh3_64_with_seed(bytes, index as u64) == u64::from_le_bytes(*checksum)).then_some(())?;
        let row_count = read_varint(&mut bytes).filter(|it| *it <= bytes.len() as u64)? as usize;
        let end_offset = range.end - CHECKSUM_BYTES;
        let key_offset = end_offset - bytes.len();

        let bands = [index / self.decoders.len(), index % self.decoders.len()];
        let decoder = &self.decoders[bands[0]];
        let first_members = bands.map(|band| band_bounds[band]);
        let [submitter_bits, receiver_bits] = bands.map(|band| get_member_bits(band_bounds, band));
        let receiver_shift = decoder.format.get_head_bits()
            + u32::from(self.date_bits)
            + self.get_variant_bits(bands[0]);
        let key_bits = receiver_shift + receiver_bits + submitter_bits;
        let body_offset = key_offset + (row_count * key_bits as usize).div_ceil(8);
        let submitter_shift = receiver_shift + receiver_bits;
        let fields = [(submitter_shift, submitter_bits), (receiver_shift, receiver_bits)];
        buffer.resize(buffer.len().max(row_count), ScannedRow::default());
        // The member is the submitter in the first list, and the receiver in the second.
        for role in (0..2).filter(|role| bands[*role] == member_band) {
            let (shift, width) = fields[role];
            let mask = mask_bits(u64::MAX, width) << shift;
            let expected = u64::from(member - first_members[role]) << shift;
            let mut keys = BitReader { bytes: &self.tiles, bit_position: 8 * key_offset };
            let mut bodies = BitReader { bytes: &self.tiles, bit_position: 8 * body_offset };
            let (matches, mut count, mut ordinal) = (&mut buffer[..], 0usize, 0u32);
            for _ in 0..row_count {
                let (key, bit_position) = (keys.read_word(key_bits), bodies.bit_position);
                ordinal = ordinal.wrapping_add(decoder.skip_body(key, &mut bodies));
                // The next row overwrites that of another member, so there is no branch.
                matches[count] = (key, ordinal, bit_position);
                count = count.wrapping_add(usize::from(key & mask == expected));
            }
            (bodies.bit_position <= 8 * end_offset).then_some(())?;
            lists[role].extend(matches[..count].iter().map(|&(key, ordinal, bit_position)| {
                let get_party = |role: usize| {
                    let offset = mask_bits(key.wrapping_shr(fields[role].0), fields[role].1);
                    first_members[role].wrapping_add(offset as u16)
                };
                let (submitter, receiver) = (get_party(0), MemberId(get_party(1)));
                let (head, band) = (key as u32, bands[0] as u16);
                RowPosition { ordinal, head, bit_position, submitter, band, receiver }
            }));
        }
        Some(())
    }

    /// Returns the trade's date and its variant.
    #[inline(always)]
    fn decode_variant(&self, row: &RowPosition) -> Option<(u16, &RowVariant)> {
        let (Self { min_date, date_bits, .. }, band) = (self, usize::from(row.band));
        let fields = u64::from(row.head) >> self.decoders[band].format.get_head_bits();
        let index = mask_bits(fields >> date_bits, self.get_variant_bits(band)) as usize;
        let variant =
            self.variants.get(band).map_or(Some(&FORMAT_2_VARIANT), |it| it.get(index))?;
        Some((min_date.wrapping_add(mask_bits(fields, (*date_bits).into()) as u16), variant))
    }

    /// Returns the trade's terms, and the length of the id that it puts in `id`.
    #[inline(always)]
    fn decode_row(&self, row: &RowPosition, id: &mut IdBuffer) -> Option<(TradeTerms, usize)> {
        let &[start, end] = self.prefix_offsets.get(usize::from(row.submitter)..)?.first_chunk()?;
        *id.first_chunk_mut::<MAX_TRADE_ID_BYTES>()? = *self.prefixes[start..].first_chunk()?;
        let mut reader = BitReader { bytes: &self.tiles, bit_position: row.bit_position };
        let decoder = &self.decoders[usize::from(row.band)];
        let prefix_length = (end - start) * usize::from(self.decode_variant(row)?.1.has_prefix);
        decoder.read_body((row.head.into(), row.receiver), &mut reader, id, prefix_length)
    }

    /// Returns the run and the number of `row`. `run_index` is at most that of the run, and becomes it.
    #[inline(always)]
    fn find_run(&self, row: &RowPosition, run_index: &mut usize) -> (&Run, u64) {
        let runs = &self.runs;
        while runs.get(*run_index + 1).is_some_and(|run| run.first_ordinal <= row.ordinal) {
            *run_index += 1;
        }
        let run = &runs[*run_index];
        (run, run.first_number.wrapping_add((row.ordinal - run.first_ordinal).into()))
    }

    #[inline(always)]
    fn find_received_row(&self, number: u64) -> Option<&RowPosition> {
        let run =
            &self.runs[self.runs.partition_point(|it| it.first_number <= number).checked_sub(1)?];
        let distance = number.checked_sub(run.first_number)?.try_into().ok()?;
        let ordinal = run.first_ordinal.checked_add(distance)?;
        Some(&self.received[self.received_ordinals.binary_search(&ordinal).ok()?])
    }

    /// Returns the number of tables, counting back from this one, whose received trades `residual` needs.
    /// Also returns its events.
    pub fn split_residual<'b>(&self, mut residual: &'b [u8]) -> Option<(usize, &'b [u8])> {
        let table_count = if self.variants.is_empty() { 0 } else { *residual.split_off_first()? };
        (usize::from(table_count) <= MAX_EARLIER_TABLES + 1)
            .then_some((table_count.into(), residual))
    }

    /// Writes and removes the first `rows`, up to `end_ordinal`. Returns false if the page is full.
    /// `run_index` is at most that of the first row's run.
    fn write_received_frames(
        &self,
        (rows, run_index): &mut (&[RowPosition], usize),
        end_ordinal: u64,
        writer: &mut PageWriter,
    ) -> Option<bool> {
        let mut id = [0; _];
        while let Some(row) = rows.first().filter(|row| u64::from(row.ordinal) < end_ordinal) {
            let (run, number) = self.find_run(row, run_index);
            let Some(output) = writer.begin_frame(run.log_index) else { return Some(false) };
            let (terms, id_length) = self.decode_row(row, &mut id)?;
            let (date, RowVariant { ending, .. }) = self.decode_variant(row)?;
            let origin = Origin {
                log_index: run.log_index,
                number,
                date,
                submitter: MemberId(row.submitter),
                submitter_side: terms.side,
                is_notice: !ending.is_empty(),
            };
            let id = id.first_chunk::<MAX_TRADE_ID_BYTES>()?;
            let write_id = |output: &mut Vec<u8>| write_truncated(id, id_length, output);
            let write_ending = |output: &mut Vec<u8>| {
                write_values(&terms, output);
                output.extend_from_slice(ending);
            };
            write_received_frame(origin, write_id, write_ending, output);
            *rows = &rows[1..];
        }
        Some(true)
    }

    /// Appends the event whose residual is `body`, and takes its rows from `trades`.
    fn write_event(
        &self,
        mut body: &[u8],
        trades: &mut MemberTrades,
        notices: &mut MatchNotices,
        output: &mut Vec<u8>,
    ) -> Option<()> {
        if let (false, [0, body @ ..]) = (self.variants.is_empty(), body) {
            return notices.write_event(body, output);
        }
        output.extend_from_slice(read_bytes(&mut body)?);
        if body.is_empty() {
            return Some(());
        }
        let (prefix_length, mut id) = (read_varint(&mut body)? as usize, [0; _]);
        if let Some(prefix_length) = prefix_length.checked_sub(ROW_GROUP_MARKER) {
            return row_group::write_event(body, prefix_length, trades, notices, output);
        }
        let submitted = &mut trades.submitted;
        self.decode_row(submitted.first()?, &mut id)?;
        output.extend_from_slice(id.get(..prefix_length)?);
        while !body.is_empty() {
            output.extend_from_slice(read_bytes(&mut body)?);
            let count_and_flag = read_varint(&mut body)?;
            let rows = submitted.split_off(..(count_and_flag >> 1) as usize)?;
            for row in if count_and_flag & 1 == 0 { rows } else { &[] } {
                let (terms, id_length) = self.decode_row(row, &mut id)?;
                write_trade_row(&id, [prefix_length, id_length], (&terms, 0), output)?;
            }
        }
        Some(())
    }

    /// Extends `page` by whole log indexes. Returns false if `max_bytes` ended the page. `residual` is the
    /// result of [`Self::split_residual`], and `earlier_tables` has the tables that it needs.
    pub fn extend_page(
        &self,
        mut residual: &[u8],
        earlier_tables: &EarlierTables,
        page: &mut HistoryPage,
        max_bytes: usize,
    ) -> Option<bool> {
        let after_index: LogIndex = page.through_index;
        let first_run = self.runs.iter().find(|run| run.log_index > after_index);
        let first_ordinal = first_run.map_or(u32::MAX, |run| run.first_ordinal);
        let [submitted, received_rows] = [&self.submitted, &self.received]
            .map(|rows| &rows[rows.partition_point(|row| row.ordinal < first_ordinal)..]);
        let window = earlier_tables.values().chain([self]).map(|it| (it.runs[0].first_number, it));
        let mut trades = MemberTrades { reader: self, submitted, window: window.collect() };
        let mut received = (received_rows, 0);
        let mut notices = MatchNotices::new(self.runs[0].first_number);
        let mut writer = PageWriter::new(page, max_bytes);
        writer.reserve_trades(received.0.len() + submitted.len() / 2);
        let (mut log_index, mut ordinal, mut event) = (0u64, 0u64, Vec::new());
        while !residual.is_empty() {
            log_index = log_index.checked_add(read_varint(&mut residual)?)?;
            ordinal = ordinal.checked_add(read_varint(&mut residual)?)?;
            let body = read_bytes(&mut residual)?;
            if log_index <= after_index {
                continue;
            }
            let has_space = self.write_received_frames(&mut received, ordinal, &mut writer)?;
            let Some(output) = has_space.then(|| writer.begin_frame(log_index)).flatten() else {
                return Some(false);
            };
            event.clear();
            self.write_event(body, &mut trades, &mut notices, &mut event)?;
            write_frame(log_index, &event, output);
        }
        let end_ordinal = u32::MAX.into();
        Some(
            self.write_received_frames(&mut received, end_ordinal, &mut writer)?
                && writer.end_entry(),
        )
    }
}
