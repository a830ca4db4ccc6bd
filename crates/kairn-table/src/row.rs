//! Reads the rows of one block, and parses their fields.

use std::{borrow::Cow, fmt::Display, io::Cursor, sync::Arc};

use csv::ByteRecord;
use kairn_protocol::{ParseError, parse_amount};

use crate::{
    blocks::TextBlock,
    error::InputError,
    layout::{Field, Layout},
    quotes::check_quotes,
    records::{build_reader, decode_text},
};

const MAX_QUOTED_VALUE_BYTES: usize = 80;

/// Consecutive rows of a table.
pub(crate) struct RowBlock {
    pub layout: Arc<Layout>,
    pub reader: csv::Reader<Cursor<Vec<u8>>>,
    pub record: ByteRecord,
    has_quotes: bool,
    ends_in_open_number: bool,
    preceding_line_count: u64,
    pub end_byte_offset: u64,
}

/// The current row of a [`crate::Table`]. A `column` is an index into the required column names followed
/// by the optional ones.
#[derive(Clone, Copy)]
pub struct Row<'a>(pub(crate) &'a RowBlock);

impl RowBlock {
    pub fn new(layout: Arc<Layout>, block: TextBlock) -> Self {
        let TextBlock { text, preceding_line_count, end_byte_offset, ends_in_open_number } = block;
        let has_quotes = memchr::memchr(b'"', &text).is_some();
        let reader = build_reader(Cursor::new(text), layout.separator);
        Self {
            layout,
            reader,
            record: ByteRecord::new(),
            has_quotes,
            ends_in_open_number,
            preceding_line_count,
            end_byte_offset,
        }
    }

    /// Returns whether the block has another non-empty row.
    #[inline]
    pub fn advance_row(&mut self) -> Result<bool, InputError> {
        while self.read_record() {
            if self.record.as_slice().trim_ascii_start().is_empty() {
                continue;
            }
            if self.has_quotes {
                self.check_quotes()?;
            }
            // A surplus field is an error even if it is empty: `125,000` shifts an empty last column.
            let Layout { field_count, named_field_count, .. } = *self.layout;
            if self.record.len() != field_count {
                return Err(self.build_count_error(self.record.len(), field_count));
            }
            if named_field_count < field_count {
                let actual = self.count_fields_without_padding();
                if actual > named_field_count {
                    return Err(self.build_count_error(actual, named_field_count));
                }
            }
            return Ok(true);
        }
        Ok(false)
    }

    #[cold]
    fn build_count_error(&self, actual: usize, expected: usize) -> InputError {
        let advice = if actual > expected {
            "; write numbers without separators, and put a text that has one in double quotes"
        } else {
            ""
        };
        Row(self).build_error(format!(
            "the row has {actual} fields, but the header has {expected}{advice}"
        ))
    }

    pub fn check_quotes(&self) -> Result<(), InputError> {
        check_quotes(self.get_raw_record(), &self.layout).map_err(|it| Row(self).build_error(it))
    }

    /// Returns the current record as the file has it.
    pub fn get_raw_record(&self) -> &[u8] {
        let start = self.record.position().expect("the reader sets it").byte() as usize;
        let text = &self.reader.get_ref().get_ref()[start..self.reader.position().byte() as usize];
        &text[text.iter().take_while(|byte| **byte == b'\n').count()..]
    }

    #[inline]
    pub fn read_record(&mut self) -> bool {
        let has_record = self.reader.read_byte_record(&mut self.record);
        has_record.expect("a flexible reader of bytes in memory cannot fail")
    }

    #[inline]
    pub fn get_field(&self, index: usize) -> &[u8] {
        let field = &self.record[index];
        if index + 1 == self.record.len() {
            field.strip_suffix(b"\r").unwrap_or(field)
        } else {
            field
        }
    }

    pub fn iter_texts(&self) -> impl Iterator<Item = String> {
        self.record.iter().map(|field| decode_text(field).trim().to_owned())
    }

    pub fn count_fields_without_padding(&self) -> usize {
        let padding = self.record.iter().rev().take_while(|field| field.trim_ascii().is_empty());
        self.record.len() - padding.count()
    }
}

