//! Writes the trades of some spans as tiles and their directory.
//!
//! A tile holds its number of rows, their keys, their bodies and a checksum. A *key* is a row's head,
//! then its date, its variant, its receiver and its submitter. Keys have one width, so a reader scans them quickly.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{MemberId, encode, encode_into};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Directory, MAX_DATE_AND_VARIANT_BITS, RowVariant, Run, count_variant_bits, get_member_bits,
    group::TableGroup,
    has_row_groups,
    prefix::{find_common_prefixes, find_frequent_prefixes, strip_prefix},
    row_format::{MAX_BODY_BYTES, Row, RowEncoder, RowStatistics},
};
use crate::{
    history::{
        group::{AcceptedRow, Notice},
        span::{Group, Span},
    },
    packing::{BitWriter, WRITER_SLACK_BYTES, count_bits, write_varint},
};

/// The mean number of trades in a tile. Smaller tiles mean fewer trades of others in a member's read,
/// but more reads and more checksums.
const TILE_TRADES: usize = 128;
/// A pass loads the group that is this many ahead.
const PREFETCH_GROUPS: usize = 2;

fn list_groups(spans: &[Arc<Span>]) -> Vec<TableGroup<'_>> {
    let (mut groups, mut trade_count) = (Vec::new(), 0);
    for span in spans {
        groups.extend(span.groups.iter().filter(|group| !group.ordinals.is_empty()).map(|group| {
            TableGroup { span, group, first_ordinal: trade_count + group.ordinals.start }
        }));
        trade_count += span.count_trades();
    }
    groups
}

fn collect_runs(groups: &[TableGroup]) -> Vec<Run> {
    let mut runs = Vec::<Run>::new();
    for &TableGroup { group: &Group { log_index, first_number, .. }, first_ordinal, .. } in groups {
        let is_continued = runs.last().is_some_and(|run| {
            let trade_count = u64::from(first_ordinal - run.first_ordinal);
            (run.log_index, run.first_number + trade_count) == (log_index, first_number)
        });
        runs.extend((!is_continued).then_some(Run { first_ordinal, log_index, first_number }));
    }
    runs
}

/// Returns the bounds of bands whose members are parties to about equally many trades.
fn divide_into_bands(spans: &[Arc<Span>], member_count: usize) -> Vec<u16> {
    let mut volumes = vec![0; member_count];
    for span in spans {
        for (member, volume) in (0..).map(MemberId).zip(&mut volumes) {
            *volume += span.count_received_trades(member.into());
        }
        span.groups.iter().for_each(|it| volumes[it.submitter.to_index()] += it.ordinals.len());
    }
    let trade_count = volumes.iter().sum::<usize>() / 2;
    let band_volume = 2 * trade_count / (trade_count / TILE_TRADES).isqrt().max(1);
    let (mut bounds, mut total) = (vec![0], 0);
    for (member, volume) in (0..).zip(volumes) {
        if total > 0 && total + volume / 2 > band_volume {
            bounds.push(member);
            total = 0;
        }
        total += volume;
    }
    bounds.push(member_count as u16);
    bounds
}

