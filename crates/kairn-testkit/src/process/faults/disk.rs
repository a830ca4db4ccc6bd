//! Copies and damages the data directory of a replica that is not running.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use kairn_storage::compute_unpadded_length;
use rand::{Rng, RngExt, seq::IndexedRandom};

use crate::process::files::list_files;

pub fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    for file in list_files(source)? {
        let copy = destination.join(&file);
        fs::create_dir_all(copy.parent().unwrap_or(destination))?;
        fs::copy(source.join(file), copy)?;
    }
    Ok(())
}

/// Flips one bit in each file of the replicated log, and in one random other file. Returns the
/// number of damaged files.
///
/// The bit is in the first half of a file without its padding, because a damaged last record
/// looks like a torn write, and the end of a segment may be unused.
pub fn corrupt_directory(directory: &Path, rng: &mut impl Rng) -> io::Result<usize> {
    let is_non_empty =
        |file: &PathBuf| fs::metadata(directory.join(file)).is_ok_and(|data| data.len() > 0);
    let (mut targets, others): (Vec<_>, Vec<_>) = (list_files(directory)?.into_iter())
        .filter(is_non_empty)
        .partition(|file| file.to_string_lossy().starts_with("consensus/log"));
    targets.extend(others.choose(rng).cloned());
    for target in &targets {
        let path = directory.join(target);
        let bytes = fs::read(&path)?;
        let last_offset = compute_unpadded_length(&path, &bytes).saturating_sub(1);
        let offset = rng.random_range(0..=last_offset / 2);
        let byte = bytes[offset] ^ (1 << rng.random_range(0..8));
        File::options().write(true).open(path)?.write_all_at(&[byte], offset as u64)?;
    }
    Ok(targets.len())
}
