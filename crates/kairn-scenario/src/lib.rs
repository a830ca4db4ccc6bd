//! Scenarios: where they come from, and the result files that a run of one writes.
//!
//! A [`Scenario`] is loaded from a directory or built by a [`Workload`]. Its trades are streamed,
//! never held. The [`ResultCollector`] turns event streams into result files, whether a cluster or
//! a replay produced them. `docs/scenarios.md` defines the files.

mod name_index;
mod replay;
mod results;
mod scenario;
mod scenario_reader;
mod trade_reader;
mod workload;

pub use kairn_table::InputError;
use kairn_table::jobs;
pub use replay::*;
pub use results::*;
pub use scenario::*;
pub use trade_reader::*;
pub use workload::*;
