//! Answers funding calls.

mod funder;
mod policy;

pub use funder::MAX_POLICY_HOLDS;
pub(crate) use funder::{Funder, FundingSwitch};
pub use policy::{FundingDecision, FundingPolicy, FundingRule};
