//! What all faults share: the choice of targets and times, claims on replicas, and their reports.
//!
//! Faults strike either one at a time, each on a healthy cluster, or overlapping. Overlapping faults
//! choose their targets and times more freely, and damage only a minority of replicas at once.

use std::{cell::RefCell, ops::Deref, time::Duration};

use anyhow::Result;
use kairn_protocol::{ReplicaId, ReplicaStatus};
use kairn_replica::Faults;

use crate::{
    Cluster, FaultKind, FaultRecord, Progress,
    clock::{sleep_ms, wait_until},
    driver::*,
};

/// Longer than an election, so that every outage of a leader causes one.
const OUTAGE_MS: std::ops::Range<u64> = 1500..3000;

/// One occurrence of a fault.
pub struct Fault<'a> {
    pub(super) cluster: &'a Cluster<'a>,
    pub kind: FaultKind,
    pub is_overlapping: bool,
    /// `None` until the fault has found its targets.
    pub(super) record: RefCell<Option<FaultRecord>>,
}

impl<'a> Deref for Fault<'a> {
    type Target = Cluster<'a>;

    fn deref(&self) -> &Self::Target {
        self.cluster
    }
}

/// Returns the links from each of `left` to each of `right`, and with `is_two_way` also back.
pub fn list_links(left: &[Host], right: &[Host], is_two_way: bool) -> Vec<(Host, Host)> {
    let links = left.iter().flat_map(|from| right.iter().map(|to| (*from, *to)));
    let reverse_links = links.clone().filter(|_| is_two_way).map(|(from, to)| (to, from));
    links.chain(reverse_links).filter(|(from, to)| from != to).collect()
}

pub(super) fn list_replica_links(left: &[ReplicaId], right: &[ReplicaId]) -> Vec<(Host, Host)> {
    let [left, right] =
        [left, right].map(|ids| Vec::from_iter(ids.iter().map(|id| Host::Replica(*id))));
    list_links(&left, &right, true)
}

pub(super) fn format_replicas(replicas: &[ReplicaId]) -> String {
    format!("replicas {:?}", Vec::from_iter(replicas.iter().map(|replica| replica.0)))
}

