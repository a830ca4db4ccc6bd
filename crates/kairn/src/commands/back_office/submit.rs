//! `kairn submit`: the trades of a CSV file.

use std::{hash::Hash, path::PathBuf};

use anyhow::{Context, ensure};
use compact_str::{CompactString, ToCompactString};
use kairn_member::compute_link_depths;
use kairn_member_api::{
    ApiClient, ApiClientError,
    types::{SubmissionStatus, TradeKindView, TradeResult, U64},
};
use kairn_protocol::{TradeDate, TradeId, parse_bic, parse_isin, parse_trade_date, parse_trade_id};
use kairn_table::{InputError, Row};
use serde::{Serialize, Serializer};

use super::{
    optional_columns::{OptionalColumns, OptionalFields, parse_flag},
    reports::{get_business_date, print_outages},
    submit_messages::{MessageArgs, submit_messages},
};
use crate::{
    exit::{DefiniteFailure, UsageError, WRITES},
    input::{FileArgs, InputFile, Record, Records, Totals, schemas::SUBMIT},
    output::{Output, format_optional, format_table},
};

/// The most rows in the text output. `--json` has them all.
const MAX_LISTED_ROWS: usize = 20;
const MISSING_DATE_MESSAGE: &str = "the row has no trade_date; add that column, or pass \
    --trade-date YYYY-MM-DD, which must be the same if the file is submitted again";

const TRADE_ID: usize = SUBMIT.get_index("trade_id");
const BUYER: usize = SUBMIT.get_index("buyer");
const SELLER: usize = SUBMIT.get_index("seller");
const ISIN: usize = SUBMIT.get_index("isin");
const QUANTITY: usize = SUBMIT.get_index("quantity");
const AMOUNT: usize = SUBMIT.get_index("amount");
const TRADE_DATE: usize = SUBMIT.get_index("trade_date");
const HOLD: usize = SUBMIT.get_index("hold");
const HOLDS_CONFLICTS: usize = SUBMIT.get_index("holds_conflicts");
const OPTIONAL_COLUMNS: OptionalColumns = OptionalColumns::new(&SUBMIT);

#[derive(Debug, clap::Args)]
pub struct SubmitArgs {
    /// A CSV file with the columns trade_id, buyer, seller, isin, quantity, amount and trade_date.
    /// Optional columns: settlement_date; kind (dvp, free or payment); after and after_trade_date;
    /// allows_partial and hold (true or false). That of `kairn queued` also has holds_conflicts. With --format, one or more files of messages
    #[arg(id = "file", value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    message_args: MessageArgs,
    /// The date of the rows without a trade_date. There is no default: a trade is identified by
    /// its date and id, so a file that is submitted again on another day must keep its date
    #[arg(long, value_name = "YYYY-MM-DD")]
    trade_date: Option<TradeDate>,
    /// Do not hold a counterparty's trade whose terms differ from a row's
    #[arg(long)]
    no_conflict_hold: bool,
    #[command(flatten)]
    file_args: FileArgs,
}

#[derive(Default, Serialize)]
struct SubmissionReport {
    #[serde(flatten)]
    totals: Totals,
    accepted: usize,
    duplicate: usize,
    rejected: usize,
    unknown: usize,
    /// The number of rejected rows that hold the trade that the counterparty submitted.
    held: usize,
    /// One per row, in order.
    results: Vec<TradeResult>,
}

