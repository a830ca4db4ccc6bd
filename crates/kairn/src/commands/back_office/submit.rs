//! `kairn submit`: the trades of a CSV file.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use kairn_member::api::{
    ApiClient,
    types::{SubmissionStatus, TradeRequest, TradeResult, U64},
};
use kairn_protocol::TradeDate;
use kairn_table::{InputError, Row, Table};
use serde::Serialize;

use super::instructions::check_node_is_reachable;
use crate::{
    exit::OutcomeUnknown,
    output::{Output, format_optional, format_table},
};

/// The most rows in the text output. `--json` has them all.
const MAX_LISTED_ROWS: usize = 20;
const MISSING_DATE_MESSAGE: &str = "the row has no trade_date; add that column, or pass \
    --trade-date YYYY-MM-DD, which must be the same if the file is submitted again";

#[derive(Debug, clap::Args)]
pub struct SubmitArgs {
    /// A CSV file with the columns trade_id, buyer, seller, isin, quantity, amount and trade_date
    file: PathBuf,
    /// The date of the rows without a trade_date. There is no default: a trade is identified by
    /// its date and id, so a file that is submitted again on another day must keep its date
    #[arg(long, value_name = "YYYY-MM-DD")]
    trade_date: Option<TradeDate>,
}

#[derive(Default, Serialize)]
struct SubmissionReport {
    accepted: usize,
    duplicate: usize,
    rejected: usize,
    unknown: usize,
    /// One per row, in order.
    results: Vec<TradeResult>,
}

pub async fn submit_trades(
    client: &ApiClient,
    args: SubmitArgs,
    output: Output,
) -> anyhow::Result<()> {
    let unknown = OutcomeUnknown(match args.trade_date {
        Some(date) => format!("--trade-date {date}"),
        None => "the same file".to_owned(),
    });
    let (lines, trades) = read_trades(&args.file, args.trade_date)?;
    check_node_is_reachable(client).await?;
    let results = client.submit_trades(&trades).await.context(unknown.clone())?;

    let mut report = SubmissionReport::default();
    for result in &results {
        *match result.status {
            SubmissionStatus::Accepted => &mut report.accepted,
            SubmissionStatus::Duplicate => &mut report.duplicate,
            SubmissionStatus::Rejected => &mut report.rejected,
            SubmissionStatus::Queued | SubmissionStatus::Unknown => &mut report.unknown,
        } += 1;
    }
    report.results = results;
    output.print(&report, || format_report(&report, &lines))?;
    if report.unknown > 0 {
        return Err(unknown.into());
    }
    ensure!(report.rejected == 0, "{} of {} trades were rejected", report.rejected, trades.len());
    Ok(())
}

/// Returns each row's line and trade. A malformed file is refused before anything is submitted.
fn read_trades(
    path: &Path,
    default_date: Option<TradeDate>,
) -> Result<(Vec<u64>, Vec<TradeRequest>), InputError> {
    let columns = ["trade_id", "buyer", "seller", "isin", "quantity", "amount"];
    let table = Table::open(path, &columns, &["trade_date"])?;
    let (mut lines, mut trades) = (Vec::new(), Vec::new());
    for block in
        table.parse_in_parallel(move |row, _| Ok((row.get_line(), parse_trade(row, default_date)?)))
    {
        for (line, trade) in block.error.map_or(Ok(block.values), Err)? {
            lines.push(line);
            trades.push(trade);
        }
    }
    Ok((lines, trades))
}

fn parse_trade(row: Row, default_date: Option<TradeDate>) -> Result<TradeRequest, InputError> {
    let trade_date = match row.get_text(6)? {
        "" => default_date.ok_or_else(|| row.build_error(MISSING_DATE_MESSAGE))?,
        text => text.parse::<TradeDate>().map_err(|error| row.build_error(error))?,
    };
    let trade_id = String::from_utf8_lossy(row.get_bytes(0)).into_owned();
    if trade_id != trade_id.trim() {
        return Err(row.build_error(format!(
            "trade_id {trade_id:?} starts or ends with a space, so it would settle beside the same \
             id without one; remove the spaces"
        )));
    }
    Ok(TradeRequest {
        trade_id,
        trade_date: trade_date.to_string(),
        buyer: row.get_text(1)?.to_owned(),
        seller: row.get_text(2)?.to_owned(),
        isin: row.get_text(3)?.to_owned(),
        quantity: U64(row.parse_amount(4)?),
        amount: U64(row.parse_amount(5)?),
    })
}

/// Lists every row of a short file, and of a long one only the rows that need attention.
fn format_report(report: &SubmissionReport, lines: &[u64]) -> String {
    let SubmissionReport { accepted, duplicate, rejected, unknown, results } = report;
    let listed = (lines.iter().zip(results))
        .filter(|(_, result)| results.len() <= MAX_LISTED_ROWS || result.batch_id.is_none());
    let rows = listed.take(MAX_LISTED_ROWS).map(|(line, result)| {
        [
            line.to_string(),
            result.trade_id.escape_debug().to_string(),
            result.status.to_string(),
            format_optional(result.batch_id),
            result.reason.clone().unwrap_or_default(),
        ]
    });
    let table = format_table([">line", "trade", "status", ">batch", "reason"], rows);
    let note = if rejected + unknown > MAX_LISTED_ROWS { " (--json lists every row)" } else { "" };
    let totals = format!("{accepted} accepted, {duplicate} duplicate, {rejected} rejected");
    format!("{table}\n{totals}, {unknown} unknown{note}")
}
