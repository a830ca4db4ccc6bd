//! The selection, and the primitive changes of it from which every step is built.

use std::collections::VecDeque;

use kairn_protocol::{MemberId, limits::MAX_AMOUNT, prefetch_line};

use super::{
    Context, ShardState,
    shard_state::{State, UNLIMITED_SLACK},
    slots::{BlockedItem, ItemId, Slot, SlotId, SlotLists, SlotTable},
};
use crate::close::{
    Blocker,
    backlog::{Cursor, UNBLOCKED, get_size_class},
    frozen::Item,
};

/// A scan of a queue prefetches the trade this many entries ahead.
pub(super) const PREFETCH_DISTANCE: usize = 6;

/// Works either on one shard, with unlimited cash, or on all shards and the real cash.
pub(super) struct Solver<'s, 'a> {
    pub context: &'s Context<'s>,
    pub shards: &'s mut [ShardState<'a>],
    first_shard: u32,
    pub cash: SlotTable,
    /// If not, the lists of the cash slots are not kept.
    pub is_cash_limited: bool,
    /// The slots that have become short, by [`Blocker`].
    pub short_slots: [VecDeque<SlotId>; 2],
    pub dirty_slots: VecDeque<SlotId>,
    pub contested_slots: Vec<SlotId>,
    /// The items that have been blocked. It may repeat an item, and keep one that is now selected.
    pub blocked_items: Vec<ItemId>,
    /// The number of times that a trade was read. Every budget is a limit on it.
    pub visits: u64,
    pub is_unfinished: bool,
}

/// A waiting trade that a slot blocks.
#[derive(Clone, Copy)]
pub(super) struct QueuedTrade {
    pub shard: u32,
    pub store_index: u32,
}

#[inline]
pub(super) fn get_cash_slot(member: MemberId) -> SlotId {
    SlotId { shard: SlotId::CASH_SHARD, index: member.0.into() }
}

#[inline]
pub(super) fn get_debit_slot(id: ItemId, item: &Item, blocker: Blocker) -> SlotId {
    match blocker {
        Blocker::Cash => get_cash_slot(item.buyer),
        Blocker::Securities => SlotId { shard: id.shard, index: item.seller_slot },
    }
}

/// Returns the seller's cash and the buyer's securities.
#[inline]
pub(super) fn get_credit_slots(id: ItemId, item: &Item) -> [SlotId; 2] {
    [get_cash_slot(item.seller), SlotId { shard: id.shard, index: item.buyer_slot }]
}

#[inline]
pub(super) fn get_blocker(slot: SlotId) -> Blocker {
    if slot.is_cash() { Blocker::Cash } else { Blocker::Securities }
}

#[inline]
pub(super) fn get_debit(slot: SlotId, item: &Item) -> u64 {
    get_blocker(slot).get_debit(item.quantity, item.amount)
}

