//! `kairn hold`, `release` and `cancel`: of one trade, those of a file, or all with a counterparty.

use std::{hash::Hash, path::PathBuf};

use anyhow::ensure;
use kairn_member::api::{
    ApiClient,
    types::{
        CommandRequest, InstructionKind, InstructionReport, InstructionRequest, TradeReference,
    },
};
use kairn_protocol::{TradeDate, TradeId, parse_trade_date};
use kairn_table::{InputError, Row};

use super::instructions::IdempotencyArgs;
use crate::{
    exit::DefiniteFailure,
    input::{FileArgs, InputFile, Record, Terms},
    output::{Output, format_optional, format_table},
};

/// The most failures in the text output. `--json` has them all.
const MAX_LISTED_FAILURES: usize = 20;

#[derive(Debug, clap::Args)]
#[command(group(clap::ArgGroup::new("selection").required(true)))]
pub struct TradeInstructionArgs {
    /// The id under which either party submitted the trade
    #[arg(group = "selection")]
    trade_id: Option<String>,
    /// The trades of a CSV file with the column trade_id, and optionally trade_date
    #[arg(long, group = "selection", conflicts_with = "idempotency_key")]
    file: Option<PathBuf>,
    /// All pending trades with this member
    #[arg(long, value_name = "BIC", group = "selection")]
    #[arg(conflicts_with_all = ["idempotency_key", "trade_date"])]
    counterparty: Option<String>,
    /// The date of the trade, or of the rows without one [default: the only date with that id]
    #[arg(long, value_name = "YYYY-MM-DD")]
    trade_date: Option<TradeDate>,
    #[command(flatten)]
    idempotency: IdempotencyArgs,
    #[command(flatten)]
    file_args: FileArgs,
}

#[derive(PartialEq, Eq, Hash)]
struct ReferenceRow {
    trade_id: TradeId,
    trade_date: Option<TradeDate>,
}

impl Record for ReferenceRow {
    const REQUIRED_COLUMNS: &[&str] = &["trade_id"];
    const OPTIONAL_COLUMNS: &[&str] = &["trade_date"];
    const KEY_NAME: &str = "trade_id and trade_date";

    fn get_key(&self) -> Option<impl Eq + Hash> {
        Some(self)
    }

    fn get_terms(&self) -> Terms<'_> {
        Terms { trade_date: self.trade_date, is_trade_reference: true, ..Terms::default() }
    }
}

fn parse_reference(row: Row, default_date: Option<TradeDate>) -> Result<ReferenceRow, InputError> {
    let invalid_id = || row.build_error("trade_id is not 1 to 52 printable ASCII characters");
    let trade_id = TradeId::new(row.get_bytes(0)).ok_or_else(invalid_id)?;
    let trade_date = match row.get_text(1)? {
        "" => default_date,
        _ => Some(row.parse_field(1, parse_trade_date)?),
    };
    Ok(ReferenceRow { trade_id, trade_date })
}

pub async fn instruct_trades(
    client: &ApiClient,
    instruction: InstructionKind,
    args: TradeInstructionArgs,
    output: Output,
) -> anyhow::Result<()> {
    if let Some(trade_id) = args.trade_id.clone() {
        return instruct_trade(client, instruction, &trade_id, args, output).await;
    }
    let mut request =
        InstructionRequest { instruction, counterparty: args.counterparty, trades: None };
    if let Some(path) = &args.file {
        let (file, currency) = (InputFile::load(path)?, client.get_status().await?.currency);
        let parse_row = move |row: Row| parse_reference(row, args.trade_date);
        let rows = file.read_records(&args.file_args, &currency, parse_row)?.rows;
        let references = rows.iter().map(|row| TradeReference {
            trade_id: row.trade_id.to_string(),
            trade_date: row.trade_date.map(|date| date.to_string()),
        });
        request.trades = Some(references.collect());
    }
    let report = client.instruct_trades(request).await?;
    output.print(&report, || format_report(&report, instruction))?;
    ensure!(
        report.failed_count == 0,
        DefiniteFailure(format!(
            "the {instruction} did not apply to {} trades",
            report.failed_count
        ))
    );
    Ok(())
}

async fn instruct_trade(
    client: &ApiClient,
    instruction: InstructionKind,
    id: &str,
    args: TradeInstructionArgs,
    output: Output,
) -> anyhow::Result<()> {
    let (trade_id, trade_date) = (id.to_owned(), args.trade_date.map(|date| date.to_string()));
    let (request, text) = match instruction {
        InstructionKind::Hold => (CommandRequest::Hold { trade_id, trade_date }, "is held"),
        InstructionKind::Release => {
            (CommandRequest::Release { trade_id, trade_date }, "is no longer held by this member")
        }
        InstructionKind::Cancel => (
            CommandRequest::Cancel { trade_id, trade_date },
            "will be cancelled if the counterparty agrees before it settles",
        ),
    };
    let result = args.idempotency.execute_command(client, &request, output).await?;
    let text = if result.is_cancellation_complete == Some(true) { "is cancelled" } else { text };
    output.print(&result, || format!("trade {id} {text}"))
}

fn format_report(report: &InstructionReport, instruction: InstructionKind) -> String {
    let InstructionReport { applied_count, cancelled_count, failed_count, failures } = report;
    let applied = match instruction {
        InstructionKind::Hold => format!("{applied_count} held"),
        InstructionKind::Release => format!("{applied_count} released"),
        InstructionKind::Cancel => format!(
            "{cancelled_count} cancelled, {} await the counterparty's agreement",
            applied_count - cancelled_count
        ),
    };
    if failures.is_empty() {
        return format!("{applied}, {failed_count} already settling");
    }
    let rows = failures.iter().take(MAX_LISTED_FAILURES).map(|it| {
        [
            it.trade.trade_id.clone(),
            format_optional(it.trade.trade_date.as_ref()),
            it.reason.clone(),
        ]
    });
    format!("{}\n{applied}, {failed_count} failed", format_table(["trade", "date", "reason"], rows))
}
