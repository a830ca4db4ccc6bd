//! Chunks after the snapshot from which the history was opened.
//!
//! The log's replay normally writes them again. If a later snapshot is installed instead, they may
//! be the last copies, but a restore may also have abandoned them. They therefore keep another name,
//! and are not served, until their batch is written again or they prove to be its history.

use std::path::PathBuf;

use kairn_protocol::BatchId;

use super::{
    catalog::{Catalog, Contents, to_range},
    chunk::{Chunk, get_chunk_path, list_batches},
};
use crate::{Result, files::ImmutableFile};

const EXTENSION: &str = "retained";

impl Catalog {
    fn get_retained_path(&self, batch_id: BatchId) -> PathBuf {
        get_chunk_path(&self.directory, batch_id).with_extension(EXTENSION)
    }

    pub(super) fn retain_chunk(&self, batch_id: BatchId) -> Result<()> {
        let path = get_chunk_path(&self.directory, batch_id);
        Ok(self.environment.file_system.rename_file(&path, &self.get_retained_path(batch_id))?)
    }

    /// `contents` has its present batches.
    pub(super) fn list_retained_chunks(&self, contents: &mut Contents) -> Result<()> {
        for batch_id in list_batches(&self.environment, &self.directory, EXTENSION)? {
            match contents.present_batches.contains(&batch_id.0) {
                true => self.remove_retained_file(batch_id),
                false => contents.retained_batches.insert(to_range(batch_id)),
            }
        }
        Ok(())
    }

    pub(super) fn remove_retained_file(&self, batch_id: BatchId) {
        // After a failure, the next start removes it.
        let _ = self.environment.file_system.remove_file(&self.get_retained_path(batch_id));
    }

    pub(super) fn restore_retained_chunks(&self, is_valid: impl Fn(&Chunk) -> bool) -> Result<()> {
        let contents = self.contents.lock();
        let batches = &contents.retained_batches & &contents.collect_missing_batches();
        drop(contents);
        for batch_id in batches.iter().cloned().flatten().rev().map(BatchId) {
            let path = self.get_retained_path(batch_id);
            let is_usable = ImmutableFile::open(&self.environment, path.clone())
                .and_then(|file| Chunk::load(file, batch_id))
                .and_then(|chunk| Ok(is_valid(&chunk) && chunk.verify().map(|()| true)?));
            match is_usable {
                Err(error) => {
                    tracing::warn!(%error, %batch_id, "a retained history chunk is unreadable");
                    self.contents.lock().retained_batches.remove(to_range(batch_id));
                }
                Ok(false) => {}
                Ok(true) => {
                    let _maintenance = self.maintenance.lock();
                    let file_system = &self.environment.file_system;
                    file_system.rename_file(&path, &get_chunk_path(&self.directory, batch_id))?;
                    file_system.sync_directory(&self.directory)?;
                    self.mark_present(batch_id);
                }
            }
        }
        Ok(())
    }
}
