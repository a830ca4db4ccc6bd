//! The index of one trade date.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use kairn_protocol::{IndexChecksum, TradeDate, TradeKey, TradeNumber, TradeRecord};
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};

use super::{
    entry::{Entry, KeyHash, Layout, PREFETCH_KEYS, decode_key, decode_record, encode_entry},
    file::{Delta, Header, Run},
    locator::Locator,
    memtable::{Memtable, SharedMemtable},
    retained::{ListExpected, RetainedEntries},
    runs::Runs,
    spare::SpareBuffers,
};
use crate::{Result, SnapshotStore, StoredFile};

/// The number of entries that are copied from the active memtable under one acquisition.
const ENTRIES_PER_COPY: usize = 4096;
/// If the updates fall behind, a run after this many unfiltered ones does not retain its memtable.
const MAX_UNFILTERED_RUNS: usize = 8;

/// The runs that a date had when it was opened.
#[derive(Default)]
struct OpenedRuns {
    files: Vec<(Header, StoredFile)>,
    thread_count: usize,
    /// Whether `DateIndex::runs` lacks them.
    is_pending: AtomicBool,
    /// Held while they are loaded.
    loading: Mutex<()>,
}

/// An entry reaches `runs` before it leaves `memtables`, and lookups search `memtables` first.
pub(super) struct DateIndex {
    date: TradeDate,
    layout: Layout,
    /// The files that hold a prefix of one memtable. Held while any file of this date is written.
    deltas: Mutex<Vec<Delta>>,
    /// The last one is active. The others are full, and wait to become runs.
    memtables: RwLock<VecDeque<SharedMemtable>>,
    runs: RwLock<Runs>,
    opened: OpenedRuns,
    /// Whether a new run retains its memtable.
    is_retaining: AtomicBool,
    block_read_count: AtomicU64,
}

/// The entries that a date had at one time. A memtable only grows, so its length is enough.
pub(super) struct DateCheckpoint {
    index: Arc<DateIndex>,
    memtable: SharedMemtable,
    entry_count: usize,
}

impl DateIndex {
    pub(super) fn new(date: TradeDate, layout: Layout) -> Self {
        Self::from_parts(date, layout, OpenedRuns::default(), Memtable::new(layout, 0), Vec::new())
    }

    fn from_parts(
        date: TradeDate,
        layout: Layout,
        opened: OpenedRuns,
        memtable: Memtable,
        deltas: Vec<Delta>,
    ) -> Self {
        let memtables = RwLock::new([Arc::new(RwLock::new(memtable))].into());
        let (deltas, (runs, is_retaining, block_read_count)) =
            (Mutex::new(deltas), Default::default());
        Self { date, layout, deltas, memtables, runs, opened, is_retaining, block_read_count }
    }

    /// `files` are all files of one date, in order. The first call that needs its runs loads them, on
    /// `thread_count` threads.
    pub(super) fn open(files: &[(Header, StoredFile)], thread_count: usize) -> Result<Self> {
        let Header { date, layout, .. } = files[0].0;
        let run_count = files.iter().take_while(|(header, _)| header.is_run()).count();
        let run_length = layout.get_run_length() as u64;
        let mut next_ordinal = 0;
        for (header, stored) in files {
            if header.layout != layout
                || header.ordinals.start != next_ordinal
                || header.ordinals.end >= (run_count as u64 + 1) * run_length
            {
                let reason = format!("it does not continue date {date} at entry {next_ordinal}");
                return Err(stored.file.build_corruption_error(reason));
            }
            next_ordinal = header.ordinals.end;
        }

        let opened = OpenedRuns {
            files: files[..run_count].to_vec(),
            thread_count,
            is_pending: AtomicBool::new(run_count > 0),
            loading: Mutex::default(),
        };
        let deltas = files[run_count..].iter().cloned();
        let deltas: Vec<_> = deltas.map(|(header, stored)| Delta { header, stored }).collect();
        let mut memtable = Memtable::new(layout, run_count as u64 * run_length);
        for delta in &deltas {
            memtable.extend(delta.read_entries()?.into_iter(), &SpareBuffers::default());
        }
        Ok(Self::from_parts(date, layout, opened, memtable, deltas))
    }

    pub(super) fn has_unloaded_runs(&self) -> bool {
        self.opened.is_pending.load(Ordering::Acquire)
    }

