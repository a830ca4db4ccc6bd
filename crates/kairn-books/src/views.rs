//! Read access to the books.

use std::sync::Arc;

use kairn_protocol::{
    Agreement, AgreementLimit, BatchId, CommandStream, HistoryEpochId, Holding, LogIndex, MemberId,
    RequestKey, RequestVersion, TradeDate, TradeKey, TradeNumber,
};

use crate::{Books, FinishedRequest, PendingTrade, RollExplanation, TradeInstructions, TradeTable};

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

    /// Returns the explanation of `batch_id` if that is the newest one. The archive has the others.
    pub fn get_explanation(&self, batch_id: BatchId) -> Option<Arc<RollExplanation>> {
        self.last_explanation.clone().filter(|(id, _)| *id == batch_id).map(|(_, it)| it)
    }

    /// Returns the sum of the net cash debits of the settled batches of `date`.
    pub fn get_daily_cash_paid(&self, date: TradeDate) -> u64 {
        self.checkpoint.extension.cash_paid.get(&date).copied().unwrap_or(0)
    }

    /// Returns the non-zero holdings in ascending order of asset. `reserved` is always 0: the books
    /// learn of a debit only from its certified statement.
    pub fn compute_holdings(&self) -> Vec<Holding> {
        self.account.compute_holdings()
    }

    /// Returns the agreements that the member has set and not revoked.
    pub fn list_agreements(&self) -> Vec<Agreement> {
        self.iter_agreements().filter(|it| it.limit != AgreementLimit::Revoked).collect()
    }

    /// Returns the submitters that the default agreement does not cover, because the member has revoked theirs. It
    /// lacks the revocations that a node of release 0.6.0 had verified.
    pub fn list_revoked_submitters(&self) -> Vec<MemberId> {
        let revoked = self.iter_agreements().filter(|it| it.limit == AgreementLimit::Revoked);
        revoked.map(|agreement| agreement.submitter).collect()
    }

    fn iter_agreements(&self) -> impl Iterator<Item = Agreement> {
        // The ledger ignores an agreement of a member with itself.
        let agreements =
            self.account.agreements.iter().filter(|it| *it.0 != self.checkpoint.member);
        agreements.map(|(&submitter, &limit)| Agreement { submitter, limit })
    }

    pub fn get_default_agreement(&self) -> AgreementLimit {
        self.account.current.default_agreement
    }

    /// Returns the highest sequence of `stream` that the ledger has recorded, as applied or rejected.
    pub fn get_last_sequence(&self, stream: CommandStream) -> Option<u64> {
        self.account.current.last_sequences[stream as usize]
    }

    /// Returns whether the trades of `member` can be eligible, if the stream has said so. The member's own cannot
    /// from the activation of rules 6 until it reports them.
    pub fn is_available(&self, member: MemberId) -> Option<bool> {
        self.account.current.availability.get(&member).copied()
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

    pub fn find_pending(&self, number: TradeNumber) -> Option<PendingTrade> {
        self.find_row(number).map(|(table, index)| self.update_reason(table.get_pending(index)))
    }

    /// Returns the pending trades whose id has `key`, in ascending order of date.
    pub fn list_pending_by_key(&self, key: TradeKey) -> Vec<PendingTrade> {
        let mut trades: Vec<_> = self.iter_pending_by_key(key).collect();
        trades.sort_by_key(|pending| (pending.trade.trade_date, pending.trade.number));
        trades
    }

    pub fn find_pending_by_key(&self, date: TradeDate, key: TradeKey) -> Option<PendingTrade> {
        let trades = self.iter_pending_by_key(key).filter(|it| it.trade.trade_date == date);
        trades.min_by_key(|pending| pending.trade.number)
    }

    fn iter_pending_by_key(&self, key: TradeKey) -> impl Iterator<Item = PendingTrade> {
        self.iter_candidates(key).filter(|pending| pending.trade.link.is_none())
    }

    /// Returns the pending trades whose id has `key`, and the children of such trades, in no order.
    pub fn iter_candidates(&self, key: TradeKey) -> impl Iterator<Item = PendingTrade> {
        let periods = self.frozen.iter().map(|batch| &batch.period).chain([&self.collecting]);
        let indexes = periods.map(|period| &period.key_index).chain([&self.backlog_index]);
        let numbers = indexes.flat_map(move |index| index.iter_candidates(key));
        let trades = numbers.filter_map(|number| self.find_pending(number));
        trades.filter(move |pending| pending.trade.trade_id.compute_key() == key)
    }

    /// Returns the version of the member's first row for a pending trade. A row of rules 1 to 5 has version 0, and a
    /// match by number has the `first_version` of its group.
    pub fn get_submission_version(&self, number: TradeNumber) -> Option<RequestVersion> {
        let (table, index) = self.find_row(number)?;
        table.get_match_state(index).has_own_record().then(|| table.get_version(index))
    }

    pub(crate) fn update_reason(&self, mut pending: PendingTrade) -> PendingTrade {
        if let Some((cover, reason)) =
            self.checkpoint.extension.cover.as_ref().zip(pending.roll_reason)
        {
            pending.roll_reason = Some(cover.refine_reason(&pending.trade.terms, reason));
        }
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
