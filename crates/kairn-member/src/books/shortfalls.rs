//! What the member lacks for all its rolled trades. From rules 4 a statement gives that only for the
//! trades that it lists, so the books compute it.

use kairn_protocol::{
    AssetId, BatchAuthorisation, BatchId, FundingCall, Position, RollReason, Side, TradeNumber,
    limits::MAX_BATCHES_IN_FLIGHT,
};
use serde::{Deserialize, Serialize};

use super::{
    Account, Books, FrozenBatch, Net, NetTotals, PendingTrade, TradeLocation, TradeTable,
    add_positions, outcomes::Outcomes,
};

/// The most batches that follow a trade's own before one can carry it. A batch that is in flight with
/// the trade's may carry the backlog, and the next one to do so freezes after that has settled.
const MAX_UNCARRIED_BATCHES: u64 = 2 * (MAX_BATCHES_IN_FLIGHT - 1);

/// The further cover that each asset needs, and why.
pub(super) type Shortfalls = (Vec<(AssetId, u128)>, Option<ShortageReasons>);

/// Why the member lacked cover in the last batch that had its rolled trades.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ShortageReasons {
    cash: RollReason,
    securities: RollReason,
}

impl ShortageReasons {
    /// Replaces the reason of a trade that waits for the member's cover, and was not tried since.
    pub fn update_reason(self, pending: &mut PendingTrade) {
        let Some(reason) = pending.roll_reason.filter(|it| it.is_own_shortage()) else { return };
        pending.roll_reason = Some(match (reason, pending.trade.terms.side) {
            (RollReason::OwnSecurities, _) => self.securities,
            (RollReason::OwnCash, _) | (_, Side::Buy) => self.cash,
            (_, Side::Sell) => self.securities,
        });
    }
}

/// Returns what `authorisation` lets a batch debit.
pub(super) fn get_batch_cap(authorisation: Option<&BatchAuthorisation>, asset: AssetId) -> u64 {
    let Some(BatchAuthorisation { cash_cap, delivery_caps, .. }) = authorisation else { return 0 };
    match delivery_caps.binary_search_by_key(&asset, |cap| cap.asset) {
        _ if asset == AssetId::CASH => *cash_cap,
        Ok(index) => delivery_caps[index].amount,
        // A net of the member's own trades is within its gross deliveries.
        Err(_) => u64::MAX,
    }
}

/// `account` is at the close of funding of a batch that settled the net `settled`, and after which the
/// trades with the net `uncovered` wait for the member's cover.
pub(super) fn compute_shortfalls(
    account: &Account,
    authorisation: Option<&BatchAuthorisation>,
    settled: &[Position],
    uncovered: &[Position],
) -> Shortfalls {
    if uncovered.is_empty() {
        return Default::default();
    }
    let mut shortfalls = Vec::new();
    // For cash and for instruments, if any is short: whether a balance is too small.
    let mut lacks_balance = [None; 2];
    for Position { asset, net } in add_positions(settled, 1, uncovered) {
        let debit = net.min(0).unsigned_abs();
        let cap =
            get_batch_cap(authorisation, asset).saturating_add(account.standing_caps.get(asset));
        let balance = account.balances.get(asset);
        if debit > cap.min(balance).into() {
            shortfalls.push((asset, debit - u128::from(cap.min(balance))));
            *lacks_balance[usize::from(asset != AssetId::CASH)].get_or_insert(false) |=
                debit > balance.into();
        }
    }
    let refine_reason = |reason, lacks_balance| match lacks_balance {
        None | Some(true) => reason,
        _ if authorisation.is_none() && account.is_funding_enabled => RollReason::OwnNoAnswer,
        _ => RollReason::OwnNotAuthorised,
    };
    let [for_cash, for_securities] = lacks_balance;
    let reasons = ShortageReasons {
        cash: refine_reason(RollReason::OwnCash, for_cash.or(for_securities)),
        securities: refine_reason(RollReason::OwnSecurities, for_securities.or(for_cash)),
    };
    (shortfalls, Some(reasons))
}

pub(super) fn is_shortage(reason: RollReason) -> bool {
    reason.is_own_shortage() || reason.is_counterparty_shortage()
}

fn is_own_shortage(reason: Option<RollReason>) -> bool {
    reason.is_some_and(RollReason::is_own_shortage)
}