    /// Returns once `runs` has those of the opened files. After an error, the next call reads them again.
    pub(super) fn load_runs(&self) -> Result<()> {
        let OpenedRuns { files, thread_count, is_pending, loading } = &self.opened;
        if self.has_unloaded_runs() {
            let _loading = loading.lock();
            if self.has_unloaded_runs() {
                let runs = Runs::load(self.layout, files, *thread_count)?;
                *self.runs.write() = runs;
                is_pending.store(false, Ordering::Release);
            }
        }
        Ok(())
    }

    /// Returns the number of entries that have left the memtables, and so are in runs.
    pub(super) fn count_flushed_entries(&self) -> u64 {
        self.memtables.read()[0].read().first_ordinal
    }

    /// Calls `search` with the first position and the hashes of each chunk of `keys`.
    fn search_chunks(
        &self,
        keys: &[(TradeDate, TradeKey)],
        mut search: impl FnMut(usize, &[KeyHash]),
    ) {
        let mut hashes = [KeyHash::default(); PREFETCH_KEYS];
        for (number, keys) in keys.chunks(PREFETCH_KEYS).enumerate() {
            let hashes = &mut hashes[..keys.len()];
            for (hash, (_, key)) in hashes.iter_mut().zip(keys) {
                *hash = self.layout.hash_key(*key);
            }
            search(number * PREFETCH_KEYS, hashes);
        }
    }

    /// Sets `records[i]` if `keys[i]` is present. `searched_count` is the number of flushed entries
    /// from before a [`Self::search_runs`] on these records, or 0.
    pub(super) fn lookup(
        &self,
        keys: &[(TradeDate, TradeKey)],
        records: &mut [Option<TradeRecord>],
        searched_count: u64,
    ) -> Result<()> {
        self.search_chunks(keys, |start, hashes| {
            for memtable in self.memtables.read().iter() {
                let store_record = |index, record| records[start + index] = Some(record);
                memtable.read().find_records(&keys[start..], hashes, store_record);
            }
        });
        if self.count_flushed_entries() > searched_count {
            self.search_runs(keys, records)?;
        }
        Ok(())
    }

    /// Sets each `records[i]` that is `None` if `keys[i]` is in a run.
    pub(super) fn search_runs(
        &self,
        keys: &[(TradeDate, TradeKey)],
        records: &mut [Option<TradeRecord>],
    ) -> Result<()> {
        self.load_runs()?;
        let (mut candidates, mut buffer) = (Vec::new(), Vec::new());
        // One acquisition for all keys, because each may wait for `add_run`.
        let runs = self.runs.read();
        self.search_chunks(keys, |start, hashes| {
            runs.locator.find_candidates(self.layout, hashes, |offset, run| {
                if records[start + offset].is_none() {
                    candidates.push((start + offset, hashes[offset], Arc::clone(&runs.runs[run])));
                }
            });
        });
        drop(runs);
        for (position, hash, run) in &candidates {
            let record = &mut records[*position];
            *record = record.or_else(|| run.retained.find_record(keys[*position].1, *hash));
        }
        candidates.retain(|(position, ..)| records[*position].is_none());
        for candidates in candidates.chunks(PREFETCH_KEYS) {
            // Blocks that are not in the page cache then wait for the disk together.
            for (_, hash, run) in &candidates[1..] {
                run.prefetch_block(self.layout.get_shard(*hash));
            }
            for (position, _, run) in candidates {
                if records[*position].is_none() {
                    self.block_read_count.fetch_add(1, Ordering::Relaxed);
                    records[*position] = run.find_record(keys[*position].1, &mut buffer)?;
                }
            }
        }
        Ok(())
    }

    fn get_active_memtable(&self) -> SharedMemtable {
        Arc::clone(self.memtables.read().back().expect("a date has an active memtable"))
    }

    /// For a date that gets few further entries.
    pub(super) fn release_spare_capacity(&self) {
        self.get_active_memtable().write().release_spare_capacity();
    }

    pub(super) fn count_full_memtables(&self) -> usize {
        self.memtables.read().len() - 1
    }

