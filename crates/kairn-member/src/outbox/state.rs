//! The member's sequence numbers and its unfinished commands, as a state machine without I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use kairn_api::{Backlog, Pacer};
use kairn_http::{Hop, HopStats};
use kairn_protocol::{
    BatchId, Identity, Instruction, LogIndex, MemberId, NodeEpoch, Outcome, Receipt,
    RecordedCommand, Rejection, SignedCommand, TradeAck, TradeNumber, TradeRejection,
    limits::MAX_SEQUENCE_GAP,
};
use tokio::{sync::oneshot, time::Instant};

use super::{
    CommandRequest, RowId, Signer,
    acknowledged::{AcknowledgedGroups, get_accepted_batch, has_conflict_hold},
    answers::AnswerTracker,
    command::{Attempt, CommandReply, Effect, OpenCommand, Precondition, Route},
    expired_conflicts::{ExpiredGroups, OUTSIDE_WINDOW},
    lanes::{Lane, PendingFence},
    queue::{Chunk, TradeQueue, unpack_trades},
    rate_window::RateWindows,
    record::{Record, RecordBuffer, StoredCommand},
    unanswered::UnansweredRows,
    window::{
        GROUP_PACING, OpenCommands, Sequences, count_unanswered_trades, displace_groups,
        has_room_for_group, resume_groups,
    },
};
use crate::{
    MemberError,
    books::to_final_result,
    released_conflicts::list_back_office_releases,
    request_order::{Change, RequestOrder},
    role::RoleState,
};

/// With this many commands without an outcome, the back office's next one is refused.
const MAX_OPEN_COMMANDS: usize = 4096;

/// The lock is released after this many groups, because rows that move to a lane use no window.
const MAX_GROUPS_PER_CALL: usize = 32;

pub struct OutboxState {
    pub(super) signer: Signer,
    pub(super) role: RoleState,
    pub(super) is_stopped: bool,
    /// Whether the node is not active, or its epoch is about to change.
    pub(super) is_suspended: bool,
    /// Set from an activation until the books reach its `claim_index`.
    pub(super) is_taking_over: bool,
    /// The newest node epoch whose claim the stream has shown.
    pub(super) streamed_epoch: NodeEpoch,
    pub(super) order: Arc<RequestOrder>,
    pub(super) queue: TradeQueue,
    pub(super) lanes: BTreeMap<MemberId, Lane>,
    pub(super) fence: Option<PendingFence>,
    /// The fences for conflicting rows since a group last had an answer or a refusal.
    pub(super) conflict_fence_count: usize,
    /// The rows of `queue`, `lanes` and `open` that are not inherited.
    pub(super) unanswered: UnansweredRows,
    /// The unsettled batches for which a manual authorisation of this process has applied.
    manual_batches: BTreeSet<BatchId>,
    pub(super) windows: RateWindows,
    pacer: Pacer,
    pub hop_stats: HopStats,
    pub(super) sequences: Sequences,
    pub(super) applied_sequence: u64,
    /// The highest sequence of a [`Record::Confirmed`], or 0.
    pub(super) confirmed_sequence: u64,
    pub(super) cursor: LogIndex,
    pub(super) open: OpenCommands,
    pub(super) acknowledged: AcknowledgedGroups,
    pub(super) answers: AnswerTracker,
    /// Present from a promotion's check of the inherited rows until its end: the trades released since.
    pub late_releases: Option<BTreeSet<TradeNumber>>,
    pub(super) expired: ExpiredGroups,
    /// The answered commands, other than trade groups that hold nothing, that the stream has not shown yet.
    pub(super) unbooked: BTreeMap<u64, Vec<Arc<oneshot::Sender<()>>>>,
    /// The output for the disk.
    pub(super) records: RecordBuffer,
    /// The output for the network and the callers.
    pub(super) effects: Vec<Effect>,
}

impl OutboxState {
    pub(super) fn new(
        signer: Signer,
        order: Arc<RequestOrder>,
        next_sequence: u64,
        records: RecordBuffer,
    ) -> Self {
        Self {
            signer,
            role: RoleState::default(),
            is_stopped: false,
            is_suspended: true,
            is_taking_over: false,
            streamed_epoch: NodeEpoch(0),
            order,
            queue: TradeQueue::default(),
            lanes: BTreeMap::new(),
            fence: None,
            conflict_fence_count: 0,
            unanswered: UnansweredRows::default(),
            manual_batches: BTreeSet::new(),
            windows: RateWindows::default(),
            pacer: Pacer::new(GROUP_PACING),
            hop_stats: HopStats::default(),
            sequences: Sequences::new(next_sequence),
            applied_sequence: 0,
            confirmed_sequence: 0,
            cursor: 0,
            open: OpenCommands::new(),
            acknowledged: AcknowledgedGroups::default(),
            answers: AnswerTracker::default(),
            late_releases: None,
            expired: ExpiredGroups::default(),
            unbooked: BTreeMap::new(),
            records,
            effects: Vec::new(),
        }
    }