pub async fn submit_trades(
    client: &ApiClient,
    args: SubmitArgs,
    output: Output,
) -> anyhow::Result<()> {
    if let Some(format) = args.message_args.format {
        return submit_messages(client, format, &args.files, &args.message_args.accounts, output)
            .await;
    }
    let [path] = &args.files[..] else {
        return Err(UsageError("pass one CSV file; several files need --format").into());
    };
    WRITES.set_repeat_option(match args.trade_date {
        Some(date) => format!("--trade-date {date}"),
        None => "the same file".to_owned(),
    });
    let mut file = InputFile::load(path, &SUBMIT, &args.file_args)?;
    let currency = match client.get_status().await {
        Ok(node) => {
            print_outages(&node, output);
            file.business_date = Some(get_business_date(&node));
            node.currency
        }
        // A node that starts during an outage has no status, but queues trades.
        Err(ApiClientError::Response { status: 503, .. }) => client.get_currency().await?,
        Err(error) => return Err(error.into()),
    };
    let default_date = args.trade_date.map(|date| (date, date.to_compact_string()));
    let parse_row = move |row: Row| parse_trade(row, default_date.as_ref());
    let Records { rows: mut trades, lines, totals } = file.read_records(&currency, parse_row)?;
    let file_indexes = sort_by_links(&mut trades).map_err(|index| {
        let cause = "after leads to a cycle; the file was refused, and nothing was sent";
        InputError::new(path.display(), Some(lines[index]), cause)
    })?;
    let get_flag =
        |trade: &TradeRow| args.no_conflict_hold.then_some(false).or(trade.holds_conflicts);
    let mut results = Vec::new();
    for trades in trades.chunk_by(|left, right| get_flag(left) == get_flag(right)) {
        let request = client.submit_trades_with_flag(trades, get_flag(&trades[0]));
        results.append(
            &mut request.await.context("not every row was answered; submit the file again")?,
        );
    }
    if let Some(indexes) = file_indexes {
        let mut indexed = Vec::from_iter(indexes.into_iter().zip(results));
        indexed.sort_by_key(|(index, _)| *index);
        results = indexed.into_iter().map(|(_, result)| result).collect();
    }

    let mut report = SubmissionReport { totals, ..SubmissionReport::default() };
    for result in &results {
        *match result.status {
            SubmissionStatus::Accepted => &mut report.accepted,
            SubmissionStatus::Duplicate => &mut report.duplicate,
            SubmissionStatus::Rejected => &mut report.rejected,
            SubmissionStatus::Queued | SubmissionStatus::Unknown => &mut report.unknown,
        } += 1;
        report.held += usize::from(result.is_counterparty_trade_held);
    }
    report.results = results;
    output.print(&report, || format_report(&report, &lines))?;
    let row_count = trades.len();
    ensure!(report.unknown == 0, "{} of {row_count} trades have no answer", report.unknown);
    ensure!(
        report.rejected == 0,
        DefiniteFailure(format!("{} of {row_count} trades were rejected", report.rejected))
    );
    Ok(())
}

/// Puts each predecessor before its successors, because a long file takes several requests. Returns each row's
/// former index if the order changed, or as the error the index of a row that leads to a cycle.
fn sort_by_links(trades: &mut Vec<TradeRow>) -> Result<Option<Vec<usize>>, usize> {
    let links = trades.iter().map(|trade| {
        let after = trade.optional_fields.as_ref().and_then(|fields| {
            Some((fields.after_date.unwrap_or(trade.trade_date), fields.after.as_ref()?.as_bytes()))
        });
        ((trade.trade_date, trade.trade_id.as_bytes()), after)
    });
    let Some(depths) = compute_link_depths(links) else { return Ok(None) };
    if let Some(index) = depths.iter().position(Option::is_none) {
        return Err(index);
    }
    let mut indexed = Vec::from_iter(std::mem::take(trades).into_iter().enumerate());
    indexed.sort_by_cached_key(|(index, _)| depths[*index]);
    let indexes;
    (indexes, *trades) = indexed.into_iter().unzip();
    Ok(Some(indexes))
}

/// It has the JSON form of a `TradeRequest`, and no field of a plain row allocates.
#[derive(Serialize)]
struct TradeRow {
    #[serde(serialize_with = "serialize_trade_id")]
    trade_id: TradeId,
    #[serde(rename = "trade_date")]
    date_text: CompactString,
    buyer: CompactString,
    seller: CompactString,
    isin: CompactString,
    quantity: U64,
    amount: U64,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    hold: bool,
    #[serde(flatten)]
    optional_fields: Option<Box<OptionalFields>>,
    #[serde(skip)]
    trade_date: TradeDate,
    #[serde(skip)]
    holds_conflicts: Option<bool>,
}

