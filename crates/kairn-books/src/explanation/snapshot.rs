//! A copy of the books that shares their trades, so that a scan of it delays no statement.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use kairn_protocol::{BatchId, MemberId, TradeDate};

use super::{Cover, Shortfalls, explain_rolls};
use crate::{
    Backlog, Books, CallState, account::Account, backlog::is_shortage, trade_table::TradeTable,
};

pub struct BooksSnapshot {
    pub(super) member: MemberId,
    pub(super) account: Account,
    /// The account at the freeze of the last settled batch.
    frozen_account: Account,
    pub(super) backlog: Backlog,
    /// The trades of the frozen batches, and of the collecting one.
    pub(super) tail: Vec<TradeTable>,
    pub(super) calls: Vec<CallState>,
    pub(super) collecting_batch: BatchId,
    pub(super) cash_paid: BTreeMap<TradeDate, u64>,
    cover: Option<Arc<Cover>>,
    shortfalls: Arc<OnceLock<Arc<Shortfalls>>>,
}

impl Books {
    /// Its cost follows the trades of the unsettled batches, and not the backlog.
    pub fn take_snapshot(&self) -> BooksSnapshot {
        let periods = self.frozen.iter().map(|batch| &batch.period).chain([&self.collecting]);
        let tail = periods.map(|period| period.trades.clone()).collect();
        BooksSnapshot { tail, calls: self.list_calls(), ..self.snapshot_backlog() }
    }

    fn snapshot_backlog(&self) -> BooksSnapshot {
        BooksSnapshot {
            member: self.checkpoint.member,
            account: self.account.clone(),
            frozen_account: self.checkpoint.account.clone(),
            backlog: self.checkpoint.backlog.clone(),
            tail: Vec::new(),
            calls: Vec::new(),
            collecting_batch: self.collecting_batch,
            cash_paid: self.checkpoint.extension.cash_paid.clone(),
            cover: self.checkpoint.extension.cover.clone(),
            shortfalls: self.shortfalls.clone(),
        }
    }

    /// Returns the result of [`Self::prepare_shortfalls`], if that needs no scan.
    pub fn get_cached_shortfalls(&self) -> Option<Arc<Shortfalls>> {
        let has_no_backlog = self.checkpoint.extension.cover.is_none();
        self.shortfalls.get().cloned().or_else(|| has_no_backlog.then(Arc::default))
    }

    /// Returns a scan of the backlog that does not borrow the books. It gives what the last close lacked for the
    /// trades that wait now, so a hold or a suspension changes it at once, and a deposit with the next batch.
    pub fn prepare_shortfalls(&self) -> impl FnOnce() -> Arc<Shortfalls> + Send + use<> {
        let snapshot = self.snapshot_backlog();
        move || snapshot.compute_shortfalls()
    }

    /// Must follow each change of a trade that has rolled, or of its eligibility.
    #[inline]
    pub(crate) fn invalidate_shortfalls(&mut self) {
        if Arc::get_mut(&mut self.shortfalls).map(OnceLock::take).is_none() {
            self.shortfalls = Arc::default();
        }
    }

    /// Scans the backlog, so it is only for a network without readmission.
    pub(crate) fn update_exclusion_reason(&mut self) {
        let reason = self.prepare_shortfalls()().first_reason;
        if let Some(cover) = &mut self.checkpoint.extension.cover {
            Arc::make_mut(cover).exclusion_reason = reason;
        }
    }
}

impl BooksSnapshot {
    pub(super) fn compute_shortfalls(&self) -> Arc<Shortfalls> {
        let Some(cover) = &self.cover else { return Arc::default() };
        let tables = self.backlog.iter_tables().filter(|table| table.get_summary().has_shortage);
        let trades = tables.flat_map(|table| {
            table.iter_indexes(|state| !state.is_unmatched()).filter_map(move |index| {
                let reason = table.get_roll_reason(index).filter(|reason| {
                    reason.is_own_shortage()
                        || (is_shortage(*reason) && !cover.is_readmission_enabled)
                })?;
                let trade = table.get_state(index);
                let is_eligible =
                    |account: &Account| account.find_parking_reason(self.member, &trade).is_none();
                is_eligible(&self.account)
                    .then(|| (table.get_terms(index), reason, is_eligible(&self.frozen_account)))
            })
        });
        self.shortfalls.get_or_init(|| Arc::new(explain_rolls(cover, trades))).clone()
    }
}
