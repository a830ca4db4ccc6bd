//! The entries of a run that stay in memory, because a match of their trade is expected.
//!
//! A new run retains its whole memtable. Each *update* then drops the entries whose trades no longer
//! wait, at intervals that double with the run's age. A run that was opened loads them from its file.
//! All of this is a cache: a lookup that misses it reads the file. Entries ascend by number, except that the
//! records of a reused id follow the others of their log entry. Those may be missed at the ends of a run.

use std::{ops::RangeInclusive, sync::Arc};

use kairn_protocol::{TradeKey, TradeNumber, TradeRecord};
use parking_lot::{Mutex, RwLock};

use super::{
    entry::{Entry, KeyHash, Layout, decode_record},
    memtable::{Memtable, SharedMemtable},
    spare::SpareBuffers,
};
use crate::Result;

/// The most updates between two that filter one run.
const MAX_FILTER_INTERVAL: u32 = 256;
/// Until this age, a run is filtered only if that frees half of its entries. Under overload most matches are late.
const UNCONDITIONAL_FILTER_AGE: u32 = 64;

/// Returns the ascending numbers within a range of the trades whose match is expected.
pub(super) type ListExpected<'a> = &'a dyn Fn(RangeInclusive<TradeNumber>) -> Vec<TradeNumber>;

#[derive(Default)]
enum Schedule {
    /// The file may have expected entries that are not in memory.
    #[default]
    Unloaded,
    /// `age` counts the updates since the entries were retained.
    Retained {
        age: u32,
    },
    Finished,
}

#[derive(Default)]
pub(super) struct RetainedEntries {
    table: RwLock<Option<SharedMemtable>>,
    /// Held during an update.
    schedule: Mutex<Schedule>,
}

/// Returns a test of membership in `numbers`, which is fastest for ascending arguments.
fn create_filter(numbers: &[TradeNumber]) -> impl FnMut(&Entry) -> bool {
    let mut position = 0;
    move |entry| {
        let number = decode_record(entry).number;
        if position > 0 && numbers[position - 1] >= number {
            position = numbers.partition_point(|it| *it < number);
        }
        position += numbers[position..].iter().take_while(|it| **it < number).count();
        numbers.get(position) == Some(&number)
    }
}

impl RetainedEntries {
    pub(super) fn from_memtable(memtable: SharedMemtable) -> Self {
        Self {
            table: RwLock::new(Some(memtable)),
            schedule: Mutex::new(Schedule::Retained { age: 0 }),
        }
    }

    #[inline]
    pub(super) fn find_record(&self, key: TradeKey, hash: KeyHash) -> Option<TradeRecord> {
        self.table.read().as_ref()?.read().find_record(key, hash)
    }

    pub(super) fn count_entries(&self) -> usize {
        self.table.read().as_ref().map_or(0, |table| table.read().entries.len())
    }

    /// Returns whether no update has seen the run's memtable. It does not block.
    pub(super) fn is_unfiltered(&self) -> bool {
        self.schedule.try_lock().is_some_and(|it| matches!(*it, Schedule::Retained { age: 0 }))
    }

    /// Returns the previous table.
    fn replace_entries(
        &self,
        layout: Layout,
        entries: Vec<Entry>,
        schedule: &mut Schedule,
    ) -> Option<SharedMemtable> {
        if entries.is_empty() {
            *schedule = Schedule::Finished;
        }
        let table = (!entries.is_empty()).then(|| Memtable::from_entries(layout, entries));
        std::mem::replace(&mut self.table.write(), table.map(|it| Arc::new(RwLock::new(it))))
    }

    /// Counts one update, and drops the entries that are no longer expected if that is due.
    pub(super) fn filter_entries(
        &self,
        layout: Layout,
        list_expected: ListExpected,
        spare: &SpareBuffers,
    ) {
        let mut schedule = self.schedule.lock();
        let Schedule::Retained { age } = &mut *schedule else { return };
        *age += 1;
        if !age.is_power_of_two() && !age.is_multiple_of(MAX_FILTER_INTERVAL) {
            return;
        }
        let table = self.table.read().clone().expect("a retained run has a table");
        let entries = {
            let old_entries = &table.read().entries;
            let get_number =
                |entry: Option<&Entry>| decode_record(entry.expect("a table has entries")).number;
            let expected =
                list_expected(get_number(old_entries.first())..=get_number(old_entries.last()));
            if *age < UNCONDITIONAL_FILTER_AGE && 2 * expected.len() > old_entries.len() {
                return;
            }
            let mut is_expected = create_filter(&expected);
            let mut entries = Vec::with_capacity(expected.len().min(old_entries.len()));
            entries.extend(old_entries.iter().filter(|entry| is_expected(entry)));
            entries
        };
        drop(self.replace_entries(layout, entries, &mut schedule));
        spare.recycle_memtable(table);
    }

    /// Loads the expected entries of a run that has not retained its memtable. `numbers` are about those of
    /// its trades, and `scan_file` visits its entries. Returns whether it has called that.
    pub(super) fn load_entries(
        &self,
        layout: Layout,
        numbers: RangeInclusive<TradeNumber>,
        list_expected: ListExpected,
        scan_file: impl FnOnce(&mut dyn FnMut(&Entry)) -> Result<()>,
    ) -> Result<bool> {
        let mut schedule = self.schedule.lock();
        if !matches!(*schedule, Schedule::Unloaded) {
            return Ok(false);
        }
        // A damaged file is not read again and again.
        *schedule = Schedule::Finished;
        let (expected, mut entries) = (list_expected(numbers), Vec::new());
        if expected.is_empty() {
            return Ok(false);
        }
        scan_file(&mut |entry| {
            if expected.binary_search(&decode_record(entry).number).is_ok() {
                entries.push(*entry);
            }
        })?;
        entries.sort_unstable_by_key(|entry| decode_record(entry).number);
        *schedule = Schedule::Retained { age: 1 };
        self.replace_entries(layout, entries, &mut schedule);
        Ok(true)
    }
}
