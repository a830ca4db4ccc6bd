//! Faults of a replica's stored data.

use anyhow::{Result, ensure};
use kairn_protocol::{Answer, Query, ReplicaId};
use kairn_storage::compute_unpadded_length;

use super::{
    Claim, Fault, FaultKind,
    context::{format_replicas, list_replica_links},
};
use crate::{
    Cluster,
    clock::sleep_ms,
    driver::*,
    files::{copy_files, list_files},
};

/// Returns the replica's disk, and its data and archive directories.
fn list_directories(
    cluster: &Cluster,
    replica: ReplicaId,
) -> Result<(Endpoint, Vec<std::path::PathBuf>)> {
    let config = cluster.driver.load_replica_config(replica)?;
    let directories = [config.data_directory].into_iter().chain(config.archive_directory);
    Ok((cluster.driver.create_endpoint(Host::Replica(replica))?, directories.collect()))
}

pub(super) fn erase_disk(fault: &Fault, replica: ReplicaId) -> Result<()> {
    let (disk, directories) = list_directories(fault, replica)?;
    if fault.random.draw_bool(0.5) {
        // A new machine also lacks this file, as does a replica that has not served yet.
        let marker = disk.data_directory.with_added_extension("served");
        let _ = disk.environment.file_system.remove_file(&marker);
    }
    Ok(directories.iter().try_for_each(|it| disk.environment.file_system.remove_directory(it))?)
}

impl Cluster<'_> {
    pub async fn save_disk_copy(&self, replica: ReplicaId) -> Result<()> {
        let (disk, directories) = list_directories(self, replica)?;
        for directory in directories {
            copy_files(&disk, directory.clone(), &disk, directory.with_extension("old")).await?;
        }
        Ok(())
    }

    /// Replaces the data of the stopped `replica` with its saved copy.
    pub async fn restore_disk_copy(&self, replica: ReplicaId) -> Result<()> {
        let (disk, directories) = list_directories(self, replica)?;
        for directory in directories {
            let (file_system, copy) =
                (&disk.environment.file_system, directory.with_extension("old"));
            file_system.remove_directory(&directory)?;
            // Only a real file system renames a directory.
            if file_system.rename_file(&copy, &directory).is_err() {
                copy_files(&disk, copy.clone(), &disk, directory).await?;
                file_system.remove_directory(&copy)?;
            }
        }
        Ok(())
    }
}

/// Half of the overlapping faults are the case that Rejoin exists for: a minority is cut off while
/// the replica acknowledges entries, and afterwards is all that it can reach.
pub async fn replace_disk(fault: &Fault<'_>) -> Result<String> {
    let Some(Claim { replica, .. }) = &fault.claim_damage(None).await? else {
        return Ok(String::new());
    };
    let (replica, mut description) = (*replica, "an empty disk".to_owned());
    let own = [replica];
    if fault.kind == FaultKind::OldDisk {
        let start = tokio::time::Instant::now();
        if fault.is_overlapping {
            fault.save_disk_copy(replica).await?;
        } else {
            // The kill only makes the copy of a real disk consistent.
            fault.restart_replicas(&own, Stop::Kill, fault.save_disk_copy(replica)).await??;
            fault.monitor.wait_until_healthy().await?;
            fault.wait_for_outage().await;
            fault.record_start(&own);
        }
        description = format!("a disk that is {:.1?} old", start.elapsed());
    }
    let wait_if_overlapping = async || {
        if fault.is_overlapping {
            fault.wait_for_outage().await;
        }
    };
    let replace = fault.restart_replicas(&own, Stop::PowerLoss, async {
        wait_if_overlapping().await;
        match fault.kind {
            FaultKind::OldDisk => fault.restore_disk_copy(replica).await,
            _ => erase_disk(fault, replica),
        }
    });
    if fault.is_overlapping && fault.random.draw_bool(0.5) {
        let mut stale = fault.shuffle_replicas(true).await?;
        stale.retain(|id| *id != replica);
        let current = stale.split_off(fault.get_max_minority());
        let links = list_replica_links(&stale, &[&current, &own[..]].concat());
        fault.block_links(&links, sleep_ms(fault.random.draw_from(300..=1_500))).await?;
        let links = list_replica_links(&current, &[&stale, &own[..]].concat());
        futures::try_join!(replace, fault.block_links(&links, sleep_ms(3_000)))?.0?;
    } else {
        wait_if_overlapping().await;
        replace.await??;
    }
    fault.wait_until_repaired(replica).await;
    Ok(format!("replica {replica} restarted with {description}"))
}

