//! The trades that became final when their date was about to leave the ledger's index, or had left it.
//! A dated trade counts unless the ledger keeps its id for the whole retention window after its finality.
//! The index has no id of a child, so every split trade and child counts too. The books answer for each until the retention window has passed its finality.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{
    BatchId, TradeDate, TradeKey, TradeNumber, limits::MAX_INDEXED_SETTLEMENT_DAYS,
};
use serde::{Deserialize, Serialize};

use crate::{
    BookedTrade, Books, Rows, TradeOutcome, key_index::KeyIndex, outcomes::Outcomes,
    trade_table::TradeTable,
};

/// A trade is late if the ledger keeps its id for at most this many days after the date of its finality.
const MAX_REMAINING_DAYS: u16 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LateTrade {
    pub trade: BookedTrade,
    /// The submitted trade, if `trade` is a child.
    pub root: Option<BookedTrade>,
    pub final_batch: BatchId,
    pub state: FinalState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FinalState {
    Settled,
    Cancelled,
    Split,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct LateBatch {
    date: TradeDate,
    rows: Rows,
    /// By row.
    states: Vec<FinalState>,
}

/// By final batch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LateTrades(Arc<BTreeMap<BatchId, Arc<LateBatch>>>);

impl LateBatch {
    /// Returns the entries of the index, whose numbers are `final_batch` and the index of a row.
    fn iter_keys(&self, final_batch: BatchId) -> impl Iterator<Item = (TradeKey, TradeNumber)> {
        (0..).zip(self.rows.iter_trades()).map(move |(index, trade)| {
            (trade.trade_id.compute_key(), TradeNumber::new(final_batch, index))
        })
    }
}

impl LateTrades {
    pub fn build_index(&self) -> KeyIndex {
        let mut index = KeyIndex::default();
        let entries = self.0.iter().flat_map(|(batch_id, batch)| batch.iter_keys(*batch_id));
        entries.for_each(|(key, location)| index.insert(key, location));
        index
    }
}

impl Books {
    /// Returns the late trades whose id has `key`, children included, in ascending order of number.
    pub fn list_late_trades(&self, key: TradeKey) -> Vec<LateTrade> {
        let trades = self.late_index.iter_candidates(key).map(|location| {
            let (final_batch, index) = (location.batch_id(), location.index_in_batch() as usize);
            let batch = &self.checkpoint.extension.late_trades.0[&final_batch];
            LateTrade {
                trade: batch.rows.get_trade(index),
                root: batch.rows.is_child(index).then(|| batch.rows.get_root(index)),
                final_batch,
                state: batch.states[index],
            }
        });
        let mut trades: Vec<_> =
            trades.filter(|late| late.trade.trade_id.compute_key() == key).collect();
        trades.sort_by_key(|late| late.trade.number);
        trades
    }

    /// Must be called before the backlog takes `outcomes`.
    pub(crate) fn update_late_trades(
        &mut self,
        (final_batch, date): (BatchId, TradeDate),
        outcomes: &Outcomes,
    ) {
        let retention_days = self.checkpoint.extension.settings.retention_days;
        let min_age_days = retention_days.saturating_sub(MAX_REMAINING_DAYS).max(1);
        let is_late = |table: &TradeTable, index, min_age_days: Option<u16>| {
            let (rows, trade_date) = (table.get_rows(), table.get_trade_date(index));
            rows.is_child(index)
                || match rows.get_settlement_date(index) {
                    Some(due) => {
                        due < date
                            || due.0.saturating_sub(trade_date.0) > MAX_INDEXED_SETTLEMENT_DAYS
                    }
                    None => {
                        min_age_days.is_some_and(|min| date.0.saturating_sub(trade_date.0) >= min)
                    }
                }
        };
        let mut batch = LateBatch { date, ..LateBatch::default() };
        for (table, index, outcome) in self.iter_earlier_outcomes(outcomes) {
            let state = match outcome {
                TradeOutcome::Rolled(_) => continue,
                TradeOutcome::Settled => FinalState::Settled,
                TradeOutcome::Cancelled if self.is_split(table.get_number(index)) => {
                    FinalState::Split
                }
                TradeOutcome::Cancelled => FinalState::Cancelled,
            };
            if state == FinalState::Split || is_late(table, index, Some(min_age_days)) {
                batch.rows.copy_row(table.get_rows(), index);
                batch.states.push(state);
            }
        }
        let period = &self.frozen[0].period;
        for &index in &period.late_candidates {
            if is_late(&period.trades, index, None)
                && outcomes.new_rolled.binary_search_by_key(&index, |it| it.0).is_err()
            {
                batch.rows.copy_row(period.trades.get_rows(), index);
                batch.states.push(FinalState::Settled);
            }
        }
        let (batches, index) = (&mut self.checkpoint.extension.late_trades.0, &mut self.late_index);
        if !batch.states.is_empty() {
            batch.iter_keys(final_batch).for_each(|(key, location)| index.insert(key, location));
            Arc::make_mut(batches).insert(final_batch, Arc::new(batch));
        }
        self.expire_late_batch(date);
    }

    /// Expires one batch at a time, so that a new date causes no delay. The rows of a split family stay for another
    /// window while that has a pending trade, or one that ended later.
    fn expire_late_batch(&mut self, date: TradeDate) {
        let extension = &self.checkpoint.extension;
        let floor = TradeDate(date.0.saturating_sub(extension.settings.retention_days));
        let expired = extension.late_trades.0.iter().find(|(_, batch)| batch.date < floor);
        let Some((batch_id, batch)) = expired.map(|(id, batch)| (*id, batch.clone())) else {
            return;
        };
        let mut kept = LateBatch { date, ..LateBatch::default() };
        for (index, &state) in batch.states.iter().enumerate() {
            if state != FinalState::Split && !batch.rows.is_child(index) {
                continue;
            }
            let BookedTrade { trade_date, trade_id, .. } = batch.rows.get_trade(index);
            let key = trade_id.compute_key();
            let is_later =
                |it: &LateTrade| it.trade.trade_date == trade_date && it.final_batch > batch_id;
            if self.iter_family(trade_date, key).next().is_some()
                || self.list_late_trades(key).iter().any(is_later)
            {
                kept.rows.copy_row(&batch.rows, index);
                kept.states.push(state);
            }
        }
        let (batches, index) =
            (Arc::make_mut(&mut self.checkpoint.extension.late_trades.0), &mut self.late_index);
        batches.remove(&batch_id);
        batch.iter_keys(batch_id).for_each(|(key, location)| index.remove(key, location));
        index.shrink();
        if !kept.states.is_empty() {
            kept.iter_keys(batch_id).for_each(|(key, location)| index.insert(key, location));
            batches.insert(batch_id, Arc::new(kept));
        }
    }
}
