//! Selects the waiting trades that this batch might pay for, before any trade is dropped.
//!
//! A position's *capacity* is its cover plus its selected receipts. Its waiting debits take that
//! capacity ahead of its new ones, oldest first, and what they credit raises other capacities. So a
//! chain or a cycle that a new trade completes is selected whole, and the trades that are read are
//! bounded by what the changes can pay for.

use kairn_protocol::{MemberId, limits::MAX_AMOUNT};

use super::{
    Context,
    context::Role,
    shard_state::{State, convert_to_limit},
    slots::{ItemId, SlotId},
    solver::{PREFETCH_DISTANCE, QueuedTrade, Solver},
};
use crate::{
    Parallelism,
    close::{
        Blocker, SHARD_COUNT,
        backlog::{Note, UNBLOCKED, get_size_class},
        frozen::{SlotKey, iter_members},
        record::{Record, get_instrument},
    },
    cover::get_capped_cover,
};

/// A receipt may fail, so a position selects at most this many waiting debits beyond its cover, plus
/// `SPECULATIVE_PER_TRADE` for each new trade of the member (for cash) or of the shard.
const BASE_SPECULATIVE_COUNT: u64 = 1024;
const SPECULATIVE_PER_TRADE: u64 = 2;
/// The most times that the receipts of selected purchases raise the capacities of cash.
const MAX_CASH_ROUNDS: usize = 64;

/// What to do with a waiting trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Activation {
    Select,
    /// Select it, and offer it to the reservation of overdue trades.
    SelectOverdue,
    /// Make its other position its blocker.
    Reblock,
}

/// What remains for one position's queue.
struct Allowance {
    /// The cover that no older overdue payable trade has taken. It is 0 after the overdue trades.
    cover: u64,
    capacity: i128,
}

impl Allowance {
    fn get_limit(&self) -> u64 {
        self.cover.max(convert_to_limit(self.capacity))
    }

    /// `is_other_covered` tells whether the trade could settle by the cover of its other position.
    fn take(
        &mut self,
        debit: u64,
        is_overdue: bool,
        is_other_covered: impl FnOnce() -> bool,
    ) -> Option<Activation> {
        self.cover = if is_overdue { self.cover } else { 0 };
        let activation = if debit <= self.cover && is_other_covered() {
            self.cover -= debit;
            Activation::SelectOverdue
        } else if i128::from(debit) <= self.capacity {
            Activation::Select
        } else {
            return (debit <= self.cover).then_some(Activation::Reblock);
        };
        self.capacity -= i128::from(debit);
        Some(activation)
    }
}

/// The result of one pass over a member's cash queue.
#[derive(Default)]
struct CashScan {
    activations: Vec<(QueuedTrade, Activation)>,
    /// The seller and the amount of each selected purchase.
    payments: Vec<(MemberId, u64)>,
    capacity: i128,
    /// A higher capacity would select nothing more.
    is_exhausted: bool,
    visits: u64,
}

