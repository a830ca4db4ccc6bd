//! Keeps the rows that a quota refuses from delaying the rows for other counterparties.
//!
//! The ledger refuses a whole group, and a refused group can still apply, because a gateway may send it
//! again. So the outbox sends a `Fence`, and reads the stream up to it. The groups that have not applied
//! by then never will, and their rows move to one *lane* per counterparty. Later rows for that counterparty
//! queue behind them. A lane has one group in flight, which has one row after a refusal, and twice as many
//! after each answer.

use std::collections::BTreeMap;

use kairn_protocol::{Command, MemberId, Outcome, Receipt, RecordedCommand};
use rustc_hash::FxHashSet;
use tokio::{sync::oneshot, time::Instant};

use super::{
    CommandRequest, NewTrade, OutboxState,
    command::{Attempt, OpenCommand, Route},
    queue::{Chunk, TradeQueue, unpack_trades},
    record::Record,
};
use crate::{MemberError, request_order::TradeSubject};

/// The most groups that are in flight outside the main queue's order, and not refused.
pub(super) const MAX_UNORDERED_GROUPS: usize = 64;
/// A waiting row's record is written again once this many records follow it, so that those can be purged.
const MIN_PINNED_RECORDS: u64 = 4096;

pub(super) struct Lane {
    /// Each of its chunks is stored.
    pub queue: TradeQueue,
    max_group_rows: usize,
    has_open_group: bool,
}

impl Default for Lane {
    fn default() -> Self {
        Self { queue: TradeQueue::default(), max_group_rows: 1, has_open_group: false }
    }
}

/// A `Fence` that the stream has not shown yet. No group is sent meanwhile.
pub(super) struct PendingFence {
    min_sequence: u64,
    /// The open groups' rows with these subjects are then sent ahead.
    pub ahead_subjects: FxHashSet<TradeSubject>,
    /// A command without a caller is not signed again.
    _reply: oneshot::Receiver<Result<Receipt, MemberError>>,
}

fn split_by_counterparty(trades: Vec<NewTrade>) -> BTreeMap<MemberId, Vec<NewTrade>> {
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    trades.into_iter().for_each(|it| parts.entry(it.terms.counterparty).or_default().push(it));
    parts
}

impl OutboxState {
    /// Takes the ledger's refusal, for lack of room, of the group with `sequence`.
    pub(super) fn handle_refusal(&mut self, sequence: u64) {
        let is_sent =
            |open: &&mut OpenCommand| open.needs_room() && open.attempt() == Attempt::Sending;
        let Some(open) = self.open.get_mut(&sequence).filter(is_sent) else { return };
        open.is_refused = true;
        self.conflict_fence_count = 0;
        if open.trade_count == 1 && matches!(open.route, Route::Lane(_)) {
            return;
        }
        self.start_fence();
    }

    /// Moves the rows of the main queue's open groups to lanes.
    pub(super) fn split_main_groups(&mut self) {
        let groups =
            self.open.values_mut().filter(|it| it.trade_count > 0 && it.route == Route::Main);
        if groups.map(|group| group.is_refused = true).count() > 0 && self.fence.is_none() {
            self.start_fence();
        }
    }

    /// Keeps later groups of the main queue from overtaking one that is no longer being sent.
    pub(super) fn fence_displaced_groups(&mut self) {
        let is_displaced =
            |open: &OpenCommand| open.route == Route::Main && open.attempt() == Attempt::Displaced;
        if self.open.values().any(is_displaced) {
            self.start_fence();
        }
    }

    /// Makes the outbox sign the rows of every open group that needs room again, under higher sequences.
    pub(super) fn start_fence(&mut self) {
        if self.check_active().is_err() {
            return;
        }
        for group in self.open.values_mut().filter(|open| open.needs_room()) {
            group.set_attempt(Attempt::Suspended, &mut self.effects);
        }
        let request = CommandRequest::new(&Command::Fence, None, self.signer.history_epoch);
        let (reply, _reply) = oneshot::channel();
        let ahead_subjects = self.fence.take().map(|it| it.ahead_subjects).unwrap_or_default();
        self.fence =
            Some(PendingFence { min_sequence: self.next_sequence(), ahead_subjects, _reply });
        self.push_request(request.expect("a fence has no fields"), reply);
    }

