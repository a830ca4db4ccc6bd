//! Reads the batches of one statement from the archive, once per section.

use std::{cell::OnceCell, collections::BTreeMap, io, ops::RangeInclusive};

use bytes::Bytes;
use kairn_client::Directory;
use kairn_protocol::{
    AssetId, BatchId, Certificate, CertifiedStatement, Digest, Genesis, NetworkId, RollReason,
    Statement, TradeDate, TradeNumber,
};

use super::{
    ArchiveReader, ReadError,
    balances::{BalanceReplay, describe_gap, describe_movements},
    directory::ProofDirectory,
    proof::{ProofBatch, ProofGap, ProofHeader, encode_trades, is_date_start, is_whole_date},
    trades::{TradeReplay, collect_rolled},
};
use crate::{
    Checkpoint,
    books::{Amounts, Backlog, StatementDetail, StatementRecord, chain_movements},
    statement::views::{FinalTradeLine, MovementView},
};

pub struct Day {
    reader: ArchiveReader,
    pub(super) network_id: NetworkId,
    pub(super) date: TradeDate,
    /// From the first batch of the first series to the last of the last.
    pub(super) batches: RangeInclusive<u64>,
    /// Whether the last series has no later batch, so that the pending trades are listed.
    pub(super) is_series_end: bool,
    /// Whether the statement has every batch of a date that has ended.
    pub(super) is_complete: bool,
    /// The [`ProofBatch::Next`] of a complete statement, unless its last certificate ends the day.
    end_proof: Option<ProofBatch>,
    pub(super) header: ProofHeader,
    pub(super) balances: BalanceReplay,
    /// There are several only if the schedule or the clocks left the date and returned to it.
    all_series: Vec<Series>,
}

/// The requested part of a run of consecutive batches of one date.
struct Series {
    batches: RangeInclusive<u64>,
    /// Absent from the first series, which starts from the header.
    gap: Option<Gap>,
    /// The unsettled trades before the first batch, in ascending order.
    opening_pending: Vec<(TradeNumber, RollReason)>,
    /// The run's first batch, and the batch after it.
    run_ends: [BatchId; 2],
    /// The backlogs before those. They are read only for a batch that stores no trades.
    backlogs: [OnceCell<Backlog>; 2],
}

/// The batches of other dates before a series.
struct Gap {
    proof: ProofBatch,
    balance_changes: Vec<(AssetId, i128)>,
}

impl Series {
    /// Opens `batches`, which are part of `run`. Also returns the balances before them.
    fn open(
        reader: &mut ArchiveReader,
        checkpoint: &Checkpoint,
        date: TradeDate,
        run: &RangeInclusive<u64>,
        batches: RangeInclusive<u64>,
    ) -> Result<(Self, Amounts), ReadError> {
        let run_ends @ [first_batch, next_batch] = [*run.start(), run.end() + 1].map(BatchId);
        let opening = reader.disk.read_opening(date, first_batch)?.ok_or(ReadError::MissingFile)?;
        let backlogs = <[OnceCell<Backlog>; 2]>::default();
        if next_batch > checkpoint.settled_batch {
            backlogs[1].get_or_init(|| checkpoint.backlog.clone());
        }
        let pending = opening.backlog.iter_pending();
        let mut pending: BTreeMap<_, _> =
            pending.filter_map(|it| Some((it.trade.number, it.roll_reason?))).collect();
        drop(opening.backlog);
        let mut balances = BalanceReplay::new(opening.balances);
        for batch_id in *run.start()..*batches.start() {
            let (record, statement) = read_stored_batch(reader, batch_id)?;
            for number in statement.retried.iter().chain(statement.cancelled.iter()) {
                pending.remove(&number);
            }
            pending.extend(collect_rolled(&statement));
            balances.apply_batch(&record.movements, &statement)?;
        }
        let opening_pending: Vec<_> = pending.into_iter().collect();
        // Once the response has started, a missing file could only cut it short.
        for trades in
            opening_pending.chunk_by(|left, right| left.0.batch_id() == right.0.batch_id())
        {
            reader
                .has_batch(trades[0].0.batch_id())?
                .then_some(())
                .ok_or(ReadError::MissingFile)?;
        }
        Ok((Self { batches, gap: None, opening_pending, run_ends, backlogs }, balances.closing))
    }

    /// Returns the `signer_changes` and the `previous` of a [`ProofHeader`] for this series.
    fn read_start(
        &self,
        reader: &mut ArchiveReader,
        genesis: &Genesis,
        checkpoint: &Checkpoint,
        (date, opening): (TradeDate, &Amounts),
    ) -> Result<(Vec<Certificate>, Option<CertifiedStatement>), ReadError> {
        let first_batch = *self.batches.start();
        let previous = reader.read_neighbour(date, BatchId(first_batch - 1))?;
        if previous.is_none() {
            // Only a series that starts from an empty account verifies without its preceding batch.
            let (record, statement) = read_stored_batch(reader, first_batch)?;
            let digest = chain_movements(Digest::ZERO, &record.movements);
            if !opening.is_empty() || digest != statement.movements_digest {
                return Err(ReadError::MissingFile);
            }
        }
        let first_proven = BatchId(first_batch - u64::from(previous.is_some()));
        Ok((checkpoint.signers.truncate(genesis, first_proven).changes, previous))
    }

