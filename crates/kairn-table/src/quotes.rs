//! Checks the double quotes of one record.
//!
//! The `csv` crate finds some parse for any text. A quote that its row leaves open is closed by the
//! next quote in the file, which merges the rows between them into one field.

use memchr::{memchr, memchr_iter};

use crate::layout::Layout;

const RESPELLING_ADVICE: &str = "If an id or a reference was ever sent with these quotes, look it \
    up before you correct the file, or the row may apply twice";

/// `text` is the record as the file has it, up to and including its line feed.
pub(crate) fn check_quotes(mut text: &[u8], layout: &Layout) -> Result<(), String> {
    for index in 0.. {
        let number = index + 1;
        let content = split_quoted_content(&mut text);
        let end = text.iter().position(|byte| [layout.separator, b'\n'].contains(byte));
        let (unquoted, rest) = text.split_at(end.unwrap_or(text.len()));
        match content {
            Some(_) if !unquoted.trim_ascii().is_empty() => {
                return Err(format!(
                    "text follows the double quote that closes field {number}; close the field in \
                     its own row, and write a quote inside it twice"
                ));
            }
            Some(content) if has_whole_row(content, index, layout) => {
                return Err(format!(
                    "the double quotes of field {number} enclose a line break and what may be \
                     another row; remove the quotes or the line break"
                ));
            }
            Some(_) => {}
            None if unquoted.trim_ascii_start().starts_with(b"\"") => {
                return Err(format!(
                    "a space precedes the double quote that opens field {number}, so the quotes \
                     would be part of the value; remove the space. {RESPELLING_ADVICE}"
                ));
            }
            // In an extra column, such as a note that says 12", the quote changes nothing.
            None if unquoted.contains(&b'"') && layout.is_field_read(index) => {
                return Err(format!(
                    "field {number} has a double quote, but does not start with one. \
                     {RESPELLING_ADVICE}"
                ));
            }
            None => {}
        }
        match rest {
            [first, rest @ ..] if *first == layout.separator => text = rest,
            _ => break,
        }
    }
    Ok(())
}

/// If `text` starts with a quoted field, returns its content and advances `text` past its closing quote.
fn split_quoted_content<'a>(text: &mut &'a [u8]) -> Option<&'a [u8]> {
    let mut end = 0;
    // A doubled quote closes the field and opens it again.
    while text.get(end) == Some(&b'"') {
        end += memchr(b'"', &text[end + 1..])? + 2;
    }
    let content = text.get(1..end.checked_sub(1)?)?;
    *text = &text[end..];
    Some(content)
}

/// Returns whether the record would be several rows if the quotes around `content`, the field at
/// `index`, were plain text. Two ditto marks in one column are valid CSV, and have that form.
fn has_whole_row(content: &[u8], index: usize, layout: &Layout) -> bool {
    if memchr(b'\n', content).is_none() {
        return false;
    }
    // The opening quote follows a separator, so the rows of this file put no space after one.
    if index > 0 && is_prose(content, layout.separator) {
        return false;
    }
    let lines = content.split(|byte| *byte == b'\n');
    let counts: Vec<_> = lines.map(|line| memchr_iter(layout.separator, line).count()).collect();
    let [first, middle @ .., last] = &counts[..] else { return false };
    let row_separator_count = layout.field_count - 1;
    index + first >= row_separator_count
        && (*last >= index || middle.contains(&row_separator_count))
}

/// Returns whether each `separator` in `content` has the form of punctuation: `Call Bob, then Al`.
fn is_prose(content: &[u8], separator: u8) -> bool {
    memchr_iter(separator, content).all(|offset| {
        let is_after_text = content[..offset].last().is_some_and(|it| !it.is_ascii_whitespace());
        is_after_text
            && matches!(content[offset + 1..], [b' ', next, ..] if !next.is_ascii_whitespace())
    })
}
