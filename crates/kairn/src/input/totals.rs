//! Control totals, which reveal a truncated or incomplete file.

use std::fmt;

use kairn_table::{InputError, Row, normalize_name};
use serde::Serialize;

use super::columns::{Terms, Title};

/// The labels of a row of totals, normalised.
const TOTAL_LABELS: [&str; 5] = ["total", "totals", "grandtotal", "controltotal", "sum"];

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

    pub(super) fn from_title(title: &Title) -> Option<Self> {
        let measure = match normalize_name(&title.name).as_str() {
            "count" | "rowcount" | "recordcount" | "tradecount" | "rows" | "records"
            | "numberofrecords" | "numberoftrades" | "nboftxs" => Measure::RowCount,
            "total" | "totalamount" | "controltotal" | "controlsum" | "ctrlsum" => Measure::Amount,
            "totalquantity" => Measure::Quantity,
            _ => return None,
        };
        let is_number = title.value.starts_with(|character: char| character.is_ascii_digit());
        is_number.then(|| Self { measure, expected: title.value.clone(), line: Some(title.line) })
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
                _ if TOTAL_LABELS.contains(&normalize_name(text).as_str()) => {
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
