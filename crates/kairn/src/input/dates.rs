//! Recognises a date in a title.

use jiff::civil::Date;
use kairn_protocol::{TradeDate, parse_trade_date};

#[rustfmt::skip]
const DATE_FORMATS: [&str; 10] = [
    "%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%Y%m%d", "%d.%m.%Y", "%d/%m/%Y", "%m/%d/%Y", "%d-%m-%Y",
    "%m-%d-%Y", "%d-%b-%Y",
];

/// Returns the earliest and the latest date that `word` can mean, with or without a time.
pub(super) fn parse_date_range(word: &str) -> Option<(TradeDate, TradeDate)> {
    let word = word.trim_matches(|it: char| !it.is_alphanumeric());
    let time_start = word.rsplit_once('T').filter(|(_, time)| time.contains(':'));
    let word = time_start.map_or(word, |(date, _)| date);
    // Without separators, a shorter number would also parse.
    if word.len() < "YYYYMMDD".len() {
        return None;
    }
    let dates = DATE_FORMATS.iter().filter_map(|format| Date::strptime(format, word).ok());
    let dates = Vec::from_iter(dates.filter_map(|date| parse_trade_date(&date.to_string()).ok()));
    Some((*dates.iter().min()?, *dates.iter().max()?))
}
