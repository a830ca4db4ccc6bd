//! The sealed chunks on disk: which are present, and where they are.
//!
//! A chunk is *present* if it has a [record](super::records), and a file in the history directory or
//! the archive. Each file is compared with the record when it is opened. Memory holds only ranges
//! of batch ids and a few open chunks.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use kairn_platform::Environment;
use kairn_protocol::{BatchId, HistoryInventory, LogIndex};
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::{
    archive_owner::Archive,
    call_pool::has_io_kind,
    chunk::{Chunk, ChunkHeader, get_chunk_path},
    files::{list_directory, preserve_file, to_range},
    options::HistoryOptions,
    records::{ChunkRecord, RecordFile},
};
use crate::{
    Result, StorageError,
    files::{ImmutableFile, prepare_directory},
};

const MAX_OPEN_CHUNKS: usize = 8;
const RETAINED_EXTENSION: &str = "retained";

/// One of the two volumes that hold history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    Local,
    /// Only one thread may pass this. It blocks until a hung archive answers or is mounted again.
    Archive,
}

/// Where a chunk's file is. Only `Local` and `Archive` are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Location {
    Local,
    /// The chunks after the snapshot from which the history was opened. The log's replay normally
    /// writes them again. If a later snapshot is installed instead, they may be the last copies.
    Retained,
    /// An index into [`HistoryOptions::quarantine_directories`].
    Quarantine(usize),
    Archive,
    Unverified,
}

impl Tier {
    pub(super) fn get_served_location(self) -> Location {
        if self == Self::Local { Location::Local } else { Location::Archive }
    }
}

impl Location {
    pub(super) fn get_tier(self) -> Tier {
        if matches!(self, Self::Archive | Self::Unverified) { Tier::Archive } else { Tier::Local }
    }
}

#[derive(Default)]
pub(super) struct Contents {
    /// The newest batch whose chunk is, or should be, on disk.
    pub last_batch: BatchId,
    /// The batches that have a file in each location.
    pub listings: BTreeMap<Location, RangeSet<u64>>,
    /// None of them exceeds `last_batch`.
    pub recorded_batches: RangeSet<u64>,
    /// Chunks of which a read has failed.
    pub unreadable_batches: RangeSet<u64>,
    /// Missing batches whose candidates got [`super::Verdict::Undecided`].
    pub undecided_batches: RangeSet<u64>,
    /// The archive's id at its last check and its last listing, if they found one.
    pub checked_archive_id: Option<u64>,
    pub listed_archive_id: Option<u64>,
    pub is_archive_listing_due: bool,
    pub is_archive_worker_blocked: bool,
    /// The most recently opened chunk is first.
    open_chunks: VecDeque<Arc<Chunk>>,
}

impl Contents {
    pub(super) fn get_batch_range(&self) -> Range<u64> {
        1..self.last_batch.0 + 1
    }

    pub(super) fn get_listing(&mut self, location: Location) -> &mut RangeSet<u64> {
        self.listings.entry(location).or_default()
    }

    fn has_file(&self, location: Location, batch_id: BatchId) -> bool {
        self.listings.get(&location).is_some_and(|batches| batches.contains(&batch_id.0))
    }

    fn is_present(&self, batch_id: BatchId) -> bool {
        self.recorded_batches.contains(&batch_id.0)
            && !self.unreadable_batches.contains(&batch_id.0)
            && [Location::Local, Location::Archive].iter().any(|it| self.has_file(*it, batch_id))
    }

    pub(super) fn collect_missing_batches(&self) -> RangeSet<u64> {
        let listings = [Location::Local, Location::Archive].map(|it| self.listings.get(&it));
        let listed: RangeSet<_> =
            listings.iter().flatten().flat_map(|it| it.iter().cloned()).collect();
        let mut present = &listed & &self.recorded_batches;
        self.unreadable_batches.iter().for_each(|batches| present.remove(batches.clone()));
        present.gaps(&self.get_batch_range()).collect()
    }

    fn close_chunks(&mut self, batches: &Range<u64>) {
        self.open_chunks.retain(|chunk| !batches.contains(&chunk.header.batch_id.0));
    }

