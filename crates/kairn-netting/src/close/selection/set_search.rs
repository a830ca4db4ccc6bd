//! Finds blocked trades that pay for each other, as in a cycle or a purchase with its resale.
//!
//! A depth-first search selects a seed and then, for each slot that is short, one of that slot's
//! blocked receipts. It loads waiting receipts of securities as it needs them. The set is selected
//! whole or not at all.

use hashbrown::HashMap;

use super::{
    shard_state::State,
    slots::{ItemId, SlotId},
    solver::{QueuedTrade, Solver, get_credit_slots, get_debit_slot},
};
use crate::close::{
    Blocker, SHARD_COUNT,
    backlog::{Cursor, NO_DEBIT, SweepCursor},
};

/// The most visits of one search, by pass. Cheap passes come first, so that long searches cannot spend
/// the budget before the short cycles are found.
const SEARCH_LIMITS: [u64; 3] = [12, 128, 16_384];
/// Loading a waiting trade takes about as long as this many visits.
const LOAD_VISITS: u64 = 3;
/// Each close takes this many waiting trades as seeds, in rotation, whatever has changed. That finds a
/// set whose last obstacle was not the blocker of any of its trades.
const SWEEP_COUNT: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
enum SearchResult {
    Selected,
    Exhausted,
    LimitReached,
}

/// The receipts of a slot that a search has not yet tried: the listed ones, then the waiting ones.
#[derive(Clone, Copy)]
struct Receipts {
    slot: SlotId,
    offset: usize,
    cursor: Option<Cursor>,
}

/// One tentatively selected item.
struct Frame {
    id: ItemId,
    old_state: State,
    /// The search's state when it chose this item, to which backtracking returns. A seed has none.
    choice: Option<(usize, Receipts)>,
}

#[derive(Default)]
struct Search {
    /// The last search that tried each item.
    last_searches: HashMap<ItemId, u32>,
    number: u32,
    stack: Vec<Frame>,
}

impl Solver<'_, '_> {
    /// Searches from each blocked item, oldest and most valuable first, for about `visit_count` visits.
    pub fn select_sets(&mut self, visit_count: u64) {
        // Consecutive items mostly have one blocker.
        let (mut seeds, mut last_answer) = (Vec::new(), None);
        for (index, &id) in self.blocked_items.iter().enumerate() {
            self.prefetch_ahead(&self.blocked_items[index..]);
            let State::Blocked(blocker) = self.get_state(id) else { continue };
            let (item, slot) = (self.get_item(id), get_debit_slot(id, self.get_item(id), blocker));
            last_answer.take_if(|(last_slot, _)| *last_slot != slot);
            if last_answer.get_or_insert_with(|| (slot, self.may_be_funded(slot))).1 {
                seeds.push((self.context.get_priority(item), id));
            }
        }
        seeds.sort_unstable();
        seeds.dedup();
        let (mut search, visit_limit) = (Search::default(), self.visits + visit_count);
        for search_limit in SEARCH_LIMITS {
            seeds.retain(|&(_, id)| {
                let limit = visit_limit.min(self.visits + search_limit);
                self.visits < visit_limit
                    && self.select_set(&mut search, id, limit) == SearchResult::LimitReached
            });
        }
    }

    /// On all shards: adds to the seeds the blocked sales of what the purchases that wait for cash would
    /// deliver. An older sale may have displaced a resale that would pay for the purchase.
    pub fn list_resales(&mut self) {
        let purchases = self
            .blocked_items
            .iter()
            .filter(|id| self.get_state(**id) == State::Blocked(Blocker::Cash));
        let mut slots: Vec<_> =
            purchases.map(|id| get_credit_slots(*id, self.get_item(*id))[1]).collect();
        slots.sort_unstable();
        let resales = slots.chunk_by(|left, right| left == right).flat_map(|same_slot| {
            let lists = self.get_lists(same_slot[0]);
            lists
                .blocked
                .iter()
                .chain(lists.sorted.iter().rev())
                .take(2 * same_slot.len())
                .map(|it| it.id)
        });
        let resales: Vec<_> = resales.collect();
        self.blocked_items.extend(resales);
    }

    /// Returns whether some blocked trade would credit `slot`.
    fn may_be_funded(&self, slot: SlotId) -> bool {
        if slot.is_cash() || !self.get_lists(slot).receipts.is_empty() {
            return !self.get_lists(slot).receipts.is_empty();
        }
        let (shard, key) =
            (self.get_shard(slot.shard), self.get_shard(slot.shard).get_key(slot.index));
        let book = shard.waiting.get_book(key.book);
        book.is_some_and(|book| book.purchases.iter_group(key.member.0, NO_DEBIT).next().is_some())
    }

