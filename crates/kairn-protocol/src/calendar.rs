//! Business dates: the operator's calendar, and what each batch is within it.

use serde::{Deserialize, Serialize};

use crate::{DAY_MS, TradeDate, limits::MAX_CALENDAR_DAYS};

/// One business date. Both instants are Unix times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CalendarDay {
    pub date: TradeDate,
    pub opening_ms: u64,
    pub cutoff_ms: u64,
}

/// A batch's position in the calendar, which its `Freeze` decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BusinessDay {
    /// The date of the daily statement that includes the batch. It never decreases.
    pub date: TradeDate,
    /// If false, the batch has no positions and settles nothing.
    pub is_open: bool,
    /// Whether every later batch has a later date.
    pub is_last: bool,
}

impl BusinessDay {
    /// Returns whether the network is open from this batch's `Freeze` until the next.
    pub fn stays_open(self) -> bool {
        self.is_open && !self.is_last
    }
}

/// The answer to [`crate::Query::Calendar`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CalendarView {
    /// The day in progress, if any, and the later ones. It is `None` without a calendar.
    pub days: Option<Vec<CalendarDay>>,
    /// That of the last frozen batch.
    pub business_day: Option<BusinessDay>,
    /// The latest settlement date that is due.
    pub due_date: TradeDate,
    /// The Unix time of the last `Freeze`, if that was a jump which needs [`crate::Command::ConfirmTime`].
    pub unconfirmed_time_ms: Option<u64>,
    /// Whether the operator has asked to remove the calendar, so that it needs no further day.
    pub is_ending: bool,
}

/// The state of a network that has a calendar, as status pages show it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct BusinessStatus {
    pub is_open: bool,
    /// The date in progress, or else the next to open, as `YYYY-MM-DD`. It is `None` after the calendar's end.
    pub date: Option<String>,
    /// The Unix time of that date's cut-off if the network is open, and otherwise of its opening.
    pub until_ms: Option<u64>,
}

impl CalendarView {
    /// Returns `None` until a batch has frozen under a calendar.
    pub fn to_status(&self) -> Option<BusinessStatus> {
        let (is_open, day) = (self.business_day?.stays_open(), self.days.as_ref()?.first());
        Some(BusinessStatus {
            is_open,
            date: day.map(|day| day.date.to_string()),
            until_ms: day.map(|day| if is_open { day.cutoff_ms } else { day.opening_ms }),
        })
    }
}

/// Checks the rules that [`crate::Command::SetCalendar`] has in any state. The error has the index of
/// the first invalid day, if a day is the cause.
pub fn validate_calendar(days: &[CalendarDay]) -> Result<(), (Option<usize>, String)> {
    if !(1..=MAX_CALENDAR_DAYS).contains(&days.len()) {
        let day_count = days.len();
        let cause = format!("the calendar has {day_count} days, expected 1 to {MAX_CALENDAR_DAYS}");
        return Err((None, cause));
    }
    for (index, &CalendarDay { date, opening_ms, cutoff_ms }) in days.iter().enumerate() {
        let (start_ms, previous) = (date.to_time_ms(), index.checked_sub(1).map(|it| days[it]));
        let cause = if previous.is_some_and(|previous| previous.date >= date) {
            "is not after the previous date"
        } else if opening_ms >= cutoff_ms {
            "has an opening that is not before its cut-off"
        } else if !(start_ms.saturating_sub(DAY_MS)..start_ms + DAY_MS).contains(&opening_ms) {
            "has an opening that is neither on that UTC date nor on the one before"
        } else if !(start_ms + 1..=start_ms + 2 * DAY_MS).contains(&cutoff_ms) {
            "has a cut-off that is neither on that UTC date nor on the one after"
        } else if previous.is_some_and(|previous| previous.cutoff_ms > opening_ms) {
            "has an opening before the previous cut-off"
        } else {
            continue;
        };
        return Err((Some(index), format!("business date {date} {cause}")));
    }
    Ok(())
}
