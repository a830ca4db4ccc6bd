//! The business calendar, and the confirmation of a clock jump.

use std::{hash::Hash, path::PathBuf};

use anyhow::{anyhow, ensure};
use kairn_client::{Client, DirectoryCache};
use kairn_platform::Environment;
use kairn_protocol::{
    CalendarDay, Capability, Command, ParseError, parse_trade_date, validate_calendar,
};
use kairn_table::Row;
use serde_json::json;

use super::rules::{get_parameters, require_capability};
use crate::{
    exit::DefiniteFailure,
    input::{FileArgs, InputFile, Record, Totals, schemas::CALENDAR},
    names::get_currency,
    output::{Output, format_table, format_time},
};

#[derive(Debug, clap::Args)]
pub struct CalendarArgs {
    /// A CSV file with the columns date, opening and cutoff, and one row for each business date. Its days
    /// replace those that have not opened
    file: Option<PathBuf>,
    /// Remove the calendar, once the day in progress has ended and the next UTC date has begun
    #[arg(long, conflicts_with = "file")]
    remove: bool,
    #[command(flatten)]
    file_args: FileArgs,
}

#[derive(Debug, clap::Args)]
pub struct ConfirmTimeArgs {
    /// The current time, such as 2027-03-01T07:00:00Z [default: this machine's clock]
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    time: Option<u64>,
}

impl CalendarArgs {
    pub fn is_read(&self) -> bool {
        self.file.is_none() && !self.remove
    }
}

impl Record for CalendarDay {
    const KEY_NAME: &str = "date";

    fn get_key(&self) -> Option<impl Eq + Hash> {
        Some(self.date)
    }

    fn get_totals(&self) -> Totals {
        Totals::from_row(0, 0)
    }
}

/// Parses a time with an offset, and returns it as a Unix time.
fn parse_time_ms(text: &str) -> Result<u64, ParseError> {
    let predicate =
        "is not a time with an offset, such as 2027-03-01T07:00Z or 2027-03-01T08:00+01:00";
    let time = text.parse::<jiff::Timestamp>().ok();
    let time_ms = time.and_then(|time| time.as_millisecond().try_into().ok());
    time_ms.ok_or_else(|| ParseError::new(text, predicate))
}

fn read_days(file: InputFile, currency: &str) -> anyhow::Result<Vec<CalendarDay>> {
    let records = file.read_records(currency, |row: Row| {
        Ok(CalendarDay {
            date: row.parse_field(const { CALENDAR.get_index("date") }, parse_trade_date)?,
            opening_ms: row.parse_field(const { CALENDAR.get_index("opening") }, parse_time_ms)?,
            cutoff_ms: row.parse_field(const { CALENDAR.get_index("cutoff") }, parse_time_ms)?,
        })
    })?;
    let mut rows = Vec::from_iter(records.rows.into_iter().zip(records.lines));
    rows.sort_by_key(|(day, _)| day.date);
    let (days, lines): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
    validate_calendar(&days).map_err(|(index, cause)| match index {
        Some(index) => anyhow!("line {}: {cause}", lines[index]),
        None => anyhow!(cause),
    })?;
    Ok(days)
}

pub async fn run_calendar(
    client: &Client,
    args: CalendarArgs,
    output: Output,
) -> anyhow::Result<()> {
    require_capability(client, Capability::BusinessDay).await?;
    if args.remove {
        client.execute(&Command::SetCalendar(Vec::new())).await?;
        return output.print(&json!({ "day_count": 0 }), || {
            "no further business date opens; the network is always open from the first UTC date after the last one that did"
                .to_owned()
        });
    }
    let Some(path) = args.file else { return show_calendar(client, output).await };
    let directory = DirectoryCache::default().refresh(client).await?;
    let file = InputFile::load(&path, &CALENDAR, &args.file_args)?;
    let days = read_days(file, get_currency(&directory))?;
    let last_day = *days.last().expect("a valid calendar has a day");
    // A calendar without a coming day would only close the network.
    ensure!(
        last_day.cutoff_ms > client.get_network().await?.time_ms,
        DefiniteFailure(format!(
            "the last business date of {}, {}, has ended",
            path.display(),
            last_day.date
        ))
    );
    let (day_count, first_date) = (days.len(), days[0].date.to_string());
    client.execute(&Command::SetCalendar(days)).await?;
    let last_date = last_day.date.to_string();
    let result =
        json!({ "day_count": day_count, "first_date": first_date, "last_date": last_date });
    output.print(&result, || {
        format!("business dates set: {day_count}, from {first_date} to {last_date}")
    })
}

async fn show_calendar(client: &Client, output: Output) -> anyhow::Result<()> {
    let days = client.get_calendar().await?.days;
    let describe_day = |day: &CalendarDay| json!({ "date": day.date.to_string(), "opening_ms": day.opening_ms, "cutoff_ms": day.cutoff_ms });
    let result =
        json!({ "days": days.as_ref().map(|days| Vec::from_iter(days.iter().map(describe_day))) });
    output.print(&result, || match &days {
        None => "no calendar: the network is always open, by the UTC date".to_owned(),
        Some(days) => format_table(
            ["date", "opening", "cutoff"],
            days.iter().map(|it| {
                [it.date.to_string(), format_time(it.opening_ms), format_time(it.cutoff_ms)]
            }),
        ),
    })
}

pub async fn confirm_time(
    client: &Client,
    args: ConfirmTimeArgs,
    output: Output,
) -> anyhow::Result<()> {
    let ledger_time_ms = require_capability(client, Capability::BusinessDay).await?.time_ms;
    let time_ms = args.time.unwrap_or_else(|| Environment::from_system().get_time_ms());
    let replica_time_ms =
        client.get_calendar().await?.unconfirmed_time_ms.unwrap_or(ledger_time_ms);
    let max_step_ms = get_parameters(client).await?.max_clock_step_ms;
    ensure!(
        replica_time_ms <= time_ms.saturating_add(max_step_ms),
        DefiniteFailure(format!(
            "the replicas' clocks showed {} at the last batch, more than max_clock_step_ms after {}; \
             correct whichever is wrong",
            format_time(replica_time_ms),
            format_time(time_ms)
        ))
    );
    client.execute(&Command::ConfirmTime { time_ms }).await?;
    output.print(&json!({ "time_ms": time_ms }), || {
        format!("confirmed the time {}; the next batch follows the calendar", format_time(time_ms))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_needs_an_offset() {
        for text in ["1970-01-02T00:00Z", "1970-01-02 01:00:00+01:00"] {
            assert_eq!(parse_time_ms(text), Ok(kairn_protocol::DAY_MS), "{text}");
        }
        for text in ["1970-01-02T00:00", "07:00", "1970-01-02", "1969-12-31T00:00Z", ""] {
            assert!(parse_time_ms(text).is_err(), "{text}");
        }
    }
}
