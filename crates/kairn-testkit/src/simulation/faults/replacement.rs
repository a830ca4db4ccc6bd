//! Replaces a replica as an operator does: add the new one, wait for it, and remove the old one.

use kairn_protocol::{Command, ReplicaId, ReplicaStatus};
use kairn_replica::testing::describe_replica;

use super::Fault;
use crate::simulation::{
    Check,
    failure::Verdict,
    world::{World, wait_until},
};

/// The most replicas that one run adds.
const MAX_REPLACEMENT_COUNT: u64 = 2;

impl World {
    /// Returns the ids that replacements may still use.
    pub(super) fn list_future_replicas(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let first_id = self.cluster.borrow().machines.len() as u64 + 1;
        (first_id..=self.settings.replica_count + MAX_REPLACEMENT_COUNT).map(ReplicaId)
    }
}

pub(super) async fn replace_replica(fault: Fault<'_>) -> Verdict {
    let world = fault.world;
    let Some(claim) = fault.claim_damage(|_| false).await else { return Ok(()) };
    let is_other_running = world.list_replicas().len() as u64 > world.settings.replica_count;
    let added = world.list_future_replicas().next().filter(|_| !is_other_running);
    let (removed, Some(added)) = (claim.id, added) else { return Ok(()) };
    let is_dead = world.random.draw_bool(0.5);
    world.trace_event("replica.replaced", format_args!("{removed} by {added}, dead: {is_dead}"));
    world.cluster.borrow_mut().add_machine(added);
    world.register_replica(added);
    // The new machine has no data to lose yet, and other faults leave its disk alone.
    world.update_replica(added, |replica| replica.claim = Some(|_| false));
    if is_dead {
        declare_lost(world, removed).await;
    }

    let operator = world.create_client("operator", "operator");
    let execute = async |command| {
        let result = operator.execute(&command).await;
        result.map_err(|error| Check::Progress.to_failure(format!("{command:?}: {error}")))
    };
    execute(Command::AddReplica(describe_replica(added))).await?;
    let wait_for_status = |is_reached: fn(&ReplicaStatus, ReplicaId) -> bool, id| {
        wait_until(async move || world.get_status(added).await.filter(|it| is_reached(it, id)))
    };
    wait_for_status(|status, id| status.voters.contains(&id), added).await;
    world.wait_until_repaired(added).await;
    execute(Command::RemoveReplica { replica: removed }).await?;
    wait_for_status(ReplicaStatus::confirms_removal, removed).await;
    // The removed replica signs until a certificate that does not name it has settled.
    world.wait_until_repaired(added).await;

    world.update_replica(added, |replica| replica.claim = None);
    world.replicas.borrow_mut().remove(&removed);
    let cluster = &mut *world.cluster.borrow_mut();
    cluster.cut_power(removed);
    cluster.config.replicas.retain(|replica| replica.id != removed);
    Ok(())
}

/// Destroys replica `id`, and lists it in `lost_replicas`, without which a restart of the others
/// would wait for it.
async fn declare_lost(world: &World, id: ReplicaId) {
    world.update_replica(id, |replica| replica.stop_count += 1);
    world.cluster.borrow_mut().cut_power(id);
    for machine in world.cluster.borrow_mut().machines.values_mut() {
        machine.config.lost_replicas.push(id.0);
    }
    // A replica reads the list when it starts, so one that is already waiting needs a restart.
    for other in world.list_replicas() {
        if !world.get_status(other).await.is_some_and(|status| status.is_serving) {
            world.cluster.borrow_mut().kill_replica(other);
        }
    }
}
