//! Removes shortfalls of cash by dropping whole items, where the flow cannot.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

use super::{items::MAX_SUM, solver::Solver};

/// The most purchases of one member that a search for a path reads, and the most that it may use.
const PATH_READ_LIMIT: usize = 4096;
const PATH_USABLE_LIMIT: usize = 64;
/// A member's purchases are scattered, so reading one takes as long as this many other operations.
const RANDOM_READ_OPERATIONS: usize = 4;
/// A dropped resale counts this many times its value, because it may cause further drops.
const RESALE_FACTOR: i64 = 2;

/// A purchase that a short member could drop. The least is dropped first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Purchase {
    /// The cost per unit of `relief`.
    unit_cost: i128,
    /// The estimated part of the shortfall that dropping it removes.
    relief: Reverse<i64>,
    index: usize,
}

impl Solver {
    /// Drops items until no member is short of cash, the budget ends, or a short member has no purchase.
    pub fn repair_cash(&mut self) {
        while !self.budget.is_exhausted() && self.cash_slacks.iter().any(|slack| *slack < 0) {
            self.budget.add_operations(self.cash_slacks.len());
            for member in 0..self.cash_slacks.len() {
                if let Err(is_reached) = self.drop_paths(member)
                    && !self.drop_sales_to(&is_reached, -self.cash_slacks[member])
                    && !self.drop_purchases(member, -self.cash_slacks[member])
                {
                    return;
                }
            }
        }
    }

    /// Ends the shortfall of `member` along paths, in ever smaller parts if no path carries all of it.
    /// If that fails within the budget, it returns whether each member was reached by the last search.
    pub fn drop_paths(&mut self, member: usize) -> Result<(), Vec<bool>> {
        let (mut relief, min_relief) = (i64::MAX, self.get_median_amount() / 2);
        while self.cash_slacks[member] < 0 && !self.budget.is_exhausted() {
            relief = relief.min(-self.cash_slacks[member]);
            if let Err(is_reached) = self.drop_cheapest_path(member, relief) {
                relief /= 2;
                if relief <= min_relief {
                    return Err(is_reached);
                }
            }
        }
        Ok(())
    }

    /// Raises the slack of `origin` by at least `relief`, by dropping one purchase at each hop of a path
    /// to a member with enough slack. The search is A* on the weighted value dropped. If there is no path, it returns
    /// whether each member was reached.
    fn drop_cheapest_path(&mut self, origin: usize, relief: i64) -> Result<(), Vec<bool>> {
        let member_count = self.cash_slacks.len();
        let mut is_reached = vec![false; member_count];
        // By member: the least estimate of a path through it, and that path's last item.
        let mut labels = vec![(i128::MAX, 0); member_count];
        let mut heap = BinaryHeap::from([Reverse((0, relief, 0, origin))]);
        self.budget.add_operations(member_count);
        while let Some(Reverse((_, shortfall, cost, mut member))) = heap.pop() {
            if std::mem::replace(&mut is_reached[member], true) {
                continue;
            }
            if shortfall == 0 {
                while member != origin {
                    let index = labels[member].1;
                    self.toggle_item(index);
                    member = self.items[index].buyer.into();
                }
                return Ok(());
            }
            let purchases = self.lists.purchases.get(member);
            let end = self.find_class_items(shortfall).end as u32;
            let purchases = &purchases[..purchases.partition_point(|index| *index < end)];
            let (mut read_count, mut usable_count) = (0, 0);
            for index in purchases.iter().rev().take(PATH_READ_LIMIT).map(|it| *it as usize) {
                let item = &self.items[index];
                read_count += 1;
                if !item.is_selected || item.amount < shortfall || !self.can_toggle(item) {
                    continue;
                }
                usable_count += 1;
                let seller = usize::from(item.seller);
                if usable_count > PATH_USABLE_LIMIT {
                    break;
                } else if is_reached[seller] {
                    continue;
                }
                let next_shortfall = (item.amount - self.cash_slacks[seller].max(0)).max(0);
                let weigh = |amount: i64| i128::from(amount) * i128::from(item.cost);
                let next_cost = cost + weigh(item.amount);
                let estimate = next_cost + weigh(next_shortfall);
                if estimate < labels[seller].0 {
                    labels[seller] = (estimate, index);
                    heap.push(Reverse((estimate, next_shortfall, next_cost, seller)));
                    self.budget.add_operations(2);
                }
            }
            self.budget.add_operations(1 + RANDOM_READ_OPERATIONS * read_count);
        }
        Err(is_reached)
    }

