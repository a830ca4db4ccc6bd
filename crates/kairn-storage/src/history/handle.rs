//! Concurrent reading and maintenance of the history.

use std::sync::Arc;

use kairn_protocol::{BatchId, HistoryInventory, LogIndex, StreamId};

use rangemap::RangeSet;
use tokio::time::Instant;

use super::{Candidate, Chunk, ChunkImport, HistoryPage, Shared, Tier, Verdict, VerifiedImport};
use crate::Result;

/// Everything that other threads do with a [`super::History`].
#[derive(Clone)]
pub struct HistoryHandle(pub(super) Arc<Shared>);

impl HistoryHandle {
    /// Fails if a write has failed, also in the background. It does not block.
    pub fn check_writes(&self) -> Result<()> {
        self.0.failure.check()
    }

    /// Returns the last appended log index. It does not block.
    pub fn get_through_index(&self) -> LogIndex {
        self.0.tail.read().active.through_index
    }

    /// Returns the last sealed batch. It does not block.
    pub fn get_sealed_batch(&self) -> BatchId {
        self.0.tail.read().sealed_batch
    }

    /// Like [`Self::read`], but it does not block: it returns `None` if it needs the disk.
    pub fn read_recent(
        &self,
        stream: StreamId,
        after_index: LogIndex,
        max_bytes: usize,
    ) -> Option<HistoryPage> {
        let page = self.read_spans(stream, after_index, max_bytes)?;
        self.0.cursors.lock().insert(stream, (page.through_index, Instant::now()));
        Some(page)
    }

    fn read_spans(
        &self,
        stream: StreamId,
        after_index: LogIndex,
        max_bytes: usize,
    ) -> Option<HistoryPage> {
        let mut page = HistoryPage::begin_after(after_index);
        loop {
            let tail = self.0.tail.read();
            let position = tail.frozen.partition_point(|it| it.through_index <= page.through_index);
            let frozen = tail.frozen.get(position).cloned();
            if frozen.as_deref().unwrap_or(&tail.active).after_index > page.through_index {
                return (page.through_index > after_index).then_some(page);
            }
            let Some(span) = frozen else {
                tail.active.extend_page(stream, &mut page, max_bytes);
                return Some(page);
            };
            // Building the frames of a frozen span must not delay an append.
            drop(tail);
            if !span.extend_page(stream, &mut page, max_bytes) {
                return Some(page);
            }
        }
    }

    /// Returns the frames of `stream` after `after_index`: at most `max_bytes`, but at least one
    /// whole log index. A page may end early, even empty, at the end of a chunk.
    ///
    /// It fails with [`crate::StorageError::Missing`] if the chunk is absent or corrupt.
    pub fn read(
        &self,
        stream: StreamId,
        after_index: LogIndex,
        max_bytes: usize,
    ) -> Result<HistoryPage> {
        // Events move from memory to the unsealed chunk to the catalog, and reach each before they
        // leave the previous one.
        if let Some(page) = self.read_recent(stream, after_index, max_bytes) {
            return Ok(page);
        }
        let unsealed_chunk = self.0.tail.read().unsealed_chunk.clone();
        if let Some(chunk) =
            unsealed_chunk.filter(|chunk| chunk.header.contains_cursor(after_index))
        {
            return chunk.read(stream, after_index, max_bytes);
        }
        let chunk = self.0.catalog.find_chunk(after_index)?;
        self.read_chunk(&chunk, stream, after_index, max_bytes)
    }

    /// Fails with [`crate::StorageError::Missing`] if the chunk is not sealed, absent or corrupt.
    pub fn open_chunk(&self, batch_id: BatchId) -> Result<Arc<Chunk>> {
        if batch_id <= self.get_sealed_batch() {
            self.0.write_through_batch(batch_id)?;
        }
        self.0.catalog.open_chunk(batch_id)
    }

    /// Like [`Chunk::read`], but a chunk that is found corrupt becomes missing, and so is repaired.
    pub fn read_chunk(
        &self,
        chunk: &Chunk,
        stream: StreamId,
        after_index: LogIndex,
        max_bytes: usize,
    ) -> Result<HistoryPage> {
        let page = chunk.read(stream, after_index, max_bytes);
        self.0.catalog.record_damage(chunk.header.batch_id, page)
    }

    /// Makes every chunk that is sealed so far durable.
    pub fn sync(&self) -> Result<()> {
        self.0.write_through_batch(self.get_sealed_batch())?;
        self.0.failure.run(|| self.0.catalog.records.sync())
    }

