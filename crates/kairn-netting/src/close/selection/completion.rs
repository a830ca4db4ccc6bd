//! Selects every blocked trade that fits, and puts older deliveries in place of newer ones.
//!
//! Only the slots whose slack rose are read. A trade that then lacks its other asset gets that
//! position as its blocker. So when no slot is dirty, every blocker's slack is below its trade's debit.

use std::ops::Range;

use super::{
    shard_state::{State, convert_to_limit},
    slots::{BlockedItem, ItemId, SlotId, SlotLists},
    solver::{Solver, get_blocker, get_credit_slots},
};
use crate::close::{
    Blocker,
    backlog::{UNBLOCKED, get_size_class},
    frozen::Item,
};

/// Completion may read this many trades per item, plus `BASE_VISIT_LIMIT` per shard. Only trades that
/// change blockers many times in one close come near that.
const VISIT_LIMIT_PER_ITEM: u64 = 16;
const BASE_VISIT_LIMIT: u64 = 1 << 16;
/// Comparing this many debits of a list with the slack counts as one visit.
const DEBITS_PER_VISIT: usize = 16;
/// A long list of blocked items is sorted once it has been read this many times.
const MAX_UNSORTED_PASSES: u8 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum OrderResult {
    /// No blocked delivery would fit even without all the newer ones.
    Ordered,
    /// One would, but other slots prevent it for now.
    Contested,
    Swapped,
}

impl Solver<'_, '_> {
    /// No slot may be short.
    pub fn complete_selection(&mut self) {
        let base_limit = self.visits + BASE_VISIT_LIMIT * self.shards.len() as u64;
        // Each loaded trade raises the limit, so a deposit that pays for many is not cut short.
        let mut visit_limit = 0;
        let mut has_budget = |solver: &Self| {
            if solver.visits >= visit_limit {
                visit_limit = base_limit + VISIT_LIMIT_PER_ITEM * solver.count_items();
            }
            solver.visits < visit_limit
        };
        let mut has_swapped = true;
        while std::mem::take(&mut has_swapped) {
            while has_budget(self)
                && let Some(slot) = self.dirty_slots.pop_front()
            {
                self.get_slot_mut(slot).is_dirty = false;
                self.complete_slot(slot);
            }
            for slot in std::mem::take(&mut self.contested_slots) {
                let mut result = OrderResult::Contested;
                while has_budget(self) {
                    result = self.order_deliveries(slot, true, &mut has_budget);
                    if result != OrderResult::Swapped {
                        break;
                    }
                    has_swapped = true;
                }
                self.get_slot_mut(slot).is_contested = false;
                if result != OrderResult::Ordered {
                    self.mark_contested(slot);
                }
            }
            self.is_unfinished = !has_budget(self);
            has_swapped = (has_swapped || !self.dirty_slots.is_empty()) && !self.is_unfinished;
        }
    }

    /// On a single shard: keeps only those of the dirty and the contested slots that completion might change
    /// with ample cash. The others need no attention until their slack rises again.
    pub fn retain_changeable_slots(&mut self) {
        for slot in std::mem::take(&mut self.dirty_slots) {
            let limit = convert_to_limit(self.get_slack(slot));
            let SlotLists { blocked, sorted, .. } = self.get_lists(slot);
            let may_select = self.get_slot(slot).min_class <= get_size_class(limit)
                || blocked.iter().chain(sorted).any(|item| item.debit.0 <= limit);
            self.visits += 1 + ((blocked.len() + sorted.len()) / DEBITS_PER_VISIT) as u64;
            self.get_slot_mut(slot).is_dirty = may_select;
            self.dirty_slots.extend(may_select.then_some(slot));
        }
        let visit_limit =
            self.visits + BASE_VISIT_LIMIT + VISIT_LIMIT_PER_ITEM * self.count_items();
        let mut has_budget = |solver: &Self| solver.visits < visit_limit;
        for slot in std::mem::take(&mut self.contested_slots) {
            let is_contested = self.get_slot(slot).is_dirty
                || self.order_deliveries(slot, false, &mut has_budget) != OrderResult::Ordered;
            self.get_slot_mut(slot).is_contested = is_contested;
            self.contested_slots.extend(is_contested.then_some(slot));
        }
    }

