//! Decides when cash is in gridlock, and then lets [`crate::gridlock`] choose among the items.
//!
//! A few members that lack cash lose about their deficits, which is the least possible. If most members
//! run short, each drop causes others, and the removal loses far more than a flow would.

use kairn_protocol::MemberId;

use super::{
    Context, ShardState,
    shard_state::State,
    slots::ItemId,
    solver::{Solver, get_cash_slot},
};
use crate::{
    Parallelism,
    close::{Blocker, frozen::iter_members},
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

/// With fewer new trades than this, the removal always runs first.
const MIN_EVIDENT_TRADES: usize = 1 << 15;

impl Context<'_> {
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
        let deficit_sum: i128 = slacks.iter().map(|slack| 0.max(-slack)).sum();
        self.batch.count_trades() >= MIN_EVIDENT_TRADES
            && deficit_sum > self.cash_covers.iter().map(|cover| i128::from(*cover)).sum()
            && self.is_widespread(|member| slacks[member.to_index()] < 0)
    }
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
    /// See [`Solver::solve_flow`].
    fn new(context: &Context, shard: &ShardState, sample_step: Option<u32>) -> Self {
        let (is_covered, step) = (sample_step.is_some(), sample_step.unwrap_or(1));
        let states = (0u32..).zip(&shard.states).filter(|(index, state)| match state {
            State::Selected => step == 1 || index.is_multiple_of(step),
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
            if is_selected && !is_covered {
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
                weight: context.get_weight(item) as u8,
                is_selected: is_selected && is_covered,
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

    /// Returns `None` if the covered selection has lost little more than the deficits in `old_slacks`, which are
    /// those before any purchase was dropped. Otherwise the flow gets one selected item in the returned number.
    pub fn choose_sample_step(&self, old_slacks: &[i128], parallelism: Parallelism) -> Option<u32> {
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
        let loss = blocked_value + old_slacks.iter().map(|slack| 0.min(*slack)).sum::<i128>();
        (loss * MIN_LOSS_DIVISOR > value).then(|| {
            let max_step = value / (SAMPLE_VALUE_MULTIPLE * blocked_value);
            max_step.min((self.count_items() / MIN_SAMPLE_COUNT).into()).max(1) as u32
        })
    }

    /// Replaces the selection with the flow's, if that is better. `sample_step` is that of
    /// [`Self::choose_sample_step`], or `None` if a slot is still short. The flow is then compared with the
    /// locked items alone. Returns the numbers of candidates and of operations.
    pub fn solve_flow(&mut self, sample_step: Option<u32>, parallelism: Parallelism) -> (u64, u64) {
        let context = self.context;
        let parts = context.batch.map_shards(parallelism, &*self.shards, |shard| {
            FlowPart::new(context, shard, sample_step)
        });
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
        resolution.toggled.iter().for_each(|index| candidates[*index as usize].is_selected ^= true);

        let ids = (0..)
            .zip(&indexes)
            .flat_map(|(shard, indexes)| indexes.iter().map(move |&index| ItemId { shard, index }));
        let mut dropped = Vec::new();
        for (id, candidate) in ids.zip(&candidates) {
            match (self.get_state(id) == State::Selected, candidate.is_selected) {
                (false, true) => self.select(id, State::Selected),
                (true, false) => dropped.push(id),
                _ => {}
            }
        }
        // Completion corrects the blocker of a trade whose buyer can pay.
        for (index, &id) in dropped.iter().enumerate() {
            self.prefetch_ahead(&dropped[index..]);
            self.drop_item(
                id,
                State::Blocked(if self.get_item(id).amount > 0 {
                    Blocker::Cash
                } else {
                    Blocker::Securities
                }),
            );
        }
        (candidates.len() as u64, resolution.operation_count)
    }
}
