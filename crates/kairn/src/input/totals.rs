//! Control totals, which reveal a truncated or incomplete file.

use std::{fmt, ops::AddAssign};

use kairn_protocol::parse_amount;
use kairn_table::{InputError, Row, normalize_name};
use serde::Serialize;

use super::{
    columns::{Terms, Title, split_words},
    dates::parse_earliest_date,
};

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
    pub fn from_terms(terms: &Terms) -> Self {
        Self::from_row(terms, std::iter::empty())
    }

    /// A term that `terms` lacks is taken from `cells`, because an instruction's trade may have settled.
    pub(super) fn from_row<'a>(terms: &Terms, cells: impl Iterator<Item = Cell<'a>>) -> Self {
        let (mut amount, mut quantity) = (terms.amount, terms.quantity);
        for Cell { measure, text, .. } in cells {
            let term = match measure {
                Some(Measure::Amount) => &mut amount,
                Some(Measure::Quantity) => &mut quantity,
                _ => continue,
            };
            *term = term.or(parse_amount(&text).ok());
        }
        let [total_amount, total_quantity] = [amount, quantity].map(|it| it.unwrap_or(0).into());
        Self { row_count: 1, total_amount, total_quantity }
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

/// A value in an extra column.
pub(super) struct Cell<'a> {
    pub(super) name: &'a str,
    pub(super) measure: Option<Measure>,
    pub(super) text: String,
}

#[derive(Clone, Copy)]
pub(super) enum Measure {
    RowCount,
    Amount,
    Quantity,
}

/// `label` is normalised.
fn parse_measure(label: &str) -> Option<Measure> {
    match label {
        "count" | "rowcount" | "recordcount" | "tradecount" | "rows" | "records"
        | "numberofrecords" | "numberoftrades" | "numberofrows" | "totalrows" | "totalrecords"
        | "totaltrades" | "totalcount" | "nboftxs" => Some(Measure::RowCount),
        "total" | "totals" | "sum" | "totalamount" | "grandtotal" | "controltotal"
        | "controlsum" | "ctrlsum" => Some(Measure::Amount),
        "totalquantity" | "totalqty" => Some(Measure::Quantity),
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

    /// Reads each `Total: 125007`, `Total EUR 125007` or `Total amount (EUR),125007` of `title`. A
    /// title that states a total in any other form is an error, because the user relies on its check.
    pub(super) fn from_title(title: &Title, currency: &str) -> Result<Vec<Self>, String> {
        let Title { name, value, line } = title;
        let text = if name == value { name.clone() } else { format!("{name} {value}") };
        let is_suffix = |it: char| it.is_whitespace() || "€£$¥:,;|".contains(it);
        let (mut totals, mut remaining, mut has_unknown_label) = (Vec::new(), &*text, false);
        while let Some((label, number, rest)) = split_first_number(remaining) {
            remaining = rest;
            let number = number.trim_end_matches(currency).trim_end_matches(is_suffix);
            let mut words = split_words(label);
            words.retain(|word| {
                !word.eq_ignore_ascii_case(currency) && !matches!(&**word, "in" | "z" | "utc")
            });
            // Other words may precede a count, such as the zone of a time: `10:00 CET Records: 3`.
            let is_count_label = label.trim_end().ends_with(':')
                && words.last().is_some_and(|it| matches!(&**it, "records" | "rows"));
            let measure =
                parse_measure(&words.concat()).or(is_count_label.then_some(Measure::RowCount));
            if let Some(measure) = measure {
                let sign = if label.ends_with('-') { "-" } else { "" };
                totals.push(Self {
                    measure,
                    expected: format!("{sign}{number}"),
                    line: Some(*line),
                });
                continue;
            }
            has_unknown_label |= words.iter().any(|it| is_total_label(it) || it == "count");
            let mut tokens = number.split_whitespace().map(|it| it.trim_end_matches(is_suffix));
            let is_date = tokens.all(|token| {
                parse_earliest_date(token).is_some() || !token.contains(char::is_numeric)
            });
            if has_unknown_label && !is_date {
                return Err(format!(
                    "{text:.80} may be a control total, but would not be checked; write it as \
                     Count, Total or Total quantity, or pass --ignore-column \"{name:.80}\""
                ));
            }
        }
        Ok(totals)
    }

    /// Returns `None` unless `columns` hold nothing but a label such as `Total`, and sums. `extra_cells` are further sums.
    pub(super) fn from_total_row<'a>(
        row: Row,
        columns: &[&str],
        extra_cells: impl Iterator<Item = Cell<'a>>,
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
        if !has_label {
            return Ok(None);
        }
        let mut unchecked_cell = None;
        for cell in extra_cells {
            if let Some(measure) = cell.measure {
                totals.push(Self { measure, expected: cell.text, line: Some(row.get_line()) });
            } else if cell.text.contains(char::is_numeric) {
                unchecked_cell.get_or_insert(cell);
            }
        }
        match unchecked_cell.filter(|_| totals.is_empty()) {
            Some(Cell { name, text, .. }) => Err(row.build_error(format!(
                "{text:.80} may be a control total, but would not be checked; name its column amount \
                 or quantity, or pass --ignore-column \"{name:.80}\""
            ))),
            None => Ok(Some(totals)),
        }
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
