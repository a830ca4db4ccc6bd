//! Replaces a replica as an operator does: add the new one, wait for it, and remove the old one.

use anyhow::Result;
use kairn_protocol::{Command, ReplicaId};
use kairn_replica::testing::describe_replica;

use super::driver::Simulation;
use crate::{clock::wait_until, faults::Fault};

/// The most replicas that one run adds.
const MAX_REPLACEMENT_COUNT: usize = 2;

pub(super) async fn replace_replica(simulation: &Simulation, fault: &Fault<'_>) -> Result<()> {
    let Some(claim) = fault.claim_damage(None).await? else { return Ok(()) };
    let (cluster, monitor) = (&simulation.cluster, &fault.monitor);
    let (first_count, machine_count) =
        (monitor.endpoint.network.replicas.len(), cluster.borrow().machines.len());
    if monitor.list_replicas().len() > first_count
        || machine_count == first_count + MAX_REPLACEMENT_COUNT
    {
        return Ok(());
    }
    let (removed, added) = (claim.replica, ReplicaId(machine_count as u64 + 1));
    cluster.borrow_mut().add_machine(added);
    simulation.configure_replica(added);
    monitor.set_replicas(&cluster.borrow().config.replicas);
    // The new machine has no data to lose yet, and other faults leave its disk alone.
    let _added_claim = fault.claim_replica(added, None);
    let destroy_replica =
        || fault.update_replica(removed, 1).map(|()| cluster.borrow_mut().cut_power(removed));
    // A reduced active set may need the replica, and the operator must then start it again.
    if fault.random.draw_bool(0.5) && simulation.inactive_timeout_ms.is_none() {
        destroy_replica()?;
        // Without this, a restart of the others would wait for the dead replica.
        cluster
            .borrow_mut()
            .machines
            .values_mut()
            .for_each(|it| it.config.lost_replicas.push(removed.0));
        // A replica reads the list when it starts, so one that is already waiting needs a restart.
        for other in monitor.list_replicas() {
            if !monitor.get_probe(other).get_status().await.is_ok_and(|status| status.is_serving) {
                cluster.borrow_mut().kill_replica(other);
            }
        }
    }
    fault.authorities.execute_command(Command::AddReplica(describe_replica(added))).await?;
    let get_status = async || monitor.get_probe(added).get_status().await.ok();
    wait_until(async || get_status().await.filter(|status| status.voters.contains(&added))).await;
    fault.wait_until_repaired(added).await;
    fault.authorities.execute_command(Command::RemoveReplica { replica: removed }).await?;
    wait_until(async || get_status().await.filter(|status| status.confirms_removal(removed))).await;
    // The removed replica signs until a certificate that does not name it has settled.
    fault.wait_until_repaired(added).await;
    destroy_replica()?;
    cluster.borrow_mut().config.replicas.retain(|replica| replica.id != removed);
    monitor.set_replicas(&cluster.borrow().config.replicas);
    fault.counts.borrow_mut().add_count("replicas_replaced", 1);
    Ok(())
}
