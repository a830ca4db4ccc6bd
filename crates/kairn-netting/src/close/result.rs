//! The result of a close, built once from the decision.

use std::{
    hint::select_unpredictable,
    sync::{Arc, OnceLock},
};

use itertools::Itertools;
use kairn_protocol::{AssetId, BatchCounts, MemberId, Trade, TradeNumber};

use super::{
    Backlog, Blocker, ByMember, Decision, EligibleTrade, FrozenBatch, InvalidDecision, Transfers,
    decision::{ShardDecision, check_net},
    exclusion::CacheUpdates,
    frozen::{Item, iter_members},
    selection::ShardState,
};
use crate::{Cover, Parallelism, cover::get_capped_cover, prefetch::PREFETCH_COUNT};

/// A new trade that rolled, a waiting trade that settled, or a waiting trade with another blocker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TradeChange {
    pub number: TradeNumber,
    /// `None` if the trade settled.
    pub blocker: Option<Blocker>,
    /// `None` if the trade is new.
    pub old_blocker: Option<Blocker>,
    pub buyer: MemberId,
    pub seller: MemberId,
}

impl TradeChange {
    #[inline]
    fn new(item: &Item, old_blocker: Option<Blocker>, blocker: Option<Blocker>) -> Self {
        Self { number: item.number, blocker, old_blocker, buyer: item.buyer, seller: item.seller }
    }
}

/// One shard's part of every member's statement.
#[derive(Debug)]
pub struct ClosedShard {
    pub transfers: Arc<Transfers>,
    /// Whether `transfers` are those of the prepared close, so that their encodings and digests are too.
    pub is_reused: bool,
    pub trade_changes: Vec<TradeChange>,
    /// The indexes of `trade_changes`, in ascending order of number. The first lookup builds it.
    sorted_indexes: OnceLock<Vec<u32>>,
}

impl ClosedShard {
    /// Like [`Close::find_change`], for a trade of this shard.
    pub fn find_change(&self, number: TradeNumber) -> Option<&TradeChange> {
        let get_number = |index: &u32| self.trade_changes[*index as usize].number;
        let indexes = self.sorted_indexes.get_or_init(|| {
            (0..self.trade_changes.len() as u32).sorted_by_cached_key(get_number).collect()
        });
        let offset = indexes.binary_search_by_key(&number, get_number).ok()?;
        Some(&self.trade_changes[indexes[offset] as usize])
    }
}

/// The outcome of a batch. Every debit in it is covered, and each asset's transfers sum to zero.
/// A new trade settles unless it was withdrawn or a [`TradeChange`] names it.
#[derive(Debug)]
pub struct Close {
    pub decision: Decision,
    pub cash_transfers: Transfers,
    pub shards: Vec<ClosedShard>,
    /// It counts new and waiting trades, and no withdrawn ones. `edge_count` and `leg_count` are
    /// those of the frozen trades. The caller sets `cancelled_count`.
    pub counts: BatchCounts,
    pub(super) caches: CacheUpdates,
}

impl Close {
    /// Returns the change of the trade with `number`, if it has one.
    pub fn find_change(&self, number: TradeNumber) -> Option<&TradeChange> {
        self.shards.iter().find_map(|shard| shard.find_change(number))
    }

    /// Returns the counterparty and the amount of each trade of [`Self::iter_settled`], by submitter.
    pub fn group_settled(
        &self,
        shard: usize,
        batch: &FrozenBatch,
        backlog: &Backlog,
    ) -> ByMember<(MemberId, u64)> {
        let settled = self.iter_settled(shard, batch, backlog).map(|eligible| {
            let Trade { buyer, seller, amount, .. } = eligible.trade;
            let submitter = select_unpredictable(eligible.is_submitted_by_buyer, buyer, seller);
            (submitter, (MemberId(buyer.0 ^ seller.0 ^ submitter.0), amount))
        });
        let mut trades = Vec::with_capacity(batch.shards[shard].items.len());
        settled.for_each(|trade| trades.push(trade));
        ByMember::new(batch.member_count(), trades.iter().copied())
    }

    /// Returns the new and then the waiting trades of `shard` that settle. Call it before
    /// [`Backlog::apply`], with the batch and the backlog of this close.
    pub fn iter_settled<'a>(
        &'a self,
        shard: usize,
        batch: &'a FrozenBatch,
        backlog: &'a Backlog,
    ) -> impl Iterator<Item = EligibleTrade> {
        let (frozen, decision) = (&batch.shards[shard], &self.decision.shards[shard]);
        let mut rolled = decision.rolled.iter().peekable();
        let new = (0..frozen.items.len()).filter(move |index| {
            rolled.next_if(|it| it.0 as usize == *index).is_none()
                && !frozen.withdrawn.contains(*index)
        });
        let store = &backlog.shards[shard].store;
        let waiting = decision.waiting.iter().filter(|(_, blocker)| blocker.is_none());
        let waiting = waiting.map(move |(index, _)| store.get_record(*index).to_trade(shard));
        new.map(move |index| frozen.get_trade(shard, index)).chain(waiting)
    }
}

/// What a shard's decision changes from the outcome in which exactly the new trades settle.
#[derive(Default)]
struct ShardTotals {
    /// By member. It is empty if the shard has no change.
    cash: Vec<i128>,
    settled_count: i64,
    settled_value: i128,
}

