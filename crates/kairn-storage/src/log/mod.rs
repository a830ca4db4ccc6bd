//! A durable sequence of opaque records with consecutive indexes.
//!
//! Records go to segment files. Purged segments are recycled, because a sync of overwritten blocks
//! needs no file-system journal commit. For the same reason, zeros are written ahead of small appends.
//! After each sync a marker is appended. On open, an invalid
//! record that a later marker covers is corruption; any other is a torn tail and is removed.
//!
//! A marker is not itself synced. Damage to the last synced group, together with a power loss
//! right after that sync, therefore looks like a torn tail.

mod limits;
mod packed_ids;
mod packed_record;
mod packed_rows;
mod recovery;
mod segment;

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use kairn_platform::Environment;
pub use packed_record::EntryLocator;
use packed_record::Packing;
use parking_lot::Mutex;
pub use segment::compute_unpadded_length;
use segment::{Segment, SegmentFile, get_segment_path};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::limits::MAX_RECORD_BYTES;
use crate::{Format, Result, StorageError, error::FailureLatch, write_value};

const START_FORMAT: Format = Format { magic: *b"KAIRNLST", version: 1 };
const START_FILE_NAME: &str = "start";
const NEW_SEGMENT_FILE_NAME: &str = "segment.tmp";
/// Writing this many zeros adds about 0.7 ms to one sync.
const MAX_PREWRITTEN_BYTES: u64 = 256 << 10;
/// For larger appends, writing every byte twice would cost more than it saves.
const MIN_APPENDS_PER_STEP: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogOptions {
    /// The length at which the next append starts a new segment.
    pub segment_bytes: u64,
    /// The most purged segments that are kept for reuse.
    pub max_spare_segments: usize,
    /// The most spares beyond that which one purge removes. Removing 64 MiB can occupy the disk for
    /// 50 ms, and a burst may need the others again.
    pub max_removed_segments: usize,
}

impl LogOptions {
    /// For a process that holds many logs.
    pub const SMALL: Self =
        Self { segment_bytes: 1 << 20, max_spare_segments: 1, max_removed_segments: usize::MAX };
}

impl Default for LogOptions {
    fn default() -> Self {
        Self { segment_bytes: 64 << 20, max_spare_segments: 16, max_removed_segments: 1 }
    }
}

/// The first live segment and record. Segment files with a lower sequence are spares.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Start {
    sequence: u64,
    index: u64,
}

#[derive(Default)]
struct State {
    start: Start,
    segments: Vec<Segment>,
    spare_sequences: Vec<u64>,
    /// Incremented before stored bytes become invalid, so that a concurrent read repeats.
    removal_count: u64,
}

impl State {
    fn get_range(&self) -> Range<u64> {
        self.start.index..self.segments.last().map_or(self.start.index, Segment::get_next_index)
    }

    fn get_next_sequence(&self) -> u64 {
        self.start.sequence + self.segments.len() as u64
    }

    /// Returns the position of the last segment that starts at or before `index`.
    fn find_segment(&self, index: u64) -> usize {
        self.segments.partition_point(|segment| segment.file.first_index <= index) - 1
    }

    fn get_tail(&self) -> Option<(Arc<SegmentFile>, u64)> {
        self.segments.last().map(|segment| (Arc::clone(&segment.file), segment.end_offset))
    }

    fn extend_tail(&mut self, record_offsets: &[u64], byte_count: usize) {
        let segment = self.segments.last_mut().expect("the tail segment was just written");
        segment.record_offsets.extend(record_offsets);
        segment.end_offset += byte_count as u64;
    }
}

/// The mutexes are in locking order.
struct Shared {
    environment: Environment,
    directory: PathBuf,
    options: LogOptions,
    failure: FailureLatch,
    /// Set once format 2 is enabled.
    entry_locator: OnceLock<EntryLocator>,
    is_format_3: AtomicBool,
    /// Held while records are removed.
    removal: Mutex<()>,
    /// Held during a sync. All records below this index are durable.
    durable_index: Mutex<u64>,
    /// Held while the tail is written.
    write_buffer: Mutex<Vec<u8>>,
    /// Never held during I/O.
    state: Mutex<State>,
}

/// A handle on a log. Reads, appends and syncs may run on different threads at the same time.
///
/// After a failed write every later write fails, until the log is opened again.
#[derive(Clone)]
pub struct Log(Arc<Shared>);

