//! Applies a close to the backlog.

use kairn_protocol::AssetId;

use super::{Backlog, BacklogMember, BacklogShard, Entry, Note, Outage};
use crate::{
    Parallelism,
    close::{
        Blocker, ByMember, Close, FrozenBatch,
        decision::ShardDecision,
        edges::CashEdges,
        frozen::{SlotKey, iter_members},
        record::{Record, convert_to_age, get_book, get_instrument},
        transfers::Net,
    },
};

/// A stored trade whose blocker changed. `None` means that it did not, or does not, wait.
#[derive(Clone, Copy)]
pub(super) struct StoreChange {
    pub index: u32,
    pub record: Record,
    pub old: Option<Blocker>,
    pub new: Option<Blocker>,
}

impl BacklogShard {
    /// Gives each trade its new blocker, or removes it. The caller updates the members.
    pub(super) fn change_trades(
        &mut self,
        blockers: impl Iterator<Item = (u32, Option<Blocker>)>,
    ) -> Vec<StoreChange> {
        let changes = blockers.map(|(index, new)| {
            let (record, old) = (*self.store.get_record(index), self.store.get_blocker(index));
            StoreChange { index, record, old, new }
        });
        let mut changes: Vec<_> = changes.collect();
        let get_key =
            |change: &StoreChange| SlotKey::new(change.record.book(), change.record.seller());
        changes.sort_by_key(get_key);
        for sales in changes.chunk_by(|left, right| get_key(left) == get_key(right)) {
            sales.iter().for_each(|change| self.change_trade(change.index, change.new));
            self.update_seller(get_key(&sales[0]));
        }
        changes
    }

    /// Returns the changes, and the positions with waiting sales that the close debited.
    fn apply_decision(
        &mut self,
        (batch, shard): (&FrozenBatch, usize),
        decision: &ShardDecision,
        nets: &[Net],
    ) -> (Vec<StoreChange>, Vec<SlotKey>) {
        let mut changes = self.change_trades(decision.waiting.iter().copied());
        self.store.release_memory();

        let rolled = decision.rolled.iter();
        let mut rolled: Vec<_> =
            rolled.map(|it| (batch.shards[shard].get_record(shard, it.0 as usize), it.1)).collect();
        rolled.sort_unstable_by_key(|(record, _)| (record.book(), record.order()));
        let indexes = self.store.insert(&rolled, batch.batch_id());
        for (index, (record, blocker)) in indexes.into_iter().zip(rolled) {
            self.enqueue_trade(index);
            changes.push(StoreChange { index, record, old: None, new: Some(blocker) });
        }

        let debits = nets.iter().filter(|net| net.amount < 0);
        let mut debited: Vec<_> =
            debits.map(|net| SlotKey::new(get_book(net.asset), net.member)).collect();
        debited.retain(|key| self.find_seller(*key).is_some());
        self.notes = debited.iter().map(|key| (*key, Note::Debited)).collect();
        for key in &decision.unfinished {
            self.note_position(*key, Note::Changed);
        }
        (changes, debited)
    }
}

impl Backlog {
    /// Removes the waiting trades that `close` settles, and adds the trades of `batch` that it rolls.
    /// `close` must be of `batch` and this backlog, and neither may have changed since.
    pub fn apply(&mut self, batch: &FrozenBatch, close: &Close, parallelism: Parallelism) {
        let decision = &close.decision;
        assert_eq!(decision.batch_id, batch.batch_id(), "the close is of another batch");
        let parallelism = parallelism.limit_to(batch.count_trades() + self.count_trades());
        let member_count = batch.member_count().max(self.members.len());
        self.members.resize_with(member_count, BacklogMember::default);
        for (id, member) in iter_members(member_count).zip(&mut self.members) {
            member.is_noted = false;
            let first_age = convert_to_age(batch.batch_id());
            let earlier_count = self.edges.get_totals(id).trade_count.unsigned_abs();
            let outage = Outage { first_age, earlier_count };
            let is_staying_out = decision.staying_out.binary_search(&id).is_ok();
            member.outage = is_staying_out.then(|| member.outage.unwrap_or(outage));
        }
        self.sweep_cursor = decision.sweep_cursor;
        for (member, instrument) in &close.caches.verified {
            self.members[member.to_index()].unverified.remove(instrument.to_index());
        }
        for (shard, key, legs) in &close.caches.legs {
            self.shards[*shard].legs.insert(*key, legs.clone());
        }

        let inputs = self.shards.iter_mut().zip(0..).zip(&decision.shards);
        let results = batch.map_shards(
            parallelism,
            inputs.zip(&close.shards),
            |(((shard, index), decision), closed)| {
                shard.apply_decision((batch, index), decision, closed.transfers.nets())
            },
        );
        let mut changes = Vec::new();
        for (shard, (shard_changes, debited)) in results.into_iter().enumerate() {
            for key in debited {
                let instrument = get_instrument(shard, key.book.into());
                self.members[key.member.to_index()]
                    .unverified
                    .grow_and_insert(instrument.to_index());
            }
            changes.push(shard_changes);
        }
        let Self { shards, members, edges, .. } = self;
        update_members(
            (shards, members, edges),
            |shard| changes[shard].iter().copied(),
            parallelism,
        );
        let (actual, expected) = (self.edges.count_trades() as u64, close.counts.backlog_count);
        assert_eq!(actual, expected, "the close is of another backlog");
    }
}

