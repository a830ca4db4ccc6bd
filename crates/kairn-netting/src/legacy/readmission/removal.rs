//! Drops debits of short slots until none is short. Only the trades of short slots are read.
//!
//! A slot first drops the debits that exceed its cover plus all its receipts. It then drops those
//! of the newest batch before older ones, so that no trade starves, and within a batch the one with
//! the lowest cost per unit of the deficit that it removes. Dropping a trade takes a receipt from
//! two other slots, so the cost counts the deficits that this creates: that is what stops a cascade.
//!
//! A member without cover goes short of cash again after each sale that it drops. From rules 4, a
//! removal is *long* after `BASE_VISIT_LIMIT` visits, and then limits each slot's passes over its debits.

use std::collections::VecDeque;

use super::{
    Role, Selection, TradeState,
    rank_queue::{Rank, RankQueue},
};
use crate::{
    legacy::{Readmission, trade_graph::GraphTrade},
    prefetch::{PREFETCH_COUNT, prefetch_values},
};

/// Ranking may read this many trades per trade of the batch, plus `BASE_VISIT_LIMIT`. After that,
/// slots drop their debits unranked, which reads each trade a bounded number of times more.
const VISIT_LIMIT_PER_TRADE: u64 = 8;
const BASE_VISIT_LIMIT: u64 = 1 << 20;
/// A slot stops reading its debits once it has this many whose removal makes nobody short, and
/// they cover its deficit `SAMPLE_DEFICIT_MULTIPLE` times.
const MIN_SAMPLE_COUNT: usize = 64;
const SAMPLE_DEFICIT_MULTIPLE: i128 = 4;
/// A missing receipt of securities costs several times its value: the buyer drops a whole sale.
const SECURITIES_DAMAGE_WEIGHT: u128 = 4;
/// Every drop also costs the mean amount divided by this, which favours few, large drops.
const COUNT_COST_DIVISOR: u128 = 16;
/// The fractional bits of a score.
const SCORE_SHIFT: u32 = 20;

/// Drops trades that are in `droppable_state`, and returns their graph indexes.
pub(super) fn drop_uncovered_debits(
    selection: &mut Selection,
    algorithm: Readmission,
    droppable_state: TradeState,
) -> Vec<u32> {
    let graph = selection.graph;
    let slacks = &selection.liquidity.slacks;
    let (cash_queue, securities_queue) = (0..slacks.len())
        .filter(|&slot| slacks[slot] < 0)
        .partition(|&slot| graph.is_cash_slot(slot));
    let mut removal = Removal {
        progress: vec![SlotProgress::default(); slacks.len()],
        long_removal_visits: selection.trade_visits + BASE_VISIT_LIMIT,
        visit_limit: selection.trade_visits
            + BASE_VISIT_LIMIT
            + VISIT_LIMIT_PER_TRADE * graph.trades.len() as u64,
        selection,
        algorithm,
        droppable_state,
        cash_queue,
        securities_queue,
        dropped: Vec::new(),
        candidates: Vec::new(),
        ranks: RankQueue::default(),
    };
    // Securities go first: a slot has few sales to choose from, and dropping one also frees cash.
    while let Some(slot) =
        removal.securities_queue.pop_front().or_else(|| removal.cash_queue.pop_front())
    {
        if removal.is_short(slot) && removal.can_rank() && removal.has_ranking_passes(slot) {
            removal.drop_ranked_debits(slot);
        } else {
            removal.drop_unranked_debits(slot);
        }
    }
    removal.dropped
}

#[derive(Clone, Copy, Default)]
struct SlotProgress {
    /// The number of debits that samples have read. It saturates.
    sampled_count: u32,
    /// The number of debits, from the last, that were read unranked.
    unranked_count: u32,
}

struct Removal<'a, 'b> {
    selection: &'a mut Selection<'b>,
    algorithm: Readmission,
    droppable_state: TradeState,
    visit_limit: u64,
    long_removal_visits: u64,
    cash_queue: VecDeque<usize>,
    securities_queue: VecDeque<usize>,
    dropped: Vec<u32>,
    /// By slot.
    progress: Vec<SlotProgress>,
    /// Buffers that every slot reuses.
    candidates: Vec<u32>,
    ranks: RankQueue,
}

impl Removal<'_, '_> {
    #[inline]
    fn is_short(&self, slot: usize) -> bool {
        self.selection.liquidity.slacks[slot] < 0
    }

    #[inline]
    fn can_rank(&self) -> bool {
        self.selection.trade_visits < self.visit_limit
    }

    /// Returns false if the removal is long, and `slot` has used its `max_ranking_passes`.
    #[inline]
    fn has_ranking_passes(&self, slot: usize) -> bool {
        let Selection { graph, limits, trade_visits, .. } = *self.selection;
        let max_count = limits.max_ranking_passes.saturating_mul(graph.count_debits(slot) as u64);
        trade_visits < self.long_removal_visits
            || u64::from(self.progress[slot].sampled_count) < max_count
    }

