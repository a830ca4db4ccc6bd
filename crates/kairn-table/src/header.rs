//! Finds a table's header row, and with it the separator.

use std::cmp::Reverse;

use csv::ByteRecord;

use crate::{
    error::InputError,
    records::{build_reader, decode_text},
};

const SEPARATORS: [u8; 4] = *b",;\t|";
const HEADER_SEARCH_ROWS: usize = 20;

/// Returns the name under which a header field is read, given the name that the file has.
pub type RenameFunction<'a> = &'a dyn Fn(&str) -> String;

/// One column of the file.
pub struct HeaderField {
    /// As the file has it, without surrounding white space.
    pub name: String,
    /// The index of the required or optional column that it is, if any.
    pub column: Option<usize>,
}

/// Returns `name` in lower case, without spaces and punctuation. A unit or an undecodable byte stays,
/// because `Amount ($)` is not an amount in minor units.
pub fn normalize_name(name: &str) -> String {
    let is_kept = |it: &char| it.is_alphanumeric() || "$€£¥%\u{fffd}".contains(*it);
    name.chars().filter(is_kept).flat_map(char::to_lowercase).collect()
}

/// Returns the normalised name under which each field of `header` is read: `Trade ID` is `tradeid`.
pub(super) fn list_keys(header: &ByteRecord, rename: RenameFunction) -> Vec<String> {
    header.iter().map(|it| normalize_name(&rename(decode_text(it).trim()))).collect()
}

/// Returns the separator, and the index of the header among the records of `head`.
pub(super) fn find_header(
    name: &str,
    head: &[u8],
    required: &[&str],
    rename: RenameFunction,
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
            let (mut missing, keys) = (required.to_vec(), list_keys(&record, rename));
            missing.retain(|column_name| !keys.contains(&normalize_name(column_name)));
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
