//! One shard's items and slots during a close.

use hashbrown::HashMap;
use itertools::Itertools;
use kairn_protocol::{AssetId, MemberId, limits::MAX_AMOUNT, prefetch_line};

use super::slots::{Slot, SlotTable};
use crate::{
    Cover,
    close::{
        Backlog, Blocker, FrozenBatch, InvalidDecision, Net,
        backlog::{BacklogShard, UNBLOCKED},
        decision::{ShardDecision, check_net},
        frozen::{FrozenShard, Item, SlotKey},
        record::get_instrument,
    },
    cover::get_capped_cover,
    grouping::Grouped,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::close) enum State {
    Selected,
    /// Selected, and never dropped: it is between two survivors, or it is reserved as overdue.
    Locked,
    Blocked(Blocker),
    /// It debits a member that stays out.
    Barred(Blocker),
    Withdrawn,
}

impl State {
    #[inline]
    pub fn get_blocker(self) -> Option<Blocker> {
        match self {
            Self::Blocked(blocker) | Self::Barred(blocker) => Some(blocker),
            _ => None,
        }
    }
}

pub(in crate::close) struct ShardState<'a> {
    pub index: usize,
    pub frozen: &'a FrozenShard,
    pub waiting: &'a BacklogShard,
    cover: &'a dyn Cover,
    /// The items that follow the frozen ones.
    pub loaded: Vec<Item>,
    /// By loaded item: its index in the store, and its blocker before this close.
    origins: Vec<(u32, Blocker)>,
    /// The item of each loaded index of the store.
    pub loaded_items: HashMap<u32, u32>,
    /// By buyer: the items that were loaded before the last [`Self::group_loaded_purchases`].
    loaded_purchases: Option<Grouped<u32>>,
    /// By item.
    pub states: Vec<State>,
    pub table: SlotTable,
    /// The positions of the slots that follow the frozen ones.
    added_keys: Vec<SlotKey>,
    added_slots: HashMap<SlotKey, u32>,
    /// The slots that the search did not finish.
    pub unfinished: Vec<u32>,
}

impl<'a> ShardState<'a> {
    /// Selects all new trades that were not withdrawn. `slots` are those of [`super::InitialSlots`].
    pub fn new(
        index: usize,
        batch: &'a FrozenBatch,
        backlog: &'a Backlog,
        cover: &'a dyn Cover,
        slots: Vec<Slot>,
    ) -> Self {
        let (frozen, waiting) = (&batch.shards[index], &backlog.shards[index]);
        let mut shard = Self {
            index,
            frozen,
            waiting,
            cover,
            loaded: Vec::new(),
            origins: Vec::new(),
            loaded_items: HashMap::new(),
            loaded_purchases: None,
            states: vec![State::Selected; frozen.items.len()],
            table: SlotTable::new(slots),
            added_keys: Vec::new(),
            added_slots: HashMap::new(),
            unfinished: Vec::new(),
        };
        for item in frozen.withdrawn.ones() {
            shard.states[item] = State::Withdrawn;
            shard.move_securities(&frozen.items[item], -1);
        }
        shard
    }

    #[inline]
    pub fn get_item(&self, index: u32) -> &Item {
        let frozen = &self.frozen.items;
        frozen.get(index as usize).unwrap_or_else(|| &self.loaded[index as usize - frozen.len()])
    }

    #[inline]
    pub fn prefetch_item(&self, index: u32) {
        let item = std::slice::from_ref(self.get_item(index));
        prefetch_line(item, 0);
        prefetch_line(item, size_of::<Item>() - 1);
    }

    #[inline]
    pub fn get_key(&self, slot: u32) -> SlotKey {
        let frozen = &self.frozen.keys;
        *frozen.get(slot as usize).unwrap_or_else(|| &self.added_keys[slot as usize - frozen.len()])
    }

    pub fn read_cover(&self, key: SlotKey) -> u64 {
        get_capped_cover(self.cover, key.member, get_instrument(self.index, key.book.into()))
    }

    /// Starts to load what adding a slot for `key` reads.
    #[inline]
    pub fn prefetch_position(&self, key: SlotKey) {
        self.cover.prefetch_cover(key.member, get_instrument(self.index, key.book.into()));
    }

