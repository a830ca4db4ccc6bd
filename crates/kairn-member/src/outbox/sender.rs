//! The task that owns the member's sequence numbers and its unfinished commands.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, future::Abortable, stream::FuturesUnordered};
use kairn_protocol::{
    BatchId, Command, LogIndex, Outcome, Principal, Receipt, Rejection, RequestKey, SignedCommand,
    TradeAcks,
};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until},
};

use super::{
    CommandRequest, Message, RecoveredOutbox,
    acknowledged::{AcknowledgedGroups, get_accepted_batch},
    attempt::{Attempt, AttemptFuture, AttemptResult, OpenCommand},
    log::{Record, StoredCommand},
    pacing::Pacer,
    queue::TradeQueue,
    requests::{FinishedRequest, RequestTable},
    window::{OpenCommands, Sequences, displace_groups, has_room_for_group, list_resumable},
};
use crate::{MemberError, books::RecordedOutcome, context::Context};

pub(crate) struct Sender {
    context: Arc<Context>,
    queue: TradeQueue,
    pacer: Pacer,
    sequences: Sequences,
    cursor: LogIndex,
    open: OpenCommands,
    acknowledged: AcknowledgedGroups,
    requests: RequestTable,
    is_fenced: bool,
    /// The answered commands with an idempotency key that the stream has not shown yet.
    unbooked: BTreeMap<u64, Vec<Arc<oneshot::Sender<()>>>>,
    attempts: FuturesUnordered<Abortable<AttemptFuture>>,
}

