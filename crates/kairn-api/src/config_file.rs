//! Validated TOML files, whose errors name the file and the cause.

use std::{
    fmt, fs,
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};

/// A configuration or key file that cannot be read, written or used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct ConfigError {
    pub path: PathBuf,
    pub cause: String,
}

impl ConfigError {
    pub fn new(path: &Path, cause: impl fmt::Display) -> Self {
        Self { path: path.to_owned(), cause: cause.to_string().trim_end().to_owned() }
    }
}

/// The checks of a configuration that its types do not express.
pub trait Validate {
    /// Returns a message that names the invalid key and its value.
    fn validate(&self) -> Result<(), String>;
}

/// Reads, parses and validates `path`.
pub fn load_toml<T: DeserializeOwned + Validate>(path: &Path) -> Result<T, ConfigError> {
    let text = fs::read_to_string(path).map_err(|error| ConfigError::new(path, error))?;
    let value: T = toml::from_str(&text).map_err(|error| ConfigError::new(path, error))?;
    value.validate().map_err(|cause| ConfigError::new(path, cause))?;
    Ok(value)
}

/// Replaces `path` atomically, and creates its missing parent directories.
pub fn save_toml<T: Serialize>(path: &Path, value: &T) -> Result<(), ConfigError> {
    let text = toml::to_string_pretty(value).map_err(|error| ConfigError::new(path, error))?;
    write_temporary_file(path, &text, 0o644)
        .and_then(|file| Ok(file.persist(path)?))
        .map_err(|error| ConfigError::new(path, error))?;
    Ok(())
}

/// Resolves a relative `path` against the directory of the `config_file` that contains it.
pub fn resolve_path(config_file: &Path, path: &Path) -> PathBuf {
    config_file.parent().unwrap_or(Path::new("")).join(path)
}

pub(crate) fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Writes `text` durably to a temporary file in the directory of `path`.
pub(crate) fn write_temporary_file(
    path: &Path,
    text: &str,
    mode: u32,
) -> io::Result<tempfile::NamedTempFile> {
    let directory = get_parent_directory(path);
    fs::create_dir_all(directory)?;
    let mut file = tempfile::Builder::new()
        .permissions(fs::Permissions::from_mode(mode))
        .tempfile_in(directory)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_data()?;
    Ok(file)
}
