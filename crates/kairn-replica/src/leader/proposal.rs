//! The commands that wait for the leader.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kairn_api::{Backlog, Pacer, must_wake_sender, wait_for_wake};
use kairn_coordinator::flow::{
    Credit, EntryBytes, ExpectedMatches, FlowId, OrderedQueue, StreamItem,
};
use kairn_gateway::BundledCommand;
use kairn_http::{Hop, HopStats, StateTimes};
use kairn_ledger::Admission;
use kairn_protocol::{Command, CommandStream, GatewayId, NodeEpoch, Principal, SignedCommand};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

/// An entry is full with this much of trade groups, or of other commands. One core prepares it.
const ENTRY_BYTES: u64 = 128 << 10;
/// The least that a command counts for: twice its encoding without the payload. Adding that encoding to
/// each command would reduce the share of light signers, whose groups are the smallest.
const MIN_COMMAND_BYTES: u64 = 192;
/// A row with an id of 52 characters is a little shorter.
const LONG_ROW_BYTES: usize = 80;
/// Under overload each trade group waits this long before it is queued. Light members see no other sign of the
/// overload, and then send fewer and larger groups.
const OVERLOAD_DELAY: Duration = Duration::from_millis(30);
const SHARES_INTERVAL: Duration = Duration::from_millis(100);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(250);
pub(super) const CREDIT_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A command that it drops is sent again by whoever waits for its reply.
#[derive(Default)]
pub(crate) struct ProposalQueue {
    pub(super) queues: Mutex<Queues>,
    /// Signals that an entry is due before [`Self::wait_for_entry`] would look by itself.
    is_entry_due: Notify,
    /// No command is proposed while another task holds this.
    pub(super) gate: tokio::sync::Mutex<()>,
    /// Signals that `Queues::delayed` has got its first group.
    has_delayed_groups: Notify,
    pub expected_matches: Mutex<ExpectedMatches>,
    /// Why heavy trades could not be proposed.
    pub delays: Mutex<StateTimes>,
}

#[derive(Default)]
pub(super) struct Queues {
    pub trades: OrderedQueue<QueuedCommand>,
    pub other: OrderedQueue<QueuedCommand>,
    /// The trade groups that wait for [`OVERLOAD_DELAY`], and until when new ones do.
    delayed: VecDeque<(FlowId, QueuedCommand)>,
    pub delay_end: Option<Instant>,
    /// The origin of the queues' times.
    first_push: Option<Instant>,
    arrival_count: u64,
    /// The bundles since the last entry.
    bundle_count: u64,
    last_push: Option<Instant>,
    pub pacer: Pacer,
    wake_time: Option<Instant>,
}

pub(super) struct QueuedCommand {
    command: BundledCommand,
    row_count: u64,
    arrival_number: u64,
    arrival_time: Instant,
}

impl PartialEq for QueuedCommand {
    fn eq(&self, other: &Self) -> bool {
        self.command == other.command
    }
}

impl StreamItem for QueuedCommand {
    fn get_sequence(&self) -> Option<u64> {
        let command = &self.command.command;
        let is_in_trade_stream =
            CommandStream::from_sequence(command.sequence) == CommandStream::Trades;
        let is_claim =
            command.sequence == NodeEpoch::from_sequence(command.sequence).claim_sequence();
        (command.is_tagged() && is_in_trade_stream == command.is_trade_group() && !is_claim)
            .then_some(command.sequence)
    }

    fn count_rows(&self) -> u64 {
        self.row_count
    }
}

/// Returns what a command counts for in its signer's credit, also if its rows are invalid.
fn count_rows(command: &SignedCommand) -> u64 {
    let row_count = match command.is_trade_group().then(|| command.decode_command()) {
        Some(Ok(Command::SubmitRows(group))) => group.iter_rows().count(),
        Some(Ok(Command::SubmitTrades(group))) => group.iter_rows().count(),
        _ => 0,
    };
    row_count.max(command.payload.len() / LONG_ROW_BYTES) as u64
}

