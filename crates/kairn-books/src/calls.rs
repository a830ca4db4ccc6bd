//! Verifies funding calls against the member's own trades.

use std::sync::Arc;

use kairn_protocol::{BatchId, Digest, FundingCall, LogIndex, TradeDate, TradeNumber, TradeTerms};
use serde::{Deserialize, Serialize};

use crate::{
    AccountChange, Books, BooksError, FrozenBatch, TradeOutcome, WaitingNet,
    legacy::get_carried,
    net::{Net, NetTotals},
    outcomes::Outcomes,
};

/// The funding call of an unsettled batch, whose positions equal the member's own net.
#[derive(Clone, Debug)]
pub struct CallState {
    /// Its positions include the carried trades of rules 4 and 5, unlike those that `call_digest` covers.
    pub call: Arc<FundingCall>,
    pub call_digest: Digest,
    /// The trades that the positions of `call` omit from rules 6, if there can be any.
    pub waiting: Option<WaitingNet>,
    /// The date against whose daily cash limit the batch counts.
    pub date: TradeDate,
    /// Whether the calendar keeps the batch from settling anything, so that it needs no authorisation.
    pub is_network_closed: bool,
    /// The most that the batch can debit: the sum of the purchases that are in it, wait, or can roll into it.
    pub gross_cash: u128,
    pub is_open: bool,
    /// The cash cap of the member's recorded authorisation.
    pub authorised_cash: Option<u64>,
}

/// A trade that joined `batch_id`, and that the statement of an earlier batch then listed as cancelled. A restart
/// reads the call of `batch_id` again, when the backlog no longer has the trade.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CancelledJoin {
    batch_id: BatchId,
    number: TradeNumber,
    terms: TradeTerms,
}

impl Books {
    /// Returns the funding calls of the unsettled batches, oldest first.
    pub fn list_calls(&self) -> Vec<CallState> {
        let mut gross_cash = self.backlog_nets.waiting_payments;
        let calls = self.frozen.iter().map(|batch| {
            let open_authorisation = self.account.authorisations.get(&batch.call.batch_id);
            gross_cash += batch.gross_payments;
            CallState {
                call: batch.full_call.clone(),
                call_digest: batch.call_digest,
                waiting: batch.waiting.clone(),
                date: self.find_business_date(&batch.call),
                is_network_closed: batch.is_network_closed,
                gross_cash,
                is_open: batch.is_open,
                authorised_cash: open_authorisation
                    .map(|item| item.cash_cap)
                    .or(batch.authorised_cash),
            }
        });
        calls.collect()
    }

    /// Returns a batch after which no frozen one can settle a trade of the member, or waits for its answer.
    pub fn last_called_batch(&self) -> BatchId {
        self.last_called_batch
    }

    pub(crate) fn freeze_batch(
        &mut self,
        freeze_index: LogIndex,
        call: Arc<FundingCall>,
    ) -> Result<(), BooksError> {
        let batch_id = call.batch_id;
        if batch_id != self.collecting_batch {
            return Err(BooksError::UnexpectedBatch(batch_id));
        }
        let accepted = self.collecting.net.compute_totals();
        let carried =
            get_carried(&call).map(|it| self.net_carried_trades(&call, it)).transpose()?;
        let (total, is_equal);
        let mut full_call = call.clone();
        if let Some(carried) = &carried {
            total = accepted.add_totals(1, carried);
            is_equal = call.positions == accepted.positions;
            Arc::make_mut(&mut full_call).positions = total.positions.clone();
        } else {
            total = accepted.add_totals(1, &self.net_call_changes(&call)?);
            is_equal = call.positions == total.positions;
        }
        if !is_equal {
            return Err(BooksError::PositionsMismatch(batch_id));
        }
        let is_network_closed = self.record_batch_date(&call)?;
        self.collecting_batch = batch_id.next();
        let account = self.frozen.is_empty().then(|| Arc::new(self.account.clone()));
        let call_digest = call.compute_digest(self.checkpoint.member);
        let waiting = self
            .prepare_waiting_net(&call, call_digest, account.as_ref())
            .filter(|_| !is_network_closed);
        if total.trade_count > 0
            || call.worst_case_cash > 0
            || call.carried.as_ref().is_some_and(|it| it.totals.trade_count > 0)
            || waiting.is_some()
            || self.frozen.front().is_some_and(|it| it.call.batch_id <= self.last_called_batch)
        {
            self.last_called_batch = self.last_called_batch.max(batch_id);
        }
        let next_period = self.collecting.create_successor();
        self.frozen.push_back(FrozenBatch {
            period: std::mem::replace(&mut self.collecting, next_period),
            accepted_positions: accepted.positions,
            gross_payments: total.gross_payments,
            carried,
            full_call,
            waiting,
            account,
            call_digest,
            call,
            freeze_index,
            is_network_closed,
            is_open: true,
            authorised_cash: None,
        });
        Ok(())
    }

