//! The replicated log: Raft (openraft) over gRPC, with opaque payloads.
//!
//! [`Consensus`] orders proposals and sends the committed ones to its owner as [`Output`]. The
//! owner's state machine is volatile: it restarts from the last snapshot that it published.
//!
//! Beyond plain Raft:
//!
//! - A replica may restart from an old, empty or corrupt disk. It follows
//!   [`kairn_coordinator::rejoin`] before it votes.
//! - Five replicas reduce their [active set](kairn_coordinator::active_set) while some are silent, so that the others can restart.
//! - Of two processes of one replica, the older is refused and stops.
//! - Followers elect at once when the leader's connection is reset and refuses to reopen.
//! - Timeouts grow with the delays, round trips and write times that a replica observes.
//! - A leader whose disk is slower than a majority's hands over, and so does one that makes no progress.
//! - So does one that is much farther from a majority than another replica.
//! - Each replica knows the time by a majority's clocks.
//! - The leader knows how far each owner has applied the log.
//!
//! No openraft type is public or stored on disk.

mod active_set;
mod backup;
mod campaign_guards;
mod clock;
mod codec;
mod config;
mod delivery;
mod detector;
mod distances;
mod entry;
mod error;
mod failover;
mod fence;
mod forced_promotion;
mod handle;
mod incarnation;
mod learner_check;
mod lifecycle;
mod log;
mod log_copy;
mod maintenance;
mod membership;
mod network;
mod node;
mod output;
mod placement;
mod poll;
mod presence;
mod proposals;
mod raft;
mod raft_types;
mod reads;
mod rejoin;
mod reports;
mod round_trips;
mod service;
mod stale_log;
mod startup;
mod status;
mod status_publisher;
mod transport;
mod watchdog;
mod wire;

#[cfg(test)]
mod tests;

pub use backup::{
    LogRecord, LogTail, allow_lost_majority, is_lost_majority_allowed, is_snapshot_needed,
    is_snapshot_of_log, restore_log,
};
pub use codec::{AppendObserver, PayloadCodec};
pub use config::{ConsensusConfig, ConsensusTuning};
pub use entry::MAX_PAYLOAD_BYTES;
pub use error::{ConsensusError, FatalError};
pub use handle::Consensus;
pub use node::Proposal;
pub use output::{ApplyPoint, Committed, Output, SnapshotPoint};
pub use status::{Progress, Role, Status};
pub use transport::{PeerEndpoint, Peers};
