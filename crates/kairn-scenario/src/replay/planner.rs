//! Merges trades, events and batch closes into the steps of the log.
//!
//! Within a batch, events and trades are not logged in time order. That changes no result, because
//! admitting or instructing a trade neither reads nor changes an account.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender},
    },
};

use kairn_ledger::{Admission, Directory, PreparedEntry, SignatureCheck, prepare_entry};
use kairn_protocol::{BatchId, Entry, MemberId, Principal, Signature, SignedCommand, encode};

use super::{
    ReplayError, send_to_stage,
    set_up::iter_set_up_commands,
    windows::{BatchPart, Phase, Window, WindowMessage},
};
use crate::{Action, Scenario, ScenarioEvent, ScheduledInstruction, jobs::Job};

/// `E` is a log entry, in the form that it has at one stage of the pipeline.
pub(super) enum Step<E> {
    /// One command that must apply.
    SetUp(E),
    Events(E),
    Instructions(Vec<PlannedInstruction>),
    Trades {
        entry: E,
        /// Present in the window's last entry.
        window: Option<Window>,
    },
    Close {
        batch_id: BatchId,
        answers: Vec<FundingAnswer>,
    },
}

impl<E> Step<E> {
    pub(super) fn map_entry<F>(self, convert: impl FnOnce(E) -> F) -> Step<F> {
        match self {
            Self::SetUp(entry) => Step::SetUp(convert(entry)),
            Self::Events(entry) => Step::Events(convert(entry)),
            Self::Instructions(instructions) => Step::Instructions(instructions),
            Self::Trades { entry, window } => Step::Trades { entry: convert(entry), window },
            Self::Close { batch_id, answers } => Step::Close { batch_id, answers },
        }
    }
}

/// Its command depends on the trade's number, which is known only after the earlier steps.
pub(super) struct PlannedInstruction {
    pub(super) scheduled: ScheduledInstruction,
    pub(super) sequence: u64,
    /// Of the trade id. The stage that assigns the slots sets it.
    pub(super) slot: usize,
}

/// A batch authorisation, but for the call digest, which is known only after the freeze.
pub(super) struct FundingAnswer {
    pub(super) member: MemberId,
    pub(super) sequence: u64,
    pub(super) cash_cap: u64,
}

pub(super) struct Planner<'a> {
    scenario: &'a Scenario,
    directory: Arc<Directory>,
    next_sequences: BTreeMap<Principal, u64>,
    has_stopped_funding: Vec<bool>,
    collecting_batch: BatchId,
    sender: SyncSender<Step<Job<PreparedEntry>>>,
}

/// Replay's commands never leave the process, so they are neither signed nor verified.
pub(super) fn build_unsigned(signer: Principal, sequence: u64, payload: Vec<u8>) -> SignedCommand {
    SignedCommand { signer, sequence, payload: payload.into(), signature: Signature([0; 64]) }
}

impl<'a> Planner<'a> {
    pub(super) fn new(
        scenario: &'a Scenario,
        admission: &Admission,
        sender: SyncSender<Step<Job<PreparedEntry>>>,
    ) -> Self {
        Self {
            scenario,
            directory: Arc::clone(admission.directory()),
            next_sequences: BTreeMap::new(),
            has_stopped_funding: vec![false; scenario.members.len()],
            collecting_batch: BatchId::FIRST,
            sender,
        }
    }

    pub(super) fn run(mut self, windows: Receiver<WindowMessage>) -> Result<(), ReplayError> {
        for (signer, command) in iter_set_up_commands(self.scenario) {
            let command = build_unsigned(signer, self.take_sequence(signer), encode(&command));
            send_to_stage(&self.sender, Step::SetUp(self.start_preparing(vec![command])))?;
        }
        for message in windows {
            let (batch_id, part) = message?;
            self.advance_to_batch(batch_id)?;
            match part {
                BatchPart::Events(events) => self.plan_events(&events)?,
                BatchPart::Trades(job) => self.plan_trades(job.wait_for_result())?,
            }
        }
        let drain_batches = self.scenario.settings.drain_batches;
        self.advance_to_batch(BatchId(self.collecting_batch.0.saturating_add(drain_batches)).next())
    }

    /// Closes every batch before `batch_id`.
    fn advance_to_batch(&mut self, batch_id: BatchId) -> Result<(), ReplayError> {
        while self.collecting_batch < batch_id {
            self.plan_close()?;
        }
        Ok(())
    }

    fn plan_events(&mut self, events: &[ScenarioEvent]) -> Result<(), ReplayError> {
        let mut commands = Vec::new();
        for event in events {
            match event.to_command() {
                Some((signer, command)) => {
                    let sequence = self.take_sequence(signer);
                    commands.push(build_unsigned(signer, sequence, encode(&command)));
                }
                None => {
                    self.has_stopped_funding[event.member.to_index()] =
                        event.action == Action::StopFunding;
                }
            }
        }
        send_to_stage(&self.sender, Step::Events(self.start_preparing(commands)))
    }

    fn plan_close(&mut self) -> Result<(), ReplayError> {
        let mut answers = Vec::new();
        for member in self.scenario.iter_member_ids() {
            if let Some(cash_cap) = self.scenario.members[member.to_index()].batch_cash_limit
                && !self.has_stopped_funding[member.to_index()]
            {
                let sequence = self.take_sequence(Principal::Member(member));
                answers.push(FundingAnswer { member, sequence, cash_cap });
            }
        }
        let batch_id = self.collecting_batch;
        self.collecting_batch = batch_id.next();
        send_to_stage(&self.sender, Step::Close { batch_id, answers })
    }

    fn plan_trades(&mut self, (window, phases): (Window, Vec<Phase>)) -> Result<(), ReplayError> {
        let (mut window, phase_count) = (Some(window), phases.len());
        for (number, Phase { instructions, groups }) in (1..).zip(phases) {
            if !instructions.is_empty() {
                let planned = instructions.into_iter().map(|scheduled| {
                    let sequence = self.take_sequence(Principal::Member(scheduled.member));
                    PlannedInstruction { scheduled, sequence, slot: 0 }
                });
                let step = Step::Instructions(planned.collect());
                send_to_stage(&self.sender, step)?;
            }
            let groups = groups.into_iter().map(|(submitter, payload)| {
                let signer = Principal::Member(submitter);
                build_unsigned(signer, self.take_sequence(signer), payload)
            });
            let groups = groups.collect();
            let (entry, window) =
                (self.start_preparing(groups), window.take_if(|_| number == phase_count));
            send_to_stage(&self.sender, Step::Trades { entry, window })?;
        }
        Ok(())
    }

    fn take_sequence(&mut self, signer: Principal) -> u64 {
        let next = self.next_sequences.entry(signer).or_insert(1);
        std::mem::replace(next, *next + 1)
    }

    /// Prepares an entry on the thread pool, where the trade ids of several entries hash at once.
    fn start_preparing(&self, commands: Vec<SignedCommand>) -> Job<PreparedEntry> {
        let (entry, directory) = (Entry::Commands(commands), Arc::clone(&self.directory));
        Job::spawn(move || prepare_entry(entry, &directory, SignatureCheck::Skip))
    }
}