    /// Returns a sequence above every one that this process has signed.
    pub fn next_sequence(&self) -> u64 {
        self.sequences.peek_next()
    }

    /// Returns the highest sequence that the network has confirmed.
    pub fn applied_sequence(&self) -> u64 {
        self.applied_sequence
    }

    pub fn check_active(&self) -> Result<(), MemberError> {
        if self.is_stopped { Err(MemberError::Stopped) } else { self.role.check_active() }
    }

    /// Returns the number of trades without an answer.
    pub(super) fn count_trades(&self) -> usize {
        self.count_unsigned_trades()
            + self.open.values().map(|open| open.trade_count).sum::<usize>()
    }

    pub(super) fn iter_queues(&self) -> impl Iterator<Item = &TradeQueue> {
        self.lanes.values().map(|lane| &lane.queue).chain([&self.queue])
    }

    pub(super) fn count_unsigned_trades(&self) -> usize {
        self.iter_queues().map(TradeQueue::trade_count).sum()
    }

    pub(super) fn store_queue(&mut self) {
        self.queue.seal_open_chunk();
        self.queue.store_chunks(&mut self.records);
    }

    /// Returns a receiver that closes once the books hold every command that has an outcome now, other
    /// than a trade group that holds nothing.
    pub fn create_books_barrier(&mut self) -> oneshot::Receiver<()> {
        let (barrier, passed) = oneshot::channel();
        let barrier = Arc::new(barrier);
        self.unbooked.values_mut().for_each(|barriers| barriers.push(barrier.clone()));
        passed
    }

    /// Continues from `next_sequence`, unless it is of another node's epoch.
    pub(super) fn skip_sequences(&mut self, next_sequence: u64) {
        if NodeEpoch::from_sequence(next_sequence) == self.role.epoch {
            self.sequences.skip_to(next_sequence);
        }
    }

    /// Returns whether a further group may be sent.
    pub(super) fn has_room(&self, is_partial: bool) -> bool {
        let unanswered_count = count_unanswered_trades(&self.open);
        has_room_for_group(
            &self.open,
            &self.sequences,
            is_partial.then(|| self.pacer.compute_window()),
        ) && self.windows.has_room(unanswered_count, self.acknowledged.unbooked_count())
            && self.can_sign_groups()
            && !self.is_limited_by_fences()
    }

    pub(super) fn can_sign_groups(&self) -> bool {
        !self.is_suspended && !self.has_inherited_trades() && self.fence.is_none()
    }

    /// Returns when the main queue's next group is due, if there is one and the windows have room.
    pub(super) fn get_group_deadline(&self) -> Option<Instant> {
        let start_time = self.queue.start_time()?;
        let is_partial = !self.queue.is_next_group_complete(self.windows.get_group_limit());
        let is_due = self.has_room(is_partial) && !self.is_blocked_by_variant(&self.queue);
        let backlog = if is_partial { Backlog::Trades } else { Backlog::Full };
        is_due.then(|| self.pacer.find_send_time(backlog, start_time))
    }

    /// Signs and sends the groups that are due.
    pub(super) fn send_groups(&mut self, now: Instant) {
        resume_groups(&mut self.open, &mut self.effects);
        self.send_lane_groups();
        for _ in 0..MAX_GROUPS_PER_CALL {
            if self.get_group_deadline().is_none_or(|deadline| deadline > now) {
                break;
            }
            let max_count = self.windows.get_group_limit();
            self.queue.blocking_sequence =
                self.find_blocking_sequence(&self.queue, max_count, |trade| {
                    !self.lanes.contains_key(&trade.terms.counterparty)
                });
            if self.queue.blocking_sequence.is_some() {
                break;
            }
            let is_partial = !self.queue.is_next_group_complete(max_count);
            let queue_time = self.queue.start_time().map_or(Duration::ZERO, |time| now - time);
            self.hop_stats.record_message(Hop::MemberQueue, queue_time, 1);
            let (chunk, sources) = self.queue.take_group(max_count);
            if let Some(chunk) = self.route_rows(chunk, now) {
                self.send_group(chunk, Route::Main, is_partial);
            }
            self.queue.store_sources(sources, &mut self.records);
        }
    }

