//! Tests of the state machine through its public interface. Every entry of every test also passes
//! the naive model in `model`.

mod authentication;
mod authorisations;
mod backlog;
mod fuzz;
mod governance;
mod holds;
mod limits;
mod model;
mod network;
mod pipeline;
mod preparation;
mod snapshots;
mod trades;