fn list_trade_changes(
    shard: &ShardState,
    decision: &ShardDecision,
    member_count: usize,
) -> (Vec<TradeChange>, ShardTotals) {
    let rolled = decision.rolled.iter().map(|&(index, blocker)| (index, None, Some(blocker)));
    let waiting = shard.iter_waiting_changes().map(|(index, old, new)| (index, Some(old), new));
    let moved = &shard.frozen.old_blockers;
    let mut changes =
        Vec::with_capacity(decision.rolled.len().max(moved.len()) + decision.waiting.len());
    let mut totals = ShardTotals::default();
    if decision.rolled.len() + decision.waiting.len() > 0 {
        totals.cash = vec![0; member_count];
    }
    let mut later_items = decision.rolled.iter().skip(PREFETCH_COUNT / 4);
    for (index, old, new) in rolled.chain(waiting) {
        later_items.next().inspect(|it| shard.prefetch_item(it.0));
        let item = shard.get_item(index);
        let sign = i64::from(old.is_some()) - i64::from(new.is_some());
        let amount = i128::from(sign) * i128::from(item.amount);
        totals.settled_count += sign;
        totals.settled_value += amount;
        for (party, receipt) in [(item.buyer, -amount), (item.seller, amount)] {
            totals.cash[party.to_index()] += receipt;
        }
        if moved.get(index as usize).is_none_or(Option::is_none) {
            changes.push(TradeChange::new(item, old, new));
        }
    }
    // The totals count a moved trade as a new one, and its parties as a waiting one.
    for ((item, old), state) in shard.frozen.items.iter().zip(moved).zip(&shard.states) {
        if old.is_some() && *old != state.get_blocker() {
            changes.push(TradeChange::new(item, *old, state.get_blocker()));
        }
    }
    (changes, totals)
}

/// `shards` have the selection that `decision` describes.
pub(super) fn build_close(
    (batch, backlog, cover): (&FrozenBatch, &Backlog, &dyn Cover),
    shards: Vec<ShardState>,
    decision: Decision,
    prepared: Option<&Close>,
    parallelism: Parallelism,
) -> Result<Close, InvalidDecision> {
    let member_count = batch.member_count();
    let inputs = shards.into_iter().zip(&decision.shards);
    let results = batch.map_shards(parallelism, inputs, |(shard, decision)| {
        let nets = shard.list_nets()?;
        let prepared = prepared.map(|close| &close.shards[shard.index].transfers);
        let reused = prepared.filter(|transfers| transfers.nets() == nets).cloned();
        let is_reused = reused.is_some();
        let transfers = reused.unwrap_or_else(|| Arc::new(Transfers::new(nets, member_count)));
        let (trade_changes, totals) = list_trade_changes(&shard, decision, member_count);
        let sorted_indexes = OnceLock::new();
        Ok((ClosedShard { transfers, is_reused, trade_changes, sorted_indexes }, totals))
    });
    let (shards, totals): (Vec<_>, Vec<_>) = results.into_iter().collect::<Result<_, _>>()?;

    let mut cash_nets = Vec::new();
    let changed: Vec<_> = totals.iter().filter(|totals| !totals.cash.is_empty()).collect();
    for member in iter_members(member_count) {
        let new = batch.edges.get_totals(member);
        let change: i128 = changed.iter().map(|totals| totals.cash[member.to_index()]).sum();
        let cover = get_capped_cover(cover, member, AssetId::CASH);
        let net = check_net(member, AssetId::CASH, cover, new.sales - new.purchases + change)?;
        cash_nets.extend((net.amount != 0).then_some(net));
    }
    let cash_transfers = Transfers::new(cash_nets, member_count);

    let transfers = shards.iter().map(|shard| &*shard.transfers).chain([&cash_transfers]);
    let (new_count, retried_count) = (batch.count_trades() as u64, backlog.count_trades() as u64);
    let settled_count = new_count.strict_add_signed(totals.iter().map(|it| it.settled_count).sum());
    let (new_value, rolled_count) =
        (batch.edges.sum_amounts(), new_count + retried_count - settled_count);
    let counts = BatchCounts {
        trade_count: new_count + retried_count,
        retried_count: retried_count + batch.moved_count,
        edge_count: batch.edge_count,
        leg_count: batch.leg_count,
        settled_count,
        rolled_count,
        transfer_count: transfers.clone().map(|transfers| transfers.count).sum(),
        transfer_lower_bound: transfers.map(|transfers| transfers.lower_bound).sum(),
        excluded_count: decision.exclusions.len() as u64,
        exclusion_rounds: decision.exclusions.last().map_or(0, |last| last.round.into()),
        exclusion_edge_visits: decision.work.edge_visits,
        exclusion_leg_visits: decision.work.leg_visits,
        readmission_trade_visits: decision.work.trade_visits,
        backlog_count: rolled_count,
        value: new_value + backlog.edges.sum_amounts(),
        settled_value: new_value.strict_add_signed(totals.iter().map(|it| it.settled_value).sum()),
        ..BatchCounts::default()
    };
    Ok(Close { decision, cash_transfers, shards, counts, caches: CacheUpdates::default() })
}
