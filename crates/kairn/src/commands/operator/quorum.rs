//! The operator's quorum: showing it, replacing it, and approving a command.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use kairn_api::load_key;
use kairn_client::Client;
use kairn_protocol::{Capability, Command, PublicKey, Quorum, Rules};
use serde_json::json;

use super::{
    proposal::{Proposal, ProposalFile},
    rules::require_capability,
};
use crate::{exit::UsageError, output::Output, session::SessionArgs};

#[derive(Debug, clap::Args)]
pub struct SetQuorumArgs {
    /// The public keys of all officers, as `kairn keygen` printed them
    #[arg(required = true, value_name = "PUBLIC_KEY")]
    keys: Vec<PublicKey>,
    /// How many officers must approve each command. It must be less than their number
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    threshold: u8,
    /// Also replace the operator's own key, as after its loss
    #[arg(long, value_name = "PUBLIC_KEY")]
    operator_key: Option<PublicKey>,
}

#[derive(Debug, clap::Args)]
pub struct ApproveArgs {
    /// The file that --proposal wrote
    file: PathBuf,
    /// Show the command, and do not approve it
    #[arg(long)]
    dry_run: bool,
}

/// Returns a client that takes its approvals from `path`, if the operator has a quorum or `sets_quorum`.
pub async fn attach_proposal(
    client: &Client,
    path: Option<&Path>,
    sets_quorum: bool,
) -> anyhow::Result<Client> {
    let network = client.get_network().await?;
    let view = match Rules::new(network.rules_version).has(Capability::AssetServicing) {
        true => client.get_quorum().await?,
        false => Default::default(),
    };
    if view.quorum.threshold == 0 && !sets_quorum {
        // The command would apply at once, where the user expects only a file.
        ensure!(path.is_none(), "the operator has no quorum, so omit --proposal");
        return Ok(client.clone());
    }
    Ok(client.with_approver(Arc::new(ProposalFile {
        path: path.map(Path::to_owned),
        network_id: client.network_id(),
        history_epoch: network.epochs.last().context("the network has no history epoch")?.id,
        view,
        sent_digest: Default::default(),
    })))
}

fn print_quorum(quorum: &Quorum, output: Output) -> anyhow::Result<()> {
    output.print(quorum, || match quorum.threshold {
        0 => "the operator has no quorum, so its key acts alone".to_owned(),
        threshold => {
            let keys = Vec::from_iter(quorum.keys.iter().map(PublicKey::to_string));
            format!("each command needs {threshold} of these officers:\n{}", keys.join("\n"))
        }
    })
}

pub async fn show_quorum(client: &Client, output: Output) -> anyhow::Result<()> {
    require_capability(client, Capability::AssetServicing).await?;
    print_quorum(&client.get_quorum().await?.quorum, output)
}

pub async fn set_quorum(
    client: &Client,
    args: SetQuorumArgs,
    output: Output,
) -> anyhow::Result<()> {
    require_capability(client, Capability::AssetServicing).await?;
    let SetQuorumArgs { keys, threshold, operator_key } = args;
    ensure!(
        usize::from(threshold) < keys.len(),
        "--threshold {threshold} must be less than the {} keys, or the loss of one is fatal",
        keys.len()
    );
    let quorum = Quorum { threshold, keys };
    client.execute(&Command::SetQuorum { quorum: quorum.clone(), operator_key }).await?;
    print_quorum(&quorum, output)
}

/// It needs neither the network nor its file.
pub fn approve_proposal(
    args: ApproveArgs,
    session: &SessionArgs,
    output: Output,
) -> anyhow::Result<()> {
    let mut proposal = Proposal::load(&args.file)?;
    proposal.check_approvals()?;
    if !args.dry_run {
        let key_file =
            session.key.as_ref().ok_or(UsageError("pass the officer's key with --key"))?;
        proposal.add_approval(&load_key(key_file)?);
        proposal.save(&args.file)?;
    }
    let Proposal { network_id, command, approvals, .. } = &proposal;
    let officers = Vec::from_iter(approvals.keys());
    let result = json!({ "network_id": network_id, "command": command, "approved_by": officers });
    output.print(&result, || format!("{result:#}"))
}
