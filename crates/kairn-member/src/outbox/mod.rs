//! The outbox: signs commands, and sends them until each has a final outcome.
//!
//! It resends the same signed bytes, which apply at most once. It signs a command under a new sequence
//! only once the old one is invalid *and* the member's stream, read up to a later log index, does not
//! record it. It signs only in the node's own epoch.
//!
//! A trade group is sent while it is being stored. The acknowledgement already means that a
//! majority of replicas has it on disk, and trade ids make a second submission harmless, so waiting
//! for the local disk would add latency and no safety.
//!
//! Other commands are not stored. After a crash the back office repeats them under their idempotency
//! keys, and an old disk therefore cannot send an instruction that the member has since replaced.

mod acknowledged;
mod answers;
mod attempt;
mod log;
mod message;
mod pacing;
mod queue;
mod sender;
mod window;

pub(crate) use log::{OutboxLog, RecoveredOutbox};
pub(crate) use message::{CommandRequest, Message};
pub(crate) use queue::QueuedTrades;
pub use queue::{MAX_QUEUED_TRADES, NewTrade, Submission, SubmissionProgress};
pub(crate) use sender::Sender;
