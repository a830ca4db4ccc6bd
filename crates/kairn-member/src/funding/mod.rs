//! Answers funding calls.

mod early_stop;
mod funder;
mod own_record;
mod policy;
mod splitter;
mod sweep;
mod switch;
mod switch_state;

pub use early_stop::{EarlyStop, invalidate_discarded_stops, send_early_stops};
pub use funder::Funder;
pub use own_record::block_trusted_trades;
pub use policy::{FundingDecision, FundingPolicy, FundingRule};
pub(crate) use splitter::split_deliverable_parts;
pub(crate) use sweep::register_sweep_threshold;
pub use switch_state::{FundingSwitch, StopReach};
