//! A member node's outbox: it signs commands on two ordered streams, until each has a final result.
//!
//! [`OutboxState`] decides everything and does no I/O. Its owner passes it requests, outcomes and the
//! member's events, carries out its [`Effect`]s, and appends its [`Record`]s to a log.
//!
//! ```text
//! push_rows ──> RowTable ──> Scheduler ──> GroupStream ──> Effect::Send
//!                  ^  └─> Record   ^ deferred     │
//!                  └──────── final ┴──────────────┘ handle_outcome, handle_stream
//! push_command ──> ControlStream ──> Effect::Send
//! ```
//!
//! - **It never signs two payloads for one sequence.** The owner resends the same bytes, and every answer is final.
//! - **It stores rows, not groups.** Each start claims a node epoch, which invalidates all earlier signatures. The
//!   member's stream up to that claim then shows which rows have an answer.
//! - **A row is sent before it is stored.** A majority of replicas has an acknowledged row on disk, so only a row that
//!   waits needs a record.
//! - **Control commands are not stored.** After a crash the back office repeats them under their idempotency keys.
//!
//! `journal/outbox.md` has the reasons.

mod books_window;
mod control_stream;
mod copy_state;
mod effect;
mod error;
mod evidence;
mod group_stream;
mod known_trades;
mod link_order;
mod record;
mod request_order;
mod row;
mod row_table;
mod scheduler;
mod state;
mod submission;

pub use control_stream::{CommandReply, CommandRequest};
pub use effect::{Answers, Effect, Signer};
pub use error::OutboxError;
pub use known_trades::KnownTrade;
pub use link_order::compute_link_depths;
pub use record::{Record, RecordBatch, RecoveredRecords, StoredRow};
pub use request_order::{OrderToken, RequestOrder, RequestStart, Topic};
pub use row::{NewRow, NewTrade, list_legacy_trades};
pub use row_table::RowHandle;
pub use state::{
    ExpiredRow, OutboxState, PackedCopies, PreparedRows, ReceivedCopies, RowCopies, RowDelay,
};
pub use submission::{Submission, SubmissionProgress};
