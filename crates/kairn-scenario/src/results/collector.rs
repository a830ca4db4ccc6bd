//! Turns the event streams of a run into its result files, batch by batch.

use std::{collections::BTreeMap, path::Path};

use kairn_protocol::{
    BatchCounts, BatchId, BatchReport, BatchTimings, Capability, CertifiedStatement, Command,
    Event, FundingCall, LogIndex, MemberId, Outcome, Principal, Receipt, RecordedCommand, Rules,
    StreamId, Trade, TradeId,
};
use rayon::prelude::*;

use super::{
    BatchTable, OutputError, TableWriter, TradeTotals,
    account_events::AccountEventWriter,
    balances::Balances,
    batch_rows::{write_exclusions, write_positions, write_transfers},
    carried::CarriedPositions,
    error::CollectError,
    names::Names,
    outcomes::OutcomeWriter,
    prepare_output_directory,
    waiting::WaitingTrades,
};
use crate::Scenario;

/// What has arrived of a batch that is not yet written.
#[derive(Default)]
struct PartialBatch {
    calls: Vec<(MemberId, FundingCall)>,
    freeze_index: LogIndex,
    close_index: LogIndex,
    statements: Vec<(MemberId, CertifiedStatement)>,
    report: Option<(LogIndex, BatchReport)>,
}

/// Writes every result file but `acks.csv`, `replica_digests.csv` and `report.json`.
///
/// A batch is written once every member's statement and the network's report have arrived, so the
/// files do not depend on how the streams interleave, and memory does not grow with the run.
pub struct ResultCollector {
    names: Names,
    last_batch: BatchId,
    partial_batches: BTreeMap<BatchId, PartialBatch>,
    /// One item per written batch.
    counts: Vec<BatchCounts>,
    timings: BTreeMap<BatchId, BatchTimings>,
    balances: Balances,
    carried: CarriedPositions,
    waiting: WaitingTrades,
    outcomes: OutcomeWriter,
    account_events: AccountEventWriter,
    positions_table: TableWriter,
    transfers_table: TableWriter,
    exclusions_table: TableWriter,
    batches_table: BatchTable,
    balances_table: TableWriter,
}

