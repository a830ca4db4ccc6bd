//! Fills a replica's data directory from a backup.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use kairn_consensus::{ConsensusConfig, restore_log};
use kairn_coordinator::rejoin::RestoredReplicas;
use kairn_platform::Environment;
use kairn_protocol::{BatchId, Digest, Genesis, ReplicaId};
use kairn_storage::Chunk;

use super::{
    BackupSummary,
    commit_point::{CommitPoint, write_commit_point},
    directory::{BackupDirectory, is_directory_empty},
    restored_replicas::write_restored_replicas,
    verify::{CopyPlan, FileSource},
};
use crate::{ReplicaConfig, ReplicaError, peer::FILE_READ_BYTES, snapshot::describe_snapshot};

const MARKER_NAME: &str = "restore-in-progress";

/// Exists from before the first write of a restore until after its last.
fn get_restore_marker(config: &ReplicaConfig) -> PathBuf {
    config.data_directory.join(MARKER_NAME)
}

/// Replaces the restore marker, and exists until a replica starts on the restored data.
fn get_unused_marker(config: &ReplicaConfig) -> PathBuf {
    config.data_directory.join("restore-finished")
}

/// Returns whether the data directory holds nothing but the whole or a part of a backup.
fn is_replaceable(environment: &Environment, config: &ReplicaConfig) -> std::io::Result<bool> {
    let has_file = |path: PathBuf| environment.file_system.read_file(&path).map(|it| it.is_some());
    // A replica of release 0.5.0 keeps the marker, but writes `owner`.
    Ok(is_directory_empty(environment, &config.data_directory, MARKER_NAME)?
        || has_file(get_restore_marker(config))?
        || has_file(get_unused_marker(config))? && !has_file(config.data_directory.join("owner"))?)
}

/// Keeps a replica from starting on a part of a backup.
pub(crate) fn check_restore_finished(
    environment: &Environment,
    config: &ReplicaConfig,
) -> Result<(), ReplicaError> {
    match environment.file_system.read_file(&get_restore_marker(config))? {
        None => match environment.file_system.remove_file(&get_unused_marker(config)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            result => Ok(result?),
        },
        Some(_) => Err(ReplicaError::Config(format!(
            "the restore into {} has not finished; run `kairn restore` again",
            config.data_directory.display()
        ))),
    }
}

/// It opens files only for reading, so the backup may be on read-only media.
impl FileSource for BackupDirectory {
    async fn read_snapshot_file(&self, digest: Digest, offset: u64) -> anyhow::Result<Bytes> {
        let path = self.path.join("snapshots/files").join(digest.to_string());
        let file = self.environment.file_system.open_file_read_only(&path)?;
        let length = file.get_length()?.saturating_sub(offset).min(FILE_READ_BYTES as u64);
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.into())
    }

    async fn read_chunk(&self, batch_id: BatchId, offset: u64) -> anyhow::Result<Bytes> {
        let chunk = Chunk::open(&self.environment, &self.path.join("history"), batch_id)?;
        Ok(chunk.read_bytes(offset, FILE_READ_BYTES)?.into())
    }
}

/// Copies the backup in `directory` into the data directory of `config`, and verifies the copy. The
/// data directory must be absent, empty, or left by a restore and unused since.
///
/// The replica then counts as one that lost its disk: it catches up with a cluster that still runs,
/// and a majority of such replicas starts only with `is_lost_majority_allowed`, or after
/// [`super::allow_lost_majority`].
pub async fn restore_backup(
    environment: &Environment,
    genesis: &Genesis,
    directory: &Path,
    config: &ReplicaConfig,
    is_lost_majority_allowed: bool,
    mut on_progress: impl FnMut(BatchId, BatchId),
) -> anyhow::Result<BackupSummary> {
    let backup = BackupDirectory::open(environment, directory, genesis.compute_network_id())?;
    let manifest = backup.require_manifest()?;
    let (file_system, target) = (&environment.file_system, &config.data_directory);
    file_system.create_directory(target)?;
    let _lock = file_system.lock_directory(target).context("stop the replica before a restore")?;
    let marker = get_restore_marker(config);
    ensure!(
        is_replaceable(environment, config)?,
        "{} is not empty, and may hold later trades than the backup; move it away first",
        target.display()
    );
    file_system.replace_file(&marker, &[])?;
    for name in ["snapshots", "history", "consensus"] {
        file_system.remove_directory(&target.join(name))?;
    }

    let plan = CopyPlan::from_manifest(genesis, &backup, &manifest);
    let copy = plan.copy_and_verify(&backup, target, &mut on_progress).await?;
    let snapshot_point = copy.snapshot.as_ref().map(describe_snapshot).transpose()?;
    if let Some(snapshot) = copy.snapshot {
        copy.store.publish(snapshot)?;
    }
    let mut consensus_config =
        ConsensusConfig::new(ReplicaId(config.id), Default::default(), target.join("consensus"));
    consensus_config.tuning = config.consensus.clone();
    let pages = manifest.log_pages.iter().map(|digest| backup.read_log_page(*digest));
    let snapshot_point = snapshot_point.map(|snapshot| snapshot.point);
    let log_id = restore_log(environment, &consensus_config, snapshot_point.as_ref(), pages)?;
    let end = CommitPoint { log_id, last_settled: copy.summary.settled_batch };
    write_commit_point(environment, config, end)?;
    write_restored_replicas(
        environment,
        config,
        &RestoredReplicas { log_id, ids: copy.replica_ids },
    )?;
    if is_lost_majority_allowed {
        kairn_consensus::allow_lost_majority(&**file_system, &consensus_config.directory)?;
    }
    file_system.rename_file(&marker, &get_unused_marker(config))?;
    file_system.sync_directory(target)?;
    Ok(copy.summary)
}
