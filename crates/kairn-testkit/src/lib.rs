//! Kairn's test harness: it runs a network under load and faults, and checks every answer.
//!
//! A [`RunPlan`] fixes the members, the opening balances and the `workload`. A `run` provisions the
//! network, plays the plan into real `member` nodes, injects `faults`, and gives the members'
//! summaries and the `record` to the `check`. All of that reaches the machines through one `driver`
//! trait, which `process` implements with real processes, and `simulation` from one seed in
//! simulated time. See `docs/testing.md`.
//!
//! To add a fault, write a function like `faults/postponement.rs`, and list it in `faults/mod.rs`.
//! To add a command, add an arm to `play_action` in `workload/actions.rs`; if it changes an account,
//! read that in `check/stream/commands.rs`. A new `check!` makes
//! `every_check_fails_for_some_corruption` fail until a corrupted record triggers it.

mod check;
mod clock;
mod driver;
mod faults;
mod files;
pub mod floor;
mod instruction_order;
mod member;
mod plan;
mod ports;
mod process;
mod progress;
mod random;
mod record;
mod report;
mod run;
mod settled_share;
#[cfg(feature = "simulation")]
pub mod simulation;
mod timer;
mod workload;

pub use check::{Check, Evidence, ExpectedOutcomes, Guarantee, Verdict, check_records};
pub use driver::{Host, Stop};
pub use faults::{FaultKind, FaultRecord, FaultScope};
pub use plan::{RunPlan, WorkloadPlan};
pub use process::*;
pub use progress::{Progress, ProgressSink};
pub use record::{Exchange, Record, RecordFile, read_records};
pub use report::{Floor, Percentiles, Report};
pub use run::{AuditMode, Cluster, ReplicaMonitor, RunResult};
pub use settled_share::{SettledShare, SettledShares};
pub use workload::{
    DEALER, FollowUp, PlannedSubmission, ScheduledDeposits, Workload, WorkloadEvent, WorkloadKind,
    WorkloadSpec,
};
