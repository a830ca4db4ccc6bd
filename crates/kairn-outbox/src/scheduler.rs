//! Chooses the rows of the next group.
//!
//! Rows go in the order of their arrival, with two exceptions. A row that adds no trade, such as a match, goes
//! first, but under overload up to a 16th of the stream is left to the others. A deferred row waits in a *retry queue*,
//! with the later rows of its scope: one counterparty, or all.
//!
//! The ledger defers every new trade of a scope until a group has read the scope's last deferral. So a retry queue sends only
//! once all earlier groups have their results. It then sends one row, and more after each success.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kairn_protocol::{
    Deferral, MemberId, RequestVersion, TradeDate, TradeNumber, limits::MAX_GROUP_TRADES,
};
use tokio::time::Instant;

use crate::row_table::{RowHandle, RowPhase, RowTable};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
/// Each attempt is a log entry, and replicas purge their logs only after a batch has settled.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A delay is this many times as long as the deferrals have lasted. [`Scheduler::end_retry_delays`] ends it.
const RETRY_DELAY_FACTOR: u32 = 3;
const RETRY_QUEUE_GROWTH_FACTOR: usize = 8;
/// A retry queue ends with this `row_limit`, however long it is. It sends one group in a round trip, and rows may arrive faster.
const MAX_RETRY_QUEUE_ROW_LIMIT: usize = RETRY_QUEUE_GROWTH_FACTOR.pow(2) * MAX_GROUP_TRADES;
/// Rows that move to a retry queue fill no group, so this bounds the time under the outbox's lock.
const MAX_VISITS_PER_GROUP: usize = 16 * MAX_GROUP_TRADES;

/// While groups are full, the other rows have this fraction of every second one, ahead of the priority rows.
const RESERVE_DIVISOR: usize = 8;

/// A counterparty, or `None` for all.
type Scope = Option<MemberId>;

struct RetryQueue {
    rows: BTreeSet<RowHandle>,
    deferral: Deferral,
    /// The retry queue sends nothing until every group before this sequence has its result.
    end_sequence: u64,
    /// When the present series of deferrals began.
    start_time: Instant,
    retry_time: Instant,
    /// The most rows of the next attempt.
    row_limit: usize,
    /// Whether an attempt is in flight, and none of its rows has been deferred for this scope.
    is_attempting: bool,
    /// Whether a quota may have been freed since the last attempt was signed.
    has_new_capacity: bool,
}

/// The rows of one group.
#[derive(Default)]
pub(crate) struct Selection {
    pub rows: Vec<RowHandle>,
    /// The date of the rows that are not matches by number.
    pub trade_date: Option<TradeDate>,
    /// Whether a row that was ready did not fit.
    pub is_full: bool,
    /// The rows, where one with optional terms counts twice because it can be twice as long.
    size: usize,
    size_limit: usize,
    /// Unlike `size_limit`, it also splits a request.
    max_size: usize,
    last_version: RequestVersion,
}

impl Selection {
    /// Adds a row if it is `Queued` and overtakes no predecessor, and marks it `Signed`. Returns false if it does not fit.
    fn add_row(&mut self, handle: RowHandle, table: &mut RowTable) -> bool {
        let row = table.get_row_mut(handle).filter(|row| row.phase == RowPhase::Queued);
        let Some(mut row) = row else { return true };
        if let Some(predecessor) = row.row.optional_terms.as_ref().and_then(|terms| terms.after)
            && row.match_number == TradeNumber(0)
        {
            if table.wait_for_predecessor(handle, predecessor) {
                return true;
            }
            row = table.get_row_mut(handle).expect("the handle is current");
        }
        let size = self.size + 1 + usize::from(row.row.optional_terms.is_some());
        // One request is split only where the protocol requires it.
        let limit =
            if row.version == self.last_version { MAX_GROUP_TRADES } else { self.size_limit };
        let date = row.row.trade.trade_date;
        self.is_full |= size > limit.min(self.max_size)
            || (row.match_number == TradeNumber(0) && *self.trade_date.get_or_insert(date) != date);
        if !self.is_full {
            (self.size, self.last_version, row.phase) = (size, row.version, RowPhase::Signed);
            self.rows.push(handle);
        }
        !self.is_full
    }
}

/// Its queues may have handles of rows that are no longer `Queued`, which it skips.
#[derive(Default)]
pub(crate) struct Scheduler {
    priority_rows: VecDeque<RowHandle>,
    /// Whether the next group has a reserve; see [`RESERVE_DIVISOR`].
    is_reserve_due: bool,
    /// How many of the first `priority_rows` go first even then.
    strict_priority_count: usize,
    new_rows: VecDeque<RowHandle>,
    retry_queues: BTreeMap<Scope, RetryQueue>,
    /// Since when a row has been ready.
    ready_time: Option<Instant>,
    /// Whether the last group left a row that was ready.
    has_remainder: bool,
}

