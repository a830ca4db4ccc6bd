//! The rolled trades that are in no batch.
//!
//! A long default leaves millions, and moves a million in and out with every batch. One sorted list
//! does that with sequential passes, where a hash table would miss the cache for each trade.

use kairn_protocol::TradeNumber;

use super::pending_trade::PendingTrade;

/// In ascending order of number.
#[derive(Default)]
pub(crate) struct RolledTrades(Vec<PendingTrade>);

impl RolledTrades {
    pub(crate) fn iter(&self) -> impl Iterator<Item = &PendingTrade> {
        self.0.iter()
    }

    pub(crate) fn find_trade(&self, number: TradeNumber) -> Option<&PendingTrade> {
        let index = self.0.binary_search_by_key(&number, |pending| pending.trade.number);
        index.ok().map(|index| &self.0[index])
    }

    /// Removes the trades of the ascending `numbers`. The error is the first number that is absent.
    pub(crate) fn take_trades(
        &mut self,
        numbers: &[TradeNumber],
    ) -> Result<Vec<PendingTrade>, TradeNumber> {
        let Some(first) = numbers.first() else { return Ok(Vec::new()) };
        let start = self.0.partition_point(|pending| pending.trade.number < *first);
        let mut remaining = numbers.iter().peekable();
        let mut taken = Vec::with_capacity(numbers.len().min(self.0.len()));
        taken.extend(
            self.0.extract_if(start.., |it| remaining.next_if_eq(&&it.trade.number).is_some()),
        );
        remaining.next().map_or(Ok(taken), |number| Err(*number))
    }

    /// Merges the ascending `trades` in, from the end.
    pub(crate) fn insert_trades(&mut self, trades: &[PendingTrade]) {
        let mut unmerged_count = self.0.len();
        self.0.extend_from_slice(trades);
        for (index, pending) in trades.iter().enumerate().rev() {
            while unmerged_count > 0
                && self.0[unmerged_count - 1].trade.number > pending.trade.number
            {
                self.0[unmerged_count + index] = self.0[unmerged_count - 1];
                unmerged_count -= 1;
            }
            self.0[unmerged_count + index] = *pending;
        }
    }
}
