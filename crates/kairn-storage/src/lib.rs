//! What a node keeps on disk. `docs/storage.md` describes the formats.
//!
//! Every call may block on the disk unless its documentation says otherwise. All I/O goes through
//! a [`kairn_platform::Environment`], and no call waits for a task, so the same code runs in the
//! single-threaded simulation.

mod background;
mod error;
mod files;
mod format;
mod history;
mod holder_files;
mod id_codec;
mod log;
mod packing;
mod snapshot;
#[cfg(test)]
mod test_events;
mod trade_index;
mod trade_rows;
mod widths;

pub use error::{Result, StorageError};
pub use files::prepare_directory;
pub use format::{Format, read_value, write_value};
pub use history::{
    Candidate, Chunk, ChunkImport, History, HistoryHandle, HistoryOptions, HistoryPage, Tier,
    Verdict, VerifiedImport,
};
pub use holder_files::{HolderFile, HolderFiles};
pub use log::{EntryLocator, Log, LogOptions, compute_unpadded_length};
pub use snapshot::{
    Download, FileInfo, FileWriter, Manifest, PageFileWriter, PageFiles, Snapshot, SnapshotStore,
    StoredFile, WrittenPages,
};
pub use trade_index::{
    IndexCheckpoint, PartialLookup, TradeIndex, TradeIndexOptions, TradeIndexReader,
};
