//! The sealed chunks on disk: which are present, and where they are.
//!
//! Memory holds only the ranges of present batch ids and a few open chunks. A cursor's chunk is
//! found by a binary search over the files' headers.

use std::{collections::VecDeque, ops::Range, path::PathBuf, sync::Arc};

use kairn_platform::Environment;
use kairn_protocol::{BatchId, HistoryInventory, LogIndex};
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::chunk::{Chunk, ChunkHeader, get_chunk_path};
use crate::{
    Result, StorageError,
    files::{ImmutableFile, TemporaryFile, prepare_directory},
};

const MAX_OPEN_CHUNKS: usize = 8;

#[derive(Default)]
pub(super) struct Contents {
    /// The newest batch whose chunk is, or should be, on disk.
    last_batch: BatchId,
    /// This set and the next two are disjoint.
    pub present_batches: RangeSet<u64>,
    /// Chunks that were present, and that a listing then lacked.
    pub unlisted_batches: RangeSet<u64>,
    /// Chunks that were present until a read of them failed.
    pub unreadable_batches: RangeSet<u64>,
    /// Chunks that [`super::retained`] keeps. None of them is present.
    pub retained_batches: RangeSet<u64>,
    /// The most recently opened chunk is first.
    open_chunks: VecDeque<Arc<Chunk>>,
}

impl Contents {
    pub(super) fn get_batch_range(&self) -> Range<u64> {
        1..self.last_batch.0 + 1
    }

    pub(super) fn collect_missing_batches(&self) -> RangeSet<u64> {
        self.present_batches.gaps(&self.get_batch_range()).collect()
    }

    /// Removes `batches` from the three disjoint sets, and closes their files.
    pub(super) fn remove_batches(&mut self, batches: Range<u64>) {
        self.open_chunks.retain(|chunk| !batches.contains(&chunk.header.batch_id.0));
        self.present_batches.remove(batches.clone());
        self.unlisted_batches.remove(batches.clone());
        self.unreadable_batches.remove(batches);
    }
}

pub(super) fn to_range(batch_id: BatchId) -> Range<u64> {
    batch_id.0..batch_id.0 + 1
}

pub(super) struct Catalog {
    pub environment: Environment,
    pub directory: PathBuf,
    pub archive_directory: Option<PathBuf>,
    /// Held while a sealed chunk's file is replaced, moved or removed.
    pub maintenance: Mutex<()>,
    /// Never held during I/O.
    pub contents: Mutex<Contents>,
}

impl Catalog {
    pub(super) fn open(
        environment: &Environment,
        directory: PathBuf,
        archive_directory: Option<PathBuf>,
    ) -> Result<Self> {
        prepare_directory(environment, &directory)?;
        if let Some(archive_directory) = &archive_directory {
            prepare_directory(environment, archive_directory)?;
            // Archiving a directory into itself, under any alias, would remove the only copy.
            let mut probe = TemporaryFile::create(environment, &directory)?;
            let name = probe.flush()?.path.file_name().expect("a temporary file has a name");
            if environment.file_system.read_file(&archive_directory.join(name))?.is_some() {
                let reason = "archive_directory is the history directory itself".to_owned();
                return Err(StorageError::InvalidArgument(reason));
            }
        }
        let (maintenance, contents) = Default::default();
        let environment = environment.clone();
        Ok(Self { environment, directory, archive_directory, maintenance, contents })
    }

    /// Retains the chunks after `last_batch`, or withdraws them from the archive, and lists the
    /// others again.
    pub(super) fn reset(&self, last_batch: BatchId) -> Result<()> {
        let _maintenance = self.maintenance.lock();
        self.withdraw_archived_chunks(last_batch)?;
        let mut contents = Contents { last_batch, ..Contents::default() };
        for directory in std::iter::once(&self.directory).chain(&self.archive_directory) {
            for batch_id in Chunk::list(&self.environment, directory)? {
                if batch_id <= last_batch {
                    contents.present_batches.insert(to_range(batch_id));
                } else if *directory == self.directory {
                    self.retain_chunk(batch_id)?;
                }
            }
        }
        self.environment.file_system.sync_directory(&self.directory)?;
        self.list_retained_chunks(&mut contents)?;
        *self.contents.lock() = contents;
        Ok(())
    }

