//! Answers funding calls.

mod funder;
mod holds;
mod policy;

pub use funder::MAX_POLICY_HOLDS;
pub(crate) use funder::{Funder, FundingSwitch};
pub(crate) use holds::HoldOwners;
pub use policy::{FundingDecision, FundingPolicy, FundingRule};