impl<'a> Row<'a> {
    /// Returns the field as given, unless its header is padded. An absent optional column is empty.
    #[inline]
    pub fn get_bytes(&self, column: usize) -> &'a [u8] {
        let Some(Field { index, is_padded }) = self.0.layout.fields[column] else { return &[] };
        let field = self.0.get_field(index);
        if is_padded { field.trim_ascii() } else { field }
    }

    /// Returns the field without surrounding white space.
    #[inline]
    pub fn get_text(&self, column: usize) -> Result<&'a str, InputError> {
        let text = std::str::from_utf8(self.get_bytes(column));
        text.map(str::trim).map_err(|_| self.build_field_error(column, "is not UTF-8 text"))
    }

    /// `field_index` is an index into [`crate::Table::get_header_fields`].
    pub fn get_field_text(&self, field_index: usize) -> Cow<'a, str> {
        decode_text(self.0.get_field(field_index))
    }

    /// Returns whether the header has the optional `column`.
    pub fn has_column(&self, column: usize) -> bool {
        self.0.layout.fields[column].is_some()
    }

    /// Applies `parse` to [`Self::get_text`].
    pub fn parse_field<T>(
        &self,
        column: usize,
        parse: impl FnOnce(&'a str) -> Result<T, ParseError>,
    ) -> Result<T, InputError> {
        parse(self.get_text(column)?).map_err(|error| {
            self.build_error(format!("{} {error}", self.0.layout.column_names[column]))
        })
    }

    /// Parses an integer from 0 to 2^63 - 1.
    #[inline]
    pub fn parse_amount(&self, column: usize) -> Result<u64, InputError> {
        self.parse_optional_amount(column)?.ok_or_else(|| {
            self.build_error(format!("{} is empty", self.0.layout.column_names[column]))
        })
    }

    /// Like [`Self::parse_amount`], but an empty field is `None`.
    #[inline]
    pub fn parse_optional_amount(&self, column: usize) -> Result<Option<u64>, InputError> {
        if let Some(amount) = parse_short_digits(self.get_bytes(column)) {
            return Ok(Some(amount));
        }
        self.parse_field(column, |text| (!text.is_empty()).then(|| parse_amount(text)).transpose())
    }

    /// Like [`Self::parse_amount`], but also takes `10.0`, as a program writes a column of floats. That
    /// is not safe for cash, where `10.00` is in major units.
    #[inline]
    pub fn parse_quantity(&self, column: usize) -> Result<u64, InputError> {
        parse_short_digits(self.get_bytes(column))
            .map_or_else(|| self.parse_field(column, parse_quantity), Ok)
    }

    /// Returns whether the row is the last, and the file ends with a digit instead of a line end.
    #[inline]
    pub fn ends_in_open_number(&self) -> bool {
        let RowBlock { reader, ends_in_open_number, .. } = self.0;
        *ends_in_open_number
            && reader.position().byte() as usize == reader.get_ref().get_ref().len()
    }

    /// Returns the line on which the row starts.
    pub fn get_line(&self) -> u64 {
        // A record's own position precedes any blank lines, so count back from the record's end.
        let end = self.0.reader.position();
        let line_breaks = self.0.record.as_slice().iter().filter(|byte| **byte == b'\n');
        self.0.preceding_line_count + end.line() - 2 - line_breaks.count() as u64
    }

    #[cold]
    pub fn build_error(&self, cause: impl Display) -> InputError {
        InputError::new(&self.0.layout.name, Some(self.get_line()), cause)
    }

    /// Builds an error of the form `amount "1.5" <predicate>`.
    #[cold]
    pub fn build_field_error(&self, column: usize, predicate: impl Display) -> InputError {
        let value = quote_value(self.get_bytes(column));
        self.build_error(format!("{} {value} {predicate}", self.0.layout.column_names[column]))
    }
}

/// Parses an integer from 0 to 2^63 - 1, which may have a fraction of zeros.
pub fn parse_quantity(text: &str) -> Result<u64, ParseError> {
    let (integer, fraction) = text.split_once(['.', ',']).unwrap_or((text, "0"));
    if fraction == "000" && integer.len() <= 3 {
        let predicate =
            "is ambiguous, because it may have a thousands separator; write digits only";
        return Err(ParseError::new(text, predicate));
    }
    let is_integer = !fraction.is_empty() && fraction.bytes().all(|digit| digit == b'0');
    parse_amount(integer).ok().filter(|_| is_integer).map_or_else(|| parse_amount(text), Ok)
}

/// Parses the usual form of an amount: up to 18 digits, which cannot exceed 2^63 - 1.
#[inline]
fn parse_short_digits(bytes: &[u8]) -> Option<u64> {
    let add_digit =
        |sum: u64, byte: &u8| byte.is_ascii_digit().then(|| sum * 10 + u64::from(byte - b'0'));
    (1..=18).contains(&bytes.len()).then(|| bytes.iter().try_fold(0, add_digit))?
}

fn quote_value(value: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(&value[..value.len().min(MAX_QUOTED_VALUE_BYTES)]))
}
