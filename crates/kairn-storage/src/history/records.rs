//! Records, for each batch, which chunk file is known to be this node's history.
//!
//! A chunk gets its record when the node writes it, imports it, or has checked it against the
//! certificate chain. A lost or damaged record only causes that check to be repeated.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use kairn_platform::{Environment, File};
use kairn_protocol::{BatchId, LogIndex};
use rangemap::RangeSet;

use crate::{Format, Result};

const FORMAT: Format = Format { magic: *b"KAIRNREC", version: 1 };
const RECORD_BYTES: usize = Format::get_header_length(4);
const RECORDS_PER_PAGE: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ChunkRecord {
    pub batch_id: BatchId,
    pub after_index: LogIndex,
    pub through_index: LogIndex,
    /// A checksum of the chunk's block index, which has the checksum of every block.
    pub fingerprint: u64,
}

/// An array of records, indexed by batch id.
pub(super) struct RecordFile {
    file: Arc<dyn File>,
    path: PathBuf,
}

fn get_offset(batch: u64) -> u64 {
    (batch - 1) * RECORD_BYTES as u64
}

impl RecordFile {
    /// The file is beside `history_directory`, so that a copy of that directory brings no records.
    pub(super) fn open(environment: &Environment, history_directory: &Path) -> Result<Self> {
        let (file_system, path) =
            (&environment.file_system, history_directory.with_added_extension("records"));
        let file = match file_system.open_file(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                file_system.replace_file(&path, &[])?;
                file_system.open_file(&path)?
            }
            result => result?,
        };
        // A killed process may have created the file without syncing the directory.
        let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
        file_system.sync_directory(parent.unwrap_or(Path::new(".")))?;
        Ok(Self { file, path })
    }

    /// Durably removes the records after `last_batch`, and returns the batches that have one.
    pub(super) fn truncate_after(&self, last_batch: BatchId) -> Result<RangeSet<u64>> {
        let end_batch = last_batch.0.min(self.file.get_length()? / RECORD_BYTES as u64) + 1;
        self.file.set_length(get_offset(end_batch))?;
        self.sync()?;
        let mut batches = RangeSet::new();
        for page in split_into_pages(1..end_batch) {
            let mut bytes = vec![0; (page.end - page.start) as usize * RECORD_BYTES];
            self.file.read_exact_at(&mut bytes, get_offset(page.start))?;
            let records = page.zip(bytes.chunks(RECORD_BYTES));
            let records = records.filter_map(|(batch, bytes)| self.decode(BatchId(batch), bytes));
            batches.extend(records.map(|record| record.batch_id.0..record.batch_id.0 + 1));
        }
        Ok(batches)
    }

    fn decode(&self, batch_id: BatchId, bytes: &[u8]) -> Option<ChunkRecord> {
        let [batch, after_index, through_index, fingerprint] =
            FORMAT.decode_header(&self.path, bytes).ok()?;
        let record = ChunkRecord { batch_id, after_index, through_index, fingerprint };
        (batch == batch_id.0).then_some(record)
    }

    /// Returns `None` if the record is absent, damaged or unreadable.
    pub(super) fn read(&self, batch_id: BatchId) -> Option<ChunkRecord> {
        let mut bytes = [0; RECORD_BYTES];
        self.file.read_exact_at(&mut bytes, get_offset(batch_id.0)).ok()?;
        self.decode(batch_id, &bytes)
    }

    /// The record is durable after [`Self::sync`].
    pub(super) fn write(&self, record: ChunkRecord) -> Result<()> {
        let ChunkRecord { batch_id, after_index, through_index, fingerprint } = record;
        let bytes = FORMAT.encode_header([batch_id.0, after_index, through_index, fingerprint]);
        Ok(self.file.write_all_at(&bytes, get_offset(batch_id.0))?)
    }

    /// Durably removes the records of `batches`.
    pub(super) fn erase(&self, batches: &RangeSet<u64>) -> Result<()> {
        for page in batches.iter().cloned().flat_map(split_into_pages) {
            let zeros = vec![0; (page.end - page.start) as usize * RECORD_BYTES];
            self.file.write_all_at(&zeros, get_offset(page.start))?;
        }
        self.sync()
    }

    pub(super) fn sync(&self) -> Result<()> {
        Ok(self.file.sync_data()?)
    }
}

fn split_into_pages(batches: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let get_page = move |start: u64| start..batches.end.min(start + RECORDS_PER_PAGE as u64);
    batches.step_by(RECORDS_PER_PAGE).map(get_page)
}
