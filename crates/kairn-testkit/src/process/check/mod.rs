//! Checks a run from small per-member summaries, without gathering its trades anywhere.
//!
//! Every set of trades or transfers is reduced to a digest that is a sum of hashes, so it does not
//! depend on order and digests of disjoint sets add up. "What the submitters had acknowledged is
//! what their counterparties received" then becomes an equation between two sums over members.

mod digest;
mod merge;
mod summary;
#[cfg(test)]
mod tests;
mod timeline;

pub use digest::{AssetDigest, SetDigest, hash_trade, hash_transfer};
pub use merge::{CheckFailure, Evidence};
pub use summary::{BatchSummary, MemberSummary, SUMMARY_FORMAT_VERSION};
pub use timeline::{AckTimeline, LatencyTimeline};