/// Updates the totals and the cash queues. `iter_changes` returns those of one shard.
pub(super) fn update_members<Changes: Iterator<Item = StoreChange> + Clone>(
    (shards, members, edges): (&[BacklogShard], &mut [BacklogMember], &mut CashEdges),
    iter_changes: impl Fn(usize) -> Changes + Sync,
    parallelism: Parallelism,
) {
    let update_edges = || {
        for change in (0..shards.len()).flat_map(&iter_changes) {
            let sign = i32::from(change.new.is_some()) - i32::from(change.old.is_some());
            if sign != 0 {
                edges.update(&change.record, sign);
            }
        }
    };
    parallelism.join(update_edges, || {
        let member_count = members.len();
        let parts = parallelism.map(0..shards.len(), |shard| {
            group_member_changes(shard, iter_changes(shard), member_count)
        });
        parallelism.map(iter_members(member_count).zip(members), |(id, member)| {
            let new_sales = parts.iter().flat_map(|(_, new_sales)| new_sales.get(id));
            new_sales.for_each(|it| member.unverified.grow_and_insert(it.to_index()));
            let purchases = parts.iter().flat_map(|(purchases, _)| purchases.get(id));
            member.update_cash_queue(purchases.copied().partition(|it| it.is_joining), shards);
        });
    });
}

/// A purchase that joins or leaves its buyer's cash queue.
#[derive(Clone, Copy)]
struct QueueChange {
    order: u128,
    entry: Entry,
    is_joining: bool,
}

/// Returns the changes of the cash queues by buyer, and the instruments of the new waiting trades by seller.
fn group_member_changes(
    shard: usize,
    changes: impl Iterator<Item = StoreChange> + Clone,
    member_count: usize,
) -> (ByMember<QueueChange>, ByMember<AssetId>) {
    let purchases = changes.clone().filter(|it| [it.old, it.new].contains(&Some(Blocker::Cash)));
    let purchases = purchases.map(|StoreChange { index, record, new, .. }| {
        let entry = Entry { index, tag: shard as u16, debit: record.amount };
        let is_joining = new == Some(Blocker::Cash);
        (record.buyer(), QueueChange { order: record.order(), entry, is_joining })
    });
    let new_sales = changes.filter(|change| change.old.is_none()).map(|it| it.record);
    let new_sales = new_sales.map(|it| (it.seller(), get_instrument(shard, it.book())));
    (ByMember::new(member_count, purchases), ByMember::new(member_count, new_sales))
}

impl BacklogMember {
    fn update_cash_queue(
        &mut self,
        (mut joining, leaving): (Vec<QueueChange>, Vec<QueueChange>),
        shards: &[BacklogShard],
    ) {
        if leaving.len() == self.cash_queue.count_entries() {
            self.cash_queue = Default::default();
        } else {
            for QueueChange { order, entry, .. } in leaving {
                self.cash_queue.remove(entry.index, entry.tag, order);
            }
        }
        let get_order =
            |entry: &Entry| shards[usize::from(entry.tag)].store.get_record(entry.index).order();
        joining.sort_unstable_by_key(|change| change.order);
        for QueueChange { order, entry, .. } in joining {
            self.cash_queue.insert(entry, order, get_order);
        }
    }
}
