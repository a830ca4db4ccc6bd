//! The outbox: signs commands, and sends them until each has a final outcome.
//!
//! [`OutboxState`] decides everything and does no I/O. The node's tasks call it under a mutex;
//! [`send_commands`] and [`Outbox::flush`] carry out what it decided.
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
mod ahead;
mod answers;
mod command;
mod durable_end;
mod expired_conflicts;
mod handle;
mod known_trades;
mod lanes;
mod pause;
mod queue;
mod rate_window;
mod record;
mod sender;
mod state;
mod submission;
mod takeover;
mod unanswered;
mod variants;
mod window;

pub use ahead::withdraw_rows;
pub use command::{CommandRequest, Signer};
pub use expired_conflicts::wait_for_expired_holds;
pub use handle::Outbox;
pub use handle::{Delay, OutboxStatus};
pub use known_trades::handle_known_trades;
pub use queue::MAX_QUEUED_TRADES;
pub use record::RecoveredOutbox;
pub use sender::send_commands;
pub use state::OutboxState;
pub use submission::{NewTrade, Submission, SubmissionProgress};
pub use unanswered::RowId;
