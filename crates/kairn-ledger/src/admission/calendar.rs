//! From rules 6: decides each batch's business date, and which settlement dates are due.

use std::sync::Arc;

use kairn_protocol::{
    BusinessDay, CalendarDay, CalendarView, Parameters, Rejection, TradeDate, validate_calendar,
};
use serde::{Deserialize, Serialize};

/// A day's last batch settles nothing if it freezes this long, and an interval, after the cut-off.
const CUTOFF_TOLERANCE_MS: u64 = 60_000;

/// A clone shares the calendar.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BusinessClock {
    /// `None` stands for the ledger's clock, until the first `Freeze` of rules 6.
    confirmed_time_ms: Option<u64>,
    /// The time of the last `Freeze`, unless that was confirmed.
    unconfirmed_time_ms: Option<u64>,
    due_date: TradeDate,
    calendar: Option<Calendar>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Calendar {
    /// The days that have not ended. None is before `date`.
    days: Arc<Vec<CalendarDay>>,
    /// The earliest date that a later batch can have.
    date: TradeDate,
    is_first_day_in_progress: bool,
    /// Whether the last batch was that day's last open one, so that the next one ends the day.
    is_sweep_due: bool,
    /// Whether the operator has asked to remove the calendar.
    is_ending: bool,
    last_batch: Option<BusinessDay>,
}

impl BusinessClock {
    pub(super) fn get_due_date(&self) -> TradeDate {
        self.due_date
    }

    pub(super) fn confirm_time(&mut self, time_ms: u64) {
        self.confirmed_time_ms = Some(time_ms);
    }

    /// A close that the operator has scheduled is no jump.
    pub(super) fn confirm_schedule(&mut self, first_close_ms: u64, ledger_time_ms: u64) {
        self.confirm_time(self.confirmed_time_ms.unwrap_or(ledger_time_ms).max(first_close_ms));
    }

    pub(super) fn set_calendar(
        &mut self,
        mut days: Vec<CalendarDay>,
        ledger_time_ms: u64,
    ) -> Result<(), Rejection> {
        let is_ending = days.is_empty();
        if !is_ending {
            validate_calendar(&days).map_err(|(_, cause)| Rejection::Invalid(cause))?;
        } else if self.calendar.is_none() {
            return Ok(());
        }
        let previous = self.calendar.as_ref();
        let first_date = TradeDate::from_time_ms(ledger_time_ms).max(self.due_date);
        let date = previous.map_or(first_date, |it| it.date);
        let time_ms = self.confirmed_time_ms.unwrap_or(ledger_time_ms);
        if let Some(day) = days.iter().find(|day| day.date < date && day.cutoff_ms > time_ms) {
            let cause = format!("business date {} has ended, and cannot open again", day.date);
            return Err(Rejection::Invalid(cause));
        }
        days.retain(|day| day.date >= date);
        let current = previous.filter(|it| it.is_first_day_in_progress).map(|it| it.days[0]);
        match (current, days.first_mut()) {
            (Some(current), Some(first)) if first.date == current.date => {
                first.opening_ms = current.opening_ms
            }
            (Some(current), _) => days.insert(0, current),
            (None, _) => {}
        }
        self.calendar = Some(Calendar {
            days: Arc::new(days),
            date,
            is_first_day_in_progress: current.is_some(),
            is_sweep_due: false,
            is_ending,
            last_batch: previous.and_then(|it| it.last_batch),
        });
        Ok(())
    }

    /// Returns the day of the batch that freezes at `time_ms`, if there is a calendar. `ledger_time_ms` is
    /// the ledger's clock before that `Freeze`. If the network `has_sweeps`, each day ends with a closed batch.
    pub(super) fn date_batch(
        &mut self,
        time_ms: u64,
        ledger_time_ms: u64,
        parameters: &Parameters,
        has_sweeps: bool,
    ) -> Option<BusinessDay> {
        let confirmed_ms = self.confirmed_time_ms.get_or_insert(ledger_time_ms);
        let is_confirmed = time_ms <= confirmed_ms.saturating_add(parameters.max_clock_step_ms);
        if is_confirmed {
            *confirmed_ms = time_ms;
        }
        self.unconfirmed_time_ms = (!is_confirmed).then_some(time_ms);
        // No later batch may have the date of a day that has ended.
        self.calendar.take_if(|it| {
            let has_reached_date = is_confirmed && TradeDate::from_time_ms(time_ms) >= it.date;
            it.is_ending && !it.is_first_day_in_progress && has_reached_date
        });
        let Some(calendar) = &mut self.calendar else {
            if is_confirmed {
                self.due_date = self.due_date.max(TradeDate::from_time_ms(time_ms));
            }
            return None;
        };
        let day = match calendar.is_first_day_in_progress {
            true => calendar.continue_day(
                time_ms,
                is_confirmed,
                parameters.batch_interval_ms,
                has_sweeps,
            ),
            false => calendar.await_opening(time_ms, is_confirmed),
        };
        if day.is_open {
            self.due_date = self.due_date.max(day.date);
        }
        calendar.last_batch = Some(day);
        Some(day)
    }

    pub fn to_view(&self) -> CalendarView {
        CalendarView {
            days: self.calendar.as_ref().map(|calendar| calendar.days.to_vec()),
            business_day: self.calendar.as_ref().and_then(|calendar| calendar.last_batch),
            due_date: self.due_date,
            unconfirmed_time_ms: self.unconfirmed_time_ms,
            is_ending: self.calendar.as_ref().is_some_and(|calendar| calendar.is_ending),
        }
    }
}

impl Calendar {
    fn continue_day(
        &mut self,
        time_ms: u64,
        is_confirmed: bool,
        interval_ms: u64,
        has_sweeps: bool,
    ) -> BusinessDay {
        let CalendarDay { date, cutoff_ms, .. } = self.days[0];
        let is_sweep_due = std::mem::take(&mut self.is_sweep_due);
        if time_ms < cutoff_ms || !is_confirmed {
            return BusinessDay { date, is_open: time_ms < cutoff_ms, is_last: false };
        }
        let is_open = !is_sweep_due && time_ms < cutoff_ms + interval_ms + CUTOFF_TOLERANCE_MS;
        if is_open && has_sweeps {
            self.is_sweep_due = true;
            return BusinessDay { date, is_open, is_last: false };
        }
        Arc::make_mut(&mut self.days).remove(0);
        self.is_first_day_in_progress = false;
        self.date = TradeDate(date.0.saturating_add(1));
        BusinessDay { date, is_open, is_last: true }
    }

    fn await_opening(&mut self, time_ms: u64, is_confirmed: bool) -> BusinessDay {
        if is_confirmed {
            if let missed_count @ 1.. = self.days.partition_point(|day| day.cutoff_ms <= time_ms) {
                Arc::make_mut(&mut self.days).drain(..missed_count);
            }
            let opened = self.days.first().filter(|day| day.opening_ms <= time_ms);
            self.is_first_day_in_progress = opened.is_some();
            self.date =
                opened.map_or(self.date.max(TradeDate::from_time_ms(time_ms)), |it| it.date);
        }
        BusinessDay { date: self.date, is_open: self.is_first_day_in_progress, is_last: false }
    }
}
