//! The batches that last tried the member's rolled trades. A batch without the backlog changes the
//! member's cover, but does not show whether that cover could settle the earlier trades.

use std::{ops::RangeInclusive, sync::Arc};

use kairn_protocol::{AssetId, BatchId};
use serde::{Deserialize, Serialize};

use super::{
    Books, Net, TradeTable,
    shortfalls::{BatchCover, MAX_UNCARRIED_BATCHES, is_own_shortage},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TriedBatch {
    pub cover: Arc<BatchCover>,
    /// Whether `cover` did not pay for the net of the trades that rolled for the member's cover.
    pub has_shortfall: bool,
}

impl TriedBatch {
    /// Returns `None` if no trade of `table`, the batch's own, rolled for the member's cover.
    fn from_new_trades(cover: &Arc<BatchCover>, table: &TradeTable) -> Option<Self> {
        let mut net = Net::default();
        (table.iter_indexes(|_| true))
            .filter(|index| is_own_shortage(table.get_roll_reason(*index)))
            .for_each(|index| net.add_trade(table.get_terms(index)));
        let (totals, cash_cap) = (net.compute_totals(), cover.get_batch_cap(AssetId::CASH));
        let has_shortfall = !cover.compute_shortfalls(cash_cap, &totals.positions).0.is_empty();
        (totals.trade_count > 0).then(|| Self { cover: cover.clone(), has_shortfall })
    }

    /// Returns the batches that acknowledged the trades that this batch may have tried.
    pub fn get_batch_ids(&self) -> RangeInclusive<BatchId> {
        let BatchCover { batch_id, has_backlog, .. } = *self.cover;
        (if has_backlog { BatchId(0) } else { batch_id })..=batch_id
    }
}

impl Books {
    /// Updates `tried_batches` for the settled batch of `cover`, before that becomes `last_cover` and the
    /// checkpoint takes its shortfalls.
    pub(crate) fn update_tried_batches(&mut self, cover: &Arc<BatchCover>) {
        let has_shortfall = !self.checkpoint.shortfalls.is_empty();
        let (backlog, batches) =
            (&self.checkpoint.backlog, &mut self.checkpoint.extension.tried_batches);
        let is_uncarried = |batch_id: BatchId| {
            batch_id.0 + MAX_UNCARRIED_BATCHES >= cover.batch_id.0
                && backlog.get_table(batch_id).is_some_and(|table| {
                    table.iter_indexes(|_| true).all(|index| !table.is_carried(index))
                })
        };
        batches.retain(|batch| match batch.cover.has_backlog {
            true => !cover.has_backlog,
            false => is_uncarried(batch.cover.batch_id),
        });
        if !cover.has_backlog {
            let previous_cover = self.last_cover.clone().filter(|it| it.has_backlog);
            batches.extend(previous_cover.map(|cover| TriedBatch { cover, has_shortfall }));
            let new_trades = backlog.get_table(cover.batch_id);
            batches.extend(new_trades.and_then(|it| TriedBatch::from_new_trades(cover, it)));
        }
        batches.retain(|batch| backlog.iter_tables_in(batch.get_batch_ids()).next().is_some());
    }
}
