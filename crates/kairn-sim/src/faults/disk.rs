//! Copies and damages the data directory of a replica that is not running.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use rand::{Rng, RngExt, seq::IndexedRandom};

use crate::files::list_files;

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
/// The bit is in the first half of a file, because a damaged last record looks like a torn write,
/// and the end of a segment may be unused.
pub fn corrupt_directory(directory: &Path, rng: &mut impl Rng) -> io::Result<usize> {
    let is_non_empty =
        |file: &PathBuf| fs::metadata(directory.join(file)).is_ok_and(|data| data.len() > 0);
    let (mut targets, others): (Vec<_>, Vec<_>) = (list_files(directory)?.into_iter())
        .filter(is_non_empty)
        .partition(|file| file.to_string_lossy().starts_with("consensus/log"));
    targets.extend(others.choose(rng).cloned());
    for target in &targets {
        let file = File::options().read(true).write(true).open(directory.join(target))?;
        let offset = rng.random_range(0..file.metadata()?.len().div_ceil(2));
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
    }
    Ok(targets.len())
}
