//! Admits, drains and removes gateways.

use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::{join_all, select_ok};
use kairn_api::validate_address;
use kairn_client::Client;
use kairn_protocol::{Answer, Command, GatewayId, GatewayInfo, GatewayView, PublicKey, Query};
use serde_json::json;

use crate::output::Output;

const REPLICA_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Subcommand)]
pub enum GatewayCommand {
    /// Admit a gateway. For one with the same id and key, change its address and end its draining
    #[command(name = "add-gateway")]
    Add {
        #[arg(long)]
        id: u16,
        /// The gateway's public key, which `kairn keygen` printed
        #[arg(long)]
        public_key: PublicKey,
        /// Where members connect
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
    },
    /// Move a gateway's members to the other gateways
    #[command(name = "drain-gateway")]
    Drain { id: u16 },
    /// Remove a gateway, and revoke its key
    #[command(name = "remove-gateway")]
    Remove { id: u16 },
}

pub async fn run(client: &Client, command: GatewayCommand, output: Output) -> anyhow::Result<()> {
    let (id, verb, command) = match command {
        GatewayCommand::Add { id, public_key: key, address } => {
            validate_address(&address).map_err(anyhow::Error::msg)?;
            let info = GatewayInfo { id: GatewayId(id), key, address, is_draining: false };
            (id, "admitted", Command::SetGateway(info))
        }
        GatewayCommand::Drain { id } => {
            let gateway =
                list_current_gateways(client).await?.into_iter().find(|it| it.info.id.0 == id);
            let info = gateway.with_context(|| format!("no replica lists gateway {id}"))?.info;
            (id, "draining", Command::SetGateway(GatewayInfo { is_draining: true, ..info }))
        }
        GatewayCommand::Remove { id } => {
            (id, "removed", Command::RemoveGateway { gateway: GatewayId(id) })
        }
    };
    super::rules::require_capability(client, kairn_protocol::Capability::Gateways).await?;
    client.execute(&command).await?;
    output.print(&json!({ "id": id }), || format!("{verb} gateway {id}"))
}

/// Unlike [`list_gateways`], it is linearizable. Draining a gateway that was removed would admit it again.
async fn list_current_gateways(client: &Client) -> anyhow::Result<Vec<GatewayView>> {
    let queries = client.list_replicas().into_iter().map(|replica| {
        Box::pin(async move {
            let client = client.with_replica(replica.id);
            client.get_identity().await?;
            match client.query(&Query::Gateways).await? {
                Answer::Gateways(views) => Ok(views),
                _ => bail!("the replica answered another query"),
            }
        })
    });
    Ok(select_ok(queries).await?.0)
}

/// Returns the gateways that any replica lists, each with a status if any replica has one.
pub async fn list_gateways(client: &Client) -> Vec<GatewayView> {
    let client = client.with_timeout(REPLICA_TIMEOUT);
    let queries = (client.list_replicas().into_iter())
        .map(async |replica| client.with_replica(replica.id).query(&Query::Gateways).await);
    let mut gateways = Vec::new();
    for answer in join_all(queries).await {
        if let Ok(Answer::Gateways(views)) = answer {
            gateways.extend(views);
        }
    }
    gateways.sort_by_key(|it| (it.info.id, it.status.is_none()));
    gateways.dedup_by_key(|it| it.info.id);
    gateways
}
