//! Directories and their listings.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Context;

pub fn create_directory(directory: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))
}

/// Returns the files below `directory`, at any depth, whose names have `prefix` and `suffix`.
pub fn find_files(directory: &Path, prefix: &str, suffix: &str) -> anyhow::Result<Vec<PathBuf>> {
    let files =
        list_files(directory).with_context(|| format!("cannot read {}", directory.display()))?;
    let is_match = |file: &&PathBuf| {
        let name = file.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with(prefix) && name.ends_with(suffix)
    };
    Ok(files.iter().filter(is_match).map(|file| directory.join(file)).collect())
}

/// Returns the paths of all files below `directory`, relative to it, in ascending order.
pub fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = PathBuf::from(entry.file_name());
        if entry.file_type()?.is_dir() {
            files.extend(list_files(&entry.path())?.into_iter().map(|file| name.join(file)));
        } else {
            files.push(name);
        }
    }
    files.sort();
    Ok(files)
}