    #[inline]
    fn is_droppable(&self, graph_index: u32) -> bool {
        let selection = &*self.selection;
        selection.states[graph_index as usize] == self.droppable_state
            && selection.get_role(&selection.graph.trades[graph_index as usize]) == Role::Candidate
    }

    /// Returns the amount or the quantity by which a trade debits `slot`.
    #[inline]
    fn get_debit_size(&self, slot: usize, graph_index: u32) -> i128 {
        let graph = self.selection.graph;
        let trade = &graph.trades[graph_index as usize];
        i128::from(if graph.is_cash_slot(slot) { trade.amount } else { trade.quantity })
    }

    fn drop_trade(&mut self, slot: usize, graph_index: u32) {
        let graph = self.selection.graph;
        let trade = &graph.trades[graph_index as usize];
        let slacks = &self.selection.liquidity.slacks;
        if (0..trade.amount.into()).contains(&slacks[trade.seller.to_index()]) {
            self.cash_queue.push_back(trade.seller.to_index());
        }
        if (0..trade.quantity.into()).contains(&slacks[trade.buyer_slot as usize]) {
            self.securities_queue.push_back(trade.buyer_slot as usize);
        }
        let state = if graph.is_cash_slot(slot) {
            TradeState::DroppedForCash
        } else {
            TradeState::DroppedForSecurities
        };
        self.selection.set_state(graph_index, state);
        self.dropped.push(graph_index);
    }

    fn drop_unranked_debits(&mut self, slot: usize) {
        let graph = self.selection.graph;
        while self.is_short(slot) {
            self.progress[slot].unranked_count += 1;
            self.selection.trade_visits += 1;
            let offset =
                graph.count_debits(slot).checked_sub(self.progress[slot].unranked_count as usize);
            let offset = offset.expect("a short slot has a debit");
            if graph.is_cash_slot(slot) && offset.is_multiple_of(PREFETCH_COUNT) {
                self.prefetch_trades(graph.purchases[slot][..offset].iter().rev().copied());
            }
            let graph_index = graph.get_debit(slot, offset);
            if self.is_droppable(graph_index) {
                self.drop_trade(slot, graph_index);
            }
        }
    }

    fn drop_ranked_debits(&mut self, slot: usize) {
        let mut candidates = std::mem::take(&mut self.candidates);
        candidates.clear();
        let (debit_sum, max_debit) = self.sample_debits(slot, &mut candidates);
        // A partial sample understates `capacity`, but leaves it above every sampled debit.
        let capacity = self.selection.liquidity.slacks[slot] + debit_sum;
        candidates.retain(|&graph_index| {
            let is_fundable =
                max_debit <= capacity || self.get_debit_size(slot, graph_index) <= capacity;
            if !is_fundable {
                self.drop_trade(slot, graph_index);
            }
            is_fundable
        });
        if self.is_short(slot) {
            self.drop_lowest_ranks(slot, &candidates);
        }
        self.candidates = candidates;
    }

    /// Appends the droppable debits of `slot` to `candidates`: all of them, or a sufficient sample.
    /// Returns the sum and the maximum of their sizes.
    fn sample_debits(&mut self, slot: usize, candidates: &mut Vec<u32>) -> (i128, i128) {
        let graph = self.selection.graph;
        let slacks = &self.selection.liquidity.slacks;
        let deficit = -slacks[slot];
        let debit_count = graph.count_debits(slot);
        // Varying the start spreads a slot's repeated samples over all its debits.
        let start = (self.selection.trade_visits % debit_count as u64) as usize;
        let (mut visit_count, mut harmless_count, mut harmless_relief) = (0u32, 0, 0);
        let (mut debit_sum, mut max_debit) = (0, 0);
        for offset in (start..debit_count).chain(0..start) {
            if graph.is_cash_slot(slot) && (visit_count as usize).is_multiple_of(PREFETCH_COUNT) {
                self.prefetch_trades(graph.purchases[slot][offset..].iter().copied());
            }
            visit_count += 1;
            let graph_index = graph.get_debit(slot, offset);
            if !self.is_droppable(graph_index) {
                continue;
            }
            candidates.push(graph_index);
            let trade = &graph.trades[graph_index as usize];
            let size = self.get_debit_size(slot, graph_index);
            (debit_sum, max_debit) = (debit_sum + size, size.max(max_debit));
            let is_harmless = (slacks[trade.seller.to_index()] >= trade.amount.into())
                & (slacks[trade.buyer_slot as usize] >= trade.quantity.into())
                & (self.get_priority(trade) == 0);
            harmless_count += usize::from(is_harmless);
            harmless_relief += if is_harmless { deficit.min(size) } else { 0 };
            if harmless_count >= MIN_SAMPLE_COUNT
                && harmless_relief >= SAMPLE_DEFICIT_MULTIPLE * deficit
            {
                break;
            }
        }
        self.selection.trade_visits += u64::from(visit_count);
        let sampled_count = &mut self.progress[slot].sampled_count;
        *sampled_count = sampled_count.saturating_add(visit_count);
        (debit_sum, max_debit)
    }

