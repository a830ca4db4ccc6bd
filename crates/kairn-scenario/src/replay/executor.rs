//! Sets up a ledger for a scenario, and applies the planned steps to it.

use std::{
    sync::mpsc::{Receiver, SyncSender},
    time::Instant,
};

use kairn_ledger::{
    Admission, Ledger, PreparedEntry, Reply, SettlementOptions, SignatureCheck, prepare_entry,
};
use kairn_protocol::{
    BatchAuthorisation, BatchId, BatchTimings, Command, Digest, Entry, Event, Genesis,
    MemberAdmission, Outcome, Parameters, Principal, Receipt, RecordedCommand, ReplicaId,
    ReplicaKey, SecretKey, SignedCommand, StreamId, TradeAck, compute_call_digest, decode,
    limits::{MAX_BATCH_TRADES, MAX_GROUP_TRADES},
};

use super::{
    ReplayError, ReplayProgress,
    output::{AckMessage, ResultMessage},
    planner::{FundingAnswer, OrderedWindow, Step, TRADE_DATE, build_unsigned},
    send_to_stage,
};
use crate::{CollectError, Scenario};

pub(super) struct Executor<'a> {
    scenario: &'a Scenario,
    ledger: Ledger,
    ack_sender: SyncSender<AckMessage>,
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
        ack_sender: SyncSender<AckMessage>,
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
                Step::Events(entry) => drop(self.apply_prepared(entry.recv()?, &mut |_| {})?),
                Step::Trades { entry, groups, window } => {
                    progress.byte_offset = window.window.end_byte_offset;
                    progress.row_count += window.window.rows.len() as u64;
                    progress.rejected_count += self.apply_trades(entry.recv()?, groups, window)?;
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
        for (signer, command) in commands {
            expect_applied("a set-up command", self.ledger.execute(signer, &command))?;
            self.publish_events(self.decode_events()?)?;
        }
        Ok(())
    }

    /// Returns the number of rejected rows.
    fn apply_trades(
        &mut self,
        entry: PreparedEntry,
        groups: Vec<SignedCommand>,
        window: OrderedWindow,
    ) -> Result<u64, ReplayError> {
        let replies = self.apply_prepared(entry, &mut |_| {})?;
        let mut group_acks = Vec::new();
        let mut events = Vec::new();
        for (command, Reply { index_in_entry, outcome, .. }) in groups.into_iter().zip(replies) {
            let Outcome::Applied(Receipt::Trades(acks)) = &outcome else {
                return Err(ReplayError::NotApplied { operation: "a trade group", outcome });
            };
            group_acks.push(acks.clone());
            let stream = command.signer.stream_id();
            let recorded = RecordedCommand { index_in_entry, command, outcome };
            events.push((stream, Event::CommandRecorded(Box::new(recorded))));
        }
        self.publish_events(events)?;
        let exceptions = group_acks.iter().flat_map(|acks| &acks.exceptions);
        let rejected_count =
            exceptions.filter(|(_, ack)| matches!(ack, TradeAck::Rejected(_))).count()
                + (window.window.rows.len() - window.log_order.len());
        send_to_stage(&self.ack_sender, AckMessage { window, group_acks })?;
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
            build_unsigned(Principal::Member(*member), *sequence, &command)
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
        let events = self.decode_events()?;
        let calls = events.iter().filter_map(|(_, event)| match event {
            Event::FundingCalled(call) => Some(call),
            _ => None,
        });
        let call_digests = (self.scenario.iter_member_ids().zip(calls))
            .map(|(member, call)| compute_call_digest(batch_id, member, &call.positions))
            .collect();
        self.publish_events(events)?;
        Ok(call_digests)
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
        self.publish_events(self.decode_events()?)?;
        Ok(output.replies)
    }

    /// Returns the events of the last entry.
    fn decode_events(&self) -> Result<Vec<(StreamId, Event)>, CollectError> {
        self.ledger.events().iter().map(|(stream, event)| Ok((stream, decode(event)?))).collect()
    }

    fn publish_events(&self, events: Vec<(StreamId, Event)>) -> Result<(), ReplayError> {
        send_to_stage(&self.result_sender, ResultMessage::Events(self.ledger.log_index(), events))
    }
}
