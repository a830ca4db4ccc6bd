//! The daily statement, and its offline verification.

use std::{fs::File, io, path::PathBuf};

use anyhow::Context;
use kairn_member::verify_statement_file;
use kairn_member_api::ApiClient;
use kairn_platform::Environment;
use kairn_protocol::TradeDate;

use crate::{output::Output, session::NetworkArgs};

#[derive(Debug, clap::Args)]
pub struct StatementArgs {
    /// The day [default: today, in UTC]
    #[arg(value_name = "YYYY-MM-DD")]
    date: Option<TradeDate>,
    /// Start at this batch, to split a day that is too large for one statement
    #[arg(long, value_name = "BATCH_ID")]
    first_batch: Option<u64>,
    /// End at this batch
    #[arg(long, value_name = "BATCH_ID")]
    last_batch: Option<u64>,
}

#[derive(Debug, clap::Args)]
pub struct VerifyArgs {
    /// The output of `kairn statement --json`
    file: PathBuf,
    #[command(flatten)]
    network: NetworkArgs,
}

fn get_current_date() -> TradeDate {
    TradeDate::from_time_ms(Environment::from_system().get_time_ms())
}

pub async fn write_statement(
    client: &ApiClient,
    args: StatementArgs,
    output: Output,
) -> anyhow::Result<()> {
    let date = args.date.unwrap_or_else(get_current_date).to_string();
    let (format, batches) =
        (if output.is_json { "json" } else { "csv" }, (args.first_batch, args.last_batch));
    match client.download_statement(&date, format, batches, &mut io::stdout().lock()).await {
        Err(error)
            if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        result => result,
    }
}

pub fn verify_statement(args: VerifyArgs, output: Output) -> anyhow::Result<()> {
    let genesis = args.network.load_network()?.genesis;
    let name = args.file.display();
    let file = File::open(&args.file).with_context(|| name.to_string())?;
    let report = verify_statement_file(file, &genesis)
        .with_context(|| format!("{name} is not a valid statement"))?;
    output.print(&report, || report.to_string())
}
