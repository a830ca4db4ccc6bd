//! The daily statement, and its offline verification.

use std::{fs::File, io, path::PathBuf};

use anyhow::Context;
use kairn_connector::{
    iso20022::{self, AccountOwner, StatementMessage},
    parse_account_id,
};
use kairn_member::verify_statement_file;
use kairn_member_api::ApiClient;
use kairn_platform::Environment;
use kairn_protocol::TradeDate;

use super::reports::get_business_date;
use crate::{exit::UsageError, output::Output, session::NetworkArgs};

#[derive(Debug, clap::Args)]
pub struct StatementArgs {
    /// The business date [default: the current one]
    #[arg(value_name = "YYYY-MM-DD")]
    date: Option<TradeDate>,
    /// Start at this batch, to split a day that is too large for one statement
    #[arg(long, value_name = "BATCH_ID")]
    first_batch: Option<u64>,
    /// End at this batch
    #[arg(long, value_name = "BATCH_ID")]
    last_batch: Option<u64>,
    /// Write the holdings as semt.002 and the cash as camt.053, instead of CSV
    #[arg(long)]
    format: Option<StatementFormat>,
    /// Write only this message, as a bare Document
    #[arg(long, requires = "format")]
    message: Option<MessageName>,
    /// The id of the member's account in the messages [default: its BIC]
    #[arg(long, value_name = "ID", requires = "format", value_parser = parse_account_id)]
    account: Option<String>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum StatementFormat {
    Iso20022,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum MessageName {
    #[value(name = "semt.002")]
    Holdings,
    #[value(name = "camt.053")]
    Cash,
}

#[derive(Debug, clap::Args)]
pub struct VerifyArgs {
    /// The output of `kairn statement --json`
    file: PathBuf,
    #[command(flatten)]
    network: NetworkArgs,
}

pub async fn write_statement(
    client: &ApiClient,
    args: StatementArgs,
    output: Output,
) -> anyhow::Result<()> {
    let date = match args.date {
        Some(date) => date,
        None => get_business_date(&client.get_status().await?),
    };
    let (format, batches) =
        (if output.is_json { "json" } else { "csv" }, (args.first_batch, args.last_batch));
    let mut stdout = io::stdout().lock();
    let result = match args.format {
        None => client.download_statement(&date.to_string(), format, batches, &mut stdout).await,
        Some(_) if output.is_json => Err(UsageError("pass either --json or --format").into()),
        Some(StatementFormat::Iso20022) => write_messages(client, date, &args, stdout).await,
    };
    match result {
        Err(error)
            if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// The closing balances precede the movements in camt.053, so the statement is read several times.
async fn write_messages(
    client: &ApiClient,
    date: TradeDate,
    args: &StatementArgs,
    output: impl io::Write,
) -> anyhow::Result<()> {
    let node = client.get_status().await?;
    let owner = AccountOwner::new(&node.bic, &node.currency, args.account.as_slice());
    let mut statement = tempfile::tempfile().context("cannot create a temporary file")?;
    let batches = (args.first_batch, args.last_batch);
    client.download_statement(&date.to_string(), "csv", batches, &mut statement).await?;
    let message = args.message.map(|name| match name {
        MessageName::Holdings => StatementMessage::Holdings,
        MessageName::Cash => StatementMessage::Cash,
    });
    let time_ms = Environment::from_system().get_time_ms();
    iso20022::write_statement(statement, (&owner, date), message, time_ms, output)
}

pub fn verify_statement(args: VerifyArgs, output: Output) -> anyhow::Result<()> {
    let genesis = args.network.load_network()?.genesis;
    let name = args.file.display();
    let file = File::open(&args.file).with_context(|| name.to_string())?;
    let report = verify_statement_file(file, &genesis)
        .with_context(|| format!("{name} is not a valid statement"))?;
    output.print(&report, || report.to_string())
}
