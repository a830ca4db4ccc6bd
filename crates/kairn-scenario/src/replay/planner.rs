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
        mpsc::{Receiver, SyncSender, sync_channel},
    },
};

use hashbrown::HashSet;
use kairn_ledger::{Admission, Directory, PreparedEntry, SignatureCheck, prepare_entry};
use kairn_protocol::{
    BatchId, Command, Entry, IssuerId, MemberId, Principal, Signature, SignedCommand, TradeDate,
    TradeGroup, encode, limits::MAX_GROUP_TRADES,
};

use super::{ReplayError, Window, WindowReceiver, send_to_stage};
use crate::{Action, DEPOSITORY, Scenario, ScenarioEvent, ScheduledTrade, TradeRecordRow};

/// The date of every trade, on which the virtual clock starts.
pub(super) const TRADE_DATE: TradeDate = TradeDate(20_000);
const MAX_ENTRY_EVENTS: usize = 4096;

pub(super) enum Step {
    Events(Receiver<PreparedEntry>),
    Trades { entry: Receiver<PreparedEntry>, groups: Vec<SignedCommand>, window: OrderedWindow },
    Close { batch_id: BatchId, answers: Vec<FundingAnswer> },
}

pub(super) struct OrderedWindow {
    pub(super) window: Window,
    /// The indexes of the valid rows, in log order.
    pub(super) log_order: Vec<u32>,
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
    sender: SyncSender<Step>,
}

/// Replay's commands never leave the process, so they are neither signed nor verified.
pub(super) fn build_unsigned(signer: Principal, sequence: u64, command: &Command) -> SignedCommand {
    let (payload, signature) = (encode(command).into(), Signature([0; 64]));
    SignedCommand { signer, sequence, payload, signature }
}

impl<'a> Planner<'a> {
    pub(super) fn new(
        scenario: &'a Scenario,
        admission: &Admission,
        sender: SyncSender<Step>,
    ) -> Self {
        let issuers = [IssuerId::CENTRAL_BANK, DEPOSITORY].map(Principal::Issuer);
        let signers = scenario.iter_member_ids().map(Principal::Member).chain(issuers);
        Self {
            scenario,
            directory: Arc::clone(admission.directory()),
            next_sequences: signers.map(|it| (it, admission.get_next_sequence(it))).collect(),
            events: scenario.events.iter().peekable(),
            has_stopped_funding: vec![false; scenario.members.len()],
            collecting_batch: BatchId::FIRST,
            sender,
        }
    }

    pub(super) fn run(mut self, windows: WindowReceiver) -> Result<(), ReplayError> {
        let mut last_trade_time_ms = None;
        for window in windows {
            let window = window?;
            let Some(last_row) = window.rows.last() else { continue };
            last_trade_time_ms = Some(last_row.get_time_us() / 1000);
            self.advance_to_batch(window.batch_id)?;
            self.plan_trades(window)?;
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
                    commands.push(build_unsigned(signer, self.take_sequence(signer), &command));
                }
                None => {
                    self.has_stopped_funding[event.member.to_index()] =
                        event.action == Action::StopFunding;
                }
            }
        }
        commands.chunks(MAX_ENTRY_EVENTS).try_for_each(|commands| {
            send_to_stage(&self.sender, Step::Events(self.start_preparing(commands)))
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

    /// Groups the rows by submitter. Rows that repeat a trade id of the window follow all others,
    /// so that the first row of the file is also the first in the log.
    fn plan_trades(&mut self, window: Window) -> Result<(), ReplayError> {
        let member_count = self.scenario.members.len();
        let mut buckets: Vec<Vec<(u32, &ScheduledTrade)>> = vec![Vec::new(); 2 * member_count];
        let mut trade_ids = HashSet::with_capacity(window.rows.len());
        for (row_index, row) in (0..).zip(&window.rows) {
            if let TradeRecordRow::Valid(trade) = row {
                let is_repeat = !trade_ids.insert(trade.trade_id.as_bytes());
                let bucket = usize::from(is_repeat) * member_count + trade.submitter.to_index();
                buckets[bucket].push((row_index, trade));
            }
        }
        drop(trade_ids);
        let mut groups = Vec::new();
        for rows in buckets.iter().flat_map(|bucket| bucket.chunks(MAX_GROUP_TRADES)) {
            let signer = Principal::Member(rows[0].1.submitter);
            let trades = rows.iter().map(|(_, trade)| (trade.trade_id.as_bytes(), trade.terms));
            let command = Command::SubmitTrades(TradeGroup::pack(TRADE_DATE, trades));
            groups.push(build_unsigned(signer, self.take_sequence(signer), &command));
        }
        let log_order = buckets.iter().flatten().map(|(row_index, _)| *row_index).collect();
        let (entry, window) = (self.start_preparing(&groups), OrderedWindow { window, log_order });
        send_to_stage(&self.sender, Step::Trades { entry, groups, window })
    }

    fn take_sequence(&mut self, signer: Principal) -> u64 {
        let next = self.next_sequences.get_mut(&signer).expect("a member or an issuer signs");
        std::mem::replace(next, *next + 1)
    }

    /// Prepares an entry on the thread pool, where the trade ids of several entries hash at once.
    fn start_preparing(&self, commands: &[SignedCommand]) -> Receiver<PreparedEntry> {
        let (entry, directory) = (Entry::Commands(commands.to_vec()), Arc::clone(&self.directory));
        let (sender, receiver) = sync_channel(1);
        rayon::spawn_fifo(move || {
            // The receiver is gone only if the replay has failed.
            let _ = sender.send(prepare_entry(entry, &directory, SignatureCheck::Skip));
        });
        receiver
    }
}
