//! The exact map from trade date and key to the first accepted trade.
//!
//! Each date has a *memtable*. When it is full, a background worker writes it as a *run*, which is
//! never rewritten, and adds its keys' fingerprints to a *locator* in memory. One locator probe
//! covers all runs and names the run to read, so a new key almost never reads the disk, and an old
//! one reads one block. `journal/deduplication.md` has the alternatives and the measurements.
//!
//! The index is volatile, like the ledger: a restart opens a checkpoint and replays the log.

mod block;
mod date;
mod entry;
mod file;
mod locator;
mod memtable;
mod retained;
mod runs;
mod spare;

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{Arc, Weak},
    thread,
};

use date::{DateCheckpoint, DateIndex};
use entry::Layout;
use file::Header;
use kairn_platform::{Environment, Threading};
use kairn_protocol::{
    IndexChecksum, PERMANENT_DATE, TradeDate, TradeKey, TradeNumber, TradeRecord,
};
use parking_lot::{Mutex, RwLock};
use spare::SpareBuffers;

use crate::{
    Result, SnapshotStore, StorageError, StoredFile, background::BackgroundWorker,
    error::FailureLatch,
};

/// Beyond this many unwritten memtables of one date, an insertion waits for the disk.
const MAX_FULL_MEMTABLES: usize = 8;
const MAX_LOAD_THREADS: usize = 16;
/// Nearly all new trades have one of the newest two dates.
const ACTIVE_DATE_COUNT: usize = 2;
/// Smaller runs are rewritten as their date grows. With this size, 25 million trades take 381 files.
const MIN_LARGE_RUN_BITS: u32 = 16;
const RUN_BITS_INCREMENT: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TradeIndexOptions {
    /// A run of a new date has `2^run_bits` records. It is from 6 to 20; low values are for tests.
    /// 20 halves the files, and needs about 200 MiB more than the default of 19 for a window of seven
    /// dates (`journal/deduplication.md`).
    pub run_bits: u32,
    /// A date with this many small runs is rewritten with larger ones, because each run keeps a file open.
    pub max_small_runs: usize,
    /// An open loads the newest dates until they have this many keys. A worker then loads the others, and
    /// a lookup of such a date waits for it.
    pub min_loaded_keys: u64,
}

impl Default for TradeIndexOptions {
    fn default() -> Self {
        Self { run_bits: 19, max_small_runs: 128, min_loaded_keys: 1 << 28 }
    }
}

struct Shared {
    store: SnapshotStore,
    failure: FailureLatch,
    spare: SpareBuffers,
    dates: RwLock<BTreeMap<TradeDate, Arc<DateIndex>>>,
    /// Freeing a date takes milliseconds, so the worker does it.
    dropped_dates: Mutex<Vec<Arc<DateIndex>>>,
}

impl Shared {
    fn get_date(&self, date: TradeDate) -> Option<Arc<DateIndex>> {
        self.dates.read().get(&date).cloned()
    }

    fn write_next_run(&self, index: &DateIndex) -> Result<()> {
        self.failure.run(|| index.write_next_run(&self.store, &self.spare))
    }

    /// An error is not latched: the lookups of that date, and the scrub, find the damage again.
    fn load_next_date(&self) -> Result<bool> {
        let index = self.dates.read().values().rfind(|index| index.has_unloaded_runs()).cloned();
        index.map_or(Ok(false), |index| index.load_runs().map(|()| true))
    }

    fn run_background_step(&self) -> Result<bool> {
        let dropped_dates = std::mem::take(&mut *self.dropped_dates.lock());
        drop(dropped_dates);
        let old_dates: Vec<_> = self
            .dates
            .read()
            .range(..PERMANENT_DATE)
            .rev()
            .skip(ACTIVE_DATE_COUNT)
            .map(|(_, index)| Arc::clone(index))
            .collect();
        old_dates.iter().for_each(|index| index.release_spare_capacity());
        self.spare.refill_slots();
        let index =
            self.dates.read().values().find(|index| index.count_full_memtables() > 0).cloned();
        let Some(index) = index else { return Ok(false) };
        self.write_next_run(&index)?;
        Ok(true)
    }