    fn select_set(&mut self, search: &mut Search, seed: ItemId, visit_limit: u64) -> SearchResult {
        search.number += 1;
        if !self.push_item(search, seed, None) {
            return SearchResult::Selected;
        }
        // The debits of the first `funded_count` frames are covered, unless a later frame debits the
        // same slot, in which case that frame's check finds the slot short.
        let mut funded_count = 0;
        while let Some(&Frame { id, .. }) = search.stack.get(funded_count) {
            // Securities have fewer receipts, so they go first.
            let slots = [Blocker::Securities, Blocker::Cash]
                .map(|it| get_debit_slot(id, self.get_item(id), it));
            let Some(slot) = slots.into_iter().find(|slot| self.get_slack(*slot) < 0) else {
                funded_count += 1;
                continue;
            };
            let mut receipts = Receipts { slot, offset: 0, cursor: None };
            loop {
                if self.visits >= visit_limit {
                    while self.pop_item(search).is_some() {}
                    return SearchResult::LimitReached;
                }
                if let Some(receipt) = self.find_receipt(&mut receipts) {
                    if receipt.is_some_and(|id| {
                        self.push_item(search, id, Some((funded_count, receipts)))
                    }) {
                        break;
                    }
                } else if let Some(Frame { choice: Some(choice), .. }) = self.pop_item(search) {
                    (funded_count, receipts) = choice;
                } else {
                    return SearchResult::Exhausted;
                }
            }
        }
        for Frame { id, .. } in search.stack.drain(..) {
            let item = *self.get_item(id);
            self.mark_credits(id, &item);
        }
        SearchResult::Selected
    }

    /// Returns `None` after the last receipt, and `Some(None)` for one that cannot be tried.
    fn find_receipt(&mut self, receipts: &mut Receipts) -> Option<Option<ItemId>> {
        let slot = receipts.slot;
        self.visits += 1;
        if receipts.cursor.is_none()
            && let Some(id) = self.get_lists(slot).receipts.get(receipts.offset)
        {
            receipts.offset += 1;
            return Some(Some(*id));
        }
        let shard = (!slot.is_cash()).then(|| self.get_shard(slot.shard))?;
        let key = shard.get_key(slot.index);
        let purchases = &shard.waiting.get_book(key.book)?.purchases;
        let cursor = receipts.cursor.get_or_insert_with(|| purchases.seek_group(key.member.0));
        let trade = QueuedTrade {
            shard: slot.shard,
            store_index: purchases.find_next(cursor, NO_DEBIT)?.index,
        };
        if self.is_loaded(trade) {
            return Some(None);
        }
        self.visits += LOAD_VISITS;
        Some(self.load_blocked(trade))
    }

    /// Selects an item. Returns false if it is not blocked, or this search has tried it.
    fn push_item(
        &mut self,
        search: &mut Search,
        id: ItemId,
        choice: Option<(usize, Receipts)>,
    ) -> bool {
        let old_state = self.get_state(id);
        if !matches!(old_state, State::Blocked(_))
            || search.last_searches.insert(id, search.number) == Some(search.number)
        {
            return false;
        }
        self.move_item(id, State::Selected, 1);
        search.stack.push(Frame { id, old_state, choice });
        true
    }

    fn pop_item(&mut self, search: &mut Search) -> Option<Frame> {
        let frame = search.stack.pop()?;
        self.move_item(frame.id, frame.old_state, -1);
        Some(frame)
    }

    /// On all shards: loads the next waiting trades of the sweep as blocked items. Returns the cursor
    /// of the next close.
    pub fn load_sweep(&mut self) -> SweepCursor {
        let mut cursor = self.context.backlog.sweep_cursor;
        let mut trade_count = 0;
        // At least three quarters of most pages are in use, unless the backlog has just shrunk.
        for _ in 0..64 * SWEEP_COUNT {
            if self.context.is_backlog_small || trade_count == SWEEP_COUNT {
                break;
            }
            let trade = QueuedTrade { shard: cursor.shard.into(), store_index: cursor.index };
            let store = &self.get_shard(trade.shard).waiting.store;
            cursor = match cursor.index + 1 < store.index_bound() {
                true => SweepCursor { index: cursor.index + 1, ..cursor },
                false => SweepCursor { shard: (cursor.shard + 1) % SHARD_COUNT as u8, index: 0 },
            };
            if store.get_blocker(trade.store_index).is_some() && !self.is_loaded(trade) {
                trade_count += 1;
                self.load_blocked(trade);
            }
        }
        cursor
    }
}
