//! The close of rules 1 to 5. Stored logs are replayed with it, so none of its results may change.
//! Only batches of those rules may call it.
//!
//! [`compute_positions`] freezes a batch, and a [`Netter`] does the same in steps. When
//! funding closes, [`resolve_batch`] decides which of
//! its trades settle, in these steps:
//!
//! 1. If every frozen debit is covered, all trades settle, and only step 4 runs.
//! 2. `exclude_members` removes short members, edge by edge, until the rest is viable.
//! 3. `readmit_trades` adds back whole trades of those members while every debit stays covered.
//! 4. `build_transfers` pairs each asset's net debtors with its net creditors.
//!
//! From rules 4, [`resolve_carrying_batch`] does the same for a batch and the [`WaitingTrades`].
//!
//! Terms: an *edge* is a pair of members that traded, with its net cash. A *leg* is an edge's net
//! in one instrument. A *slot* is the array index of a (member, asset) pair that the batch touches.
//! A slot's *slack* is its cover plus its net, and the slot is *short* while that is negative.
//!
//! All sums are `i128`: fewer than 2^32 trades of less than 2^63 each cannot overflow one.

mod amendment;
mod deliveries;
mod edges;
mod exclusion;
mod frozen_batch;
mod funding;
mod legs;
mod liquidity;
mod netter;
mod readmission;
mod resolution;
mod rolled;
mod slots;
mod trade_graph;
mod transfers;
mod waiting;

pub use exclusion::MAX_EXCLUSION_ROUNDS;
pub use frozen_batch::FrozenBatch;
pub use funding::{Cover, Funding, MemberStatus, Readmission};
pub use netter::{Netter, compute_positions};
pub use resolution::{Resolution, Step, resolve_batch, resolve_funded_batch};
pub use rolled::{Absence, RollCause, RolledTrade};
pub use waiting::{
    BacklogRules, CarriedResolution, CoverChanges, FindTrades, QueueKind, WaitingTrades,
    resolve_carrying_batch,
};