    /// Adds `item` to the slacks of its two slots if `sign` is 1, and removes it if `sign` is -1.
    #[inline]
    pub fn move_securities(&mut self, item: &Item, sign: i64) {
        let quantity = i128::from(item.quantity as i64 * sign);
        self.table.slots[item.seller_slot as usize].slack -= quantity;
        self.table.slots[item.buyer_slot as usize].slack += quantity;
    }

    /// The cover of a position without any sale is never read, and counts as 0.
    pub fn find_or_add_slot(&mut self, key: SlotKey) -> u32 {
        if let Some(slot) =
            self.frozen.find_slot(key).or_else(|| self.added_slots.get(&key).copied())
        {
            return slot;
        }
        let slot = self.table.slots.len() as u32;
        self.table.slots.push(match self.waiting.find_seller(key) {
            Some(seller) => Slot::new(self.read_cover(key), 0, seller.min_class),
            None => Slot::new(0, 0, UNBLOCKED),
        });
        self.added_keys.push(key);
        self.added_slots.insert(key, slot);
        slot
    }

    /// Returns the seller of each short one of the frozen `slots`, and about the cash that it will not receive.
    pub fn iter_expected_losses(
        &self,
        slots: impl Iterator<Item = u32>,
    ) -> impl Iterator<Item = (MemberId, i128)> {
        let slots = slots.map(|index| (index, &self.table.slots[index as usize]));
        slots.filter(|(_, slot)| slot.slack < 0).filter_map(|(index, slot)| {
            let sale = self.get_item(self.frozen.get_sales(index).next()?);
            let missing = u128::from(convert_to_limit(-slot.slack));
            let loss = (missing * u128::from(sale.amount)).checked_div(sale.quantity.into())?;
            Some((sale.seller, loss.min(MAX_AMOUNT.into()) as i128))
        })
    }

    /// Makes room for loading `count` trades.
    pub fn reserve_loads(&mut self, count: usize) {
        self.loaded.reserve(count);
        self.loaded_items.reserve(count);
        self.added_slots.reserve(count);
        self.table.reserve_lists(2 * count);
    }

    /// Adds the waiting trade at `store_index` as a blocked item, and returns its index.
    pub fn load_trade(&mut self, store_index: u32) -> u32 {
        let record = self.waiting.store.get_record(store_index);
        let blocker = self.waiting.store.get_blocker(store_index).expect("the trade waits");
        let [seller_slot, buyer_slot] = [record.seller(), record.buyer()]
            .map(|party| self.find_or_add_slot(SlotKey::new(record.book(), party)));
        let index = u32::try_from(self.states.len()).expect("a shard has below 2^32 items");
        self.loaded.push(Item::new(record, seller_slot, buyer_slot));
        self.origins.push((store_index, blocker));
        self.states.push(State::Blocked(blocker));
        let previous = self.loaded_items.insert(store_index, index);
        assert_eq!(previous, None, "trade {} was loaded twice", record.number);
        index
    }

    pub fn group_loaded_purchases(&mut self) {
        if self.loaded.len() > self.loaded_purchases.as_ref().map_or(0, Grouped::count_values) {
            let buyers = self.loaded.iter().map(|item| item.buyer.to_index());
            let key_count = buyers.clone().max().map_or(0, |buyer| buyer + 1);
            self.loaded_purchases =
                Some(Grouped::new(key_count, buyers.zip(self.frozen.items.len() as u32..)));
        }
    }

    /// Returns the frozen purchases of `buyer`, and the loaded ones that have been grouped.
    #[inline]
    pub fn get_purchases(&self, buyer: MemberId) -> [&[u32]; 2] {
        let loaded = self.loaded_purchases.as_ref().map_or(&[][..], |it| it.get(buyer.to_index()));
        [self.frozen.get_purchases_by_member().get(buyer.to_index()), loaded]
    }

    /// Returns each loaded item that settles or has another blocker, with its old and its new blocker.
    pub fn iter_waiting_changes(&self) -> impl Iterator<Item = (u32, Blocker, Option<Blocker>)> {
        let items = (self.frozen.items.len() as u32..).zip(&self.origins);
        let blockers =
            items.map(|(index, (_, old))| (index, *old, self.states[index as usize].get_blocker()));
        blockers.filter(|(_, old, new)| Some(*old) != *new)
    }

