//! Stores, in a date's directory, what its statement needs of other dates. The operator may then
//! remove their directories.
//!
//! `neighbour-N` is a copy of the certified statement of the batch before or after a series. The files
//! under `earlier/` are hard links, because a backlog can span every batch of a day.

use std::{
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use kairn_protocol::{BatchId, CertifiedStatement, TradeDate};

use super::{
    STATEMENTS_DIRECTORY, get_day_directory, get_opening_file, ignore_corruption,
    statements::get_statement_file,
};
use crate::{
    MemberError,
    books::{DayOpening, StatementRecord},
    disk::{Disk, ValueFile},
};

const LINK_DIRECTORY: &str = "earlier";

fn get_neighbour_file(date: TradeDate, batch_id: BatchId) -> ValueFile {
    ValueFile::new(get_day_directory(date).join(format!("neighbour-{batch_id}")), b"KAIRNMNB")
}

/// Returns where the directory of `date` has its link to `path`, which is under another date.
pub(super) fn get_link_path(date: TradeDate, path: &Path) -> PathBuf {
    let suffix = path.strip_prefix(STATEMENTS_DIRECTORY).expect("the path is in the archive");
    get_day_directory(date).join(LINK_DIRECTORY).join(suffix)
}

/// A file of statements under `earlier/`.
pub(crate) struct LinkedFile {
    pub batches: RangeInclusive<u64>,
    date: TradeDate,
    directory: PathBuf,
}

impl Disk {
    /// Must follow the write of the statement of `opening.first_batch`. A failure is only logged:
    /// the originals still exist, and a statement that lacks one is refused.
    pub(super) fn store_other_dates(&self, opening: &DayOpening) {
        if let Err(error) = self.write_other_dates(opening) {
            tracing::warn!(%error, date = %opening.date, "the date's statement depends on other dates' files");
        }
    }

    fn write_other_dates(&self, opening: &DayOpening) -> Result<(), MemberError> {
        let DayOpening { date, first_batch, backlog, backlog_source, .. } = opening;
        let previous_batch = BatchId(first_batch.0 - 1);
        let mut neighbours = Vec::new();
        for other_date in self.list_dates()?.into_iter().rev().filter(|other| other != date) {
            let directory = get_day_directory(other_date);
            let files = self.list_statement_files(&directory)?;
            if files.iter().any(|batches| batches.contains(&previous_batch.0)) {
                neighbours =
                    vec![(other_date, previous_batch, *date), (*date, *first_batch, other_date)];
            }
            let has_pending_trades = |batches: &&RangeInclusive<u64>| {
                (*batches).clone().any(|batch_id| backlog.get_table(BatchId(batch_id)).is_some())
            };
            let needed = files.iter().filter(has_pending_trades);
            let source = backlog_source.filter(|(source_date, _)| *source_date == other_date);
            let needed = needed
                .map(|batches| get_statement_file(&directory, batches))
                .chain(source.map(|(_, batch_id)| get_opening_file(other_date, Some(batch_id))));
            self.link_files(*date, &directory, needed.collect())?;
        }
        for (source_date, batch_id, target_date) in neighbours {
            if let Some(record) = self.read_statement(source_date, batch_id)? {
                self.write(&get_neighbour_file(target_date, batch_id), &record.certified)?;
            }
        }
        Ok(())
    }

    /// Links `files`, which are in `directory`, into the directory of `date`.
    fn link_files(
        &self,
        date: TradeDate,
        directory: &Path,
        files: Vec<ValueFile>,
    ) -> Result<(), MemberError> {
        if files.is_empty() {
            return Ok(());
        }
        let file_system = &self.environment.file_system;
        let link_directory = self.resolve(get_link_path(date, directory));
        file_system.create_directory(&link_directory)?;
        for ValueFile { path, .. } in files {
            file_system
                .link_file(&self.resolve(&path), &self.resolve(get_link_path(date, &path)))?;
        }
        Ok(file_system.sync_directory(&link_directory)?)
    }

    /// Returns the statement of `batch_id`, if that batch precedes or follows a series of `date`.
    pub fn read_neighbour(
        &self,
        date: TradeDate,
        batch_id: BatchId,
    ) -> Result<Option<CertifiedStatement>, MemberError> {
        ignore_corruption(self.read(&get_neighbour_file(date, batch_id)))
    }

    pub fn list_linked_files(&self, date: TradeDate) -> Result<Vec<LinkedFile>, MemberError> {
        let parent = get_day_directory(date).join(LINK_DIRECTORY);
        let names = match self.environment.file_system.list_directory(&self.resolve(&parent)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let mut files = Vec::new();
        for date in names.iter().filter_map(|name| name.parse::<TradeDate>().ok()) {
            let directory = parent.join(date.to_string());
            let ranges = self.list_statement_files(&directory)?.into_iter();
            files.extend(ranges.map(|batches| LinkedFile {
                batches,
                date,
                directory: directory.clone(),
            }));
        }
        Ok(files)
    }

    pub fn read_linked_statement(
        &self,
        file: &LinkedFile,
        batch_id: BatchId,
    ) -> Result<Option<StatementRecord>, MemberError> {
        self.read_statement_in(&file.directory, file.date, batch_id)
    }
}
