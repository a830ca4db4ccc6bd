//! A frozen batch: its new trades, sorted and netted shard by shard, with the indexes of a close.

use std::{ops::Range, sync::OnceLock};

use fixedbitset::FixedBitSet;
use kairn_protocol::{BatchId, MemberId, Trade, TradeNumber, prefetch_line};

use super::{
    Blocker, EligibleTrade, SHARD_COUNT, TradeCopy,
    edges::CashEdges,
    record::{Record, convert_to_age, count_books, get_book, get_instrument, get_order, get_shard},
};
use crate::{
    Parallelism,
    grouping::{Grouped, convert_counts_to_starts},
    pairs::{count_pairs, get_pair_index},
    ranked_set::RankedSet,
};

/// Placing a record prefetches the place of the one this many ahead.
const PREFETCH_DISTANCE: usize = 16;

/// A trade with the slots of its two securities positions.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Item {
    pub number: TradeNumber,
    pub quantity: u64,
    pub amount: u64,
    pub age: u32,
    pub seller_slot: u32,
    pub buyer_slot: u32,
    pub buyer: MemberId,
    pub seller: MemberId,
}

impl Item {
    #[inline]
    pub fn new(record: &Record, seller_slot: u32, buyer_slot: u32) -> Self {
        let Record { number, quantity, amount, .. } = *record;
        let (age, buyer, seller) = (record.age(), record.buyer(), record.seller());
        Self { number, quantity, amount, age, seller_slot, buyer_slot, buyer, seller }
    }

    #[inline]
    pub fn order(&self) -> u128 {
        get_order(self.age, self.number)
    }
}

/// What an [`Item`] lacks of its record. It stands in for the seller's slot while the items are sorted, so
/// that no record is read out of order. From the lowest bit: the submitter, the old blocker and the book.
#[derive(Clone, Copy)]
struct ItemExtras(u32);

impl ItemExtras {
    #[inline]
    fn new(record: &Record, blocker: Option<Blocker>) -> Self {
        let blocker = blocker.map_or(0, |blocker| blocker as u32 + 1);
        Self((record.book() as u32) << 3 | blocker << 1 | u32::from(record.is_submitted_by_buyer()))
    }

    #[inline]
    fn is_submitted_by_buyer(self) -> bool {
        self.0 & 1 == 1
    }

    #[inline]
    fn get_blocker(self) -> Option<Blocker> {
        [None, Some(Blocker::Cash), Some(Blocker::Securities), None][(self.0 >> 1) as usize % 4]
    }

    #[inline]
    fn get_book(self) -> usize {
        (self.0 >> 3) as usize
    }
}

/// A securities position within a shard.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    serde::Serialize,
    serde::Deserialize,
)]
pub(super) struct SlotKey {
    pub book: u16,
    pub member: MemberId,
}

impl SlotKey {
    #[inline]
    pub fn new(book: usize, member: MemberId) -> Self {
        Self { book: book as u16, member }
    }
}

#[derive(Debug)]
pub(super) struct FrozenShard {
    /// In ascending order of seller's slot, then oldest first.
    pub items: Vec<Item>,
    /// By item. It is empty until a trade is withdrawn.
    pub withdrawn: FixedBitSet,
    /// By item.
    submitted_by_buyer: FixedBitSet,
    /// The items that first became eligible in an earlier batch.
    pub aged_items: Vec<u32>,
    /// By item: the blocker with which it was moved from the backlog. It is empty if none was.
    pub old_blockers: Vec<Option<Blocker>>,
    /// By slot, in ascending order.
    pub keys: Vec<SlotKey>,
    /// By slot, with the withdrawn trades.
    pub nets: Vec<i128>,
    /// By slot, with the withdrawn trades. It saturates.
    pub gross_sales: Vec<u64>,
    /// By slot: its first sale. One more entry ends the last slot.
    sale_starts: Vec<u32>,
    /// By book: its first slot. One more entry ends the last book.
    slot_starts: Vec<u32>,
    /// Not every close needs these indexes, so their first use builds them.
    purchases_by_slot: OnceLock<Grouped<u32>>,
    purchases_by_member: OnceLock<Grouped<u32>>,
    member_count: usize,
}

