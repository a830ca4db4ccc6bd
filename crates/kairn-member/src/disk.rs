//! The data directory, which one node holds at a time.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use kairn_platform::Environment;
use kairn_protocol::Digest;
use kairn_storage::{Format, read_value, write_value};
use parking_lot::RwLock;
use serde::{Serialize, de::DeserializeOwned};

use crate::{MemberError, books::StatementRecord};

/// The statements of the file that was read last, so that reading a date reads each file once.
pub(crate) type StatementCache = parking_lot::Mutex<Vec<StatementRecord>>;

/// A file that holds one value, with its path relative to the data directory.
pub struct ValueFile {
    pub path: PathBuf,
    pub format: Format,
}

impl ValueFile {
    pub fn new(path: impl Into<PathBuf>, magic: &[u8; 8]) -> Self {
        Self { path: path.into(), format: Format { magic: *magic, version: 1 } }
    }

    pub fn with_version(mut self, version: u32) -> Self {
        self.format.version = version;
        self
    }
}

pub struct Disk {
    pub environment: Environment,
    pub statement_cache: StatementCache,
    directory: PathBuf,
    /// Each job holds the read lock, so that none outlives the directory lock.
    directory_lock: RwLock<Option<Box<dyn Send + Sync>>>,
}

impl Disk {
    pub async fn open(
        environment: Environment,
        directory: PathBuf,
    ) -> Result<Arc<Self>, MemberError> {
        let runner = environment.clone();
        let open = move || {
            environment.file_system.create_directory(&directory)?;
            let directory_lock =
                RwLock::new(Some(environment.file_system.lock_directory(&directory)?));
            let statement_cache = StatementCache::default();
            Ok(Arc::new(Self { environment, statement_cache, directory, directory_lock }))
        };
        runner.run_blocking(open).await
    }

    /// Runs a `job` that blocks on this directory. It fails after [`Self::close`].
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> Result<T, MemberError> + Send + 'static,
    ) -> Result<T, MemberError> {
        let disk = self.clone();
        let guarded_job = move || match *disk.directory_lock.read() {
            Some(_) => job(&disk),
            None => Err(MemberError::Stopped),
        };
        self.environment.run_disk_job(guarded_job).await
    }

    /// Waits for the running jobs, and releases the directory.
    pub async fn close(self: &Arc<Self>) {
        let disk = self.clone();
        self.environment.run_blocking(move || *disk.directory_lock.write() = None).await;
    }

    pub fn resolve(&self, path: impl AsRef<Path>) -> PathBuf {
        self.directory.join(path)
    }

    /// Returns a digest of the directory's path, and of the machine's id if it has one.
    pub fn compute_location_digest(&self) -> Digest {
        let machine_id = self.environment.file_system.read_file(Path::new("/etc/machine-id"));
        let path = std::path::absolute(&self.directory).unwrap_or_else(|_| self.directory.clone());
        let parts = (machine_id.ok().flatten(), path.as_os_str().as_encoded_bytes());
        Digest::hash_value("kairn member location", &parts)
    }

    pub fn read<T: DeserializeOwned>(&self, file: &ValueFile) -> Result<Option<T>, MemberError> {
        Ok(read_value(&self.environment, &self.resolve(&file.path), file.format)?)
    }

    /// Removes `file` durably, if it exists.
    pub fn remove(&self, file: &ValueFile) -> Result<(), MemberError> {
        let file_system = &self.environment.file_system;
        match file_system.remove_file(&self.resolve(&file.path)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            result => Ok(result.and_then(|()| file_system.sync_directory(&self.directory))?),
        }
    }

    /// Replaces `file`, atomically and durably.
    pub fn write(&self, file: &ValueFile, value: &impl Serialize) -> Result<(), MemberError> {
        Ok(write_value(&self.environment, &self.resolve(&file.path), file.format, value)?)
    }
}
