//! The eligible trades of a batch that has not frozen, or of a later settlement date.

use hashbrown::HashTable;
use kairn_protocol::{BatchId, MemberId, Trade, TradeNumber};

use super::{
    EligibleTrade, FrozenBatch, SHARD_COUNT, TradeCopy,
    edges::CashEdges,
    record::{Record, get_shard, hash_number},
};
use crate::Parallelism;

/// Collects trades in any order. Each takes 32 bytes, and about 8 more once a trade is looked up.
#[derive(Debug)]
pub struct Collector {
    shards: Vec<CollectorShard>,
    edges: CashEdges,
}

#[derive(Debug, Default)]
struct CollectorShard {
    records: Vec<Record>,
    /// The indexes of the first `by_number.len()` records. Only a lookup extends it.
    by_number: HashTable<u32>,
}

impl CollectorShard {
    fn find_index(&mut self, number: TradeNumber) -> Option<u32> {
        let Self { records, by_number } = self;
        let hash_index = |index: &u32| hash_number(records[*index as usize].number);
        // A rehash reads every record again, so the table is sized once for the expected batch.
        by_number.reserve(records.capacity() - by_number.len(), hash_index);
        for index in by_number.len() as u32..records.len() as u32 {
            by_number.insert_unique(hash_index(&index), index, hash_index);
        }
        by_number.find(hash_number(number), |it| records[*it as usize].number == number).copied()
    }
}

impl Default for Collector {
    fn default() -> Self {
        let shards = (0..SHARD_COUNT).map(|_| CollectorShard::default()).collect();
        Self { shards, edges: CashEdges::default() }
    }
}

impl Collector {
    /// The trade's number must be in no collector, frozen batch or backlog, unless it was withdrawn.
    ///
    /// # Panics
    ///
    /// If the trade has an invalid or repeated party, an invalid instrument, or an invalid size.
    #[inline]
    pub fn add(&mut self, trade: EligibleTrade) {
        let record = Record::from_trade(&trade);
        self.edges.update(&record, 1);
        self.shards[get_shard(trade.trade.instrument)].records.push(record);
    }

    /// Returns an empty collector with room for a little more than this one's trades, so that a batch like
    /// this one is not copied as it grows.
    pub fn create_successor(&self) -> Self {
        let create_shard = |shard: &CollectorShard| CollectorShard {
            records: Vec::with_capacity(shard.records.len() + shard.records.len() / 4),
            by_number: HashTable::new(),
        };
        Self { shards: self.shards.iter().map(create_shard).collect(), edges: CashEdges::default() }
    }

    /// Starts to load what [`Self::add`] changes, for a caller that has several trades to add.
    #[inline]
    pub fn prefetch_trade(&self, trade: &Trade) {
        self.edges.prefetch_pair(trade.buyer, trade.seller);
    }

    /// Moves all trades of `other` here. It copies only the smaller of the two, shard by shard.
    pub fn append(&mut self, other: Self) {
        self.edges.add_edges(&other.edges, 1);
        for (shard, mut other) in self.shards.iter_mut().zip(other.shards) {
            if shard.records.len() < other.records.len() {
                std::mem::swap(shard, &mut other);
            }
            shard.records.append(&mut other.records);
        }
    }

    /// Returns the trade with the number and instrument of `trade`, if it is here.
    pub fn find_trade(&mut self, trade: &Trade) -> Option<EligibleTrade> {
        let shard = get_shard(trade.instrument);
        let index = self.shards[shard].find_index(trade.number)?;
        Some(self.shards[shard].records[index as usize].to_trade(shard))
    }

    /// Like [`Self::find_trade`], and removes the trade.
    pub fn withdraw(&mut self, trade: &Trade) -> Option<EligibleTrade> {
        let shard = get_shard(trade.instrument);
        let index = self.shards[shard].find_index(trade.number)?;
        let CollectorShard { records, by_number } = &mut self.shards[shard];
        let hash_index = |index: &u32| hash_number(records[*index as usize].number);
        by_number.find_entry(hash_index(&index), |it| *it == index).ok()?.remove();
        let last_index = records.len() as u32 - 1;
        if let Some(moved) = by_number.find_mut(hash_index(&last_index), |it| *it == last_index) {
            *moved = index;
        }
        let record = records.swap_remove(index as usize);
        self.edges.update(&record, -1);
        Some(record.to_trade(shard))
    }

    /// Removes all trades of `member`, and returns them in ascending order of number.
    pub fn withdraw_member(&mut self, member: MemberId) -> Vec<EligibleTrade> {
        let mut trades = Vec::new();
        for (index, shard) in self.shards.iter_mut().enumerate() {
            shard.by_number.clear();
            for record in shard.records.extract_if(.., |record| record.has_party(member)) {
                self.edges.update(&record, -1);
                trades.push(record.to_trade(index));
            }
        }
        trades.sort_unstable_by_key(|it| it.trade.number);
        trades
    }

    pub fn count_trades(&self) -> usize {
        self.shards.iter().map(|shard| shard.records.len()).sum()
    }

    pub(super) fn get_edges(&self) -> &CashEdges {
        &self.edges
    }

    pub(super) fn get_records(&self, shard: usize) -> &[Record] {
        &self.shards[shard].records
    }

    /// Adding these trades to an empty collector restores this one, with the same order.
    pub fn iter_trades(&self) -> impl Iterator<Item = EligibleTrade> {
        let shards = self.shards.iter().enumerate();
        shards.flat_map(|(index, shard)| shard.records.iter().map(move |it| it.to_trade(index)))
    }

    pub fn copy_trades(&self, parallelism: Parallelism) -> TradeCopy {
        let parallelism = parallelism.limit_to(self.count_trades());
        TradeCopy { shards: parallelism.map(&self.shards, |it| (it.records.clone(), Vec::new())) }
    }

    /// Nets the trades. The result does not depend on the order in which they were added.
    ///
    /// # Panics
    ///
    /// If a party is not below `member_count`.
    pub fn freeze(
        self,
        batch_id: BatchId,
        member_count: usize,
        parallelism: Parallelism,
    ) -> FrozenBatch {
        let bound = self.edges.member_bound();
        assert!(bound <= member_count, "member {} is not below {member_count}", bound - 1);
        let parallelism = parallelism.limit_to(self.count_trades());
        let records = self.shards.into_iter().map(|shard| shard.records).collect();
        FrozenBatch::new(batch_id, member_count, records, self.edges, parallelism)
    }
}
