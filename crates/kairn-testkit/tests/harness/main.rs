//! Runs the harness against real nodes in simulated time. See `docs/testing.md`.

mod corruption;
mod documentation;
mod faults;
mod forgery;
mod market;
mod rules;
mod seeds;
mod workload;
