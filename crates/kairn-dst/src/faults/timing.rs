//! Faults of a replica's or a member's clock and threads.

use std::sync::atomic::Ordering;

use super::Fault;
use crate::{
    failure::Verdict,
    world::{Timing, World},
};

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
    let max_stall_ms = fault.world.random.choose_item([30, 300, 1_500]);
    fault.trace_start((name, max_stall_ms));
    timing.max_stall_ms.store(max_stall_ms, Ordering::Relaxed);
    fault.wait_for_duration().await;
    timing.max_stall_ms.store(0, Ordering::Relaxed);
    Ok(())
}
