//! The operating system's file system. Each error names its path.

use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use crate::{DiskSpace, File, FileSystem, file_system::get_parent_directory};

/// A disk writes whole blocks of this size.
const BLOCK_BYTES: u64 = 4096;

static WRITTEN_BLOCK_COUNT: AtomicU64 = AtomicU64::new(0);
static SYNC_COUNT: AtomicU64 = AtomicU64::new(0);
static SYNC_US: AtomicU64 = AtomicU64::new(0);

/// Returns this process's calls of fdatasync, and their total duration in microseconds.
pub(crate) fn get_sync_totals() -> (u64, u64) {
    (SYNC_COUNT.load(Relaxed), SYNC_US.load(Relaxed))
}

/// Returns the bytes of the file blocks that this process has changed. The kernel's counter charges a whole folio
/// for each small append, which is up to ten times what the disk writes.
pub(crate) fn count_written_bytes() -> u64 {
    WRITTEN_BLOCK_COUNT.load(Relaxed) * BLOCK_BYTES
}

/// Counts the blocks of one file that reach the disk.
#[derive(Default)]
struct DirtyBlocks {
    /// The index after the last block of the last write, or 0 if a sync has followed it.
    end_index: AtomicU64,
}

impl DirtyBlocks {
    /// Returns the number of blocks that the write changes, without the one that the write before it has left dirty.
    fn record_write(&self, offset: u64, byte_count: u64) -> u64 {
        let (first_index, end_index) =
            (offset / BLOCK_BYTES, (offset + byte_count).div_ceil(BLOCK_BYTES));
        let is_first_dirty = self.end_index.swap(end_index, Relaxed) == first_index + 1;
        (end_index - first_index).saturating_sub(is_first_dirty.into())
    }

    fn record_sync(&self) {
        self.end_index.store(0, Relaxed);
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LocalFileSystem;

struct LocalFile {
    file: fs::File,
    path: PathBuf,
    dirty_blocks: DirtyBlocks,
}

fn add_path<T>(result: io::Result<T>, path: &Path) -> io::Result<T> {
    result.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

fn open_with(path: &Path, options: &mut fs::OpenOptions) -> io::Result<Arc<dyn File>> {
    let file = add_path(options.read(true).open(path), path)?;
    Ok(Arc::new(LocalFile { file, path: path.to_owned(), dirty_blocks: DirtyBlocks::default() }))
}

impl File for LocalFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        add_path(self.file.read_exact_at(buffer, offset), &self.path)
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, offset: u64, length: u64) {
        let length = std::num::NonZero::new(length.max(1));
        // A failure affects latency only.
        let _ = rustix::fs::fadvise(&self.file, offset, length, rustix::fs::Advice::WillNeed);
    }

    #[cfg(target_os = "linux")]
    fn evict_prefix(&self, length: u64) {
        let length = std::num::NonZero::new(length.max(1));
        // A failure affects latency only.
        let _ = rustix::fs::fadvise(&self.file, 0, length, rustix::fs::Advice::DontNeed);
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let block_count = self.dirty_blocks.record_write(offset, bytes.len() as u64);
        WRITTEN_BLOCK_COUNT.fetch_add(block_count, Relaxed);
        add_path(self.file.write_all_at(bytes, offset), &self.path)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(add_path(self.file.metadata(), &self.path)?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        add_path(self.file.set_len(length), &self.path)
    }

    fn sync_data(&self) -> io::Result<()> {
        let (start, result) = (Instant::now(), self.file.sync_data());
        self.dirty_blocks.record_sync();
        SYNC_COUNT.fetch_add(1, Relaxed);
        SYNC_US.fetch_add(start.elapsed().as_micros() as u64, Relaxed);
        add_path(result, &self.path)
    }

    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "neither std nor rustix has sync_file_range")]
    fn start_writeback(&self) -> io::Result<()> {
        use std::os::fd::AsRawFd;
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
        // SAFETY: the call takes no pointer, and `self` keeps the descriptor open.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), 0, 0, flags) } == 0 {
            return Ok(());
        }
        match io::Error::last_os_error() {
            error if error.kind() == io::ErrorKind::Unsupported => self.sync_data(),
            error => add_path(Err(error), &self.path),
        }
    }
}

impl FileSystem for LocalFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        open_with(path, fs::OpenOptions::new().write(true).create(true).truncate(true).mode(0o600))
    }

    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        open_with(path, fs::OpenOptions::new().write(true))
    }

    fn open_file_read_only(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        open_with(path, &mut fs::OpenOptions::new())
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        add_path(fs::rename(from, to), from)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        add_path(fs::remove_file(path), path)
    }

    fn link_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        if to.exists() {
            self.remove_file(to)?;
        }
        add_path(fs::hard_link(from, to), to)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        if path.is_dir() {
            return Ok(());
        }
        let parent = get_parent_directory(path);
        self.create_directory(parent)?;
        add_path(fs::DirBuilder::new().recursive(true).mode(0o700).create(path), path)?;
        self.sync_directory(parent)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        match fs::remove_dir_all(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => add_path(result, path),
        }
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let entries = add_path(fs::read_dir(path), path)?;
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = add_path(names.collect::<io::Result<Vec<_>>>(), path)?;
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        add_path(fs::File::open(path).and_then(|directory| directory.sync_all()), path)
    }

    fn get_disk_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let statistics = add_path(rustix::fs::statvfs(path).map_err(io::Error::from), path)?;
        Ok(DiskSpace {
            available_bytes: statistics.f_bavail * statistics.f_frsize,
            total_bytes: statistics.f_blocks * statistics.f_frsize,
        })
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Send + Sync>> {
        let directory = add_path(fs::File::open(path), path)?;
        let result = directory.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => {
                io::Error::new(io::ErrorKind::ResourceBusy, "another process uses this directory")
            }
            fs::TryLockError::Error(error) => error,
        });
        add_path(result, path)?;
        Ok(Box::new(directory))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_that_two_appends_share_counts_twice_only_with_a_sync_between_them() {
        let blocks = DirtyBlocks::default();
        assert_eq!([blocks.record_write(0, 5_000), blocks.record_write(5_000, 100)], [2, 0]);
        blocks.record_sync();
        assert_eq!([blocks.record_write(5_100, 100), blocks.record_write(5_200, 4_000)], [1, 1]);
    }
}