    pub(super) fn send_group(
        &mut self,
        Chunk { stored, .. }: Chunk,
        route: Route,
        is_partial: bool,
    ) {
        let payload =
            route.encode_payload(stored.group, stored.holds_conflicts, self.signer.history_epoch);
        let mut open = self.create_command(payload, None);
        (open.trade_count, open.holds_conflicts) = (stored.trade_count, stored.holds_conflicts);
        let now = Instant::now();
        (open.route, open.is_partial, open.send_time) = (route, is_partial, Some(now));
        self.pacer.record_send(now);
        open.record_index = Some(self.records.append(Record::Signed(open.stored.clone())));
        self.send_command(open);
    }

    /// Signs and sends `request` at once, whatever trades wait.
    pub fn push_request(&mut self, request: CommandRequest, reply: CommandReply) {
        if let Err(error) = self.check_active() {
            return drop(reply.send(Err(error)));
        }
        let CommandRequest { payload, key, sequence, back_office_guard, precondition } = request;
        if sequence.is_some_and(|sequence| NodeEpoch::from_sequence(sequence) != self.role.epoch) {
            return self.reject_sequence(vec![reply]);
        }
        let has_key = |open: &&mut OpenCommand| key.is_some() && open.stored.request_key == key;
        if let Some(open) = self.open.values_mut().find(has_key) {
            open.replies.retain(|reply| !reply.is_closed());
            return open.replies.push(reply);
        }
        if back_office_guard.is_some() && self.open.len() >= MAX_OPEN_COMMANDS {
            return drop(reply.send(Err(MemberError::OutboxFull)));
        }
        if let Err(error) = self.check_precondition(&precondition) {
            return drop(reply.send(Err(error)));
        }
        let mut open = self.create_command(payload, sequence);
        open.precondition = precondition;
        (open.stored.request_key, open.replies) = (key, vec![reply]);
        (open.has_fixed_sequence, open.back_office_guard) = (sequence.is_some(), back_office_guard);
        self.send_command(open);
        self.fence_displaced_groups();
    }

    /// The caller must sign the command if this succeeds.
    fn check_precondition(&self, precondition: &Precondition) -> Result<(), MemberError> {
        if let Some(batch_id) = precondition.authorised_batch.filter(|_| !precondition.has_key) {
            let is_manual_open =
                self.open.values().any(|it| it.get_manual_batch() == Some(batch_id));
            if is_manual_open || self.manual_batches.contains(&batch_id) {
                return Err(MemberError::RequestSuperseded);
            }
        }
        let Some((start, changes)) = &precondition.request else { return Ok(()) };
        self.order.record_changes(changes, self.order.get_position(start, self.role.epoch)?)
    }

    fn reject_sequence(&self, replies: Vec<CommandReply>) {
        let rejection =
            Rejection::SequenceOutsideWindow { next_sequence: self.sequences.peek_next() };
        replies.into_iter().for_each(|reply| drop(reply.send(Err(rejection.clone().into()))));
    }

    fn sign_payload(&mut self, payload: Bytes, sequence: Option<u64>) -> SignedCommand {
        let mut sequence = sequence.unwrap_or_else(|| self.sequences.take_next());
        while self.open.contains_key(&sequence) {
            sequence = self.sequences.take_next();
        }
        let is_allowed = self.role.check_active().is_ok()
            && NodeEpoch::from_sequence(sequence) == self.role.epoch;
        assert!(is_allowed, "signing sequence {sequence} as {:?}", self.role);
        self.signer.sign_payload(sequence, payload)
    }

    fn create_command(&mut self, payload: Bytes, sequence: Option<u64>) -> OpenCommand {
        let command = self.sign_payload(payload, sequence);
        OpenCommand::new(StoredCommand { id: command.sequence, request_key: None, command })
    }

    fn send_command(&mut self, mut open: OpenCommand) {
        let sequence = open.stored.command.sequence;
        if !self.is_suspended {
            displace_groups(&mut self.open, sequence, &mut self.effects);
            open.set_attempt(Attempt::Sending, &mut self.effects);
        }
        self.open.insert(sequence, open);
    }

