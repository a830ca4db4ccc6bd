//! Immutable files that are named by their BLAKE3 digest, and removed when no handle remains.

use std::{
    collections::BTreeMap,
    io::{self, BufRead, BufReader, Read},
    path::PathBuf,
    sync::{Arc, Weak},
};

use kairn_platform::Environment;
use kairn_protocol::Digest;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Format, Result, StorageError,
    files::{ImmutableFile, SCAN_BYTES, TemporaryFile, prepare_directory},
};

pub(super) const STATE_FORMAT: Format = Format { magic: *b"KAIRNSTA", version: 1 };
/// The free space that a download leaves.
const RESERVED_BYTES: u64 = 1 << 20;

/// The identity of a stored file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileInfo {
    pub digest: Digest,
    pub length: u64,
}

pub(super) struct FilePool {
    environment: Environment,
    directory: PathBuf,
    /// A file is in use while its lease is alive. Held while a file is removed.
    leases: Mutex<BTreeMap<Digest, Weak<()>>>,
}

impl FilePool {
    pub(super) fn open(environment: &Environment, directory: PathBuf) -> Result<Self> {
        prepare_directory(environment, &directory)?;
        Ok(Self { environment: environment.clone(), directory, leases: Mutex::default() })
    }

    fn get_path(&self, digest: Digest) -> PathBuf {
        self.directory.join(digest.to_string())
    }

    fn acquire_lease(&self, digest: Digest) -> Arc<()> {
        let mut leases = self.leases.lock();
        let lease = leases.get(&digest).and_then(Weak::upgrade).unwrap_or_default();
        leases.insert(digest, Arc::downgrade(&lease));
        lease
    }

    /// Opens the file without verifying it.
    pub(super) fn open_file(&self, digest: Digest) -> Result<StoredFile> {
        let lease = self.acquire_lease(digest);
        let file = ImmutableFile::open(&self.environment, self.get_path(digest))?;
        Ok(StoredFile { digest, file, _lease: lease })
    }

    pub(super) fn create_file(self: &Arc<Self>) -> Result<FileWriter> {
        let file = TemporaryFile::create(&self.environment, &self.directory)?;
        Ok(FileWriter { pool: Arc::clone(self), file, hasher: Box::default(), pending: Vec::new() })
    }

    /// Fails with `StorageFull` unless `byte_count` new bytes leave room for the node's other writes.
    pub(super) fn check_free_space(&self, byte_count: u64) -> Result<()> {
        let available_bytes =
            self.environment.file_system.get_disk_space(&self.directory)?.available_bytes;
        if byte_count > 0 && available_bytes < byte_count.saturating_add(RESERVED_BYTES) {
            let message =
                format!("the snapshot needs {byte_count} bytes, and {available_bytes} are free");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message).into());
        }
        Ok(())
    }

    pub(super) fn remove_unused_files(&self) -> Result<()> {
        let file_system = &self.environment.file_system;
        self.leases.lock().retain(|_, lease| lease.strong_count() > 0);
        for name in file_system.list_directory(&self.directory)? {
            let Ok(digest) = name.parse() else { continue };
            let leases = self.leases.lock();
            if !leases.contains_key(&digest) {
                file_system.remove_file(&self.directory.join(name))?;
            }
        }
        Ok(())
    }
}

/// A durable file. It stays on disk while any handle to it lives.
#[derive(Clone)]
pub struct StoredFile {
    digest: Digest,
    pub(crate) file: ImmutableFile,
    _lease: Arc<()>,
}

impl std::fmt::Debug for StoredFile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.get_info().fmt(formatter)
    }
}

impl StoredFile {
    pub fn get_info(&self) -> FileInfo {
        FileInfo { digest: self.digest, length: self.file.length }
    }

    /// Verifies a state file, and returns a reader of the bytes that were written to it.
    pub fn open_state(&self) -> Result<impl BufRead + Send + use<>> {
        self.verify()?;
        let [] = self.file.read_header(STATE_FORMAT)?;
        let offset = Format::get_header_length(0) as u64;
        let capacity = SCAN_BYTES.min(self.file.length as usize);
        Ok(BufReader::with_capacity(capacity, StateReader { file: self.file.clone(), offset }))
    }

