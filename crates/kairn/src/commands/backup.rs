//! `kairn backup` and `kairn restore`.

use std::path::{Path, PathBuf};

use anyhow::bail;
use kairn_api::{Connector, NetworkConfig, TlsConnector};
use kairn_platform::Environment;
use kairn_protocol::{BatchId, Genesis, ReplicaId};
use kairn_replica::{
    ReplicaConfig,
    backup::{BackupSummary, create_backup, restore_backup, verify_backup},
};
use serde::Serialize;

use crate::{
    output::{Output, format_fields, format_time},
    progress::Progress,
    session::SessionArgs,
};

#[derive(Debug, clap::Args)]
pub struct BackupArgs {
    /// A new or empty directory, or an earlier backup, to which only the new files are copied
    directory: PathBuf,
    /// Copy from this replica [default: the first that succeeds, with the leader last]
    #[arg(long, value_name = "ID")]
    replica: Option<u64>,
    /// Only check the backup in DIRECTORY. It needs no cluster and no key
    #[arg(long, conflicts_with = "replica")]
    verify_only: bool,
    #[command(flatten)]
    session: SessionArgs,
}

#[derive(Debug, clap::Args)]
pub struct RestoreArgs {
    /// The directory that `kairn backup` wrote
    directory: PathBuf,
    /// The replica's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(Serialize)]
struct CopyReport {
    #[serde(flatten)]
    summary: BackupSummary,
    replica: ReplicaId,
    received_bytes: u64,
}

pub fn run_backup(args: BackupArgs, output: Output) -> anyhow::Result<()> {
    let (environment, directory) = (Environment::from_system(), &args.directory);
    let genesis = args.session.network.load_network()?.genesis;
    if args.verify_only {
        let summary =
            crate::block_on(verify_backup(&environment, &genesis, directory, track_progress()))?;
        return output.print(&summary, || format_summary("Verified", directory, &summary));
    }
    let report = crate::block_on(copy_from_any_replica(&environment, &genesis, &args))?;
    output.print(&report, || {
        let CopyReport { summary, replica, received_bytes } = &report;
        let summary = format_summary("Wrote and verified", directory, summary);
        format!("{summary}Copied {received_bytes} bytes from replica {replica}.")
    })
}

async fn copy_from_any_replica(
    environment: &Environment,
    genesis: &Genesis,
    args: &BackupArgs,
) -> anyhow::Result<CopyReport> {
    let client = args.session.create_client("auditor")?;
    // This updates the replica set.
    client.get_directory(u32::MAX, u32::MAX).await?;
    let leader = client.get_status().await?.leader;
    let mut replicas = client.list_replicas();
    replicas.retain(|replica| args.replica.is_none_or(|id| id == replica.id.0));
    // The leader's network is the scarcest.
    replicas.sort_by_key(|replica| Some(replica.id) == leader);
    let connector = TlsConnector::new(client.network_id(), client.key());
    let mut causes = Vec::new();
    for replica in replicas {
        let channel = connector.create_channel(&replica.address, replica.key);
        match create_backup(environment, genesis, channel, &args.directory, track_progress()).await
        {
            Ok((summary, received_bytes)) => {
                return Ok(CopyReport { summary, replica: replica.id, received_bytes });
            }
            Err(error) => causes.push(format!("\n  from replica {}: {error:#}", replica.id)),
        }
    }
    match args.replica.filter(|_| causes.is_empty()) {
        Some(id) => bail!("the network has no replica {id}"),
        None => bail!("the backup failed, and any earlier one is unchanged:{}", causes.concat()),
    }
}

pub fn run_restore(args: RestoreArgs, output: Output) -> anyhow::Result<()> {
    let (environment, config) = (Environment::from_system(), ReplicaConfig::load(&args.config)?);
    let genesis = NetworkConfig::load(&config.network_file)?.genesis;
    let restore =
        restore_backup(&environment, &genesis, &args.directory, &config, track_progress());
    let summary = crate::block_on(restore)?;
    output.print(&summary, || {
        format!(
            "{}If a majority of the replicas is restored, their first start needs \
             `allow_lost_majority = true`; see docs/runbooks.md.",
            format_summary("Restored and verified", &config.data_directory, &summary)
        )
    })
}

fn track_progress() -> impl FnMut(BatchId, BatchId) {
    let mut progress = Progress::start();
    move |batch_id, last_batch| {
        progress.update(batch_id.0, last_batch.0, format!("batch {batch_id} of {last_batch}"))
    }
}

fn format_summary(action: &str, directory: &Path, summary: &BackupSummary) -> String {
    let fields = format_fields([
        ("holds all acknowledged before", format_time(summary.start_time_ms)),
        ("last log index", summary.last_index.to_string()),
        ("trades accepted", summary.accepted_trade_count.to_string()),
        ("last settled batch", summary.settled_batch.to_string()),
        ("settlement digest", summary.settled_digest.to_string()),
    ]);
    format!("{action} {}.\n{fields}", directory.display())
}
