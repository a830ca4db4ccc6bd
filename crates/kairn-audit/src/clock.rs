//! Recomputes the ledger's clock, and the trade dates that it accepts and remembers.

use std::collections::BTreeSet;

use kairn_protocol::{Genesis, Parameters, RULES_4, TradeDate};

pub(crate) struct Clock {
    time_ms: u64,
    /// The oldest accepted trade date.
    retention_floor: TradeDate,
    /// No earlier date is ever accepted again.
    pub(crate) index_floor: TradeDate,
    /// The dates from `index_floor` on that have an accepted trade.
    pub(crate) traded_dates: BTreeSet<TradeDate>,
    /// Whether a `RewindClock` has applied since the last `Freeze`.
    pub(crate) is_rewind_due: bool,
}

impl Clock {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let retention_floor = compute_window_start(genesis.time_ms, &genesis.parameters);
        Self {
            time_ms: genesis.time_ms,
            retention_floor,
            index_floor: if genesis.rules_version >= RULES_4 {
                TradeDate(0)
            } else {
                retention_floor
            },
            traded_dates: BTreeSet::new(),
            is_rewind_due: false,
        }
    }

    /// Applies a `Freeze` at `time_ms`, of a batch with `rules_version`.
    pub(crate) fn apply_freeze(
        &mut self,
        time_ms: u64,
        parameters: &Parameters,
        rules_version: u32,
    ) {
        if std::mem::take(&mut self.is_rewind_due) {
            self.time_ms = self.time_ms.min(time_ms);
            self.retention_floor = self.index_floor;
        }
        let latest_ms = self.time_ms.saturating_add(parameters.max_clock_step_ms);
        self.time_ms = time_ms.clamp(self.time_ms, latest_ms);
        self.retention_floor =
            self.retention_floor.max(compute_window_start(self.time_ms, parameters));
        if rules_version < RULES_4 {
            self.index_floor = self.retention_floor;
        }
        let mut excess_dates =
            self.traded_dates.iter().rev().skip(usize::from(parameters.retention_days) + 1);
        if let Some(dropped) = excess_dates.find(|date| **date < self.retention_floor) {
            self.index_floor = self.index_floor.max(TradeDate(dropped.0 + 1));
        }
        self.traded_dates.retain(|date| *date >= self.index_floor);
    }

    pub(crate) fn is_date_in_window(&self, date: TradeDate) -> bool {
        let tomorrow = TradeDate::from_time_ms(self.time_ms).0.saturating_add(1);
        (self.retention_floor.0..=tomorrow).contains(&date.0)
    }
}

fn compute_window_start(time_ms: u64, parameters: &Parameters) -> TradeDate {
    TradeDate(TradeDate::from_time_ms(time_ms).0.saturating_sub(parameters.retention_days))
}