    /// Makes the files of `batches` candidates again.
    pub(super) fn remove_records(&mut self, batches: Range<u64>) {
        self.close_chunks(&batches);
        self.recorded_batches.remove(batches);
    }

    pub(super) fn replace_listing(&mut self, location: Location, batches: RangeSet<u64>) {
        let present: RangeSet<_> =
            self.collect_missing_batches().gaps(&self.get_batch_range()).collect();
        self.listings.insert(location, batches);
        for batches in &present & &self.collect_missing_batches() {
            self.close_chunks(&batches);
            let (first_batch, last_batch) = (batches.start, batches.end - 1);
            tracing::warn!(
                first_batch,
                last_batch,
                "history chunks are absent, and must be copied from a peer"
            );
        }
    }
}

pub(super) struct Catalog {
    pub environment: Environment,
    pub directory: PathBuf,
    quarantine_directories: Vec<PathBuf>,
    pub archive: Option<Arc<Archive>>,
    pub records: RecordFile,
    /// Held while a sealed chunk's local file or its record is replaced or removed. Never held
    /// during a call to the archive.
    pub maintenance: Mutex<()>,
    /// Never held during I/O.
    pub contents: Mutex<Contents>,
}

impl Catalog {
    /// The catalog is empty until [`Self::reset`] and [`Self::attach_archive`].
    pub(super) fn open(
        environment: &Environment,
        directory: &Path,
        options: &HistoryOptions,
        last_batch: BatchId,
    ) -> Result<Self> {
        prepare_directory(environment, directory)?;
        Ok(Self {
            environment: environment.clone(),
            directory: directory.to_owned(),
            quarantine_directories: options.quarantine_directories.clone(),
            archive: Archive::new(environment, directory, options, last_batch),
            records: RecordFile::open(environment, directory)?,
            maintenance: Mutex::default(),
            contents: Mutex::default(),
        })
    }

    /// Retains the local chunks after `last_batch`, and lists the others again.
    pub(super) fn reset(&self, last_batch: BatchId) -> Result<()> {
        let (_maintenance, environment) = (self.maintenance.lock(), &self.environment);
        let recorded_batches = self.records.truncate_after(last_batch)?;
        let mut local = RangeSet::new();
        for batch_id in Chunk::list(environment, &self.directory)? {
            if batch_id <= last_batch {
                local.insert(to_range(batch_id));
            } else {
                let [from, to] =
                    [Location::Local, Location::Retained].map(|it| self.get_path(it, batch_id));
                environment.file_system.rename_file(&from, &to)?;
            }
        }
        environment.file_system.sync_directory(&self.directory)?;
        let mut retained = list_directory(environment, &self.directory, RETAINED_EXTENSION)?;
        for batch_id in (&(&retained & &local) & &recorded_batches).into_iter().flatten() {
            retained.remove(batch_id..batch_id + 1);
            self.remove_retained_file(BatchId(batch_id));
        }
        let mut listings = vec![(Location::Local, local), (Location::Retained, retained)];
        for (index, directory) in self.quarantine_directories.iter().enumerate() {
            let batches = list_directory(environment, directory, "chunk").unwrap_or_default();
            listings.push((Location::Quarantine(index), batches));
        }
        let mut contents = self.contents.lock();
        (contents.last_batch, contents.recorded_batches) = (last_batch, recorded_batches);
        contents.listings.extend(listings);
        contents.unreadable_batches.clear();
        contents.undecided_batches.clear();
        contents.open_chunks.clear();
        Ok(())
    }

    pub(super) fn get_path(&self, location: Location, batch_id: BatchId) -> PathBuf {
        let get_archive = || self.archive.as_ref().expect("only an archive has these locations");
        let get_path = |directory: &Path| get_chunk_path(directory, batch_id);
        match location {
            Location::Local => get_path(&self.directory),
            Location::Retained => get_path(&self.directory).with_extension(RETAINED_EXTENSION),
            Location::Quarantine(index) => get_path(&self.quarantine_directories[index]),
            Location::Archive => get_path(&get_archive().directory),
            Location::Unverified => get_path(&get_archive().get_unverified_directory()),
        }
    }

