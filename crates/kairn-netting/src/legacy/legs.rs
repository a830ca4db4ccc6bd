//! Legs: each edge's net in one instrument. Exclusion reads these, and never a trade.
//! They are built only for the members that exclusion could make short of securities.

use std::hint::select_unpredictable;

use kairn_protocol::MemberId;

use crate::{
    Parallelism,
    grouping::{Grouped, take_prefix},
    legacy::{
        FrozenBatch,
        edges::{Edge, count_pairs, get_pair_index},
        liquidity::{Exposure, Liquidity},
        slots::Shard,
        trade_graph::{GraphTrade, TradeGraph},
    },
};

/// Packed, because the alignment of `i128` would add a third to its size.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed(4))]
pub(crate) struct Leg {
    /// The net quantity that the edge's lower member receives.
    pub quantity: i128,
    pub low_slot: u32,
    pub high_slot: u32,
}

impl Leg {
    /// Returns the slot of the edge's lower or higher member, and the quantity that it receives.
    #[inline]
    pub fn get_receipt(self, is_low: bool) -> (u32, i128) {
        if is_low { (self.low_slot, self.quantity) } else { (self.high_slot, -self.quantity) }
    }
}

/// The legs of the members that are not short yet, and whose sales may exceed their cover.
pub(crate) struct Legs {
    /// For each instrument shard: the slot at which it ends, and its legs grouped by edge.
    pub shards: Vec<(u32, Grouped<Leg>)>,
    /// For each slot, the sum of its debit edges or of its debits among these legs. It saturates,
    /// above any cover.
    pub worst_cases: Vec<u64>,
    /// By member that is not short yet: whether its worst case in any instrument exceeds its cover.
    pub are_securities_at_risk: Vec<bool>,
}

impl Legs {
    pub fn new(
        batch: &FrozenBatch,
        graph: &TradeGraph,
        liquidity: &Liquidity,
        exposure: &Exposure,
        parallelism: Parallelism,
    ) -> Self {
        let mut legs = Self {
            shards: Vec::new(),
            worst_cases: vec![0; batch.count_slots()],
            are_securities_at_risk: vec![false; batch.member_count()],
        };
        for (worst_case, totals) in legs.worst_cases.iter_mut().zip(&batch.cash_totals) {
            *worst_case = totals.worst_case.try_into().unwrap_or(u64::MAX);
        }
        let mut needs_legs = exposure.has_uncovered_sales.clone();
        exposure.short_slots.iter().for_each(|(_, member)| needs_legs[member.to_index()] = false);
        if !needs_legs.contains(&true) {
            return legs;
        }

        let mut unassigned = &mut legs.worst_cases[batch.member_count()..];
        let parts =
            batch.shards[1..].iter().map(|it| (it, take_prefix(&mut unassigned, it.nets.len())));
        legs.shards = parallelism.map(parts, |(shard, worst_cases)| {
            let trades = graph.get_shard_trades(shard);
            let legs = build_legs(trades, &needs_legs, &graph.edge_index, |slot, debit| {
                let worst_case = &mut worst_cases[slot as usize - shard.first_slot];
                *worst_case = worst_case.saturating_add(debit.try_into().unwrap_or(u64::MAX));
            });
            (shard.get_slot_range().end as u32, legs)
        });
        for (slot, member) in batch
            .shards
            .iter()
            .flat_map(|shard| &shard.members)
            .enumerate()
            .skip(batch.member_count())
        {
            legs.are_securities_at_risk[member.to_index()] |=
                legs.worst_cases[slot] > liquidity.get_cover(slot);
        }
        legs
    }

    /// Returns what the lower or higher member of an edge receives in its securities slot `slot`, if
    /// the edge has a leg there.
    pub fn find_receipt(&self, edge_index: usize, is_low: bool, slot: u32) -> Option<i128> {
        let (_, shard_legs) =
            self.shards.get(self.shards.partition_point(|(end, _)| *end <= slot))?;
        let legs = shard_legs.get(edge_index);
        let index = legs.binary_search_by_key(&slot, |leg| leg.get_receipt(is_low).0).ok()?;
        Some(legs[index].get_receipt(is_low).1)
    }
}

