//! Lists and copies directories, on a real or a simulated disk.

use std::{
    io,
    path::{Path, PathBuf},
};

use anyhow::Context;
use kairn_platform::{FileSystem, LocalFileSystem};

use crate::driver::Endpoint;

const COPY_BLOCK_BYTES: u64 = 8 << 20;

/// Returns the files below `directory`, at any depth, whose names have `prefix` and `suffix`.
pub fn find_files(directory: &Path, prefix: &str, suffix: &str) -> anyhow::Result<Vec<PathBuf>> {
    directory.read_dir().with_context(|| format!("cannot read {}", directory.display()))?;
    let is_match = |file: &PathBuf| {
        let name = file.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with(prefix) && name.ends_with(suffix)
    };
    Ok(list_files(&LocalFileSystem, directory).into_iter().filter(is_match).collect())
}

/// Returns all files at or below `path`, in ascending order.
pub fn list_files(file_system: &dyn FileSystem, path: &Path) -> Vec<PathBuf> {
    let Ok(names) = file_system.list_directory(path) else { return vec![path.to_owned()] };
    names.iter().flat_map(|name| list_files(file_system, &path.join(name))).collect()
}

/// Copies a file or a directory durably. It skips files that a running node removes meanwhile.
pub async fn copy_files(
    source: &Endpoint,
    from: PathBuf,
    target: &Endpoint,
    to: PathBuf,
) -> io::Result<()> {
    let disks = [source, target].map(|endpoint| endpoint.environment.file_system.clone());
    let mut environment = source.environment.clone();
    // A delayed job could find that a simulated crash has invalidated `disks`.
    environment.thread_delay = None;
    environment.run_blocking(move || copy_path(&*disks[0], &from, &*disks[1], &to)).await
}

fn copy_path(
    source: &dyn FileSystem,
    from: &Path,
    target: &dyn FileSystem,
    to: &Path,
) -> io::Result<()> {
    if let Ok(names) = source.list_directory(from) {
        target.create_directory(to)?;
        return names
            .iter()
            .try_for_each(|it| copy_path(source, &from.join(it), target, &to.join(it)));
    }
    let file = match source.open_file_read_only(from) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let directory = to.parent().unwrap_or(to);
    target.create_directory(directory)?;
    let (copy, length) = (target.create_file(to)?, file.get_length()?);
    for offset in (0..length).step_by(COPY_BLOCK_BYTES as usize) {
        let mut block = vec![0; COPY_BLOCK_BYTES.min(length - offset) as usize];
        file.read_exact_at(&mut block, offset)?;
        copy.write_all_at(&block, offset)?;
    }
    copy.sync_data()?;
    target.sync_directory(directory)
}
