//! Builds a close without a search: from another replica's decision, or because nobody is short.

use super::{
    Backlog, Close, FrozenBatch, SHARD_COUNT,
    decision::{Decision, InvalidDecision, ShardDecision, Work},
    result::build_close,
    selection::{InitialSlots, ShardState},
};
use crate::{Cover, Parallelism};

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
