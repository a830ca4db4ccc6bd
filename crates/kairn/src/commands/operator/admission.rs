//! Who and what is in the directory.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context, bail, ensure};
use kairn_api::load_toml;
use kairn_client::{Client, Directory, DirectoryCache};
use kairn_protocol::{
    AuditorId, Command, IssuerId, Receipt, is_valid_isin, limits::MAX_COMMAND_ITEMS,
};
use kairn_table::Table;
use serde_json::json;

use crate::{
    commands::keygen::AdmissionRequest,
    names::resolve_member,
    output::{Output, format_table},
};

#[derive(Debug, clap::Args)]
pub struct ListInstrumentsArgs {
    #[arg(required_unless_present = "file", value_name = "ISIN")]
    isins: Vec<String>,
    /// A CSV file with the column isin
    #[arg(long)]
    file: Option<PathBuf>,
    /// The id that `admit-issuer` printed. A test network's depository is 1
    #[arg(long, value_name = "ID")]
    issuer: u16,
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

pub async fn revoke_auditor(client: &Client, id: u16, output: Output) -> anyhow::Result<()> {
    client.execute(&Command::RevokeAuditor { auditor: AuditorId(id) }).await?;
    output.print(&json!({ "id": id }), || format!("revoked auditor {id}"))
}

pub async fn list_instruments(
    client: &Client,
    args: ListInstrumentsArgs,
    output: Output,
) -> anyhow::Result<()> {
    let issuer = IssuerId(args.issuer);
    let directory = DirectoryCache::default().refresh(client).await?;
    let mut listing = Listing { issuer, directory: &directory, seen: BTreeSet::new(), new: vec![] };
    args.isins.iter().try_for_each(|isin| listing.add_isin(isin))?;
    if let Some(path) = &args.file {
        let mut table = Table::open(path, &["isin"], &[])?;
        while let Some(row) = table.read_row()? {
            listing.add_isin(row.get_text(0)?).map_err(|error| row.build_error(error))?;
        }
    }
    for (index, isins) in listing.new.chunks(MAX_COMMAND_ITEMS).enumerate() {
        let result =
            client.execute(&Command::ListInstruments { issuer, isins: isins.to_vec() }).await;
        result
            .with_context(|| format!("stopped after {} instruments", index * MAX_COMMAND_ITEMS))?;
    }
    let (listed_count, skipped_count) = (listing.new.len(), listing.seen.len() - listing.new.len());
    output.print(&json!({ "listed_count": listed_count, "skipped_count": skipped_count }), || {
        format!("instruments listed: {listed_count}; listed before: {skipped_count}")
    })
}

struct Listing<'a> {
    issuer: IssuerId,
    directory: &'a Directory,
    seen: BTreeSet<String>,
    /// The ISINs to list, in the order given.
    new: Vec<String>,
}

impl Listing<'_> {
    fn add_isin(&mut self, isin: &str) -> anyhow::Result<()> {
        ensure!(is_valid_isin(isin), "{isin:?} is not an ISIN with a correct check digit");
        let is_first = self.seen.insert(isin.to_owned());
        match self.directory.find_instrument(isin).and_then(|it| self.directory.get_issuer(it)) {
            Some(issuer) => ensure!(issuer == self.issuer, "{isin} is listed for issuer {issuer}"),
            None => self.new.extend(is_first.then(|| isin.to_owned())),
        }
        Ok(())
    }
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
