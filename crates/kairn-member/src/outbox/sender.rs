//! The task that owns the member's sequence numbers and its unfinished commands.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
};

use bytes::Bytes;
use futures::{StreamExt, future::Abortable, stream::FuturesUnordered};
use kairn_protocol::{
    BatchId, Command, LogIndex, NodeEpoch, Outcome, Principal, Receipt, RecordedCommand, Rejection,
    SignedCommand, TradeAcks, limits::MAX_SEQUENCE_GAP,
};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until},
};

use super::{
    CommandRequest, Message, RecoveredOutbox,
    acknowledged::{AcknowledgedGroups, get_accepted_batch},
    answers::{AnswerTracker, iter_open_trades},
    attempt::{Attempt, AttemptFuture, AttemptResult, CommandReply, OpenCommand},
    log::{Record, StoredCommand},
    pacing::Pacer,
    queue::TradeQueue,
    window::{OpenCommands, Sequences, displace_groups, has_room_for_group, list_resumable},
};
use crate::{MemberError, books::to_final_result, context::Context, role::RoleState};

/// A client sends at most one window past its oldest unanswered command, so no process comes near
/// this distance from its highest applied sequence.
const MAX_UNAPPLIED_SEQUENCES: u64 = 1 << 12;

pub(crate) struct Sender {
    context: Arc<Context>,
    role: RoleState,
    /// Whether the node is not active, or its epoch is about to change.
    is_suspended: bool,
    /// Set from an activation until the books reach its `claim_index`.
    is_taking_over: bool,
    queue: TradeQueue,
    pacer: Pacer,
    sequences: Sequences,
    cursor: LogIndex,
    open: OpenCommands,
    acknowledged: AcknowledgedGroups,
    answers: AnswerTracker,
    /// The answered commands, other than trade groups, that the stream has not shown yet.
    unbooked: BTreeMap<u64, Vec<Arc<oneshot::Sender<()>>>>,
    attempts: FuturesUnordered<Abortable<AttemptFuture>>,
}

impl Sender {
    pub fn new(context: Arc<Context>, recovered: RecoveredOutbox) -> Self {
        let settled_batch = context.progress.borrow().settled_batch;
        let mut sender = Self {
            sequences: Sequences::new(context.next_sequence.load(Ordering::Relaxed)),
            context,
            role: RoleState::default(),
            is_suspended: true,
            is_taking_over: false,
            queue: TradeQueue::default(),
            pacer: Pacer::default(),
            cursor: 0,
            open: OpenCommands::new(),
            acknowledged: AcknowledgedGroups::default(),
            answers: AnswerTracker::default(),
            unbooked: BTreeMap::new(),
            attempts: FuturesUnordered::new(),
        };
        sender.skip_sequences(recovered.highest_sequence + 1);
        for group in recovered.commands.into_values() {
            let (sequence, record_index) =
                (group.stored.command.sequence, Some(group.record_index));
            match group.batch_id {
                None => {
                    _ = sender.open.insert(sequence, OpenCommand::new(group.stored, record_index))
                }
                Some(batch_id) if batch_id > settled_batch => {
                    sender.acknowledged.insert_group(sequence, batch_id, record_index, None);
                    sender.context.note_applied_sequence(sequence);
                }
                Some(_) => {}
            }
        }
        sender.inherit_groups();
        sender
    }

    pub async fn run(
        mut self,
        mut messages: mpsc::UnboundedReceiver<Message>,
    ) -> Result<(), MemberError> {
        loop {
            list_resumable(&mut self.open)
                .for_each(|open| open.send(&self.context, &self.attempts));
            self.sign_groups();
            self.context.metrics.set_outbox_size(self.queue.trade_count(), self.open.len());
            let group_deadline = self.get_group_deadline();
            tokio::select! {
                biased;
                Some(attempt) = self.attempts.next() => {
                    if let Ok((sequence, result)) = attempt {
                        self.handle_attempt(sequence, result?);
                    }
                }
                message = messages.recv() => match message {
                    Some(message) => self.handle_message(message),
                    None => return Ok(()),
                },
                () = sleep_until(group_deadline.unwrap_or_else(Instant::now)), if group_deadline.is_some() => {}
            }
        }
    }

