//! Decides when cash is in gridlock, and then lets [`crate::gridlock`] choose among the items.
//!
//! A few members that lack cash lose about their deficits, which is the least possible. If most members
//! run short, each drop causes others, and the removal loses far more than a flow would.

use kairn_protocol::MemberId;

use super::{
    Context, ShardState,
    shard_state::{State, UNLIMITED_SLACK},
    slots::ItemId,
    solver::{Solver, get_cash_slot, get_debit_slot},
};
use crate::{
    Parallelism,
    close::{
        Blocker, Work,
        frozen::{Item, iter_members},
    },
    gridlock::{Candidate, Problem, compute_operation_limit, resolve_gridlock},
    ranked_set::RankedSet,
};

/// The flow is solved if the value that waits for cash exceeds the deficits by this part of the batch,
const MIN_LOSS_DIVISOR: i128 = 400;
/// and the members that ran short have this part of its sales.
const MIN_SHORT_SALES_DIVISOR: i128 = 3;

/// Of more selected items than this, the flow may get only a sample. The others stay selected.
const MIN_SAMPLE_COUNT: u64 = 1 << 19;
/// The sample has at least this many times the value that waits for cash.
const SAMPLE_VALUE_MULTIPLE: i128 = 8;

/// The least weight in the flow of a waiting trade that is payable.
const MIN_PAYABLE_WEIGHT: u32 = 16;

/// With deficits of fewer mean amounts than this, the removal runs before a sample's flow.
const MIN_EARLY_SAMPLE_DROPS: i128 = 1 << 14;

/// With fewer new trades than this, the removal always runs first.
const MIN_EVIDENT_TRADES: usize = 1 << 15;

/// The selected items that the flow may drop. It may always select the blocked ones.
pub(super) enum FlowScope {
    /// All that are not locked. The flow is compared with the locked items alone, so it always ends covered.
    All,
    /// By buyer: the flow gets one of its selected purchases in this number. The selection stays if the flow
    /// finds no better one, even if it is not covered.
    Sample(Vec<u32>),
}

/// Returns the step of a sample with `SAMPLE_VALUE_MULTIPLE` times `deficit`, of items that sum to `value`.
fn compute_sample_step(value: i128, deficit: i128, max_step: u64) -> u32 {
    (value / (SAMPLE_VALUE_MULTIPLE * deficit.max(1))).min(max_step.into()).max(1) as u32
}

impl Context<'_> {
    /// The flow rounds weights down to a power of two, so the first batches of waiting would not count. A
    /// waiting trade that the cover alone could pay for therefore gets a higher weight at once.
    #[inline]
    fn get_flow_weight(&self, item: &Item, shard: &ShardState) -> u8 {
        let is_payable = || {
            item.amount <= self.cash_covers[item.buyer.to_index()]
                && item.quantity <= shard.table.slots[item.seller_slot as usize].cover
        };
        let is_preferred = item.age < self.batch_age && is_payable();
        self.get_weight(item).max(if is_preferred { MIN_PAYABLE_WEIGHT } else { 0 }) as u8
    }

    /// Returns whether the members that `is_short` accepts have a large part of the sales: the new ones,
    /// or the waiting ones in a batch without any.
    fn is_widespread(&self, is_short: impl Fn(MemberId) -> bool) -> bool {
        let edges =
            if self.batch.count_trades() > 0 { &self.batch.edges } else { &self.backlog.edges };
        let short_members = iter_members(self.roles.len()).filter(|member| is_short(*member));
        let short_sales: i128 = short_members.map(|member| edges.get_totals(member).sales).sum();
        short_sales > 0
            && (short_sales * MIN_SHORT_SALES_DIVISOR).unsigned_abs() >= edges.sum_amounts()
    }

    /// Returns whether the shortage is widespread before any drop, and the deficits exceed all the cash
    /// there is. The removal would then only cascade until it gives up.
    pub(super) fn is_gridlock_evident(&self, slacks: &[i128]) -> bool {
        self.new_count >= MIN_EVIDENT_TRADES
            && sum_deficits(slacks) > self.cash_covers.iter().map(|cover| i128::from(*cover)).sum()
            && self.is_widespread(|member| slacks[member.to_index()] < 0)
    }

    /// Returns a sample for the flow, if the batch is very large and `slacks`, which are those after the bulk
    /// removal, would take many drops. The serial removal would take longer than the flow that then follows it.
    pub(super) fn choose_early_sample(&self, slacks: &[i128]) -> Option<FlowScope> {
        let (edges, max_step) = (&self.batch.edges, self.new_count as u64 / MIN_SAMPLE_COUNT);
        let deficit_sum = sum_deficits(slacks);
        if max_step < 2 || deficit_sum < MIN_EARLY_SAMPLE_DROPS * i128::from(self.mean_amount) {
            return None;
        }
        let step = compute_sample_step(edges.sum_amounts() as i128, deficit_sum, max_step);
        // A member's sample has at least four times its own deficit, unless it has all its purchases.
        let steps = iter_members(slacks.len()).zip(slacks).map(|(member, slack)| {
            compute_sample_step(2 * edges.get_totals(member).purchases, -slack, step.into())
        });
        Some(FlowScope::Sample(steps.collect()))
    }
}

