//! `report.json`, computed from the evidence of a run.

mod timings;

use std::{fmt, ops::Range};

use kairn_protocol::{BatchId, BatchReport, BatchTimings, MemberId};
use serde::{Deserialize, Serialize};

pub use self::timings::Floor;
pub(crate) use self::timings::{RunTimings, ServerTimings};
use crate::{
    DEALER, Evidence, FaultRecord, RunPlan, SettledShares, check::MemberSummary,
    member::AckTimeline,
};

/// The keys through `gateway_cpu_seconds` are a fixed contract of the scenario format.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub accepted: u64,
    pub settled: u64,
    pub pending: u64,
    pub settled_per_second: f64,
    pub ack_ms: Percentiles,
    pub finality_ms: Percentiles,
    pub longest_ack_gap_ms: u64,
    pub max_batches_in_flight: u64,
    pub faults: Vec<FaultRecord>,
    pub replica_cpu_seconds: Vec<f64>,
    pub replica_peak_rss_bytes: Vec<u64>,
    pub replica_written_bytes: Vec<u64>,
    pub gateway_cpu_seconds: Vec<f64>,
    /// The rate in the batches that closed while the load was offered. Under overload it is the capacity.
    pub accepted_per_second: f64,
    /// The members that offered at least their max-min fair share of that rate, and all others.
    pub heavy_members: MemberClass,
    pub light_members: MemberClass,
    /// Present for a generated workload.
    pub dealer_ack_ms: Option<Percentiles>,
    /// Of the members that submit through their nodes' HTTP API.
    pub http_ack_ms: Option<Percentiles>,
    /// The time of the scheduled closes that had no batch. `finality_ms` does not show it.
    pub schedule_slip_ms: u64,
    /// Raft's term at the end. It is 1 if the first leader stayed.
    pub term_count: u64,
    pub cancelled: u64,
    /// The trades that two children replaced. Children count in every total but `accepted`.
    pub split: u64,
    /// The first batch of the second business date, if the run has one.
    pub opening: Option<BatchRow>,
    /// The trades that settled in the batch that acknowledged them.
    pub settled_in_first_batch: u64,
    /// Only for `market` and `gridlock`.
    pub settled_share: Option<SettledShares>,
    /// The trades per second that a generated workload offered.
    pub offered_rate: Option<u64>,
    pub member_count: usize,
    /// Whether the auditor recomputed the whole history, beyond the checks of the summaries.
    pub is_audited: bool,
    /// The members without a summary, which were checked from their streams on the replicas.
    pub lost_members: Vec<String>,
    /// What the loss of members and replicas left unchecked.
    pub unchecked: Vec<String>,
    /// The checks that failed. The other figures mean nothing unless it is empty.
    pub failures: Vec<String>,
    pub batches: Vec<BatchRow>,
    /// Present if the run has an output directory.
    #[serde(skip)]
    pub(crate) timings: Option<RunTimings>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct MemberClass {
    pub member_count: usize,
    pub trade_count: u64,
    pub ack_ms: Percentiles,
}

fn count_answers(summary: &MemberSummary) -> u64 {
    summary.ack_latencies.iter().map(|(_, count)| count).sum()
}

impl MemberClass {
    fn from_summaries(summaries: &[&MemberSummary]) -> Self {
        let samples = summaries.iter().flat_map(|it| it.ack_latencies.iter().copied());
        let trade_count = summaries.iter().copied().map(count_answers).sum();
        Self {
            member_count: summaries.len(),
            trade_count,
            ack_ms: Percentiles::from_samples(samples),
        }
    }
}

/// Returns how many of the ascending `demands` are below the max-min fair share of `capacity`. The
/// highest demand never is.
fn count_light_demands(demands: &[u64], mut capacity: u64) -> usize {
    let is_light = |&(demand, remaining_count): &(&u64, u64)| {
        let is_light = demand * remaining_count < capacity;
        capacity = capacity.saturating_sub(*demand);
        is_light
    };
    demands.iter().zip((2..=demands.len() as u64).rev()).take_while(is_light).count()
}

/// Returns the intervals of the schedule in which each batch collected. Interval 0 ends at the first
/// close. A batch that froze late also collected through the closes that were skipped after its own.
fn list_intervals(reports: &[BatchReport], plan: &RunPlan) -> Vec<Range<usize>> {
    let closes_ms = Vec::from_iter(reports.iter().map(|it| it.certificate.result.close_time_ms));
    divide_schedule(&closes_ms, plan.parameters.batch_interval_ms)
}