impl Log {
    /// Opens or creates the log in `directory`, removes a torn tail, and makes the rest durable.
    /// A new log has the range `0..0`.
    pub fn open(environment: &Environment, directory: &Path, options: LogOptions) -> Result<Self> {
        Self::open_from(environment, directory, options, 0)
    }

    /// Like [`Self::open`], but damage below `first_needed_index` only purges the records through it.
    pub fn open_from(
        environment: &Environment,
        directory: &Path,
        options: LogOptions,
        first_needed_index: u64,
    ) -> Result<Self> {
        let state = recovery::recover_state(environment, directory, first_needed_index)?;
        let next_index = state.get_range().end;
        let shared = Shared {
            environment: environment.clone(),
            directory: directory.to_owned(),
            options,
            failure: FailureLatch::default(),
            entry_locator: OnceLock::new(),
            is_format_3: AtomicBool::new(false),
            removal: Mutex::default(),
            durable_index: Mutex::new(next_index),
            write_buffer: Mutex::default(),
            state: Mutex::new(state),
        };
        shared.cut_tail(next_index)?;
        Ok(Self(Arc::new(shared)))
    }

    /// From the next segment on, packs the trade rows of large records. It does not block.
    pub fn enable_packing(&self, entry_locator: EntryLocator) {
        self.0.entry_locator.get_or_init(|| entry_locator);
    }

    /// From the next append on, packing also covers the groups of rules 6. Release 0.6.0 would take such a
    /// record for a corrupt one, so the caller must first keep it from opening the log. It does not block.
    pub fn enable_format_3(&self) {
        self.0.is_format_3.store(true, Ordering::Relaxed);
    }

    /// Returns the indexes of the stored records. It does not block.
    pub fn get_range(&self) -> Range<u64> {
        self.0.state.lock().get_range()
    }

    /// Appends `records` from `first_index`, which must be the end of the range. They are readable
    /// on return, and durable after [`Self::sync`].
    pub fn append<R: AsRef<[u8]>>(&self, first_index: u64, records: &[R]) -> Result<()> {
        let mut buffer = self.0.write_buffer.lock();
        let next_index = self.get_range().end;
        if first_index != next_index {
            let reason = format!("first_index is {first_index}, expected {next_index}");
            return Err(StorageError::InvalidArgument(reason));
        }
        if records.iter().any(|record| record.as_ref().len() > MAX_RECORD_BYTES) {
            let reason = format!("a log record is longer than {MAX_RECORD_BYTES} bytes");
            return Err(StorageError::InvalidArgument(reason));
        }
        if records.is_empty() {
            return Ok(());
        }
        self.0.failure.run(|| {
            let (tail, end_offset) = self.0.prepare_tail(first_index)?;
            let mut offsets = Vec::with_capacity(records.len());
            let is_format_3 = self.0.is_format_3.load(Ordering::Relaxed);
            let packing =
                self.0.entry_locator.get().map(|it| Packing { locate_entry: *it, is_format_3 });
            buffer.clear();
            for (index, record) in (first_index..).zip(records) {
                offsets.push(end_offset + buffer.len() as u64);
                tail.encode_record(index, record.as_ref(), packing, &mut buffer);
            }
            let byte_count = buffer.len();
            self.0.pad_append(&tail, end_offset, &mut buffer)?;
            tail.file.write_all_at(&buffer, end_offset)?;
            self.0.state.lock().extend_tail(&offsets, byte_count);
            Ok(())
        })
    }

    /// Makes all earlier appends durable, and returns the index below which all records are.
    pub fn sync(&self) -> Result<u64> {
        let mut durable_index = self.0.durable_index.lock();
        self.0.failure.check()?;
        let state = self.0.state.lock();
        let (next_index, tail) = (state.get_range().end, state.get_tail());
        drop(state);
        if let Some((tail, _)) = tail.filter(|_| next_index > *durable_index) {
            self.0.failure.run(|| Ok(tail.file.sync_data()?))?;
            // This also detects an error that the kernel reported to a concurrent segment switch.
            let _write_buffer = self.0.write_buffer.lock();
            self.0.failure.run(|| self.0.append_marker(next_index))?;
            *durable_index = next_index;
        }
        Ok(*durable_index)
    }

    /// Returns consecutive records from `range.start`, up to the end of `range` or of the log. It
    /// returns at most `max_bytes` of payload, but at least one record.
    pub fn read(&self, range: Range<u64>, max_bytes: usize) -> Result<Vec<Bytes>> {
        loop {
            let removal_count = self.0.state.lock().removal_count;
            let result = self.0.read_records(range.clone(), max_bytes);
            if self.0.state.lock().removal_count == removal_count {
                return result;
            }
        }
    }

