//! Nets the collecting batch ahead of its `Freeze`, which then adds only the newest trades.

use kairn_netting::{Parallelism, legacy::Netter};
use kairn_protocol::{Trade, TradeNumberSet};

use super::{LegacySettlement, backlog::Backlog, retry_slice::RetryPolicy, trade_list::TradeList};
use crate::{Directory, admitted::RetryRules};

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

/// The first steps of the next `Freeze`. A change of the members discards it.
#[derive(Debug)]
pub(super) struct PreparedFreeze {
    /// `None` from rules 4.
    pub policy: Option<RetryPolicy>,
    /// With a `policy`, the backlog after the selection of `retried`.
    pub backlog: Option<Backlog>,
    pub retried: TradeList,
    pub prefix: NettedPrefix,
}

impl LegacySettlement {
    pub(super) fn build_retry_policy(&self, rules: RetryRules) -> RetryPolicy {
        let members = self.members.iter().zip(&self.register.accounts);
        let is_absent = members.map(|(state, account)| {
            rules.limits_absent_members && state.is_absent && account.standing_caps.is_empty()
        });
        RetryPolicy { max_count: rules.max_count, is_absent: is_absent.collect() }
    }

    /// Selects the trades that the collecting batch retries.
    pub(super) fn begin_freeze(
        &self,
        policy: Option<RetryPolicy>,
        new_count: usize,
    ) -> PreparedFreeze {
        // The copy of the backlog shares its trades.
        let mut backlog = policy.as_ref().map(|_| self.backlog.clone());
        let retried = backlog.as_mut().zip(policy.as_ref()).map(|(backlog, policy)| {
            backlog.begin_retry(self.get_collecting_batch(), policy, new_count)
        });
        let retried = retried.unwrap_or_default();
        let prefix = NettedPrefix::new(self.members.len());
        PreparedFreeze { policy, backlog, retried, prefix }
    }

    /// Must follow a change of the backlog.
    pub(super) fn discard_prepared_retries(&mut self) {
        self.prepared_freeze.0.take_if(|prepared| prepared.backlog.is_some());
    }

    /// Does one bounded step of the next `Freeze`, and returns whether there was one to do.
    ///
    /// It affects speed, never a result. `directory` may be out of date.
    pub fn prepare_freeze(&mut self, directory: &Directory) -> bool {
        // An unsettled batch will change the backlog.
        if self.iter_frozen().next().is_some() {
            return false;
        }
        let policy = RetryRules::new(directory, self.get_collecting_batch())
            .map(|rules| self.build_retry_policy(rules));
        let cached = self.prepared_freeze.0.as_mut();
        let Some(PreparedFreeze { retried, prefix, .. }) =
            cached.filter(|prepared| prepared.policy == policy)
        else {
            let prepared = self.begin_freeze(policy, self.collecting.trades.capacity());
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
