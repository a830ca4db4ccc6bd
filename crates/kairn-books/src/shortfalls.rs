//! What the member lacks for all its rolled trades. From rules 4 a statement gives that only for the
//! trades that it lists, so the books compute it.

use kairn_protocol::{
    AssetId, BatchAuthorisation, BatchId, FundingCall, Position, RollReason, Side, TradeDate,
    TradeNumber, limits::MAX_BATCHES_IN_FLIGHT,
};
use serde::{Deserialize, Serialize};

use super::{
    Account, Amounts, Books, FrozenBatch, Net, NetTotals, PendingTrade, TradeLocation, TradeTable,
    add_positions, outcomes::Outcomes,
};

/// The most batches that follow a trade's own before one can carry it. A batch that is in flight with
/// the trade's may carry the backlog, and the next one to do so freezes after that has settled.
pub(crate) const MAX_UNCARRIED_BATCHES: u64 = 2 * (MAX_BATCHES_IN_FLIGHT - 1);

/// The further cover that each asset needs, and why.
pub(crate) type Shortfalls = (Vec<(AssetId, u128)>, Option<ShortageReasons>);

/// Why the member lacked cover in the last batch that had its rolled trades.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShortageReasons {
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
pub(crate) fn get_batch_cap(authorisation: Option<&BatchAuthorisation>, asset: AssetId) -> u64 {
    let Some(BatchAuthorisation { cash_cap, delivery_caps, .. }) = authorisation else { return 0 };
    match delivery_caps.binary_search_by_key(&asset, |cap| cap.asset) {
        _ if asset == AssetId::CASH => *cash_cap,
        Ok(index) => delivery_caps[index].amount,
        // A net of the member's own trades is within its gross deliveries.
        Err(_) => u64::MAX,
    }
}

/// The member's cover at the close of funding of a settled batch.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BatchCover {
    pub batch_id: BatchId,
    pub date: TradeDate,
    /// Whether the batch had the trades that rolled before it. Only a batch that overlapped the previous
    /// one can lack them.
    pub has_backlog: bool,
    /// The net of the trades that settled.
    settled: Vec<Position>,
    balances: Amounts,
    standing_caps: Amounts,
    authorisation: Option<BatchAuthorisation>,
    is_funding_enabled: bool,
    /// Whether the funding policy may have authorised no more only because the batch needed no more.
    has_trimmed_cash_cap: bool,
}

impl BatchCover {
    /// `account` is at the batch's close of funding. `batch` is `None` for [`Books::restore_cover`].
    pub fn new(
        account: &Account,
        (batch_id, date): (BatchId, TradeDate),
        batch: Option<&FrozenBatch>,
        settled: Vec<Position>,
    ) -> Self {
        let authorisation = account.authorisations.get(&batch_id).cloned();
        let cash_cap = u128::from(get_batch_cap(authorisation.as_ref(), AssetId::CASH));
        Self {
            batch_id,
            date,
            has_backlog: batch.is_none_or(|it| {
                !it.is_overlapping || it.call.carried.is_some() || !it.call.retried.is_empty()
            }),
            settled,
            balances: account.balances.clone(),
            standing_caps: account.standing_caps.clone(),
            authorisation,
            is_funding_enabled: account.is_funding_enabled,
            has_trimmed_cash_cap: account.extension.automatic_batches.contains(&batch_id)
                && batch.is_none_or(|it| it.gross_payments == cash_cap),
        }
    }

    /// Returns whether the batch had the member's rolled trades, or changed its balances.
    pub fn is_informative(&self) -> bool {
        self.has_backlog || !self.settled.is_empty()
    }

    pub fn is_authorised(&self) -> bool {
        self.authorisation.is_some() || !self.standing_caps.is_empty()
    }

    pub fn get_batch_cap(&self, asset: AssetId) -> u64 {
        get_batch_cap(self.authorisation.as_ref(), asset)
    }

    fn get_cover(&self, asset: AssetId, batch_cap: u64) -> u64 {
        batch_cap.saturating_add(self.standing_caps.get(asset)).min(self.balances.get(asset))
    }

    fn get_settled_net(&self, asset: AssetId) -> i128 {
        let index = self.settled.binary_search_by_key(&asset, |position| position.asset);
        index.map_or(0, |index| self.settled[index].net)
    }

    /// Returns what the batch could have debited beyond the trades that settled.
    pub fn compute_remaining_cover(&self, asset: AssetId) -> i128 {
        i128::from(self.get_cover(asset, self.get_batch_cap(asset))) + self.get_settled_net(asset)
    }