    /// If `is_inside` has most members, the few others hold the slack that they lack. Dropping the
    /// inside's purchases from each other would then only move `shortfall` around, so this drops its
    /// purchases from the others. Returns whether it dropped any.
    pub fn drop_sales_to(&mut self, is_inside: &[bool], shortfall: i64) -> bool {
        if 2 * is_inside.iter().filter(|is_inside| **is_inside).count() <= is_inside.len() {
            return false;
        }
        // The margin absorbs later rounding errors.
        let margin = self.get_median_amount().saturating_mul(is_inside.len() as i64 / 2);
        let mut shortfall = shortfall.saturating_add(margin).min(MAX_SUM);
        let mut ranked = Vec::new();
        for (index, item) in self.items[..self.paid_count].iter().enumerate() {
            let (buyer, seller) = (usize::from(item.buyer), usize::from(item.seller));
            if is_inside[seller] || !is_inside[buyer] || !item.is_selected {
                continue;
            }
            let relief = item.amount.min(self.cash_slacks[seller]).min(shortfall);
            if relief > 0 {
                let value = item.amount + RESALE_FACTOR * self.scale_by_resales(item, item.amount);
                let cost = i128::from(value) * i128::from(item.cost);
                ranked.push((cost / i128::from(relief), index));
            }
        }
        ranked.sort_unstable();
        self.budget.add_operations(self.paid_count);
        self.budget.add_sort(ranked.len());
        let mut positions = VecDeque::new();
        for (_, index) in ranked {
            if shortfall <= 0 {
                break;
            }
            let item = self.items[index];
            let relief = item.amount.min(self.cash_slacks[usize::from(item.seller)]);
            if relief > 0 && (item.amount <= 2 * shortfall || positions.is_empty()) {
                shortfall -= relief;
                self.toggle_item(index);
                positions.push_back(item.buyer_position);
            }
        }
        let has_dropped = !positions.is_empty();
        self.repair_securities(positions);
        has_dropped
    }

    /// Drops purchases of `member`, with the resales that depend on them, until its slack has risen by
    /// `shortfall`. That may make its sellers short. Returns false if its purchases do not suffice.
    pub fn drop_purchases(&mut self, member: usize, shortfall: i64) -> bool {
        let target_slack = self.cash_slacks[member] + shortfall;
        while self.cash_slacks[member] < target_slack && !self.budget.is_exhausted() {
            let chosen = self.choose_purchases(member, target_slack - self.cash_slacks[member]);
            if chosen.is_empty() {
                return false;
            }
            for purchase in &chosen {
                self.toggle_item(purchase.index);
                // Otherwise the flow could select it again, and the rounds would alternate.
                self.items[purchase.index].is_fixed = true;
            }
            let positions = chosen.iter().map(|purchase| self.items[purchase.index].buyer_position);
            self.repair_securities(positions.collect());
        }
        true
    }

    /// Returns the cheapest purchases of `member` that remove `shortfall`, or a cheaper single one.
    fn choose_purchases(&mut self, member: usize, shortfall: i64) -> Vec<Purchase> {
        let indexes = self.lists.purchases.get(member);
        self.budget.add_operations(RANDOM_READ_OPERATIONS * indexes.len());
        self.budget.add_sort(indexes.len());
        let items = indexes.iter().map(|&index| (index as usize, &self.items[index as usize]));
        let items = items.filter(|(_, item)| item.is_selected && item.amount > 0);
        let mut purchases = Vec::from_iter(items.map(|(index, item)| {
            let resale_value = self.scale_by_resales(item, item.amount);
            let net_amount = item.amount - resale_value;
            let relief = (net_amount - resale_value).max(net_amount / 4).clamp(1, shortfall);
            let cost =
                i128::from(item.amount + RESALE_FACTOR * resale_value) * i128::from(item.cost);
            Purchase { unit_cost: cost / i128::from(relief), relief: Reverse(relief), index }
        }));
        purchases.sort_unstable();

        let (mut count, mut relief_sum, mut cost_sum) = (0, 0, 0);
        while let Some(purchase) = purchases.get(count).filter(|_| relief_sum < shortfall) {
            count += 1;
            relief_sum += purchase.relief.0;
            cost_sum += purchase.unit_cost * i128::from(purchase.relief.0);
        }
        match purchases.iter().find(|purchase| purchase.relief.0 == shortfall) {
            Some(single) if single.unit_cost * i128::from(shortfall) <= cost_sum => vec![*single],
            _ => purchases[..count].to_vec(),
        }
    }
}
