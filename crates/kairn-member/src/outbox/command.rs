//! One command without an outcome.

use bytes::Bytes;
use kairn_protocol::{
    BatchId, Command, HistoryEpochId, LogIndex, MemberId, NetworkId, Principal, Receipt, Rejection,
    RequestKey, SecretKey, SignedCommand, TradeAck, TradeGroup, limits::MAX_COMMAND_BYTES,
};
use tokio::{
    sync::{OwnedRwLockReadGuard, oneshot},
    time::Instant,
};

use super::{record::StoredCommand, submission::Waiter};
use crate::{
    MemberError,
    request_order::{Change, RequestStart},
};

pub(super) type CommandReply = oneshot::Sender<Result<Receipt, MemberError>>;

pub struct Signer {
    pub network_id: NetworkId,
    pub member: MemberId,
    pub key: SecretKey,
    pub history_epoch: HistoryEpochId,
}

impl Signer {
    pub(super) fn sign_payload(&self, sequence: u64, payload: Bytes) -> SignedCommand {
        let signer = Principal::Member(self.member);
        SignedCommand::sign_payload(self.network_id, signer, sequence, payload, &self.key)
    }
}

pub struct CommandRequest {
    /// See [`SignedCommand::payload`].
    pub payload: Bytes,
    /// Requests with equal keys share one command while it has no outcome.
    pub key: Option<RequestKey>,
    /// If it is set, the command is never signed with another sequence.
    pub sequence: Option<u64>,
    /// Held until the command has an outcome, also if its caller stops waiting.
    pub back_office_guard: Option<OwnedRwLockReadGuard<()>>,
    pub precondition: Precondition,
}

/// What must hold whenever a command is signed, so that it undoes no later decision.
#[derive(Clone, Default)]
pub struct Precondition {
    /// The request of the back office, and what it changes.
    pub request: Option<(RequestStart, Vec<Change>)>,
    /// The batch that the command authorises.
    pub authorised_batch: Option<BatchId>,
    /// Whether the command has an idempotency key, which makes an authorisation manual.
    pub has_key: bool,
}

impl CommandRequest {
    /// See [`SignedCommand::encode_payload_in_epoch`].
    pub fn new(
        command: &Command,
        key: Option<RequestKey>,
        history_epoch: HistoryEpochId,
    ) -> Result<Self, Rejection> {
        let payload = SignedCommand::encode_payload_in_epoch(command, key, Some(history_epoch));
        if payload.len() > MAX_COMMAND_BYTES {
            return Err(Rejection::Invalid(format!("it has more than {MAX_COMMAND_BYTES} bytes")));
        }
        let authorised_batch = match command {
            Command::AuthoriseBatch(authorisation) => Some(authorisation.batch_id),
            _ => None,
        };
        let precondition = Precondition { request: None, authorised_batch, has_key: key.is_some() };
        Ok(Self { payload, key, sequence: None, back_office_guard: None, precondition })
    }

    pub fn with_sequence(self, sequence: u64) -> Self {
        Self { sequence: Some(sequence), key: None, ..self }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Attempt {
    Sending,
    /// Not being sent, so that a later command can pass the end of the sequence window.
    Displaced,
    /// The sequence is invalid. Once the books have read this log index without finding the
    /// command, it is known not to have applied.
    AwaitingStream(LogIndex),
    /// Not being sent, because the node has no valid epoch, or a fence will invalidate the sequence.
    Suspended,
}

/// Where the rows of a group came from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Route {
    Main,
    /// See [`super::lanes`].
    Lane(MemberId),
    /// See [`super::ahead`].
    Ahead,
}

impl Route {
    pub fn encode_payload(
        self,
        group: TradeGroup,
        holds_conflicts: bool,
        history_epoch: HistoryEpochId,
    ) -> Bytes {
        if self == Self::Ahead {
            SignedCommand::encode_payload_without_new_trades(group, holds_conflicts, history_epoch)
        } else {
            SignedCommand::encode_trade_payload_in_epoch(
                group,
                holds_conflicts,
                Some(history_epoch),
            )
        }
    }
}

/// What the state machine asks [`super::send_commands`] to do.
pub(super) enum Effect {
    Send(SignedCommand, Route),
    /// Stops the client's resending of this sequence.
    Cancel(u64),
    /// Tells the callers that wait for the command.
    Complete(Box<OpenCommand>, Result<Receipt, Rejection>),
}

pub(super) struct OpenCommand {
    pub stored: StoredCommand,
    /// `None` for a command other than a trade group of the queue.
    pub record_index: Option<u64>,
    attempt: Attempt,
    /// Whether the command must not be signed under another sequence.
    pub has_fixed_sequence: bool,
    /// Whether another process has been active since this group was stored.
    pub is_inherited: bool,
    /// Whether this group had room for further trades.
    pub is_partial: bool,
    /// When this process signed the group.
    pub send_time: Option<Instant>,
    pub route: Route,
    /// Whether this group waits for room in the ledger, outside the windows.
    pub is_refused: bool,
    pub trade_count: usize,
    pub back_office_guard: Option<OwnedRwLockReadGuard<()>>,
    pub holds_conflicts: bool,
    pub precondition: Precondition,
    /// Filled once the group has an outcome. The ack is absent if the whole group was rejected.
    pub waiters: Vec<(Waiter, Option<TradeAck>)>,
    pub replies: Vec<CommandReply>,
}

impl OpenCommand {
    pub fn new(stored: StoredCommand) -> Self {
        Self {
            stored,
            record_index: None,
            attempt: Attempt::Suspended,
            has_fixed_sequence: false,
            is_inherited: false,
            is_partial: false,
            send_time: None,
            route: Route::Main,
            is_refused: false,
            trade_count: 0,
            back_office_guard: None,
            holds_conflicts: false,
            precondition: Precondition::default(),
            waiters: Vec::new(),
            replies: Vec::new(),
        }
    }

    pub fn attempt(&self) -> Attempt {
        self.attempt
    }

    pub fn set_attempt(&mut self, attempt: Attempt, effects: &mut Vec<Effect>) {
        match (std::mem::replace(&mut self.attempt, attempt), attempt) {
            (_, Attempt::Sending) => {
                effects.push(Effect::Send(self.stored.command.clone(), self.route))
            }
            (Attempt::Sending, _) => effects.push(Effect::Cancel(self.stored.command.sequence)),
            _ => {}
        }
    }

    /// Returns the batch, if the command is an authorisation that the ledger treats as manual.
    pub fn get_manual_batch(&self) -> Option<BatchId> {
        self.precondition.authorised_batch.filter(|_| self.precondition.has_key)
    }

    /// Returns whether this is a group that the network can refuse for lack of room.
    pub fn needs_room(&self) -> bool {
        self.trade_count > 0 && self.route != Route::Ahead
    }

    pub fn is_funding_setting(&self) -> bool {
        matches!(self.stored.command.decode_command(), Ok(Command::ReportFundingEnabled { .. }))
    }

    pub fn decode_group(&self) -> Option<TradeGroup> {
        match self.stored.command.decode_command() {
            Ok(Command::SubmitTrades(group)) => Some(group),
            _ => None,
        }
    }
}
