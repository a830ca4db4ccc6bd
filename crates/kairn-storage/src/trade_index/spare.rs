//! Buffers for the next large memtable, whose pages are already mapped.
//!
//! Random insertions into a fresh table fault in all its pages at once. On a virtual machine that
//! stalled the inserting thread for tens of milliseconds; see `journal/deduplication.md`.

use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

use super::entry::Entry;

#[derive(Default)]
pub(super) struct SpareBuffers {
    /// 0 until a memtable is large enough to need a spare table soon.
    requested_slot_count: AtomicUsize,
    slots: Mutex<Vec<u32>>,
    pub entries: Mutex<Vec<Entry>>,
}

impl SpareBuffers {
    pub(super) fn request_slots(&self, slot_count: usize) {
        self.requested_slot_count.store(slot_count, Ordering::Relaxed);
    }

    pub(super) fn is_refill_due(&self) -> bool {
        self.slots.lock().len() != self.requested_slot_count.load(Ordering::Relaxed)
    }

    pub(super) fn refill_slots(&self) {
        if self.is_refill_due() {
            let mut slots = vec![0; self.requested_slot_count.load(Ordering::Relaxed)];
            std::hint::black_box(&mut slots).fill(0);
            *self.slots.lock() = slots;
        }
    }

    /// Returns `slot_count` zeros.
    pub(super) fn take_slots(&self, slot_count: usize) -> Vec<u32> {
        let mut slots = self.slots.lock();
        if slots.len() == slot_count { std::mem::take(&mut slots) } else { vec![0; slot_count] }
    }

    /// Returns an empty vector with room for `entry_count` entries.
    pub(super) fn take_entries(&self, entry_count: usize) -> Vec<Entry> {
        let mut entries = std::mem::take(&mut *self.entries.lock());
        entries.clear();
        entries.reserve_exact(entry_count);
        entries
    }
}
