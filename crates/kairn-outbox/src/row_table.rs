//! The rows that have no final result, each with the submissions that wait for it.
//!
//! The table holds one copy of a row. Two copies could get different results, so that a trade is reported
//! rejected and then settles. Rows with one id and other contents are *variants*. Only the oldest of each date may be
//! signed.

use std::{
    collections::{BTreeMap, hash_map::Entry},
    hash::BuildHasher,
};

use kairn_protocol::{RequestVersion, TradeDate, TradeId, TradeNumber, TradeTerms, prefetch_value};
use rustc_hash::{FxBuildHasher, FxHashMap};
use slab::Slab;

use crate::{
    row::{IdHash, NewRow},
    submission::Waiter,
};

/// A table below this capacity keeps its memory when it is empty.
const MIN_FREED_CAPACITY: usize = 1 << 17;

/// Names a row, also after its removal. Handles order rows by arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowHandle {
    /// The row's identity in the log.
    pub(crate) serial: u64,
    slot: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RowPhase {
    /// Behind an older variant with its date.
    Blocked,
    /// In the [`crate::scheduler::Scheduler`].
    Queued,
    Signed,
    /// The ledger has rejected its date, and the books have yet to be asked.
    Expired,
}

pub(crate) struct QueuedRow {
    pub row: NewRow,
    pub id_hash: IdHash,
    /// That of the latest request with the row. Its epoch is 0 until the node has claimed one.
    pub version: RequestVersion,
    /// No result of the row has a lower sequence.
    pub first_sequence: u64,
    /// The counterparty's unmatched trade with equal terms, or 0.
    pub match_number: TradeNumber,
    pub phase: RowPhase,
    /// Whether the log has a record of the row, and whether that record is current.
    pub is_stored: bool,
    pub is_record_current: bool,
    /// Whether the row has been looked up in the books.
    pub has_waited: bool,
    serial: u64,
    waiter: Option<Waiter>,
}

#[derive(Default)]
pub(crate) struct RowTable {
    rows: Slab<QueuedRow>,
    pub next_serial: u64,
    /// The slot of one row with each id, which is the oldest of its date.
    oldest_slots: FxHashMap<IdHash, usize>,
    /// The slots of all other rows, by id, date and serial, and by [`hash_contents`].
    variant_slots: BTreeMap<(IdHash, TradeDate, u64), usize>,
    variant_contents: FxHashMap<u64, RowHandle>,
    /// The further waiters of a row, by serial.
    repeats: FxHashMap<u64, Vec<Waiter>>,
    /// The rows that have left the scheduler until their predecessor has its result, by that row's serial.
    successors: FxHashMap<u64, Vec<RowHandle>>,
}

fn hash_contents(id_hash: IdHash, row: &NewRow) -> u64 {
    let TradeTerms { side, counterparty, instrument, quantity, amount } = row.trade.terms;
    let optional_terms = row.optional_terms.as_ref().map(kairn_protocol::encode);
    let terms = (side, counterparty, instrument, quantity, amount, optional_terms);
    FxBuildHasher.hash_one((
        id_hash,
        row.trade.trade_date.0,
        terms,
        row.is_held,
        row.ignores_conflict,
    ))
}

impl RowTable {
    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    fn get_handle(&self, slot: usize) -> RowHandle {
        RowHandle { serial: self.rows[slot].serial, slot }
    }

    pub fn get_row(&self, handle: RowHandle) -> Option<&QueuedRow> {
        self.rows.get(handle.slot).filter(|row| row.serial == handle.serial)
    }

    pub fn get_row_mut(&mut self, handle: RowHandle) -> Option<&mut QueuedRow> {
        self.rows.get_mut(handle.slot).filter(|row| row.serial == handle.serial)
    }

    /// Starts to load the rows. In a long queue, each access to a row or to its id misses the cache.
    pub fn prefetch_rows(&self, handles: impl Iterator<Item = RowHandle>) {
        handles.filter_map(|it| self.rows.get(it.slot)).for_each(prefetch_value);
    }