    fn handle_message(&mut self, message: Message) {
        match message {
            Message::Trades(_) if self.role.check_active().is_err() => {}
            Message::Trades(trades) => {
                self.queue.push(trades);
                if self.queue.trade_count() > 0 {
                    self.pacer.note_trades_queued(Instant::now());
                }
            }
            Message::Command(request, reply) => self.handle_request(*request, reply),
            Message::Stream { recorded, cursor } => {
                recorded.iter().for_each(|recorded| self.handle_recorded(recorded));
                self.cursor = cursor;
                self.sign_rejected_again();
            }
            Message::Settled(batch_id, reply) => _ = reply.send(self.release_settled(batch_id)),
            Message::Suspend => self.suspend(),
            Message::RoleChanged(role) => self.change_role(role),
            Message::ReserveFence(reply) => {
                let sequence = self.sequences.peek_next() + MAX_UNAPPLIED_SEQUENCES;
                self.sequences.skip_to(sequence + 2);
                _ = reply.send(sequence);
            }
            Message::ListQueuedTrades(reply) => {
                self.remove_answered_trades();
                _ = reply.send(iter_open_trades(&self.open).collect());
            }
            Message::Barrier(reply) => {
                self.remove_answered_trades();
                _ = reply.send(());
            }
            Message::BooksBarrier(barrier) => {
                self.unbooked.values_mut().for_each(|barriers| barriers.push(barrier.clone()));
            }
        }
    }

    fn suspend(&mut self) {
        self.is_suspended = true;
        self.open.values_mut().for_each(|open| open.attempt = Attempt::Suspended);
    }

    fn change_role(&mut self, role: RoleState) {
        self.role = role;
        if let Err(error) = role.check_active() {
            return self.fail_requests(&error);
        }
        (self.is_suspended, self.is_taking_over) = (false, true);
        self.sequences.skip_to(role.epoch.claim_sequence() + 1);
        self.open
            .values_mut()
            .for_each(|open| open.attempt = Attempt::AwaitingStream(role.claim_index));
        self.sign_rejected_again();
    }

    /// Ends every caller's wait. The stored groups stay, for a later promotion.
    fn fail_requests(&mut self, error: &MemberError) {
        self.suspend();
        (self.queue, self.pacer) = Default::default();
        self.open.retain(|_, open| {
            open.replies.drain(..).for_each(|reply| drop(reply.send(Err(error.clone()))));
            (open.group_waiters, open.signed_at) = Default::default();
            open.record_index.is_some()
        });
        self.inherit_groups();
        self.remove_answered_trades();
        if !self.open.is_empty() {
            let trade_count = iter_open_trades(&self.open).count();
            tracing::error!(
                trade_count,
                "this node will not send its queued trades: submit them to the active node"
            );
        }
    }

    fn inherit_groups(&mut self) {
        self.open.values_mut().for_each(|open| open.is_inherited = true);
        self.answers.track_groups(&self.open);
    }

    /// Removes from the inherited groups, also on disk, the trades that the stream has answered.
    fn remove_answered_trades(&mut self) {
        let outbox = &self.context.outbox;
        self.open.retain(|_, open| {
            let remaining_count =
                open.is_inherited.then(|| self.answers.remove_answered(&mut open.stored)).flatten();
            match remaining_count {
                Some(0) => {
                    _ = outbox.append(Record::Completed {
                        id: open.stored.id,
                        batch_id: None,
                        request: None,
                    })
                }
                Some(_) => {
                    open.record_index = Some(outbox.append(Record::Signed(open.stored.clone())))
                }
                None => {}
            }
            remaining_count != Some(0)
        });
    }

