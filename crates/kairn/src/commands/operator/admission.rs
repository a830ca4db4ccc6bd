//! Who and what is in the directory.

use std::{collections::BTreeSet, hash::Hash, path::PathBuf};

use anyhow::{Context, bail, ensure};
use kairn_api::load_toml;
use kairn_client::{Client, Directory, DirectoryCache};
use kairn_protocol::{
    AuditorId, BatchId, Capability, Command, IssuerId, PublicKey, Receipt, Rules,
    limits::MAX_COMMAND_ITEMS, normalize_bic, parse_isin,
};
use kairn_table::Row;
use serde_json::json;

use super::rules::{find_last_activation, require_capability};
use crate::{
    commands::keygen::AdmissionRequest,
    input::{FileArgs, InputFile, Record, Totals, schemas::LIST_INSTRUMENTS},
    names::{get_currency, resolve_member},
    output::{Output, format_table},
};

#[derive(Debug, clap::Args)]
pub struct IsinArgs {
    #[arg(required_unless_present = "file", value_name = "ISIN")]
    isins: Vec<String>,
    /// A CSV file with the column isin
    #[arg(long)]
    file: Option<PathBuf>,
    #[command(flatten)]
    file_args: FileArgs,
}

#[derive(Debug, clap::Args)]
pub struct ListInstrumentsArgs {
    #[command(flatten)]
    pub isins: IsinArgs,
    /// The id that `admit-issuer` printed. A test network's depository is 1
    #[arg(long, value_name = "ID")]
    pub issuer: u16,
}

/// Returns the first id that `command` assigned.
async fn execute_admission(client: &Client, command: &Command) -> anyhow::Result<u32> {
    match client.execute(command).await? {
        Receipt::Assigned { first_id } => Ok(first_id),
        receipt => bail!("the admission was applied with the unexpected receipt {receipt:?}"),
    }
}

pub async fn admit_members(
    client: &Client,
    files: &[PathBuf],
    output: Output,
) -> anyhow::Result<()> {
    let requests = files.iter().map(|file| Ok(load_toml::<AdmissionRequest>(file)?.0));
    let admissions = requests.collect::<anyhow::Result<Vec<_>>>()?;
    // Rules 1 to 3 would admit a BIC twice, with and without the branch code XXX.
    let (directory, mut seen) = (DirectoryCache::default().refresh(client).await?, BTreeSet::new());
    for bic in admissions.iter().map(|admission| &admission.bic) {
        let is_new = directory.find_member(bic).is_none() && seen.insert(normalize_bic(bic));
        ensure!(is_new, "BIC {bic} is already registered");
    }
    let first_id = execute_admission(client, &Command::AdmitMembers(admissions.clone())).await?;
    let members = (first_id..).zip(admissions.iter().map(|admission| &admission.bic));
    let result: Vec<_> = members.clone().map(|(id, bic)| json!({ "id": id, "bic": bic })).collect();
    output.print(&result, || {
        format_table([">id", "admitted"], members.map(|(id, bic)| [id.to_string(), bic.clone()]))
    })
}

pub async fn admit_key(
    client: &Client,
    role: &str,
    command: Command,
    output: Output,
) -> anyhow::Result<()> {
    let id = execute_admission(client, &command).await?;
    output.print(&json!({ "id": id }), || format!("admitted {role} {id}"))
}

pub async fn permit_recovery_key(
    client: &Client,
    issuer: u16,
    key: PublicKey,
    output: Output,
) -> anyhow::Result<()> {
    require_capability(client, Capability::AssetServicing).await?;
    client.execute(&Command::PermitRecoveryKey { issuer: IssuerId(issuer), key }).await?;
    output.print(&json!({ "issuer": issuer, "recovery_key": key }), || {
        format!("issuer {issuer} can now run `kairn key add-recovery {key}`")
    })
}

pub async fn revoke_auditor(client: &Client, id: u16, output: Output) -> anyhow::Result<()> {
    client.execute(&Command::RevokeAuditor { auditor: AuditorId(id) }).await?;
    output.print(&json!({ "id": id }), || format!("revoked auditor {id}"))
}