    /// Prefetches those of the first `PREFETCH_COUNT` trades that are not dropped, and their slacks.
    #[inline]
    fn prefetch_trades(&self, graph_indexes: impl Iterator<Item = u32>) {
        let Selection { graph, liquidity, states, .. } = &*self.selection;
        let (mut included, mut count) = ([0; PREFETCH_COUNT], 0);
        for graph_index in graph_indexes.take(PREFETCH_COUNT) {
            included[count] = graph_index;
            count += usize::from(states[graph_index as usize] == self.droppable_state);
        }
        let trades = included[..count].iter().map(|index| &graph.trades[*index as usize]);
        prefetch_values(trades.clone().map(|trade| trade.buyer_slot));
        prefetch_values(trades.map(|trade| {
            liquidity.slacks[trade.buyer_slot as usize]
                ^ liquidity.slacks[trade.seller_slot as usize]
        }));
    }

    /// Returns the trade's age, or 0 when dropped trades are reconsidered regardless of age.
    #[inline]
    fn get_priority(&self, trade: &GraphTrade) -> u32 {
        if self.droppable_state == TradeState::Included { self.selection.get_age(trade) } else { 0 }
    }

    fn drop_lowest_ranks(&mut self, slot: usize, candidates: &[u32]) {
        let mut ranks = std::mem::take(&mut self.ranks);
        let blocks = candidates
            .chunks(PREFETCH_COUNT)
            .inspect(|block| self.prefetch_trades(block.iter().copied()));
        ranks.replace_ranks(blocks.flatten().map(|&index| self.rank_debit(slot, index)));
        let first_dropped = self.dropped.len();
        while self.is_short(slot) {
            // A drop can only raise the other debits' ranks, so a stored rank is a lower bound.
            let stored_rank = ranks.pop().expect("a short slot has a debit");
            if ranks.get_run().len().is_multiple_of(PREFETCH_COUNT) {
                self.prefetch_trades(ranks.get_run().iter().rev().map(|rank| !(*rank as u32)));
            }
            let graph_index = !(stored_rank as u32);
            let rank = self.rank_debit(slot, graph_index);
            self.selection.trade_visits += 1;
            if self.can_rank() && ranks.peek().is_some_and(|next_rank| next_rank < rank) {
                ranks.push(rank);
            } else {
                self.drop_trade(slot, graph_index);
            }
        }
        self.ranks = ranks;
        self.restore_surplus(first_dropped);
    }

    /// Restores the drops from `first_dropped` on that a later, larger drop made unnecessary.
    fn restore_surplus(&mut self, first_dropped: usize) {
        for index in (first_dropped..self.dropped.len()).rev() {
            let graph_index = self.dropped[index];
            let trade = &self.selection.graph.trades[graph_index as usize];
            let liquidity = &self.selection.liquidity;
            if liquidity.can_pay(trade) && liquidity.can_deliver(trade) {
                self.selection.set_state(graph_index, self.droppable_state);
                self.dropped.swap_remove(index);
            }
        }
    }

    #[inline]
    fn rank_debit(&self, slot: usize, graph_index: u32) -> Rank {
        let trade = &self.selection.graph.trades[graph_index as usize];
        let score = match self.algorithm {
            Readmission::LeastDamage => {
                let deficit = -self.selection.liquidity.slacks[slot];
                let relief = deficit.min(self.get_debit_size(slot, graph_index)).unsigned_abs();
                let score = (self.estimate_cost(slot, trade) << SCORE_SHIFT) / relief;
                score.try_into().unwrap_or(u64::MAX)
            }
            Readmission::LeastValue | Readmission::Disabled => trade.amount,
        };
        let priority = self.get_priority(trade);
        (u128::from(priority) << 96) | (u128::from(score) << 32) | u128::from(!graph_index)
    }

    /// Estimates the value that is lost if the short slot `slot` drops `trade`.
    #[inline]
    fn estimate_cost(&self, slot: usize, trade: &GraphTrade) -> u128 {
        let slacks = &self.selection.liquidity.slacks;
        // The part of `size` that the slack at `index` does not absorb.
        let get_uncovered = |index: usize, size: u64| {
            (i128::from(size) - slacks[index].clamp(0, size.into())).unsigned_abs()
        };
        let amount = u128::from(trade.amount);
        let cash_damage = get_uncovered(trade.seller.to_index(), trade.amount);
        let securities_damage = match get_uncovered(trade.buyer_slot as usize, trade.quantity) {
            0 => 0,
            quantity => amount * quantity / u128::from(trade.quantity),
        };
        // A buyer that is short of cash would have had to drop some other purchase.
        let buyer_relief = if self.selection.graph.is_cash_slot(slot) {
            0
        } else {
            (-slacks[trade.buyer.to_index()]).clamp(0, trade.amount.into()).unsigned_abs()
        };
        let count_cost = self.selection.mean_amount / COUNT_COST_DIVISOR + 1;
        amount - buyer_relief / 2
            + cash_damage
            + SECURITIES_DAMAGE_WEIGHT * securities_damage
            + count_cost
    }
}
