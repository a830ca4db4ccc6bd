//! Trade tables, which store each accepted trade of some consecutive spans once.
//!
//! The streams hold a trade twice: as a row of the submitter's signed group, and as the receiver's
//! `TradeReceived`. A table replaces both, and each stream keeps a *residual* of its other bytes.
//!
//! The members are divided into *bands* of consecutive ids and similar volume. A *tile* holds the
//! trades that one band submitted to another, so a member's trades are in one row and one column of
//! tiles. `docs/storage.md` has the layout, and `journal/history-layout.md` the alternatives.

mod extract;
mod pack;
mod read;
#[cfg(test)]
mod tests;

use kairn_protocol::{LogIndex, limits::MAX_TRADE_ID_BYTES};
use serde::{Deserialize, Serialize};

pub(super) use self::{extract::extract_trades, pack::pack_trades, read::TableReader};
use crate::packing::count_bits;

/// The indexes of variants of `Event` and of `Command`.
const TRADE_RECEIVED_TAG: u8 = 0;
const COMMAND_RECORDED_TAG: u8 = 1;
const SUBMIT_TRADES_TAG: u32 = 0;

/// The characters of a trade id that share one bit field.
const WORD_CHARACTERS: usize = 4;
const CHECKSUM_BYTES: usize = 8;
/// How far a sequential pass loads ahead. A table's events do not fit the processor's cache.
const PREFETCH_BYTES: usize = 512;

/// An id, with room to copy a whole id's length from any offset in it.
type IdBuffer = [u8; 2 * MAX_TRADE_ID_BYTES];

#[derive(Default, Serialize, Deserialize)]
struct Directory<'a> {
    runs: Vec<Run>,
    /// The first member of each band, and the end of the last band.
    band_bounds: Vec<u16>,
    /// By the submitter's band, then the receiver's. An empty tile has no bytes.
    tile_lengths: Vec<u32>,
    /// For each member, the length of the prefix that all ids of its submissions share.
    prefix_lengths: &'a [u8],
    prefixes: &'a [u8],
    /// The characters that follow the prefixes.
    alphabet: &'a [u8],
    min_date: u16,
    date_bits: u8,
    min_suffix_length: u8,
    suffix_length_bits: u8,
}

impl Directory<'_> {
    /// Returns the width of a member's offset within `band`.
    fn get_member_bits(&self, band: usize) -> u32 {
        count_bits((self.band_bounds[band + 1] - self.band_bounds[band] - 1).into())
    }

    fn get_word_bits(&self) -> u32 {
        count_bits((self.alphabet.len() as u64).pow(WORD_CHARACTERS as u32).saturating_sub(1))
    }
}

/// Trades of one log entry with consecutive numbers. Ordinals count a table's trades in log order.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    first_ordinal: u32,
    log_index: LogIndex,
    first_number: u64,
}

/// A trade from the submitter's side, without its id.
#[derive(Clone, Copy)]
struct Terms {
    /// 0 or 1.
    side: u8,
    receiver: u16,
    /// The instrument, the quantity and the amount.
    values: [u64; 3],
}
