//! Each fault and its repair.

use std::{collections::BTreeSet, fs, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use kairn_protocol::{MemberId, ReplicaId, ReplicaStatus, limits::MAX_BATCHES_IN_FLIGHT};
use kairn_replica::{CrashPoint, Faults};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use super::{
    FaultKind, FaultRecord, disk,
    history_reads::{ReadCounts, read_history},
    probe::expect_refusals,
    schedule::{HISTORY_READ_BATCHES, schedule_faults},
};
use crate::process::{
    Progress, ProgressSink, RunPlan,
    clock::{Poller, RunClock},
    member::SimulatedMember,
    network::{LocalCluster, NetworkLayout, NodeProcess, ReplicaMonitor},
};

/// Longer than an election, so that every outage of a leader causes one.
const OUTAGE_MS: std::ops::Range<u64> = 1500..3000;
/// The time that a fault may take to strike, beyond the batch intervals that it waits for.
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(60);
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(10);
const SLOW_SYNC_MS: u64 = 500;
const THROTTLED_RUN_TIME: Duration = Duration::from_millis(20);

pub struct FaultInjector<'a> {
    pub cluster: &'a LocalCluster,
    pub monitor: &'a ReplicaMonitor,
    pub members: &'a [Arc<SimulatedMember>],
    pub plan: &'a RunPlan,
    pub clock: RunClock,
    pub progress: &'a ProgressSink,
}

/// When a fault struck, and what it hit.
struct Strike {
    time_ms: u64,
    replicas: Vec<ReplicaId>,
    /// The members that submitted through `replicas`.
    members: BTreeSet<MemberId>,
}

fn format_replicas(replicas: &[ReplicaId]) -> String {
    format!("replicas {:?}", replicas.iter().map(|replica| replica.0).collect::<Vec<_>>())
}

fn find_full_pipeline(statuses: &[ReplicaStatus]) -> Option<ReplicaStatus> {
    let is_full = |status: &&ReplicaStatus| {
        status.pipeline.count_batches_in_flight() == MAX_BATCHES_IN_FLIGHT
    };
    statuses.iter().filter(|status| status.is_serving).find(is_full).cloned()
}

