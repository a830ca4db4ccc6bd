//! Behaviour, crash and corruption tests of the storage crate, through its public interface.

mod archive;
mod faults;
mod fuzz;
mod history;
mod log;
mod memory_file_system;
mod snapshot;
mod trade_index;
mod value;
