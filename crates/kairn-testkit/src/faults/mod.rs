//! The list of faults. Each is a function that injects itself, waits, and returns a description once
//! it has been undone. It acts through the driver, so it runs on real processes and in the simulation.

mod clock;
pub mod context;
mod disk;
mod gateway;
mod history_reads;
mod member;
mod partition;
mod postponement;
mod quota;
mod replica;
mod report;
mod restore;
mod schedule;
mod site;

use std::{fmt, str::FromStr};

use anyhow::{Result, ensure};
pub use context::{Claim, Fault};
pub use report::FaultRecord;
use serde::{Deserialize, Serialize, de::IntoDeserializer};

use crate::{LocalRunOptions, RunPlan};

/// The runs that can have a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultScope {
    /// Any run, and `--faults all` includes it.
    Default,
    /// Any run.
    Extra,
    /// A run with gateways, in which `--faults all` includes it.
    Gateway,
    /// A run of the mixed workload.
    Mixed,
    /// The simulation, because it acts on the in-memory network, disks or threads.
    Simulated,
}

macro_rules! define_faults {
    ($($(#[$documentation:meta])* $kind:ident($scope:ident, $min_replicas:literal) => $inject:path,)+) => {
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(rename_all = "kebab-case")]
        pub enum FaultKind {
            #[default]
            $($(#[$documentation])* $kind,)+
        }

        impl FaultKind {
            pub const ALL: &[Self] = &[$(Self::$kind),+];

            /// Returns the fault's scope, and the fewest replicas that it needs.
            fn get_requirements(self) -> (FaultScope, usize) {
                match self {
                    $(Self::$kind => (FaultScope::$scope, $min_replicas),)+
                }
            }

            async fn inject_fault(self, fault: &Fault<'_>) -> Result<String> {
                match self {
                    $(Self::$kind => Box::pin($inject(fault)).await,)+
                }
            }
        }
    };
}

define_faults! {
    /// SIGKILL for the leader.
    KillLeader(Default, 3) => replica::kill_replicas,
    /// With three batches in flight, a leader dies just after or just before a `Freeze` commits.
    KillLeaderAtFreeze(Default, 3) => replica::kill_leaders_at_freeze,
    /// The leader withholds `Settle` until three batches are in flight.
    DelaySettle(Default, 1) => replica::delay_settlement,
    /// SIGKILL for a minority of followers.
    Kill(Default, 3) => replica::kill_replicas,
    /// SIGSTOP for a minority that includes the leader.
    Pause(Default, 3) => replica::pause_replicas,
    /// A minority that includes the leader loses the other replicas, and must refuse its members.
    Partition(Default, 3) => partition::cut_off_minority,
    /// A replica restarts without its data.
    EmptyDisk(Default, 3) => disk::replace_disk,
    /// A replica restarts with an earlier copy of its data.
    OldDisk(Default, 3) => disk::replace_disk,
    /// A replica restarts with flipped bits in its log and in one other file.
    CorruptDisk(Default, 3) => disk::corrupt_disk,
    /// SIGKILL for every replica.
    RestartAll(Default, 1) => replica::kill_replicas,
    /// Member nodes crash, and restart from their disks.
    KillMember(Default, 1) => member::restart_members,
    /// SIGKILL for one gateway.
    KillGateway(Gateway, 1) => gateway::kill_gateways,
    /// SIGSTOP for one gateway.
    PauseGateway(Gateway, 1) => gateway::pause_gateway,
    /// SIGKILL for every gateway.
    KillAllGateways(Gateway, 1) => gateway::kill_gateways,
    /// A new gateway is admitted, and another one is drained and removed.
    ReplaceGateway(Gateway, 1) => gateway::replace_gateway,
    /// Every replica is stopped for 18 batch intervals.
    Outage(Extra, 1) => replica::stop_network,
    /// SIGTERM and a restart for each replica in turn, as in an upgrade.
    RollingRestart(Extra, 3) => replica::restart_in_turn,
    /// Each sync of the leader's log takes 500 ms, and the leader must hand over.
    SlowDisk(Extra, 3) => replica::slow_down_disk,
    /// A follower runs for a fifth of the time.
    SlowFollower(Extra, 3) => replica::throttle_follower,
    /// The leader's site goes silent, and of five replicas one or all survivors then restart.
    LoseSite(Extra, 3) => site::lose_site,
    /// The links between all sites drop for 1.2 s, four times.
    FlappingLinks(Extra, 3) => site::flap_links,
    /// A site is silent, and each sync of a follower that the majority needs takes 3.2 s.
    SlowNeededFollower(Extra, 3) => site::slow_down_needed_follower,
    /// An auditor and some members read old history from two replicas, as fast as they can.
    HistoryReads(Extra, 1) => history_reads::read_old_history,
    /// Each replica in turn loses its data, as soon as the one before it serves again.
    RepairInTurn(Extra, 3) => disk::erase_in_turn,
    /// A wall clock jumps.
    WrongClock(Extra, 3) => clock::shift_clock,
    /// Member nodes restart without their data.
    EmptyMemberDisk(Extra, 1) => member::restart_members,
    /// A member node restarts with an earlier copy of its data.
    OldMemberDisk(Extra, 1) => member::restore_copy,
    /// A member node restarts with files that were copied at two different times.
    PartialMemberDisk(Extra, 1) => member::restore_copy,
    /// A member node stalls, a new one replaces it, and the first resumes.
    StalledMember(Extra, 1) => member::run_two_nodes,
    /// A standby takes over from a member node that keeps running.
    StandbyTakeover(Extra, 1) => member::run_two_nodes,
    /// A member node is cut off, and its standby takes over when the lease has expired. An earlier claim must not.
    LeaseTakeover(Simulated, 1) => member::run_two_nodes,
    /// A member stops funding at about the time of a funding call.
    StopFunding(Mixed, 1) => member::stop_funding,
    /// A member's commands arrive out of the order of its stream, and after the later ones that replace them.
    ReorderedCommands(Mixed, 1) => member::reorder_commands,
    /// The operator postpones a close that is about to happen, and later resumes the schedule.
    PostponeClose(Mixed, 1) => postponement::postpone_close,
    /// The operator lowers `max_pending_trades`, so that rows are deferred, and later raises it again.
    LowQuota(Mixed, 1) => quota::lower_quota,
    /// Every replica is restored from a backup, and the members repeat their requests.
    Restore(Mixed, 1) => restore::restore_backup,
    /// The links from one host are up to 600 ms slower.
    SlowLinks(Simulated, 3) => inject_hardware_fault,
    /// Replicas and members are split into two sides.
    SplitNetwork(Simulated, 3) => inject_hardware_fault,
    /// A minority can send and not receive, or the reverse.
    OneWayPartition(Simulated, 3) => inject_hardware_fault,
    /// Random one-way links between replicas are blocked.
    BlockedLinks(Simulated, 3) => inject_hardware_fault,
    /// One host's connections are reset several times.
    ConnectionReset(Simulated, 3) => inject_hardware_fault,
    /// Machines lose power, between or within writes: one, a minority or all.
    PowerLoss(Simulated, 3) => inject_hardware_fault,
    /// A sync fails, and a power loss later reveals what never became durable.
    FailedSync(Simulated, 3) => inject_hardware_fault,
    /// A disk is nearly or completely full.
    FullDisk(Simulated, 3) => inject_hardware_fault,
    /// Bits flip in random files of a running replica.
    BitFlips(Simulated, 3) => inject_hardware_fault,
    /// A replica computes wrong results, and must stop when it is outvoted.
    WrongResult(Simulated, 3) => inject_hardware_fault,
    /// A replica on a new machine replaces a running or a dead one.
    Replacement(Simulated, 3) => inject_hardware_fault,
    /// One machine's disk and worker threads stall repeatedly.
    SlowThreads(Simulated, 3) => inject_hardware_fault,
    /// A gateway delays, drops, reorders, repeats or forges commands, replies and pages.
    FaultyGateway(Simulated, 3) => inject_hardware_fault,
    /// A member's disk fails within a write.
    FailedMemberDisk(Simulated, 3) => inject_hardware_fault,
}

async fn inject_hardware_fault(fault: &Fault<'_>) -> Result<String> {
    fault.driver.inject_hardware_fault(fault).await
}

impl FaultKind {
    pub fn list_in_scope(scope: FaultScope) -> Vec<Self> {
        Self::ALL.iter().copied().filter(|kind| kind.get_requirements().0 == scope).collect()
    }

    pub fn needs_gateways(self) -> bool {
        self.get_requirements().0 == FaultScope::Gateway || self == Self::FaultyGateway
    }

    /// Returns whether the simulation injects the fault among others. The reads of `history-reads`
    /// must all succeed, and an `outage` is longer than a seed's load.
    pub fn can_overlap(self) -> bool {
        !matches!(self, Self::HistoryReads | Self::Outage)
    }

    /// Fails unless the fault can strike the processes of `options` while they play `plan`.
    pub(crate) fn check_requirements(
        self,
        plan: &RunPlan,
        options: &LocalRunOptions,
    ) -> Result<()> {
        let ((scope, min_count), replica_count) = (self.get_requirements(), options.replica_count);
        ensure!(
            !self.needs_gateways() || options.gateway_count > 0,
            "fault {self} needs --gateways of at least 1"
        );
        ensure!(scope != FaultScope::Simulated, "fault {self} runs only in the simulation");
        ensure!(
            scope != FaultScope::Mixed || plan.is_mixed(),
            "fault {self} needs --workload mixed"
        );
        ensure!(
            replica_count >= min_count,
            "fault {self} needs at least {min_count} replicas, but the replica count is {replica_count}"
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
