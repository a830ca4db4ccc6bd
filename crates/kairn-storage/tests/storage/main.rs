//! Behaviour, crash and corruption tests of the storage crate, through its public interface.

mod faults;
mod log;
mod memory_file_system;
mod value;
