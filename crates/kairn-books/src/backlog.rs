//! The member's rolled trades, and their nets. A batch reads only the trades that it lists.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{Arc, Weak},
};

use kairn_protocol::{BacklogSummary, BatchId, FundingCall, RollReason, TradeNumber};
use serde::{Deserialize, Serialize};

use super::{
    Books, BooksError, PendingTrade, TradeLocation,
    net::{Net, NetTotals},
    outcomes::Outcomes,
    trade_table::TradeTable,
};

/// The rolled trades, by the batch that acknowledged them. A clone shares them all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backlog(Arc<BTreeMap<BatchId, Arc<TradeTable>>>);

/// Derived from the [`Backlog`] of the checkpoint.
#[derive(Clone, Debug, Default)]
pub(crate) struct BacklogNets {
    pub carried: NetTotals,
    /// The carried trades that rolled for the member's own lack of cover.
    pub uncovered: NetTotals,
    pub summary: BacklogSummary,
}

impl Backlog {
    pub fn iter_pending(&self) -> impl Iterator<Item = PendingTrade> + '_ {
        self.iter_tables().flat_map(|table| table.iter_pending(TradeNumber(0)))
    }

    pub(crate) fn iter_tables(&self) -> impl Iterator<Item = &TradeTable> {
        self.0.values().map(|table| &**table)
    }

    pub(crate) fn iter_tables_in(
        &self,
        batch_ids: RangeInclusive<BatchId>,
    ) -> impl Iterator<Item = &TradeTable> {
        self.0.range(batch_ids).map(|(_, table)| &**table)
    }

    pub(crate) fn downgrade_tables(&self) -> Weak<BTreeMap<BatchId, Arc<TradeTable>>> {
        Arc::downgrade(&self.0)
    }

    pub fn get_table(&self, batch_id: BatchId) -> Option<&TradeTable> {
        self.0.get(&batch_id).map(|table| &**table)
    }

    pub(crate) fn get_table_mut(&mut self, batch_id: BatchId) -> Option<&mut TradeTable> {
        Arc::make_mut(&mut self.0).get_mut(&batch_id).map(Arc::make_mut)
    }

    pub(crate) fn compute_nets(&self) -> BacklogNets {
        let [mut carried, mut uncovered] = [(); 2].map(|()| Net::default());
        let mut summary = BacklogSummary::default();
        for table in self.iter_tables() {
            for index in table.iter_indexes(|_| true) {
                summary.add_trade(table.get_number(index), 1);
                if table.is_carried(index) {
                    carried.add_trade(table.get_terms(index));
                    if table.get_roll_reason(index).is_some_and(RollReason::is_own_shortage) {
                        uncovered.add_trade(table.get_terms(index));
                    }
                }
            }
        }
        BacklogNets {
            carried: carried.compute_totals(),
            uncovered: uncovered.compute_totals(),
            summary,
        }
    }

    /// Books the verified `outcomes` of the batch of `call`, which acknowledged `new_trades`.
    pub(crate) fn apply_batch(
        &mut self,
        call: &FundingCall,
        mut new_trades: TradeTable,
        outcomes: &Outcomes,
    ) {
        if let Some(carried) = &call.carried {
            self.set_carried(call.retried.iter(), true);
            self.set_carried(carried.withdrawn.iter(), false);
        }
        for rows in outcomes.earlier.chunk_by(|left, right| left.0 == right.0) {
            let table = self.get_table_mut(rows[0].0).expect("the table was located");
            for (_, index, outcome) in rows {
                table.set_outcome(*index, outcome.get_roll_reason());
            }
            table.compact();
            if table.pending_count() == 0 {
                Arc::make_mut(&mut self.0).remove(&rows[0].0);
            }
        }
        if !outcomes.new_rolled.is_empty() {
            new_trades.retain_rolled(&outcomes.new_rolled);
            Arc::make_mut(&mut self.0).insert(call.batch_id, Arc::new(new_trades));
        }
    }

    fn set_carried(&mut self, numbers: impl Iterator<Item = TradeNumber>, is_carried: bool) {
        let mut numbers = numbers.peekable();
        while let Some(batch_id) = numbers.peek().map(|number| number.batch_id()) {
            let (table, mut index) = (self.get_table_mut(batch_id), 0);
            let table = table.expect("the table was located");
            while let Some(number) = numbers.next_if(|number| number.batch_id() == batch_id) {
                index = table.find_pending(number, index).expect("the trade was located");
                table.set_carried(index, is_carried);
            }
        }
    }
}

impl Books {
    /// Returns the member's own net of the earlier trades in the batch of `call`.
    pub(crate) fn net_earlier_trades(&self, call: &FundingCall) -> Result<NetTotals, BooksError> {
        let joined = self.net_listed_trades(call, call.retried.iter(), false)?;
        let Some(carried) = &call.carried else { return Ok(joined) };
        if self.frozen.iter().any(|batch| batch.call.carried.is_some()) {
            return Err(BooksError::UnexpectedBatch(call.batch_id));
        }
        let withdrawn = self.net_listed_trades(call, carried.withdrawn.iter(), true)?;
        let net = self.backlog_nets.carried.add_totals(1, &joined).add_totals(-1, &withdrawn);
        if net.summarise() != carried.totals {
            return Err(BooksError::PositionsMismatch(call.batch_id));
        }
        Ok(net)
    }

    fn net_listed_trades(
        &self,
        call: &FundingCall,
        numbers: impl Iterator<Item = TradeNumber>,
        were_carried: bool,
    ) -> Result<NetTotals, BooksError> {
        let mut net = Net::default();
        for location in self.locate_trades(numbers) {
            let TradeLocation { number, table, index } = location?;
            if table.is_carried(index) != were_carried
                || (call.carried.is_some() && number.batch_id() > self.checkpoint.settled_batch)
            {
                return Err(BooksError::UnexpectedTrade(number));
            }
            net.add_trade(table.get_terms(index));
        }
        Ok(net.compute_totals())
    }
}
