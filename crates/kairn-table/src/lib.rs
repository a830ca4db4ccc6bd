//! Reads a CSV table by column name, as programs and spreadsheets save it.
//!
//! The header is the first row that names every required column, whatever their case, order and
//! separator. Rows above it are titles, unless they may be data, and empty rows are skipped. Values are never guessed:
//! `1,000` and `1.5` are errors, because an amount is an integer in minor units.

mod blocks;
mod error;
mod header;
pub mod jobs;
mod layout;
mod quotes;
mod records;
mod row;
mod titles;

use std::{fs::File, io::Read, path::Path, sync::Arc};

use encoding_rs_io::DecodeReaderBytesBuilder;

use self::layout::{Field, Layout};
use crate::{
    blocks::BlockSplitter,
    header::{find_header, list_keys},
    jobs::map_ahead,
    row::RowBlock,
    titles::RawTitleRow,
};
pub use crate::{
    error::InputError,
    header::{HeaderField, RenameFunction, normalize_name},
    row::{Row, parse_quantity},
    titles::{DataRowPredicate, TitleRow},
};

/// A CSV file, read one row at a time or in parallel blocks.
pub struct Table {
    splitter: BlockSplitter,
    block: RowBlock,
    title_rows: Vec<TitleRow>,
    header_line: u64,
    header_fields: Vec<HeaderField>,
}

/// The values of consecutive rows, from [`Table::parse_in_parallel`].
pub struct ParsedBlock<T> {
    pub values: Vec<T>,
    /// The line of the first of `values`.
    pub first_line: u64,
    /// The number of bytes of the file up to the end of the block, for progress reports.
    pub end_byte_offset: u64,
    /// Why the row after `values` cannot be read.
    pub error: Option<InputError>,
}

