//! Files of *pages*: the parts of a state that seldom change, which successive snapshots share.
//!
//! The state names each page by its BLAKE3 digest, so a certified state certifies its pages, and each
//! replica divides them into files by itself. A file holds a header, the pages, their list, and the
//! list's offset.

use std::collections::BTreeMap;

use kairn_protocol::Digest;

use super::{FileWriter, SnapshotStore, StoredFile};
use crate::{Format, Result};

const FORMAT: Format = Format { magic: *b"KAIRNPAG", version: 1 };
const LIST_FORMAT: Format = Format { magic: *b"KAIRNPGL", version: 1 };
const HEADER_BYTES: u64 = Format::get_header_length(0) as u64;
/// A file ends with the first page that takes it to this length.
const FILE_BYTES: u64 = 32 << 20;
/// Once there are this many shorter files, the next snapshot writes their pages again.
const SMALL_FILE_BYTES: u64 = FILE_BYTES / 8;
const MAX_SMALL_FILES: usize = 16;

fn hash_page(bytes: &[u8]) -> Digest {
    Digest(blake3::hash(bytes).into())
}

#[derive(Clone, Copy)]
struct PageLocation {
    file_index: usize,
    offset: u64,
    length: u32,
}

/// The pages of some files.
#[derive(Default)]
pub struct PageFiles {
    files: Vec<StoredFile>,
    locations: BTreeMap<Digest, PageLocation>,
}

impl PageFiles {
    /// Returns those of a snapshot's `files` that hold pages, and the others.
    pub fn partition_files(files: &[StoredFile]) -> Result<[Vec<StoredFile>; 2]> {
        let mut lists = [Vec::new(), Vec::new()];
        for stored in files {
            let magic = stored.file.read_bytes(0, FORMAT.magic.len())?;
            lists[usize::from(magic != FORMAT.magic)].push(stored.clone());
        }
        Ok(lists)
    }

    /// Reads only the lists of `files`.
    pub fn open(files: Vec<StoredFile>) -> Result<Self> {
        let mut locations = BTreeMap::new();
        for (file_index, StoredFile { file, .. }) in files.iter().enumerate() {
            let [] = file.read_header(FORMAT)?;
            let (list_end, mut word) = (file.length - size_of::<u64>() as u64, [0; _]);
            file.read_exact(&mut word, list_end)?;
            let list_offset = u64::from_le_bytes(word).min(list_end);
            let list = file.read_bytes(list_offset, (list_end - list_offset) as usize)?;
            let mut offset = HEADER_BYTES;
            for (digest, length) in
                LIST_FORMAT.decode_value::<Vec<(Digest, u32)>>(&file.path, &list)?
            {
                locations.insert(digest, PageLocation { file_index, offset, length });
                offset += u64::from(length);
            }
        }
        Ok(Self { files, locations })
    }

    /// Returns the verified page, or `None` if no file lists it.
    pub fn read_page(&self, digest: Digest) -> Result<Option<Vec<u8>>> {
        let Some(&PageLocation { file_index, offset, length }) = self.locations.get(&digest) else {
            return Ok(None);
        };
        let file = &self.files[file_index].file;
        let bytes = file.read_bytes(offset, length as usize)?;
        if hash_page(&bytes) != digest {
            return Err(
                file.build_corruption_error(format!("the page at offset {offset} is damaged"))
            );
        }
        Ok(Some(bytes))
    }
}

/// The files of one snapshot's pages.
pub struct WrittenPages {
    pub files: Vec<StoredFile>,
    /// Those of `files` that the next snapshot should not reuse, because they are small or mostly unused.
    pub retired_files: Vec<Digest>,
    /// The length of the new ones.
    pub written_bytes: u64,
}

/// Writes those pages of one snapshot that earlier files lack.
pub struct PageFileWriter {
    store: SnapshotStore,
    earlier: PageFiles,
    /// The pages so far, each with its file among `earlier`, unless it is new.
    used_pages: BTreeMap<Digest, Option<PageLocation>>,
    new_files: Vec<StoredFile>,
    /// The file that is being written, and its list.
    current: Option<(FileWriter, Vec<(Digest, u32)>)>,
}

impl PageFileWriter {
    /// `earlier` must be from `store`.
    pub fn new(store: &SnapshotStore, earlier: PageFiles) -> Self {
        let (used_pages, new_files, current) = Default::default();
        Self { store: store.clone(), earlier, used_pages, new_files, current }
    }

    /// Adds a page without its bytes. Returns false, and does nothing, if no file has it.
    pub fn reuse_page(&mut self, digest: Digest) -> bool {
        if let Some(location) = self.earlier.locations.get(&digest) {
            self.used_pages.insert(digest, Some(*location));
        }
        self.used_pages.contains_key(&digest)
    }

    /// Adds a page of less than 4 GiB, and returns its digest.
    pub fn write_page(&mut self, bytes: &[u8]) -> Result<Digest> {
        let digest = hash_page(bytes);
        if self.reuse_page(digest) {
            return Ok(digest);
        }
        let (mut writer, mut list) = match self.current.take() {
            Some(current) => current,
            None => (self.store.create_file(&FORMAT.encode_header([]))?, Vec::new()),
        };
        writer.append(bytes)?;
        list.push((digest, bytes.len().try_into().expect("a page has less than 4 GiB")));
        self.used_pages.insert(digest, None);
        if self.current.insert((writer, list)).0.get_length() >= FILE_BYTES {
            self.finish_file()?;
        }
        Ok(digest)
    }

    fn finish_file(&mut self) -> Result<()> {
        let Some((mut writer, list)) = self.current.take() else { return Ok(()) };
        let list_offset = writer.get_length();
        writer.append(&LIST_FORMAT.encode_value(&list))?;
        writer.append(&list_offset.to_le_bytes())?;
        self.new_files.push(writer.finish()?);
        Ok(())
    }

    /// Returns the durable files that hold the added pages.
    pub fn finish(mut self) -> Result<WrittenPages> {
        self.finish_file()?;
        let mut used_bytes = vec![0; self.earlier.files.len()];
        for location in self.used_pages.values().flatten() {
            used_bytes[location.file_index] += u64::from(location.length);
        }
        let written_bytes = self.new_files.iter().map(|stored| stored.file.length).sum();
        let earlier_files = self.earlier.files.into_iter().zip(used_bytes);
        let new_files = self.new_files.into_iter().map(|stored| (stored.file.length, stored));
        let files: Vec<_> = (earlier_files.filter(|(_, used_bytes)| *used_bytes > 0))
            .chain(new_files.map(|(length, stored)| (stored, length)))
            .collect();
        let is_small = |stored: &StoredFile| stored.file.length < SMALL_FILE_BYTES;
        let has_many_small_files =
            files.iter().filter(|it| is_small(&it.0)).count() >= MAX_SMALL_FILES;
        let retired_files = files.iter().filter(|(stored, used_bytes)| {
            2 * used_bytes < stored.file.length || has_many_small_files && is_small(stored)
        });
        Ok(WrittenPages {
            retired_files: retired_files.map(|(stored, _)| stored.get_info().digest).collect(),
            files: files.into_iter().map(|(stored, _)| stored).collect(),
            written_bytes,
        })
    }
}
