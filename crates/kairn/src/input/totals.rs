//! Control totals, which reveal a truncated or incomplete file.

use std::{fmt, ops::AddAssign};

use kairn_table::{InputError, Row, normalize_name, parse_quantity};
use serde::Serialize;

use super::{
    dates::parse_date_range,
    schemas::{ColumnKind, ColumnUsage, Schema},
};

/// The labels of a row of totals, normalised.
const TOTAL_LABELS: [&str; 5] = ["total", "totals", "grandtotal", "controltotal", "sum"];

pub fn is_total_label(text: &str) -> bool {
    // Most ids have a digit, and take no allocation.
    !text.contains(|it: char| it.is_ascii_digit())
        && TOTAL_LABELS.contains(&normalize_name(text).as_str())
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Totals {
    pub row_count: u64,
    #[serde(serialize_with = "serialize_as_string")]
    pub total_amount: u128,
    #[serde(skip)]
    total_quantity: u128,
}

fn serialize_as_string<S: serde::Serializer>(
    value: &u128,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_str(value)
}

impl Totals {
    pub fn from_row(amount: u64, quantity: u64) -> Self {
        Self { row_count: 1, total_amount: amount.into(), total_quantity: quantity.into() }
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.total_amount += other.total_amount;
        self.total_quantity += other.total_quantity;
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "rows read: {}; total amount: {}", self.row_count, self.total_amount)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Measure {
    RowCount,
    Amount,
    Quantity,
}

impl Measure {
    fn from_kind(kind: ColumnKind) -> Option<Self> {
        match kind {
            ColumnKind::Amount => Some(Self::Amount),
            ColumnKind::Quantity => Some(Self::Quantity),
            ColumnKind::Text | ColumnKind::SelfChecking => None,
        }
    }
}

/// Returns the words of `label` in lower case, without the currency and the zone of a preceding time.
fn list_label_words(label: &str, currency: &str) -> Vec<String> {
    let words = label.split(|it: char| !it.is_alphanumeric()).map(str::to_lowercase);
    let is_skipped =
        |word: &str| word.eq_ignore_ascii_case(currency) || matches!(word, "" | "in" | "z" | "utc");
    words.filter(|word| !is_skipped(word)).collect()
}

/// Returns whether the text after the last number of `label` is that of a control total.
pub(super) fn is_control_label(label: &str, currency: &str) -> bool {
    let label = label.rsplit(char::is_numeric).next().unwrap_or_default();
    parse_measure(&list_label_words(label, currency)).is_some()
}

fn parse_measure(words: &[String]) -> Option<Measure> {
    match &*words.concat() {
        "count" | "rowcount" | "recordcount" | "tradecount" | "rows" | "records"
        | "numberofrecords" | "numberoftrades" | "numberofrows" | "totalrows" | "totalrecords"
        | "totaltrades" | "totalcount" | "nboftxs" => Some(Measure::RowCount),
        "total" | "totals" | "sum" | "totalamount" | "grandtotal" | "controltotal"
        | "controlsum" | "ctrlsum" => Some(Measure::Amount),
        "totalquantity" | "totalqty" => Some(Measure::Quantity),
        // One word may precede a count, such as the zone of a time: `10:00 CET Records: 3`.
        _ if matches!(words, [_, last] if last == "records" || last == "rows") => {
            Some(Measure::RowCount)
        }
        _ => None,
    }
}

/// Returns the text before the first number of `text`, that number, and the text after it. A number
/// extends to the next label, so that neither `125 000` nor a final `125 thousand` reads as 125.
fn split_first_number(text: &str) -> Option<(&str, &str, &str)> {
    let is_digit = |character: char| character.is_ascii_digit();
    let (label, rest) = text.split_at(text.find(is_digit)?);
    let end = rest.find(char::is_alphabetic).filter(|end| rest[*end..].contains(is_digit));
    let (number, rest) = rest.split_at(end.unwrap_or(rest.len()));
    Some((label, number, rest))
}

/// What an option, a title row or a row of totals says that the rows add up to.
pub(super) struct ControlTotal {
    measure: Measure,
    expected: String,
    /// `None` for an option.
    pub(super) line: Option<u64>,
}

impl ControlTotal {
    pub(super) fn from_options(row_count: Option<u64>, amount: Option<u128>) -> Vec<Self> {
        [(Measure::RowCount, row_count.map(u128::from)), (Measure::Amount, amount)]
            .into_iter()
            .filter_map(|(measure, expected)| {
                Some(Self { measure, expected: expected?.to_string(), line: None })
            })
            .collect()
    }

    /// Reads each `Total: 125007`, `Total EUR 125007` or `Total amount (EUR),125007` of the title `text`. A
    /// title that states a total in any other form is an error, because the user relies on its check.
    pub(super) fn from_title(
        text: &str,
        line: u64,
        currency: &str,
    ) -> Result<Vec<Self>, &'static str> {
        let is_suffix = |it: char| it.is_whitespace() || "€£$¥:,;|".contains(it);
        let (mut totals, mut remaining, mut has_unknown_label) = (Vec::new(), text, false);
        while let Some((label, number, rest)) = split_first_number(remaining) {
            remaining = rest;
            let number = number.trim_end_matches(currency).trim_end_matches(is_suffix);
            let words = list_label_words(label, currency);
            if let Some(measure) = parse_measure(&words) {
                let sign = if label.ends_with('-') { "-" } else { "" };
                totals.push(Self {
                    measure,
                    expected: format!("{sign}{number}"),
                    line: Some(line),
                });
                continue;
            }
            has_unknown_label |= words.iter().any(|it| is_total_label(it) || it == "count");
            let mut tokens = number.split_whitespace().map(|it| it.trim_end_matches(is_suffix));
            let is_date = tokens.all(|token| {
                parse_date_range(token).is_some() || !token.contains(char::is_numeric)
            });
            if has_unknown_label && !is_date {
                return Err(
                    "may be a control total, but would not be checked, because its label is \
                    not Count, Total or Total quantity",
                );
            }
        }
        Ok(totals)
    }

    /// Returns `None` unless the required columns hold nothing but a label such as `Total`, and sums.
    pub(super) fn from_total_row(
        row: Row,
        schema: &Schema,
    ) -> Result<Option<Vec<Self>>, InputError> {
        let (mut totals, mut has_label, mut unchecked_column) = (Vec::new(), false, None);
        for (index, column) in schema.columns.iter().enumerate() {
            let text = row.get_text(index)?;
            match Measure::from_kind(column.kind) {
                _ if matches!(text, "" | "-") => {}
                Some(measure) => {
                    let line = Some(row.get_line());
                    totals.push(Self { measure, expected: text.to_owned(), line });
                }
                None if is_total_label(text) && column.usage == ColumnUsage::Required => {
                    has_label = true;
                }
                None if column.usage == ColumnUsage::Required => return Ok(None),
                None if text.contains(char::is_numeric) => unchecked_column = Some(index),
                None => {}
            }
        }
        match unchecked_column.filter(|_| has_label && totals.is_empty()) {
            Some(index) => Err(row.build_field_error(
                index,
                "may be a control total, but would not be checked; move it to the column amount or \
                 quantity",
            )),
            None => Ok(has_label.then_some(totals)),
        }
    }

    /// Returns whether this total, if it matches, confirms the last value of a file, which is of `kind`.
    /// Only a sum confirms a number: the row count is the same for `125` and `125000`.
    pub(super) fn confirms_column(&self, kind: ColumnKind) -> bool {
        Measure::from_kind(kind).is_none_or(|measure| measure == self.measure)
    }

    pub(super) fn check_totals(&self, totals: &Totals) -> Result<(), String> {
        let (name, actual) = match self.measure {
            Measure::RowCount => ("row count", totals.row_count.into()),
            Measure::Amount => ("total amount", totals.total_amount),
            Measure::Quantity => ("total quantity", totals.total_quantity),
        };
        let is_equal_quantity = self.measure == Measure::Quantity
            && parse_quantity(&self.expected).is_ok_and(|expected| u128::from(expected) == actual);
        if self.expected.parse() == Ok(actual) || is_equal_quantity {
            return Ok(());
        }
        Err(format!(
            "the {name} is {actual}, but the control total is {:.80}; the file may be incomplete",
            self.expected
        ))
    }
}