fn divide_schedule(closes_ms: &[u64], interval_ms: u64) -> Vec<Range<usize>> {
    let to_index = |close_ms: &u64| (close_ms.saturating_sub(closes_ms[0]) / interval_ms) as usize;
    let starts = Vec::from_iter(closes_ms.iter().map(to_index));
    let ends = starts.iter().skip(1).copied().chain(starts.last().map(|start| start + 1));
    starts.iter().zip(ends).map(|(start, end)| *start..end).collect()
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct BatchRow {
    pub batch_id: BatchId,
    pub trade_count: u64,
    pub settled_count: u64,
    /// The settled share of the batch's value, from 0 to 1.
    pub settled_value_share: f64,
    pub backlog_count: u64,
    pub excluded_count: u64,
    pub exclusion_us: u64,
    pub readmission_us: u64,
    /// The slowest member's.
    pub max_finality_ms: f64,
    /// With one sample for each member.
    pub finality_ms: Option<Percentiles>,
    /// Of the trades that were scheduled while the batch collected, if there are any.
    pub ack_ms: Option<Percentiles>,
    pub dealer_ack_ms: Option<Percentiles>,
    pub http_ack_ms: Option<Percentiles>,
}

impl Percentiles {
    /// Like [`Self::from_samples`], but returns `None` if there is no sample.
    pub(crate) fn from_any_samples(samples: impl Iterator<Item = (u64, u64)>) -> Option<Self> {
        let mut samples = samples.peekable();
        samples.peek().is_some().then(|| Self::from_samples(samples))
    }

    /// Takes `(microseconds, count)` pairs, and returns milliseconds.
    pub(crate) fn from_samples(samples: impl Iterator<Item = (u64, u64)>) -> Self {
        let mut samples: Vec<_> = samples.collect();
        samples.sort_unstable();
        let total_count: u64 = samples.iter().map(|(_, count)| count).sum();
        let find_percentile = |percent: u64| {
            let rank = (total_count * percent).div_ceil(100);
            let mut seen_count = 0;
            let sample = samples.iter().find(|(_, count)| {
                seen_count += count;
                seen_count >= rank
            });
            sample.map_or(0.0, |(value_us, _)| *value_us as f64 / 1000.0)
        };
        Self { p50: find_percentile(50), p99: find_percentile(99), max: find_percentile(100) }
    }
}

impl Report {
    pub(crate) fn split_members(&mut self, summaries: &[MemberSummary], plan: &RunPlan) {
        let duration_ms = plan.compute_load_duration_ms().max(1);
        let end_ms = duration_ms.saturating_add(plan.parameters.batch_interval_ms / 2);
        let duration_ms = duration_ms - plan.get_measured_period_us().start / 1000;
        let batches =
            summaries.iter().flat_map(|it| it.batches.iter().skip(plan.count_backlog_batches()));
        let batches =
            batches.filter(|it| it.final_time_us.saturating_sub(it.finality_us) / 1000 <= end_ms);
        let accepted_count: u64 = batches.map(|batch| batch.acknowledged.count).sum();
        self.accepted_per_second = accepted_count as f64 * 1000.0 / duration_ms as f64;
        let mut summaries = Vec::from_iter(summaries);
        summaries.sort_by_cached_key(|summary| count_answers(summary));
        let demands = Vec::from_iter(summaries.iter().copied().map(count_answers));
        let capacity = accepted_count * (1 + u64::from(plan.is_two_sided()));
        let (light, heavy) = summaries.split_at(count_light_demands(&demands, capacity));
        [self.light_members, self.heavy_members] = [light, heavy].map(MemberClass::from_summaries);
    }

    /// Fills in the latencies of each batch, of the dealer and of HTTP, and the schedule's slip.
    pub(crate) fn split_batches(&mut self, evidence: &Evidence, plan: &RunPlan) {
        let select_members = |is_selected: &dyn Fn(MemberId) -> bool| {
            Vec::from_iter(evidence.summaries.iter().filter(|it| is_selected(it.member)))
        };
        let classes = [
            select_members(&|_| true),
            select_members(&|member| member == DEALER && plan.get_workload().is_some()),
            select_members(&|member| plan.uses_http(member)),
        ];
        [self.dealer_ack_ms, self.http_ack_ms] = [&classes[1], &classes[2]].map(|members| {
            Percentiles::from_any_samples(
                members.iter().flat_map(|it| it.ack_latencies.iter().copied()),
            )
        });
        let intervals = list_intervals(&evidence.reports, plan);
        let skipped_count: usize = intervals.iter().map(|it| it.len().saturating_sub(1)).sum();
        self.schedule_slip_ms = skipped_count as u64 * plan.parameters.batch_interval_ms;
        for (index, (row, intervals)) in self.batches.iter_mut().zip(intervals).enumerate() {
            [row.ack_ms, row.dealer_ack_ms, row.http_ack_ms] = classes.each_ref().map(|members| {
                let latencies = members.iter().map(|it| &it.timings.interval_latencies);
                Percentiles::from_any_samples(
                    latencies.flat_map(|it| it.iter_samples(intervals.clone())),
                )
            });
            let views = classes[0].iter().filter_map(|summary| summary.batches.get(index));
            let samples = views.filter(|it| it.final_time_us > 0).map(|it| (it.finality_us, 1));
            row.finality_ms = Percentiles::from_any_samples(samples);
        }
        let mut days = evidence.reports.iter().map(|report| report.certificate.result.business_day);
        let first_date = days.clone().next().flatten().map(|day| day.date);
        let index =
            days.position(|day| day.is_some_and(|it| it.is_open && Some(it.date) > first_date));
        self.opening = index.and_then(|index| self.batches.get(index).cloned());
    }

    /// Fills in what the members' summaries show. `timings` has one item per batch.
    pub(crate) fn from_evidence(
        evidence: &Evidence,
        timings: &[BatchTimings],
        mut faults: Vec<FaultRecord>,
        backlog_batch_count: usize,
    ) -> Self {
        let summaries = &evidence.summaries;
        let iter_views =
            |index: usize| summaries.iter().filter_map(move |summary| summary.batches.get(index));
        let batch_indexes = backlog_batch_count..evidence.reports.len();
        let accepted = evidence.sum_counts(|batch| batch.acknowledged.count);
        let settled = evidence.sum_counts(|batch| batch.bought.count);
        // Each of two parties has both children.
        let split = evidence.sum_counts(|batch| batch.children.count) / 4;
        let last_views = iter_views(evidence.reports.len().saturating_sub(1));
        let unlisted_count = last_views.map(|view| view.early_child_count).sum::<u64>() / 4;
        let cancelled = evidence.sum_counts(|batch| batch.cancelled_count) + unlisted_count;
        let cancelled = cancelled.saturating_sub(split);

        let start_us = summaries.iter().filter_map(|summary| summary.first_submission_us).min();
        let last_active_index = batch_indexes
            .clone()
            .rfind(|index| iter_views(*index).any(|view| view.acknowledged.count > 0));
        let end_us = last_active_index
            .and_then(|index| iter_views(index).map(|view| view.final_time_us).max());
        let duration_us = end_us.unwrap_or(0).saturating_sub(start_us.unwrap_or(0));

        let mut timeline = AckTimeline::default();
        summaries.iter().for_each(|summary| timeline.merge(&summary.ack_timeline));
        faults.iter_mut().for_each(|fault| fault.measure_impact(summaries, &timeline));
        let ack_samples =
            summaries.iter().flat_map(|summary| summary.ack_latencies.iter().copied());
        let finality_samples = batch_indexes
            .flat_map(iter_views)
            .filter(|view| view.final_time_us > 0)
            .map(|view| (view.finality_us, 1));
        let batches =
            evidence.reports.iter().zip(timings).enumerate().map(|(index, (report, timings))| {
                let max_finality_us = iter_views(index).map(|view| view.finality_us).max();
                BatchRow::new(report, timings, max_finality_us.unwrap_or(0))
            });
        Self {
            accepted,
            settled,
            cancelled,
            split,
            pending: (accepted + split).saturating_sub(settled + cancelled),
            settled_per_second: if duration_us == 0 {
                0.0
            } else {
                settled as f64 * 1e6 / duration_us as f64
            },
            ack_ms: Percentiles::from_samples(ack_samples),
            finality_ms: Percentiles::from_samples(finality_samples),
            longest_ack_gap_ms: timeline.compute_longest_gap_ms(0..u64::MAX),
            faults,
            settled_in_first_batch: evidence.sum_counts(|batch| batch.first_attempt_count),
            member_count: evidence.member_count,
            batches: batches.collect(),
            ..Self::default()
        }
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "p50 {:.1} ms, p99 {:.1} ms, max {:.1} ms", self.p50, self.p99, self.max)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { accepted, settled, pending, settled_in_first_batch, .. } = self;
        writeln!(
            formatter,
            "trades    {accepted} accepted, {settled} settled ({settled_in_first_batch} in their first batch), {pending} pending"
        )?;
        if let Some(SettledShares { during_load, after_drain }) = self.settled_share {
            writeln!(
                formatter,
                "settled   {during_load} during the load; {after_drain} in the end"
            )?;
        }
        writeln!(formatter, "rate      {:.0} settled per second", self.settled_per_second)?;
        writeln!(
            formatter,
            "ack       {}; longest gap {} ms",
            self.ack_ms, self.longest_ack_gap_ms
        )?;
        for (name, class) in [("heavy", &self.heavy_members), ("light", &self.light_members)] {
            writeln!(formatter, "  {name}   {}; members: {}", class.ack_ms, class.member_count)?;
        }
        for (name, ack_ms) in [("dealer", self.dealer_ack_ms), ("HTTP", self.http_ack_ms)] {
            ack_ms.map(|ack_ms| writeln!(formatter, "  {name:8}{ack_ms}")).transpose()?;
        }
        writeln!(formatter, "finality  {}", self.finality_ms)?;
        if let Some(BatchRow { batch_id, trade_count, settled_count, max_finality_ms, .. }) =
            self.opening
        {
            writeln!(
                formatter,
                "opening   batch {batch_id} settled {settled_count} of {trade_count} trades, final at every member in {max_finality_ms:.0} ms"
            )?;
        }
        if self.schedule_slip_ms > 0 {
            let seconds = self.schedule_slip_ms as f64 / 1000.0;
            writeln!(
                formatter,
                "schedule  SLIPPED by {seconds:.1} s, which finality does not show"
            )?;
        }
        for text in &self.unchecked {
            writeln!(formatter, "unchecked {text}")?;
        }
        let audit = if self.is_audited { ", and a full audit" } else { "" };
        match self.failures.len() {
            0 => write!(
                formatter,
                "checks    passed: members' records, certificates, replicas' digests{audit}"
            ),
            count => write!(formatter, "checks    {count} FAILED"),
        }
    }
}