    /// If `recorded` is the pending fence, queues the rows of those groups again, in their order.
    pub(super) fn finish_fence(&mut self, recorded: &RecordedCommand) {
        let RecordedCommand { command, outcome, .. } = recorded;
        let is_fence = |fence: &mut PendingFence| {
            command.sequence >= fence.min_sequence
                && matches!(outcome, Outcome::Applied(_))
                && command.decode_command() == Ok(Command::Fence)
        };
        let Some(fence) = self.fence.take_if(is_fence) else { return };
        let groups = Vec::from_iter(self.open.extract_if(.., |_, open| open.needs_room()));
        let last_refused =
            groups.iter().rposition(|(_, it)| it.is_refused && it.route == Route::Main);
        // The newest group goes first, so that the rows are in order after any prefix of these records.
        for (index, (_, open)) in groups.into_iter().enumerate().rev() {
            let trades = unpack_trades(&open.decode_group().expect("the command has trades"));
            let (ahead, trades): (Vec<_>, Vec<_>) =
                trades.into_iter().partition(|it| fence.ahead_subjects.contains(&it.to_subject()));
            if !ahead.is_empty() {
                self.send_group(Chunk::new(&ahead, open.holds_conflicts), Route::Ahead, false);
            }
            let (priority, now) = (self.records.end_index(), Instant::now());
            if open.route == Route::Main && Some(index) > last_refused && !trades.is_empty() {
                let chunk = self.store_chunk(&trades, open.holds_conflicts, priority);
                self.queue.push_front(chunk, now);
            } else {
                for (counterparty, trades) in split_by_counterparty(trades) {
                    let chunk = self.store_chunk(&trades, open.holds_conflicts, priority);
                    let lane = self.lanes.entry(counterparty).or_default();
                    lane.queue.push_front(chunk, now);
                    if open.is_refused {
                        lane.max_group_rows = 1;
                    }
                }
            }
            self.records.append(Record::Completed {
                id: open.stored.id,
                batch_id: None,
                request: None,
            });
        }
        self.lanes.retain(|_, lane| {
            lane.has_open_group = false;
            lane.queue.trade_count() > 0
        });
    }

    /// Returns the main queue, or the lane of `counterparty`.
    pub(super) fn get_queue(&self, counterparty: Option<MemberId>) -> Option<&TradeQueue> {
        counterparty.map_or(Some(&self.queue), |it| Some(&self.lanes.get(&it)?.queue))
    }

    pub(super) fn remove_idle_lanes(&mut self) {
        self.lanes.retain(|_, lane| lane.has_open_group || lane.queue.trade_count() > 0);
    }

    fn store_chunk(&mut self, trades: &[NewTrade], holds_conflicts: bool, priority: u64) -> Chunk {
        let mut chunk = Chunk::new(trades, holds_conflicts);
        (chunk.stored.first_sequence, chunk.stored.priority) = (self.next_sequence(), priority);
        chunk.store(&mut self.records);
        chunk
    }

    /// Moves the rows of `chunk` whose counterparty has a lane to that lane, and returns the others.
    pub(super) fn route_rows(&mut self, chunk: Chunk, now: Instant) -> Option<Chunk> {
        if self.lanes.is_empty() {
            return Some(chunk);
        }
        let (trades, holds_conflicts) =
            (unpack_trades(&chunk.stored.group), chunk.stored.holds_conflicts);
        let (routed, others): (_, Vec<_>) =
            trades.into_iter().partition(|it| self.lanes.contains_key(&it.terms.counterparty));
        for (counterparty, trades) in split_by_counterparty(routed) {
            // The rows follow the lane's others, and precede those of the main queue.
            let last_chunk = self.lanes[&counterparty].queue.chunks().back();
            let priority = last_chunk.map_or(self.records.end_index(), |it| it.stored.priority);
            let chunk = self.store_chunk(&trades, holds_conflicts, priority);
            self.lanes.entry(counterparty).or_default().queue.push_chunk(chunk, now);
        }
        (!others.is_empty()).then(|| Chunk::new(&others, holds_conflicts))
    }

