//! Plays days of trading on one replica process in compressed time, and measures whether the
//! replica's memory, cost per trade and restart time depend on the length of its history.
//!
//! The load is a closed loop. A batch is frozen as soon as its trades are acknowledged, and the
//! replica's clock is moved ahead by the batch's share of a day.

mod archive;
mod flood;
mod market;
mod member;
mod report;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use archive::ArchiveAuditor;
use kairn_platform::LocalFileSystem;
use kairn_protocol::{BatchId, DAY_MS, Parameters, ReplicaId, TradeDate};
use kairn_replica::ReplicaConfig;

use market::Market;
pub use report::{DayReport, FloodReport, HistoryReport, RestartReport};
use tokio::time::Instant;

use super::{local::run_in_scratch_directory, *};
use crate::{
    RunPlan, WorkloadKind, WorkloadPlan, WorkloadSpec, driver::*, files::list_files,
    run::wait_for_replicas,
};

const REPLICA: ReplicaId = ReplicaId(1);
/// Long enough that no trade rolls because the machine is busy.
const FUNDING_TIMEOUT_MS: u64 = 120_000;
const LOCAL_HISTORY_BATCHES: u64 = 4;

/// The size of a run of [`run_history`].
#[derive(Clone, Debug)]
pub struct HistoryPlan {
    pub day_count: u64,
    pub batches_per_day: u64,
    pub trades_per_batch: u64,
    /// The most trades per second, on average over each batch.
    pub max_rate: u64,
    pub member_count: usize,
    pub instrument_count: usize,
    pub seed: u64,
    /// The duration of each measurement of acknowledgements, with and without old duplicates.
    pub flood_duration: Duration,
    /// The number of restarts after the last day. One more batch precedes each.
    pub restart_count: u64,
}

impl HistoryPlan {
    fn build_run_plan(&self) -> Result<RunPlan> {
        ensure!(self.day_count > 0, "the number of days must be at least 1");
        ensure!(self.max_rate > 0, "the maximum rate must be at least 1");
        ensure!(self.batches_per_day > 1, "the number of batches per day must be at least 2");
        let workload = WorkloadSpec {
            seed: self.seed,
            rate: self.trades_per_batch,
            batch_interval_ms: 1000,
            member_count: self.member_count,
            instrument_count: self.instrument_count,
            ..WorkloadSpec::new(WorkloadKind::Peak)
        };
        let mut plan =
            RunPlan::from_workload(&WorkloadPlan { is_readmission_enabled: true, workload })?;
        // With this interval, a batch freezes only when the operator moves its close.
        plan.parameters = Parameters {
            batch_interval_ms: DAY_MS,
            max_clock_step_ms: 2 * DAY_MS,
            funding_timeout_ms: FUNDING_TIMEOUT_MS,
            ..plan.parameters
        };
        Ok(plan)
    }
}

/// Runs `plan`. A wrong answer or a violation in the audit is an error.
///
/// Of `options`, it uses the executable, the cores, the data directory and the progress sink.
pub fn run_history(plan: &HistoryPlan, options: &LocalRunOptions) -> Result<HistoryReport> {
    let run_plan = plan.build_run_plan()?;
    let options = &LocalRunOptions { replica_count: 1, ..options.clone() };
    run_in_scratch_directory(options, async |layout, cores| {
        let (cluster, archive_directory) = start_replica(options, &run_plan, &layout, cores)?;
        options.report_step(run_plan.describe_provisioning());
        wait_for_replicas(&cluster).await?;
        cluster.provision_ledger(&run_plan).await?;
        let (market, mut event_consumers) = Market::connect(&cluster, plan, &run_plan).await?;
        let auditor = ArchiveAuditor::start(&layout.load_network()?.genesis, archive_directory);
        let run = HistoryRun { plan, options, cluster: &cluster, market, auditor };
        tokio::select! {
            report = run.measure_all() => report,
            Err(error) = cluster.supervise_replicas() => Err(error),
            Some(result) = event_consumers.join_next() => Err(result?.unwrap_err()),
        }
    })
}

/// Returns the cluster and the replica's archive directory.
fn start_replica(
    options: &LocalRunOptions,
    plan: &RunPlan,
    layout: &NetworkLayout,
    cores: CoreAssignment,
) -> Result<(LocalCluster, PathBuf)> {
    Topology::for_local_run(options)?.with_fault_injection().write_network(layout, plan)?;
    let config_file = layout.get_replica_config_file(REPLICA);
    let mut config: ReplicaConfig = kairn_api::load_toml(&config_file)?;
    config.archive_directory = Some("archive".into());
    config.tuning.local_history_batches = LOCAL_HISTORY_BATCHES;
    kairn_api::save_toml(&config_file, &config)?;
    let cluster = LocalCluster::new(&options.executable, layout, plan, cores);
    cluster.start_replica(REPLICA)?;
    Ok((cluster, layout.get_replica_directory(REPLICA).join("archive")))
}

