//! Faults of a replica's process and disk.

use std::path::Path;

use futures::future::try_join_all;
use kairn_platform::{FileSystem, MemoryFileSystem};
use kairn_protocol::ReplicaId;
use kairn_replica::{
    CrashPoint, Faults, ReplicaError,
    testing::{CONTROL_FILE, DATA_DIRECTORY, MemoryCluster},
};
use kairn_storage::compute_unpadded_length;

use super::{Fault, MAX_DURATION_MS, network::list_replica_links, timing::stall_log_writers};
use crate::simulation::{failure::Verdict, world::sleep_ms};

/// The time after which a machine loses power even if it has not reached the chosen write.
const WRITE_TIMEOUT_MS: u64 = 60;

fn is_disk_error(error: &ReplicaError) -> bool {
    matches!(error, ReplicaError::Storage(_) | ReplicaError::Io(_) | ReplicaError::Consensus(_))
}

/// One fault's exclusive use of a replica's disk and control file. Dropping it ends that use.
pub(super) struct Claim<'a> {
    fault: Fault<'a>,
    pub id: ReplicaId,
}

impl<'a> Fault<'a> {
    /// Claims the first free replica of `ids`. It may then stop with errors that `is_explained`.
    fn claim_replica(
        self,
        ids: &[ReplicaId],
        is_explained: fn(&ReplicaError) -> bool,
    ) -> Option<Claim<'a>> {
        let mut replicas = self.world.replicas.borrow_mut();
        let is_free = |id: &_| replicas.get(id).is_some_and(|replica| replica.claim.is_none());
        let id = ids.iter().copied().find(is_free)?;
        replicas.get_mut(&id)?.claim = Some(is_explained);
        Some(Claim { fault: self, id })
    }

    /// Claims a replica as damaged, unless that could make a majority damaged.
    pub(super) async fn claim_damage(
        self,
        is_explained: fn(&ReplicaError) -> bool,
    ) -> Option<Claim<'a>> {
        let ids = self.world.shuffle_replicas().await;
        let damaged_count =
            self.world.replicas.borrow().values().filter(|replica| replica.is_damaged).count();
        if damaged_count >= self.get_max_minority() {
            return None;
        }
        let claim = self.claim_replica(&ids, is_explained)?;
        self.world.update_replica(claim.id, |replica| replica.is_damaged = true);
        self.trace_start(claim.id);
        Some(claim)
    }

    /// Returns one replica, a minority or all.
    async fn choose_replicas(self) -> Vec<ReplicaId> {
        let mut ids = self.world.shuffle_replicas().await;
        ids.truncate(self.world.random.choose_item([1, 1, self.get_max_minority(), ids.len()]));
        self.trace_start(&ids);
        ids
    }

    /// Stops replica `id` with `stop`, and lets it start again after a random time.
    async fn stop_replica(
        self,
        id: ReplicaId,
        stop: impl FnOnce(&mut MemoryCluster, ReplicaId),
    ) -> Verdict {
        self.world.collect_failure(id)?;
        tracing::info!("replica {id} stops");
        stop(&mut self.world.cluster.borrow_mut(), id);
        self.world.update_replica(id, |replica| replica.stop_count += 1);
        self.wait_for_duration().await;
        self.world.update_replica(id, |replica| replica.stop_count -= 1);
        Ok(())
    }
}