impl Scheduler {
    pub fn push_new_row(&mut self, handle: RowHandle, now: Instant) {
        self.new_rows.push_back(handle);
        self.ready_time.get_or_insert(now);
    }

    /// Queues a row that adds no trade, and so needs no quota.
    pub fn push_priority_row(&mut self, handle: RowHandle, now: Instant) {
        self.priority_rows.push_back(handle);
        self.ready_time.get_or_insert(now);
    }

    /// Keeps every other row behind the present priority rows. Call it when those may include older new trades.
    pub fn enforce_priority(&mut self) {
        self.strict_priority_count = self.priority_rows.len();
    }

    /// Queues a row that is older than those of [`Self::push_new_row`].
    pub fn push_older_row(&mut self, handle: RowHandle, now: Instant) {
        self.new_rows.push_front(handle);
        self.ready_time.get_or_insert(now);
    }

    /// Takes a row that a quota has deferred. `end_sequence` follows every group that is signed by now.
    pub fn push_deferred_row(
        &mut self,
        (handle, counterparty): (RowHandle, MemberId),
        deferral: Deferral,
        end_sequence: u64,
        now: Instant,
    ) {
        let scope = (deferral == Deferral::PairQuota).then_some(counterparty);
        let retry_queue = self.retry_queues.entry(scope).or_insert_with(|| RetryQueue {
            rows: BTreeSet::new(),
            deferral,
            end_sequence,
            start_time: now,
            retry_time: now,
            row_limit: 1,
            is_attempting: false,
            has_new_capacity: false,
        });
        let factor = if retry_queue.has_new_capacity { 0 } else { RETRY_DELAY_FACTOR };
        let delay =
            ((now - retry_queue.start_time) * factor).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        (retry_queue.deferral, retry_queue.end_sequence, retry_queue.retry_time) =
            (deferral, end_sequence, now + delay);
        (retry_queue.row_limit, retry_queue.is_attempting) = (1, false);
        // The counterparty's retry queue may have older rows.
        let scope = Some(counterparty).filter(|it| self.retry_queues.contains_key(&Some(*it)));
        self.retry_queues
            .get_mut(&scope)
            .expect("one of the two retry queues exists")
            .rows
            .insert(handle);
    }

    /// Lets each retry queue send without its delay, because a quota may have been freed.
    pub fn end_retry_delays(&mut self, now: Instant) {
        for retry_queue in self.retry_queues.values_mut() {
            (retry_queue.retry_time, retry_queue.has_new_capacity) =
                (retry_queue.retry_time.min(now), true);
        }
    }

    /// Notes that each group before `unread_sequence` has its result. A retry queue that keeps up ends.
    pub fn finish_attempts(&mut self, unread_sequence: u64, table: &RowTable, now: Instant) {
        let has_ended = |_: &Scope, retry_queue: &mut RetryQueue| {
            if !retry_queue.is_attempting || retry_queue.end_sequence > unread_sequence {
                return false;
            }
            (retry_queue.is_attempting, retry_queue.start_time) = (false, now);
            retry_queue.row_limit *= RETRY_QUEUE_GROWTH_FACTOR;
            retry_queue.rows.len() <= retry_queue.row_limit.min(MAX_GROUP_TRADES)
                || retry_queue.row_limit >= MAX_RETRY_QUEUE_ROW_LIMIT
        };
        let ended = self
            .retry_queues
            .extract_if(.., has_ended)
            .flat_map(|(_, retry_queue)| retry_queue.rows);
        for handle in BTreeSet::from_iter(ended).into_iter().rev() {
            if !self.move_to_retry_queue(handle, table) {
                self.push_older_row(handle, now);
            }
        }
    }

    /// Returns whether the row waits in its counterparty's retry queue now.
    fn move_to_retry_queue(&mut self, handle: RowHandle, table: &RowTable) -> bool {
        let row = table.get_row(handle).filter(|_| !self.retry_queues.is_empty());
        let retry_queue =
            row.and_then(|it| self.retry_queues.get_mut(&Some(it.row.trade.terms.counterparty)));
        retry_queue.map(|retry_queue| retry_queue.rows.insert(handle)).is_some()
    }

    /// Returns why rows wait in a retry queue, if any do.
    pub fn get_deferral(&self) -> Option<Deferral> {
        self.retry_queues.values().next().map(|retry_queue| retry_queue.deferral)
    }

