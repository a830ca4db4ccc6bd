//! The resume file: proof, kept in memory by the operating system, that a disk is current.
//!
//! A rejoined replica records its vote and last log id there before each reply that depends on
//! them. The file outlives the process but not the machine, so an old disk cannot bring an old
//! record with it. A restart whose disk covers the record has forgotten nothing.

use std::{io, path::Path, sync::Arc};

use kairn_coordinator::rejoin::{Ballot, LogId};
use kairn_platform::{File, FileSystem};
use kairn_protocol::{decode_next, encode_into};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The magic and the format version.
const PREFIX: &[u8] = b"KAIRNRSM\x01\0\0\0";
/// The record has a fixed length, so that one write replaces it.
const BODY_BYTES: usize = 120;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ResumeRecord {
    pub vote: Ballot,
    pub last_log_id: Option<LogId>,
}

/// Returns the record in `path`, or `None` if there is no valid one.
pub(super) fn read_record(file_system: &dyn FileSystem, path: &Path) -> Option<ResumeRecord> {
    let contents = file_system.read_file(path).ok()??;
    let (body, checksum) = contents.split_at_checked(BODY_BYTES)?;
    let mut encoded =
        body.strip_prefix(PREFIX).filter(|_| checksum == xxh3_64(body).to_le_bytes())?;
    decode_next(&mut encoded).ok()
}

pub(super) fn remove_record(file_system: &dyn FileSystem, path: &Path) -> io::Result<()> {
    match file_system.remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub(super) struct ResumeFile(Arc<dyn File>);

impl ResumeFile {
    pub fn create(
        file_system: &dyn FileSystem,
        path: &Path,
        record: ResumeRecord,
    ) -> io::Result<Self> {
        path.parent().map_or(Ok(()), |parent| file_system.create_directory(parent))?;
        // A valid record is overwritten in place, so that a crash here does not lose it.
        let file = Self(file_system.open_file(path).or_else(|_| file_system.create_file(path))?);
        file.write_record(record)?;
        Ok(file)
    }

    pub fn write_record(&self, record: ResumeRecord) -> io::Result<()> {
        let mut contents = PREFIX.to_vec();
        encode_into(&record, &mut contents);
        contents.resize(BODY_BYTES, 0);
        contents.extend(xxh3_64(&contents).to_le_bytes());
        self.0.write_all_at(&contents, 0)
    }
}
