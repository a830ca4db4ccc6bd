//! The rolled trades that batches carry by reference, from rules 4.
//!
//! They are kept netted, per pair and instrument ([`nets`]), so they count in a batch's positions and
//! in exclusion ([`exposure`]) without being read. Each also waits in the queue of the position that
//! lacked cover for it ([`queue`]). A batch reads only the queues whose cover changed or that one of
//! its trades credits, and takes from each about as much as can be paid for ([`retry`]).
//! From rules 5, [`set_search`] finds those that this leaves out, with the help of [`trade_index`].
//!
//! Every result depends only on the trades, their queues, [`WaitingTrades::list_changes`] and
//! [`CoverChanges`], so the rest can be rebuilt from those. Hash tables are sorted before their order could show.

mod completion;
mod cover_changes;
mod exposure;
mod nets;
mod queue;
mod resolution;
mod retry;
mod set_search;
mod trade_index;

use std::collections::BTreeSet;

use hashbrown::HashMap;
use kairn_protocol::{AssetId, CarriedTotals, MemberId, Trade, TradeNumber};

pub(crate) use self::exposure::WaitingExposure;
pub use self::{
    cover_changes::CoverChanges,
    resolution::{BacklogRules, CarriedResolution, resolve_carrying_batch},
};
use self::{
    nets::MemberNets,
    queue::{Queue, QueueEntry},
    trade_index::{IndexKey, TradeIndex},
};
use crate::{
    legacy::{Cover, FrozenBatch, edges::get_pair_index},
    prefetch::{PREFETCH_COUNT, prefetch_values},
};

/// Returns the waiting trades that have the given ascending numbers.
pub type FindTrades<'a> = &'a dyn Fn(&[TradeNumber]) -> Vec<Trade>;

/// A member's position in an asset.
type PositionKey = (MemberId, AssetId);

/// The asset under which a buyer's [`QueueKind::Due`] trades are queued.
const DUE_QUEUE: AssetId = AssetId(u32::MAX);
/// Bounds the temporary memory of an update.
const MAX_UPDATE_TRADES: usize = 1 << 20;

/// What a trade waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueueKind {
    /// The next batch: it has not been tried since it was last withheld.
    Due,
    BuyerCash,
    SellerSecurities,
}

impl QueueKind {
    /// In the order of the discriminants.
    pub const ALL: [Self; 3] = [Self::Due, Self::BuyerCash, Self::SellerSecurities];

    /// Returns the queue of `trade`, and the size of its debit there.
    #[inline]
    fn get_debit(self, trade: &Trade) -> (PositionKey, u64) {
        match self {
            Self::Due => ((trade.buyer, DUE_QUEUE), 0),
            Self::BuyerCash => ((trade.buyer, AssetId::CASH), trade.amount),
            Self::SellerSecurities => ((trade.seller, trade.instrument), trade.quantity),
        }
    }
}

/// Returns the two positions that `trade` credits, with the sizes.
#[inline]
fn get_credits(trade: &Trade) -> [(PositionKey, u64); 2] {
    [
        ((trade.seller, AssetId::CASH), trade.amount),
        ((trade.buyer, trade.instrument), trade.quantity),
    ]
}

#[derive(Clone, Debug, Default)]
struct WaitingMember {
    nets: MemberNets,
    /// The trades that wait for this member's cover. No queue is empty.
    queues: HashMap<AssetId, Queue>,
    /// The assets whose queues the next batch reads.
    changed_assets: BTreeSet<AssetId>,
}

impl WaitingMember {
    /// Takes the trades whose counterparty `accept` accepts out of all queues.
    fn take_trades(&mut self, taken: &mut Vec<TradeNumber>, accept: impl Fn(MemberId) -> bool) {
        self.queues.retain(|_, queue| {
            queue.take_up_to_size(u128::MAX, taken, &accept);
            queue.count_trades() > 0
        });
    }
}