fn sum_deficits(slacks: &[i128]) -> i128 {
    slacks.iter().map(|slack| 0.max(-slack)).sum()
}

/// One shard's input of the flow. It has only the positions of its candidates, in the order of their slots.
struct FlowPart {
    candidates: Vec<Candidate>,
    /// By candidate: its item.
    indexes: Vec<u32>,
    slacks: Vec<i128>,
    /// By member: how the slack of its cash differs from that of the shards' selection.
    cash_changes: Vec<i128>,
}

impl FlowPart {
    fn new(context: &Context, shard: &ShardState, scope: &FlowScope) -> Self {
        let is_sample = matches!(scope, FlowScope::Sample(_));
        let states = (0u32..).zip(&shard.states).filter(|(index, state)| match (state, scope) {
            (State::Selected, FlowScope::All) => true,
            (State::Selected, FlowScope::Sample(steps)) => {
                index.is_multiple_of(steps[shard.get_item(*index).buyer.to_index()])
            }
            _ => matches!(state, State::Blocked(_)),
        });
        let indexes = Vec::from_iter(states.map(|(index, _)| index));
        let items = indexes.iter().map(|index| shard.get_item(*index));
        let slots = items.flat_map(|item| [item.buyer_slot as usize, item.seller_slot as usize]);
        let slots = RankedSet::new(shard.table.slots.len(), slots);
        let mut slacks = Vec::from_iter(slots.iter_keys().map(|it| shard.table.slots[it].slack));
        let mut cash_changes = vec![0; context.roles.len()];
        let candidates = indexes.iter().map(|&index| {
            let item = shard.get_item(index);
            let is_selected = shard.states[index as usize] == State::Selected;
            let buyer_position = slots.get_rank(item.buyer_slot as usize);
            let seller_position = slots.get_rank(item.seller_slot as usize);
            if is_selected && !is_sample {
                slacks[seller_position as usize] += i128::from(item.quantity);
                slacks[buyer_position as usize] -= i128::from(item.quantity);
                cash_changes[item.buyer.to_index()] += i128::from(item.amount);
                cash_changes[item.seller.to_index()] -= i128::from(item.amount);
            }
            Candidate {
                amount: item.amount,
                quantity: item.quantity,
                buyer_position,
                seller_position,
                buyer: item.buyer,
                seller: item.seller,
                weight: context.get_flow_weight(item, shard),
                is_selected: is_selected && is_sample,
            }
        });
        Self { candidates: candidates.collect(), indexes, slacks, cash_changes }
    }
}

/// The steps on all shards.
impl Solver<'_, '_> {
    /// Returns whether the members that have been short of cash have a large part of the sales.
    pub fn is_shortage_widespread(&self) -> bool {
        self.context.is_widespread(|member| self.get_lists(get_cash_slot(member)).has_all_debits)
    }

    /// Returns `None` unless the shortage is widespread, and the covered selection has lost much more than the
    /// deficits in `old_slacks`, which are those before any purchase was dropped.
    pub fn choose_later_flow(
        &self,
        old_slacks: &[i128],
        parallelism: Parallelism,
    ) -> Option<FlowScope> {
        if !self.is_shortage_widespread() {
            return None;
        }
        let sums = parallelism.map(&*self.shards, |shard| {
            let (mut value, mut blocked_value) = (0, 0);
            for (item, state) in shard.frozen.items.iter().chain(&shard.loaded).zip(&shard.states) {
                value += i128::from(item.amount);
                blocked_value +=
                    if *state == State::Blocked(Blocker::Cash) { item.amount.into() } else { 0 };
            }
            (value, blocked_value)
        });
        let (value, blocked_value) =
            sums.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let loss = blocked_value - sum_deficits(old_slacks);
        (loss * MIN_LOSS_DIVISOR > value).then(|| {
            let step =
                compute_sample_step(value, blocked_value, self.count_items() / MIN_SAMPLE_COUNT);
            FlowScope::Sample(vec![step; old_slacks.len()])
        })
    }

