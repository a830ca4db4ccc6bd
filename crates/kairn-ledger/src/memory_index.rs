//! The trade-id index of a [`crate::Ledger`], in memory.
//!
//! Nearly every access misses the cache. The index is sharded, so that several threads can wait for
//! memory at once, and so that growth never copies all of it.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use kairn_protocol::{TradeDate, TradeKey, TradeRecord};
use rayon::prelude::*;

const SHARD_COUNT: usize = 16;
/// Fewer keys than this are not worth a job on the thread pool.
const MIN_JOB_KEYS: usize = 2048;

type Shard = BTreeMap<TradeDate, HashMap<TradeKey, TradeRecord>>;

#[derive(Clone, Debug)]
pub(crate) struct MemoryIndex {
    shards: Vec<Shard>,
    is_parallel: bool,
}

fn get_shard_index(key: TradeKey) -> usize {
    key.0 as usize % SHARD_COUNT
}

impl MemoryIndex {
    pub fn new(is_parallel: bool) -> Self {
        Self { shards: vec![Shard::new(); SHARD_COUNT], is_parallel }
    }

    pub fn find_records(&self, keys: &[(TradeDate, TradeKey)]) -> Vec<Option<TradeRecord>> {
        let find_record = |(date, key): &(TradeDate, TradeKey)| {
            self.shards[get_shard_index(*key)].get(date)?.get(key).copied()
        };
        if self.is_parallel {
            keys.par_iter().with_min_len(MIN_JOB_KEYS).map(find_record).collect()
        } else {
            keys.iter().map(find_record).collect()
        }
    }

    pub fn insert_records(&mut self, records: &[(TradeDate, TradeKey, TradeRecord)]) {
        let mut records_by_shard = vec![Vec::new(); SHARD_COUNT];
        for item in records {
            records_by_shard[get_shard_index(item.1)].push(item);
        }
        let fill_shard = |(shard, records): (&mut Shard, Vec<&(_, _, _)>)| {
            for (date, key, record) in records {
                shard.entry(*date).or_default().insert(*key, *record);
            }
        };
        if self.is_parallel && records.len() >= MIN_JOB_KEYS {
            self.shards.par_iter_mut().zip(records_by_shard).for_each(fill_shard);
        } else {
            self.shards.iter_mut().zip(records_by_shard).for_each(fill_shard);
        }
    }

    pub fn drop_dates_before(&mut self, floor: TradeDate) {
        self.shards.iter_mut().for_each(|shard| shard.retain(|date, _| *date >= floor));
    }
}
