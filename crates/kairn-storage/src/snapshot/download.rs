//! Copies a peer's snapshot, file by file. The caller does the networking.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::Digest;

use super::{FileInfo, FileWriter, Manifest, Snapshot, StoredFile, file::FilePool};
use crate::{Result, StorageError};

/// A snapshot that is being received. If it is dropped, its complete files stay for the next
/// download until [`super::SnapshotStore::remove_unused_files`].
pub struct Download {
    pool: Arc<FilePool>,
    manifest: Manifest,
    complete_files: BTreeMap<Digest, StoredFile>,
    /// The last one is being received.
    remaining_files: Vec<FileInfo>,
    writer: Option<FileWriter>,
}

impl Download {
    pub(super) fn begin(pool: Arc<FilePool>, manifest: Manifest) -> Result<Self> {
        let mut complete_files = BTreeMap::new();
        let mut remaining_files = Vec::new();
        for info in manifest.iter_files() {
            match pool.open_file(info.digest).and_then(|file| file.verify().map(|()| file)) {
                Ok(file) => drop(complete_files.insert(info.digest, file)),
                Err(error) if error.is_missing() || error.is_corrupt() => {
                    remaining_files.push(info)
                }
                Err(error) => return Err(error),
            }
        }
        pool.check_free_space(
            remaining_files.iter().map(|info| info.length).fold(0, u64::saturating_add),
        )?;
        // The state goes first: it is the file that the peer's next snapshot replaces.
        remaining_files.reverse();
        Ok(Self { pool, manifest, complete_files, remaining_files, writer: None })
    }

    /// Returns the file and the offset to read from the peer, or `None` if all files are complete.
    pub fn get_next_request(&self) -> Option<(FileInfo, u64)> {
        let offset = self.writer.as_ref().map_or(0, FileWriter::get_length);
        self.remaining_files.last().map(|info| (*info, offset))
    }

    /// Stores the peer's response to [`Self::get_next_request`]. After an error, such as a wrong
    /// digest, the current file starts again from offset 0.
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let (request, writer) = (self.get_next_request(), self.writer.take());
        let length = bytes.len() as u64;
        let Some((info, _)) =
            request.filter(|(info, offset)| (1..=info.length - offset).contains(&length))
        else {
            let reason = format!("a response of {length} bytes does not match request {request:?}");
            return Err(StorageError::InvalidArgument(reason));
        };
        let mut writer = writer.map_or_else(|| self.pool.create_file(), Ok)?;
        writer.append(bytes)?;
        if writer.get_length() < info.length {
            self.writer = Some(writer);
        } else {
            self.complete_files.insert(info.digest, writer.finish_with_digest(Some(info.digest))?);
            self.remaining_files.pop();
        }
        Ok(())
    }

    /// Returns the snapshot, for the caller to check against the majority's digest and publish.
    pub fn finish(self) -> Result<Snapshot> {
        self.manifest.open_files(|info| {
            self.complete_files.get(&info.digest).cloned().ok_or_else(|| {
                StorageError::InvalidArgument(format!("file {} is not downloaded", info.digest))
            })
        })
    }
}