/// The trades that a funding call starts or stops carrying, in ascending order.
#[derive(Default)]
pub(super) struct CarryChanges {
    joined: Vec<TradeNumber>,
    withdrawn: Vec<TradeNumber>,
}

impl CarryChanges {
    pub fn new(call: &FundingCall) -> Self {
        if call.carried.is_some() { Self::with_retried(call) } else { Self::default() }
    }

    /// Like [`Self::new`], but the trades that a batch retries before rules 4 count as joined.
    pub fn with_retried(call: &FundingCall) -> Self {
        let withdrawn = call.carried.iter().flat_map(|carried| carried.withdrawn.iter());
        Self { joined: call.retried.iter().collect(), withdrawn: withdrawn.collect() }
    }

    /// Returns whether the trade at `index` of `table` is carried after these changes.
    pub fn is_carried(&self, table: &TradeTable, index: usize) -> bool {
        let number = &table.get_number(index);
        match table.is_carried(index) {
            true => self.withdrawn.binary_search(number).is_err(),
            false => self.joined.binary_search(number).is_ok(),
        }
    }
}

/// A trade keeps the reason of its last roll while it is held or suspended, but then needs no cover.
/// So these count only the trades that a batch carries, or that are about to join one.
impl Books {
    /// Returns the net of the carried trades that wait for the member's cover after a batch.
    pub(super) fn net_carried_uncovered(
        &self,
        changes: &CarryChanges,
        outcomes: &Outcomes,
    ) -> NetTotals {
        let [mut added, mut removed] = <[Net; 2]>::default();
        for (numbers, net) in [(&changes.joined, &mut added), (&changes.withdrawn, &mut removed)] {
            for TradeLocation { table, index, .. } in
                self.locate_trades(numbers.iter().copied()).flatten()
            {
                if is_own_shortage(table.get_roll_reason(index)) {
                    net.add_trade(table.get_terms(index));
                }
            }
        }
        for rows in outcomes.earlier.chunk_by(|left, right| left.0 == right.0) {
            let table = self.get_table(rows[0].0).expect("the table was located");
            for &(_, index, outcome) in rows {
                let is_uncovered = is_own_shortage(outcome.get_roll_reason());
                if is_uncovered != is_own_shortage(table.get_roll_reason(index))
                    && changes.is_carried(table, index)
                {
                    let net = if is_uncovered { &mut added } else { &mut removed };
                    net.add_trade(table.get_terms(index));
                }
            }
        }
        let uncovered = self.backlog_nets.uncovered.add_totals(1, &added.compute_totals());
        uncovered.add_totals(-1, &removed.compute_totals())
    }

    /// Returns the net of the trades that rolled too recently to be carried, for a reason that
    /// `is_counted` accepts. `account` is at the close of funding of `batch`.
    pub(super) fn net_uncarried_uncovered(
        &self,
        batch: &FrozenBatch,
        changes: &CarryChanges,
        outcomes: &Outcomes,
        account: &Account,
        is_counted: fn(RollReason) -> bool,
    ) -> NetTotals {
        let mut net = Net::default();
        for (index, _) in outcomes.new_rolled.iter().filter(|it| is_counted(it.1)) {
            net.add_trade(batch.period.trades.get_terms(*index));
        }
        let batch_id = batch.call.batch_id.0;
        let recent_batches =
            (batch_id.saturating_sub(MAX_UNCARRIED_BATCHES)..batch_id).map(BatchId);
        for table in recent_batches.filter_map(|it| self.checkpoint.backlog.get_table(it)) {
            let is_withheld = |index| {
                account.instructions.get(&table.get_number(index)).is_some_and(|it| {
                    it.own.is_held
                        || it.counterparty.is_held
                        || (it.own.is_cancel_requested && it.counterparty.is_cancel_requested)
                })
            };
            for index in table.iter_indexes(|state| !state.is_unmatched()) {
                // A trade that this batch withdraws is withheld, for example by a suspension.
                if !table.is_carried(index)
                    && table.get_roll_reason(index).is_some_and(is_counted)
                    && !changes.is_carried(table, index)
                    && !account.is_suspended
                    && !is_withheld(index)
                {
                    net.add_trade(table.get_terms(index));
                }
            }
        }
        net.compute_totals()
    }
}
