//! What `Freeze` and `CloseFunding` do to the book.

use kairn_netting::{
    Cover, Parallelism,
    close::{
        Backlog, ByMember, CashCall, Close, FrozenBatch, Funding, Prepared, SHARD_COUNT, SlotCache,
        Step, close_batch, close_covered_batch, compute_cash_calls, compute_positions,
    },
};
use kairn_protocol::{AssetId, BatchId, MemberId, Position, TradeNumber, prefetch_line};

use super::{BatchTrades, Book};
use crate::{
    book_change::{FinalTotals, PairTotal, SubmittedTrade},
    member_table::{get_or_extend, map_members},
};

/// The growth of the heap in one batch, as measured in `journal/close-cost.md`.
const BYTES_PER_OPENING_TRADE: usize = 40;
const BYTES_PER_RECOVERED_TRADE: usize = 128;
/// The settled trades are grouped in passes of about this many, which reuse the same memory.
const TRADES_PER_PASS: u64 = 1 << 22;
const MAX_PASS_COUNT: u64 = 4;

impl Book {
    /// Like [`Self::count_batch_trades`], with the trades that the next `Freeze` finds due.
    pub fn count_freezing_trades(&self) -> usize {
        self.count_batch_trades() + self.schedule.count_due_trades()
    }

    /// Returns a measure of the work of a `Freeze` or a close. A batch lists even its parked trades.
    pub fn count_batch_trades(&self) -> usize {
        let frozen = self
            .frozen
            .iter()
            .map(|(trades, batch)| batch.count_trades().max(trades.accepted.len()));
        let collecting = self.collector.count_trades().max(self.collecting.accepted.len());
        collecting + frozen.sum::<usize>() + self.backlog.count_trades()
    }

    /// Completes the collecting batch, and returns each member's cash figures. The book must not change
    /// between this and [`Self::freeze_batch`].
    pub fn prepare_calls(&mut self, parallelism: Parallelism) -> Vec<CashCall> {
        self.update_backlog();
        if std::mem::take(&mut self.is_scan_due) {
            let parked = self.parked.iter().map(|(_, parked)| *parked);
            let eligible: Vec<_> =
                parked.filter(|it| self.find_parking_cause(it).is_none()).collect();
            eligible.into_iter().for_each(|parked| self.update_trade(parked));
        }
        if self.collecting.is_closed {
            return compute_cash_calls(
                &self.collector,
                self.is_available.len(),
                &Backlog::default(),
                &[],
            );
        }
        self.collect_due_trades(parallelism);
        let earlier: Vec<_> = self.frozen.iter().map(|(_, batch)| batch).collect();
        compute_cash_calls(&self.collector, self.is_available.len(), &self.backlog, &earlier)
    }

    pub fn get_collecting_trades(&self) -> &BatchTrades {
        &self.collecting
    }

    /// Returns the positions of the collecting batch in instruments, by shard.
    pub fn compute_positions(&self, parallelism: Parallelism) -> Vec<ByMember<Position>> {
        compute_positions(&self.collector, parallelism)
    }

    pub fn freeze_batch(&mut self, parallelism: Parallelism) {
        let batch_id = self.collecting.batch_id;
        let next_trades = self.collecting.create_successor();
        // The size of an opening says nothing about the next batch.
        let is_opening = self.collecting.earlier.len() > self.collecting.accepted.len();
        let next_collector =
            if is_opening { Default::default() } else { self.collector.create_successor() };
        let trades = std::mem::replace(&mut self.collecting, next_trades);
        let batch = std::mem::replace(&mut self.collector, next_collector).freeze(
            batch_id,
            self.is_available.len(),
            parallelism,
        );
        self.frozen.push_back((trades, batch));
    }

    /// Returns the number of trades of the oldest frozen batch that an earlier batch accepted.
    pub fn count_joined_trades(&self) -> usize {
        self.frozen.front().map_or(0, |(trades, _)| trades.earlier.len())
    }

    /// Returns the oldest frozen batch.
    pub fn get_funding_batch(&self) -> &(BatchTrades, FrozenBatch) {
        self.frozen.front().expect("a batch is funding")
    }

    /// Builds the [`SlotCache`] of the oldest frozen batch. The previous batch must have settled.
    pub fn cache_slots(&mut self, cover: &dyn Cover, parallelism: Parallelism) {
        self.slot_cache =
            SlotCache::new(&self.get_funding_batch().1, &self.backlog, cover, parallelism);
    }

