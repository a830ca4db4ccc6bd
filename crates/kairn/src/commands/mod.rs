//! One module per command group. Each has a clap `Args` type and a `run` function.

pub mod asset;
pub mod audit;
pub mod back_office;
pub mod backup;
pub mod batch;
pub mod deposit;
pub mod directory;
#[cfg(feature = "harness")]
pub mod harness;
pub mod holders;
pub mod issuer;
pub mod key;
pub mod keygen;
pub mod node;
pub mod operator;
pub mod replay;
pub mod status;