impl BatchRow {
    fn new(report: &BatchReport, timings: &BatchTimings, max_finality_us: u64) -> Self {
        let counts = &report.counts;
        let value_share = counts.settled_value as f64 / counts.value as f64;
        Self {
            batch_id: report.certificate.result.batch_id,
            trade_count: counts.trade_count,
            settled_count: counts.settled_count,
            settled_value_share: if counts.value == 0 { 1.0 } else { value_share },
            backlog_count: counts.backlog_count,
            excluded_count: counts.excluded_count,
            exclusion_us: timings.exclusion_us,
            readmission_us: timings.readmission_us,
            max_finality_ms: max_finality_us as f64 / 1000.0,
            ..Self::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_batch_gets_the_intervals_whose_closes_were_skipped() {
        assert_eq!(divide_schedule(&[5000, 5200, 6000, 6200], 200), [0..1, 1..5, 5..6, 6..7]);
        assert!(divide_schedule(&[], 200).is_empty());
    }

    #[test]
    fn light_demands_are_those_below_the_fair_share() {
        let counts = [4, 30, 32, 131, 1000].map(|it| count_light_demands(&[1, 10, 20, 100], it));
        assert_eq!(counts, [0, 1, 2, 3, 3]);
    }

    #[test]
    fn percentiles_weigh_each_sample_by_its_count() {
        let samples = [(9000, 1), (1000, 98), (5000, 1)];
        let expected = Percentiles { p50: 1.0, p99: 5.0, max: 9.0 };
        assert_eq!(Percentiles::from_samples(samples.into_iter()), expected);
        assert_eq!(Percentiles::from_samples(std::iter::empty()), Percentiles::default());
    }
}
