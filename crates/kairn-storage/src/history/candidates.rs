//! Files that may be the chunk of a missing batch.
//!
//! After a lost disk, an upgrade or a rebuild such a *candidate* is this node's history, and may be
//! its last copy. After a restore it can record other trades under the same batch id. So it is
//! neither served nor removed until the caller has compared it with the certificate chain.

use std::io;

use kairn_protocol::BatchId;
use rangemap::RangeSet;

use super::{
    call_pool::has_io_kind,
    catalog::{Catalog, Contents, Location, Tier},
    chunk::Chunk,
    files::{preserve_file, to_range},
};
use crate::Result;

/// Whether a chunk is this node's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Valid,
    Invalid,
    /// The file is kept and checked again, and meanwhile a peer's copy may replace it.
    Undecided,
}

pub struct Candidate<'a> {
    pub chunk: &'a Chunk,
    /// Whether the node has recorded another file as this batch's chunk.
    pub has_changed: bool,
}

impl Contents {
    fn collect_candidates(&self, location: Location, missing: &RangeSet<u64>) -> RangeSet<u64> {
        let mut batches = self.listings.get(&location).map(|it| it & missing).unwrap_or_default();
        if matches!(location, Location::Local | Location::Archive) {
            self.unreadable_batches.iter().for_each(|it| batches.remove(it.clone()));
        }
        // A read would open the local file.
        if let (Tier::Archive, Some(local)) =
            (location.get_tier(), self.listings.get(&Location::Local))
        {
            local.iter().for_each(|it| batches.remove(it.clone()));
        }
        batches
    }

    /// Returns the missing batches that have a candidate.
    pub(super) fn collect_candidate_batches(&self) -> RangeSet<u64> {
        let missing = self.collect_missing_batches();
        self.listings.keys().flat_map(|it| self.collect_candidates(*it, &missing)).collect()
    }

    /// Returns the newest batch below `end_batch` that has a candidate in `tier`, and its locations.
    fn find_candidate(&self, tier: Tier, end_batch: u64) -> Option<(BatchId, Vec<Location>)> {
        let mut missing = self.collect_missing_batches();
        missing.remove(end_batch..u64::MAX);
        let locations = self.listings.keys().copied().filter(|it| it.get_tier() == tier);
        let newest: Vec<_> = locations
            .filter_map(|it| Some((self.collect_candidates(it, &missing).last()?.end - 1, it)))
            .collect();
        let batch = newest.iter().map(|(batch, _)| *batch).max()?;
        Some((BatchId(batch), newest.iter().filter(|it| it.0 == batch).map(|it| it.1).collect()))
    }
}

impl Catalog {
    pub(super) fn verify_candidates(
        &self,
        tier: Tier,
        get_verdict: impl Fn(Candidate) -> Verdict,
    ) -> Result<()> {
        let (mut end_batch, mut has_new_records) = (u64::MAX - 1, false);
        loop {
            let contents = self.contents.lock();
            let Some((batch_id, locations)) = contents.find_candidate(tier, end_batch) else {
                break;
            };
            end_batch = batch_id.0;
            // The chain leads from each batch to the previous one, so a run waits for its newest.
            if let Some(run) = contents.collect_candidate_batches().get(&batch_id.next().0) {
                end_batch = run.start;
                continue;
            }
            drop(contents);
            for location in locations {
                match self.verify_candidate(location, batch_id, &get_verdict)? {
                    Verdict::Valid => {
                        has_new_records = true;
                        break;
                    }
                    Verdict::Invalid => {}
                    Verdict::Undecided => {
                        self.contents.lock().undecided_batches.insert(to_range(batch_id))
                    }
                }
            }
        }
        if has_new_records { self.records.sync() } else { Ok(()) }
    }

    fn verify_candidate(
        &self,
        location: Location,
        batch_id: BatchId,
        get_verdict: impl Fn(Candidate) -> Verdict,
    ) -> Result<Verdict> {
        let chunk = self.open_file_in(location, batch_id).and_then(|it| Chunk::load(it, batch_id));
        // The scrub checks the blocks of the others, which can amount to terabytes.
        let chunk = chunk.and_then(|chunk| match location {
            Location::Retained | Location::Quarantine(_) => chunk.verify().map(|()| chunk),
            _ => Ok(chunk),
        });
        let chunk = match chunk {
            Ok(chunk) => chunk,
            Err(error) if has_io_kind(&error, io::ErrorKind::ResourceBusy) => return Err(error),
            Err(error) => {
                tracing::warn!(%error, %batch_id, "an unverified history chunk is unreadable");
                let mut contents = self.contents.lock();
                match location {
                    Location::Local | Location::Archive => {
                        contents.unreadable_batches.insert(to_range(batch_id))
                    }
                    _ => contents.get_listing(location).remove(to_range(batch_id)),
                }
                return Ok(Verdict::Invalid);
            }
        };
        let has_changed = self.records.read(batch_id).is_some_and(|it| it != chunk.to_record());
        let verdict = match self.is_continuous(&chunk, &[]) {
            true => get_verdict(Candidate { chunk: &chunk, has_changed }),
            false => Verdict::Invalid,
        };
        let result = match verdict {
            Verdict::Valid => self.accept_candidate(location, &chunk),
            Verdict::Invalid => self.reject_candidate(location, &chunk),
            Verdict::Undecided => Ok(()),
        };
        if let Err(error) = result {
            // A read-only archive must not keep the batch from being copied.
            tracing::debug!(%error, %batch_id, "cannot move an unverified history chunk");
            return Ok(Verdict::Undecided);
        }
        Ok(verdict)
    }

    fn accept_candidate(&self, location: Location, chunk: &Chunk) -> Result<()> {
        let (file_system, batch_id) = (&self.environment.file_system, chunk.get_batch_id());
        if let (Location::Unverified, Some(archive)) = (location, &self.archive) {
            self.check_archive_id(archive)?;
            archive.rename_chunk(
                batch_id,
                archive.get_unverified_directory(),
                archive.directory.clone(),
            )?;
        }
        let _maintenance = self.maintenance.lock();
        if matches!(location, Location::Retained | Location::Quarantine(_)) {
            file_system.rename_file(&chunk.file.path, &self.get_path(Location::Local, batch_id))?;
            file_system.sync_directory(&self.directory)?;
        }
        self.contents.lock().get_listing(location).remove(to_range(batch_id));
        let location = location.get_tier().get_served_location();
        self.contents.lock().get_listing(location).insert(to_range(batch_id));
        // A copy may have been imported meanwhile.
        if location == Location::Local || !self.is_present(batch_id) {
            self.records.write(chunk.to_record())?;
            self.mark_present(location, batch_id);
        }
        Ok(())
    }

    fn reject_candidate(&self, location: Location, chunk: &Chunk) -> Result<()> {
        let (batch_id, path) = (chunk.get_batch_id(), chunk.file.path.display());
        match (location, &self.archive) {
            (Location::Archive, Some(archive)) => self.withdraw_chunk(archive, batch_id)?,
            (Location::Local, _) => preserve_file(&self.environment, &chunk.file.path, "rejected")?,
            _ => {}
        }
        tracing::warn!(%batch_id, %path, "the chunk is not of this history, and is not served");
        self.contents.lock().get_listing(location).remove(to_range(batch_id));
        Ok(())
    }
}
