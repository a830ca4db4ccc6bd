//! Recognises a date in a column of unknown meaning.

use kairn_protocol::{TradeDate, parse_trade_date};

/// Returns the earliest date that `text` can mean: `2027-03-01`, `2027/3/1`, `1.3.2027` or
/// `3/1/2027`, with or without a time. Eight digits are not a date, because many ids have that form.
pub(super) fn parse_earliest_date(text: &str) -> Option<TradeDate> {
    let mut parts = text.split([' ', 'T']).next()?.split(['-', '/', '.']);
    let (Some(first), Some(second), Some(third), None) =
        (parts.next(), parts.next(), parts.next(), parts.next())
    else {
        return None;
    };
    let parse_date = |year: &str, month: &str, day: &str| {
        parse_trade_date(&format!("{year}-{month:0>2}-{day:0>2}")).ok()
    };
    match first.len() {
        4 => parse_date(first, second, third),
        _ => parse_date(third, second, first)
            .into_iter()
            .chain(parse_date(third, first, second))
            .min(),
    }
}
