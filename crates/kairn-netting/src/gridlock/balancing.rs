//! Makes the members' nets exact, when there is too little cash to absorb the errors of rounding.
//!
//! The members take turns, the least active first. Each toggles trades with later members until its
//! slack is nearly 0, which is a subset-sum problem. The slacks always have the same sum, so the last
//! member is left with the rest of the cash. With enough trades, this works without any cash at all.

use super::{items::Item, solver::Solver};
use crate::grouping::Grouped;

/// It runs if the mean slack is below the median amount divided by this.
const MEDIAN_AMOUNT_DIVISOR: i64 = 4;
const MAX_PASS_COUNT: usize = 4;
/// The subsets of these pools of a member's items are searched, until one is near enough.
const POOLS: [Pool; 8] = [(12, 1), (18, 1), (22, 1), (26, 1), (26, 4), (29, 1), (29, 16), (32, 2)];

/// The number of items in a pool, and the step between them from the smallest item up. The very
/// smallest alone may have a common divisor.
type Pool = (usize, usize);

/// An item, and the change of one party's slack if it is toggled.
type Toggle = (usize, i64);

impl Solver {
    /// A member for which it finds no subset is left short, or keeps cash that the last one then lacks.
    pub fn balance_members(&mut self) {
        let member_count = self.cash_slacks.len();
        let slack_sum: i128 = self.cash_slacks.iter().map(|slack| i128::from(*slack)).sum();
        let mean_slack = (slack_sum / member_count.max(1) as i128) as i64;
        if mean_slack >= self.get_median_amount() / MEDIAN_AMOUNT_DIVISOR {
            return;
        }
        let mut order = Vec::from_iter(0..member_count);
        order.sort_by_key(|member| self.lists.purchases.get(*member).len());
        for _ in 0..MAX_PASS_COUNT {
            self.budget.add_sort(member_count);
            if self.cash_slacks.iter().all(|slack| *slack >= 0) || self.budget.is_low() {
                return;
            }
            self.balance_in_order(&order, mean_slack);
            // A member that failed goes first, where it can use all its trades.
            order[..member_count - 1]
                .sort_by_key(|member| (0..=mean_slack).contains(&self.cash_slacks[*member]));
        }
    }

    /// Tries to leave each member but the last of `order` a slack from 0 to `max_slack`.
    fn balance_in_order(&mut self, order: &[usize], max_slack: i64) {
        let mut turns = vec![0; order.len()];
        order.iter().enumerate().for_each(|(turn, member)| turns[*member] = turn);
        let items = self.items[..self.paid_count].iter().zip(0u32..).map(|(item, index)| {
            (turns[usize::from(item.buyer)].min(turns[usize::from(item.seller)]), index)
        });
        let items_by_turn = Grouped::new(order.len(), items);
        self.budget.add_operations(2 * self.paid_count);
        for (turn, &member) in order.iter().enumerate() {
            for pool in POOLS {
                if (0..=max_slack).contains(&self.cash_slacks[member])
                    || self.budget.is_low()
                    || !self.balance_member(member, items_by_turn.get(turn), pool)
                {
                    break;
                }
            }
        }
    }

    /// Toggles some of the items `indexes`, to leave `member` the least slack that is not negative.
    /// Returns whether there were enough items for a pool of `pool_size`.
    fn balance_member(&mut self, member: usize, indexes: &[u32], (pool_size, step): Pool) -> bool {
        // The pool reserves its securities, so that any subset of it can be toggled.
        let (mut pool, mut indexes) = (Vec::new(), indexes.iter().map(|index| *index as usize));
        self.budget.add_operations(3 * indexes.len());
        let skipped_count = step.min(indexes.len() / (2 * pool_size)).saturating_sub(1);
        while pool.len() < pool_size
            && let Some(index) = indexes.nth_back(skipped_count)
        {
            let item = self.items[index];
            if self.can_toggle(&item) {
                self.securities_slacks[item.get_charged_position()] -= item.quantity;
                pool.push((index, get_slack_change(&item, member)));
            }
        }

        // Subset sums are densest around half of the pool's sum, so the larger items aim there.
        let pool_center = pool.iter().map(|(_, change)| change).sum::<i64>() / 2;
        self.approach_slack(member, indexes.clone(), -pool_center);
        let excess = self.cash_slacks[member] + pool_center;
        let max_pool_amount = pool.last().map_or(0, |(_, change)| change.abs());
        // Every item that helps is then too large. One of them overshoots, and smaller ones come back.
        if excess.abs() > 2 * max_pool_amount
            && let Some(index) = indexes.clone().rfind(|it| self.can_reduce(member, *it, excess))
        {
            self.toggle_item(index);
            self.approach_slack(member, indexes, -pool_center);
        }

        let subset = find_least_subset(&pool, -self.cash_slacks[member]);
        self.budget.add_operations(4 << pool.len().div_ceil(2));
        for (bit, &(index, _)) in pool.iter().enumerate() {
            let item = self.items[index];
            self.securities_slacks[item.get_charged_position()] += item.quantity;
            if subset.is_some_and(|subset| subset & (1 << bit) != 0) {
                self.toggle_item(index);
            }
        }
        pool.len() == pool_size
    }

    /// Toggles those of the items `indexes` that move the slack of `member` towards `target_slack`, and
    /// not past it.
    fn approach_slack(
        &mut self,
        member: usize,
        indexes: impl Iterator<Item = usize>,
        target_slack: i64,
    ) {
        for index in indexes {
            let excess = self.cash_slacks[member] - target_slack;
            if self.items[index].amount <= excess.abs() && self.can_reduce(member, index, excess) {
                self.toggle_item(index);
            }
        }
    }

    /// Returns whether the item `index` can be toggled, and changes the slack of `member` against `excess`.
    fn can_reduce(&self, member: usize, index: usize, excess: i64) -> bool {
        let item = &self.items[index];
        (get_slack_change(item, member) < 0) == (excess > 0) && self.can_toggle(item)
    }
}

fn get_slack_change(item: &Item, member: usize) -> i64 {
    if item.is_selected == (usize::from(item.buyer) == member) { item.amount } else { -item.amount }
}

/// Returns the bits of the subset of `pool` with the least sum that is at least `min_sum`. It meets in
/// the middle (Horowitz and Sahni). `pool` must have at most 32 entries.
fn find_least_subset(pool: &[Toggle], min_sum: i64) -> Option<u32> {
    let (low, high) = pool.split_at(pool.len() / 2);
    let (low_sums, high_sums) = (list_subset_sums(low), list_subset_sums(high));
    let (mut high_index, mut best) = (high_sums.len(), None);
    for (low_sum, low_bits) in low_sums {
        while high_index > 0 && low_sum + high_sums[high_index - 1].0 >= min_sum {
            high_index -= 1;
        }
        if let Some((high_sum, high_bits)) = high_sums.get(high_index) {
            let subset = (low_sum + high_sum, low_bits | (high_bits << low.len()));
            best = Some(subset.min(best.unwrap_or(subset)));
        }
    }
    best.map(|(_, bits)| bits)
}

/// Returns the sum and the bits of every subset of `pool`, in ascending order.
fn list_subset_sums(pool: &[Toggle]) -> Vec<(i64, u32)> {
    pool.iter().enumerate().fold(vec![(0, 0)], |sums, (bit, (_, change))| {
        let with_item = sums.iter().map(|(sum, bits)| (sum + change, bits | (1 << bit)));
        itertools::merge(sums.iter().copied(), with_item).collect()
    })
}
