//! Toggles sets of items that the flow cannot, because each alone would make a position short.
//!
//! Cash enters only through its prices. The next round of the flow repairs the slacks of cash.

use std::ops::Range;

use super::{items::Item, solver::Solver};

/// The most deliveries, and the most receipts, of a position that are read for one exchange.
const SCAN_LIMIT: usize = 32;
/// The most positions along which an exchange may pass a shortfall.
const MAX_DEPTH: usize = 3;

#[derive(Default)]
struct Exchange {
    toggled: Vec<usize>,
    gain: i128,
    /// The items that would raise the short position's slack: whether toggling one makes another
    /// position short, its cost per unit of the shortfall, and its index.
    options: Vec<(bool, i128, usize)>,
}

impl Solver {
    /// For each item of `window` that only securities keep from being toggled at a gain, also toggles
    /// the cheapest items that restore the position, if the sum is still a gain. The items before
    /// `window` keep their state.
    pub fn exchange_items(&mut self, window: Range<usize>) {
        if self.securities_slacks.len() == 1 {
            return;
        }
        self.budget.add_operations(window.len());
        let mut exchange = Exchange::default();
        for index in window.clone() {
            let item = &self.items[index];
            if item.is_fixed || self.can_toggle(item) || self.compute_gain(item) <= 0 {
                continue;
            }
            if self.budget.is_low() {
                return;
            }
            if !self.build_exchange(index, window.start, &mut exchange) {
                exchange.toggled.iter().for_each(|index| self.toggle_item(*index));
            }
        }
    }

    /// Returns the gain from toggling `item`, at the current prices of cash.
    #[inline]
    fn compute_gain(&self, item: &Item) -> i128 {
        let value = if item.is_selected { -self.get_value(item) } else { self.get_value(item) };
        i128::from(self.get_reduced_cost(item)) * i128::from(value)
    }

    /// Toggles the item `seed` and others, and returns whether no position is left short.
    fn build_exchange(&mut self, seed: usize, first_index: usize, exchange: &mut Exchange) -> bool {
        let mut position = self.items[seed].get_charged_position();
        exchange.gain = self.compute_gain(&self.items[seed]);
        exchange.toggled.clear();
        exchange.toggled.push(seed);
        self.toggle_item(seed);
        for depth in 1..=MAX_DEPTH {
            self.list_options(position, first_index, exchange);
            let mut next_position = None;
            for &(_, _, index) in &exchange.options {
                let (item, shortfall) = (&self.items[index], -self.securities_slacks[position]);
                if shortfall <= 0 {
                    break;
                }
                let gain = exchange.gain + self.compute_gain(item);
                if gain <= 0 {
                    continue;
                }
                if !self.can_toggle(item) {
                    // Only one position may be short at a time.
                    if depth == MAX_DEPTH || item.quantity < shortfall {
                        continue;
                    }
                    next_position = Some(item.get_charged_position());
                }
                exchange.gain = gain;
                exchange.toggled.push(index);
                self.toggle_item(index);
            }
            let Some(next_position) = next_position else { break };
            position = next_position;
        }
        self.securities_slacks[position] >= 0
    }

    /// Sets the options of `exchange`, best first, from the items of about the size of its first.
    fn list_options(&mut self, position: usize, first_index: usize, exchange: &mut Exchange) {
        let (seed, shortfall) = (exchange.toggled[0] as u32, -self.securities_slacks[position]);
        exchange.options.clear();
        for (list, is_selected) in [(&self.lists.deliveries, true), (&self.lists.receipts, false)] {
            let list = list.get(position);
            let start = list.partition_point(|index| *index < seed).saturating_sub(SCAN_LIMIT / 4);
            let list = &list[start..list.len().min(start + SCAN_LIMIT)];
            self.budget.add_operations(1 + list.len());
            for index in list.iter().map(|index| *index as usize) {
                let item = &self.items[index];
                if item.is_selected != is_selected || item.is_fixed || index < first_index {
                    continue;
                }
                let cost = -self.compute_gain(item);
                if cost < exchange.gain && !exchange.toggled.contains(&index) {
                    let unit_cost = cost / i128::from(item.quantity.min(shortfall));
                    exchange.options.push((!self.can_toggle(item), unit_cost, index));
                }
            }
        }
        exchange.options.sort_unstable();
        self.budget.add_sort(exchange.options.len());
    }
}
