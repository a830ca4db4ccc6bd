//! Connects the state machine of `kairn-outbox` to the node's tasks, disk, network and books.

mod books_checks;
mod durable_end;
mod files;
mod handle;
mod sender;

pub(crate) use books_checks::{adopt_expired_rows, compare_rows_with_books};
pub(crate) use files::OutboxFiles;
pub use handle::{Delay, MAX_QUEUED_TRADES, Outbox, OutboxStatus};
pub(crate) use sender::{send_commands, watch_delays};
