//! The eligible trades of a batch that has not frozen, or of a later settlement date.

use hashbrown::HashTable;
use kairn_protocol::{BatchId, MemberId, Trade, TradeNumber, prefetch_line};

use super::{
    EligibleTrade, FrozenBatch, SHARD_COUNT, TradeCopy,
    edges::CashEdges,
    record::{Record, get_shard, hash_number},
};
use crate::Parallelism;

/// Collects trades in any order. Each takes 32 bytes, and 4 to 8 more once a trade is looked up.
#[derive(Debug)]
pub struct Collector {
    shards: Vec<CollectorShard>,
    edges: CashEdges,
    newest: NewestTrades,
}

/// Finds the indexed records of the newest accepting batch, which are nearly all, without a hash table.
#[derive(Debug, Default)]
struct NewestTrades {
    batch_id: BatchId,
    /// By index in that batch: the record's index in its shard. It is arbitrary for a trade that is not indexed.
    record_indexes: Vec<u32>,
}

#[derive(Debug, Default)]
struct CollectorShard {
    records: Vec<Record>,
    /// The records before this are in `by_number` or in [`NewestTrades`]. Only a lookup raises it.
    indexed_count: usize,
    /// The indexes of the records of earlier accepting batches.
    by_number: HashTable<u32>,
}

impl CollectorShard {
    fn clear_index(&mut self) {
        self.by_number.clear();
        self.indexed_count = 0;
    }

    /// No record may be of a later batch than `newest`.
    fn extend_index(&mut self, newest: &mut NewestTrades) {
        let (records, first_index) = (&self.records, self.indexed_count);
        let hash_index = |index: &u32| hash_number(records[*index as usize].number);
        let is_earlier = |record: &&Record| record.number.batch_id() != newest.batch_id;
        self.by_number
            .reserve(records[first_index..].iter().filter(is_earlier).count(), hash_index);
        for (index, record) in (first_index as u32..).zip(&records[first_index..]) {
            if record.number.batch_id() == newest.batch_id {
                let position = record.number.index_in_batch() as usize;
                if position >= newest.record_indexes.len() {
                    newest.record_indexes.resize(position + 1024, 0);
                }
                newest.record_indexes[position] = index;
            } else {
                self.by_number.insert_unique(hash_index(&index), index, hash_index);
            }
        }
        self.indexed_count = records.len();
    }

    /// Returns where the index of the record with `number` is stored. All records must be indexed.
    fn find_slot<'a>(
        &'a mut self,
        number: TradeNumber,
        newest: &'a mut NewestTrades,
    ) -> Option<&'a mut u32> {
        let has_number =
            |index: &u32| self.records.get(*index as usize).is_some_and(|it| it.number == number);
        if number.batch_id() == newest.batch_id {
            let slot = newest.record_indexes.get_mut(number.index_in_batch() as usize);
            slot.filter(|index| has_number(index))
        } else {
            self.by_number.find_mut(hash_number(number), has_number)
        }
    }
}

impl Default for Collector {
    fn default() -> Self {
        let shards = (0..SHARD_COUNT).map(|_| CollectorShard::default()).collect();
        Self { shards, edges: CashEdges::default(), newest: NewestTrades::default() }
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
        let records = &mut self.shards[get_shard(trade.trade.instrument)].records;
        // The processor's prefetcher does not follow the ends of all shards.
        prefetch_line(records, size_of_val(&records[..]) + 192);
        records.push(record);
    }

    /// Returns an empty collector with room for a little more than this one's trades, so that a batch like
    /// this one is not copied as it grows.
    pub fn create_successor(&self) -> Self {
        let create_shard = |shard: &CollectorShard| CollectorShard {
            records: Vec::with_capacity(shard.records.len() + shard.records.len() / 4),
            ..CollectorShard::default()
        };
        let record_indexes = Vec::with_capacity(self.newest.record_indexes.len() / 4 * 5);
        Self {
            shards: self.shards.iter().map(create_shard).collect(),
            edges: CashEdges::default(),
            newest: NewestTrades { record_indexes, ..NewestTrades::default() },
        }
    }

    /// Starts to load what [`Self::add`] changes, for a caller that has several trades to add.
    #[inline]
    pub fn prefetch_trade(&self, trade: &Trade) {
        self.edges.prefetch_pair(trade.buyer, trade.seller);
    }

