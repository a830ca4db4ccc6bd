//! A copy of the pending trades, from which another thread lists those of an asset.

use std::collections::BTreeSet;

use kairn_netting::close::SHARD_COUNT;
use kairn_protocol::{AssetId, BatchId, PendingTransfer, Trade, TradeNumber};

use super::{
    Book, Splits, TermsTable, dated_trades::DatedTrades, instruments::list_shards,
    parked_trade::ParkedTrade, terms::TermsFlag,
};
use crate::trade_map::TradeMap;

/// It shares the pages of the parked trades with the book, which copies each page that it changes meanwhile.
#[derive(Debug)]
pub(crate) struct PendingCopy {
    last_batch: BatchId,
    eligible: Vec<Trade>,
    parked: TradeMap<ParkedTrade>,
    dated: DatedTrades,
    cancelled: BTreeSet<TradeNumber>,
    terms: TermsTable,
    splits: Splits,
}

impl Book {
    /// Copies the trades in `assets`, or in all, that `last_batch` or an earlier one accepted. A child counts as its
    /// root. No batch may be closed.
    pub fn copy_pending_trades(
        &self,
        assets: Option<&BTreeSet<AssetId>>,
        last_batch: BatchId,
    ) -> PendingCopy {
        let shards = assets.map_or_else(|| (0..SHARD_COUNT).collect(), list_shards);
        let eligible = shards.into_iter().flat_map(|shard| {
            let frozen = self.frozen.iter().flat_map(move |(_, batch)| batch.iter_shard(shard));
            frozen.chain(self.collector.iter_shard(shard)).chain(self.backlog.iter_shard(shard))
        });
        let eligible = eligible.map(|it| it.trade).filter(|trade| {
            assets.is_none_or(|assets| assets.contains(&trade.instrument))
                && self.splits.get_root(trade.number).batch_id() <= last_batch
        });
        PendingCopy {
            last_batch,
            eligible: eligible.collect(),
            parked: self.parked.clone(),
            dated: self.schedule.trades.clone(),
            cancelled: self.cancelled.clone(),
            terms: self.terms.clone(),
            splits: self.splits.clone(),
        }
    }
}

impl PendingCopy {
    /// Visits the matched trades that are not cancelled, in no particular order.
    pub fn visit_transfers(
        &self,
        is_selected: impl Fn(AssetId) -> bool,
        mut visit: impl FnMut(AssetId, PendingTransfer),
    ) {
        let parked = self.parked.iter().filter(|(_, parked)| !parked.is_unmatched);
        let trades = parked.map(|(_, parked)| parked.submitted.trade);
        let trades = trades.chain(self.dated.iter_trades()).chain(self.eligible.iter().copied());
        let trades = trades.filter(|trade| {
            is_selected(trade.instrument)
                && !self.cancelled.contains(&trade.number)
                && self.splits.get_root(trade.number).batch_id() <= self.last_batch
        });
        trades.for_each(|Trade { number, quantity, amount, instrument, buyer, seller }| {
            let terms = self.terms.get_entry(number);
            let settlement_date =
                terms.has_flag(TermsFlag::HasDate).then_some(terms.settlement_date);
            let (sender, receiver, quantity) = match instrument {
                AssetId::CASH => (buyer, seller, amount),
                _ => (seller, buyer, quantity),
            };
            visit(
                instrument,
                PendingTransfer { number, sender, receiver, quantity, settlement_date },
            )
        });
    }
}
