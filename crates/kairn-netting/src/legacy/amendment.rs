//! Removes a few trades from a netted batch, and adds a few, without netting the others again.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use kairn_protocol::{AssetId, Trade};

use crate::{
    Parallelism,
    legacy::{
        FrozenBatch,
        deliveries::{Deliveries, Delivery},
        edges::amend_edges,
        slots::{amend_shards, number_slots},
    },
};

/// The trades of a batch, in ascending order of number: the added ones, then the netted ones. A
/// removed trade keeps its index.
#[derive(Debug, Default)]
pub(crate) struct BatchTrades {
    pub added: Arc<Vec<Trade>>,
    added_deliveries: Deliveries,
    pub netted: Arc<Vec<Trade>>,
    netted_deliveries: Arc<Deliveries>,
    /// Indexes into `netted`.
    removed: FixedBitSet,
    removed_count: usize,
}

impl BatchTrades {
    pub fn new(netted: Vec<Trade>, deliveries: Deliveries) -> Self {
        Self {
            netted: Arc::new(netted),
            netted_deliveries: Arc::new(deliveries),
            ..Self::default()
        }
    }

    /// Returns the number of trades, without the removed ones.
    pub fn count_included(&self) -> usize {
        self.added.len() + self.netted.len() - self.removed_count
    }

    /// Returns all trades in order of index, and whether each is removed.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&Trade, bool)> {
        let netted = self.netted.iter().enumerate();
        (self.added.iter().map(|trade| (trade, false)))
            .chain(netted.map(|(index, trade)| (trade, self.removed.contains(index))))
    }

    /// Visits the included deliveries of `asset` in ascending order of trade index.
    #[inline]
    pub fn visit_deliveries(&self, asset: AssetId, mut visit: impl FnMut(&Delivery)) {
        self.added_deliveries.visit(asset, &mut visit);
        let offset = self.added.len() as u32;
        self.netted_deliveries.visit(asset, |delivery| {
            if !self.removed.contains(delivery.trade_index as usize) {
                visit(&Delivery { trade_index: delivery.trade_index + offset, ..*delivery });
            }
        });
    }
}

impl FrozenBatch {
    /// Returns this batch, which was not amended, without the trades at the distinct
    /// `removed_indexes`, and with the older trades `added`. It reads no other trade.
    pub(crate) fn amend(
        &self,
        removed_indexes: &[u32],
        added: Arc<Vec<Trade>>,
        parallelism: Parallelism,
    ) -> Self {
        let parallelism = parallelism.limit_to(self.trades().len() + added.len());
        let opposites = removed_indexes.iter().map(|index| {
            let trade = self.trades()[*index as usize];
            Trade { buyer: trade.seller, seller: trade.buyer, ..trade }
        });
        let opposites: Vec<_> = opposites.collect();
        let [added_deliveries, opposite_deliveries] = [&*added, &opposites].map(|trades| {
            let last_asset = trades.iter().map(|trade| trade.instrument.to_index()).max();
            Deliveries::new(trades, 0, last_asset.map_or(0, |index| index + 1), parallelism)
        });
        let (edges, cash_totals) = amend_edges(self, &added, &opposites, parallelism);
        let netted_deliveries = Arc::clone(&self.trades.netted_deliveries);
        let deliveries = [&*netted_deliveries, &added_deliveries, &opposite_deliveries];
        let shards = amend_shards(&self.shards[1..], deliveries, self.member_count(), parallelism);
        let shards = number_slots(shards, &cash_totals);
        let trades = BatchTrades {
            added,
            added_deliveries,
            netted: Arc::clone(&self.trades.netted),
            netted_deliveries,
            removed: removed_indexes.iter().rev().map(|index| *index as usize).collect(),
            removed_count: removed_indexes.len(),
        };
        Self::new(trades, edges, cash_totals, shards)
    }
}
