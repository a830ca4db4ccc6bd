//! Turns the event streams of a run into its result files, batch by batch.

use std::{collections::BTreeMap, path::Path};

use hashbrown::HashMap;
use kairn_protocol::{
    AssetId, BatchCounts, BatchId, BatchReport, BatchTimings, Command, DecodeError, Event,
    LogIndex, MemberId, Outcome, Position, Principal, Receipt, RecordedCommand, Statement,
    StatementError, StreamId, TradeNumber,
};

use super::{
    OutputError, TableWriter, TradeTotals, account_events::AccountEventWriter,
    outcomes::OutcomeWriter, prepare_output_directory,
};
use crate::Scenario;

const BATCHES_HEADER: &str = "batch_id,trade_count,edge_count,leg_count,settled_count,\
    rolled_count,transfer_count,excluded_count,exclusion_rounds,exclusion_edge_visits,\
    exclusion_leg_visits,readmission_trade_visits,exclusion_us,readmission_us,finality_ms,\
    retried_count,transfer_lower_bound,backlog_count,value,settled_value";

#[derive(Debug, thiserror::Error)]
pub enum CollectError {
    #[error(transparent)]
    Output(#[from] OutputError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Statement(#[from] StatementError),
    #[error("a statement lists trade {0}, which is not an unsettled trade of any submitter")]
    UnknownTrade(TradeNumber),
}

/// What has arrived of a batch that is not yet written.
#[derive(Default)]
struct PartialBatch {
    positions: Vec<(MemberId, Vec<Position>)>,
    statements: Vec<Statement>,
    report: Option<(LogIndex, BatchReport)>,
}

/// Writes every result file but `acks.csv`, `replica_digests.csv` and `report.json`.
///
/// A batch is written once every member's statement and the network's report have arrived, so the
/// files do not depend on how the streams interleave, and memory does not grow with the run.
pub struct ResultCollector {
    bics: Vec<String>,
    asset_names: Vec<String>,
    last_batch: BatchId,
    partial_batches: BTreeMap<BatchId, PartialBatch>,
    /// One item per written batch.
    counts: Vec<BatchCounts>,
    timings: BTreeMap<BatchId, BatchTimings>,
    /// By member. Signed, because a withdrawal may arrive before its batch is complete.
    balances: Vec<HashMap<AssetId, i128>>,
    outcomes: OutcomeWriter,
    account_events: AccountEventWriter,
    positions_table: TableWriter,
    transfers_table: TableWriter,
    exclusions_table: TableWriter,
    batches_table: TableWriter,
    balances_table: TableWriter,
}

impl ResultCollector {
    pub fn create(output_directory: &Path, scenario: &Scenario) -> Result<Self, OutputError> {
        prepare_output_directory(output_directory)?;
        let create_table = |name, header| TableWriter::create(output_directory, name, header);
        let opening_balance_count = scenario.opening_balances.len();
        Ok(Self {
            bics: scenario.list_bics(),
            asset_names: scenario.list_asset_names(),
            last_batch: BatchId(u64::MAX),
            partial_batches: BTreeMap::new(),
            counts: Vec::new(),
            timings: BTreeMap::new(),
            balances: vec![HashMap::new(); scenario.members.len()],
            outcomes: OutcomeWriter::create(output_directory)?,
            account_events: AccountEventWriter::create(output_directory, opening_balance_count)?,
            positions_table: create_table("positions.csv", "batch_id,member,asset,net")?,
            transfers_table: create_table(
                "transfers.csv",
                "batch_id,asset,sender,receiver,amount",
            )?,
            exclusions_table: create_table(
                "exclusions.csv",
                "batch_id,member,round,asset,shortfall",
            )?,
            batches_table: create_table("batches.csv", BATCHES_HEADER)?,
            balances_table: create_table("balances.csv", "member,asset,amount")?,
        })
    }