impl FrozenShard {
    /// `blockers` are those of the first records, which were moved from the backlog.
    fn new(records: &[Record], blockers: &[Blocker], max_age: u32, member_count: usize) -> Self {
        let book_count = count_books(records);
        let get_key = |book: usize, member: MemberId| book * member_count + member.to_index();
        let get_keys =
            |it: &Record| [get_key(it.book(), it.seller()), get_key(it.book(), it.buyer())];
        let slots = RankedSet::new(book_count * member_count, records.iter().flat_map(get_keys));
        let get_seller_slot = |it: &Record| slots.get_rank(get_keys(it)[0]) as usize;
        let slot_count = slots.count_keys();

        // `sale_starts[slot + 1]` is the write cursor of `slot`, and so ends as the start of the next.
        let mut sale_starts = vec![0; slot_count + 1];
        records.iter().for_each(|record| sale_starts[get_seller_slot(record) + 1] += 1);
        convert_counts_to_starts(&mut sale_starts, 0);
        let mut items = vec![Item::default(); records.len()];
        for (index, record) in records.iter().enumerate() {
            if let Some(later) = records.get(index + PREFETCH_DISTANCE) {
                let later_index = sale_starts[get_seller_slot(later) + 1] as usize;
                prefetch_line(&items, later_index * size_of::<Item>());
            }
            let extras = ItemExtras::new(record, blockers.get(index).copied());
            let item = Item::new(record, extras.0, slots.get_rank(get_keys(record)[1]));
            let cursor = &mut sale_starts[get_seller_slot(record) + 1];
            items[*cursor as usize] = Item { age: item.age.min(max_age), ..item };
            *cursor += 1;
        }
        for bounds in sale_starts.windows(2).filter(|bounds| bounds[1] - bounds[0] > 1) {
            items[bounds[0] as usize..bounds[1] as usize].sort_unstable_by_key(Item::order);
        }

        let mut shard = Self {
            withdrawn: FixedBitSet::new(),
            submitted_by_buyer: FixedBitSet::with_capacity(items.len()),
            aged_items: Vec::new(),
            old_blockers: Vec::with_capacity(if blockers.is_empty() { 0 } else { items.len() }),
            keys: vec![SlotKey::new(0, MemberId(0)); slot_count],
            nets: vec![0; slot_count],
            gross_sales: vec![0; slot_count],
            sale_starts,
            slot_starts: (0..=book_count).map(|it| slots.get_rank(it * member_count)).collect(),
            purchases_by_slot: OnceLock::new(),
            purchases_by_member: OnceLock::new(),
            member_count,
            items: Vec::new(),
        };
        for (index, item) in items.iter_mut().enumerate() {
            let extras = ItemExtras(item.seller_slot);
            let book = extras.get_book();
            item.seller_slot = slots.get_rank(get_key(book, item.seller));
            let (seller_slot, buyer_slot) = (item.seller_slot as usize, item.buyer_slot as usize);
            shard.keys[seller_slot] = SlotKey::new(book, item.seller);
            shard.keys[buyer_slot] = SlotKey::new(book, item.buyer);
            shard.nets[seller_slot] -= i128::from(item.quantity);
            shard.nets[buyer_slot] += i128::from(item.quantity);
            let gross_sales = &mut shard.gross_sales[seller_slot];
            *gross_sales = gross_sales.saturating_add(item.quantity);
            shard.submitted_by_buyer.set(index, extras.is_submitted_by_buyer());
            if item.age < max_age {
                shard.aged_items.push(index as u32);
            }
            if !blockers.is_empty() {
                shard.old_blockers.push(extras.get_blocker());
            }
        }
        Self { items, ..shard }
    }

    /// Returns the indexes of the items, by their buyer's slot.
    #[inline]
    pub fn get_purchases_by_slot(&self) -> &Grouped<u32> {
        self.purchases_by_slot.get_or_init(|| {
            Grouped::new(
                self.keys.len(),
                self.items.iter().map(|it| it.buyer_slot as usize).zip(0..),
            )
        })
    }

    /// Returns the indexes of the items, by buyer.
    #[inline]
    pub fn get_purchases_by_member(&self) -> &Grouped<u32> {
        self.purchases_by_member.get_or_init(|| {
            Grouped::new(
                self.member_count,
                self.items.iter().map(|it| it.buyer.to_index()).zip(0..),
            )
        })
    }

    /// Returns the number of pairs of slots that have a delivery between them.
    fn count_legs(&self) -> u64 {
        // By pair of members: one more than the last book in which it had a delivery.
        let pair_count = if self.items.is_empty() { 0 } else { count_pairs(self.member_count) };
        let (mut last_books, mut count) = (vec![0u16; pair_count], 0);
        for item in self.items.iter().filter(|item| item.quantity > 0) {
            let book = self.keys[item.seller_slot as usize].book + 1;
            let last_book = &mut last_books[get_pair_index(item.buyer, item.seller)];
            count += u64::from(std::mem::replace(last_book, book) != book);
        }
        count
    }

