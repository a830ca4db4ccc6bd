//! The recent trades that wait for their second party.

use std::{collections::VecDeque, io, ops::RangeInclusive};

use kairn_protocol::{AssetId, BatchId, MatchDigest, MemberId, Trade, TradeNumber};
use serde::{Deserialize, Serialize};

use crate::{
    book_change::{BookChange, SubmittedTrade},
    snapshot::{SnapshotReader, SnapshotWriter},
    trade_map::TradeMap,
};

/// A trade stays for this long after its batch has frozen, by the ledger's clock.
const MAX_AGE_MS: u64 = 600_000;
/// With more trades than this, which take 40 to 80 bytes each, the oldest are handed over.
const MAX_TRADES: usize = 1 << 23;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct UnmatchedTrade {
    pub digest: MatchDigest,
    quantity: u64,
    amount: u64,
    instrument: AssetId,
    buyer: MemberId,
    seller: MemberId,
    is_submitted_by_buyer: bool,
    /// `Settlement` holds the trade. The entry stays, so that the trade can be matched by number.
    is_handed_over: bool,
}

impl UnmatchedTrade {
    #[inline(always)]
    pub fn new(submitted: SubmittedTrade, digest: MatchDigest, is_handed_over: bool) -> Self {
        let SubmittedTrade { trade, is_submitted_by_buyer } = submitted;
        let Trade { quantity, amount, instrument, buyer, seller, .. } = trade;
        Self {
            digest,
            quantity,
            amount,
            instrument,
            buyer,
            seller,
            is_submitted_by_buyer,
            is_handed_over,
        }
    }

    #[inline(always)]
    pub fn to_trade(self, number: TradeNumber) -> SubmittedTrade {
        let Self { quantity, amount, instrument, buyer, seller, is_submitted_by_buyer, .. } = self;
        let trade = Trade { number, quantity, amount, instrument, buyer, seller };
        SubmittedTrade { trade, is_submitted_by_buyer }
    }

    fn build_hand_over(self, number: TradeNumber) -> Option<BookChange> {
        let trade = self.to_trade(number);
        (!self.is_handed_over).then_some(BookChange::HandOver {
            trade,
            is_unmatched: true,
            records: None,
        })
    }
}

#[derive(Clone, Debug, Default)]
pub(in crate::admission) struct UnmatchedTrades {
    trades: TradeMap<UnmatchedTrade>,
    /// The recent batches that left unmatched trades, with the ledger's time after each one's `Freeze`.
    freeze_times: VecDeque<(BatchId, u64)>,
}

/// The result of [`crate::Admission::copy_expected_matches`]. While it lives, `Admission` copies each of its
/// pages that it changes.
pub struct ExpectedMatches {
    trades: TradeMap<UnmatchedTrade>,
    numbers: RangeInclusive<TradeNumber>,
}

impl ExpectedMatches {
    /// Returns the numbers in ascending order.
    pub fn list_numbers(self) -> Vec<TradeNumber> {
        let numbers = self.trades.iter().map(|(number, _)| number);
        numbers.filter(|number| self.numbers.contains(number)).collect()
    }
}

impl UnmatchedTrades {
    pub fn copy_range(&self, numbers: RangeInclusive<TradeNumber>) -> ExpectedMatches {
        ExpectedMatches { trades: self.trades.clone_range(&numbers), numbers }
    }

    pub fn count_trades(&self) -> usize {
        self.trades.len()
    }

    pub fn contains(&self, number: TradeNumber) -> bool {
        self.trades.get(number).is_some()
    }

    /// Returns whether the trade is here, and `Settlement` does not have it.
    pub fn owns_trade(&self, number: TradeNumber) -> bool {
        self.trades.get(number).is_some_and(|trade| !trade.is_handed_over)
    }

    #[inline(always)]
    pub(super) fn insert_trade(&mut self, number: TradeNumber, trade: UnmatchedTrade) {
        self.trades.insert(number, trade);
    }

    #[inline(always)]
    pub(super) fn prefetch_trade(&self, number: TradeNumber) {
        self.trades.prefetch_value(number);
    }

