//! `kairn deposit`: an issuer credits its own assets to members.

mod legacy;
mod rows;
mod sender;

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use kairn_client::{ClientError, DirectoryCache};
use kairn_protocol::{Capability, Principal, Rejection, Rules, parse_deposit_reference};
use serde_json::json;

use crate::{
    exit::{DefiniteFailure, WRITES},
    input::{FileArgs, InputFile, Record, Records, schemas::DEPOSIT},
    names::{get_currency, parse_amount},
    output::{Output, format_list},
    session::{SessionArgs, choose_issuer_role},
};
use rows::{DepositRow, assign_references};
use sender::Sender;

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
    /// A unique text, under which the deposit is credited once. The rows of a file get TEXT/1,
    /// TEXT/2 and so on. Without a reference, a deposit that equals an earlier one is refused
    #[arg(long, value_name = "TEXT")]
    #[arg(value_parser = |text: &str| parse_deposit_reference(text).map(str::to_owned))]
    reference: Option<String>,
    /// A CSV file with the columns member, asset, amount and optionally reference, all of one
    /// issuer's assets
    #[arg(long, conflicts_with = "member")]
    file: Option<PathBuf>,
    #[command(flatten)]
    file_args: FileArgs,
    /// Repeat an earlier deposit whose outcome was unknown, and report that outcome
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 63))]
    sequence: Option<u64>,
    /// Credit a new reference even if it equals a deposit from before rules 4 that is not in the journal
    #[arg(long)]
    new: bool,
    /// The file in which an earlier release stored references before rules 4 [default: beside the key]
    #[arg(long, env = "KAIRN_DEPOSIT_JOURNAL", value_name = "FILE")]
    journal: Option<PathBuf>,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn run(args: DepositArgs, output: Output) -> anyhow::Result<()> {
    crate::block_on(apply_deposits(args, output))
}

fn choose_default_role(
    args: &DepositArgs,
    file: Option<&InputFile>,
) -> anyhow::Result<&'static str> {
    let Some(file) = file else {
        return Ok(choose_issuer_role(args.asset.as_deref().unwrap_or_default()));
    };
    let mut table = file.open_table()?;
    let first_asset = table.read_row()?.and_then(|row| row.get_text(rows::ASSET).ok());
    Ok(choose_issuer_role(first_asset.unwrap_or_default()))
}

async fn apply_deposits(args: DepositArgs, output: Output) -> anyhow::Result<()> {
    let file = args.file.as_deref().map(|path| InputFile::load(path, &DEPOSIT, &args.file_args));
    let file = file.transpose()?;
    let role = choose_default_role(&args, file.as_ref())?;
    let client = args.session.create_client(role)?.bind_to_current_state().await?;
    let principal = client.get_principal().await?;
    let Principal::Issuer(issuer) = principal else {
        bail!("only an issuer can deposit, and the key is that of {principal}");
    };

    // Every row is resolved first, so that a bad one stops the command before any is applied.
    let directory = DirectoryCache::default().refresh(&client).await?;
    let Records { rows, lines, totals } = match (&args.member, &args.asset, args.amount) {
        (Some(bic), Some(asset), Some(amount)) => {
            let rows = vec![DepositRow::resolve(&directory, issuer, bic, asset, amount)?];
            let totals = rows[0].get_totals();
            Records { rows, lines: Vec::new(), totals }
        }
        _ => {
            let (mut file, names) =
                (file.context("name a deposit, or pass --file")?, directory.clone());
            if !file.open_table()?.get_title_rows().is_empty()
                && Rules::new(client.get_network().await?.rules_version)
                    .has(Capability::BusinessDay)
            {
                file.business_date = client.get_calendar().await?.business_day.map(|day| day.date);
            }
            let parse_row = move |row: kairn_table::Row| DepositRow::parse(&names, issuer, row);
            file.read_records(get_currency(&directory), parse_row)?
        }
    };
    let has_references = args.reference.is_some() || rows.iter().all(|it| it.reference.is_some());
    let deposits = assign_references(rows, args.reference.as_deref(), args.file.is_some())?;

    let journal_name = format!("deposit-journal-{}-{issuer}.jsonl", client.network_id());
    let key_file = args.session.find_key_file(role)?;
    let create_client = args.session.load_client_factory(&key_file)?;
    let journal_file = args.journal.unwrap_or_else(|| key_file.with_file_name(journal_name));
    let mut sender = Sender::new(&client, directory.clone(), create_client, &journal_file).await?;
    sender.is_identified_by_sequence = args.sequence.is_some() && !has_references;
    let genesis_rules = Rules::new(args.session.network.load_network()?.genesis.rules_version);
    sender.refuses_possible_repeats = !args.new && !genesis_rules.has(Capability::RequestKeys);
    let command_count = deposits.len().div_ceil(sender::MAX_ROWS_PER_COMMAND);
    let sequence = match args.sequence {
        Some(sequence) => sequence,
        None => client.reserve_sequences(command_count as u64).await?,
    };
    WRITES.set_repeat_option(format!("--sequence {sequence}"));
    if let Err(error) = sender.send_rows(&deposits, sequence).await {
        let cause = match error.downcast_ref() {
            Some(ClientError::Rejected(Rejection::ReferenceReused { row })) => format!(
                "reference {:?} was already used with another member, asset or amount",
                deposits[sender.finished_count + *row as usize].reference
            ),
            Some(ClientError::Rejected(rejection @ Rejection::SequenceReused { .. })) => format!(
                "{rejection}; if the first run preceded a restore or an upgrade, it may have \
                 applied, so repeat it without --sequence"
            ),
            Some(ClientError::Rejected(Rejection::WrongHistoryEpoch)) => {
                return Err(error.context("the network was restored while the command ran"));
            }
            Some(ClientError::Rejected(rejection)) => {
                rejection.describe(|asset| directory.get_asset_name(asset), None)
            }
            _ => return Err(error),
        };
        bail!(DefiniteFailure(match sender.finished_count {
            0 => format!("no deposit was applied: {cause}"),
            count => format!("only the first {count} rows were applied: {cause}"),
        }));
    }

    let duplicate_count = sender.duplicate_indexes.len();
    let deposit_count = deposits.len() - duplicate_count;
    let duplicate_lines: Vec<_> =
        sender.duplicate_indexes.iter().filter_map(|index| lines.get(*index)).collect();
    let result = json!({
        "row_count": totals.row_count,
        "total_amount": totals.total_amount.to_string(),
        "deposit_count": deposit_count,
        "duplicate_count": duplicate_count,
        "duplicate_lines": duplicate_lines,
        "sequence": sequence.to_string(),
    });
    output.print(&result, || {
        format!("{totals}\ndeposits applied: {deposit_count}; applied before: {duplicate_count}")
    })?;
    // Without a reference, a repeat and a new deposit of the same amount look alike.
    if !has_references && duplicate_count > 0 {
        ensure!(
            deposit_count > 0,
            DefiniteFailure(
                "the same deposit was made before without a reference, and is credited once; if \
                 this is a second one, pass --reference TEXT"
                    .to_owned()
            )
        );
        bail!(DefiniteFailure(format!(
            "lines {} were skipped, because the same deposits were made before without a \
             reference, and are credited once; the other lines were credited. If the skipped \
             deposits are further ones, repeat only those, with --reference TEXT",
            format_list(&duplicate_lines)
        )));
    }
    Ok(())
}
