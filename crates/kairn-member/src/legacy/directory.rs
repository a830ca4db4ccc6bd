//! Refuses a data directory of format 1, which release 0.6.0 converts at its first start.

use kairn_protocol::{Capability, Genesis, Rules};
use kairn_storage::StorageError;

use crate::{MemberError, archive::get_checkpoint_file, disk::Disk};

/// No release that wrote format 1 can run under rules that have it.
const FORMAT_2_CAPABILITY: Capability = Capability::RequestKeys;
/// The conversion removes these after it has replaced the checkpoint.
const FORMAT_1_FILES: [&str; 3] = ["funding-switch", "confirmed-index", "policy-holds"];

/// Fails, without a change to the directory, if it has a file that needs the conversion.
/// Call it before anything writes to the directory.
pub fn check_directory_age(disk: &Disk, genesis: &Genesis) -> Result<(), MemberError> {
    if Rules::new(genesis.rules_version).has(FORMAT_2_CAPABILITY) {
        return Ok(());
    }
    let names = disk.environment.file_system.list_directory(&disk.resolve(""))?;
    let has_format_1_file = names.iter().any(|name| FORMAT_1_FILES.contains(&name.as_str()));
    if has_format_1_file || has_format_1_checkpoint(disk) {
        return Err(MemberError::OutdatedDataDirectory);
    }
    Ok(())
}

/// It decodes no contents, and leaves other errors to [`Disk::open_archive`]. Without a checkpoint, the
/// node reads the idempotency keys of format 1 from the stream.
fn has_format_1_checkpoint(disk: &Disk) -> bool {
    let Err(MemberError::Storage(error)) = disk.read::<()>(&get_checkpoint_file()) else {
        return false;
    };
    matches!(*error, StorageError::UnsupportedVersion { version: 1, .. })
}
