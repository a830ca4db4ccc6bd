//! Selects the trades that settle, after exclusion.
//!
//! Securities of different instruments never pay for each other, so each shard is first resolved
//! alone, in parallel, as if cash were unlimited. One thread then does the same steps on all shards
//! with the real cash, and reads only what the shortfalls of cash lead it to. The steps are:
//!
//! 1. [`activation`] selects the waiting trades that the changes might pay for.
//! 2. [`overdue`] locks those that must not be displaced.
//! 3. [`removal`] drops debits until no slot is short.
//! 4. [`set_search`] selects blocked trades that pay for each other.
//! 5. [`completion`] selects every trade that still fits.
//!
//! Choosing the most valuable covered set is NP-hard, so this is a heuristic. Its budgets count visits
//! of trades, which are the same on every replica.

mod activation;
mod completion;
mod context;
mod overdue;
mod removal;
mod set_search;
mod shard_state;
mod slots;
mod solver;

use activation::Activation;
pub(super) use context::Context;
pub(super) use shard_state::ShardState;
use shard_state::State;
use slots::{ItemId, Slot, SlotId};
use solver::{Solver, UNLIMITED_SLACK, get_cash_slot};

use super::{
    Blocker, Step, Work,
    backlog::{SweepCursor, UNBLOCKED},
    frozen::iter_members,
};
use crate::Parallelism;

/// The search for sets may make this many visits per blocked item, plus one of the bases.
const SEARCH_VISITS_PER_ITEM: u64 = 2;
const BASE_SHARD_SEARCH_VISITS: u64 = 64;
const BASE_SEARCH_VISITS: u64 = 1 << 14;

/// What resolving a shard alone leaves for the step on all shards.
#[derive(Default)]
struct ShardResult {
    /// By member: the change of its net cash from that of the new trades. It may be empty.
    cash_changes: Vec<i128>,
    overdue: Vec<ItemId>,
    blocked_items: Vec<ItemId>,
    /// The blocked items from which the search for sets did not finish.
    seeds: Vec<ItemId>,
    dirty_slots: Vec<SlotId>,
    contested_slots: Vec<SlotId>,
    visits: u64,
}

/// Sets the state of every item. Returns the work, and the sweep's cursor for the next close.
pub(super) fn select_trades(
    context: &Context,
    shards: &mut [ShardState],
    parallelism: Parallelism,
    on_step: &mut dyn FnMut(Step),
) -> (Work, SweepCursor) {
    let (activations, activation_visits) = context.list_cash_activations(parallelism);
    let inputs = shards.iter_mut().zip(&activations);
    let results =
        parallelism.map(inputs, |(shard, activations)| resolve_shard(context, shard, activations));
    on_step(Step::Securities);

    let mut solver = join_shards(context, shards, &results);
    solver.reserve_cash(&results.iter().flat_map(|it| &it.overdue).copied().collect::<Vec<_>>());
    solver.remove_shortfalls();
    let sweep_cursor = solver.load_sweep();
    solver.complete_selection();
    let mut seeds = std::mem::take(&mut solver.blocked_items);
    let visit_count = BASE_SEARCH_VISITS + SEARCH_VISITS_PER_ITEM * seeds.len() as u64;
    seeds.extend(results.iter().flat_map(|result| &result.seeds));
    solver.select_sets(&seeds, visit_count);
    solver.complete_selection();
    on_step(Step::Cash);
    on_step(Step::Gridlock);

    if solver.is_unfinished {
        let slots =
            solver.dirty_slots.iter().chain(&solver.contested_slots).filter(|it| !it.is_cash());
        slots.for_each(|slot| solver.shards[slot.shard as usize].unfinished.push(slot.index));
    }
    let work = Work {
        trade_visits: activation_visits
            + results.iter().map(|it| it.visits).sum::<u64>()
            + solver.visits,
        loaded_count: solver.shards.iter().map(|shard| shard.loaded.len() as u64).sum(),
        is_unfinished: solver.is_unfinished,
        ..Work::default()
    };
    (work, sweep_cursor)
}

fn resolve_shard(
    context: &Context,
    shard: &mut ShardState,
    activations: &[(u32, Activation)],
) -> ShardResult {
    if shard.states.is_empty() && shard.waiting.store.count_trades() == 0 {
        return ShardResult::default();
    }
    let shard_index = shard.index as u32;
    let mut solver = Solver::new(context, std::slice::from_mut(shard), None);
    solver.apply_roles();
    let overdue = solver.activate_trades(activations);
    let overdue = solver.reserve_securities(overdue);
    let short_slots = (0..).zip(&solver.shards[0].table.slots).filter(|(_, slot)| slot.slack < 0);
    solver.short_slots[Blocker::Securities as usize]
        .extend(short_slots.map(|(index, _)| SlotId { shard: shard_index, index }));
    solver.remove_shortfalls();
    solver.complete_selection();
    let seeds = solver.blocked_items.clone();
    let visit_count = BASE_SHARD_SEARCH_VISITS + SEARCH_VISITS_PER_ITEM * seeds.len() as u64;
    let seeds = solver.select_sets(&seeds, visit_count);
    solver.complete_selection();
    let mut blocked_items = std::mem::take(&mut solver.blocked_items);
    blocked_items.retain(|id| matches!(solver.get_state(*id), State::Blocked(_)));
    ShardResult {
        cash_changes: solver.cash.slots.iter().map(|slot| slot.slack - UNLIMITED_SLACK).collect(),
        overdue,
        blocked_items,
        seeds,
        dirty_slots: solver.dirty_slots.into(),
        contested_slots: solver.contested_slots,
        visits: solver.visits,
    }
}

/// Returns the solver of all shards, with the lists of cash that the shards did not keep.
fn join_shards<'s, 'a>(
    context: &'s Context<'s>,
    shards: &'s mut [ShardState<'a>],
    results: &[ShardResult],
) -> Solver<'s, 'a> {
    let members = iter_members(context.roles.len());
    let cash = members.clone().zip(&context.cash_covers).map(|(member, cover)| {
        let totals = context.batch.edges.get_totals(member);
        let change: i128 =
            results.iter().filter_map(|it| it.cash_changes.get(member.to_index())).sum();
        let waiting = context.backlog.members.get(member.to_index());
        let min_class =
            if waiting.is_some_and(|it| it.cash_queue.count_entries() > 0) { 0 } else { UNBLOCKED };
        Slot::new(*cover, totals.sales - totals.purchases + change, min_class)
    });
    let mut solver = Solver::new(context, shards, Some(cash.collect()));
    for (shard, result) in (0..).zip(results) {
        let state = &solver.shards[shard as usize];
        for (index, item) in (state.frozen.items.len() as u32..).zip(&state.loaded) {
            solver.cash.get_lists_mut(item.buyer.0.into()).debits.push(ItemId { shard, index });
        }
        for &id in &result.blocked_items {
            let item = state.get_item(id.index);
            solver.cash.get_lists_mut(item.seller.0.into()).receipts.push(id);
            if state.states[id.index as usize] == State::Blocked(Blocker::Cash) {
                solver.cash.get_lists_mut(item.buyer.0.into()).blocked.push((id, item.amount));
            }
        }
        solver.dirty_slots.extend(&result.dirty_slots);
        solver.contested_slots.extend(&result.contested_slots);
    }
    for slot in members.map(get_cash_slot) {
        solver.mark_dirty(slot);
        if solver.get_slack(slot) < 0 {
            solver.short_slots[Blocker::Cash as usize].push_back(slot);
        }
    }
    solver
}