    /// Returns the encoded trades of `record`, and frees its own copy.
    fn take_known_trades(
        &self,
        reader: &mut ArchiveReader,
        record: &mut StatementRecord,
    ) -> Result<Bytes, ReadError> {
        if let Some(rows) = record.trades.take() {
            return Ok(encode_trades(rows.iter_trades()));
        }
        for (backlog, batch_id) in self.backlogs.iter().zip(self.run_ends) {
            if backlog.get().is_none() {
                let date = reader.find_date(batch_id)?.ok_or(ReadError::MissingFile)?;
                let opening = reader.disk.read_opening(date, batch_id)?;
                drop(backlog.set(opening.ok_or(ReadError::MissingFile)?.backlog));
            }
        }
        let table = self.backlogs.iter().find_map(|it| it.get()?.get_table(record.batch_id()));
        let pending = table.iter().flat_map(|it| it.iter_pending(TradeNumber(0)));
        Ok(encode_trades(pending.map(|it| it.trade)))
    }
}

impl Day {
    /// Opens the part of `date` that is in `requested`. The archive holds the batch of `checkpoint`,
    /// and `directory` is at least as new. `today` is the date of the node's own clock.
    pub fn open(
        mut reader: ArchiveReader,
        (genesis, directory): (&Genesis, &Directory),
        checkpoint: Checkpoint,
        [date, today]: [TradeDate; 2],
        requested: RangeInclusive<u64>,
    ) -> Result<Self, ReadError> {
        let runs = list_runs(&mut reader, &checkpoint, date, &requested)?;
        if runs.is_empty()
            && checkpoint.settled_batch > BatchId(0)
            && (TradeDate::from_time_ms(genesis.time_ms)..=checkpoint.date).contains(&date)
            && !reader.is_date_empty(date)?
        {
            return Err(ReadError::MissingDate(date));
        }
        let (mut all_series, mut start) = (Vec::<Series>::new(), None);
        let (mut balances, mut context) = (BalanceReplay::new(Amounts::default()), None);
        let (mut is_series_end, mut is_day_end) = (false, false);
        for run in &runs {
            let last_settled = checkpoint.settled_batch.0.min(*run.end());
            let batches = *run.start().max(requested.start())..=last_settled.min(*requested.end());
            if batches.is_empty() {
                continue;
            }
            is_series_end = *batches.end() == last_settled;
            let (mut series, opening) = Series::open(&mut reader, &checkpoint, date, run, batches)?;
            let (signer_changes, previous) =
                series.read_start(&mut reader, genesis, &checkpoint, (date, &opening))?;
            if let Some(earlier) = all_series.last() {
                let first = reader.read_neighbour(date, BatchId(earlier.batches.end() + 1))?;
                let (first, previous) = first.zip(previous).ok_or(ReadError::MissingFile)?;
                let first = first.certificate;
                let balance_changes = balances.skip_gap(opening.clone());
                let proof = Box::new(ProofGap { first, signer_changes, previous, opening });
                series.gap = Some(Gap { proof: ProofBatch::Gap(proof), balance_changes });
            } else {
                (start, balances) = (Some((signer_changes, previous)), BalanceReplay::new(opening));
            }
            for batch_id in series.batches.clone() {
                let (record, statement) = read_stored_batch(&mut reader, batch_id)?;
                balances.apply_batch(&record.movements, &statement)?;
                let result = &record.certified.certificate.result;
                (context, is_day_end) =
                    (result.context, result.business_day.is_some_and(|day| day.is_last));
            }
            all_series.push(series);
        }
        let (signer_changes, previous) = start.ok_or(ReadError::NoBatches(date))?;
        // A later batch alone does not end a date: the replicas' clocks may be wrong, and return to it.
        let (first_batch, last_batch) = (*runs[0].start(), *runs[runs.len() - 1].end());
        // The calendar's dates never go back.
        let today = checkpoint.get_business_day().map_or(today, |day| day.date);
        let is_complete = !is_day_end
            && date < checkpoint.date.min(today)
            && requested.contains(&first_batch)
            && requested.contains(&last_batch);
        let next = is_complete.then(|| reader.read_neighbour(date, BatchId(last_batch + 1)));
        let next = next.transpose()?.flatten().map(|it| it.certificate);
        let end_proof = next
            .filter(|next| is_whole_date(date, previous.as_ref(), next))
            .map(|next| ProofBatch::Next(Box::new(next)));
        let is_complete =
            end_proof.is_some() || (is_day_end && is_date_start(date, previous.as_ref()));
        let header = ProofHeader {
            member: checkpoint.member,
            signer_changes,
            previous,
            opening: balances.opening.clone(),
            directory: ProofDirectory::new(directory, context),
        };
        Ok(Self {
            reader,
            network_id: checkpoint.signers.network_id,
            date,
            is_series_end,
            is_complete,
            end_proof,
            batches: *all_series[0].batches.start()
                ..=*all_series[all_series.len() - 1].batches.end(),
            header,
            balances,
            all_series,
        })
    }

