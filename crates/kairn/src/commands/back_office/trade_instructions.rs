//! `kairn hold`, `release` and `cancel`: of one trade, those of a file, or all with a counterparty.

use std::path::PathBuf;

use anyhow::ensure;
use kairn_member_api::{
    ApiClient,
    types::{CommandRequest, InstructionKind, InstructionReport, InstructionRequest},
};
use kairn_protocol::{TradeDate, parse_trade_id, split_child_id};

use super::{instruction_file::read_instruction_file, instructions::IdempotencyArgs};
use crate::{
    exit::DefiniteFailure,
    input::FileArgs,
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
    let mut unsent = Vec::new();
    if let Some(path) = &args.file {
        let file =
            read_instruction_file(client, path, &args.file_args, instruction, args.trade_date)
                .await?;
        (request.trades, unsent) = (Some(file.references), file.failures);
    }
    let mut report = client.instruct_trades(request).await?;
    report.failed_count += unsent.len() as u64;
    report.failures.extend(unsent);
    // A misspelled id is sent, because a trade from release 0.4.0 can have it.
    for failure in &mut report.failures {
        if let Err(error) = parse_trade_id(split_child_id(&failure.trade.trade_id).0) {
            failure.reason = format!("{}; {error}", failure.reason);
        }
    }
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
    let text = if result.is_withdrawn { "was queued, and is withdrawn for good" } else { text };
    output.print(&result, || format!("trade {id} {text}"))
}

fn format_report(report: &InstructionReport, instruction: InstructionKind) -> String {
    let InstructionReport {
        applied_count,
        cancelled_count,
        withdrawn_count,
        failed_count,
        failures,
    } = report;
    let mut applied = match instruction {
        InstructionKind::Hold => format!("{applied_count} held"),
        InstructionKind::Release => format!("{applied_count} released"),
        InstructionKind::Cancel => format!(
            "{cancelled_count} cancelled, {} await the counterparty's agreement",
            applied_count - cancelled_count
        ),
    };
    if *withdrawn_count > 0 {
        applied += &format!(" ({withdrawn_count} were queued, and are withdrawn for good)");
    }
    if failures.is_empty() {
        return format!("{applied}, {failed_count} already settling or still queued");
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