    /// Continues from `next_sequence`, unless it is of another node's epoch.
    fn skip_sequences(&mut self, next_sequence: u64) {
        if NodeEpoch::from_sequence(next_sequence) == self.role.epoch {
            self.sequences.skip_to(next_sequence);
            self.context.next_sequence.fetch_max(next_sequence, Ordering::Relaxed);
        }
    }

    /// Returns when the next group is due, if there is one and the sequence window has room.
    fn get_group_deadline(&self) -> Option<Instant> {
        let mut sending = self.open.values().filter(|it| matches!(it.attempt, Attempt::Sending(_)));
        self.pacer
            .get_deadline(self.queue.trade_count(), sending.find_map(|open| open.signed_at))
            .filter(|_| !self.is_suspended && has_room_for_group(&self.open, &self.sequences))
    }

    fn sign_groups(&mut self) {
        let now = Instant::now();
        while self.get_group_deadline().is_some_and(|deadline| deadline <= now) {
            let Some((group, holds_conflicts, group_waiters)) = self.queue.take_group() else {
                return;
            };
            let holds_conflicts = holds_conflicts && self.role.has_rules_4();
            let payload = SignedCommand::encode_trade_payload(group, holds_conflicts);
            let mut open = self.create_command(payload, None);
            (open.group_waiters, open.signed_at) = (group_waiters, Some(now));
            self.store_and_send(open, true);
            self.pacer.note_group_signed(self.queue.trade_count(), now);
        }
    }

    fn handle_request(&mut self, request: CommandRequest, reply: CommandReply) {
        if let Err(error) = self.role.check_active() {
            return drop(reply.send(Err(error)));
        }
        let CommandRequest { payload, key, sequence, back_office_guard } = request;
        if sequence.is_some_and(|sequence| NodeEpoch::from_sequence(sequence) != self.role.epoch) {
            return self.reject_sequence(vec![reply]);
        }
        let has_key = |open: &&mut OpenCommand| key.is_some() && open.stored.request_key == key;
        if let Some(open) = self.open.values_mut().find(has_key) {
            open.replies.retain(|reply| !reply.is_closed());
            return open.replies.push(reply);
        }
        let mut open = self.create_command(payload, sequence);
        (open.stored.request_key, open.replies) = (key, vec![reply]);
        (open.has_fixed_sequence, open.back_office_guard) = (sequence.is_some(), back_office_guard);
        self.store_and_send(open, false);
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
        let Context { client, member, next_sequence, .. } = &*self.context;
        next_sequence.fetch_max(sequence + 1, Ordering::Relaxed);
        let signer = Principal::Member(*member);
        SignedCommand::sign_payload(client.network_id(), signer, sequence, payload, client.key())
    }

    fn create_command(&mut self, payload: Bytes, sequence: Option<u64>) -> OpenCommand {
        let command = self.sign_payload(payload, sequence);
        OpenCommand::new(StoredCommand { id: command.sequence, request_key: None, command }, None)
    }

    fn store_and_send(&mut self, mut open: OpenCommand, is_durable: bool) {
        let sequence = open.stored.command.sequence;
        if is_durable {
            open.record_index =
                Some(self.context.outbox.append(Record::Signed(open.stored.clone())));
        }
        if !self.is_suspended {
            displace_groups(&mut self.open, sequence);
            open.send(&self.context, &self.attempts);
        }
        self.open.insert(sequence, open);
    }

    fn handle_attempt(&mut self, sequence: u64, result: AttemptResult) {
        match result {
            AttemptResult::Final(outcome) => self.complete_command(sequence, &outcome, false),
            AttemptResult::SequenceRejected(identity) => {
                if NodeEpoch::from_sequence(identity.next_sequence) != self.role.epoch {
                    self.context.role.check_requested.notify_one();
                }
                self.skip_sequences(identity.next_sequence);
                if let Some(open) = self.open.get_mut(&sequence) {
                    open.attempt = Attempt::AwaitingStream(identity.log_index);
                }
                self.sign_rejected_again();
            }
        }
    }

