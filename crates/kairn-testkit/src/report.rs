//! `report.json`, computed from the evidence of a run.

use std::fmt;

use kairn_protocol::{BatchId, BatchReport, BatchTimings};
use serde::Serialize;

use crate::{Evidence, FaultRecord, member::AckTimeline};

/// The keys through `replica_peak_rss_bytes` are a fixed contract of the scenario format.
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
    /// Raft's term at the end. It is 1 if the first leader stayed.
    pub term_count: u64,
    pub cancelled: u64,
    /// The trades that settled in the batch that acknowledged them.
    pub settled_in_first_batch: u64,
    /// The trades per second that a generated workload offered.
    pub offered_rate: Option<u64>,
    pub member_count: usize,
    /// Whether the auditor recomputed the whole history, beyond the checks of the summaries.
    pub is_audited: bool,
    /// The checks that failed. The other figures mean nothing unless it is empty.
    pub failures: Vec<String>,
    pub batches: Vec<BatchRow>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

#[derive(Clone, Debug, Serialize)]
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
}

impl Percentiles {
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
    /// Fills in what the members' summaries show. `timings` has one item per batch.
    pub(crate) fn from_evidence(
        evidence: &Evidence,
        timings: &[BatchTimings],
        mut faults: Vec<FaultRecord>,
    ) -> Self {
        let summaries = &evidence.summaries;
        let iter_views =
            |index: usize| summaries.iter().filter_map(move |summary| summary.batches.get(index));
        let batch_indexes = 0..evidence.reports.len();
        let accepted = evidence.sum_counts(|batch| batch.acknowledged.count);
        let settled = evidence.sum_counts(|batch| batch.bought.count);
        let cancelled = evidence.sum_counts(|batch| batch.cancelled_count);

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
        let finality_samples = batch_indexes.flat_map(iter_views).map(|view| (view.finality_us, 1));
        let batches =
            evidence.reports.iter().zip(timings).enumerate().map(|(index, (report, timings))| {
                let max_finality_us = iter_views(index).map(|view| view.finality_us).max();
                BatchRow::new(report, timings, max_finality_us.unwrap_or(0))
            });
        Self {
            accepted,
            settled,
            cancelled,
            pending: accepted.saturating_sub(settled + cancelled),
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
        writeln!(formatter, "rate      {:.0} settled per second", self.settled_per_second)?;
        writeln!(
            formatter,
            "ack       {}; longest gap {} ms",
            self.ack_ms, self.longest_ack_gap_ms
        )?;
        writeln!(formatter, "finality  {}", self.finality_ms)?;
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
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_weigh_each_sample_by_its_count() {
        let samples = [(9000, 1), (1000, 98), (5000, 1)];
        let expected = Percentiles { p50: 1.0, p99: 5.0, max: 9.0 };
        assert_eq!(Percentiles::from_samples(samples.into_iter()), expected);
        assert_eq!(Percentiles::from_samples(std::iter::empty()), Percentiles::default());
    }
}
