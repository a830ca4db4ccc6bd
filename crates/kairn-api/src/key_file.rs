//! Files that hold a private key or another secret. They are private, and never overwritten.

use std::{fs, io, os::unix::fs::PermissionsExt, path::Path};

use kairn_protocol::SecretKey;

use crate::{
    ConfigError,
    config_file::{get_parent_directory, write_temporary_file},
};

/// Refuses a file that is open to all users; access for a group is the owner's choice.
pub fn check_secret_mode(path: &Path) -> Result<(), ConfigError> {
    let metadata = fs::metadata(path).map_err(|error| ConfigError::new(path, error))?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o006 != 0 {
        let cause = format!("mode {mode:03o} gives all users access to a secret; run chmod 600");
        return Err(ConfigError::new(path, cause));
    }
    Ok(())
}

/// Reads `path`, if it passes [`check_secret_mode`].
pub fn load_secret(path: &Path) -> Result<String, ConfigError> {
    check_secret_mode(path)?;
    let text = fs::read_to_string(path).map_err(|error| ConfigError::new(path, error))?;
    Ok(text.trim().to_owned())
}

/// Creates `path` durably with mode 0600, and its missing parent directories. It fails if `path` exists.
pub fn save_secret(path: &Path, text: &str) -> Result<(), ConfigError> {
    write_temporary_file(path, text, 0o600)
        .and_then(|file| Ok(file.persist_noclobber(path)?))
        .and_then(|_| fs::File::open(get_parent_directory(path))?.sync_all())
        .map_err(|error| match error.kind() {
            io::ErrorKind::AlreadyExists => {
                ConfigError::new(path, "the file exists, and a secret is never overwritten")
            }
            _ => ConfigError::new(path, error),
        })
}

/// Reads a PKCS#8 PEM key; see [`load_secret`].
pub fn load_key(path: &Path) -> Result<SecretKey, ConfigError> {
    SecretKey::from_pem(&load_secret(path)?).map_err(|error| ConfigError::new(path, error))
}

/// Writes a PKCS#8 PEM key; see [`save_secret`].
pub fn save_key(path: &Path, key: &SecretKey) -> Result<(), ConfigError> {
    save_secret(path, &key.to_pem())
}

/// Generates a key from the operating system's randomness, and saves it to `path`.
pub fn generate_key_file(path: &Path) -> Result<SecretKey, ConfigError> {
    let key = SecretKey::from_seed(rand::random());
    save_key(path, &key)?;
    Ok(key)
}
