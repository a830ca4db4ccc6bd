//! Reads the optional terms of a submitted trade.

use kairn_protocol::{
    OptionalTerms, TaggedFields, TradeDate, TradeKind, parse_trade_date, parse_trade_id,
};

use super::trade_decoder::{BorrowedText, BorrowedTrade};

/// An empty text counts as absent, as in a file.
pub(super) fn get_text<'a>(field: &'a Option<BorrowedText>) -> Option<&'a str> {
    field.as_ref().map(|text| &*text.0).filter(|text| !text.is_empty())
}

/// Returns `None` for a plain trade. The error is the reason for the row's rejection.
#[inline]
pub(super) fn parse_optional_terms(
    request: &BorrowedTrade,
    trade_date: TradeDate,
) -> Result<Option<Box<OptionalTerms>>, String> {
    let parse_date = |name, field| {
        let date = get_text(field).map(parse_trade_date).transpose();
        date.map_err(|error| format!("{name} {error}"))
    };
    let after_date = parse_date("after_trade_date", &request.after_trade_date)?;
    let after = match get_text(&request.after) {
        Some(text) => {
            let trade_id = parse_trade_id(text).map_err(|error| format!("after {error}"))?;
            Some((after_date.unwrap_or(trade_date), trade_id))
        }
        None if after_date.is_some() => return Err("after_trade_date needs after".to_owned()),
        None => None,
    };
    let terms = OptionalTerms {
        settlement_date: parse_date("settlement_date", &request.settlement_date)?,
        kind: request.kind.into(),
        after,
        allows_partial: request.allows_partial,
    };
    if terms.is_empty() {
        return Ok(None);
    }
    let is_nonzero = |value: Option<super::types::U64>| value.is_some_and(|value| value.0 > 0);
    let reason = match terms.kind {
        TradeKind::Free if is_nonzero(request.amount) => "kind free moves no cash; omit amount",
        TradeKind::Payment if get_text(&request.isin).is_some() || is_nonzero(request.quantity) => {
            "kind payment moves no securities; omit isin and quantity"
        }
        TradeKind::Payment if terms.allows_partial => {
            "kind payment cannot be split; omit allows_partial"
        }
        _ if terms.settlement_date.is_some_and(|date| date < trade_date) => {
            "settlement_date is before trade_date"
        }
        _ => return Ok(Some(Box::new(terms))),
    };
    Err(reason.to_owned())
}