    /// Verifies a state file, and returns the bytes that were written to it.
    pub fn read_state(&self) -> Result<Vec<u8>> {
        let mut bytes = self.read_verified()?;
        let [] = STATE_FORMAT.decode_header(&self.file.path, &bytes)?;
        bytes.drain(..Format::get_header_length(0));
        Ok(bytes)
    }

    pub(crate) fn read_verified(&self) -> Result<Vec<u8>> {
        let bytes = self.file.read_bytes(0, usize::MAX)?;
        self.check_digest(blake3::hash(&bytes))?;
        Ok(bytes)
    }

    pub(super) fn verify(&self) -> Result<()> {
        self.clone().into_scrub().try_for_each(|step| step.map(drop))
    }

    /// Each item is the number of bytes that one step read. The last step checks the digest.
    pub(super) fn into_scrub(self) -> impl Iterator<Item = Result<u64>> {
        let mut hasher = blake3::Hasher::new();
        (0..=self.file.length).step_by(SCAN_BYTES).map(move |offset| {
            let bytes = self.file.read_bytes(offset, SCAN_BYTES)?;
            hasher.update(&bytes);
            if bytes.len() < SCAN_BYTES {
                self.check_digest(hasher.finalize())?;
            }
            Ok(bytes.len() as u64)
        })
    }

    fn check_digest(&self, actual: blake3::Hash) -> Result<()> {
        if actual == self.digest.0 {
            return Ok(());
        }
        Err(self.file.build_corruption_error(format_args!("its contents have digest {actual}")))
    }
}

struct StateReader {
    file: ImmutableFile,
    offset: u64,
}

impl Read for StateReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len().min((self.file.length - self.offset) as usize);
        self.file.read_exact(&mut buffer[..length], self.offset)?;
        self.offset += length as u64;
        Ok(length)
    }
}

/// A buffered writer of a new file. Dropping it discards the file, which the caller must do after
/// an error.
pub struct FileWriter {
    pool: Arc<FilePool>,
    file: TemporaryFile,
    hasher: Box<blake3::Hasher>,
    /// BLAKE3 reaches its vectorised speed only on long, aligned inputs.
    pending: Vec<u8>,
}

impl FileWriter {
    const PENDING_BYTES: usize = 64 << 10;

    pub(super) fn get_length(&self) -> u64 {
        self.file.get_length() + self.pending.len() as u64
    }

    #[inline]
    pub(crate) fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        while let Some(head) = bytes.split_off(..Self::PENDING_BYTES - self.pending.len()) {
            self.pending.extend_from_slice(head);
            self.write_pending()?;
        }
        self.pending.extend_from_slice(bytes);
        Ok(())
    }

    fn write_pending(&mut self) -> Result<()> {
        self.hasher.update(&self.pending);
        self.file.append(&self.pending)?;
        self.pending.clear();
        Ok(())
    }

    /// Makes the file durable.
    pub fn finish(self) -> Result<StoredFile> {
        self.finish_with_digest(None)
    }

    pub(super) fn finish_with_digest(mut self, expected: Option<Digest>) -> Result<StoredFile> {
        self.write_pending()?;
        let digest = Digest(self.hasher.finalize().into());
        if let Some(expected) = expected.filter(|expected| *expected != digest) {
            let reason = format!("the received bytes have digest {digest}");
            return Err(StorageError::corrupt(&self.pool.get_path(expected), reason));
        }
        let lease = self.pool.acquire_lease(digest);
        let file = self.file.publish(self.pool.get_path(digest))?;
        Ok(StoredFile { digest, file, _lease: lease })
    }
}

impl io::Write for FileWriter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append(bytes)?;
        Ok(bytes.len())
    }

    /// Nothing can read the file before [`Self::finish`], so there is nothing to do.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
