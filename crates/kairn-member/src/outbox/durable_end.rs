//! Detects the loss of records at the end of the outbox's log.
//!
//! The log takes damage at its end for a torn write, and a trade that was reported `queued` has no other
//! copy. So a second file holds the end index of the log at the last such report.

use kairn_storage::StorageError;

use crate::{
    MemberError,
    disk::{Disk, ValueFile},
};

/// Its name sorts before `outbox`, so a copy of a running node's directory gets the older index.
fn get_end_file() -> ValueFile {
    ValueFile::new("durable-outbox-end", b"KAIRNMOE")
}

/// The contents of the file, which is absent if this is 0.
#[derive(Default)]
pub(super) struct DurableEnd(u64);

impl DurableEnd {
    /// Fails if the log, which ends at `end_index`, has lost records.
    pub fn load(disk: &Disk, end_index: u64) -> Result<Self, MemberError> {
        let file = get_end_file();
        let durable_index = disk.read(&file)?.unwrap_or(0);
        if end_index < durable_index {
            let reason = format!(
                "it has {end_index} of {durable_index} records, and may have lost queued trades. To \
                 start without them, remove {}, then submit again every trade that was queued",
                disk.resolve(&file.path).display()
            );
            return Err(StorageError::Corrupt { path: disk.resolve("outbox"), reason }.into());
        }
        Ok(Self(durable_index))
    }

    /// The log must be synced up to `end_index`. 0 means that no record is needed any more.
    pub fn store_index(&mut self, disk: &Disk, end_index: u64) -> Result<(), MemberError> {
        match end_index {
            _ if end_index == self.0 => {}
            0 => disk.remove(&get_end_file())?,
            _ => disk.write(&get_end_file(), &end_index)?,
        }
        self.0 = end_index;
        Ok(())
    }
}
