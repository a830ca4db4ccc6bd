//! `kairn submit --format`: the new trades and cancellations of message files.
//!
//! Every file is read twice: first to refuse a defective one before anything is sent, and then to
//! send its messages in chunks. So memory does not grow with the number of trades.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufReader, Seek},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use kairn_connector::{
    BusinessDate, FileError, InboundMessage, Instruction, Outcome, TradeMapper,
    execute_instructions, fix, iso20022, parse_account_id,
};
use kairn_member_api::ApiClient;
use kairn_platform::Environment;
use kairn_protocol::TradeDate;
use serde::Serialize;

use super::reports::print_outages;
use crate::{
    exit::{DefiniteFailure, WRITES},
    output::{Output, format_optional, format_table},
};

const CHUNK_MESSAGES: usize = 20_000;
/// The most messages in the text output. `--json` has them all.
const MAX_LISTED_MESSAGES: usize = 20;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum MessageFormat {
    /// sese.023 and sese.020
    Iso20022,
    /// FIX 4.4 TradeCaptureReport (AE)
    Fix,
}

type Messages<'a> = Box<dyn Iterator<Item = Result<InboundMessage, FileError>> + 'a>;

impl MessageFormat {
    fn read_messages(self, file: File, mapper: &TradeMapper, today: TradeDate) -> Messages<'_> {
        let input = BufReader::with_capacity(64 << 10, file);
        match self {
            Self::Iso20022 => Box::new(iso20022::read_messages(input, mapper, today)),
            Self::Fix => Box::new(fix::read_messages(input, mapper, today)),
        }
    }
}

#[derive(Debug, clap::Args)]
pub struct MessageArgs {
    /// Read messages of this format, instead of CSV
    #[arg(long, conflicts_with_all = [
        "trade_date", "no_conflict_hold", "expected_count", "expected_total", "ignored_columns", "mapping"
    ])]
    pub format: Option<MessageFormat>,
    /// An id by which the messages name the member's one account, apart from its BIC. May be repeated
    #[arg(long = "account", value_name = "ID", requires = "format", value_parser = parse_account_id)]
    pub accounts: Vec<String>,
}

struct Source<'a> {
    path: &'a Path,
    /// A copy of a pipe, which cannot be read twice.
    copy: Option<File>,
}

impl Source<'_> {
    fn open_file(&mut self) -> io::Result<File> {
        let mut file = self.copy.as_ref().map_or_else(|| File::open(self.path), File::try_clone)?;
        if !file.metadata()?.is_file() {
            let copy = self.copy.insert(tempfile::tempfile()?);
            io::copy(&mut file, copy)?;
            file = copy.try_clone()?;
        }
        file.rewind()?;
        Ok(file)
    }
}

/// A message, with its file and its position in that, from 1.
type LocatedMessage<'a> = (&'a Path, u64, InboundMessage);

#[derive(Serialize)]
struct MessageResult {
    file: String,
    message: u64,
    reference: String,
    trade_id: Option<String>,
    status: &'static str,
    /// A string, as in the member API.
    trade_number: Option<String>,
    reason: Option<String>,
}

#[derive(Default, Serialize)]
struct Report {
    message_count: u64,
    accepted: u64,
    duplicate: u64,
    cancel_requested: u64,
    rejected: u64,
    unknown: u64,
    /// With `--json`, one for each message. Otherwise only those that the text lists.
    results: Vec<MessageResult>,
}

pub async fn submit_messages(
    client: &ApiClient,
    format: MessageFormat,
    paths: &[PathBuf],
    accounts: &[String],
    output: Output,
) -> anyhow::Result<()> {
    WRITES.set_repeat_option("the same files".to_owned());
    let time_ms = Environment::from_system().get_time_ms();
    let node = client.get_status().await?;
    print_outages(&node, output);
    let mapper = TradeMapper::new(&node.bic, &node.currency, accounts);
    let today = BusinessDate::from_status(&node, time_ms).get_today(time_ms);
    let read_source = |source: &mut Source| {
        let name = source.path.display().to_string();
        let messages =
            format.read_messages(source.open_file().context(name.clone())?, &mapper, today);
        anyhow::Ok(messages.map(move |message| message.with_context(|| name.clone())))
    };
    let mut sources = Vec::from_iter(paths.iter().map(|path| Source { path, copy: None }));
    // The date and id of the trade that each cancelled own reference stands for.
    let (mut cancelled_trades, mut report) = (HashMap::new(), Report::default());
    for source in &mut sources {
        for message in read_source(source)? {
            let message = message.context("nothing was submitted")?;
            report.message_count += 1;
            if message.is_cancellation && !message.own_reference.is_empty() {
                cancelled_trades.insert(message.own_reference, None);
            }
        }
    }
    let mut chunk = Vec::new();
    for source in &mut sources {
        for (index, message) in (1..).zip(read_source(source)?) {
            let mut message = message?;
            resolve_reference(&mut message, &mut cancelled_trades);
            chunk.push((source.path, index, message));
            if chunk.len() == CHUNK_MESSAGES {
                report.apply_chunk(client, &node.bic, std::mem::take(&mut chunk), output).await?;
            }
        }
    }
    report.apply_chunk(client, &node.bic, chunk, output).await?;
    output.print(&report, || report.format_text())?;
    let Report { message_count, rejected, unknown, .. } = report;
    ensure!(unknown == 0, "{unknown} of {message_count} messages have no answer");
    ensure!(
        rejected == 0,
        DefiniteFailure(format!("{rejected} of {message_count} messages were rejected"))
    );
    Ok(())
}

