//! Chunks that are copied from a peer or a backup.

use std::path::Path;

use kairn_platform::Environment;
use kairn_protocol::BatchId;

use super::{
    catalog::{Catalog, Location},
    chunk::{Chunk, get_chunk_path},
    files::preserve_file,
};
use crate::{
    Result, StorageError,
    files::{TemporaryFile, publish_files},
};

/// A chunk that is being copied. Dropping it discards the copy.
pub struct ChunkImport {
    batch_id: BatchId,
    file: TemporaryFile,
}

impl ChunkImport {
    pub fn create(environment: &Environment, directory: &Path, batch_id: BatchId) -> Result<Self> {
        Ok(Self { batch_id, file: TemporaryFile::create(environment, directory)? })
    }

    /// Appends the next result of the source's [`Chunk::read_bytes`].
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.append(bytes)
    }

    /// Verifies the checksums and the batch id.
    pub fn verify(mut self) -> Result<VerifiedImport> {
        let chunk = Chunk::load(self.file.flush()?.clone(), self.batch_id)?;
        chunk.verify().map(|()| VerifiedImport { file: self.file, chunk })
    }
}

/// A complete and intact copy that is not published yet. Dropping it discards the copy.
pub struct VerifiedImport {
    file: TemporaryFile,
    chunk: Chunk,
}

impl VerifiedImport {
    pub fn get_chunk(&self) -> &Chunk {
        &self.chunk
    }

    /// Durably publishes the chunk in its directory, which no [`super::History`] may have open.
    pub fn publish(self) -> Result<()> {
        let directory = self.chunk.file.path.parent().expect("a file is in a directory");
        self.file.publish(get_chunk_path(directory, self.chunk.get_batch_id())).map(drop)
    }
}

impl Catalog {
    pub(super) fn import_chunks(&self, imports: Vec<VerifiedImport>) -> Result<()> {
        let records: Vec<_> = imports.iter().map(|it| it.chunk.to_record()).collect();
        let _maintenance = self.maintenance.lock();
        for VerifiedImport { chunk, .. } in &imports {
            let batch_id = chunk.get_batch_id();
            if !self.contents.lock().get_batch_range().contains(&batch_id.0) {
                let reason = format!("batch {batch_id} is not sealed");
                return Err(StorageError::InvalidArgument(reason));
            }
            if !self.is_continuous(chunk, &records) {
                let reason = "its log indexes do not continue those of the adjacent chunks";
                return Err(chunk.file.build_corruption_error(reason));
            }
        }
        for VerifiedImport { chunk, .. } in &imports {
            let existing = Chunk::open(&self.environment, &self.directory, chunk.get_batch_id());
            if let Some(existing) = existing.ok().filter(|it| !it.is_same_batch(chunk)) {
                preserve_file(&self.environment, &existing.file.path, "rejected")?;
            }
        }
        let get_path = |chunk: &Chunk| get_chunk_path(&self.directory, chunk.get_batch_id());
        let files = imports.into_iter().map(|it| (it.file, get_path(&it.chunk)));
        publish_files(&self.environment, &self.directory, files.collect())?;
        records.iter().try_for_each(|record| self.records.write(*record))?;
        self.records.sync()?;
        records.iter().for_each(|record| self.mark_present(Location::Local, record.batch_id));
        Ok(())
    }
}
