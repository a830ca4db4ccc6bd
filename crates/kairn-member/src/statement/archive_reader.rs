//! Finds statements and trades in the archive by batch.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::RangeInclusive,
    sync::Arc,
};

use kairn_protocol::{BatchId, CertifiedStatement, MemberId, Statement, TradeDate, TradeNumber};

use super::trades::list_final_trades;
use crate::{
    BookedTrade, BooksError, MemberError, archive::LinkedFile, books::StatementRecord, disk::Disk,
    statement::views::TradeState,
};

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("the member has no settled batch in this range on {0}")]
    NoBatches(TradeDate),
    #[error(
        "a file under statements/ is missing or incomplete; remove the checkpoint file and restart"
    )]
    MissingFile,
    #[error(
        "statements/ lacks batch {0}, so the statement may be incomplete; pass an earlier \
         last_batch, or remove the checkpoint file and restart"
    )]
    MissingNextBatch(BatchId),
    #[error(
        "statements/ has no directory of {0}, although batches may have settled on that date; \
         restore the directory, or remove the checkpoint file and restart"
    )]
    MissingDate(TradeDate),
    #[error(transparent)]
    Disk(#[from] MemberError),
    #[error("the stored statements are inconsistent: {0}")]
    Inconsistent(#[from] BooksError),
    #[error("cannot write the statement: {0}")]
    Output(#[from] io::Error),
}

pub struct ArchiveReader {
    pub(super) disk: Arc<Disk>,
    member: MemberId,
    /// In ascending order.
    unlisted_dates: Vec<TradeDate>,
    /// By first batch: the last batch and the date of each series of the dates that are listed.
    series: BTreeMap<u64, (u64, TradeDate)>,
    /// See [`Self::add_linked_files`].
    linked_files: Vec<LinkedFile>,
}

impl ArchiveReader {
    pub fn new(disk: Arc<Disk>, member: MemberId) -> Result<Self, ReadError> {
        Ok(Self {
            unlisted_dates: disk.list_dates()?,
            disk,
            member,
            series: BTreeMap::new(),
            linked_files: Vec::new(),
        })
    }

    /// Lets the reader find the batches of removed dates that the statement of `date` needs.
    pub(super) fn add_linked_files(&mut self, date: TradeDate) -> Result<(), ReadError> {
        self.linked_files.extend(self.disk.list_linked_files(date)?);
        Ok(())
    }

    fn find_linked_file(&self, batch_id: BatchId) -> Option<&LinkedFile> {
        self.linked_files.iter().find(|file| file.batches.contains(&batch_id.0))
    }

    pub(super) fn has_batch(&mut self, batch_id: BatchId) -> Result<bool, ReadError> {
        Ok(self.find_date(batch_id)?.is_some() || self.find_linked_file(batch_id).is_some())
    }

    /// Returns the statement of `batch_id`, which precedes or follows a batch of `date`.
    pub(super) fn read_neighbour(
        &mut self,
        date: TradeDate,
        batch_id: BatchId,
    ) -> Result<Option<CertifiedStatement>, ReadError> {
        match self.disk.read_neighbour(date, batch_id)? {
            None => Ok(self.read_batch(batch_id)?.map(|(record, _)| record.certified)),
            copy => Ok(copy),
        }
    }

    /// Returns the series of consecutive batches of `date`. It has several only if a clock was wrong.
    pub(super) fn list_series(
        &self,
        date: TradeDate,
    ) -> Result<Vec<RangeInclusive<u64>>, ReadError> {
        let batches = self.disk.list_batches(date)?;
        let series = batches.chunk_by(|left, right| left.next() == *right);
        Ok(series.map(|batches| batches[0].0..=batches[batches.len() - 1].0).collect())
    }

    /// Returns whether the archive shows that no batch closed on `date`, which has no directory and is
    /// not after the last settled batch.
    pub(super) fn is_date_empty(&mut self, date: TradeDate) -> Result<bool, ReadError> {
        let next_date = self.disk.list_dates()?.into_iter().find(|other| *other > date);
        let Some(next_date) = next_date else { return Ok(false) };
        let Some(&first_batch) = self.disk.list_batches(next_date)?.first() else {
            return Ok(false);
        };
        Ok(match self.read_neighbour(next_date, BatchId(first_batch.0 - 1))? {
            Some(previous) => {
                !(date..next_date).contains(&previous.certificate.result.get_business_date())
            }
            // Only the member's first batch starts from an empty account.
            None => (self.disk.read_opening(next_date, first_batch)?)
                .is_some_and(|it| it.balances.is_empty()),
        })
    }

    pub(super) fn find_date(&mut self, batch_id: BatchId) -> Result<Option<TradeDate>, ReadError> {
        loop {
            if let Some((_, (last_batch, date))) = self.series.range(..=batch_id.0).next_back()
                && batch_id.0 <= *last_batch
            {
                return Ok(Some(*date));
            }
            let Some(date) = self.unlisted_dates.pop() else { return Ok(None) };
            let series = self.list_series(date)?;
            self.series.extend(series.iter().map(|it| (*it.start(), (*it.end(), date))));
        }
    }

    /// Returns `None` for a batch that the archive lacks, such as one before the member's admission.
    pub fn read_batch(
        &mut self,
        batch_id: BatchId,
    ) -> Result<Option<(StatementRecord, Statement)>, ReadError> {
        let record = if let Some(date) = self.find_date(batch_id)? {
            self.disk.read_statement(date, batch_id)?
        } else if let Some(file) = self.find_linked_file(batch_id) {
            self.disk.read_linked_statement(file, batch_id)?
        } else {
            return Ok(None);
        };
        let record = record.ok_or(ReadError::MissingFile)?;
        let mut statement =
            record.certified.open_statement(self.member).map_err(BooksError::from)?;
        if let Some(explanation) = record.detail.get_explanation() {
            explanation.apply_to(&mut statement)?;
        }
        Ok(Some((record, statement)))
    }

    /// Returns the record of `batch_id`, some of whose trades ended in `final_batch`. The directory of
    /// that batch's date has a link to it.
    fn read_trades(
        &mut self,
        batch_id: BatchId,
        final_batch: BatchId,
    ) -> Result<Option<StatementRecord>, ReadError> {
        if !self.has_batch(batch_id)?
            && let Some(date) = self.find_date(final_batch)?
        {
            self.add_linked_files(date)?;
        }
        Ok(self.read_batch(batch_id)?.map(|(record, _)| record))
    }

    /// Returns the trade `number`, which `final_batch` settled or cancelled.
    pub fn find_trade(
        &mut self,
        number: TradeNumber,
        final_batch: BatchId,
    ) -> Result<Option<BookedTrade>, ReadError> {
        Ok(self
            .read_trades(number.batch_id(), final_batch)?
            .and_then(|it| it.trades?.find_trade(number)))
    }

    /// Returns whether the trade `number`, which the ledger reports as cancelled in `final_batch`, was split. For a split
    /// trade, the ledger reports the batch that ended its last descendant.
    pub fn is_split(
        &mut self,
        number: TradeNumber,
        final_batch: BatchId,
    ) -> Result<bool, ReadError> {
        let Some((record, statement)) = self.read_batch(final_batch)? else { return Ok(false) };
        let own_rows = self.read_trades(number.batch_id(), final_batch)?.and_then(|it| it.trades);
        let mut parents =
            own_rows.iter().chain(&record.trades).flat_map(|rows| rows.iter_parents());
        Ok(!statement.cancelled.contains(number) || parents.any(|parent| parent == number))
    }

    /// Returns the last `max_count` trades that `batches` ended, newest first, with their final batches.
    pub fn list_newest_trades(
        &mut self,
        batches: RangeInclusive<u64>,
        max_count: usize,
    ) -> Result<Vec<(BookedTrade, TradeState, BatchId)>, ReadError> {
        let (mut trades, mut remaining_count) = (Vec::new(), max_count);
        for batch_id in batches.rev().map(BatchId) {
            let Some((record, statement)) = self.read_batch(batch_id)? else { break };
            let new_trades = record.trades.iter().flat_map(|rows| rows.iter_trades());
            let mut ended = list_final_trades(&statement, new_trades.map(|trade| trade.number));
            ended.reverse();
            ended.truncate(remaining_count);
            for group in ended.chunk_by(|left, right| left.0.batch_id() == right.0.batch_id()) {
                let rows =
                    self.read_trades(group[0].0.batch_id(), batch_id)?.and_then(|it| it.trades);
                // The children are in the parent's batch, or in the one that ends it.
                let parents = BTreeSet::from_iter(
                    rows.iter().chain(&record.trades).flat_map(|it| it.iter_parents()),
                );
                trades.extend(group.iter().filter_map(|(number, status)| {
                    let status = if parents.contains(number) { TradeState::Split } else { *status };
                    Some((rows.as_ref()?.find_trade(*number)?, status, batch_id))
                }));
            }
            remaining_count -= ended.len();
            if remaining_count == 0 {
                break;
            }
        }
        Ok(trades)
    }
}