impl Table {
    pub fn open(
        path: &Path,
        required: &[&'static str],
        optional: &[&'static str],
        is_data_row: DataRowPredicate,
    ) -> Result<Self, InputError> {
        let name = path.display().to_string();
        let file = File::open(path).map_err(|error| InputError::new(&name, None, error))?;
        Self::from_reader(&name, file, required, optional, is_data_row)
    }

    /// `name` stands for the source in error messages.
    pub fn from_reader(
        name: &str,
        source: impl Read + Send + 'static,
        required: &[&'static str],
        optional: &[&'static str],
        is_data_row: DataRowPredicate,
    ) -> Result<Self, InputError> {
        Self::with_renamed_columns(name, source, required, optional, is_data_row, &str::to_owned)
    }

    /// Like [`Self::from_reader`], for a file that has other names for the columns.
    pub fn with_renamed_columns(
        name: &str,
        source: impl Read + Send + 'static,
        required: &[&'static str],
        optional: &[&'static str],
        is_data_row: DataRowPredicate,
        rename: RenameFunction,
    ) -> Result<Self, InputError> {
        let text =
            DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(source);
        let mut splitter = BlockSplitter::new(name, Box::new(text))?;
        let (separator, header_index) = find_header(name, splitter.get_head(), required, rename)?;
        splitter.separator = separator;
        let mut layout = Layout {
            name: name.to_owned(),
            separator,
            column_names: [required, optional].concat(),
            fields: Vec::new(),
            field_count: 0,
            named_field_count: 0,
        };
        let text = splitter.next().expect("the file is not empty")?;
        let block = RowBlock::new(Arc::new(layout.clone()), text);
        let mut table = Self {
            splitter,
            block,
            title_rows: Vec::new(),
            header_line: 0,
            header_fields: Vec::new(),
        };
        let mut raw_titles = Vec::new();
        for index in 0..=header_index {
            while !table.block.read_record() && table.advance_block()? {}
            if index < header_index {
                raw_titles.push(RawTitleRow::new(&table.block));
            }
        }
        let header = &table.block;
        layout.field_count = header.record.len();
        layout.named_field_count = header.count_fields_without_padding();
        table.header_line = Row(header).get_line();
        table.header_fields = (header.iter_texts().take(layout.named_field_count))
            .map(|name| HeaderField { name, column: None })
            .collect();
        let keys = list_keys(&header.record, rename);
        for (column, column_name) in layout.column_names.iter().enumerate() {
            let key = normalize_name(column_name);
            let mut indexes = (0..table.header_fields.len()).filter(|index| keys[*index] == key);
            let (first, second) = (indexes.next(), indexes.next());
            if let Some(indexes) = first.zip(second) {
                let [first, second] =
                    <[_; 2]>::from(indexes).map(|it| &table.header_fields[it].name);
                let cause = format!(
                    "the header has column {column_name} twice, as {first:?} and {second:?}"
                );
                return Err(Row(header).build_error(cause));
            }
            layout.fields.push(first.map(|index| {
                table.header_fields[index].column = Some(column);
                let name = header.get_field(index);
                Field { index, is_padded: name != name.trim_ascii() }
            }));
        }
        table.title_rows = (raw_titles.into_iter())
            .map(|title| title.into_title(&layout, required.len(), is_data_row))
            .collect::<Result<_, _>>()?;
        table.block.layout = Arc::new(layout);
        table.block.check_quotes()?;
        Ok(table)
    }

    pub fn get_title_rows(&self) -> &[TitleRow] {
        &self.title_rows
    }

    pub fn get_header_line(&self) -> u64 {
        self.header_line
    }

    /// Returns the fields of the header in the order of the file, without trailing empty ones.
    pub fn get_header_fields(&self) -> &[HeaderField] {
        &self.header_fields
    }

    /// Returns whether the header has the optional `column`.
    pub fn has_column(&self, column: usize) -> bool {
        Row(&self.block).has_column(column)
    }

    /// Returns the next non-empty row, or `None` at the end of the file.
    #[inline]
    pub fn read_row(&mut self) -> Result<Option<Row<'_>>, InputError> {
        while !self.block.advance_row()? {
            if !self.advance_block()? {
                return Ok(None);
            }
        }
        Ok(Some(Row(&self.block)))
    }

    /// Parses the remaining rows on the thread pool, and returns the blocks in file order.
    ///
    /// `parse_row` also gets the value of the previous row, unless the row is the first of a block.
    pub fn parse_in_parallel<T: Send + 'static>(
        self,
        parse_row: impl Fn(Row, Option<&T>) -> Result<T, InputError> + Send + Sync + 'static,
    ) -> impl Iterator<Item = ParsedBlock<T>> + Send {
        let layout = Arc::clone(&self.block.layout);
        let blocks = self.splitter.map(move |text| Ok(RowBlock::new(Arc::clone(&layout), text?)));
        map_ahead(std::iter::once(Ok(self.block)).chain(blocks), move |block| {
            let mut parsed =
                ParsedBlock { values: Vec::new(), first_line: 0, end_byte_offset: 0, error: None };
            let result = block.and_then(|mut block: RowBlock| {
                parsed.end_byte_offset = block.end_byte_offset;
                let text = block.reader.get_ref().get_ref();
                parsed.values.reserve_exact(memchr::memchr_iter(b'\n', text).count());
                while block.advance_row()? {
                    if parsed.values.is_empty() {
                        parsed.first_line = Row(&block).get_line();
                    }
                    parsed.values.push(parse_row(Row(&block), parsed.values.last())?);
                }
                Ok(())
            });
            ParsedBlock { error: result.err(), ..parsed }
        })
    }

    /// Returns whether the file has another block.
    fn advance_block(&mut self) -> Result<bool, InputError> {
        let Some(text) = self.splitter.next().transpose()? else { return Ok(false) };
        self.block = RowBlock::new(Arc::clone(&self.block.layout), text);
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::*;

    fn read_table(bytes: impl Into<Vec<u8>>) -> Result<Vec<(String, u64)>, String> {
        fn parse_row(row: Row) -> Result<(String, u64), InputError> {
            Ok((String::from_utf8_lossy(row.get_bytes(0)).into(), row.parse_amount(1)?))
        }
        let bytes = bytes.into();
        let open_table = || {
            let is_data_row = |texts: &[String]| texts[1].parse::<u64>().is_ok();
            let source = Cursor::new(bytes.clone());
            Table::from_reader("a.csv", source, &["trade_id", "amount"], &[], is_data_row)
        };
        let read_rows = || {
            let mut table = open_table()?;
            let mut rows = Vec::new();
            while let Some(row) = table.read_row()? {
                rows.push(parse_row(row)?);
            }
            Ok(rows)
        };
        let read_blocks = || {
            let mut rows = Vec::new();
            for block in open_table()?.parse_in_parallel(|row, _| parse_row(row)) {
                rows.extend(block.error.map_or(Ok(block.values), Err)?);
            }
            Ok(rows)
        };
        let rows = read_rows();
        assert!(rows == read_blocks(), "the parallel reader disagrees");
        rows.map_err(|error: InputError| error.to_string())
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
            "trade_id;amount;\n\" a,\"\"b\";1;\nc;2;\n",
            "trade_id,amount,note\r\" a,\"\"b\",1,\"x\ny\"\rc,2,12\"\n",
            "\"Friday\" trades\r\r\ntrade_id,amount\r\r\n\" a,\"\"b\",\"1\" \r\r\nc,2\r",
            "trade_id\tamount\n\" a,\"\"b\"\t1\nc\t2\n",
        ] {
            assert_eq!(read_table(text), expected, "{text:?}");
        }
        let utf16: Vec<u8> =
            format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(read_table(utf16), expected);
    }

    #[test]
    fn block_boundary_never_splits_a_record_or_shifts_a_line_number() {
        let plain = "\"a\"\"\n,\"\"\n\",1\r\n\"b\"\"c\",2\r\r\"de\"\"f\",3\n\u{feff}g,4\n";
        // In an extra column, a double quote inside a field opens nothing.
        let with_notes =
            "\"a\"\"\n,\"\"\n\",1,12\"\n\"b\"\"c\",2,\n\n\"de\"\"f\",3,x\"y\n\u{feff}g,4,3\"\n";
        let expected = [("a\"\n,\"\n", 1), ("b\"c", 2), ("de\"f", 3), ("\u{feff}g", 4)];
        // The first block holds two reads.
        for (header, note, records) in
            [("trade_id,amount", "", plain), ("trade_id,amount,note", ",", with_notes)]
        {
            for offset in 0..=records.len() {
                let padding =
                    "x".repeat(2 * blocks::BLOCK_BYTES - header.len() - note.len() - 4 - offset);
                let text = format!("{header}\n{padding},0{note}\n{records}");
                let rows = read_table(&*text).unwrap();
                assert!(
                    rows[1..].iter().map(|(id, amount)| (&**id, *amount)).eq(expected),
                    "{offset}"
                );
                let error = read_table(format!("{text}h,x{note}\n")).unwrap_err();
                assert!(error.starts_with("a.csv, line 10: amount"), "{offset}: {error}");
            }
        }
    }

    #[test]
    fn padded_header_shows_that_spaces_are_not_part_of_a_value() {
        assert_eq!(read_table("amount, trade_id\n1, a\n"), Ok(vec![("a".to_owned(), 1)]));
        assert_eq!(read_table("amount,trade_id\r\n1, a\r\n"), Ok(vec![(" a".to_owned(), 1)]));
    }

    #[test]
    fn unit_in_a_windows_header_is_not_dropped() {
        assert!(read_table(b"trade_id,Amount (\xa3)\n").unwrap_err().contains("no column amount"));
        assert_eq!(read_table(b"Trade\xa0ID,amount\n"), Ok(Vec::new()));
    }

    #[test]
    fn only_a_last_row_without_a_line_end_ends_in_an_open_number() {
        let padding = "a,1\n".repeat(blocks::BLOCK_BYTES / 2);
        for (last_row, expected_count) in [
            ("b,12", 1),
            ("b,12\n", 0),
            ("b,12\r", 0),
            ("b,12 ", 0),
            ("b,\"12\"", 0),
            ("b,1\n,", 0),
        ] {
            for rows in ["a,1\n", &padding] {
                let source = Cursor::new(format!("id,amount\n{rows}{last_row}"));
                let table = Table::from_reader("a.csv", source, &["id"], &[], |_| false).unwrap();
                let blocks = table.parse_in_parallel(|row, _| Ok(row.ends_in_open_number()));
                let count = blocks.flat_map(|block| block.values).filter(|it| *it).count();
                assert_eq!(count, expected_count, "{last_row:?}");
            }
        }
    }

    #[test]
    fn error_names_the_line_and_the_cause() {
        for (text, expected) in [
            ("", "line 1: the file is empty"),
            ("trade_id,Amount ($)\n", "line 1: the header has no column amount"),
            ("trade_id,price\n", "line 1: the header has no column amount"),
            ("trade_id,amount,Amount\n", "line 1: the header has column amount twice"),
            ("trade_id,amount\r\n\r\na,1\r\n\r\nb,1.5", "line 5: amount \"1.5\" is not an integer"),
            ("trade_id,amount\n\n\n\"a\nb\",-1\n", "line 4: amount \"-1\" is not an integer"),
            ("trade_id,amount\na,9223372036854775808\n", "line 2: amount \"9223372036854775808\""),
            ("trade_id,amount\na,1,000\n", "line 2: the row has 3 fields, but the header has 2"),
            ("trade_id,amount\r\ra,1\r\rb,x", "line 5: amount \"x\" is not an integer"),
            ("trade_id,amount,\"note\na,1,x\n", "line 1: a double quote is never closed"),
            (
                "trade_id,amount,note\na,1,000,\n",
                "line 2: the row has 4 fields, but the header has 3",
            ),
            ("trade_id,amount,\na,1,000\n", "line 2: the row has 3 fields, but the header has 2"),
            ("trade_id,amount,note,\na,1,\nb,1,000,\n", "line 2: the row has 3 fields"),
            ("trade_id,amount,note\na,1,\"x\nb,2,\"y\"\n", "line 2: text follows the double quote"),
            ("trade_id,amount,\"note\na,1,\"y\"\n", "line 1: text follows the double quote"),
            ("\"Title\na,1,\"x\"\ntrade_id,amount,note\n", "line 1: text follows the double quote"),
            (
                "trade_id,amount,note\na,1,\"\nb,2,\"\n",
                "line 2: the double quotes of field 3 enclose",
            ),
            (
                "trade_id,note,amount\na,\",1\nb,12\",2\n",
                "line 2: the double quotes of field 2 enclose",
            ),
            (
                "trade_id,amount,note\na,1,\"x\nb,2,000,y\"\n",
                "line 2: the double quotes of field 3 enclose",
            ),
            ("amount, trade_id\n1, \"a\"\n", "line 2: a space precedes the double quote"),
            ("amount,trade_id\n1,a\"\n", "line 2: field 2 has a double quote"),
            ("Title\n\na,1\ntrade_id,amount\n", "line 3: a data row precedes the header"),
            ("trade_id,amount\na\n", "line 2: the row has 1 fields"),
            ("trade_id,amount\na,\n", "line 2: amount is empty"),
            ("trade_id,amount,note\na,1,\"x\nb,2,y\n", "line 2: a double quote is never closed"),
        ] {
            let error = read_table(text).unwrap_err();
            assert!(error.starts_with(&format!("a.csv, {expected}")), "{text:?}: {error}");
        }
    }
}
