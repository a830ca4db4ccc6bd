//! Drops deliveries until no securities position is short.

use std::collections::VecDeque;

use super::solver::Solver;

const MAX_IMPOSSIBLE_PASSES: usize = 2;
/// A delivery costs at least its own cost divided by this, even if the price of cash argues against it.
const MIN_COST_DIVISOR: i64 = 8;
const MAX_UNIT_COST: i64 = 1 << 16;

impl Solver {
    /// Drops and fixes the items whose debit exceeds the cover plus all receipts.
    pub fn drop_impossible_items(&mut self) {
        let mut cash_limits = self.cash_slacks.clone();
        let mut securities_limits = self.securities_slacks.clone();
        for item in &self.items {
            cash_limits[usize::from(item.buyer)] += item.amount;
            securities_limits[item.seller_position as usize] += item.quantity;
        }
        for _ in 0..MAX_IMPOSSIBLE_PASSES {
            self.budget.add_operations(self.items.len());
            let mut has_dropped = false;
            for index in 0..self.items.len() {
                let item = &mut self.items[index];
                let is_impossible = (item.amount > cash_limits[usize::from(item.buyer)])
                    | (item.quantity > securities_limits[item.seller_position as usize]);
                if is_impossible && item.is_selected {
                    (item.is_fixed, has_dropped) = (true, true);
                    cash_limits[usize::from(item.seller)] -= item.amount;
                    securities_limits[item.buyer_position as usize] -= item.quantity;
                    self.toggle_item(index);
                }
            }
            if !has_dropped || self.budget.is_low() {
                break;
            }
        }
    }

    /// Ends the shortfall of each of `positions`, and of each position that this makes short, unless
    /// the budget ends first. It ignores the slacks of cash, but not its prices.
    pub fn repair_securities(&mut self, mut positions: VecDeque<u32>) {
        let (mut ranked, mut chosen) = (Vec::new(), Vec::new());
        while let Some(position) = positions.pop_front().map(|position| position as usize) {
            self.budget.add_operations(1);
            if self.securities_slacks[position] >= 0 {
                continue;
            }
            if self.budget.is_exhausted() {
                return;
            }
            self.rank_deliveries(position, &mut ranked);
            self.choose_deliveries(&ranked, -self.securities_slacks[position], &mut chosen);
            // The last one chosen may make earlier ones unnecessary.
            for &index in chosen.iter().rev() {
                if self.securities_slacks[position] >= 0 {
                    break;
                }
                self.toggle_item(index);
                let item = &self.items[index];
                let buyer_slack = self.securities_slacks[item.buyer_position as usize];
                if (-item.quantity..0).contains(&buyer_slack) {
                    positions.push_back(item.buyer_position);
                }
            }
        }
    }

    /// Sets `ranked` to the selected deliveries of `position`: the cost of dropping one unit of each
    /// one's value, that value, and its index, in ascending order.
    fn rank_deliveries(&mut self, position: usize, ranked: &mut Vec<(i64, i64, u32)>) {
        let deliveries = self.lists.deliveries.get(position);
        let items = deliveries.iter().map(|&index| (index, &self.items[index as usize]));
        ranked.clear();
        ranked.extend(items.filter(|(_, item)| item.is_selected).map(|(index, item)| {
            let cost = i64::from(item.cost);
            let own_cost =
                self.get_reduced_cost(item).clamp(cost / MIN_COST_DIVISOR, MAX_UNIT_COST);
            (own_cost + self.scale_by_resales(item, cost), self.get_value(item), index)
        }));
        ranked.sort_unstable();
        self.budget.add_operations(deliveries.len());
        self.budget.add_sort(ranked.len());
    }

    /// Sets `chosen` to deliveries that sum to at least `shortfall`. This is the greedy solution of
    /// the minimum knapsack problem: some of the cheapest, and one that covers the rest.
    fn choose_deliveries(
        &self,
        ranked: &[(i64, i64, u32)],
        mut shortfall: i64,
        chosen: &mut Vec<usize>,
    ) {
        chosen.clear();
        let (mut cost_sum, mut best) = (0, None);
        for &(unit_cost, value, index) in ranked {
            let (index, cost) = (index as usize, i128::from(unit_cost) * i128::from(value));
            if self.items[index].quantity < shortfall {
                chosen.push(index);
                shortfall -= self.items[index].quantity;
                cost_sum += cost;
            } else if best.is_none_or(|(best_cost, _, _)| cost_sum + cost < best_cost) {
                best = Some((cost_sum + cost, chosen.len(), index));
            }
        }
        if let Some((_, prefix_length, last_index)) = best {
            chosen.truncate(prefix_length);
            chosen.push(last_index);
        }
    }
}
