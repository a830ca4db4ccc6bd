//! Applies the planned steps to a ledger.

use std::{
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender},
    },
    time::Instant,
};

use kairn_ledger::{Admission, Ledger, Reply, SettlementOptions, SignatureCheck, prepare_entry};
use kairn_protocol::{
    BatchAuthorisation, BatchId, BatchTimings, Command, Digest, Entry, Event, EventBuffer,
    MemberId, Outcome, Principal, Receipt, TradeAck, decode, encode,
};
use rayon::prelude::*;

use super::{
    ReplayError, ReplayProgress,
    output::{AnsweredWindow, DecodedEvents, ResultMessage},
    planner::{FundingAnswer, Step, build_unsigned},
    send_to_stage,
    set_up::{build_genesis, compute_close_time_ms, derive_key},
    trade_index::{IndexedEntry, TradeRecords},
    windows::Window,
};
use crate::{Scenario, jobs::Job};

pub(super) struct Executor<'a> {
    scenario: &'a Scenario,
    ledger: Ledger,
    records: TradeRecords,
    ack_sender: SyncSender<Arc<AnsweredWindow>>,
    result_sender: SyncSender<ResultMessage>,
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
        ack_sender: SyncSender<Arc<AnsweredWindow>>,
        result_sender: SyncSender<ResultMessage>,
    ) -> Result<Self, ReplayError> {
        let replica_key = derive_key("replica", "");
        let genesis = build_genesis(scenario, is_readmission_enabled, &replica_key);
        let options =
            SettlementOptions { is_parallel: true, skips_trade_events: true, ..Default::default() };
        let ledger = Ledger::new(&genesis, vec![replica_key], options)?;
        Ok(Self { scenario, ledger, records: TradeRecords::default(), ack_sender, result_sender })
    }

    pub(super) fn get_admission(&self) -> &Admission {
        self.ledger.admission()
    }

    pub(super) fn run(
        mut self,
        steps: Receiver<Step<IndexedEntry>>,
        on_progress: &mut dyn FnMut(ReplayProgress),
    ) -> Result<(), ReplayError> {
        let mut progress = ReplayProgress::default();
        for step in steps {
            match step {
                Step::SetUp(entry) => expect_applied(
                    "a set-up command",
                    self.apply_indexed(entry)?.remove(0).outcome,
                )?,
                // The ledger may refuse a withdrawal or a deposit, and the run goes on.
                Step::Events(entry) => drop(self.apply_indexed(entry)?),
                Step::Trades { entry, window } => {
                    progress.byte_offset = window.end_byte_offset;
                    progress.row_count += window.rows.len() as u64;
                    progress.rejected_count += self.apply_trades(entry, window)?;
                }
                Step::Close { batch_id, answers } => {
                    self.settle_batch(batch_id, &answers)?;
                    progress.last_settled = batch_id;
                }
            }
            on_progress(progress);
        }
        Ok(())
    }

    /// Returns the number of rejected rows.
    fn apply_trades(&mut self, entry: IndexedEntry, window: Window) -> Result<u64, ReplayError> {
        let replies = self.apply_indexed(entry)?;
        let group_acks = replies.into_iter().map(|reply| match reply.outcome {
            Outcome::Applied(Receipt::Trades(acks)) => Ok(acks),
            outcome => Err(ReplayError::NotApplied { operation: "a trade group", outcome }),
        });
        let group_acks = group_acks.collect::<Result<Vec<_>, _>>()?;
        let exceptions = group_acks.iter().flat_map(|acks| &acks.exceptions);
        let rejected_count =
            exceptions.filter(|(_, ack)| matches!(ack, TradeAck::Rejected(_))).count()
                + (window.rows.len() - window.log_order.len());
        let answered = Arc::new(AnsweredWindow { window, group_acks });
        send_to_stage(&self.result_sender, ResultMessage::Trades(Arc::clone(&answered)))?;
        send_to_stage(&self.ack_sender, answered)?;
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
        for reply in self.apply_entry(Entry::Commands(authorisations.collect()), &mut |_| {})? {
            expect_applied("a batch authorisation", reply.outcome)?;
        }

        let mut timings = BatchTimings::default();
        let mut running_step = (None, start);
        self.apply_entry(Entry::CloseFunding { batch_id }, &mut |next_step| {
            let (step, step_start) =
                std::mem::replace(&mut running_step, (next_step, Instant::now()));
            let elapsed_us = step_start.elapsed().as_micros() as u64;
            match step {
                Some(kairn_ledger::Step::Exclusion) => timings.exclusion_us = elapsed_us,
                Some(kairn_ledger::Step::Readmission) => timings.readmission_us = elapsed_us,
                None => {}
            }
        })?;
        let settle = self.ledger.build_settle_entry().expect("funding has closed");
        self.apply_entry(settle, &mut |_| {})?;
        timings.finality_ms = start.elapsed().as_millis() as u64;
        send_to_stage(&self.result_sender, ResultMessage::Timings(batch_id, timings))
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

    fn apply_entry(
        &mut self,
        entry: Entry,
        on_step: &mut dyn FnMut(Option<kairn_ledger::Step>),
    ) -> Result<Vec<Reply>, ReplayError> {
        let entry = prepare_entry(entry, self.get_admission().directory(), SignatureCheck::Skip);
        let output = self.ledger.apply_prepared(entry, on_step)?;
        self.publish_events()?;
        Ok(output.replies)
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
        let events = self.ledger.events().clone();
        if events.is_empty() {
            return Ok(());
        }
        let decoded = Job::spawn(move || decode_events(&events));
        send_to_stage(&self.result_sender, ResultMessage::Events(self.ledger.log_index(), decoded))
    }
}

fn decode_events(events: &EventBuffer) -> DecodedEvents {
    events.iter().map(|(stream, event)| Ok((stream, decode(event)?))).collect()
}