/// Lets a cancellation name the latest trade before it that has the same own reference.
fn resolve_reference(
    message: &mut InboundMessage,
    cancelled_trades: &mut HashMap<String, Option<(TradeDate, String)>>,
) {
    match (&mut message.instruction, cancelled_trades.get_mut(&message.own_reference)) {
        (Ok(Instruction::New(trade)), Some(key)) => {
            *key = Some((trade.trade_date, trade.request.trade_id.clone()))
        }
        (Ok(Instruction::Cancel(cancellation)), Some(Some((trade_date, trade_id)))) => {
            cancellation.set_target(*trade_date, trade_id)
        }
        _ => {}
    }
}

impl Report {
    async fn apply_chunk(
        &mut self,
        client: &ApiClient,
        own_bic: &str,
        chunk: Vec<LocatedMessage<'_>>,
        output: Output,
    ) -> anyhow::Result<()> {
        let instructions = Vec::from_iter(chunk.iter().flat_map(|it| &it.2.instruction));
        let outcomes = execute_instructions(client, own_bic, &instructions).await;
        let mut outcomes = outcomes.context("not every message was answered")?.into_iter();
        for message in chunk {
            let outcome = match &message.2.instruction {
                Ok(_) => outcomes.next().context("an instruction has no outcome")?,
                Err(rejection) => Outcome::Rejected(rejection.clone()),
            };
            self.add_result(message, outcome, output);
        }
        Ok(())
    }

    fn add_result(
        &mut self,
        (path, index, message): LocatedMessage,
        outcome: Outcome,
        output: Output,
    ) {
        let (count, status, trade_number, reason) = match outcome {
            Outcome::Accepted { trade_number, is_duplicate: false, .. } => {
                (&mut self.accepted, "accepted", Some(trade_number), None)
            }
            Outcome::Accepted { trade_number, .. } => {
                (&mut self.duplicate, "duplicate", Some(trade_number), None)
            }
            Outcome::CancellationRecorded { trade_number }
            | Outcome::Cancelled { trade_number } => {
                (&mut self.cancel_requested, "cancel_requested", Some(trade_number), None)
            }
            Outcome::Rejected(it) => (&mut self.rejected, "rejected", None, Some(it.text)),
            Outcome::Unanswered(reason) => (&mut self.unknown, "unknown", None, Some(reason)),
        };
        *count += 1;
        let is_listed = self.results.len() < MAX_LISTED_MESSAGES
            && (reason.is_some() || self.message_count <= MAX_LISTED_MESSAGES as u64);
        if output.is_json || is_listed {
            self.results.push(MessageResult {
                file: path.display().to_string(),
                message: index,
                reference: message.own_reference,
                trade_id: match message.instruction {
                    Ok(Instruction::New(trade)) => Some(trade.request.trade_id),
                    _ => None,
                },
                status,
                trade_number: trade_number.map(|number| number.to_string()),
                reason,
            });
        }
    }

    fn format_text(&self) -> String {
        let Self {
            message_count,
            accepted,
            duplicate,
            cancel_requested,
            rejected,
            unknown,
            results,
        } = self;
        let rows = results.iter().map(|result| {
            [
                format!("{}#{}", result.file.escape_debug(), result.message),
                result.reference.escape_debug().to_string(),
                format_optional(result.trade_number.as_ref()),
                result.status.to_owned(),
                result.reason.clone().unwrap_or_default(),
            ]
        });
        let table = match results.is_empty() {
            true => String::new(),
            false => {
                format_table(["message", "reference", ">number", "status", "reason"], rows) + "\n"
            }
        };
        let is_cut = rejected + unknown > MAX_LISTED_MESSAGES as u64;
        let note = if is_cut { " (--json lists every message)" } else { "" };
        format!(
            "{table}{message_count} messages: {accepted} accepted, {duplicate} duplicate, \
             {cancel_requested} cancellations, {rejected} rejected, {unknown} unknown{note}"
        )
    }
}
