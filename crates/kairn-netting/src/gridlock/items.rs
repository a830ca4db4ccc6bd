//! Converts the candidates to *items*: all selected, largest first, in 64-bit arithmetic.

use std::hint::select_unpredictable;

use hashbrown::HashMap;
use kairn_protocol::prefetch_line;

use super::problem::{Candidate, Problem};
use crate::grouping::{Grouped, convert_counts_to_starts};

/// The limit on a slack, and on the sums of the items' amounts and quantities. No slack or flow can
/// then overflow an `i64`, and no product of two such values an `i128`.
pub(super) const MAX_SUM: i64 = 1 << 61;
/// The position that stands for all those which no selection can make short.
pub(super) const AMPLE_POSITION: u32 = 0;
/// The cost of dropping one unit of value of weight 1.
const COST_PER_WEIGHT: u16 = 16;
pub(super) const MAX_COST: u16 = COST_PER_WEIGHT * u8::MAX as u16;
/// Amounts that agree in this many bits after the highest are of one size class.
const SIZE_CLASS_BITS: u32 = 5;
const SIZE_CLASS_COUNT: usize = 64 << SIZE_CLASS_BITS;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Item {
    pub amount: i64,
    pub quantity: i64,
    pub buyer_position: u32,
    pub seller_position: u32,
    pub candidate_index: u32,
    pub buyer: u16,
    pub seller: u16,
    /// The cost of dropping one unit of its value.
    pub cost: u16,
    pub is_selected: bool,
    pub was_selected: bool,
    /// It is not selected, and only the last step may select it.
    pub is_fixed: bool,
}

impl Item {
    /// Returns the securities position whose slack falls if the item is toggled.
    #[inline]
    pub fn get_charged_position(&self) -> usize {
        (if self.is_selected { self.buyer_position } else { self.seller_position }) as usize
    }
}

/// Returns a number that falls as `amount` rises. Amounts of one class differ by at most 3%, and 0 has
/// a class of its own.
#[inline]
pub(super) fn get_size_class(amount: i64) -> usize {
    let shift = (amount | 1).ilog2().saturating_sub(SIZE_CLASS_BITS);
    SIZE_CLASS_COUNT - 1 - (((shift as usize) << SIZE_CLASS_BITS) + (amount >> shift) as usize)
}

pub(super) struct ItemTable {
    /// In ascending order of size class.
    pub items: Vec<Item>,
    /// By size class: the index of its first item. One more entry ends the last class.
    pub class_starts: Vec<usize>,
    /// The slacks with every item selected.
    pub cash_slacks: Vec<i64>,
    pub securities_slacks: Vec<i64>,
}

impl ItemTable {
    pub fn new(problem: &Problem) -> Self {
        let size_limit = compute_size_limit(problem.candidates);
        let candidates = (0u32..).zip(problem.candidates).filter(move |(_, candidate)| {
            candidate.amount.max(candidate.quantity) < size_limit
                && candidate.buyer != candidate.seller
                && (candidate.buyer_position != candidate.seller_position
                    || candidate.quantity == 0)
        });

        let clamp_slacks = |slacks: &[i128], min_slack: i64| {
            let slacks = slacks.iter().map(|it| (*it).clamp(min_slack.into(), MAX_SUM.into()));
            Vec::from_iter(slacks.map(|slack| slack as i64))
        };
        let mut cash_slacks = clamp_slacks(problem.cash_slacks, -MAX_SUM);
        // The slack of each position with all its deliveries selected, and none of its receipts.
        let mut min_slacks = clamp_slacks(problem.securities_slacks, 0);
        let mut class_starts = vec![0; SIZE_CLASS_COUNT + 1];
        for (_, candidate) in candidates.clone() {
            let (position, amount) = match candidate.is_selected {
                true => (candidate.buyer_position, 0),
                false => (candidate.seller_position, candidate.amount as i64),
            };
            min_slacks[position as usize] -= candidate.quantity as i64;
            cash_slacks[candidate.buyer.to_index()] -= amount;
            cash_slacks[candidate.seller.to_index()] += amount;
            class_starts[get_size_class(candidate.amount as i64) + 1] += 1;
        }
        // Which positions are ample is unpredictable, so the loop has no branch on that.
        let mut securities_slacks = vec![0; min_slacks.len() + 2];
        let mut position_count = AMPLE_POSITION + 1;
        let positions = Vec::from_iter(min_slacks.into_iter().map(|min_slack| {
            securities_slacks[position_count as usize] = min_slack;
            let position = select_unpredictable(min_slack < 0, position_count, AMPLE_POSITION);
            position_count += u32::from(min_slack < 0);
            position
        }));
        securities_slacks.truncate(position_count as usize);
        securities_slacks[AMPLE_POSITION as usize] = MAX_SUM;

        // `class_starts[class + 1]` is the write cursor of `class`, and so ends as the start of the next.
        let mut items =
            vec![Item::default(); convert_counts_to_starts(&mut class_starts, 0) as usize];
        for (index, candidate) in candidates {
            let item = convert_to_item(index, candidate, &positions);
            securities_slacks[item.buyer_position as usize] += item.quantity;
            let cursor = &mut class_starts[get_size_class(item.amount) + 1];
            items[*cursor as usize] = item;
            *cursor += 1;
            // The processor's prefetcher does not follow the ends of all classes.
            prefetch_line(&items, (*cursor as usize + 2) * size_of::<Item>());
        }
        let class_starts = Vec::from_iter(class_starts.into_iter().map(|start| start as usize));
        Self { items, class_starts, cash_slacks, securities_slacks }
    }
}

