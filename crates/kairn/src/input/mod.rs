//! Reads the CSV file of a command, so that the command does only what the file says.
//!
//! A file is refused whole, before anything is sent, if it has a column that is neither in the command's
//! schema nor declared by the user, if a row is malformed or repeats the key of another, if a title
//! contradicts the rows, or if the file may be truncated.

mod dates;
mod header;
mod mapping;
pub mod schemas;
mod titles;
mod totals;

use std::{
    fmt::Display,
    hash::{BuildHasher, Hash},
    path::{Path, PathBuf},
};

use anyhow::anyhow;
use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashMap};
use kairn_platform::Environment;
use kairn_protocol::TradeDate;
use kairn_table::{InputError, Row, Table};

use header::Header;
use mapping::Mapping;
use schemas::{ColumnKind, Schema};
use titles::{TitleContext, Titles};
use totals::ControlTotal;
pub use totals::{Totals, is_total_label};

/// The most errors that the refusal of a file lists.
const MAX_LISTED_ERRORS: usize = 20;

#[derive(Debug, clap::Args)]
pub struct FileArgs {
    /// Refuse the file unless it has this many rows
    #[arg(long, value_name = "N", requires = "file")]
    expected_count: Option<u64>,
    /// Refuse the file unless its amounts add up to this, in minor units
    #[arg(long, value_name = "AMOUNT", requires = "file")]
    expected_total: Option<u128>,
    /// Skip this column or title, which would otherwise refuse the file. May be repeated
    #[arg(long = "ignore-column", value_name = "NAME", requires = "file")]
    ignored_columns: Vec<String>,
    /// A TOML file that says which columns to rename, which to ignore, and which must have one of a
    /// list of values
    #[arg(long, value_name = "FILE", requires = "file")]
    mapping: Option<PathBuf>,
}

/// One parsed row of a file.
pub trait Record: Send + 'static {
    /// What an error calls the result of [`Self::get_key`].
    const KEY_NAME: &str;

    /// Returns a value that no other row of the file may have, if the row has one.
    fn get_key(&self) -> Option<impl Eq + Hash>;

    /// Returns what the row adds to the sums that control totals are compared with.
    fn get_totals(&self) -> Totals;

    /// Returns the date of the row's trade, even if the row does not state it.
    fn get_trade_date(&self) -> Option<TradeDate> {
        None
    }
}

/// The rows of a file that passed every check.
pub struct Records<T> {
    pub rows: Vec<T>,
    /// The line of each of `rows`.
    pub lines: Vec<u64>,
    pub totals: Totals,
}

enum ParsedRow<T> {
    Record { record: T, key_hash: Option<u64>, ends_in_open_number: bool },
    Totals(Vec<ControlTotal>),
}

/// A file whose header has passed. Its contents are read only once, because it may be a pipe.
pub struct InputFile {
    name: String,
    bytes: Bytes,
    schema: &'static Schema,
    mapping: Mapping,
    header: Header,
    /// Those of the options.
    control_totals: Vec<ControlTotal>,
    /// What a date in a title is compared with. The default is the UTC date.
    pub business_date: Option<TradeDate>,
}

pub fn get_utc_date() -> TradeDate {
    TradeDate::from_time_ms(Environment::from_system().get_time_ms())
}

impl InputFile {
    pub fn load(path: &Path, schema: &'static Schema, args: &FileArgs) -> anyhow::Result<Self> {
        let mapping = Mapping::load(args.mapping.as_deref(), &args.ignored_columns, schema)?;
        let name = path.display().to_string();
        let bytes = std::fs::read(path).map_err(|error| InputError::new(&name, None, error))?;
        let bytes = Bytes::from(bytes);
        let table = header::open_table(&name, bytes.clone(), schema, &mapping)
            .map_err(|error| build_refusal([error]))?;
        let header = Header::check(&table, schema, &mapping).map_err(|cause| {
            build_refusal([InputError::new(&name, Some(table.get_header_line()), cause)])
        })?;
        let control_totals = ControlTotal::from_options(args.expected_count, args.expected_total);
        Ok(Self { name, bytes, schema, mapping, header, control_totals, business_date: None })
    }

    pub fn open_table(&self) -> Result<Table, InputError> {
        header::open_table(&self.name, self.bytes.clone(), self.schema, &self.mapping)
    }

    pub fn build_error(&self, line: u64, cause: impl Display) -> InputError {
        InputError::new(&self.name, Some(line), cause)
    }

    fn parse_titles(&self, table: &Table, currency: &str) -> anyhow::Result<Titles> {
        let Self { name: file_name, schema, mapping, .. } = self;
        let today = self.business_date.unwrap_or_else(get_utc_date);
        let context = TitleContext { file_name, schema, mapping, currency, today };
        Titles::parse(table.get_title_rows(), &context).map_err(build_refusal)
    }

    /// Returns whether [`Self::read_records`] compares a title with [`Record::get_trade_date`].
    pub fn has_title_dates(&self, currency: &str) -> anyhow::Result<bool> {
        Ok(self.parse_titles(&self.open_table()?, currency)?.has_dates())
    }

