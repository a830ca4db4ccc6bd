//! Gathers the evidence of a finished run, checks its summaries, audits it, and builds the report.

use std::time::Duration;

use anyhow::{Context, Result};
use kairn_audit::{AuditSummary, Auditor};
use kairn_platform::Threading;
use kairn_protocol::{BatchId, BatchTimings, BatchView, ReplicaId, TradeAck};

use super::{ReplicaMonitor, RunOptions, network_record::NetworkRecord};
use crate::{Record, Report, RunPlan, SettledShares, WorkloadKind, check::*, clock::Poller};

/// The largest run that [`AuditMode::Auto`] audits.
const MAX_AUTO_AUDIT_TRADES: u64 = 50_000_000;
/// The time that a replica gets to answer for every batch. A repaired one fetches old history first.
const REPLICA_ANSWER_TIMEOUT: Duration = Duration::from_secs(120);

/// Whether the auditor recomputes the whole history from the signed commands after a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum AuditMode {
    /// For runs of up to 50 million trades
    #[default]
    Auto,
    Always,
    Never,
}

impl AuditMode {
    pub(crate) fn includes(self, trade_count: u64) -> bool {
        self == Self::Always || (self == Self::Auto && trade_count <= MAX_AUTO_AUDIT_TRADES)
    }
}

pub struct RunResult {
    pub report: Report,
    pub verdict: Verdict,
    pub evidence: Evidence,
    /// Empty unless the workload is mixed.
    pub records: Vec<Record>,
    pub(crate) timings: Vec<BatchTimings>,
    /// Each member's answers, if the run writes result files.
    pub(crate) acks: Vec<Vec<TradeAck>>,
}

pub async fn check_run(
    plan: &RunPlan,
    monitor: &ReplicaMonitor,
    NetworkRecord { reports, timings, max_batches_in_flight }: NetworkRecord,
    (summaries, lost): (Vec<MemberSummary>, LostMembers),
    faults: Vec<crate::FaultRecord>,
    options: &RunOptions<'_>,
) -> Result<RunResult> {
    let term_count = monitor.fetch_statuses().await.iter().map(|status| status.term).max();
    monitor.update_usage().await;
    let replicas = monitor.list_replicas();
    let views = replicas.iter().map(|replica| fetch_views(monitor, *replica, reports.len()));
    let evidence = Evidence {
        genesis: monitor.endpoint.network.genesis.clone(),
        plan_digest: plan.compute_digest(),
        member_count: plan.scenario.members.len(),
        expected_counts: compute_expected_counts(plan, &lost),
        expected_outcomes: compute_expected_outcomes(plan, &lost),
        replica_views: futures::future::join_all(views).await.concat(),
        summaries,
        reports,
        replicas,
    };
    if let Some(directory) = options.output_directory {
        kairn_scenario::write_replica_digests(directory, &evidence.replica_views)?;
    }
    let mut verdict = evidence.check_summaries();
    verdict.merge(lost.verdict);
    let mut report = Report {
        unchecked: Vec::from_iter(
            (!lost.bics.is_empty()).then(|| describe_lost_members(&lost.bics)),
        ),
        lost_members: lost.bics,
        max_batches_in_flight: max_batches_in_flight.max(1),
        term_count: term_count.unwrap_or(0),
        offered_rate: plan.compute_offered_rate(),
        ..Report::from_evidence(&evidence, &timings, faults, plan.count_backlog_batches())
    };
    monitor.report_usage(&mut report);
    report.split_members(&evidence.summaries, plan);
    report.settled_share = SettledShares::from_reports(plan, &evidence.reports);
    report.split_batches(&evidence, plan);
    if options.output_directory.is_some() {
        let servers = super::timings::fetch_server_timings(monitor, plan, &evidence).await;
        report.timings = Some(crate::report::RunTimings::new(servers, plan, &evidence));
    }
    // A trade that is accepted just before a close may get its match just after it.
    let allows_rolls = options.allows_rolls || plan.is_matched();
    if let Some(expected) = count_funded_trades(plan).filter(|_| !allows_rolls) {
        let count = report.settled_in_first_batch;
        let expected = expected.saturating_sub(lost.unsent_count + lost.rolled_trades.len() as u64);
        check!(
            verdict,
            Exclusion,
            count >= expected,
            "{count} trades settled in their first batch, but {expected} were funded"
        );
    }
    report.is_audited = options.audit_mode.includes(report.accepted);
    if report.is_audited {
        let batch_count = evidence.reports.len() as u64;
        options.report_step(format!("auditing {batch_count} batches from the signed commands"));
        let result = audit_history(monitor, batch_count).await?;
        check_audit(&result.clone().map(|it| it.0), &evidence.reports, &mut verdict);
        let counts = result.ok().map(|(summary, accepted)| (accepted, summary.settled));
        let ended_count = report.settled + evidence.sum_counts(|batch| batch.cancelled_count);
        let expected = (report.accepted + 2 * report.split, ended_count);
        check!(
            verdict,
            Audit,
            counts.is_none_or(|counts| counts == expected),
            "it counts {counts:?} accepted and ended trades, expected {expected:?}"
        );
    }
    report.failures = verdict.list_violations();
    Ok(RunResult { report, verdict, evidence, timings, records: Vec::new(), acks: Vec::new() })
}