    /// Like [`Self::add`] of the trades of each source in turn. It calls `iter_trades` twice for each, so that
    /// it can write every trade once, where it stays.
    pub fn add_sources<'a, S: Sync, I: Iterator<Item = EligibleTrade>>(
        &mut self,
        sources: &'a [S],
        iter_trades: impl Fn(&'a S) -> I + Send + Sync,
        parallelism: Parallelism,
    ) {
        let totals = parallelism.map(sources, |source| {
            let (mut edges, mut counts) = (CashEdges::default(), [0; SHARD_COUNT]);
            iter_trades(source).for_each(|trade| {
                edges.update(&Record::from_trade(&trade), 1);
                counts[get_shard(trade.trade.instrument)] += 1;
            });
            (edges, counts)
        });
        totals.iter().for_each(|(edges, _)| self.edges.add_edges(edges, 1));
        let count_added =
            |index: usize| totals.iter().map(|(_, counts)| counts[index]).sum::<usize>();
        let shards = self.shards.iter_mut().enumerate();
        let mut free_ranges =
            parallelism.map_largest_first(shards, count_added, |(index, shard)| {
                let start = shard.records.len();
                shard.records.reserve_exact(count_added(index));
                shard.records.resize(start + count_added(index), Record::default());
                &mut shard.records[start..]
            });
        let outputs = totals.iter().map(|(_, counts)| {
            let ranges = free_ranges.iter_mut().zip(counts);
            Vec::from_iter(
                ranges.map(|(free, count)| free.split_off_mut(..*count).into_iter().flatten()),
            )
        });
        parallelism.map(sources.iter().zip(outputs), |(source, mut outputs)| {
            iter_trades(source).for_each(|trade| {
                let output = outputs[get_shard(trade.trade.instrument)].next();
                *output.expect("a source has the same trades each time") =
                    Record::from_trade(&trade);
            })
        });
    }

    fn find_index(&mut self, shard: usize, number: TradeNumber) -> Option<u32> {
        let CollectorShard { records, indexed_count, .. } = &self.shards[shard];
        let batch_id = records[*indexed_count..].iter().map(|it| it.number.batch_id()).max();
        if let Some(batch_id) = batch_id.filter(|it| *it > self.newest.batch_id) {
            self.newest.batch_id = batch_id;
            self.shards.iter_mut().for_each(CollectorShard::clear_index);
        }
        self.shards[shard].extend_index(&mut self.newest);
        self.shards[shard].find_slot(number, &mut self.newest).copied()
    }

    /// Returns the trade with the number and instrument of `trade`, if it is here.
    pub fn find_trade(&mut self, trade: &Trade) -> Option<EligibleTrade> {
        let shard = get_shard(trade.instrument);
        let index = self.find_index(shard, trade.number)?;
        Some(self.shards[shard].records[index as usize].to_trade(shard))
    }

    /// Like [`Self::find_trade`], and removes the trade.
    pub fn withdraw(&mut self, trade: &Trade) -> Option<EligibleTrade> {
        let shard = get_shard(trade.instrument);
        let index = self.find_index(shard, trade.number)?;
        let state = &mut self.shards[shard];
        if let Ok(entry) = state.by_number.find_entry(hash_number(trade.number), |it| *it == index)
        {
            entry.remove();
        }
        let last_number = state.records.last().expect("the shard has the trade").number;
        state.find_slot(last_number, &mut self.newest).into_iter().for_each(|it| *it = index);
        let record = state.records.swap_remove(index as usize);
        state.indexed_count -= 1;
        self.edges.update(&record, -1);
        Some(record.to_trade(shard))
    }

    /// Removes all trades of `member`, and returns them in ascending order of number.
    pub fn withdraw_member(&mut self, member: MemberId) -> Vec<EligibleTrade> {
        let mut trades = Vec::new();
        for (index, shard) in self.shards.iter_mut().enumerate() {
            shard.clear_index();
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

    /// Returns the trades whose instrument has this [`get_shard`].
    pub fn iter_shard(&self, shard: usize) -> impl Iterator<Item = EligibleTrade> {
        self.shards[shard].records.iter().map(move |record| record.to_trade(shard))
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
