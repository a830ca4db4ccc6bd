//! What the other tasks send to the [`Sender`](super::Sender).

use std::sync::Arc;

use bytes::Bytes;
use kairn_protocol::{
    BatchId, Command, LogIndex, RecordedCommand, Rejection, RequestKey, SignedCommand,
    limits::MAX_COMMAND_BYTES,
};
use tokio::sync::{OwnedRwLockReadGuard, oneshot};

use super::{NewTrade, QueuedTrades, attempt::CommandReply};
use crate::role::RoleState;

pub(crate) struct CommandRequest {
    /// See [`SignedCommand::payload`].
    pub payload: Bytes,
    /// Requests with equal keys share one command while it has no outcome.
    pub key: Option<RequestKey>,
    /// A sequence from [`Message::ReserveFence`]. The command is then never signed with another.
    pub sequence: Option<u64>,
    /// Held until the command has an outcome, also if its caller stops waiting.
    pub back_office_guard: Option<OwnedRwLockReadGuard<()>>,
}

impl CommandRequest {
    pub fn new(command: &Command, key: Option<RequestKey>) -> Result<Self, Rejection> {
        let payload = SignedCommand::encode_payload(command, key);
        if payload.len() > MAX_COMMAND_BYTES {
            return Err(Rejection::Invalid(format!("it has more than {MAX_COMMAND_BYTES} bytes")));
        }
        Ok(Self { payload, key, sequence: None, back_office_guard: None })
    }

    pub fn with_sequence(self, sequence: u64) -> Self {
        Self { sequence: Some(sequence), key: None, ..self }
    }
}

pub(crate) enum Message {
    Trades(QueuedTrades),
    Command(Box<CommandRequest>, CommandReply),
    /// The books have read the stream up to `cursor`.
    Stream {
        recorded: Vec<RecordedCommand>,
        cursor: LogIndex,
    },
    /// The books have verified this batch. The reply is the sequence of a group that was
    /// acknowledged for it or an earlier one, and that the stream has not shown.
    Settled(BatchId, oneshot::Sender<Option<u64>>),
    /// Stops sending until the next `RoleChanged`, so that no lower sequence delays a claim.
    Suspend,
    RoleChanged(RoleState),
    /// Asks for the first of two sequences above all that an earlier process can have sent.
    ReserveFence(oneshot::Sender<u64>),
    ListQueuedTrades(oneshot::Sender<Vec<NewTrade>>),
    /// Answered once all earlier messages are handled.
    Barrier(oneshot::Sender<()>),
    /// Dropped once the books hold every command, other than a trade group, that has an outcome now.
    BooksBarrier(Arc<oneshot::Sender<()>>),
}
