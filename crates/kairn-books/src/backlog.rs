//! The member's rolled trades, and their nets. A batch reads only the trades that it lists.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{
    BacklogSummary, BatchId, FundingCall, RollReason, Side, TradeNumber, TradeTerms,
};
use serde::{Deserialize, Serialize};

pub(crate) use crate::trade::is_shortage;
use crate::{
    PendingTrade, TradeOutcome,
    key_index::KeyIndex,
    legacy::get_carried,
    net::{Net, NetTotals},
    outcomes::Outcomes,
    trade_table::TradeTable,
};

/// The rolled trades, by the batch that acknowledged them. A clone shares them all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backlog(pub(crate) Arc<BTreeMap<BatchId, Arc<TradeTable>>>);

/// Derived from the [`Backlog`] of the checkpoint.
#[derive(Clone, Debug, Default)]
pub(crate) struct BacklogNets {
    /// The carried trades of rules 4 and 5.
    pub carried: NetTotals,
    pub summary: BacklogSummary,
    /// The sum of [`get_waiting_payment`].
    pub waiting_payments: u128,
    /// The trades that last rolled for lack of cover, even if they have been parked since.
    pub shortages: Arc<NetTotals>,
}

/// Returns the amount of a purchase that last rolled for lack of cover, and otherwise 0.
#[inline]
pub(crate) fn get_waiting_payment(terms: &TradeTerms, reason: Option<RollReason>) -> u128 {
    if terms.side == Side::Buy && reason.is_some_and(is_shortage) { terms.amount.into() } else { 0 }
}

impl Backlog {
    pub fn iter_pending(&self) -> impl Iterator<Item = PendingTrade> + '_ {
        self.iter_tables().flat_map(|table| table.iter_pending(TradeNumber(0)))
    }

    pub(crate) fn iter_tables(&self) -> impl Iterator<Item = &TradeTable> {
        self.0.values().map(|table| &**table)
    }

    pub fn get_table(&self, batch_id: BatchId) -> Option<&TradeTable> {
        self.0.get(&batch_id).map(|table| &**table)
    }

    pub(crate) fn get_table_mut(&mut self, batch_id: BatchId) -> Option<&mut TradeTable> {
        Arc::make_mut(&mut self.0).get_mut(&batch_id).map(Arc::make_mut)
    }

    pub(crate) fn compute_nets(&self) -> BacklogNets {
        let (mut carried, mut shortages) = (Net::default(), Net::default());
        let (mut summary, mut waiting_payments) = (BacklogSummary::default(), 0);
        for table in self.iter_tables() {
            for index in table.iter_indexes(|_| true) {
                summary.add_trade(table.get_number(index), 1);
                waiting_payments +=
                    get_waiting_payment(table.get_terms(index), table.get_roll_reason(index));
                if table.get_roll_reason(index).is_some_and(is_shortage) {
                    shortages.add_trade(table.get_terms(index));
                }
                if table.is_carried(index) {
                    carried.add_trade(table.get_terms(index));
                }
            }
        }
        let shortages = Arc::new(shortages.compute_totals());
        BacklogNets { carried: carried.compute_totals(), summary, waiting_payments, shortages }
    }

    pub(crate) fn build_index(&self) -> KeyIndex {
        let mut index = KeyIndex::default();
        index.reserve(self.iter_tables().map(TradeTable::pending_count).sum());
        for table in self.iter_tables() {
            index.update_all(
                table.iter_indexes(|_| true).map(|it| table.compute_entry(it)),
                KeyIndex::insert,
            );
        }
        index
    }

    /// Books the verified `outcomes` of the batch of `call`, which acknowledged `new_trades`.
    pub(crate) fn apply_batch(
        &mut self,
        call: &FundingCall,
        mut new_trades: TradeTable,
        outcomes: &Outcomes,
        key_index: &mut KeyIndex,
    ) {
        if let Some(carried) = get_carried(call) {
            self.update_rows(call.retried.iter(), |table, index| table.set_carried(index, true));
            self.update_rows(carried.withdrawn.iter(), |table, index| {
                table.set_carried(index, false)
            });
        }
        let is_final = |row: &&(_, TradeOutcome)| row.1.get_roll_reason().is_none();
        let is_index_rebuilt = 2 * outcomes.earlier.values().flatten().filter(is_final).count()
            > key_index.count_entries();
        for (batch_id, rows) in &outcomes.earlier {
            let table = self.get_table_mut(*batch_id).expect("the table was located");
            if !is_index_rebuilt {
                let entries =
                    rows.iter().filter(is_final).map(|row| table.compute_entry(row.0 as usize));
                key_index.update_all(entries, KeyIndex::remove);
            }
            for (index, outcome) in rows {
                table.set_outcome(*index as usize, outcome.get_roll_reason());
            }
            table.compact();
            if table.pending_count() == 0 {
                Arc::make_mut(&mut self.0).remove(batch_id);
            }
        }
        if is_index_rebuilt {
            *key_index = self.build_index();
        }
        key_index.shrink();
        key_index.reserve(outcomes.new_rolled.len());
        let entries = outcomes.new_rolled.iter().map(|(index, _)| new_trades.compute_entry(*index));
        key_index.update_all(entries, KeyIndex::insert);
        if !outcomes.new_rolled.is_empty() {
            new_trades.retain_rolled(&outcomes.new_rolled);
            Arc::make_mut(&mut self.0).insert(call.batch_id, Arc::new(new_trades));
        }
    }

    /// Passes the table and the index of each of the ascending, pending `numbers` to `update`.
    pub(crate) fn update_rows(
        &mut self,
        numbers: impl Iterator<Item = TradeNumber>,
        update: impl Fn(&mut TradeTable, usize),
    ) {
        let mut numbers = numbers.peekable();
        while let Some(batch_id) = numbers.peek().map(|number| number.batch_id()) {
            let (table, mut index) = (self.get_table_mut(batch_id), 0);
            let table = table.expect("the table was located");
            while let Some(number) = numbers.next_if(|number| number.batch_id() == batch_id) {
                index = table.find_pending_from(number, index).expect("the trade was located");
                update(table, index);
            }
        }
    }
}
