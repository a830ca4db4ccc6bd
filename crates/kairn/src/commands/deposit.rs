//! `kairn deposit`: an issuer credits its own assets to members.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use kairn_client::{Client, ClientError, Directory, DirectoryCache};
use kairn_protocol::{
    Command, Deposit, IssuerId, Principal, is_valid_isin, limits::MAX_COMMAND_ITEMS,
};
use kairn_table::Table;
use serde_json::json;

use crate::{
    exit::OutcomeUnknown,
    names::{parse_amount, resolve_asset, resolve_member},
    output::Output,
    session::SessionArgs,
};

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

/// A deposit as the user named it.
struct DepositRow {
    bic: String,
    asset: String,
    amount: u64,
    line: Option<u64>,
}

pub fn run(args: DepositArgs, output: Output) -> anyhow::Result<()> {
    let rows = match (args.member, args.asset, args.amount) {
        (Some(bic), Some(asset), Some(amount)) => {
            vec![DepositRow { bic, asset, amount, line: None }]
        }
        _ => read_rows(args.file.as_ref().context("name a deposit, or pass --file")?)?,
    };
    // In a test network, the central bank issues cash and the depository issues all instruments.
    let is_instrument = rows.first().is_some_and(|row| is_valid_isin(&row.asset));
    let default_role = if is_instrument { "depository" } else { "central-bank" };
    crate::block_on(async {
        let client = args.session.create_client(default_role)?;
        let principal = client.get_principal().await?;
        let Principal::Issuer(issuer) = principal else {
            bail!("only an issuer can deposit, and the key is that of {principal}");
        };
        // Every row is resolved first, so that a bad one stops the command before any is applied.
        let directory = DirectoryCache::default().refresh(&client).await?;
        let resolve_row = |row: &DepositRow| match (
            resolve_deposit(&directory, issuer, row),
            &args.file,
            row.line,
        ) {
            (Err(error), Some(file), Some(line)) => {
                Err(error.context(format!("{}, line {line}", file.display())))
            }
            (result, ..) => result,
        };
        let deposits = rows.iter().map(resolve_row).collect::<anyhow::Result<Vec<_>>>()?;
        let sequence = apply_deposits(&client, &directory, &deposits, args.sequence).await?;
        let result = json!({ "deposit_count": deposits.len(), "sequence": sequence.to_string() });
        output.print(&result, || format!("deposits applied: {}", deposits.len()))
    })
}

fn read_rows(path: &Path) -> anyhow::Result<Vec<DepositRow>> {
    let mut table = Table::open(path, &["member", "asset", "amount"], &[])?;
    let mut rows = Vec::new();
    while let Some(row) = table.read_row()? {
        rows.push(DepositRow {
            bic: row.get_text(0)?.to_owned(),
            asset: row.get_text(1)?.to_owned(),
            amount: row.parse_amount(2)?,
            line: Some(row.get_line()),
        });
    }
    Ok(rows)
}

fn resolve_deposit(
    directory: &Directory,
    issuer: IssuerId,
    row: &DepositRow,
) -> anyhow::Result<Deposit> {
    let member = resolve_member(directory, &row.bic)?;
    let asset = resolve_asset(directory, &row.asset)?;
    ensure!(
        directory.get_issuer(asset) == Some(issuer),
        "issuer {issuer} does not issue {}",
        row.asset
    );
    ensure!(row.amount > 0, "amount must be at least 1");
    Ok(Deposit { member, asset, amount: row.amount })
}

/// Applies `deposits` in order, under consecutive sequences, and returns the first sequence.
async fn apply_deposits(
    client: &Client,
    directory: &Directory,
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
    let unknown = OutcomeUnknown(format!("--sequence {first_sequence}"));
    let execute_chunks = async {
        for (index, chunk) in chunks.enumerate() {
            let command = Command::Deposit(chunk.to_vec());
            let result =
                client.execute_with_sequence(&command, first_sequence + index as u64).await;
            result.map_err(|error| (index * MAX_COMMAND_ITEMS, error))?;
        }
        Ok(())
    };
    match unknown.run_request(execute_chunks).await? {
        Ok(()) => Ok(first_sequence),
        Err((applied_count, ClientError::Rejected(rejection))) => {
            let cause = rejection.describe(|asset| directory.get_asset_name(asset), None);
            ensure!(applied_count > 0, "no deposit was applied: {cause}");
            bail!("only the first {applied_count} rows were applied: {cause}");
        }
        Err((_, error)) => Err(error).context(unknown),
    }
}
