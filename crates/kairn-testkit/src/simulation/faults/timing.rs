//! Faults of a replica's or a member's clock and threads.

use std::sync::atomic::Ordering;

use kairn_protocol::ReplicaId;

use super::Fault;
use crate::simulation::{
    failure::Verdict,
    world::{Stall, Timing, World, sleep_ms},
};

/// The name of the thread that writes and syncs the Raft log.
const LOG_WRITER: &str = "raft-log";

/// Returns the name and the timing of a machine, which is usually a replica's.
async fn choose_machine(world: &World) -> (String, Timing) {
    if world.random.draw_bool(0.25) {
        let member = world.random.choose_item(world.members.values());
        return (member.bic.clone(), member.timing.clone());
    }
    let id = world.shuffle_replicas().await[0];
    (format!("replica {id}"), world.replicas.borrow()[&id].timing.clone())
}

pub(super) async fn shift_clock(fault: Fault<'_>) -> Verdict {
    let (random, (name, timing)) = (&fault.world.random, choose_machine(fault.world).await);
    let max_offset_ms = random.choose_item([300, 5_000, 600_000, 10 * 86_400_000]);
    let offset_ms = random.draw_from(-max_offset_ms..=max_offset_ms);
    fault.trace_start((name, offset_ms));
    timing.clock_offset_ms.store(offset_ms, Ordering::Relaxed);
    fault.wait_for_duration().await;
    // A skew of a few seconds may stay for the rest of the run.
    if max_offset_ms > 5_000 || random.draw_bool(0.5) {
        timing.clock_offset_ms.store(0, Ordering::Relaxed);
    }
    Ok(())
}

pub(super) async fn stall_threads(fault: Fault<'_>) -> Verdict {
    let (name, timing) = choose_machine(fault.world).await;
    let random = &fault.world.random;
    let stall = Stall {
        name_prefix: random.choose_item([
            "",
            "",
            LOG_WRITER,
            "admission",
            "settlement",
            "snapshot",
            "blocking",
        ]),
        max_delay_ms: random.choose_item([30, 300, 1_500]),
    };
    fault.trace_start((name, stall));
    *timing.stall.lock() = Some(stall);
    fault.wait_for_duration().await;
    *timing.stall.lock() = None;
    Ok(())
}

/// Slows the log writer of each of `ids` for a while, so that entries wait unwritten.
pub(super) async fn stall_log_writers(world: &World, ids: &[ReplicaId]) {
    let set_stall = |stall| {
        ids.iter().for_each(|id| {
            world.update_replica(*id, |replica| *replica.timing.stall.lock() = stall)
        });
    };
    set_stall(Some(Stall { name_prefix: LOG_WRITER, max_delay_ms: 600 }));
    sleep_ms(world.random.draw_from(100..=600)).await;
    set_stall(None);
}
