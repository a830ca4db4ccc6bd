//! Reads a CSV table by column name, as programs and spreadsheets save it.
//!
//! The header is the first row that names every required column, whatever their case, order and
//! separator. Rows above it and empty rows are skipped. Values are never guessed: `1,000` and `1.5`
//! are errors, because an amount is an integer in minor units.

use std::{
    fmt::{self, Display},
    fs::File,
    io::{Chain, Cursor, Read},
    path::Path,
};

use csv::{ByteRecord, ReaderBuilder, Terminator};
use encoding_rs_io::DecodeReaderBytesBuilder;
use kairn_protocol::limits::MAX_AMOUNT;

const SEPARATORS: [u8; 4] = *b",;\t|";
const HEADER_SEARCH_BYTES: u64 = 64 * 1024;
const HEADER_SEARCH_ROWS: usize = 20;
const READ_BUFFER_BYTES: usize = 256 * 1024;
const MAX_QUOTED_VALUE_BYTES: usize = 80;

/// A file that is missing, unreadable or malformed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct InputError {
    pub file: String,
    /// Counted from 1. Absent if the cause concerns the whole file.
    pub line: Option<u64>,
    pub cause: String,
}

impl InputError {
    pub fn new(file: impl Display, line: Option<u64>, cause: impl Display) -> Self {
        Self { file: file.to_string(), line, cause: cause.to_string() }
    }
}

impl Display for InputError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.line {
            Some(line) => write!(formatter, "{}, line {line}: {}", self.file, self.cause),
            None => write!(formatter, "{}: {}", self.file, self.cause),
        }
    }
}

/// The terminated text, then one more terminator, which only an unclosed quote carries a record to.
type Source = Chain<Box<dyn Read + Send>, Cursor<[u8; 1]>>;

/// A CSV file, read one row at a time.
pub struct Table {
    name: String,
    reader: csv::Reader<Source>,
    terminator: u8,
    record: ByteRecord,
    column_names: Vec<&'static str>,
    /// For each of `column_names`, where a record has it.
    fields: Vec<Option<Field>>,
    /// The number of header fields, without trailing empty ones.
    field_count: usize,
}

#[derive(Clone, Copy)]
struct Field {
    index: usize,
    /// Whether the header has spaces around the name, which shows that those around a value are
    /// layout. Otherwise they may be part of a trade id.
    is_padded: bool,
}

/// The current row of a [`Table`]. A `column` is an index into the required column names followed
/// by the optional ones.
#[derive(Clone, Copy)]
pub struct Row<'a>(&'a Table);

