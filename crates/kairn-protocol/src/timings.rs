//! What nodes observe of their own timing. None of it is in the log, the ledger's state or a digest.

use serde::{Deserialize, Serialize};

use crate::{BatchId, MemberId, Principal, ReplicaId};

/// The steps from a batch's scheduled close to the members' verified statements, in order. Each starts
/// where the previous one ends. Messages carry only the names, so a release may change this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CloseStep {
    FreezeCommit,
    Freeze,
    PreviousBatch,
    Funding,
    CloseCommit,
    Close,
    /// Only the leader sees its end. On a follower it is part of the next step.
    Certificate,
    SettleCommit,
    Statements,
    Verification,
}

impl CloseStep {
    /// Each step with its name and its description.
    pub const ALL: [(Self, &'static str, &'static str); 10] = [
        (Self::FreezeCommit, "freeze_commit", "commit Freeze"),
        (Self::Freeze, "freeze", "net, and publish the calls"),
        (Self::PreviousBatch, "previous_batch", "wait for the previous batch"),
        (Self::Funding, "funding", "wait for the members' answers"),
        (Self::CloseCommit, "close_commit", "commit CloseFunding"),
        (Self::Close, "close", "compute and sign the result"),
        (Self::Certificate, "certificate", "wait for a majority's signatures"),
        (Self::SettleCommit, "settle_commit", "commit Settle"),
        (Self::Statements, "statements", "publish the statements"),
        (Self::Verification, "verification", "members verify them"),
    ];

    pub fn get_name(self) -> &'static str {
        Self::ALL[self as usize].1
    }

    /// Returns an empty text for a step of another release.
    pub fn get_description(name: &str) -> &'static str {
        Self::ALL.iter().find(|step| step.1 == name).map_or("", |step| step.2)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepTime {
    /// See [`CloseStep::ALL`].
    pub name: String,
    pub duration_us: u64,
}

/// One batch's close, as one replica saw it. Times count from the scheduled close.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloseTimeline {
    pub batch_id: BatchId,
    pub replica: ReplicaId,
    /// The steps that have ended. There are none if the replica replayed the batch from its log.
    pub steps: Vec<StepTime>,
    /// When the last of `steps` ended.
    pub total_us: u64,
    /// For the operator and auditors only.
    pub members: Option<CloseMembers>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloseMembers {
    /// The members that get a statement.
    pub member_count: u32,
    /// When the replica applied the answers to the funding calls.
    pub answers: Option<MemberTimes>,
    /// The members with trades in the batch that have no authorisation for it.
    pub missing_answers: Vec<MissingAnswer>,
    /// When the members verified their statements, by their own reports.
    pub verifications: Option<MemberTimes>,
}

/// When half, 90% and the last of `count` members completed a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberTimes {
    pub count: u32,
    pub p50_us: u64,
    pub p90_us: u64,
    pub last_us: u64,
    pub last_member: MemberId,
    /// The other members with the time `last_us`, such as those whose answers were in the same entry.
    pub tied_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingAnswer {
    pub member: MemberId,
    pub wait: AnswerWait,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AnswerWait {
    /// Funding is open, and waits for the member.
    Waiting,
    /// Funding waited for the member until its timeout.
    TimedOut,
    /// The member had missed an earlier call or was suspended, or no result depended on its answer.
    NotAwaited,
}

impl CloseMembers {
    pub fn iter_missing(&self, wait: AnswerWait) -> impl Iterator<Item = MemberId> {
        self.missing_answers.iter().filter(move |it| it.wait == wait).map(|it| it.member)
    }

    pub fn is_answer_missing(&self, member: MemberId) -> bool {
        self.missing_answers.iter().any(|it| it.member == member)
    }
}

impl CloseTimeline {
    pub fn has_step(&self, step: CloseStep) -> bool {
        self.steps.iter().any(|it| it.name == step.get_name())
    }

    /// Returns the most detailed of several replicas' timelines of one batch: the leader's, if it has one.
    pub fn select_best<'a>(timelines: impl IntoIterator<Item = &'a Self>) -> Option<&'a Self> {
        timelines.into_iter().max_by_key(|it| (it.has_step(CloseStep::Certificate), it.steps.len()))
    }
}

/// The closes that the schedule has skipped because a `Freeze` was a whole interval late, since the
/// answering replica started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleSlip {
    pub skipped_close_count: u64,
    pub slip_ms: u64,
}

/// The cumulative counters of one process and its machine at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageSample {
    /// The Unix time at which the process began to count. Samples that differ in it are not comparable.
    pub start_time_ms: u64,
    /// `start_time_ms` plus the monotonic time since.
    pub time_ms: u64,
    /// The cores that the process may use.
    pub core_count: u32,
    pub counters: UsageCounters,
}

/// What a process and its machine did in a period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub duration_ms: u64,
    pub core_count: u32,
    pub counters: UsageCounters,
}

/// A counter that the system lacks stays 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageCounters {
    pub process_user_us: u64,
    pub process_kernel_us: u64,
    /// The time for which the process's threads were runnable without a core, summed over the threads.
    pub run_queue_us: u64,
    /// The process's calls of fdatasync, and their summed durations.
    pub sync_count: u64,
    pub sync_us: u64,
    /// This and the next four divide all the time of the cores that the process may use. This one is
    /// the user and kernel time of every process.
    pub busy_us: u64,
    pub interrupt_us: u64,
    pub stolen_us: u64,
    pub io_wait_us: u64,
    pub idle_us: u64,
    /// The time for which the machine's busiest disk had a request.
    pub disk_busy_us: u64,
}

impl UsageCounters {
    pub fn subtract(&self, earlier: &Self) -> Self {
        let subtract = |get: fn(&Self) -> u64| get(self).saturating_sub(get(earlier));
        Self {
            process_user_us: subtract(|it| it.process_user_us),
            process_kernel_us: subtract(|it| it.process_kernel_us),
            run_queue_us: subtract(|it| it.run_queue_us),
            sync_count: subtract(|it| it.sync_count),
            sync_us: subtract(|it| it.sync_us),
            busy_us: subtract(|it| it.busy_us),
            interrupt_us: subtract(|it| it.interrupt_us),
            stolen_us: subtract(|it| it.stolen_us),
            io_wait_us: subtract(|it| it.io_wait_us),
            idle_us: subtract(|it| it.idle_us),
            disk_busy_us: subtract(|it| it.disk_busy_us),
        }
    }
}

/// One node's counters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeUsage {
    pub node: Principal,
    /// `None` if the node has fewer than two samples in the period.
    pub usage: Option<Usage>,
    /// An encoded `HopStats` of the crate kairn-http, since the node started.
    pub hop_stats: Vec<u8>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_of_steps_is_in_the_order_of_the_variants() {
        for (index, (step, name, description)) in CloseStep::ALL.into_iter().enumerate() {
            assert_eq!((step as usize, CloseStep::get_description(name)), (index, description));
        }
    }
}
