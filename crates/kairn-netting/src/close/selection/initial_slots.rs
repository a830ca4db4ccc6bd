//! The slots with which a shard starts a close. A replica builds them while members answer their calls.

use kairn_protocol::{AssetId, MemberId};

use super::slots::Slot;
use crate::{
    Cover, Parallelism,
    close::{
        Backlog, FrozenBatch, SHARD_COUNT,
        backlog::{BacklogShard, UNBLOCKED},
        frozen::{FrozenShard, SlotKey},
        record::{get_book, get_instrument, get_shard},
    },
    cover::get_capped_cover,
};

/// Reading a cover prefetches the one this many ahead.
const PREFETCH_DISTANCE: usize = 24;
/// No capped cover has this value.
const UNKNOWN_COVER: u64 = u64::MAX;

/// A frozen position with a new or a waiting sale.
#[derive(Clone, Copy, Debug, Default)]
struct SellerSlot {
    /// The sum of its new and waiting sales. It saturates.
    gross_sales: u64,
    /// That of its slot, or [`UNKNOWN_COVER`].
    cover: u64,
    slot: u32,
    key: SlotKey,
}

/// The state of each frozen slot with all new trades selected, the withdrawn ones too.
#[derive(Debug)]
pub(in crate::close) struct InitialSlots {
    pub slots: Vec<Slot>,
    /// In ascending order.
    sellers: Vec<SellerSlot>,
    /// The [`BacklogShard::change_count`] that it was built with.
    backlog_change_count: u64,
}

impl InitialSlots {
    pub fn new(shard: usize, batch: &FrozenBatch, backlog: &Backlog, cover: &dyn Cover) -> Self {
        let mut initial = Self::without_covers(&batch.shards[shard], &backlog.shards[shard]);
        let sellers = &mut initial.sellers;
        for index in 0..sellers.len() {
            if let Some(SellerSlot { key, .. }) = sellers.get(index + PREFETCH_DISTANCE) {
                cover.prefetch_cover(key.member, get_instrument(shard, key.book.into()));
            }
            sellers[index].read_cover(shard, cover, &mut initial.slots);
        }
        initial
    }

    /// Like [`Self::new`]. It updates `cached` instead, unless the backlog has changed since that was built.
    pub fn update_or_build(
        cached: Option<Self>,
        has_outdated_covers: &[bool],
        (shard, batch, backlog, cover): (usize, &FrozenBatch, &Backlog, &dyn Cover),
    ) -> Self {
        let Some(mut initial) =
            cached.filter(|it| it.backlog_change_count == backlog.shards[shard].change_count)
        else {
            return Self::new(shard, batch, backlog, cover);
        };
        for seller in &mut initial.sellers {
            if seller.cover == UNKNOWN_COVER || has_outdated_covers[seller.key.member.to_index()] {
                seller.read_cover(shard, cover, &mut initial.slots);
            }
        }
        initial
    }

    fn without_covers(frozen: &FrozenShard, waiting: &BacklogShard) -> Self {
        // Loaded trades add slots, which would otherwise copy them all.
        let spare_count = waiting.store.count_trades().min(frozen.items.len());
        let mut slots = Vec::with_capacity(frozen.nets.len() + spare_count);
        slots.extend(frozen.nets.iter().map(|net| Slot::new(0, *net, UNBLOCKED)));
        let mut gross_sales = frozen.gross_sales.clone();
        for book in 0..frozen.count_books() {
            let mut sellers = waiting.get_book(book as u16).map_or(&[][..], |book| &book.sellers);
            let book_slots = frozen.get_slots(book);
            let is_sparse = sellers.len() > 8 * book_slots.len();
            waiting.prefetch_sellers((book + PREFETCH_DISTANCE) as u16);
            for slot in book_slots {
                let member = frozen.keys[slot].member;
                sellers = &sellers[match is_sparse {
                    true => sellers.partition_point(|seller| seller.member < member),
                    false => sellers.iter().take_while(|seller| seller.member < member).count(),
                }..];
                let Some(seller) = sellers.first() else { break };
                if seller.member == member {
                    slots[slot].min_class = seller.min_class;
                    let quantity = seller.get_quantity().try_into().unwrap_or(u64::MAX);
                    gross_sales[slot] = gross_sales[slot].saturating_add(quantity);
                }
            }
        }
        // Which slots have sales is unpredictable, so the loop has no branch on that.
        let seller_count = gross_sales.iter().filter(|quantity| **quantity > 0).count();
        let (mut sellers, mut index) = (vec![SellerSlot::default(); seller_count + 1], 0);
        for ((slot, &gross_sales), &key) in (0..).zip(&gross_sales).zip(&frozen.keys) {
            sellers[index] = SellerSlot { gross_sales, cover: 0, slot, key };
            index += usize::from(gross_sales > 0);
        }
        sellers.truncate(seller_count);
        Self { slots, sellers, backlog_change_count: waiting.change_count }
    }

    /// Returns the slots whose new and waiting sales exceed their cover, in ascending order.
    pub fn iter_slots_at_risk(&self) -> impl Iterator<Item = (SlotKey, u32)> {
        self.sellers.iter().filter(|it| it.gross_sales > it.cover).map(|it| (it.key, it.slot))
    }
}

impl SellerSlot {
    #[inline]
    fn read_cover(&mut self, shard: usize, cover: &dyn Cover, slots: &mut [Slot]) {
        let instrument = get_instrument(shard, self.key.book.into());
        self.cover = get_capped_cover(cover, self.key.member, instrument);
        let slot = &mut slots[self.slot as usize];
        *slot = Slot::new(self.cover, slot.get_net(), slot.min_class);
    }
}

/// The initial slots of all shards of one batch, or of none. It changes no result, provided that the caller
/// reports each difference from the close's cover with [`Self::note_cover_change`].
#[derive(Debug, Default)]
pub struct SlotCache {
    pub(in crate::close) shards: Vec<InitialSlots>,
    /// By member.
    pub(in crate::close) has_outdated_covers: Vec<bool>,
}

impl SlotCache {
    /// The close must get the same `batch` and `backlog`. Both may change until then.
    pub fn new(
        batch: &FrozenBatch,
        backlog: &Backlog,
        cover: &dyn Cover,
        parallelism: Parallelism,
    ) -> Self {
        let parallelism = parallelism.limit_to(batch.count_trades());
        let shards = batch.map_shards(parallelism, 0..SHARD_COUNT, |shard| {
            // Nearly every close that uses the cache needs this index too.
            batch.shards[shard].get_purchases_by_member();
            InitialSlots::new(shard, batch, backlog, cover)
        });
        Self { shards, has_outdated_covers: vec![false; batch.member_count()] }
    }

    /// Discards the cover of `member` in `asset`, or in all assets if that is `None`.
    pub fn note_cover_change(&mut self, member: MemberId, asset: Option<AssetId>) {
        let Some(asset) = asset else {
            return self.has_outdated_covers.get_mut(member.to_index()).map_or((), |it| *it = true);
        };
        let key = SlotKey::new(get_book(asset), member);
        if let Some(InitialSlots { sellers, .. }) = self.shards.get_mut(get_shard(asset))
            && let Ok(index) = sellers.binary_search_by_key(&key, |seller| seller.key)
        {
            sellers[index].cover = UNKNOWN_COVER;
        }
    }
}
