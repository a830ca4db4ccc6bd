//! Moves chunks to the archive, and decides which of an archive's chunks are this node's history.
//!
//! An archive can be newer than the data directory. After a lost disk its later chunks are right.
//! After a restore, or in another network, they record other trades under the same batch ids. They
//! therefore wait in a subdirectory until a peer's chunk equals one of them. That chunk holds a
//! certificate, which chains to all earlier ones, so the earlier chunks need not be fetched.

use std::{io, path::Path};

use kairn_protocol::BatchId;

use super::{
    catalog::{Catalog, build_missing_error},
    chunk::{Chunk, ChunkHeader, get_chunk_path},
};
use crate::{
    Result,
    files::{ImmutableFile, TemporaryFile},
};

const UNVERIFIED_DIRECTORY_NAME: &str = "unverified";

/// Maps an absent or damaged file to `None`.
fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_missing() || error.is_corrupt() => Ok(None),
        result => result.map(Some),
    }
}

impl Catalog {
    pub(super) fn archive_chunks(&self, through_batch: BatchId) -> Result<usize> {
        let Some(archive_directory) = &self.archive_directory else { return Ok(0) };
        // This reports an unwritable archive even while no chunk is due.
        self.environment.file_system.create_directory(archive_directory)?;
        TemporaryFile::create(&self.environment, archive_directory)?;
        let mut moved_count = 0;
        let batch_ids = Chunk::list(&self.environment, &self.directory)?;
        for batch_id in batch_ids.into_iter().filter(|batch_id| *batch_id <= through_batch) {
            match self.move_chunk(batch_id, archive_directory) {
                Ok(()) => moved_count += 1,
                // A damaged chunk is archived after its repair.
                Err(error) if error.is_missing() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(moved_count)
    }

    fn move_chunk(&self, batch_id: BatchId, archive_directory: &Path) -> Result<()> {
        let _maintenance = self.maintenance.lock();
        let file_system = &self.environment.file_system;
        let chunk = self.load_chunk(batch_id)?;
        let local_path = get_chunk_path(&self.directory, batch_id);
        if chunk.file.path != local_path {
            return Err(build_missing_error(batch_id));
        }
        self.record_damage(batch_id, chunk.verify())?;
        let mut copy = TemporaryFile::create(&self.environment, archive_directory)?;
        chunk.file.scan(|bytes| copy.append(bytes))?;
        let path = get_chunk_path(archive_directory, batch_id);
        self.preserve_file(&path, "replaced")?;
        copy.publish(path)?.evict_from_page_cache();
        Ok(file_system.remove_file(&local_path)?)
    }

    /// Renames `path`, if it exists, to a unique name that ends in `suffix`.
    pub(super) fn preserve_file(&self, path: &Path, suffix: &str) -> io::Result<()> {
        let extension = format!("{:016x}.{suffix}", self.environment.generate_u64());
        match self.environment.file_system.rename_file(path, &path.with_added_extension(extension))
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn rename_chunks(&self, batch_ids: &[BatchId], source: &Path, target: &Path) -> Result<()> {
        let file_system = &self.environment.file_system;
        if batch_ids.is_empty() {
            return Ok(());
        }
        file_system.create_directory(target)?;
        for batch_id in batch_ids {
            let path = get_chunk_path(target, *batch_id);
            self.preserve_file(&path, "replaced")?;
            file_system.rename_file(&get_chunk_path(source, *batch_id), &path)?;
        }
        file_system.sync_directory(target)?;
        Ok(file_system.sync_directory(source)?)
    }

    /// Makes the archive's chunks after `last_batch` unverified.
    pub(super) fn withdraw_archived_chunks(&self, last_batch: BatchId) -> Result<()> {
        let Some(archive) = &self.archive_directory else { return Ok(()) };
        let mut batch_ids = Chunk::list(&self.environment, archive)?;
        batch_ids.retain(|batch_id| *batch_id > last_batch);
        self.rename_chunks(&batch_ids, archive, &archive.join(UNVERIFIED_DIRECTORY_NAME))
    }

    /// If an unverified chunk has the events of `imported`, returns the missing chunks that lead up
    /// to it to the archive.
    pub(super) fn readmit_archived_chunks(&self, imported: &Chunk) -> Result<()> {
        let Some(archive) = &self.archive_directory else { return Ok(()) };
        let (directory, mut next) = (archive.join(UNVERIFIED_DIRECTORY_NAME), imported.header);
        let is_equal = Chunk::open(&self.environment, &directory, next.batch_id)
            .and_then(|chunk| Ok(chunk.hash_events()? == imported.hash_events()?));
        if ignore_damage(is_equal)? != Some(true) {
            return Ok(());
        }
        let mut batch_ids = Vec::new();
        for batch_id in (1..next.batch_id.0).rev().map(BatchId) {
            let header =
                ImmutableFile::open(&self.environment, get_chunk_path(&directory, batch_id))
                    .and_then(|file| ChunkHeader::read(&file, batch_id));
            let is_continued = |header: &ChunkHeader| {
                header.through_index == next.after_index && !self.is_present(batch_id)
            };
            let Some(header) = ignore_damage(header)?.filter(is_continued) else { break };
            batch_ids.push(batch_id);
            next = header;
        }
        self.rename_chunks(&batch_ids, &directory, archive)?;
        batch_ids.into_iter().for_each(|batch_id| self.mark_present(batch_id));
        let duplicate = get_chunk_path(&directory, imported.header.batch_id);
        Ok(self.environment.file_system.remove_file(&duplicate)?)
    }
}