impl Context<'_> {
    fn is_locked(&self, record: &Record) -> bool {
        self.is_survivor(record.buyer()) && self.is_survivor(record.seller())
    }

    fn scan_cash_queue(&self, member: MemberId, capacity: i128) -> CashScan {
        let queue = &self.backlog.members[member.to_index()].cash_queue;
        let cover = self.cash_covers[member.to_index()];
        let mut scan = CashScan {
            capacity,
            visits: queue.count_entries() as u64 / 4096,
            ..Default::default()
        };
        let mut allowance = Allowance { cover, capacity };
        let new_count = self.batch.edges.get_totals(member).trade_count.unsigned_abs();
        let (mut speculative_count, mut selected_amount) = (0, 0);
        let max_speculative_count = BASE_SPECULATIVE_COUNT + SPECULATIVE_PER_TRADE * new_count;
        let has_locked = self.has_locked_waiting[member.to_index()];
        let mut cursor = queue.seek_group(0);
        while let Some(entry) = {
            let limit = if has_locked { MAX_AMOUNT } else { allowance.get_limit() };
            queue.find_next(&mut cursor, limit)
        } {
            scan.visits += 1;
            if let Some(later) = queue.peek_entry(&cursor, 2 * PREFETCH_DISTANCE) {
                self.backlog.shards[usize::from(later.tag)].prefetch_trade(later.index);
            }
            let (record, shard) = (self.backlog.get_cash_record(&entry), usize::from(entry.tag));
            let is_barred = record.quantity > 0 && self.is_staying_out(record.seller());
            let is_deliverable = || {
                let instrument = get_instrument(shard, record.book());
                record.quantity <= get_capped_cover(self.cover, record.seller(), instrument)
            };
            let activation = if self.is_locked(record) {
                Some(Activation::Select)
            } else if is_barred {
                (record.amount <= allowance.get_limit()).then_some(Activation::Reblock)
            } else {
                allowance.take(record.amount, self.is_overdue(record.age()), is_deliverable)
            };
            let Some(activation) = activation else { continue };
            let trade = QueuedTrade { shard: entry.tag.into(), store_index: entry.index };
            scan.activations.push((trade, activation));
            if activation != Activation::Reblock {
                scan.payments.push((record.seller(), record.amount));
                selected_amount += u128::from(record.amount);
                speculative_count += u64::from(selected_amount > cover.into());
                if speculative_count == max_speculative_count {
                    (allowance.capacity, scan.is_exhausted) = (0, true);
                }
            }
        }
        scan.is_exhausted |= scan.activations.len() == queue.count_entries();
        scan
    }

    /// Returns, by shard, what to do with trades that wait for cash, and the number of visits.
    pub(super) fn list_cash_activations(
        &self,
        parallelism: Parallelism,
    ) -> (Vec<Vec<(u32, Activation)>>, u64) {
        let members = iter_members(self.roles.len()).zip(&self.backlog.members);
        let members = members
            .filter(|(id, it)| it.cash_queue.count_entries() > 0 && !self.is_staying_out(*id));
        let mut pending: Vec<_> = members.map(|(member, _)| member).collect();
        let members = pending.clone();
        let capacities = iter_members(self.roles.len()).zip(&self.cash_covers);
        let mut capacities: Vec<_> = capacities
            .map(|(it, cover)| i128::from(*cover) + self.batch.edges.get_totals(it).sales)
            .collect();
        let mut scans: Vec<_> = self.roles.iter().map(|_| CashScan::default()).collect();
        let (mut visits, mut visit_limit) = (0, None);
        for _ in 0..MAX_CASH_ROUNDS {
            let get_size = |index: usize| {
                self.backlog.members[pending[index].to_index()].cash_queue.count_entries()
            };
            let results = parallelism.map_largest_first(&pending, get_size, |member| {
                self.scan_cash_queue(*member, capacities[member.to_index()])
            });
            for (member, scan) in pending.iter().zip(results) {
                let old_scan = std::mem::replace(&mut scans[member.to_index()], scan);
                let scan = &scans[member.to_index()];
                visits += 1 + scan.visits;
                for (payments, sign) in [(&old_scan.payments, -1), (&scan.payments, 1)] {
                    for &(seller, amount) in payments {
                        capacities[seller.to_index()] += sign * i128::from(amount);
                    }
                }
            }
            pending = members.clone();
            pending.retain(|it| {
                !scans[it.to_index()].is_exhausted
                    && scans[it.to_index()].capacity < capacities[it.to_index()]
            });
            if pending.is_empty()
                || visits >= *visit_limit.get_or_insert(2 * visits + 4 * BASE_SPECULATIVE_COUNT)
            {
                break;
            }
        }
        let mut by_shard = vec![Vec::new(); SHARD_COUNT];
        for (trade, activation) in scans.iter().flat_map(|scan| &scan.activations) {
            by_shard[trade.shard as usize].push((trade.store_index, *activation));
        }
        (by_shard, visits)
    }
}

/// The steps on a single shard.
impl Solver<'_, '_> {
    fn get_only_shard(&self) -> u32 {
        self.shards[0].index as u32
    }

    /// Locks the new trades between survivors, and drops those that debit a member that stays out.
    pub fn apply_roles(&mut self) {
        let (context, shard) = (self.context, self.get_only_shard());
        if context.roles.iter().all(|role| *role == Role::Candidate) {
            return;
        }
        for (index, item) in (0..).zip(&self.shards[0].frozen.items) {
            let id = ItemId { shard, index };
            if self.get_state(id) == State::Withdrawn {
            } else if context.is_survivor(item.buyer) & context.is_survivor(item.seller) {
                self.set_state(id, State::Locked);
            } else if let Some(bar) = context.find_bar(item, Blocker::Securities) {
                self.move_item(id, State::Barred(bar), -1);
            }
        }
    }

