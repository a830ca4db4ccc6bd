//! The commands that wait for the leader, and the task that proposes them within the windows of
//! [`kairn_coordinator::flow`].

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kairn_api::{Backlog, Pacer, PacerLimits, must_wake_sender, wait_for_wake};
use kairn_consensus::Proposal;
use kairn_coordinator::flow::{
    Credit, EntryBytes, ExpectedMatches, LaneId, NetworkProgress, OrderedQueue, StreamItem,
    Windows, compute_batch_allowance, compute_batch_limit, fit_batch_to_backlog,
    fit_unsettled_to_memory,
};
use kairn_gateway::BundledCommand;
use kairn_http::{Hop, HopStats, StateTimes};
use kairn_ledger::Admission;
use kairn_protocol::{Command, CommandStream, GatewayId, NodeEpoch, Principal, SignedCommand};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc},
    time::Instant,
};

use super::date::propose_date_before_trades;
use crate::{
    node::Node,
    pipeline::count_backlog_trades,
    relay::{compute_entry_interval, encode_entry},
};

/// An entry is full with this much of trade groups, or of other commands. One core prepares it.
const ENTRY_BYTES: u64 = 128 << 10;
/// The least that a command counts for: twice its encoding without the payload. Adding that encoding to
/// each command would reduce the share of light signers, whose groups are the smallest.
const MIN_COMMAND_BYTES: u64 = 192;
/// Estimates the trades of the groups that are not applied yet.
const TYPICAL_TRADE_BYTES: u64 = 24;
/// A row with an id of 52 characters is a little shorter.
const LONG_ROW_BYTES: usize = 80;
/// Signers below their fair share may exceed a batch's allowance by this fraction of its limit, so that
/// they need not wait for the `Freeze` of a full batch to apply.
const LIGHT_EXCESS_DIVISOR: u64 = 16;
/// The credit that all members together may save: a few seconds of their shares, so that they stay light while a close
/// lowers the capacity. Heavy members get nothing while the others spend it at the start of an overload.
const SAVED_ROWS_PER_CORE: u64 = 1 << 20;
/// The credit is divided among at least this many members.
const MIN_SAVING_MEMBERS: u64 = 64;
/// With fewer cores, admitting trades during a close would delay the close by as much as it gains.
const MIN_OVERLAPPING_CORES: usize = 4;
/// Under overload each trade group waits this long before it is queued. Light members see no other sign of the
/// overload, and then send fewer and larger groups.
const OVERLOAD_DELAY: Duration = Duration::from_millis(30);
/// The delay lasts this long after an overload, which might otherwise start again at once.
const OVERLOAD_DELAY_DURATION: Duration = Duration::from_secs(1);
/// With fewer members, their groups cost too little for that delay to pay off.
const MIN_DELAYED_MEMBERS_PER_CORE: usize = 100;
/// While a window is full there are no appends, so the leader asks for reports this often.
const REPORT_INTERVAL: Duration = Duration::from_millis(15);
const SHARES_INTERVAL: Duration = Duration::from_millis(100);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(250);
const CREDIT_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The longest time between two entries while commands wait and the windows have room.
const MAX_ENTRY_INTERVAL: Duration = Duration::from_millis(12);
const TOLERATED_COMMIT_DELAY: Duration = Duration::from_millis(3);
const ENTRY_BACKOFF_PERCENT: u32 = 100;
/// Once every entry is committed, the next waits only this long for each command of the last one. Below
/// 4,000 commands a second the replicas are nearly idle, so the leader then proposes at once.
const IDLE_INTERVAL_PER_COMMAND: Duration = Duration::from_micros(250);

/// A command that it drops is sent again by whoever waits for its reply.
#[derive(Default)]
pub(crate) struct ProposalQueue {
    queues: Mutex<Queues>,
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
struct Queues {
    trades: OrderedQueue<QueuedCommand>,
    other: OrderedQueue<QueuedCommand>,
    /// The trade groups that wait for [`OVERLOAD_DELAY`], and until when new ones do.
    delayed: VecDeque<(LaneId, QueuedCommand)>,
    delay_end: Option<Instant>,
    /// The origin of the queues' times.
    first_push: Option<Instant>,
    arrival_count: u64,
    /// The bundles since the last entry.
    bundle_count: u64,
    last_push: Option<Instant>,
    pacer: Pacer,
    wake_time: Option<Instant>,
}

struct QueuedCommand {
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

/// An entry whose commit is awaited.
struct ProposedEntry {
    proposal: Proposal,
    /// The result of [`Windows::record_proposal`].
    sum: EntryBytes,
    command_count: usize,
    time: Instant,
}

impl Queues {
    fn get_time_ms(&mut self, now: Instant) -> u64 {
        (now - *self.first_push.get_or_insert(now)).as_millis() as u64
    }