    /// Leaves the batches after `batch_id` out of the files. A cluster runs until it is stopped.
    pub fn set_last_batch(&mut self, batch_id: BatchId) {
        self.last_batch = batch_id;
    }

    pub fn get_last_complete_batch(&self) -> BatchId {
        BatchId(self.counts.len() as u64)
    }

    pub fn record_timings(&mut self, batch_id: BatchId, timings: BatchTimings) {
        self.timings.insert(batch_id, timings);
    }

    /// Takes each event of each stream once, in the stream's order. `TradeReceived` is optional.
    pub fn record_event(
        &mut self,
        stream: StreamId,
        log_index: LogIndex,
        event: &Event,
    ) -> Result<(), CollectError> {
        let member = stream.0.checked_sub(1).map(|index| MemberId(index as u16));
        match (event, member) {
            (Event::CommandRecorded(recorded), _) => self.record_command(log_index, recorded)?,
            (Event::Deposited(credits), Some(member)) => {
                for credit in credits {
                    self.adjust_balance(member, credit.asset, credit.amount.into());
                }
            }
            (Event::FundingCalled(call), Some(member)) => {
                let batch = self.partial_batches.entry(call.batch_id).or_default();
                batch.positions.push((member, call.positions.clone()));
            }
            (Event::Settled(certified), Some(member)) => {
                let statement = certified.open_statement(member)?;
                let batch = self.partial_batches.entry(statement.batch_id).or_default();
                batch.statements.push(statement);
                self.write_complete_batches()?;
            }
            (Event::BatchSettled(report), None) => {
                let batch_id = report.certificate.result.batch_id;
                let batch = self.partial_batches.entry(batch_id).or_default();
                batch.report = Some((log_index, BatchReport::clone(report)));
                self.write_complete_batches()?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Writes the rest of every file. Trades of incomplete batches are pending.
    pub fn finish(mut self) -> Result<TradeTotals, CollectError> {
        let last_batch = self.get_last_complete_batch();
        let (bics, asset_names) = (&self.bics, &self.asset_names);
        self.account_events.write_through(LogIndex::MAX, last_batch, bics, asset_names)?;
        self.write_balances()?;
        self.write_batch_counts()?;
        self.account_events.finish()?;
        self.positions_table.finish()?;
        self.transfers_table.finish()?;
        self.exclusions_table.finish()?;
        self.batches_table.finish()?;
        self.balances_table.finish()?;
        Ok(self.outcomes.finish()?)
    }

    fn record_command(
        &mut self,
        log_index: LogIndex,
        recorded: &RecordedCommand,
    ) -> Result<(), CollectError> {
        let Outcome::Applied(receipt) = &recorded.outcome else { return Ok(()) };
        let (signer, command) = (recorded.command.signer, recorded.command.decode_command()?);
        match (signer, &command, receipt) {
            (_, Command::SubmitTrades(group), Receipt::Trades(acks)) => {
                self.outcomes.record_group(group, acks)?;
            }
            (Principal::Member(member), Command::Withdraw(withdrawal), _) => {
                self.adjust_balance(member, withdrawal.asset, -i128::from(withdrawal.amount));
            }
            _ => {}
        }
        let position = (log_index, recorded.index_in_entry);
        self.account_events.record_command(position, signer, &command, receipt);
        Ok(())
    }

    #[inline]
    fn adjust_balance(&mut self, member: MemberId, asset: AssetId, change: i128) {
        *self.balances[member.to_index()].entry(asset).or_default() += change;
    }

    fn write_complete_batches(&mut self) -> Result<(), CollectError> {
        while let Some(mut entry) = self.partial_batches.first_entry()
            && *entry.key() <= self.last_batch
            && entry.get().statements.len() == self.bics.len()
            && let Some((log_index, report)) = entry.get_mut().report.take()
        {
            let (batch_id, mut batch) = entry.remove_entry();
            batch.positions.sort_unstable_by_key(|(member, _)| *member);
            batch.statements.sort_unstable_by_key(|statement| statement.member);
            self.write_positions(batch_id, &batch.positions)?;
            self.write_transfers(batch_id, &batch.statements)?;
            self.write_exclusions(batch_id, &report)?;
            self.outcomes.write_batch(batch_id, &batch.statements)?;
            self.account_events.record_settle(log_index, batch_id);
            let (bics, asset_names) = (&self.bics, &self.asset_names);
            self.account_events.write_through(log_index, self.last_batch, bics, asset_names)?;
            self.counts.push(report.counts);
        }
        Ok(())
    }

    fn write_positions(
        &mut self,
        batch_id: BatchId,
        members: &[(MemberId, Vec<Position>)],
    ) -> Result<(), OutputError> {
        for (member, positions) in members {
            for position in positions {
                let row = self.positions_table.push_integer(batch_id.0);
                row.push_name(&self.bics[member.to_index()]);
                row.push_name(&self.asset_names[position.asset.to_index()]);
                row.push_integer(position.net).end_row()?;
            }
        }
        Ok(())
    }

    /// Books each transfer for both members, and writes it from the sender's statement.
    fn write_transfers(
        &mut self,
        batch_id: BatchId,
        statements: &[Statement],
    ) -> Result<(), OutputError> {
        for Statement { member, transfers, .. } in statements {
            for transfer in transfers {
                self.adjust_balance(*member, transfer.asset, transfer.amount.into());
            }
            for transfer in transfers.iter().filter(|transfer| transfer.amount < 0) {
                let row = self.transfers_table.push_integer(batch_id.0);
                row.push_name(&self.asset_names[transfer.asset.to_index()]);
                row.push_name(&self.bics[member.to_index()]);
                row.push_name(&self.bics[transfer.counterparty.to_index()]);
                row.push_integer(transfer.amount.unsigned_abs()).end_row()?;
            }
        }
        Ok(())
    }

    fn write_exclusions(
        &mut self,
        batch_id: BatchId,
        report: &BatchReport,
    ) -> Result<(), OutputError> {
        for exclusion in &report.exclusions {
            let row = self.exclusions_table.push_integer(batch_id.0);
            row.push_name(&self.bics[exclusion.member.to_index()]).push_integer(exclusion.round);
            row.push_name(&self.asset_names[exclusion.asset.to_index()]);
            row.push_integer(exclusion.shortfall).end_row()?;
        }
        Ok(())
    }

    fn write_balances(&mut self) -> Result<(), OutputError> {
        for (bic, balances) in self.bics.iter().zip(std::mem::take(&mut self.balances)) {
            let mut balances: Vec<_> =
                balances.into_iter().filter(|(_, amount)| *amount != 0).collect();
            balances.sort_unstable_by_key(|(asset, _)| *asset);
            for (asset, amount) in balances {
                let row = self.balances_table.push_name(bic);
                row.push_name(&self.asset_names[asset.to_index()])
                    .push_integer(amount)
                    .end_row()?;
            }
        }
        Ok(())
    }

    fn write_batch_counts(&mut self) -> Result<(), OutputError> {
        for (batch, counts) in (1..).zip(&self.counts) {
            let timings = self.timings.get(&BatchId(batch)).copied().unwrap_or_default();
            for field in [
                batch,
                counts.trade_count,
                counts.edge_count,
                counts.leg_count,
                counts.settled_count,
                counts.rolled_count,
                counts.transfer_count,
                counts.excluded_count,
                counts.exclusion_rounds,
                counts.exclusion_edge_visits,
                counts.exclusion_leg_visits,
                counts.readmission_trade_visits,
                timings.exclusion_us,
                timings.readmission_us,
                timings.finality_ms,
                counts.retried_count,
                counts.transfer_lower_bound,
                counts.backlog_count,
            ] {
                self.batches_table.push_integer(field);
            }
            let row = self.batches_table.push_integer(counts.value);
            row.push_integer(counts.settled_value).end_row()?;
        }
        Ok(())
    }
}
