//! A deterministic file system in memory, with the faults that storage must survive.
//!
//! It promises no more than POSIX. After a power loss, any subset of the unsynced sectors, length
//! changes and directory operations has reached the disk.

mod disk;
mod inode;

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use disk::{DirectoryChange, Disk, SharedInode, build_error};
use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;

use crate::{DiskSpace, File, FileSystem, file_system::get_parent_directory};

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

/// One process's handle on a simulated disk. Clones share the disk.
#[derive(Clone)]
pub struct MemoryFileSystem {
    disk: Arc<Mutex<Disk>>,
    incarnation: u64,
}

impl MemoryFileSystem {
    /// Returns an empty disk. `seed` decides what survives each fault.
    pub fn new(seed: u64) -> Self {
        Self::from_disk(Disk::new(seed))
    }

    fn from_disk(disk: Disk) -> Self {
        Self { incarnation: disk.incarnation, disk: Arc::new(Mutex::new(disk)) }
    }

    /// Like [`Self::kill_process`], but a random part of the unsynced data is lost.
    #[must_use = "only the returned handle works"]
    pub fn cut_power(&self) -> Self {
        let file_system = self.kill_process();
        self.disk.lock().drop_unsynced_data();
        file_system
    }

    /// Makes all earlier handles and open files fail, releases their locks, clears injected
    /// failures, and returns the handle for the next process.
    #[must_use = "only the returned handle works"]
    pub fn kill_process(&self) -> Self {
        let mut disk = self.disk.lock();
        disk.begin_incarnation();
        Self { disk: Arc::clone(&self.disk), incarnation: disk.incarnation }
    }

    /// Returns an independent copy of the disk, including its unsynced data.
    pub fn clone_image(&self) -> Self {
        Self::from_disk(self.disk.lock().clone_image())
    }

    /// Lets `operation_count` more mutating operations succeed, and fails all later ones.
    pub fn fail_after(&self, operation_count: u64) {
        let mut disk = self.disk.lock();
        disk.max_operation_count = disk.operation_count.saturating_add(operation_count);
    }

    /// Fails the next [`File::sync_data`]. Its data stays readable but may never become durable.
    pub fn fail_next_sync(&self) {
        self.disk.lock().is_next_sync_failing = true;
    }

    /// Fails each write that would take the total length of all files above `capacity_bytes`.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.disk.lock().capacity_bytes = Some(capacity_bytes);
    }

    /// Returns the paths of all files, in ascending order.
    pub fn list_files(&self) -> Vec<PathBuf> {
        self.disk.lock().files.keys().cloned().collect()
    }

    pub fn flip_bit(&self, path: &Path, bit_index: u64) -> io::Result<()> {
        let is_flipped = self.disk.lock().get_inode(path)?.lock().flip_bit(bit_index);
        is_flipped.then_some(()).ok_or_else(|| build_error(io::ErrorKind::UnexpectedEof, path))
    }

    /// Flips one bit of a random non-empty file, and returns its path. The bit is within the length
    /// that `compute_data_length` returns for the file's path and contents, or else in the first byte.
    pub fn flip_random_bit(
        &self,
        compute_data_length: impl Fn(&Path, &[u8]) -> usize,
    ) -> Option<PathBuf> {
        let Disk { files, rng, .. } = &mut *self.disk.lock();
        let files: Vec<_> =
            files.iter().filter(|(_, inode)| !inode.lock().get_contents().is_empty()).collect();
        let (path, inode) = files.get(rng.random_range(0..files.len().max(1)))?;
        let mut inode = inode.lock();
        let bit_count = compute_data_length(path, inode.get_contents()).max(1) as u64 * 8;
        inode.flip_bit(rng.random_range(0..bit_count));
        Some(path.to_path_buf())
    }

    fn begin_read(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let disk = self.disk.lock();
        if disk.incarnation != self.incarnation {
            return Err(io::Error::other("the simulated process has crashed"));
        }
        Ok(disk)
    }

    fn begin_mutation(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.begin_read()?;
        if disk.operation_count >= disk.max_operation_count {
            return Err(io::Error::other("injected disk failure"));
        }
        disk.operation_count += 1;
        Ok(disk)
    }

    fn open_inode(&self, inode: SharedInode) -> Arc<dyn File> {
        Arc::new(MemoryFile { file_system: self.clone(), inode })
    }
}