    /// Reports a cover that may differ from that of [`Self::cache_slots`]. `None` stands for all assets.
    pub fn note_funding_cover_change(&mut self, member: MemberId, asset: Option<AssetId>) {
        self.slot_cache.note_cover_change(member, asset);
    }

    /// Returns about the new memory that an opening, or the end of the present outages, would need at once.
    pub fn estimate_burst_bytes(&self) -> usize {
        BYTES_PER_OPENING_TRADE * self.schedule.count_next_trades()
            + BYTES_PER_RECOVERED_TRADE * self.backlog.count_outage_trades()
    }

    /// See [`close_covered_batch`]. The previous batch must have settled.
    pub fn compute_covered_close(
        &self,
        cover: &dyn Cover,
        parallelism: Parallelism,
    ) -> Option<Close> {
        match self.get_funding_batch() {
            (trades, batch) if trades.is_closed => {
                close_covered_batch(batch, &Backlog::default(), cover, parallelism)
            }
            (_, batch) => close_covered_batch(batch, &self.backlog, cover, parallelism),
        }
    }

    /// Decides which trades of the oldest frozen batch, and of the backlog, settle. The caller must
    /// give the result to [`Self::record_close`] before any other change of the book.
    pub fn compute_close(
        &mut self,
        funding: &Funding,
        prepared: Option<&Close>,
        parallelism: Parallelism,
        on_step: &mut dyn FnMut(Step),
    ) -> Close {
        let prepared = Prepared { close: prepared, slots: std::mem::take(&mut self.slot_cache) };
        if self.get_funding_batch().0.is_closed {
            return self
                .compute_covered_close(funding.cover, parallelism)
                .expect("the batch has no debit");
        }
        let (_, batch) = self.frozen.front_mut().expect("a batch is funding");
        self.backlog.move_recovered_trades(batch, funding, parallelism);
        close_batch(batch, &self.backlog, funding, prepared, parallelism, on_step)
    }

    /// Returns the trades that the statements of `batch_id` list as cancelled, in ascending order. An
    /// earlier statement has listed each as rolled.
    pub fn list_cancelled_trades(&self, batch_id: BatchId) -> Vec<SubmittedTrade> {
        let numbers = self.cancelled.range(..TradeNumber::new(batch_id, 0));
        numbers
            .filter(|it| self.splits.find_children_batch(**it).is_none_or(|it| it <= batch_id))
            .map(|it| self.parked.get(*it).expect("a cancelled trade is parked").submitted)
            .collect()
    }

    /// Returns the totals of `cancelled`, and of the trades that `close` settles. Call it before
    /// [`Self::record_close`].
    pub fn sum_final_trades(
        &mut self,
        close: &Close,
        cancelled: &[SubmittedTrade],
        parallelism: Parallelism,
    ) -> FinalTotals {
        let (_, batch) = self.get_funding_batch();
        let mut totals = vec![Vec::new(); batch.member_count()];
        let pass_count =
            (close.counts.settled_count / TRADES_PER_PASS + 1).min(MAX_PASS_COUNT) as usize;
        for pass in 0..pass_count {
            let shards = batch.map_shards(parallelism, 0..SHARD_COUNT, |shard| {
                (shard % pass_count == pass)
                    .then(|| close.group_settled(shard, batch, &self.backlog))
            });
            let shards = Vec::from_iter(shards.into_iter().flatten());
            map_members(parallelism, &mut totals, |submitter, row| {
                shards.iter().for_each(|shard| prefetch_line(shard.get(submitter), 0));
                for trades in shards.iter().map(|shard| shard.get(submitter)) {
                    trades.iter().for_each(|trade| add_final_trade(row, *trade));
                }
            });
        }
        // The children of a split trade have taken over its amount.
        for submitted in
            cancelled.iter().filter(|it| self.splits.find_children_batch(it.trade.number).is_none())
        {
            let [submitter, counterparty] = submitted.get_parties();
            add_final_trade(
                &mut totals[submitter.to_index()],
                (counterparty, submitted.trade.amount),
            );
        }
        let mut finals =
            FinalTotals { batch_id: batch.batch_id(), totals, empty_accounts: Vec::new() };
        self.splits.subtract_surplus(&mut finals);
        finals
    }
}

/// `row` is one submitter's part of [`FinalTotals`].
#[inline]
fn add_final_trade(row: &mut Vec<PairTotal>, (counterparty, amount): (MemberId, u64)) {
    let total = get_or_extend(row, counterparty);
    total.trade_count += 1;
    total.value += u128::from(amount);
}
