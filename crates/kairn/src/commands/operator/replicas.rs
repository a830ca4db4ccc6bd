//! Changes of the replica set.

use std::{path::Path, time::Duration};

use anyhow::{Context, bail, ensure};
use kairn_api::{NetworkConfig, validate_address};
use kairn_client::{Client, ClientError};
use kairn_protocol::{Command, PublicKey, ReplicaId, ReplicaInfo};
use serde_json::json;

use super::replica_guards::{HistoryGuard, MajorityGuard, ReplicaSet};
use crate::{
    commands::status::{collect_status, fetch_replicas},
    exit::DefiniteFailure,
    output::{Output, format_table},
    session::SessionArgs,
};

const REMOVAL_TIMEOUT: Duration = Duration::from_secs(30);
const REMOVAL_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub struct AddReplicaArgs {
    /// The new replica's id. The id of a removed replica cannot be used again
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    id: u64,
    /// The new replica's public key, as `kairn keygen` printed it
    #[arg(long)]
    public_key: PublicKey,
    /// Where the other nodes reach it
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    address: String,
    #[command(flatten)]
    guard: MajorityGuard,
}

#[derive(Debug, clap::Args)]
pub struct RemoveReplicaArgs {
    /// The replica to remove
    id: u64,
    #[command(flatten)]
    guard: MajorityGuard,
    #[command(flatten)]
    history_guard: HistoryGuard,
}

#[derive(Debug, clap::Args)]
pub struct ReplaceReplicaArgs {
    /// The replica to remove
    old_id: u64,
    #[command(flatten)]
    new: AddReplicaArgs,
    #[command(flatten)]
    history_guard: HistoryGuard,
}

fn parse_address(text: &str) -> Result<String, String> {
    validate_address(text).map(|()| text.to_owned())
}

impl AddReplicaArgs {
    fn to_replica_info(&self) -> ReplicaInfo {
        ReplicaInfo { id: ReplicaId(self.id), key: self.public_key, address: self.address.clone() }
    }
}

pub async fn add_replica(
    client: &Client,
    args: AddReplicaArgs,
    output: Output,
) -> anyhow::Result<()> {
    let new = args.to_replica_info();
    args.guard.check_change(&ReplicaSet::fetch(client).await?, None, Some(&new))?;
    client.execute_exclusively(&Command::AddReplica(new)).await?;
    print_replicas(client, output).await
}

pub async fn remove_replica(
    client: &Client,
    args: RemoveReplicaArgs,
    output: Output,
) -> anyhow::Result<()> {
    let (replica, set) = (ReplicaId(args.id), ReplicaSet::fetch(client).await?);
    if !set.is_removed(replica) {
        let resulting_count = args.guard.check_change(&set, Some(replica), None)?;
        args.history_guard.check_removal(&set.status.replicas, replica, resulting_count)?;
        client.execute_exclusively(&Command::RemoveReplica { replica }).await?;
    }
    wait_for_removal(client, replica).await?;
    print_replicas(client, output).await
}

/// Raft follows the ledger's replica set with a delay. Until then the key of `removed` is valid, and
/// if that replica stopped, the loss of one more could leave no majority.
async fn wait_for_removal(client: &Client, removed: ReplicaId) -> anyhow::Result<()> {
    let poll_replicas = async {
        loop {
            let replicas = collect_status(client).await.context("the change was applied")?.replicas;
            let serving = replicas.iter().filter(|replica| replica.is_caught_up());
            let voter_sets: Vec<_> =
                serving.flat_map(|it| &it.status).map(|it| &it.voters).collect();
            if voter_sets.len() > replicas.len() / 2
                && voter_sets.iter().all(|it| !it.is_empty() && !it.contains(&removed))
            {
                return Ok(());
            }
            tokio::time::sleep(REMOVAL_POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(REMOVAL_TIMEOUT, poll_replicas).await.ok().with_context(|| {
        format!(
            "replica {removed} was removed, but still votes after {REMOVAL_TIMEOUT:?}, so its key is \
             still valid; keep it running, start the others and any added one, and repeat this command"
        )
    })?
}

/// The removal goes first: the other order would count two absent replicas against the majority.
/// A repetition continues after the last step that has applied.
pub async fn replace_replica(
    client: &Client,
    ReplaceReplicaArgs { old_id, new: args, history_guard }: ReplaceReplicaArgs,
    output: Output,
) -> anyhow::Result<()> {
    let (old, new) = (ReplicaId(old_id), args.to_replica_info());
    let set = ReplicaSet::fetch(client).await?;
    if !set.is_replaced(old, &new) {
        let removed = Some(old).filter(|_| !set.is_removed(old));
        let resulting_count = args.guard.check_change(&set, removed, Some(&new))?;
        history_guard.check_removal(&set.status.replicas, old, resulting_count)?;
        ensure!(!set.is_removed(new.id), "--id must be new, but replica {} was removed", new.id);
        ensure!(new.key.is_valid(), "--public-key {} is not a valid Ed25519 public key", new.key);
        for replica in &set.replicas {
            ensure!(
                replica.id != new.id && replica.key != new.key,
                "--id and --public-key must be new, but replica {} has one of them",
                replica.id
            );
        }
        if let Some(replica) = removed {
            client.execute_exclusively(&Command::RemoveReplica { replica }).await?;
        }
        let result = client.execute_exclusively(&Command::AddReplica(new)).await;
        if let Err(ClientError::Rejected(rejection)) = result {
            bail!(DefiniteFailure(format!(
                "replica {old} was removed, but its successor was rejected: {rejection}; correct \
                 that, and repeat this command to finish"
            )));
        }
        if let Err(ClientError::NotApproved(cause)) = result {
            bail!(DefiniteFailure(format!(
                "replica {old} was removed, and its successor is {cause}"
            )));
        }
        result
            .with_context(|| format!("replica {old} was removed; repeat this command to finish"))?;
    }
    wait_for_removal(client, old).await?;
    print_replicas(client, output).await
}

async fn print_replicas(client: &Client, output: Output) -> anyhow::Result<()> {
    let replicas = fetch_replicas(client).await.context("the change was applied")?;
    output.print(&replicas, || {
        let rows =
            replicas.iter().map(|it| [it.id.to_string(), it.address.clone(), it.key.to_string()]);
        format_table([">replica", "address", "key"], rows)
            + "\nDistribute the file that `kairn operator export-network FILE` writes."
    })
}

pub async fn export_network(
    client: &Client,
    session: &SessionArgs,
    file: &Path,
    output: Output,
) -> anyhow::Result<()> {
    let genesis = session.network.load_network()?.genesis;
    ensure!(
        !file.exists() || NetworkConfig::load(file).is_ok_and(|old| old.genesis == genesis),
        "{} exists, and is not a network.toml of this network",
        file.display()
    );
    let network = NetworkConfig { genesis, replicas: fetch_replicas(client).await? };
    if let Some(replica) = network.replicas.iter().find(|replica| replica.address.is_empty()) {
        bail!(
            "neither the ledger nor network.toml has the address of replica {}; use a network.toml \
             that lists it, such as the one from the time of a restored backup",
            replica.id
        );
    }
    network.save(file)?;
    output.print(&json!({ "network_file": file, "replicas": network.replicas }), || {
        format!("wrote {} with {} replicas", file.display(), network.replicas.len())
    })
}
