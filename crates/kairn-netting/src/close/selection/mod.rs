//! Selects the trades that settle, after exclusion.
//!
//! Securities of different instruments never pay for each other, so each shard is first resolved
//! alone, in parallel, as if cash were unlimited. One thread then does the same steps on all shards
//! with the real cash, and reads only what the shortfalls of cash lead it to. The steps are:
//!
//! 1. [`activation`] selects the waiting trades that the changes might pay for.
//! 2. [`overdue`] locks those that must not be displaced.
//! 3. [`removal`] drops debits until no slot is short. [`bulk_removal`] does most of that for cash.
//! 4. [`set_search`] selects blocked trades that pay for each other.
//! 5. [`completion`] selects every trade that still fits.
//! 6. On all shards only, [`gridlock`] may replace the selection, which is then completed again.
//!
//! Choosing the most valuable covered set is NP-hard, so this is a heuristic. Its budgets count visits
//! of trades, which are the same on every replica.

mod activation;
mod bulk_removal;
mod completion;
mod context;
mod gridlock;
mod initial_slots;
mod overdue;
mod removal;
mod set_search;
mod shard_state;
mod slots;
mod solver;

use std::collections::VecDeque;

use activation::Activation;
pub(super) use context::Context;
use gridlock::FlowScope;
pub(super) use initial_slots::InitialSlots;
pub use initial_slots::SlotCache;
use kairn_protocol::{MemberId, prefetch_line};
use overdue::Reservations;
pub(super) use shard_state::ShardState;
use shard_state::State;
use slots::{BlockedItem, ItemId, Slot, SlotId};
use solver::{Solver, get_cash_slot};

use self::shard_state::UNLIMITED_SLACK;
use super::{
    Blocker, Work,
    backlog::{SweepCursor, UNBLOCKED},
    frozen::iter_members,
    inputs::Step,
};
use crate::Parallelism;

/// The search for sets may make this many visits per blocked item, plus one of the bases.
const SEARCH_VISITS_PER_ITEM: u64 = 2;
const BASE_SHARD_SEARCH_VISITS: u64 = 64;
const BASE_SEARCH_VISITS: u64 = 1 << 13;
/// The search on all shards knows this many of the items that each shard blocked, as seeds and as
/// receipts of cash. If there are no more than that on average, it knows all.
const SHARED_ITEMS_PER_SHARD: usize = 32;

/// Half of a usual second-level cache.
const MAX_PREFETCH_BYTES: usize = 1 << 19;

/// What resolving a shard alone leaves for the steps on all shards.
struct ShardResult {
    /// The items that wait for cash, with their buyers.
    cash_blocked: Vec<(MemberId, BlockedItem)>,
    blocked_items: Vec<ItemId>,
    dirty_slots: VecDeque<SlotId>,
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
    let solvers = context.batch.map_shards(
        parallelism,
        shards.chunks_mut(1).zip(&activations),
        |(shard, activations)| {
            let mut solver = Solver::new(context, shard, None);
            let reservations = solver.resolve_securities(activations);
            (solver, reservations)
        },
    );
    let (mut solvers, reservations): (Vec<_>, Vec<_>) = solvers.into_iter().unzip();
    overdue::reserve_cash(&mut solvers, reservations, parallelism);
    on_step(Step::Securities);

    let old_slacks = sum_cash_slacks(context, &solvers);
    let is_gridlock = context.is_gridlock_evident(&old_slacks);
    if !is_gridlock {
        bulk_removal::drop_harmless_purchases(&mut solvers, &old_slacks, parallelism);
    }
    let slacks = sum_cash_slacks(context, &solvers);
    let flow_scope =
        if is_gridlock { Some(FlowScope::All) } else { context.choose_early_sample(&slacks) };
    let has_cash_shortfall = flow_scope.is_none() && slacks.iter().any(|slack| *slack < 0);
    let results = context
        .batch
        .map_shards(parallelism, solvers, |solver| solver.into_result(has_cash_shortfall));
    let mut solver = join_shards(context, shards, slacks, &results);
    let is_covered = flow_scope.is_none() && solver.remove_shortfalls();
    let sweep_cursor = solver.load_sweep();
    if is_covered {
        solver.complete_selection();
        solver.list_resales();
        solver.search_blocked_items(BASE_SEARCH_VISITS);
    }
    on_step(Step::Cash);

    let mut work = Work::default();
    let flow_scope = match is_covered {
        true => solver.choose_later_flow(&old_slacks, parallelism),
        false => Some(flow_scope.unwrap_or(FlowScope::All)),
    };
    if let Some(scope) = flow_scope {
        solver.solve_flow(&scope, &mut work, parallelism);
        if solver.cash.slots.iter().any(|slot| slot.slack < 0) {
            solver.solve_flow(&FlowScope::All, &mut work, parallelism);
        }
        solver.complete_selection();
    }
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
        ..work
    };
    (work, sweep_cursor)
}

