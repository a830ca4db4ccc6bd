//! A replica: consensus, storage, threads and servers around the ledger.
//!
//! A command takes one path. `service` reads it from a member or a gateway, `relay` passes it to
//! the leader, consensus commits it, and `pipeline` applies it on every replica: `Admission` answers
//! the member, and `Settlement` writes the events that `service` streams back. `leader` proposes
//! the control entries, and `snapshot`, `durability` and `maintenance` manage the disk.
//! `monitoring` serves the console and the metrics.

pub mod backup;
mod batches;
mod config;
mod durability;
mod error;
mod fault_control;
mod faults;
mod gateway_usage;
mod holder_records;
mod holder_writer;
mod leader;
mod maintenance;
mod memory;
mod monitoring;
mod node;
mod peer;
mod pipeline;
mod process;
mod quarantine;
mod read_pacer;
mod readiness;
mod relay;
mod service;
mod snapshot;
mod split;
mod startup;
mod status;
mod stored_format;
mod supervisor;
#[cfg(feature = "testing")]
pub mod testing;
mod timeline;
mod watch;

pub use config::{ConsoleConfig, FaultInjection, ReplicaConfig, Tuning};
pub use error::ReplicaError;
pub use faults::{CrashPoint, Faults};
pub use process::run_process;
pub use startup::{ReplicaSetup, run_replica};