    fn push_command(&mut self, lane_id: LaneId, queued: QueuedCommand, now: Instant) {
        let (command, now_ms) = (&queued.command.command, self.get_time_ms(now));
        let queue = if command.is_trade_group() { &mut self.trades } else { &mut self.other };
        let byte_count = MIN_COMMAND_BYTES.max(command.payload.len() as u64);
        queue.push(lane_id, queued, byte_count, now_ms);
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
            let lane_id = (command.command.signer, gateway);
            queues.arrival_count += 1;
            let arrival_number = queues.arrival_count;
            let queued = QueuedCommand { command, row_count, arrival_number, arrival_time };
            if is_delaying && queued.command.command.is_trade_group() {
                queues.delayed.push_back((lane_id, queued));
            } else {
                queues.push_command(lane_id, queued, arrival_time);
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

    async fn release_delayed_groups(&self) {
        loop {
            let wake_time = {
                let (queues, now) = (&mut *self.queues.lock(), Instant::now());
                let get_end = |queued: &QueuedCommand| queued.arrival_time + OVERLOAD_DELAY;
                while let Some((lane_id, queued)) =
                    queues.delayed.pop_front_if(|it| get_end(&it.1) <= now)
                {
                    queues.push_command(lane_id, queued, now);
                }
                self.wake_proposer(queues, now);
                queues.delayed.front().map(|it| get_end(&it.1).max(now + CREDIT_POLL_INTERVAL))
            };
            wait_for_wake(&self.has_delayed_groups, wake_time).await;
        }
    }

    async fn update_shares(&self) {
        loop {
            let share_counts = self.expected_matches.lock().list_shares();
            self.queues.lock().trades.fair_queue.set_shares(share_counts);
            tokio::time::sleep(SHARES_INTERVAL).await;
        }
    }

    async fn release_expired_commands(&self) {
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

    fn record_commit(&self, proposal_time: Instant) {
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

    async fn wait_for_entry(&self) {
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

    fn take_entry(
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

/// Proposes queued commands for as long as this replica leads.
pub(super) async fn propose_commands(node: &Node) {
    let (windows, (sender, receiver)) = (Mutex::default(), mpsc::unbounded_channel());
    let start = Instant::now();
    tokio::join!(biased; record_commits(node, &windows, start, receiver), propose_entries(node, &windows, start, sender), node.proposals.release_expired_commands(), node.proposals.release_delayed_groups(), node.proposals.update_shares());
}

async fn record_commits(
    node: &Node,
    windows: &Mutex<Windows>,
    start: Instant,
    mut entries: mpsc::UnboundedReceiver<ProposedEntry>,
) {
    while let Some(ProposedEntry { proposal, sum, command_count, time }) = entries.recv().await {
        let index = proposal.await.ok();
        windows.lock().record_commit(index, sum);
        node.proposals.record_commit(time);
        if index.is_some() {
            let [duration_ms, now_ms] = [time, start].map(|it| it.elapsed().as_millis() as u64);
            windows.lock().record_commit_time(duration_ms, now_ms);
            node.relay.hop_stats.lock().record_message(Hop::Commit, time.elapsed(), command_count);
        }
    }
}

async fn propose_entries(
    node: &Node,
    windows: &Mutex<Windows>,
    start: Instant,
    entries: mpsc::UnboundedSender<ProposedEntry>,
) {
    let (queue, interval) = (&node.proposals, compute_entry_interval(node));
    queue.queues.lock().trades.reset_cursors();
    queue.queues.lock().other.reset_cursors();
    queue.queues.lock().pacer = Pacer::new(PacerLimits {
        idle_interval: interval,
        busy_interval: interval,
        max_interval: MAX_ENTRY_INTERVAL,
        tolerated_delay: TOLERATED_COMMIT_DELAY,
        backoff_percent: ENTRY_BACKOFF_PERCENT,
    });
    windows.lock().max_settlement_bytes = count_backlog_trades(node) as u64 * TYPICAL_TRADE_BYTES;
    windows.lock().overlaps_close = node.core_count >= MIN_OVERLAPPING_CORES;
    let (mut last_message, mut proposed_date) = (start, None);
    loop {
        queue.wait_for_entry().await;
        let gate = queue.gate.lock().await;
        let progress = node.consensus.compute_network_progress();
        let member_count = MIN_SAVING_MEMBERS.max(node.directory.read().member_count() as u64);
        let queued_bytes = {
            let trades = &mut queue.queues.lock().trades;
            trades.fair_queue.max_saved_rows =
                SAVED_ROWS_PER_CORE * node.core_count as u64 / member_count;
            trades.count_bytes()
        };
        let now_ms = start.elapsed().as_millis() as u64;
        let mut credit = windows.lock().compute_credit(&progress, queued_bytes, now_ms);
        if credit.is_overloaded
            && member_count as usize >= MIN_DELAYED_MEMBERS_PER_CORE * node.core_count
        {
            queue.queues.lock().delay_end = Some(Instant::now() + OVERLOAD_DELAY_DURATION);
        }
        let is_window_full = !(credit.allows_trades && credit.allows_other);
        let window_cause = (!credit.allows_trades).then(|| windows.lock().get_delay_cause());
        limit_to_batch_room(&mut credit, node, &windows.lock(), &progress);
        let cause = window_cause.or((!credit.allows_trades).then_some("batch"));
        if !propose_date_before_trades(node, &mut proposed_date) {
            (credit.allows_trades, credit.allows_light_trades) = (false, false);
        }
        let (commands, bytes) = queue.take_entry(credit, &mut node.relay.hop_stats.lock());
        if commands.is_empty() {
            drop(gate);
            if is_window_full && last_message.elapsed() >= REPORT_INTERVAL {
                last_message = Instant::now();
                node.consensus.request_reports();
            }
            queue.delays.lock().set_state(cause, Instant::now());
            tokio::time::sleep(CREDIT_POLL_INTERVAL).await;
            queue.delays.lock().set_state(None, Instant::now());
            continue;
        }
        let sum = windows.lock().record_proposal(bytes);
        let proposal = node.consensus.propose(encode_entry(node, &commands));
        drop(gate);
        last_message = Instant::now();
        let command_count = commands.len();
        let _ = entries.send(ProposedEntry { proposal, sum, command_count, time: last_message });
        let pacer = &mut queue.queues.lock().pacer;
        pacer.limits.idle_interval = interval.min(IDLE_INTERVAL_PER_COMMAND * command_count as u32);
        pacer.record_send(last_message);
    }
}

fn limit_to_batch_room(
    credit: &mut Credit,
    node: &Node,
    windows: &Windows,
    progress: &NetworkProgress,
) {
    let admission = *node.admission_progress.borrow();
    let ledger_limit = u64::from(node.directory.read().parameters().max_batch_trades);
    let max_count = progress.max_batch_trades.unwrap_or(u64::MAX).min(ledger_limit);
    let view = *node.pipeline.borrow();
    let limit = compute_batch_limit(node.core_count, max_count, view.is_paused);
    let time = node.consensus.get_majority_time();
    let time_ms = time.map_or_else(|| node.consensus.get_own_time_ms(), |time| time.time_ms);
    let max_unsettled_count = match node.config.tuning.max_unsettled_trades {
        0 => progress.max_batch_trades.map_or(u64::MAX, fit_unsettled_to_memory),
        count => count,
    };
    let earlier_count =
        admission.unsettled_trade_count.saturating_sub(admission.collecting_trade_count);
    let reduced_limit = fit_batch_to_backlog(limit, earlier_count, max_unsettled_count);
    let allowance = compute_batch_allowance(reduced_limit, &view, time_ms);
    let proposed_count = windows.count_trade_bytes_after(admission.index) / TYPICAL_TRADE_BYTES;
    // At its own limit the ledger refuses, which tells the member why.
    if admission.collecting_trade_count < ledger_limit {
        let trade_count = admission.collecting_trade_count + proposed_count;
        credit.allows_trades &= trade_count < allowance;
        credit.allows_light_trades &= trade_count < allowance + limit / LIGHT_EXCESS_DIVISOR;
    }
}
