//! Control totals, which reveal a truncated or incomplete file.

use std::fmt;

use kairn_table::{InputError, Row, normalize_name};
use serde::Serialize;

use super::columns::{Terms, Title, split_words};

/// The labels of a row of totals, normalised.
const TOTAL_LABELS: [&str; 5] = ["total", "totals", "grandtotal", "controltotal", "sum"];

pub fn is_total_label(text: &str) -> bool {
    TOTAL_LABELS.contains(&normalize_name(text).as_str())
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
    pub fn compute<'a>(rows: impl Iterator<Item = Terms<'a>>) -> Self {
        rows.fold(Self::default(), |sum, terms| Self {
            row_count: sum.row_count + 1,
            total_amount: sum.total_amount + u128::from(terms.amount.unwrap_or(0)),
            total_quantity: sum.total_quantity + u128::from(terms.quantity.unwrap_or(0)),
        })
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "rows read: {}; total amount: {}", self.row_count, self.total_amount)
    }
}

#[derive(Clone, Copy)]
enum Measure {
    RowCount,
    Amount,
    Quantity,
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

    /// Reads `Total: 125007`, `Total EUR 125007` or `Total amount (EUR),125007`. A title that states
    /// a total in any other form is an error, because the user relies on its check.
    pub(super) fn from_title(title: &Title, currency: &str) -> Result<Option<Self>, String> {
        let Title { name, value, line } = title;
        let text = if name == value { name.clone() } else { format!("{name} {value}") };
        let Some(start) = text.find(|it: char| it.is_ascii_digit()) else { return Ok(None) };
        let mut words = split_words(&text[..start]);
        words.retain(|word| !word.eq_ignore_ascii_case(currency) && word != "in");
        let is_unit = |it: char| it.is_whitespace() || matches!(it, '€' | '£' | '$' | '¥');
        let expected = text[start..].trim_end_matches(currency).trim_end_matches(is_unit);
        let is_number = !expected.contains(char::is_alphabetic);
        let measure = match words.concat().as_str() {
            "count" | "rowcount" | "recordcount" | "tradecount" | "rows" | "records"
            | "numberofrecords" | "numberoftrades" | "numberofrows" | "totalrows"
            | "totalrecords" | "totaltrades" | "totalcount" | "nboftxs" => Measure::RowCount,
            "total" | "totals" | "sum" | "totalamount" | "grandtotal" | "controltotal"
            | "controlsum" | "ctrlsum" => Measure::Amount,
            "totalquantity" | "totalqty" => Measure::Quantity,
            _ if is_number && words.iter().any(|it| is_total_label(it) || it == "count") => {
                return Err(format!(
                    "{text:.80} may be a control total, but would not be checked; write it as \
                     Count, Total or Total quantity, or pass --ignore-column \"{name:.80}\""
                ));
            }
            _ => return Ok(None),
        };
        let sign = if text[..start].ends_with('-') { "-" } else { "" };
        Ok(Some(Self { measure, expected: format!("{sign}{expected}"), line: Some(*line) }))
    }

    /// Returns `None` unless `columns` hold nothing but a label such as `Total`, and sums.
    pub(super) fn from_total_row(
        row: Row,
        columns: &[&str],
    ) -> Result<Option<Vec<Self>>, InputError> {
        let (mut totals, mut has_label) = (Vec::new(), false);
        for (column, name) in columns.iter().enumerate() {
            let text = row.get_text(column)?;
            let measure = match *name {
                _ if text.is_empty() => continue,
                "amount" | "limit" => Measure::Amount,
                "quantity" => Measure::Quantity,
                _ if is_total_label(text) => {
                    has_label = true;
                    continue;
                }
                _ => return Ok(None),
            };
            totals.push(Self { measure, expected: text.to_owned(), line: Some(row.get_line()) });
        }
        Ok(has_label.then_some(totals))
    }

    pub(super) fn check_totals(&self, totals: &Totals) -> Result<(), String> {
        let (name, actual) = match self.measure {
            Measure::RowCount => ("row count", totals.row_count.into()),
            Measure::Amount => ("total amount", totals.total_amount),
            Measure::Quantity => ("total quantity", totals.total_quantity),
        };
        if self.expected.parse() == Ok(actual) {
            return Ok(());
        }
        Err(format!(
            "the {name} is {actual}, but the control total is {:.80}; the file may be incomplete",
            self.expected
        ))
    }
}
