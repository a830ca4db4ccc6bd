//! What the waiting trades add to exclusion: their cash edges, and the legs of each position that can
//! go short. No trade is read, and no leg of a member after its first shortfall.

use itertools::{EitherOrBoth, Itertools};
use kairn_protocol::{AssetId, MemberId};

use super::{
    WaitingTrades,
    nets::{MemberNets, sum_debits},
};
use crate::{
    Cover, FrozenBatch, Parallelism,
    funding::get_capped_cover,
    grouping::{MemberValues, group_by_member},
    liquidity::{Exposure, Liquidity},
    slots::Shard,
    trade_graph::TradeGraph,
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
}

/// Each slot of a shard, with its asset.
struct AssetSlots<'a>(&'a Shard);

impl MemberValues for AssetSlots<'_> {
    type Value = (AssetId, u32);

    const PLACEHOLDER: Self::Value = (AssetId::CASH, 0);

    #[inline]
    fn visit_values(&self, mut visit: impl FnMut(usize, Self::Value)) {
        for (asset, offsets) in self.0.iter_assets() {
            for offset in offsets {
                let slot = (self.0.first_slot + offset) as u32;
                visit(self.0.members[offset].to_index(), (asset, slot));
            }
        }
    }
}

impl WaitingExposure {
    /// Also adds the waiting trades to `liquidity` and `exposure`, which describe `batch`.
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
        let shards: Vec<_> = batch.shards[1..].iter().map(AssetSlots).collect();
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
            let margin_count = result.margins.len();
            let short_slot = match liquidity.slacks[index] {
                ..0 => Some(index as u32),
                _ => result.add_instruments((member, nets), &slots, graph, liquidity, cover),
            };
            exposure.short_slots.extend(short_slot.map(|slot| (slot, member)));
            exposure.are_securities_at_risk[index] |= result.margins.len() > margin_count;
        }
        result
    }

    /// Adds the instruments of one member in ascending order, until it returns a slot that is short.
    fn add_instruments(
        &mut self,
        (member, nets): (MemberId, &mut MemberNets),
        slots: &[(AssetId, u32)],
        graph: &TradeGraph,
        liquidity: &mut Liquidity,
        cover: &impl Cover,
    ) -> Option<u32> {
        let (mut legs, mut covered_assets) = (Vec::new(), Vec::new());
        let at_risk_assets = nets.at_risk_assets.ones().map(|index| AssetId(index as u32));
        let mut positions =
            slots.iter().merge_join_by(at_risk_assets, |slot, asset| slot.0.cmp(asset));
        let short_slot = positions.find_map(|position| {
            let (asset, slot) = match position {
                EitherOrBoth::Left(it) | EitherOrBoth::Both(it, _) => (it.0, Some(it.1 as usize)),
                EitherOrBoth::Right(asset) => (asset, None),
            };
            let new_worst_case = slot.map_or(0, |slot| graph.worst_cases[slot]);
            if new_worst_case == 0 && !position.has_right() {
                return None;
            }
            legs.clear();
            legs.extend(nets.iter_legs(asset));
            let cover = i128::from(match slot.filter(|_| new_worst_case > 0) {
                Some(debited_slot) => liquidity.get_cover(debited_slot),
                None => get_capped_cover(cover, member, asset),
            });
            let mut margin = cover - sum_debits(legs.iter().copied());
            if margin >= 0 && position.has_right() {
                covered_assets.push(asset);
            }
            margin -= i128::from(new_worst_case);
            if margin >= 0 {
                return None;
            }

            let new_net = slot.map_or(0, |slot| liquidity.get_net(slot));
            let slot = slot.unwrap_or_else(|| {
                self.extra_slots.push((member, asset));
                liquidity.slacks.push(0);
                liquidity.slacks.len() - 1
            }) as u32;
            let mut slack = cover + new_net;
            for &(counterparty, size) in &legs {
                let new_size = graph.find_receipt(slot, member, counterparty);
                // Opposite parts of one leg offset each other, unless the worst case has saturated.
                if let Some(new_size) = new_size.filter(|it| (*it < 0) != (size < 0))
                    && new_worst_case < u64::MAX
                {
                    margin += new_size.abs().min(size.abs());
                }
                slack += size;
                let receipt = WaitingReceipt { size, slot, member, is_shared: new_size.is_some() };
                self.receipts[counterparty.to_index()].push(receipt);
            }
            liquidity.slacks[slot as usize] = slack;
            self.margins.push((slot, margin));
            (slack < 0).then_some(slot)
        });
        covered_assets.iter().for_each(|asset| nets.at_risk_assets.remove(asset.to_index()));
        short_slot
    }
}