    /// Loads the entries of the ids in a loop that is short enough for their cache misses to overlap, and starts to
    /// load their rows.
    pub fn prefetch_ids(&self, id_hashes: impl Iterator<Item = IdHash>) {
        let slots = Vec::from_iter(id_hashes.filter_map(|it| self.oldest_slots.get(&it).copied()));
        slots.into_iter().filter_map(|slot| self.rows.get(slot)).for_each(prefetch_value);
    }

    /// Returns the handles of the rows in `slots`, in no order, and whether any slot follows those.
    pub fn list_slots(&self, slots: std::ops::Range<usize>) -> (Vec<RowHandle>, bool) {
        let has_more = slots.end < self.rows.capacity();
        let slots = slots.start..slots.end.min(self.rows.capacity());
        (
            slots.filter(|slot| self.rows.contains(*slot)).map(|it| self.get_handle(it)).collect(),
            has_more,
        )
    }

    /// Returns all handles, in no order.
    pub fn list_handles(&self) -> Vec<RowHandle> {
        self.rows.iter().map(|(slot, row)| RowHandle { serial: row.serial, slot }).collect()
    }

    /// Returns the rows with `id_hash`.
    pub fn iter_variants(&self, id_hash: IdHash) -> impl Iterator<Item = RowHandle> {
        let oldest = self.oldest_slots.get(&id_hash).into_iter();
        let slots = oldest.flat_map(move |oldest| {
            let all_dates = (TradeDate(0), TradeDate(u16::MAX));
            [*oldest].into_iter().chain(self.iter_variant_slots(id_hash, all_dates))
        });
        slots.map(|slot| self.get_handle(slot))
    }

    /// Omits the slot in `oldest_slots`.
    fn iter_variant_slots(
        &self,
        id_hash: IdHash,
        (first_date, last_date): (TradeDate, TradeDate),
    ) -> impl Iterator<Item = usize> {
        let keys = (id_hash, first_date, 0)..=(id_hash, last_date, u64::MAX);
        self.variant_slots.range(keys).map(|(_, slot)| *slot)
    }

    fn find_oldest_slot(&self, id_hash: IdHash, date: TradeDate) -> Option<usize> {
        let slot = *self.oldest_slots.get(&id_hash)?;
        match self.rows[slot].row.trade.trade_date == date {
            true => Some(slot),
            false => self.iter_variant_slots(id_hash, (date, date)).next(),
        }
    }

    fn remove_variant_keys(&mut self, slot: usize) {
        let QueuedRow { row, id_hash, serial, .. } = &self.rows[slot];
        self.variant_slots.remove(&(*id_hash, row.trade.trade_date, *serial));
        self.variant_contents.remove(&hash_contents(*id_hash, row));
    }

    pub fn find_equal_row(&self, id_hash: IdHash, row: &NewRow) -> Option<RowHandle> {
        let oldest = self.get_handle(*self.oldest_slots.get(&id_hash)?);
        let is_equal = |handle: &RowHandle| self.rows[handle.slot].row == *row;
        let find_variant = || self.variant_contents.get(&hash_contents(id_hash, row)).copied();
        Some(oldest).filter(is_equal).or_else(|| find_variant().filter(is_equal))
    }

