use std::{
    fmt::Display,
    io,
    path::{Path, PathBuf},
};

pub type Result<T> = std::result::Result<T, StorageError>;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The file system failed. After a failed write the node must stop, never retry.
    #[error("disk operation failed: {0}")]
    Io(#[from] io::Error),
    /// Durable data is damaged or lost. It must be restored from another node.
    #[error("{} is corrupt: {reason}", path.display())]
    Corrupt { path: PathBuf, reason: String },
    /// The file is intact, but another release wrote it.
    #[error("{} has format version {version}, which this release cannot read", path.display())]
    UnsupportedVersion { path: PathBuf, version: u32 },
    /// This node does not hold the requested data. Another node may.
    #[error("{0} is not stored on this node")]
    Missing(String),
    /// The directory may be an unmounted volume, or another node's archive.
    #[error("{} is not this replica's archive: {reason}", path.display())]
    UnknownArchive { path: PathBuf, reason: String },
    /// The call violated a precondition, and changed nothing.
    #[error("invalid storage request: {0}")]
    InvalidArgument(String),
}

impl StorageError {
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    pub fn is_missing(&self) -> bool {
        matches!(self, Self::Missing(_))
    }

    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Io(error) if [io::ErrorKind::StorageFull, io::ErrorKind::QuotaExceeded].contains(&error.kind()))
    }

    pub(crate) fn corrupt(path: &Path, reason: impl Display) -> Self {
        Self::Corrupt { path: path.to_owned(), reason: reason.to_string() }
    }
}

impl From<StorageError> for io::Error {
    fn from(error: StorageError) -> Self {
        let kind = match error {
            StorageError::Io(error) => return error,
            StorageError::Corrupt { .. } => io::ErrorKind::InvalidData,
            StorageError::UnsupportedVersion { .. } => io::ErrorKind::Unsupported,
            StorageError::Missing(_) | StorageError::UnknownArchive { .. } => {
                io::ErrorKind::NotFound
            }
            StorageError::InvalidArgument(_) => io::ErrorKind::InvalidInput,
        };
        Self::new(kind, error)
    }
}

/// Remembers the first failed write. A file's contents are unknown after one, and a repeated sync
/// can report success for data that the kernel has dropped, so every later write must fail too.
#[derive(Default)]
pub(crate) struct FailureLatch(std::sync::OnceLock<(io::ErrorKind, String)>);

impl FailureLatch {
    pub(crate) fn check(&self) -> Result<()> {
        match self.0.get() {
            None => Ok(()),
            Some((kind, cause)) => {
                Err(io::Error::new(*kind, format!("an earlier write failed: {cause}")).into())
            }
        }
    }

    /// Runs `write` unless an earlier one failed.
    pub(crate) fn run<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        self.check()?;
        write().inspect_err(|error| {
            self.0.get_or_init(|| match error {
                StorageError::Io(error) => (error.kind(), error.to_string()),
                error => (io::ErrorKind::Other, error.to_string()),
            });
        })
    }
}
