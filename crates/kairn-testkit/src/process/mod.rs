//! Runs real Kairn networks under load, and checks every answer.
//!
//! One mechanism serves a single machine and a thousand:
//!
//! 1. A [`RunPlan`] fixes the members, the opening balances and every trade's time.
//! 2. The operator and the issuers provision the network, and set the schedule: the common start.
//! 3. Each simulated member, a real member node, plays its own trades and writes a small summary.
//! 4. A merge checks the summaries against each other, the certificates and every replica.
//!
//! [`run_locally`] does all of it around replica processes that it starts, and can inject faults.
//! [`provision_network`], [`run_members`] and [`merge_run`] do one step each, on any machine.
//! There the members also write full records, which [`verify_run`] gives to the independent check.

mod check;
mod clock;
mod faults;
mod files;
mod history;
mod member;
mod network;
mod plan;
mod progress;
mod report;
mod run;

pub use check::CheckFailure;
pub use faults::{FaultKind, FaultRecord, MemberLatencies};
pub use history::{
    DayReport, FloodReport, HistoryPlan, HistoryReport, RestartReport, Resubmissions, run_history,
};
pub use network::{
    NetworkLayout, RunningMember, RunningNetwork, Topology, create_network, read_replica_addresses,
    run_test_network,
};
pub use plan::{RunPlan, WorkloadPlan};
pub use progress::{Progress, ProgressSink};
pub use report::{BatchRow, Percentiles, Report};
pub use run::{
    AuditMode, LatencyLimits, LocalRunOptions, MemberRunOptions, find_max_rate, merge_run,
    probe_run, provision_network, run_locally, run_members, run_until_signal, verify_run,
};