/// Returns the encoded directory and the tiles, or `None` if `spans` have no trade, or if the
/// trades of one band have too many different optional terms.
pub(in crate::history) fn pack_trades(spans: &[Arc<Span>]) -> Option<(Vec<u8>, Vec<u8>)> {
    let groups = list_groups(spans);
    let dates = groups.iter().map(|it| it.group.date);
    let (min_date, max_date) = (dates.clone().min()?, dates.max()?);
    let member_count = spans.iter().map(|span| span.count_streams()).max()? - 1;
    let band_bounds = divide_into_bands(spans, member_count);
    let band_count = band_bounds.len() - 1;
    let band_sizes = band_bounds.array_windows().map(|[start, end]| usize::from(end - start));
    let bands = (0..).zip(band_sizes).flat_map(|(band, size)| std::iter::repeat_n(band, size));
    let is_format_3 = has_row_groups(spans);
    let find_prefixes = if is_format_3 { find_frequent_prefixes } else { find_common_prefixes };
    let mut packer = Packer {
        bands: bands.collect(),
        band_bounds,
        prefixes: find_prefixes(&groups, member_count),
        min_date,
        date_bits: count_bits((max_date - min_date).into()),
        tiles: vec![Tile::default(); band_count],
        variants: Vec::new(),
        key_buffer: Vec::new(),
        body_buffer: Vec::new(),
        output: Vec::with_capacity(spans.iter().map(|span| span.count_bytes()).sum::<usize>() / 2),
        tile_offsets: vec![[0; 4]],
    };
    let mut groups_by_band = vec![Vec::new(); band_count];
    for group in &groups {
        groups_by_band[usize::from(packer.bands[group.group.submitter.to_index()])].push(*group);
    }
    // One band at a time, so that its rows stay in the processor's cache.
    let encoders = groups_by_band.iter().enumerate().map(|(band, it)| packer.pack_band(band, it));
    let encoders = encoders.collect::<Option<Vec<_>>>()?;
    let Packer { band_bounds, prefixes, date_bits, variants, output, tile_offsets, .. } = packer;
    let directory = Directory {
        runs: collect_runs(&groups),
        band_bounds,
        row_formats: encoders.iter().map(RowEncoder::get_format).collect(),
        tile_offsets: tile_offsets.as_flattened(),
        prefix_lengths: &Vec::from_iter(prefixes.iter().map(|prefix| prefix.len() as u8)),
        prefixes: &prefixes.concat(),
        min_date,
        date_bits: date_bits as u8,
    };
    let mut directory = encode(&directory);
    if is_format_3 {
        encode_into(&variants, &mut directory);
    }
    Some((directory, output))
}

#[derive(Clone, Default)]
struct Tile<'a> {
    /// Each with its submitter's offset in the band, and its date's offset below its variant's index.
    rows: Vec<(Row<'a>, u16, u32)>,
    last_ordinal: u32,
}

/// The optional terms of a variant, and its index.
type CachedVariant<'a> = (&'a [u8], u32);