impl Claim<'_> {
    fn get_disk(&self) -> MemoryFileSystem {
        self.fault.world.cluster.borrow_mut().get_machine(self.id).disk.clone()
    }

    fn set_faults(&self, faults: &Faults) {
        self.fault.world.cluster.borrow_mut().set_faults(self.id, faults);
    }

    /// Replaces the disk with `image`, or an empty one, after a random time.
    ///
    /// Half of the time this is the case that Rejoin exists for: a minority is cut off while the
    /// replica acknowledges entries, and afterwards is all that it can reach.
    async fn replace_disk(&self, image: Option<MemoryFileSystem>) -> Verdict {
        let (fault, world) = (self.fault, self.fault.world);
        let replace = self.damage_disk(|cluster, id| cluster.replace_disk(id, image));
        if world.random.draw_bool(0.5) {
            fault.wait_for_duration().await;
            return replace.await;
        }
        let mut stale = world.shuffle_replicas().await;
        stale.retain(|id| *id != self.id);
        let current = stale.split_off(fault.get_max_minority().min(stale.len()));
        let with_own = |ids: &[ReplicaId]| [ids, &[self.id]].concat();
        let links = list_replica_links(&stale, &with_own(&current));
        world.block_links(&links, sleep_ms(world.random.draw_from(300..=1_500))).await;
        let links = list_replica_links(&current, &with_own(&stale));
        futures::join!(replace, world.block_links(&links, sleep_ms(MAX_DURATION_MS))).0
    }

    /// Leaves the replica claimed, and counted as damaged, for the rest of the run.
    fn keep_until_end(self) {
        std::mem::forget(self);
    }

    /// Stops the replica, lets `damage` change its disk, and waits until it is repaired.
    async fn damage_disk(&self, damage: impl FnOnce(&mut MemoryCluster, ReplicaId)) -> Verdict {
        let stop = |cluster: &mut MemoryCluster, id| {
            damage(cluster, id);
            cluster.set_faults(id, &Faults::default());
        };
        self.fault.stop_replica(self.id, stop).await?;
        self.fault.world.wait_until_repaired(self.id).await;
        Ok(())
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let world = self.fault.world;
        world
            .update_replica(self.id, |replica| (replica.claim, replica.is_damaged) = (None, false));
    }
}

pub(super) async fn kill_processes(fault: Fault<'_>) -> Verdict {
    let ids = fault.choose_replicas().await.into_iter();
    try_join_all(ids.map(|id| fault.stop_replica(id, MemoryCluster::kill_replica))).await.map(drop)
}

pub(super) async fn cut_power(fault: Fault<'_>) -> Verdict {
    let random = &fault.world.random;
    let is_within_write = random.draw_bool(0.5);
    let cut_one = async |id| {
        // A write and its sync take no simulated time, so the disk is failed between the two.
        let claim = is_within_write.then(|| fault.claim_replica(&[id], is_disk_error)).flatten();
        if let Some(claim) = &claim {
            claim.get_disk().fail_after(random.draw_from(0..12));
            fault.world.update_replica(id, |replica| replica.stop_count += 1);
            sleep_ms(random.choose_item([1, 10]) * WRITE_TIMEOUT_MS).await;
            fault.world.update_replica(id, |replica| replica.stop_count -= 1);
        }
        fault.stop_replica(id, MemoryCluster::cut_power).await
    };
    let ids = fault.choose_replicas().await;
    if !is_within_write && random.draw_bool(0.7) {
        stall_log_writers(fault.world, &ids).await;
    }
    try_join_all(ids.into_iter().map(cut_one)).await.map(drop)
}

/// The process restarts on the same page cache, which may show data that never became durable. The
/// power loss that follows reveals that.
pub(super) async fn fail_sync(fault: Fault<'_>) -> Verdict {
    let Some(claim) = fault.claim_damage(is_disk_error).await else { return Ok(()) };
    claim.get_disk().fail_next_sync();
    fault.wait_for_duration().await;
    claim.damage_disk(MemoryCluster::cut_power).await
}

pub(super) async fn fill_disk(fault: Fault<'_>) -> Verdict {
    let ids = fault.world.shuffle_replicas().await;
    let Some(claim) = fault.claim_replica(&ids, is_disk_error) else { return Ok(()) };
    let free_bytes = fault.world.random.choose_item([0, 2 << 10, 512 << 10]);
    fault.trace_start((claim.id, free_bytes));
    let disk = claim.get_disk();
    let space = disk.get_disk_space(DATA_DIRECTORY.as_ref()).expect("the handle is current");
    disk.set_capacity(space.total_bytes - space.available_bytes + free_bytes);
    fault.wait_for_duration().await;
    disk.set_capacity(space.total_bytes);
    fault.world.wait_until_repaired(claim.id).await;
    Ok(())
}

