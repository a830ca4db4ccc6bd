//! Drops debits of short slots until none is short. Only the items of short slots are read.
//!
//! A slot first drops the debits that exceed its cover plus all its receipts. Securities then drop
//! the newest deliveries first. Within an age, and for cash at any age, the debit with the lowest cost
//! per unit of the deficit goes first. The cost counts the deficits that a drop gives the other
//! party, which is what stops a cascade. For cash it is multiplied by a weight that grows with age.

use std::{cmp::Reverse, collections::BinaryHeap};

use hashbrown::HashMap;
use itertools::Itertools;
use kairn_protocol::MemberId;
use smallvec::{SmallVec, smallvec};

use super::{
    shard_state::{State, UNLIMITED_SLACK, convert_to_limit},
    slots::{ItemId, SlotId},
    solver::{Solver, get_blocker, get_cash_slot, get_credit_slots, get_debit},
};
use crate::{
    close::{Blocker, frozen::Item},
    prefetch::PREFETCH_COUNT,
};

/// Ranking may read this many items per item, plus `BASE_VISIT_LIMIT` per shard. After that, slots drop
/// their newest debits, which reads each item a bounded number of times more.
const VISIT_LIMIT_PER_ITEM: u64 = 6;
const BASE_VISIT_LIMIT: u64 = 1 << 13;
/// After this many visits, plus one per item, a removal of cash may be a gridlock.
const BASE_CASCADE_VISITS: u64 = 1 << 17;
/// A drop takes about as long as this many visits.
const DROP_VISITS: u64 = 4;
/// A slot stops reading its debits once it has this many new ones whose removal makes nobody short,
/// and they cover its deficit `SAMPLE_DEFICIT_MULTIPLE` times.
const MIN_SAMPLE_COUNT: usize = 64;
const SAMPLE_DEFICIT_MULTIPLE: i128 = 4;
/// From this many trades in a batch, as at an opening or after a long outage, the serial removal ranks less
/// carefully. A slot stops at `LARGE_SAMPLE_COUNT` debits of any kind, once they cover its deficit
/// `LARGE_SAMPLE_DEFICIT_MULTIPLE` times, and no buyer's sales are read.
const MIN_LARGE_BATCH_TRADES: usize = 1 << 20;
const LARGE_SAMPLE_COUNT: usize = 512;
const LARGE_SAMPLE_DEFICIT_MULTIPLE: i128 = 8;
/// A missing receipt of securities costs several times its value: the buyer drops a whole sale.
const SECURITIES_DAMAGE_WEIGHT: u128 = 3;
/// If the buyer has at most this many sales, the damage depends on the one that it would drop.
const MAX_LOOKAHEAD_COUNT: usize = 16;
/// A securities slot with at most this many debits of one age tries every subset of them.
const MAX_EXACT_COUNT: usize = 8;
/// Every drop also costs the mean amount divided by this, which favours few, large drops.
const COUNT_COST_DIVISOR: u64 = 16;
/// The fractional bits of a score.
const SCORE_SHIFT: u32 = 16;

/// The lowest is dropped first. From the highest bits: the wait, the score and the candidate's index.
type Rank = u128;

#[derive(Default)]
struct Buffers {
    candidates: Vec<ItemId>,
    ranks: Vec<Reverse<Rank>>,
    dropped: Vec<ItemId>,
}

