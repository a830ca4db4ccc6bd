//! The file with the highest known generation of each replica.

use std::path::Path;

use kairn_coordinator::generations::GenerationVector;
use kairn_platform::Environment;
use kairn_storage::{Format, StorageError, read_value, write_value};

const FORMAT: Format = Format { magic: *b"KAIRNGEN", version: 1 };
const FILE_NAME: &str = "generations";

/// A corrupt file counts as none. As after a lost disk, Rejoin brings the vector back from the peers.
pub(crate) fn read_generations(
    environment: &Environment,
    directory: &Path,
) -> Result<GenerationVector, StorageError> {
    match read_value(environment, &directory.join(FILE_NAME), FORMAT) {
        Err(error) if error.is_corrupt() => Ok(GenerationVector::new()),
        result => result.map(Option::unwrap_or_default),
    }
}

pub(super) fn write_generations(
    environment: &Environment,
    directory: &Path,
    vector: &GenerationVector,
) -> Result<(), StorageError> {
    write_value(environment, &directory.join(FILE_NAME), FORMAT, vector)
}