impl Fault<'_> {
    /// Records that the fault strikes now. Call it before acting on `replicas`, because their
    /// members then leave them.
    pub fn record_start(&self, replicas: &[ReplicaId]) {
        tracing::info!(?replicas, "{} starts", self.kind);
        let members = self.group.members.iter();
        let members =
            members.filter(|it| it.get_submit_replica().is_some_and(|id| replicas.contains(&id)));
        let time_ms = self.group.get_clock().get_time_ms();
        self.record.replace(Some(FaultRecord {
            kind: self.kind,
            time_ms,
            is_under_load: time_ms < self.group.plan.compute_load_duration_ms(),
            struck_replicas: replicas.to_vec(),
            struck_member_ids: members.map(|member| member.id).collect(),
            ..FaultRecord::default()
        }));
    }

    /// Reports the fault if it has struck. One that runs alone first waits until every node is back.
    pub(super) async fn record_end(&self, detail: String) -> Result<()> {
        let Some(record) = self.record.take() else { return Ok(()) };
        if !self.is_overlapping {
            self.monitor.wait_until_healthy().await?;
            self.monitor.wait_for_gateways().await?;
            self.monitor.update_usage().await;
            for member in &self.group.members {
                member.wait_for_start().await?;
            }
        }
        let record =
            FaultRecord { repaired_ms: self.group.get_clock().get_time_ms(), detail, ..record };
        (self.options.progress)(&Progress::FaultRepaired(Box::new(record.clone())));
        self.counts.borrow_mut().add_count(&format!("faults.{}", self.kind), 1);
        self.fault_records.borrow_mut().push(record);
        Ok(())
    }

    /// Returns the time for which it waited.
    pub async fn wait_for_outage(&self) -> Duration {
        if self.is_overlapping {
            return self.random.sleep_randomly(OUTAGE_MS.end).await;
        }
        let duration_ms = self.random.draw_from(OUTAGE_MS);
        sleep_ms(duration_ms).await;
        Duration::from_millis(duration_ms)
    }

    pub fn get_batch_interval_ms(&self) -> u64 {
        self.group.plan.parameters.batch_interval_ms
    }

    /// Returns the time until the run's clock is next `offset_ms` after a close of the plan.
    pub fn compute_time_to_close_ms(&self, offset_ms: i64) -> u64 {
        let close_ms = self.group.plan.compute_first_close_ms() as i64 + offset_ms;
        let remaining_ms = close_ms - self.group.get_clock().get_time_ms() as i64;
        remaining_ms.rem_euclid(self.get_batch_interval_ms() as i64) as u64
    }

    pub fn get_max_minority(&self) -> usize {
        (self.monitor.endpoint.network.genesis.replicas.len().max(3) - 1) / 2
    }

    /// Returns all replicas in random order, with the leader first if `is_leader_first`, and else
    /// last. For an overlapping fault, half of the time the leader is anywhere.
    pub async fn shuffle_replicas(&self, is_leader_first: bool) -> Result<Vec<ReplicaId>> {
        let leader = match self.is_overlapping {
            true if self.random.draw_bool(0.5) => None,
            true => self.monitor.find_leader().await,
            false => Some(self.monitor.wait_for_leader().await?.replica),
        };
        let mut replicas = self.random.shuffle_items(self.monitor.list_replicas());
        replicas.sort_by_key(|replica| (Some(*replica) == leader) != is_leader_first);
        Ok(replicas)
    }

    pub async fn choose_minority(&self, includes_leader: bool) -> Result<Vec<ReplicaId>> {
        let mut replicas = self.shuffle_replicas(includes_leader).await?;
        replicas.truncate(self.random.draw_from(1..=self.get_max_minority()));
        Ok(replicas)
    }

    /// Claims `replica` unless another fault has. It may then exit with `expected_exit`.
    pub fn claim_replica(
        &self,
        replica: ReplicaId,
        expected_exit: Option<ExitCause>,
    ) -> Option<Claim<'_>> {
        let claims = &mut self.state.borrow_mut().claims;
        let is_free =
            !claims.contains_key(&replica) && self.monitor.list_replicas().contains(&replica);
        is_free
            .then(|| claims.insert(replica, expected_exit))
            .map(|_| Claim { fault: self, replica })
    }

    /// Claims the first free one of `replicas` as damaged, unless that could damage a majority.
    pub(super) fn claim_first_damage(
        &self,
        replicas: &[ReplicaId],
        expected_exit: Option<ExitCause>,
    ) -> Option<Claim<'_>> {
        let has_capacity = self.state.borrow().damaged_replicas.len() < self.get_max_minority();
        let claim = replicas
            .iter()
            .filter(|_| has_capacity)
            .find_map(|it| self.claim_replica(*it, expected_exit))?;
        self.state.borrow_mut().damaged_replicas.insert(claim.replica);
        Some(claim)
    }

    /// Like [`Self::claim_first_damage`] for a random replica, and records the fault's start.
    pub async fn claim_damage(
        &self,
        expected_exit: Option<ExitCause>,
    ) -> Result<Option<Claim<'_>>> {
        let replicas = match self.is_overlapping {
            true => self.shuffle_replicas(true).await?,
            false => self.random.shuffle_items(self.monitor.list_replicas()),
        };
        Ok(self
            .claim_first_damage(&replicas, expected_exit)
            .inspect(|it| self.record_start(&[it.replica])))
    }

    pub async fn wait_until_serving(&self, replica: ReplicaId) -> ReplicaStatus {
        let probe = self.monitor.get_probe(replica);
        wait_until(async || probe.get_status().await.ok().filter(|status| status.is_serving)).await
    }

    /// For an overlapping fault, waits until `replica` has settled a batch that closed after this
    /// call, and can read its whole history.
    pub async fn wait_until_repaired(&self, replica: ReplicaId) {
        if self.is_overlapping {
            let get_pipeline = async || self.wait_until_serving(replica).await.pipeline;
            let batch_id = get_pipeline().await.last_closed.next();
            wait_until(async || (get_pipeline().await.last_settled >= batch_id).then_some(()))
                .await;
            self.monitor.record_history(replica, batch_id).await;
        }
    }
}

/// One fault's exclusive use of a replica's disk and control file. Dropping it ends that use.
pub struct Claim<'a> {
    fault: &'a Fault<'a>,
    pub replica: ReplicaId,
}

impl Claim<'_> {
    pub fn set_faults(&self, faults: &Faults) -> Result<()> {
        self.fault.driver.set_faults(self.replica, faults)
    }

    pub fn create_endpoint(&self) -> Result<Endpoint> {
        self.fault.driver.create_endpoint(Host::Replica(self.replica))
    }

    /// Waits for the repair of the damaged `files`. A file of the trade-id index is verified only
    /// when it is read, so while one remains, the replica stays claimed.
    pub async fn wait_for_file_repair(self, files: &[std::path::PathBuf]) -> Result<()> {
        self.fault.wait_until_repaired(self.replica).await;
        let Endpoint { environment, data_directory, .. } = self.create_endpoint()?;
        let mut files =
            files.iter().filter(|it| it.starts_with(data_directory.join("snapshots/files")));
        if !self.fault.is_overlapping {
            self.fault.monitor.wait_until_healthy().await?;
        } else if files.any(|file| environment.file_system.open_file(file).is_ok()) {
            std::mem::forget(self);
        }
        Ok(())
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let state = &mut *self.fault.state.borrow_mut();
        state.claims.remove(&self.replica);
        state.damaged_replicas.remove(&self.replica);
    }
}
