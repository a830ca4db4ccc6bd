//! Merges trades, events and batch closes into the steps of the log.
//!
//! A batch's events are logged before its trades. That is equivalent to time order, because
//! admitting a trade neither reads nor changes an account.

use std::{
    collections::BTreeMap,
    iter::Peekable,
    slice,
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
    windows::{PackedWindow, Window, WindowMessage},
};
use crate::{Action, Scenario, ScenarioEvent, jobs::Job};

const MAX_ENTRY_EVENTS: usize = 4096;

/// `E` is a log entry, in the form that it has at one stage of the pipeline.
pub(super) enum Step<E> {
    /// One command that must apply.
    SetUp(E),
    Events(E),
    Trades {
        entry: E,
        window: Window,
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
            Self::Trades { entry, window } => Step::Trades { entry: convert(entry), window },
            Self::Close { batch_id, answers } => Step::Close { batch_id, answers },
        }
    }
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
    events: Peekable<slice::Iter<'a, ScenarioEvent>>,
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
            events: scenario.events.iter().peekable(),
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
        let mut last_trade_time_ms = None;
        for window in windows {
            let packed = window?.wait_for_result();
            last_trade_time_ms = packed.0.rows.last().map(|row| row.get_time_us() / 1000);
            self.advance_to_batch(packed.0.batch_id)?;
            self.plan_trades(packed)?;
        }
        self.advance_to_batch(self.scenario.compute_last_batch(last_trade_time_ms).next())
    }

    /// Closes every batch before `batch_id`, and plans the events up to the end of `batch_id`.
    fn advance_to_batch(&mut self, batch_id: BatchId) -> Result<(), ReplayError> {
        self.plan_events()?;
        while self.collecting_batch < batch_id {
            self.plan_close()?;
            self.plan_events()?;
        }
        Ok(())
    }

    fn plan_events(&mut self) -> Result<(), ReplayError> {
        let (scenario, batch_id) = (self.scenario, self.collecting_batch);
        let mut commands = Vec::new();
        while let Some(event) =
            self.events.next_if(|event| scenario.compute_batch_id(event.time_ms) == batch_id)
        {
            match event.to_command() {
                Some((signer, command)) => {
                    commands.push(build_unsigned(
                        signer,
                        self.take_sequence(signer),
                        encode(&command),
                    ));
                }
                None => {
                    self.has_stopped_funding[event.member.to_index()] =
                        event.action == Action::StopFunding;
                }
            }
        }
        commands.chunks(MAX_ENTRY_EVENTS).try_for_each(|commands| {
            send_to_stage(&self.sender, Step::Events(self.start_preparing(commands.to_vec())))
        })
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

    fn plan_trades(&mut self, (window, payloads): PackedWindow) -> Result<(), ReplayError> {
        let groups = payloads.into_iter().map(|(submitter, payload)| {
            let signer = Principal::Member(submitter);
            build_unsigned(signer, self.take_sequence(signer), payload)
        });
        let groups = groups.collect();
        let entry = self.start_preparing(groups);
        send_to_stage(&self.sender, Step::Trades { entry, window })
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
