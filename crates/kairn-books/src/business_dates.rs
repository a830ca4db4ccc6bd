//! The business dates that the member's stream has shown, and the ages of trades within them.

use std::sync::Arc;

use kairn_protocol::{BatchId, BusinessDay, FundingCall, TradeDate};
use serde::{Deserialize, Serialize};

use crate::{AccountChange, Books, BooksError, Checkpoint};

/// It grows by two entries a day.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BusinessDates {
    /// The last batch that the calendar has dated.
    last_day: Option<(BatchId, BusinessDay)>,
    first_calendar_batch: Option<BatchId>,
    /// The first batch of each date.
    first_batches: Arc<Vec<(BatchId, TradeDate)>>,
    /// The dates with an open batch, in ascending order.
    open_dates: Arc<Vec<TradeDate>>,
}

impl BusinessDates {
    pub fn add_calendar_batch(&mut self, batch_id: BatchId, day: BusinessDay) {
        self.last_day = Some((batch_id, day));
        self.first_calendar_batch.get_or_insert(batch_id);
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

impl Checkpoint {
    /// Returns the last business date that had opened at the last settled batch.
    pub fn get_due_date(&self) -> TradeDate {
        self.account.current.dates.get_due_date()
    }

    /// Returns the position of the last settled batch in the calendar, if the network had one.
    pub fn get_business_day(&self) -> Option<BusinessDay> {
        self.account.current.dates.get_last_day()
    }
}

impl Books {
    /// Returns the position of the last frozen batch in the calendar, if the network has one.
    pub fn get_business_day(&self) -> Option<BusinessDay> {
        self.account.current.dates.get_last_day()
    }

    /// Returns whether the calendar keeps the collecting batch from settling trades, unless a day opens first.
    pub fn is_network_closed(&self) -> bool {
        self.get_business_day().is_some_and(|day| !day.stays_open())
    }

    /// Returns the last business date that has opened.
    pub fn get_due_date(&self) -> TradeDate {
        self.account.current.dates.get_due_date()
    }

    /// Returns the business date of a call that the books have passed.
    pub fn find_business_date(&self, call: &FundingCall) -> TradeDate {
        let dates = &self.account.current.dates;
        let has_calendar = dates.first_calendar_batch.is_some_and(|first| first <= call.batch_id);
        let date = has_calendar.then(|| dates.find_date(call.batch_id)).flatten();
        date.unwrap_or(TradeDate::from_time_ms(call.close_time_ms))
    }

    /// Must be called at the freeze of `call`. Returns whether the batch is closed.
    pub(crate) fn record_batch_date(&mut self, call: &FundingCall) -> Result<bool, BooksError> {
        let (current, date) = (&self.account.current, TradeDate::from_time_ms(call.close_time_ms));
        match current.dates.last_day {
            Some((batch_id, day)) if batch_id == call.batch_id => return Ok(!day.is_open),
            Some(_) => {
                return Err(BooksError::UnexpectedEvent("a funding call has no business date"));
            }
            None => {}
        }
        if current.dates.find_date(call.batch_id) != Some(date) {
            self.add_change(AccountChange::DateBegan(call.batch_id, date))?;
        }
        Ok(false)
    }
}
