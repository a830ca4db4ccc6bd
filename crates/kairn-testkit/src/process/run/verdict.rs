//! Gathers the evidence of a finished run, checks it, and builds the report.

use std::{path::Path, pin::pin, time::Duration};

use anyhow::{Context, Result};
use futures::StreamExt;
use kairn_audit::{AuditError, Auditor};
use kairn_client::Client;
use kairn_protocol::{BatchId, BatchView, Genesis, ReplicaId};
use kairn_scenario::WorkloadKind;
use tokio::task::spawn_blocking;

use super::network_record::NetworkRecord;
use crate::process::{
    CheckFailure, FaultRecord, Progress, ProgressSink, Report, RunPlan,
    check::{Evidence, MemberSummary},
    clock::Poller,
    network::ReplicaMonitor,
};

/// The largest run that [`AuditMode::Auto`] audits.
const MAX_AUTO_AUDIT_TRADES: u64 = 50_000_000;
/// The time that a replica gets to answer for every batch. A repaired one fetches old history first.
const REPLICA_ANSWER_TIMEOUT: Duration = Duration::from_secs(120);
/// A broken run fails the same check for many members and batches.
const MAX_REPORTED_FAILURES: usize = 50;

/// Whether the auditor recomputes the whole history from the signed commands after a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AuditMode {
    /// Up to 50 million trades, for which it takes under a minute and 2.8 GB of temporary files.
    #[default]
    Auto,
    Always,
    Never,
}

pub struct FinishedRun<'a> {
    pub plan: &'a RunPlan,
    pub genesis: Genesis,
    /// It has the auditor's key.
    pub monitor: &'a ReplicaMonitor,
    pub network_record: &'a NetworkRecord,
    pub summaries: Vec<MemberSummary>,
    pub faults: Vec<FaultRecord>,
}

impl FinishedRun<'_> {
    /// Runs every check. With `output_directory`, it also writes `replica_digests.csv`.
    pub async fn build_report(
        self,
        audit_mode: AuditMode,
        output_directory: Option<&Path>,
        progress: &ProgressSink,
    ) -> Result<Report> {
        let Self { plan, genesis, monitor, network_record, summaries, faults } = self;
        let usage = monitor.fetch_usage().await;
        let term_count = monitor.fetch_statuses().await.iter().map(|status| status.term).max();
        let last_batch = BatchId(network_record.reports.len() as u64);
        let replicas = monitor.list_replicas();
        let views =
            replicas.iter().map(|replica| fetch_views(&monitor.client, *replica, last_batch));
        let evidence = Evidence {
            genesis,
            plan_digest: plan.compute_digest(),
            member_count: plan.scenario.members.len(),
            expected_counts: compute_expected_counts(plan),
            summaries,
            reports: network_record.reports.clone(),
            replica_views: futures::future::join_all(views).await.concat(),
            replicas,
        };
        if let Some(directory) = output_directory {
            kairn_scenario::write_replica_digests(directory, &evidence.replica_views)?;
        }
        let mut failures = evidence.find_failures();
        let mut report = Report::from_evidence(&evidence, &network_record.timings, faults);
        report.is_audited = audit_mode == AuditMode::Always
            || (audit_mode == AuditMode::Auto && report.accepted <= MAX_AUTO_AUDIT_TRADES);
        if report.is_audited {
            progress(&Progress::Step(format!(
                "auditing {last_batch} batches from the signed commands"
            )));
            failures.extend(audit_history(&monitor.client, &evidence.genesis, &report).await?);
        }
        Ok(Report {
            max_batches_in_flight: network_record.max_batches_in_flight,
            replica_cpu_seconds: usage.iter().map(|usage| usage.get_cpu_seconds()).collect(),
            replica_peak_rss_bytes: usage.iter().map(|usage| usage.peak_rss_bytes).collect(),
            term_count: term_count.unwrap_or(0),
            offered_rate: plan.compute_offered_rate(),
            failures: failures
                .iter()
                .take(MAX_REPORTED_FAILURES)
                .map(ToString::to_string)
                .collect(),
            ..report
        })
    }
}

/// Returns the trades that a generated workload must have accepted, and the fewest settled. Members
/// may miss funding calls under faults or overload, but the drain then settles what rolled.
fn compute_expected_counts(plan: &RunPlan) -> Option<(u64, u64)> {
    let workload = plan.get_workload()?;
    let trade_count = workload.count_trades();
    let is_fully_funded =
        matches!(workload.get_spec().kind, WorkloadKind::Peak | WorkloadKind::Ordinary);
    Some((trade_count, if is_fully_funded { trade_count } else { trade_count.min(1) }))
}

/// Returns `replica`'s own view of each batch, as far as it answers within the timeout.
async fn fetch_views(
    auditor: &Client,
    replica: ReplicaId,
    last_batch: BatchId,
) -> Vec<(ReplicaId, BatchView)> {
    let client = auditor.with_timeout(Duration::from_secs(10)).with_replica(replica);
    let poller = Poller::new(format!("replica {replica} answers"), REPLICA_ANSWER_TIMEOUT);
    let mut views = Vec::new();
    while views.len() < last_batch.to_index() {
        match client.get_batch(BatchId(views.len() as u64 + 1)).await {
            Ok(Some(view)) if view.certificate.is_some() => views.push((replica, view)),
            _ if poller.wait_for_retry().await.is_ok() => {}
            _ => break,
        }
    }
    views
}

/// Recomputes the batches of `report`, and compares the totals with the members'.
async fn audit_history(
    client: &Client,
    genesis: &Genesis,
    report: &Report,
) -> Result<Option<CheckFailure>> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut auditor = Auditor::new(genesis).with_threads(thread_count);
    let mut accepted_count = 0;
    let read_pages = async |batch_id| {
        let streams = client.read_history(batch_id).await?;
        let streams =
            streams.with_context(|| format!("no replica has the history of batch {batch_id}"))?;
        anyhow::Ok(Vec::from_iter(streams))
    };
    let mut chunks =
        pin!(futures::stream::iter(&report.batches).then(|row| read_pages(row.batch_id)));
    let mut next_pages = chunks.next().await;
    while let Some(pages) = next_pages.transpose()? {
        let task = spawn_blocking(move || (auditor.audit_chunk(&pages), auditor));
        next_pages = chunks.next().await;
        let result;
        (result, auditor) = task.await?;
        match result {
            Ok(summary) => accepted_count += summary.new_count,
            Err(error) => return convert_audit_error(error),
        }
    }
    let settled_count = match spawn_blocking(|| auditor.finish()).await? {
        Ok(audited) => audited.summary.settled,
        Err(error) => return convert_audit_error(error),
    };
    let (audited, reported) = ((accepted_count, settled_count), (report.accepted, report.settled));
    let describe = || {
        format!("it counts {audited:?} accepted and settled trades, and the members {reported:?}")
    };
    Ok((audited != reported).then(|| CheckFailure::Audit(describe())))
}

/// A violation fails a check. Any other error means that the audit could not run.
fn convert_audit_error(error: AuditError) -> Result<Option<CheckFailure>> {
    match error {
        AuditError::Violation(violation) => Ok(Some(CheckFailure::Audit(violation.to_string()))),
        error => Err(error.into()),
    }
}
