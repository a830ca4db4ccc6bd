//! A scenario's dates. Each run has a trade date of its own, so other dates count from that.

use std::time::SystemTime;

use kairn_protocol::{CalendarDay, Command, DAY_MS, OptionalTerms, TradeDate, TradeId, TradeKind};

use crate::Settings;

/// The optional terms of a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScheduledTerms {
    /// From the trade date to the settlement date.
    pub settlement_days: Option<u16>,
    pub kind: TradeKind,
    pub after: Option<TradeId>,
    pub allows_partial: bool,
}

impl ScheduledTerms {
    #[inline]
    pub fn is_plain(&self) -> bool {
        *self == Self::default()
    }

    /// Returns `None` for a plain trade.
    #[inline]
    pub fn to_optional_terms(&self, trade_date: TradeDate) -> Option<OptionalTerms> {
        (!self.is_plain()).then(|| OptionalTerms {
            settlement_date: self
                .settlement_days
                .map(|days| TradeDate(trade_date.0.saturating_add(days))),
            kind: self.kind,
            after: self.after.map(|trade_id| (trade_date, trade_id)),
            allows_partial: self.allows_partial,
        })
    }
}

impl Settings {
    /// Returns the date from which the files' settlement dates count.
    pub(crate) fn get_trade_date(&self) -> TradeDate {
        let unix_time = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.trade_date.unwrap_or_else(|| TradeDate::from_time_ms(unix_time().as_millis() as u64))
    }

    /// Returns the key that is invalid, and why.
    pub(crate) fn validate_day(&self) -> Result<(), (&'static str, &'static str)> {
        match (self.cutoff_ms, self.opening_ms) {
            (_, Some(0 | DAY_MS..)) => Err(("opening_ms", "must be from 1 to 86399999")),
            (Some(_), None) => Err(("cutoff_ms", "needs opening_ms")),
            (Some(cutoff_ms), Some(opening_ms)) if !(1..=opening_ms).contains(&cutoff_ms) => {
                Err(("cutoff_ms", "must be from 1 to opening_ms"))
            }
            _ => Ok(()),
        }
    }

    /// Returns the calendar of `day_count` days that `opening_ms` asks for, in a run that starts at the Unix
    /// time `start_ms`. `scale_time_ms` converts a time of the scenario to one of the run.
    pub fn build_calendar(
        &self,
        (start_ms, day_count): (u64, u16),
        scale_time_ms: impl Fn(u64) -> u64,
    ) -> Option<Command> {
        let opening_ms = self.opening_ms?;
        let first_date = TradeDate::from_time_ms(start_ms).0;
        let mut days =
            Vec::from_iter((first_date..first_date + day_count).map(TradeDate).map(|date| {
                CalendarDay {
                    date,
                    opening_ms: date.to_time_ms(),
                    cutoff_ms: date.to_time_ms() + DAY_MS,
                }
            }));
        days[0].cutoff_ms = start_ms + scale_time_ms(self.cutoff_ms.unwrap_or(opening_ms));
        days[1].opening_ms = start_ms + scale_time_ms(opening_ms);
        Some(Command::SetCalendar(days))
    }
}

/// Reads a TOML date, with or without quotes.
pub(crate) mod toml_date {
    use kairn_protocol::{TradeDate, parse_trade_date};
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub fn serialize<S: Serializer>(
        date: &Option<TradeDate>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        date.map(|date| date.to_string()).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Option<TradeDate>, D::Error> {
        let text = match toml::Value::deserialize(input)? {
            toml::Value::String(text) => text,
            toml::Value::Datetime(date) => date.to_string(),
            value => value.to_string(),
        };
        parse_trade_date(&text)
            .map(Some)
            .map_err(|error| Error::custom(format!("trade_date {error}")))
    }
}