    /// Takes the ledger's rejection of `sequence` itself, and the `identity` from after it.
    pub(super) fn handle_invalid_sequence(&mut self, sequence: u64, identity: &Identity) {
        self.skip_sequences(identity.next_sequence);
        let open = self.open.get_mut(&sequence).filter(|it| it.attempt() == Attempt::Sending);
        if let Some(open) = open {
            open.set_attempt(Attempt::AwaitingStream(identity.log_index), &mut self.effects);
        }
        self.sign_rejected_again();
    }

    /// Takes the member's commands in the stream, which the books have read up to `cursor`.
    /// `booking_time` is what their page took, if that shows how fast the books are.
    pub fn handle_stream(
        &mut self,
        recorded: &[RecordedCommand],
        cursor: LogIndex,
        booking_time: Option<Duration>,
    ) {
        let booked_count = recorded.iter().map(|recorded| self.handle_recorded(recorded)).sum();
        if let Some(elapsed) = booking_time.filter(|_| booked_count > 0) {
            self.windows.record_booking(booked_count, elapsed);
        }
        self.cursor = cursor;
        self.sign_rejected_again();
    }

    /// Returns the trades that `recorded` books.
    fn handle_recorded(&mut self, recorded: &RecordedCommand) -> usize {
        let RecordedCommand { command, outcome, .. } = recorded;
        let SignedCommand { sequence, signature, .. } = *command;
        self.unbooked.remove(&sequence);
        self.sequences.note_recorded(sequence);
        // The ledger orders a member's instructions by sequence, also those of other programs.
        if sequence < self.sequences.peek_next() + MAX_SEQUENCE_GAP {
            self.skip_sequences(sequence + 1);
        }
        if self.open.get(&sequence).is_some_and(|open| open.stored.command.signature == signature) {
            self.complete_command(sequence, outcome, true);
        }
        self.finish_fence(recorded);
        let booked_count = self.acknowledged.note_recorded(sequence, outcome);
        if sequence == self.role.epoch.next().claim_sequence() {
            // The stream can show another node's answers before this one learns of its new role.
            self.track_trades();
        }
        self.streamed_epoch = self.streamed_epoch.max(NodeEpoch::from_sequence(sequence));
        self.answers.note_recorded(command, outcome);
        if let Some(trades) = &mut self.late_releases {
            trades.extend(list_back_office_releases(recorded));
        }
        self.expired.note_recorded(command, outcome, self.cursor);
        booked_count
    }

    pub(super) fn sign_rejected_again(&mut self) {
        self.finish_takeover();
        let is_unapplied = |sequence: &u64, open: &mut OpenCommand| match open.attempt() {
            Attempt::AwaitingStream(log_index) => log_index <= self.cursor,
            // The ledger would reject this sequence, and while other commands keep overlapping
            // the group is never resumed to learn that.
            Attempt::Displaced => self.sequences.is_below_window(*sequence),
            Attempt::Sending | Attempt::Suspended => false,
        };
        let mut unapplied: Vec<_> = self.open.extract_if(.., is_unapplied).collect();
        // After a torn write, only the first groups may have their new sequences.
        unapplied.sort_by_key(|(_, open)| open.stored.id);
        for (_, mut open) in unapplied {
            let is_durable = open.record_index.is_some();
            // A caller that gave up may have sent another instruction, which this one would overtake.
            let is_abandoned = !is_durable && open.replies.iter().all(CommandReply::is_closed);
            if open.has_fixed_sequence || is_abandoned {
                self.reject_sequence(open.replies);
                continue;
            }
            if let Err(error) = self.check_precondition(&open.precondition) {
                open.replies.into_iter().for_each(|reply| drop(reply.send(Err(error.clone()))));
                continue;
            }
            open.stored.command = self.sign_payload(open.stored.command.payload.clone(), None);
            open.record_index =
                is_durable.then(|| self.records.append(Record::Signed(open.stored.clone())));
            self.send_command(open);
        }
    }

