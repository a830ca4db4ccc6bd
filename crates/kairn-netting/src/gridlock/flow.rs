//! The rounds that solve the flow of cash and round it to whole items.
//!
//! A round may toggle the items of a *window*, a range of sizes. Rounding leaves errors of about the
//! size of its largest items, so the next window starts at smaller ones, and the larger keep their state.
//! The first window has all items. Later rounds only correct it, so they leave out the smallest too.

use std::ops::Range;

use kairn_protocol::prefetch_line;

use super::{
    items::{AMPLE_POSITION, Item},
    simplex::{Arc, Flow, solve_flow},
    solver::Solver,
};

/// The largest amount of a window is that of the previous one divided by this.
const AMOUNT_DIVISOR: i64 = 3;
/// The length of a later window is the greatest of three counts, each divided by one of these: of the
/// items, of those that securities may block, and of the ordered pairs of members.
const FLOW_WINDOW_DIVISOR: usize = 16;
const CONSTRAINED_WINDOW_DIVISOR: usize = 3;
const PAIR_WINDOW_DIVISOR: usize = 5;
/// Exchanges of smaller items cost more in the later rounds than they gain.
const EXCHANGE_WINDOW_DIVISOR: usize = 32;
const MIN_WINDOW_LENGTH: usize = 4096;
/// Exchanges stop once a window's largest amount is at most this many times the median.
const MIN_EXCHANGE_MULTIPLE: i64 = 16;
/// A member's arcs suffice if their capacity is this many times its shortfall.
const CAPACITY_MARGIN: i64 = 2;
/// The most rounds that are repeated because their items could not remove every shortfall.
const MAX_RETRY_COUNT: u32 = 16;
const NO_ARC: u32 = u32::MAX;
const PREFETCH_DISTANCE: usize = 16;

/// The arcs of one round. The selected items of an arc group form an arc from the buyer to the seller,
/// and its other items form an arc back, with the negated cost.
#[derive(Default)]
struct Network {
    arcs: Vec<Arc>,
    capacities: Vec<i64>,
    /// The index of each item that may be toggled, with that of its arc.
    entries: Vec<(u32, u32)>,
    /// By arc group, and by whether its items are selected: the index of the arc, or `NO_ARC`.
    arc_indexes: Vec<[u32; 2]>,
    /// The slacks of securities that no entry has reserved.
    unreserved: Vec<i64>,
}

impl Network {
    /// Adds `item` to its arc, if its securities can be reserved. So any set of entries can be toggled.
    #[inline]
    fn add_item(&mut self, index: usize, item: &Item, arc_group: u32) {
        let slack = &mut self.unreserved[item.get_charged_position()];
        if *slack < item.quantity {
            return;
        }
        *slack -= item.quantity;
        let arc = &mut self.arc_indexes[arc_group as usize][usize::from(item.is_selected)];
        if *arc == NO_ARC {
            *arc = self.arcs.len() as u32;
            self.capacities.push(0);
            self.arcs.push(match item.is_selected {
                true => Arc { tail: item.buyer, head: item.seller, cost: item.cost.into() },
                false => Arc { tail: item.seller, head: item.buyer, cost: -i32::from(item.cost) },
            });
        }
        self.capacities[*arc as usize] += item.amount;
        self.entries.push((index as u32, *arc));
    }
}

impl Solver {
    /// Leaves shortfalls of cash of about the median amount, unless the budget becomes low first.
    pub fn run_flow_rounds(&mut self) {
        if self.paid_count == 0 || self.budget.is_low() {
            return;
        }
        self.drop_direct_payments();
        let (mut max_amount, median_amount) = (self.items[0].amount, self.get_median_amount());
        let (mut network, mut retry_count) = (Network::default(), 0);
        let mut window = 0..self.paid_count;
        let window_length = (self.paid_count / FLOW_WINDOW_DIVISOR)
            .max(self.lists.deliveries.count_values() / CONSTRAINED_WINDOW_DIVISOR)
            .max(self.cash_slacks.len().pow(2) / PAIR_WINDOW_DIVISOR);
        while !self.budget.is_low() {
            let Some(is_resolved) = self.run_flow_round(window.clone(), &mut network) else {
                return;
            };
            if !is_resolved && retry_count < MAX_RETRY_COUNT {
                retry_count += 1;
            } else if max_amount <= median_amount {
                return;
            } else {
                let limit = median_amount.max(max_amount / AMOUNT_DIVISOR);
                // This skips a range of sizes that no item has.
                max_amount = limit.min(self.items[self.find_class_items(limit).start].amount);
                if is_resolved && max_amount / MIN_EXCHANGE_MULTIPLE > median_amount {
                    let length = self.paid_count / EXCHANGE_WINDOW_DIVISOR;
                    self.exchange_items(self.get_window(window.start, length));
                }
            }
            window = self.get_window(self.find_class_items(max_amount).start, window_length);
        }
    }

    /// Returns the window from `start` with `length` items, plus as many as precede it.
    fn get_window(&self, start: usize, length: usize) -> Range<usize> {
        start..self.paid_count.min(2 * start + length.max(MIN_WINDOW_LENGTH))
    }