pub(super) async fn erase_disk(fault: Fault<'_>) -> Verdict {
    let Some(claim) = fault.claim_damage(|_| false).await else { return Ok(()) };
    claim.replace_disk(None).await
}

pub(super) async fn restore_old_disk(fault: Fault<'_>) -> Verdict {
    let Some(claim) = fault.claim_damage(|_| false).await else { return Ok(()) };
    let image = claim.get_disk().clone_image();
    claim.replace_disk(Some(image)).await
}

pub(super) async fn corrupt_disk(fault: Fault<'_>) -> Verdict {
    let Some(claim) = fault.claim_damage(is_disk_error).await else { return Ok(()) };
    let random = &fault.world.random;
    let flips = (0..random.draw_from(1..=6))
        .map(|_| claim.get_disk().flip_random_bit(compute_unpadded_length));
    let paths: Vec<_> = flips.flatten().collect();
    tracing::info!(?paths, "flipped bits");
    claim.set_faults(&Faults::default());
    if random.draw_bool(0.5) {
        fault.wait_for_duration().await;
    }
    let stops = [MemoryCluster::kill_replica, MemoryCluster::cut_power];
    claim.damage_disk(random.choose_item(stops)).await?;
    // A file of the trade-id index is verified only when it is read, which may be much later.
    let index_directory = Path::new(DATA_DIRECTORY).join("snapshots/files");
    let files = claim.get_disk().list_files();
    if paths.iter().any(|path| path.starts_with(&index_directory) && files.contains(path)) {
        claim.keep_until_end();
    }
    Ok(())
}

pub(super) async fn delay_settlement(fault: Fault<'_>) -> Verdict {
    let leader = fault.world.find_leader().await;
    let Some(claim) = fault.claim_replica(leader.as_slice(), |_| false) else { return Ok(()) };
    fault.trace_start(claim.id);
    claim.set_faults(&Faults { delay_settle: true, ..Faults::default() });
    sleep_ms(MAX_DURATION_MS).await;
    claim.set_faults(&Faults::default());
    Ok(())
}

pub(super) async fn crash_at_freeze(fault: Fault<'_>) -> Verdict {
    let world = fault.world;
    let leader = world.find_leader().await;
    let is_explained = |error: &_| matches!(error, ReplicaError::InjectedCrash);
    let Some(claim) = fault.claim_replica(leader.as_slice(), is_explained) else { return Ok(()) };
    let crash_point = world.random.choose_item([CrashPoint::BeforeCommit, CrashPoint::AfterCommit]);
    fault.trace_start((claim.id, crash_point));
    // The marker of an earlier crash would prevent this one. Usually there is none.
    let _ = claim.get_disk().remove_file(&Path::new(CONTROL_FILE).with_added_extension("fired"));
    let crash_at_freeze = Some(crash_point);
    claim.set_faults(&Faults { delay_settle: true, crash_at_freeze, ..Faults::default() });
    sleep_ms(4 * world.settings.parameters.batch_interval_ms).await;
    claim.set_faults(&Faults::default());
    world.wait_until_repaired(claim.id).await;
    Ok(())
}

pub(super) async fn compute_wrong_result(fault: Fault<'_>) -> Verdict {
    let is_explained = |error: &_| matches!(error, ReplicaError::Diverged(_));
    let Some(claim) = fault.claim_damage(is_explained).await else { return Ok(()) };
    claim.set_faults(&Faults { wrong_result: true, ..Faults::default() });
    sleep_ms(fault.world.settings.parameters.batch_interval_ms).await;
    fault.wait_for_duration().await;
    claim.set_faults(&Faults::default());
    // The replica polls its control file.
    sleep_ms(100).await;
    fault.world.wait_until_repaired(claim.id).await;
    Ok(())
}
