//! Applies the planned steps to a ledger.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex, mpsc::Receiver},
    time::{Duration, Instant},
};

use hashbrown::HashMap;
use kairn_ledger::{
    Admission, Ledger, PreparedEntry, Progress, Reply, SettlementOptions, SettlementOutput,
    SignatureCheck, find_member_trade, prepare_entry,
};
use kairn_protocol::{
    BatchAuthorisation, BatchId, BatchTimings, Command, Digest, Entry, Event, MemberId, Outcome,
    Principal, Receipt, RowResult, Rules, SignedCommand, TradeAck, TradeKey, TradeNumber,
    TradeRecord, decode,
};
use rayon::prelude::*;

use super::{
    commands::{
        build_instruction, build_row_group, build_terms_row, build_unsigned, encode_payload,
    },
    error::ReplayError,
    matches::build_match_row,
    options::{ReplayOptions, ReplayProgress},
    output::{AnsweredWindow, Output},
    planner::{FundingAnswer, PlannedInstruction, PlannedMatches, Step},
    set_up::{TRADE_DATE, build_genesis, compute_close_time_ms, derive_key},
    trade_index::{IndexedEntry, TradeRecords},
    windows::Window,
};
use crate::{CollectError, Scenario, TradeTotals};

pub(super) struct Executor<'a> {
    scenario: &'a Scenario,
    rules: Rules,
    ledger: Ledger,
    records: TradeRecords,
    /// The answers to the rows of the current window, in log order.
    acks: Vec<TradeAck>,
    /// A split trade counts as pending until a statement lists it, and then as cancelled.
    totals: TradeTotals,
    /// By submitted trade and part.
    children: HashMap<(TradeNumber, u16), TradeNumber>,
    /// For each split, the batch that lists its parent.
    listing_batches: Vec<BatchId>,
    output: Output,
    /// If present, it is held during each close.
    quiet_lock: Option<&'a Mutex<()>>,
}

fn expect_applied(operation: &'static str, outcome: Outcome) -> Result<(), ReplayError> {
    match outcome {
        Outcome::Applied(_) => Ok(()),
        outcome => Err(ReplayError::NotApplied { operation, outcome }),
    }
}

impl<'a> Executor<'a> {
    pub(super) fn start(
        scenario: &'a Scenario,
        options: ReplayOptions,
        output: Output,
        quiet_lock: Option<&'a Mutex<()>>,
    ) -> Result<Self, ReplayError> {
        let replica_key = derive_key("replica", "");
        let genesis = build_genesis(scenario, options, &replica_key);
        let rules = options.rules;
        let options =
            SettlementOptions { is_parallel: true, skips_trade_events: true, ..Default::default() };
        let ledger = Ledger::new(&genesis, vec![replica_key], options)?;
        let (records, acks, totals, children, listing_batches) = Default::default();
        Ok(Self {
            scenario,
            rules,
            ledger,
            records,
            acks,
            totals,
            children,
            listing_batches,
            output,
            quiet_lock,
        })
    }

    pub(super) fn get_admission(&self) -> &Admission {
        self.ledger.admission()
    }

    pub(super) fn run(
        mut self,
        steps: Receiver<Step<IndexedEntry>>,
        on_progress: &mut dyn FnMut(ReplayProgress),
    ) -> Result<TradeTotals, ReplayError> {
        let mut progress = ReplayProgress::default();
        for step in steps {
            match step {
                Step::SetUp(entry) => expect_applied(
                    "a set-up command",
                    self.apply_indexed(entry)?.remove(0).outcome,
                )?,
                // The ledger may refuse a withdrawal or a deposit, and the run goes on.
                Step::Events(entry) => drop(self.apply_indexed(entry)?),
                Step::Instructions(instructions) => self.apply_instructions(&instructions)?,
                Step::Trades(entry) => self.apply_trades(entry)?,
                Step::Matches(groups) => self.apply_matches(&groups)?,
                Step::EndWindow(window) => {
                    progress.row_count += window.rows.len() as u64;
                    progress.rejected_count += self.publish_window(window)?;
                }
                Step::Close { batch_id, answers } => {
                    self.settle_batch(batch_id, &answers)?;
                    progress.last_settled = batch_id;
                }
            }
            on_progress(progress);
        }
        let split_count = self.listing_batches.len() as u64;
        let listed = self.listing_batches.iter().filter(|it| **it <= progress.last_settled);
        let (listed_count, TradeTotals { settled, pending, cancelled, .. }) =
            (listed.count() as u64, self.totals);
        let pending = pending - (split_count - listed_count);
        Ok(TradeTotals::new(settled, pending, cancelled - listed_count).add_splits(split_count))
    }

