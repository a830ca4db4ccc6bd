//! The event streams, cut into one immutable chunk file per batch.
//!
//! The writer appends to the active *span* in memory. A span is frozen when it is large or its
//! batch is sealed. A background worker compresses frozen spans into the batch's chunk, and
//! publishes the chunk after its last span. Written spans stay in memory for a while, so that
//! subscribers near the tail never read the disk. Those read on the runtime's threads, so the tail
//! is locked only briefly: the events of a large entry get a span of their own, outside the lock.
//!
//! Only sealed chunks are durable. After a restart the log's replay appends the rest again.

mod archive;
mod archive_owner;
mod call_pool;
mod candidates;
mod catalog;
mod check;
mod chunk;
mod files;
mod group;
mod handle;
mod import;
mod options;
mod page;
mod records;
mod span;
mod table;

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    path::Path,
    sync::Arc,
    time::Duration,
};

pub use candidates::{Candidate, Verdict};
pub use catalog::Tier;
use catalog::{Catalog, Location};
pub use chunk::Chunk;
use chunk::ChunkWriter;
use group::RecordedGroup;
pub use handle::HistoryHandle;
pub use import::{ChunkImport, VerifiedImport};
use kairn_platform::Environment;
use kairn_protocol::{BatchId, EventBuffer, LogIndex, StreamId};
pub use page::HistoryPage;
use parking_lot::{Mutex, RwLock};
use span::{Span, SpanCapacity};
use tokio::time::Instant;

pub use self::options::HistoryOptions;
use crate::{
    Result, StorageError, background::BackgroundWorker, error::FailureLatch, files::ImmutableFile,
};

/// Bounds the memory of nearly empty spans, which `cache_bytes` does not.
const MAX_CACHED_SPANS: usize = 64;
/// The bound while a reader has not reached the oldest span.
const MAX_UNREAD_SPANS: usize = 1024;
/// A stream that has not been read for this long keeps no span in memory.
const READER_TIMEOUT: Duration = Duration::from_secs(5);
/// Older spans leave the page cache. It then reuses their pages, instead of taking fresh ones, which
/// are slow on a virtual machine, or those of the trade-id index, which `Admission` reads.
const MAX_PAGE_CACHED_SPANS: usize = 48;

/// At a high rate every entry of trades has an eighth of a span, and its own span would cost more than it saves.
fn is_large_entry(events: &EventBuffer, spill_bytes: usize) -> bool {
    let has_trades = || events.iter().any(|(_, event)| RecordedGroup::parse(event).is_some());
    events.count_bytes() > spill_bytes / 2
        || events.count_bytes() > spill_bytes / 8 && !has_trades()
}

/// The part of the history that is not only in sealed chunks.
#[derive(Default)]
struct Tail {
    active: Span,
    /// That of the last span which was frozen because it was full.
    capacity: SpanCapacity,
    /// Consecutive spans that end where `active` starts.
    frozen: VecDeque<Arc<Span>>,
    /// The number of spans at the front of `frozen` that are on disk.
    written_count: usize,
    sealed_batch: BatchId,
    /// The written spans after the last published chunk.
    unsealed_chunk: Option<Arc<Chunk>>,
}

impl Tail {
    fn freeze_active_span(&mut self) {
        let next = Span::new(self.active.through_index, &self.capacity);
        let mut span = std::mem::replace(&mut self.active, next);
        span.trim_capacity();
        self.frozen.push_back(Arc::new(span));
    }

    /// Appends `span`, which starts where the active span ends.
    fn push_frozen_span(&mut self, span: Span) {
        assert_eq!(span.after_index, self.active.through_index, "spans are consecutive");
        if self.active.through_index > self.active.after_index {
            self.freeze_active_span();
        }
        (self.active.after_index, self.active.through_index) =
            (span.through_index, span.through_index);
        self.frozen.push_back(Arc::new(span));
    }

    /// Leaves out the largest span. A batch's statements can exceed the cache by themselves, and
    /// would have to be written before they are sent.
    fn count_frozen_bytes(&self, first_position: usize) -> usize {
        let byte_counts = self.frozen.range(first_position..).map(|span| span.count_bytes());
        byte_counts.clone().sum::<usize>() - byte_counts.max().unwrap_or(0)
    }

    /// Returns the oldest unwritten spans that fill `spill_bytes` or end a chunk, or else none. The
    /// choice does not depend on timing, so replicas write equal files.
    fn select_unwritten_spans(&self, spill_bytes: usize) -> Vec<Arc<Span>> {
        let (unwritten, mut byte_count) = (self.frozen.range(self.written_count..), 0);
        let last_position = unwritten.clone().position(|span| {
            byte_count += span.count_bytes();
            byte_count >= spill_bytes || span.sealed_batch.is_some()
        });
        unwritten.take(last_position.map_or(0, |position| position + 1)).cloned().collect()
    }

