//! Snapshots: one manifest that names immutable files.
//!
//! Files are named by their digest and shared between successive snapshots and the live trade-id
//! index, so a snapshot writes only what is new. Replacing the manifest publishes a snapshot
//! atomically.

mod download;
mod file;
mod pages;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

pub use download::Download;
pub use file::{FileInfo, FileWriter, StoredFile};
use file::{FilePool, STATE_FORMAT};
use kairn_platform::Environment;
use kairn_protocol::{Digest, LogIndex};
pub use pages::{PageFileWriter, PageFiles, WrittenPages};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Format, Result, StorageError, error::FailureLatch, read_value, write_value};

const MANIFEST_FORMAT: Format = Format { magic: *b"KAIRNMAN", version: 1 };

/// The description of a snapshot, as it is stored and sent to peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub index: LogIndex,
    pub metadata: Vec<u8>,
    pub state: FileInfo,
    pub shared_files: Vec<FileInfo>,
}

impl Manifest {
    pub fn iter_files(&self) -> impl Iterator<Item = FileInfo> + '_ {
        std::iter::once(self.state).chain(self.shared_files.iter().copied())
    }

    fn open_files(&self, open: impl Fn(&FileInfo) -> Result<StoredFile>) -> Result<Snapshot> {
        Ok(Snapshot {
            index: self.index,
            metadata: self.metadata.clone(),
            state: open(&self.state)?,
            shared_files: self.shared_files.iter().map(open).collect::<Result<_>>()?,
        })
    }
}

/// A snapshot whose files are durable, and stay on disk while it lives.
#[derive(Clone, Debug)]
pub struct Snapshot {
    /// The last log entry that the snapshot includes.
    pub index: LogIndex,
    /// Opaque to this crate.
    pub metadata: Vec<u8>,
    pub state: StoredFile,
    /// The results of [`crate::IndexCheckpoint::persist`] and of [`PageFileWriter::finish`].
    pub shared_files: Vec<StoredFile>,
}

impl Snapshot {
    pub fn to_manifest(&self) -> Manifest {
        Manifest {
            index: self.index,
            metadata: self.metadata.clone(),
            state: self.state.get_info(),
            shared_files: self.shared_files.iter().map(StoredFile::get_info).collect(),
        }
    }
}

struct Shared {
    environment: Environment,
    manifest_path: PathBuf,
    pool: Arc<FilePool>,
    /// After a failed publication either manifest may be on disk, so no file may be removed.
    failure: FailureLatch,
    /// Held while the manifest is replaced or files are removed.
    publication: Mutex<()>,
    latest: Mutex<Option<Snapshot>>,
}

/// A handle on a node's snapshot directory.
#[derive(Clone)]
pub struct SnapshotStore(Arc<Shared>);

impl SnapshotStore {
    /// Opens or creates the store. It checks the manifest, and the presence and length of its
    /// files. Their contents are verified when they are read.
    pub fn open(environment: &Environment, directory: &Path) -> Result<Self> {
        let pool = Arc::new(FilePool::open(environment, directory.join("files"))?);
        let manifest_path = directory.join("manifest");
        let open_file = |info: &FileInfo| match pool.open_file(info.digest) {
            Ok(file) if file.get_info() == *info => Ok(file),
            Err(error) if !error.is_missing() => Err(error),
            _ => {
                let reason = format!("file {} is absent or has another length", info.digest);
                Err(StorageError::corrupt(&manifest_path, reason))
            }
        };
        let manifest: Option<Manifest> = read_value(environment, &manifest_path, MANIFEST_FORMAT)?;
        let latest = manifest.map(|manifest| manifest.open_files(open_file)).transpose()?;
        Ok(Self(Arc::new(Shared {
            environment: environment.clone(),
            manifest_path,
            pool,
            failure: FailureLatch::default(),
            publication: Mutex::default(),
            latest: Mutex::new(latest),
        })))
    }

    /// Returns the published snapshot. It does not block.
    pub fn get_latest(&self) -> Option<Snapshot> {
        self.0.latest.lock().clone()
    }

    /// Starts the file for [`Snapshot::state`].
    pub fn create_state_file(&self) -> Result<FileWriter> {
        self.create_file(&STATE_FORMAT.encode_header([]))
    }

    pub(crate) fn create_file(&self, header: &[u8]) -> Result<FileWriter> {
        let mut writer = self.0.pool.create_file()?;
        writer.append(header)?;
        Ok(writer)
    }

    /// Atomically and durably makes `snapshot`, whose files must be from this store, the latest.
    /// Returns false, and changes nothing, unless its index is above the latest's.
    pub fn publish(&self, snapshot: Snapshot) -> Result<bool> {
        let Shared { environment, manifest_path, failure, publication, latest, .. } = &*self.0;
        let publication = publication.lock();
        if latest.lock().as_ref().is_some_and(|latest| latest.index >= snapshot.index) {
            return Ok(false);
        }
        let manifest = snapshot.to_manifest();
        failure.run(|| write_value(environment, manifest_path, MANIFEST_FORMAT, &manifest))?;
        let previous = latest.lock().replace(snapshot);
        drop((previous, publication));
        self.remove_unused_files()?;
        Ok(true)
    }

    /// Removes the files that have no live [`StoredFile`] handle.
    pub fn remove_unused_files(&self) -> Result<()> {
        let _publication = self.0.publication.lock();
        self.0.failure.check()?;
        self.0.pool.remove_unused_files()
    }

    /// Returns up to `max_bytes` of a file for a peer's [`Download`], which verifies them.
    pub fn read_bytes(&self, digest: Digest, offset: u64, max_bytes: usize) -> Result<Vec<u8>> {
        self.0.pool.open_file(digest)?.file.read_bytes(offset, max_bytes)
    }

    /// Checks every byte of a file against its digest, in steps. Each item is the number of bytes
    /// that one step read.
    pub fn scrub_file(&self, digest: Digest) -> Result<impl Iterator<Item = Result<u64>> + use<>> {
        Ok(self.0.pool.open_file(digest)?.into_scrub())
    }

    /// Writes the manifest again if its file is absent or damaged. Returns whether it did.
    pub fn repair_manifest(&self) -> Result<bool> {
        let Shared { environment, manifest_path, failure, publication, .. } = &*self.0;
        let _publication = publication.lock();
        let Some(expected) = self.get_latest().map(|it| it.to_manifest()) else { return Ok(false) };
        let stored = read_value::<Manifest>(environment, manifest_path, MANIFEST_FORMAT);
        if stored.is_ok_and(|stored| stored.as_ref() == Some(&expected)) {
            return Ok(false);
        }
        failure.run(|| write_value(environment, manifest_path, MANIFEST_FORMAT, &expected))?;
        Ok(true)
    }

    /// Starts to copy a peer's snapshot. Files that are present and intact are not requested.
    pub fn begin_download(&self, manifest: Manifest) -> Result<Download> {
        Download::begin(Arc::clone(&self.0.pool), manifest)
    }
}