impl Solver<'_, '_> {
    /// Ends the shortfall of each slot of `short_slots`, and of each that this makes short.
    /// On all shards, it gives up and returns false if that takes long and the shortage is widespread.
    pub fn remove_shortfalls(&mut self) -> bool {
        let mut cascade_limit = self.visits + BASE_CASCADE_VISITS + self.count_items();
        let base_limit = BASE_VISIT_LIMIT * self.shards.len() as u64;
        let visit_limit = self.visits + base_limit + VISIT_LIMIT_PER_ITEM * self.count_items();
        let (mut buffers, mut unranked) = (Buffers::default(), HashMap::new());
        // Securities go first: a slot has few sales to choose from, and dropping one also frees cash.
        while let Some(slot) = self.short_slots.iter_mut().rev().find_map(|it| it.pop_front()) {
            if self.get_slack(slot) >= 0 {
                continue;
            }
            if slot.is_cash() {
                self.list_purchases(slot);
                if self.visits >= cascade_limit {
                    if self.is_shortage_widespread() {
                        return false;
                    }
                    cascade_limit = self.visits + BASE_CASCADE_VISITS;
                }
            }
            if self.visits < visit_limit {
                self.drop_ranked_debits(slot, visit_limit, &mut buffers);
                continue;
            }
            let debits: &mut Vec<_> = unranked.entry(slot).or_insert_with(|| {
                let mut debits: Vec<_> = self.iter_debit_items(slot).collect();
                debits.sort_by_cached_key(|id| self.get_item(*id).order());
                debits
            });
            while self.get_slack(slot) < 0 {
                let id = debits.pop().expect("a short slot has a debit that is not locked");
                self.visits += 1;
                if self.get_state(id) == State::Selected && get_debit(slot, self.get_item(id)) > 0 {
                    self.drop_item(id, State::Blocked(get_blocker(slot)));
                }
            }
        }
        true
    }

    fn drop_ranked_debits(&mut self, slot: SlotId, visit_limit: u64, buffers: &mut Buffers) {
        let Buffers { candidates, ranks, dropped } = buffers;
        let blocked = State::Blocked(get_blocker(slot));
        let (debit_sum, max_debit) = self.sample_debits(slot, candidates);
        // A partial sample understates `capacity`, but leaves it above every sampled debit.
        let capacity = self.get_slack(slot) + debit_sum;
        if max_debit > capacity {
            candidates.retain(|&id| {
                let is_fundable = i128::from(get_debit(slot, self.get_item(id))) <= capacity;
                if !is_fundable {
                    self.drop_item(id, blocked);
                }
                is_fundable
            });
        }
        if self.get_slack(slot) >= 0 {
            return;
        }
        if (2..=MAX_EXACT_COUNT).contains(&candidates.len())
            && !slot.is_cash()
            && self.drop_cheapest_subset(slot, candidates)
        {
            return;
        }
        ranks.clear();
        ranks
            .extend((0..candidates.len()).map(|it| Reverse(self.rank_debit(slot, candidates, it))));
        let mut heap = BinaryHeap::from(std::mem::take(ranks));
        dropped.clear();
        while self.get_slack(slot) < 0 {
            // A drop can only raise the other debits' ranks, so a stored rank is a lower bound.
            let Reverse(stored_rank) =
                heap.pop().expect("a short slot has a debit that is not locked");
            let index = !(stored_rank as u32) as usize;
            let rank = self.rank_debit(slot, candidates, index);
            self.visits += 1;
            if self.visits < visit_limit && heap.peek().is_some_and(|next| next.0 < rank) {
                heap.push(Reverse(rank));
            } else {
                self.drop_item(candidates[index], blocked);
                dropped.push(candidates[index]);
                self.visits += DROP_VISITS;
            }
        }
        *ranks = heap.into_vec();
        // A later, larger drop may have made an earlier one unnecessary.
        for &id in dropped.iter().rev().skip(1) {
            let item = self.get_item(id);
            if [Blocker::Cash, Blocker::Securities]
                .iter()
                .all(|it| self.is_debit_covered(id, item, *it))
            {
                self.select(id, State::Selected);
            }
        }
    }

    #[inline]
    fn is_large_serial_step(&self) -> bool {
        self.is_cash_limited && self.context.new_count >= MIN_LARGE_BATCH_TRADES
    }

