//! `kairn asset`: an issuer lists its instruments, names their paying agent, and blocks or retires them.

use std::collections::BTreeSet;

use anyhow::{bail, ensure};
use kairn_client::{Client, ClientError, DirectoryCache};
use kairn_protocol::{
    AssetAction, Capability, Command, InstrumentStatus, InstrumentView, IssuerId, Principal,
    Receipt, limits::MAX_SERVICED_ASSETS,
};
use serde_json::json;

use super::operator::{
    admission::{IsinArgs, list_instruments},
    rules::require_capability,
};
use crate::{
    exit::DefiniteFailure,
    names::{resolve_asset, resolve_member},
    output::{Output, format_fields, format_list, format_optional},
    session::{SessionArgs, choose_issuer_role},
};

#[derive(Debug, clap::Args)]
pub struct AssetArgs {
    #[command(subcommand)]
    command: AssetCommand,
    #[command(flatten)]
    session: SessionArgs,
}

#[derive(Debug, clap::Subcommand)]
enum AssetCommand {
    /// List new instruments of this issuer
    List(IsinArgs),
    /// Show an instrument's issuer, status and paying agent. Any admitted key may
    Show { isin: String },
    /// Name the member that may read the holders and pay distributions
    #[command(group = clap::ArgGroup::new("agent").required(true))]
    PayingAgent {
        #[command(flatten)]
        assets: AssetNames,
        #[arg(long, value_name = "BIC", group = "agent")]
        member: Option<String>,
        /// Remove the paying agent
        #[arg(long, group = "agent")]
        none: bool,
    },
    /// Record the holders after the collecting batch, for `kairn holders --batch`
    Record(AssetNames),
    /// Keep the instruments' trades out of the collecting batch and all later ones, and record the holders after it
    Block(AssetNames),
    /// Let the trades of blocked instruments settle again
    Unblock(AssetNames),
    /// Cancel the instruments' pending trades, and reject new trades and deposits. It cannot be undone
    Retire(AssetNames),
}

#[derive(Debug, clap::Args)]
struct AssetNames {
    /// Up to 1,024 ISINs. `record` also takes the currency code
    #[arg(required = true, value_name = "ASSET")]
    names: Vec<String>,
}

pub fn run(args: AssetArgs, output: Output) -> anyhow::Result<()> {
    let role = match &args.command {
        AssetCommand::Record(assets) => choose_issuer_role(&assets.names[0]),
        _ => "depository",
    };
    crate::block_on(async {
        let client = args.session.create_client(role)?.bind_to_current_state().await?;
        require_capability(&client, Capability::AssetServicing).await?;
        let (assets, action) = match args.command {
            AssetCommand::List(isins) => {
                return list_instruments(&client, get_issuer(&client).await?, isins, output).await;
            }
            AssetCommand::Show { isin } => return show_instrument(&client, &isin, output).await,
            AssetCommand::PayingAgent { assets, member, .. } => {
                let directory = DirectoryCache::default().refresh(&client).await?;
                let agent = member.map(|bic| resolve_member(&directory, &bic)).transpose()?;
                (assets, AssetAction::SetPayingAgent(agent))
            }
            AssetCommand::Record(assets) => (assets, AssetAction::RecordHolders),
            AssetCommand::Block(assets) => {
                (assets, AssetAction::SetStatus(InstrumentStatus::Blocked))
            }
            AssetCommand::Unblock(assets) => {
                (assets, AssetAction::SetStatus(InstrumentStatus::Active))
            }
            AssetCommand::Retire(assets) => {
                (assets, AssetAction::SetStatus(InstrumentStatus::Retired))
            }
        };
        apply_action(&client, action, &assets.names, output).await
    })
}

async fn get_issuer(client: &Client) -> anyhow::Result<IssuerId> {
    match client.get_principal().await? {
        Principal::Issuer(issuer) => Ok(issuer),
        principal => {
            bail!("this command needs an issuer's key, and the key is that of {principal}")
        }
    }
}

async fn show_instrument(client: &Client, isin: &str, output: Output) -> anyhow::Result<()> {
    let cache = DirectoryCache::default();
    let asset = resolve_asset(&*cache.refresh(client).await?, isin)?;
    let InstrumentView { status, paying_agent } = client.get_instrument(asset).await?;
    let directory = cache.refresh(client).await?;
    let (issuer, agent) =
        (directory.get_issuer(asset), paying_agent.and_then(|it| directory.get_bic(it)));
    output.print(
        &json!({ "asset": isin, "issuer": issuer, "status": status, "paying_agent": agent }),
        || {
            format_fields([
                ("issuer", format_optional(issuer)),
                ("status", status.to_string()),
                ("paying agent", format_optional(agent)),
            ])
        },
    )
}

async fn apply_action(
    client: &Client,
    action: AssetAction,
    names: &[String],
    output: Output,
) -> anyhow::Result<()> {
    get_issuer(client).await?;
    let directory = DirectoryCache::default().refresh(client).await?;
    let assets = names.iter().map(|name| resolve_asset(&directory, name));
    let assets = Vec::from_iter(assets.collect::<anyhow::Result<BTreeSet<_>>>()?);
    ensure!(
        assets.len() <= MAX_SERVICED_ASSETS,
        "got {} assets, expected at most {MAX_SERVICED_ASSETS}",
        assets.len()
    );
    let batch_id = match client.execute(&Command::ServiceAssets { action, assets }).await {
        Err(ClientError::Rejected(rejection)) => {
            bail!(DefiniteFailure(
                rejection.describe(|asset| directory.get_asset_name(asset), None)
            ))
        }
        result => match result? {
            Receipt::Effective { batch_id } => batch_id,
            receipt => bail!("the command was applied with the unexpected receipt {receipt:?}"),
        },
    };
    let record_text = format!("the holders are recorded once batch {batch_id} has settled");
    let text = match action {
        AssetAction::RecordHolders => record_text,
        AssetAction::SetPayingAgent(agent) => {
            format!(
                "the paying agent is {}",
                agent.and_then(|it| directory.get_bic(it)).unwrap_or("removed")
            )
        }
        AssetAction::SetStatus(InstrumentStatus::Blocked) => {
            format!("blocked from batch {batch_id}; {record_text}")
        }
        AssetAction::SetStatus(status) => format!("{status} from batch {batch_id}"),
    };
    output.print(&json!({ "assets": names, "batch_id": batch_id }), || {
        format!("{}: {text}", format_list(names))
    })
}
