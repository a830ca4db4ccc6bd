//! What `Freeze`, `CloseFunding` and `Settle` do to the book.

use kairn_netting::{
    Parallelism,
    close::{
        CashCall, Close, EligibleTrade, FrozenBatch, Funding, SHARD_COUNT, Step, close_batch,
        compute_cash_calls,
    },
};
use kairn_protocol::{BatchId, MemberId, TradeNumber, prefetch_line};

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
        let batch_id = trades.batch_id;
        let shards = parallelism.map(0..SHARD_COUNT, |shard| {
            let (mut finals, mut waiting) = (Vec::new(), Vec::new());
            close.iter_settled(shard, &batch, &self.backlog).for_each(|eligible| {
                let EligibleTrade { trade, age, is_submitted_by_buyer } = eligible;
                finals.push(FinalTrade::new(&SubmittedTrade { trade, is_submitted_by_buyer }));
                // A trade with this batch's age has joined it.
                if age != batch_id && trades.find_locator(trade.number).is_none() {
                    waiting.push(trade);
                }
            });
            (finals, waiting)
        });
        let (mut totals, mut waiting) = (Vec::new(), Vec::new());
        for (finals, shard_waiting) in shards {
            add_final_trades(&mut totals, &finals);
            waiting.extend(shard_waiting);
        }
        add_final_trades(&mut totals, &Vec::from_iter(cancelled.iter().map(FinalTrade::new)));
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

/// What a trade that becomes final frees of its agreement's limit.
struct FinalTrade {
    /// The submitter and its counterparty.
    parties: [MemberId; 2],
    amount: u64,
}

impl FinalTrade {
    #[inline]
    fn new(submitted: &SubmittedTrade) -> Self {
        Self { parties: submitted.get_parties(), amount: submitted.trade.amount }
    }
}

/// `totals` is that of [`FinalTotals`]. It exceeds the cache, so this loop does nothing else.
fn add_final_trades(totals: &mut Vec<Vec<PairTotal>>, trades: &[FinalTrade]) {
    const PREFETCH_DISTANCE: usize = 16;
    for (index, &FinalTrade { parties: [submitter, counterparty], amount }) in
        trades.iter().enumerate()
    {
        if let Some(later) = trades.get(index + PREFETCH_DISTANCE)
            && let Some(row) = totals.get(later.parties[0].to_index())
        {
            prefetch_line(row, later.parties[1].to_index() * size_of::<PairTotal>());
        }
        let total = get_or_extend(get_or_extend(totals, submitter), counterparty);
        total.trade_count += 1;
        total.value += u128::from(amount);
    }
}