    pub(super) fn for_each_movement(
        &mut self,
        mut write: impl FnMut(MovementView) -> io::Result<()>,
    ) -> Result<(), ReadError> {
        let names = &self.header.directory;
        for Series { batches, gap, .. } in &self.all_series {
            if let Some(gap) = gap {
                describe_gap(names, BatchId(batches.start() - 1), &gap.balance_changes)
                    .try_for_each(&mut write)?;
            }
            for batch_id in batches.clone() {
                let (record, statement) = read_stored_batch(&mut self.reader, batch_id)?;
                describe_movements(names, &record.movements, &statement)
                    .try_for_each(&mut write)?;
            }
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
            match (batch, statement) {
                (ProofBatch::Earlier { trades, pending, .. }, _) => {
                    replay.add_earlier_batch(statement, trades, pending)?
                }
                (ProofBatch::Listed { trades, has_all_trades, .. }, Some(statement)) => {
                    let write_line = |line| write(line).map_err(ReadError::Output);
                    replay.apply_batch(header, statement, (trades, *has_all_trades), write_line)?
                }
                (ProofBatch::Fails(fails), _) => replay.fails = fails.list_trades(),
                (ProofBatch::Next(_) | ProofBatch::Reasons(_), _) => {}
                _ => replay.skip_gap(),
            }
            Ok(())
        })?;
        Ok(replay)
    }

    /// `visit` gets the statement of each earlier or listed batch.
    pub(super) fn for_each_proof_batch(
        &mut self,
        mut visit: impl FnMut(&ProofHeader, &ProofBatch, Option<&Statement>) -> Result<(), ReadError>,
    ) -> Result<(), ReadError> {
        for series in &self.all_series {
            if let Some(gap) = &series.gap {
                visit(&self.header, &gap.proof, None)?;
            }
            for pending in series
                .opening_pending
                .chunk_by(|left, right| left.0.batch_id() == right.0.batch_id())
            {
                let (mut record, statement) =
                    read_stored_batch(&mut self.reader, pending[0].0.batch_id().0)?;
                let trades = series.take_known_trades(&mut self.reader, &mut record)?;
                let pending = pending.to_vec();
                let batch =
                    ProofBatch::Earlier { certified: Some(record.certified), trades, pending };
                visit(&self.header, &batch, Some(&statement))?;
            }
            for batch_id in series.batches.clone() {
                let (mut record, statement) = read_stored_batch(&mut self.reader, batch_id)?;
                let has_all_trades = record.trades.is_some();
                let trades = series.take_known_trades(&mut self.reader, &mut record)?;
                let StatementRecord { certified, movements, detail, .. } = record;
                if let Some(explanation) = detail.get_explanation()
                    && !explanation.reasons.is_empty()
                {
                    visit(&self.header, &ProofBatch::Reasons(explanation.reasons.clone()), None)?;
                }
                let batch = ProofBatch::Listed { certified, movements, trades, has_all_trades };
                visit(&self.header, &batch, Some(&statement))?;
                if let StatementDetail::DayEnd(fails, _) = detail {
                    visit(&self.header, &ProofBatch::Fails(fails), None)?;
                }
            }
        }
        self.end_proof.iter().try_for_each(|batch| visit(&self.header, batch, None))
    }
}

/// Returns the runs of consecutive batches of `date`. It fails if a file of `requested` is missing at
/// either end of a run, which the names of the other files do not show.
fn list_runs(
    reader: &mut ArchiveReader,
    checkpoint: &Checkpoint,
    date: TradeDate,
    requested: &RangeInclusive<u64>,
) -> Result<Vec<RangeInclusive<u64>>, ReadError> {
    if !reader.disk.list_dates()?.contains(&date) {
        return Ok(Vec::new());
    }
    reader.add_linked_files(date)?;
    let runs = reader.list_series(date)?;
    let is_needed = |it: &BatchId| *it <= checkpoint.settled_batch && requested.contains(&it.0);
    let mut first_batches = reader.disk.list_openings(date)?.into_iter().filter(is_needed);
    if first_batches.any(|batch_id| !runs.iter().any(|run| run.contains(&batch_id.0))) {
        return Err(ReadError::MissingFile);
    }
    for next_batch in runs.iter().map(|run| BatchId(run.end() + 1)).filter(is_needed) {
        if reader.read_neighbour(date, next_batch)?.is_none() {
            return Err(ReadError::MissingNextBatch(next_batch));
        }
    }
    Ok(runs)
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
