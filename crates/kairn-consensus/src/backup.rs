//! Copies of the committed log: reading one from a running replica, and restoring it to a disk.

use std::{io, ops::Range, path::Path};

use bytes::Bytes;
use kairn_platform::{Environment, FileSystem};
use kairn_protocol::{DecodeError, LogIndex};
use kairn_storage::StorageError;
use serde::{Deserialize, Serialize};

use crate::{
    config::ConsensusConfig,
    entry::{Entry, EntryKind, PAGE_BYTES},
    handle::Consensus,
    log::{Disk, PERMISSION_FILE_NAME},
    output::ApplyPoint,
};

/// A committed entry, encoded as in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogRecord(Bytes);

impl LogRecord {
    /// Returns the entry's index, and its payload unless it is one of Raft's own entries.
    pub fn decode_entry(&self) -> Result<(LogIndex, Option<Bytes>), DecodeError> {
        let Entry { header, payload } = Entry::decode_record(&self.0)?;
        Ok((header.log_id.index, (header.kind == EntryKind::Payload).then_some(payload)))
    }
}

impl Consensus {
    /// Returns the first records of `range`, or none if they are purged. The owner must have
    /// received all of `range`, which proves that these entries are the committed ones.
    pub async fn read_records(&self, range: Range<LogIndex>) -> io::Result<Vec<LogRecord>> {
        let entries = self.node.log.read_page(range, PAGE_BYTES).await?;
        Ok(entries.iter().map(|entry| LogRecord(entry.encode_record().into())).collect())
    }
}

/// Writes `pages`, the records that follow `snapshot`, as the log in the empty `config.directory`.
///
/// The log counts as a lost disk, because it may lack committed entries.
pub fn restore_log(
    environment: &Environment,
    config: &ConsensusConfig,
    snapshot: Option<&ApplyPoint>,
    pages: impl Iterator<Item = Result<Vec<LogRecord>, StorageError>>,
) -> Result<(), StorageError> {
    let (mut disk, _) = Disk::open(environment, config, None)?;
    if let Some(point) = snapshot {
        disk.purge(point.log_id)?;
    }
    let mut vote = snapshot.map(|point| point.log_id.ballot).unwrap_or_default();
    for page in pages {
        let records: Vec<_> = page?.into_iter().map(|record| record.0).collect();
        disk.log.append(disk.log.get_range().end, &records)?;
        if let Some(Ok(last)) = records.last().map(Entry::decode_record) {
            vote = last.header.log_id.ballot;
        }
    }
    disk.log.sync()?;
    disk.update_metadata(|metadata| metadata.vote = vote)
}

/// Lets the stopped replica whose log is in `directory` start although a majority of disks is lost.
/// The permission ends when the replica next rejoins, whether it was needed or not.
pub fn allow_lost_majority(file_system: &dyn FileSystem, directory: &Path) -> io::Result<()> {
    file_system.create_directory(directory)?;
    file_system.replace_file(&directory.join(PERMISSION_FILE_NAME), &[])
}
