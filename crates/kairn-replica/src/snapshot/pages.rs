//! Connects the ledger's pages of waiting trades to the files that successive snapshots share.

use std::{collections::BTreeMap, io};

use kairn_ledger::{PageIdentity, PageReader, PageWriter};
use kairn_protocol::Digest;
use kairn_storage::{PageFileWriter, PageFiles, SnapshotStore, StorageError, StoredFile};

/// By the address of a page, which its identity keeps from being reused.
type PageDigests = BTreeMap<usize, (PageIdentity, Digest)>;

/// What one snapshot tells the next about its pages. The default costs the next only time.
#[derive(Default)]
pub(super) struct PageCache {
    digests: PageDigests,
    retired_files: Vec<Digest>,
}

pub(super) struct SnapshotPageWriter {
    files: PageFileWriter,
    earlier_digests: PageDigests,
    digests: PageDigests,
}

impl SnapshotPageWriter {
    /// Reuses the files of the latest snapshot, unless that `is_damaged`. Memory has every page, so the new
    /// snapshot then repairs them.
    pub fn new(store: &SnapshotStore, cache: PageCache, is_damaged: bool) -> Self {
        let files = store.get_latest().filter(|_| !is_damaged).map(|it| it.shared_files);
        let earlier =
            PageFiles::partition_files(&files.unwrap_or_default()).and_then(|[mut files, _]| {
                files.retain(|file| !cache.retired_files.contains(&file.get_info().digest));
                PageFiles::open(files)
            });
        let earlier =
            earlier.inspect_err(|error| tracing::warn!(%error, "all pages are written again"));
        let files = PageFileWriter::new(store, earlier.unwrap_or_default());
        Self { files, earlier_digests: cache.digests, digests: PageDigests::new() }
    }

    /// Returns the snapshot's files of pages, the length of the new ones, and the next snapshot's cache.
    pub fn finish(self) -> Result<(Vec<StoredFile>, u64, PageCache), StorageError> {
        let pages = self.files.finish()?;
        let cache = PageCache { digests: self.digests, retired_files: pages.retired_files };
        Ok((pages.files, pages.written_bytes, cache))
    }
}

impl PageWriter for SnapshotPageWriter {
    fn reuse_page(&mut self, identity: &PageIdentity) -> Option<Digest> {
        let address = identity.as_ptr().addr();
        let (identity, digest) = self.earlier_digests.remove(&address)?;
        self.digests.insert(address, (identity, digest));
        self.files.reuse_page(digest).then_some(digest)
    }

    fn write_page(&mut self, identity: PageIdentity, bytes: &[u8]) -> io::Result<Digest> {
        let digest = self.files.write_page(bytes)?;
        self.digests.insert(identity.as_ptr().addr(), (identity, digest));
        Ok(digest)
    }
}

pub(super) struct SnapshotPageReader {
    pub files: PageFiles,
    /// The ledger passes on only an `io::Error`, which does not show that a file is corrupt.
    pub error: Option<StorageError>,
}

impl PageReader for SnapshotPageReader {
    fn read_page(&mut self, digest: Digest) -> io::Result<Vec<u8>> {
        let page = self.files.read_page(digest).transpose().unwrap_or_else(|| {
            let reason = format!("no file has page {digest}");
            Err(StorageError::Corrupt { path: "snapshots".into(), reason })
        });
        page.map_err(|error| io::Error::other(self.error.insert(error).to_string()))
    }
}