    /// Returns the retry queues that wait only for their `retry_time`. The retry queue of all counterparties stops the others.
    fn iter_idle_retry_queues(
        &self,
        unread_sequence: u64,
    ) -> impl Iterator<Item = (&Scope, &RetryQueue)> {
        let retry_queue_count = if self.retry_queues.contains_key(&None) { 1 } else { usize::MAX };
        self.retry_queues
            .iter()
            .take(retry_queue_count)
            .filter(move |(_, it)| it.end_sequence <= unread_sequence)
    }

    /// Returns from when a group could have a row, and whether it would have `size_limit` rows or leave some.
    pub fn find_ready_time(
        &self,
        unread_sequence: u64,
        size_limit: usize,
    ) -> Option<(Instant, bool)> {
        let new_count = if self.retry_queues.contains_key(&None) { 0 } else { self.new_rows.len() };
        let row_count = self.priority_rows.len() + new_count;
        let retry_queue_times = self
            .iter_idle_retry_queues(unread_sequence)
            .map(|(_, retry_queue)| retry_queue.retry_time);
        let time = retry_queue_times.chain(self.ready_time.filter(|_| row_count > 0)).min()?;
        Some((time, row_count >= size_limit || (self.has_remainder && row_count > 0)))
    }

    /// Takes the rows of the group with the end of `unread_sequences`. It may find none.
    pub fn select_rows(
        &mut self,
        table: &mut RowTable,
        unread_sequences: std::ops::Range<u64>,
        size_limit: usize,
        now: Instant,
    ) -> Selection {
        let mut selection = Selection { size_limit, ..Selection::default() };
        if self.is_reserve_due && self.strict_priority_count == 0 && !self.priority_rows.is_empty()
        {
            selection.max_size = size_limit / RESERVE_DIVISOR;
            self.select_other_rows(&mut selection, table, &unread_sequences, now);
        }
        (selection.max_size, selection.is_full) = (MAX_GROUP_TRADES, false);
        self.select_priority_rows(&mut selection, table);
        self.select_other_rows(&mut selection, table, &unread_sequences, now);
        self.is_reserve_due = selection.is_full && !self.is_reserve_due;
        self.has_remainder = selection.is_full;
        if self.priority_rows.is_empty() && self.new_rows.is_empty() {
            self.ready_time = None;
            self.new_rows.shrink_to(MAX_VISITS_PER_GROUP);
        }
        selection
    }

    fn select_other_rows(
        &mut self,
        selection: &mut Selection,
        table: &mut RowTable,
        unread_sequences: &std::ops::Range<u64>,
        now: Instant,
    ) {
        let due =
            self.iter_idle_retry_queues(unread_sequences.start).filter(|it| it.1.retry_time <= now);
        for scope in Vec::from_iter(due.map(|(scope, _)| *scope)) {
            self.select_retry_queue_rows(scope, selection, table, unread_sequences.end);
        }
        let visit_count =
            if self.retry_queues.contains_key(&None) { 0 } else { MAX_VISITS_PER_GROUP };
        for _ in 0..visit_count {
            let Some(&handle) = self.new_rows.front() else { break };
            if !self.move_to_retry_queue(handle, table) && !selection.add_row(handle, table) {
                break;
            }
            self.new_rows.pop_front();
        }
    }

    fn select_priority_rows(&mut self, selection: &mut Selection, table: &mut RowTable) {
        while self.priority_rows.pop_front_if(|it| selection.add_row(*it, table)).is_some() {
            self.strict_priority_count = self.strict_priority_count.saturating_sub(1);
        }
    }

    fn select_retry_queue_rows(
        &mut self,
        scope: Scope,
        selection: &mut Selection,
        table: &mut RowTable,
        sequence: u64,
    ) {
        let mut retry_queue = self.retry_queues.remove(&scope).expect("the retry queue is due");
        let first_count = selection.rows.len();
        while selection.rows.len() - first_count < retry_queue.row_limit
            && let Some(&handle) = retry_queue.rows.first()
            && (self.move_to_retry_queue(handle, table) || selection.add_row(handle, table))
        {
            retry_queue.rows.pop_first();
        }
        if selection.rows.len() > first_count {
            (retry_queue.end_sequence, retry_queue.is_attempting, retry_queue.has_new_capacity) =
                (sequence + 1, true, false);
        }
        if retry_queue.is_attempting || !retry_queue.rows.is_empty() {
            self.retry_queues.insert(scope, retry_queue);
        }
    }
}
