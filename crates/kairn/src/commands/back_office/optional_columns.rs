//! The columns of a trade's optional terms, in the files of `submit` and of the instructions.

use compact_str::CompactString;
use kairn_member_api::types::{TradeKindView, TradeRequest};
use kairn_protocol::{TradeDate, parse_trade_date, parse_trade_id};
use kairn_table::{InputError, Row};
use serde::Serialize;

use crate::input::schemas::Schema;

/// The indexes of the columns in one schema.
pub struct OptionalColumns {
    settlement_date: usize,
    kind: usize,
    after: usize,
    after_trade_date: usize,
    allows_partial: usize,
}

/// It has the JSON form of these fields of a `TradeRequest`.
#[derive(Serialize)]
pub struct OptionalFields {
    #[serde(skip_serializing_if = "Option::is_none")]
    settlement_date: Option<CompactString>,
    #[serde(skip_serializing_if = "TradeKindView::is_dvp")]
    pub kind: TradeKindView,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<CompactString>,
    #[serde(skip_serializing_if = "Option::is_none")]
    after_trade_date: Option<CompactString>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    allows_partial: bool,
    /// The value of `after_trade_date`.
    #[serde(skip)]
    pub after_date: Option<TradeDate>,
}

/// Returns `None` for an empty field.
pub fn parse_flag(row: Row, column: usize) -> Result<Option<bool>, InputError> {
    match row.get_text(column)? {
        "" => Ok(None),
        text => match text.to_ascii_lowercase().parse() {
            Ok(flag) => Ok(Some(flag)),
            Err(_) => Err(row.build_field_error(column, "is not true or false")),
        },
    }
}

fn parse_date(
    row: Row,
    column: usize,
) -> Result<(Option<TradeDate>, Option<CompactString>), InputError> {
    match row.get_text(column)? {
        "" => Ok((None, None)),
        text => Ok((Some(row.parse_field(column, parse_trade_date)?), Some(text.into()))),
    }
}

impl OptionalColumns {
    pub const fn new(schema: &Schema) -> Self {
        Self {
            settlement_date: schema.get_index("settlement_date"),
            kind: schema.get_index("kind"),
            after: schema.get_index("after"),
            after_trade_date: schema.get_index("after_trade_date"),
            allows_partial: schema.get_index("allows_partial"),
        }
    }

    pub fn list_indexes(&self) -> [usize; 5] {
        [self.settlement_date, self.kind, self.after, self.after_trade_date, self.allows_partial]
    }

    /// Returns `None` if all the columns are empty. `trade_date` is the row's, if it has one.
    #[inline]
    pub fn parse_fields(
        &self,
        row: Row,
        trade_date: Option<TradeDate>,
    ) -> Result<Option<Box<OptionalFields>>, InputError> {
        if self.list_indexes().iter().all(|column| row.get_bytes(*column).is_empty()) {
            return Ok(None);
        }
        let (date, settlement_date) = parse_date(row, self.settlement_date)?;
        if date.is_some() && date < trade_date {
            return Err(row.build_field_error(self.settlement_date, "is before the trade_date"));
        }
        let kind = match row.get_text(self.kind)? {
            text if text.is_empty() || text.eq_ignore_ascii_case("dvp") => TradeKindView::Dvp,
            text if text.eq_ignore_ascii_case("free") => TradeKindView::Free,
            text if text.eq_ignore_ascii_case("payment") => TradeKindView::Payment,
            _ => return Err(row.build_field_error(self.kind, "is not dvp, free or payment")),
        };
        // Like a trade_id, it is not trimmed.
        let after = match String::from_utf8_lossy(row.get_bytes(self.after)) {
            text if text.trim().is_empty() => None,
            text => match parse_trade_id(&text) {
                Ok(_) => Some(text.into()),
                Err(error) => return Err(row.build_error(format!("after {error}"))),
            },
        };
        let (after_date, after_trade_date) = parse_date(row, self.after_trade_date)?;
        if after.is_none() && after_date.is_some() {
            return Err(
                row.build_field_error(self.after_trade_date, "needs the id in the column after")
            );
        }
        let allows_partial = parse_flag(row, self.allows_partial)? == Some(true);
        if allows_partial && kind == TradeKindView::Payment {
            return Err(row.build_field_error(self.allows_partial, "does not apply to a payment"));
        }
        Ok(Some(Box::new(OptionalFields {
            settlement_date,
            kind,
            after,
            after_trade_date,
            allows_partial,
            after_date,
        })))
    }

    /// Fails if a field that `row` states is malformed, or differs from that of `trade`.
    pub fn compare_fields(&self, row: Row, trade: Option<&TradeRequest>) -> Result<(), InputError> {
        let Some((stated, trade)) = self.parse_fields(row, None)?.zip(trade) else { return Ok(()) };
        let are_equal = [
            stated.settlement_date.as_deref() == trade.settlement_date.as_deref(),
            stated.kind == trade.kind,
            stated.after.as_deref() == trade.after.as_deref(),
            stated.after_trade_date.as_deref() == trade.after_trade_date.as_deref(),
            stated.allows_partial == trade.allows_partial,
        ];
        for (column, is_equal) in self.list_indexes().into_iter().zip(are_equal) {
            if !is_equal && !row.get_text(column)?.is_empty() {
                return Err(row.build_field_error(column, "differs from the pending trade"));
            }
        }
        Ok(())
    }
}
