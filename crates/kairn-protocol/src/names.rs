//! The external names of members, instruments, trades and dates.
//!
//! The `is_valid_*` functions say what the ledger accepts, so they are part of the settlement
//! rules. The `parse_*` functions say what a user may write, and every entry point calls them. They
//! refuse or normalise each spelling that would give one thing two identities.

use std::{fmt, str::FromStr};

use jiff::{Timestamp, civil::Date, tz::Offset};
use serde::{Deserialize, Serialize};

use crate::{
    TradeId, is_valid_deposit_reference,
    limits::{MAX_AMOUNT, MAX_TRADE_ID_BYTES},
};

/// The branch code of a primary office, which ISO 9362 allows to omit.
const PRIMARY_BRANCH_CODE: &str = "XXX";
/// The most characters of the input that a [`ParseError`] repeats.
const MAX_QUOTED_CHARACTERS: usize = 80;

/// Text that a `parse_*` function refused. It reads `"1.5" is not ...`, so that the caller can put
/// the name of the field before it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} {predicate}")]
pub struct ParseError {
    text: String,
    predicate: &'static str,
}

impl ParseError {
    #[cold]
    pub fn new(text: &str, predicate: &'static str) -> Self {
        Self { text: text.chars().take(MAX_QUOTED_CHARACTERS).collect(), predicate }
    }
}

/// Parses the id of a new trade. To name an existing trade, use [`TradeId::new`]: the ledger
/// accepts any printable id, and a member must be able to hold or cancel such a trade.
pub fn parse_trade_id(text: &str) -> Result<TradeId, ParseError> {
    check_spelling(text)?;
    let predicate = "is not 1 to 52 printable ASCII characters";
    TradeId::new(text.as_bytes()).ok_or_else(|| ParseError::new(text, predicate))
}

/// Parses the reference under which a deposit applies once.
pub fn parse_deposit_reference(text: &str) -> Result<&str, ParseError> {
    check_spelling(text)?;
    let predicate = "is not 1 to 128 bytes without control characters";
    is_valid_deposit_reference(text).then_some(text).ok_or_else(|| ParseError::new(text, predicate))
}

/// Refuses an identifier that was padded or rewritten on its way here.
fn check_spelling(text: &str) -> Result<(), ParseError> {
    let predicate = if text != text.trim() {
        "starts or ends with a space, so it would differ from the same text without one. If this \
         spelling was ever sent, look it up before you remove the spaces, or the row may apply twice"
    } else if is_scientific_notation(text) || SPREADSHEET_ERRORS.contains(&text) {
        "is a number in scientific notation or an error value, which a spreadsheet writes \
         instead of the original. If this spelling was ever sent, look it up before you export the \
         column as text, or the row may apply twice"
    } else {
        return Ok(());
    };
    Err(ParseError::new(text, predicate))
}

const SPREADSHEET_ERRORS: [&str; 7] =
    ["#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!"];

/// Matches `2.02701E+13`, `2,02701E13` and `2e+13`, but not the hexadecimal id `2E13`.
fn is_scientific_notation(text: &str) -> bool {
    let Some((mantissa, exponent)) = text.split_once(['E', 'e']) else { return false };
    match (mantissa.split_once(['.', ',']), exponent.strip_prefix('+')) {
        (Some((integer, fraction)), unsigned) => {
            integer.len() == 1
                && [integer, fraction, unsigned.unwrap_or(exponent)].into_iter().all(is_digits)
        }
        (None, unsigned) => {
            mantissa.len() == 1 && is_digits(mantissa) && unsigned.is_some_and(is_digits)
        }
    }
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Parses `YYYY-MM-DD` or `YYYYMMDD`. A timestamp is refused, because the same instant has
/// different dates in different time zones.
pub fn parse_trade_date(text: &str) -> Result<TradeDate, ParseError> {
    let is_date_only =
        text.len() <= 10 && text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-');
    let date = is_date_only.then(|| text.parse::<Date>().ok()).flatten();
    let elapsed = date.map(|date| date.duration_since(Date::constant(1970, 1, 1)));
    let day_count = elapsed.and_then(|elapsed| u16::try_from(elapsed.as_hours() / 24).ok());
    let predicate = if is_date_only {
        "is not a date from 1970 to 2148 in the form YYYY-MM-DD, without a time"
    } else {
        "is not a date from 1970 to 2148 in the form YYYY-MM-DD, without a time. If a trade was \
         ever sent with a time, keep its day as written: under another date it is a second trade"
    };
    day_count.map(TradeDate).ok_or_else(|| ParseError::new(text, predicate))
}

/// Parses the BIC of a new member, and returns its normal form. To name an existing member, use
/// [`find_by_bic`].
pub fn parse_bic(text: &str) -> Result<&str, ParseError> {
    let predicate = "is not a BIC of 8 or 11 upper-case characters, such as BANKDEFF";
    is_valid_bic(text).then(|| normalize_bic(text)).ok_or_else(|| ParseError::new(text, predicate))
}

/// Removes the branch code `XXX`: `BANKDEFFXXX` and `BANKDEFF` are the same institution.
pub fn normalize_bic(bic: &str) -> &str {
    bic.strip_suffix(PRIMARY_BRANCH_CODE).filter(|prefix| prefix.len() == 8).unwrap_or(bic)
}

/// Looks up `bic` as written, and then in its other form, with or without `XXX`. The exact form
/// comes first because rules 1 to 3 could admit the two forms as different members.
pub fn find_by_bic<T>(bic: &str, mut find_exact: impl FnMut(&str) -> Option<T>) -> Option<T> {
    find_exact(bic).or_else(|| match bic.len() {
        8 => find_exact(&format!("{bic}{PRIMARY_BRANCH_CODE}")),
        _ => find_exact(normalize_bic(bic)),
    })
}

pub fn parse_isin(text: &str) -> Result<&str, ParseError> {
    let predicate = "is not an ISIN of 12 upper-case characters with a correct check digit";
    is_valid_isin(text).then_some(text).ok_or_else(|| ParseError::new(text, predicate))
}

/// Parses a currency code (ISO 4217).
pub fn parse_currency(text: &str) -> Result<&str, ParseError> {
    let is_valid = text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_uppercase());
    is_valid.then_some(text).ok_or_else(|| ParseError::new(text, "is not three upper-case letters"))
}

