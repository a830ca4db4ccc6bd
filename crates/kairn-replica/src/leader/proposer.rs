//! The leader's task that proposes the queued commands, within the windows of [`kairn_coordinator::flow`].

use std::time::Duration;

use kairn_api::{Pacer, PacerLimits};
use kairn_consensus::Proposal;
use kairn_coordinator::flow::{
    Credit, EntryBytes, NetworkProgress, Windows, compute_batch_limit, compute_pacing_budget,
    fit_batch_to_backlog, fit_unsettled_to_memory,
};
use kairn_http::Hop;
use parking_lot::Mutex;
use tokio::{sync::mpsc, time::Instant};

use super::{date::propose_date_before_trades, proposal::CREDIT_POLL_INTERVAL};
use crate::{
    node::Node,
    pipeline::count_backlog_trades,
    relay::{compute_entry_interval, encode_entry},
};

/// Estimates the trades of the groups that are not applied yet.
const TYPICAL_TRADE_BYTES: u64 = 24;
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
/// The delay lasts this long after an overload, which might otherwise start again at once.
const OVERLOAD_DELAY_DURATION: Duration = Duration::from_secs(1);
/// With fewer members, their groups cost too little for that delay to pay off.
const MIN_DELAYED_MEMBERS_PER_CORE: usize = 100;
/// While a window is full there are no appends, so the leader asks for reports this often.
const REPORT_INTERVAL: Duration = Duration::from_millis(15);
/// The longest time between two entries while commands wait and the windows have room.
const MAX_ENTRY_INTERVAL: Duration = Duration::from_millis(12);
const TOLERATED_COMMIT_DELAY: Duration = Duration::from_millis(3);
const ENTRY_BACKOFF_PERCENT: u32 = 100;
/// Once every entry is committed, the next waits only this long for each command of the last one. Below
/// 4,000 commands a second the replicas are nearly idle, so the leader then proposes at once.
const IDLE_INTERVAL_PER_COMMAND: Duration = Duration::from_micros(250);

/// An entry whose commit is awaited.
struct ProposedEntry {
    proposal: Proposal,
    /// The result of [`Windows::record_proposal`].
    sum: EntryBytes,
    command_count: usize,
    pub time: Instant,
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
        limit_to_batch_capacity(&mut credit, node, &windows.lock(), &progress);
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

fn limit_to_batch_capacity(
    credit: &mut Credit,
    node: &Node,
    windows: &Windows,
    progress: &NetworkProgress,
) {
    let admission = *node.progress.admission.borrow();
    let ledger_limit = u64::from(node.directory.read().parameters().max_batch_trades);
    let max_count = progress.max_batch_trades.unwrap_or(u64::MAX).min(ledger_limit);
    let view = *node.progress.pipeline.borrow();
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
    let allowance = compute_pacing_budget(reduced_limit, &view, time_ms);
    let proposed_count = windows.count_trade_bytes_after(admission.index) / TYPICAL_TRADE_BYTES;
    // At its own limit the ledger refuses, which tells the member why.
    if admission.collecting_trade_count < ledger_limit {
        let trade_count = admission.collecting_trade_count + proposed_count;
        credit.allows_trades &= trade_count < allowance;
        credit.allows_light_trades &= trade_count < allowance + limit / LIGHT_EXCESS_DIVISOR;
    }
}
