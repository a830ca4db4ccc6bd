//! The business dates that the member's stream has shown, and the ages of trades within them.

use std::sync::Arc;

use kairn_protocol::{BatchId, BusinessDay, TradeDate};
use serde::{Deserialize, Serialize};

/// It grows by two entries a day.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BusinessDates {
    /// The last batch that the calendar has dated, unless the calendar has been removed since.
    pub last_day: Option<(BatchId, BusinessDay)>,
    /// The first and the last batch that any calendar has dated.
    pub calendar_batches: Option<(BatchId, BatchId)>,
    /// The first batch of each date.
    first_batches: Arc<Vec<(BatchId, TradeDate)>>,
    /// The dates with an open batch, in ascending order.
    open_dates: Arc<Vec<TradeDate>>,
}

impl BusinessDates {
    pub fn add_calendar_batch(&mut self, batch_id: BatchId, day: BusinessDay) {
        self.last_day = Some((batch_id, day));
        self.calendar_batches.get_or_insert((batch_id, batch_id)).1 = batch_id;
        self.add_date(batch_id, day.date, day.is_open);
    }

    pub fn add_date(&mut self, batch_id: BatchId, date: TradeDate, is_open: bool) {
        if self.first_batches.last().is_none_or(|(_, last)| *last != date) {
            Arc::make_mut(&mut self.first_batches).push((batch_id, date));
        }
        if is_open && self.get_due_date() < date {
            Arc::make_mut(&mut self.open_dates).push(date);
        }
    }

    /// The ledger's due date starts with rules 6, so a wrong clock under earlier rules has opened no date.
    pub fn remove_open_dates_after(&mut self, date: TradeDate) {
        Arc::make_mut(&mut self.open_dates).retain(|open_date| *open_date <= date);
    }

    /// Returns the last date that has opened. A trade with a later settlement date is not due.
    #[inline]
    pub fn get_due_date(&self) -> TradeDate {
        self.open_dates.last().copied().unwrap_or_default()
    }

    /// For the collecting batch, it returns the earliest date that the batch can get.
    pub fn find_date(&self, batch_id: BatchId) -> Option<TradeDate> {
        if let Some((last_batch, day)) = self.last_day.filter(|(_, day)| day.is_last)
            && batch_id > last_batch
        {
            return Some(TradeDate(day.date.0.saturating_add(1)));
        }
        let index = self.first_batches.partition_point(|(first, _)| *first <= batch_id);
        Some(self.first_batches[index.checked_sub(1)?].1)
    }

    /// Returns the number of business days from `due_date` to the last one that has opened, or `None` if that is
    /// earlier. Every date before the stream's first counts as a business day.
    #[inline]
    pub fn compute_age(&self, due_date: TradeDate) -> Option<u16> {
        if due_date > *self.open_dates.last()? {
            return None;
        }
        let index = self.open_dates.partition_point(|date| *date < due_date);
        let day_count = (self.open_dates.len() - index - 1) as u16;
        let first_date = self.first_batches.first()?.1;
        Some(day_count + first_date.0.saturating_sub(due_date.0))
    }

    pub fn get_last_day(&self) -> Option<BusinessDay> {
        self.last_day.map(|(_, day)| day)
    }
}
