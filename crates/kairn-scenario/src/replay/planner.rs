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
use kairn_protocol::{
    BatchId, Capability, Command, CommandStream, Entry, MemberId, NodeEpoch, Principal, Rules,
    SignedCommand, TradeKey,
};

use super::{
    commands::{build_unsigned, encode_payload},
    error::{ReplayError, send_to_stage},
    set_up::iter_set_up_commands,
    windows::{BatchPart, Phase, Window, WindowMessage},
};
use crate::{Action, Scenario, ScenarioEvent, ScheduledInstruction, ScheduledTrade, jobs::Job};

/// `E` is a log entry, in the form that it has at one stage of the pipeline.
pub(super) enum Step<E> {
    /// One command that must apply.
    SetUp(E),
    Events(E),
    Instructions(Vec<PlannedInstruction>),
    Trades(E),
    Matches(Vec<PlannedMatches>),
    /// Follows the last of the window's trades and matches.
    EndWindow(Window),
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
            Self::Trades(entry) => Step::Trades(convert(entry)),
            Self::Matches(groups) => Step::Matches(groups),
            Self::EndWindow(window) => Step::EndWindow(window),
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

/// One submitter's group of matches by number. The numbers are known only after the earlier steps.
pub(super) struct PlannedMatches {
    pub(super) trades: Vec<ScheduledTrade>,
    pub(super) sequence: u64,
    /// The key and slot of each trade's id. The stage that assigns the slots sets them.
    pub(super) slots: Vec<(TradeKey, usize)>,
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
    rules: Rules,
    next_sequences: BTreeMap<Principal, u64>,
    /// By member. The rules before [`Capability::OrderedStreams`] have no trade stream.
    next_trade_sequences: Vec<u64>,
    has_stopped_funding: Vec<bool>,
    collecting_batch: BatchId,
    sender: SyncSender<Step<Job<PreparedEntry>>>,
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
            rules: admission.get_active_rules(),
            next_sequences: BTreeMap::new(),
            next_trade_sequences: vec![
                CommandStream::Trades.compute_first_sequence(NodeEpoch(0));
                scenario.members.len()
            ],
            has_stopped_funding: vec![false; scenario.members.len()],
            collecting_batch: BatchId::FIRST,
            sender,
        }
    }

    pub(super) fn run(mut self, windows: Receiver<WindowMessage>) -> Result<(), ReplayError> {
        for (signer, command) in iter_set_up_commands(self.scenario) {
            let command = self.build_command(signer, &command);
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
                Some((signer, command)) => commands.push(self.build_command(signer, &command)),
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
        for Phase { instructions, groups, match_groups } in phases {
            if !instructions.is_empty() {
                let planned = instructions.into_iter().map(|scheduled| {
                    let sequence = self.take_sequence(Principal::Member(scheduled.member));
                    PlannedInstruction { scheduled, sequence, slot: 0 }
                });
                let step = Step::Instructions(planned.collect());
                send_to_stage(&self.sender, step)?;
            }
            let groups = groups.into_iter().map(|(submitter, payload)| {
                build_unsigned(
                    Principal::Member(submitter),
                    self.take_trade_sequence(submitter),
                    payload,
                )
            });
            let groups = groups.collect();
            send_to_stage(&self.sender, Step::Trades(self.start_preparing(groups)))?;
            if !match_groups.is_empty() {
                let planned = match_groups.into_iter().map(|trades| {
                    let sequence = self.take_trade_sequence(trades[0].submitter);
                    PlannedMatches { trades, sequence, slots: Vec::new() }
                });
                let step = Step::Matches(planned.collect());
                send_to_stage(&self.sender, step)?;
            }
        }
        send_to_stage(&self.sender, Step::EndWindow(window))
    }

    fn build_command(&mut self, signer: Principal, command: &Command) -> SignedCommand {
        build_unsigned(signer, self.take_sequence(signer), encode_payload(self.rules, command))
    }

    fn take_trade_sequence(&mut self, member: MemberId) -> u64 {
        if !self.rules.has(Capability::OrderedStreams) {
            return self.take_sequence(Principal::Member(member));
        }
        let next = &mut self.next_trade_sequences[member.to_index()];
        std::mem::replace(next, *next + 1)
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
