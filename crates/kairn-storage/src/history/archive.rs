//! Lists the archive, and moves chunks there.
//!
//! One thread calls the methods that list or change the archive. It holds no lock during its calls
//! to the archive, so it is the only one that a hung mount blocks. All others use the
//! [`super::call_pool`]. It begins each listing and each change with a read in that pool, so only a
//! hang that starts during one blocks it, until the archive answers or is mounted again. The calls that
//! it then abandons change only the archive, and never the catalog or a local file.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use kairn_protocol::BatchId;
use rangemap::RangeSet;

use super::{
    archive_owner::Archive,
    call_pool::{Mount, has_io_kind},
    catalog::{Catalog, Location, build_missing_error},
    chunk::{Chunk, get_chunk_path},
    files::{list_directory, preserve_file, to_range},
};
use crate::{
    Result, StorageError,
    files::{TemporaryFile, remove_temporary_files},
};

/// An archive gains three million files a year.
const FIRST_LISTING_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Default)]
struct Listing {
    archive_id: Option<u64>,
    archived: RangeSet<u64>,
    unverified: Option<RangeSet<u64>>,
}

impl Archive {
    fn read_id_in_pool(self: &Arc<Self>) -> Result<Option<u64>> {
        let archive = Arc::clone(self);
        self.pool.run_for_worker(move || Ok(archive.read_owner_file()?.get_archive_id()))
    }

    /// See [`super::call_pool::CallPool::run_until_remount`].
    pub(super) fn run_until_remount<T: Send + 'static>(
        self: &Arc<Self>,
        call: impl FnOnce(&Self, &Mount) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let archive = Arc::clone(self);
        self.pool.run_until_remount(move |mount| call(&archive, mount))
    }

    /// Durably copies the local `chunk`, and preserves another file that it would overwrite.
    fn store_chunk(&self, chunk: &Chunk, mount: &Mount) -> Result<()> {
        let (environment, batch_id) = (&self.environment, chunk.get_batch_id());
        let mut copy = TemporaryFile::create(environment, &self.directory)?;
        chunk.file.scan(|bytes| copy.append(bytes))?;
        let path = get_chunk_path(&self.directory, batch_id);
        let is_other_file = Chunk::open(environment, &self.directory, batch_id)
            .map_or_else(|error| !error.is_missing(), |it| it.to_record() != chunk.to_record());
        mount.check_current()?;
        if is_other_file {
            preserve_file(environment, &path, "replaced")?;
            mount.check_current()?;
        }
        copy.publish(path)?.evict_from_page_cache();
        Ok(())
    }

    /// Durably moves a chunk to `target`, and preserves a file that it would overwrite.
    pub(super) fn rename_chunk(
        self: &Arc<Self>,
        batch_id: BatchId,
        source: PathBuf,
        target: PathBuf,
    ) -> Result<()> {
        self.run_until_remount(move |Self { environment, .. }, mount| {
            let (file_system, path) = (&environment.file_system, get_chunk_path(&target, batch_id));
            file_system.create_directory(&target)?;
            mount.check_current()?;
            preserve_file(environment, &path, "replaced")?;
            mount.check_current()?;
            file_system.rename_file(&get_chunk_path(&source, batch_id), &path)?;
            file_system.sync_directory(&target)?;
            Ok(file_system.sync_directory(&source)?)
        })
    }

    fn list_chunks(&self, archive_id: Option<u64>, is_first_listing: bool) -> Result<Listing> {
        let list_chunks = |directory: &Path| list_directory(&self.environment, directory, "chunk");
        let (archived, mut unverified) = (list_chunks(&self.directory)?, None);
        if is_first_listing {
            unverified = Some(list_chunks(&self.get_unverified_directory())?);
            if archive_id.is_some() {
                // An archive that is not writable is still read.
                let _ = remove_temporary_files(&self.environment, &self.directory);
            }
        }
        Ok(Listing { archive_id, archived, unverified })
    }
}

