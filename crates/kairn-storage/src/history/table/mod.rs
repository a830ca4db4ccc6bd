//! Trade tables, which store each accepted trade of some consecutive spans once.
//!
//! The streams hold a trade twice: as a row of the submitter's signed group, and as the receiver's
//! `TradeReceived`. A table replaces both, and each stream keeps a *residual* of its other bytes.
//!
//! The members are divided into *bands* of consecutive ids and similar volume. A *tile* holds the
//! trades that one band submitted to another, so a member's trades are in one row and one column of
//! tiles. `docs/storage.md` has the layout, and `journal/history-layout.md` the alternatives.

mod pack;
mod read;
mod residual;
mod row_format;
#[cfg(test)]
mod tests;

use kairn_protocol::LogIndex;
use serde::{Deserialize, Serialize};

use self::row_format::RowFormat;
pub(super) use self::{pack::pack_trades, read::TableReader, residual::write_residual};
use crate::packing::count_bits;

const CHECKSUM_BYTES: usize = 8;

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
    /// For each member, the length of the prefix that all ids of its submissions share.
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