    fn complete_slot(&mut self, slot: SlotId) {
        let limit = convert_to_limit(self.get_slack(slot));
        let length = self.get_lists(slot).blocked.len();
        self.visits += 1 + (length / DEBITS_PER_VISIT) as u64;
        if length > 0 {
            let SlotLists { blocked, sorted, pass_count, .. } = self.get_lists_mut(slot);
            *pass_count = pass_count.saturating_add(1);
            let is_read_often = *pass_count > MAX_UNSORTED_PASSES && length > DEBITS_PER_VISIT;
            blocked.retain(|it| {
                let is_moved = is_read_often || it.debit.0 <= limit;
                if is_moved {
                    sorted.insert(*it);
                }
                !is_moved
            });
        }
        // The trades of the queue are older than the new items, and mostly newer than the loaded ones.
        let batch_age = self.context.batch_age;
        self.try_sorted_items(slot, 0..batch_age);
        if let Some(mut cursor) = self.start_scan(slot, convert_to_limit(self.get_slack(slot))) {
            while let Some(trade) =
                self.find_queued(slot, &mut cursor, convert_to_limit(self.get_slack(slot)))
            {
                let Some((id, item)) = self.load_trade(trade) else { continue };
                match self.find_blocker(slot, id, &item) {
                    Some(blocker) => self.list_blocked(id, &item, blocker),
                    None => self.select(id, State::Selected),
                }
            }
        }
        self.try_sorted_items(slot, batch_age..u32::MAX);
    }

    /// Selects, or gives another blocker to, each sorted item of one of `ages` that the slack covers.
    fn try_sorted_items(&mut self, slot: SlotId, mut ages: Range<u32>) {
        loop {
            let limit = convert_to_limit(self.get_slack(slot));
            let first = BlockedItem::new(ItemId::default(), ages.start, limit);
            let Some(&next) =
                self.get_lists(slot).sorted.range(first..).next().filter(|it| it.age < ages.end)
            else {
                return;
            };
            self.visits += 1;
            ages.start = next.age;
            if next.debit.0 > limit {
                continue;
            }
            self.get_lists_mut(slot).sorted.remove(&next);
            if self.get_state(next.id) == State::Blocked(get_blocker(slot)) {
                let item = *self.get_item(next.id);
                match self.find_blocker(slot, next.id, &item) {
                    Some(blocker) => self.set_blocker(next.id, &item, blocker),
                    None => self.select(next.id, State::Selected),
                }
            }
        }
    }

    /// Returns a position that cannot pay for `item`: `slot`, if both cannot.
    #[inline]
    fn find_blocker(&self, slot: SlotId, id: ItemId, item: &Item) -> Option<Blocker> {
        let other = if slot.is_cash() { Blocker::Securities } else { Blocker::Cash };
        [get_blocker(slot), other].into_iter().find(|it| !self.is_debit_covered(id, item, *it))
    }

    /// Returns whether both parties of a selected item can do without what it credits.
    #[inline]
    pub fn is_removable(&self, id: ItemId, item: &Item) -> bool {
        let [seller_cash, buyer_securities] =
            get_credit_slots(id, item).map(|it| self.get_slack(it));
        seller_cash >= item.amount.into() && buyer_securities >= item.quantity.into()
    }

