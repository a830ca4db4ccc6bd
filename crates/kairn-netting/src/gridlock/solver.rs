//! The selection during the search, and the primitive changes of it. Any position may be short.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::{
    budget::Budget,
    items::{ArcGroups, Item, ItemLists, ItemTable, MAX_COST, MAX_SUM, get_size_class},
    problem::Problem,
};
use crate::{Parallelism, grouping::Grouped};

/// The passes over the items that indexing them and checking the result take.
const SETUP_PASS_COUNT: usize = 12;
const MAX_FITTING_PASSES: usize = 8;

pub(super) struct Solver {
    /// In ascending order of size class.
    pub items: Vec<Item>,
    class_starts: Vec<usize>,
    /// The number of items whose amount is not 0.
    pub paid_count: usize,
    pub arc_groups: ArcGroups,
    pub lists: ItemLists,
    pub cash_slacks: Vec<i64>,
    pub securities_slacks: Vec<i64>,
    /// By member: the cost that one more unit of its cash would save. Only differences matter.
    pub cash_prices: Vec<i32>,
    free_delivery_value: i64,
    pub budget: Budget,
}

impl Solver {
    pub fn new(problem: &Problem, parallelism: Parallelism) -> Self {
        let (table, arc_groups) =
            parallelism.join(|| ItemTable::new(problem), || ArcGroups::new(problem.candidates));
        let (lists, arc_groups) = parallelism
            .join(|| ItemLists::new(&table), || arc_groups.convert_to_items(&table.items));
        let ItemTable { items, class_starts, cash_slacks, securities_slacks } = table;
        let mut budget = Budget::new(problem.operation_limit);
        budget.add_operations(SETUP_PASS_COUNT * problem.candidates.len());
        budget.add_operations(problem.cash_slacks.len() + problem.securities_slacks.len());
        // Until a flow is solved: a short member must drop one of the cheapest purchases.
        let min_cost = items.iter().map(|item| item.cost).min().unwrap_or(0);
        let get_price = |slack: &i64| if *slack < 0 { min_cost.into() } else { 0 };
        Self {
            paid_count: items.partition_point(|item| item.amount > 0),
            cash_prices: cash_slacks.iter().map(get_price).collect(),
            free_delivery_value: problem.free_delivery_value.min(MAX_SUM as u64) as i64,
            items,
            class_starts,
            arc_groups,
            lists,
            cash_slacks,
            securities_slacks,
            budget,
        }
    }

    /// Returns the indexes of the items of the size class of `amount`.
    pub fn find_class_items(&self, amount: i64) -> Range<usize> {
        let class = get_size_class(amount);
        self.class_starts[class]..self.class_starts[class + 1]
    }

    pub fn get_median_amount(&self) -> i64 {
        self.items.get(self.paid_count / 2).map_or(0, |item| item.amount)
    }

    #[inline]
    pub fn toggle_item(&mut self, index: usize) {
        let item = &mut self.items[index];
        let (amount, quantity) = match item.is_selected {
            true => (item.amount, item.quantity),
            false => (-item.amount, -item.quantity),
        };
        item.is_selected = !item.is_selected;
        self.cash_slacks[usize::from(item.buyer)] += amount;
        self.cash_slacks[usize::from(item.seller)] -= amount;
        self.securities_slacks[item.seller_position as usize] += quantity;
        self.securities_slacks[item.buyer_position as usize] -= quantity;
    }

    /// Returns whether toggling `item` alone makes no securities position short.
    #[inline]
    pub fn can_toggle(&self, item: &Item) -> bool {
        !item.is_fixed && self.securities_slacks[item.get_charged_position()] >= item.quantity
    }

    #[inline]
    pub fn get_value(&self, item: &Item) -> i64 {
        if item.amount == 0 { self.free_delivery_value } else { item.amount }
    }

    /// Returns the cost of dropping one unit of the value of `item`, net of the cash that this moves.
    #[inline]
    pub fn get_reduced_cost(&self, item: &Item) -> i64 {
        let get_price = |member: u16| i64::from(self.cash_prices[usize::from(member)]);
        let price_difference = get_price(item.buyer) - get_price(item.seller);
        i64::from(item.cost) - if item.amount == 0 { 0 } else { price_difference }
    }

    /// Returns `value` times the share of the quantity of `item` that its buyer would be short of
    /// without it. The buyer would have to drop resales of about that much value.
    #[inline]
    pub fn scale_by_resales(&self, item: &Item, value: i64) -> i64 {
        let slack = self.securities_slacks[item.buyer_position as usize];
        if slack >= item.quantity {
            0
        } else if slack <= 0 {
            value
        } else {
            let uncovered = i128::from(item.quantity - slack);
            (i128::from(value) * uncovered / i128::from(item.quantity)) as i64
        }
    }

    /// Selects the items that fit by themselves: by descending cost, then largest first.
    pub fn select_fitting_items(&mut self) {
        let items = (0u32..).zip(&self.items).filter(|(_, item)| !item.is_selected);
        // The passes read only these entries, in sequence, until the cash suffices for one.
        let entries = items.map(|(index, item)| {
            (usize::from(MAX_COST - item.cost), (item.amount, item.buyer, index))
        });
        let mut entries = Grouped::new(usize::from(MAX_COST), entries).into_values();
        self.budget.add_operations(2 * self.items.len());
        for _ in 0..MAX_FITTING_PASSES {
            let entry_count = entries.len();
            self.budget.add_operations(entry_count);
            entries.retain(|&(amount, buyer, index)| {
                let item = &self.items[index as usize];
                let is_fitting = amount <= self.cash_slacks[usize::from(buyer)]
                    && item.quantity <= self.securities_slacks[item.seller_position as usize];
                if is_fitting {
                    self.toggle_item(index as usize);
                }
                !is_fitting
            });
            if entries.len() == entry_count || self.budget.is_exhausted() {
                break;
            }
        }
    }

    /// Returns the indexes of the candidates whose state has changed, in ascending order.
    pub fn list_toggled_candidates(&self, candidate_count: usize) -> Vec<u32> {
        let mut toggled = FixedBitSet::with_capacity(candidate_count);
        for item in &self.items {
            toggled.set(item.candidate_index as usize, item.is_selected != item.was_selected);
        }
        toggled.ones().map(|index| index as u32).collect()
    }
}
