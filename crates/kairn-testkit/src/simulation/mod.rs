//! A deterministic simulation of the production replica and member code.
//!
//! One seed fixes the cluster's settings, the workload, the faults and the order of every task, so
//! [`run_seed`] reproduces a failure exactly. A run has four phases:
//!
//! 1. The operator provisions members and instruments.
//! 2. Members and the operator send random commands while random faults overlap.
//! 3. The faults end. Every replica must serve again, and every pending trade must settle.
//! 4. What the members saw is checked against the promises, the history is audited, and all
//!    replicas are compared.
//!
//! TLS, HTTP/2 framing, real threads and the members' HTTP API are not simulated.

mod check;
mod failure;
mod faults;
mod logging;
mod members;
mod random;
mod replicas;
mod run;
mod settings;
mod workload;
mod world;

pub use failure::{Check, Failure};
pub use faults::FaultKind;
pub use logging::install_logger;
pub use run::{Report, Summary, run_seed, run_seeds};