impl FaultInjector<'_> {
    /// Returns once each of `kinds` has been injected and repaired. `seed` fixes the order, the
    /// times and the choice of nodes, but not which replica leads.
    pub async fn inject_faults(&self, kinds: &[FaultKind], seed: u64) -> Result<Vec<FaultRecord>> {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let duration_ms = self.plan.compute_load_duration_ms();
        let mut records = Vec::new();
        let (interval_ms, rate) =
            (self.plan.parameters.batch_interval_ms, self.plan.compute_offered_rate());
        for (kind, start_ms) in
            schedule_faults(kinds, duration_ms, interval_ms, rate.unwrap_or(0), rng)
        {
            self.clock.sleep_until(start_ms * 1000).await;
            let result = self.inject_fault(kind, rng).await;
            records.extend(result.with_context(|| format!("fault {kind} failed"))?);
        }
        Ok(records)
    }

    /// Returns once every replica has caught up after `strike`.
    async fn wait_for_repair(
        &self,
        kind: FaultKind,
        (strike, detail): (Strike, String),
    ) -> Result<FaultRecord> {
        self.monitor.wait_until_healthy().await?;
        let Strike { time_ms, replicas, members } = strike;
        let record = FaultRecord {
            kind,
            time_ms,
            repaired_ms: self.clock.get_time_ms(),
            is_under_load: time_ms < self.plan.compute_load_duration_ms(),
            longest_ack_gap_ms: 0,
            member_gap_ms: Default::default(),
            slow_ack_share: 0.0,
            struck_replicas: replicas,
            struck_member_ids: members,
            struck_members: Default::default(),
            other_members: Default::default(),
            detail,
        };
        (self.progress)(&Progress::FaultRepaired(Box::new(record.clone())));
        Ok(record)
    }

    async fn inject_fault(
        &self,
        kind: FaultKind,
        rng: &mut ChaCha8Rng,
    ) -> Result<Vec<FaultRecord>> {
        let leader = self.monitor.wait_for_leader().await?.replica;
        let replicas = &self.cluster.replicas;
        let followers: Vec<_> = replicas.iter().copied().filter(|id| *id != leader).collect();
        let minority_size = rng.random_range(1..=(followers.len() / 2).max(1));
        let follower_minority: Vec<_> = followers.sample(rng, minority_size).copied().collect();
        let leader_minority: Vec<_> =
            std::iter::once(leader).chain(follower_minority.iter().skip(1).copied()).collect();
        let any_replica = *replicas.choose(rng).context("the cluster has no replica")?;
        let outage = Duration::from_millis(rng.random_range(OUTAGE_MS));
        let targets = match kind {
            FaultKind::KillLeader | FaultKind::SlowDisk => vec![leader],
            FaultKind::Kill => follower_minority,
            FaultKind::SlowFollower => vec![follower_minority[0]],
            FaultKind::Pause | FaultKind::Partition => leader_minority,
            FaultKind::RestartAll | FaultKind::RollingRestart => replicas.clone(),
            FaultKind::HistoryReads => {
                std::iter::once(leader).chain(follower_minority.first().copied()).collect()
            }
            FaultKind::EmptyDisk | FaultKind::CorruptDisk | FaultKind::OldDisk => vec![any_replica],
            FaultKind::KillMember | FaultKind::DelaySettle | FaultKind::KillLeaderAtFreeze => {
                Vec::new()
            }
        };
        let mut strike = self.capture_strike(&targets);
        let detail = match kind {
            FaultKind::KillLeader | FaultKind::Kill => self.kill_replicas(&targets, outage).await?,
            FaultKind::RestartAll => self.restart_all_replicas()?,
            FaultKind::RollingRestart => self.restart_replicas_in_turn().await?,
            FaultKind::HistoryReads => self.read_history_from(&targets).await?,
            FaultKind::Pause => self.pause_replicas(&targets, outage).await?,
            FaultKind::Partition => self.cut_off_replicas(&targets, outage).await?,
            FaultKind::SlowDisk => self.slow_down_disk(targets[0], outage).await?,
            FaultKind::SlowFollower => self.throttle_replica(targets[0], 2 * outage).await?,
            FaultKind::EmptyDisk => self.erase_disk(targets[0])?,
            FaultKind::CorruptDisk => self.corrupt_disk(targets[0], rng).await?,
            FaultKind::OldDisk => {
                let detail;
                (strike, detail) = self.restore_old_disk(targets[0], outage).await?;
                detail
            }
            FaultKind::KillMember => self.crash_members(outage, rng).await?,
            FaultKind::DelaySettle => self.delay_settlement().await?,
            FaultKind::KillLeaderAtFreeze => return self.kill_leaders_at_freeze().await,
        };
        Ok(vec![self.wait_for_repair(kind, (strike, detail)).await?])
    }

    /// Must be called before the fault acts on `replicas`, because their members then leave them.
    fn capture_strike(&self, replicas: &[ReplicaId]) -> Strike {
        let is_struck = |member: &&Arc<SimulatedMember>| {
            member.get_submit_replica().is_some_and(|replica| replicas.contains(&replica))
        };
        let members = self.members.iter().filter(is_struck).map(|member| member.id).collect();
        Strike { time_ms: self.clock.get_time_ms(), replicas: replicas.to_vec(), members }
    }

    fn set_faults(&self, replica: ReplicaId, faults: &Faults) -> Result<()> {
        Ok(kairn_api::save_toml(&self.cluster.layout.get_fault_control_file(replica), faults)?)
    }

    fn set_all_faults(&self, faults: &Faults) -> Result<()> {
        self.cluster.replicas.iter().try_for_each(|replica| self.set_faults(*replica, faults))
    }

    fn compute_trigger_timeout(&self) -> Duration {
        TRIGGER_TIMEOUT + Duration::from_millis(4 * self.plan.parameters.batch_interval_ms)
    }

    async fn kill_replicas(&self, replicas: &[ReplicaId], outage: Duration) -> Result<String> {
        replicas.iter().for_each(|replica| self.cluster.kill_replica(*replica));
        sleep(outage).await;
        replicas.iter().try_for_each(|replica| self.cluster.start_replica(*replica))?;
        Ok(format!("{} killed for {outage:?}", format_replicas(replicas)))
    }

    fn restart_all_replicas(&self) -> Result<String> {
        let replicas = &self.cluster.replicas;
        replicas
            .iter()
            .try_for_each(|replica| self.cluster.signal_replica(*replica, Signal::KILL))?;
        replicas.iter().for_each(|replica| self.cluster.kill_replica(*replica));
        replicas.iter().try_for_each(|replica| self.cluster.start_replica(*replica))?;
        Ok("every replica killed and restarted".to_owned())
    }

    async fn restart_replicas_in_turn(&self) -> Result<String> {
        for replica in &self.cluster.replicas {
            NodeProcess::stop_all(vec![self.cluster.take_process(*replica)?]).await?;
            self.cluster.start_replica(*replica)?;
            self.monitor.wait_until_healthy().await?;
        }
        Ok(format!("{} stopped and restarted in turn", format_replicas(&self.cluster.replicas)))
    }

    /// The readers are the auditor and the first members, of which one is a workload's dealer.
    async fn read_history_from(&self, replicas: &[ReplicaId]) -> Result<String> {
        const READER_COUNT: usize = 4;
        let (layout, scenario) = (&self.cluster.layout, &self.plan.scenario);
        let (auditor, counts) = (layout.create_auditor_client()?, ReadCounts::default());
        let poller = Poller::new("a batch settles", self.compute_trigger_timeout());
        while auditor.get_identity().await?.settled_batch.0 == 0 {
            poller.wait_for_retry().await?;
        }
        let reads = replicas.iter().map(async |replica| {
            let members = scenario.iter_member_ids().zip(&scenario.members).take(READER_COUNT);
            let members = members.map(|(id, member)| {
                let client =
                    NetworkLayout::create_client(&layout.get_member_directory(&member.bic))?;
                Ok((id, client.with_replica(*replica)))
            });
            read_history(auditor.with_replica(*replica), members.collect::<Result<_>>()?, &counts)
                .await
        });
        let duration_ms = HISTORY_READ_BATCHES * self.plan.parameters.batch_interval_ms;
        let reads = tokio::time::timeout(Duration::from_millis(duration_ms), try_join_all(reads));
        reads.await.ok().transpose()?;
        Ok(format!(
            "{} served {} MB of events and {} statements in {duration_ms} ms",
            format_replicas(replicas),
            counts.byte_count.get() / 1_000_000,
            counts.statement_count.get()
        ))
    }

    async fn pause_replicas(&self, replicas: &[ReplicaId], outage: Duration) -> Result<String> {
        let send_signal = |signal| {
            replicas.iter().try_for_each(|replica| self.cluster.signal_replica(*replica, signal))
        };
        send_signal(Signal::STOP)?;
        sleep(outage).await;
        send_signal(Signal::CONT)?;
        Ok(format!("{} paused for {outage:?}", format_replicas(replicas)))
    }

    async fn throttle_replica(&self, replica: ReplicaId, duration: Duration) -> Result<String> {
        let start = Instant::now();
        while start.elapsed() < duration {
            self.pause_replicas(&[replica], 4 * THROTTLED_RUN_TIME).await?;
            sleep(THROTTLED_RUN_TIME).await;
        }
        Ok(format!("replica {replica} ran for a fifth of {duration:?}"))
    }

    async fn slow_down_disk(&self, leader: ReplicaId, outage: Duration) -> Result<String> {
        self.set_faults(leader, &Faults { sync_delay_ms: SLOW_SYNC_MS, ..Faults::default() })?;
        let start = Instant::now();
        let find_successor = |statuses: &[ReplicaStatus]| {
            statuses.iter().find_map(|status| status.leader.filter(|id| *id != leader))
        };
        // An idle leader writes nothing, so its slow disk does not show.
        let is_under_load = self.clock.get_time_ms() + FAILOVER_TIMEOUT.as_millis() as u64
            <= self.plan.compute_load_duration_ms();
        let condition = "the leader with the slow disk hands over";
        let outcome =
            match self.monitor.wait_until(condition, FAILOVER_TIMEOUT, find_successor).await {
                Ok(_) => format!("handed over after {} ms", start.elapsed().as_millis()),
                Err(error) if is_under_load => return Err(error),
                Err(_) => "stayed, because the load had ended".to_owned(),
            };
        sleep(outage).await;
        self.set_all_faults(&Faults::default())?;
        Ok(format!("leader {leader} had a slow disk, and {outcome}"))
    }

    async fn cut_off_replicas(&self, minority: &[ReplicaId], outage: Duration) -> Result<String> {
        // A replica drops the traffic with a blocked peer in both directions.
        let majority = self.cluster.replicas.iter().filter(|replica| !minority.contains(replica));
        let faults =
            Faults { blocked_peers: majority.map(|id| id.0).collect(), ..Faults::default() };
        minority.iter().try_for_each(|replica| self.set_faults(*replica, &faults))?;
        let cut = Instant::now();
        let member = self.members.first().context("the probe needs a member")?;
        try_join_all(minority.iter().map(|replica| expect_refusals(member, *replica, cut))).await?;
        let refusal_ms = cut.elapsed().as_millis();
        sleep(outage).await;
        let still_cut = Instant::now();
        try_join_all(minority.iter().map(|replica| expect_refusals(member, *replica, still_cut)))
            .await?;
        self.set_all_faults(&Faults::default())?;
        let replicas = format_replicas(minority);
        Ok(format!("{replicas} cut off; refused trades and balance reads after {refusal_ms} ms"))
    }

    fn erase_disk(&self, replica: ReplicaId) -> Result<String> {
        self.cluster.kill_replica(replica);
        fs::remove_dir_all(self.cluster.layout.get_replica_data_directory(replica))?;
        self.cluster.start_replica(replica)?;
        Ok(format!("replica {replica} restarted with an empty disk"))
    }

    /// The strike is the second kill. The first only makes the copy consistent.
    async fn restore_old_disk(
        &self,
        replica: ReplicaId,
        age: Duration,
    ) -> Result<(Strike, String)> {
        let directory = self.cluster.layout.get_replica_data_directory(replica);
        let copy = directory.with_extension("old");
        self.cluster.kill_replica(replica);
        let (source, destination) = (directory.clone(), copy.clone());
        tokio::task::spawn_blocking(move || disk::copy_directory(&source, &destination)).await??;
        let copy_time = Instant::now();
        self.cluster.start_replica(replica)?;
        self.monitor.wait_until_healthy().await?;
        sleep(age).await;
        let strike = self.capture_strike(&[replica]);
        self.cluster.kill_replica(replica);
        fs::remove_dir_all(&directory)?;
        fs::rename(copy, directory)?;
        self.cluster.start_replica(replica)?;
        let age = copy_time.elapsed();
        Ok((strike, format!("replica {replica} restarted with a disk that is {age:.1?} old")))
    }

    /// A replica may repair itself or stop. One that stops gets an empty disk, as from an operator.
    async fn corrupt_disk(&self, replica: ReplicaId, rng: &mut ChaCha8Rng) -> Result<String> {
        self.cluster.kill_replica(replica);
        let directory = self.cluster.layout.get_replica_data_directory(replica);
        let file_count = disk::corrupt_directory(&directory, rng)?;
        self.cluster.start_replica(replica)?;
        let mut process = self.cluster.take_process(replica)?;
        let wait_for_exit = async {
            while !process.has_exited() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        let outcome = tokio::select! {
            result = self.monitor.wait_until_healthy() => {
                result?;
                self.cluster.supervise_process(replica, process);
                "recovered by itself"
            }
            () = wait_for_exit => self.erase_disk(replica).map(|_| "stopped, and got an empty disk")?,
        };
        Ok(format!("replica {replica} restarted with {file_count} damaged files, and {outcome}"))
    }

    async fn crash_members(&self, outage: Duration, rng: &mut ChaCha8Rng) -> Result<String> {
        let (first, others) = self.members.split_first().context("the scenario has no member")?;
        let members: Vec<_> =
            others.sample(rng, others.len().div_ceil(10)).chain([first]).collect();
        members.iter().for_each(|member| member.crash_node());
        sleep(outage).await;
        try_join_all(members.iter().map(|member| member.start_node())).await?;
        Ok(format!("{} member nodes crashed for {outage:?}", members.len()))
    }

    async fn delay_settlement(&self) -> Result<String> {
        self.set_all_faults(&Faults { delay_settle: true, ..Faults::default() })?;
        let timeout = self.compute_trigger_timeout();
        let status = self
            .monitor
            .wait_until("three batches are in flight", timeout, find_full_pipeline)
            .await?;
        self.set_all_faults(&Faults::default())?;
        let pipeline = status.pipeline;
        let (oldest, newest) = (pipeline.last_settled.next(), pipeline.collecting_batch());
        Ok(format!("batches {oldest} to {newest} were in flight"))
    }

    async fn kill_leaders_at_freeze(&self) -> Result<Vec<FaultRecord>> {
        self.set_all_faults(&Faults { delay_settle: true, ..Faults::default() })?;
        let after_commit = self.kill_leader_at_freeze(CrashPoint::AfterCommit).await?;
        let kind = FaultKind::KillLeaderAtFreeze;
        let first_record = self.wait_for_repair(kind, after_commit).await?;
        let before_commit = self.kill_leader_at_freeze(CrashPoint::BeforeCommit).await?;
        self.set_all_faults(&Faults::default())?;
        Ok(vec![first_record, self.wait_for_repair(kind, before_commit).await?])
    }

    async fn kill_leader_at_freeze(&self, crash_point: CrashPoint) -> Result<(Strike, String)> {
        let delay = Faults { delay_settle: true, ..Faults::default() };
        let crash = Faults { crash_at_freeze: Some(crash_point), ..delay.clone() };
        let poller = Poller::new("the leader dies at a Freeze", self.compute_trigger_timeout());
        // Only the current leader is armed, so that its successor survives.
        let (leader, marker_file, strike) = loop {
            let leader = self.monitor.wait_for_leader().await?.replica;
            let marker_file =
                self.cluster.layout.get_fault_control_file(leader).with_added_extension("fired");
            let mut process = self.cluster.take_process(leader)?;
            let mut strike = self.capture_strike(&[leader]);
            self.set_faults(leader, &crash)?;
            while !marker_file.exists() && self.monitor.wait_for_leader().await?.replica == leader {
                // The leader writes the marker before it exits.
                let latest = self.capture_strike(&[leader]);
                if !marker_file.exists() {
                    strike = latest;
                }
                poller.wait_for_retry().await?;
            }
            self.set_faults(leader, &delay)?;
            if marker_file.exists() {
                break (leader, marker_file, strike);
            }
            process.ensure_running()?;
            self.cluster.supervise_process(leader, process);
        };
        let crash_time =
            fs::metadata(&marker_file)?.modified()?.duration_since(std::time::UNIX_EPOCH)?;
        let time_ms = self.clock.to_time_us(crash_time.as_millis() as u64) / 1000;
        let condition = "a surviving replica has three batches in flight";
        let status =
            self.monitor.wait_until(condition, FAILOVER_TIMEOUT, find_full_pipeline).await?;
        self.monitor.wait_for_leader().await?;
        fs::remove_file(marker_file)?;
        self.cluster.start_replica(leader)?;
        let order = if crash_point == CrashPoint::AfterCommit { "after" } else { "before" };
        let batch_count = status.pipeline.count_batches_in_flight();
        Ok((
            Strike { time_ms, ..strike },
            format!(
                "leader {leader} died {order} a Freeze committed, with {batch_count} batches in flight"
            ),
        ))
    }
}
