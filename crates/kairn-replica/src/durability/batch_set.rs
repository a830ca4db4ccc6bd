//! Sets of batch ids.

use kairn_protocol::HistoryInventory;
use rangemap::RangeSet;

/// A set of batch ids.
pub(super) type BatchSet = RangeSet<u64>;

pub(super) fn get_missing_batches(inventory: &HistoryInventory) -> BatchSet {
    inventory.missing_batches.iter().filter(|batches| !batches.is_empty()).cloned().collect()
}

pub(crate) fn count_batches(batches: &BatchSet) -> u64 {
    batches.iter().map(|range| range.end - range.start).sum()
}
