//! What keeps a business date from opening. A network that its calendar has closed has no problem.

use kairn_protocol::{CalendarView, Problem, TradeDate};

/// `awaited_date` is the earliest settlement date for which a trade waits.
pub(super) fn find_calendar_problem(
    view: &CalendarView,
    awaited_date: Option<TradeDate>,
) -> Option<Problem> {
    if let Some(time_ms) = view.unconfirmed_time_ms
        && (view.days.is_some() || awaited_date.is_some())
    {
        let is_closed = view.business_day.is_some_and(|day| !day.stays_open());
        let mut days = view.days.iter().flatten();
        let is_outage =
            is_closed && days.any(|it| (it.opening_ms..it.cutoff_ms).contains(&time_ms));
        let message = format!(
            "No date opens or ends: the replicas' clocks have advanced by more than max_clock_step_ms between \
             two batches, and now show {}. If that is right, the operator runs `kairn operator confirm-time`.",
            super::problems::format_minute(time_ms)
        );
        return Some(Problem { is_outage, ..Problem::new_warning("time_unconfirmed", message) });
    }
    match view.days.as_deref().filter(|_| !view.is_ending)? {
        [] => Some(Problem::new_outage(
            "calendar_ended",
            "Nothing settles: the calendar has no further date, until the operator runs `kairn operator calendar`.",
        )),
        [last] => Some(Problem::new_warning(
            "calendar_ending",
            format!(
                "The calendar ends with {}. Extend it with `kairn operator calendar`.",
                last.date
            ),
        )),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{BusinessDay, CalendarDay};

    use super::*;

    #[test]
    fn only_a_jump_or_the_end_of_the_calendar_is_a_problem() {
        let build_day = |index: u64| CalendarDay {
            date: TradeDate(index as u16),
            opening_ms: index * 100,
            cutoff_ms: index * 100 + 50,
        };
        let closed = BusinessDay { date: TradeDate(1), is_open: false, is_last: false };
        for (day_count, unconfirmed_time_ms, awaited_date, expected) in [
            (None, Some(120), None, None),
            (None, Some(120), Some(TradeDate(1)), Some(("time_unconfirmed", false))),
            (Some(2), None, Some(TradeDate(1)), None),
            (Some(2), Some(170), None, Some(("time_unconfirmed", false))),
            (Some(2), Some(120), None, Some(("time_unconfirmed", true))),
            (Some(1), None, None, Some(("calendar_ending", false))),
            (Some(0), None, None, Some(("calendar_ended", true))),
        ] {
            let view = CalendarView {
                days: day_count.map(|count| (1..=count).map(build_day).collect()),
                business_day: day_count.map(|_| closed),
                due_date: TradeDate(0),
                unconfirmed_time_ms,
                is_ending: false,
            };
            let problem = find_calendar_problem(&view, awaited_date);
            assert_eq!(problem.as_ref().map(|it| (&*it.code, it.is_outage)), expected, "{view:?}");
        }
    }
}
