//! The trade-id index of a replay, in two halves so that the ledger never waits for a hash table.
//!
//! A stage ahead of the ledger gives each distinct trade id a *slot*: 0, 1, 2 and so on. The
//! ledger's thread keeps the records by slot, so a new id only appends to a list.

use std::sync::mpsc::{Receiver, SyncSender};

use hashbrown::HashTable;
use kairn_ledger::PreparedEntry;
use kairn_protocol::{TradeDate, TradeKey, TradeRecord};

use super::{
    error::{ReplayError, send_to_stage},
    planner::Step,
    set_up::TRADE_DATE,
};
use crate::jobs::Job;

/// Growth copies one table at a time, and reuses the memory that the last one left.
const TABLE_COUNT: usize = 64;

/// An entry, with the slot of each of its lookups.
pub(super) struct IndexedEntry {
    pub(super) entry: PreparedEntry,
    pub(super) slots: Vec<usize>,
}

/// Adds the slots to the entries of `steps`. Every trade of a replay has the same date.
pub(super) fn assign_slots(
    steps: Receiver<Step<Job<PreparedEntry>>>,
    sender: SyncSender<Step<IndexedEntry>>,
) -> Result<(), ReplayError> {
    let mut tables = vec![HashTable::<([u64; 2], usize)>::new(); TABLE_COUNT];
    let mut slot_count = 0;
    // A key is already a hash. As two words it needs no padding.
    let mut assign_slot = |(_, TradeKey(key)): &(TradeDate, TradeKey)| {
        let key = [*key as u64, (key >> 64) as u64];
        let table = &mut tables[key[1] as usize % TABLE_COUNT];
        let entry = table.entry(key[0], |(stored, _)| *stored == key, |(stored, _)| stored[0]);
        let slot = entry.or_insert((key, slot_count)).get().1;
        slot_count += usize::from(slot == slot_count);
        slot
    };
    steps.into_iter().try_for_each(|mut step| {
        if let Step::Instructions(instructions) = &mut step {
            for instruction in instructions {
                let key = instruction.scheduled.trade_id.compute_key();
                instruction.slot = assign_slot(&(TRADE_DATE, key));
            }
        }
        if let Step::Matches(groups) = &mut step {
            for group in groups {
                let keys = group.trades.iter().map(|trade| trade.trade_id.compute_key());
                group.slots = keys.map(|key| (key, assign_slot(&(TRADE_DATE, key)))).collect();
            }
        }
        let step = step.map_entry(|job| {
            let entry = job.wait_for_result();
            IndexedEntry { slots: entry.lookups().iter().map(&mut assign_slot).collect(), entry }
        });
        send_to_stage(&sender, step)
    })
}

/// By slot. The record of an id whose trades were all rejected is `None`.
#[derive(Default)]
pub(super) struct TradeRecords(Vec<Option<TradeRecord>>);

impl TradeRecords {
    pub(super) fn find_record(&self, slot: usize) -> Option<TradeRecord> {
        self.0.get(slot).copied().flatten()
    }

    pub(super) fn find_records(&self, slots: &[usize]) -> Vec<Option<TradeRecord>> {
        slots.iter().map(|slot| self.find_record(*slot)).collect()
    }

    /// `keys` and `slots` describe the lookups of the entry that added `records`.
    pub(super) fn insert_records(
        &mut self,
        keys: &[(TradeDate, TradeKey)],
        slots: &[usize],
        records: &[(TradeDate, TradeKey, TradeRecord)],
    ) {
        // The records are in the order of the lookups, unless an id was rejected and then accepted.
        let mut lookups = keys.iter().zip(slots).cycle();
        for (_, key, record) in records {
            let lookup = lookups.find(|((_, lookup_key), _)| lookup_key == key);
            let slot = *lookup.expect("every record has a lookup").1;
            self.0.resize(self.0.len().max(slot + 1), None);
            self.0[slot] = Some(*record);
        }
    }
}