    /// Matches the trade if it waits for `party`, and `has_terms` accepts it. Otherwise it changes nothing.
    #[inline(always)]
    pub(super) fn match_trade(
        &mut self,
        number: TradeNumber,
        party: MemberId,
        has_terms: impl FnOnce(&UnmatchedTrade) -> bool,
    ) -> Option<BookChange> {
        let entry = self.trades.remove_if(number, |entry| {
            entry.to_trade(number).get_parties()[1] == party && has_terms(entry)
        })?;
        let submitted = entry.to_trade(number);
        Some(match entry.is_handed_over {
            true => BookChange::Confirm { trade: submitted.trade, party, digest: None },
            false => BookChange::AddMatched(submitted),
        })
    }

    /// Returns the change that must precede an instruction of `party` for the trade, if any.
    pub(super) fn hand_over_trade(
        &mut self,
        number: TradeNumber,
        party: MemberId,
    ) -> Option<BookChange> {
        let entry = *self.trades.get(number)?;
        entry.to_trade(number).find_side(party)?;
        let change = entry.build_hand_over(number)?;
        self.trades.insert(number, UnmatchedTrade { is_handed_over: true, ..entry });
        Some(change)
    }

    /// Follows [`Self::hand_over_trade`] for a cancellation of `party`, which is complete if that is the submitter.
    pub(super) fn remove_cancelled_trade(&mut self, number: TradeNumber, party: MemberId) {
        if self.trades.get(number).is_some_and(|it| it.to_trade(number).get_parties()[0] == party) {
            self.trades.remove(number);
        }
    }

    /// Removes the trades in the ascending `instruments`, so that `Settlement` can cancel them.
    pub fn hand_over_instruments(&mut self, instruments: &[AssetId]) -> Vec<BookChange> {
        let trades =
            self.trades.iter().filter(|(_, it)| instruments.binary_search(&it.instrument).is_ok());
        let mut changes = Vec::new();
        self.remove_trades(trades.map(|(number, _)| number).collect(), &mut changes);
        changes
    }

    pub(super) fn hand_over_excess(&mut self, changes: &mut Vec<BookChange>) {
        if let Some(excess_count @ 1..) = self.trades.len().checked_sub(MAX_TRADES) {
            let numbers = self.trades.iter().map(|(number, _)| number).take(excess_count);
            self.remove_trades(numbers.collect(), changes);
        }
    }

    /// Follows the `Freeze` of `batch_id`.
    pub(super) fn hand_over_old_trades(
        &mut self,
        batch_id: BatchId,
        time_ms: u64,
    ) -> Vec<BookChange> {
        if self.trades.len() == 0 {
            self.freeze_times.clear();
        } else {
            self.freeze_times.push_back((batch_id, time_ms));
        }
        let mut changes = Vec::new();
        // A clock that was rewound makes a trade old too.
        let is_old =
            |(_, frozen_ms): &mut (BatchId, u64)| time_ms.abs_diff(*frozen_ms) > MAX_AGE_MS;
        while let Some((old_batch, _)) = self.freeze_times.pop_front_if(is_old) {
            let numbers = self.trades.iter().map(|(number, _)| number);
            let numbers = numbers.take_while(|number| number.batch_id() <= old_batch);
            self.remove_trades(numbers.collect(), &mut changes);
        }
        changes
    }

    fn remove_trades(&mut self, numbers: Vec<TradeNumber>, changes: &mut Vec<BookChange>) {
        let entries =
            numbers.into_iter().filter_map(|it| self.trades.remove(it)?.build_hand_over(it));
        changes.extend(entries);
    }

    pub(super) fn write_snapshot(&self, writer: &mut SnapshotWriter) -> io::Result<()> {
        writer.write_items(&self.freeze_times)?;
        self.trades.write_pages(writer)
    }

    pub(super) fn read_snapshot(reader: &mut SnapshotReader) -> io::Result<Self> {
        Ok(Self {
            freeze_times: reader.collect_items::<(BatchId, u64), _>()?,
            trades: TradeMap::read_pages(reader)?,
        })
    }
}
