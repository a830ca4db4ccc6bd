//! The files of a backup directory.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use kairn_consensus::LogRecord;
use kairn_platform::Environment;
use kairn_protocol::{Digest, NetworkId};
use kairn_storage::{Format, StorageError, read_value, write_value};
use serde::{Deserialize, Serialize};

use super::{BackupOffer, BackupSummary};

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
    _lock: Box<dyn Send + Sync>,
}

/// Returns whether `path` holds nothing but what a new file system has.
pub(super) fn is_directory_empty(environment: &Environment, path: &Path) -> std::io::Result<bool> {
    Ok(environment.file_system.list_directory(path)?.iter().all(|name| name == "lost+found"))
}

impl BackupDirectory {
    /// Opens `path`, and makes it a backup directory if it is absent or empty.
    pub fn create(
        environment: &Environment,
        path: &Path,
        network_id: NetworkId,
    ) -> anyhow::Result<Self> {
        environment.file_system.create_directory(path)?;
        if is_directory_empty(environment, path)? {
            write_value(environment, &path.join("network"), NETWORK_FORMAT, &network_id)?;
        }
        let directory = Self::open(environment, path, network_id)?;
        environment.file_system.create_directory(&path.join("log"))?;
        Ok(directory)
    }

    /// Opens `path` without writing to it.
    pub fn open(
        environment: &Environment,
        path: &Path,
        network_id: NetworkId,
    ) -> anyhow::Result<Self> {
        let _lock = environment.file_system.lock_directory(path)?;
        let owner = read_value::<NetworkId>(environment, &path.join("network"), NETWORK_FORMAT);
        let message = || format!("{} is not a backup directory", path.display());
        let owner = owner.with_context(message)?.with_context(message)?;
        ensure!(
            owner == network_id,
            "{} is a backup of network {owner}, expected {network_id}",
            path.display()
        );
        Ok(Self { environment: environment.clone(), path: path.to_owned(), _lock })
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
