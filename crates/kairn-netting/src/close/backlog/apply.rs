//! Applies a close to the backlog.

use super::{Backlog, BacklogMember, BacklogShard, Entry, Note, Outage};
use crate::{
    Parallelism,
    close::{
        Blocker, Close, FrozenBatch,
        decision::ShardDecision,
        frozen::{SlotKey, iter_members},
        record::{Record, convert_to_age, get_book, get_instrument},
        transfers::Net,
    },
};

/// A stored trade whose blocker changed. `None` means that it did not, or does not, wait.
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
            let outage = Outage { first_age, earlier_count: member.summary.trade_count };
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
        let results =
            parallelism.map(inputs.zip(&close.shards), |(((shard, index), decision), closed)| {
                shard.apply_decision((batch, index), decision, closed.transfers.nets())
            });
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
        self.update_members(&changes, parallelism);
        for (member, summary) in self.members.iter().zip(&close.summaries) {
            assert_eq!(member.summary, *summary, "the close is of another backlog");
        }
    }

    /// Updates the totals and the cash queues. `changes` is by shard.
    pub(super) fn update_members(
        &mut self,
        changes: &[Vec<StoreChange>],
        parallelism: Parallelism,
    ) {
        // By member: the order and the entry of each purchase that leaves, and of each that joins.
        let mut cash_changes = vec![[Vec::new(), Vec::new()]; self.members.len()];
        for (shard, changes) in changes.iter().enumerate() {
            for change in changes {
                self.update_totals(shard, change);
                let StoreChange { index, ref record, old, new } = *change;
                if old == Some(Blocker::Cash) || new == Some(Blocker::Cash) {
                    let entry = Entry { index, tag: shard as u16, debit: record.amount };
                    let is_joining = new == Some(Blocker::Cash);
                    cash_changes[record.buyer().to_index()][usize::from(is_joining)]
                        .push((record.order(), entry));
                }
            }
        }
        let shards = &self.shards;
        let get_order =
            |entry: &Entry| shards[usize::from(entry.tag)].store.get_record(entry.index).order();
        let inputs = self.members.iter_mut().zip(cash_changes);
        let inputs = inputs.filter(|(_, lists)| lists.iter().any(|list| !list.is_empty()));
        parallelism.map(inputs, |(member, [leaving, mut joining])| {
            if leaving.len() == member.cash_queue.count_entries() {
                member.cash_queue = Default::default();
            } else {
                for (order, entry) in leaving {
                    member.cash_queue.remove(entry.index, entry.tag, order);
                }
            }
            joining.sort_unstable_by_key(|(order, _)| *order);
            for (order, entry) in joining {
                member.cash_queue.insert(entry, order, get_order);
            }
        });
    }

    pub(super) fn update_totals(&mut self, shard: usize, change: &StoreChange) {
        let StoreChange { ref record, old, new, .. } = *change;
        for party in [record.buyer(), record.seller()] {
            self.members[party.to_index()].summary.update(record.number, old, new);
        }
        if old.is_none() {
            let instrument = get_instrument(shard, record.book());
            self.members[record.seller().to_index()]
                .unverified
                .grow_and_insert(instrument.to_index());
            self.edges.update(record, 1);
        } else if new.is_none() {
            self.edges.update(record, -1);
        }
    }
}