impl Table {
    pub fn open(
        path: &Path,
        required: &[&'static str],
        optional: &[&'static str],
    ) -> Result<Self, InputError> {
        let name = path.display().to_string();
        let file = File::open(path).map_err(|error| InputError::new(&name, None, error))?;
        Self::from_reader(&name, file, required, optional)
    }

    /// `name` stands for the source in error messages.
    pub fn from_reader(
        name: &str,
        source: impl Read + Send + 'static,
        required: &[&'static str],
        optional: &[&'static str],
    ) -> Result<Self, InputError> {
        let mut text =
            DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(source);
        let mut head = Vec::new();
        let read_result = text.by_ref().take(HEADER_SEARCH_BYTES).read_to_end(&mut head);
        read_result.map_err(|error| InputError::new(name, None, error))?;
        let terminator =
            if head.contains(&b'\r') && !head.contains(&b'\n') { b'\r' } else { b'\n' };
        let (separator, header_index) = find_header(name, &head, terminator, required)?;

        let source: Box<dyn Read + Send> =
            Box::new(Cursor::new(head).chain(text).chain(Cursor::new([terminator])));
        let mut table = Self {
            name: name.to_owned(),
            reader: build_reader(source.chain(Cursor::new([terminator])), separator, terminator),
            terminator,
            record: ByteRecord::new(),
            column_names: [required, optional].concat(),
            fields: Vec::new(),
            field_count: 0,
        };
        for _ in 0..=header_index {
            table.read_record()?;
        }
        table.field_count = table.count_fields_without_padding();
        for column_name in &table.column_names {
            let mut indexes = find_column(&table.record, column_name);
            table.fields.push(indexes.next().map(|index| {
                let name = table.get_field(index);
                Field { index, is_padded: name != name.trim_ascii() }
            }));
            if indexes.next().is_some() {
                let cause = format!("the header has column {column_name} twice");
                return Err(Row(&table).build_error(cause));
            }
        }
        Ok(table)
    }

    /// Returns the next non-empty row, or `None` at the end of the file.
    #[inline]
    pub fn read_row(&mut self) -> Result<Option<Row<'_>>, InputError> {
        while self.read_record()? {
            if self.record.as_slice().trim_ascii_start().is_empty() {
                continue;
            }
            let (actual, expected) = (self.record.len(), self.field_count);
            if actual < expected
                || (actual > expected && self.count_fields_without_padding() > expected)
            {
                let cause = format!("the row has {actual} fields, but the header has {expected}");
                return Err(Row(self).build_error(cause));
            }
            return Ok(Some(Row(self)));
        }
        Ok(None)
    }

    /// Returns the number of bytes consumed, for progress reports.
    pub fn get_byte_offset(&self) -> u64 {
        self.reader.position().byte()
    }

    #[inline]
    fn read_record(&mut self) -> Result<bool, InputError> {
        let has_record = self.reader.read_byte_record(&mut self.record);
        let has_record = has_record.map_err(|error| InputError::new(&self.name, None, error))?;
        if has_record && self.reader.get_ref().get_ref().1.position() > 0 {
            let line = self.record.position().map(csv::Position::line);
            return Err(InputError::new(&self.name, line, "a double quote is never closed"));
        }
        Ok(has_record)
    }

    #[inline]
    fn get_field(&self, index: usize) -> &[u8] {
        let field = &self.record[index];
        if index + 1 == self.record.len() {
            field.strip_suffix(b"\r").unwrap_or(field)
        } else {
            field
        }
    }

    fn count_fields_without_padding(&self) -> usize {
        let padding = self.record.iter().rev().take_while(|field| field.trim_ascii().is_empty());
        self.record.len() - padding.count()
    }
}

impl<'a> Row<'a> {
    /// Returns the field as given, unless its header is padded. An absent optional column is empty.
    #[inline]
    pub fn get_bytes(&self, column: usize) -> &'a [u8] {
        let Some(Field { index, is_padded }) = self.0.fields[column] else { return &[] };
        let field = self.0.get_field(index);
        if is_padded { field.trim_ascii() } else { field }
    }

    /// Returns the field without surrounding white space.
    #[inline]
    pub fn get_text(&self, column: usize) -> Result<&'a str, InputError> {
        let text = std::str::from_utf8(self.get_bytes(column));
        text.map(str::trim).map_err(|_| self.build_field_error(column, "is not UTF-8 text"))
    }

    /// Parses an integer from 0 to 2^63 - 1.
    #[inline]
    pub fn parse_amount(&self, column: usize) -> Result<u64, InputError> {
        self.parse_optional_amount(column)?
            .ok_or_else(|| self.build_error(format!("{} is empty", self.0.column_names[column])))
    }

    /// Like [`Self::parse_amount`], but an empty field is `None`.
    #[inline]
    pub fn parse_optional_amount(&self, column: usize) -> Result<Option<u64>, InputError> {
        const CAUSE: &str = "is not an integer from 0 to 2^63 - 1; \
            write digits only, with no decimal point, exponent or thousands separator";
        if let Some(amount) = parse_short_digits(self.get_bytes(column)) {
            return Ok(Some(amount));
        }
        let text = self.get_text(column)?;
        if text.is_empty() {
            return Ok(None);
        }
        let amount = text.parse().ok().filter(|amount| *amount <= MAX_AMOUNT);
        amount.map(Some).ok_or_else(|| self.build_field_error(column, CAUSE))
    }

    /// Returns the line on which the row starts.
    pub fn get_line(&self) -> u64 {
        // A record's own position precedes any blank lines, so count back from the record's end.
        let end = self.0.reader.position();
        if self.0.terminator == b'\r' {
            return end.record();
        }
        let line_breaks = self.0.record.as_slice().iter().filter(|byte| **byte == b'\n');
        end.line() - 1 - line_breaks.count() as u64
    }

    #[cold]
    pub fn build_error(&self, cause: impl Display) -> InputError {
        InputError::new(&self.0.name, Some(self.get_line()), cause)
    }

    /// Builds an error of the form `amount "1.5" <predicate>`.
    #[cold]
    pub fn build_field_error(&self, column: usize, predicate: impl Display) -> InputError {
        let value = quote_value(self.get_bytes(column));
        self.build_error(format!("{} {value} {predicate}", self.0.column_names[column]))
    }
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

/// CRLF is read as LF with a trailing CR in the last field, which keeps line numbers exact.
fn build_reader<R: Read>(source: R, separator: u8, terminator: u8) -> csv::Reader<R> {
    ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .delimiter(separator)
        .terminator(Terminator::Any(terminator))
        .buffer_capacity(READ_BUFFER_BYTES)
        .from_reader(source)
}

/// Returns the indexes of the fields that spell `column_name`: `Trade ID` matches `trade_id`.
fn find_column(header: &ByteRecord, column_name: &str) -> impl Iterator<Item = usize> {
    fn normalize_name(name: &[u8]) -> impl Iterator<Item = u8> {
        name.iter().filter(|byte| byte.is_ascii_alphanumeric()).map(u8::to_ascii_lowercase)
    }
    (0..header.len())
        .filter(|index| normalize_name(&header[*index]).eq(normalize_name(column_name.as_bytes())))
}

/// Returns the separator, and the index of the header among the records of `head`.
fn find_header(
    name: &str,
    head: &[u8],
    terminator: u8,
    required: &[&str],
) -> Result<(u8, usize), InputError> {
    let expected = required.join(",");
    if head.trim_ascii().is_empty() {
        let cause = format!("the file is empty; expected the header {expected}");
        return Err(InputError::new(name, Some(1), cause));
    }
    let mut closest = (required.to_vec(), 1);
    for separator in SEPARATORS {
        let records = build_reader(head, separator, terminator).into_byte_records();
        for (index, record) in records.map_while(Result::ok).take(HEADER_SEARCH_ROWS).enumerate() {
            let mut missing = required.to_vec();
            missing.retain(|column_name| find_column(&record, column_name).next().is_none());
            if missing.is_empty() {
                return Ok((separator, index));
            }
            if missing.len() < closest.0.len() {
                closest = (missing, record.position().map_or(1, csv::Position::line));
            }
        }
    }
    let (missing, line) = closest;
    let cause = format!("the header has no column {}; expected {expected}", missing.join(", "));
    Err(InputError::new(name, Some(line), cause))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_table(bytes: impl Into<Vec<u8>>) -> Result<Vec<(String, u64)>, String> {
        let read_rows = || {
            let source = Cursor::new(bytes.into());
            let mut table = Table::from_reader("a.csv", source, &["trade_id", "amount"], &[])?;
            let mut rows = Vec::new();
            while let Some(row) = table.read_row()? {
                rows.push((String::from_utf8_lossy(row.get_bytes(0)).into(), row.parse_amount(1)?));
            }
            Ok(rows)
        };
        read_rows().map_err(|error: InputError| error.to_string())
    }

    #[test]
    fn reads_the_same_rows_from_every_dialect() {
        let expected = Ok(vec![(" a,\"b".to_owned(), 1), ("c".to_owned(), 2)]);
        let plain = "trade_id,amount\n\" a,\"\"b\",1\nc,2\n";
        for text in [
            plain,
            plain.trim_end(),
            &plain.replace('\n', "\r\n"),
            &plain.replace('\n', "\r"),
            &format!("\u{feff}{plain}"),
            &format!("Trades of Friday\n\n{plain},\n \n"),
            "note, Amount ,Trade ID\r\nx, 1 ,\" a,\"\"b\"\r\n\r\n\"y\r\nz\",2,c\r\n",
            "trade_id;amount;\n\" a,\"\"b\";1;\nc;2\n",
            "trade_id\tamount\n\" a,\"\"b\"\t1\nc\t2\n",
        ] {
            assert_eq!(read_table(text), expected, "{text:?}");
        }
        let utf16: Vec<u8> =
            format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(read_table(utf16), expected);
    }

    #[test]
    fn padded_header_shows_that_spaces_are_not_part_of_a_value() {
        assert_eq!(read_table("amount, trade_id\n1, a\n"), Ok(vec![("a".to_owned(), 1)]));
        assert_eq!(read_table("amount,trade_id\r\n1, a\r\n"), Ok(vec![(" a".to_owned(), 1)]));
    }

    #[test]
    fn error_names_the_line_and_the_cause() {
        for (text, expected) in [
            ("", "line 1: the file is empty"),
            ("trade_id,price\n", "line 1: the header has no column amount"),
            ("trade_id,amount,Amount\n", "line 1: the header has column amount twice"),
            ("trade_id,amount\r\n\r\na,1\r\n\r\nb,1.5", "line 5: amount \"1.5\" is not an integer"),
            ("trade_id,amount\n\n\n\"a\nb\",-1\n", "line 4: amount \"-1\" is not an integer"),
            ("trade_id,amount\na,9223372036854775808\n", "line 2: amount \"9223372036854775808\""),
            ("trade_id,amount\na,1,000\n", "line 2: the row has 3 fields, but the header has 2"),
            ("trade_id,amount\na\n", "line 2: the row has 1 fields"),
            ("trade_id,amount\na,\n", "line 2: amount is empty"),
            ("trade_id,amount,note\na,1,\"x\nb,2,y\n", "line 2: a double quote is never closed"),
        ] {
            let error = read_table(text).unwrap_err();
            assert!(error.starts_with(&format!("a.csv, {expected}")), "{text:?}: {error}");
        }
    }
}