    /// The ledger may reject an instruction, such as one for a settled trade, and the run goes on.
    fn apply_instructions(
        &mut self,
        instructions: &[PlannedInstruction],
    ) -> Result<(), ReplayError> {
        let (mut slots, mut root) = (HashMap::new(), None);
        let commands =
            instructions.iter().map(|PlannedInstruction { scheduled, sequence, slot }| {
                let (member, key) = (scheduled.member, scheduled.trade_id.compute_key());
                slots.insert(key, *slot);
                root = self.find_member_record(member, key, *slot).map(|it| it.number);
                let number = match scheduled.part {
                    Some(part) => root.and_then(|it| self.children.get(&(it, part)).copied()),
                    None => root,
                };
                let command = build_instruction(self.rules, scheduled, number);
                self.build_command(member, *sequence, &command)
            });
        let entry = self.index_commands(commands.collect(), &slots);
        // A split is alone in its entry.
        let outcome = self.apply_indexed(entry)?.pop().map(|reply| reply.outcome);
        if let (Some(Outcome::Applied(Receipt::Splits(results))), Some(root)) = (outcome, root)
            && let [Ok(split)] = results[..]
        {
            self.children.extend(split.children.map(|child| ((root, child.part), child.number)));
            let children_batch = split.children[0].number.batch_id();
            self.listing_batches.push(children_batch.max(split.parent.batch_id().next()));
        }
        Ok(())
    }

    /// Sends a row with its terms if the ledger does not await its match by number.
    fn apply_matches(&mut self, groups: &[PlannedMatches]) -> Result<(), ReplayError> {
        let mut terms_slots = HashMap::new();
        let commands = groups.iter().map(|PlannedMatches { trades, sequence, slots }| {
            let rows = trades.iter().zip(slots).map(|(trade, &(key, slot))| {
                let record = self.find_member_record(trade.submitter, key, slot);
                let record = record.filter(|it| self.get_admission().is_match_expected(it.number));
                record.and_then(|it| build_match_row(trade, key, it)).unwrap_or_else(|| {
                    terms_slots.insert(key, slot);
                    build_terms_row(trade)
                })
            });
            let command = build_row_group(&Vec::from_iter(rows));
            self.build_command(trades[0].submitter, *sequence, &command)
        });
        let entry = self.index_commands(commands.collect(), &terms_slots);
        self.apply_trades(entry)
    }

    /// Returns the trade of `member` whose id has `id_key` and `slot`.
    fn find_member_record(
        &self,
        member: MemberId,
        id_key: TradeKey,
        slot: usize,
    ) -> Option<TradeRecord> {
        let Ok(record) = find_member_trade(member, TRADE_DATE, id_key, |date, key| {
            Ok::<_, Infallible>(match key == id_key {
                true => self.records.find_record(slot),
                false => self.ledger.find_record(date, key),
            })
        });
        record
    }

    fn build_command(&self, member: MemberId, sequence: u64, command: &Command) -> SignedCommand {
        build_unsigned(Principal::Member(member), sequence, encode_payload(self.rules, command))
    }

    /// `slots` must have every trade id that `commands` name.
    fn index_commands(
        &self,
        commands: Vec<SignedCommand>,
        slots: &HashMap<TradeKey, usize>,
    ) -> IndexedEntry {
        let entry = self.prepare_entry(Entry::Commands(commands));
        IndexedEntry { slots: entry.lookups().iter().map(|(_, key)| slots[key]).collect(), entry }
    }

    fn prepare_entry(&self, entry: Entry) -> PreparedEntry {
        prepare_entry(entry, self.get_admission().directory(), SignatureCheck::Skip)
    }

    fn apply_trades(&mut self, entry: IndexedEntry) -> Result<(), ReplayError> {
        for reply in self.apply_indexed(entry)? {
            match reply.outcome {
                Outcome::Applied(Receipt::Trades(acks)) => self.acks.extend(acks.iter()),
                Outcome::Applied(Receipt::Rows(results)) => {
                    for result in results.iter() {
                        self.acks.push(match result.map_err(CollectError::from)? {
                            RowResult::Accepted { number, .. } => TradeAck::Accepted(number),
                            RowResult::Duplicate(number) => TradeAck::Duplicate(number),
                            RowResult::Rejected(rejection) => TradeAck::Rejected(rejection),
                            RowResult::Deferred(cause) => return Err(ReplayError::Deferred(cause)),
                        });
                    }
                }
                outcome => {
                    return Err(ReplayError::NotApplied { operation: "a trade group", outcome });
                }
            }
        }
        Ok(())
    }

    /// Returns the number of rejected rows.
    fn publish_window(&mut self, window: Window) -> Result<u64, ReplayError> {
        let acks = std::mem::take(&mut self.acks);
        let rejected_count = acks.iter().filter(|ack| matches!(ack, TradeAck::Rejected(_))).count()
            + (window.rows.len() - window.log_order.len());
        self.output.send_window(Arc::new(AnsweredWindow { window, acks }))?;
        Ok(rejected_count as u64)
    }

