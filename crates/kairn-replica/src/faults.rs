//! Faults that a rehearsal injects into a running replica through a control file.

use serde::{Deserialize, Serialize};

/// The contents of the control file, in TOML. A missing file means no faults.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Replicas with which no traffic is exchanged.
    pub blocked_peers: Vec<u64>,
    /// A leader delays `Settle` until three batches are in flight and the third is due.
    pub delay_settle: bool,
    /// A leader creates `<control file>.fired` and dies, at a `Freeze` with three batches in flight.
    pub crash_at_freeze: Option<CrashPoint>,
    /// Each sync of the log takes this much longer.
    pub sync_delay_ms: u64,
    /// The replica computes wrong batch results.
    pub wrong_result: bool,
    /// The replica acts as a build whose newest settlement rules have this version.
    pub rules_version: Option<u32>,
    /// The clock that the replica contributes to the majority's time is this far ahead.
    pub clock_offset_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CrashPoint {
    /// `Settle` and the overdue `Freeze` have been proposed, and neither has committed.
    BeforeCommit,
    /// The `Freeze` that puts a third batch in flight has committed.
    AfterCommit,
}
