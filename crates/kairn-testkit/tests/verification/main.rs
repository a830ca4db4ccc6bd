//! Runs the recorder against real replicas on an in-memory network, in simulated time.

mod corruption;
mod documentation;
mod faults;
mod fixture;
mod rules;