impl Sender {
    pub fn new(context: Arc<Context>, recovered: RecoveredOutbox, next_sequence: u64) -> Self {
        let mut sender = Self {
            context,
            queue: TradeQueue::default(),
            pacer: Pacer::default(),
            sequences: Sequences::new(next_sequence.max(recovered.highest_sequence + 1)),
            cursor: 0,
            open: OpenCommands::new(),
            acknowledged: AcknowledgedGroups::default(),
            requests: recovered.requests,
            is_fenced: false,
            unbooked: BTreeMap::new(),
            attempts: FuturesUnordered::new(),
        };
        for command in recovered.commands.into_values() {
            let sequence = command.stored.command.sequence;
            let record_index = Some(command.record_index);
            if let Some(batch_id) = command.batch_id {
                sender.acknowledged.insert_group(sequence, batch_id, record_index, None);
                sender.context.note_applied_sequence(sequence);
            } else {
                let mut open = OpenCommand::new(command.stored, record_index);
                open.is_recovered = true;
                sender.defer_until_fenced(&mut open);
                sender.open.insert(sequence, open);
            }
        }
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
            Message::Trades(trades) => {
                self.queue.push(trades);
                if self.queue.trade_count() > 0 {
                    self.pacer.note_trades_queued(Instant::now());
                }
            }
            Message::Command(request) => self.handle_request(*request),
            Message::Stream { recorded, cursor } => {
                recorded.iter().for_each(|recorded| self.handle_recorded(recorded));
                self.cursor = cursor;
                self.sign_rejected_again();
            }
            Message::Settled(batch_id, reply) => _ = reply.send(self.release_settled(batch_id)),
            Message::SkipToSequence(sequence) => self.sequences.skip_to(sequence),
            Message::Confirmed(commands) => {
                commands
                    .into_iter()
                    .for_each(|(recorded, key)| self.handle_confirmed(recorded, key));
            }
            Message::Fenced => {
                self.is_fenced = true;
                self.sign_rejected_again();
            }
            Message::Barrier(reply) => drop(reply.send(())),
            Message::BooksBarrier(barrier) => {
                self.unbooked.values_mut().for_each(|barriers| barriers.push(barrier.clone()));
            }
        }
    }

    /// Returns when the next group is due, if there is one and the sequence window has room.
    fn get_group_deadline(&self) -> Option<Instant> {
        let mut sending = self.open.values().filter(|it| matches!(it.attempt, Attempt::Sending(_)));
        self.pacer
            .get_deadline(self.queue.trade_count(), sending.find_map(|open| open.signed_at))
            .filter(|_| has_room_for_group(&self.open, &self.sequences))
    }

    fn sign_groups(&mut self) {
        let now = Instant::now();
        while self.get_group_deadline().is_some_and(|deadline| deadline <= now) {
            let Some((group, group_waiters)) = self.queue.take_group() else { return };
            let payload = SignedCommand::encode_payload(&Command::SubmitTrades(group), None);
            let open = self.open_command(payload, None, true);
            (open.group_waiters, open.signed_at) = (group_waiters, Some(now));
            self.pacer.note_group_signed(self.queue.trade_count(), now);
        }
    }

    fn handle_request(&mut self, request: CommandRequest) {
        let CommandRequest { payload, key, is_durable, reply } = request;
        if let Some(key) = key {
            if let Some(result) = self.requests.find_result(key) {
                return drop(reply.send(result));
            }
            let has_key = |open: &&mut OpenCommand| {
                open.stored.request_key.is_some_and(|other| other.key == key.key)
            };
            match self.open.values_mut().find(has_key) {
                Some(open) if open.stored.request_key == Some(key) => {
                    open.replies.retain(|reply| !reply.is_closed());
                    return open.replies.push(reply);
                }
                Some(_) => return drop(reply.send(Err(MemberError::IdempotencyKeyReused))),
                None => {}
            }
        }
        self.open_command(payload, key, is_durable).replies.push(reply);
    }

    /// Returns whether `open` has to wait for the fence, and if so requests that.
    fn defer_until_fenced(&self, open: &mut OpenCommand) -> bool {
        let is_deferred = open.stored.request_key.is_some() && !self.is_fenced;
        if is_deferred {
            open.attempt = Attempt::AwaitingFence;
            self.context.fence.request_placement();
        }
        is_deferred
    }

    fn sign_next(&mut self, payload: Bytes) -> SignedCommand {
        let sequence = self.sequences.take_next();
        let Context { client, member, .. } = &*self.context;
        let signer = Principal::Member(*member);
        SignedCommand::sign_payload(client.network_id(), signer, sequence, payload, client.key())
    }

    fn open_command(
        &mut self,
        payload: Bytes,
        request_key: Option<RequestKey>,
        is_durable: bool,
    ) -> &mut OpenCommand {
        let command = self.sign_next(payload);
        let stored = StoredCommand { id: command.sequence, request_key, command };
        self.store_and_send(OpenCommand::new(stored, None), is_durable)
    }

    fn store_and_send(&mut self, mut open: OpenCommand, is_durable: bool) -> &mut OpenCommand {
        let sequence = open.stored.command.sequence;
        if is_durable {
            open.record_index =
                Some(self.context.outbox.append(Record::Signed(open.stored.clone())));
        }
        displace_groups(&mut self.open, sequence);
        if !self.defer_until_fenced(&mut open) {
            open.send(&self.context, &self.attempts);
        }
        self.open.entry(sequence).insert_entry(open).into_mut()
    }

    fn handle_attempt(&mut self, sequence: u64, result: AttemptResult) {
        match result {
            AttemptResult::Final(outcome) => self.complete_command(sequence, &outcome, false),
            AttemptResult::SequenceRejected(identity) => {
                self.sequences.skip_to(identity.next_sequence);
                if let Some(open) = self.open.get_mut(&sequence) {
                    open.attempt = Attempt::AwaitingStream(identity.log_index);
                    // An earlier process may have applied it, and one replica's stream may omit that.
                    if open.is_recovered && !open.stored.command.is_trade_group() && !self.is_fenced
                    {
                        open.attempt = Attempt::AwaitingFence;
                        self.context.fence.request_placement();
                    }
                }
                self.sign_rejected_again();
            }
        }
    }

    fn handle_recorded(&mut self, recorded: &RecordedOutcome) {
        let RecordedOutcome { sequence, signature, ref outcome } = *recorded;
        self.unbooked.remove(&sequence);
        self.sequences.note_recorded(sequence);
        if self.open.get(&sequence).is_some_and(|open| open.stored.command.signature == signature) {
            self.complete_command(sequence, outcome, true);
        }
        self.acknowledged.note_recorded(sequence, outcome);
    }

    fn handle_confirmed(&mut self, recorded: RecordedOutcome, request_key: Option<RequestKey>) {
        self.handle_recorded(&recorded);
        if let Some(key) = request_key
            && self.requests.get(&key.key).is_none()
            && let Some(result) = to_final_result(&recorded.outcome)
        {
            let request = FinishedRequest { key, result };
            self.requests.insert(request.clone());
            self.context.outbox.append(Record::RecordedRequest(request));
        }
    }

    fn sign_rejected_again(&mut self) {
        let is_unapplied = |sequence: &u64, open: &mut OpenCommand| match open.attempt {
            Attempt::AwaitingStream(log_index) => log_index <= self.cursor,
            // The ledger would reject this sequence, and while other commands keep overlapping
            // the group is never resumed to learn that.
            Attempt::Displaced => {
                open.stored.command.is_trade_group() && self.sequences.is_below_window(*sequence)
            }
            Attempt::AwaitingFence => self.is_fenced,
            Attempt::Sending(_) => false,
        };
        let unapplied: Vec<_> = self.open.extract_if(.., is_unapplied).collect();
        for (_, mut open) in unapplied {
            // An earlier process may have applied the request under another sequence.
            if let Some(result) =
                open.stored.request_key.and_then(|key| self.requests.find_result(key))
            {
                let id = open.stored.id;
                self.context.outbox.append(Record::Completed { id, batch_id: None, request: None });
                open.replies.into_iter().for_each(|reply| drop(reply.send(result.clone())));
                continue;
            }
            open.stored.command = self.sign_next(open.stored.command.payload.clone());
            let is_durable = open.record_index.is_some();
            self.store_and_send(open, is_durable);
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
        let request = stored.request_key.map(|key| FinishedRequest { key, result: result.clone() });
        request.iter().for_each(|request| self.requests.insert(request.clone()));
        if request.is_some() && !is_in_stream {
            self.unbooked.insert(sequence, Vec::new());
        }
        if record_index.is_some() {
            self.context.outbox.append(Record::Completed { id: stored.id, batch_id, request });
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
        self.context.outbox.purge(oldest_needed, &self.requests);
        missing_sequence
    }
}

fn to_final_result(outcome: &Outcome) -> Option<Result<Receipt, Rejection>> {
    match outcome {
        Outcome::Applied(receipt) => Some(Ok(receipt.clone())),
        Outcome::Rejected(rejection) => Some(Err(rejection.clone())),
        Outcome::Refused(_) => None,
    }
}
