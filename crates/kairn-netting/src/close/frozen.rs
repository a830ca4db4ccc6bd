//! A frozen batch: its new trades, sorted and netted shard by shard, with the indexes of a close.

use std::{ops::Range, sync::OnceLock};

use fixedbitset::FixedBitSet;
use itertools::Itertools;
use kairn_protocol::{AssetId, BatchId, MemberId, Position, Trade, TradeNumber};

use super::{
    Blocker, ByMember, EligibleTrade, TradeCopy,
    edges::CashEdges,
    record::{Record, convert_to_age, get_book, get_instrument, get_order, get_shard},
};
use crate::{Cover, Parallelism, cover::get_capped_cover, grouping::Grouped};

/// No capped cover has this value.
pub(super) const UNKNOWN_COVER: u64 = u64::MAX;

/// A trade with the slots of its two securities positions.
#[derive(Clone, Copy, Debug)]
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

/// A securities position within a shard.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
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
    /// A cache, by slot: its cover, or [`UNKNOWN_COVER`]. It is empty until the covers are read.
    pub covers: Vec<u64>,
    /// By slot: its first sale. One more entry ends the last slot.
    sale_starts: Vec<u32>,
    /// By book: its first slot. One more entry ends the last book.
    slot_starts: Vec<u32>,
    /// The funding calls need neither index, so their first use builds them.
    purchases_by_slot: OnceLock<Grouped<u32>>,
    purchases_by_member: OnceLock<Grouped<u32>>,
    member_count: usize,
}

