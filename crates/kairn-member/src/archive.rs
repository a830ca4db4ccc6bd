//! The files of the books: a checkpoint, and every verified statement.
//!
//! ```text
//! checkpoint                       the verified books
//! statements/2027-01-08/opening-40 balances and backlog before batch 40, which changed the date
//! statements/2027-01-08/backlog-40 the earlier opening that has that backlog instead
//! statements/2027-01-08/000…042    the certified statement of batch 42, with its movements
//! statements/2027-01-08/…043-…050  those of several batches that were stored together
//! statements/2027-01-08/neighbour-39, earlier/ what the date's statement needs of other dates
//! ```
//!
//! All of them can be rebuilt from the member's stream, and rewriting one changes nothing.

mod backfill;
mod other_dates;
mod statements;
mod writer;

use std::path::PathBuf;

use kairn_protocol::{BatchId, Digest, TradeDate};
use kairn_storage::StorageError;

pub(crate) use self::{backfill::Backfill, other_dates::LinkedFile, writer::ArchiveWriter};
use crate::{
    MemberError,
    books::{Checkpoint, CheckpointFormat2, DayOpening},
    disk::{Disk, ValueFile},
};

const STATEMENTS_DIRECTORY: &str = "statements";

pub(crate) fn get_checkpoint_file() -> ValueFile {
    ValueFile::new("checkpoint", b"KAIRNMCP").with_version(3)
}

fn get_day_directory(date: TradeDate) -> PathBuf {
    PathBuf::from(STATEMENTS_DIRECTORY).join(date.to_string())
}

/// Format 1 has one opening per date, without `first_batch` in its name.
fn get_opening_file(date: TradeDate, first_batch: Option<BatchId>) -> ValueFile {
    let name = first_batch.map_or_else(|| "opening".to_owned(), |it| format!("opening-{it}"));
    ValueFile::new(get_day_directory(date).join(name), b"KAIRNMDO")
}

fn get_backlog_source_file(date: TradeDate, first_batch: BatchId) -> ValueFile {
    ValueFile::new(get_day_directory(date).join(format!("backlog-{first_batch}")), b"KAIRNMBD")
}

/// The newest certificate that the member holds.
#[derive(Clone, Copy, Debug)]
pub struct HeldCertificate {
    pub batch_id: BatchId,
    pub digest: Digest,
}

/// Treats a corrupt file as absent, for data that the stream can rebuild.
pub(crate) fn ignore_corruption<T>(
    result: Result<Option<T>, MemberError>,
) -> Result<Option<T>, MemberError> {
    match result {
        Err(MemberError::Storage(error)) if error.is_corrupt() => {
            tracing::warn!(%error, "ignoring a corrupt file of the books");
            Ok(None)
        }
        result => result,
    }
}

/// Returns whether a file could not be read because it has the format version `expected`.
fn has_version(error: &MemberError, expected: u32) -> bool {
    matches!(error, MemberError::Storage(error)
        if matches!(**error, StorageError::UnsupportedVersion { version, .. } if version == expected))
}

impl Disk {
    /// Returns the checkpoint and the newest certificate, which may be ahead of it.
    pub fn open_archive(
        &self,
    ) -> Result<(Option<Checkpoint>, Option<HeldCertificate>), MemberError> {
        self.environment.file_system.create_directory(&self.resolve(STATEMENTS_DIRECTORY))?;
        let checkpoint = ignore_corruption(self.read_checkpoint())?;
        // After the correction of a clock, the newest batch is not that of the last date.
        let (first_date, mut newest) =
            (checkpoint.as_ref().map(|checkpoint| checkpoint.date), None);
        for date in self.list_dates()?.into_iter().filter(|date| Some(*date) >= first_date) {
            newest = newest.max(self.list_batches(date)?.pop().map(|batch_id| (batch_id, date)));
        }
        let Some((batch_id, date)) = newest else { return Ok((checkpoint, None)) };
        let record = ignore_corruption(self.read_statement(date, batch_id))?;
        let digest = record.map(|record| record.certified.certificate.result.compute_digest());
        Ok((checkpoint, digest.map(|digest| HeldCertificate { batch_id, digest })))
    }

    /// Also reads the checkpoint of release 0.6.0.
    pub fn read_checkpoint(&self) -> Result<Option<Checkpoint>, MemberError> {
        match self.read(&get_checkpoint_file()) {
            Err(error) if has_version(&error, 2) => {
                let old = self.read::<CheckpointFormat2>(&get_checkpoint_file().with_version(2))?;
                Ok(old.map(Checkpoint::from))
            }
            result => result,
        }
    }

    /// Returns the size of the file.
    pub fn write_checkpoint(&self, checkpoint: &Checkpoint) -> Result<u64, MemberError> {
        self.write(&get_checkpoint_file(), checkpoint)?;
        self.get_checkpoint_size()
    }

    fn get_checkpoint_size(&self) -> Result<u64, MemberError> {
        let path = self.resolve(get_checkpoint_file().path);
        Ok(self.environment.file_system.open_file(&path)?.get_length()?)
    }

    pub fn write_opening(&self, opening: &DayOpening) -> Result<(), MemberError> {
        let directory = self.resolve(get_day_directory(opening.date));
        self.environment.file_system.create_directory(&directory)?;
        let (date, file) =
            (opening.date, get_opening_file(opening.date, Some(opening.first_batch)));
        let Some(source) = opening.backlog_source else { return self.write(&file, opening) };
        self.write(&get_backlog_source_file(date, opening.first_batch), &source)?;
        self.write(
            &file,
            &DayOpening {
                balances: opening.balances.clone(),
                backlog: Default::default(),
                ..*opening
            },
        )
    }

    pub fn read_opening(
        &self,
        date: TradeDate,
        first_batch: BatchId,
    ) -> Result<Option<DayOpening>, MemberError> {
        let Some(opening) = self.read::<DayOpening>(&get_opening_file(date, Some(first_batch)))?
        else {
            let opening = self.read::<DayOpening>(&get_opening_file(date, None))?;
            return Ok(opening.filter(|opening| opening.first_batch == first_batch));
        };
        let Some((source_date, source_batch)) =
            self.read(&get_backlog_source_file(date, first_batch))?
        else {
            return Ok(Some(opening));
        };
        let mut source = get_opening_file(source_date, Some(source_batch));
        let mut earlier = self.read::<DayOpening>(&source)?;
        if earlier.is_none() {
            source.path = other_dates::get_link_path(date, &source.path);
            earlier = self.read(&source)?;
        }
        Ok(earlier.map(|earlier| DayOpening { backlog: earlier.backlog, ..opening }))
    }

    /// Returns the first batch of each series of `date`, unless format 1 stored it.
    pub fn list_openings(&self, date: TradeDate) -> Result<Vec<BatchId>, MemberError> {
        let directory = self.resolve(get_day_directory(date));
        let names = self.environment.file_system.list_directory(&directory)?;
        let ids = names.iter().filter_map(|name| name.strip_prefix("opening-")?.parse().ok());
        Ok(ids.map(BatchId).collect())
    }

    /// Returns the dates that have statements, in ascending order.
    pub fn list_dates(&self) -> Result<Vec<TradeDate>, MemberError> {
        let names =
            self.environment.file_system.list_directory(&self.resolve(STATEMENTS_DIRECTORY))?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }
}
