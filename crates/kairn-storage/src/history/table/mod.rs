//! Trade tables, which store each accepted trade of some consecutive spans once.
//!
//! The streams hold a trade twice: as a row of the submitter's signed group, and as the receiver's
//! event. A table replaces both, and each stream keeps a *residual* of its other bytes.
//!
//! The members are divided into *bands* of consecutive ids and similar volume. A *tile* holds the
//! trades that one band submitted to another, so a member's trades are in one row and one column of
//! tiles. `docs/storage.md` has the layout, and `journal/history-layout.md` the alternatives.

mod group;
mod match_notice;
mod pack;
mod prefix;
mod read;
mod repeats;
mod residual;
mod row_format;
mod row_group;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use kairn_protocol::LogIndex;
use serde::{Deserialize, Serialize};

use self::row_format::RowFormat;
pub(super) use self::{
    pack::pack_trades,
    read::{EarlierTables, TableReader},
    residual::ResidualWriter,
};
use super::span::Span;
use crate::packing::count_bits;

const CHECKSUM_BYTES: usize = 8;
/// A residual refers to the trades of at most this many tables before its own. At a million trades a
/// second they cover 400 ms, after which a node matches by number; see `journal/storage-format-3.md`.
pub(super) const MAX_EARLIER_TABLES: usize = 8;
/// A row's date and the index of its variant together have at most this many bits.
const MAX_DATE_AND_VARIANT_BITS: u32 = 16;

/// Returns whether the table of `spans` has format 3.
pub(super) fn has_row_groups(spans: &[Arc<Span>]) -> bool {
    spans.iter().any(|span| span.groups.iter().any(|group| group.is_row_group))
}

/// In format 3, a list of the distinct values for each submitter's band follows the [`Directory`], and
/// a row's key has an index into it.
#[derive(Serialize, Deserialize)]
struct RowVariant {
    /// Whether the id starts with its submitter's prefix, which the row then omits.
    has_prefix: bool,
    /// The receiver's event after the amount. Only a `TradeReceived` has nothing there.
    ending: Vec<u8>,
}

/// Returns the width of an index into `variant_count` variants.
fn count_variant_bits(variant_count: usize) -> u32 {
    count_bits(variant_count.saturating_sub(1) as u64)
}

#[derive(Serialize, Deserialize)]
struct Directory<'a> {
    runs: Vec<Run>,
    /// The first member of each band, and the end of the last band.
    band_bounds: Vec<u16>,
    /// That of the rows which each band submitted.
    #[serde(borrow)]
    row_formats: Vec<RowFormat<'a>>,
    /// The start of each tile, by the submitter's band and then the receiver's, and the end of the
    /// last. Each has four bytes, so that a reader decodes only its own.
    tile_offsets: &'a [u8],
    /// For each member, the length of the prefix of its submissions' ids.
    prefix_lengths: &'a [u8],
    prefixes: &'a [u8],
    min_date: u16,
    date_bits: u8,
}

/// Returns the width of a member's offset within `band`.
fn get_member_bits(band_bounds: &[u16], band: usize) -> u32 {
    count_bits((band_bounds[band + 1] - band_bounds[band] - 1).into())
}

/// Trades of one log entry with consecutive numbers. Ordinals count a table's trades in log order.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    first_ordinal: u32,
    log_index: LogIndex,
    first_number: u64,
}
