//! Kairn's test harness.

pub mod process;
#[cfg(feature = "simulation")]
pub mod simulation;
pub mod verification;