    /// Loads and selects the shard's waiting trades. Returns the overdue payable ones among them.
    pub fn activate_trades(&mut self, cash_activations: &[(u32, Activation)]) -> Vec<ItemId> {
        let (shard, waiting) = (self.get_only_shard(), self.shards[0].waiting);
        let mut overdue = Vec::new();
        if waiting.store.count_trades() == 0 {
            return overdue;
        }
        self.shards[0].reserve_loads(cash_activations.len() + waiting.notes.len());
        for index in 0..self.shards[0].table.slots.len() as u32 {
            self.queue_slot(SlotId { shard, index });
        }
        let changed_slots = self.queue_noted_slots();
        self.activate_purchases(cash_activations, &mut overdue);
        for slot in &self.dirty_slots {
            waiting.prefetch_sales(self.shards[0].get_key(slot.index).book);
        }
        let new_count = self.shards[0].frozen.items.len() as u64;
        let visit_limit =
            self.visits + 4 * (BASE_SPECULATIVE_COUNT + SPECULATIVE_PER_TRADE * new_count);
        let mut unfinished = Vec::new();
        while let Some(slot) = self.dirty_slots.pop_front() {
            if self.activate_sales(slot, visit_limit, &mut overdue) {
                self.get_slot_mut(slot).is_dirty = false;
            } else {
                unfinished.push(slot);
            }
        }
        self.dirty_slots.extend(unfinished);

        if self.context.is_backlog_small {
            for trade in
                waiting.store.iter_indexes().map(|store_index| QueuedTrade { shard, store_index })
            {
                if !self.is_loaded(trade) {
                    self.activate_trade(trade, Activation::Select, &mut overdue);
                }
            }
        }
        // More cover may be what a cycle lacked. The oldest delivery is the seed of a search for it.
        for slot in changed_slots {
            let cursor = self.start_scan(slot, MAX_AMOUNT);
            if let Some(trade) =
                cursor.and_then(|mut it| self.find_queued(slot, &mut it, MAX_AMOUNT))
            {
                self.load_blocked(trade);
            }
        }
        overdue
    }

    /// Loads the trades in order of instrument, so that slots, books and covers are read in sequence.
    fn activate_purchases(&mut self, activations: &[(u32, Activation)], overdue: &mut Vec<ItemId>) {
        let (shard, waiting) = (self.get_only_shard(), self.shards[0].waiting);
        // From the highest bits: the book, the index in the store and the activation.
        let keys = activations.iter().map(|&(store_index, activation)| {
            let book = waiting.store.get_record(store_index).book() as u64;
            (book << 40) | (u64::from(store_index) << 8) | activation as u64
        });
        let mut keys = Vec::from_iter(keys);
        keys.sort_unstable();
        for (index, key) in keys.iter().enumerate() {
            if let Some(later) = keys.get(index + PREFETCH_DISTANCE) {
                let record = waiting.store.get_record((later >> 8) as u32);
                waiting.prefetch_sellers(record.book() as u16);
                for party in [record.seller(), record.buyer()] {
                    self.shards[0].prefetch_position(SlotKey::new(record.book(), party));
                }
            }
            let activation = [Activation::Select, Activation::SelectOverdue, Activation::Reblock]
                [usize::from(*key as u8)];
            let trade = QueuedTrade { shard, store_index: (key >> 8) as u32 };
            self.activate_trade(trade, activation, overdue);
        }
    }

    fn queue_slot(&mut self, slot: SlotId) {
        if self.get_slot(slot).min_class != UNBLOCKED {
            self.mark_dirty(slot);
        }
    }

