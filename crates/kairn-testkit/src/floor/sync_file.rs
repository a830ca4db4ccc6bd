//! The file that a replica of the floor syncs.

use std::{fs::File, io::Write, os::unix::fs::FileExt, path::Path, time::Instant};

use anyhow::{Context, Result};

use super::{FloorSamples, report::Durations};

/// An unnamed file that is overwritten as a ring. Its blocks are written in advance, so that no sync
/// has to record a new length or extent.
pub struct SyncFile {
    file: File,
    durable_bytes: u64,
    reported_bytes: u64,
    sync_times: Durations,
}

impl SyncFile {
    pub const LENGTH: usize = 16 << 20;

    pub fn create(directory: &Path) -> Result<Self> {
        let create_file = || {
            let mut file = tempfile::tempfile_in(directory)?;
            // Larger writes would create large page-cache folios, which cost more to write back.
            (0..Self::LENGTH / 4096).try_for_each(|_| file.write_all(&[0; 4096]))?;
            file.sync_all().map(|()| file)
        };
        let file = create_file()
            .with_context(|| format!("cannot create a file in {}", directory.display()))?;
        Ok(Self { file, durable_bytes: 0, reported_bytes: 0, sync_times: Durations::default() })
    }

    /// Writes `data`, and calls fdatasync once unless it is empty.
    pub fn append_durably(&mut self, mut data: &[u8]) -> Result<()> {
        if data.is_empty() {
            return Ok(());
        }
        let start = Instant::now();
        while !data.is_empty() {
            let offset = self.durable_bytes % Self::LENGTH as u64;
            let (head, tail) = data.split_at(data.len().min(Self::LENGTH - offset as usize));
            self.file.write_all_at(head, offset).context("cannot write the sync file")?;
            (self.durable_bytes, data) = (self.durable_bytes + head.len() as u64, tail);
        }
        self.file.sync_data().context("cannot sync the sync file")?;
        self.sync_times.record(start.elapsed());
        Ok(())
    }

    /// Returns the number of durable bytes, if it has grown since the last call.
    pub fn take_progress(&mut self) -> Option<u64> {
        let previous_bytes = std::mem::replace(&mut self.reported_bytes, self.durable_bytes);
        (self.durable_bytes > previous_bytes).then_some(self.durable_bytes)
    }

    pub fn into_samples(self, run_id: u64) -> FloorSamples {
        FloorSamples::from_sync_times(run_id, &self.sync_times)
    }
}