    /// Only one thread may insert.
    pub(super) fn insert(
        &self,
        mut records: &[(TradeDate, TradeKey, TradeRecord)],
        spare: &SpareBuffers,
    ) {
        while !records.is_empty() {
            let active = self.get_active_memtable();
            let mut memtable = active.write();
            let head;
            (head, records) = records.split_at(records.len().min(memtable.count_free_entries()));
            memtable.extend(head.iter().map(|(_, key, record)| encode_entry(*key, record)), spare);
            if memtable.count_free_entries() == 0 {
                let first_ordinal = memtable.first_ordinal + memtable.entries.len() as u64;
                drop(memtable);
                let next = Memtable::new(self.layout, first_ordinal);
                self.memtables.write().push_back(Arc::new(RwLock::new(next)));
            }
        }
    }

    fn build_header(&self, first_ordinal: u64, entry_count: usize) -> Header {
        let ordinals = first_ordinal..first_ordinal + entry_count as u64;
        Header { date: self.date, layout: self.layout, ordinals }
    }

    /// Turns the oldest full memtable, if there is one, into a run.
    pub(super) fn write_next_run(&self, store: &SnapshotStore, spare: &SpareBuffers) -> Result<()> {
        let mut deltas = self.deltas.lock();
        if self.count_full_memtables() == 0 {
            return Ok(());
        }
        self.load_runs()?;
        let oldest = Arc::clone(&self.memtables.read()[0]);
        let flushed_count = (self.runs.read().runs.len() as u64) << self.layout.run_bits;
        let memtable = oldest.read();
        assert_eq!(memtable.first_ordinal, flushed_count, "a date's runs are consecutive");
        let header = self.build_header(memtable.first_ordinal, memtable.entries.len());
        let mut summary = Vec::new();
        let mut run = Run::write(store, header, &memtable.entries, &mut summary)?;
        if self.is_retaining.load(Ordering::Relaxed) && !self.is_filtering_behind() {
            run.retained = RetainedEntries::from_memtable(Arc::clone(&oldest));
        }
        self.add_run(run, &summary);
        self.memtables.write().pop_front();
        deltas.clear();
        drop(memtable);
        spare.recycle_memtable(oldest);
        Ok(())
    }

    fn is_filtering_behind(&self) -> bool {
        let runs = &self.runs.read().runs;
        runs.iter().filter(|run| run.retained.is_unfiltered()).count() >= MAX_UNFILTERED_RUNS
    }