    /// Queues the positions whose cover may have risen, and selects the deliveries between survivors.
    /// Returns the slots that the caller reported as changed.
    fn queue_noted_slots(&mut self) -> Vec<SlotId> {
        let (context, shard, waiting) =
            (self.context, self.get_only_shard(), self.shards[0].waiting);
        let queue_position = |solver: &mut Self, key: SlotKey, min_class: u16, is_changed: bool| {
            let is_needed = min_class != UNBLOCKED
                && (is_changed || min_class <= get_size_class(solver.shards[0].read_cover(key)));
            let slot =
                is_needed.then(|| SlotId { shard, index: solver.shards[0].find_or_add_slot(key) });
            slot.inspect(|slot| solver.queue_slot(*slot))
        };
        let mut changed_slots = Vec::new();
        for (&key, &note) in &waiting.notes {
            let is_changed = note == Note::Changed;
            if is_changed || self.shards[0].frozen.find_slot(key).is_none() {
                let min_class =
                    waiting.find_seller(key).map_or(UNBLOCKED, |seller| seller.min_class);
                changed_slots.extend(
                    queue_position(self, key, min_class, is_changed).filter(|_| is_changed),
                );
            }
        }
        let members = iter_members(context.roles.len()).zip(&context.backlog.members);
        let is_scanned = members.map(|(id, member)| {
            (member.is_noted
                || member.outage.is_some()
                || context.has_locked_waiting[id.to_index()])
                && !context.is_staying_out(id)
        });
        let is_scanned: Vec<_> = is_scanned.collect();
        if !is_scanned.contains(&true) {
            return changed_slots;
        }
        for (key, seller) in waiting.iter_sellers() {
            if seller.min_class == UNBLOCKED || !is_scanned[key.member.to_index()] {
                continue;
            }
            queue_position(self, key, seller.min_class, false);
            let book = waiting
                .get_book(key.book)
                .filter(|_| context.has_locked_waiting[key.member.to_index()]);
            for entry in
                book.iter().flat_map(|book| book.sales.iter_group(key.member.0, MAX_AMOUNT))
            {
                self.visits += 1;
                if context.is_locked(waiting.store.get_record(entry.index)) {
                    let trade = QueuedTrade { shard, store_index: entry.index };
                    self.activate_trade(trade, Activation::Select, &mut Vec::new());
                }
            }
        }
        changed_slots
    }

    /// Selects what the capacity of `slot` allows. Once `visit_limit` is reached, it selects only
    /// overdue trades, and returns false.
    fn activate_sales(
        &mut self,
        slot: SlotId,
        visit_limit: u64,
        overdue: &mut Vec<ItemId>,
    ) -> bool {
        let context = self.context;
        let new_sales = self.shards[0].frozen.gross_sales.get(slot.index as usize).copied();
        let capacity = self.get_slack(slot) + i128::from(new_sales.unwrap_or(0));
        let cover = if self.get_lists(slot).is_scanned { 0 } else { self.get_slot(slot).cover };
        let mut allowance = Allowance { cover, capacity };
        let Some(mut cursor) = self.start_scan(slot, allowance.get_limit()) else { return true };
        loop {
            if self.visits >= visit_limit {
                allowance.capacity = 0;
            }
            let Some(trade) = self.find_queued(slot, &mut cursor, allowance.get_limit()) else {
                return self.visits < visit_limit;
            };
            let record = self.shards[0].waiting.store.get_record(trade.store_index);
            let is_payable = || record.amount <= context.cash_covers[record.buyer().to_index()];
            let activation = match record.amount > 0 && context.is_staying_out(record.buyer()) {
                true => Some(Activation::Reblock),
                false => {
                    allowance.take(record.quantity, context.is_overdue(record.age()), is_payable)
                }
            };
            if let Some(activation) = activation {
                self.activate_trade(trade, activation, overdue);
            }
        }
    }

    fn activate_trade(
        &mut self,
        trade: QueuedTrade,
        activation: Activation,
        overdue: &mut Vec<ItemId>,
    ) {
        let Some((id, item)) = self.load_trade(trade) else { return };
        if activation == Activation::Reblock {
            let is_cash = self.get_state(id) == State::Blocked(Blocker::Cash);
            return self.list_blocked(
                id,
                &item,
                if is_cash { Blocker::Securities } else { Blocker::Cash },
            );
        }
        let is_locked =
            self.context.is_survivor(item.buyer) && self.context.is_survivor(item.seller);
        self.move_item(id, if is_locked { State::Locked } else { State::Selected }, 1);
        self.mark_credits(id, &item);
        self.mark_contested(SlotId { shard: id.shard, index: item.seller_slot });
        overdue.extend((activation == Activation::SelectOverdue).then_some(id));
    }
}