impl Queues {
    fn get_time_ms(&mut self, now: Instant) -> u64 {
        (now - *self.first_push.get_or_insert(now)).as_millis() as u64
    }

    fn push_command(&mut self, flow_id: FlowId, queued: QueuedCommand, now: Instant) {
        let (command, now_ms) = (&queued.command.command, self.get_time_ms(now));
        let queue = if command.is_trade_group() { &mut self.trades } else { &mut self.other };
        let byte_count = MIN_COMMAND_BYTES.max(command.payload.len() as u64);
        queue.push(flow_id, queued, byte_count, now_ms);
    }

    /// Returns when the next entry is due, from `now` on, if a command waits.
    fn find_entry_time(&self, now: Instant) -> Option<Instant> {
        let [trades, other] = [&self.trades, &self.other].map(|it| it.fair_queue.count_bytes());
        let backlog = match (trades, other) {
            (0, 0) => return None,
            (trades, other) if trades + other >= ENTRY_BYTES => Backlog::Full,
            (_, 0) => Backlog::Trades,
            _ => Backlog::Control,
        };
        Some(self.pacer.find_send_time(backlog, now))
    }
}

impl ProposalQueue {
    /// `gateway` is that of the connection, or `None` for a replica.
    pub fn push_commands(
        &self,
        gateway: Option<GatewayId>,
        commands: impl IntoIterator<Item = BundledCommand>,
    ) {
        let commands = Vec::from_iter(commands.into_iter().map(|it| (count_rows(&it.command), it)));
        let (queues, arrival_time) = (&mut *self.queues.lock(), Instant::now());
        queues.last_push = Some(arrival_time);
        queues.bundle_count += 1;
        let was_empty = queues.delayed.is_empty();
        let is_delaying = queues.delay_end > Some(arrival_time);
        for (row_count, command) in commands {
            let flow_id = (command.command.signer, gateway);
            queues.arrival_count += 1;
            let arrival_number = queues.arrival_count;
            let queued = QueuedCommand { command, row_count, arrival_number, arrival_time };
            if is_delaying && queued.command.command.is_trade_group() {
                queues.delayed.push_back((flow_id, queued));
            } else {
                queues.push_command(flow_id, queued, arrival_time);
            }
        }
        if was_empty && !queues.delayed.is_empty() {
            self.has_delayed_groups.notify_one();
        }
        self.wake_proposer(queues, arrival_time);
    }

    /// Takes the ledger's next sequences of the members among `signers`, if their streams are ordered.
    pub fn record_applied_sequences(
        &self,
        admission: &Admission,
        signers: impl Iterator<Item = Principal>,
    ) {
        let queues = &mut *self.queues.lock();
        for signer in signers {
            let Principal::Member(member) = signer else { continue };
            let streams = [
                (CommandStream::Trades, &mut queues.trades),
                (CommandStream::Control, &mut queues.other),
            ];
            for (stream, queue) in streams {
                if let Some(sequence) = admission.get_stream_sequence(member, stream) {
                    queue.record_applied_sequence(member, sequence);
                }
            }
        }
        self.wake_proposer(queues, Instant::now());
    }

    pub(super) async fn release_delayed_groups(&self) {
        loop {
            let wake_time = {
                let (queues, now) = (&mut *self.queues.lock(), Instant::now());
                let get_end = |queued: &QueuedCommand| queued.arrival_time + OVERLOAD_DELAY;
                while let Some((flow_id, queued)) =
                    queues.delayed.pop_front_if(|it| get_end(&it.1) <= now)
                {
                    queues.push_command(flow_id, queued, now);
                }
                self.wake_proposer(queues, now);
                queues.delayed.front().map(|it| get_end(&it.1).max(now + CREDIT_POLL_INTERVAL))
            };
            wait_for_wake(&self.has_delayed_groups, wake_time).await;
        }
    }

