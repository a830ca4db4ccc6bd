//! `kairn deposit`: an issuer credits its own assets to members.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use kairn_client::{Client, ClientError, Directory, DirectoryCache};
use kairn_protocol::{Command, Deposit, IssuerId, Principal, limits::MAX_COMMAND_ITEMS};
use kairn_scenario::Table;
use serde_json::json;

use crate::{
    names::{parse_amount, resolve_asset, resolve_member},
    output::Output,
    session::SessionArgs,
};

const COLUMNS: [&str; 3] = ["member", "asset", "amount"];

#[derive(Debug, clap::Args)]
pub struct DepositArgs {
    /// The member's BIC
    #[arg(required_unless_present = "file", requires = "amount")]
    member: Option<String>,
    /// The currency code or an ISIN
    asset: Option<String>,
    /// In minor units
    #[arg(value_parser = parse_amount)]
    amount: Option<u64>,
    /// A CSV file with the columns member, asset and amount, all of one issuer's assets
    #[arg(long, conflicts_with = "member")]
    file: Option<PathBuf>,
    /// Repeat an earlier deposit whose outcome was unknown. What was applied is not applied again
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 63))]
    sequence: Option<u64>,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn run(args: DepositArgs, output: Output) -> anyhow::Result<()> {
    crate::block_on(async {
        let client = args.session.create_client(choose_default_role(&args)?)?;
        let principal = client.get_principal().await?;
        let Principal::Issuer(issuer) = principal else {
            bail!("only an issuer can deposit, and the key is that of {principal}");
        };
        let directory = DirectoryCache::default().refresh(&client).await?;
        let deposits = match (&args.file, &args.member, &args.asset, args.amount) {
            (None, Some(bic), Some(asset), Some(amount)) => {
                vec![resolve_deposit(&directory, issuer, bic, asset, amount)?]
            }
            (file, ..) => read_deposits(file.as_ref().context("no deposit")?, &directory, issuer)?,
        };
        let sequence = apply_deposits(&client, &deposits, args.sequence).await?;
        let result = json!({ "deposit_count": deposits.len(), "sequence": sequence.to_string() });
        output.print(&result, || format!("deposits applied: {}", deposits.len()))
    })
}

/// In a test network, the central bank issues cash and the depository issues all instruments.
fn choose_default_role(args: &DepositArgs) -> anyhow::Result<&'static str> {
    let first_asset = match &args.file {
        Some(path) if !args.session.has_explicit_key() => {
            let mut table = Table::open(path, &COLUMNS, &[])?;
            table.read_row()?.map(|row| row.get_text(1).map(str::to_owned)).transpose()?
        }
        _ => args.asset.clone(),
    };
    Ok(if first_asset.is_some_and(|name| name.len() > 3) { "depository" } else { "central-bank" })
}

fn resolve_deposit(
    directory: &Directory,
    issuer: IssuerId,
    bic: &str,
    asset_name: &str,
    amount: u64,
) -> anyhow::Result<Deposit> {
    let (member, asset) = (resolve_member(directory, bic)?, resolve_asset(directory, asset_name)?);
    ensure!(
        directory.get_issuer(asset) == Some(issuer),
        "issuer {issuer} does not issue {asset_name}"
    );
    ensure!(amount > 0, "amount must be at least 1");
    Ok(Deposit { member, asset, amount })
}

/// Reads the whole file first, so that a bad row stops the command before anything is applied.
fn read_deposits(
    path: &Path,
    directory: &Directory,
    issuer: IssuerId,
) -> anyhow::Result<Vec<Deposit>> {
    let mut table = Table::open(path, &COLUMNS, &[])?;
    let mut deposits = Vec::new();
    while let Some(row) = table.read_row()? {
        let (bic, asset, amount) = (row.get_text(0)?, row.get_text(1)?, row.parse_amount(2)?);
        let deposit = resolve_deposit(directory, issuer, bic, asset, amount);
        deposits.push(deposit.map_err(|error| row.build_error(error))?);
    }
    Ok(deposits)
}

/// Applies `deposits` in order, under consecutive sequences, and returns the first sequence.
async fn apply_deposits(
    client: &Client,
    deposits: &[Deposit],
    first_sequence: Option<u64>,
) -> anyhow::Result<u64> {
    let chunks = deposits.chunks(MAX_COMMAND_ITEMS);
    let first_sequence = match first_sequence {
        Some(sequence) => sequence,
        None => client.reserve_sequences(chunks.len() as u64).await?,
    };
    if chunks.len() > 1 {
        tracing::info!("if interrupted, repeat the command with --sequence {first_sequence}");
    }
    for (index, chunk) in chunks.enumerate() {
        let command = Command::Deposit(chunk.to_vec());
        let result = client.execute_with_sequence(&command, first_sequence + index as u64).await;
        if let Err(error) = result {
            let applied_count = index * MAX_COMMAND_ITEMS;
            let context = match error {
                ClientError::Rejected(_) if index == 0 => "no deposit was applied".to_owned(),
                ClientError::Rejected(_) => {
                    format!("only the first {applied_count} rows were applied")
                }
                _ => {
                    format!("to finish safely, repeat the command with --sequence {first_sequence}")
                }
            };
            return Err(error).context(context);
        }
    }
    Ok(first_sequence)
}