    fn handle_recorded(&mut self, recorded: &RecordedCommand) {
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
        self.acknowledged.note_recorded(sequence, outcome);
        if sequence == self.role.epoch.next().claim_sequence() {
            // The stream can show another node's answers before this one learns of its new role.
            self.answers.track_groups(&self.open);
        }
        self.answers.note_recorded(command);
    }

    fn sign_rejected_again(&mut self) {
        let is_caught_up = !self.is_suspended && self.cursor >= self.role.claim_index;
        if is_caught_up && std::mem::take(&mut self.is_taking_over) {
            self.remove_answered_trades();
            self.open.values_mut().for_each(|open| open.is_inherited = false);
            self.answers = AnswerTracker::default();
        }
        let is_unapplied = |sequence: &u64, open: &mut OpenCommand| match open.attempt {
            Attempt::AwaitingStream(log_index) => log_index <= self.cursor,
            // The ledger would reject this sequence, and while other commands keep overlapping
            // the group is never resumed to learn that.
            Attempt::Displaced => {
                open.stored.command.is_trade_group() && self.sequences.is_below_window(*sequence)
            }
            Attempt::Sending(_) | Attempt::Suspended => false,
        };
        let unapplied: Vec<_> = self.open.extract_if(.., is_unapplied).collect();
        for (_, mut open) in unapplied {
            let is_durable = open.record_index.is_some();
            // A caller that gave up may have sent another instruction, which this one would overtake.
            let is_abandoned = !is_durable && open.replies.iter().all(CommandReply::is_closed);
            if open.has_fixed_sequence || is_abandoned {
                self.reject_sequence(open.replies);
            } else {
                open.stored.command = self.sign_payload(open.stored.command.payload.clone(), None);
                self.store_and_send(open, is_durable);
            }
        }
    }

    fn complete_command(&mut self, sequence: u64, outcome: &Outcome, is_in_stream: bool) {
        let Some(result) = to_final_result(outcome) else { return };
        let Some(open) = self.open.remove(&sequence) else { return };
        let OpenCommand { stored, record_index, group_waiters, replies, signed_at, .. } = open;
        signed_at
            .into_iter()
            .for_each(|start| self.pacer.note_round_trip(start.elapsed(), Instant::now()));
        let batch_id = get_accepted_batch(outcome);
        if record_index.is_none() && !is_in_stream {
            self.unbooked.insert(sequence, Vec::new());
        }
        if record_index.is_some() {
            self.context.outbox.append(Record::Completed {
                id: stored.id,
                batch_id,
                request: None,
            });
        }
        self.context.note_applied_sequence(sequence);
        if let Some(batch_id) = batch_id {
            self.acknowledged.insert_group(sequence, batch_id, record_index, Some(outcome.clone()));
        }
        match &result {
            Ok(Receipt::Trades(acks)) => {
                self.report_acks(&stored.command, acks);
                group_waiters.complete(Ok(acks));
            }
            Err(rejection) => group_waiters.complete(Err(rejection.clone())),
            Ok(_) => {}
        }
        for reply in replies {
            drop(reply.send(result.clone().map_err(MemberError::from)));
        }
    }

    fn report_acks(&self, command: &SignedCommand, acks: &TradeAcks) {
        self.context.metrics.count_acks(acks);
        if let Some(observer) = &self.context.observer
            && let Ok(Command::SubmitTrades(group)) = command.decode_command()
        {
            observer.on_trades_acknowledged(&group, acks);
        }
    }

    /// See [`AcknowledgedGroups::release_settled`].
    fn release_settled(&mut self, settled_batch: BatchId) -> Option<u64> {
        let missing_sequence = self.acknowledged.release_settled(settled_batch);
        let open = self.open.values().filter_map(|open| open.record_index);
        let oldest_needed = open.chain(self.acknowledged.list_record_indexes()).min();
        self.context.outbox.purge(oldest_needed);
        missing_sequence
    }
}
