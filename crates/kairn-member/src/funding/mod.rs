//! Answers funding calls.

mod early_stop;
mod funder;
mod own_record;
mod policy;
mod switch;

pub(crate) use early_stop::{EarlyStop, invalidate_discarded_stops, send_early_stops};
pub(crate) use funder::Funder;
pub(crate) use own_record::block_trusted_trades;
pub use policy::{FundingDecision, FundingPolicy, FundingRule};
pub(crate) use switch::FundingSwitch;
