//! Nets the collecting batch ahead of its `Freeze`, which then adds only the newest trades.

use kairn_netting::{Netter, Parallelism};
use kairn_protocol::{Trade, TradeNumberSet};

use super::{Settlement, backlog::Backlog, trade_list::TradeList};

/// A step copies all slots, so it waits until the new trades have grown by this fraction. The steps
/// of a batch then cost about as much as this many copies.
const GROWTH_DIVISOR: usize = 8;
/// The most trades that one step adds on one thread: about 5 ms of work.
const MAX_STEP_TRADES: usize = 1 << 17;

/// The net of a prefix of a batch's trades, and each member's retried trades within that prefix.
#[derive(Debug)]
pub(super) struct NettedPrefix {
    pub netter: Netter,
    pub retried: Vec<TradeNumberSet>,
}

impl NettedPrefix {
    pub fn new(member_count: usize) -> Self {
        let retried = vec![TradeNumberSet::default(); member_count];
        Self { netter: Netter::new(member_count), retried }
    }

    pub fn list_retried(&mut self, trades: &[Trade]) {
        for trade in trades {
            self.retried[trade.buyer.to_index()].push(trade.number);
            self.retried[trade.seller.to_index()].push(trade.number);
        }
    }
}

/// The first steps of the next `Freeze`. A change of the backlog or the members discards it.
#[derive(Debug)]
pub(super) struct PreparedFreeze {
    pub max_retry_trades: usize,
    /// The backlog after the selection of `retried`.
    pub backlog: Backlog,
    pub retried: TradeList,
    pub prefix: NettedPrefix,
}

impl Settlement {
    /// Selects from `backlog` the trades that the collecting batch retries.
    pub(super) fn begin_freeze(
        &self,
        mut backlog: Backlog,
        max_retry_trades: usize,
        new_count: usize,
    ) -> PreparedFreeze {
        let retried = backlog.begin_retry(self.get_collecting_batch(), max_retry_trades, new_count);
        let prefix = NettedPrefix::new(self.members.len());
        PreparedFreeze { max_retry_trades, backlog, retried, prefix }
    }

    /// Does one bounded step of the next `Freeze`, and returns whether there was one to do.
    ///
    /// It affects speed, never a result. `max_retry_trades` is the network's current parameter.
    pub fn prepare_freeze(&mut self, max_retry_trades: usize) -> bool {
        // An unsettled batch will change the backlog.
        if self.iter_frozen().next().is_some() {
            return false;
        }
        let cached = self.prepared_freeze.0.as_mut();
        let Some(PreparedFreeze { retried, prefix, .. }) =
            cached.filter(|prepared| prepared.max_retry_trades == max_retry_trades)
        else {
            // The copy of the backlog shares its trades.
            let (backlog, new_count) = (self.backlog.clone(), self.collecting.trades.capacity());
            let prepared = self.begin_freeze(backlog, max_retry_trades, new_count);
            self.prepared_freeze.0 = Some(prepared);
            return true;
        };
        let (retried, new_trades) = (&retried.trades, &self.collecting.trades);
        let parallelism = self.options.choose_parallelism(retried.len() + new_trades.len());
        let max_count = match parallelism {
            Parallelism::Sequential => MAX_STEP_TRADES,
            Parallelism::CurrentPool => 16 * MAX_STEP_TRADES,
        };
        let netted_count = prefix.netter.trade_count();
        let is_retry = netted_count < retried.len();
        let remaining = if is_retry {
            &retried[netted_count..]
        } else {
            &new_trades[netted_count - retried.len()..]
        };
        let trades = &remaining[..remaining.len().min(max_count)];
        if is_retry {
            prefix.list_retried(trades);
        } else if remaining.len() <= new_trades.len() / GROWTH_DIVISOR {
            return false;
        }
        prefix.netter.add_trades(trades, parallelism);
        true
    }
}
