//! A batch's trades, sorted by instrument.

use std::ops::Range;

use kairn_protocol::{AssetId, MemberId, Trade};

use crate::{Parallelism, grouping::Grouped};

/// The most trades in one counting sort. Its 12 MB output stays within the last-level cache.
const MAX_CHUNK_TRADES: usize = 1 << 19;
/// Bounds the duration of one merge of two chunks.
const MAX_MERGED_TRADES: usize = 1 << 20;
/// A chunk merges into the one before it unless that is this many times larger.
const MERGE_RATIO: usize = 4;

/// A trade without its instrument, which its group implies.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Delivery {
    pub quantity: u64,
    pub amount: u64,
    pub trade_index: u32,
    pub buyer: MemberId,
    pub seller: MemberId,
}

/// A batch's deliveries, grouped by instrument within each chunk of consecutive trades.
#[derive(Debug, Default)]
pub(crate) struct Deliveries {
    chunks: Vec<Grouped<Delivery>>,
    asset_count: usize,
}

impl Deliveries {
    /// `asset_count` exceeds the id of every instrument in `trades`, whose first has the index
    /// `first_index`.
    pub fn new(
        trades: &[Trade],
        first_index: usize,
        asset_count: usize,
        parallelism: Parallelism,
    ) -> Self {
        let chunk_length =
            trades.len().div_ceil(parallelism.get_thread_count()).clamp(1, MAX_CHUNK_TRADES);
        let chunks = parallelism.map(trades.chunks(chunk_length).enumerate(), |(index, chunk)| {
            let pairs = chunk.iter().enumerate().map(|(offset, trade)| {
                let Trade { quantity, amount, buyer, seller, .. } = *trade;
                let trade_index = (first_index + index * chunk_length + offset) as u32;
                (
                    trade.instrument.to_index(),
                    Delivery { quantity, amount, trade_index, buyer, seller },
                )
            });
            Grouped::new(asset_count, pairs)
        });
        Self { chunks, asset_count }
    }

    pub fn append(&mut self, newer: Self) {
        self.chunks.extend(newer.chunks);
        self.asset_count = self.asset_count.max(newer.asset_count);
    }

    /// Keeps the chunks few, since each visit of an instrument reads all of them.
    pub fn merge_small_chunks(&mut self) {
        while let [.., older, newer] = &mut self.chunks[..]
            && older.count_values() <= MERGE_RATIO * newer.count_values()
            && older.count_values() + newer.count_values() <= MAX_MERGED_TRADES
        {
            *older = older.merge(newer);
            self.chunks.pop();
        }
    }

    /// Visits the deliveries of `asset` in ascending order of trade index.
    #[inline]
    pub fn visit(&self, asset: AssetId, mut visit: impl FnMut(&Delivery)) {
        for chunk in &self.chunks {
            for delivery in chunk.get(asset.to_index()) {
                visit(delivery);
            }
        }
    }

    #[inline]
    pub fn has_trades(&self, asset: AssetId) -> bool {
        self.chunks.iter().any(|chunk| !chunk.get(asset.to_index()).is_empty())
    }

    pub fn count_trades(&self, assets: &Range<usize>) -> usize {
        self.count_before(assets.end) - self.count_before(assets.start)
    }

    fn count_before(&self, asset_index: usize) -> usize {
        self.chunks.iter().map(|chunk| chunk.count_before(asset_index)).sum()
    }

    /// Splits the asset ids into `range_count` ranges with similar numbers of trades, counting
    /// those of `newer` too.
    pub fn split_assets(&self, newer: &Self, range_count: usize) -> Vec<Range<usize>> {
        let count_before =
            |asset_index| self.count_before(asset_index) + newer.count_before(asset_index);
        let asset_count = self.asset_count.max(newer.asset_count);
        let trade_count = count_before(asset_count);
        let mut start = 0;
        let ranges = (1..=range_count).map(|range_number| {
            let (mut end, mut upper_bound) = (start, asset_count);
            while end < upper_bound {
                let middle = end.midpoint(upper_bound);
                if count_before(middle) < trade_count * range_number / range_count {
                    end = middle + 1;
                } else {
                    upper_bound = middle;
                }
            }
            std::mem::replace(&mut start, end)..end
        });
        ranges.collect()
    }
}