    /// Removes a retained file that the local chunk replaces, unless it records another history.
    fn remove_retained_file(&self, batch_id: BatchId) {
        let load_chunk = |location| Chunk::load(self.open_file_in(location, batch_id)?, batch_id);
        let path = self.get_path(Location::Retained, batch_id);
        // After a failure, the next start repeats this.
        let _ = match [Location::Retained, Location::Local].map(load_chunk) {
            [Ok(retained), Ok(local)] if !retained.is_same_batch(&local) => {
                tracing::warn!(%batch_id, "keeping the chunk of an abandoned batch as *.rejected");
                preserve_file(&self.environment, &path, "rejected")
            }
            [_, Err(_)] => Ok(()),
            _ => self.environment.file_system.remove_file(&path),
        };
    }

    pub(super) fn get_last_batch(&self) -> BatchId {
        self.contents.lock().last_batch
    }

    pub(super) fn is_present(&self, batch_id: BatchId) -> bool {
        self.contents.lock().is_present(batch_id)
    }

    /// The caller has written the chunk's record, and its file in `location`.
    pub(super) fn mark_present(&self, location: Location, batch_id: BatchId) {
        let (mut contents, batches) = (self.contents.lock(), to_range(batch_id));
        let last_batch = contents.last_batch;
        assert!(batch_id <= last_batch.next(), "chunk {batch_id} follows chunk {last_batch}");
        contents.last_batch = last_batch.max(batch_id);
        contents.close_chunks(&batches);
        contents.unreadable_batches.remove(batches.clone());
        contents.undecided_batches.remove(batches.clone());
        contents.recorded_batches.insert(batches.clone());
        contents.get_listing(location).insert(batches.clone());
        if contents.has_file(Location::Retained, batch_id) {
            contents.get_listing(Location::Retained).remove(batches);
            drop(contents);
            self.remove_retained_file(batch_id);
        }
    }

    /// Marks the chunk as missing if `result`, of a read, shows that its file is damaged, absent or
    /// unreadable. [`Self::check_files`] reverses that if the failure was transient.
    pub(super) fn record_damage<T>(&self, batch_id: BatchId, result: Result<T>) -> Result<T> {
        result.map_err(|error| {
            if matches!(error, StorageError::UnsupportedVersion { .. })
                || has_io_kind(&error, io::ErrorKind::ResourceBusy)
            {
                return error;
            }
            let mut contents = self.contents.lock();
            if contents.is_present(batch_id) {
                contents.close_chunks(&to_range(batch_id));
                contents.unreadable_batches.insert(to_range(batch_id));
                drop(contents);
                tracing::warn!(%error, %batch_id, "a history chunk must be copied from a peer");
            }
            build_missing_error(batch_id)
        })
    }

    pub(super) fn get_inventory(&self) -> HistoryInventory {
        let contents = self.contents.lock();
        let missing_batches = contents.collect_missing_batches().into_iter().collect();
        HistoryInventory { last_batch: contents.last_batch, missing_batches }
    }

    pub(super) fn open_file_in(
        &self,
        location: Location,
        batch_id: BatchId,
    ) -> Result<ImmutableFile> {
        let (environment, path) = (self.environment.clone(), self.get_path(location, batch_id));
        let open = move || ImmutableFile::open(&environment, path);
        let Some(archive) = self.archive.as_ref().filter(|_| location.get_tier() == Tier::Archive)
        else {
            return open();
        };
        let pool = Arc::clone(&archive.pool);
        archive.pool.run(move || Ok(open()?.map_file(|file| pool.wrap_file(file))))
    }

    /// A chunk reaches the archive before it leaves `directory`, so this order misses none.
    fn open_file(&self, batch_id: BatchId) -> Result<ImmutableFile> {
        let result = self.open_file_in(Location::Local, batch_id);
        if result.as_ref().is_err_and(StorageError::is_missing)
            && self.contents.lock().has_file(Location::Archive, batch_id)
        {
            return self.open_file_in(Location::Archive, batch_id);
        }
        result
    }