impl Catalog {
    /// Fails only if the configuration is invalid: a node starts without an unavailable archive.
    pub(super) fn attach_archive(&self) -> Result<()> {
        let Some(archive) = self.archive.clone() else { return Ok(()) };
        if let Err(error @ StorageError::InvalidArgument(_)) = self.check_archive() {
            return Err(error);
        }
        let pool = Arc::clone(&archive.pool);
        let listing = pool.run_with_timeout(FIRST_LISTING_TIMEOUT, move || {
            archive.list_chunks(archive.read_owner_file()?.get_archive_id(), true)
        });
        // The next listing reports the error.
        self.contents.lock().is_archive_listing_due = self.apply_listing(listing).is_err();
        Ok(())
    }

    pub(super) fn check_archive(&self) -> Result<()> {
        let Some(archive) = self.archive.clone() else { return Ok(()) };
        let probed_archive = Arc::clone(&archive);
        archive.pool.run_probe_if_due(move || drop(probed_archive.read_owner_file()));
        let result = Arc::clone(&archive.pool).run(move || archive.claim_directory());
        let mut contents = self.contents.lock();
        let archive_id = result.as_ref().ok().copied();
        if std::mem::replace(&mut contents.checked_archive_id, archive_id) != archive_id {
            contents.is_archive_listing_due = true;
        }
        if result.as_ref().is_err_and(|error| has_io_kind(error, io::ErrorKind::TimedOut)) {
            contents.replace_listing(Location::Archive, RangeSet::new());
            contents.replace_listing(Location::Unverified, RangeSet::new());
            contents.is_archive_listing_due = true;
            contents.is_archive_worker_blocked = true;
        }
        result.map(drop)
    }

    fn read_id_for_worker(&self, archive: &Arc<Archive>) -> Result<Option<u64>> {
        self.contents.lock().is_archive_worker_blocked = false;
        archive.read_id_in_pool()
    }

    pub(super) fn list_archive(&self) -> Result<()> {
        let Some(archive) = &self.archive else { return Ok(()) };
        let is_first_listing = std::mem::take(&mut self.contents.lock().is_archive_listing_due);
        let listing = self.read_id_for_worker(archive).and_then(|id| {
            archive.run_until_remount(move |archive, _| archive.list_chunks(id, is_first_listing))
        });
        if listing.as_ref().is_err_and(|error| has_io_kind(error, io::ErrorKind::TimedOut)) {
            self.contents.lock().is_archive_listing_due = true;
        }
        self.apply_listing(listing)
    }

    /// An archive that cannot be listed counts as empty.
    fn apply_listing(&self, listing: Result<Listing>) -> Result<()> {
        let listing = listing.and_then(|it| self.record_archive_id(&it).map(|()| it));
        let (listing, result) = match listing {
            Ok(listing) => (listing, Ok(())),
            Err(error) => (Listing::default(), Err(error)),
        };
        let mut contents = self.contents.lock();
        contents.listed_archive_id = listing.archive_id;
        contents.replace_listing(Location::Archive, listing.archived);
        if let Some(unverified) = listing.unverified {
            contents.replace_listing(Location::Unverified, unverified);
        }
        result
    }

    /// The records do not describe the files of another archive than the last one.
    fn record_archive_id(&self, listing: &Listing) -> Result<()> {
        let (Some(archive), Some(archive_id)) = (&self.archive, listing.archive_id) else {
            return Ok(());
        };
        let last_id = archive.read_last_id()?;
        if last_id == Some(archive_id) {
            return Ok(());
        }
        if last_id.is_some() {
            let _maintenance = self.maintenance.lock();
            let mut contents = self.contents.lock();
            let mut batches = &listing.archived & &contents.recorded_batches;
            contents.get_listing(Location::Local).iter().for_each(|it| batches.remove(it.clone()));
            batches.iter().for_each(|batches| contents.remove_records(batches.clone()));
            drop(contents);
            self.records.erase(&batches)?;
        }
        archive.write_last_id(archive_id)
    }