    /// Calls `search` for each sequence of `keys` with one date: with its index and its records.
    fn search_dates(
        &self,
        keys: &[(TradeDate, TradeKey)],
        mut records: &mut [Option<TradeRecord>],
        mut search: impl FnMut(
            Option<Arc<DateIndex>>,
            &[(TradeDate, TradeKey)],
            &mut [Option<TradeRecord>],
        ) -> Result<()>,
    ) -> Result<()> {
        for keys in keys.chunk_by(|left, right| left.0 == right.0) {
            let date_records;
            (date_records, records) = records.split_at_mut(keys.len());
            search(self.get_date(keys[0].0), keys, date_records)?;
        }
        Ok(())
    }

    fn finish_lookup(
        &self,
        keys: &[(TradeDate, TradeKey)],
        partial: PartialLookup,
    ) -> Result<Vec<Option<TradeRecord>>> {
        let PartialLookup { mut records, searched } = partial;
        assert!(
            [0, keys.len()].contains(&records.len()),
            "a lookup of {} keys continues one of {}",
            keys.len(),
            records.len()
        );
        records.resize(keys.len(), None);
        let mut searched = searched.into_iter();
        self.search_dates(keys, &mut records, |index, keys, records| {
            // The date may have been dropped since, or the whole index replaced.
            let is_same_index = |(searched, _): &(Weak<DateIndex>, u64)| {
                index.as_ref().is_some_and(|index| Arc::as_ptr(index) == searched.as_ptr())
            };
            let searched_count = searched.next().filter(is_same_index).map(|(_, count)| count);
            if searched_count.is_none() {
                records.fill(None);
            }
            index.map_or(Ok(()), |index| index.lookup(keys, records, searched_count.unwrap_or(0)))
        })?;
        Ok(records)
    }
}

/// The part of a lookup that [`TradeIndexReader::start_lookup`] has done. The default is none.
#[derive(Default)]
pub struct PartialLookup {
    records: Vec<Option<TradeRecord>>,
    /// For each sequence of keys with one date: its index, and how many of its entries were searched.
    searched: Vec<(Weak<DateIndex>, u64)>,
}

/// The one writer of the index.
pub struct TradeIndex {
    environment: Environment,
    options: TradeIndexOptions,
    shared: Arc<Shared>,
    worker: BackgroundWorker,
    _loader: Option<BackgroundWorker>,
}

impl TradeIndex {
    /// Opens the index from the `files` of a checkpoint, or empty from none. New files go to
    /// `store`. It needs a tokio runtime.
    pub fn open(
        environment: &Environment,
        store: &SnapshotStore,
        options: TradeIndexOptions,
        files: &[StoredFile],
    ) -> Result<Self> {
        if !Layout::RUN_BITS_RANGE.contains(&options.run_bits) {
            let reason =
                format!("run_bits {} is not in {:?}", options.run_bits, Layout::RUN_BITS_RANGE);
            return Err(StorageError::InvalidArgument(reason));
        }
        let files = files.iter().map(|stored| Ok((Header::read(stored)?, stored.clone())));
        let mut files = files.collect::<Result<Vec<_>>>()?;
        files.sort_by_key(|(header, _)| (header.date, header.ordinals.start));
        let dates = open_dates(environment, &files, options.min_loaded_keys)?;
        let has_unloaded_runs = dates.values().any(|index| index.has_unloaded_runs());
        let shared = Arc::new(Shared {
            store: store.clone(),
            failure: FailureLatch::default(),
            spare: SpareBuffers::default(),
            dates: RwLock::new(dates),
            dropped_dates: Mutex::default(),
        });
        let worker = BackgroundWorker::spawn(
            environment,
            "trade-index",
            &shared,
            Shared::run_background_step,
        );
        let _loader = has_unloaded_runs.then(|| {
            let loader =
                BackgroundWorker::spawn(environment, "index-load", &shared, Shared::load_next_date);
            loader.wake();
            loader
        });
        Ok(Self { environment: environment.clone(), options, shared, worker, _loader })
    }

    /// Returns one result per key. Long batches of one date are fastest.
    pub fn lookup(&self, keys: &[(TradeDate, TradeKey)]) -> Result<Vec<Option<TradeRecord>>> {
        self.finish_lookup(keys, PartialLookup::default())
    }