    /// Returns the cash cap that the batch would have had with every rolled trade in it.
    /// `daily_cash_paid` includes the batch.
    pub fn choose_cash_cap(
        &self,
        daily_cash_paid: u64,
        decide_cash_cap: impl FnOnce(u64) -> Option<u64>,
    ) -> u64 {
        let debit = u64::try_from(-self.get_settled_net(AssetId::CASH)).unwrap_or(0);
        let policy_cap = decide_cash_cap(daily_cash_paid.saturating_sub(debit));
        let policy_cap = policy_cap.filter(|_| self.has_trimmed_cash_cap).unwrap_or(0);
        self.get_batch_cap(AssetId::CASH).max(policy_cap)
    }

    /// Returns what the trades with the net `uncovered` lacked, under the batch cap `cash_cap`.
    pub fn compute_shortfalls(&self, cash_cap: u64, uncovered: &[Position]) -> Shortfalls {
        if uncovered.is_empty() {
            return Default::default();
        }
        let mut shortfalls = Vec::new();
        // For cash and for instruments, if any is short: whether a balance is too small.
        let mut lacks_balance = [None; 2];
        for Position { asset, net } in add_positions(&self.settled, 1, uncovered) {
            let debit = net.min(0).unsigned_abs();
            let cap = if asset == AssetId::CASH { cash_cap } else { self.get_batch_cap(asset) };
            let cover = u128::from(self.get_cover(asset, cap));
            if debit > cover {
                shortfalls.push((asset, debit - cover));
                *lacks_balance[usize::from(asset != AssetId::CASH)].get_or_insert(false) |=
                    debit > self.balances.get(asset).into();
            }
        }
        let refine_reason = |reason, lacks_balance| match lacks_balance {
            None | Some(true) => reason,
            _ if self.authorisation.is_none() && self.is_funding_enabled => RollReason::OwnNoAnswer,
            _ => RollReason::OwnNotAuthorised,
        };
        let [for_cash, for_securities] = lacks_balance;
        let reasons = ShortageReasons {
            cash: refine_reason(RollReason::OwnCash, for_cash.or(for_securities)),
            securities: refine_reason(RollReason::OwnSecurities, for_securities.or(for_cash)),
        };
        (shortfalls, Some(reasons))
    }
}

pub(crate) fn is_own_shortage(reason: Option<RollReason>) -> bool {
    reason.is_some_and(RollReason::is_own_shortage)
}

/// The trades that a funding call starts or stops carrying, in ascending order.
#[derive(Default)]
pub(crate) struct CarryChanges {
    joined: Vec<TradeNumber>,
    withdrawn: Vec<TradeNumber>,
}

impl CarryChanges {
    pub fn new(call: &FundingCall) -> Self {
        if crate::get_carried(call).is_some() { Self::with_retried(call) } else { Self::default() }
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
    /// Rebuilds the cover of the checkpoint's batch, when the stream repeats its close of funding. That
    /// batch had the backlog, unless the checkpoint stores a cover.
    pub(crate) fn restore_cover(&mut self, batch_id: BatchId) {
        if self.checkpoint.extension.last_cover.is_some() {
            return;
        }
        let Some(effects) = self.account.deferred_effects.get(&batch_id) else { return };
        let settled = effects.balances.iter().map(|it| Position {
            asset: it.asset,
            net: i128::from(it.amount) - i128::from(self.account.balances.get(it.asset)),
        });
        let batch = (batch_id, self.checkpoint.date);
        self.last_cover =
            Some(BatchCover::new(&self.account, batch, None, settled.collect()).into());
    }

    /// Returns the net of the carried trades that wait for the member's cover after a batch.
    pub(crate) fn net_carried_uncovered(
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

    /// Returns the net of the trades that rolled for the member's cover too recently to be carried.
    /// `account` is at the close of funding of `batch`.
    pub(crate) fn net_uncarried_uncovered(
        &self,
        batch: &FrozenBatch,
        changes: &CarryChanges,
        outcomes: &Outcomes,
        account: &Account,
    ) -> NetTotals {
        let mut net = Net::default();
        for (index, _) in outcomes.new_rolled.iter().filter(|it| it.1.is_own_shortage()) {
            net.add_trade(batch.period.trades.get_terms(*index));
        }
        let batch_id = batch.call.batch_id.0;
        let recent_batches =
            (batch_id.saturating_sub(MAX_UNCARRIED_BATCHES)..batch_id).map(BatchId);
        for table in recent_batches.filter_map(|it| self.checkpoint.backlog.get_table(it)) {
            let is_withheld = |index| {
                account
                    .instructions
                    .get(&table.get_number(index))
                    .is_some_and(|it| it.is_withheld())
            };
            for index in table.iter_indexes(|state| !state.is_unmatched()) {
                // A trade that this batch withdraws is withheld, for example by a suspension.
                if !table.is_carried(index)
                    && is_own_shortage(table.get_roll_reason(index))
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
