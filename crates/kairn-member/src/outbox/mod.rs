//! The outbox: signs commands, stores them, and sends them until each has a final outcome.
//!
//! A command applies at most once, because the outbox resends the same signed bytes. It signs a
//! command under a new sequence only after the network has rejected the old one *and* the member's
//! stream, read up to a later log index, does not record it.
//!
//! An idempotency key is part of the signed payload, so the stream restores the keys that a lost or
//! old disk lacks. A command with a key is therefore stored at once, but sent only after the
//! [`fence`].
//!
//! A trade group is sent while it is being stored. The acknowledgement already means that a
//! majority of replicas has it on disk, and trade ids make a second submission harmless, so waiting
//! for the local disk would add latency and no safety. Every other command of the back office is
//! stored first: a withdrawal has no identity but its sequence.

mod acknowledged;
mod attempt;
mod fence;
mod log;
mod message;
mod pacing;
mod queue;
mod requests;
mod sender;
mod window;

pub(crate) use fence::{Fence, place_fence};
pub(crate) use log::{OutboxLog, RecoveredOutbox};
pub(crate) use message::{CommandRequest, Message};
pub(crate) use queue::QueuedTrades;
pub use queue::{MAX_QUEUED_TRADES, NewTrade, Submission, SubmissionProgress};
pub use requests::MAX_IDEMPOTENCY_KEYS;
pub(crate) use sender::Sender;