    pub fn build_decision(&self) -> ShardDecision {
        // Which items roll is unpredictable, so the loop has no branch on that.
        let states = &self.states[..self.frozen.items.len()];
        let rolled_count = states.iter().filter(|state| state.get_blocker().is_some()).count();
        let (mut rolled, mut count) = (vec![(0, Blocker::Cash); rolled_count + 1], 0);
        for (index, blocker) in (0..).zip(states.iter().map(|state| state.get_blocker())) {
            rolled[count] = (index, blocker.unwrap_or(Blocker::Cash));
            count += usize::from(blocker.is_some());
        }
        rolled.truncate(rolled_count);
        let get_store_index = |index: u32| self.origins[index as usize - self.frozen.items.len()].0;
        let waiting =
            self.iter_waiting_changes().map(|(index, _, new)| (get_store_index(index), new));
        let unfinished = self.unfinished.iter().map(|slot| self.get_key(*slot));
        ShardDecision {
            rolled,
            waiting: waiting.sorted_unstable_by_key(|it| it.0).collect(),
            unfinished: unfinished.sorted_unstable().dedup().collect(),
        }
    }

    /// Makes the selection that `decision` describes. Returns `None` if it describes none.
    pub fn follow_decision(&mut self, decision: &ShardDecision) -> Option<()> {
        let can_block =
            |item: &Item, blocker: Blocker| blocker.get_debit(item.quantity, item.amount) > 0;
        for &(index, blocker) in &decision.rolled {
            let item = self.frozen.items.get(index as usize).filter(|it| can_block(it, blocker))?;
            let old_state =
                std::mem::replace(&mut self.states[index as usize], State::Blocked(blocker));
            (old_state == State::Selected).then(|| self.move_securities(item, -1))?;
        }
        for &(store_index, blocker) in &decision.waiting {
            self.waiting.store.get_blocker(store_index)?;
            let index = (!self.loaded_items.contains_key(&store_index))
                .then(|| self.load_trade(store_index))?;
            let (item, old_state) = (*self.get_item(index), self.states[index as usize]);
            self.states[index as usize] = blocker.map_or(State::Selected, State::Blocked);
            match blocker {
                None => self.move_securities(&item, 1),
                Some(blocker)
                    if can_block(&item, blocker) && old_state != State::Blocked(blocker) => {}
                Some(_) => return None,
            }
        }
        Some(())
    }

    /// Returns the non-zero nets in ascending order of asset and then of member, if all are covered.
    pub fn list_nets(&self) -> Result<Vec<Net>, InvalidDecision> {
        let (frozen_slots, added_slots) = self.table.slots.split_at(self.frozen.keys.len());
        let added = self.added_keys.iter().zip(added_slots).filter(|(_, slot)| slot.get_net() != 0);
        let added = added.sorted_unstable_by_key(|(key, _)| **key);
        let placeholder = Net { amount: 0, asset: AssetId::CASH, member: MemberId(0) };
        let (mut nets, mut count) = (vec![placeholder; frozen_slots.len() + added.len()], 0);
        let mut add_nets = |keys: &[SlotKey], slots: &[Slot]| {
            for (key, slot) in keys.iter().zip(slots) {
                let instrument = get_instrument(self.index, key.book.into());
                nets[count] = check_net(key.member, instrument, slot.cover, slot.get_net())?;
                count += usize::from(nets[count].amount != 0);
            }
            Ok(())
        };
        let (mut keys, mut slots) = (&self.frozen.keys[..], frozen_slots);
        for (key, slot) in added {
            let lower_count = keys.iter().take_while(|it| *it < key).count();
            add_nets(&keys[..lower_count], slots)?;
            add_nets(&[*key], &[*slot])?;
            (keys, slots) = (&keys[lower_count..], &slots[lower_count..]);
        }
        add_nets(keys, slots)?;
        nets.truncate(count);
        Ok(nets)
    }
}

/// The slack of cash while a shard is resolved alone. No sum of amounts comes near it.
pub(super) const UNLIMITED_SLACK: i128 = 1 << 120;

/// Returns `slack` as a limit on debits.
#[inline]
pub(super) fn convert_to_limit(slack: i128) -> u64 {
    slack.clamp(0, MAX_AMOUNT.into()) as u64
}