    /// Selects the oldest blocked delivery of `slot` that can take the place of newer ones, if `may_swap`.
    fn order_deliveries(
        &mut self,
        slot: SlotId,
        may_swap: bool,
        has_budget: &mut impl FnMut(&Self) -> bool,
    ) -> OrderResult {
        let blocked = State::Blocked(Blocker::Securities);
        let SlotLists { blocked: unsorted, sorted, .. } = self.get_lists(slot);
        let older = unsorted.iter().chain(sorted).filter(|it| it.age < self.context.batch_age);
        let mut older: Vec<_> =
            older.map(|it| it.id).filter(|id| self.get_state(*id) == blocked).collect();
        self.visits += 1 + ((unsorted.len() + sorted.len()) / DEBITS_PER_VISIT) as u64;
        if older.is_empty() && self.get_slot(slot).min_class == UNBLOCKED {
            return OrderResult::Ordered;
        }
        let selected =
            self.iter_debit_items(slot).filter(|id| self.get_state(*id) == State::Selected);
        let mut selected: Vec<_> = selected.map(|id| (id, *self.get_item(id))).collect();
        self.visits += self.count_debits(slot) as u64;
        if selected.is_empty() {
            return OrderResult::Ordered;
        }
        selected.sort_unstable_by_key(|(_, item)| std::cmp::Reverse(item.order()));
        // By count of the newest selected deliveries: the slack without them, and without only those
        // whose buyers do not need them.
        let (mut slacks, mut free_slacks) =
            (vec![self.get_slack(slot)], vec![self.get_slack(slot)]);
        for (count, (id, item)) in selected.iter().enumerate() {
            let quantity = i128::from(item.quantity);
            let is_free = self.get_slack(get_credit_slots(*id, item)[1]) >= quantity;
            slacks.push(slacks[count] + quantity);
            free_slacks.push(free_slacks[count] + if is_free { quantity } else { 0 });
        }
        let count_newer = |age: u32| selected.partition_point(|(_, item)| item.age > age);

        let mut limit = convert_to_limit(slacks[selected.len()]);
        let mut queued = None;
        let mut cursor = self.start_scan(slot, limit);
        older.sort_by_cached_key(|id| std::cmp::Reverse(self.get_item(*id).order()));
        older.dedup();
        let mut result = OrderResult::Ordered;
        while has_budget(self) {
            if queued.is_none() {
                queued = cursor.as_mut().and_then(|cursor| self.find_queued(slot, cursor, limit));
                cursor = cursor.filter(|_| queued.is_some());
            }
            let store = &self.get_shard(slot.shard).waiting.store;
            let record = queued.map(|trade| *store.get_record(trade.store_index));
            let id = match older
                .pop_if(|id| record.is_none_or(|it| self.get_item(*id).order() < it.order()))
            {
                Some(id) => id,
                None => {
                    let (Some(trade), Some(record)) = (queued.take(), record) else {
                        return result;
                    };
                    limit = convert_to_limit(slacks[count_newer(record.age())]);
                    let id = (record.quantity <= limit).then(|| self.load_blocked(trade));
                    let Some(id) = id.flatten() else { continue };
                    id
                }
            };
            let item = *self.get_item(id);
            let newer_count = count_newer(item.age);
            self.visits += 1;
            if newer_count > 0 && slacks[newer_count] >= item.quantity.into() {
                result = OrderResult::Contested;
                if !may_swap {
                    break;
                }
                if free_slacks[newer_count] >= item.quantity.into()
                    && self.is_debit_covered(id, &item, Blocker::Cash)
                    && self.swap_delivery(slot, id, &selected[..newer_count])
                {
                    return OrderResult::Swapped;
                }
            }
        }
        OrderResult::Contested
    }

    /// Selects `id` in place of one or more of `newer`, newest first, or changes nothing.
    fn swap_delivery(&mut self, slot: SlotId, id: ItemId, newer: &[(ItemId, Item)]) -> bool {
        let blocked = State::Blocked(Blocker::Securities);
        self.visits += newer.len() as u64;
        self.move_item(id, State::Selected, 1);
        let deficit = -self.get_slack(slot);
        let single = newer
            .iter()
            .find(|(id, item)| deficit <= item.quantity.into() && self.is_removable(*id, item));
        let mut displaced = Vec::new();
        for (id, item) in single.map_or(newer, std::slice::from_ref) {
            if self.get_slack(slot) < 0 && item.quantity > 0 && self.is_removable(*id, item) {
                self.move_item(*id, blocked, -1);
                displaced.push(*id);
            }
        }
        let is_covered = self.get_slack(slot) >= 0;
        displaced.iter().for_each(|id| _ = self.move_item(*id, State::Selected, 1));
        self.move_item(id, blocked, -1);
        if is_covered {
            self.select(id, State::Selected);
            displaced.iter().for_each(|id| self.drop_item(*id, blocked));
        }
        is_covered
    }
}