    /// `currency` is the network's.
    pub fn read_records<T: Record>(
        self,
        currency: &str,
        parse_record: impl Fn(Row) -> Result<T, InputError> + Send + Sync + 'static,
    ) -> anyhow::Result<Records<T>> {
        let table = self.open_table()?;
        let mut titles = self.parse_titles(&table, currency)?;
        let Self { name, bytes, schema, header, mut control_totals, .. } = self;
        control_totals.append(&mut titles.control_totals);
        let last_field = table.get_header_fields().last().expect("a header has a required column");
        let last_name = last_field.name.clone();
        let last_kind = last_field.column.map_or(ColumnKind::Text, |it| schema.columns[it].kind);
        let date_column = schema.find_column("trade_date");
        let hasher = DefaultHashBuilder::default();
        let parse_row = move |row: Row| {
            if let Some(totals) = ControlTotal::from_total_row(row, schema)? {
                return Ok(ParsedRow::Totals(totals));
            }
            header.check_row(row)?;
            let record = parse_record(row)?;
            let is_date_stated =
                date_column.is_some_and(|column| !row.get_bytes(column).trim_ascii().is_empty());
            titles.check_row(row, record.get_trade_date(), is_date_stated)?;
            let key_hash = record.get_key().map(|key| hasher.hash_one(key));
            Ok(ParsedRow::Record {
                record,
                key_hash,
                ends_in_open_number: row.ends_in_open_number(),
            })
        };

        let (mut rows, mut lines, mut errors) = (Vec::new(), Vec::new(), Vec::<InputError>::new());
        let (mut key_hashes, mut open_number_line) = (Vec::new(), None);
        let mut totals = Totals::default();
        for block in table.parse_in_parallel(move |row, _| Ok((row.get_line(), parse_row(row)))) {
            if rows.is_empty() {
                // Growing by doubling would copy every row, and touch twice the memory.
                let block_count = bytes.len() / block.end_byte_offset.max(1) as usize + 1;
                rows.reserve(block.values.len() * (block_count + block_count / 8));
            }
            for (line, parsed) in block.values {
                match parsed {
                    Ok(ParsedRow::Record { record, key_hash, ends_in_open_number }) => {
                        totals += record.get_totals();
                        open_number_line = ends_in_open_number.then_some(line);
                        key_hashes.extend(key_hash);
                        rows.push(record);
                        lines.push(line);
                    }
                    Ok(ParsedRow::Totals(totals)) => control_totals.extend(totals),
                    Err(error) => errors.push(error),
                }
            }
            errors.extend(block.error);
            if errors.len() > MAX_LISTED_ERRORS {
                break;
            }
        }
        report_errors(errors.into_iter())?;

        // Sorting the hashes takes a tenth of the time of a table of the keys.
        key_hashes.sort_unstable();
        if key_hashes.windows(2).any(|pair| pair[0] == pair[1]) {
            report_errors(find_repeated_keys(&rows).map(|(index, first_index)| {
                let cause = format!("repeats the {} of line {}", T::KEY_NAME, lines[first_index]);
                InputError::new(&name, Some(lines[index]), cause)
            }))?;
        }

        report_errors(control_totals.iter().filter_map(|control| {
            Some(InputError::new(&name, control.line, control.check_totals(&totals).err()?))
        }))?;
        if open_number_line.is_some()
            && last_kind != ColumnKind::SelfChecking
            && !control_totals.iter().any(|control| control.confirms_column(last_kind))
        {
            let cause = describe_possible_truncation(&last_name, last_kind);
            return Err(build_refusal([InputError::new(&name, open_number_line, cause)]));
        }
        Ok(Records { rows, lines, totals })
    }
}

fn describe_possible_truncation(column_name: &str, kind: ColumnKind) -> String {
    let control_total = match kind {
        ColumnKind::Amount => "--expected-total AMOUNT",
        ColumnKind::Quantity => "a title row \"Total quantity: N\"",
        ColumnKind::Text | ColumnKind::SelfChecking => "--expected-count N",
    };
    format!(
        "the last row ends in a number without a line end, so the file may have been cut inside \
         its {column_name:.80}, as from 125000 to 125. If the file is complete, add a line end, or \
         confirm it with a control total, such as {control_total}"
    )
}

/// Returns the index of each row whose key an earlier row has, and the index of the first such row.
fn find_repeated_keys<T: Record>(rows: &[T]) -> impl Iterator<Item = (usize, usize)> {
    let mut first_indexes = HashMap::new();
    rows.iter().enumerate().filter_map(move |(index, row)| {
        let first_index = *first_indexes.entry(row.get_key()?).or_insert(index);
        (first_index != index).then_some((index, first_index))
    })
}

/// Fails with [`build_refusal`], unless there is no error.
fn report_errors(errors: impl Iterator<Item = InputError>) -> anyhow::Result<()> {
    let mut errors = errors.peekable();
    if errors.peek().is_some() { Err(build_refusal(errors)) } else { Ok(()) }
}

/// Lists the first of `errors`, one per line.
fn build_refusal(errors: impl IntoIterator<Item = InputError>) -> anyhow::Error {
    let mut errors = errors.into_iter();
    let listed: Vec<_> = errors.by_ref().take(MAX_LISTED_ERRORS).map(|it| it.to_string()).collect();
    let omission = if errors.next().is_some() { "further errors are not listed; " } else { "" };
    anyhow!("{}\n{omission}the file was refused, and nothing was sent", listed.join("\n"))
}