#[derive(Clone, Debug, Default)]
pub struct WaitingTrades {
    /// By member, like `indexes`. It grows on demand.
    members: Vec<WaitingMember>,
    indexes: Vec<TradeIndex>,
    pub cover_changes: CoverChanges,
}

impl WaitingTrades {
    pub fn add_trades(&mut self, trades: &[Trade], kinds: &[QueueKind]) {
        self.update_queues(trades, kinds, Queue::insert_entries);
        self.update_nets(trades, 1);
    }

    /// `kinds` are those with which `trades` were added.
    pub fn remove_trades(&mut self, trades: &[Trade], kinds: &[QueueKind]) {
        self.update_queues(trades, kinds, Queue::remove_entries);
        self.update_nets(trades, -1);
    }

    /// Makes the next batch read the queue of `member` in `asset`.
    pub fn mark_changed(&mut self, member: MemberId, asset: AssetId) {
        self.get_member_mut(member).changed_assets.insert(asset);
    }

    /// Makes the next batch read the queue in which `trade` waits.
    pub fn mark_queue_changed(&mut self, trade: &Trade, kind: QueueKind) {
        let ((member, asset), _) = kind.get_debit(trade);
        self.mark_changed(member, asset);
    }

    /// Must follow every change of a member's cover, which is now `cover`.
    #[inline]
    pub fn record_cover_change(&mut self, member: MemberId, asset: AssetId, cover: &impl Cover) {
        self.record_cover_increase(member, asset);
        if let Some(state) = self.members.get_mut(member.to_index()) {
            state.nets.record_cover_change(asset, || cover.get_cover(member, asset));
        }
    }

    /// A cheaper [`Self::record_cover_change`], for a cover that has not fallen.
    #[inline]
    pub fn record_cover_increase(&mut self, member: MemberId, asset: AssetId) {
        if let Some(state) = self.members.get_mut(member.to_index())
            && state.queues.contains_key(&asset)
        {
            state.changed_assets.insert(asset);
        }
        if self.cover_changes.is_some() && self.has_debits((member, asset)) {
            self.insert_cover_change(member, asset);
        }
    }

    /// Like [`Self::record_cover_change`], for every asset.
    pub fn record_account_change(&mut self, member: MemberId) {
        let Some(state) = self.members.get_mut(member.to_index()) else { return };
        state.changed_assets.extend(state.queues.keys());
        state.nets.record_account_change();
        if let Some(changes) = &mut self.cover_changes {
            // The length of `members` is not in a snapshot, so a member without trades adds nothing.
            let cash = (state.nets.gross_purchases > 0).then_some(AssetId::CASH);
            let assets = state.nets.iter_instruments().chain(cash);
            changes.extend(assets.map(|asset| (member, asset)));
        }
    }

    /// Returns, in ascending order, the queues that the next batch reads.
    pub fn list_changes(&self) -> Vec<(MemberId, AssetId)> {
        let changes = self.iter_members().flat_map(|(member, state)| {
            state.changed_assets.iter().map(move |asset| (member, *asset))
        });
        changes.collect()
    }

    pub fn has_changes(&self) -> bool {
        self.members.iter().any(|state| !state.changed_assets.is_empty())
    }

    pub fn count_trades(&self) -> u64 {
        self.members.iter().map(|state| state.nets.sale_count).sum()
    }

    pub fn get_totals(&self, member: MemberId) -> CarriedTotals {
        self.members.get(member.to_index()).map(|state| state.nets.totals).unwrap_or_default()
    }

    /// Returns the cash amount of the waiting purchases of `member`.
    pub fn gross_purchases(&self, member: MemberId) -> u128 {
        self.members.get(member.to_index()).map_or(0, |state| state.nets.gross_purchases)
    }

