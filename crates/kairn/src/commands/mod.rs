//! One module per command group. Each has a clap `Args` type and a `run` function.

pub mod batch;
pub mod status;
