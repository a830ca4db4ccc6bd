//! Stores, in a date's directory, what its statement needs of other dates. The operator may then
//! remove their directories.
//!
//! `neighbour-N` is a copy of the certified statement of the batch before or after a series. The files
//! under `earlier/` are hard links, because a backlog can span every batch of a day.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use kairn_protocol::{BatchId, CertifiedStatement, TradeDate};

use super::{
    STATEMENTS_DIRECTORY, get_day_directory, get_opening_file, ignore_corruption,
    statements::parse_batch_range,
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
pub struct LinkedFile {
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
        let DayOpening { date, first_batch, .. } = opening;
        let previous_batch = BatchId(first_batch.0 - 1);
        let (mut neighbours, mut sources) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for other_date in self.list_dates()?.into_iter().rev().filter(|other| other != date) {
            let directory = get_day_directory(other_date);
            let files = self.list_statement_files(&directory)?;
            if files.iter().any(|batches| batches.contains(&previous_batch.0)) {
                neighbours =
                    vec![(other_date, previous_batch, *date), (*date, *first_batch, other_date)];
            }
            sources.entry(other_date).or_default().insert(0, directory);
            // The files of a removed date remain only as the links of later dates.
            for (linked_date, directory) in self.list_link_directories(other_date)? {
                sources.entry(linked_date).or_default().push(directory);
            }
        }
        for (source_date, directories) in sources {
            self.link_files(opening, source_date, &directories)?;
        }
        for (source_date, batch_id, target_date) in neighbours {
            if let Some(record) = self.read_statement(source_date, batch_id)? {
                self.write(&get_neighbour_file(target_date, batch_id), &record.certified)?;
            }
        }
        Ok(())
    }

    /// Links the files of `source_date` that `opening` needs into the directory of its date, each
    /// from the first of `directories` that has it.
    fn link_files(
        &self,
        opening: &DayOpening,
        source_date: TradeDate,
        directories: &[PathBuf],
    ) -> Result<(), MemberError> {
        let file_system = &self.environment.file_system;
        let has_pending_trades = |batches: &RangeInclusive<u64>| {
            batches.clone().any(|batch_id| opening.backlog.get_table(BatchId(batch_id)).is_some())
        };
        let backlog_source = (opening.backlog_source.filter(|(date, _)| *date == source_date))
            .map(|(date, batch_id)| get_opening_file(date, Some(batch_id)).path);
        let mut paths_by_name = BTreeMap::new();
        for directory in directories {
            for name in file_system.list_directory(&self.resolve(directory))? {
                if parse_batch_range(&name).is_some_and(|batches| has_pending_trades(&batches))
                    || backlog_source.as_ref().is_some_and(|path| path.ends_with(&name))
                {
                    let path = self.resolve(directory.join(&name));
                    paths_by_name.entry(name).or_insert(path);
                }
            }
        }
        if paths_by_name.is_empty() {
            return Ok(());
        }
        let link_directory =
            self.resolve(get_link_path(opening.date, &get_day_directory(source_date)));
        file_system.create_directory(&link_directory)?;
        for (name, path) in paths_by_name {
            file_system.link_file(&path, &link_directory.join(name))?;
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

    /// Returns each date to whose files the directory of `date` has links, and their directory.
    fn list_link_directories(
        &self,
        date: TradeDate,
    ) -> Result<Vec<(TradeDate, PathBuf)>, MemberError> {
        let parent = get_day_directory(date).join(LINK_DIRECTORY);
        let names = match self.environment.file_system.list_directory(&self.resolve(&parent)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        Ok(names.iter().filter_map(|name| Some((name.parse().ok()?, parent.join(name)))).collect())
    }

    pub fn list_linked_files(&self, date: TradeDate) -> Result<Vec<LinkedFile>, MemberError> {
        let mut files = Vec::new();
        for (date, directory) in self.list_link_directories(date)? {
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
