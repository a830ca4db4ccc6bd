//! Injects faults into a local cluster under load, one at a time, and repairs each.
//!
//! The next fault waits until every replica has caught up, so that no more than a minority is ever
//! faulty, except in `restart-all`.

mod disk;
mod history_reads;
mod impact;
mod injector;
mod probe;
mod schedule;

use std::{collections::BTreeSet, fmt, str::FromStr};

use anyhow::{Result, ensure};
pub use impact::MemberLatencies;
pub use injector::FaultInjector;
use kairn_protocol::{MemberId, ReplicaId};
use serde::{Deserialize, Serialize, de::IntoDeserializer};

use crate::process::report::Percentiles;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL for the leader.
    KillLeader,
    /// With three batches in flight, a leader dies just after a `Freeze` commits, and the next one
    /// just before.
    KillLeaderAtFreeze,
    /// The leader withholds `Settle` until three batches are in flight.
    DelaySettle,
    /// SIGKILL for a minority of followers.
    Kill,
    /// SIGSTOP for a minority that includes the leader.
    Pause,
    /// A minority that includes the leader cannot reach the other replicas. Members still reach it.
    Partition,
    /// A replica restarts without its data directory.
    EmptyDisk,
    /// A replica restarts with an earlier copy of its data directory.
    OldDisk,
    /// A replica restarts with flipped bits in its files.
    CorruptDisk,
    /// SIGKILL for every replica.
    RestartAll,
    /// The first member, which is a workload's dealer, and a tenth of the others crash.
    KillMember,
    /// SIGTERM and a restart for each replica in turn, as in an upgrade.
    RollingRestart,
    /// Each sync of the leader's log takes 500 ms, and the leader must hand over.
    SlowDisk,
    /// A follower runs for a fifth of the time.
    SlowFollower,
    /// An auditor and some members read old history from two replicas, as fast as they can.
    HistoryReads,
}

impl FaultKind {
    /// Every failure. Planned maintenance, reads and the slowdowns are not among them.
    pub const ALL: [Self; 11] = [
        Self::KillLeader,
        Self::KillLeaderAtFreeze,
        Self::DelaySettle,
        Self::Kill,
        Self::Pause,
        Self::Partition,
        Self::EmptyDisk,
        Self::OldDisk,
        Self::CorruptDisk,
        Self::RestartAll,
        Self::KillMember,
    ];

    /// Fails if the fault needs a minority of replicas, and `replica_count` has none.
    pub(crate) fn check_replica_count(self, replica_count: usize) -> Result<()> {
        let needs_minority = !matches!(
            self,
            Self::DelaySettle | Self::RestartAll | Self::KillMember | Self::HistoryReads
        );
        ensure!(
            !needs_minority || replica_count >= 3,
            "fault {self} needs at least 3 replicas, but the replica count is {replica_count}"
        );
        Ok(())
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for FaultKind {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.trim().into_deserializer())
    }
}

/// One injected fault. Times are from the start of the load.
#[derive(Clone, Debug, Serialize)]
pub struct FaultRecord {
    pub kind: FaultKind,
    pub time_ms: u64,
    /// When every node was serving again.
    pub repaired_ms: u64,
    /// False if the earlier faults took so long that this one came after the last trade.
    pub is_under_load: bool,
    /// The longest gap between `time_ms` and `repaired_ms`, which is known only after the run.
    pub longest_ack_gap_ms: u64,
    /// The same for each member by itself, with one sample per member.
    pub member_gap_ms: Percentiles,
    /// Of the trades of all members in that period, the share acknowledged after more than 50 ms.
    pub slow_ack_share: f64,
    /// The replicas that the fault acted on. There are none for a fault of members or of settlement.
    pub struck_replicas: Vec<ReplicaId>,
    /// The members whose `Submit` stream went to one of `struck_replicas` just before `time_ms`.
    #[serde(skip)]
    pub struck_member_ids: BTreeSet<MemberId>,
    /// What those members saw between `time_ms` and `repaired_ms`, and what all others saw.
    pub struck_members: MemberLatencies,
    pub other_members: MemberLatencies,
    pub detail: String,
}

impl fmt::Display for FaultRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = self.time_ms as f64 / 1000.0;
        let remark = if self.is_under_load { "" } else { " (after the load)" };
        write!(formatter, "{} of {seconds:.1} s{remark}: {}", self.kind, self.detail)
    }
}
