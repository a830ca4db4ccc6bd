//! The settings of a history.

use std::{path::PathBuf, time::Duration};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryOptions {
    /// The size of the spans that are written to disk together.
    pub spill_bytes: usize,
    /// The size of the frozen spans in memory, besides the largest. If all of them are unwritten, appends block.
    pub cache_bytes: usize,
    /// The size up to which written spans stay in memory while a stream's reader has not reached them.
    pub unread_cache_bytes: usize,
    /// Where [`HistoryHandle::archive_chunks`] moves chunks. No two nodes may share one.
    pub archive_directory: Option<PathBuf>,
    /// The name of this node, with which it marks the archive as its own.
    pub archive_owner: String,
    /// After one call to the archive has taken this long, its chunks count as missing.
    pub archive_timeout: Duration,
    /// Earlier history directories on the same volume, from which valid chunks are moved back.
    pub quarantine_directories: Vec<PathBuf>,
}

impl Default for HistoryOptions {
    fn default() -> Self {
        Self {
            spill_bytes: 8 << 20,
            cache_bytes: 64 << 20,
            unread_cache_bytes: 0,
            archive_directory: None,
            archive_owner: String::new(),
            archive_timeout: Duration::from_secs(10),
            quarantine_directories: Vec::new(),
        }
    }
}
