//! `kairn backup` and `kairn restore`.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::bail;
use kairn_api::{Connector, NetworkConfig, TlsConnector};
use kairn_client::Client;
use kairn_platform::Environment;
use kairn_protocol::{Answer, BatchId, Genesis, Problem, Query, ReplicaId};
use kairn_replica::{
    ReplicaConfig,
    backup::{
        BackupSummary, ReplicaUnavailable, allow_lost_majority, create_backup, restore_backup,
        verify_backup,
    },
};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::status::query_replicas;
use crate::{
    output::{Output, format_fields, format_time},
    progress::Progress,
    session::SessionArgs,
};

/// The signers follow a change of the replicas two batches later.
const SIGNER_CHANGE_TIMEOUT: Duration = Duration::from_secs(60);
const SIGNER_POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const FORMER_SIGNERS_WARNING: &str = "the change of replicas is incomplete, so a restore of this backup \
    needs the keys of a majority of the former replicas; repeat it once two more batches have settled";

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
    #[arg(required_unless_present = "allow_lost_majority")]
    directory: Option<PathBuf>,
    /// The replica's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Let the replica start once although a majority of disks is lost, and acknowledged trades may
    /// be too. Without DIRECTORY, its data stays as it is
    #[arg(long)]
    allow_lost_majority: bool,
}

#[derive(Serialize)]
struct CopyReport {
    #[serde(flatten)]
    summary: BackupSummary,
    replica: ReplicaId,
    received_bytes: u64,
    warning: Option<&'static str>,
}

#[derive(Serialize)]
struct RestoreReport {
    #[serde(flatten)]
    summary: Option<BackupSummary>,
    is_lost_majority_allowed: bool,
}

pub fn run_backup(args: BackupArgs, output: Output) -> anyhow::Result<()> {
    let (environment, directory) = (Environment::from_system(), &args.directory);
    let genesis = args.session.network.load_network()?.genesis;
    if args.verify_only {
        let summary = crate::block_on(verify_backup(
            &environment,
            &genesis,
            directory,
            track_progress(output),
        ))?;
        return output.print(&summary, || format_summary("Verified", directory, &summary));
    }
    let report = crate::block_on(copy_from_any_replica(&environment, &genesis, &args, output))?;
    output.print(&report, || {
        let CopyReport { summary, replica, received_bytes, .. } = &report;
        let summary = format_summary("Wrote and verified", directory, summary);
        format!("{summary}Copied {received_bytes} bytes from replica {replica}.")
    })
}

async fn copy_from_any_replica(
    environment: &Environment,
    genesis: &Genesis,
    args: &BackupArgs,
    output: Output,
) -> anyhow::Result<CopyReport> {
    let client = args.session.create_client("auditor")?;
    // This updates the replica set.
    client.get_directory(u32::MAX, u32::MAX).await?;
    let warning = (!wait_for_current_signers(&client).await).then_some(FORMER_SIGNERS_WARNING);
    if let Some(warning) = warning {
        output.print_notice(&format!("warning: {warning}"));
    }
    let leader = client.get_status().await?.leader;
    let mut replicas = client.list_replicas();
    replicas.retain(|replica| args.replica.is_none_or(|id| id == replica.id.0));
    // The leader's network is the scarcest.
    replicas.sort_by_key(|replica| Some(replica.id) == leader);
    let connector = TlsConnector::new(client.network_id(), client.key());
    let (mut causes, mut retry_start) = (BTreeMap::new(), None);
    loop {
        for replica in std::mem::take(&mut replicas) {
            let channel = connector.create_channel(&replica.address, replica.key);
            match create_backup(
                environment,
                genesis,
                channel,
                &args.directory,
                track_progress(output),
            )
            .await
            {
                Ok((summary, received_bytes)) => {
                    return Ok(CopyReport {
                        summary,
                        replica: replica.id,
                        received_bytes,
                        warning,
                    });
                }
                Err(error) => {
                    causes
                        .insert(replica.id, format!("\n  from replica {}: {error:#}", replica.id));
                    replicas.extend(error.is::<ReplicaUnavailable>().then_some(replica));
                }
            }
        }
        if replicas.is_empty()
            || retry_start.is_some_and(|it: Instant| it.elapsed() >= client.timeout())
        {
            break;
        }
        retry_start.get_or_insert_with(|| {
            output.print_notice("waiting for a replica that can begin the backup");
            Instant::now()
        });
        sleep(RETRY_INTERVAL).await;
    }
    let causes = String::from_iter(causes.into_values());
    match args.replica.filter(|_| causes.is_empty()) {
        Some(id) => bail!("the network has no replica {id}"),
        None => bail!("the backup failed, and any earlier one is unchanged:{causes}"),
    }
}

/// A backup keeps the signers of its time, and a restore needs a majority of their keys. It is taken
/// with the former signers only if no batch settles in time, and then this returns false.
async fn wait_for_current_signers(client: &Client) -> bool {
    let deadline = Instant::now() + SIGNER_CHANGE_TIMEOUT;
    while let problems = fetch_problems(client).await
        && has_problem(&problems, ["signers_changing", "no_signer_majority"])
    {
        if problems.iter().any(|problem| problem.is_outage) || Instant::now() >= deadline {
            return false;
        }
        sleep(SIGNER_POLL_INTERVAL).await;
    }
    true
}

fn has_problem(problems: &[Problem], codes: [&str; 2]) -> bool {
    problems.iter().any(|problem| codes.contains(&&*problem.code))
}

/// Asks every replica only if the first does not serve, and so reports nothing about the signers.
async fn fetch_problems(client: &Client) -> Vec<Problem> {
    match client.query(&Query::Problems).await {
        Ok(Answer::Problems(problems))
            if has_problem(&problems, ["not_serving", "no_majority"]) =>
        {
            query_replicas(client, client.list_replicas()).await.problems
        }
        Ok(Answer::Problems(problems)) => problems,
        _ => Vec::new(),
    }
}

pub fn run_restore(args: RestoreArgs, output: Output) -> anyhow::Result<()> {
    let (environment, config) = (Environment::from_system(), ReplicaConfig::load(&args.config)?);
    let genesis = NetworkConfig::load(&config.network_file)?.genesis;
    let summary = args.directory.map(|directory| {
        crate::block_on(restore_backup(
            &environment,
            &genesis,
            &directory,
            &config,
            args.allow_lost_majority,
            track_progress(output),
        ))
    });
    let report = RestoreReport {
        summary: summary.transpose()?,
        is_lost_majority_allowed: args.allow_lost_majority,
    };
    let advice = if args.allow_lost_majority {
        if report.summary.is_none() {
            allow_lost_majority(&environment, &config)?;
        }
        "This replica may start once with a majority of disks lost. Settlement is then paused until \
         `kairn operator resume`"
    } else {
        "If a majority of disks is lost, each replica also needs `kairn restore --allow-lost-majority`"
    };
    output.print(&report, || {
        let summary = (report.summary.as_ref()).map(|summary| {
            format_summary("Restored and verified", &config.data_directory, summary)
        });
        format!("{}{advice}; see docs/backup.md.", summary.unwrap_or_default())
    })
}

fn track_progress(output: Output) -> impl FnMut(BatchId, BatchId) {
    let mut progress = Progress::start(output);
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
