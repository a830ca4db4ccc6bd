//! The control stream: every command but trade groups. None of them waits behind a trade.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kairn_protocol::{
    Command, CommandFields, Receipt, Rejection, RequestKey, SignedCommand,
    limits::{MAX_COMMAND_BYTES, SEQUENCE_WINDOW},
};
use tokio::sync::oneshot;

use crate::{
    effect::{Effect, Signer},
    error::OutboxError,
};

/// With this many commands without an outcome, the back office's next one is refused.
const MAX_UNANSWERED_COMMANDS: usize = 4096;

pub type CommandReply = oneshot::Sender<Result<Receipt, OutboxError>>;

pub struct CommandRequest {
    payload: Bytes,
    is_key_rotation: bool,
    /// Requests with equal keys share one command while it has no outcome.
    pub shared_key: Option<RequestKey>,
    /// Set for a request of the back office. It is dropped once the command has an outcome.
    pub back_office_guard: Option<Box<dyn Send + Sync>>,
    /// Whether each later start must check that the ledger still has the command, if it applies.
    pub is_evidence: bool,
    pub(crate) replies: Vec<CommandReply>,
}

impl CommandRequest {
    pub fn new(command: &Command, fields: &CommandFields) -> Result<Self, Rejection> {
        let payload = SignedCommand::encode_tagged_payload(command, fields);
        if payload.len() > MAX_COMMAND_BYTES {
            return Err(Rejection::Invalid(format!("it has more than {MAX_COMMAND_BYTES} bytes")));
        }
        Ok(Self {
            payload,
            is_key_rotation: matches!(command, Command::RotateKey { .. }),
            shared_key: None,
            back_office_guard: None,
            is_evidence: false,
            replies: Vec::new(),
        })
    }

    pub(crate) fn send_result(self, result: &Result<Receipt, OutboxError>) {
        self.replies.into_iter().for_each(|reply| drop(reply.send(result.clone())));
    }

    /// Returns whether the command had callers, and all have stopped waiting.
    fn is_abandoned(&self) -> bool {
        !self.replies.is_empty() && self.replies.iter().all(CommandReply::is_closed)
    }
}

#[derive(Default)]
pub(crate) struct ControlStream {
    pub next_sequence: u64,
    unsigned: VecDeque<CommandRequest>,
    /// A signed command is sent until it has an outcome, even without a caller: a gap would stop the stream.
    open: BTreeMap<u64, (SignedCommand, CommandRequest)>,
    /// Whether a `RotateKey` is in flight or has applied. The ledger would reject any later signature.
    pub is_key_expiring: bool,
    is_key_replaced: bool,
}

impl ControlStream {
    pub fn count_commands(&self) -> usize {
        self.open.len() + self.unsigned.len()
    }

    pub fn push_request(&mut self, request: CommandRequest) {
        let is_full = self.count_commands() >= MAX_UNANSWERED_COMMANDS;
        let mut requests = self.open.values_mut().map(|(_, it)| it).chain(&mut self.unsigned);
        let first =
            request.shared_key.and_then(|key| requests.find(|it| it.shared_key == Some(key)));
        if let Some(first) = first {
            first.replies.retain(|reply| !reply.is_closed());
            first.replies.extend(request.replies);
        } else if self.is_key_replaced {
            request.send_result(&Err(OutboxError::KeyReplaced));
        } else if is_full && request.back_office_guard.is_some() {
            request.send_result(&Err(OutboxError::Full));
        } else {
            self.unsigned.push_back(request);
        }
    }

    pub fn sign_requests(&mut self, signer: &Signer, effects: &mut Vec<Effect>) {
        let first_sequence = self.open.keys().next().copied().unwrap_or(self.next_sequence);
        while !self.is_key_expiring
            && self.next_sequence - first_sequence < SEQUENCE_WINDOW as u64 / 2
            && let Some(request) = self.unsigned.pop_front()
        {
            if !request.is_abandoned() {
                let command = signer.sign_payload(self.next_sequence, request.payload.clone());
                self.next_sequence += 1;
                self.is_key_expiring = request.is_key_rotation;
                self.open.insert(command.sequence, (command.clone(), request));
                effects.push(Effect::Send { command, queue_time: None });
            }
        }
    }

    pub fn get_command(&self, sequence: u64) -> Option<&SignedCommand> {
        self.open.get(&sequence).map(|(command, _)| command)
    }

    pub fn remove_request(&mut self, sequence: u64, has_applied: bool) -> Option<CommandRequest> {
        let (_, request) = self.open.remove(&sequence)?;
        if request.is_key_rotation {
            (self.is_key_expiring, self.is_key_replaced) = (has_applied, has_applied);
            if has_applied {
                self.unsigned
                    .drain(..)
                    .for_each(|it| it.send_result(&Err(OutboxError::KeyReplaced)));
            }
        }
        Some(request)
    }

    /// Signs the command again under a later sequence. `sequence` must be known never to apply.
    pub fn requeue_request(&mut self, sequence: u64) {
        if let Some(request) = self.remove_request(sequence, false) {
            self.unsigned.push_front(request);
        }
    }

    /// Like [`Self::requeue_request`] for each open command, whose sending it cancels.
    pub fn requeue_all(&mut self, effects: &mut Vec<Effect>) {
        while let Some(&sequence) = self.open.keys().next_back() {
            self.requeue_request(sequence);
            effects.push(Effect::Cancel(sequence));
        }
    }

    pub fn fail_all(&mut self, error: OutboxError, effects: &mut Vec<Effect>) {
        self.requeue_all(effects);
        let result = Err(error);
        self.unsigned.drain(..).for_each(|request| request.send_result(&result));
    }
}