    /// Fails unless the directory is still the archive that was listed.
    pub(super) fn check_archive_id(&self, archive: &Arc<Archive>) -> Result<()> {
        let archive_id =
            self.read_id_for_worker(archive)?.ok_or_else(|| archive.build_unmarked_error())?;
        if self.contents.lock().listed_archive_id != Some(archive_id) {
            let reason = "it has changed since it was listed".to_owned();
            return Err(StorageError::UnknownArchive { path: archive.directory.clone(), reason });
        }
        Ok(())
    }

    pub(super) fn archive_chunks(&self, through_batch: BatchId) -> Result<usize> {
        let Some(archive) = &self.archive else { return Ok(0) };
        let mut batches = self.contents.lock().get_listing(Location::Local).clone();
        batches.remove(through_batch.0.saturating_add(1)..u64::MAX);
        let mut moved_count = 0;
        for batch_id in batches.into_iter().flatten().map(BatchId) {
            match self.move_chunk(batch_id, archive) {
                Ok(()) => moved_count += 1,
                // A damaged or unverified chunk is archived after its repair.
                Err(error) if error.is_missing() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(moved_count)
    }

    fn move_chunk(&self, batch_id: BatchId, archive: &Arc<Archive>) -> Result<()> {
        let (environment, chunk) = (&self.environment, self.load_chunk(batch_id)?);
        let local_path = get_chunk_path(&self.directory, batch_id);
        if chunk.file.path != local_path {
            return Err(build_missing_error(batch_id));
        }
        self.record_damage(batch_id, chunk.verify())?;
        self.check_archive_id(archive)?;
        let record = chunk.to_record();
        archive.run_until_remount(move |archive, mount| archive.store_chunk(&chunk, mount))?;
        // The volume may have been unmounted during the copy.
        self.check_archive_id(archive)?;
        let _maintenance = self.maintenance.lock();
        self.contents.lock().get_listing(Location::Archive).insert(to_range(batch_id));
        if self.read_record(batch_id) != Some(record) {
            return Err(build_missing_error(batch_id));
        }
        environment.file_system.remove_file(&local_path)?;
        self.contents.lock().get_listing(Location::Local).remove(to_range(batch_id));
        Ok(())
    }

    /// Moves the archived chunks that a later history has superseded to `unverified`.
    pub(super) fn withdraw_superseded_chunks(&self) -> Result<()> {
        let Some(archive) = &self.archive else { return Ok(()) };
        let mut contents = self.contents.lock();
        let (mut batches, last_batch) =
            (contents.get_listing(Location::Local).clone(), contents.last_batch);
        batches.insert(last_batch.0 + 1..u64::MAX);
        let batches = &batches & &*contents.get_listing(Location::Archive);
        drop(contents);
        for batch_id in batches.into_iter().flatten().map(BatchId) {
            let is_superseded = batch_id > last_batch
                || self.read_record(batch_id).is_some_and(|record| {
                    let archived_record = archive.run_until_remount(move |archive, _| {
                        Ok(Chunk::open(&archive.environment, &archive.directory, batch_id)?
                            .to_record())
                    });
                    archived_record.is_ok_and(|it| it != record)
                });
            if is_superseded {
                self.withdraw_chunk(archive, batch_id)?;
                self.contents.lock().get_listing(Location::Unverified).insert(to_range(batch_id));
            }
        }
        Ok(())
    }

    pub(super) fn withdraw_chunk(&self, archive: &Arc<Archive>, batch_id: BatchId) -> Result<()> {
        self.check_archive_id(archive)?;
        archive.rename_chunk(
            batch_id,
            archive.directory.clone(),
            archive.get_unverified_directory(),
        )?;
        self.contents.lock().get_listing(Location::Archive).remove(to_range(batch_id));
        Ok(())
    }
}
