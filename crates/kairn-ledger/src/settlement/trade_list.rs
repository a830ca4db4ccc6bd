//! Trades in ascending order of number, each with the member that submitted it.

use kairn_protocol::{MemberId, Trade, TradeNumber};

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
