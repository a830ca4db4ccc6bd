//! The commands that wait for the leader, and the task that proposes them within the windows of
//! [`kairn_coordinator::flow`].

use std::time::Duration;

use kairn_api::{Backlog, Pacer, PacerLimits, must_wake_sender, wait_for_wake};
use kairn_consensus::Proposal;
use kairn_coordinator::flow::{
    Credit, EntryBytes, FairQueue, LaneId, NetworkProgress, Windows, compute_batch_allowance,
    compute_batch_limit,
};
use kairn_gateway::BundledCommand;
use kairn_http::{Hop, HopStats};
use kairn_protocol::GatewayId;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc},
    time::Instant,
};

use crate::{node::Node, relay::compute_entry_interval};

/// An entry is full with this much of trade groups, or of other commands. One core prepares it.
const ENTRY_BYTES: u64 = 128 << 10;
/// The least that a command counts for: twice its encoding without the payload. Adding that encoding to
/// each command would reduce the share of light signers, whose groups are the smallest.
const MIN_COMMAND_BYTES: u64 = 192;
/// Estimates the trades of the groups that are not applied yet.
const TYPICAL_TRADE_BYTES: u64 = 24;
/// Signers below their fair share may exceed a batch's allowance by this fraction of its limit, so that
/// they need not wait for the `Freeze` of a full batch to apply.
const LIGHT_EXCESS_DIVISOR: u64 = 16;
/// What a signer may save of its share: about that of a batch, so that it stays light while the batch's
/// allowance and the close make the capacity vary.
const SAVED_BYTES_PER_CORE: u64 = 1 << 20;
/// While a window is full there are no appends, so the leader asks for reports this often.
const REPORT_INTERVAL: Duration = Duration::from_millis(15);
const CREDIT_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The longest time between two entries while commands wait and the windows have room.
const MAX_ENTRY_INTERVAL: Duration = Duration::from_millis(12);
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
}

#[derive(Default)]
struct Queues {
    trades: FairQueue<QueuedCommand>,
    other: FairQueue<QueuedCommand>,
    arrival_count: u64,
    /// The bundles since the last entry.
    bundle_count: u64,
    last_push: Option<Instant>,
    pacer: Pacer,
    wake_time: Option<Instant>,
}