    pub(super) fn get_last_batch(&self) -> BatchId {
        self.contents.lock().last_batch
    }

    pub(super) fn is_present(&self, batch_id: BatchId) -> bool {
        self.contents.lock().present_batches.contains(&batch_id.0)
    }

    pub(super) fn mark_present(&self, batch_id: BatchId) {
        let mut contents = self.contents.lock();
        let last_batch = contents.last_batch;
        assert!(batch_id <= last_batch.next(), "chunk {batch_id} follows chunk {last_batch}");
        contents.last_batch = last_batch.max(batch_id);
        contents.remove_batches(to_range(batch_id));
        contents.present_batches.insert(to_range(batch_id));
        if contents.retained_batches.contains(&batch_id.0) {
            contents.retained_batches.remove(to_range(batch_id));
            drop(contents);
            self.remove_retained_file(batch_id);
        }
    }

    /// Marks the chunk as missing if `result`, of a read, shows that its file is damaged, absent or
    /// unreadable. [`Self::check_files`] reverses that if the failure was transient.
    pub(super) fn record_damage<T>(&self, batch_id: BatchId, result: Result<T>) -> Result<T> {
        result.map_err(|error| {
            if matches!(error, StorageError::UnsupportedVersion { .. }) {
                return error;
            }
            let mut contents = self.contents.lock();
            if contents.present_batches.contains(&batch_id.0) {
                contents.remove_batches(to_range(batch_id));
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

    /// A chunk reaches the archive before it leaves `directory`, so this order misses none.
    pub(super) fn open_file(&self, batch_id: BatchId) -> Result<ImmutableFile> {
        let open_in =
            |directory| ImmutableFile::open(&self.environment, get_chunk_path(directory, batch_id));
        match (open_in(&self.directory), &self.archive_directory) {
            (Err(error), Some(archive)) if error.is_missing() => open_in(archive),
            (result, _) => result,
        }
    }

    /// Opens the file without using or changing the list of open chunks.
    pub(super) fn load_chunk(&self, batch_id: BatchId) -> Result<Chunk> {
        if !self.is_present(batch_id) {
            return Err(build_missing_error(batch_id));
        }
        let chunk = self.open_file(batch_id).and_then(|file| Chunk::load(file, batch_id));
        self.record_damage(batch_id, chunk)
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

    /// Returns the chunk in which a read after `after_index` starts.
    pub(super) fn find_chunk(&self, after_index: LogIndex) -> Result<Arc<Chunk>> {
        if let Some(chunk) = self.find_open_chunk(|header| header.contains_cursor(after_index)) {
            return Ok(chunk);
        }
        let mut batches = self.contents.lock().get_batch_range();
        while !batches.is_empty() {
            let middle = batches.start.midpoint(batches.end);
            match self.read_first_header(middle..batches.end)? {
                Some(header) if header.contains_cursor(after_index) => {
                    return self.open_chunk(header.batch_id);
                }
                Some(header) if header.after_index <= after_index => {
                    batches.start = header.batch_id.0 + 1;
                }
                _ => batches.end = middle,
            }
        }
        Err(StorageError::Missing(format!("the history after log index {after_index}")))
    }

    /// Returns the header of the first present chunk in `batches`.
    pub(super) fn read_first_header(&self, batches: Range<u64>) -> Result<Option<ChunkHeader>> {
        loop {
            let present =
                self.contents.lock().present_batches.overlapping(&batches).next().cloned();
            let Some(present) = present else { return Ok(None) };
            let batch_id = BatchId(present.start.max(batches.start));
            let header =
                self.open_file(batch_id).and_then(|file| ChunkHeader::read(&file, batch_id));
            match self.record_damage(batch_id, header) {
                Err(error) if error.is_missing() => {}
                result => return result.map(Some),
            }
        }
    }
}

pub(super) fn build_missing_error(batch_id: BatchId) -> StorageError {
    StorageError::Missing(format!("the history of batch {batch_id}"))
}