    /// Returns, by member, [`FrozenBatch::worst_case_cash`] of `batch` with the waiting trades.
    pub fn compute_worst_case_cash(&self, batch: &FrozenBatch) -> Vec<u128> {
        let mut worst_cases: Vec<_> = batch.cash_totals.iter().map(|it| it.worst_case).collect();
        for (low, high, waiting_cash, new_cash) in self.iter_edges(batch) {
            let new_cash = new_cash.unwrap_or(0);
            let get_payer = |cash: i128| if cash < 0 { low.to_index() } else { high.to_index() };
            worst_cases[get_payer(new_cash)] -= new_cash.unsigned_abs();
            let cash = new_cash + waiting_cash;
            worst_cases[get_payer(cash)] += cash.unsigned_abs();
        }
        worst_cases
    }

    /// Returns the numbers of edges and of legs that the waiting trades add to those of `batch`.
    pub fn count_added_edges_and_legs(&self, batch: &FrozenBatch) -> (u64, u64) {
        let mut is_shared = vec![false; crate::legacy::edges::count_pairs(batch.member_count())];
        let mut edge_count = 0;
        for (low, high, _, new_cash) in self.iter_edges(batch) {
            is_shared[get_pair_index(low, high)] = new_cash.is_some();
            edge_count += u64::from(new_cash.is_none());
        }
        let get_nets = |member: MemberId| &self.members[member.to_index()].nets;
        let mut last_asset_by_pair = vec![AssetId::CASH; is_shared.len()];
        let mut leg_count = self.members.iter().map(|it| it.nets.leg_count).sum::<u64>() / 2;
        let mut keys_by_member = vec![Vec::new(); self.members.len()];
        for (asset, _) in batch.shards[1..].iter().flat_map(|shard| shard.iter_assets()) {
            batch.trades.visit_deliveries(asset, |delivery| {
                let (mut first, mut second) = (delivery.buyer, delivery.seller);
                let pair = get_pair_index(first, second);
                if is_shared[pair]
                    && std::mem::replace(&mut last_asset_by_pair[pair], asset) != asset
                {
                    // The member with fewer legs has shorter lists to search.
                    if get_nets(first).leg_count > get_nets(second).leg_count {
                        (first, second) = (second, first);
                    }
                    keys_by_member[first.to_index()].push((asset, second));
                }
            });
        }
        for (WaitingMember { nets, .. }, keys) in self.members.iter().zip(keys_by_member) {
            for keys in keys.chunks(PREFETCH_COUNT) {
                nets.prefetch_legs(keys.iter().copied());
                leg_count -= keys.iter().filter(|key| nets.has_leg(key.0, key.1)).count() as u64;
            }
        }
        (edge_count, leg_count)
    }

    /// Returns each pair with waiting trades: its lower and higher member, and the net cash that the
    /// lower receives from those trades and, if it has the edge, from `batch`.
    fn iter_edges(
        &self,
        batch: &FrozenBatch,
    ) -> impl Iterator<Item = (MemberId, MemberId, i128, Option<i128>)> {
        let pairs = self.iter_members().flat_map(|(high, state)| {
            state.nets.pairs.range(..high).map(move |(low, pair)| (*low, high, -pair.cash))
        });
        let mut edges = batch.edges.iter().peekable();
        pairs.map(move |(low, high, cash)| {
            while edges.next_if(|edge| (edge.high, edge.low) < (high, low)).is_some() {}
            let edge = edges.next_if(|edge| (edge.high, edge.low) == (high, low));
            (low, high, cash, edge.map(|edge| edge.cash))
        })
    }

    fn iter_members(&self) -> impl Iterator<Item = (MemberId, &WaitingMember)> {
        (0..).map(MemberId).zip(&self.members)
    }

    fn extend_members(&mut self, member_count: usize) {
        self.members.resize_with(self.members.len().max(member_count), Default::default);
        self.indexes.resize_with(self.members.len(), Default::default);
    }

    fn get_queue(&self, (member, asset): PositionKey) -> Option<&Queue> {
        self.members[member.to_index()].queues.get(&asset)
    }

    fn get_member_mut(&mut self, member: MemberId) -> &mut WaitingMember {
        self.extend_members(member.to_index() + 1);
        &mut self.members[member.to_index()]
    }