/// Waits for each replica only as long as the runbook says: until it reports that it serves.
pub async fn erase_in_turn(fault: &Fault<'_>) -> Result<String> {
    let replicas = fault.random.shuffle_items(fault.monitor.list_replicas());
    fault.record_start(&replicas);
    for claim in replicas.iter().filter_map(|it| fault.claim_first_damage(&[*it], None)) {
        let erase = async { erase_disk(fault, claim.replica) };
        fault.restart_replicas(&[claim.replica], Stop::PowerLoss, erase).await??;
        wait_for_history(fault, claim.replica).await?;
    }
    Ok(format!("{} restarted with empty disks in turn", format_replicas(&replicas)))
}

/// Waits until `replica` serves. It fails if the replica lacks the same batch before and after that.
async fn wait_for_history(fault: &Fault<'_>, replica: ReplicaId) -> Result<()> {
    let probe = fault.monitor.get_probe(replica);
    let list_missing = async || match probe.query(&Query::Storage).await {
        Ok(Answer::Storage(it)) => it.history.missing_batches.into_iter().flatten().collect(),
        _ => Vec::new(),
    };
    loop {
        let missing = list_missing().await;
        if probe.get_status().await.is_ok_and(|status| status.is_serving) {
            let batch = list_missing().await.into_iter().find(|batch| missing.contains(batch));
            ensure!(batch.is_none(), "replica {replica} serves without batch {batch:?}");
            return Ok(());
        }
        sleep_ms(30).await;
    }
}

/// Each bit is in the first half of a file without its padding, because a damaged last record looks
/// like a torn write, and the end of a segment may be unused.
pub async fn corrupt_disk(fault: &Fault<'_>) -> Result<String> {
    let Some(claim) = fault.claim_damage(Some(ExitCause::Disk)).await? else {
        return Ok(String::new());
    };
    let flip_bits = async {
        let Endpoint { environment, data_directory, .. } = claim.create_endpoint()?;
        let disk = &*environment.file_system;
        let mut files = list_files(disk, &data_directory);
        files.retain(|it| disk.open_file(it).and_then(|file| file.get_length()).unwrap_or(0) > 0);
        let is_log =
            |path: &std::path::PathBuf| path.starts_with(data_directory.join("consensus/log"));
        let (mut targets, others): (Vec<_>, Vec<_>) = files.into_iter().partition(is_log);
        targets.extend(fault.random.try_choose(others));
        for path in &targets {
            let (bytes, file) = (disk.read_file(path)?.unwrap_or_default(), disk.open_file(path)?);
            let last_offset = compute_unpadded_length(path, &bytes).saturating_sub(1);
            let offset = fault.random.draw_from(0..=last_offset / 2);
            file.write_all_at(
                &[bytes[offset] ^ (1 << fault.random.draw_from(0..8))],
                offset as u64,
            )?;
            file.sync_data()?;
        }
        anyhow::Ok(targets)
    };
    let replica = claim.replica;
    let files = fault.restart_replicas(&[replica], Stop::Kill, flip_bits).await??;
    claim.wait_for_file_repair(&files).await?;
    Ok(format!("replica {replica} restarted with {} damaged files, and recovered", files.len()))
}