    /// Returns the net of the earlier trades that join the batch, less that of its own trades that are not in it.
    fn net_call_changes(&self, call: &FundingCall) -> Result<NetTotals, BooksError> {
        let mut net = Net::default();
        let cancelled = &self.checkpoint.extension.cancelled_joins;
        for (number, location) in call.retried.iter().zip(self.locate_trades(call.retried.iter())) {
            if number.batch_id() >= call.batch_id {
                return Err(BooksError::UnexpectedTrade(number));
            }
            let terms = location.map(|it| it.table.get_terms(it.index)).or_else(|error| {
                let index = cancelled
                    .binary_search_by_key(&(call.batch_id, number), |it| (it.batch_id, it.number));
                index.map(|index| &cancelled[index].terms).map_err(|_| error)
            });
            net.add_trade(terms?);
        }
        for location in self.locate_trades(call.carried.iter().flat_map(|it| it.withdrawn.iter())) {
            let location = location?;
            if location.number.batch_id() != call.batch_id {
                return Err(BooksError::UnexpectedTrade(location.number));
            }
            net.remove_trade(location.table.get_terms(location.index));
        }
        Ok(net.compute_totals())
    }

    /// Must be called while the batch of `outcomes` is the oldest frozen one, before the backlog takes them.
    pub(crate) fn update_cancelled_joins(&mut self, outcomes: &Outcomes) {
        let mut joins = std::mem::take(&mut self.checkpoint.extension.cancelled_joins);
        joins.retain(|join| join.batch_id > self.frozen[0].call.batch_id);
        for FrozenBatch { call, .. } in self.frozen.iter().skip(1) {
            let mut joined = call.retried.iter().peekable();
            for (table, index, outcome) in self.iter_earlier_outcomes(outcomes) {
                let number = table.get_number(index);
                if outcome == TradeOutcome::Cancelled && crate::advance_to(&mut joined, number) {
                    let terms = *table.get_terms(index);
                    joins.push(CancelledJoin { batch_id: call.batch_id, number, terms });
                }
            }
        }
        joins.sort_by_key(|join| (join.batch_id, join.number));
        self.checkpoint.extension.cancelled_joins = joins;
    }

    pub(crate) fn close_funding(&mut self, batch_id: BatchId) -> Result<(), BooksError> {
        match self.frozen.front_mut() {
            Some(batch) if batch.call.batch_id == batch_id && batch.is_open => {
                batch.is_open = false;
                let authorisation = self.account.authorisations.get(&batch_id);
                batch.authorised_cash = authorisation.map(|authorisation| authorisation.cash_cap);
            }
            // The checkpoint already holds its outcome.
            _ if self.account.deferred_effects.contains_key(&batch_id) => {}
            _ => return Err(BooksError::UnexpectedBatch(batch_id)),
        }
        self.add_change(AccountChange::FundingClosed(batch_id))
    }
}
