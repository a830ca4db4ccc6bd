//! The nodes of one run, their service manager, and the faults that currently affect each.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use kairn_protocol::{GatewayId, GatewayInfo, MemberId, ReplicaId};
use tokio_util::sync::CancellationToken;

use super::{Authorities, ReplicaMonitor, RunOptions};
use crate::{
    FaultRecord, RunPlan, Verdict,
    driver::*,
    member::{Incarnation, Member, MemberGroup, StartRole},
    random::Random,
    record::{Recorder, Sink},
};

const RESTART_INTERVAL: Duration = Duration::from_millis(40);

/// All users run on one task, and none holds a borrow across an await.
pub struct Cluster<'a> {
    pub driver: &'a dyn Driver,
    /// It has the auditor's key.
    pub monitor: ReplicaMonitor,
    pub recorder: Recorder,
    pub(crate) options: RunOptions<'a>,
    pub authorities: Authorities,
    pub group: MemberGroup,
    pub(crate) random: Random,
    pub(crate) state: RefCell<FaultState>,
    pub(crate) fault_records: RefCell<Vec<FaultRecord>>,
    /// How often each fault, and each stop that one caused, occurred.
    pub(crate) counts: RefCell<Verdict>,
    /// Cancelled when a backup has replaced the replicas' data.
    pub(crate) restored: CancellationToken,
}

#[derive(Default)]
pub(crate) struct FaultState {
    /// The number of faults that keep each replica stopped.
    stop_counts: BTreeMap<ReplicaId, i32>,
    /// The admitted gateways that no fault owns.
    pub gateways: BTreeMap<GatewayId, GatewayInfo>,
    pub last_gateway: GatewayId,
    /// The number of faults that block each one-way link.
    block_counts: BTreeMap<(Host, Host), i32>,
    /// The replicas whose disk and control file a fault owns, with the exit that it explains.
    pub claims: BTreeMap<ReplicaId, Option<ExitCause>>,
    /// The replicas that may have lost data or computed a wrong result, and are not yet repaired.
    pub damaged_replicas: BTreeSet<ReplicaId>,
    pub wrong_clocks: BTreeSet<ReplicaId>,
    /// The members whose machines a fault owns.
    pub claimed_members: BTreeSet<MemberId>,
    /// The index of each member's current machine, unless that is 0.
    pub machine_indexes: BTreeMap<MemberId, u32>,
}

impl<'a> Cluster<'a> {
    pub(crate) fn new(
        driver: &'a dyn Driver,
        plan: Arc<RunPlan>,
        options: RunOptions<'a>,
    ) -> Result<Self> {
        let sink = if plan.is_mixed() { Sink::Memory(Arc::default()) } else { Sink::Discard };
        let recorder = Recorder { clock: driver.create_clock(), sink };
        let members = plan.scenario.iter_member_ids().map(|id| {
            let endpoint = driver.create_endpoint(Host::Member(id, 0))?;
            let member = Member::new(id, endpoint, &plan, &recorder, options.events.clone());
            member.ack_record.lock().latency_timeline = options.has_faults.then(Default::default);
            Ok(member)
        });
        let gateways = driver.load_admissions()?.gateways;
        let state = FaultState {
            last_gateway: GatewayId(gateways.len() as u16),
            gateways: gateways.into_iter().map(|gateway| (gateway.id, gateway)).collect(),
            ..FaultState::default()
        };
        Ok(Self {
            driver,
            monitor: ReplicaMonitor::new(
                driver.create_endpoint(Host::Role(AUDITOR))?,
                recorder.clone(),
            ),
            authorities: Authorities::new(driver, recorder.clone())?,
            group: MemberGroup::new(members.collect::<Result<_>>()?, plan, recorder.clock),
            random: Random::new(options.seed),
            recorder,
            options,
            state: state.into(),
            fault_records: RefCell::default(),
            counts: RefCell::default(),
            restored: CancellationToken::new(),
        })
    }

