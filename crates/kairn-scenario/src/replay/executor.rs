//! Sets up a ledger for a scenario, and applies the planned steps to it.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender},
    },
    time::Instant,
};

use kairn_ledger::{
    Admission, Ledger, PreparedEntry, Reply, SettlementOptions, SignatureCheck, prepare_entry,
};
use kairn_protocol::{
    BatchAuthorisation, BatchId, BatchTimings, Command, Digest, Entry, Event, EventBuffer, Genesis,
    MemberAdmission, MemberId, Outcome, Parameters, Principal, Receipt, ReplicaId, ReplicaKey,
    SecretKey, TradeAck, compute_call_digest, decode, encode,
    limits::{MAX_BATCH_TRADES, MAX_GROUP_TRADES},
};

use rayon::prelude::*;

use super::{
    ReplayError, ReplayProgress,
    output::{AnsweredWindow, DecodedEvents, ResultMessage},
    planner::{FundingAnswer, Step, TRADE_DATE, build_unsigned},
    send_to_stage,
    windows::Window,
};
use crate::{
    Scenario,
    jobs::{Job, map_ahead},
};

pub(super) struct Executor<'a> {
    scenario: &'a Scenario,
    ledger: Ledger,
    ack_sender: SyncSender<Arc<AnsweredWindow>>,
    result_sender: SyncSender<ResultMessage>,
}

/// Keys are fixed, so that every replay of a scenario computes the same digests.
fn derive_key(role: &str, name: &str) -> SecretKey {
    SecretKey::from_seed(Digest::hash_value("kairn replay key", &(role, name)).0)
}

fn build_genesis(scenario: &Scenario, is_readmission_enabled: bool, key: &SecretKey) -> Genesis {
    Genesis {
        currency: scenario.settings.currency.clone(),
        rules_version: kairn_protocol::RULES_VERSION,
        time_ms: TRADE_DATE.to_time_ms(),
        operator_key: derive_key("operator", "").public_key(),
        central_bank_key: derive_key("central bank", "").public_key(),
        replicas: vec![ReplicaKey { id: ReplicaId(1), key: key.public_key() }],
        // A row's time fixes its batch, so no quota may defer it.
        parameters: Parameters {
            max_batch_trades: MAX_BATCH_TRADES - MAX_GROUP_TRADES as u32,
            max_pending_trades: u64::MAX,
            retention_days: crate::scenario::MAX_SCENARIO_DAYS + 1,
            ..scenario.build_parameters(is_readmission_enabled)
        },
    }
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
        let mut executor = Self { scenario, ledger, ack_sender, result_sender };
        executor.provision_ledger()?;
        Ok(executor)
    }

    pub(super) fn get_admission(&self) -> &Admission {
        self.ledger.admission()
    }

    pub(super) fn run(
        mut self,
        steps: Receiver<Step>,
        on_progress: &mut dyn FnMut(ReplayProgress),
    ) -> Result<(), ReplayError> {
        let mut progress = ReplayProgress::default();
        for step in steps {
            match step {
                // The ledger may refuse a withdrawal or a deposit, and the run goes on.
                Step::Events(entry) => {
                    drop(self.apply_prepared(entry.wait_for_result(), &mut |_| {})?)
                }
                Step::Trades { entry, window } => {
                    progress.byte_offset = window.end_byte_offset;
                    progress.row_count += window.rows.len() as u64;
                    progress.rejected_count +=
                        self.apply_trades(entry.wait_for_result(), window)?;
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

    fn provision_ledger(&mut self) -> Result<(), ReplayError> {
        let scenario = self.scenario;
        let admissions = scenario.members.iter().map(|member| MemberAdmission {
            bic: member.bic.clone(),
            key: derive_key("member", &member.bic).public_key(),
            recovery_key: derive_key("recovery", &member.bic).public_key(),
        });
        let operator_commands = [
            Command::AdmitIssuer { key: derive_key("depository", "").public_key() },
            Command::AdmitMembers(admissions.collect()),
            Command::SetSchedule { first_close_ms: self.compute_close_time_ms(BatchId::FIRST) },
        ];
        let agreements = scenario
            .iter_member_ids()
            .map(|member| (Principal::Member(member), scenario.build_agreements(member)));
        let commands = (operator_commands.into_iter().chain(scenario.build_listing_commands()))
            .map(|command| (Principal::Operator, command))
            .chain(agreements)
            .chain(scenario.build_opening_deposits());
        let mut sequences = BTreeMap::new();
        let commands = commands.map(|(signer, command)| {
            (signer, *sequences.entry(signer).and_modify(|last| *last += 1).or_insert(1), command)
        });
        let directory = Arc::clone(self.get_admission().directory());
        let entries = map_ahead(commands, move |(signer, sequence, command)| {
            let entry = Entry::Commands(vec![build_unsigned(signer, sequence, encode(&command))]);
            prepare_entry(entry, &directory, SignatureCheck::Skip)
        });
        for entry in entries {
            let mut replies = self.apply_prepared(entry, &mut |_| {})?;
            expect_applied("a set-up command", replies.remove(0).outcome)?;
        }
        Ok(())
    }

    /// Returns the number of rejected rows.
    fn apply_trades(&mut self, entry: PreparedEntry, window: Window) -> Result<u64, ReplayError> {
        let replies = self.apply_prepared(entry, &mut |_| {})?;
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
        let time_ms = self.compute_close_time_ms(batch_id);
        self.ledger.apply(Entry::Freeze { batch_id, time_ms })?;
        self.publish_events()?;
        let events: Vec<_> = self.ledger.events().iter().collect();
        let digests = events.par_iter().with_min_len(8).filter_map(|(stream, event)| {
            let Ok(Event::FundingCalled(call)) = decode(event) else { return None };
            Some(compute_call_digest(batch_id, MemberId(stream.0 as u16 - 1), &call.positions))
        });
        Ok(digests.collect())
    }

    fn compute_close_time_ms(&self, batch_id: BatchId) -> u64 {
        TRADE_DATE.to_time_ms() + batch_id.0 * self.scenario.settings.batch_interval_ms
    }

    fn apply_entry(
        &mut self,
        entry: Entry,
        on_step: &mut dyn FnMut(Option<kairn_ledger::Step>),
    ) -> Result<Vec<Reply>, ReplayError> {
        let entry = prepare_entry(entry, self.get_admission().directory(), SignatureCheck::Skip);
        self.apply_prepared(entry, on_step)
    }

    fn apply_prepared(
        &mut self,
        entry: PreparedEntry,
        on_step: &mut dyn FnMut(Option<kairn_ledger::Step>),
    ) -> Result<Vec<Reply>, ReplayError> {
        let output = self.ledger.apply_prepared(entry, on_step)?;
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
