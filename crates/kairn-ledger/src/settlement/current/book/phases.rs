//! What `Freeze`, `CloseFunding` and `Settle` do to the book.

use kairn_netting::{
    Parallelism,
    close::{
        CashCall, Close, FrozenBatch, Funding, SHARD_COUNT, Step, close_batch, compute_cash_calls,
    },
};
use kairn_protocol::{BatchId, TradeNumber};

use super::{BatchTrades, Book};
use crate::{
    book_change::{FinalTotals, PairTotal, SubmittedTrade},
    member_table::get_or_extend,
};

impl Book {
    pub fn count_eligible_trades(&self) -> usize {
        let frozen = self.frozen.iter().map(|(_, batch)| batch.count_trades());
        self.collector.count_trades() + frozen.sum::<usize>() + self.backlog.count_trades()
    }

    /// Freezes the collecting batch, and returns it with each member's cash figures.
    pub fn freeze_batch(
        &mut self,
        parallelism: Parallelism,
    ) -> (&BatchTrades, &FrozenBatch, Vec<CashCall>) {
        if std::mem::take(&mut self.is_scan_due) {
            let parked = self.parked.iter().map(|(_, parked)| *parked);
            let eligible: Vec<_> =
                parked.filter(|it| self.find_parking_cause(it).is_none()).collect();
            eligible.into_iter().for_each(|parked| self.update_trade(parked));
        }
        let batch_id = self.collecting.batch_id;
        let trades = std::mem::replace(&mut self.collecting, BatchTrades::new(batch_id.next()));
        let batch = std::mem::take(&mut self.collector).freeze(
            batch_id,
            self.is_available.len(),
            parallelism,
        );
        let earlier: Vec<_> = self.frozen.iter().map(|(_, batch)| batch).collect();
        let calls = compute_cash_calls(&batch, &self.backlog, &earlier);
        let (trades, batch) = self.frozen.push_back_mut((trades, batch));
        (trades, batch, calls)
    }

    /// Decides which trades of the oldest frozen batch, and of the backlog, settle. It changes nothing.
    pub fn compute_close(
        &self,
        funding: &Funding,
        parallelism: Parallelism,
        on_step: &mut dyn FnMut(Step),
    ) -> (&BatchTrades, Close) {
        let (trades, batch) = self.frozen.front().expect("a batch is funding");
        (trades, close_batch(batch, &self.backlog, funding, None, parallelism, on_step))
    }

    /// Returns the trades that the statements of `batch_id` list as cancelled, in ascending order. An
    /// earlier statement has listed each as rolled.
    pub fn list_cancelled_trades(&self, batch_id: BatchId) -> Vec<SubmittedTrade> {
        let numbers = self.cancelled.range(..TradeNumber::new(batch_id, 0));
        numbers
            .map(|it| self.parked.get(*it).expect("a cancelled trade is parked").submitted)
            .collect()
    }

    /// Applies the result of [`Self::compute_close`], and returns the totals of the trades that become final.
    pub fn apply_close(
        &mut self,
        close: &Close,
        cancelled: &[SubmittedTrade],
        parallelism: Parallelism,
    ) -> FinalTotals {
        let (mut trades, batch) = self.frozen.pop_front().expect("a batch is funding");
        let (batch_id, mut totals, mut waiting) = (trades.batch_id, Vec::new(), Vec::new());
        let mut add_total = |submitted: &SubmittedTrade| {
            let [submitter, counterparty] = submitted.get_parties();
            let total: &mut PairTotal =
                get_or_extend(get_or_extend(&mut totals, submitter), counterparty);
            total.trade_count += 1;
            total.value += u128::from(submitted.trade.amount);
        };
        for eligible in
            (0..SHARD_COUNT).flat_map(|shard| close.iter_settled(shard, &batch, &self.backlog))
        {
            let (trade, is_submitted_by_buyer) = (eligible.trade, eligible.is_submitted_by_buyer);
            add_total(&SubmittedTrade { trade, is_submitted_by_buyer });
            if trade.number.batch_id() != batch_id && trades.find_locator(trade.number).is_none() {
                waiting.push(trade);
            }
        }
        cancelled.iter().for_each(add_total);
        waiting.sort_unstable_by_key(|trade| trade.number);
        waiting.iter().for_each(|trade| trades.add_trade(trade));
        self.backlog.apply(&batch, close, parallelism);
        self.closed = Some(trades);
        FinalTotals { batch_id, totals }
    }

    /// Forgets the trades that the closed batch has settled, and `cancelled`.
    pub fn remove_final_trades(&mut self, cancelled: &[SubmittedTrade]) {
        for number in cancelled.iter().map(|submitted| submitted.trade.number) {
            self.remove_parked(number);
            self.records.remove(number);
            self.cancelled.remove(&number);
        }
        let trades = self.closed.take().expect("a batch has closed");
        let recent =
            self.records.iter_from(TradeNumber::new(trades.batch_id, 0)).map(|(number, _)| number);
        let recent = recent.take_while(|number| number.batch_id() == trades.batch_id);
        let earlier = trades.iter_earlier().map(|(number, _)| number);
        let instructed = recent.chain(earlier.filter(|number| self.records.get(*number).is_some()));
        let settled: Vec<_> = instructed.filter(|number| !self.is_trade_pending(*number)).collect();
        settled.into_iter().for_each(|number| _ = self.records.remove(number));
    }
}
