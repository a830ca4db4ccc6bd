//! Tells a node's archive from an empty mount point, and from another node's archive.
//!
//! The archive has the file `owner`, with the node's name and a random archive id. The node stores
//! that id beside its history directory, and from then on claims no empty directory by itself.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use kairn_platform::Environment;
use kairn_protocol::BatchId;

use super::{
    call_pool::{CallPool, has_io_kind},
    chunk::{Chunk, get_chunk_path},
    options::HistoryOptions,
};
use crate::{Format, Result, StorageError, files::TemporaryFile, read_value, write_value};

const OWNER_FORMAT: Format = Format { magic: *b"KAIRNARC", version: 1 };
const LAST_ID_FORMAT: Format = Format { magic: *b"KAIRNAID", version: 1 };
const UNVERIFIED_DIRECTORY_NAME: &str = "unverified";

/// Every method that reads or writes `directory` may block for ever.
pub(super) struct Archive {
    pub environment: Environment,
    pub directory: PathBuf,
    pub pool: Arc<CallPool>,
    history_directory: PathBuf,
    owner: String,
    /// Whether no chunk had left the history directory when the node started.
    is_history_local: bool,
}

/// The state of the file `owner`.
pub(super) enum OwnerFile {
    Absent,
    /// Damaged, or created by the operator.
    Blank,
    Own {
        archive_id: u64,
    },
}

impl OwnerFile {
    pub(super) fn get_archive_id(&self) -> Option<u64> {
        match self {
            Self::Own { archive_id } => Some(*archive_id),
            _ => None,
        }
    }
}

impl Archive {
    pub(super) fn new(
        environment: &Environment,
        history_directory: &Path,
        options: &HistoryOptions,
        last_batch: BatchId,
    ) -> Option<Arc<Self>> {
        Some(Arc::new(Self {
            directory: options.archive_directory.clone()?,
            environment: environment.clone(),
            pool: CallPool::new(environment.threading, options.archive_timeout),
            history_directory: history_directory.to_owned(),
            owner: options.archive_owner.clone(),
            is_history_local: last_batch.0 == 0 || has_first_chunk(environment, history_directory),
        }))
    }

    /// Holds chunks that are not known to be this node's history.
    pub(super) fn get_unverified_directory(&self) -> PathBuf {
        self.directory.join(UNVERIFIED_DIRECTORY_NAME)
    }

    fn get_owner_path(&self) -> PathBuf {
        self.directory.join("owner")
    }

    fn get_last_id_path(&self) -> PathBuf {
        self.history_directory.with_added_extension("archive-id")
    }

    /// Returns the id of the archive that the node used last. A damaged file gives an id that no
    /// archive has.
    pub(super) fn read_last_id(&self) -> Result<Option<u64>> {
        match read_value(&self.environment, &self.get_last_id_path(), LAST_ID_FORMAT) {
            Err(error) if error.is_corrupt() => Ok(Some(0)),
            result => result,
        }
    }

    pub(super) fn write_last_id(&self, archive_id: u64) -> Result<()> {
        write_value(&self.environment, &self.get_last_id_path(), LAST_ID_FORMAT, &archive_id)
    }

    /// Fails if the directory is another node's archive.
    pub(super) fn read_owner_file(&self) -> Result<OwnerFile> {
        let path = self.get_owner_path();
        let Some(bytes) = self.environment.file_system.read_file(&path)? else {
            return Ok(OwnerFile::Absent);
        };
        match OWNER_FORMAT.decode_value::<(String, u64)>(&path, &bytes) {
            Ok((owner, archive_id)) if owner == self.owner => Ok(OwnerFile::Own { archive_id }),
            Ok((owner, _)) => Err(StorageError::UnknownArchive {
                path: self.directory.clone(),
                reason: format!("it belongs to {owner}; to take it over, empty its file `owner`"),
            }),
            Err(error) if error.is_corrupt() => Ok(OwnerFile::Blank),
            Err(error) => Err(error),
        }
    }

    /// Tests that the directory is this node's archive, and is writable. It first claims a directory
    /// that qualifies. Returns the archive's id.
    pub(super) fn claim_directory(&self) -> Result<u64> {
        let owner_file = self.read_owner_file()?;
        if matches!(owner_file, OwnerFile::Absent) {
            self.prepare_unmarked_directory()?;
        }
        self.check_writable()?;
        if let Some(archive_id) = owner_file.get_archive_id() {
            return Ok(archive_id);
        }
        // The first read may have been blocked in a mount that another has replaced since.
        if let Some(archive_id) = self.read_owner_file()?.get_archive_id() {
            return Ok(archive_id);
        }
        let (path, archive_id) = (self.get_owner_path(), self.environment.generate_u64() | 1);
        write_value(&self.environment, &path, OWNER_FORMAT, &(&self.owner, archive_id))?;
        Ok(archive_id)
    }

    /// Accepts an archive of release 0.5.0, which has no `owner`, and a node's first archive.
    fn prepare_unmarked_directory(&self) -> Result<()> {
        let environment = &self.environment;
        let directories = [self.directory.clone(), self.get_unverified_directory()];
        if directories.iter().any(|directory| has_first_chunk(environment, directory)) {
            return Ok(());
        }
        let has_chunks = |it: &PathBuf| Chunk::list(environment, it).is_ok_and(|it| !it.is_empty());
        let is_acceptable = self.read_last_id()?.is_none()
            && (self.is_history_local || directories.iter().any(has_chunks));
        if !is_acceptable || self.is_below_empty_directory()? {
            return Err(self.build_unmarked_error());
        }
        Ok(environment.file_system.create_directory(&self.directory)?)
    }

    /// Returns whether the directory is absent, and its nearest ancestor is empty, like a mount point.
    fn is_below_empty_directory(&self) -> Result<bool> {
        for directory in self.directory.ancestors() {
            match self.environment.file_system.list_directory(directory).map_err(StorageError::Io) {
                Err(error) if has_io_kind(&error, io::ErrorKind::NotFound) => {}
                names => return Ok(names?.is_empty() && directory != self.directory),
            }
        }
        Ok(false)
    }

    pub(super) fn build_unmarked_error(&self) -> StorageError {
        let reason = "it has no file `owner`; mount its volume, or for a new archive create the \
                      directory with an empty file of that name";
        StorageError::UnknownArchive { path: self.directory.clone(), reason: reason.to_owned() }
    }

    pub(super) fn check_writable(&self) -> Result<()> {
        let mut probe = TemporaryFile::create(&self.environment, &self.directory)?;
        // Archiving a directory into itself, under any alias, would remove the only copy.
        let name = probe.flush()?.path.file_name().expect("a temporary file has a name");
        if self.environment.file_system.read_file(&self.history_directory.join(name))?.is_some() {
            let reason = "archive_directory is the history directory itself".to_owned();
            return Err(StorageError::InvalidArgument(reason));
        }
        Ok(())
    }
}

fn has_first_chunk(environment: &Environment, directory: &Path) -> bool {
    environment.file_system.open_file_read_only(&get_chunk_path(directory, BatchId::FIRST)).is_ok()
}
