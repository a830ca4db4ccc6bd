//! Read access to the books.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kairn_protocol::{
    Agreement, AssetId, BatchId, Digest, FundingCall, HistoryEpochId, Holding, LogIndex,
    RequestKey, Side, TradeDate, TradeNumber,
};

use super::{
    Books, FinishedRequest, PendingTrade, TradeInstructions, TradeTable, shortfalls::CarryChanges,
    trade_table::MatchState,
};

/// The funding call of an unsettled batch, whose positions equal the member's own net.
#[derive(Clone, Debug)]
pub struct CallState {
    /// Its positions include the carried trades, unlike those that `call_digest` covers.
    pub call: Arc<FundingCall>,
    pub call_digest: Digest,
    /// The date against whose daily cash limit the batch counts.
    pub date: TradeDate,
    /// The sum of the member's payments in the batch, before receipts.
    pub gross_cash: u128,
    pub is_open: bool,
    /// The cash cap of the member's recorded authorisation.
    pub authorised_cash: Option<u64>,
}

impl Books {
    /// Returns the log index up to which the books have read the stream.
    pub fn cursor(&self) -> LogIndex {
        self.cursor
    }

    /// Returns the last verified batch, or 0.
    pub fn settled_batch(&self) -> BatchId {
        self.checkpoint.settled_batch
    }

    /// Returns the batch of the next statement.
    pub fn get_first_unsettled_batch(&self) -> BatchId {
        self.frozen.front().map_or(self.collecting_batch, |batch| batch.call.batch_id)
    }

    /// Returns whether a batch's funding has closed, so that the next page may hold its statement.
    pub fn is_statement_due(&self) -> bool {
        self.frozen.front().is_some_and(|batch| !batch.is_open)
    }

    /// Returns the last setting that the member recorded in its stream, or true.
    pub fn is_funding_enabled(&self) -> bool {
        self.account.is_funding_enabled
    }

    pub fn switch_sequence(&self) -> u64 {
        self.account.extension.switch_sequence
    }

    /// Returns the last unsettled batch that a stop of funding comes too late for.
    pub fn find_last_automatic_batch(&self) -> Option<BatchId> {
        let is_automatic = |batch_id| self.account.extension.automatic_batches.contains(&batch_id);
        let mut calls = self.list_calls().into_iter().filter(|it| it.authorised_cash.is_some());
        calls.rfind(|it| !it.is_open || is_automatic(it.call.batch_id)).map(|it| it.call.batch_id)
    }

    /// Returns whether the ledger enforces request keys at [`Self::cursor`].
    pub fn has_ledger_request_keys(&self) -> bool {
        self.account.extension.has_ledger_request_keys
    }

    /// Returns the first request with the idempotency key of `key` from before rules 4.
    pub fn find_early_request(&self, key: RequestKey) -> Option<&FinishedRequest> {
        self.checkpoint.extension.early_requests.find_request(key)
    }

    /// Returns the checkpoint that a node of `history_epoch` stores. A batch that closed
    /// between a fork and its `BeginEpoch` has a certificate of the previous epoch.
    pub fn copy_checkpoint(&self, history_epoch: HistoryEpochId) -> super::Checkpoint {
        let mut checkpoint = self.checkpoint.clone();
        if let Some(epoch) = &mut checkpoint.extension.history_epoch {
            *epoch = history_epoch;
        }
        checkpoint
    }

    pub fn is_suspended(&self) -> bool {
        self.account.is_suspended
    }

    /// Returns the last batch whose funding closed, if the member had not authorised it.
    pub fn missed_batch(&self) -> Option<BatchId> {
        self.account.missed_batch
    }

    /// Returns the further cover per asset that the last batch with rolled or retried trades
    /// needed. [`Self::share_rolled_trades`] also follows later holds, and counterparties' suspensions.
    pub fn shortfalls(&self) -> &[(AssetId, u128)] {
        &self.checkpoint.shortfalls
    }

    /// Returns the sum of the net cash debits of the settled batches of `date`.
    pub fn get_daily_cash_paid(&self, date: TradeDate) -> u64 {
        self.checkpoint.extension.cash_paid.get(&date).copied().unwrap_or(0)
    }

    /// Returns the non-zero holdings in ascending order of asset. `reserved` is always 0: the books
    /// learn of a debit only from its certified statement.
    pub fn compute_holdings(&self) -> Vec<Holding> {
        let (balances, caps) = (&self.account.balances, &self.account.standing_caps);
        let assets: BTreeSet<_> = balances.iter_assets().chain(caps.iter_assets()).collect();
        let to_holding = |asset| Holding {
            asset,
            balance: balances.get(asset),
            reserved: 0,
            standing_cap: caps.get(asset),
        };
        assets.into_iter().map(to_holding).collect()
    }

    pub fn list_agreements(&self) -> Vec<Agreement> {
        // The ledger ignores an agreement of a member with itself.
        let agreements =
            self.account.agreements.iter().filter(|it| *it.0 != self.checkpoint.member);
        agreements.map(|(&submitter, &limit)| Agreement { submitter, limit }).collect()
    }

