//! Reading and writing of immutable files.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use kairn_platform::{Environment, File, FileSystem, Threading};

use crate::{Format, Result, StorageError};

/// The most bytes that a background file has in the disk's queue, ahead of a sync of the log.
const WRITE_BYTES: usize = 512 << 10;
const MAX_CONCURRENT_SYNCS: usize = 16;
const TEMPORARY_SUFFIX: &str = ".tmp";

/// The size of one read in a pass over a whole file.
pub(crate) const SCAN_BYTES: usize = 1 << 20;

/// An open file whose first `length` bytes never change.
#[derive(Clone)]
pub(crate) struct ImmutableFile {
    file: Arc<dyn File>,
    pub path: PathBuf,
    pub length: u64,
}

impl ImmutableFile {
    /// Fails with [`StorageError::Missing`] if `path` does not exist.
    pub(crate) fn open(environment: &Environment, path: PathBuf) -> Result<Self> {
        match environment.file_system.open_file_read_only(&path) {
            Ok(file) => Ok(Self { length: file.get_length()?, file, path }),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(StorageError::Missing(path.display().to_string()))
            }
            Err(error) => Err(error.into()),
        }
    }

    pub(crate) fn map_file(self, map: impl FnOnce(Arc<dyn File>) -> Arc<dyn File>) -> Self {
        Self { file: map(self.file), ..self }
    }

    /// Returns up to `max_bytes` from `offset`, and nothing at or beyond the end.
    pub(crate) fn read_bytes(&self, offset: u64, max_bytes: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; self.length.saturating_sub(offset).min(max_bytes as u64) as usize];
        if !bytes.is_empty() {
            self.read_exact(&mut bytes, offset)?;
        }
        Ok(bytes)
    }

    /// Appends exactly `length` bytes from `offset` to `buffer`.
    pub(crate) fn read_appending(
        &self,
        offset: u64,
        length: usize,
        buffer: &mut Vec<u8>,
    ) -> Result<()> {
        if length as u64 > self.length.saturating_sub(offset) {
            return Err(self.build_corruption_error("the file is truncated"));
        }
        let start = buffer.len();
        buffer.resize(start + length, 0);
        if length == 0 { Ok(()) } else { self.read_exact(&mut buffer[start..], offset) }
    }

    pub(crate) fn prefetch_range(&self, offset: usize, length: usize) {
        self.file.prefetch_range(offset as u64, length as u64);
    }

    pub(crate) fn evict_from_page_cache(&self) {
        self.file.evict_prefix(self.length);
    }

    /// Fills `buffer` from `offset`. A file that is too short is corrupt.
    pub(crate) fn read_exact(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        self.file.read_exact_at(buffer, offset).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => self.build_corruption_error("the file is truncated"),
            _ => error.into(),
        })
    }

    pub(crate) fn read_header<const N: usize>(&self, format: Format) -> Result<[u64; N]> {
        format.decode_header(&self.path, &self.read_bytes(0, Format::get_header_length(N))?)
    }

    /// Passes the whole file to `consume`, in pieces.
    pub(crate) fn scan(&self, mut consume: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let mut offsets = (0..self.length).step_by(SCAN_BYTES);
        offsets.try_for_each(|offset| consume(&self.read_bytes(offset, SCAN_BYTES)?))
    }

    pub(crate) fn build_corruption_error(&self, reason: impl std::fmt::Display) -> StorageError {
        StorageError::corrupt(&self.path, reason)
    }
}

/// A file that is written sequentially, at the pace of the disk, and removed unless it is published.
pub(crate) struct TemporaryFile {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    written: ImmutableFile,
    buffer: Vec<u8>,
    is_published: bool,
}