    /// Durably removes the records from `from_index` on. A crash leaves a prefix of the log.
    pub fn truncate_suffix(&self, from_index: u64) -> Result<()> {
        let _removal = self.0.removal.lock();
        let mut durable_index = self.0.durable_index.lock();
        let _write_buffer = self.0.write_buffer.lock();
        let range = self.get_range();
        let from_index = from_index.max(range.start);
        if from_index < range.end {
            self.0.failure.run(|| self.0.remove_suffix(from_index))?;
            *durable_index = from_index;
        }
        Ok(())
    }

    /// Durably removes the records below `before_index`, without delaying appends. Beyond the end
    /// of the log this is [`Self::reset`].
    pub fn purge_prefix(&self, before_index: u64) -> Result<()> {
        let _removal = self.0.removal.lock();
        let range = self.get_range();
        if before_index <= range.start {
            return Ok(());
        }
        if before_index > range.end {
            return self.0.remove_all(before_index);
        }
        self.sync()?;
        let state = self.0.state.lock();
        let sequence = state.segments[state.find_segment(before_index)].file.sequence;
        drop(state);
        self.0.failure.run(|| self.0.move_start(Start { sequence, index: before_index }))
    }

    /// Atomically and durably removes all records. The next append is at `next_index`.
    pub fn reset(&self, next_index: u64) -> Result<()> {
        let _removal = self.0.removal.lock();
        self.0.remove_all(next_index)
    }
}

impl Shared {
    /// Returns the segment and the offset for record `next_index`.
    fn prepare_tail(&self, next_index: u64) -> Result<(Arc<SegmentFile>, u64)> {
        let tail = self.state.lock().get_tail();
        if let Some((tail, end_offset)) = tail {
            if end_offset < self.options.segment_bytes {
                return Ok((tail, end_offset));
            }
            tail.file.sync_data()?;
        }
        let segment = Segment::new(self.create_segment(next_index)?);
        let tail = (Arc::clone(&segment.file), segment.end_offset);
        self.state.lock().segments.push(segment);
        Ok(tail)
    }

    /// Pads a small append that would extend the file with zeros, which the next appends overwrite.
    fn pad_append(&self, tail: &SegmentFile, offset: u64, buffer: &mut Vec<u8>) -> Result<()> {
        let step_bytes = (self.options.segment_bytes / 16).min(MAX_PREWRITTEN_BYTES);
        let byte_count = buffer.len() as u64;
        if byte_count * MIN_APPENDS_PER_STEP <= step_bytes
            && tail.file.get_length()? < offset + byte_count
        {
            buffer.resize(step_bytes as usize, 0);
        }
        Ok(())
    }

    /// The file gets its name only after its header is durable.
    fn create_segment(&self, first_index: u64) -> Result<SegmentFile> {
        let file_system = &self.environment.file_system;
        let mut state = self.state.lock();
        let (sequence, spare_sequence) = (state.get_next_sequence(), state.spare_sequences.pop());
        drop(state);
        let (file, old_path) = if let Some(spare_sequence) = spare_sequence {
            let path = get_segment_path(&self.directory, spare_sequence);
            (file_system.open_file(&path)?, path)
        } else {
            let path = self.directory.join(NEW_SEGMENT_FILE_NAME);
            (file_system.create_file(&path)?, path)
        };
        let salt = xxh3_64_with_seed(&sequence.to_le_bytes(), self.environment.generate_u64());
        let path = get_segment_path(&self.directory, sequence);
        let is_format_2 = self.entry_locator.get().is_some();
        let segment = SegmentFile { file, path, sequence, first_index, salt, is_format_2 };
        segment.file.write_all_at(&segment.encode_header(), 0)?;
        segment.file.sync_data()?;
        file_system.rename_file(&old_path, &segment.path)?;
        file_system.sync_directory(&self.directory)?;
        Ok(segment)
    }

    fn append_marker(&self, durable_index: u64) -> Result<()> {
        let (tail, end_offset) = self.state.lock().get_tail().expect("a segment was just synced");
        let marker = tail.encode_marker(durable_index);
        tail.file.write_all_at(&marker, end_offset)?;
        self.state.lock().extend_tail(&[], marker.len());
        Ok(())
    }

