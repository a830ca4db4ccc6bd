//! Each slot's cover and slack: the state that exclusion and readmission change.

use kairn_protocol::{AssetId, MemberId};

use crate::{
    Parallelism,
    grouping::{MemberValues, group_by_member, take_prefix},
    legacy::{
        Cover, FrozenBatch,
        funding::get_capped_cover,
        slots::Shard,
        trade_graph::{GraphTrade, TradeGraph},
    },
};

pub(crate) struct Liquidity {
    /// Cover plus net, by slot.
    pub slacks: Vec<i128>,
    /// It is 0 for a slot that no trade debits, whose cover is never read.
    covers: Vec<u64>,
}

/// What exclusion needs to know about the frozen positions, given their cover.
pub(crate) struct Exposure {
    /// The slots that are short before any member is excluded.
    pub short_slots: Vec<(u32, MemberId)>,
    /// By member: whether its gross sales of any instrument exceed its cover.
    pub has_uncovered_sales: Vec<bool>,
}

impl Liquidity {
    /// Reads the cover of every slot that a trade debits, and starts from the frozen positions.
    pub fn new(
        batch: &FrozenBatch,
        graph: &TradeGraph,
        cover: &impl Cover,
        parallelism: Parallelism,
    ) -> (Self, Exposure) {
        let slot_count = batch.count_slots();
        let mut liquidity = Self { slacks: vec![0; slot_count], covers: vec![0; slot_count] };
        let results = parallelism.map(liquidity.split(batch), |(shard, slacks, covers)| {
            read_covers(shard, graph, cover, covers);
            let mut short_slots = Vec::new();
            let mut is_at_risk = vec![false; batch.member_count()];
            let gross_sales = &graph.gross_sales[shard.get_slot_range()];
            for (offset, &member) in shard.members.iter().enumerate() {
                slacks[offset] = i128::from(covers[offset]) + shard.nets[offset];
                is_at_risk[member.to_index()] |= gross_sales[offset] > covers[offset];
                if slacks[offset] < 0 {
                    short_slots.push(((shard.first_slot + offset) as u32, member));
                }
            }
            (short_slots, is_at_risk)
        });
        let (short_slots, risks_by_shard): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        let has_uncovered_sales = (0..batch.member_count())
            .map(|member| risks_by_shard[1..].iter().any(|is_at_risk| is_at_risk[member]))
            .collect();
        let short_slots = short_slots.concat();
        (liquidity, Exposure { short_slots, has_uncovered_sales })
    }

    /// Returns to the frozen positions.
    pub fn reset(&mut self, batch: &FrozenBatch, parallelism: Parallelism) {
        self.slacks.truncate(self.covers.len());
        parallelism.map(self.split(batch), |(shard, slacks, covers)| {
            for ((slack, cover), net) in slacks.iter_mut().zip(covers).zip(&shard.nets) {
                *slack = i128::from(*cover) + net;
            }
        });
    }

    fn split<'a>(
        &'a mut self,
        batch: &'a FrozenBatch,
    ) -> impl Iterator<Item = (&'a Shard, &'a mut [i128], &'a mut [u64])> {
        let (mut slacks, mut covers) = (&mut self.slacks[..], &mut self.covers[..]);
        batch.shards.iter().map(move |shard| {
            let length = shard.nets.len();
            (shard, take_prefix(&mut slacks, length), take_prefix(&mut covers, length))
        })
    }

    #[inline]
    pub fn get_cover(&self, slot: usize) -> u64 {
        self.covers[slot]
    }

    /// Returns the net of the included trades at `slot`.
    ///
    /// # Panics
    ///
    /// If that net is a debit that exceeds its cover.
    #[inline]
    pub fn get_covered_net(&self, slot: usize) -> i128 {
        assert!(self.slacks[slot] >= 0, "slot {slot} is short by {}", -self.slacks[slot]);
        self.get_net(slot)
    }

    #[inline]
    pub fn get_net(&self, slot: usize) -> i128 {
        self.slacks[slot] - i128::from(self.covers[slot])
    }

    #[inline]
    pub fn add_trade(&mut self, trade: &GraphTrade) {
        self.apply_trade(trade, trade.quantity.into(), trade.amount.into());
    }

    #[inline]
    pub fn remove_trade(&mut self, trade: &GraphTrade) {
        self.apply_trade(trade, -i128::from(trade.quantity), -i128::from(trade.amount));
    }

    #[inline]
    fn apply_trade(&mut self, trade: &GraphTrade, quantity: i128, amount: i128) {
        self.slacks[trade.buyer_slot as usize] += quantity;
        self.slacks[trade.seller_slot as usize] -= quantity;
        self.slacks[trade.buyer.to_index()] -= amount;
        self.slacks[trade.seller.to_index()] += amount;
    }

    /// Returns whether the buyer's cash covers adding `trade`.
    #[inline]
    pub fn can_pay(&self, trade: &GraphTrade) -> bool {
        self.slacks[trade.buyer.to_index()] >= trade.amount.into()
    }

    /// Returns whether the seller's securities cover adding `trade`.
    #[inline]
    pub fn can_deliver(&self, trade: &GraphTrade) -> bool {
        self.slacks[trade.seller_slot as usize] >= trade.quantity.into()
    }
}

fn read_covers(shard: &Shard, graph: &TradeGraph, cover: &impl Cover, covers: &mut [u64]) {
    let mut assets = vec![AssetId::CASH; covers.len()];
    shard.iter_assets().for_each(|(asset, offsets)| assets[offsets].fill(asset));
    let debited_slots = DebitedSlots { shard, graph, assets };
    // Each member's cover is stored together, so reading by member misses the cache less often.
    let by_member =
        group_by_member(&[debited_slots], graph.purchases.len(), Parallelism::Sequential);
    for (slots, member) in by_member.iter().zip(0..) {
        for &(asset, offset) in slots {
            covers[offset as usize] = get_capped_cover(cover, MemberId(member), asset);
        }
    }
}

/// The asset and the offset of each slot of a shard that a trade debits.
struct DebitedSlots<'a> {
    shard: &'a Shard,
    graph: &'a TradeGraph,
    /// By offset.
    assets: Vec<AssetId>,
}

impl MemberValues for DebitedSlots<'_> {
    type Value = (AssetId, u32);

    const PLACEHOLDER: Self::Value = (AssetId::CASH, 0);

    #[inline]
    fn visit_values(&self, mut visit: impl FnMut(usize, Self::Value)) {
        for (offset, (member, asset)) in self.shard.members.iter().zip(&self.assets).enumerate() {
            if self.graph.count_debits(self.shard.first_slot + offset) > 0 {
                visit(member.to_index(), (*asset, offset as u32));
            }
        }
    }
}