/// Finds edges by their members.
#[derive(Debug)]
pub(crate) struct EdgeIndex {
    edge_by_pair: Vec<u32>,
    edges_by_member: Grouped<u32>,
    edge_count: usize,
}

impl EdgeIndex {
    pub fn new(edges: &[Edge], member_count: usize) -> Self {
        let mut edge_by_pair = vec![u32::MAX; count_pairs(member_count)];
        for (edge, index) in edges.iter().zip(0..) {
            edge_by_pair[get_pair_index(edge.low, edge.high)] = index;
        }
        let ends = edges.iter().zip(0..).flat_map(|(edge, index)| {
            [(edge.low.to_index(), index), (edge.high.to_index(), index)]
        });
        let edges_by_member = Grouped::new(member_count, ends);
        Self { edge_by_pair, edges_by_member, edge_count: edges.len() }
    }

    /// Returns an index above all edges if the two members have none.
    pub fn get_edge(&self, first: MemberId, second: MemberId) -> usize {
        self.edge_by_pair[get_pair_index(first, second)] as usize
    }

    pub fn get_member_edges(&self, member: MemberId) -> &[u32] {
        self.edges_by_member.get(member.to_index())
    }
}

/// Returns the number of legs in the instruments of `shard`.
pub(crate) fn count_legs(batch: &FrozenBatch, shard: &Shard) -> usize {
    let mut last_asset_by_pair = vec![0u32; count_pairs(batch.member_count())];
    let mut leg_count = 0;
    for (asset, _) in shard.iter_assets() {
        batch.trades.visit_deliveries(asset, |delivery| {
            let last_asset =
                &mut last_asset_by_pair[get_pair_index(delivery.buyer, delivery.seller)];
            leg_count += usize::from(std::mem::replace(last_asset, asset.0) != asset.0);
        });
    }
    leg_count
}

/// Nets `trades`, which are in order of instrument, into legs, grouped by edge. It omits an edge unless
/// `needs_legs` is set for one of its members.
/// Calls `record_debit` with the delivering slot and the quantity of each leg.
fn build_legs(
    trades: &[GraphTrade],
    needs_legs: &[bool],
    edge_index: &EdgeIndex,
    mut record_debit: impl FnMut(u32, u128),
) -> Grouped<Leg> {
    const BLOCK_TRADES: usize = 512;
    let mut legs: Vec<(u32, Leg)> = Vec::with_capacity(trades.len());
    // For each edge: the `high_slot` and index of its latest leg. A slot identifies the instrument,
    // and slot 0 is cash, so the initial value matches no trade.
    let mut latest_legs = vec![(0u32, 0u32); edge_index.edge_count];
    for block in trades.chunks(BLOCK_TRADES) {
        // Adding to a spare zero leg avoids a branch on whether the leg is new.
        let mut leg_count = legs.len() as u32;
        legs.resize(legs.len() + block.len(), Default::default());
        for trade in block {
            if !(needs_legs[trade.buyer.to_index()] | needs_legs[trade.seller.to_index()]) {
                continue;
            }
            let edge = edge_index.edge_by_pair[get_pair_index(trade.buyer, trade.seller)];
            let quantity = trade.quantity as i64;
            let (quantity, low_slot, high_slot) = select_unpredictable(
                trade.buyer < trade.seller,
                (quantity, trade.buyer_slot, trade.seller_slot),
                (-quantity, trade.seller_slot, trade.buyer_slot),
            );
            let latest_leg = &mut latest_legs[edge as usize];
            let is_new = latest_leg.0 != high_slot;
            *latest_leg = (high_slot, select_unpredictable(is_new, leg_count, latest_leg.1));
            leg_count += u32::from(is_new);
            let leg = &mut legs[latest_leg.1 as usize];
            let quantity = leg.1.quantity + i128::from(quantity);
            *leg = (edge, Leg { quantity, low_slot, high_slot });
        }
        legs.truncate(leg_count as usize);
    }
    for &(_, Leg { quantity, low_slot, high_slot }) in &legs {
        record_debit(
            select_unpredictable(quantity < 0, low_slot, high_slot),
            quantity.unsigned_abs(),
        );
    }
    Grouped::new(edge_index.edge_count, legs.iter().map(|&(edge, leg)| (edge as usize, leg)))
}