pub async fn list_instruments(
    client: &Client,
    issuer: IssuerId,
    args: IsinArgs,
    output: Output,
) -> anyhow::Result<()> {
    let directory = DirectoryCache::default().refresh(client).await?;
    let resolve_argument = |isin: &String| Listing::resolve(&directory, issuer, isin);
    let mut listings = args.isins.iter().map(resolve_argument).collect::<Result<Vec<_>, _>>()?;
    if let Some(path) = &args.file {
        let names = directory.clone();
        let parse_row = move |row: Row| {
            let isin = row.parse_field(const { LIST_INSTRUMENTS.get_index("isin") }, parse_isin)?;
            Listing::resolve(&names, issuer, isin).map_err(|it| row.build_error(it))
        };
        let file = InputFile::load(path, &LIST_INSTRUMENTS, &args.file_args)?;
        listings.extend(file.read_records(get_currency(&directory), parse_row)?.rows);
    }
    let mut seen = BTreeSet::new();
    let new_isins: Vec<_> = (listings.iter().map(|listing| &listing.isin))
        .filter(|isin| seen.insert(*isin) && directory.find_instrument(isin).is_none())
        .cloned()
        .collect();
    for (index, isins) in new_isins.chunks(MAX_COMMAND_ITEMS).enumerate() {
        let result =
            client.execute(&Command::ListInstruments { issuer, isins: isins.to_vec() }).await;
        result
            .with_context(|| format!("stopped after {} instruments", index * MAX_COMMAND_ITEMS))?;
    }
    let (listed_count, skipped_count) = (new_isins.len(), seen.len() - new_isins.len());
    output.print(&json!({ "listed_count": listed_count, "skipped_count": skipped_count }), || {
        format!("instruments listed: {listed_count}; listed before: {skipped_count}")
    })
}

/// A valid ISIN that no other issuer has.
struct Listing {
    isin: String,
}

impl Listing {
    fn resolve(directory: &Directory, issuer: IssuerId, isin: &str) -> anyhow::Result<Self> {
        let instrument = directory.find_instrument(parse_isin(isin)?);
        let listed_issuer = instrument.and_then(|it| directory.get_issuer(it)).unwrap_or(issuer);
        ensure!(listed_issuer == issuer, "{isin} is listed for issuer {listed_issuer}");
        Ok(Self { isin: isin.to_owned() })
    }
}

impl Record for Listing {
    const KEY_NAME: &str = "isin";

    /// A repeated ISIN is unambiguous: it is listed once.
    fn get_key(&self) -> Option<impl Eq + Hash> {
        None::<()>
    }

    fn get_totals(&self) -> Totals {
        Totals::from_row(0, 0)
    }
}

/// An activation does not wait for a suspended member, and a node stops at an event of newer rules.
pub async fn check_member_rules(client: &Client, bic: &str) -> anyhow::Result<()> {
    let Some((BatchId(1..), version)) = find_last_activation(client).await? else { return Ok(()) };
    let directory = DirectoryCache::default().refresh(client).await?;
    let member = resolve_member(&directory, bic)?;
    ensure!(
        !Rules::new(version).has(Capability::MemberRulesReports)
            || !directory.is_suspended(member)
            || client.get_node(member).await?.reported_rules >= version,
        "{bic} has not reported rules {version}, and an older node stops under them; upgrade and \
         start its node first, or pass --force"
    );
    Ok(())
}

pub async fn set_suspended(
    client: &Client,
    bic: &str,
    is_suspended: bool,
    output: Output,
) -> anyhow::Result<()> {
    let member = resolve_member(&*DirectoryCache::default().refresh(client).await?, bic)?;
    client.execute(&Command::SetSuspended { member, is_suspended }).await?;
    output.print(&json!({ "bic": bic, "is_suspended": is_suspended }), || {
        format!("{bic} is {}", if is_suspended { "suspended" } else { "reinstated" })
    })
}