    /// See [`super::retained`]. If `may_load`, it reads at most one file, and returns whether it did.
    pub(super) fn update_retained_entries(
        &self,
        list_expected: ListExpected,
        spare: &SpareBuffers,
        may_load: bool,
    ) -> Result<bool> {
        self.is_retaining.store(true, Ordering::Relaxed);
        let runs = self.runs.read().runs.clone();
        runs.iter().for_each(|run| run.retained.filter_entries(self.layout, list_expected, spare));
        // Numbers ascend with the entries, except within one log entry. A run of format 1 has no first one.
        let oldest_memtable = Arc::clone(&self.memtables.read()[0]);
        let next_entry = oldest_memtable.read().entries.first().map(decode_record);
        let mut end = next_entry.map_or(TradeNumber(u64::MAX), |record| record.number);
        for run in runs.iter().rev().filter(|_| may_load && self.layout.is_packed) {
            let first = run.get_first_number();
            let numbers = first..=std::mem::replace(&mut end, first);
            let scan_file = |visit: &mut dyn FnMut(&Entry)| run.scan_entries(visit);
            if run.retained.load_entries(self.layout, numbers, list_expected, scan_file)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn count_retained_entries(&self) -> usize {
        self.runs.read().runs.iter().map(|run| run.retained.count_entries()).sum()
    }

    pub(super) fn count_block_reads(&self) -> u64 {
        self.block_read_count.load(Ordering::Relaxed)
    }

    fn add_run(&self, run: Run, summary: &[u8]) {
        let run = Arc::new(run);
        let run_number = self.runs.read().runs.len();
        if run_number == 0 {
            let locator = Locator::new(self.layout, 1);
            self.runs.write().locator = locator;
        }
        self.runs.write().runs.push(Arc::clone(&run));
        for shard in 0..self.layout.get_shard_count() {
            let mut runs = self.runs.write();
            let remainder = runs.locator.shards[shard]
                .insert_block(run_number, run.get_fingerprints(summary, shard));
            // A lookup then waits for one block at most.
            RwLockWriteGuard::unlock_fair(runs);
            if !remainder.is_empty() {
                let keys: Vec<_> = remainder.iter().map(|it| (*it, run_number)).collect();
                let mut grown = self.runs.read().locator.shards[shard].grow(&keys);
                std::mem::swap(&mut self.runs.write().locator.shards[shard], &mut grown);
            }
        }
    }

    /// Passes all entries to `consume`, those of one run or memtable at a time.
    fn scan_entries(&self, mut consume: impl FnMut(&[Entry]) -> Result<()>) -> Result<()> {
        self.load_runs()?;
        let (_deltas, mut entries) = (self.deltas.lock(), Vec::new());
        for run in &self.runs.read().runs {
            entries.clear();
            run.scan_entries(|entry| entries.push(*entry))?;
            consume(&entries)?;
        }
        self.memtables.read().iter().try_for_each(|memtable| consume(&memtable.read().entries))
    }

    pub(super) fn compute_checksum(&self) -> Result<IndexChecksum> {
        let mut checksum = IndexChecksum::default();
        self.scan_entries(|entries| {
            entries.iter().for_each(|it| checksum.add_record(decode_key(it), &decode_record(it)));
            Ok(())
        })?;
        Ok(checksum)
    }

    pub(super) fn get_layout(&self) -> Layout {
        self.layout
    }

    pub(super) fn count_runs(&self) -> usize {
        self.runs.read().runs.len().max(self.opened.files.len())
    }

    /// Returns an index of the same entries in format 2, whose runs have `2^run_bits` of them.
    pub(super) fn rewrite_runs(
        &self,
        run_bits: u32,
        store: &SnapshotStore,
        spare: &SpareBuffers,
    ) -> Result<Self> {
        let index = Self::new(self.date, Layout { run_bits, is_packed: true, ..self.layout });
        self.scan_entries(|entries| {
            let records = entries.iter().map(|it| (self.date, decode_key(it), decode_record(it)));
            index.insert(&records.collect::<Vec<_>>(), spare);
            index.write_next_run(store, spare)
        })?;
        Ok(index)
    }

    pub(super) fn checkpoint(self: &Arc<Self>) -> DateCheckpoint {
        let memtable = self.get_active_memtable();
        let entry_count = memtable.read().entries.len();
        DateCheckpoint { index: Arc::clone(self), memtable, entry_count }
    }
}

impl DateCheckpoint {
    /// Returns the durable files that hold exactly the checkpoint's entries.
    pub(super) fn persist(
        &self,
        store: &SnapshotStore,
        spare: &SpareBuffers,
    ) -> Result<Vec<StoredFile>> {
        let index = &self.index;
        let first_ordinal = self.memtable.read().first_ordinal;
        let run_count = (first_ordinal >> index.layout.run_bits) as usize;
        while index.count_runs() < run_count {
            index.write_next_run(store, spare)?;
        }
        let mut deltas = index.deltas.lock();
        let ordinals = first_ordinal..=first_ordinal + self.entry_count as u64;
        deltas.retain(|delta| {
            let Header { ordinals: stored, .. } = &delta.header;
            ordinals.contains(&stored.start) && ordinals.contains(&stored.end)
        });
        let mut start = deltas.iter().map(|delta| delta.header.count_entries() as usize).sum();
        if start < self.entry_count {
            // Each delta stays over twice as long as the next, which bounds their number.
            while let Some(last) = deltas.pop_if(|last| {
                last.header.count_entries() as usize <= 2 * (self.entry_count - start)
            }) {
                start -= last.header.count_entries() as usize;
            }
            let header = index.build_header(first_ordinal + start as u64, self.entry_count - start);
            deltas.push(self.write_delta(store, header, start)?);
        }
        let runs = index.runs.read();
        let later_runs = runs.runs.iter().skip(index.opened.files.len()).map(|run| &run.stored);
        let run_files = index.opened.files.iter().map(|it| &it.1).chain(later_runs).take(run_count);
        Ok(run_files.chain(deltas.iter().map(|delta| &delta.stored)).cloned().collect())
    }

    fn write_delta(&self, store: &SnapshotStore, header: Header, start: usize) -> Result<Delta> {
        let mut writer = header.create_file(store)?;
        for start in (start..self.entry_count).step_by(ENTRIES_PER_COPY) {
            let end = self.entry_count.min(start + ENTRIES_PER_COPY);
            let entries = self.memtable.read().entries[start..end].to_vec();
            writer.append(entries.as_flattened())?;
        }
        Ok(Delta { header, stored: writer.finish()? })
    }
}
