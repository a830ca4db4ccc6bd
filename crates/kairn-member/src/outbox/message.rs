//! What the other tasks send to the [`Sender`](super::Sender).

use std::sync::Arc;

use bytes::Bytes;
use kairn_protocol::{BatchId, LogIndex, RequestKey};
use tokio::sync::oneshot;

use super::{QueuedTrades, attempt::CommandReply};
use crate::books::RecordedOutcome;

pub(crate) struct CommandRequest {
    /// See [`kairn_protocol::SignedCommand::payload`].
    pub payload: Bytes,
    pub key: Option<RequestKey>,
    /// False for the node's own commands, which it derives from its books again after a restart.
    pub is_durable: bool,
    pub reply: CommandReply,
}

pub(crate) enum Message {
    Trades(QueuedTrades),
    Command(Box<CommandRequest>),
    /// The books have read the stream up to `cursor`.
    Stream {
        recorded: Vec<RecordedOutcome>,
        cursor: LogIndex,
    },
    /// The books have verified this batch. The reply is the sequence of a group that was
    /// acknowledged for it or an earlier one, and that the stream has not shown.
    Settled(BatchId, oneshot::Sender<Option<u64>>),
    SkipToSequence(u64),
    /// Commands other than trade groups that two replicas have served, and the books have passed.
    Confirmed(Vec<(RecordedOutcome, Option<RequestKey>)>),
    /// `Confirmed` has listed every command of an earlier process that will ever apply.
    Fenced,
    /// Answered once all earlier messages are handled.
    Barrier(oneshot::Sender<()>),
    /// Dropped once the books hold every command with an idempotency key that has an outcome now.
    BooksBarrier(Arc<oneshot::Sender<()>>),
}
