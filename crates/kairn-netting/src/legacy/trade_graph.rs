//! The indexes that exclusion and readmission need. A fully funded batch never builds them.

use std::ops::Range;

use kairn_protocol::MemberId;

use crate::{
    Parallelism,
    grouping::{MemberValues, convert_counts_to_starts, group_by_member, take_prefix},
    legacy::{FrozenBatch, deliveries::Delivery, legs::EdgeIndex, slots::Shard},
};

/// A trade, with the slots of its securities. Its cash slots are the ids of its parties.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct GraphTrade {
    pub quantity: u64,
    pub amount: u64,
    /// The trade's index in the frozen batch.
    pub trade_index: u32,
    pub buyer_slot: u32,
    pub seller_slot: u32,
    pub buyer: MemberId,
    pub seller: MemberId,
}

#[derive(Debug)]
pub(crate) struct TradeGraph {
    /// In order of seller slot, then of age. An index into this vector is a *graph index*.
    pub trades: Vec<GraphTrade>,
    /// For each slot, the graph index at which its sales end. It is 0 for cash slots.
    sale_ends: Vec<u32>,
    /// For each member, the graph indexes of its purchases.
    pub purchases: Vec<Vec<u32>>,
    /// For each slot, the quantity of its sales. It saturates, above any cover.
    pub gross_sales: Vec<u64>,
    pub edge_index: EdgeIndex,
}

impl TradeGraph {
    pub fn new(batch: &FrozenBatch, parallelism: Parallelism) -> Self {
        let member_count = batch.member_count();
        let edge_index = EdgeIndex::new(&batch.edges, member_count);
        let mut trades = parallelism.allocate(GraphTrade::default(), batch.trades.count_included());
        let mut sale_ends = vec![0; batch.count_slots()];
        let mut gross_sales = vec![0; batch.count_slots()];

        let mut unassigned =
            (&mut trades[..], &mut sale_ends[member_count..], &mut gross_sales[member_count..]);
        let mut next_index = 0;
        let parts = batch.shards[1..].iter().map(|shard| {
            next_index += shard.trade_count;
            GraphPart {
                shard,
                first_index: (next_index - shard.trade_count) as u32,
                trades: take_prefix(&mut unassigned.0, shard.trade_count),
                sale_ends: take_prefix(&mut unassigned.1, shard.nets.len()),
                gross_sales: take_prefix(&mut unassigned.2, shard.nets.len()),
            }
        });
        let parts = parallelism.map(parts, |mut part| {
            part.sort_trades(batch);
            part
        });
        let purchases = group_by_member(&parts, member_count, parallelism);
        Self { trades, sale_ends, purchases, gross_sales, edge_index }
    }

    /// Returns the trades in the instruments of `shard`.
    pub fn get_shard_trades(&self, shard: &Shard) -> &[GraphTrade] {
        &self.trades[self.sale_ends[shard.first_slot - 1] as usize..][..shard.trade_count]
    }

    /// Returns the graph indexes of the trades that debit the securities slot `slot`.
    #[inline]
    pub fn get_sales(&self, slot: usize) -> Range<u32> {
        self.sale_ends[slot - 1]..self.sale_ends[slot]
    }

    #[inline]
    pub fn is_cash_slot(&self, slot: usize) -> bool {
        slot < self.purchases.len()
    }

    /// Returns the number of trades that debit `slot`.
    #[inline]
    pub fn count_debits(&self, slot: usize) -> usize {
        self.purchases.get(slot).map_or_else(|| self.get_sales(slot).len(), Vec::len)
    }

    /// Returns the graph index of one of the trades that debit `slot`.
    #[inline]
    pub fn get_debit(&self, slot: usize, offset: usize) -> u32 {
        match self.purchases.get(slot) {
            Some(purchases) => purchases[offset],
            None => self.sale_ends[slot - 1] + offset as u32,
        }
    }
}

/// One shard's ranges of the graph's arrays.
struct GraphPart<'a> {
    shard: &'a Shard,
    first_index: u32,
    trades: &'a mut [GraphTrade],
    sale_ends: &'a mut [u32],
    gross_sales: &'a mut [u64],
}

impl GraphPart<'_> {
    /// Fills the arrays, by a counting sort of each instrument on the seller.
    fn sort_trades(&mut self, batch: &FrozenBatch) {
        let first_slot = self.shard.first_slot as u32;
        let mut offset_by_member = vec![0u32; batch.member_count()];
        let mut next_index = self.first_index;
        for (asset, offsets) in self.shard.iter_assets() {
            for offset in offsets.clone() {
                offset_by_member[self.shard.members[offset].to_index()] = offset as u32;
            }
            batch.trades.visit_deliveries(asset, |delivery| {
                let offset = offset_by_member[delivery.seller.to_index()] as usize;
                self.sale_ends[offset] += 1;
                self.gross_sales[offset] =
                    self.gross_sales[offset].saturating_add(delivery.quantity);
            });
            next_index = convert_counts_to_starts(&mut self.sale_ends[offsets], next_index);
            batch.trades.visit_deliveries(asset, |delivery| {
                let Delivery { quantity, amount, trade_index, buyer, seller } = *delivery;
                let seller_offset = offset_by_member[seller.to_index()];
                let cursor = &mut self.sale_ends[seller_offset as usize];
                self.trades[(*cursor - self.first_index) as usize] = GraphTrade {
                    quantity,
                    amount,
                    trade_index,
                    buyer_slot: first_slot + offset_by_member[buyer.to_index()],
                    seller_slot: first_slot + seller_offset,
                    buyer,
                    seller,
                };
                *cursor += 1;
            });
        }
    }
}

impl MemberValues for GraphPart<'_> {
    type Value = u32;

    const PLACEHOLDER: u32 = 0;

    #[inline]
    fn visit_values(&self, mut visit: impl FnMut(usize, u32)) {
        for (trade, graph_index) in self.trades.iter().zip(self.first_index..) {
            visit(trade.buyer.to_index(), graph_index);
        }
    }
}