    /// Returns the funding calls of the unsettled batches, oldest first.
    pub fn list_calls(&self) -> Vec<CallState> {
        let calls = self.frozen.iter().map(|batch| {
            let date = TradeDate::from_time_ms(batch.call.close_time_ms);
            let open_authorisation = self.account.authorisations.get(&batch.call.batch_id);
            CallState {
                call: batch.full_call.clone(),
                call_digest: batch.call_digest,
                date,
                gross_cash: batch.sum_gross_cash(),
                is_open: batch.is_open,
                authorised_cash: open_authorisation
                    .map(|item| item.cash_cap)
                    .or(batch.authorised_cash),
            }
        });
        calls.collect()
    }

    /// Returns the `worst_case_cash` of `state`'s call without the receipts of unmatched sales, which
    /// the ledger counts although they can roll. With trades of earlier batches, it is an upper bound.
    pub fn compute_worst_case_cash(&self, state: &CallState) -> u128 {
        let FundingCall { batch_id, worst_case_cash, .. } = *state.call;
        let Some(table) = self.get_table(batch_id) else { return worst_case_cash };
        // By counterparty: the unmatched receipts, and the least credit of the call that includes them.
        let mut edges = BTreeMap::<_, (u128, i128)>::new();
        for terms in table.iter_indexes(MatchState::is_unmatched).map(|it| table.get_terms(it)) {
            if terms.side == Side::Sell {
                edges.entry(terms.counterparty).or_default().0 += u128::from(terms.amount);
            }
        }
        if edges.is_empty() {
            return worst_case_cash;
        }
        let trades = self.iter_pending(TradeNumber(0)).map(|pending| pending.trade);
        for trade in trades.take_while(|trade| trade.number.batch_id() <= batch_id) {
            let Some((_, credit)) = edges.get_mut(&trade.terms.counterparty) else { continue };
            if trade.terms.side == Side::Buy {
                *credit -= i128::from(trade.terms.amount);
            } else if trade.number.batch_id() == batch_id {
                *credit += i128::from(trade.terms.amount);
            }
        }
        let increases = edges
            .values()
            .map(|(receipts, credit)| receipts.saturating_sub((*credit).max(0).unsigned_abs()));
        (worst_case_cash + increases.sum::<u128>()).min(state.gross_cash)
    }

    pub(crate) fn iter_tables(&self) -> impl Iterator<Item = &TradeTable> {
        let frozen = self.frozen.iter().map(|batch| &batch.period.trades);
        self.checkpoint.backlog.iter_tables().chain(frozen).chain([&self.collecting.trades])
    }

    pub fn count_pending(&self) -> u64 {
        self.iter_tables().map(|table| table.pending_count() as u64).sum()
    }

    /// Returns the pending trades whose numbers are above `after`, in ascending order.
    pub fn iter_pending(&self, after: TradeNumber) -> impl Iterator<Item = PendingTrade> {
        self.iter_tables()
            .flat_map(move |table| table.iter_pending(after))
            .map(|it| self.update_reason(it))
    }

    /// Returns each pending trade, and the index in [`Self::list_calls`] of the call that includes it.
    pub fn iter_pending_with_call(&self) -> impl Iterator<Item = (PendingTrade, Option<usize>)> {
        let changes: Arc<[_]> =
            self.frozen.iter().map(|it| CarryChanges::with_retried(&it.call)).collect();
        let rows = self
            .iter_tables()
            .flat_map(|it| it.iter_indexes(|_| true).map(move |index| (it, index)));
        rows.map(move |(table, index)| {
            let batch_id = table.get_number(index).batch_id();
            let call_index = self.frozen.iter().zip(&*changes).position(|(batch, changes)| {
                let has_earlier_trades =
                    batch.call.carried.is_some() || !batch.call.retried.is_empty();
                batch.call.batch_id == batch_id
                    || has_earlier_trades && changes.is_carried(table, index)
            });
            (table.get_pending(index), call_index)
        })
    }

    pub fn find_pending(&self, number: TradeNumber) -> Option<PendingTrade> {
        let table = self.get_table(number.batch_id())?;
        Some(self.update_reason(table.get_pending(table.find_pending(number, 0)?)))
    }

    fn update_reason(&self, mut pending: PendingTrade) -> PendingTrade {
        self.checkpoint
            .extension
            .shortage_reasons
            .inspect(|reasons| reasons.update_reason(&mut pending));
        pending
    }

    /// Returns whether the member holds the trade because it submitted other terms for it.
    pub fn is_conflict_held(&self, number: TradeNumber) -> bool {
        self.account.extension.conflict_holds.contains(&number)
    }

    /// Returns each unsettled trade that either party has ever held, released or agreed to cancel.
    pub fn iter_instructions(&self) -> impl Iterator<Item = (TradeNumber, TradeInstructions)> {
        self.account.instructions.iter().map(|(number, instructions)| (*number, *instructions))
    }

    pub fn get_instructions(&self, number: TradeNumber) -> TradeInstructions {
        self.account.instructions.get(&number).copied().unwrap_or_default()
    }
}
