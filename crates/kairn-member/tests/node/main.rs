//! Member nodes against real replicas.

mod api;
mod fixture;
mod funding;
mod process_fixture;
mod proxy;
mod recovery;
mod statements;
mod trust;
