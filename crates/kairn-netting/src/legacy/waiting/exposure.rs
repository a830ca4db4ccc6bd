//! What the waiting trades add to exclusion: their cash edges, and the legs of each position that can
//! go short. No trade is read, and no leg of a member after its first shortfall.

use std::hint::select_unpredictable;

use itertools::{EitherOrBoth, Itertools};
use kairn_protocol::{AssetId, MemberId};

use super::{WaitingTrades, nets::MemberNets};
use crate::{
    Parallelism,
    grouping::{MemberValues, group_by_member},
    legacy::{
        Cover, FrozenBatch,
        funding::get_capped_cover,
        legs::Legs,
        liquidity::{Exposure, Liquidity},
        slots::Shard,
        trade_graph::TradeGraph,
    },
    prefetch::PREFETCH_COUNT,
};

/// What `member` receives in `slot` from its waiting trades with one counterparty.
#[derive(Clone, Copy)]
pub(crate) struct WaitingReceipt {
    pub size: i128,
    pub slot: u32,
    pub member: MemberId,
    /// Whether the batch's own trades have the same edge or leg.
    pub is_shared: bool,
}

#[derive(Default)]
pub(crate) struct WaitingExposure {
    /// By counterparty.
    pub receipts: Vec<Vec<WaitingReceipt>>,
    /// The positions that only waiting trades have. Their slots follow those of the batch.
    pub extra_slots: Vec<(MemberId, AssetId)>,
    /// Cover less worst case, for each slot whose waiting trades matter.
    pub margins: Vec<(u32, i128)>,
    /// The input of [`Self::add_legs`].
    uncovered_positions: Vec<UncoveredPosition>,
}

/// A position whose cover is less than its waiting debit legs plus its gross sales in the batch.
struct UncoveredPosition {
    member: MemberId,
    asset: AssetId,
    slot: u32,
    /// Cover less the waiting debit legs.
    margin: i128,
}

#[derive(Clone, Copy)]
struct AssetSlot {
    asset: AssetId,
    slot: u32,
    /// The least worst case of the waiting trades with which the slot can go short, or `NO_DEBIT`.
    min_uncovered_debit: u64,
}

/// Exceeds every cover, and marks a slot without a sale in the batch.
const NO_DEBIT: u64 = u64::MAX;

/// Each slot of a shard.
struct AssetSlots<'a> {
    shard: &'a Shard,
    graph: &'a TradeGraph,
    liquidity: &'a Liquidity,
}

impl MemberValues for AssetSlots<'_> {
    type Value = AssetSlot;

    const PLACEHOLDER: Self::Value =
        AssetSlot { asset: AssetId::CASH, slot: 0, min_uncovered_debit: 0 };

    #[inline]
    fn visit_values(&self, mut visit: impl FnMut(usize, Self::Value)) {
        for (asset, offsets) in self.shard.iter_assets() {
            for offset in offsets {
                let slot = self.shard.first_slot + offset;
                let gross_sales = self.graph.gross_sales[slot];
                let limit = (self.liquidity.get_cover(slot) + 1).saturating_sub(gross_sales);
                let min_uncovered_debit = select_unpredictable(gross_sales == 0, NO_DEBIT, limit);
                let value = AssetSlot { asset, slot: slot as u32, min_uncovered_debit };
                visit(self.shard.members[offset].to_index(), value);
            }
        }
    }
}

impl WaitingExposure {
    /// Also adds the waiting trades to `liquidity` and `exposure`, which describe `batch`.
    /// [`Self::add_legs`] completes the result.
    pub(super) fn new(
        waiting: &mut WaitingTrades,
        (batch, graph): (&FrozenBatch, &TradeGraph),
        (liquidity, exposure): (&mut Liquidity, &mut Exposure),
        cover: &impl Cover,
        parallelism: Parallelism,
    ) -> Self {
        let member_count = batch.member_count();
        let mut result = Self { receipts: vec![Vec::new(); member_count], ..Self::default() };
        for (low, high, cash, new_cash) in waiting.iter_edges(batch) {
            for (member, counterparty, size) in [(low, high, cash), (high, low, -cash)] {
                let (slot, is_shared) = (member.0.into(), new_cash.is_some());
                let receipt = WaitingReceipt { size, slot, member, is_shared };
                result.receipts[counterparty.to_index()].push(receipt);
            }
        }
        let has_trades = |member| waiting.get_totals(member).trade_count > 0;
        exposure.short_slots.retain(|(_, member)| !has_trades(*member));

        let worst_case_cash = waiting.compute_worst_case_cash(batch);
        let shards: Vec<_> =
            batch.shards[1..].iter().map(|shard| AssetSlots { shard, graph, liquidity }).collect();
        let slots = group_by_member(&shards, member_count, parallelism);
        for (index, (state, slots)) in waiting.members.iter_mut().zip(slots).enumerate() {
            let (member, nets) = (MemberId(index as u16), &mut state.nets);
            if nets.totals.trade_count == 0 {
                nets.at_risk_assets.clear();
                continue;
            }
            let cash_cover = i128::from(get_capped_cover(cover, member, AssetId::CASH));
            liquidity.slacks[index] = cash_cover + batch.cash_totals[index].net + nets.totals.cash;
            result.margins.push((index as u32, cash_cover - worst_case_cash[index] as i128));
            let position_count = result.uncovered_positions.len();
            let short_slot = match liquidity.slacks[index] {
                ..0 => Some(index as u32),
                _ => result.add_instruments((member, nets), &slots, graph, liquidity, cover),
            };
            exposure.short_slots.extend(short_slot.map(|slot| (slot, member)));
            exposure.has_uncovered_sales[index] |=
                result.uncovered_positions.len() > position_count;
            if short_slot.is_some() {
                // The first round excludes the member, so nothing reads its legs.
                result.uncovered_positions.truncate(position_count);
            }
        }
        result
    }