    pub fn count_books(&self) -> usize {
        self.slot_starts.len() - 1
    }

    #[inline]
    pub fn get_slots(&self, book: usize) -> Range<usize> {
        match self.slot_starts.get(book..book + 2) {
            Some(&[start, end]) => start as usize..end as usize,
            _ => 0..0,
        }
    }

    #[inline]
    pub fn find_slot(&self, key: SlotKey) -> Option<u32> {
        let slots = self.get_slots(key.book.into());
        let offset = self.keys[slots.clone()].binary_search_by_key(&key.member, |it| it.member);
        Some((slots.start + offset.ok()?) as u32)
    }

    /// A slot beyond the frozen ones has no sales.
    #[inline]
    pub fn get_sales(&self, slot: u32) -> Range<u32> {
        match self.sale_starts.get(slot as usize..slot as usize + 2) {
            Some(&[start, end]) => start..end,
            _ => 0..0,
        }
    }

    #[inline]
    pub fn get_trade(&self, shard: usize, index: usize) -> EligibleTrade {
        let Item { number, quantity, amount, age, seller_slot, buyer, seller, .. } =
            self.items[index];
        let instrument = get_instrument(shard, self.keys[seller_slot as usize].book.into());
        EligibleTrade {
            trade: Trade { number, quantity, amount, instrument, buyer, seller },
            age: BatchId(age.into()),
            is_submitted_by_buyer: self.submitted_by_buyer.contains(index),
        }
    }

    #[inline]
    pub fn get_record(&self, shard: usize, index: usize) -> Record {
        Record::from_trade(&self.get_trade(shard, index))
    }

    fn find_item(&self, trade: &Trade) -> Option<usize> {
        let slot = self.find_slot(SlotKey::new(get_book(trade.instrument), trade.seller))?;
        let Range { start, end } = self.get_sales(slot);
        let (mut start, end) = (start as usize, end as usize);
        while start < end {
            let sales = &self.items[start..end];
            let same_age = &sales[..sales.partition_point(|item| item.age == sales[0].age)];
            if let Ok(offset) = same_age.binary_search_by_key(&trade.number, |item| item.number) {
                return Some(start + offset);
            }
            start += same_age.len();
        }
        None
    }
}

/// The new trades of one batch. Trades can be withdrawn from it.
#[derive(Debug)]
pub struct FrozenBatch {
    batch_id: BatchId,
    member_count: usize,
    /// Both are with the withdrawn trades, and without the moved ones.
    pub(super) edge_count: u64,
    pub(super) leg_count: u64,
    /// The number of trades that were moved from the backlog.
    pub(super) moved_count: u64,
    /// Without the withdrawn trades.
    pub(super) edges: CashEdges,
    pub(super) shards: Vec<FrozenShard>,
}

impl FrozenBatch {
    pub(super) fn new(
        batch_id: BatchId,
        member_count: usize,
        records: Vec<Vec<Record>>,
        edges: CashEdges,
        parallelism: Parallelism,
    ) -> Self {
        let max_age = convert_to_age(batch_id);
        let sizes = Vec::from_iter(records.iter().map(Vec::len));
        let build_shard = |records: Vec<Record>| {
            let shard = FrozenShard::new(&records, &[], max_age, member_count);
            (shard.count_legs(), shard)
        };
        let shards = parallelism.map_largest_first(records, |index| sizes[index], build_shard);
        let (leg_counts, shards): (Vec<_>, Vec<_>) = shards.into_iter().unzip();
        Self {
            batch_id,
            member_count,
            edge_count: edges.edge_count(),
            leg_count: leg_counts.iter().sum(),
            moved_count: 0,
            edges,
            shards,
        }
    }

    /// Nets each shard again, without its withdrawn trades, and with the trades and blockers that
    /// `extract_trades` returns for its index and its item of `sources`. The caller updates `edges`.
    pub(super) fn add_waiting_trades<T: Send>(
        &mut self,
        sources: impl Iterator<Item = T>,
        parallelism: Parallelism,
        extract_trades: impl Fn(usize, T) -> (Vec<Record>, Vec<Blocker>) + Send + Sync,
    ) {
        assert_eq!(self.moved_count, 0, "trades move into batch {} only once", self.batch_id);
        let sizes = self.list_shard_sizes();
        let (max_age, member_count) = (convert_to_age(self.batch_id), self.member_count());
        let inputs = self.shards.iter_mut().enumerate().zip(sources);
        let get_size = |index| sizes[index];
        let counts = parallelism.map_largest_first(inputs, get_size, |((index, shard), source)| {
            let (mut records, blockers) = extract_trades(index, source);
            if !records.is_empty() {
                let items = (0..shard.items.len()).filter(|item| !shard.withdrawn.contains(*item));
                records.reserve_exact(shard.items.len());
                records.extend(items.map(|item| shard.get_record(index, item)));
                *shard = FrozenShard::new(&records, &blockers, max_age, member_count);
            }
            blockers.len() as u64
        });
        self.moved_count = counts.iter().sum();
    }