    /// Returns what [`Self::lookup`] gives now. `partial` must be for the same `keys`.
    pub fn finish_lookup(
        &self,
        keys: &[(TradeDate, TradeKey)],
        partial: PartialLookup,
    ) -> Result<Vec<Option<TradeRecord>>> {
        self.shared.finish_lookup(keys, partial)
    }

    /// Adds `records`, whose keys must be distinct and absent. It blocks only if the disk has
    /// fallen behind.
    pub fn insert(&mut self, records: &[(TradeDate, TradeKey, TradeRecord)]) -> Result<()> {
        self.shared.failure.check()?;
        for records in records.chunk_by(|left, right| left.0 == right.0) {
            let date = records[0].0;
            let index = self.shared.get_date(date).unwrap_or_else(|| self.create_date(date));
            let index = self.update_layout(date, index)?;
            index.insert(records, &self.shared.spare);
            if index.count_full_memtables() > 0 || self.shared.spare.is_refill_due() {
                self.worker.wake();
            }
            while index.count_full_memtables() > MAX_FULL_MEMTABLES {
                self.shared.write_next_run(&index)?;
            }
        }
        Ok(())
    }

    /// Rewrites a date with small runs if it has too many, or if another setting of `run_bits`, on
    /// this node or on the source of its snapshot, has chosen them. Also rewrites a date of format 1,
    /// which is only read.
    fn update_layout(&self, date: TradeDate, index: Arc<DateIndex>) -> Result<Arc<DateIndex>> {
        let (old_bits, shared) = (index.get_layout().run_bits, &self.shared);
        let has_too_many_runs =
            old_bits < MIN_LARGE_RUN_BITS && index.count_runs() >= self.options.max_small_runs;
        let run_bits =
            self.options.run_bits.max(old_bits + u32::from(has_too_many_runs) * RUN_BITS_INCREMENT);
        if old_bits >= MIN_LARGE_RUN_BITS.min(run_bits) && index.get_layout().is_packed {
            return Ok(index);
        }
        let index = Arc::new(
            shared.failure.run(|| index.rewrite_runs(run_bits, &shared.store, &shared.spare))?,
        );
        let previous = shared.dates.write().insert(date, Arc::clone(&index));
        shared.dropped_dates.lock().extend(previous);
        self.worker.wake();
        Ok(index)
    }

    fn create_date(&self, date: TradeDate) -> Arc<DateIndex> {
        let layout = Layout {
            salt: self.environment.generate_u64(),
            run_bits: self.options.run_bits,
            is_packed: true,
        };
        let index = Arc::new(DateIndex::new(date, layout));
        self.shared.dates.write().insert(date, Arc::clone(&index));
        index
    }

    /// Forgets all dates below `floor`. Their files go when no snapshot uses them.
    pub fn drop_dates_before(&mut self, floor: TradeDate) {
        let mut dates = self.shared.dates.write();
        while let Some(entry) = dates.first_entry().filter(|entry| *entry.key() < floor) {
            self.shared.dropped_dates.lock().push(entry.remove());
            self.worker.wake();
        }
    }

    /// Captures the current contents, without copying them.
    pub fn checkpoint(&self) -> IndexCheckpoint {
        let dates = self.shared.dates.read().values().map(DateIndex::checkpoint).collect();
        IndexCheckpoint { shared: Arc::clone(&self.shared), dates }
    }

    /// Reads and verifies every run, and returns each date's checksum for comparison with the
    /// ledger's.
    pub fn compute_checksums(&self) -> Result<BTreeMap<TradeDate, IndexChecksum>> {
        let dates = self.shared.dates.read();
        dates.iter().map(|(date, index)| Ok((*date, index.compute_checksum()?))).collect()
    }

    pub fn get_reader(&self) -> TradeIndexReader {
        TradeIndexReader(Arc::clone(&self.shared))
    }
}

