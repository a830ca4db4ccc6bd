//! Changes of the replica set.

use std::{path::Path, time::Duration};

use anyhow::{Context, ensure};
use kairn_api::{NetworkConfig, validate_address};
use kairn_client::Client;
use kairn_protocol::{
    BatchId, Command, PublicKey, ReplicaId, ReplicaInfo, count_copies, partition_batches,
};
use serde_json::json;

use crate::{
    commands::status::{ReplicaEntry, collect_status},
    output::{Output, format_table},
    session::SessionArgs,
};

const REMOVAL_TIMEOUT: Duration = Duration::from_secs(30);
const REMOVAL_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub struct AddReplicaArgs {
    /// The new replica's id. The id of a removed replica cannot be used again
    #[arg(long)]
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

#[derive(Debug, clap::Args)]
struct MajorityGuard {
    /// Proceed even if the replicas that serve now would be no majority afterwards, which stops
    /// settlement until more of them serve
    #[arg(long)]
    force: bool,
}

#[derive(Debug, clap::Args)]
struct HistoryGuard {
    /// Proceed even if the removed replica may have history that no majority of the resulting
    /// replicas has. History that only it has is then lost
    #[arg(long)]
    allow_history_loss: bool,
}

fn parse_address(text: &str) -> Result<String, String> {
    validate_address(text).map(|()| text.to_owned())
}

impl AddReplicaArgs {
    fn to_replica_info(&self) -> ReplicaInfo {
        ReplicaInfo { id: ReplicaId(self.id), key: self.public_key, address: self.address.clone() }
    }
}

impl MajorityGuard {
    /// Returns the resulting number of replicas.
    fn check_change(
        &self,
        replicas: &[ReplicaEntry],
        removed: Option<ReplicaId>,
        added: Option<ReplicaId>,
    ) -> anyhow::Result<usize> {
        let replicas: Vec<_> = replicas.iter().filter(|it| Some(it.id) != removed).collect();
        let is_growing = added.is_some_and(|id| replicas.iter().all(|replica| replica.id != id));
        let replica_count = replicas.len() + usize::from(is_growing);
        let serving_count = replicas.iter().filter(|replica| replica.is_caught_up()).count();
        ensure!(
            self.force || serving_count > replica_count / 2,
            "only {serving_count} of the resulting {replica_count} replicas serve now, which is no \
             majority; repair a replica first, or pass --force"
        );
        Ok(replica_count)
    }
}

impl HistoryGuard {
    /// A removed replica that does not answer may have any batch. A remaining one counts only once
    /// it has caught up, because it may have missed a restore.
    fn check_removal(
        &self,
        replicas: &[ReplicaEntry],
        removed: ReplicaId,
        resulting_count: usize,
    ) -> anyhow::Result<()> {
        let Some(entry) = replicas.iter().find(|it| it.id == removed) else { return Ok(()) };
        let others = replicas.iter().filter(|it| it.id != removed && it.is_caught_up());
        let remaining: Vec<_> = others.flat_map(|it| &it.storage).collect();
        let all: Vec<_> = replicas.iter().flat_map(|it| &it.storage).collect();
        let settled = replicas.iter().flat_map(|it| &it.status).map(|it| it.pipeline.last_settled);
        for batches in partition_batches(&all, settled.max().unwrap_or_default()) {
            let (first, last) = (BatchId(batches.start), batches.end - 1);
            let copy_count = count_copies(&remaining, first);
            let is_needed = copy_count <= resulting_count as u64 / 2
                && entry.storage.as_ref().is_none_or(|storage| storage.has_copy(first));
            ensure!(
                self.allow_history_loss || !is_needed,
                "without replica {removed}, only {copy_count} of the resulting {resulting_count} \
                 replicas report the history of batches {first} to {last}; wait until `kairn status` \
                 shows a majority of copies on the others, or pass --allow-history-loss"
            );
        }
        Ok(())
    }
}

pub async fn add_replica(
    client: &Client,
    args: AddReplicaArgs,
    output: Output,
) -> anyhow::Result<()> {
    let replicas = collect_status(client).await?.replicas;
    args.guard.check_change(&replicas, None, Some(ReplicaId(args.id)))?;
    client.execute(&Command::AddReplica(args.to_replica_info())).await?;
    print_replicas(client, output).await
}

pub async fn remove_replica(
    client: &Client,
    args: RemoveReplicaArgs,
    output: Output,
) -> anyhow::Result<()> {
    let replica = ReplicaId(args.id);
    let replicas = collect_status(client).await?.replicas;
    let resulting_count = args.guard.check_change(&replicas, Some(replica), None)?;
    args.history_guard.check_removal(&replicas, replica, resulting_count)?;
    client.execute(&Command::RemoveReplica { replica }).await?;
    let result = tokio::time::timeout(REMOVAL_TIMEOUT, wait_for_removal(client, replica)).await;
    result.ok().with_context(|| {
        format!(
            "replica {replica} was removed, but still votes after {REMOVAL_TIMEOUT:?}; keep it \
             running until `kairn status --json` lists it among no serving replica's voters"
        )
    })??;
    print_replicas(client, output).await
}

/// Raft follows the ledger's replica set with a delay. If `removed` stopped before that, the loss of
/// one more replica could leave no majority.
async fn wait_for_removal(client: &Client, removed: ReplicaId) -> anyhow::Result<()> {
    loop {
        let replicas = collect_status(client).await.context("the change was applied")?.replicas;
        let statuses = replicas.iter().filter_map(|replica| replica.status.as_ref());
        if statuses.filter(|status| status.confirms_removal(removed)).count() > replicas.len() / 2 {
            return Ok(());
        }
        tokio::time::sleep(REMOVAL_POLL_INTERVAL).await;
    }
}

/// The removal goes first: the other order would count two absent replicas against the majority.
pub async fn replace_replica(
    client: &Client,
    ReplaceReplicaArgs { old_id, new: args, history_guard }: ReplaceReplicaArgs,
    output: Output,
) -> anyhow::Result<()> {
    let (old, new) = (ReplicaId(old_id), args.to_replica_info());
    let replicas = collect_status(client).await?.replicas;
    let resulting_count = args.guard.check_change(&replicas, Some(old), Some(new.id))?;
    history_guard.check_removal(&replicas, old, resulting_count)?;
    for replica in client.list_replicas() {
        ensure!(
            replica.id != new.id && replica.key != new.key,
            "--id and --public-key must be new, but replica {} has one of them",
            replica.id
        );
    }
    client.execute(&Command::RemoveReplica { replica: old }).await?;
    let result = client.execute(&Command::AddReplica(new)).await;
    result.with_context(|| format!("replica {old} was removed; finish with `add-replica`"))?;
    print_replicas(client, output).await
}

async fn fetch_replicas(client: &Client) -> anyhow::Result<Vec<ReplicaInfo>> {
    client.get_directory(u32::MAX, u32::MAX).await?;
    Ok(client.list_replicas())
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
    network.save(file)?;
    output.print(&json!({ "network_file": file, "replicas": network.replicas }), || {
        format!("wrote {} with {} replicas", file.display(), network.replicas.len())
    })
}