/// Parses a currency code or an ISIN.
pub fn parse_asset(text: &str) -> Result<&str, ParseError> {
    let predicate = "is not an upper-case currency code, or an ISIN with a correct check digit";
    parse_currency(text).or_else(|_| parse_isin(text)).map_err(|_| ParseError::new(text, predicate))
}

/// Parses an amount or a quantity in minor units, from 0 to 2^63 - 1.
pub fn parse_amount(text: &str) -> Result<u64, ParseError> {
    let predicate = "is not an integer from 0 to 2^63 - 1; \
        write digits only, with no decimal point, exponent or thousands separator";
    let amount = text.parse().ok().filter(|amount| *amount <= MAX_AMOUNT);
    amount.ok_or_else(|| ParseError::new(text, predicate))
}

/// Like [`parse_amount`], but refuses 0.
pub fn parse_positive_amount(text: &str) -> Result<u64, ParseError> {
    match parse_amount(text)? {
        0 => Err(ParseError::new(text, "is not at least 1")),
        amount => Ok(amount),
    }
}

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
    #[inline(always)]
    fn is_printable(bytes: &[u8]) -> bool {
        bytes.iter().fold(true, |is_valid, byte| is_valid & (b' '..=b'~').contains(byte))
    }
    const { assert!(MAX_TRADE_ID_BYTES <= 64) };
    let Some(last_start) =
        trade_id.len().checked_sub(16).filter(|it| it + 16 <= MAX_TRADE_ID_BYTES)
    else {
        return (1..=MAX_TRADE_ID_BYTES).contains(&trade_id.len()) && is_printable(trade_id);
    };
    // Four vectors, which may overlap, cover each of these lengths without a branch.
    let mut is_valid = true;
    for start in [0, 16, 32, 48] {
        is_valid &= is_printable(&trade_id[start.min(last_start)..][..16]);
    }
    is_valid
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

impl FromStr for TradeDate {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_trade_date(text)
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

    #[test]
    fn trade_date_has_no_time_or_zone() {
        assert_eq!(parse_trade_date("20270108"), Ok(TradeDate(20_826)));
        for text in [
            "2027-01-07T23:30:00-05:00",
            "2027-01-08 04:30",
            "20270108T04",
            "2027-01-08[UTC]",
            "+002027-01-08",
            "08/01/2027",
            "2027-02-30",
            "",
        ] {
            assert!(text.parse::<TradeDate>().is_err(), "{text:?}");
        }
    }

    #[test]
    fn trade_id_is_refused_if_padded_or_rewritten_by_a_spreadsheet() {
        for text in ["T1", "T 1", "2E13", "20270108000001", "1.2", "E+1", "12.5E3", "#1"] {
            assert_eq!(parse_trade_id(text).unwrap().as_str(), text);
        }
        for text in ["", "T1 ", " T1", "T1\u{a0}", "2.02701E+13", "2,02701E13", "2e+13", "#N/A"] {
            assert!(parse_trade_id(text).is_err(), "{text:?}");
            assert!(parse_deposit_reference(text).is_err(), "{text:?}");
        }
    }

    #[test]
    fn error_quotes_a_bounded_prefix() {
        assert!(parse_trade_id(&"é".repeat(10_000)).unwrap_err().to_string().len() < 300);
    }

    #[test]
    fn both_forms_of_a_bic_find_the_member() {
        assert_eq!(parse_bic("BANKDEFFXXX"), Ok("BANKDEFF"));
        assert_eq!(parse_bic("BANKDEFF500"), Ok("BANKDEFF500"));
        assert_eq!(parse_bic("BANKDXXX"), Ok("BANKDXXX"));
        let bics = ["AAAADEFF", "BBBBDEFFXXX", "CCCCDEFF", "CCCCDEFFXXX"];
        for (bic, expected) in [
            ("AAAADEFFXXX", Some(0)),
            ("BBBBDEFF", Some(1)),
            ("BBBBDEFFXXX", Some(1)),
            ("CCCCDEFF", Some(2)),
            ("CCCCDEFFXXX", Some(3)),
            ("AAAADEFF500", None),
        ] {
            let index = find_by_bic(bic, |name| bics.iter().position(|bic| *bic == name));
            assert_eq!(index, expected, "{bic}");
        }
    }

    #[test]
    fn amount_is_an_integer_within_63_bits() {
        assert_eq!(parse_amount("9223372036854775807"), Ok(MAX_AMOUNT));
        for text in ["9223372036854775808", "-1", "1.0", "1,000", "1e3", ""] {
            assert!(parse_amount(text).is_err(), "{text:?}");
        }
        assert!(parse_positive_amount("0").is_err());
    }
}
