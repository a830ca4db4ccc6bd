//! Chunks that are copied from a peer or a backup.

use std::sync::Arc;

use kairn_protocol::BatchId;

use super::{
    Shared,
    catalog::{Catalog, to_range},
    chunk::{Chunk, ChunkHeader, get_chunk_path},
};
use crate::{
    Result, StorageError,
    files::{TemporaryFile, publish_files},
};

/// A chunk that is being copied. Dropping it discards the copy.
pub struct ChunkImport {
    pub(super) history: Arc<Shared>,
    pub(super) batch_id: BatchId,
    pub(super) file: TemporaryFile,
}

impl ChunkImport {
    /// Appends the next result of the source's [`Chunk::read_bytes`].
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.append(bytes)
    }

    /// Verifies the chunk, and publishes it as [`super::HistoryHandle::finish_imports`] does.
    pub fn finish(self) -> Result<()> {
        self.history.clone().catalog.import_chunks(vec![self.verify()?])
    }

    /// Verifies the checksums and the batch id.
    pub fn verify(mut self) -> Result<VerifiedImport> {
        let chunk = Chunk::load(self.file.flush()?.clone(), self.batch_id)?;
        chunk.verify().map(|()| VerifiedImport { import: self, chunk })
    }
}

/// A complete and intact copy that is not published yet. Dropping it discards the copy.
pub struct VerifiedImport {
    pub(super) import: ChunkImport,
    chunk: Chunk,
}

impl VerifiedImport {
    pub fn get_chunk(&self) -> &Chunk {
        &self.chunk
    }
}

impl Catalog {
    pub(super) fn import_chunks(&self, imports: Vec<VerifiedImport>) -> Result<()> {
        let (imports, chunks): (Vec<_>, Vec<_>) =
            imports.into_iter().map(|it| (it.import, it.chunk)).unzip();
        let _maintenance = self.maintenance.lock();
        chunks.iter().try_for_each(|chunk| self.check_adjacency(chunk, &chunks))?;
        let files =
            imports.into_iter().map(|it| (it.file, get_chunk_path(&self.directory, it.batch_id)));
        publish_files(&self.environment, &self.directory, files.collect())?;
        chunks.iter().for_each(|chunk| self.mark_present(chunk.header.batch_id));
        chunks.iter().try_for_each(|chunk| self.readmit_archived_chunks(chunk))
    }

    /// Checks that `chunk` continues its neighbours, which are in `imported` or in the catalog.
    fn check_adjacency(&self, chunk: &Chunk, imported: &[Chunk]) -> Result<()> {
        let ChunkHeader { batch_id, after_index, through_index, .. } = chunk.header;
        if !self.contents.lock().get_batch_range().contains(&batch_id.0) {
            return Err(StorageError::InvalidArgument(format!("batch {batch_id} is not sealed")));
        }
        let find_header = |id| match imported.iter().find(|other| other.header.batch_id == id) {
            Some(other) => Ok(Some(other.header)),
            None => self.read_first_header(to_range(id)),
        };
        if find_header(BatchId(batch_id.0 - 1))?.is_some_and(|it| it.through_index != after_index)
            || find_header(batch_id.next())?.is_some_and(|it| it.after_index != through_index)
        {
            let reason = "its log indexes do not continue those of the adjacent chunks";
            return Err(chunk.file.build_corruption_error(reason));
        }
        Ok(())
    }
}