impl Solver<'_, '_> {
    /// On a single shard: leaves no slot short. Returns the overdue trades that it would reserve.
    fn resolve_securities(&mut self, activations: &[(u32, Activation)]) -> Reservations {
        self.apply_roles();
        let overdue = self.activate_trades(activations);
        let reservations = self.reserve_securities(overdue);
        let shard = &self.shards[0];
        let short_slots = (0..).zip(&shard.table.slots).filter(|(_, slot)| slot.slack < 0);
        self.short_slots[Blocker::Securities as usize]
            .extend(short_slots.map(|(index, _)| SlotId { shard: shard.index as u32, index }));
        // One sequential read is cheaper than a cache miss for each short slot.
        if self.short_slots[Blocker::Securities as usize].len() > shard.frozen.items.len() / 128 {
            let items = &shard.frozen.items;
            (0..size_of_val(&items[..]).min(MAX_PREFETCH_BYTES))
                .step_by(64)
                .for_each(|it| prefetch_line(items, it));
        }
        self.remove_shortfalls();
        self.complete_selection();

        self.search_blocked_items(BASE_SHARD_SEARCH_VISITS);
        reservations
    }

    fn search_blocked_items(&mut self, base_visit_count: u64) {
        self.select_sets(
            base_visit_count + SEARCH_VISITS_PER_ITEM * self.blocked_items.len() as u64,
        );
        self.complete_selection();
    }

    fn into_result(mut self, has_cash_shortfall: bool) -> ShardResult {
        self.shards[0].group_loaded_purchases();
        if has_cash_shortfall {
            // The serial step would otherwise build this index of every shard.
            self.shards[0].frozen.get_purchases_by_member();
        }
        let mut blocked_items = std::mem::take(&mut self.blocked_items);
        blocked_items.retain(|id| matches!(self.get_state(*id), State::Blocked(_)));
        self.blocked_items = blocked_items;
        let cash_blocked = self.list_cash_blocked();
        let Self { blocked_items, dirty_slots, contested_slots, visits, .. } = self;
        ShardResult { cash_blocked, blocked_items, dirty_slots, contested_slots, visits }
    }
}

/// Returns the real slack of each member's cash, from the solvers of single shards.
fn sum_cash_slacks(context: &Context, solvers: &[Solver]) -> Vec<i128> {
    let slacks =
        iter_members(context.roles.len()).zip(&context.cash_covers).map(|(member, cover)| {
            let totals = context.batch.edges.get_totals(member);
            i128::from(*cover) + totals.sales - totals.purchases
        });
    let mut slacks: Vec<_> = slacks.collect();
    for solver in solvers {
        for (slack, slot) in slacks.iter_mut().zip(&solver.cash.slots) {
            *slack += slot.slack - UNLIMITED_SLACK;
        }
    }
    slacks
}

/// Returns the solver of all shards, with the lists of cash that the shards did not keep.
fn join_shards<'s, 'a>(
    context: &'s Context<'s>,
    shards: &'s mut [ShardState<'a>],
    slacks: Vec<i128>,
    results: &[ShardResult],
) -> Solver<'s, 'a> {
    let cash =
        slacks.iter().zip(&context.cash_covers).enumerate().map(|(member, (slack, cover))| {
            let has_queue = context
                .backlog
                .members
                .get(member)
                .is_some_and(|it| it.cash_queue.count_entries() > 0);
            Slot::new(*cover, slack - i128::from(*cover), if has_queue { 0 } else { UNBLOCKED })
        });
    let mut solver = Solver::new(context, shards, Some(cash.collect()));
    let blocked_count: usize = results.iter().map(|result| result.blocked_items.len()).sum();
    let is_all_shared = blocked_count <= SHARED_ITEMS_PER_SHARD * results.len();
    for result in results {
        for &id in result.blocked_items.iter().take(if is_all_shared {
            usize::MAX
        } else {
            SHARED_ITEMS_PER_SHARD
        }) {
            let seller = get_cash_slot(solver.get_item(id).seller);
            solver.get_lists_mut(seller).receipts.push(id);
            solver.blocked_items.push(id);
        }
        solver.add_cash_blocked(&result.cash_blocked);
        solver.dirty_slots.extend(&result.dirty_slots);
        solver.contested_slots.extend(&result.contested_slots);
    }
    for slot in iter_members(slacks.len()).map(get_cash_slot) {
        solver.mark_dirty(slot);
        if solver.get_slack(slot) < 0 {
            solver.short_slots[Blocker::Cash as usize].push_back(slot);
        }
    }
    solver
}