struct QueuedCommand {
    command: BundledCommand,
    arrival_number: u64,
    arrival_time: Instant,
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
    /// Returns when the next entry is due, from `now` on, if a command waits.
    fn find_entry_time(&self, now: Instant) -> Option<Instant> {
        let backlog = match (self.trades.count_bytes(), self.other.count_bytes()) {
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
        let (queues, arrival_time) = (&mut *self.queues.lock(), Instant::now());
        queues.last_push = Some(arrival_time);
        queues.bundle_count += 1;
        for item in commands {
            let (command, lane_id) = (&item.command, (item.command.signer, gateway));
            let queue =
                if command.is_trade_group() { &mut queues.trades } else { &mut queues.other };
            // The longer the queue, the more retries arrive, and every replica would verify each.
            if !queue.iter_items(lane_id).any(|queued| queued.command == item) {
                let byte_count = MIN_COMMAND_BYTES.max(command.payload.len() as u64);
                queues.arrival_count += 1;
                let arrival_number = queues.arrival_count;
                let queued = QueuedCommand { command: item, arrival_number, arrival_time };
                queue.push(lane_id, queued, byte_count);
            }
        }
        self.wake_proposer(queues, arrival_time);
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

    /// Returns whether even the fastest recent commit was slow.
    pub fn is_congested(&self) -> bool {
        !self.queues.lock().pacer.get_excess_delay().is_zero()
    }

    /// Returns to a lane the share that its matches used. A trade costs only its first submitter's share,
    /// because a member that matches for many others would otherwise fall behind without bound.
    pub fn refund_matches(&self, lane_id: LaneId, byte_count: u64) {
        self.queues.lock().trades.refund_bytes(lane_id, byte_count);
    }

    /// Drops the queued commands if none has arrived for `max_age`.
    pub fn expire_commands(&self, max_age: Duration) {
        let mut queues = self.queues.lock();
        if queues.last_push.is_some_and(|last_push| last_push.elapsed() >= max_age) {
            *queues = Queues::default();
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
        let other = queues.other.take_items(get_target(credit.allows_other), &mut commands);
        let trade_bytes = get_target(credit.allows_light_trades);
        let trades = match credit.allows_trades {
            true => queues.trades.take_items(trade_bytes, &mut commands),
            false => queues.trades.take_light_items(trade_bytes, &mut commands),
        };
        // In this order the entry repeats whole bundles, which makes its manifest short.
        commands.sort_unstable_by_key(|it| it.arrival_number);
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

/// Proposes queued commands for as long as this replica leads.
pub(super) async fn propose_commands(node: &Node) {
    let (windows, (sender, receiver)) = (Mutex::default(), mpsc::unbounded_channel());
    tokio::join!(biased; record_commits(node, &windows, receiver), propose_entries(node, &windows, sender));
}

async fn record_commits(
    node: &Node,
    windows: &Mutex<Windows>,
    mut entries: mpsc::UnboundedReceiver<ProposedEntry>,
) {
    while let Some(ProposedEntry { proposal, sum, command_count, time }) = entries.recv().await {
        let index = proposal.await.ok();
        windows.lock().record_commit(index, sum);
        node.proposals.record_commit(time);
        if index.is_some() {
            node.relay.hop_stats.lock().record_message(Hop::Commit, time.elapsed(), command_count);
        }
    }
}

async fn propose_entries(
    node: &Node,
    windows: &Mutex<Windows>,
    entries: mpsc::UnboundedSender<ProposedEntry>,
) {
    let (queue, start) = (&node.proposals, Instant::now());
    let interval = compute_entry_interval(node);
    queue.queues.lock().pacer = Pacer::new(PacerLimits {
        idle_interval: interval,
        busy_interval: interval,
        max_interval: MAX_ENTRY_INTERVAL,
        backoff_percent: ENTRY_BACKOFF_PERCENT,
    });
    let mut last_message = start;
    loop {
        queue.wait_for_entry().await;
        let gate = queue.gate.lock().await;
        let progress = node.consensus.compute_network_progress();
        let queued_bytes = {
            let trades = &mut queue.queues.lock().trades;
            trades.max_saved_bytes = SAVED_BYTES_PER_CORE * node.core_count as u64;
            trades.count_bytes()
        };
        let now_ms = start.elapsed().as_millis() as u64;
        let mut credit = windows.lock().compute_credit(&progress, queued_bytes, now_ms);
        let is_window_full = !(credit.allows_trades && credit.allows_other);
        limit_to_batch_room(&mut credit, node, &windows.lock(), &progress);
        let (commands, bytes) = queue.take_entry(credit, &mut node.relay.hop_stats.lock());
        if commands.is_empty() {
            drop(gate);
            if is_window_full && last_message.elapsed() >= REPORT_INTERVAL {
                last_message = Instant::now();
                node.consensus.request_reports();
            }
            tokio::time::sleep(CREDIT_POLL_INTERVAL).await;
            continue;
        }
        let sum = windows.lock().record_proposal(bytes);
        let proposal = node.consensus.propose(node.broadcast.encode_entry(&commands));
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
    let allowance = compute_batch_allowance(limit, &view, time_ms);
    let proposed_count = windows.count_trade_bytes_after(admission.index) / TYPICAL_TRADE_BYTES;
    // At its own limit the ledger refuses, which tells the member why.
    if admission.collecting_trade_count < ledger_limit {
        let trade_count = admission.collecting_trade_count + proposed_count;
        credit.allows_trades &= trade_count < allowance;
        credit.allows_light_trades &= trade_count < allowance + limit / LIGHT_EXCESS_DIVISOR;
    }
}