    /// Sets `candidates` to the droppable debits of `slot`: all of them, or a sufficient sample.
    /// Returns the sum and the maximum of their sizes.
    fn sample_debits(&mut self, slot: SlotId, candidates: &mut Vec<ItemId>) -> (i128, i128) {
        candidates.clear();
        let (deficit, debit_count) = (-self.get_slack(slot), self.count_debits(slot));
        // Varying the start spreads a slot's repeated samples over all its debits.
        let start = (self.visits % debit_count as u64) as usize;
        let (mut harmless_count, mut harmless_relief, mut debit_sum, mut max_debit) = (0, 0, 0, 0);
        let (is_large, mut relief) = (self.is_large_serial_step(), 0);
        for offset in (start..debit_count).chain(0..start) {
            self.visits += 1;
            if slot.is_cash() && (offset == start || offset.is_multiple_of(PREFETCH_COUNT)) {
                let offsets =
                    offset..debit_count.min((offset + 1).next_multiple_of(PREFETCH_COUNT));
                let ids = offsets.map(|offset| self.get_debit_item(slot, offset));
                let ids = ids.filter(|id| self.get_state(*id) == State::Selected);
                ids.clone().for_each(|id| self.prefetch_item(id));
                ids.for_each(|id| self.prefetch_slots(id));
            }
            let id = self.get_debit_item(slot, offset);
            if self.get_state(id) != State::Selected {
                continue;
            }
            let item = self.get_item(id);
            let debit = i128::from(get_debit(slot, item));
            if debit == 0 {
                continue;
            }
            candidates.push(id);
            (debit_sum, max_debit) = (debit_sum + debit, debit.max(max_debit));
            let [seller_cash, buyer_securities] =
                get_credit_slots(id, item).map(|it| self.get_slack(it));
            let is_harmless = (seller_cash >= item.amount.into())
                & (buyer_securities >= item.quantity.into())
                & (item.age == self.context.batch_age);
            harmless_count += usize::from(is_harmless);
            harmless_relief += if is_harmless { deficit.min(debit) } else { 0 };
            relief += deficit.min(debit);
            if harmless_count >= MIN_SAMPLE_COUNT
                && harmless_relief >= SAMPLE_DEFICIT_MULTIPLE * deficit
                || is_large
                    && candidates.len() >= LARGE_SAMPLE_COUNT
                    && relief >= LARGE_SAMPLE_DEFICIT_MULTIPLE * deficit
            {
                break;
            }
        }
        (debit_sum, max_debit)
    }

    /// Drops the subset of `candidates` that ends the shortfall at the least cost, and returns true,
    /// unless their ages differ.
    fn drop_cheapest_subset(&mut self, slot: SlotId, candidates: &[ItemId]) -> bool {
        if !candidates.iter().map(|id| self.get_item(*id).age).all_equal() {
            return false;
        }
        let deficit = (-self.get_slack(slot)).unsigned_abs();
        // By subset: the sums of the debits and of the costs.
        let mut sums: SmallVec<[(u128, u128); 64]> = smallvec![(0, 0)];
        for &id in candidates {
            let item = self.get_item(id);
            let (debit, cost) = (u128::from(item.quantity), self.estimate_cost(slot, id, item));
            for subset in 0..sums.len() {
                sums.push((sums[subset].0 + debit, sums[subset].1 + cost));
            }
        }
        let sufficient = sums.iter().enumerate().filter(|(_, sums)| sums.0 >= deficit);
        let (subset, _) = sufficient
            .min_by_key(|(_, sums)| sums.1)
            .expect("a short slot has a debit that is not locked");
        self.visits += (candidates.len() + sums.len() / 32) as u64;
        for (_, id) in candidates.iter().enumerate().filter(|(index, _)| subset & (1 << index) != 0)
        {
            self.drop_item(*id, State::Blocked(Blocker::Securities));
        }
        true
    }

