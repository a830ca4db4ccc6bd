//! The state of a position during a close. Cash and each shard have one table of them.

use std::{cmp::Reverse, collections::BTreeSet};

use smallvec::SmallVec;

use crate::close::backlog::{Cursor, UNBLOCKED};

/// An item of a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(in crate::close) struct ItemId {
    pub shard: u32,
    pub index: u32,
}

/// A slot of a shard, or a member's cash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct SlotId {
    pub shard: u32,
    pub index: u32,
}

impl SlotId {
    pub const CASH_SHARD: u32 = u32::MAX;

    #[inline]
    pub fn is_cash(self) -> bool {
        self.shard == Self::CASH_SHARD
    }
}

#[derive(Clone, Copy, Debug)]
pub(in crate::close) struct Slot {
    /// The cover plus the net of the selected items.
    pub slack: i128,
    pub cover: u64,
    /// Its index in [`SlotTable::lists`]. Index 0 is empty, and shared.
    lists: u32,
    /// A lower bound of the classes of the waiting trades that it blocks and that are not loaded.
    pub min_class: u16,
    /// Its slack rose, and completion has not read it since.
    pub is_dirty: bool,
    /// It is listed for a check of the order of its deliveries.
    pub is_contested: bool,
}

impl Slot {
    #[inline]
    pub fn new(cover: u64, net: i128, min_class: u16) -> Self {
        let slack = i128::from(cover) + net;
        Self { slack, cover, lists: 0, min_class, is_dirty: false, is_contested: false }
    }

    #[inline]
    pub fn get_net(&self) -> i128 {
        self.slack - i128::from(self.cover)
    }

    /// Returns false only if the slot blocks no trade.
    #[inline]
    pub fn may_block(&self) -> bool {
        self.lists != 0 || self.min_class != UNBLOCKED
    }
}

/// It sorts the oldest first, and the largest debit first within an age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::close) struct BlockedItem {
    pub age: u32,
    pub debit: Reverse<u64>,
    pub id: ItemId,
}

impl BlockedItem {
    #[inline]
    pub fn new(id: ItemId, age: u32, debit: u64) -> Self {
        Self { age, debit: Reverse(debit), id }
    }
}

/// The items of a slot. The lists of blocked items may repeat an item, and keep one whose state changed.
#[derive(Debug, Default)]
pub(in crate::close) struct SlotLists {
    /// The items that it blocks, other than those of `sorted`.
    pub blocked: SmallVec<[BlockedItem; 1]>,
    /// The blocked items that completion has had to choose among.
    pub sorted: BTreeSet<BlockedItem>,
    /// The number of times that completion has read `blocked`. It saturates.
    pub pass_count: u8,
    /// The blocked items that would credit it.
    pub receipts: SmallVec<[ItemId; 2]>,
    /// The loaded items that debit it. For cash, only those that were loaded on all shards, unless
    /// `has_all_debits`.
    pub debits: SmallVec<[ItemId; 2]>,
    /// The sum of the quantities of `debits`, for securities.
    pub loaded_quantity: u64,
    /// From the second scan of its queue, by descending limit: a point before which every blocked trade
    /// of at most that limit is loaded.
    pub scan_starts: Vec<(u64, Cursor)>,
    pub is_scanned: bool,
    pub has_all_debits: bool,
}

#[derive(Debug)]
pub(in crate::close) struct SlotTable {
    pub slots: Vec<Slot>,
    lists: Vec<SlotLists>,
}

impl SlotTable {
    pub fn new(slots: Vec<Slot>) -> Self {
        Self { slots, lists: vec![SlotLists::default()] }
    }

    pub fn reserve_lists(&mut self, count: usize) {
        self.lists.reserve(count);
    }

    #[inline]
    pub fn get_lists(&self, slot: u32) -> &SlotLists {
        &self.lists[self.slots[slot as usize].lists as usize]
    }

    #[inline]
    pub fn get_lists_mut(&mut self, slot: u32) -> &mut SlotLists {
        let index = &mut self.slots[slot as usize].lists;
        if *index == 0 {
            *index = self.lists.len() as u32;
            self.lists.push(SlotLists::default());
        }
        &mut self.lists[*index as usize]
    }
}