    /// Adds the waiting legs of each position that can go short, given the batch's own `legs`.
    pub(super) fn add_legs(
        &mut self,
        waiting: &WaitingTrades,
        graph: &TradeGraph,
        legs: &mut Legs,
    ) {
        for position in std::mem::take(&mut self.uncovered_positions) {
            let UncoveredPosition { member, asset, slot, mut margin } = position;
            let new_worst_case = legs.worst_cases.get(slot as usize).copied().unwrap_or(0);
            margin -= i128::from(new_worst_case);
            if margin >= 0 {
                continue;
            }
            for (counterparty, size) in waiting.members[member.to_index()].nets.iter_legs(asset) {
                let edge_index = graph.edge_index.get_edge(member, counterparty);
                let new_size = legs.find_receipt(edge_index, member < counterparty, slot);
                // Opposite parts of one leg offset each other, unless the worst case has saturated.
                if let Some(new_size) = new_size.filter(|it| (*it < 0) != (size < 0))
                    && new_worst_case < u64::MAX
                {
                    margin += new_size.abs().min(size.abs());
                }
                let receipt = WaitingReceipt { size, slot, member, is_shared: new_size.is_some() };
                self.receipts[counterparty.to_index()].push(receipt);
            }
            self.margins.push((slot, margin));
            legs.are_securities_at_risk[member.to_index()] = true;
        }
    }

    /// Adds the instruments of one member in ascending order, until it returns a slot that is short.
    fn add_instruments(
        &mut self,
        (member, nets): (MemberId, &mut MemberNets),
        slots: &[AssetSlot],
        graph: &TradeGraph,
        liquidity: &mut Liquidity,
        cover: &impl Cover,
    ) -> Option<u32> {
        let mut covered_assets = Vec::new();
        let at_risk_assets = nets.at_risk_assets.ones().map(|index| AssetId(index as u32));
        let slots =
            slots.chunks(PREFETCH_COUNT).flat_map(|block| select_slots_at_risk(block, nets));
        let mut positions =
            slots.merge_join_by(at_risk_assets, |slot, asset| slot.asset.cmp(asset));
        let short_slot = positions.find_map(|position| {
            let (asset, slot) = match position {
                EitherOrBoth::Left(it) | EitherOrBoth::Both(it, _) => {
                    (it.asset, Some(it.slot as usize))
                }
                EitherOrBoth::Right(asset) => (asset, None),
            };
            let gross_sales = slot.map_or(0, |slot| graph.gross_sales[slot]);
            let cover = i128::from(match slot.filter(|_| gross_sales > 0) {
                Some(debited_slot) => liquidity.get_cover(debited_slot),
                None => get_capped_cover(cover, member, asset),
            });
            let margin = cover - nets.get_worst_case(asset);
            if margin >= 0 && position.has_right() {
                covered_assets.push(asset);
            }
            if margin >= gross_sales.into() {
                return None;
            }

            let new_net = slot.map_or(0, |slot| liquidity.get_net(slot));
            let slot = slot.unwrap_or_else(|| {
                self.extra_slots.push((member, asset));
                liquidity.slacks.push(0);
                liquidity.slacks.len() - 1
            }) as u32;
            let slack = cover + new_net + nets.iter_legs(asset).map(|(_, size)| size).sum::<i128>();
            liquidity.slacks[slot as usize] = slack;
            self.uncovered_positions.push(UncoveredPosition { member, asset, slot, margin });
            (slack < 0).then_some(slot)
        });
        covered_assets.iter().for_each(|asset| nets.at_risk_assets.remove(asset.to_index()));
        short_slot
    }
}

/// Returns those of at most `PREFETCH_COUNT` slots whose cover may be less than their worst case. Its
/// loops have no unpredictable branch between the lookups, so their cache misses overlap.
#[inline]
fn select_slots_at_risk<'a>(
    slots: &'a [AssetSlot],
    nets: &MemberNets,
) -> impl Iterator<Item = &'a AssetSlot> + use<'a> {
    const { assert!(PREFETCH_COUNT <= u64::BITS as usize) };
    let (mut debit_mask, mut risk_mask) = (0, 0);
    for (index, slot) in slots.iter().enumerate() {
        debit_mask |= u64::from(slot.min_uncovered_debit != NO_DEBIT) << index;
        risk_mask |= u64::from(nets.at_risk_assets.contains(slot.asset.to_index())) << index;
    }
    for index in iter_set_bits(debit_mask) {
        let AssetSlot { asset, min_uncovered_debit, .. } = slots[index];
        risk_mask |= u64::from(nets.get_worst_case(asset) >= min_uncovered_debit.into()) << index;
    }
    iter_set_bits(risk_mask).map(|index| &slots[index])
}

#[inline]
fn iter_set_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = mask.trailing_zeros() as usize;
        mask &= mask.checked_sub(1)?;
        Some(index)
    })
}