    fn has_room_for_unordered_group(&self) -> bool {
        let unordered = self.open.values().filter(|it| it.route != Route::Main && !it.is_refused);
        unordered.count() < MAX_UNORDERED_GROUPS && self.has_room(false)
    }

    /// Returns a lane whose next group can be sent now.
    pub(super) fn find_due_lane(&self) -> Option<MemberId> {
        let is_due = |lane: &Lane| !lane.has_open_group && !self.is_blocked_by_variant(&lane.queue);
        let (counterparty, _) = self.lanes.iter().find(|(_, lane)| is_due(lane))?;
        self.has_room_for_unordered_group().then_some(*counterparty)
    }

    pub(super) fn send_lane_groups(&mut self) {
        while let Some(counterparty) = self.find_due_lane() {
            let Lane { queue, max_group_rows, .. } = &self.lanes[&counterparty];
            let blocking_sequence = self.find_blocking_sequence(queue, *max_group_rows, |_| true);
            let lane = self.lanes.get_mut(&counterparty).expect("the lane is due");
            lane.queue.blocking_sequence = blocking_sequence;
            if blocking_sequence.is_some() {
                continue;
            }
            lane.has_open_group = true;
            let (chunk, sources) = lane.queue.take_rows(lane.max_group_rows);
            self.send_group(chunk, Route::Lane(counterparty), false);
            self.lanes
                .get_mut(&counterparty)
                .expect("the lane is due")
                .queue
                .store_sources(sources, &mut self.records);
        }
    }

    /// Takes the answer to a lane's group. A lane that keeps up returns its rows to the main queue.
    pub(super) fn advance_lane(&mut self, counterparty: MemberId) {
        let Some(lane) = self.lanes.get_mut(&counterparty) else { return };
        let (max_rows, row_count) = (self.windows.get_group_limit(), lane.queue.trade_count());
        (lane.has_open_group, lane.max_group_rows) = (false, max_rows.min(2 * lane.max_group_rows));
        if row_count == 0 || (lane.max_group_rows == max_rows && row_count <= max_rows) {
            self.queue.prepend_queue(std::mem::take(&mut lane.queue));
            self.lanes.remove(&counterparty);
        }
    }

    /// Returns every lane's rows to the main queue.
    pub(super) fn close_lanes(&mut self) {
        self.fence = None;
        self.open
            .values_mut()
            .filter(|open| open.needs_room())
            .for_each(|open| (open.route, open.is_refused) = (Route::Main, false));
        for lane in std::mem::take(&mut self.lanes).into_values() {
            self.queue.prepend_queue(lane.queue);
        }
    }

    /// A quota can refuse a row for days, and the log is purged only up to its oldest needed record.
    pub(super) fn renew_lane_records(&mut self) {
        let chunk_count: usize = self.lanes.values().map(|lane| lane.queue.chunks().len()).sum();
        let max_age = MIN_PINNED_RECORDS + 4 * chunk_count as u64;
        let min_index = Some(self.records.end_index().saturating_sub(max_age));
        for lane in self.lanes.values_mut() {
            lane.queue.update_chunks(|chunk| {
                if chunk.record_index < min_index {
                    chunk.store(&mut self.records);
                }
            });
        }
        for open in self.open.values_mut().filter(|it| it.is_refused && it.record_index < min_index)
        {
            open.record_index = Some(self.records.append(Record::Signed(open.stored.clone())));
        }
    }
}
