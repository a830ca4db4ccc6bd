//! `kairn audit`: recomputes the network's history, and tells the history of one trade.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use kairn_audit::{
    AuditReport, AuditSummary, Auditor, Submission, TraceEntry, TradeStep, audit_cluster,
    audit_directories,
};
use kairn_platform::Environment;
use kairn_protocol::{BatchId, SplitChild, TradeAck, TradeId, TradeRejection};

use crate::{
    output::{Output, format_fields},
    progress::Progress,
    session::SessionArgs,
};

#[derive(Debug, clap::Args)]
pub struct AuditArgs {
    #[command(subcommand)]
    command: Option<AuditCommand>,
    /// Read a replica's data directory or an archive, and not the running cluster. Repeat it if
    /// the history is in several. No key is needed
    #[arg(long = "directory", global = true, value_name = "DIR")]
    directories: Vec<PathBuf>,
    #[command(flatten)]
    session: SessionArgs,
}

#[derive(Debug, clap::Subcommand)]
enum AuditCommand {
    /// Audit the history, and show one trade's part in it with its signature and certificate
    Trade { trade_id: String },
}

pub fn run(args: AuditArgs, output: Output) -> anyhow::Result<()> {
    let genesis = args.session.network.load_network()?.genesis;
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let auditor = Auditor::new(&genesis).with_threads(thread_count);
    let Some(AuditCommand::Trade { trade_id }) = &args.command else {
        let summary = audit_history(auditor, &args, output)?.summary;
        return output.print(&summary, || format_summary(&summary));
    };
    let trade_id = TradeId::new(trade_id.as_bytes()).context(TradeRejection::InvalidTradeId)?;
    let AuditReport { summary, trace } =
        audit_history(auditor.with_traced_trade(trade_id), &args, output)?;
    let batch_count = summary.batch_count;
    ensure!(
        !trace.is_empty(),
        "trade_id {trade_id:?} is not in the history of the {batch_count} settled batches"
    );
    output.print(&trace, || trace.iter().map(format_entry).collect())
}

fn audit_history(
    mut auditor: Auditor,
    args: &AuditArgs,
    output: Output,
) -> anyhow::Result<AuditReport> {
    let mut progress = Progress::start(output);
    let on_progress = |auditor: &Auditor, last_batch: BatchId| {
        let AuditSummary { batch_count, accepted, .. } = auditor.get_summary();
        let message = format!("batch {batch_count} of {last_batch}, {accepted} trades");
        progress.update(batch_count, last_batch.0, message);
    };
    if args.directories.is_empty() {
        crate::block_on(async {
            let client = args.session.create_client("auditor")?;
            Ok(audit_cluster(&mut auditor, &client, on_progress).await?)
        })?;
    } else {
        let directories: Vec<_> = args.directories.iter().map(|it| find_history(it)).collect();
        audit_directories(&mut auditor, &Environment::from_system(), &directories, on_progress)?;
    }
    Ok(auditor.finish()?)
}

/// A data directory keeps its chunks in a subdirectory, and an archive keeps them directly.
fn find_history(directory: &Path) -> PathBuf {
    Some(directory.join("history")).filter(|path| path.is_dir()).unwrap_or(directory.into())
}

fn format_summary(summary: &AuditSummary) -> String {
    if summary.batch_count == 0 {
        return "No batch has settled yet, so there is nothing to audit.".to_owned();
    }
    let fields = format_fields([
        ("signed commands", summary.command_count.to_string()),
        ("trades accepted", summary.accepted.to_string()),
        ("settled", summary.settled.to_string()),
        ("  in their first batch", summary.first_batch_settled.to_string()),
        ("  by cancellation", summary.cancelled.to_string()),
        ("pending", summary.pending.to_string()),
        ("unfinished closes", summary.unfinished_close_count.to_string()),
        ("restores", summary.restore_count.to_string()),
        ("last settlement digest", summary.settlement_digest.to_string()),
    ]);
    format!("Audited batches 1 to {}: no violation.\n{fields}", summary.batch_count)
}

fn format_entry(entry: &TraceEntry) -> String {
    let description = match &entry.step {
        TradeStep::Submitted(submission) => format_submission(submission),
        TradeStep::Instructed { member, instruction } => format!("{instruction:?} by {member}"),
        TradeStep::MatchChanged { is_matched: true } => "matched".to_owned(),
        TradeStep::MatchChanged { is_matched: false } => {
            "waits for the counterparty's submission".to_owned()
        }
        TradeStep::Split { children } => {
            let [first, second] =
                children.map(|SplitChild { number, quantity, amount, .. }| {
                    format!("trade {number} (quantity {quantity}, amount {amount})")
                });
            format!("split into {first} and {second}")
        }
        TradeStep::CancelledByRetirement => {
            "cancelled by the retirement of its instrument".to_owned()
        }
        TradeStep::CancelledWithPredecessor => "cancelled with its predecessor".to_owned(),
        TradeStep::Frozen { batch_id } => format!("frozen in batch {batch_id}"),
        TradeStep::Carried { batch_id } => format!("still lacked cover in batch {batch_id}"),
        TradeStep::Rolled { batch_id, buyer_reason, seller_reason } => format!(
            "rolled out of batch {batch_id}; the buyer's reason is {buyer_reason:?}, \
             the seller's {seller_reason:?}"
        ),
        TradeStep::Settled { is_cancelled, settlement_digest, certificate } => {
            let verb = if *is_cancelled { "settled with its cancellation" } else { "settled" };
            let signatures: String = (certificate.attestations.iter())
                .map(|it| format!("\n    replica {} signed {}", it.replica, it.signature))
                .collect();
            let batch_id = certificate.result.batch_id;
            format!(
                "{verb} in batch {batch_id}\n    settlement digest {settlement_digest}{signatures}"
            )
        }
    };
    let trade = entry.trade_number.map(|number| format!(", trade {number}")).unwrap_or_default();
    format!("log index {}{trade}: {description}\n", entry.log_index)
}

fn format_submission(submission: &Submission) -> String {
    let Submission { trade_date, submitter, buyer, seller, isin, quantity, amount, .. } =
        submission;
    let Submission { ack, sequence, command_digest, signature, key, .. } = submission;
    let result = match ack {
        TradeAck::Accepted(number) => format!("accepted in batch {}", number.batch_id()),
        TradeAck::Duplicate(number) => format!("a duplicate from batch {}", number.batch_id()),
        TradeAck::Rejected(reason) => format!("rejected: {reason}"),
    };
    let terms = submission.optional_terms.iter();
    let terms = String::from_iter(terms.map(|(name, value)| format!(", {name} {value}")));
    format!(
        "submitted by {submitter}, {result}\n    \
         on {trade_date}, {buyer} buys {quantity} {isin} from {seller} for {amount}{terms}\n    \
         command digest {command_digest} (sequence {sequence})\n    \
         key {key}\n    \
         signature {signature}"
    )
}