    pub(super) async fn update_shares(&self) {
        loop {
            let share_counts = self.expected_matches.lock().list_shares();
            self.queues.lock().trades.fair_queue.set_shares(share_counts);
            tokio::time::sleep(SHARES_INTERVAL).await;
        }
    }

    pub(super) async fn release_expired_commands(&self) {
        loop {
            tokio::time::sleep(EXPIRY_POLL_INTERVAL).await;
            let (queues, now) = (&mut *self.queues.lock(), Instant::now());
            let now_ms = queues.get_time_ms(now);
            queues.trades.release_expired_items(now_ms);
            queues.other.release_expired_items(now_ms);
            self.wake_proposer(queues, now);
        }
    }

    fn wake_proposer(&self, queues: &Queues, now: Instant) {
        if queues.find_entry_time(now).is_some_and(|it| must_wake_sender(queues.wake_time, it, now))
        {
            self.is_entry_due.notify_one();
        }
    }

    pub(super) fn record_commit(&self, proposal_time: Instant) {
        let (queues, now) = (&mut *self.queues.lock(), Instant::now());
        queues.pacer.record_answer(proposal_time, now);
        self.wake_proposer(queues, now);
    }

    /// Returns how long the last entry took to commit.
    pub fn get_commit_duration(&self) -> Duration {
        self.queues.lock().pacer.get_last_round_trip()
    }

    /// Returns whether even the fastest recent commit was slow.
    pub fn is_congested(&self) -> bool {
        !self.queues.lock().pacer.get_excess_delay().is_zero()
    }

    /// Drops the queued commands if none has arrived for `max_age`.
    pub fn expire_commands(&self, max_age: Duration) {
        let mut queues = self.queues.lock();
        if queues.last_push.take_if(|last_push| last_push.elapsed() >= max_age).is_some() {
            queues.trades.clear();
            queues.other.clear();
            queues.delayed.clear();
            (queues.bundle_count, queues.pacer) = Default::default();
        }
    }

    pub(super) async fn wait_for_entry(&self) {
        loop {
            let (now, wake_time) = {
                let (queues, now) = (&mut *self.queues.lock(), Instant::now());
                queues.wake_time = queues.find_entry_time(now);
                (now, queues.wake_time)
            };
            if wake_time == Some(now) {
                return;
            }
            wait_for_wake(&self.is_entry_due, wake_time).await;
        }
    }

    pub(super) fn take_entry(
        &self,
        credit: Credit,
        stats: &mut HopStats,
    ) -> (Vec<BundledCommand>, EntryBytes) {
        let (mut queues, mut commands) = (self.queues.lock(), Vec::new());
        let get_target = |is_allowed| if is_allowed { ENTRY_BYTES } else { 0 };
        let other = queues.other.take_items(get_target(credit.allows_other), false, &mut commands);
        let trade_bytes = get_target(credit.allows_light_trades);
        let trades = queues.trades.take_items(trade_bytes, !credit.allows_trades, &mut commands);
        sort_by_arrival(&mut commands);
        let now = Instant::now();
        for queued in &commands {
            stats.record_duration(Hop::LeaderQueue, now - queued.arrival_time, 1);
        }
        for _ in 0..std::mem::take(&mut queues.bundle_count) {
            stats.count_message(Hop::LeaderQueue);
        }
        (commands.into_iter().map(|it| it.command).collect(), EntryBytes { trades, other })
    }
}

/// In this order an entry repeats whole bundles, which makes its manifest short. A command that arrived
/// before an earlier one of its stream stays behind that.
fn sort_by_arrival(commands: &mut [QueuedCommand]) {
    let mut last_numbers = BTreeMap::new();
    for queued in commands.iter_mut().filter(|it| it.get_sequence().is_some()) {
        let command = &queued.command.command;
        let last_number =
            last_numbers.entry((command.signer, command.is_trade_group())).or_default();
        queued.arrival_number = queued.arrival_number.max(*last_number);
        *last_number = queued.arrival_number;
    }
    commands.sort_by_key(|it| it.arrival_number);
}
