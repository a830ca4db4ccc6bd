//! Trades in ascending order of number, each with the member that submitted it.

use kairn_protocol::{MemberId, Trade, TradeNumber};

/// A list of this many trades grows by [`LARGE_GROWTH_FACTOR`]. Each growth copies the list into
/// fresh pages, whose faults take up to a second at this size, whereas unused capacity is not mapped.
const LARGE_CAPACITY: usize = 1 << 21;
const LARGE_GROWTH_FACTOR: usize = 16;

/// Two arrays, so that `trades` moves into netting without a copy.
#[derive(Clone, Debug, Default)]
pub(super) struct TradeList {
    pub trades: Vec<Trade>,
    pub submitters: Vec<MemberId>,
}

impl TradeList {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { trades: Vec::with_capacity(capacity), submitters: Vec::with_capacity(capacity) }
    }

    /// Makes room for `count` more trades, in the buffers of the empty `spare` if those suffice.
    #[inline]
    pub fn reserve_trades(&mut self, count: usize, spare: &mut Option<Self>) {
        let (length, capacity) = (self.trades.len() + count, self.trades.capacity());
        if length > capacity {
            let factor = if (LARGE_CAPACITY..4 * LARGE_CAPACITY).contains(&capacity) {
                LARGE_GROWTH_FACTOR
            } else {
                2
            };
            let mut grown = (spare.take().filter(|spare| spare.trades.capacity() >= length))
                .unwrap_or_else(|| Self::with_capacity(length.max(factor * capacity)));
            grown.trades.extend_from_slice(&self.trades);
            grown.submitters.extend_from_slice(&self.submitters);
            *self = grown;
        }
    }

    /// Returns an empty list with these buffers, unless they were nearly unused.
    pub fn recycle_buffers(mut self) -> Option<Self> {
        let is_reused = self.trades.capacity() <= 2 * LARGE_GROWTH_FACTOR * self.trades.len();
        self.trades.clear();
        self.submitters.clear();
        is_reused.then_some(self)
    }

    #[inline]
    pub fn push(&mut self, trade: Trade, submitter: MemberId) {
        self.trades.push(trade);
        self.submitters.push(submitter);
    }

    /// Returns this list followed by `newer`, which is not copied if this list is empty.
    pub fn concatenate(mut self, mut newer: Self) -> Self {
        if self.trades.is_empty() {
            return newer;
        }
        self.trades.append(&mut newer.trades);
        self.submitters.append(&mut newer.submitters);
        self
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Trade, &MemberId)> {
        self.trades.iter().zip(&self.submitters)
    }
}

impl Extend<(Trade, MemberId)> for TradeList {
    fn extend<I: IntoIterator<Item = (Trade, MemberId)>>(&mut self, items: I) {
        items.into_iter().for_each(|(trade, submitter)| self.push(trade, submitter));
    }
}

pub(super) fn find_index(trades: &[Trade], number: TradeNumber) -> Option<usize> {
    trades.binary_search_by_key(&number, |trade| trade.number).ok()
}

/// Returns the party of `trade` that is not `party`.
#[inline]
pub(super) fn get_counterparty(trade: &Trade, party: MemberId) -> MemberId {
    if party == trade.buyer { trade.seller } else { trade.buyer }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_list_moves_into_a_spare_that_is_large_enough() {
        let trade = Trade { quantity: 7, ..Trade::default() };
        let mut settled = TradeList::with_capacity(100);
        settled.extend([(Trade::default(), MemberId(0)); 90]);
        let (address, mut spare) = (settled.trades.as_ptr(), settled.recycle_buffers());
        let mut list = TradeList { trades: vec![trade], submitters: vec![MemberId(3)] };
        list.reserve_trades(0, &mut spare);
        assert!(spare.is_some());
        list.reserve_trades(99, &mut spare);
        assert_eq!((list.trades.as_ptr(), &list.trades[..]), (address, &[trade][..]));
        assert_eq!(list.submitters, [MemberId(3)]);
        assert!(list.recycle_buffers().is_none(), "1 of 100 trades was used");
    }
}