/// `files` are in order of date, then of ordinal.
fn open_dates(
    environment: &Environment,
    files: &[(Header, StoredFile)],
    min_loaded_keys: u64,
) -> Result<BTreeMap<TradeDate, Arc<DateIndex>>> {
    let thread_count = match environment.threading {
        Threading::Inline => 1,
        Threading::Threads => thread::available_parallelism().map_or(1, usize::from),
    };
    let (mut dates, mut loaded_count) = (BTreeMap::new(), 0);
    for files in files.chunk_by(|left, right| left.0.date == right.0.date).rev() {
        let is_deferred = loaded_count >= min_loaded_keys;
        // A deferred date leaves half of the cores to new trades.
        let thread_count =
            thread_count.div_ceil(1 + usize::from(is_deferred)).min(MAX_LOAD_THREADS);
        let index = DateIndex::open(files, thread_count)?;
        if !is_deferred {
            index.load_runs()?;
            loaded_count += index.count_flushed_entries();
        }
        dates.insert(files[0].0.date, Arc::new(index));
    }
    Ok(dates)
}

/// Looks keys up from any thread. It sees every insertion that has returned.
#[derive(Clone)]
pub struct TradeIndexReader(Arc<Shared>);

impl TradeIndexReader {
    /// Fails if a write has failed, also in the background. It does not block.
    pub fn check_writes(&self) -> Result<()> {
        self.0.failure.check()
    }

    /// Keeps in memory the records of the runs whose trades await a match, and frees the others. Call it a few
    /// times a second, on a background thread. After an open, each call loads one run, newest first.
    ///
    /// `list_expected` returns the ascending numbers of those trades within a range, which may be empty.
    /// It may wait for the inserting thread.
    pub fn update_retained_records(
        &self,
        list_expected: impl Fn(RangeInclusive<TradeNumber>) -> Vec<TradeNumber>,
    ) -> Result<()> {
        let dates =
            Vec::from_iter(self.0.dates.read().range(..PERMANENT_DATE).map(|it| it.1.clone()));
        let mut may_load = true;
        for index in dates.iter().rev() {
            may_load &= !index.update_retained_entries(&list_expected, &self.0.spare, may_load)?;
        }
        Ok(())
    }

    /// Returns the number of dates whose runs an open has left to the worker, and which it has not loaded.
    pub fn count_unloaded_dates(&self) -> usize {
        self.0.dates.read().values().filter(|index| index.has_unloaded_runs()).count()
    }

    /// Returns the number of records that are both in a run and in memory.
    pub fn count_retained_records(&self) -> usize {
        self.0.dates.read().values().map(|index| index.count_retained_entries()).sum()
    }

    /// Returns the number of blocks that lookups have read from the files of the current dates.
    pub fn count_block_reads(&self) -> u64 {
        self.0.dates.read().values().map(|index| index.count_block_reads()).sum()
    }

    pub fn get(&self, date: TradeDate, key: TradeKey) -> Result<Option<TradeRecord>> {
        Ok(self.0.finish_lookup(&[(date, key)], PartialLookup::default())?[0])
    }

    /// Searches the runs, which is most of a lookup's cost and all of its disk reads, so that the
    /// inserting thread need only search the memtables.
    pub fn start_lookup(&self, keys: &[(TradeDate, TradeKey)]) -> Result<PartialLookup> {
        let (mut records, mut searched) = (vec![None; keys.len()], Vec::new());
        self.0.search_dates(keys, &mut records, |index, keys, records| {
            let describe =
                |index: &Arc<DateIndex>| (Arc::downgrade(index), index.count_flushed_entries());
            searched.push(index.as_ref().map(describe).unwrap_or_default());
            index.map_or(Ok(()), |index| index.search_runs(keys, records))
        })?;
        Ok(PartialLookup { records, searched })
    }
}

/// The contents of a [`TradeIndex`] at one time.
pub struct IndexCheckpoint {
    shared: Arc<Shared>,
    dates: Vec<DateCheckpoint>,
}

impl IndexCheckpoint {
    /// Writes what is not yet on disk, and returns the durable files for [`TradeIndex::open`].
    /// Insertions continue meanwhile.
    pub fn persist(self) -> Result<Vec<StoredFile>> {
        let mut files = Vec::new();
        for date in &self.dates {
            files.extend(
                self.shared.failure.run(|| date.persist(&self.shared.store, &self.shared.spare))?,
            );
        }
        Ok(files)
    }
}