impl FrozenShard {
    /// `blockers` are those of the first records, which were moved from the backlog.
    fn new(records: &[Record], blockers: &[Blocker], max_age: u32, member_count: usize) -> Self {
        let book_count = records.iter().map(|record| record.book() + 1).max().unwrap_or(0);
        let sellers = records.iter().map(|record| record.seller().to_index());
        let by_seller = Grouped::new(member_count, sellers.zip(0u32..));
        let books = by_seller.values().iter().map(|it| (records[*it as usize].book(), *it));
        let mut by_book = Grouped::new(book_count, books);
        let mut submitted_by_buyer = FixedBitSet::with_capacity(records.len());

        let (mut items, mut keys) = (Vec::with_capacity(records.len()), Vec::new());
        let mut slot_starts = vec![0];
        let mut party_bits = vec![0u64; member_count.div_ceil(64)];
        let mut slots = vec![0; member_count];
        for book in 0..book_count {
            let get_seller = |index: &u32| records[*index as usize].seller();
            for sales in by_book
                .get_mut(book)
                .chunk_by_mut(|left, right| get_seller(left) == get_seller(right))
            {
                // The sales are mostly in order already, which a stable sort detects.
                sales.sort_by_key(|index| {
                    let record = &records[*index as usize];
                    get_order(record.age().min(max_age), record.number)
                });
            }
            let book_records = by_book.get(book).iter().map(|index| &records[*index as usize]);
            for party in book_records.clone().flat_map(|it| [it.buyer(), it.seller()]) {
                party_bits[party.to_index() / 64] |= 1 << (party.0 % 64);
            }
            for (word_index, word) in party_bits.iter_mut().enumerate() {
                while *word != 0 {
                    let member = word_index * 64 + word.trailing_zeros() as usize;
                    *word &= *word - 1;
                    slots[member] = keys.len() as u32;
                    keys.push(SlotKey::new(book, MemberId(member as u16)));
                }
            }
            slot_starts.push(keys.len() as u32);
            items.extend(book_records.map(|it| {
                let item =
                    Item::new(it, slots[it.seller().to_index()], slots[it.buyer().to_index()]);
                Item { age: item.age.min(max_age), ..item }
            }));
        }
        for (word, indexes) in submitted_by_buyer
            .as_mut_slice()
            .iter_mut()
            .zip(by_book.values().chunks(usize::BITS as usize))
        {
            let bits = indexes.iter().map(|index| records[*index as usize].is_submitted_by_buyer());
            *word = bits.rfold(0, |word, bit| (word << 1) | usize::from(bit));
        }

        let (mut nets, mut gross_sales) = (vec![0; keys.len()], vec![0u64; keys.len()]);
        let mut sale_starts = vec![0; keys.len() + 1];
        for item in &items {
            let slot = item.seller_slot as usize;
            nets[item.buyer_slot as usize] += i128::from(item.quantity);
            nets[slot] -= i128::from(item.quantity);
            gross_sales[slot] = gross_sales[slot].saturating_add(item.quantity);
            sale_starts[slot] += 1;
        }
        crate::grouping::convert_counts_to_starts(&mut sale_starts, 0);
        let indexed = items.iter().zip(0u32..);
        Self {
            aged_items: indexed.filter(|it| it.0.age < max_age).map(|it| it.1).collect(),
            purchases_by_slot: OnceLock::new(),
            purchases_by_member: OnceLock::new(),
            member_count,
            old_blockers: match blockers {
                [] => Vec::new(),
                _ => {
                    by_book.values().iter().map(|it| blockers.get(*it as usize).copied()).collect()
                }
            },
            covers: Vec::new(),
            withdrawn: FixedBitSet::new(),
            submitted_by_buyer,
            items,
            keys,
            nets,
            gross_sales,
            sale_starts,
            slot_starts,
        }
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
        // By slot: the last slot that counted its leg with it.
        let (mut last_slots, mut count) = (vec![u32::MAX; self.keys.len()], 0);
        for slot in 0..self.keys.len() as u32 {
            let sales = self.get_sales(slot).map(|index| &self.items[index as usize]);
            let purchases = self.get_purchases_by_slot().get(slot as usize).iter();
            for item in sales.chain(purchases.map(|index| &self.items[*index as usize])) {
                let other = item.buyer_slot ^ item.seller_slot ^ slot;
                if item.quantity > 0 {
                    let is_new = std::mem::replace(&mut last_slots[other as usize], slot) != slot;
                    count += u64::from(is_new);
                }
            }
        }
        count / 2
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

/// The new trades of one batch. Trades can be withdrawn from it, but its positions never change.
#[derive(Debug)]
pub struct FrozenBatch {
    batch_id: BatchId,
    /// By member, with the withdrawn trades.
    cash_nets: Vec<i128>,
    /// With the withdrawn trades.
    pub(super) edge_count: u64,
    leg_count: OnceLock<u64>,
    /// By member: whether the shards' cached covers of it are outdated.
    pub(super) has_outdated_covers: Vec<bool>,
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
        records: impl Iterator<Item = Vec<Record>>,
        edges: CashEdges,
        parallelism: Parallelism,
    ) -> Self {
        let max_age = convert_to_age(batch_id);
        let shards =
            parallelism.map(records, |it| FrozenShard::new(&it, &[], max_age, member_count));
        let totals = iter_members(member_count).map(|member| edges.get_totals(member));
        let cash_nets = totals.map(|totals| totals.sales - totals.purchases).collect();
        let (edge_count, leg_count) = (edges.edge_count(), OnceLock::new());
        Self {
            batch_id,
            cash_nets,
            edge_count,
            leg_count,
            has_outdated_covers: vec![false; member_count],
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
        self.count_legs(parallelism);
        let (max_age, member_count) = (convert_to_age(self.batch_id), self.member_count());
        let inputs = self.shards.iter_mut().enumerate().zip(sources);
        let counts = parallelism.map(inputs, |((index, shard), source)| {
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
        self.cash_nets.len()
    }

    /// Returns the number of trades that were not withdrawn.
    pub fn count_trades(&self) -> usize {
        self.edges.count_trades()
    }

    /// Returns the number of combinations of a pair of members and an instrument, with the withdrawn
    /// trades. The first call reads every trade, so make it off the path to the signature.
    pub fn count_legs(&self, parallelism: Parallelism) -> u64 {
        let parallelism = parallelism.limit_to(self.count_trades());
        // The pool may run another job on this thread, so the count must not hold the cell's lock.
        let count = self.leg_count.get().copied().unwrap_or_else(|| {
            parallelism.map(&self.shards, FrozenShard::count_legs).into_iter().sum()
        });
        *self.leg_count.get_or_init(|| count)
    }

    /// Reads the covers, and builds an index, that a close needs. That changes no result, provided that the caller
    /// reports each difference from the close's cover with [`Self::note_cover_change`].
    pub fn cache_covers(&mut self, cover: &dyn Cover, parallelism: Parallelism) {
        let parallelism = parallelism.limit_to(self.count_trades());
        self.has_outdated_covers.fill(false);
        parallelism.map(self.shards.iter_mut().enumerate(), |(index, shard)| {
            shard.get_purchases_by_member();
            shard.covers = vec![UNKNOWN_COVER; shard.keys.len()];
            for slot in shard.items.iter().map(|item| item.seller_slot as usize).dedup() {
                let SlotKey { book, member } = shard.keys[slot];
                shard.covers[slot] =
                    get_capped_cover(cover, member, get_instrument(index, book.into()));
            }
        });
    }

    /// Discards the cached cover of `member` in `asset`, or in all assets if that is `None`.
    pub fn note_cover_change(&mut self, member: MemberId, asset: Option<AssetId>) {
        let Some(asset) = asset else {
            return self.has_outdated_covers.get_mut(member.to_index()).map_or((), |it| *it = true);
        };
        let shard = &mut self.shards[get_shard(asset)];
        if !shard.covers.is_empty()
            && let Some(slot) = shard.find_slot(SlotKey::new(get_book(asset), member))
        {
            shard.covers[slot as usize] = UNKNOWN_COVER;
        }
    }

    /// Returns whether [`Self::count_legs`] returns at once.
    pub fn has_leg_count(&self) -> bool {
        self.leg_count.get().is_some()
    }

    /// Returns the frozen cash position of `member`.
    pub fn get_cash_net(&self, member: MemberId) -> i128 {
        self.cash_nets[member.to_index()]
    }

    /// Returns the frozen non-zero positions in the instruments of `shard`, in ascending order of
    /// asset. Call it for all shards in parallel.
    pub fn group_positions(&self, shard: usize) -> ByMember<Position> {
        let FrozenShard { keys, nets, .. } = &self.shards[shard];
        let positions = keys.iter().zip(nets).filter(|(_, net)| **net != 0).map(|(key, &net)| {
            (key.member, Position { asset: get_instrument(shard, key.book.into()), net })
        });
        ByMember::new(self.member_count(), positions)
    }

    /// Returns the frozen position of `member` in `asset`.
    pub fn get_net(&self, member: MemberId, asset: AssetId) -> i128 {
        if asset == AssetId::CASH {
            return self.get_cash_net(member);
        }
        let shard = &self.shards[get_shard(asset)];
        let slot = shard.find_slot(SlotKey::new(get_book(asset), member));
        slot.map_or(0, |slot| shard.nets[slot as usize])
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