struct MemoryFile {
    file_system: MemoryFileSystem,
    inode: SharedInode,
}

impl File for MemoryFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let _disk = self.file_system.begin_read()?;
        let inode = self.inode.lock();
        let tail = inode.get_contents().get(offset as usize..).unwrap_or_default();
        buffer.copy_from_slice(tail.get(..buffer.len()).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let disk = self.file_system.begin_mutation()?;
        disk.check_capacity(&self.inode, offset + bytes.len() as u64)?;
        self.inode.lock().write(offset as usize, bytes);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        let _disk = self.file_system.begin_read()?;
        Ok(self.inode.lock().get_contents().len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let disk = self.file_system.begin_mutation()?;
        disk.check_capacity(&self.inode, length)?;
        self.inode.lock().set_length(length as usize);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut disk = self.file_system.begin_mutation()?;
        if std::mem::take(&mut disk.is_next_sync_failing) {
            self.inode.lock().sync_partially(&mut disk.rng);
            return Err(io::Error::other("injected sync failure"));
        }
        self.inode.lock().sync();
        Ok(())
    }
}

struct DirectoryLock {
    file_system: MemoryFileSystem,
    path: PathBuf,
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        if let Ok(mut disk) = self.file_system.begin_read() {
            disk.locked_directories.remove(&self.path);
        }
    }
}

impl FileSystem for MemoryFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let mut disk = self.begin_mutation()?;
        if let Ok(inode) = disk.get_inode(path) {
            inode.lock().set_length(0);
            return Ok(self.open_inode(inode));
        }
        let inode = SharedInode::default();
        let added = Some((path.to_owned(), Arc::clone(&inode)));
        disk.change_directory(DirectoryChange { removed: None, added })?;
        Ok(self.open_inode(inode))
    }

    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(self.open_inode(self.begin_read()?.get_inode(path)?))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut disk = self.begin_mutation()?;
        let added = Some((to.to_owned(), disk.get_inode(from)?));
        disk.change_directory(DirectoryChange { removed: Some(from.to_owned()), added })
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.begin_mutation()?;
        disk.get_inode(path)?;
        disk.change_directory(DirectoryChange { removed: Some(path.to_owned()), added: None })
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.begin_mutation()?.directories.extend(path.ancestors().map(Path::to_owned));
        Ok(())
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.begin_mutation()?.remove_directory(path);
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let disk = self.begin_read()?;
        disk.check_directory(path)?;
        let entries = disk.files.keys().chain(&disk.directories);
        let children = entries.filter(|entry| get_parent_directory(entry) == path);
        let names = children.filter_map(|entry| entry.file_name());
        let mut names: Vec<_> = names.map(|name| name.to_string_lossy().into_owned()).collect();
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.begin_mutation()?;
        disk.check_directory(path)?;
        disk.sync_directory(path);
        Ok(())
    }

    fn get_disk_space(&self, _path: &Path) -> io::Result<DiskSpace> {
        let disk = self.begin_read()?;
        let total_bytes = disk.capacity_bytes.unwrap_or(DEFAULT_CAPACITY_BYTES);
        let available_bytes = total_bytes.saturating_sub(disk.compute_used_bytes());
        Ok(DiskSpace { available_bytes, total_bytes })
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Send + Sync>> {
        let mut disk = self.begin_read()?;
        disk.check_directory(path)?;
        if !disk.locked_directories.insert(path.to_owned()) {
            return Err(build_error(io::ErrorKind::ResourceBusy, path));
        }
        Ok(Box::new(DirectoryLock { file_system: self.clone(), path: path.to_owned() }))
    }
}
