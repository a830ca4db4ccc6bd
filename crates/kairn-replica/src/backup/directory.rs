//! The files of a backup directory.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use kairn_consensus::LogRecord;
use kairn_platform::Environment;
use kairn_protocol::{BatchId, Digest, HistoryEpochId, NetworkId};
use kairn_storage::{Chunk, Format, StorageError, read_value, write_value};
use serde::{Deserialize, Serialize};

use super::{BackupOffer, BackupSummary};

const NETWORK_FILE_NAME: &str = "network";
const NETWORK_FORMAT: Format = Format { magic: *b"KAIRNBNW", version: 1 };
const MANIFEST_FORMAT: Format = Format { magic: *b"KAIRNBAK", version: 1 };
const LOG_PAGE_FORMAT: Format = Format { magic: *b"KAIRNBLG", version: 1 };

#[derive(Serialize, Deserialize)]
pub(super) struct BackupManifest {
    pub offer: BackupOffer,
    pub log_pages: Vec<Digest>,
    pub summary: BackupSummary,
}

/// A backup directory of one network, locked against other processes.
pub(super) struct BackupDirectory {
    pub environment: Environment,
    pub path: PathBuf,
    network_id: NetworkId,
    _lock: Box<dyn Send + Sync>,
}

/// Returns whether `path` holds nothing but what a new file system has, and what an interrupted
/// write of the file `first_name` leaves.
pub(super) fn is_directory_empty(
    environment: &Environment,
    path: &Path,
    first_name: &str,
) -> std::io::Result<bool> {
    let names = environment.file_system.list_directory(path)?;
    Ok(names
        .iter()
        .all(|name| name == "lost+found" || name.strip_suffix(".tmp") == Some(first_name)))
}

impl BackupDirectory {
    /// Opens `path`, and makes it a backup directory if it is absent or empty.
    pub fn create(
        environment: &Environment,
        path: &Path,
        network_id: NetworkId,
    ) -> anyhow::Result<Self> {
        environment.file_system.create_directory(path)?;
        let directory = Self::lock(environment, path, network_id)?;
        if is_directory_empty(environment, path, NETWORK_FILE_NAME)? {
            directory.write_network_file()?;
        }
        // With a manifest, the copy must continue that backup, and then replaces a damaged file.
        let is_repairable = !directory.read_network_file().is_ok_and(|owner| owner.is_some())
            && directory.read_manifest().is_ok_and(|manifest| manifest.is_some());
        if !is_repairable {
            directory.check_network()?;
        }
        environment.file_system.create_directory(&path.join("log"))?;
        Ok(directory)
    }

    /// Opens `path` without writing to it.
    pub fn open(
        environment: &Environment,
        path: &Path,
        network_id: NetworkId,
    ) -> anyhow::Result<Self> {
        let directory = Self::lock(environment, path, network_id)?;
        directory.check_network().map(|()| directory)
    }

    fn lock(environment: &Environment, path: &Path, network_id: NetworkId) -> anyhow::Result<Self> {
        let _lock = environment.file_system.lock_directory(path)?;
        Ok(Self { environment: environment.clone(), path: path.to_owned(), network_id, _lock })
    }

    fn read_network_file(&self) -> Result<Option<NetworkId>, StorageError> {
        read_value(&self.environment, &self.path.join(NETWORK_FILE_NAME), NETWORK_FORMAT)
    }

    fn write_network_file(&self) -> Result<(), StorageError> {
        let path = self.path.join(NETWORK_FILE_NAME);
        write_value(&self.environment, &path, NETWORK_FORMAT, &self.network_id)
    }

    fn check_network(&self) -> anyhow::Result<()> {
        let (path, network_id) = (self.path.display(), self.network_id);
        let message = || format!("{path} is not a backup directory");
        let owner = self.read_network_file().with_context(message)?.with_context(message)?;
        ensure!(
            owner == network_id,
            "{path} is a backup of network {owner}, expected {network_id}"
        );
        Ok(())
    }

    /// Returns the history epoch of the last entry, unless there is none or its page is damaged.
    pub fn read_last_epoch(&self, manifest: &BackupManifest) -> Option<HistoryEpochId> {
        self.read_log_page(*manifest.log_pages.last()?).ok()?.last()?.decode_epoch().ok()
    }

    /// Returns the batch of the snapshot of `manifest`, or a later one if that chunk is damaged. Any chunk
    /// after it is from an interrupted run, and may be of a history that a restore has abandoned.
    pub fn find_last_chunk(&self, manifest: &BackupManifest) -> BatchId {
        let Some(snapshot) = &manifest.offer.snapshot else { return BatchId(0) };
        let (directory, settled_batch) =
            (self.path.join("history"), manifest.summary.settled_batch);
        let ends_at_snapshot = |batch_id: &BatchId| {
            Chunk::open(&self.environment, &directory, *batch_id)
                .is_ok_and(|chunk| chunk.get_through_index() == snapshot.index)
        };
        (1..=settled_batch.0).map(BatchId).rfind(ends_at_snapshot).unwrap_or(settled_batch)
    }

    pub fn read_manifest(&self) -> Result<Option<BackupManifest>, StorageError> {
        read_value(&self.environment, &self.path.join("manifest"), MANIFEST_FORMAT)
    }

    pub fn require_manifest(&self) -> anyhow::Result<BackupManifest> {
        let manifest = self.read_manifest()?;
        manifest.with_context(|| format!("no backup into {} has finished", self.path.display()))
    }

    /// Completes the backup, and removes the log pages that it does not name.
    pub fn write_manifest(&self, manifest: &BackupManifest) -> Result<(), StorageError> {
        self.write_network_file()?;
        write_value(&self.environment, &self.path.join("manifest"), MANIFEST_FORMAT, manifest)?;
        let (file_system, directory) = (&self.environment.file_system, self.path.join("log"));
        for name in file_system.list_directory(&directory)? {
            if !manifest.log_pages.iter().any(|digest| digest.to_string() == name) {
                file_system.remove_file(&directory.join(name))?;
            }
        }
        Ok(())
    }

    fn get_page_path(&self, digest: Digest) -> PathBuf {
        self.path.join("log").join(digest.to_string())
    }

    pub fn write_log_page(&self, records: &[LogRecord]) -> Result<Digest, StorageError> {
        let digest = compute_page_digest(records);
        write_value(&self.environment, &self.get_page_path(digest), LOG_PAGE_FORMAT, records)?;
        Ok(digest)
    }

    pub fn read_log_page(&self, digest: Digest) -> Result<Vec<LogRecord>, StorageError> {
        let path = self.get_page_path(digest);
        let records: Option<Vec<_>> = read_value(&self.environment, &path, LOG_PAGE_FORMAT)?;
        records.filter(|records| compute_page_digest(records) == digest).ok_or_else(|| {
            let reason = "the log page is absent or has another digest".to_owned();
            StorageError::Corrupt { path, reason }
        })
    }
}

fn compute_page_digest(records: &[LogRecord]) -> Digest {
    Digest::hash_value("kairn backup log page", records)
}
