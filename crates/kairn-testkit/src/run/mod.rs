//! The phases of a run, which are the same under both drivers.

mod cluster;
mod evidence;
mod monitor;
mod network_record;
mod provision;
mod result_files;
mod timings;

use std::{path::Path, time::Duration};

use anyhow::{Context, Result};
pub use cluster::Cluster;
pub use evidence::{AuditMode, RunResult, audit_history, check_run};
use futures::{
    FutureExt,
    future::{try_join_all, try_join5},
};
use kairn_protocol::{BatchId, StreamId};
pub use monitor::{ReplicaMonitor, fetch_current_status, wait_for_replicas};
pub use network_record::NetworkRecorder;
pub use provision::{Admissions, Authorities};
pub use result_files::{EventSender, ResultFiles};
use tokio::sync::watch;

use crate::{
    Exchange, Progress, ProgressSink, check_records,
    workload::{Actions, play_deposits, play_events},
};

/// From the schedule's command to the start of the load. It covers the command's commit.
const START_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct RunOptions<'a> {
    /// Of the faults.
    pub seed: u64,
    pub has_faults: bool,
    /// Whether a fault may make a funded member miss a funding call.
    pub allows_rolls: bool,
    pub audit_mode: AuditMode,
    /// Where `replica_digests.csv` goes.
    pub output_directory: Option<&'a Path>,
    /// Gets a copy of every stream.
    pub events: Option<EventSender>,
    /// Ends the run with an error if an acknowledgement takes longer.
    pub max_ack_latency: Option<Duration>,
    /// The limit for each phase, beyond the duration of the load. Without it only a stall ends a run.
    pub phase_timeout: Option<Duration>,
    pub progress: ProgressSink,
}

impl RunOptions<'_> {
    pub fn new(progress: ProgressSink) -> Self {
        Self {
            seed: 0,
            has_faults: false,
            allows_rolls: false,
            audit_mode: AuditMode::Auto,
            output_directory: None,
            events: None,
            max_ack_latency: None,
            phase_timeout: None,
            progress,
        }
    }

    pub fn report_step(&self, text: impl Into<String>) {
        (self.progress)(&Progress::Step(text.into()));
    }
}

async fn limit_time<T>(
    phase: &str,
    timeout: Option<Duration>,
    future: impl Future<Output = Result<T>>,
) -> Result<T> {
    let timeout = timeout.unwrap_or(Duration::MAX);
    let result = tokio::time::timeout(timeout, future).await;
    result.ok().with_context(|| format!("{phase} took over {timeout:?}"))?
}

