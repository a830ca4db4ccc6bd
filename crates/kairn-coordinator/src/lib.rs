//! Coordination rules without I/O. Time and messages are parameters and decisions are return
//! values, so the replica and the model check run the same code.

pub mod active_set;
pub mod attestation;
pub mod clock;
pub mod flow;
pub mod funding;
pub mod generations;
pub mod promotion;
pub mod rejoin;
pub mod schedule;
