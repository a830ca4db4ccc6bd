//! Refuses a data directory that release 0.6.0 has not brought to rules 5.

use std::io::ErrorKind;

use kairn_protocol::{Capability, Genesis, Rules};

use crate::{
    MemberError,
    archive::ignore_corruption,
    disk::{Disk, ValueFile},
};

/// Only release 0.6.0 and later ones store a statement with this capability. That release converts
/// the files of earlier ones at its first start.
const CONVERTED_CAPABILITY: Capability = Capability::MandatorySignatures;

/// It exists once the directory has passed the check. A node that rebuilds its books stores statements
/// of earlier rules again.
fn get_marker_file() -> ValueFile {
    ValueFile::new("converted", b"KAIRNMCV")
}

/// Fails, without a change to the directory, if it was last used under earlier rules or formats.
/// Call it before anything writes to the directory.
pub(crate) fn check_directory_age(disk: &Disk, genesis: &Genesis) -> Result<(), MemberError> {
    if Rules::new(genesis.rules_version).has(CONVERTED_CAPABILITY)
        || ignore_corruption(disk.read::<()>(&get_marker_file()))?.is_some()
    {
        return Ok(());
    }
    let is_used = disk.environment.file_system.read_file(&disk.resolve("owner"))?.is_some();
    if is_used && !has_converted_statement(disk)? {
        return Err(MemberError::OutdatedDataDirectory);
    }
    disk.write(&get_marker_file(), &())
}

fn has_converted_statement(disk: &Disk) -> Result<bool, MemberError> {
    match disk.environment.file_system.list_directory(&disk.resolve("statements")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        result => result?,
    };
    for date in disk.list_dates()?.into_iter().rev() {
        let Some(batch_id) = disk.list_batches(date)?.pop() else { continue };
        let record = ignore_corruption(disk.read_statement(date, batch_id))?;
        let rules = record.map(|it| Rules::new(it.certified.certificate.result.rules_version));
        if rules.is_some_and(|rules| rules.has(CONVERTED_CAPABILITY)) {
            return Ok(true);
        }
    }
    Ok(false)
}
