//! Compares the catalog with the directories, which can change without any read noticing.

use kairn_protocol::BatchId;

use super::{
    catalog::{Catalog, Location, Tier},
    chunk::Chunk,
    files::{list_directory, preserve_file, to_range},
};
use crate::Result;

impl Catalog {
    /// A directory that cannot be listed counts as empty, and its error is returned.
    pub(super) fn check_files(&self, tier: Tier) -> Result<()> {
        match tier {
            Tier::Local => self.list_local_chunks()?,
            Tier::Archive => self.list_archive()?,
        }
        let (mut contents, location) = (self.contents.lock(), tier.get_served_location());
        let listed = contents.get_listing(location).clone();
        let mut unreadable = &contents.unreadable_batches & &listed;
        if tier == Tier::Archive {
            let local = contents.get_listing(Location::Local);
            local.iter().for_each(|batches| unreadable.remove(batches.clone()));
        }
        drop(contents);
        for batch_id in unreadable.into_iter().flatten().map(BatchId) {
            if let Err(error) = self.recheck_chunk(location, batch_id) {
                tracing::debug!(%batch_id, %error, "the history chunk is still unreadable");
            }
        }
        Ok(())
    }

    fn list_local_chunks(&self) -> Result<()> {
        let _maintenance = self.maintenance.lock();
        // The writer can publish a chunk during the listing, so this is read first.
        let end_batch = self.get_last_batch().0 + 1;
        let result = list_directory(&self.environment, &self.directory, "chunk");
        let mut batches = result.as_ref().cloned().unwrap_or_default();
        let mut contents = self.contents.lock();
        batches.remove(end_batch..u64::MAX);
        if end_batch <= contents.last_batch.0 {
            batches.insert(end_batch..contents.last_batch.0 + 1);
        }
        contents.replace_listing(Location::Local, batches);
        result.map(drop)
    }

    /// Makes an intact chunk readable again. Renames a corrupt one, so that it does not count as a
    /// copy after a restart.
    fn recheck_chunk(&self, location: Location, batch_id: BatchId) -> Result<()> {
        let _maintenance = (location == Location::Local).then(|| self.maintenance.lock());
        let file = self.open_file_in(location, batch_id)?;
        let path = file.path.clone();
        match Chunk::load(file, batch_id).and_then(|chunk| chunk.verify()) {
            Err(error) if error.is_corrupt() => {
                match self.archive.as_ref().filter(|_| location == Location::Archive) {
                    Some(archive) => archive.run_until_remount(move |archive, _| {
                        Ok(preserve_file(&archive.environment, &path, "corrupt")?)
                    })?,
                    None => preserve_file(&self.environment, &path, "corrupt")?,
                }
                self.contents.lock().get_listing(location).remove(to_range(batch_id));
            }
            result => result?,
        }
        self.contents.lock().unreadable_batches.remove(to_range(batch_id));
        Ok(())
    }
}
