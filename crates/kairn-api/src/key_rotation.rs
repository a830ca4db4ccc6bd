//! The files of a key's replacement.
//!
//! A new key is on disk before the ledger hears of it, so no failure leaves its owner without a key.
//! Each attempt generates its own: one that an interrupted attempt left may have leaked since. That one
//! stays a *candidate* until the key file is replaced, because its command may still apply.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use kairn_platform::FileSystem;
use kairn_protocol::SecretKey;

use crate::{
    ConfigError, config_file::get_parent_directory, generate_key_file, load_key, save_key,
};

const KEY_PREFIX_LENGTH: usize = 16;
const REPLACED_EXTENSION: &str = "replaced";

fn append_key_prefix(path: &Path, key: &SecretKey) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(format!("-{:.KEY_PREFIX_LENGTH$}", key.public_key()));
    path.into()
}

pub struct RotationFiles {
    file_system: Arc<dyn FileSystem>,
    key_file: PathBuf,
    /// The newest candidate. An earlier one has this name, a hyphen, and the start of its public key.
    new_key_file: PathBuf,
}

impl RotationFiles {
    pub fn new(file_system: Arc<dyn FileSystem>, key_file: &Path, extension: &str) -> Self {
        let new_key_file = key_file.with_added_extension(extension);
        Self { file_system, key_file: key_file.to_owned(), new_key_file }
    }

    pub fn get_new_key_file(&self) -> &Path {
        &self.new_key_file
    }

    pub fn get_directory(&self) -> &Path {
        get_parent_directory(&self.key_file)
    }

    /// A new key would replace a symbolic link, and leave only the revoked key in its target.
    pub fn check_key_file(&self) -> Result<(), ConfigError> {
        if self.key_file.is_symlink() {
            let cause =
                "the key file is a symbolic link; to replace the key, name the link's target";
            return Err(ConfigError::new(&self.key_file, cause));
        }
        Ok(())
    }

    /// Durably writes a key that did not exist before to [`Self::get_new_key_file`].
    pub fn generate_candidate(&self) -> Result<SecretKey, ConfigError> {
        let path = &self.new_key_file;
        if path.exists() {
            let earlier_path = append_key_prefix(path, &load_key(path)?);
            let result = self.file_system.rename_file(path, &earlier_path);
            result.map_err(|error| ConfigError::new(path, error))?;
        }
        generate_key_file(path)
    }

    pub fn list_candidates(&self) -> io::Result<Vec<PathBuf>> {
        self.list_key_files(&self.new_key_file)
    }

    /// Keeps a copy of the key file, because a restore from an earlier backup makes its key valid again.
    pub fn preserve_current_key(&self) -> Result<(), ConfigError> {
        let key = load_key(&self.key_file)?;
        let copy = append_key_prefix(&self.key_file.with_added_extension(REPLACED_EXTENSION), &key);
        if copy.exists() { Ok(()) } else { save_key(&copy, &key) }
    }

    /// Returns the copies that [`Self::preserve_current_key`] made.
    pub fn list_replaced_keys(&self) -> io::Result<Vec<PathBuf>> {
        self.list_key_files(&self.key_file.with_added_extension(REPLACED_EXTENSION))
    }

    /// Returns `path` and the files that [`append_key_prefix`] derives from it, as far as they exist.
    fn list_key_files(&self, path: &Path) -> io::Result<Vec<PathBuf>> {
        let prefix = path.file_name().unwrap_or_default().to_string_lossy();
        let is_key_prefix = |text: &str| {
            text.len() == KEY_PREFIX_LENGTH && text.bytes().all(|byte| byte.is_ascii_hexdigit())
        };
        let is_candidate = |name: &String| {
            name.strip_prefix(&*prefix).is_some_and(|suffix| {
                suffix.is_empty() || suffix.strip_prefix('-').is_some_and(is_key_prefix)
            })
        };
        let names = match self.file_system.list_directory(self.get_directory()) {
            // A node may have access to its key, but not to the list of the files beside it.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                Vec::from_iter(path.exists().then(|| prefix.to_string()))
            }
            names => names?,
        };
        let names = names.into_iter().filter(is_candidate);
        Ok(names.map(|name| self.key_file.with_file_name(name)).collect())
    }

    /// Durably makes `candidate`, which the ledger has registered, the key file. The other candidates
    /// can then no longer be registered, and are removed.
    pub fn install_candidate(&self, candidate: &Path) -> io::Result<()> {
        self.file_system.rename_file(candidate, &self.key_file)?;
        self.file_system.sync_directory(self.get_directory())?;
        self.list_candidates()?.iter().try_for_each(|path| self.file_system.remove_file(path))
    }
}

#[cfg(test)]
mod tests {
    use kairn_platform::MemoryFileSystem;

    use super::*;

    #[test]
    fn installed_key_survives_a_power_loss() {
        for seed in 0..20 {
            let (disk, directory) = (MemoryFileSystem::new(seed), Path::new("/keys"));
            disk.create_directory(directory).unwrap();
            for name in ["key.pem", "key.pem.new", "key.pem.new-0123456789abcdef", "key.pem.new-x"]
            {
                disk.replace_file(&directory.join(name), name.as_bytes()).unwrap();
            }
            let key_file = directory.join("key.pem");
            let files = RotationFiles::new(Arc::new(disk.clone()), &key_file, "new");
            files.install_candidate(files.get_new_key_file()).unwrap();
            assert_eq!(disk.list_directory(directory).unwrap(), ["key.pem", "key.pem.new-x"]);
            assert_eq!(disk.cut_power().read_file(&key_file).unwrap().unwrap(), b"key.pem.new");
        }
    }
}
