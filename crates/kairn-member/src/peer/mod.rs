//! The link to the member's other node, which keeps a copy of what the ledger lacks: queued trades, and a stop of
//! funding.
//!
//! Both nodes run the same two sides. A node that is not active keeps its copies for a takeover, and an active one
//! sends them to the ledger.

mod copier;
mod link;
mod service;

pub(crate) use copier::{copy_to_peer, wait_for_copied_requests};
pub(crate) use link::PeerLink;
pub use link::PeerSetup;
pub(crate) use service::serve_peer;
