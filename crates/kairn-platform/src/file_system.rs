//! The file operations that storage is built on. All of them block.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

/// An open file. A write is durable only after [`File::sync_data`].
pub trait File: Send + Sync {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Starts to load a range that will be read soon, so that several reads can wait together.
    fn prefetch_range(&self, _offset: u64, _length: u64) {}
    /// Drops the first `length` bytes from the page cache, as far as they are written.
    fn evict_prefix(&self, _length: u64) {}
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// After an error the file's contents are unknown, so the caller must stop, never retry.
    fn sync_data(&self) -> io::Result<()>;
    /// Waits for the writes that the previous call sent to the disk, and sends the later ones. It
    /// bounds the disk's queue, and promises no durability. An error is as of [`Self::sync_data`].
    fn start_writeback(&self) -> io::Result<()> {
        self.sync_data()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub available_bytes: u64,
    pub total_bytes: u64,
}

/// A file system. A creation, rename or removal is durable only after
/// [`FileSystem::sync_directory`].
pub trait FileSystem: Send + Sync {
    /// Creates `path`, or truncates it, for reading and writing by its owner only.
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file for reading and writing.
    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Creates `path` and its missing parents, durably.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Removes `path` with its contents. It is no error if `path` does not exist.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the names in `path`, in ascending order.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    fn get_disk_space(&self, path: &Path) -> io::Result<DiskSpace>;
    /// Takes an exclusive lock on the directory `path` until the result is dropped, or fails at once.
    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Send + Sync>>;

    /// Opens an existing file that the caller only reads, and may have no permission to write.
    fn open_file_read_only(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.open_file(path)
    }

    /// Returns the contents of `path`, or `None` if it does not exist.
    fn read_file(&self, path: &Path) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open_file_read_only(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let mut contents = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut contents, 0)?;
        Ok(Some(contents))
    }

    /// Replaces `to` with a hard link to `from`, or with a copy. The caller syncs the directory.
    fn link_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.replace_file(to, &self.read_file(from)?.ok_or(io::ErrorKind::NotFound)?)
    }

    /// Replaces `path` with `contents`, atomically and durably.
    fn replace_file(&self, path: &Path, contents: &[u8]) -> io::Result<()> {
        self.replace_file_with(path, &mut |file| file.write_all_at(contents, 0))
    }

    /// Like [`Self::replace_file`], with the contents that `write` gives an empty file.
    fn replace_file_with(
        &self,
        path: &Path,
        write: &mut dyn FnMut(&dyn File) -> io::Result<()>,
    ) -> io::Result<()> {
        let temporary_path: PathBuf = path.with_added_extension("tmp");
        let file = self.create_file(&temporary_path)?;
        write(&*file)?;
        file.sync_data()?;
        self.rename_file(&temporary_path, path)?;
        self.sync_directory(get_parent_directory(path))
    }
}

pub(crate) fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
