//! The position of the books in the calendar.

use kairn_protocol::{BusinessDay, FundingCall, TradeDate};

use crate::{AccountChange, Books, BooksError, Checkpoint};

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

    /// Returns the cash balance above which the ledger sweeps the member's account at the end of each business day.
    pub fn get_sweep_threshold(&self) -> Option<u64> {
        self.account.current.sweep_threshold
    }

    /// Returns whether the member has yet to end its recovery from a loss of data.
    pub fn is_member_recovering(&self) -> bool {
        self.account.current.is_member_recovering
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
        let has_calendar = dates
            .calendar_batches
            .is_some_and(|(first, last)| (first..=last).contains(&call.batch_id));
        let date = has_calendar.then(|| dates.find_date(call.batch_id)).flatten();
        date.unwrap_or(TradeDate::from_time_ms(call.close_time_ms))
    }

    /// Must be called at the freeze of `call`. Returns whether the batch is closed.
    pub(crate) fn record_batch_date(&mut self, call: &FundingCall) -> Result<bool, BooksError> {
        let date = TradeDate::from_time_ms(call.close_time_ms);
        match self.account.current.dates.last_day {
            Some((batch_id, day)) if batch_id == call.batch_id => return Ok(!day.is_open),
            Some((_, day)) if !day.stays_open() => {
                self.add_change(AccountChange::CalendarRemoved)?
            }
            Some(_) => {
                return Err(BooksError::UnexpectedEvent("a funding call has no business date"));
            }
            None => {}
        }
        let current = &self.account.current;
        let is_new = current.dates.find_date(call.batch_id) != Some(date)
            || current.dates.get_due_date() < date
            || current.activation_batch == Some(call.batch_id);
        if is_new && self.undue_batch != Some(call.batch_id) {
            self.add_change(AccountChange::DateBegan(call.batch_id, date))?;
        }
        Ok(false)
    }
}
