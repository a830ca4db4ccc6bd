//! Faults of a member's machine. Its supervisor starts the node again.

use kairn_platform::MemoryFileSystem;

use super::Fault;
use crate::simulation::failure::Verdict;

pub(super) async fn crash_member(fault: Fault<'_>) -> Verdict {
    let world = fault.world;
    let member = world.random.choose_item(world.members.values());
    fault.trace_start(member.id);
    if world.random.draw_bool(0.5) {
        member.is_disk_failing.set(true);
        member.disk.borrow().fail_after(world.random.draw_from(0..12));
        world.sleep_randomly(1_000).await;
    }
    let crashes = [MemoryFileSystem::kill_process, MemoryFileSystem::cut_power];
    member.kill_process(world.random.choose_item(crashes));
    Ok(())
}

pub(super) async fn erase_disk(fault: Fault<'_>) -> Verdict {
    let member = fault.world.random.choose_item(fault.world.members.values());
    fault.trace_start(member.id);
    member.kill_process(MemoryFileSystem::cut_power);
    member.disk.replace(MemoryFileSystem::new(fault.world.random.draw_seed()));
    Ok(())
}
