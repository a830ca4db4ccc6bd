//! What a node keeps on disk. `docs/storage.md` describes the formats.
//!
//! Every call may block on the disk unless its documentation says otherwise. All I/O goes through
//! a [`kairn_platform::Environment`], and no call waits for a task, so the same code runs in the
//! single-threaded simulation.

mod error;
mod format;
mod log;

pub use error::{Result, StorageError};
pub use format::{Format, read_value, write_value};
pub use log::{Log, LogOptions};
