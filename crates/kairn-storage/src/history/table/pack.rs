//! Writes extracted trades as tiles and their directory.

use kairn_protocol::encode;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    CHECKSUM_BYTES, Directory, IdBuffer, PREFETCH_BYTES, Run, WORD_CHARACTERS,
    extract::{Extraction, Group, Row},
};
use crate::{
    packing::{BitWriter, count_bits, write_varint},
    prefetch::prefetch_line,
};

/// The mean number of trades in a tile. Smaller tiles mean fewer trades of others in a member's read,
/// but more reads and more checksums.
const TILE_TRADES: usize = 64;

#[derive(Clone, Default)]
struct Tile {
    row_count: usize,
    word_count: usize,
    last_ordinal: u64,
    /// The bitwise OR of all ordinal gaps, and then of each of [`super::Terms::values`].
    unions: [u64; 4],
    widths: [u32; 4],
    bit_position: usize,
}

impl<'a> Extraction<'a> {
    /// Calls `visit` with each trade's ordinal, in ascending order.
    #[inline(always)]
    fn visit_trades(&self, mut visit: impl FnMut(u64, &Group<'a>, &Row<'a>)) {
        let mut ordinal = 0;
        for group in &self.groups {
            for row in &self.rows[group.rows.clone()] {
                prefetch_line(std::slice::from_ref(row), PREFETCH_BYTES);
                visit(ordinal, group, row);
                ordinal += 1;
            }
        }
    }

    fn collect_runs(&self) -> Vec<Run> {
        let (mut runs, mut first_ordinal) = (Vec::<Run>::new(), 0);
        for Group { origin, first_number, rows } in &self.groups {
            let (log_index, first_number) = (origin.log_index, *first_number);
            let is_continued = runs.last().is_some_and(|run| {
                let trade_count = u64::from(first_ordinal - run.first_ordinal);
                (run.log_index, run.first_number.wrapping_add(trade_count))
                    == (log_index, first_number)
            });
            runs.extend((!is_continued).then_some(Run { first_ordinal, log_index, first_number }));
            first_ordinal += rows.len() as u32;
        }
        runs
    }

    /// Returns the prefix that the id prefixes of each member's groups share.
    fn find_prefixes(&self, member_count: usize) -> Vec<&'a [u8]> {
        let mut prefixes = vec![None; member_count];
        for Group { origin, .. } in &self.groups {
            let prefix = prefixes[usize::from(origin.submitter)].get_or_insert(origin.id_prefix);
            let pairs = prefix.iter().zip(origin.id_prefix);
            *prefix = &prefix[..pairs.take_while(|(left, right)| left == right).count()];
        }
        prefixes.into_iter().map(Option::unwrap_or_default).collect()
    }
}

/// Returns the bounds of the bands. `volumes` has each member's number of trades.
fn divide_into_bands(volumes: &[usize], trade_count: usize) -> Vec<u16> {
    let band_volume = 2 * trade_count / (trade_count / TILE_TRADES).isqrt().max(1);
    let (mut bounds, mut total) = (vec![0], 0);
    for (member, volume) in (0..).zip(volumes) {
        if total > 0 && total + volume / 2 > band_volume {
            bounds.push(member);
            total = 0;
        }
        total += volume;
    }
    bounds.push(volumes.len() as u16);
    bounds
}

