//! Moves many waiting trades back into a frozen batch, when a member can pay for them at once.
//!
//! A close loads waiting trades one at a time, through their queues, which costs about ten times as much
//! as netting a new trade. After a default that lasted, it is faster to net them all again. The close
//! then treats them like released trades: they are new, and keep their ages.

use std::sync::Mutex;

use kairn_protocol::{AssetId, MemberId};

use super::{Backlog, Entry, NO_DEBIT};
use crate::{
    Parallelism,
    close::{
        Blocker, EligibleTrade, FrozenBatch, edges::CashEdges, frozen::iter_members,
        inputs::Funding, record::Record,
    },
    cover::get_capped_cover,
};

/// A member's trades move if they are at least this many, and this part of the backlog, all of which
/// the move reads.
const MIN_MOVED_TRADES: usize = 1 << 15;
const MAX_BACKLOG_MULTIPLE: usize = 64;
/// The trades of an outage move unless the member lacks cash for this part of its purchases.
const MAX_DEFICIT_DIVISOR: i128 = 8;

/// Which waiting trades of one member move.
#[derive(Clone, Copy)]
struct Scope {
    /// Its purchases and sales of at least this age.
    min_age: u32,
    /// Its purchases that wait for cash.
    has_cash_queue: bool,
}

impl Backlog {
    /// Moves into `batch` the trades of each long outage that `funding` ends, and each long cash queue
    /// that it covers. Call it once, just before the close of `batch`, and then use the batch for
    /// nothing but that close: its positions include the moved trades.
    ///
    /// A trade moves for the outage in which it became eligible only, so a member that leaves and
    /// returns in turn causes no more work than its new trades do.
    pub fn move_recovered_trades(
        &mut self,
        batch: &mut FrozenBatch,
        funding: &Funding,
        parallelism: Parallelism,
    ) {
        let min_count = MIN_MOVED_TRADES.max(self.count_trades() / MAX_BACKLOG_MULTIPLE);
        let members = iter_members(self.members.len());
        let scopes =
            Vec::from_iter(members.map(|it| self.choose_scope(it, batch, funding, min_count)));
        if scopes.iter().any(|scope| scope.has_cash_queue || scope.min_age < u32::MAX) {
            self.move_records(batch, parallelism, |_, record, blocker| {
                let [buyer, seller] =
                    [record.buyer(), record.seller()].map(|it| scopes[it.to_index()]);
                record.age() >= buyer.min_age.min(seller.min_age)
                    || buyer.has_cash_queue && blocker == Blocker::Cash
            });
        }
    }

    /// Returns about the number of trades that would move if every outage ended.
    pub fn count_outage_trades(&self) -> usize {
        let counts =
            iter_members(self.members.len()).zip(&self.members).filter_map(|(id, member)| {
                Some(self.count_member_trades(id).saturating_sub(member.outage?.earlier_count)
                    as usize)
            });
        counts.filter(|count| *count >= MIN_MOVED_TRADES).sum::<usize>().min(self.count_trades())
    }

    /// Like [`Self::move_recovered_trades`], for the trades that `is_moved` accepts.
    pub fn move_trades(
        &mut self,
        batch: &mut FrozenBatch,
        parallelism: Parallelism,
        is_moved: impl Fn(&EligibleTrade) -> bool + Sync,
    ) {
        self.move_records(batch, parallelism, |shard, it, _| is_moved(&it.to_trade(shard)));
    }

    fn choose_scope(
        &self,
        member: MemberId,
        batch: &FrozenBatch,
        funding: &Funding,
        min_count: usize,
    ) -> Scope {
        let state = &self.members[member.to_index()];
        let cover = i128::from(get_capped_cover(funding.cover, member, AssetId::CASH));
        let [new, waiting] = [&batch.edges, &self.edges].map(|edges| edges.get_totals(member));
        let purchases = new.purchases + waiting.purchases;
        let deficit = purchases - cover - new.sales - waiting.sales;
        let may_settle = funding.is_readmission_enabled && funding.is_authorised[member.to_index()];
        let outage = state.outage.filter(|outage| {
            may_settle
                && self.count_member_trades(member) >= outage.earlier_count + min_count as u64
                && deficit <= purchases / MAX_DEFICIT_DIVISOR
        });
        let mut remaining = cover;
        let has_cash_queue = may_settle
            && state.cash_queue.count_entries() >= min_count
            && outage.is_none()
            && state.cash_queue.iter_group(0, NO_DEBIT).all(|Entry { debit, .. }| {
                remaining -= i128::from(debit);
                remaining >= 0
            });
        Scope { min_age: outage.map_or(u32::MAX, |outage| outage.first_age), has_cash_queue }
    }

    /// `is_moved` gets each trade with its shard and its blocker.
    fn move_records(
        &mut self,
        batch: &mut FrozenBatch,
        parallelism: Parallelism,
        is_moved: impl Fn(usize, &Record, Blocker) -> bool + Sync,
    ) {
        let parallelism = parallelism.limit_to(batch.count_trades() + self.count_trades());
        // Sums do not depend on the order in which the shards add to them.
        let edges = Mutex::new(CashEdges::default());
        batch.add_waiting_trades(self.shards.iter_mut(), parallelism, |index, shard| {
            let moved = shard.extract_trades(|record, blocker| is_moved(index, record, blocker));
            let mut shard_edges = CashEdges::default();
            moved.0.iter().for_each(|record| shard_edges.update(record, 1));
            edges.lock().expect("no shard has panicked").add_edges(&shard_edges, 1);
            moved
        });
        let edges = edges.into_inner().expect("no shard has panicked");
        self.edges.add_edges(&edges, -1);
        batch.edges.add_edges(&edges, 1);
        let shards = &self.shards;
        let is_stored =
            |entry: &Entry| shards[usize::from(entry.tag)].store.get_blocker(entry.index).is_some();
        let members = iter_members(self.members.len()).zip(&mut self.members);
        parallelism.map(members, |(id, member)| {
            if edges.get_totals(id).purchases > 0 {
                member.cash_queue.retain_entries(is_stored);
            }
        });
    }
}