    #[inline]
    fn rank_debit(&self, slot: SlotId, candidates: &[ItemId], index: usize) -> Rank {
        let (id, item) = (candidates[index], self.get_item(candidates[index]));
        let relief = convert_to_limit(-self.get_slack(slot)).min(get_debit(slot, item));
        let (wait, weight) = match slot.is_cash() {
            true => (0, self.context.get_weight(item)),
            false => (self.context.get_wait(item.age), 1),
        };
        let score = compute_score(self.estimate_cost(slot, id, item), weight, relief);
        (u128::from(wait) << 96) | (u128::from(score) << 32) | u128::from(!(index as u32))
    }

    /// Estimates the value that is lost if the short slot `slot` drops `item`.
    #[inline]
    fn estimate_cost(&self, slot: SlotId, id: ItemId, item: &Item) -> u128 {
        let cash_damage = get_uncovered(self.estimate_cash_slack(item.seller), item.amount);
        // A buyer that is short of cash would have had to drop some other purchase.
        let buyer_deficit = if slot.is_cash() { 0 } else { -self.estimate_cash_slack(item.buyer) };
        let buyer_relief = convert_to_limit(buyer_deficit).min(item.amount);
        self.estimate_own_cost(id, item) + u128::from(cash_damage)
            - u128::from(buyer_relief - buyer_relief / 8)
    }

    /// A single shard acts as if the other shards changed nothing.
    #[inline]
    fn estimate_cash_slack(&self, member: MemberId) -> i128 {
        let slack = self.get_slack(get_cash_slot(member));
        if self.is_cash_limited {
            slack
        } else {
            slack - UNLIMITED_SLACK + self.context.expected_cash_slacks[member.to_index()]
        }
    }

    /// Estimates the value that dropping `item` loses, apart from the damage to the seller's cash.
    #[inline]
    pub fn estimate_own_cost(&self, id: ItemId, item: &Item) -> u128 {
        let value = u128::from(self.context.get_value(item));
        let slot = get_credit_slots(id, item)[1];
        let securities_damage = match get_uncovered(self.get_slack(slot), item.quantity) {
            0 => 0,
            quantity => {
                let missing_value = value * u128::from(quantity) / u128::from(item.quantity);
                match self.find_cheapest_sale(slot, quantity) {
                    Some(sale_value) => {
                        SECURITIES_DAMAGE_WEIGHT * (u128::from(sale_value) + missing_value) / 2
                    }
                    None => SECURITIES_DAMAGE_WEIGHT * missing_value,
                }
            }
        };
        value + securities_damage + u128::from(self.context.mean_amount / COUNT_COST_DIVISOR + 1)
    }

    /// Returns the least value of a sale of at least `quantity` that `slot` could drop, if it has few sales.
    fn find_cheapest_sale(&self, slot: SlotId, quantity: u64) -> Option<u64> {
        if self.is_large_serial_step() || self.count_debits(slot) > MAX_LOOKAHEAD_COUNT {
            return None;
        }
        let sales = self.iter_debit_items(slot).filter(|id| self.get_state(*id) == State::Selected);
        let sales = sales.map(|id| self.get_item(id)).filter(|item| item.quantity >= quantity);
        sales.map(|item| self.context.get_value(item)).min()
    }
}

/// Returns the part of `size` that `slack` does not absorb.
#[inline]
pub(super) fn get_uncovered(slack: i128, size: u64) -> u64 {
    size.saturating_sub(convert_to_limit(slack))
}

/// Returns the weighted cost per unit of `relief`, which is the part of a deficit that a drop removes.
#[inline]
pub(super) fn compute_score(cost: u128, weight: u32, relief: u64) -> u64 {
    let numerator = (cost * u128::from(weight)) << SCORE_SHIFT;
    match u64::try_from(numerator) {
        Ok(numerator) => numerator / relief,
        Err(_) => (numerator / u128::from(relief)).try_into().unwrap_or(u64::MAX),
    }
}