    /// Applies `change` to a queue if it exists, and removes the queue if it is then empty.
    #[inline]
    fn change_queue(
        &mut self,
        (member, asset): PositionKey,
        change: impl FnOnce(&mut Queue, &MemberNets),
    ) {
        let WaitingMember { queues, nets, .. } = &mut self.members[member.to_index()];
        let Some(queue) = queues.get_mut(&asset) else { return };
        change(queue, nets);
        if queue.count_trades() == 0 {
            queues.remove(&asset);
        }
    }

    fn update_queues(
        &mut self,
        trades: &[Trade],
        kinds: &[QueueKind],
        update: fn(&mut Queue, &[QueueEntry]),
    ) {
        assert_eq!(trades.len(), kinds.len(), "expected one kind per trade");
        for (trades, kinds) in trades.chunks(MAX_UPDATE_TRADES).zip(kinds.chunks(MAX_UPDATE_TRADES))
        {
            let entries =
                trades.iter().zip(kinds).map(|(trade, kind)| QueueEntry::new(trade, *kind));
            let mut entries: Vec<_> = entries.collect();
            entries.sort_unstable();
            for entries in entries.chunk_by(|left, right| left.position == right.position) {
                let position @ (member, asset) = entries[0].position;
                self.get_member_mut(member).queues.entry(asset).or_default();
                self.change_queue(position, |queue, _| update(queue, entries));
            }
        }
    }

    /// Adds `trades` to the nets and indexes of both parties if `sign` is 1, or subtracts them if it is -1.
    fn update_nets(&mut self, trades: &[Trade], sign: i32) {
        for trades in trades.chunks(MAX_UPDATE_TRADES) {
            // In this order, consecutive updates touch the same nodes of a member's legs.
            let keys = trades.iter().zip(0u64..).flat_map(|(trade, index)| {
                let key = u64::from(trade.instrument.0) << MAX_UPDATE_TRADES.ilog2() | index;
                [trade.buyer, trade.seller].map(|member| u64::from(member.0) << 48 | key)
            });
            let mut keys: Vec<_> = keys.collect();
            keys.sort_unstable();
            let get_trade = |key: &u64| &trades[*key as usize % MAX_UPDATE_TRADES];
            let mut block = Vec::with_capacity(PREFETCH_COUNT);
            let keys_by_member = keys.chunk_by(|left, right| left >> 48 == right >> 48);
            for keys in keys_by_member.flat_map(|keys| keys.chunks(PREFETCH_COUNT)) {
                let member = MemberId((keys[0] >> 48) as u16);
                let nets = &mut self.get_member_mut(member).nets;
                prefetch_values(keys.iter().map(|key| get_trade(key).buyer));
                block.clear();
                block.extend(keys.iter().map(|key| get_trade(key).to_terms(member)));
                nets.prefetch_legs(
                    block.iter().map(|terms| (terms.instrument, terms.counterparty)),
                );
                prefetch_values(block.iter().map(|terms| nets.get_worst_case(terms.instrument)));
                block.iter().for_each(|terms| nets.add_trade(terms, sign));
                let index = &mut self.indexes[member.to_index()];
                for key in keys.iter().map(|key| IndexKey::new(get_trade(key), member)) {
                    _ = if sign > 0 { index.insert(key) } else { index.remove(&key) };
                }
            }
        }
    }

    /// Subtracts `taken`, which have just left their queues, from the nets. If most trades left, it
    /// nets the others again instead.
    fn subtract_taken_trades(&mut self, taken: &[Trade], find_trades: FindTrades) {
        if 2 * taken.len() as u64 <= self.count_trades() {
            return self.update_nets(taken, -1);
        }
        let mut numbers = Vec::new();
        self.indexes.fill(TradeIndex::new());
        for state in &mut self.members {
            state.nets = MemberNets::default();
            numbers.extend(state.queues.values().flat_map(Queue::iter_numbers));
        }
        numbers.sort_unstable();
        self.update_nets(&find_trades(&numbers), 1);
    }
}