/// Returns `None` unless the plan determines which trades both parties fund in every batch.
fn count_funded_trades(plan: &RunPlan) -> Option<u64> {
    use WorkloadKind::*;
    let spec = plan.get_workload()?.get_spec();
    matches!(spec.kind, Peak | Ordinary | UnpayableFlood)
        .then(|| plan.count_trades() - spec.count_flood_through(spec.batch_count))
}

/// Members may miss funding calls under faults, but the drain then settles what rolled.
fn compute_expected_counts(plan: &RunPlan, lost: &LostMembers) -> (Option<u64>, u64) {
    if plan.is_two_sided() {
        return (None, 1);
    }
    let trade_count =
        plan.get_workload().map(|workload| workload.count_trades() - lost.unsent_count);
    let pending_count =
        lost.rolled_trades.values().filter(|is_pending| **is_pending).count() as u64;
    let min_settled = count_funded_trades(plan)
        .map(|count| count.saturating_sub(lost.unsent_count + pending_count))
        .unwrap_or(trade_count.unwrap_or(0).min(1));
    (trade_count.filter(|_| !plan.is_mixed()), min_settled)
}

fn compute_expected_outcomes(plan: &RunPlan, lost: &LostMembers) -> Option<ExpectedOutcomes> {
    let workload = plan.get_workload().filter(|workload| workload.has_deposits())?;
    let (trade_count, uncured_count) = (workload.count_trades(), workload.count_uncured_trades());
    // Under a matched agreement, a trade is accepted unless both its parties are lost.
    let mutual_count: u64 = lost.members.iter().filter_map(|it| lost.planned_counts.get(it)).sum();
    let (unsent_count, stranded_count) = match workload.is_two_sided() {
        true => (mutual_count / 2, lost.planned_counts.values().sum::<u64>() - mutual_count / 2),
        false => (lost.unsent_count, lost.rolled_trades.len() as u64),
    };
    Some(ExpectedOutcomes {
        is_two_sided: workload.is_two_sided(),
        accepted_counts: trade_count - unsent_count..=trade_count,
        pending_counts: uncured_count.saturating_sub(unsent_count)..=uncured_count + stranded_count,
        max_cancelled_count: workload.count_cancellations(),
    })
}

/// Returns `replica`'s own view of each batch, as far as it answers within the timeout.
async fn fetch_views(
    monitor: &ReplicaMonitor,
    replica: ReplicaId,
    batch_count: usize,
) -> Vec<(ReplicaId, BatchView)> {
    let client = monitor.get_probe(replica).with_timeout(Duration::from_secs(10));
    let poller = Poller::new(format!("replica {replica} answers"), REPLICA_ANSWER_TIMEOUT);
    let mut views = Vec::new();
    while views.len() < batch_count {
        match client.get_batch(BatchId(views.len() as u64 + 1)).await {
            Ok(Some(view)) if view.certificate.is_some() => views.push((replica, view)),
            _ if poller.wait_for_retry().await.is_ok() => {}
            _ => break,
        }
    }
    views
}

/// Recomputes the first `batch_count` batches. Beside the totals, it returns the number of trades that
/// those batches accepted.
pub async fn audit_history(
    monitor: &ReplicaMonitor,
    batch_count: u64,
) -> Result<AuditResult<(AuditSummary, u64)>> {
    let environment = &monitor.endpoint.environment;
    let (mut auditor, mut accepted_count) = (Auditor::new(&monitor.endpoint.network.genesis), 0);
    if environment.threading == Threading::Threads {
        auditor = auditor.with_threads(std::thread::available_parallelism()?.get());
    }
    let read_pages = async |batch: u64| {
        if batch > batch_count {
            return anyhow::Ok(None);
        }
        let streams = monitor.client.read_history(BatchId(batch)).await?;
        let streams = streams.with_context(|| format!("no replica has batch {batch}"))?;
        Ok(Some((batch, Vec::from_iter(streams))))
    };
    let mut next_pages = read_pages(1).await;
    while let Some((batch, pages)) = next_pages? {
        let audit = environment.run_blocking(move || (auditor.audit_chunk(&pages), auditor));
        let result;
        ((result, auditor), next_pages) = futures::join!(audit, read_pages(batch + 1));
        match convert_audit_result(result)? {
            Ok(summary) => accepted_count += summary.new_count,
            Err(violation) => return Ok(Err(violation)),
        }
    }
    let result = environment.run_blocking(|| auditor.finish()).await;
    convert_audit_result(result.map(|report| (report.summary, accepted_count)))
}