    /// Freezes, funds and settles `batch_id`, with no time passing in between.
    fn settle_batch(
        &mut self,
        batch_id: BatchId,
        answers: &[FundingAnswer],
    ) -> Result<(), ReplayError> {
        let _guard = self.quiet_lock.map(Mutex::lock);
        let start = Instant::now();
        let call_digests = self.freeze_batch(batch_id)?;
        while self.ledger.prepare_close() {}
        let authorisations = answers.iter().map(|FundingAnswer { member, sequence, cash_cap }| {
            let command = Command::AuthoriseBatch(BatchAuthorisation {
                batch_id,
                call_digest: call_digests[member.to_index()],
                cash_cap: *cash_cap,
                delivery_caps: Vec::new(),
            });
            self.build_command(*member, *sequence, &command)
        });
        for reply in self.apply_entry(Entry::Commands(authorisations.collect()))?.replies {
            expect_applied("a batch authorisation", reply.outcome)?;
        }
        let (settle, mut timings) = self.close_funding(batch_id)?;
        let Some(Progress::Settled { report, .. }) = self.apply_entry(settle)?.progress else {
            unreachable!("the ledger settles the batch that it has closed")
        };
        timings.finality_ms = start.elapsed().as_millis() as u64;
        let (totals, counts) = (self.totals, report.counts);
        self.totals = TradeTotals::new(
            totals.settled + counts.settled_count,
            counts.backlog_count,
            totals.cancelled + counts.cancelled_count,
        );
        self.output.send_batch(batch_id, &counts, timings)
    }

    /// Returns the signed `Settle` entry, and the times that it took.
    fn close_funding(&mut self, batch_id: BatchId) -> Result<(Entry, BatchTimings), ReplayError> {
        let (start, mut timings) = (Instant::now(), BatchTimings::default());
        let mut running_step = (None, start);
        let entry = self.prepare_entry(Entry::CloseFunding { batch_id });
        let on_step = &mut |next_step| {
            let (step, step_start) =
                std::mem::replace(&mut running_step, (next_step, Instant::now()));
            let elapsed_us = step_start.elapsed().as_micros() as u64;
            match step {
                Some(kairn_ledger::Step::Exclusion) => timings.exclusion_us += elapsed_us,
                Some(kairn_ledger::Step::Readmission) => timings.readmission_us += elapsed_us,
                None => {}
            }
        };
        // A replica signs the result as soon as it has the output, and then updates its backlog.
        let mut result_time = Duration::ZERO;
        self.ledger.apply_and_notify(entry, &[], on_step, || result_time = start.elapsed())?;
        let signing_start = Instant::now();
        let settle = self.ledger.build_settle_entry().expect("funding has closed");
        timings.close_funding_us = (result_time + signing_start.elapsed()).as_micros() as u64;
        self.publish_events()?;
        Ok((settle, timings))
    }

    /// Returns each member's call digest.
    fn freeze_batch(&mut self, batch_id: BatchId) -> Result<Vec<Digest>, ReplayError> {
        let time_ms = compute_close_time_ms(self.scenario, batch_id);
        self.ledger.apply(Entry::Freeze { batch_id, time_ms })?;
        self.publish_events()?;
        let events: Vec<_> = self.ledger.events().iter().collect();
        let digests = events.par_iter().with_min_len(8).filter_map(|(stream, event)| {
            let Ok(Event::FundingCalled(call)) = decode(event) else { return None };
            Some(call.compute_digest(MemberId(stream.0 as u16 - 1)))
        });
        Ok(digests.collect())
    }

    fn apply_entry(&mut self, entry: Entry) -> Result<SettlementOutput, ReplayError> {
        let output = self.ledger.apply_prepared(self.prepare_entry(entry), &mut |_| {})?;
        self.publish_events()?;
        Ok(output)
    }

    fn apply_indexed(&mut self, indexed: IndexedEntry) -> Result<Vec<Reply>, ReplayError> {
        let IndexedEntry { entry, slots } = indexed;
        let (keys, matches) = (entry.lookups().to_vec(), self.records.find_records(&slots));
        let (output, new_records) = self.ledger.apply_with_matches(entry, &matches, &mut |_| {})?;
        self.records.insert_records(&keys, &slots, &new_records);
        self.publish_events()?;
        Ok(output.replies)
    }

    /// Hands the events of the last entry to the stage that writes the results.
    fn publish_events(&self) -> Result<(), ReplayError> {
        self.output.send_events(self.ledger.log_index(), self.ledger.events())
    }
}