/// Returns the encoded directory and the tiles.
pub(in crate::history) fn pack_trades(trades: &Extraction) -> (Vec<u8>, Vec<u8>) {
    let member_count = trades.residuals.len() - 1;
    let prefixes = trades.find_prefixes(member_count);
    let (mut volumes, mut is_used) = (vec![0; member_count], [false; 256]);
    let mut mark_used =
        |bytes: &[u8]| bytes.iter().for_each(|byte| is_used[usize::from(*byte)] = true);
    let (mut min_length, mut max_length) = (usize::MAX, 0);
    for Group { origin, rows, .. } in &trades.groups {
        volumes[usize::from(origin.submitter)] += rows.len();
        // The part of the group's prefix that each of its rows must store.
        let infix = &origin.id_prefix[prefixes[usize::from(origin.submitter)].len()..];
        mark_used(infix);
        for row in &trades.rows[rows.clone()] {
            volumes[usize::from(row.terms.receiver)] += 1;
            prefetch_line(std::slice::from_ref(row), PREFETCH_BYTES);
            prefetch_line(row.id_suffix, PREFETCH_BYTES / 2);
            mark_used(row.id_suffix);
            let length = infix.len() + row.id_suffix.len();
            (min_length, max_length) = (min_length.min(length), max_length.max(length));
        }
    }
    let alphabet: Vec<_> = (0..=u8::MAX).filter(|byte| is_used[usize::from(*byte)]).collect();
    let dates = trades.groups.iter().map(|group| group.origin.date);
    let min_date = dates.clone().min().unwrap_or(0);
    let mut directory = Directory {
        runs: trades.collect_runs(),
        band_bounds: divide_into_bands(&volumes, trades.rows.len()),
        tile_lengths: Vec::new(),
        prefix_lengths: &Vec::from_iter(prefixes.iter().map(|prefix| prefix.len() as u8)),
        prefixes: &prefixes.concat(),
        alphabet: &alphabet,
        min_date,
        date_bits: count_bits((dates.max().unwrap_or(0) - min_date).into()) as u8,
        min_suffix_length: min_length as u8,
        suffix_length_bits: count_bits((max_length - min_length) as u64) as u8,
    };
    let tiles = TileWriter::new(&directory).write_tiles(trades, &mut directory);
    (encode(&directory), tiles)
}

#[derive(Clone, Copy)]
struct BandPosition {
    band: usize,
    offset: u64,
    offset_bits: u32,
}

struct TileWriter {
    /// Indexed by member id.
    members: Vec<BandPosition>,
    band_count: usize,
    tiles: Vec<Tile>,
}

impl TileWriter {
    fn new(directory: &Directory) -> Self {
        let mut members = Vec::new();
        for (band, [start, end]) in directory.band_bounds.array_windows().enumerate() {
            let (offsets, offset_bits) =
                (0..u64::from(end - start), directory.get_member_bits(band));
            members.extend(offsets.map(|offset| BandPosition { band, offset, offset_bits }));
        }
        let band_count = directory.band_bounds.len() - 1;
        Self { members, band_count, tiles: vec![Tile::default(); band_count * band_count] }
    }

    /// Returns a trade's tile, submitter and receiver, and its distance from the tile's previous one.
    #[inline(always)]
    fn advance_tile(
        &mut self,
        ordinal: u64,
        group: &Group,
        row: &Row,
    ) -> (&mut Tile, [BandPosition; 2], u64) {
        let get_position = |member: u16| self.members[usize::from(member)];
        let parties = [get_position(group.origin.submitter), get_position(row.terms.receiver)];
        let tile = &mut self.tiles[parties[0].band * self.band_count + parties[1].band];
        let gap = ordinal - std::mem::replace(&mut tile.last_ordinal, ordinal);
        (tile, parties, gap)
    }

    /// Also fills the `tile_lengths` of `directory`.
    fn write_tiles(mut self, trades: &Extraction, directory: &mut Directory) -> Vec<u8> {
        trades.visit_trades(|ordinal, group, row| {
            let (tile, _, gap) = self.advance_tile(ordinal, group, row);
            let prefix_length = directory.prefix_lengths[usize::from(group.origin.submitter)];
            let id_length = group.origin.id_prefix.len() + row.id_suffix.len();
            tile.row_count += 1;
            tile.word_count += (id_length - usize::from(prefix_length)).div_ceil(WORD_CHARACTERS);
            tile.unions[0] |= gap;
            tile.unions[1..].iter_mut().zip(row.terms.values).for_each(|(it, value)| *it |= value);
        });
        let mut bytes = self.allocate_tiles(directory);
        self.write_rows(trades, directory, &mut bytes);
        let mut remainder = &mut bytes[..];
        for (index, length) in (0..).zip(&directory.tile_lengths) {
            let tile = remainder.split_off_mut(..*length as usize).expect("the tile is allocated");
            if let Some((body, checksum)) = tile.split_last_chunk_mut() {
                *checksum = xxh3_64_with_seed(body, index).to_le_bytes();
            }
        }
        bytes
    }

