//! Applies the planned steps to a ledger.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex, mpsc::Receiver},
    time::Instant,
};

use kairn_ledger::{
    Admission, Ledger, Progress, Reply, SettlementOptions, SettlementOutput, SignatureCheck,
    find_member_trade, prepare_entry,
};
use kairn_protocol::{
    BatchAuthorisation, BatchId, BatchTimings, Command, Digest, Entry, Event, MemberId, Outcome,
    Principal, Receipt, TradeAck, TradeAcks, decode, encode,
};
use rayon::prelude::*;

use super::{
    ReplayError, ReplayProgress,
    output::{AnsweredWindow, Output},
    planner::{FundingAnswer, PlannedInstruction, Step, build_unsigned},
    set_up::{TRADE_DATE, build_genesis, compute_close_time_ms, derive_key},
    trade_index::{IndexedEntry, TradeRecords},
    windows::Window,
};
use crate::{Scenario, TradeTotals};

pub(super) struct Executor<'a> {
    scenario: &'a Scenario,
    ledger: Ledger,
    records: TradeRecords,
    /// The answers to the groups of the current window.
    group_acks: Vec<TradeAcks>,
    totals: TradeTotals,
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
        is_readmission_enabled: bool,
        output: Output,
        quiet_lock: Option<&'a Mutex<()>>,
    ) -> Result<Self, ReplayError> {
        let replica_key = derive_key("replica", "");
        let genesis = build_genesis(scenario, is_readmission_enabled, &replica_key);
        let options =
            SettlementOptions { is_parallel: true, skips_trade_events: true, ..Default::default() };
        let ledger = Ledger::new(&genesis, vec![replica_key], options)?;
        let (records, group_acks, totals) = Default::default();
        Ok(Self { scenario, ledger, records, group_acks, totals, output, quiet_lock })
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
                Step::Trades { entry, window } => {
                    self.apply_trades(entry)?;
                    if let Some(window) = window {
                        progress.row_count += window.rows.len() as u64;
                        progress.rejected_count += self.publish_window(window)?;
                    }
                }
                Step::Close { batch_id, answers } => {
                    self.settle_batch(batch_id, &answers)?;
                    progress.last_settled = batch_id;
                }
            }
            on_progress(progress);
        }
        Ok(self.totals)
    }

    /// The ledger may reject an instruction, such as one for a settled trade, and the run goes on.
    fn apply_instructions(
        &mut self,
        instructions: &[PlannedInstruction],
    ) -> Result<(), ReplayError> {
        let commands =
            instructions.iter().map(|PlannedInstruction { scheduled, sequence, slot }| {
                let (member, id_key) = (scheduled.member, scheduled.trade_id.compute_key());
                let Ok(record) = find_member_trade(member, TRADE_DATE, id_key, |date, key| {
                    Ok::<_, Infallible>(match key == id_key {
                        true => self.records.find_record(*slot),
                        false => self.ledger.find_record(date, key),
                    })
                });
                let command = scheduled.to_command(TRADE_DATE, record.map(|record| record.number));
                build_unsigned(Principal::Member(member), *sequence, encode(&command))
            });
        self.apply_entry(Entry::Commands(commands.collect())).map(drop)
    }

    fn apply_trades(&mut self, entry: IndexedEntry) -> Result<(), ReplayError> {
        for reply in self.apply_indexed(entry)? {
            match reply.outcome {
                Outcome::Applied(Receipt::Trades(acks)) => self.group_acks.push(acks),
                outcome => {
                    return Err(ReplayError::NotApplied { operation: "a trade group", outcome });
                }
            }
        }
        Ok(())
    }

    /// Returns the number of rejected rows.
    fn publish_window(&mut self, window: Window) -> Result<u64, ReplayError> {
        let group_acks = std::mem::take(&mut self.group_acks);
        let exceptions = group_acks.iter().flat_map(|acks| &acks.exceptions);
        let rejected_count =
            exceptions.filter(|(_, ack)| matches!(ack, TradeAck::Rejected(_))).count()
                + (window.rows.len() - window.log_order.len());
        self.output.send_window(Arc::new(AnsweredWindow { window, group_acks }))?;
        Ok(rejected_count as u64)
    }

    /// Freezes, funds and settles `batch_id`, with no time passing in between.
    fn settle_batch(
        &mut self,
        batch_id: BatchId,
        answers: &[FundingAnswer],
    ) -> Result<(), ReplayError> {
        let start = Instant::now();
        let call_digests = self.freeze_batch(batch_id)?;
        let authorisations = answers.iter().map(|FundingAnswer { member, sequence, cash_cap }| {
            let command = Command::AuthoriseBatch(BatchAuthorisation {
                batch_id,
                call_digest: call_digests[member.to_index()],
                cash_cap: *cash_cap,
                delivery_caps: Vec::new(),
            });
            build_unsigned(Principal::Member(*member), *sequence, encode(&command))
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

    /// Returns the signed `Settle` entry, and the times that it took. Unlike a replica, the ledger
    /// has prepared none of that work while it waited for the members.
    fn close_funding(&mut self, batch_id: BatchId) -> Result<(Entry, BatchTimings), ReplayError> {
        let guard = self.quiet_lock.map(Mutex::lock);
        let (start, mut timings) = (Instant::now(), BatchTimings::default());
        let mut running_step = (None, start);
        let entry = Entry::CloseFunding { batch_id };
        let entry = prepare_entry(entry, self.get_admission().directory(), SignatureCheck::Skip);
        self.ledger.apply_prepared(entry, &mut |next_step| {
            let (step, step_start) =
                std::mem::replace(&mut running_step, (next_step, Instant::now()));
            let elapsed_us = step_start.elapsed().as_micros() as u64;
            match step {
                Some(kairn_ledger::Step::Exclusion) => timings.exclusion_us += elapsed_us,
                Some(kairn_ledger::Step::Readmission) => timings.readmission_us += elapsed_us,
                None => {}
            }
        })?;
        let settle = self.ledger.build_settle_entry().expect("funding has closed");
        timings.close_funding_us = start.elapsed().as_micros() as u64;
        drop(guard);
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
        let entry = prepare_entry(entry, self.get_admission().directory(), SignatureCheck::Skip);
        let output = self.ledger.apply_prepared(entry, &mut |_| {})?;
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