    pub fn batch_id(&self) -> BatchId {
        self.batch_id
    }

    pub fn member_count(&self) -> usize {
        self.member_count
    }

    /// Returns the number of trades that were not withdrawn.
    pub fn count_trades(&self) -> usize {
        self.edges.count_trades()
    }

    fn list_shard_sizes(&self) -> [usize; SHARD_COUNT] {
        std::array::from_fn(|index| self.shards[index].items.len())
    }

    /// Applies `function` to `inputs`, which are by shard. The shards with the most trades start first.
    pub fn map_shards<T: Send, R: Send>(
        &self,
        parallelism: Parallelism,
        inputs: impl IntoIterator<Item = T>,
        function: impl Fn(T) -> R + Send + Sync,
    ) -> Vec<R> {
        parallelism.map_largest_first(inputs, |index| self.shards[index].items.len(), function)
    }

    /// Returns the trade with the number, instrument and seller of `trade`, unless it is not here or was
    /// withdrawn.
    pub fn find_trade(&self, trade: &Trade) -> Option<EligibleTrade> {
        let (shard_index, shard) =
            (get_shard(trade.instrument), &self.shards[get_shard(trade.instrument)]);
        let index = shard.find_item(trade).filter(|index| !shard.withdrawn.contains(*index))?;
        Some(shard.get_trade(shard_index, index))
    }

    /// Keeps the trade with the number, instrument and seller of `trade` from settling or rolling
    /// in this batch. Returns it, unless it is not here or was withdrawn before.
    pub fn withdraw(&mut self, trade: &Trade) -> Option<EligibleTrade> {
        let shard = get_shard(trade.instrument);
        self.withdraw_item(shard, self.shards[shard].find_item(trade)?)
    }

    /// Withdraws all trades of `member`, and returns them in ascending order of number.
    pub fn withdraw_member(&mut self, member: MemberId) -> Vec<EligibleTrade> {
        let mut trades = Vec::new();
        for shard in 0..self.shards.len() {
            for index in 0..self.shards[shard].items.len() {
                let item = &self.shards[shard].items[index];
                if item.buyer == member || item.seller == member {
                    trades.extend(self.withdraw_item(shard, index));
                }
            }
        }
        trades.sort_unstable_by_key(|it| it.trade.number);
        trades
    }

    fn withdraw_item(&mut self, shard_index: usize, index: usize) -> Option<EligibleTrade> {
        let shard = &mut self.shards[shard_index];
        shard.withdrawn.grow(shard.items.len());
        if shard.withdrawn.put(index) {
            return None;
        }
        let trade = shard.get_trade(shard_index, index);
        self.edges.update(&Record::from_trade(&trade), -1);
        Some(trade)
    }

    /// Returns every trade, and whether it was withdrawn. To restore the batch, collect and freeze
    /// all of them, and then withdraw those.
    pub fn iter_trades(&self) -> impl Iterator<Item = (EligibleTrade, bool)> {
        self.shards.iter().enumerate().flat_map(|(shard_index, shard)| {
            (0..shard.items.len()).map(move |index| {
                (shard.get_trade(shard_index, index), shard.withdrawn.contains(index))
            })
        })
    }

    /// Like [`super::Collector::iter_shard`]. It omits the withdrawn trades.
    pub fn iter_shard(&self, shard: usize) -> impl Iterator<Item = EligibleTrade> {
        let state = &self.shards[shard];
        let indexes = (0..state.items.len()).filter(|index| !state.withdrawn.contains(*index));
        indexes.map(move |index| state.get_trade(shard, index))
    }

    pub fn copy_trades(&self, parallelism: Parallelism) -> TradeCopy {
        let shards = self.shards.iter().enumerate();
        let shards =
            parallelism.limit_to(self.count_trades()).map(shards, |(shard_index, shard)| {
                let trades =
                    (0..shard.items.len()).map(|index| shard.get_trade(shard_index, index));
                (
                    trades.map(|it| Record::from_trade(&it)).collect(),
                    shard.withdrawn.ones().collect(),
                )
            });
        TradeCopy { shards }
    }
}

pub(super) fn iter_members(member_count: usize) -> impl Iterator<Item = MemberId> + Clone {
    (0..member_count as u16).map(MemberId)
}