    /// Returns the tiles with their headers, and with zeros for their rows and checksums.
    fn allocate_tiles(&mut self, directory: &mut Directory) -> Vec<u8> {
        let row_count: usize = self.tiles.iter().map(|tile| tile.row_count).sum();
        let mut bytes = Vec::with_capacity(24 * row_count);
        for (index, tile) in self.tiles.iter_mut().enumerate() {
            let start = bytes.len();
            if tile.row_count > 0 {
                let widths = tile.unions.map(count_bits);
                bytes.extend(widths.map(|width| width as u8));
                write_varint(tile.row_count as u64, &mut bytes);
                let row_bits = directory.get_member_bits(index / self.band_count)
                    + directory.get_member_bits(index % self.band_count)
                    + u32::from(directory.suffix_length_bits + directory.date_bits + 1)
                    + widths.iter().sum::<u32>();
                let bit_count = tile.row_count * row_bits as usize
                    + tile.word_count * directory.get_word_bits() as usize;
                (tile.widths, tile.bit_position, tile.last_ordinal) = (widths, 8 * bytes.len(), 0);
                bytes.resize(bytes.len() + bit_count.div_ceil(8) + CHECKSUM_BYTES, 0);
            }
            directory.tile_lengths.push((bytes.len() - start) as u32);
        }
        bytes
    }

    fn write_rows(&mut self, trades: &Extraction, directory: &Directory, bytes: &mut [u8]) {
        let (radix, word_bits) = (directory.alphabet.len() as u64, directory.get_word_bits());
        // What each character adds to a word, at each of its positions.
        let mut terms = [[0u32; 256]; WORD_CHARACTERS];
        for (position, terms) in (0..).zip(&mut terms) {
            for (digit, character) in (0..).zip(directory.alphabet) {
                terms[usize::from(*character)] = (digit * radix.pow(position)) as u32;
            }
        }
        let encode_word = |characters: &[u8]| {
            let terms = characters.iter().zip(&terms).map(|(it, terms)| terms[usize::from(*it)]);
            u64::from(terms.fold(0, u32::wrapping_add))
        };
        let mut joined: IdBuffer = [0; _];
        trades.visit_trades(|ordinal, group, row| {
            let (tile, [submitter, receiver], gap) = self.advance_tile(ordinal, group, row);
            let prefix_length = directory.prefix_lengths[usize::from(group.origin.submitter)];
            let suffix = match &group.origin.id_prefix[usize::from(prefix_length)..] {
                [] => row.id_suffix,
                infix => {
                    let suffix = &mut joined[..infix.len() + row.id_suffix.len()];
                    suffix[..infix.len()].copy_from_slice(infix);
                    suffix[infix.len()..].copy_from_slice(row.id_suffix);
                    suffix
                }
            };
            prefetch_line(row.id_suffix, PREFETCH_BYTES / 2);
            prefetch_line(bytes, tile.bit_position / 8 + 64);
            let mut writer = BitWriter::new(bytes, tile.bit_position);
            let mut bit_count = 0u32;
            let mut write_field = |value, width| {
                writer.write_field(value, width);
                bit_count = bit_count.wrapping_add(width);
            };
            let extra_length = (suffix.len() - usize::from(directory.min_suffix_length)) as u64;
            let key_fields = [
                (submitter.offset, submitter.offset_bits),
                (receiver.offset, receiver.offset_bits),
                (extra_length, directory.suffix_length_bits.into()),
            ];
            let (key, key_bits) =
                key_fields.iter().rfold((gap, tile.widths[0]), |key, (value, width)| {
                    (key.0.wrapping_shl(*width) | value, key.1.wrapping_add(*width))
                });
            write_field(key, key_bits);
            let date = u64::from(group.origin.date - directory.min_date);
            write_field(date << 1 | u64::from(row.terms.side), u32::from(directory.date_bits) + 1);
            for (value, width) in row.terms.values.iter().zip(&tile.widths[1..]) {
                write_field(*value, *width);
            }
            let (words, remainder) = suffix.as_chunks::<WORD_CHARACTERS>();
            let (pairs, odd_word) = words.as_chunks();
            for [low, high] in pairs {
                write_field(encode_word(low) | encode_word(high) << word_bits, 2 * word_bits);
            }
            for word in [odd_word.as_flattened(), remainder] {
                if !word.is_empty() {
                    write_field(encode_word(word), word_bits);
                }
            }
            tile.bit_position += bit_count as usize;
        });
    }
}
