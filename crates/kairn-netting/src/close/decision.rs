//! The outcome of a close's search, from which another replica can rebuild the close.

use kairn_protocol::{AssetId, BatchId, Exclusion, MemberId};
use serde::{Deserialize, Serialize};

use super::{Blocker, Net, backlog::SweepCursor, frozen::SlotKey};

/// Everything that the search decided. Its size follows the changes. It sets the state of the
/// backlog, so the digest that replicas sign must cover it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    pub(super) batch_id: BatchId,
    /// In order of round, then of member. Each names the lowest asset that its member was short of.
    pub exclusions: Vec<Exclusion>,
    /// The excluded members of which no debit settles, in ascending order.
    pub staying_out: Vec<MemberId>,
    pub work: Work,
    pub(super) sweep_cursor: SweepCursor,
    pub(super) shards: Vec<ShardDecision>,
}

/// The work of a search. Every replica counts the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    pub edge_visits: u64,
    pub leg_visits: u64,
    pub trade_visits: u64,
    /// The waiting trades that the close tried.
    pub loaded_count: u64,
    /// The trades that were given to the gridlock solver, or 0 if it did not run.
    pub gridlock_trade_count: u64,
    pub gridlock_operations: u64,
    /// A work limit stopped the search, so a trade that could settle may have rolled, or have a
    /// blocker that no longer holds. The next close continues the search.
    pub is_unfinished: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ShardDecision {
    /// The frozen items that roll, in ascending order.
    pub rolled: Vec<(u32, Blocker)>,
    /// The waiting trades that settle or have another blocker, by ascending index in the store.
    pub waiting: Vec<(u32, Option<Blocker>)>,
    /// The positions that the search did not finish, in ascending order.
    pub unfinished: Vec<SlotKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidDecision {
    #[error("the decision is not one of batch {0}")]
    Batch(BatchId),
    #[error("the decision repeats a trade of shard {0}, or changes one that it cannot")]
    Trades(usize),
    #[error("the decision debits member {member} by more than its cover of asset {asset}")]
    Uncovered { member: MemberId, asset: AssetId },
    #[error("the decision credits more of asset {0} than all covers sum to")]
    ExcessCredit(AssetId),
}

/// Returns the net of a position whose debit is covered.
#[inline]
pub(super) fn check_net(
    member: MemberId,
    asset: AssetId,
    cover: u64,
    net: i128,
) -> Result<Net, InvalidDecision> {
    if net < -i128::from(cover) {
        return Err(InvalidDecision::Uncovered { member, asset });
    }
    let amount = net.try_into().map_err(|_| InvalidDecision::ExcessCredit(asset))?;
    Ok(Net { amount, asset, member })
}
