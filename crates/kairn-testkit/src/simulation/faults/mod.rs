//! Faults. Each is a task that injects itself, waits, and ends once it has been undone.
//!
//! Faults overlap freely, within the assumptions of the promises: at any time, only a minority of
//! replicas is damaged, which means that it may have lost data or computed a wrong result.

mod member;
mod network;
mod replacement;
mod replica;
mod timing;

use crate::simulation::{failure::Verdict, world::World};

/// The longest time for which a fault stays injected.
const MAX_DURATION_MS: u64 = 3_000;

macro_rules! define_faults {
    ($($(#[$documentation:meta])* $kind:ident => $inject:path,)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum FaultKind {
            $($(#[$documentation])* $kind,)+
        }

        impl FaultKind {
            pub const ALL: &[Self] = &[$(Self::$kind),+];

            async fn inject_fault(self, world: &World) -> Verdict {
                let fault = Fault { world, kind: self };
                match self {
                    $(Self::$kind => $inject(fault).await,)+
                }
            }
        }
    };
}

define_faults! {
    /// The links from one host are up to 600 ms slower.
    SlowLinks => network::slow_links,
    /// A minority is cut off from the other replicas, but not from members, and must refuse them.
    CutOffMinority => network::cut_off_minority,
    /// Replicas and members are split into two sides.
    Partition => network::partition_hosts,
    /// A minority can send and not receive, or the reverse.
    OneWayPartition => network::partition_one_way,
    /// Random one-way links between replicas are blocked.
    BlockedLinks => network::block_random_links,
    /// One host's connections are reset several times.
    ConnectionReset => network::reset_connections,
    /// Processes are killed: one, a minority or all.
    Kill => replica::kill_processes,
    /// Machines lose power, between or within writes: one, a minority or all.
    PowerLoss => replica::cut_power,
    FailedSync => replica::fail_sync,
    /// A disk is nearly or completely full.
    FullDisk => replica::fill_disk,
    EmptyDisk => replica::erase_disk,
    /// A disk is replaced with an earlier image of itself.
    OldDisk => replica::restore_old_disk,
    /// Bits flip in random files.
    CorruptDisk => replica::corrupt_disk,
    /// The leader delays `Settle`, so that three batches are in flight and debits stay reserved.
    DelayedSettlement => replica::delay_settlement,
    /// The leader crashes at a `Freeze` with three batches in flight, before or after it commits.
    CrashAtFreeze => replica::crash_at_freeze,
    WrongResult => replica::compute_wrong_result,
    /// A new replica takes the place of a running or a dead one.
    Replacement => replacement::replace_replica,
    /// A wall clock jumps by milliseconds to days, and perhaps back.
    ClockJump => timing::shift_clock,
    /// One machine's disk and worker threads stall repeatedly.
    SlowThreads => timing::stall_threads,
    /// A member node is killed or loses power, between or within writes.
    MemberCrash => member::crash_member,
    MemberDiskLoss => member::erase_disk,
}

/// One occurrence of a fault.
#[derive(Clone, Copy)]
struct Fault<'a> {
    world: &'a World,
    kind: FaultKind,
}

impl Fault<'_> {
    /// Records that the fault is injected now. A fault that finds no target does not call this.
    fn trace_start(self, details: impl std::fmt::Debug) {
        self.world.trace_event(&format!("fault.{:?}", self.kind), format_args!("{details:?}"));
    }

    async fn wait_for_duration(self) {
        self.world.sleep_randomly(MAX_DURATION_MS).await;
    }

    fn get_max_minority(self) -> usize {
        self.world.settings.replica_count as usize / 2
    }
}

/// Injects random faults during the fault phase, and waits until all have been undone.
pub(crate) async fn inject_faults(world: &World) -> Verdict {
    let inject_fault = async || {
        let kind = *world.random.choose_item(&world.settings.fault_kinds);
        let start = world.start.elapsed();
        kind.inject_fault(world).await?;
        tracing::info!("{kind:?} from {start:?} ended");
        Ok(())
    };
    world.run_randomly(world.settings.max_fault_gap_ms, inject_fault).await
}
