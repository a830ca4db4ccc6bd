//! Reads the CSV file of a command, so that the command does only what the file says.
//!
//! A file is refused whole, before anything is sent, if a row is malformed, repeats the key of
//! another, or has an extra column that contradicts it, or if a control total does not match.

mod columns;
mod dates;
mod instruction_flags;
mod price;
mod title_labels;
mod totals;

use std::{
    fmt::Display,
    hash::{BuildHasher, Hash},
    io::Cursor,
    path::Path,
};

use anyhow::bail;
use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashMap};
use kairn_table::{DataRowPredicate, InputError, Row, Table};

use columns::ExtraColumns;
pub use columns::{Direction, Terms};
use totals::{Cell, ControlTotal};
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
    /// Do not check this extra column or title row. May be repeated
    #[arg(long = "ignore-column", value_name = "NAME", requires = "file")]
    ignored_columns: Vec<String>,
}

/// One parsed row of a file.
pub trait Record: Send + 'static {
    const REQUIRED_COLUMNS: &[&str];
    const OPTIONAL_COLUMNS: &[&str] = &[];
    /// What an error calls the result of [`Self::get_key`].
    const KEY_NAME: &str;
    const IS_DATA_ROW: DataRowPredicate = |_| false;
    /// Whether control totals cover the extra columns, because the command reads no amount itself.
    const HAS_EXTRA_TOTALS: bool = false;

    /// Returns a value that no other row of the file may have, if the row has one.
    fn get_key(&self) -> Option<impl Eq + Hash>;

    fn get_terms(&self) -> Terms<'_>;
}

/// The rows of a file that passed every check.
pub struct Records<T> {
    pub rows: Vec<T>,
    /// The line of each of `rows`.
    pub lines: Vec<u64>,
    pub totals: Totals,
}

enum ParsedRow<T> {
    /// With the hash of its key, the number of its columns that request the instruction, and its sums.
    Record(T, Option<u64>, u32, Totals),
    Totals(Vec<ControlTotal>),
}

/// The contents of a file, which is read only once because it may be a pipe.
pub struct InputFile {
    name: String,
    bytes: Bytes,
}

impl InputFile {
    pub fn load(path: &Path) -> Result<Self, InputError> {
        let name = path.display().to_string();
        let bytes = std::fs::read(path).map_err(|error| InputError::new(&name, None, error))?;
        Ok(Self { name, bytes: bytes.into() })
    }

    pub fn open_table<T: Record>(&self) -> Result<Table, InputError> {
        let source = Cursor::new(self.bytes.clone());
        Table::from_reader(
            &self.name,
            source,
            T::REQUIRED_COLUMNS,
            T::OPTIONAL_COLUMNS,
            T::IS_DATA_ROW,
        )
    }

    /// Returns whether [`Self::read_records`] needs each row's trade to check the extra columns.
    pub fn has_trade_terms<T: Record>(
        &self,
        args: &FileArgs,
        currency: &str,
    ) -> Result<bool, InputError> {
        let table = self.open_table::<T>()?;
        Ok(ExtraColumns::new(&table, &args.ignored_columns, currency).has_trade_terms())
    }

    pub fn build_error(&self, line: u64, cause: impl Display) -> InputError {
        InputError::new(&self.name, Some(line), cause)
    }