    /// Removes the bytes after the last record, which a later append could make valid again.
    fn cut_tail(&self, next_index: u64) -> Result<()> {
        let Some((tail, end_offset)) = self.state.lock().get_tail() else { return Ok(()) };
        tail.file.set_length(end_offset)?;
        tail.file.sync_data()?;
        self.append_marker(next_index)
    }

    fn remove_suffix(&self, from_index: u64) -> Result<()> {
        let mut state = self.state.lock();
        state.removal_count += 1;
        let position = state.find_segment(from_index);
        let removed_segments = state.segments.split_off(position + 1);
        let tail = &mut state.segments[position];
        tail.end_offset = tail.get_offset(from_index);
        tail.record_offsets.truncate((from_index - tail.file.first_index) as usize);
        drop(state);
        for segment in removed_segments.iter().rev() {
            self.environment.file_system.remove_file(&segment.file.path)?;
            self.environment.file_system.sync_directory(&self.directory)?;
        }
        self.cut_tail(from_index)
    }

    fn remove_all(&self, next_index: u64) -> Result<()> {
        let mut durable_index = self.durable_index.lock();
        let _write_buffer = self.write_buffer.lock();
        let sequence = self.state.lock().get_next_sequence();
        self.failure.run(|| self.move_start(Start { sequence, index: next_index }))?;
        *durable_index = next_index;
        Ok(())
    }

    fn move_start(&self, start: Start) -> Result<()> {
        let path = self.directory.join(START_FILE_NAME);
        write_value(&self.environment, &path, START_FORMAT, &start)?;
        let mut state = self.state.lock();
        state.removal_count += 1;
        let sequences = std::mem::replace(&mut state.start, start).sequence..start.sequence;
        state.segments.retain(|segment| segment.file.sequence >= start.sequence);
        state.spare_sequences.extend(sequences);
        let LogOptions { max_spare_segments, max_removed_segments, .. } = self.options;
        let surplus_count = state.spare_sequences.len().saturating_sub(max_spare_segments);
        let spare_count = state.spare_sequences.len() - surplus_count.min(max_removed_segments);
        let surplus_sequences = state.spare_sequences.split_off(spare_count);
        drop(state);
        for sequence in surplus_sequences {
            let path = get_segment_path(&self.directory, sequence);
            self.environment.file_system.remove_file(&path)?;
        }
        Ok(())
    }

    fn read_records(&self, range: Range<u64>, max_bytes: usize) -> Result<Vec<Bytes>> {
        let mut records: Vec<Bytes> = Vec::new();
        let mut byte_count = 0;
        loop {
            let index = range.start + records.len() as u64;
            let Some((segment, offsets)) =
                self.locate_records(index..range.end, max_bytes.saturating_sub(byte_count))?
            else {
                return Ok(records);
            };
            let mut bytes = vec![0; (offsets[offsets.len() - 1] - offsets[0]) as usize];
            segment.file.read_exact_at(&mut bytes, offsets[0])?;
            let bytes = Bytes::from(bytes);
            for (index, offset) in (index..).zip(&offsets[..offsets.len() - 1]) {
                let payload =
                    segment.decode_record(index, &bytes.slice((offset - offsets[0]) as usize..));
                let payload = payload.ok_or_else(|| {
                    StorageError::corrupt(&segment.path, format_args!("record {index} is invalid"))
                })?;
                byte_count += payload.len();
                if byte_count > max_bytes && !records.is_empty() {
                    return Ok(records);
                }
                records.push(payload);
            }
        }
    }

    /// Returns the segment that holds `range.start`, and the boundaries of its next records: at
    /// least one record, and about `max_bytes`.
    fn locate_records(
        &self,
        range: Range<u64>,
        max_bytes: usize,
    ) -> Result<Option<(Arc<SegmentFile>, Vec<u64>)>> {
        let state = self.state.lock();
        if range.start >= range.end.min(state.get_range().end) {
            return Ok(None);
        }
        if range.start < state.start.index {
            return Err(StorageError::Missing(format!("log record {}", range.start)));
        }
        let segment = &state.segments[state.find_segment(range.start)];
        let mut offsets = vec![segment.get_offset(range.start)];
        for index in range.start..range.end.min(segment.get_next_index()) {
            let end_offset = segment.get_offset(index + 1);
            offsets.push(end_offset);
            if end_offset - offsets[0] > max_bytes as u64 {
                break;
            }
        }
        Ok(Some((Arc::clone(&segment.file), offsets)))
    }
}
