//! Adds dropped trades back: oldest first, and within a batch the most valuable first.
//!
//! A trade that does not fit alone may fit with the dropped trades that fund it, as in a cycle or a
//! back-to-back chain. A depth-first search looks for such a set: it includes the trade, and then,
//! for each slot that is short, one of that slot's dropped receipts. The set goes back whole or not
//! at all.

use std::slice::Iter;

use super::{Selection, TradeState};
use crate::{grouping::Grouped, legacy::trade_graph::GraphTrade};

/// The most receipts that one search reads, by pass. Cheap passes come first, so that long
/// searches cannot spend the visit limit before the short cycles are found.
const SEARCH_LIMITS: [u64; 3] = [8, 128, 16_384];
/// Searches may read this many trades per dropped trade, plus `BASE_VISIT_LIMIT`.
const VISIT_LIMIT_PER_DROPPED_TRADE: u64 = 4;
const BASE_VISIT_LIMIT: u64 = 1 << 16;
/// The most consecutive passes that add single trades.
const MAX_SINGLE_PASSES: usize = 4;

/// A copy, so that a pass in order of priority reads memory sequentially.
#[derive(Clone, Copy)]
struct DroppedTrade {
    trade: GraphTrade,
    graph_index: u32,
    age: u32,
}

pub(super) fn add_back_trades(selection: &mut Selection, graph_indexes: Vec<u32>) {
    if graph_indexes.is_empty() {
        return;
    }
    let dropped = graph_indexes.into_iter().map(|graph_index| DroppedTrade {
        trade: selection.graph.trades[graph_index as usize],
        graph_index,
        age: 0,
    });
    let mut dropped: Vec<_> = dropped.collect();
    // A separate pass, so that the cache misses of the copy overlap.
    dropped.iter_mut().for_each(|it| it.age = selection.get_age(&it.trade));
    dropped.sort_unstable_by_key(|DroppedTrade { trade, age, .. }| {
        (u128::from(!age) << 96) | (u128::from(!trade.amount) << 32) | u128::from(trade.trade_index)
    });
    add_single_trades(selection, &mut dropped);

    let visit_count = BASE_VISIT_LIMIT + VISIT_LIMIT_PER_DROPPED_TRADE * dropped.len() as u64;
    let visit_limit = selection.trade_visits + visit_count.min(selection.limits.max_search_visits);
    let receipts = dropped.iter().zip(0..).flat_map(|(DroppedTrade { trade, .. }, priority)| {
        [(trade.seller.to_index(), priority), (trade.buyer_slot as usize, priority)]
    });
    let receipts = Grouped::new(selection.liquidity.slacks.len(), receipts);
    let mut search = Search::new(selection, &dropped, &receipts);
    let mut priorities: Vec<u32> = (0..dropped.len() as u32).collect();
    for search_limit in SEARCH_LIMITS {
        priorities.retain(|&priority| {
            search.selection.trade_visits < visit_limit
                && search.add_funded_set(priority, search_limit) == SearchResult::LimitReached
        });
    }
    add_single_trades(selection, &mut dropped);
}

/// Includes each trade that fits alone, and removes the included trades from `dropped`.
fn add_single_trades(selection: &mut Selection, dropped: &mut Vec<DroppedTrade>) {
    dropped.retain(|it| !selection.states[it.graph_index as usize].is_included());
    for _ in 0..MAX_SINGLE_PASSES {
        let old_length = dropped.len();
        selection.trade_visits += old_length as u64;
        dropped.retain(|&DroppedTrade { ref trade, graph_index, .. }| {
            let fits = selection.liquidity.can_pay(trade) && selection.liquidity.can_deliver(trade);
            if fits {
                selection.set_state(graph_index, TradeState::Included);
            }
            !fits
        });
        if dropped.len() == old_length {
            break;
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SearchResult {
    Included,
    Exhausted,
    LimitReached,
}

/// One tentatively included trade.
struct Frame<'a> {
    graph_index: u32,
    old_state: TradeState,
    /// The search's state when it chose this trade, to which backtracking returns.
    funded_count: usize,
    other_receipts: Iter<'a, u32>,
}

struct Search<'a, 'b> {
    selection: &'a mut Selection<'b>,
    /// A trade's index in this slice is its *priority*; 0 is the highest.
    dropped: &'a [DroppedTrade],
    /// By slot: the priorities of the dropped trades that credit it, in ascending order.
    receipts: &'a Grouped<u32>,
    /// By priority: the number of the last search that tried the trade.
    last_searches: Vec<u32>,
    search_number: u32,
    stack: Vec<Frame<'a>>,
}

impl<'a, 'b> Search<'a, 'b> {
    fn new(
        selection: &'a mut Selection<'b>,
        dropped: &'a [DroppedTrade],
        receipts: &'a Grouped<u32>,
    ) -> Self {
        let last_searches = vec![0; dropped.len()];
        Self { selection, dropped, receipts, last_searches, search_number: 0, stack: Vec::new() }
    }

    /// Includes the trade at `priority` with a set that funds it, or changes nothing.
    fn add_funded_set(&mut self, priority: u32, search_limit: u64) -> SearchResult {
        self.search_number += 1;
        self.stack.clear();
        if !self.push_trade(priority, 0, [].iter()) {
            return SearchResult::Included;
        }
        let visit_limit = self.selection.trade_visits + search_limit;
        // The debits of the first `funded_count` frames are covered, unless a later frame debits
        // the same slot, in which case that frame's check finds the slot short.
        let mut funded_count = 0;
        while let Some(frame) = self.stack.get(funded_count) {
            let Some(slot) = self.find_short_slot(frame.graph_index) else {
                funded_count += 1;
                continue;
            };
            let mut receipts = self.receipts.get(slot as usize).iter();
            loop {
                if self.selection.trade_visits >= visit_limit {
                    while self.pop_trade().is_some() {}
                    return SearchResult::LimitReached;
                }
                if let Some(&receipt) = receipts.next() {
                    if self.push_trade(receipt, funded_count, receipts.clone()) {
                        break;
                    }
                } else if let Some(frame) = self.pop_trade() {
                    (funded_count, receipts) = (frame.funded_count, frame.other_receipts);
                } else {
                    return SearchResult::Exhausted;
                }
            }
        }
        SearchResult::Included
    }

    /// Includes a trade. Returns false if it is included already, or this search has tried it.
    fn push_trade(
        &mut self,
        priority: u32,
        funded_count: usize,
        other_receipts: Iter<'a, u32>,
    ) -> bool {
        self.selection.trade_visits += 1;
        let graph_index = self.dropped[priority as usize].graph_index;
        let old_state = self.selection.states[graph_index as usize];
        let last_search = &mut self.last_searches[priority as usize];
        if old_state.is_included() || *last_search == self.search_number {
            return false;
        }
        *last_search = self.search_number;
        self.selection.set_state(graph_index, TradeState::Included);
        self.stack.push(Frame { graph_index, old_state, funded_count, other_receipts });
        true
    }

    fn pop_trade(&mut self) -> Option<Frame<'a>> {
        let frame = self.stack.pop()?;
        self.selection.set_state(frame.graph_index, frame.old_state);
        Some(frame)
    }

    /// Returns a short slot that the trade debits. Securities have fewer receipts, so go first.
    fn find_short_slot(&self, graph_index: u32) -> Option<u32> {
        let trade = &self.selection.graph.trades[graph_index as usize];
        let slacks = &self.selection.liquidity.slacks;
        [trade.seller_slot, trade.buyer.0.into()]
            .into_iter()
            .find(|&slot| slacks[slot as usize] < 0)
    }
}