#[derive(Default)]
struct VariantTable<'a> {
    variants: Vec<RowVariant>,
    indexes: BTreeMap<(bool, Option<Notice<'a>>), u32>,
    /// That of the last row: by `has_prefix`, and then by `is_unmatched` or no notice.
    last_indexes: [[Option<CachedVariant<'a>>; 3]; 2],
}

impl<'a> VariantTable<'a> {
    #[inline(always)]
    fn get_or_insert_index(&mut self, has_prefix: bool, notice: Option<Notice<'a>>) -> u32 {
        let (row, column) =
            (usize::from(has_prefix), notice.map_or(2, |it| it.is_unmatched.into()));
        let optional_terms = notice.map_or(&[][..], |it| it.optional_terms);
        match self.last_indexes[row][column] {
            Some(([], index)) if optional_terms.is_empty() => index,
            Some((last_terms, index)) if last_terms == optional_terms => index,
            _ => {
                let index = self.search_index(has_prefix, notice);
                self.last_indexes[row][column].insert((optional_terms, index)).1
            }
        }
    }

    fn search_index(&mut self, has_prefix: bool, notice: Option<Notice<'a>>) -> u32 {
        *self.indexes.entry((has_prefix, notice)).or_insert_with(|| {
            let mut ending = Vec::new();
            notice.inspect(|notice| notice.write_fields(&mut ending));
            self.variants.push(RowVariant { has_prefix, ending });
            self.variants.len() as u32 - 1
        })
    }
}

struct Packer<'a> {
    band_bounds: Vec<u16>,
    /// By member, like `prefixes`.
    bands: Vec<u16>,
    prefixes: Vec<Vec<u8>>,
    min_date: u16,
    date_bits: u32,
    /// Those of each band so far.
    variants: Vec<Vec<RowVariant>>,
    /// Those of the current submitter's band, by the receiver's band.
    tiles: Vec<Tile<'a>>,
    key_buffer: Vec<u8>,
    body_buffer: Vec<u8>,
    output: Vec<u8>,
    tile_offsets: Vec<[u8; 4]>,
}

impl<'a> Packer<'a> {
    /// Appends the tiles of `groups`, which are all that `band` submitted.
    fn pack_band(&mut self, band: usize, groups: &[TableGroup<'a>]) -> Option<RowEncoder> {
        let encoder = RowEncoder::new(&self.distribute_rows(band, groups));
        (self.count_date_and_variant_bits(band) <= MAX_DATE_AND_VARIANT_BITS).then_some(())?;
        for receiver_band in 0..self.tiles.len() {
            if !self.tiles[receiver_band].rows.is_empty() {
                self.write_tile(&encoder, [band, receiver_band]);
            }
            let end = u32::try_from(self.output.len()).expect("a table has less than 4 GiB");
            self.tile_offsets.push(end.to_le_bytes());
        }
        Some(encoder)
    }

    fn count_date_and_variant_bits(&self, band: usize) -> u32 {
        self.date_bits + count_variant_bits(self.variants[band].len())
    }

    fn distribute_rows(&mut self, band: usize, groups: &[TableGroup<'a>]) -> RowStatistics {
        let (mut statistics, mut variants) = (RowStatistics::default(), VariantTable::default());
        for (index, &TableGroup { span, group, first_ordinal }) in groups.iter().enumerate() {
            if let Some(next) = groups.get(index + PREFETCH_GROUPS) {
                next.span.prefetch_group(next.group);
            }
            let recorded = span.parse_group(group);
            let prefix = &self.prefixes[group.submitter.to_index()][..];
            // The part of the group's prefix that each of its rows must store, if it has the member's.
            let infix = recorded.id_prefix.strip_prefix(prefix);
            let (submitter, date) =
                (group.submitter.0 - self.band_bounds[band], group.date - self.min_date);
            let mut ordinal = first_ordinal;
            recorded.visit_accepted_rows(|AcceptedRow { row, notice, .. }| {
                let receiver_band = self.bands[row.terms.counterparty.to_index()];
                let tile = &mut self.tiles[usize::from(receiver_band)];
                let gap = ordinal - std::mem::replace(&mut tile.last_ordinal, ordinal);
                let id_parts = [recorded.id_prefix, row.id_suffix];
                let stored_parts = infix
                    .map(|infix| [infix, row.id_suffix])
                    .or_else(|| strip_prefix(id_parts, prefix));
                let row = Row::new(gap.into(), stored_parts.unwrap_or(id_parts), &row.terms);
                statistics.add_row(&row);
                let variant = variants.get_or_insert_index(stored_parts.is_some(), notice)
                    << self.date_bits
                    | u32::from(date);
                tile.rows.push((row, submitter, variant));
                ordinal += 1;
            });
        }
        self.variants.push(variants.variants);
        statistics
    }

    /// `bands` are the submitter's and the receiver's.
    fn write_tile(&mut self, encoder: &RowEncoder, bands: [usize; 2]) {
        let variant_bits = self.count_date_and_variant_bits(bands[0]);
        let Self { band_bounds, key_buffer, body_buffer, output, .. } = self;
        let Tile { rows, last_ordinal } = &mut self.tiles[bands[1]];
        let [submitter_bits, receiver_bits] = bands.map(|it| get_member_bits(band_bounds, it));
        let date_shift = encoder.get_format().get_head_bits();
        let receiver_shift = date_shift + variant_bits;
        let submitter_shift = receiver_shift + receiver_bits;
        let (key_bits, first_receiver) = (submitter_shift + submitter_bits, band_bounds[bands[1]]);
        for (buffer, row_bytes) in [(&mut *key_buffer, 8), (&mut *body_buffer, MAX_BODY_BYTES)] {
            buffer.resize(buffer.len().max(rows.len() * row_bytes + WRITER_SLACK_BYTES), 0);
        }
        let (mut keys, mut bodies) = (BitWriter::new(key_buffer), BitWriter::new(body_buffer));
        for (row, submitter, variant) in rows.iter() {
            let head = encoder.write_body(row, &mut bodies);
            let key = u64::from(*submitter).wrapping_shl(submitter_shift)
                | u64::from(row.counterparty.0 - first_receiver).wrapping_shl(receiver_shift)
                | u64::from(*variant).wrapping_shl(date_shift);
            keys.write_word(key | head, key_bits);
        }
        let start = output.len();
        write_varint(rows.len() as u64, output);
        output.extend_from_slice(keys.into_bytes());
        output.extend_from_slice(bodies.into_bytes());
        let tile_index = self.tile_offsets.len() as u64 - 1;
        output.extend(xxh3_64_with_seed(&output[start..], tile_index).to_le_bytes());
        rows.clear();
        *last_ordinal = 0;
    }
}