    /// `currency` is the network's.
    pub fn read_records<T: Record>(
        self,
        args: &FileArgs,
        currency: &str,
        parse_record: impl Fn(Row) -> Result<T, InputError> + Send + Sync + 'static,
    ) -> anyhow::Result<Records<T>> {
        let table = self.open_table::<T>()?;
        let extra_columns = ExtraColumns::new(&table, &args.ignored_columns, currency);
        let mut control_totals =
            ControlTotal::from_options(args.expected_count, args.expected_total);
        for title in extra_columns.iter_titles() {
            let totals = ControlTotal::from_title(title, currency);
            control_totals.extend(totals.map_err(|cause| self.build_error(title.line, cause))?);
        }
        let hasher = DefaultHashBuilder::default();
        let parse_row = move |row: Row| {
            let iter_cells = || {
                let optional_columns = (T::REQUIRED_COLUMNS.len()..).zip(T::OPTIONAL_COLUMNS);
                let optional_cells = optional_columns.map(|(index, name)| {
                    let text = String::from_utf8_lossy(row.get_bytes(index)).into_owned();
                    Cell { name, measure: None, text }
                });
                let get_cells = || extra_columns.iter_cells(row).chain(optional_cells);
                T::HAS_EXTRA_TOTALS.then(get_cells).into_iter().flatten()
            };
            if let Some(totals) =
                ControlTotal::from_total_row(row, T::REQUIRED_COLUMNS, iter_cells())?
            {
                return Ok(ParsedRow::Totals(totals));
            }
            let record = parse_record(row)?;
            let terms = record.get_terms();
            let request_count = extra_columns.check_row(row, &terms)?;
            let sums = Totals::from_row(&terms, iter_cells());
            let key_hash = record.get_key().map(|key| hasher.hash_one(key));
            Ok(ParsedRow::Record(record, key_hash, request_count, sums))
        };

        let (mut rows, mut lines, mut errors) = (Vec::new(), Vec::new(), Vec::<InputError>::new());
        let (mut key_hashes, mut request_counts) = (Vec::new(), Vec::new());
        let mut totals = Totals::default();
        for block in table.parse_in_parallel(move |row, _| Ok((row.get_line(), parse_row(row)))) {
            if rows.is_empty() {
                // Growing by doubling would copy every row, and touch twice the memory.
                let block_count = self.bytes.len() / block.end_byte_offset.max(1) as usize + 1;
                rows.reserve(block.values.len() * (block_count + block_count / 8));
            }
            for (line, parsed) in block.values {
                match parsed {
                    Ok(ParsedRow::Record(record, key_hash, request_count, sums)) => {
                        totals += sums;
                        request_counts.push(request_count);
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

        // In a file that marks some rows, an unmarked row is not meant.
        let max_count = request_counts.iter().max();
        let unmarked = request_counts.iter().zip(&lines).filter(|it| Some(it.0) != max_count);
        report_errors(unmarked.map(|(_, line)| {
            let cause = "an extra column requests the instruction for other rows, but not for this \
                one; remove the row, or pass --ignore-column with the name of that column";
            self.build_error(*line, cause)
        }))?;

        // Sorting the hashes takes a tenth of the time of a table of the keys.
        key_hashes.sort_unstable();
        if key_hashes.windows(2).any(|pair| pair[0] == pair[1]) {
            report_errors(find_repeated_keys(&rows).map(|(index, first_index)| {
                let cause = format!("repeats the {} of line {}", T::KEY_NAME, lines[first_index]);
                self.build_error(lines[index], cause)
            }))?;
        }

        report_errors(control_totals.iter().filter_map(|control| {
            Some(InputError::new(&self.name, control.line, control.check_totals(&totals).err()?))
        }))?;
        Ok(Records { rows, lines, totals })
    }
}

/// Returns the index of each row whose key an earlier row has, and the index of the first such row.
fn find_repeated_keys<T: Record>(rows: &[T]) -> impl Iterator<Item = (usize, usize)> {
    let mut first_indexes = HashMap::new();
    rows.iter().enumerate().filter_map(move |(index, row)| {
        let first_index = *first_indexes.entry(row.get_key()?).or_insert(index);
        (first_index != index).then_some((index, first_index))
    })
}

/// Fails with the first of `errors`, one per line, unless there is none.
fn report_errors(mut errors: impl Iterator<Item = InputError>) -> anyhow::Result<()> {
    let listed: Vec<_> = errors.by_ref().take(MAX_LISTED_ERRORS).map(|it| it.to_string()).collect();
    if listed.is_empty() {
        return Ok(());
    }
    let omission = if errors.next().is_some() { "further errors are not listed; " } else { "" };
    bail!("{}\n{omission}the file was refused, and nothing was sent", listed.join("\n"))
}