struct HistoryRun<'a> {
    plan: &'a HistoryPlan,
    options: &'a LocalRunOptions,
    cluster: &'a LocalCluster,
    market: Market,
    auditor: ArchiveAuditor,
}

impl HistoryRun<'_> {
    async fn measure_all(mut self) -> Result<HistoryReport> {
        let mut report = HistoryReport::default();
        for day in 1..=self.plan.day_count {
            report.days.push(self.play_day(day).await?);
            self.report_progress(report.days.last());
        }
        for (has_duplicates, is_cache_cold) in [(false, false), (true, false), (true, true)] {
            if is_cache_cold {
                evict_cached_files(&self.cluster.layout.get_replica_data_directory(REPLICA))?;
            }
            let duration = self.plan.flood_duration;
            let flood = flood::measure_acks(&mut self.market, duration, has_duplicates).await?;
            report.floods.push(FloodReport { is_cache_cold, ..flood });
            self.report_progress(report.floods.last());
        }
        for restart in 0..self.plan.restart_count {
            report.restarts.push(self.measure_restart(restart % 2 == 1).await?);
            self.report_progress(report.restarts.last());
        }

        self.options.report_step("auditing the remaining batches".to_owned());
        let (summary, archived_batch_count) = self.auditor.finish(&self.market.auditor).await?;
        let (accepted, received) = (self.market.accepted_count, self.market.count_received());
        ensure!(
            [summary.accepted, summary.first_batch_settled, received] == [accepted; 3],
            "{accepted} trades were acknowledged, {received} received, and the audit has {summary:?}"
        );
        Ok(HistoryReport { settled: summary.settled, archived_batch_count, ..report })
    }

    fn report_progress(&self, row: Option<&impl std::fmt::Display>) {
        row.into_iter().for_each(|row| self.options.report_step(row.to_string()));
    }

    async fn play_day(&mut self, day: u64) -> Result<DayReport> {
        let (start, before) = (Instant::now(), self.market.auditor.get_status().await?);
        let batch_seconds = self.plan.trades_per_batch as f64 / self.plan.max_rate as f64;
        for _ in 0..self.plan.batches_per_day {
            let pause = tokio::time::sleep(Duration::from_secs_f64(batch_seconds));
            self.auditor.limit_backlog().await?;
            self.market.play_batch().await?;
            pause.await;
        }
        self.market.wait_for_settlement().await?;
        let (duration, after) = (start.elapsed(), self.market.auditor.get_status().await?);
        let trade_count = after.settled_trade_count - before.settled_trade_count;
        let cpu_time_ns = (after.cpu_time_ms - before.cpu_time_ms) * 1_000_000;
        Ok(DayReport {
            day,
            trade_count,
            duration_ms: duration.as_millis() as u64,
            cpu_ns_per_trade: cpu_time_ns / trade_count.max(1),
            peak_rss_bytes: after.peak_rss_bytes,
            resubmissions: self.market.check_resubmissions().await?,
        })
    }

    /// Kills the replica after a batch, and times its start up to its first acknowledgement.
    async fn measure_restart(&mut self, is_reboot: bool) -> Result<RestartReport> {
        self.market.play_batch().await?;
        self.market.wait_for_settlement().await?;
        self.cluster.stop_replica(REPLICA, Stop::Kill).await?;
        if is_reboot {
            evict_cached_files(&self.cluster.layout.get_replica_data_directory(REPLICA))?;
        }
        // The fork of this large process is not part of the replica's start.
        self.cluster.start_replica(REPLICA)?;
        let start = Instant::now();
        self.market.resubmit_last_trade().await?;
        let duration_ms = start.elapsed().as_millis() as u64;
        self.market.check_resubmissions().await?;
        let peak_rss_bytes = self.market.auditor.get_status().await?.peak_rss_bytes;
        Ok(RestartReport { is_reboot, duration_ms, peak_rss_bytes })
    }
}

/// Maps each batch to a point of the compressed time.
#[derive(Clone, Copy)]
struct Calendar {
    first_date: TradeDate,
    day_count: u64,
    batches_per_day: u64,
}

impl Calendar {
    /// Batches after the last day stay on its date.
    fn compute_close_ms(&self, batch_id: BatchId) -> u64 {
        let index = batch_id.0.min(self.day_count * self.batches_per_day) - 1;
        u64::from(self.first_date.0) * DAY_MS + index * DAY_MS / self.batches_per_day
    }

    fn compute_date(&self, batch_id: BatchId) -> TradeDate {
        TradeDate::from_time_ms(self.compute_close_ms(batch_id))
    }
}

/// Drops the clean pages of the files under `path` from the page cache, where the system can.
fn evict_cached_files(path: &Path) -> Result<()> {
    // A running replica may have removed a file.
    #[cfg(target_os = "linux")]
    for file in list_files(&LocalFileSystem, path).iter().flat_map(std::fs::File::open) {
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}