    /// Replaces the selection with the flow's, if that is better, and counts the flow in `work`. Only
    /// completion may follow a flow that ends covered.
    pub fn solve_flow(&mut self, scope: &FlowScope, work: &mut Work, parallelism: Parallelism) {
        let context = self.context;
        let parts = context
            .batch
            .map_shards(parallelism, &*self.shards, |shard| FlowPart::new(context, shard, scope));
        let mut candidates = Vec::with_capacity(parts.iter().map(|it| it.candidates.len()).sum());
        let mut slacks = Vec::with_capacity(parts.iter().map(|it| it.slacks.len()).sum());
        let (mut cash_changes, mut indexes) = (Vec::new(), Vec::new());
        for part in parts {
            let start = slacks.len() as u32;
            candidates.extend(part.candidates.iter().map(|it| Candidate {
                buyer_position: start + it.buyer_position,
                seller_position: start + it.seller_position,
                ..*it
            }));
            slacks.extend(part.slacks);
            cash_changes.push(part.cash_changes);
            indexes.push(part.indexes);
        }
        let cash_slacks = self.cash.slots.iter().enumerate();
        let cash_slacks = cash_slacks.map(|(member, slot)| {
            slot.slack + cash_changes.iter().map(|it| it[member]).sum::<i128>()
        });
        let problem = Problem {
            candidates: &candidates,
            cash_slacks: &cash_slacks.collect::<Vec<_>>(),
            securities_slacks: &slacks,
            free_delivery_value: context.mean_amount,
            operation_limit: compute_operation_limit(candidates.len()),
        };
        let resolution = resolve_gridlock(&problem, parallelism);
        work.gridlock_trade_count += candidates.len() as u64;
        work.gridlock_operations += resolution.operation_count;
        if resolution.toggled.is_empty() && matches!(scope, FlowScope::Sample(_)) {
            return;
        }
        let mut selection = Vec::from_iter(candidates.iter().map(|it| it.is_selected));
        resolution.toggled.iter().for_each(|index| selection[*index as usize] ^= true);
        self.apply_selection(&indexes, &selection, parallelism);
    }

    /// `indexes` are items by shard, and `selection` says for each in turn whether to select it.
    fn apply_selection(
        &mut self,
        indexes: &[Vec<u32>],
        mut selection: &[bool],
        parallelism: Parallelism,
    ) {
        let context = self.context;
        let inputs = indexes.iter().map(|indexes| {
            (indexes, selection.split_off(..indexes.len()).expect("each item has a value"))
        });
        let inputs = self.shards.chunks_mut(1).zip(inputs);
        let results =
            context.batch.map_shards(parallelism, inputs, |(shard, (indexes, selection))| {
                let mut solver = Solver::new(context, shard, None);
                solver.set_selection(indexes, selection);
                solver.retain_changeable_slots();
                let cash_blocked = solver.list_cash_blocked();
                let Solver { cash, dirty_slots, contested_slots, visits, .. } = solver;
                (cash, cash_blocked, dirty_slots, contested_slots, visits)
            });
        for (cash, cash_blocked, dirty_slots, contested_slots, visits) in results {
            for (slot, change) in self.cash.slots.iter_mut().zip(&cash.slots) {
                slot.slack += change.slack - UNLIMITED_SLACK;
            }
            self.add_cash_blocked(&cash_blocked);
            self.dirty_slots.extend(dirty_slots);
            self.contested_slots.extend(contested_slots);
            self.visits += visits;
        }
        iter_members(context.roles.len()).for_each(|it| self.mark_dirty(get_cash_slot(it)));
    }

    /// On a single shard: selects or drops each item of `indexes`. It lists no receipts, which only the search
    /// for sets reads.
    fn set_selection(&mut self, indexes: &[u32], selection: &[bool]) {
        let shard = self.shards[0].index as u32;
        for (id, &is_selected) in
            indexes.iter().map(|&index| ItemId { shard, index }).zip(selection)
        {
            if is_selected == (self.get_state(id) == State::Selected) {
            } else if is_selected {
                let item = self.move_item(id, State::Selected, 1);
                self.mark_credits(id, &item);
            } else {
                // Completion corrects the blocker of a trade whose buyer can pay.
                let has_cash = self.get_item(id).amount > 0;
                let blocker = if has_cash { Blocker::Cash } else { Blocker::Securities };
                let item = self.move_item(id, State::Blocked(blocker), -1);
                self.blocked_items.push(id);
                self.set_blocker(id, &item, blocker);
                self.mark_dirty(get_debit_slot(id, &item, Blocker::Securities));
            }
        }
    }
}