    /// Returns the evicted spans, so that the caller frees them without holding the lock. `cursors` are
    /// those of the active readers.
    fn evict_spans(&mut self, options: &HistoryOptions, cursors: &[LogIndex]) -> Vec<Arc<Span>> {
        let mut evicted = Vec::new();
        while self.written_count > 0 {
            let indexes = self.frozen[0].after_index..self.frozen[0].through_index;
            let (max_count, max_bytes) = match cursors.iter().any(|it| indexes.contains(it)) {
                true => (MAX_UNREAD_SPANS, options.cache_bytes.max(options.unread_cache_bytes)),
                false => (MAX_CACHED_SPANS, options.cache_bytes),
            };
            if self.frozen.len() <= max_count && self.count_frozen_bytes(0) <= max_bytes {
                break;
            }
            evicted.extend(self.frozen.pop_front());
            self.written_count -= 1;
        }
        evicted
    }
}

#[derive(Default)]
struct Output {
    chunk: Option<ChunkWriter>,
    /// The chunk's file as it was after each of the last written spans.
    page_cached_files: VecDeque<ImmutableFile>,
    is_closed: bool,
}

impl Output {
    fn retain_in_page_cache(&mut self, file: ImmutableFile) {
        self.page_cached_files.push_back(file);
        if self.page_cached_files.len() > MAX_PAGE_CACHED_SPANS {
            self.page_cached_files.pop_front().inspect(ImmutableFile::evict_from_page_cache);
        }
    }
}

struct Shared {
    options: HistoryOptions,
    catalog: Catalog,
    failure: FailureLatch,
    /// Held while a span is written.
    output: Mutex<Output>,
    /// Never held during I/O.
    tail: RwLock<Tail>,
    /// Where the last read of each stream from memory ended, and when.
    cursors: Mutex<BTreeMap<StreamId, (LogIndex, Instant)>>,
}

impl Shared {
    fn list_active_cursors(&self) -> Vec<LogIndex> {
        let (mut cursors, now) = (self.cursors.lock(), Instant::now());
        cursors.retain(|_, (_, read_time)| now < *read_time + READER_TIMEOUT);
        cursors.values().map(|(cursor, _)| *cursor).collect()
    }

    /// Returns false if there is no span to write.
    fn write_next_spans(&self) -> Result<bool> {
        let mut output = self.output.lock();
        let tail = self.tail.read();
        let spans = tail.select_unwritten_spans(self.options.spill_bytes);
        drop(tail);
        if spans.is_empty() || output.is_closed {
            return Ok(false);
        }
        let span_count = spans.len();
        let unsealed_chunk = self.failure.run(|| self.write_spans(&mut output, spans))?;
        let cursors = self.list_active_cursors();
        let mut tail = self.tail.write();
        tail.written_count += span_count;
        let previous_chunk = std::mem::replace(&mut tail.unsealed_chunk, unsealed_chunk);
        let evicted = tail.evict_spans(&self.options, &cursors);
        drop((tail, previous_chunk, evicted));
        Ok(true)
    }

    /// Returns a reader of the chunk, unless `spans` have completed it.
    fn write_spans(
        &self,
        output: &mut Output,
        spans: Vec<Arc<Span>>,
    ) -> Result<Option<Arc<Chunk>>> {
        let Catalog { environment, directory, .. } = &self.catalog;
        let mut chunk = match output.chunk.take() {
            Some(chunk) => chunk,
            None => ChunkWriter::create(environment, directory, spans[0].after_index)?,
        };
        chunk.append_spans(&spans)?;
        let Some(batch_id) = spans[spans.len() - 1].sealed_batch else {
            let reader = output.chunk.insert(chunk).open_reader()?;
            output.retain_in_page_cache(reader.file.clone());
            return Ok(Some(Arc::new(reader)));
        };
        let (file, record) = chunk.publish(directory, batch_id)?;
        self.catalog.records.write(record)?;
        self.catalog.mark_present(Location::Local, batch_id);
        output.retain_in_page_cache(file);
        Ok(None)
    }

    fn write_through_batch(&self, batch_id: BatchId) -> Result<()> {
        while self.catalog.get_last_batch() < batch_id {
            if !self.write_next_spans()? && self.catalog.get_last_batch() < batch_id {
                let reason = format!("the history was closed or reset before batch {batch_id}");
                return Err(io::Error::other(reason).into());
            }
        }
        Ok(())
    }
}

