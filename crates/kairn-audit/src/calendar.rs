//! Recomputes the business date of each batch, and the latest settlement date that is due.

use std::collections::VecDeque;

use kairn_protocol::{BusinessDay, CalendarDay, Parameters, TradeDate, validate_calendar};

use crate::validation::{Validity, require_rule};

/// A day's last batch settles nothing if it freezes later than this, and an interval, after the cut-off.
const MAX_LAST_BATCH_DELAY_MS: u64 = 60_000;

struct Calendar {
    /// The earliest date that a batch can still have.
    date: TradeDate,
    current_day: Option<CalendarDay>,
    later_days: VecDeque<CalendarDay>,
    /// Whether the previous batch was open at or after the cut-off of `current_day`.
    is_cut_off: bool,
    /// Whether the last `SetCalendar` had no day.
    is_removal_due: bool,
}

#[derive(Default)]
pub(crate) struct BusinessTime {
    /// No date opens or ends at a time more than `max_clock_step_ms` after this one.
    pub(crate) confirmed_ms: u64,
    pub(crate) due_date: TradeDate,
    calendar: Option<Calendar>,
}

impl BusinessTime {
    pub(crate) fn new(confirmed_ms: u64) -> Self {
        Self { confirmed_ms, ..Self::default() }
    }

    /// `clock_date` is the UTC date of the ledger's clock.
    pub(crate) fn validate_days(&self, days: &[CalendarDay], clock_date: TradeDate) -> Validity {
        require_rule(
            days.is_empty() || validate_calendar(days).is_ok(),
            "the days are not a valid calendar",
        )?;
        let date =
            self.calendar.as_ref().map_or(clock_date.max(self.due_date), |calendar| calendar.date);
        let is_lost = |day: &CalendarDay| day.date < date && day.cutoff_ms > self.confirmed_ms;
        require_rule(!days.iter().any(is_lost), "a day that has not ended can no longer open")
    }

    pub(crate) fn set_days(&mut self, days: &[CalendarDay], clock_date: TradeDate) {
        if days.is_empty() && self.calendar.is_none() {
            return;
        }
        let calendar = self.calendar.get_or_insert_with(|| Calendar {
            date: clock_date.max(self.due_date),
            current_day: None,
            later_days: VecDeque::new(),
            is_cut_off: false,
            is_removal_due: false,
        });
        (calendar.is_cut_off, calendar.is_removal_due) = (false, days.is_empty());
        calendar.later_days =
            days.iter().filter(|day| day.date >= calendar.date).copied().collect();
        if let Some(current) = &mut calendar.current_day
            && let Some(listed) = calendar.later_days.pop_front_if(|day| day.date == current.date)
        {
            current.cutoff_ms = listed.cutoff_ms;
        }
    }

    /// Applies a `Freeze` at `time_ms`. Returns the batch's day, if the network has a calendar.
    pub(crate) fn apply_freeze(
        &mut self,
        time_ms: u64,
        parameters: &Parameters,
        has_sweeps: bool,
    ) -> Option<BusinessDay> {
        let is_confirmed =
            time_ms <= self.confirmed_ms.saturating_add(parameters.max_clock_step_ms);
        if is_confirmed {
            self.confirmed_ms = time_ms;
            self.calendar.take_if(|it| {
                it.is_removal_due && it.current_day.is_none() && it.date.to_time_ms() <= time_ms
            });
        }
        let Some(calendar) = &mut self.calendar else {
            if is_confirmed {
                self.due_date = self.due_date.max(TradeDate::from_time_ms(time_ms));
            }
            return None;
        };
        let day =
            calendar.apply_freeze(time_ms, is_confirmed, parameters.batch_interval_ms, has_sweeps);
        if day.is_open {
            self.due_date = self.due_date.max(day.date);
        }
        Some(day)
    }
}

impl Calendar {
    fn apply_freeze(
        &mut self,
        time_ms: u64,
        is_confirmed: bool,
        interval_ms: u64,
        has_sweeps: bool,
    ) -> BusinessDay {
        if self.current_day.is_none() && is_confirmed {
            self.later_days.retain(|day| day.cutoff_ms > time_ms);
            self.current_day = self.later_days.pop_front_if(|day| day.opening_ms <= time_ms);
            self.date = match self.current_day {
                Some(day) => day.date,
                None => self.date.max(TradeDate::from_time_ms(time_ms)),
            };
        }
        let (date, was_cut_off) = (self.date, std::mem::take(&mut self.is_cut_off));
        match self.current_day {
            Some(day) if time_ms < day.cutoff_ms => {
                BusinessDay { date, is_open: true, is_last: false }
            }
            Some(day) if is_confirmed => {
                let is_open =
                    time_ms - day.cutoff_ms < interval_ms + MAX_LAST_BATCH_DELAY_MS && !was_cut_off;
                self.is_cut_off = is_open && has_sweeps;
                if !self.is_cut_off {
                    (self.current_day, self.date) = (None, TradeDate(date.0.saturating_add(1)));
                }
                BusinessDay { date, is_open, is_last: !self.is_cut_off }
            }
            _ => BusinessDay { date, is_open: false, is_last: false },
        }
    }
}