    /// Adds a row that [`Self::find_equal_row`] does not find. It is `Queued` or `Blocked`.
    pub fn insert_row(
        &mut self,
        (id_hash, row): (IdHash, NewRow),
        (version, first_sequence): (RequestVersion, u64),
        waiter: Option<Waiter>,
    ) -> (RowHandle, &mut QueuedRow) {
        let handle = RowHandle { serial: self.next_serial, slot: self.rows.vacant_key() };
        self.next_serial += 1;
        let phase = match self.oldest_slots.entry(id_hash) {
            Entry::Vacant(oldest) => {
                oldest.insert(handle.slot);
                RowPhase::Queued
            }
            Entry::Occupied(_) => {
                let date = row.trade.trade_date;
                let is_blocked = self.find_oldest_slot(id_hash, date).is_some();
                self.variant_slots.insert((id_hash, date, handle.serial), handle.slot);
                self.variant_contents.insert(hash_contents(id_hash, &row), handle);
                if is_blocked { RowPhase::Blocked } else { RowPhase::Queued }
            }
        };
        let row = self.rows.vacant_entry().insert(QueuedRow {
            row,
            id_hash,
            version,
            first_sequence,
            match_number: TradeNumber(0),
            phase,
            is_stored: false,
            is_record_current: false,
            has_waited: false,
            serial: handle.serial,
            waiter,
        });
        (handle, row)
    }

    /// Returns whether the row would overtake an older row of its predecessor. [`Self::take_successors`] then returns
    /// it for that row.
    pub fn wait_for_predecessor(
        &mut self,
        handle: RowHandle,
        (date, trade_id): (TradeDate, TradeId),
    ) -> bool {
        let is_unsigned = |older: &RowHandle| {
            let QueuedRow { row, phase, .. } = &self.rows[older.slot];
            older.serial < handle.serial
                && row.trade.trade_date == date
                && matches!(phase, RowPhase::Blocked | RowPhase::Queued)
        };
        let predecessor = self.iter_variants(IdHash::from_id(&trade_id)).filter(is_unsigned).max();
        predecessor.map(|it| self.successors.entry(it.serial).or_default().push(handle)).is_some()
    }

    #[inline]
    pub fn take_successors(&mut self, handle: RowHandle) -> Vec<RowHandle> {
        if self.successors.is_empty() {
            return Vec::new();
        }
        self.successors.remove(&handle.serial).unwrap_or_default()
    }

    pub fn add_repeat(&mut self, handle: RowHandle, waiter: Waiter) {
        let repeats = self.repeats.entry(handle.serial).or_insert_with(|| Vec::with_capacity(1));
        while repeats.pop_if(|last| last.is_abandoned()).is_some() {}
        repeats.push(waiter);
    }

    /// Removes a row that exists. Returns it, the waiter that queued it, those that repeated it, and the
    /// variant that is now `Queued`.
    pub fn remove_row(
        &mut self,
        handle: RowHandle,
    ) -> (QueuedRow, (Option<Waiter>, Vec<Waiter>), Option<RowHandle>) {
        let (id_hash, mut successor) = (self.rows[handle.slot].id_hash, None);
        let has_variants =
            !self.variant_slots.is_empty() && self.iter_variants(id_hash).nth(1).is_some();
        if !has_variants {
            self.oldest_slots.remove(&id_hash);
        } else if self.oldest_slots[&id_hash] == handle.slot {
            let next = self.iter_variants(id_hash).nth(1).expect("the row has a variant");
            self.remove_variant_keys(next.slot);
            self.oldest_slots.insert(id_hash, next.slot);
        } else {
            self.remove_variant_keys(handle.slot);
        }
        let mut removed = self.rows.remove(handle.slot);
        if has_variants
            && removed.phase != RowPhase::Blocked
            && let Some(slot) = self.find_oldest_slot(id_hash, removed.row.trade.trade_date)
        {
            self.rows[slot].phase = RowPhase::Queued;
            successor = Some(self.get_handle(slot));
        }
        let repeats =
            if self.repeats.is_empty() { None } else { self.repeats.remove(&handle.serial) };
        if self.rows.is_empty() && self.rows.capacity() >= MIN_FREED_CAPACITY {
            *self = Self { next_serial: self.next_serial, ..Self::default() };
        }
        let waiters = (removed.waiter.take(), repeats.unwrap_or_default());
        (removed, waiters, successor)
    }

    /// Ends every caller's wait.
    pub fn drop_waiters(&mut self) {
        self.rows.iter_mut().for_each(|(_, row)| row.waiter = None);
        self.repeats.clear();
    }
}
