//! The replicated log: Raft (openraft) over gRPC, with opaque payloads.
//!
//! [`Consensus`] orders proposals and sends the committed ones to its owner as [`Output`]. The
//! owner's state machine is volatile: it restarts from the last snapshot that it published.
//!
//! Beyond plain Raft:
//!
//! - A replica may restart from an old, empty or corrupt disk. It follows
//!   [`kairn_coordinator::rejoin`] before it votes.
//! - Followers elect at once when the leader's connection is reset and refuses to reopen.
//! - The election timeout grows with the delays that a replica observes.
//! - A leader whose disk is slower than a majority's hands over.
//!
//! No openraft type is public or stored on disk.

mod backup;
mod codec;
mod config;
mod delivery;
mod detector;
mod entry;
mod error;
mod failover;
mod handle;
mod log;
mod maintenance;
mod membership;
mod network;
mod node;
mod output;
mod proposals;
mod raft_types;
mod reads;
mod rejoin;
mod service;
mod status;
mod transport;
mod wire;

#[cfg(test)]
mod tests;

pub use backup::{LogRecord, restore_log};
pub use codec::PayloadCodec;
pub use config::{ConsensusConfig, ConsensusTuning, MAX_PAYLOAD_BYTES};
pub use error::{ConsensusError, FatalError};
pub use handle::Consensus;
pub use output::{ApplyPoint, Committed, Output, SnapshotPoint};
pub use proposals::Proposal;
pub use status::{Progress, Role, Status};
pub use transport::{PeerEndpoint, Peers};