/// Returns the highest power of two such that the smaller candidates sum to at most `MAX_SUM`.
fn compute_size_limit(candidates: &[Candidate]) -> u64 {
    let mut sums_by_width = [0u128; 65];
    for size in candidates.iter().map(|candidate| candidate.amount.max(candidate.quantity)) {
        sums_by_width[(u64::BITS - size.leading_zeros()) as usize] += u128::from(size);
    }
    let mut sum = 0;
    let fitting_widths = sums_by_width[1..=61].iter().take_while(|width_sum| {
        sum += **width_sum;
        sum <= MAX_SUM as u128
    });
    1 << fitting_widths.count()
}

/// Weights are rounded down to a power of two, which bounds the arcs of a pair.
#[inline]
fn get_cost(candidate: &Candidate) -> u16 {
    COST_PER_WEIGHT << candidate.weight.max(1).ilog2()
}

#[inline]
fn convert_to_item(candidate_index: u32, candidate: &Candidate, positions: &[u32]) -> Item {
    let get_position = |position: u32| match candidate.quantity {
        0 => AMPLE_POSITION,
        _ => positions[position as usize],
    };
    Item {
        amount: candidate.amount as i64,
        quantity: candidate.quantity as i64,
        buyer_position: get_position(candidate.buyer_position),
        seller_position: get_position(candidate.seller_position),
        candidate_index,
        buyer: candidate.buyer.0,
        seller: candidate.seller.0,
        cost: get_cost(candidate),
        is_selected: true,
        was_selected: candidate.is_selected,
        is_fixed: false,
    }
}

/// The trades that the flow does not tell apart: those of one buyer, seller and cost.
pub(super) struct ArcGroups {
    /// By candidate or by item. Groups are numbered in the order of their first entries.
    pub indexes: Vec<u32>,
    pub group_count: usize,
}

impl ArcGroups {
    /// Groups the candidates, which needs no [`ItemTable`] and so can run beside its construction.
    pub fn new(candidates: &[Candidate]) -> Self {
        let mut groups = HashMap::with_capacity(candidates.len() / 4);
        let indexes = Vec::from_iter(candidates.iter().map(|candidate| {
            let key = [candidate.buyer.0, candidate.seller.0, get_cost(candidate)].map(u64::from);
            let next_index = groups.len() as u32;
            *groups.entry((key[0] << 32) | (key[1] << 16) | key[2]).or_insert(next_index)
        }));
        Self { indexes, group_count: groups.len() }
    }

    /// Converts the groups of the candidates to those of `items`.
    pub fn convert_to_items(&self, items: &[Item]) -> Self {
        let mut indexes =
            Vec::from_iter(items.iter().map(|item| self.indexes[item.candidate_index as usize]));
        let (mut new_indexes, mut group_count) = (vec![u32::MAX; self.group_count], 0);
        for index in &mut indexes {
            let new_index = &mut new_indexes[*index as usize];
            *new_index = group_count.min(*new_index);
            group_count += u32::from(*new_index == group_count);
            *index = *new_index;
        }
        Self { indexes, group_count: group_count as usize }
    }
}

/// The indexes of the items that debit or credit each position, largest first. `AMPLE_POSITION` has none.
pub(super) struct ItemLists {
    pub purchases: Grouped<u32>,
    pub deliveries: Grouped<u32>,
    pub receipts: Grouped<u32>,
}

impl ItemLists {
    pub fn new(table: &ItemTable) -> Self {
        // One pass reads the items, which are far larger than these lists.
        let mut buyers = Vec::with_capacity(table.items.len());
        let mut sides = [(); 2].map(|_| (vec![(0u32, 0u32); table.items.len()], 0));
        for (item, index) in table.items.iter().zip(0..) {
            buyers.push(item.buyer);
            let positions = [item.seller_position, item.buyer_position];
            for ((entries, count), position) in sides.iter_mut().zip(positions) {
                entries[*count] = (position, index);
                *count += usize::from(position != AMPLE_POSITION);
            }
        }
        let [deliveries, receipts] = sides.map(|(entries, count)| {
            let entries = entries[..count].iter().map(|it| (it.0 as usize, it.1));
            Grouped::new(table.securities_slacks.len(), entries)
        });
        let buyers = buyers.iter().map(|buyer| usize::from(*buyer)).zip(0..);
        Self { purchases: Grouped::new(table.cash_slacks.len(), buyers), deliveries, receipts }
    }
}