impl<'s, 'a> Solver<'s, 'a> {
    /// `cash` has the slots by member, or is `None` for unlimited cash.
    pub fn new(
        context: &'s Context<'s>,
        shards: &'s mut [ShardState<'a>],
        cash: Option<Vec<Slot>>,
    ) -> Self {
        let list_unlimited = || vec![Slot::new(0, UNLIMITED_SLACK, UNBLOCKED); context.roles.len()];
        Self {
            context,
            first_shard: shards[0].index as u32,
            shards,
            is_cash_limited: cash.is_some(),
            cash: SlotTable::new(cash.unwrap_or_else(list_unlimited)),
            short_slots: Default::default(),
            dirty_slots: VecDeque::new(),
            contested_slots: Vec::new(),
            blocked_items: Vec::new(),
            visits: 0,
            is_unfinished: false,
        }
    }

    #[inline]
    pub fn get_shard(&self, shard: u32) -> &ShardState<'a> {
        &self.shards[(shard - self.first_shard) as usize]
    }

    #[inline]
    pub fn get_shard_mut(&mut self, shard: u32) -> &mut ShardState<'a> {
        &mut self.shards[(shard - self.first_shard) as usize]
    }

    #[inline]
    pub fn get_item(&self, id: ItemId) -> &Item {
        self.get_shard(id.shard).get_item(id.index)
    }

    #[inline]
    pub fn get_state(&self, id: ItemId) -> State {
        self.get_shard(id.shard).states[id.index as usize]
    }

    #[inline]
    pub fn set_state(&mut self, id: ItemId, state: State) {
        self.get_shard_mut(id.shard).states[id.index as usize] = state;
    }

    #[inline]
    fn get_table(&self, slot: SlotId) -> &SlotTable {
        if slot.is_cash() { &self.cash } else { &self.get_shard(slot.shard).table }
    }

    #[inline]
    fn get_table_mut(&mut self, slot: SlotId) -> &mut SlotTable {
        if slot.is_cash() { &mut self.cash } else { &mut self.get_shard_mut(slot.shard).table }
    }

    #[inline]
    pub fn get_slot(&self, slot: SlotId) -> &Slot {
        &self.get_table(slot).slots[slot.index as usize]
    }

    #[inline]
    pub fn get_slot_mut(&mut self, slot: SlotId) -> &mut Slot {
        &mut self.get_table_mut(slot).slots[slot.index as usize]
    }

    #[inline]
    pub fn get_slack(&self, slot: SlotId) -> i128 {
        self.get_slot(slot).slack
    }

    #[inline]
    pub fn get_lists(&self, slot: SlotId) -> &SlotLists {
        self.get_table(slot).get_lists(slot.index)
    }

    #[inline]
    pub fn get_lists_mut(&mut self, slot: SlotId) -> &mut SlotLists {
        self.get_table_mut(slot).get_lists_mut(slot.index)
    }

    pub fn get_member(&self, slot: SlotId) -> MemberId {
        match slot.is_cash() {
            true => MemberId(slot.index as u16),
            false => self.get_shard(slot.shard).get_key(slot.index).member,
        }
    }

    #[inline]
    fn is_tracked(&self, slot: SlotId) -> bool {
        self.is_cash_limited || !slot.is_cash()
    }

    pub fn count_items(&self) -> u64 {
        self.shards.iter().map(|shard| shard.states.len() as u64).sum()
    }

    /// Returns whether the slack of one of its two debit slots would cover adding `item`.
    #[inline]
    pub fn is_debit_covered(&self, id: ItemId, item: &Item, blocker: Blocker) -> bool {
        let debit = blocker.get_debit(item.quantity, item.amount);
        debit == 0 || self.get_slack(get_debit_slot(id, item, blocker)) >= debit.into()
    }

    /// Sets the state, and adds the item to its four slacks if `sign` is 1 or removes it if `sign` is
    /// -1. The caller must undo that, or else do what [`Self::select`] or [`Self::drop_item`] does.
    #[inline]
    pub fn move_item(&mut self, id: ItemId, state: State, sign: i64) -> Item {
        let shard = self.get_shard_mut(id.shard);
        let item = *shard.get_item(id.index);
        shard.states[id.index as usize] = state;
        shard.move_securities(&item, sign);
        let amount = i128::from(item.amount as i64 * sign);
        self.cash.slots[item.buyer.to_index()].slack -= amount;
        self.cash.slots[item.seller.to_index()].slack += amount;
        item
    }

    /// Selects a blocked item, even if that makes a slot short.
    pub fn select(&mut self, id: ItemId, state: State) {
        let item = self.move_item(id, state, 1);
        self.mark_credits(id, &item);
        for blocker in [Blocker::Cash, Blocker::Securities] {
            let slot = get_debit_slot(id, &item, blocker);
            self.note_shortfall(slot, get_debit(slot, &item));
        }
    }

    #[inline]
    pub fn mark_credits(&mut self, id: ItemId, item: &Item) {
        get_credit_slots(id, item).into_iter().for_each(|slot| self.mark_dirty(slot));
    }

    /// Drops a selected item, even if that makes a slot short.
    pub fn drop_item(&mut self, id: ItemId, state: State) {
        let item = self.move_item(id, state, -1);
        if let State::Blocked(blocker) = state {
            self.list_blocked(id, &item, blocker);
        }
        for blocker in [Blocker::Cash, Blocker::Securities] {
            self.mark_dirty(get_debit_slot(id, &item, blocker));
        }
        for slot in get_credit_slots(id, &item) {
            self.note_shortfall(slot, get_debit(slot, &item));
        }
    }

    /// Queues `slot` if a fall of its slack by `change` has just made it short.
    #[inline]
    fn note_shortfall(&mut self, slot: SlotId, change: u64) {
        if (-i128::from(change)..0).contains(&self.get_slack(slot)) {
            self.short_slots[get_blocker(slot) as usize].push_back(slot);
        }
    }

    /// Records that an item which is in no list yet is blocked.
    pub fn list_blocked(&mut self, id: ItemId, item: &Item, blocker: Blocker) {
        self.blocked_items.push(id);
        for slot in get_credit_slots(id, item) {
            if self.is_tracked(slot) && get_debit(slot, item) > 0 {
                self.get_lists_mut(slot).receipts.push(id);
            }
        }
        self.set_blocker(id, item, blocker);
    }

    pub fn set_blocker(&mut self, id: ItemId, item: &Item, blocker: Blocker) {
        self.set_state(id, State::Blocked(blocker));
        let slot = get_debit_slot(id, item, blocker);
        if self.is_tracked(slot) {
            self.get_lists_mut(slot).blocked.push(BlockedItem::new(
                id,
                item.age,
                get_debit(slot, item),
            ));
            if self.is_debit_covered(id, item, blocker) {
                self.mark_dirty(slot);
            }
            self.mark_contested(slot);
        }
    }

    /// On a single shard: returns the listed items that wait for cash, with their buyers.
    pub fn list_cash_blocked(&self) -> Vec<(MemberId, BlockedItem)> {
        let ids = self.blocked_items.iter();
        let ids = ids.filter(|id| self.get_state(**id) == State::Blocked(Blocker::Cash));
        Vec::from_iter(ids.map(|&id| {
            let item = self.get_item(id);
            (item.buyer, BlockedItem::new(id, item.age, item.amount))
        }))
    }

    /// On all shards: takes over the result of a shard's [`Self::list_cash_blocked`].
    pub fn add_cash_blocked(&mut self, items: &[(MemberId, BlockedItem)]) {
        for &(buyer, item) in items {
            self.cash.get_lists_mut(buyer.0.into()).blocked.push(item);
        }
    }

    #[inline]
    pub fn mark_dirty(&mut self, id: SlotId) {
        let slot = self.get_slot_mut(id);
        if slot.may_block() {
            if !std::mem::replace(&mut slot.is_dirty, true) {
                self.dirty_slots.push_back(id);
            }
            self.mark_contested(id);
        }
    }

    #[inline]
    pub fn mark_contested(&mut self, slot: SlotId) {
        if !slot.is_cash() && !std::mem::replace(&mut self.get_slot_mut(slot).is_contested, true) {
            self.contested_slots.push(slot);
        }
    }

    #[inline]
    pub fn is_loaded(&self, trade: QueuedTrade) -> bool {
        self.get_shard(trade.shard).loaded_items.contains_key(&trade.store_index)
    }

    /// Loads a waiting trade, and returns it unless it is barred. The caller must then select it, or
    /// call [`Self::list_blocked`].
    pub fn load_trade(&mut self, trade: QueuedTrade) -> Option<(ItemId, Item)> {
        let shard = self.get_shard_mut(trade.shard);
        let id = ItemId { shard: trade.shard, index: shard.load_trade(trade.store_index) };
        let item = *shard.get_item(id.index);
        let lists = shard.table.get_lists_mut(item.seller_slot);
        lists.debits.push(id);
        lists.loaded_quantity = lists.loaded_quantity.saturating_add(item.quantity);
        let (loaded_quantity, key) = (lists.loaded_quantity, shard.get_key(item.seller_slot));
        if shard
            .waiting
            .find_seller(key)
            .is_some_and(|it| it.get_quantity() == loaded_quantity.into())
        {
            shard.table.slots[item.seller_slot as usize].min_class = UNBLOCKED;
        }
        if self.is_cash_limited {
            self.cash.get_lists_mut(item.buyer.0.into()).debits.push(id);
        }
        let blocker = self.get_state(id).get_blocker().expect("a loaded trade is blocked");
        let bar = self.context.find_bar(&item, blocker);
        bar.inspect(|bar| self.set_state(id, State::Barred(*bar))).is_none().then_some((id, item))
    }

    /// Loads a waiting trade with its blocker, and returns it unless it is barred.
    pub fn load_blocked(&mut self, trade: QueuedTrade) -> Option<ItemId> {
        let (id, item) = self.load_trade(trade)?;
        self.list_blocked(id, &item, self.get_state(id).get_blocker()?);
        Some(id)
    }

    /// Returns the start of the queue of `slot`, unless no trade in it can be as small as `limit`.
    pub fn start_scan(&mut self, slot: SlotId, limit: u64) -> Option<Cursor> {
        if self.get_slot(slot).min_class > get_size_class(limit)
            || self.context.is_staying_out(self.get_member(slot))
        {
            return None;
        }
        let (start, length) = if slot.is_cash() {
            let queue = &self.context.backlog.members[slot.index as usize].cash_queue;
            (queue.seek_group(0), queue.count_entries())
        } else {
            let (shard, key) =
                (self.get_shard(slot.shard), self.get_shard(slot.shard).get_key(slot.index));
            let queue = &shard.waiting.get_book(key.book)?.sales;
            (queue.seek_group(key.member.0), shard.waiting.find_seller(key)?.sale_count as usize)
        };
        // A scan may pass over the summary of every chunk.
        self.visits += 1 + length as u64 / 4096;
        let lists = self.get_lists_mut(slot);
        if !std::mem::replace(&mut lists.is_scanned, true) {
            return Some(start);
        }
        // Without these points, a chain of trades would read all its loaded ones again for each link.
        let mut starts = std::mem::take(&mut lists.scan_starts);
        while starts.pop_if(|(start_limit, _)| *start_limit < limit).is_some() {}
        if starts.is_empty() {
            starts.push((MAX_AMOUNT, start));
        }
        starts[0].1 = self.skip_loaded(slot, starts[0].1, MAX_AMOUNT);
        let start = self.skip_loaded(slot, starts[starts.len() - 1].1, limit);
        starts.pop_if(|(start_limit, _)| *start_limit == limit);
        starts.push((limit, start));
        self.get_lists_mut(slot).scan_starts = starts;
        Some(start)
    }

    /// Returns the point after the loaded trades of at most `limit` that follow `start`.
    fn skip_loaded(&mut self, slot: SlotId, mut start: Cursor, limit: u64) -> Cursor {
        let mut cursor = start;
        while self.find_entry(slot, &mut cursor, limit).is_some_and(|it| self.is_loaded(it)) {
            start = cursor;
        }
        start
    }

    #[inline]
    fn find_entry(&mut self, slot: SlotId, cursor: &mut Cursor, limit: u64) -> Option<QueuedTrade> {
        self.visits += 1;
        if slot.is_cash() {
            let queue = &self.context.backlog.members[slot.index as usize].cash_queue;
            let entry = queue.find_next(cursor, limit)?;
            return Some(QueuedTrade { shard: entry.tag.into(), store_index: entry.index });
        }
        let shard = self.get_shard(slot.shard);
        let queue = &shard.waiting.get_book(shard.get_key(slot.index).book)?.sales;
        let entry = queue.find_next(cursor, limit)?;
        if let Some(later) = queue.peek_entry(cursor, PREFETCH_DISTANCE) {
            shard.waiting.prefetch_trade(later.index);
        }
        Some(QueuedTrade { shard: slot.shard, store_index: entry.index })
    }

    /// Returns the next oldest trade that `slot` blocks, is not loaded, and debits at most `limit`.
    pub fn find_queued(
        &mut self,
        slot: SlotId,
        cursor: &mut Cursor,
        limit: u64,
    ) -> Option<QueuedTrade> {
        while self.get_slot(slot).min_class <= get_size_class(limit) {
            let trade = self.find_entry(slot, cursor, limit)?;
            if !self.is_loaded(trade) {
                return Some(trade);
            }
        }
        None
    }

    /// Returns the number of items that debit `slot`. For cash, call [`Self::list_purchases`] first.
    #[inline]
    pub fn count_debits(&self, slot: SlotId) -> usize {
        self.get_frozen_sales(slot).len() + self.get_lists(slot).debits.len()
    }

    #[inline]
    pub fn get_debit_item(&self, slot: SlotId, offset: usize) -> ItemId {
        let sales = self.get_frozen_sales(slot);
        match offset.checked_sub(sales.len()) {
            Some(offset) => self.get_lists(slot).debits[offset],
            None => ItemId { shard: slot.shard, index: sales.start + offset as u32 },
        }
    }

    pub fn iter_debit_items(&self, slot: SlotId) -> impl Iterator<Item = ItemId> {
        let sales =
            self.get_frozen_sales(slot).map(move |index| ItemId { shard: slot.shard, index });
        sales.chain(self.get_lists(slot).debits.iter().copied())
    }

    #[inline]
    fn get_frozen_sales(&self, slot: SlotId) -> std::ops::Range<u32> {
        if slot.is_cash() { 0..0 } else { self.get_shard(slot.shard).frozen.get_sales(slot.index) }
    }

    /// Adds the purchases that the shards had to the debits of a member's cash slot, once.
    pub fn list_purchases(&mut self, slot: SlotId) {
        let lists = self.cash.get_lists_mut(slot.index);
        if !std::mem::replace(&mut lists.has_all_debits, true) {
            let buyer = MemberId(slot.index as u16);
            let parts = Vec::from_iter(self.shards.iter().map(|it| it.get_purchases(buyer)));
            parts.iter().for_each(|[frozen, _]| prefetch_line(frozen, 0));
            let mut debits = std::mem::take(&mut lists.debits).into_vec();
            debits.reserve_exact(parts.iter().flatten().map(|indexes| indexes.len()).sum());
            for (shard, part) in (0..).zip(parts) {
                for indexes in part {
                    debits.extend(indexes.iter().map(|&index| ItemId { shard, index }));
                }
            }
            lists.debits = debits.into();
        }
    }

    #[inline]
    pub fn prefetch_item(&self, id: ItemId) {
        self.get_shard(id.shard).prefetch_item(id.index);
    }

    /// For a loop that reads each item with its slots: `ids` are the current item and the later ones.
    #[inline]
    pub fn prefetch_ahead(&self, ids: &[ItemId]) {
        ids.get(4 * PREFETCH_DISTANCE).inspect(|id| self.prefetch_item(**id));
        ids.get(2 * PREFETCH_DISTANCE).inspect(|id| self.prefetch_slots(**id));
    }

    #[inline]
    pub fn prefetch_slots(&self, id: ItemId) {
        let (shard, item) = (self.get_shard(id.shard), self.get_item(id));
        for slot in [item.buyer_slot, item.seller_slot] {
            prefetch_line(&shard.table.slots, slot as usize * size_of::<Slot>());
        }
    }
}
