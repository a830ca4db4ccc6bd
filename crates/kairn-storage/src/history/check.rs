//! Compares the catalog with the directories, which can change without any read noticing.

use std::io;

use kairn_protocol::BatchId;
use rangemap::RangeSet;

use super::{
    catalog::{Catalog, to_range},
    chunk::Chunk,
};
use crate::{Result, StorageError};

impl Catalog {
    /// A directory that cannot be listed counts as empty, and its error is returned at the end.
    ///
    /// A file that was never present in this process is ignored: it may be of another history.
    pub(super) fn check_files(&self) -> Result<()> {
        let _maintenance = self.maintenance.lock();
        // The writer can publish a chunk during the listing, so this is read first.
        let last_batch = self.get_last_batch();
        let (mut listed, mut result) = (RangeSet::new(), Ok(()));
        for directory in std::iter::once(&self.directory).chain(&self.archive_directory) {
            match Chunk::list(&self.environment, directory) {
                Ok(ids) => {
                    listed.extend(ids.into_iter().filter(|id| *id <= last_batch).map(to_range))
                }
                Err(StorageError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => result = Err(error),
            }
        }
        let mut contents = self.contents.lock();
        let absent: RangeSet<_> = listed.gaps(&(0..last_batch.0 + 1)).collect();
        let unlisted = &contents.present_batches & &absent;
        for batches in unlisted.iter() {
            contents.remove_batches(batches.clone());
            contents.unlisted_batches.insert(batches.clone());
        }
        for batches in &contents.unlisted_batches & &listed {
            contents.remove_batches(batches.clone());
            contents.present_batches.insert(batches);
        }
        let unreadable = &contents.unreadable_batches & &listed;
        drop(contents);
        for batches in unlisted {
            let (first_batch, last_batch) = (batches.start, batches.end - 1);
            tracing::warn!(
                first_batch,
                last_batch,
                "history chunks are absent, and must be copied from a peer"
            );
        }
        for batch_id in unreadable.into_iter().flatten().map(BatchId) {
            if let Err(error) = self.recheck_chunk(batch_id) {
                tracing::debug!(%batch_id, %error, "the history chunk is still unreadable");
            }
        }
        result
    }

    /// Makes an intact chunk present again. Renames a corrupt one, so that it does not count as a
    /// copy after a restart.
    fn recheck_chunk(&self, batch_id: BatchId) -> Result<()> {
        let file = self.open_file(batch_id)?;
        let path = file.path.clone();
        match Chunk::load(file, batch_id).and_then(|chunk| chunk.verify()) {
            Err(error) if error.is_corrupt() => Ok(self.preserve_file(&path, "corrupt")?),
            result => result.map(|()| self.mark_present(batch_id)),
        }
    }
}
