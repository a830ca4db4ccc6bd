//! Finds a table's header row, and with it the separator.

use std::cmp::Reverse;

use csv::ByteRecord;

use crate::{
    error::InputError,
    records::{build_reader, decode_text},
};

const SEPARATORS: [u8; 4] = *b",;\t|";
const HEADER_SEARCH_ROWS: usize = 20;

/// Returns `name` in lower case, without spaces and punctuation. A unit stays, because
/// `Amount ($)` is not an amount in minor units.
pub fn normalize_name(name: &str) -> String {
    let is_kept =
        |it: &char| it.is_ascii_alphanumeric() || matches!(it, '$' | '€' | '£' | '¥' | '%');
    name.chars().filter(is_kept).map(|character| character.to_ascii_lowercase()).collect()
}

/// Returns the indexes of the fields that spell `column_name`: `Trade ID` matches `trade_id`.
pub(super) fn find_column(header: &ByteRecord, column_name: &str) -> impl Iterator<Item = usize> {
    let expected = normalize_name(column_name);
    (0..header.len()).filter(move |index| normalize_name(&decode_text(&header[*index])) == expected)
}

/// Returns the separator, and the index of the header among the records of `head`.
pub(super) fn find_header(
    name: &str,
    head: &[u8],
    required: &[&str],
) -> Result<(u8, usize), InputError> {
    let expected = required.join(",");
    if head.trim_ascii().is_empty() {
        let cause = format!("the file is empty; expected the header {expected}");
        return Err(InputError::new(name, Some(1), cause));
    }
    let (mut closest, mut candidates) = ((required.to_vec(), 1), Vec::new());
    for separator in SEPARATORS {
        let records = build_reader(head, separator).into_byte_records();
        for (index, record) in records.map_while(Result::ok).take(HEADER_SEARCH_ROWS).enumerate() {
            let mut missing = required.to_vec();
            missing.retain(|column_name| find_column(&record, column_name).next().is_none());
            if missing.is_empty() {
                candidates.push((Reverse(record.len()), separator, index));
                break;
            }
            if missing.len() < closest.0.len() {
                closest = (missing, record.position().map_or(1, csv::Position::line));
            }
        }
    }
    // Names are compared without punctuation, so `isin;` also matches as one field.
    if let Some((_, separator, index)) = candidates.into_iter().min_by_key(|it| (it.2, it.0)) {
        return Ok((separator, index));
    }
    let (missing, line) = closest;
    let cause = format!("the header has no column {}; expected {expected}", missing.join(", "));
    Err(InputError::new(name, Some(line), cause))
}