    /// A record that is found damaged is removed.
    pub(super) fn read_record(&self, batch_id: BatchId) -> Option<ChunkRecord> {
        if !self.contents.lock().recorded_batches.contains(&batch_id.0) {
            return None;
        }
        let record = self.records.read(batch_id);
        if record.is_none() {
            self.contents.lock().remove_records(to_range(batch_id));
        }
        record
    }

    /// Opens the file without using or changing the list of open chunks.
    pub(super) fn load_chunk(&self, batch_id: BatchId) -> Result<Chunk> {
        if !self.is_present(batch_id) {
            return Err(build_missing_error(batch_id));
        }
        let chunk = self.open_file(batch_id).and_then(|file| Chunk::load(file, batch_id));
        let chunk = self.record_damage(batch_id, chunk)?;
        if self.read_record(batch_id) != Some(chunk.to_record()) {
            self.contents.lock().remove_records(to_range(batch_id));
            let path = chunk.file.path.display();
            tracing::warn!(%batch_id, %path, "a history chunk has changed, and is verified again");
            return Err(build_missing_error(batch_id));
        }
        Ok(chunk)
    }

    fn find_open_chunk(&self, is_match: impl Fn(&ChunkHeader) -> bool) -> Option<Arc<Chunk>> {
        self.contents.lock().open_chunks.iter().find(|chunk| is_match(&chunk.header)).cloned()
    }

    pub(super) fn open_chunk(&self, batch_id: BatchId) -> Result<Arc<Chunk>> {
        if let Some(chunk) = self.find_open_chunk(|header| header.batch_id == batch_id) {
            return Ok(chunk);
        }
        let chunk = Arc::new(self.load_chunk(batch_id)?);
        let mut contents = self.contents.lock();
        contents.open_chunks.truncate(MAX_OPEN_CHUNKS - 1);
        contents.open_chunks.push_front(Arc::clone(&chunk));
        Ok(chunk)
    }

    /// Returns the chunk in which a read after `after_index` starts. It opens no other chunk.
    pub(super) fn find_chunk(&self, after_index: LogIndex) -> Result<Arc<Chunk>> {
        if let Some(chunk) = self.find_open_chunk(|header| header.contains_cursor(after_index)) {
            return Ok(chunk);
        }
        let mut batches = self.contents.lock().get_batch_range();
        while !batches.is_empty() {
            let middle = batches.start.midpoint(batches.end);
            match self.read_first_record(middle..batches.end) {
                Some(record) if record.through_index <= after_index => {
                    batches.start = record.batch_id.0 + 1;
                }
                Some(record) if record.after_index <= after_index => {
                    let chunk = self.open_chunk(record.batch_id)?;
                    if chunk.header.contains_cursor(after_index) {
                        return Ok(chunk);
                    }
                    break;
                }
                _ => batches.end = middle,
            }
        }
        Err(StorageError::Missing(format!("the history after log index {after_index}")))
    }

    fn read_first_record(&self, batches: Range<u64>) -> Option<ChunkRecord> {
        loop {
            let recorded =
                self.contents.lock().recorded_batches.overlapping(&batches).next()?.start;
            if let Some(record) = self.read_record(BatchId(recorded.max(batches.start))) {
                return Some(record);
            }
        }
    }

    /// Returns whether `chunk` continues its neighbours, which are in `others` or in the catalog.
    pub(super) fn is_continuous(&self, chunk: &Chunk, others: &[ChunkRecord]) -> bool {
        let ChunkHeader { batch_id, after_index, through_index, .. } = chunk.header;
        let find_record = |id| {
            let record = others.iter().copied().find(|other| other.batch_id == id);
            record.or_else(|| self.read_record(id))
        };
        find_record(BatchId(batch_id.0 - 1)).is_none_or(|it| it.through_index == after_index)
            && find_record(batch_id.next()).is_none_or(|it| it.after_index == through_index)
    }
}

pub(super) fn build_missing_error(batch_id: BatchId) -> StorageError {
    StorageError::Missing(format!("the history of batch {batch_id}"))
}
