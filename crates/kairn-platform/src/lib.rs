//! Everything nondeterministic that a node uses, apart from the network.
//!
//! Replica and member code reaches files, the wall clock, randomness and threads only through an
//! [`Environment`], and monotonic time only through `tokio::time`. The deterministic simulation
//! therefore runs the same code as production, on one thread.

mod environment;
mod file_system;
mod local_file_system;
mod memory_file_system;
mod memory_limit;
mod process;
mod usage;

pub use environment::{Environment, LowPriority, ThreadDelay, Threading, WallClock};
pub use file_system::{DiskSpace, File, FileSystem};
pub use local_file_system::LocalFileSystem;
pub use memory_file_system::MemoryFileSystem;
pub use process::watch_shutdown_signals;
pub use usage::UsageHistory;
