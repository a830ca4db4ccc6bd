//! The outcome of a close's search, from which another replica can rebuild the close.

use kairn_protocol::{AssetId, BatchId, Exclusion, MemberId};
use serde::{Deserialize, Serialize};

use super::{
    Backlog, Blocker, Close, FrozenBatch, SHARD_COUNT,
    backlog::SweepCursor,
    frozen::SlotKey,
    result::build_close,
    selection::{InitialSlots, ShardState},
};
use crate::{Cover, Parallelism};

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

/// Returns the close that [`super::close_batch`] returned on the replica that made `decision`,
/// without a search. It checks that every debit is covered, and trusts the rest: the caller must
/// compare the result with a certified digest.
pub fn adopt_decision(
    batch: &FrozenBatch,
    backlog: &Backlog,
    cover: &dyn Cover,
    decision: Decision,
    parallelism: Parallelism,
) -> Result<Close, InvalidDecision> {
    if decision.batch_id != batch.batch_id()
        || decision.shards.len() != SHARD_COUNT
        || usize::from(decision.sweep_cursor.shard) >= SHARD_COUNT
    {
        return Err(InvalidDecision::Batch(batch.batch_id()));
    }
    let parallelism = parallelism.limit_to(batch.count_trades() + backlog.count_trades());
    let shards =
        batch.map_shards(parallelism, decision.shards.iter().enumerate(), |(index, decision)| {
            let slots = InitialSlots::new(index, batch, backlog, cover).slots;
            let mut shard = ShardState::new(index, batch, backlog, cover, slots);
            shard.follow_decision(decision).ok_or(InvalidDecision::Trades(index))?;
            Ok(shard)
        });
    let shards = shards.into_iter().collect::<Result<_, _>>()?;
    build_close((batch, backlog, cover), shards, decision, None, parallelism)
}

/// Returns the result of [`super::close_batch`] if no trade waits and `cover` suffices for every net
/// debit of `batch`. That result is the same for all such covers, so it can be computed ahead.
pub fn close_covered_batch(
    batch: &FrozenBatch,
    backlog: &Backlog,
    cover: &dyn Cover,
    parallelism: Parallelism,
) -> Option<Close> {
    if backlog.count_trades() > 0 {
        return None;
    }
    let decision = Decision {
        batch_id: batch.batch_id(),
        exclusions: Vec::new(),
        staying_out: Vec::new(),
        work: Work::default(),
        sweep_cursor: backlog.sweep_cursor,
        shards: vec![ShardDecision::default(); SHARD_COUNT],
    };
    adopt_decision(batch, backlog, cover, decision, parallelism).ok()
}
