//! Deterministic multilateral netting. This crate has no I/O, clock, float or unordered iteration,
//! and gives the same result on any thread count.

pub mod close;
mod cover;
pub mod gridlock;
mod grouping;
pub mod legacy;
mod pairs;
mod parallelism;
mod prefetch;
mod ranked_set;

pub use cover::Cover;
pub use parallelism::Parallelism;
