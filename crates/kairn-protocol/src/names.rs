//! The external names of members, instruments, trades and dates, and their validation.

use std::{fmt, str::FromStr};

use jiff::{Timestamp, civil::Date, tz::Offset};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_TRADE_ID_BYTES;

/// Returns whether `text` is a BIC (ISO 9362) of 8 or 11 upper-case characters.
pub fn is_valid_bic(text: &str) -> bool {
    let bytes = text.as_bytes();
    matches!(bytes.len(), 8 | 11)
        && bytes.iter().all(is_upper_case_alphanumeric)
        && bytes[4..6].iter().all(u8::is_ascii_uppercase)
}

/// Returns whether `text` is an upper-case ISIN (ISO 6166) with a correct check digit.
pub fn is_valid_isin(text: &str) -> bool {
    let bytes = text.as_bytes();
    bytes.len() == 12
        && bytes[..2].iter().all(u8::is_ascii_uppercase)
        && compute_isin_check_digit(&bytes[..11]) == Some(bytes[11])
}

/// Returns the ASCII check digit for the first 11 characters of an ISIN.
pub fn compute_isin_check_digit(body: &[u8]) -> Option<u8> {
    let mut sum = 0;
    let mut is_doubled = true;
    for character in body.iter().rev() {
        let value =
            char::from(*character).to_digit(36).filter(|_| !character.is_ascii_lowercase())?;
        for digit in std::iter::once(value % 10).chain((value >= 10).then_some(value / 10)) {
            let term = if is_doubled { digit * 2 } else { digit };
            sum += term / 10 + term % 10;
            is_doubled = !is_doubled;
        }
    }
    Some(b'0' + ((10 - sum % 10) % 10) as u8)
}

fn is_upper_case_alphanumeric(byte: &u8) -> bool {
    byte.is_ascii_uppercase() || byte.is_ascii_digit()
}

/// Returns whether `trade_id` has 1 to 52 printable ASCII characters.
#[inline]
pub fn is_valid_trade_id(trade_id: &[u8]) -> bool {
    (1..=MAX_TRADE_ID_BYTES).contains(&trade_id.len())
        && trade_id.iter().fold(true, |is_valid, byte| is_valid & (b' '..=b'~').contains(byte))
}

/// A UTC date, as days since 1970-01-01. It is written as `YYYY-MM-DD`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct TradeDate(pub u16);

/// The length of a UTC day.
pub const DAY_MS: u64 = 86_400_000;

impl TradeDate {
    /// Returns the date of a Unix time.
    pub fn from_time_ms(time_ms: u64) -> Self {
        Self(u16::try_from(time_ms / DAY_MS).unwrap_or(u16::MAX))
    }

    /// Returns the Unix time at which the date starts.
    pub fn to_time_ms(self) -> u64 {
        u64::from(self.0) * DAY_MS
    }
}

impl fmt::Display for TradeDate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let start =
            Timestamp::from_millisecond(self.to_time_ms() as i64).map_err(|_| fmt::Error)?;
        Offset::UTC.to_datetime(start).date().fmt(formatter)
    }
}

/// Text that is not a trade date.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a date from 1970 to 2148 in the form YYYY-MM-DD")]
pub struct InvalidTradeDate(String);

impl FromStr for TradeDate {
    type Err = InvalidTradeDate;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let elapsed =
            text.parse::<Date>().ok().map(|date| date.duration_since(Date::constant(1970, 1, 1)));
        elapsed
            .and_then(|elapsed| u16::try_from(elapsed.as_hours() / 24).ok())
            .map(Self)
            .ok_or_else(|| InvalidTradeDate(text.to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validates_isin_check_digits() {
        assert!(is_valid_isin("US0378331005"));
        assert!(is_valid_isin("AU0000XVGZA3"));
        assert!(!is_valid_isin("US0378331006"));
        assert!(!is_valid_isin("AU0000xVGZA3"));
    }

    #[test]
    fn parses_and_formats_trade_dates() {
        let date: TradeDate = "2027-01-08".parse().unwrap();
        assert_eq!((date, date.to_string().as_str()), (TradeDate(20_826), "2027-01-08"));
        assert!("1969-12-31".parse::<TradeDate>().is_err());
    }
}
