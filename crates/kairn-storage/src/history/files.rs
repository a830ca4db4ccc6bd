//! Lists a directory of chunks, and renames a file that is kept as evidence.

use std::{io, ops::Range, path::Path};

use kairn_platform::Environment;
use kairn_protocol::BatchId;
use rangemap::RangeSet;

use super::{call_pool::has_io_kind, chunk::list_batches};
use crate::Result;

/// Renames `path`, if it exists, to a unique name that ends in `suffix`.
pub(super) fn preserve_file(
    environment: &Environment,
    path: &Path,
    suffix: &str,
) -> io::Result<()> {
    let extension = format!("{:016x}.{suffix}", environment.generate_u64());
    match environment.file_system.rename_file(path, &path.with_added_extension(extension)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Returns the batches that have a file with `extension`. An absent `directory` has none.
pub(super) fn list_directory(
    environment: &Environment,
    directory: &Path,
    extension: &str,
) -> Result<RangeSet<u64>> {
    match list_batches(environment, directory, extension) {
        Err(error) if has_io_kind(&error, io::ErrorKind::NotFound) => Ok(RangeSet::new()),
        batch_ids => {
            Ok(batch_ids?.into_iter().filter(|it| it.0 < u64::MAX).map(to_range).collect())
        }
    }
}

pub(super) fn to_range(batch_id: BatchId) -> Range<u64> {
    batch_id.0..batch_id.0 + 1
}