impl ResultCollector {
    pub fn create(output_directory: &Path, scenario: &Scenario) -> Result<Self, OutputError> {
        prepare_output_directory(output_directory)?;
        let create_table = |name, header| TableWriter::create(output_directory, name, header);
        let opening_balance_count = scenario.opening_balances.len();
        Ok(Self {
            names: Names::new(scenario),
            last_batch: BatchId(u64::MAX),
            partial_batches: BTreeMap::new(),
            counts: Vec::new(),
            timings: BTreeMap::new(),
            balances: Balances::new(scenario.members.len()),
            carried: CarriedPositions::new(scenario.members.len()),
            waiting: WaitingTrades::new(scenario.members.len()),
            outcomes: OutcomeWriter::create(
                output_directory,
                scenario.instructions.iter().any(|it| it.is_split()),
            )?,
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
            batches_table: BatchTable::create(output_directory)?,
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

    /// Takes each event of each stream once, in the stream's order. It needs none about a counterparty's rows or instructions.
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
                    self.balances.adjust_balance(member, credit.asset, credit.amount as i64);
                }
            }
            (Event::FundingCalled(call), Some(member)) => {
                let batch = self.partial_batches.entry(call.batch_id).or_default();
                batch.calls.push((member, FundingCall::clone(call)));
                batch.freeze_index = log_index;
            }
            (Event::ChildInstructed { instruction, outcome, .. }, _) => {
                self.waiting.record_instruction(log_index, *instruction, *outcome)
            }
            (Event::FundingClosed { batch_id }, None) => {
                self.partial_batches.entry(*batch_id).or_default().close_index = log_index;
            }
            (Event::Settled(certified), Some(member)) => {
                let batch_id = certified.certificate.result.batch_id;
                let batch = self.partial_batches.entry(batch_id).or_default();
                batch.statements.push((member, CertifiedStatement::clone(certified)));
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

    /// Replaces the record of the trade's group, for a caller that has the trade itself.
    #[inline]
    pub(crate) fn record_accepted_trade(&mut self, trade: Trade, trade_id: TradeId) {
        self.outcomes.record_trade(trade, trade_id);
    }

    /// Writes the rest of every file. Trades of incomplete batches are pending.
    pub fn finish(mut self) -> Result<TradeTotals, CollectError> {
        let last_batch = self.get_last_complete_batch();
        self.account_events.write_through(LogIndex::MAX, last_batch, &self.names)?;
        self.balances.write_rows(&mut self.balances_table, &self.names)?;
        self.write_batch_counts()?;
        self.account_events.finish()?;
        self.positions_table.finish()?;
        self.transfers_table.finish()?;
        self.exclusions_table.finish()?;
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
            (Principal::Member(submitter), Command::SubmitRows(group), Receipt::Rows(results)) => {
                self.outcomes.record_group(submitter, group, results)?;
            }
            (_, Command::InstructTrades(items), Receipt::InstructionOutcomes(outcomes)) => {
                for ((_, instruction), outcome) in items.iter().zip(outcomes) {
                    self.waiting.record_instruction(log_index, *instruction, *outcome);
                }
            }
            (.., Receipt::Splits(results)) => {
                for split in results.iter().flatten() {
                    self.waiting.record_withdrawal(log_index, split.parent);
                    self.outcomes.record_split(*split);
                }
            }
            (Principal::Member(member), Command::Withdraw(withdrawal), _) => {
                self.balances.adjust_balance(member, withdrawal.asset, -(withdrawal.amount as i64));
            }
            _ => {}
        }
        let position = (log_index, recorded.index_in_entry);
        self.account_events.record_command(position, signer, &command, receipt);
        Ok(())
    }

    fn write_complete_batches(&mut self) -> Result<(), CollectError> {
        while let Some(mut entry) = self.partial_batches.first_entry()
            && *entry.key() <= self.last_batch
            && entry.get().statements.len() == self.names.count_members()
            && let Some((log_index, mut report)) = entry.get_mut().report.take()
        {
            let (batch_id, mut batch) = entry.remove_entry();
            batch.calls.sort_unstable_by_key(|(member, _)| *member);
            let has_waiting_trades =
                Rules::new(report.certificate.result.rules_version).has(Capability::EligibleTrades);
            let is_open = report.certificate.result.business_day.is_none_or(|day| day.is_open);
            self.outcomes.apply_splits(batch_id)?;
            self.waiting.apply_withdrawals(batch.freeze_index);
            if has_waiting_trades && is_open {
                let waiting = self.waiting.iter_trades();
                (report.counts.edge_count, report.counts.leg_count) =
                    self.outcomes.count_edges_and_legs(batch_id, &batch.calls, waiting)?;
            }
            let is_carrying =
                !has_waiting_trades && batch.calls.iter().any(|(_, call)| call.carried.is_some());
            let positions = batch.calls.into_iter().map(|(member, call)| {
                if !is_open {
                    return Ok((member, call.positions));
                }
                if has_waiting_trades {
                    return Ok((member, self.waiting.add_to_call(member, call)));
                }
                let find_trade = |number| self.outcomes.find_rolled_trade(number);
                Ok((member, self.carried.apply_call(member, call, find_trade)?))
            });
            let frozen_positions = positions.collect::<Result<Vec<_>, CollectError>>()?;
            let carried = is_carrying.then_some(&mut self.carried);
            batch.statements.sort_unstable_by_key(|(member, _)| *member);
            let statements = (batch.statements.par_iter().with_min_len(8))
                .map(|(member, certified)| certified.open_statement(*member));
            let (names, statements) = (&self.names, &statements.collect::<Result<Vec<_>, _>>()?);
            let ((positions, transfers), (outcomes, ())) = rayon::join(
                || {
                    rayon::join(
                        || {
                            write_positions(
                                &mut self.positions_table,
                                names,
                                batch_id,
                                &frozen_positions,
                            )
                        },
                        || write_transfers(&mut self.transfers_table, names, statements),
                    )
                },
                || {
                    rayon::join(
                        || self.outcomes.write_batch(batch_id, statements, carried),
                        || self.balances.book_transfers(statements),
                    )
                },
            );
            positions.and(transfers)?;
            outcomes?;
            if has_waiting_trades && is_open {
                self.waiting.apply_statements(
                    (batch_id, batch.close_index),
                    statements,
                    report.counts.rolled_count,
                    |number| self.outcomes.find_rolled_trade(number),
                )?;
            }
            write_exclusions(&mut self.exclusions_table, names, batch_id, &report.exclusions)?;
            self.account_events.record_settle(log_index, batch_id);
            self.account_events.write_through(log_index, self.last_batch, names)?;
            self.counts.push(report.counts);
        }
        Ok(())
    }

    fn write_batch_counts(&mut self) -> Result<(), OutputError> {
        for (batch_id, counts) in (1..).map(BatchId).zip(&self.counts) {
            let timings = self.timings.get(&batch_id).copied().unwrap_or_default();
            self.batches_table.write_batch(batch_id, counts, &timings)?;
        }
        self.batches_table.flush()
    }
}
