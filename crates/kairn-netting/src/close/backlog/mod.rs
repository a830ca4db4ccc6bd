//! The trades that have rolled. A close only reads them, and [`Backlog::apply`] then changes those
//! that the close names.
//!
//! A trade is stored once. Its book lists it under its seller and its buyer, and its buyer's cash
//! queue lists it while cash is its blocker.

mod apply;
mod queue;
mod recovery;
mod shard;
mod snapshot;
mod store;

use fixedbitset::FixedBitSet;
use kairn_protocol::{AssetId, MemberId, TradeNumber};
pub(super) use queue::{Cursor, Entry, NO_DEBIT, Queue, UNBLOCKED, get_size_class};
use serde::{Deserialize, Serialize};
pub(super) use shard::{BacklogShard, Legs, Note};
pub use snapshot::{BacklogHeader, BacklogPage, BacklogSnapshot, InvalidSnapshot, PageId};

use super::{
    Blocker, EligibleTrade, SHARD_COUNT,
    edges::CashEdges,
    frozen::SlotKey,
    record::{Record, get_book, get_shard},
};

/// The entry of a shard's store at which the next close continues its sweep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SweepCursor {
    pub shard: u8,
    pub index: u32,
}

/// The consecutive closes that a member has stayed out of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Outage {
    /// The age of the first one's new trades.
    first_age: u32,
    /// The member's waiting trades before the first one.
    earlier_count: u64,
}

#[derive(Debug, Default)]
pub(super) struct BacklogMember {
    /// The purchases that wait for the member's cash.
    pub cash_queue: Queue<false>,
    /// A cache: the instruments of which the waiting sales may exceed the cover. It may have others.
    pub unverified: FixedBitSet,
    /// The next close reads the cover of all the member's positions that have waiting sales.
    pub is_noted: bool,
    /// Present if the member stayed out of the last close.
    pub outage: Option<Outage>,
}

/// The eligible trades that have rolled, at about 80 bytes each.
///
/// Its state is a function of the calls that changed it, so every replica must make the same calls
/// in the same order.
#[derive(Debug)]
pub struct Backlog {
    pub(super) shards: Vec<BacklogShard>,
    /// By member, up to the member count of the last batch.
    pub(super) members: Vec<BacklogMember>,
    pub(super) edges: CashEdges,
    pub(super) sweep_cursor: SweepCursor,
}

impl Default for Backlog {
    fn default() -> Self {
        let shards = (0..SHARD_COUNT).map(|_| BacklogShard::default()).collect();
        let (members, edges, sweep_cursor) = Default::default();
        Self { shards, members, edges, sweep_cursor }
    }
}

impl Backlog {
    pub fn count_trades(&self) -> usize {
        self.shards.iter().map(|shard| shard.store.count_trades()).sum()
    }

    /// Returns the bytes that it has allocated, without the caches. It reads the whole index.
    pub fn estimate_memory(&self) -> usize {
        let cash =
            self.members.iter().map(|it| it.cash_queue.estimate_memory() + it.unverified.len() / 8);
        self.shards.iter().map(BacklogShard::estimate_memory).chain(cash).sum()
    }

    pub fn count_member_trades(&self, member: MemberId) -> u64 {
        self.edges.get_totals(member).trade_count.unsigned_abs()
    }

    /// Returns the sum of the cash amounts of the waiting trades of `member`.
    pub fn sum_amounts(&self, member: MemberId) -> u128 {
        let totals = self.edges.get_totals(member);
        (totals.purchases + totals.sales).unsigned_abs()
    }

    /// Returns the waiting trade with `number`, and its blocker.
    pub fn find_trade(&self, number: TradeNumber) -> Option<(EligibleTrade, Blocker)> {
        let (shard, index) = self.find_index(number)?;
        self.get_trade(shard, index)
    }

    /// Returns every waiting trade with its blocker, in an order that is the same on every replica.
    pub fn iter_trades(&self) -> impl Iterator<Item = (EligibleTrade, Blocker)> {
        self.shards.iter().enumerate().flat_map(move |(shard_index, shard)| {
            shard.store.iter_indexes().filter_map(move |index| self.get_trade(shard_index, index))
        })
    }

    /// Like [`super::Collector::iter_shard`].
    pub fn iter_shard(&self, shard: usize) -> impl Iterator<Item = EligibleTrade> {
        let store = &self.shards[shard].store;
        store.iter_indexes().map(move |index| store.get_record(index).to_trade(shard))
    }

    /// Removes the trade with `number`, and returns it if it was waiting.
    pub fn withdraw(&mut self, number: TradeNumber) -> Option<EligibleTrade> {
        let (shard, index) = self.find_index(number)?;
        self.withdraw_indexes(shard, &[index]).pop()
    }

    /// Removes all trades of `member`, and returns them in ascending order of number.
    pub fn withdraw_member(&mut self, member: MemberId) -> Vec<EligibleTrade> {
        let mut trades = Vec::new();
        for shard in 0..SHARD_COUNT {
            let store = &self.shards[shard].store;
            let indexes = store.iter_indexes().filter(|it| store.get_record(*it).has_party(member));
            trades.extend(self.withdraw_indexes(shard, &indexes.collect::<Vec<_>>()));
        }
        trades.sort_unstable_by_key(|it| it.trade.number);
        trades
    }

    /// Reports that the cover of a position may differ from what it was in the last close, other
    /// than by that close's own transfers and draws. Call it for each deposit and withdrawal, and for
    /// each change of a cap. Cash needs no report, and a needless one is harmless.
    pub fn note_cover_change(&mut self, member: MemberId, asset: AssetId) {
        let key = SlotKey::new(get_book(asset), member);
        if self.shards[get_shard(asset)].note_position(key, Note::Changed) {
            self.members[member.to_index()].unverified.grow_and_insert(asset.to_index());
        }
    }

    /// Like [`Self::note_cover_change`] for all assets, as when `member` starts or stops answering.
    pub fn note_member_change(&mut self, member: MemberId) {
        if let Some(member) = self.members.get_mut(member.to_index()) {
            member.is_noted = true;
            member.unverified.insert_range(..);
        }
    }

    #[inline]
    pub(super) fn get_cash_record(&self, entry: &Entry) -> &Record {
        self.shards[usize::from(entry.tag)].store.get_record(entry.index)
    }

    fn find_index(&self, number: TradeNumber) -> Option<(usize, u32)> {
        let mut shards = self.shards.iter().enumerate();
        shards.find_map(|(index, shard)| Some((index, shard.store.find_index(number)?)))
    }

    fn get_trade(&self, shard: usize, index: u32) -> Option<(EligibleTrade, Blocker)> {
        let store = &self.shards[shard].store;
        store.get_blocker(index).map(|blocker| (store.get_record(index).to_trade(shard), blocker))
    }

    fn withdraw_indexes(&mut self, shard_index: usize, indexes: &[u32]) -> Vec<EligibleTrade> {
        let shard = &mut self.shards[shard_index];
        let changes = shard.change_trades(indexes.iter().map(|index| (*index, None)));
        shard.store.release_memory();
        for change in &changes {
            let record = &change.record;
            if change.old == Some(Blocker::Cash) {
                let queue = &mut self.members[record.buyer().to_index()].cash_queue;
                queue.remove(change.index, shard_index as u16, record.order());
            }
            self.edges.update(record, -1);
        }
        changes.iter().map(|change| change.record.to_trade(shard_index)).collect()
    }
}