fn serialize_trade_id<S: Serializer>(trade_id: &TradeId, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(trade_id.as_str())
}

impl Record for TradeRow {
    const KEY_NAME: &str = "trade_id and trade_date";

    /// The file of `kairn queued` lists submissions in their order, and a correction repeats its id.
    fn get_key(&self) -> Option<impl Eq + Hash> {
        self.holds_conflicts.is_none().then_some((self.trade_date, self.trade_id.as_bytes()))
    }

    fn get_totals(&self) -> Totals {
        Totals::from_row(self.amount.0, self.quantity.0)
    }

    fn get_trade_date(&self) -> Option<TradeDate> {
        Some(self.trade_date)
    }
}

fn parse_trade(
    row: Row,
    default_date: Option<&(TradeDate, CompactString)>,
) -> Result<TradeRow, InputError> {
    let (trade_date, date_text) = match row.get_text(TRADE_DATE)? {
        "" => default_date.ok_or_else(|| row.build_error(MISSING_DATE_MESSAGE))?.clone(),
        text => (row.parse_field(TRADE_DATE, parse_trade_date)?, text.into()),
    };
    // Unlike the other fields, the id is not trimmed: that could merge two ids.
    let trade_id = parse_trade_id(&String::from_utf8_lossy(row.get_bytes(TRADE_ID)))
        .map_err(|error| row.build_error(format!("trade_id {error}")))?;
    // The BIC is sent as written, because rules 1 to 3 could admit its two forms as two members.
    let read_bic = |column| row.parse_field(column, |text| parse_bic(text).map(|_| text.into()));
    let optional_fields = OPTIONAL_COLUMNS.parse_fields(row, Some(trade_date))?;
    let check_absent = |column, predicate| match row.get_text(column)? {
        "" | "0" => Ok(0),
        _ => Err(row.build_field_error(column, predicate)),
    };
    let kind = optional_fields.as_ref().map_or(TradeKindView::Dvp, |fields| fields.kind);
    let (buyer, seller) = (read_bic(BUYER)?, read_bic(SELLER)?);
    let (isin, quantity) = match kind {
        TradeKindView::Payment => {
            check_absent(ISIN, "must be empty for a payment")?;
            ("", check_absent(QUANTITY, "must be empty or 0 for a payment")?)
        }
        _ => (row.parse_field(ISIN, parse_isin)?, row.parse_quantity(QUANTITY)?),
    };
    let amount = match kind {
        TradeKindView::Free => check_absent(AMOUNT, "must be empty or 0 for a free delivery")?,
        _ => row.parse_amount(AMOUNT)?,
    };
    Ok(TradeRow {
        holds_conflicts: parse_flag(row, HOLDS_CONFLICTS)?,
        hold: parse_flag(row, HOLD)? == Some(true),
        trade_id,
        date_text,
        buyer,
        seller,
        isin: isin.into(),
        quantity: U64(quantity),
        amount: U64(amount),
        optional_fields,
        trade_date,
    })
}

/// Lists every row of a short file, and of a long one only the rows that need attention.
fn format_report(report: &SubmissionReport, lines: &[u64]) -> String {
    let SubmissionReport { totals, accepted, duplicate, rejected, unknown, held, results } = report;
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
    let mut rows = rows.peekable();
    let table = match rows.peek() {
        Some(_) => format_table([">line", "trade", "status", ">batch", "reason"], rows) + "\n",
        None => String::new(),
    };
    let note = if rejected + unknown > MAX_LISTED_ROWS { " (--json lists every row)" } else { "" };
    let counts = format!("{accepted} accepted, {duplicate} duplicate, {rejected} rejected");
    let hold_note = match held {
        0 => String::new(),
        _ => format!(
            "\ntrades that are now held because the counterparty submitted other terms: {held}; \
             use `kairn release` to accept those terms, or `kairn cancel`"
        ),
    };
    format!("{table}{totals}\n{counts}, {unknown} unknown{note}{hold_note}")
}
