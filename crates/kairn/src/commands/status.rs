//! `kairn status`: asks every replica for its own state.

use std::time::Duration;

use anyhow::bail;
use futures::future::join_all;
use kairn_client::{Client, ClientError};
use kairn_protocol::{NetworkId, ReplicaId, ReplicaStatus};
use serde::Serialize;

use crate::{
    output::{Output, format_fields, format_flag, format_optional, format_table, format_time},
    session::SessionArgs,
};

/// A replica that is slower than this is reported as unreachable.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    session: SessionArgs,
}

#[derive(Serialize)]
pub struct NetworkStatus {
    network_id: NetworkId,
    /// Whether a majority of the replicas serves.
    is_available: bool,
    pub replicas: Vec<ReplicaEntry>,
}

#[derive(Serialize)]
pub struct ReplicaEntry {
    pub id: ReplicaId,
    address: String,
    pub status: Option<ReplicaStatus>,
    error: Option<String>,
}

impl ReplicaEntry {
    pub fn is_serving(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.is_serving)
    }
}

pub fn run(args: StatusArgs, output: Output) -> anyhow::Result<()> {
    let status =
        crate::block_on(async { collect_status(&args.session.create_client("operator")?).await })?;
    output.print(&status, || format_status(&status))?;
    if !status.is_available {
        bail!("no majority of the {} replicas is serving", status.replicas.len());
    }
    Ok(())
}

pub async fn collect_status(client: &Client) -> anyhow::Result<NetworkStatus> {
    let client = &client.with_timeout(REPLICA_TIMEOUT);
    // This updates the replica set. Without a majority, that of the network file is shown.
    match client.get_directory(u32::MAX, u32::MAX).await {
        Ok(_) | Err(ClientError::Unavailable { .. }) => {}
        Err(error) => return Err(error.into()),
    }
    let replicas = join_all(client.list_replicas().into_iter().map(|replica| async move {
        let result = client.with_replica(replica.id).get_status().await;
        let error = result.as_ref().err().map(|error| match error {
            ClientError::Unavailable { cause } => cause.clone(),
            error => error.to_string(),
        });
        ReplicaEntry { id: replica.id, address: replica.address, status: result.ok(), error }
    }))
    .await;
    let serving = replicas.iter().filter(|replica| replica.is_serving());
    let is_available = serving.count() > replicas.len() / 2;
    Ok(NetworkStatus { network_id: client.network_id(), is_available, replicas })
}

fn format_status(network: &NetworkStatus) -> String {
    let mut fields = vec![("network", network.network_id.to_string())];
    let statuses = network.replicas.iter().flat_map(|replica| &replica.status);
    if let Some(newest) = statuses.max_by_key(|status| status.applied_index) {
        let pipeline = newest.pipeline;
        let close = match pipeline.next_close_ms {
            Some(time_ms) => format!("closes at {}", format_time(time_ms)),
            None => "not scheduled; run `kairn operator schedule`".to_owned(),
        };
        let (accepted, settled) = (newest.accepted_trade_count, newest.settled_trade_count);
        fields.extend([
            ("collecting", format!("batch {}, {close}", pipeline.collecting_batch())),
            ("last frozen", format!("batch {}", pipeline.last_frozen)),
            ("last settled", format!("batch {}", pipeline.last_settled)),
            ("trades", format!("{accepted} accepted, {settled} settled")),
        ]);
    }
    let rows = network.replicas.iter().map(|replica| {
        let format_cell = |get_text: fn(&ReplicaStatus) -> String| {
            format_optional(replica.status.as_ref().map(get_text))
        };
        let role = replica.status.as_ref().map(|it| format!("{:?}", it.role).to_lowercase());
        [
            replica.id.to_string(),
            replica.address.clone(),
            role.unwrap_or_else(|| "unreachable".to_owned()),
            format_cell(|it| format_flag(it.is_serving)),
            format_cell(|it| it.term.to_string()),
            format_cell(|it| it.applied_index.to_string()),
            format_cell(|it| it.pipeline.last_settled.to_string()),
            format_cell(|it| format!("{:.12}", it.settled_digest)),
            format_cell(|it| it.version.clone()),
        ]
    });
    let headers = [
        ">replica", "address", "role", "serving", ">term", ">applied", ">settled", "digest",
        "version",
    ];
    let errors: Vec<_> = network.replicas.iter().filter_map(|it| it.error.as_deref()).collect();
    [format_fields(fields), format_table(headers, rows), errors.join("\n")].join("\n")
}
