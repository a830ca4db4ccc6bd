//! The entries of one future run, in insertion order, behind a hash table.
//!
//! The table is hand-written because lookups must touch their slots ahead of time, which library
//! tables do not expose.

use std::sync::Arc;

use kairn_protocol::{TradeDate, TradeKey, TradeRecord, prefetch_line, prefetch_value};
use parking_lot::RwLock;

use super::{
    entry::{Entry, KeyHash, Layout, PREFETCH_KEYS, decode_key, decode_record},
    spare::SpareBuffers,
};

/// A slot is 0, or an entry's position plus 1 in these low bits under some bits of its hash.
const POSITION_BITS: u32 = 21;
const POSITION_MASK: u32 = (1 << POSITION_BITS) - 1;
const INITIAL_SLOT_COUNT: usize = 64;
/// A table that outgrows this size gets its final size at once, so that no large one is rehashed.
const MAX_REHASHED_SLOT_COUNT: usize = 1 << 16;

pub(super) type SharedMemtable = Arc<RwLock<Memtable>>;

pub(super) struct Memtable {
    layout: Layout,
    /// The number of earlier entries of the trade date.
    pub first_ordinal: u64,
    pub entries: Vec<Entry>,
    /// Linear probing, at most half full.
    slots: Vec<u32>,
}

impl Memtable {
    pub(super) fn new(layout: Layout, first_ordinal: u64) -> Self {
        Self { layout, first_ordinal, entries: Vec::new(), slots: vec![0; INITIAL_SLOT_COUNT] }
    }

    /// Returns a table without spare capacity, for lookups only.
    pub(super) fn from_entries(layout: Layout, mut entries: Vec<Entry>) -> Self {
        entries.shrink_to_fit();
        let slots = vec![0; (2 * entries.len()).next_power_of_two()];
        let mut memtable = Self { layout, first_ordinal: 0, entries, slots };
        memtable.fill_slots(0);
        memtable
    }

    pub(super) fn count_free_entries(&self) -> usize {
        self.layout.get_run_length() - self.entries.len()
    }

    pub(super) fn release_spare_capacity(&mut self) {
        if self.entries.capacity() - self.entries.len() > self.layout.get_run_length() / 8 {
            // `shrink_to_fit` may keep the allocation.
            self.entries = self.entries.to_vec();
        }
    }

    #[inline]
    fn get_first_slot(&self, hash: KeyHash) -> usize {
        (hash.0 >> 40) as usize & (self.slots.len() - 1)
    }

    /// Loads the first slot of each hash. The loads are independent, so their cache misses overlap.
    #[inline]
    fn prefetch(&self, hashes: &[KeyHash]) {
        for hash in hashes {
            prefetch_line(&self.slots, size_of::<u32>() * self.get_first_slot(*hash));
        }
    }

    /// Calls `visit` with the index and the record of each of `keys` that is present. There are at most
    /// `PREFETCH_KEYS`. Each pass has one level of cache misses, and they overlap.
    #[inline]
    pub(super) fn find_records(
        &self,
        keys: &[(TradeDate, TradeKey)],
        hashes: &[KeyHash],
        mut visit: impl FnMut(usize, TradeRecord),
    ) {
        self.prefetch(hashes);
        let (mut candidates, mut candidate_count) = ([0; PREFETCH_KEYS], 0);
        for (index, hash) in hashes.iter().enumerate() {
            if let Some(position) = self.iter_positions(*hash).next() {
                prefetch_value(&self.entries[position]);
                candidates[candidate_count] = index;
                candidate_count += 1;
            }
        }
        for &index in &candidates[..candidate_count] {
            self.find_record(keys[index].1, hashes[index])
                .into_iter()
                .for_each(|it| visit(index, it));
        }
    }

    /// Returns the positions of the entries that may have `hash`.
    #[inline(always)]
    fn iter_positions(&self, hash: KeyHash) -> impl Iterator<Item = usize> {
        let mut index = self.get_first_slot(hash);
        std::iter::from_fn(move || {
            while self.slots[index] != 0 {
                let slot = self.slots[index];
                index = (index + 1) & (self.slots.len() - 1);
                if slot & !POSITION_MASK == (hash.0 as u32) << POSITION_BITS {
                    return Some((slot & POSITION_MASK) as usize - 1);
                }
            }
            None
        })
    }

    #[inline]
    pub(super) fn find_record(&self, key: TradeKey, hash: KeyHash) -> Option<TradeRecord> {
        let mut entries = self.iter_positions(hash).map(|position| &self.entries[position]);
        entries.find(|entry| decode_key(entry) == key).map(decode_record)
    }

    /// Adds `entries`, of which there are at most [`Self::count_free_entries`].
    pub(super) fn extend(
        &mut self,
        entries: impl ExactSizeIterator<Item = Entry>,
        spare: &SpareBuffers,
    ) {
        let mut first_position = self.entries.len();
        let slot_count = (2 * (first_position + entries.len())).next_power_of_two();
        if slot_count > self.slots.len() {
            self.replace_slots(slot_count, spare);
            first_position = 0;
        }
        self.entries.extend(entries);
        self.fill_slots(first_position);
    }

    fn fill_slots(&mut self, first_position: usize) {
        let mut hashes = [KeyHash::default(); PREFETCH_KEYS];
        for start in (first_position..self.entries.len()).step_by(hashes.len()) {
            let hashes = &mut hashes[..PREFETCH_KEYS.min(self.entries.len() - start)];
            for (hash, entry) in hashes.iter_mut().zip(&self.entries[start..]) {
                *hash = self.layout.hash_key(decode_key(entry));
            }
            self.prefetch(hashes);
            for (position, hash) in (start..).zip(hashes) {
                self.fill_slot(*hash, position);
            }
        }
    }

    /// Replaces the table with an empty one of at least `slot_count` slots.
    fn replace_slots(&mut self, slot_count: usize, spare: &SpareBuffers) {
        let run_length = self.layout.get_run_length();
        if slot_count > MAX_REHASHED_SLOT_COUNT / 8 {
            spare.request_slots(2 * run_length);
        }
        if slot_count > MAX_REHASHED_SLOT_COUNT {
            self.slots = spare.take_slots(2 * run_length);
            let previous = std::mem::replace(&mut self.entries, spare.take_entries(run_length));
            self.entries.extend(previous);
        } else {
            self.slots = vec![0; slot_count];
        }
    }

    #[inline]
    fn fill_slot(&mut self, hash: KeyHash, position: usize) {
        let mut index = self.get_first_slot(hash);
        while self.slots[index] != 0 {
            index = (index + 1) & (self.slots.len() - 1);
        }
        self.slots[index] = (hash.0 as u32) << POSITION_BITS | (position as u32 + 1);
    }
}

impl SpareBuffers {
    /// Keeps the buffer of a full memtable, unless it is still in use.
    pub(super) fn recycle_memtable(&self, memtable: SharedMemtable) {
        let memtable = Arc::into_inner(memtable).map(RwLock::into_inner);
        if let Some(memtable) = memtable.filter(|it| it.count_free_entries() == 0) {
            let previous = std::mem::replace(&mut *self.entries.lock(), memtable.entries);
            drop(previous);
        }
    }
}
