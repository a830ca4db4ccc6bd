//! `timings.md`: where the time of a run went. `docs/benchmarking.md` explains its tables.

mod limits;
mod machines;
mod phases;
mod table;
mod tail;

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, ensure};
use kairn_http::HopStats;
use kairn_protocol::{
    BatchId, CloseTimeline, MemberId, NodeUsage, Principal, ReplicaId, Usage, decode,
};
use serde::Deserialize;

use super::{Percentiles, Report};
use crate::{Evidence, RunPlan, check::MemberSummary};

const TIMINGS_FILE: &str = "timings.md";

/// What the replicas report after a run.
#[derive(Clone, Debug, Default)]
pub(crate) struct ServerTimings {
    /// At the end of the run.
    pub leader: Option<ReplicaId>,
    pub round_trip_ms: Option<f64>,
    /// The replicas and the gateways.
    pub nodes: Vec<NodeUsage>,
    /// Each replica's, of each batch that it has in memory.
    pub timelines: Vec<CloseTimeline>,
}

/// The input of `timings.md`, apart from the [`Report`].
#[derive(Clone, Debug, Default)]
pub(crate) struct RunTimings {
    servers: ServerTimings,
    load_duration_ms: u64,
    /// The batches whose intervals had load.
    batch_ids: Vec<BatchId>,
    members: Vec<MemberRow>,
    /// By the first member of each process.
    member_processes: BTreeMap<MemberId, Usage>,
    /// Of all nodes together.
    hop_stats: HopStats,
}

#[derive(Clone, Debug, Default)]
struct MemberRow {
    id: MemberId,
    bic: String,
    process: Option<MemberId>,
    /// Its own trades and those of its counterparties.
    trade_count: u64,
    ack_ms: Option<Percentiles>,
    /// The share of the load's time in which it had an unanswered submission.
    waiting_share: f64,
    /// From each batch's scheduled close until it had verified the funding call, and the statement.
    call_us: BTreeMap<BatchId, u64>,
    finality_us: BTreeMap<BatchId, u64>,
}

/// The output of `kairn load floor`: the least latency that the machines allow.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Floor {
    ack_ms: Percentiles,
    /// A benchmark's report lacks this key, and so cannot pass for a floor.
    sync_ms: Percentiles,
}

impl Floor {
    pub fn load(path: &Path) -> Result<Self> {
        let read_floor = || {
            let floor: Self = serde_json::from_slice(&fs::read(path)?)?;
            ensure!(floor.ack_ms.p50 > 0.0 && floor.ack_ms.p99 > 0.0, "ack_ms must be positive");
            Ok(floor)
        };
        read_floor().with_context(|| {
            format!("cannot read {} as the JSON of `kairn load floor`", path.display())
        })
    }
}

impl MemberRow {
    fn new(summary: &MemberSummary, plan: &RunPlan) -> Self {
        let batches = || (1..).map(BatchId).zip(&summary.batches);
        let calls = batches().filter_map(|(id, it)| Some((id, it.call_us?)));
        let statements = batches().filter(|(_, it)| it.final_time_us > 0);
        Self {
            id: summary.member,
            bic: plan.scenario.members[summary.member.to_index()].bic.clone(),
            process: summary.timings.process_usage.map(|(process, _)| process),
            trade_count: batches().map(|(_, it)| it.acknowledged.count + it.received.count).sum(),
            ack_ms: Percentiles::from_any_samples(summary.ack_latencies.iter().copied()),
            waiting_share: summary
                .ack_timeline
                .compute_waiting_share(plan.compute_load_period_ms()),
            call_us: calls.collect(),
            finality_us: statements.map(|(id, it)| (id, it.finality_us)).collect(),
        }
    }
}

impl RunTimings {
    pub fn new(servers: ServerTimings, plan: &RunPlan, evidence: &Evidence) -> Self {
        // The check of the summaries reports one of another plan.
        let summaries =
            evidence.summaries.iter().filter(|it| it.plan_digest == evidence.plan_digest);
        let mut hop_stats = HopStats::default();
        summaries.clone().for_each(|summary| hop_stats.add_stats(&summary.timings.hop_stats));
        for node in &servers.nodes {
            hop_stats.add_stats(&decode(&node.hop_stats).unwrap_or_default());
        }
        let interval_count = plan.compute_last_active_batch().to_index();
        let intervals = super::list_intervals(&evidence.reports, plan);
        let batch_count = intervals.iter().filter(|it| it.start < interval_count).count();
        let (period_ms, first_batch) =
            (plan.compute_load_period_ms(), plan.count_backlog_batches() as u64 + 1);
        Self {
            servers,
            load_duration_ms: period_ms.end - period_ms.start,
            batch_ids: (first_batch..=batch_count as u64).map(BatchId).collect(),
            members: summaries.clone().map(|summary| MemberRow::new(summary, plan)).collect(),
            member_processes: summaries.filter_map(|it| it.timings.process_usage).collect(),
            hop_stats,
        }
    }

    /// Returns the timelines of the replicas that timed `batch_id`.
    fn iter_timelines(&self, batch_id: BatchId) -> impl Iterator<Item = &CloseTimeline> {
        self.servers
            .timelines
            .iter()
            .filter(move |it| it.batch_id == batch_id && !it.steps.is_empty())
    }

    fn get_best_timeline(&self, batch_id: BatchId) -> Option<&CloseTimeline> {
        CloseTimeline::select_best(self.iter_timelines(batch_id))
    }

    fn list_replica_usage(&self) -> Vec<(ReplicaId, Usage)> {
        let get_usage = |node: &NodeUsage| match node.node {
            Principal::Replica(id) => Some((id, node.usage?)),
            _ => None,
        };
        self.servers.nodes.iter().filter_map(get_usage).collect()
    }

    fn count_gateways(&self) -> usize {
        self.servers.nodes.iter().filter(|it| matches!(it.node, Principal::Gateway(_))).count()
    }

    fn format_markdown(&self, report: &Report, floor: Option<Floor>) -> String {
        let gateway_count = self.count_gateways();
        let introduction = format!(
            "# Where the time went\n\n{} trades in {:.1} s of load and {} batches. Members: {}; their \
             processes: {}; replicas: {}; gateways: {gateway_count}; Raft terms: {}. The schedule slipped \
             by {} ms. Failed checks: {}.\n",
            report.accepted,
            self.load_duration_ms as f64 / 1000.0,
            self.batch_ids.len(),
            report.member_count,
            self.member_processes.len(),
            self.servers.nodes.len() - gateway_count,
            report.term_count,
            report.schedule_slip_ms,
            report.failures.len(),
        );
        let sections = [
            introduction,
            limits::format_limits(self, report, floor),
            phases::format_phases(self),
            phases::format_steps(self),
            phases::format_acks(self, report),
            machines::format_machines(self),
            tail::format_tail(self),
        ];
        sections.join("\n")
    }
}

impl Report {
    /// Writes `timings.md`. The run must have had an output directory.
    pub fn write_timings(&self, output_directory: &Path, floor: Option<Floor>) -> Result<()> {
        let timings = self.timings.as_ref().context("the run has collected no timings")?;
        let path = output_directory.join(TIMINGS_FILE);
        fs::write(&path, timings.format_markdown(self, floor))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