impl TemporaryFile {
    pub(crate) fn create(environment: &Environment, directory: &Path) -> Result<Self> {
        let path = directory.join(format!("{:016x}{TEMPORARY_SUFFIX}", environment.generate_u64()));
        let file = environment.file_system.create_file(&path)?;
        Ok(Self {
            file_system: Arc::clone(&environment.file_system),
            directory: directory.to_owned(),
            written: ImmutableFile { file, path, length: 0 },
            buffer: Vec::new(),
            is_published: false,
        })
    }

    pub(crate) fn get_length(&self) -> u64 {
        self.written.length + self.buffer.len() as u64
    }

    pub(crate) fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        // Writeback starts only at aligned offsets, so that no page is written twice.
        while let Some(head) =
            bytes.split_off(..WRITE_BYTES - (self.get_length() % WRITE_BYTES as u64) as usize)
        {
            self.buffer.extend_from_slice(head);
            self.flush()?.file.start_writeback()?;
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    /// Returns a reader of everything appended so far.
    pub(crate) fn flush(&mut self) -> Result<&ImmutableFile> {
        if !self.buffer.is_empty() {
            self.written.file.write_all_at(&self.buffer, self.written.length)?;
            self.written.length += self.buffer.len() as u64;
            self.buffer.clear();
        }
        Ok(&self.written)
    }

    /// Replaces the first bytes, for a header whose values are known only at the end.
    pub(crate) fn overwrite_header(&mut self, header: &[u8]) -> Result<()> {
        Ok(self.flush()?.file.write_all_at(header, 0)?)
    }

    /// Durably gives the file the name `path`, which is in the same directory.
    pub(crate) fn publish(mut self, path: PathBuf) -> Result<ImmutableFile> {
        self.flush()?.file.sync_data()?;
        self.rename(&path)?;
        self.file_system.sync_directory(&self.directory)?;
        Ok(ImmutableFile { path, ..self.written.clone() })
    }

    fn rename(&mut self, path: &Path) -> Result<()> {
        self.file_system.rename_file(&self.written.path, path)?;
        self.is_published = true;
        Ok(())
    }
}

/// Like [`TemporaryFile::publish`] for each file and path in `directory`. The syncs of the files
/// wait for the disk together, and the directory is synced once.
pub(crate) fn publish_files(
    environment: &Environment,
    directory: &Path,
    mut files: Vec<(TemporaryFile, PathBuf)>,
) -> Result<()> {
    let sync_files = |files: &mut [(TemporaryFile, PathBuf)]| -> Result<()> {
        files.iter_mut().try_for_each(|(file, _)| Ok(file.flush()?.file.sync_data()?))
    };
    if environment.threading == Threading::Inline || files.len() <= 1 {
        sync_files(&mut files)?;
    } else {
        let part_length = files.len().div_ceil(MAX_CONCURRENT_SYNCS);
        let parts = files.chunks_mut(part_length);
        std::thread::scope(|scope| {
            let threads: Vec<_> = parts.map(|part| scope.spawn(move || sync_files(part))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a sync does not panic"))
        })?;
    }
    for (file, path) in &mut files {
        assert_eq!(file.directory, directory, "one directory sync must cover every file");
        file.rename(path)?;
    }
    Ok(environment.file_system.sync_directory(directory)?)
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        if !self.is_published {
            // After a failure `prepare_directory` removes it at the next start.
            let _ = self.file_system.remove_file(&self.written.path);
        }
    }
}

/// Creates `directory`, removes the temporary files of a crashed process, and makes that process's
/// renames durable.
pub fn prepare_directory(environment: &Environment, directory: &Path) -> Result<()> {
    environment.file_system.create_directory(directory)?;
    remove_temporary_files(environment, directory)
}

/// Like [`prepare_directory`], but it fails if `directory` does not exist.
pub(crate) fn remove_temporary_files(environment: &Environment, directory: &Path) -> Result<()> {
    let file_system = &environment.file_system;
    for name in file_system.list_directory(directory)? {
        if name.ends_with(TEMPORARY_SUFFIX) {
            match file_system.remove_file(&directory.join(name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
    }
    Ok(file_system.sync_directory(directory)?)
}
