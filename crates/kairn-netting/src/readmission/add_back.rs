//! Adds dropped trades back: oldest first, and within a batch the most valuable first.
//!
//! A trade that does not fit alone may fit with the dropped trades that fund it, as in a cycle or a
//! back-to-back chain. A depth-first search looks for such a set: it includes the trade, and then,
//! for each slot that is short, one of that slot's dropped receipts. The set goes back whole or not
//! at all.

use std::{cmp::Reverse, ops::Range};

use super::{Selection, TradeState};

/// The most receipts that one search reads, by pass. Cheap passes come first, so that long
/// searches cannot spend the visit limit before the short cycles are found.
const SEARCH_LIMITS: [u64; 3] = [8, 128, 16_384];
/// Searches may read this many trades per dropped trade, plus `BASE_VISIT_LIMIT`.
const VISIT_LIMIT_PER_DROPPED_TRADE: u64 = 4;
const BASE_VISIT_LIMIT: u64 = 1 << 16;
/// The most consecutive passes that add single trades.
const MAX_SINGLE_PASSES: usize = 4;

pub(super) fn add_back_trades(selection: &mut Selection, mut dropped: Vec<u32>) {
    dropped.sort_by_cached_key(|&graph_index| {
        let trade = &selection.graph.trades[graph_index as usize];
        (Reverse(selection.get_age(trade)), Reverse(trade.amount), trade.trade_index)
    });
    add_single_trades(selection, &mut dropped);

    let visit_limit = selection.trade_visits
        + BASE_VISIT_LIMIT
        + VISIT_LIMIT_PER_DROPPED_TRADE * dropped.len() as u64;
    let mut search = Search::new(selection, &dropped);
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
fn add_single_trades(selection: &mut Selection, dropped: &mut Vec<u32>) {
    dropped.retain(|&index| !selection.states[index as usize].is_included());
    for _ in 0..MAX_SINGLE_PASSES {
        let old_length = dropped.len();
        selection.trade_visits += old_length as u64;
        dropped.retain(|&graph_index| {
            let trade = &selection.graph.trades[graph_index as usize];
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
struct Frame {
    graph_index: u32,
    old_state: TradeState,
    /// The search's state when it chose this trade, to which backtracking returns.
    funded_count: usize,
    other_receipts: Range<usize>,
}

struct Search<'a, 'b> {
    selection: &'a mut Selection<'b>,
    /// Graph indexes. A trade's index in this slice is its *priority*; 0 is the highest.
    dropped: &'a [u32],
    /// `(credited slot, priority)` for both receipts of each dropped trade, in ascending order.
    receipts: Vec<(u32, u32)>,
    /// By priority: the number of the last search that tried the trade.
    last_searches: Vec<u32>,
    search_number: u32,
    stack: Vec<Frame>,
}

impl<'a, 'b> Search<'a, 'b> {
    fn new(selection: &'a mut Selection<'b>, dropped: &'a [u32]) -> Self {
        let mut receipts = Vec::with_capacity(2 * dropped.len());
        for (&graph_index, priority) in dropped.iter().zip(0..) {
            let trade = &selection.graph.trades[graph_index as usize];
            receipts.extend([(trade.seller.0.into(), priority), (trade.buyer_slot, priority)]);
        }
        receipts
            .sort_unstable_by_key(|&(slot, priority)| u64::from(slot) << 32 | u64::from(priority));
        let last_searches = vec![0; dropped.len()];
        Self { selection, dropped, receipts, last_searches, search_number: 0, stack: Vec::new() }
    }

    /// Includes the trade at `priority` with a set that funds it, or changes nothing.
    fn add_funded_set(&mut self, priority: u32, search_limit: u64) -> SearchResult {
        self.search_number += 1;
        self.stack.clear();
        if !self.push_trade(priority, 0, 0..0) {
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
            let mut receipts = self.find_receipts(slot);
            loop {
                if self.selection.trade_visits >= visit_limit {
                    while self.pop_trade().is_some() {}
                    return SearchResult::LimitReached;
                }
                if let Some(index) = receipts.next() {
                    if self.push_trade(self.receipts[index].1, funded_count, receipts.clone()) {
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
        other_receipts: Range<usize>,
    ) -> bool {
        self.selection.trade_visits += 1;
        let graph_index = self.dropped[priority as usize];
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

    fn pop_trade(&mut self) -> Option<Frame> {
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

    fn find_receipts(&self, slot: u32) -> Range<usize> {
        let start = self.receipts.partition_point(|(credited_slot, _)| *credited_slot < slot);
        start..self.receipts.partition_point(|(credited_slot, _)| *credited_slot <= slot)
    }
}