/// The one writer of the history. After it is dropped no span is written.
pub struct History {
    shared: Arc<Shared>,
    worker: BackgroundWorker,
}

impl History {
    /// Opens or creates the history as it was after the `Settle` of `batch_id` at `log_index`, or
    /// after nothing if both are 0. Later chunks are retained, but not served. It needs a tokio runtime.
    pub fn open(
        environment: &Environment,
        directory: &Path,
        options: HistoryOptions,
        batch_id: BatchId,
        log_index: LogIndex,
    ) -> Result<Self> {
        let catalog = Catalog::open(environment, directory, &options, batch_id)?;
        let (failure, output, tail, cursors) = Default::default();
        let shared = Arc::new(Shared { options, catalog, failure, output, tail, cursors });
        let worker =
            BackgroundWorker::spawn(environment, "history", &shared, Shared::write_next_spans);
        let mut history = Self { shared, worker };
        history.reset(batch_id, log_index)?;
        history.shared.catalog.attach_archive()?;
        Ok(history)
    }

    /// Continues from an installed snapshot, as [`Self::open`] does. Handles stay valid.
    pub fn reset(&mut self, batch_id: BatchId, log_index: LogIndex) -> Result<()> {
        self.get_handle().sync()?;
        let mut output = self.shared.output.lock();
        output.chunk = None;
        self.shared.failure.run(|| self.shared.catalog.reset(batch_id))?;
        let active = Span::new(log_index, &SpanCapacity::default());
        *self.shared.tail.write() = Tail { active, sealed_batch: batch_id, ..Tail::default() };
        Ok(())
    }

    /// Appends all events of the entry `log_index`, which must exceed every earlier index unless
    /// `events` is empty. It blocks only if the disk has fallen behind.
    pub fn append(&mut self, log_index: LogIndex, events: &EventBuffer) -> Result<()> {
        self.shared.failure.check()?;
        let through_index = self.shared.tail.read().active.through_index;
        if log_index <= through_index {
            let reason = format!("log_index {log_index} is not above {through_index}");
            return events.is_empty().then_some(()).ok_or(StorageError::InvalidArgument(reason));
        }
        if is_large_entry(events, self.shared.options.spill_bytes) {
            let mut span = Span::new(through_index, &SpanCapacity::default());
            span.append(log_index, events);
            let mut tail = self.shared.tail.write();
            tail.push_frozen_span(span);
            // Funding calls are a large entry, and compression would then delay finality.
            let unwritten = tail.frozen.range(tail.written_count..).map(|span| span.count_bytes());
            let is_deferred = unwritten.sum::<usize>() < self.shared.options.spill_bytes * 2;
            drop(tail);
            return if is_deferred { Ok(()) } else { self.schedule_writes() };
        }
        let mut tail = self.shared.tail.write();
        tail.active.append(log_index, events);
        if tail.active.count_bytes() < self.shared.options.spill_bytes {
            return Ok(());
        }
        tail.capacity = tail.active.measure_capacity();
        tail.freeze_active_span();
        drop(tail);
        self.schedule_writes()
    }

    /// Ends the chunk of `batch_id` at its `Settle` entry, after that entry's [`Self::append`].
    pub fn seal(&mut self, batch_id: BatchId, log_index: LogIndex) -> Result<()> {
        self.shared.failure.check()?;
        let mut tail = self.shared.tail.write();
        let (sealed_batch, through_index) = (tail.sealed_batch, tail.active.through_index);
        if batch_id != sealed_batch.next() || log_index < through_index {
            return Err(StorageError::InvalidArgument(format!(
                "cannot seal batch {batch_id} at log index {log_index} \
                 after batch {sealed_batch} and log index {through_index}"
            )));
        }
        tail.sealed_batch = batch_id;
        tail.active.sealed_batch = Some(batch_id);
        tail.active.through_index = log_index;
        tail.freeze_active_span();
        drop(tail);
        self.schedule_writes()
    }

    pub fn get_handle(&self) -> HistoryHandle {
        HistoryHandle(Arc::clone(&self.shared))
    }

    /// Wakes the worker, and does its work while the unwritten spans exceed the cache.
    fn schedule_writes(&self) -> Result<()> {
        self.worker.wake();
        let is_backlogged = || {
            let tail = self.shared.tail.read();
            tail.count_frozen_bytes(tail.written_count) > self.shared.options.cache_bytes
        };
        while is_backlogged() && self.shared.write_next_spans()? {}
        Ok(())
    }
}

impl Drop for History {
    fn drop(&mut self) {
        *self.shared.output.lock() = Output { is_closed: true, ..Output::default() };
    }
}
