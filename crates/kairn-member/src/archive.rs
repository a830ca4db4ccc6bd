//! The files of the books: a checkpoint, and every verified statement.
//!
//! ```text
//! checkpoint                       the verified books
//! statements/2027-01-08/opening    balances and backlog before the date's first batch
//! statements/2027-01-08/backlog-date   the earlier date whose opening has that backlog instead
//! statements/2027-01-08/000…042    the certified statement of batch 42, with its movements
//! statements/2027-01-08/…043-…050  those of several batches that were stored together
//! ```
//!
//! All of them can be rebuilt from the member's stream, and rewriting one changes nothing.

mod backfill;
mod statements;
mod writer;

use std::path::PathBuf;

use kairn_protocol::{BatchId, Digest, TradeDate};

pub(crate) use self::{backfill::Backfill, statements::StatementCache, writer::ArchiveWriter};
use crate::{
    MemberError,
    books::{Checkpoint, DayOpening},
    disk::{Disk, ValueFile},
};

const STATEMENTS_DIRECTORY: &str = "statements";

pub(crate) fn get_checkpoint_file() -> ValueFile {
    ValueFile::new("checkpoint", b"KAIRNMCP").with_version(2)
}

fn get_day_directory(date: TradeDate) -> PathBuf {
    PathBuf::from(STATEMENTS_DIRECTORY).join(date.to_string())
}

fn get_opening_file(date: TradeDate) -> ValueFile {
    ValueFile::new(get_day_directory(date).join("opening"), b"KAIRNMDO")
}

fn get_backlog_date_file(date: TradeDate) -> ValueFile {
    ValueFile::new(get_day_directory(date).join("backlog-date"), b"KAIRNMBD")
}

/// The newest certificate that the member holds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HeldCertificate {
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

impl Disk {
    /// Returns the checkpoint and the newest certificate, which may be ahead of it.
    pub fn open_archive(
        &self,
    ) -> Result<(Option<Checkpoint>, Option<HeldCertificate>), MemberError> {
        self.environment.file_system.create_directory(&self.resolve(STATEMENTS_DIRECTORY))?;
        let mut held = None;
        for date in self.list_dates()?.into_iter().rev() {
            let Some(batch_id) = self.list_batches(date)?.pop() else { continue };
            held = ignore_corruption(self.read_statement(date, batch_id))?.map(|record| {
                HeldCertificate {
                    batch_id,
                    digest: record.certified.certificate.result.compute_digest(),
                }
            });
            break;
        }
        Ok((ignore_corruption(self.read(&get_checkpoint_file()))?, held))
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
        let (date, file) = (opening.date, get_opening_file(opening.date));
        let Some(backlog_date) = opening.backlog_date else { return self.write(&file, opening) };
        self.write(&get_backlog_date_file(date), &backlog_date)?;
        self.write(
            &file,
            &DayOpening {
                balances: opening.balances.clone(),
                backlog: Default::default(),
                ..*opening
            },
        )
    }

    pub fn read_opening(&self, date: TradeDate) -> Result<Option<DayOpening>, MemberError> {
        let Some(opening) = self.read::<DayOpening>(&get_opening_file(date))? else {
            return Ok(None);
        };
        let Some(backlog_date) = self.read(&get_backlog_date_file(date))? else {
            return Ok(Some(opening));
        };
        let earlier = self.read::<DayOpening>(&get_opening_file(backlog_date))?;
        Ok(earlier.map(|earlier| DayOpening { backlog: earlier.backlog, ..opening }))
    }

    /// Returns the dates that have statements, in ascending order.
    pub fn list_dates(&self) -> Result<Vec<TradeDate>, MemberError> {
        let names =
            self.environment.file_system.list_directory(&self.resolve(STATEMENTS_DIRECTORY))?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }
}
