//! Recomputes the ledger's clock, and the trade dates that it accepts and remembers.

use std::collections::BTreeSet;

use kairn_protocol::{
    Capability, Genesis, PERMANENT_DATE, Parameters, Rules, TradeDate,
    limits::MAX_INDEXED_SETTLEMENT_DAYS,
};

/// From rules 5, a date keeps its ids for batch intervals of this sum after it could have lost them.
const DROP_DELAY_MS: u64 = 21_600_000;

pub(crate) struct Clock {
    pub(crate) time_ms: u64,
    /// The date of the last `ReportDate`.
    pub(crate) reported_date: TradeDate,
    /// The oldest accepted trade date.
    retention_floor: TradeDate,
    /// No earlier date is ever accepted again.
    pub(crate) index_floor: TradeDate,
    /// The dates from `index_floor` on that have an accepted trade.
    pub(crate) traded_dates: BTreeSet<TradeDate>,
    /// Each trade date from `index_floor` on, with each settlement date that counts for the retention of its ids.
    settlement_dates: BTreeSet<(TradeDate, TradeDate)>,
    /// Whether a `RewindClock` has applied since the last `Freeze`.
    pub(crate) is_rewind_due: bool,
    /// The newest date that each of the latest freezes could have dropped, and the sum of their intervals.
    delayed_drop: Option<(TradeDate, u64)>,
}

impl Clock {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let retention_floor = compute_window_start(genesis.time_ms, &genesis.parameters);
        Self {
            time_ms: genesis.time_ms,
            reported_date: TradeDate(0),
            retention_floor,
            index_floor: if genesis.rules().has(Capability::ReversibleClock) {
                TradeDate(0)
            } else {
                retention_floor
            },
            traded_dates: BTreeSet::new(),
            settlement_dates: BTreeSet::new(),
            is_rewind_due: false,
            delayed_drop: None,
        }
    }

    /// Applies a `Freeze` at `time_ms`, of a batch with `rules`.
    pub(crate) fn apply_freeze(&mut self, time_ms: u64, parameters: &Parameters, rules: Rules) {
        if std::mem::take(&mut self.is_rewind_due) {
            self.time_ms = self.time_ms.min(time_ms);
            self.retention_floor = self.index_floor;
            self.delayed_drop = None;
        }
        let latest_ms = self.time_ms.saturating_add(parameters.max_clock_step_ms);
        self.time_ms = time_ms.clamp(self.time_ms, latest_ms);
        self.retention_floor =
            self.retention_floor.max(compute_window_start(self.time_ms, parameters));
        if !rules.has(Capability::ReversibleClock) {
            self.index_floor = self.retention_floor;
        }
        let kept_count = usize::from(parameters.retention_days)
            + 1
            + usize::from(rules.has(Capability::DelayedIdExpiry));
        let mut excess_dates = self.traded_dates.iter().rev().skip(kept_count).copied();
        let mut dropped = excess_dates.find(|date| self.is_date_expired(*date));
        if rules.has(Capability::DelayedIdExpiry) {
            self.delayed_drop = dropped.map(|date| {
                let (earlier_date, delay_ms) = self.delayed_drop.unwrap_or((date, 0));
                (date.min(earlier_date), delay_ms + parameters.batch_interval_ms)
            });
            dropped = self
                .delayed_drop
                .take_if(|(_, delay_ms)| *delay_ms >= DROP_DELAY_MS)
                .map(|it| it.0);
        }
        if let Some(dropped) = dropped {
            self.index_floor = self.index_floor.max(TradeDate(dropped.0 + 1));
        }
        self.traded_dates.retain(|date| *date >= self.index_floor);
        self.settlement_dates.retain(|(date, _)| *date >= self.index_floor);
    }

    /// Takes the dates of an accepted trade.
    pub(crate) fn record_settlement_date(
        &mut self,
        trade_date: TradeDate,
        settlement_date: TradeDate,
    ) {
        if settlement_date.0 <= trade_date.0.saturating_add(MAX_INDEXED_SETTLEMENT_DAYS) {
            self.settlement_dates.insert((trade_date, settlement_date));
        }
    }

    /// Returns whether `date`, and the settlement dates of its own and all earlier trades, are before the window.
    fn is_date_expired(&self, date: TradeDate) -> bool {
        let mut earlier = self.settlement_dates.iter().take_while(|it| it.0 <= date);
        date < self.retention_floor && earlier.all(|it| it.1 < self.retention_floor)
    }

    pub(crate) fn get_date(&self) -> TradeDate {
        TradeDate::from_time_ms(self.time_ms)
    }

    /// Returns whether `date` is after the window, and has a trade from before a rewind.
    pub(crate) fn is_traded_future_date(&self, date: TradeDate) -> bool {
        date >= self.retention_floor
            && !self.is_date_in_window(date)
            && self.traded_dates.contains(&date)
    }

    /// Returns whether the ledger looks up ids of `date`. It may be before or after the window.
    pub(crate) fn is_date_indexed(&self, date: TradeDate) -> bool {
        date < PERMANENT_DATE && !self.is_date_expired(date)
    }

    pub(crate) fn is_date_in_window(&self, date: TradeDate) -> bool {
        let tomorrow = self.get_date().max(self.reported_date).0.saturating_add(1);
        (self.retention_floor.0..=tomorrow).contains(&date.0)
    }
}

fn compute_window_start(time_ms: u64, parameters: &Parameters) -> TradeDate {
    TradeDate(TradeDate::from_time_ms(time_ms).0.saturating_sub(parameters.retention_days))
}