    /// Starts every replica and gateway that no fault keeps stopped. It returns only if one exits for
    /// a reason that no fault explains.
    pub(super) async fn supervise_servers(&self) -> Result<Infallible> {
        loop {
            self.state
                .borrow()
                .gateways
                .keys()
                .try_for_each(|id| self.driver.start_gateway(*id))?;
            self.monitor
                .list_replicas()
                .into_iter()
                .try_for_each(|id| self.update_replica(id, 0))?;
            tokio::time::sleep(RESTART_INTERVAL).await;
        }
    }

    /// Adds `stop_count` to the faults that keep `replica` stopped, and starts it if there is none.
    pub(crate) fn update_replica(&self, replica: ReplicaId, stop_count: i32) -> Result<()> {
        let state = &mut *self.state.borrow_mut();
        if let Some((cause, description)) = self.driver.take_exit(replica) {
            tracing::info!("replica {replica} stopped: {description}");
            let is_expected = state.claims.get(&replica) == Some(&Some(cause));
            ensure!(is_expected, "replica {replica} stopped: {description}");
            self.counts.borrow_mut().add_count(&format!("replica_exits.{cause:?}"), 1);
        }
        let total_count = state.stop_counts.entry(replica).or_default();
        *total_count += stop_count;
        if *total_count == 0 { self.driver.start_replica(replica) } else { Ok(()) }
    }

    /// Stops `replicas` at one instant, awaits `while_stopped`, and lets them start again.
    pub async fn restart_replicas<T>(
        &self,
        replicas: &[ReplicaId],
        stop: Stop,
        while_stopped: impl Future<Output = T>,
    ) -> Result<T> {
        tracing::info!(?replicas, ?stop);
        replicas.iter().try_for_each(|replica| self.update_replica(*replica, 1))?;
        try_join_all(Vec::from_iter(replicas.iter().map(|it| self.driver.stop_replica(*it, stop))))
            .await?;
        let output = while_stopped.await;
        replicas.iter().try_for_each(|replica| self.update_replica(*replica, -1))?;
        Ok(output)
    }

    /// Blocks each `(from, to)` of `links` while `future` runs.
    pub(crate) async fn block_links<T>(
        &self,
        links: &[(Host, Host)],
        future: impl Future<Output = T>,
    ) -> Result<T> {
        let change_counts = |change| {
            links.iter().try_for_each(|&(from, to)| {
                let state = &mut *self.state.borrow_mut();
                let count = state.block_counts.entry((from, to)).or_default();
                *count += change;
                self.driver.set_link_blocked(from, to, *count > 0)
            })
        };
        change_counts(1)?;
        let output = future.await;
        change_counts(-1).map(|()| output)
    }

    /// Returns the member's current machine, or with an `offset` of 1 the unused one after it.
    pub(crate) fn get_member_host(&self, member: &Member, offset: u32) -> Host {
        let index = self.state.borrow().machine_indexes.get(&member.id).copied();
        Host::Member(member.id, index.unwrap_or(0) + offset)
    }

    /// Makes the member's next machine its current one.
    pub(crate) fn advance_machine(&self, member: &Member) {
        *self.state.borrow_mut().machine_indexes.entry(member.id).or_default() += 1;
    }

    /// Starts a node on the member's current machine, which its back office does not use yet.
    pub(crate) fn spawn_member(
        &self,
        member: &Member,
        role: StartRole,
    ) -> Result<Option<Incarnation>> {
        let (host, node) = (self.get_member_host(member, 0), RefCell::new(None));
        let endpoint = self.driver.create_endpoint(host)?;
        let start_node = || _ = node.replace(Some(member.spawn_node(endpoint.clone(), role)));
        self.driver.start_member(host, &start_node);
        node.take().transpose()
    }

    pub(crate) fn start_member(&self, member: &Member) -> Result<()> {
        self.spawn_member(member, StartRole::Active).map(|node| drop(member.replace_node(node)))
    }

    pub(crate) fn stop_member(&self, member: &Member, stop: Stop) {
        member.replace_node(None);
        self.driver.stop_member(self.get_member_host(member, 0), stop);
    }
}
