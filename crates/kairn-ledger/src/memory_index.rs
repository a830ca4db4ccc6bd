//! The trade-id index of a [`crate::Ledger`], in memory.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use kairn_protocol::{TradeDate, TradeKey, TradeRecord};

#[derive(Clone, Debug, Default)]
pub(crate) struct MemoryIndex(BTreeMap<TradeDate, HashMap<TradeKey, TradeRecord>>);

impl MemoryIndex {
    pub fn find_records(&self, keys: &[(TradeDate, TradeKey)]) -> Vec<Option<TradeRecord>> {
        keys.iter().map(|(date, key)| self.0.get(date)?.get(key).copied()).collect()
    }

    pub fn insert_records(&mut self, records: &[(TradeDate, TradeKey, TradeRecord)]) {
        for (date, key, record) in records {
            self.0.entry(*date).or_default().insert(*key, *record);
        }
    }

    pub fn drop_dates_before(&mut self, floor: TradeDate) {
        self.0.retain(|date, _| *date >= floor);
    }
}
