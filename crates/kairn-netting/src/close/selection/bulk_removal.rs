//! Drops most purchases of the members that are short of cash, in parallel.
//!
//! Each short member ranks its purchases as [`super::removal`] would, and plans to drop the lowest
//! until little of its deficit remains. The shards then drop those that, together, make no other slot short. The
//! others, and the choice of the last few, are left to the serial removal.

use kairn_protocol::MemberId;

use super::{
    removal::{compute_score, get_uncovered},
    shard_state::State,
    slots::ItemId,
    solver::{Solver, get_credit_slots},
};
use crate::{
    Parallelism,
    close::{Blocker, frozen::iter_members},
};

/// With fewer trades of short members than this, the serial removal does all the work.
const MIN_BULK_TRADES: i64 = 4096;
/// With fewer planned drops, only ample sellers lose a sale here. The serial removal is then fast, and
/// drops fewer trades for the same value.
const MIN_LARGE_PLAN_TRADES: usize = 1 << 13;
/// A member's plan ends when its deficit is at most this many mean amounts.
const REMAINING_MEAN_AMOUNTS: i128 = 4;

#[derive(Clone, Copy, Default)]
struct Candidate {
    score: u64,
    amount: u64,
    id: ItemId,
    seller: MemberId,
    /// Whether the buyer can do without its securities.
    is_harmless: bool,
}

/// `solvers` are by shard, and `slacks` is the slack of each member's cash.
pub(super) fn drop_harmless_purchases(
    solvers: &mut [Solver],
    slacks: &[i128],
    parallelism: Parallelism,
) {
    let context = solvers[0].context;
    let short_members: Vec<_> =
        iter_members(slacks.len()).filter(|it| slacks[it.to_index()] < 0).collect();
    let list_totals =
        |member| [&context.batch.edges, &context.backlog.edges].map(|it| it.get_totals(member));
    if short_members.iter().flat_map(|it| list_totals(*it)).map(|it| it.trade_count).sum::<i64>()
        < MIN_BULK_TRADES
    {
        return;
    }
    let other_members = iter_members(slacks.len()).filter(|member| slacks[member.to_index()] > 0);
    if other_members.flat_map(list_totals).map(|it| it.trade_count).sum::<i64>() < MIN_BULK_TRADES {
        return;
    }

    let candidates = context.batch.map_shards(parallelism, &mut *solvers, |solver| {
        solver.list_candidates(&short_members, slacks)
    });
    let get_size = |index: usize| list_totals(short_members[index])[0].trade_count as usize;
    let members = short_members.iter().enumerate();
    let plans = parallelism.map_largest_first(members, get_size, |(index, member)| {
        let parts = candidates
            .iter()
            .map(|(candidates, starts)| &candidates[starts[index]..starts[index + 1]]);
        let min_deficit = REMAINING_MEAN_AMOUNTS * i128::from(context.mean_amount);
        plan_drops(&parts.collect::<Vec<_>>().concat(), -slacks[member.to_index()], min_deficit)
    });
    let mut by_shard = vec![Vec::new(); solvers.len()];
    // An ample seller stays covered, whatever the short members drop.
    let deficit_sum: i128 = short_members.iter().map(|member| -slacks[member.to_index()]).sum();
    let is_large_plan = plans.iter().map(Vec::len).sum::<usize>() >= MIN_LARGE_PLAN_TRADES;
    let allowances = iter_members(slacks.len()).zip(slacks).map(|(member, slack)| {
        let sales = list_totals(member).iter().map(|totals| totals.sales).sum();
        if is_large_plan || *slack >= deficit_sum.min(sales) { *slack } else { 0 }
    });
    let mut allowances: Vec<_> = allowances.collect();
    for candidate in plans.iter().flatten() {
        let allowance = &mut allowances[candidate.seller.to_index()];
        if *allowance >= candidate.amount.into() {
            *allowance -= i128::from(candidate.amount);
            by_shard[candidate.id.shard as usize].push(candidate.id);
        }
    }
    context.batch.map_shards(parallelism, solvers.iter_mut().zip(by_shard), |(solver, mut ids)| {
        ids.sort_unstable();
        for (index, &id) in ids.iter().enumerate() {
            solver.prefetch_ahead(&ids[index..]);
            // Another drop may have taken the slack of the buyer's securities.
            if solver.is_removable(id, solver.get_item(id)) {
                solver.drop_item(id, State::Blocked(Blocker::Cash));
            }
        }
        solver.complete_selection();
    });
}

/// Takes `candidates` by ascending score, as far as each is within the rest of `deficit`, until that is at most
/// `min_deficit`. Returns the harmless ones among them.
fn plan_drops(candidates: &[Candidate], mut deficit: i128, min_deficit: i128) -> Vec<Candidate> {
    // Integers sort several times as fast as candidates. Only scores far above any usual one saturate.
    let index_bits = usize::BITS - candidates.len().leading_zeros();
    let keys = candidates.iter().zip(0..).map(|(candidate, index): (_, u64)| {
        (candidate.score.min(u64::MAX >> index_bits) << index_bits) | index
    });
    let mut keys = Vec::from_iter(keys);
    keys.sort_unstable();
    let mut plan = Vec::new();
    for candidate in keys.iter().map(|key| &candidates[(key % (1 << index_bits)) as usize]) {
        if deficit <= min_deficit {
            break;
        }
        if i128::from(candidate.amount) <= deficit {
            deficit -= i128::from(candidate.amount);
            plan.extend(candidate.is_harmless.then_some(*candidate));
        }
    }
    plan
}

impl Solver<'_, '_> {
    /// On a single shard: returns the droppable purchases of `buyers`, and the start of each buyer's.
    fn list_candidates(
        &mut self,
        buyers: &[MemberId],
        slacks: &[i128],
    ) -> (Vec<Candidate>, Vec<usize>) {
        self.shards[0].group_loaded_purchases();
        let shard = &self.shards[0];
        let purchases = Vec::from_iter(buyers.iter().map(|buyer| shard.get_purchases(*buyer)));
        let max_count: usize = purchases.iter().flatten().map(|indexes| indexes.len()).sum();
        let (mut ids, mut starts, mut count) = (vec![ItemId::default(); max_count], vec![0], 0);
        for parts in purchases {
            for indexes in parts {
                for &index in indexes {
                    ids[count] = ItemId { shard: shard.index as u32, index };
                    count += usize::from(shard.states[index as usize] == State::Selected);
                }
            }
            starts.push(count);
        }
        ids.truncate(count);
        let (mut candidates, mut start) = (Vec::with_capacity(ids.len()), 0);
        for end in &mut starts[1..] {
            for index in std::mem::replace(&mut start, *end)..*end {
                self.prefetch_ahead(&ids[index..]);
                let (id, item) = (ids[index], self.get_item(ids[index]));
                if item.amount == 0 {
                    continue;
                }
                let cash_damage = get_uncovered(slacks[item.seller.to_index()], item.amount);
                let cost = self.estimate_own_cost(id, item) + u128::from(cash_damage);
                candidates.push(Candidate {
                    score: compute_score(cost, self.context.get_weight(item), item.amount),
                    amount: item.amount,
                    id,
                    seller: item.seller,
                    is_harmless: self.get_slack(get_credit_slots(id, item)[1])
                        >= item.quantity.into(),
                });
            }
            *end = candidates.len();
        }
        self.visits += candidates.len() as u64;
        (candidates, starts)
    }
}
