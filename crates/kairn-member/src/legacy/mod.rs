//! What a node needs only on a network that began under rules 1 to 5.
//!
//! The node sends nothing under those rules. Their idempotency keys, holds and trade ids are still in the stream,
//! and their queued trades in the outbox.

mod directory;
mod outbox;
mod padded_ids;
mod policy_holds;
mod requests;

pub use directory::check_directory_age;
pub(crate) use outbox::LegacyOutbox;
pub use padded_ids::{can_have_padded_ids, check_trade_date, find_last_padded_date};
pub use policy_holds::release_matched_holds;
pub use requests::find_result;
