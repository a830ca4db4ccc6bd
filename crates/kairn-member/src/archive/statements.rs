//! The statement files. Batches that are stored together share one file, and so one sync.

use std::{collections::BTreeSet, ops::RangeInclusive, path::Path};

use kairn_protocol::{BatchId, Position, TradeDate};

use super::get_day_directory;
use crate::{
    MemberError,
    books::{CarriedRecord, DayOpening, StatementRecord, add_positions},
    disk::{Disk, ValueFile},
};

const MAX_FILE_BYTES: usize = 8 << 20;

/// A file of one batch holds its record, and any other a list of records.
fn get_statement_file(directory: &Path, batches: &RangeInclusive<u64>) -> ValueFile {
    let (first, last) = (batches.start(), batches.end());
    match first == last {
        true => ValueFile::new(directory.join(format!("{first:020}")), b"KAIRNMST"),
        false => ValueFile::new(directory.join(format!("{first:020}-{last:020}")), b"KAIRNMSL"),
    }
}

/// Returns the batches of the file `name`, if it is one of statements.
pub(super) fn parse_batch_range(name: &str) -> Option<RangeInclusive<u64>> {
    let (first, last) = name.split_once('-').unwrap_or((name, name));
    Some(first.parse().ok()?..=last.parse().ok()?)
}

impl Disk {
    /// `statements` are those of consecutive batches.
    pub fn write_batches(
        &self,
        days: &[DayOpening],
        statements: &[StatementRecord],
    ) -> Result<(), MemberError> {
        days.iter().try_for_each(|opening| self.write_opening(opening))?;
        let mut file_bytes = 0;
        let mut files = statements.chunk_by(|left, right| {
            file_bytes += left.estimate_size();
            let is_same_file = left.date == right.date && file_bytes < MAX_FILE_BYTES;
            file_bytes *= usize::from(is_same_file);
            is_same_file
        });
        files.try_for_each(|records| self.write_statement_file(records))?;
        days.iter().for_each(|opening| self.store_other_dates(opening));
        Ok(())
    }

    fn write_statement_file(&self, records: &[StatementRecord]) -> Result<(), MemberError> {
        let (directory, file_system) =
            (&get_day_directory(records[0].date), &self.environment.file_system);
        file_system.create_directory(&self.resolve(directory))?;
        let batches = records[0].batch_id().0..=records[records.len() - 1].batch_id().0;
        if let [record] = records {
            return self.write(&get_statement_file(directory, &batches), record);
        }
        self.write(&get_statement_file(directory, &batches), &records)?;
        // A restart stores the batches after its checkpoint again.
        let _guard = self.statement_cache.lock();
        for other in self.list_statement_files(directory)? {
            if other != batches && batches.contains(other.start()) && batches.contains(other.end())
            {
                file_system
                    .remove_file(&self.resolve(get_statement_file(directory, &other).path))?;
            }
        }
        Ok(())
    }

    /// Reads the statement from any intact file that holds it.
    pub fn read_statement(
        &self,
        date: TradeDate,
        batch_id: BatchId,
    ) -> Result<Option<StatementRecord>, MemberError> {
        self.read_statement_in(&get_day_directory(date), date, batch_id)
    }

    /// `directory` is that of `date`, or has links to its files.
    pub(super) fn read_statement_in(
        &self,
        directory: &Path,
        date: TradeDate,
        batch_id: BatchId,
    ) -> Result<Option<StatementRecord>, MemberError> {
        let mut result = self.read(&get_statement_file(directory, &(batch_id.0..=batch_id.0)));
        if matches!(result, Ok(Some(_))) {
            return result;
        }
        let find_record = |records: &[StatementRecord]| {
            records.iter().find(|it| (it.date, it.batch_id()) == (date, batch_id)).cloned()
        };
        let mut cache = self.statement_cache.lock();
        if let Some(record) = find_record(&cache) {
            return Ok(Some(record));
        }
        let files = self.list_statement_files(directory)?.into_iter();
        for batches in files.filter(|it| it.start() < it.end() && it.contains(&batch_id.0)) {
            match self.read(&get_statement_file(directory, &batches)) {
                Ok(records) => {
                    *cache = records.unwrap_or_default();
                    return Ok(find_record(&cache));
                }
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Returns the net of the carried or waiting trades that the call of `batch_id` omits, and the number of the
    /// waiting ones, unless a statement is missing.
    pub fn read_carried_net(
        &self,
        date: TradeDate,
        batch_id: BatchId,
    ) -> Result<Option<(Vec<Position>, u64)>, MemberError> {
        let Some(StatementRecord { detail, .. }) = self.read_statement(date, batch_id)? else {
            return Ok(None);
        };
        let waiting_count = detail.get_waiting_count();
        let CarriedRecord { mut base, positions: mut net } =
            detail.get_carried_record().cloned().unwrap_or_default();
        while let Some(batch_id) = base {
            let record = self.read_statement(date, batch_id)?;
            let Some(carried) = record.as_ref().and_then(|it| it.detail.get_carried_record())
            else {
                return Ok(None);
            };
            (net, base) = (add_positions(&net, 1, &carried.positions), carried.base);
        }
        Ok(Some((net, waiting_count)))
    }

    pub(super) fn list_statement_files(
        &self,
        directory: &Path,
    ) -> Result<Vec<RangeInclusive<u64>>, MemberError> {
        let names = self.environment.file_system.list_directory(&self.resolve(directory))?;
        Ok(names.iter().filter_map(|name| parse_batch_range(name)).collect())
    }

    /// Returns the batches of `date`, which [`Self::list_dates`] lists, in ascending order.
    pub fn list_batches(&self, date: TradeDate) -> Result<Vec<BatchId>, MemberError> {
        let batches: BTreeSet<_> =
            self.list_statement_files(&get_day_directory(date))?.into_iter().flatten().collect();
        Ok(batches.into_iter().map(BatchId).collect())
    }
}