impl Cluster<'_> {
    /// Starts and provisions the network, plays the plan while `faults` runs, and checks the results.
    /// A failed check is not an error: it is listed in the report.
    pub(crate) async fn run_plan(
        &self,
        faults: impl Future<Output = Result<()>>,
    ) -> Result<RunResult> {
        let options = &self.options;
        let run_phases = async {
            limit_time("provisioning", options.phase_timeout, self.provision_network()).await?;
            let network = NetworkRecorder::new(self.monitor.client.clone(), &self.group.plan);
            // One for each stream that is recorded.
            let stream_count =
                if self.recorder.is_enabled() { self.group.members.len() + 1 } else { 0 };
            let cursors = Vec::from_iter((0..stream_count).map(|_| watch::Sender::new(0)));
            let live = Some((self.group.get_clock(), &options.progress));
            let record_network = || network.record_stream(live, options.events.as_ref());
            tokio::select! {
                biased;
                Err(error) = self.rerun_after_restore(record_network) => Err(error),
                Err(error) = self.observe_replicas(&cursors), if stream_count > 0 => Err(error),
                result = Box::pin(self.play_and_check(faults, &network, &cursors)) => result,
            }
        };
        tokio::select! {
            biased;
            Err(error) = self.supervise_servers() => Err(error),
            result = self.group.supervise_members(options, Box::pin(run_phases)) => result,
        }
    }

    async fn provision_network(&self) -> Result<()> {
        let (plan, options) = (&self.group.plan, &self.options);
        wait_for_replicas(self.driver).await?;
        options.report_step(plan.describe_provisioning());
        self.authorities.provision_ledger(plan, self.driver.load_admissions()?).await?;
        self.monitor.wait_for_gateways().await?;
        options.report_step(format!("starting {} member nodes", self.group.members.len()));
        self.group.start_members(|member| self.start_member(member)).await?;
        self.group.set_clock(self.authorities.start_schedule(plan, START_DELAY).await?);
        options.report_step(plan.describe_load());
        Ok(())
    }

    async fn rerun_after_restore<F: Future>(&self, start_task: impl Fn() -> F) -> F::Output {
        match self.restored.run_until_cancelled(start_task()).await {
            Some(output) if !self.restored.is_cancelled() => output,
            _ => start_task().await,
        }
    }

    /// Records every stream, and reads from every replica. It returns only an error.
    async fn observe_replicas(&self, cursors: &[watch::Sender<u64>]) -> Result<()> {
        let reads = self.monitor.probe_reads(self.group.members.len());
        let reads = futures::future::join(reads, self.monitor.probe_trades(&self.group.members));
        let streams = (0..).map(StreamId).zip(cursors).map(|(stream, cursor)| {
            self.rerun_after_restore(move || self.monitor.record_pages(stream, cursor))
        });
        futures::try_join!(reads.map(Ok), try_join_all(streams)).map(drop)
    }

    async fn play_and_check(
        &self,
        faults: impl Future<Output = Result<()>>,
        network: &NetworkRecorder,
        cursors: &[watch::Sender<u64>],
    ) -> Result<RunResult> {
        let Self { group, monitor, options, .. } = self;
        let (plan, actions) = (&group.plan, Actions::new(group, Some(&self.authorities)));
        let play_actions = async {
            let Some(actions) = &actions else { return Ok(()) };
            actions.play_actions(group.get_clock()).await
        };
        let events = play_events(group, &self.authorities, &monitor.client);
        let deposits = play_deposits(plan, &self.authorities, &monitor.client, group.get_clock());
        let load = try_join5(events, group.play_trades(), play_actions, deposits, faults);
        let load_duration = Duration::from_millis(plan.compute_load_duration_ms());
        let timeout = options.phase_timeout.map(|timeout| load_duration + timeout);
        let (last_event_batch, ..) = limit_time("the load and its faults", timeout, load).await?;

        let timeout = options.phase_timeout.or(Some(plan.compute_stall_timeout()));
        let last_batch = if let Some(actions) = &actions {
            limit_time("the drain", timeout, actions.drain_trades(self.restored.is_cancelled()))
                .await?;
            monitor.client.get_identity().await?.settled_batch
        } else if plan.get_workload().is_some() {
            group.wait_for_workload_end(&monitor.client).await?
        } else {
            let trade_batches =
                group.members.iter().map(|it| it.ack_record.lock().answers.last_batch);
            let last_active = trade_batches.fold(last_event_batch, BatchId::max);
            BatchId(last_active.0 + plan.scenario.settings.drain_batches)
        };
        let last_batch = last_batch.max(plan.compute_min_last_batch());
        let network_record = network.wait_for_batch(last_batch).await?;
        group.wait_for_batch(last_batch).await?;
        options.report_step("checking every member's record");
        let (summaries, acks) = group.summarise_members().await?.into_iter().unzip();
        group.shut_down().await;
        let summaries = (summaries, Default::default());
        let check =
            check_run(plan, monitor, network_record, summaries, self.fault_records.take(), options);
        let mut result = RunResult {
            acks,
            ..limit_time("the final check", options.phase_timeout, check).await?
        };
        if self.recorder.is_enabled() {
            limit_time("the final reads", timeout, self.record_final_state(cursors)).await?;
            result.records = self.recorder.take_records();
            let verdict =
                check_records(&result.evidence.genesis, group.members.len(), &result.records, 0)?;
            result.verdict.merge(verdict);
            result.report.failures = result.verdict.list_violations();
        }
        result.verdict.merge(self.counts.take());
        Ok(result)
    }

    /// Records every account, batch and stream of every replica.
    async fn record_final_state(&self, cursors: &[watch::Sender<u64>]) -> Result<()> {
        let monitor = &self.monitor;
        let batch_id = monitor.read_final_state(self.group.members.len()).await?;
        let log_index = monitor.client.get_identity().await?.log_index;
        try_join_all(monitor.list_replicas().into_iter().map(async |replica| {
            monitor.record_history(replica, batch_id).await;
            for (stream, cursor) in (0..).map(StreamId).zip(cursors) {
                monitor.record_stream_copy(replica, stream, log_index).await?;
                cursor.subscribe().wait_for(|cursor| *cursor >= log_index).await?;
            }
            anyhow::Ok(())
        }))
        .await?;
        self.recorder.record_event(Exchange::Finished { batch_id, is_drained: true });
        Ok(())
    }
}