    /// Returns whether the flow removed every shortfall, before rounding, or `None` for lack of budget.
    fn run_flow_round(&mut self, window: Range<usize>, network: &mut Network) -> Option<bool> {
        self.build_network(window.clone(), network);
        self.extend_network(window.end, network);
        let Network { arcs, capacities, .. } = &network;
        let flow = solve_flow(arcs, capacities, &self.cash_slacks, &mut self.budget)?;
        self.round_flow(network, &flow);
        let is_resolved = flow.shortfalls.iter().all(|shortfall| *shortfall == 0);
        if is_resolved {
            self.cash_prices = flow.prices;
        } else {
            self.drop_across_cut(&flow);
        }
        Some(is_resolved)
    }

    /// Drops, largest first, the cheapest purchases of short members whose sellers have the slack.
    /// The optimal flow is mostly of such arcs, so this saves many pivots.
    fn drop_direct_payments(&mut self) {
        let max_cost = self.cash_prices.iter().max().map_or(0, |price| *price);
        for index in 0..self.paid_count {
            let item = &self.items[index];
            let shortfall = -self.cash_slacks[usize::from(item.buyer)];
            if item.amount <= shortfall.min(self.cash_slacks[usize::from(item.seller)])
                && item.is_selected
                && i32::from(item.cost) <= max_cost
                && self.can_toggle(item)
            {
                self.toggle_item(index);
            }
        }
        self.budget.add_operations(self.paid_count);
    }

    /// The items that the current prices would toggle get the securities first, largest first.
    fn build_network(&mut self, window: Range<usize>, network: &mut Network) {
        network.arcs.clear();
        network.capacities.clear();
        network.entries.clear();
        network.arc_indexes.clear();
        // Groups are numbered in the order of their first items.
        network.arc_indexes.resize(self.arc_groups.group_count.min(window.end), [NO_ARC; 2]);
        network.unreserved.clone_from(&self.securities_slacks);
        let copied_count = network.arc_indexes.len() + network.unreserved.len();
        self.budget.add_operations(2 * window.len() + copied_count / 8);
        let mut deferred = Vec::new();
        for index in window {
            if let Some(later) = self.items.get(index + PREFETCH_DISTANCE) {
                let position = later.get_charged_position() * size_of::<i64>();
                prefetch_line(&self.securities_slacks, position);
                prefetch_line(&network.unreserved, position);
                let group = self.arc_groups.indexes[index + PREFETCH_DISTANCE] as usize;
                prefetch_line(&network.arc_indexes, group * size_of::<[u32; 2]>());
            }
            let item = &self.items[index];
            let position = item.get_charged_position();
            if item.is_fixed || self.securities_slacks[position] < item.quantity {
                continue;
            }
            let sign = if item.is_selected { -1 } else { 1 };
            if position == AMPLE_POSITION as usize || sign * self.get_reduced_cost(item) >= 0 {
                network.add_item(index, item, self.arc_groups.indexes[index]);
            } else {
                deferred.push(index);
            }
        }
        for index in deferred {
            network.add_item(index, &self.items[index], self.arc_groups.indexes[index]);
        }
    }

    /// Adds the items from `start` on that would raise the slack of a member whose arcs barely suffice.
    fn extend_network(&mut self, start: usize, network: &mut Network) {
        let mut capacities = vec![0; self.cash_slacks.len()];
        for (arc, capacity) in network.arcs.iter().zip(&network.capacities) {
            capacities[usize::from(arc.tail)] += capacity;
        }
        let members = self.cash_slacks.iter().zip(capacities);
        let is_extended =
            Vec::from_iter(members.map(|(slack, capacity)| capacity / CAPACITY_MARGIN < -slack));
        if !is_extended.contains(&true) {
            return;
        }
        self.budget.add_operations(self.paid_count - start);
        network.arc_indexes.resize(self.arc_groups.group_count, [NO_ARC; 2]);
        for (index, item) in (start..).zip(&self.items[start..self.paid_count]) {
            let tail = if item.is_selected { item.buyer } else { item.seller };
            if is_extended[usize::from(tail)] && !item.is_fixed {
                network.add_item(index, item, self.arc_groups.indexes[index]);
            }
        }
    }

    /// Toggles items of each arc, largest first, so that their sum comes near the arc's flow.
    fn round_flow(&mut self, network: &mut Network, flow: &Flow) {
        let mut flows = flow.amounts.clone();
        self.budget.add_operations(network.entries.len());
        for &(index, arc) in &network.entries {
            let remaining_flow = &mut flows[arc as usize];
            if *remaining_flow <= 0 {
                continue;
            }
            let amount = self.items[index as usize].amount;
            let smaller_sum = &mut network.capacities[arc as usize];
            *smaller_sum -= amount;
            let excess = amount - *remaining_flow;
            if excess <= 0 || excess < *remaining_flow - *smaller_sum {
                *remaining_flow -= amount;
                self.toggle_item(index as usize);
            }
        }
    }

    /// Drops items that were not in the network, so that the next flow can remove every shortfall.
    fn drop_across_cut(&mut self, flow: &Flow) {
        let is_cut_off = Vec::from_iter((0..flow.prices.len()).map(|it| flow.is_cut_off(it)));
        if self.drop_sales_to(&is_cut_off, flow.shortfalls.iter().sum()) {
            return;
        }
        for (member, shortfall) in flow.shortfalls.iter().enumerate() {
            if *shortfall > 0 && self.drop_paths(member).is_err() {
                self.drop_purchases(member, (*shortfall).min(-self.cash_slacks[member]));
            }
        }
    }
}
