//! Answers funding calls.

mod funder;
mod holds;
mod policy;
mod switch;

pub(crate) use funder::Funder;
pub use funder::MAX_POLICY_HOLDS;
pub(crate) use holds::HoldOwners;
pub use policy::{FundingDecision, FundingPolicy, FundingRule};
pub(crate) use switch::FundingSwitch;
