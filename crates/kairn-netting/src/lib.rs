//! Deterministic multilateral netting. This crate has no I/O, clock, float or unordered iteration,
//! and gives the same result on any thread count.

mod grouping;
pub mod legacy;
mod parallelism;
mod prefetch;

pub use parallelism::Parallelism;