    /// Returns which chunks are durable, verified, and not known to be damaged. It does not block.
    pub fn get_inventory(&self) -> HistoryInventory {
        self.0.catalog.get_inventory()
    }

    /// Lists the directory of `tier`. A chunk whose file is absent becomes missing, and present again
    /// once the file is back.
    pub fn check_files(&self, tier: Tier) -> Result<()> {
        self.0.catalog.check_files(tier)
    }

    /// Tests that the archive is this node's, and is writable. If it does not answer within
    /// [`super::HistoryOptions::archive_timeout`], its chunks become missing.
    pub fn check_archive(&self) -> Result<()> {
        self.0.catalog.check_archive()
    }

    /// Returns whether [`Self::check_archive`] has seen a change since the archive's last listing.
    pub fn is_archive_listing_due(&self) -> bool {
        self.0.catalog.contents.lock().is_archive_listing_due
    }

    /// Returns whether the thread that lists and moves has begun no call since [`Self::check_archive`]
    /// last timed out.
    pub fn is_archive_worker_blocked(&self) -> bool {
        self.0.catalog.contents.lock().is_archive_worker_blocked
    }

    /// Returns whether the chunk is on disk, and not known to be corrupt. It does not block.
    pub fn has_chunk(&self, batch_id: BatchId) -> bool {
        self.0.catalog.is_present(batch_id)
    }

    /// Checks every byte of a chunk on disk. A corrupt chunk becomes missing, and is reported so.
    pub fn verify_chunk(&self, batch_id: BatchId) -> Result<()> {
        let chunk = self.0.catalog.load_chunk(batch_id)?;
        self.0.catalog.record_damage(batch_id, chunk.verify())
    }

    /// Like [`Self::verify_chunk`], but in steps that bypass the page cache. Each item is the number
    /// of bytes that one step read.
    pub fn scrub_chunk(&self, batch_id: BatchId) -> Result<impl Iterator<Item = Result<u64>>> {
        let steps = self.0.catalog.load_chunk(batch_id)?.into_scrub();
        Ok(steps.map(move |step| self.0.catalog.record_damage(batch_id, step)))
    }

    /// Returns up to `max_bytes` of a chunk's file, for a [`ChunkImport`].
    pub fn read_chunk_bytes(
        &self,
        batch_id: BatchId,
        offset: u64,
        max_bytes: usize,
    ) -> Result<Vec<u8>> {
        let bytes = self.open_chunk(batch_id)?.read_bytes(offset, max_bytes);
        self.0.catalog.record_damage(batch_id, bytes)
    }

    /// Starts to copy a missing chunk from a peer.
    pub fn begin_import(&self, batch_id: BatchId) -> Result<ChunkImport> {
        ChunkImport::create(&self.0.catalog.environment, &self.0.catalog.directory, batch_id)
    }

    /// Passes the files in `tier` that may be a missing batch's chunk to `get_verdict`, newest first.
    /// A valid one becomes present. An invalid one is renamed or ignored, and never removed.
    pub fn verify_candidates(
        &self,
        tier: Tier,
        get_verdict: impl Fn(Candidate) -> Verdict,
    ) -> Result<()> {
        self.0.catalog.verify_candidates(tier, get_verdict)
    }

    /// Returns the missing batches that await a verdict in [`Self::verify_candidates`], and so need
    /// no copy yet. It does not block.
    pub fn collect_unverified_batches(&self) -> RangeSet<u64> {
        let contents = self.0.catalog.contents.lock();
        let mut batches = contents.collect_candidate_batches();
        contents.undecided_batches.iter().for_each(|it| batches.remove(it.clone()));
        batches
    }

    /// Publishes the chunks durably, with one directory sync. If the log indexes of one do not
    /// continue those of its neighbours, none is published.
    pub fn finish_imports(&self, imports: Vec<VerifiedImport>) -> Result<()> {
        self.0.catalog.import_chunks(imports)
    }

    /// Moves the chunks up to `through_batch` to the archive, and returns their number. Without an
    /// archive it does nothing. `through_batch` should not exceed the newest snapshot's batch,
    /// because a restart writes later chunks again.
    pub fn archive_chunks(&self, through_batch: BatchId) -> Result<usize> {
        self.0.catalog.archive_chunks(through_batch)
    }

    /// Moves the archived chunks that follow the last batch, or differ from a local chunk, to the
    /// archive's subdirectory `unverified`. They remain candidates.
    pub fn withdraw_superseded_chunks(&self) -> Result<()> {
        self.0.catalog.withdraw_superseded_chunks()
    }
}