    pub(super) fn complete_command(
        &mut self,
        sequence: u64,
        outcome: &Outcome,
        is_in_stream: bool,
    ) {
        let Some(result) = to_final_result(outcome) else { return };
        let Some(mut open) = self.open.remove(&sequence) else { return };
        open.set_attempt(Attempt::Suspended, &mut self.effects);
        if let Some(send_time) = open.send_time {
            let now = Instant::now();
            self.pacer.record_answer(send_time, now);
            self.hop_stats.record_message(Hop::MemberRoundTrip, now - send_time, 1);
        }
        if open.trade_count > 0 {
            self.windows.record_answer(open.trade_count, Instant::now());
            self.conflict_fence_count = 0;
            self.answer_rows(&mut open, result.as_ref().ok());
        }
        if let Route::Lane(counterparty) = open.route {
            self.advance_lane(counterparty);
        }
        self.manual_batches.extend(open.get_manual_batch().filter(|_| result.is_ok()));
        let batch_id = get_accepted_batch(outcome);
        if open.record_index.is_some() {
            self.records.append(Record::Completed { id: open.stored.id, batch_id, request: None });
        }
        if !is_in_stream && (open.record_index.is_none() || has_conflict_hold(outcome)) {
            self.unbooked.insert(sequence, Vec::new());
        }
        // The `Completed` record of a group with an accepted trade is evidence already.
        let is_evidence = match open.trade_count {
            0 => open.back_office_guard.is_some() || open.is_funding_setting(),
            _ => batch_id.is_none(),
        };
        if is_evidence && result.is_ok() {
            self.record_confirmation(sequence);
        }
        self.applied_sequence = self.applied_sequence.max(sequence);
        if let Some(batch_id) = batch_id {
            let outcome = Some(outcome.clone());
            self.acknowledged.insert_group(sequence, batch_id, open.record_index, outcome);
        }
        self.effects.push(Effect::Complete(Box::new(open), result));
    }

    /// Makes each later start check that the ledger still has `sequence`.
    pub fn record_confirmation(&mut self, sequence: u64) {
        self.confirmed_sequence = self.confirmed_sequence.max(sequence);
        self.records.append(Record::Confirmed(sequence));
    }

    /// Moves the waiters of the rows of `open` into it. `receipt` is `None` for a rejected group.
    fn answer_rows(&mut self, open: &mut OpenCommand, receipt: Option<&Receipt>) {
        let Some(group) = open.decode_group() else { return };
        let mut acks = match receipt {
            Some(Receipt::Trades(acks)) => Some(acks.iter()),
            _ => None,
        };
        let mut rejected = Vec::new();
        for trade in unpack_trades(&group) {
            let (id, ack) =
                (RowId::new(&trade, open.holds_conflicts), acks.as_mut().and_then(Iterator::next));
            if matches!(ack, None | Some(TradeAck::Rejected(_))) {
                rejected.push(id.subject);
            }
            if open.is_inherited {
                continue;
            }
            let (first, repeats) = self.unanswered.remove_row(id);
            let get_arrival = || first.iter().chain(&repeats).map(|it| it.get_arrival()).max();
            if ack == Some(OUTSIDE_WINDOW) && open.holds_conflicts {
                self.expired.note_answer(open.stored.command.sequence, id, get_arrival());
            }
            if ack == Some(TradeAck::Rejected(TradeRejection::ConflictingTermsHeld))
                && let Some(arrival) = get_arrival()
            {
                // It fails only if the trade has a later change already.
                let hold = Change::from_instruction(id.subject, Instruction::Hold);
                drop(self.order.record_changes(&[hold], arrival));
            }
            let repeat_ack = match ack {
                Some(TradeAck::Accepted(number)) => Some(TradeAck::Duplicate(number)),
                ack => ack,
            };
            open.waiters.extend(first.map(|waiter| (waiter, ack)));
            open.waiters.extend(repeats.into_iter().map(|waiter| (waiter, repeat_ack)));
        }
        self.order.add_submission_barriers(rejected);
        self.unanswered.shrink_tables();
    }

    /// Takes the last batch that the books have verified. Returns the sequence of a group that was
    /// acknowledged for it or an earlier one, and that the stream has not shown.
    pub fn release_settled(&mut self, settled_batch: BatchId) -> Option<u64> {
        self.manual_batches.retain(|batch_id| *batch_id > settled_batch);
        let missing_sequence = self.acknowledged.release_settled(settled_batch);
        self.renew_lane_records();
        let open = self.open.values().filter_map(|open| open.record_index);
        let queued =
            self.iter_queues().flat_map(TradeQueue::chunks).filter_map(|it| it.record_index);
        let oldest_needed = open.chain(queued).chain(self.acknowledged.list_record_indexes()).min();
        if self.records.purge(oldest_needed) && self.confirmed_sequence > 0 {
            self.records.append(Record::Confirmed(self.confirmed_sequence));
        }
        missing_sequence
    }
}
