//! Reads the batches of one statement from the archive, once per section.

use std::{collections::BTreeMap, io, ops::RangeInclusive};

use bytes::Bytes;
use kairn_client::Directory;
use kairn_protocol::{BatchId, Genesis, NetworkId, RollReason, Statement, TradeDate, TradeNumber};

use super::{
    ArchiveReader, ReadError,
    balances::{BalanceReplay, describe_movements},
    directory::ProofDirectory,
    proof::{ProofBatch, ProofHeader, encode_trades},
    trades::{TradeReplay, collect_rolled},
};
use crate::{
    Checkpoint,
    api::types::{FinalTradeLine, MovementView},
    books::{Backlog, StatementRecord},
};

pub(crate) struct Day {
    reader: ArchiveReader,
    pub(super) network_id: NetworkId,
    pub(super) date: TradeDate,
    pub(super) batches: RangeInclusive<u64>,
    /// Whether the date has no later batch in this series, so that the pending trades are listed.
    pub(super) is_series_end: bool,
    pub(super) header: ProofHeader,
    pub(super) balances: BalanceReplay,
    /// The unsettled trades before the first batch, in ascending order.
    opening_pending: Vec<(TradeNumber, RollReason)>,
    /// The backlogs at both ends of the series. They have some trades of a batch that stores none.
    backlogs: [Backlog; 2],
}

impl Day {
    /// Opens the part of `date` that is in `requested`. The archive holds the batch of `checkpoint`,
    /// and `directory` is at least as new.
    pub fn open(
        mut reader: ArchiveReader,
        (genesis, directory): (&Genesis, &Directory),
        checkpoint: Checkpoint,
        date: TradeDate,
        requested: RangeInclusive<u64>,
    ) -> Result<Self, ReadError> {
        let (disk, settled_batch) = (reader.disk.clone(), checkpoint.settled_batch.0);
        let select = |series: &RangeInclusive<u64>| {
            *series.start().max(requested.start())
                ..=settled_batch.min(*series.end().min(requested.end()))
        };
        let mut all_series =
            if disk.list_dates()?.contains(&date) { reader.list_series(date)? } else { Vec::new() };
        all_series.retain(|series| !select(series).is_empty());
        let series = match &all_series[..] {
            [] => return Err(ReadError::NoBatches(date)),
            [series] => series,
            _ => return Err(ReadError::SeveralSeries(all_series)),
        };
        let read_opening =
            |date, batch_id| disk.read_opening(date, batch_id)?.ok_or(ReadError::MissingFile);
        let (batches, opening) = (select(series), read_opening(date, BatchId(*series.start()))?);
        let next_batch = BatchId(series.end() + 1);
        let closing_backlog = if next_batch.0 > settled_batch {
            checkpoint.backlog
        } else {
            read_opening(reader.find_date(next_batch)?.ok_or(ReadError::MissingFile)?, next_batch)?
                .backlog
        };

        let pending = opening.backlog.iter_pending();
        let mut pending: BTreeMap<_, _> =
            pending.filter_map(|it| Some((it.trade.number, it.roll_reason?))).collect();
        let (mut balances, mut context) = (BalanceReplay::new(opening.balances), None);
        for batch_id in *series.start()..=*batches.end() {
            let (record, statement) = read_stored_batch(&mut reader, batch_id)?;
            if batch_id < *batches.start() {
                for number in statement.retried.iter().chain(statement.cancelled.iter()) {
                    pending.remove(&number);
                }
                pending.extend(collect_rolled(&statement));
            } else if batch_id == *batches.start() {
                balances = BalanceReplay::new(balances.closing);
            }
            balances.apply_batch(&record.movements, &statement)?;
            context = record.certified.certificate.result.context;
        }
        let previous = reader.read_batch(BatchId(batches.start() - 1))?.map(|it| it.0.certified);
        let first_proven = BatchId(batches.start() - u64::from(previous.is_some()));
        let header = ProofHeader {
            member: checkpoint.member,
            signer_changes: checkpoint.signers.truncate(genesis, first_proven).changes,
            previous,
            opening: balances.opening.clone(),
            directory: ProofDirectory::new(directory, context),
        };
        Ok(Self {
            reader,
            network_id: checkpoint.signers.network_id,
            date,
            is_series_end: *batches.end() == settled_batch.min(*series.end()),
            batches,
            header,
            balances,
            opening_pending: pending.into_iter().collect(),
            backlogs: [opening.backlog, closing_backlog],
        })
    }

    pub(super) fn for_each_movement(
        &mut self,
        mut write: impl FnMut(MovementView) -> io::Result<()>,
    ) -> Result<(), ReadError> {
        for batch_id in self.batches.clone() {
            let (record, statement) = read_stored_batch(&mut self.reader, batch_id)?;
            describe_movements(&self.header.directory, &record.movements, &statement)
                .try_for_each(&mut write)?;
        }
        Ok(())
    }

    /// Returns the replay, which has the trades that are still pending.
    pub(super) fn for_each_final_trade(
        &mut self,
        mut write: impl FnMut(FinalTradeLine) -> io::Result<()>,
    ) -> Result<TradeReplay, ReadError> {
        let mut replay = TradeReplay::default();
        self.for_each_proof_batch(|header, batch, statement| {
            match batch {
                ProofBatch::Earlier { trades, pending, .. } => {
                    replay.add_earlier_batch(Some(statement), trades, pending)?
                }
                ProofBatch::Listed { trades, has_all_trades, .. } => replay
                    .apply_batch(header, statement, trades, *has_all_trades)?
                    .try_for_each(&mut write)?,
            }
            Ok(())
        })?;
        Ok(replay)
    }

    pub(super) fn for_each_proof_batch(
        &mut self,
        mut visit: impl FnMut(&ProofHeader, &ProofBatch, &Statement) -> Result<(), ReadError>,
    ) -> Result<(), ReadError> {
        for pending in
            self.opening_pending.chunk_by(|left, right| left.0.batch_id() == right.0.batch_id())
        {
            let (record, statement) =
                read_stored_batch(&mut self.reader, pending[0].0.batch_id().0)?;
            let (trades, pending) = (self.encode_known_trades(&record), pending.to_vec());
            let batch = ProofBatch::Earlier { certified: Some(record.certified), trades, pending };
            visit(&self.header, &batch, &statement)?;
        }
        for batch_id in self.batches.clone() {
            let (record, statement) = read_stored_batch(&mut self.reader, batch_id)?;
            let (trades, has_all_trades) =
                (self.encode_known_trades(&record), record.trades.is_some());
            let StatementRecord { certified, movements, .. } = record;
            visit(
                &self.header,
                &ProofBatch::Listed { certified, movements, trades, has_all_trades },
                &statement,
            )?;
        }
        Ok(())
    }

    fn encode_known_trades(&self, record: &StatementRecord) -> Bytes {
        if let Some(rows) = &record.trades {
            return encode_trades(rows.iter_trades());
        }
        let batch_id = record.certified.certificate.result.batch_id;
        let table = self.backlogs.iter().find_map(|backlog| backlog.get_table(batch_id));
        encode_trades(
            table.iter().flat_map(|it| it.iter_pending(TradeNumber(0))).map(|it| it.trade),
        )
    }
}

fn read_stored_batch(
    reader: &mut ArchiveReader,
    batch_id: u64,
) -> Result<(StatementRecord, Statement), ReadError> {
    let batch = reader.read_batch(BatchId(batch_id))?;
    let batch = batch
        .filter(|(record, it)| record.trades.is_some() || it.extension.trades_digest.is_none());
    batch.ok_or(ReadError::MissingFile)
}
