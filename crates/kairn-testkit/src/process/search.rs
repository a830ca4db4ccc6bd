//! Finds the highest rate that stays within latency limits.

use std::time::Duration;

use anyhow::{Context, Result};

use super::{LocalRunOptions, run_locally};
use crate::{Report, RunPlan, member::Overloaded};

/// The search ends when the lowest failed rate is within this share of the highest passed one.
const RESOLUTION_PERCENT: u64 = 10;
const MIN_RATE: u64 = 100;
/// A trial with an acknowledgement this slow has fallen behind, and is not played to its end.
const MAX_TRIAL_ACK_LATENCY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub struct LatencyLimits {
    pub ack_p99_ms: f64,
    pub finality_p99_ms: f64,
}

/// Runs the plan that `build_plan` returns for a rate, each time on a new cluster, and returns the
/// report of the highest rate within `limits`. A trial with a failed check is returned at once.
pub fn find_max_rate(
    first_rate: u64,
    limits: LatencyLimits,
    options: &LocalRunOptions,
    build_plan: impl Fn(u64) -> Result<RunPlan>,
) -> Result<Report> {
    let options =
        LocalRunOptions { max_ack_latency: Some(MAX_TRIAL_ACK_LATENCY), ..options.clone() };

    let mut search = RateSearch::default();
    let mut best_report = None;
    let mut next_rate = Some(first_rate);
    while let Some(rate) = next_rate {
        let report = match run_locally(build_plan(rate)?, &options) {
            Ok(report) if !report.failures.is_empty() => return Ok(report),
            Ok(report) => {
                let (ack_ms, finality_ms) = (report.ack_ms.p99, report.finality_ms.p99);
                options.report_step(format!(
                    "rate {rate}: ack p99 {ack_ms} ms, finality p99 {finality_ms} ms"
                ));
                (ack_ms <= limits.ack_p99_ms && finality_ms <= limits.finality_p99_ms)
                    .then_some(report)
            }
            Err(error) if error.is::<Overloaded>() => {
                options.report_step(format!("rate {rate}: {error}"));
                None
            }
            Err(error) => return Err(error),
        };
        next_rate = search.record_trial(rate, report.is_some());
        best_report = report.or(best_report);
    }
    best_report.with_context(|| format!("no rate from {MIN_RATE} up stays within {limits:?}"))
}

/// Doubles or halves the rate until the limit lies between two trials, and then bisects.
#[derive(Default)]
struct RateSearch {
    highest_passed: Option<u64>,
    lowest_failed: Option<u64>,
}

impl RateSearch {
    /// Returns the next rate to try.
    fn record_trial(&mut self, rate: u64, has_passed: bool) -> Option<u64> {
        *if has_passed { &mut self.highest_passed } else { &mut self.lowest_failed } = Some(rate);
        match (self.highest_passed, self.lowest_failed) {
            (Some(passed), Some(failed)) => ((failed - passed) * 100 > passed * RESOLUTION_PERCENT)
                .then(|| passed.midpoint(failed)),
            (Some(passed), None) => Some(passed * 2),
            (None, _) => Some(rate / 2).filter(|rate| *rate >= MIN_RATE),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converges_to_within_the_resolution_from_either_side() {
        for (limit, is_found) in [(1_234_567, true), (3_000, true), (10, false)] {
            let mut search = RateSearch::default();
            let mut next_rate = Some(40_000);
            while let Some(rate) = next_rate {
                next_rate = search.record_trial(rate, rate <= limit);
            }
            let is_near = |rate: u64| rate <= limit && rate * 110 >= limit * 100;
            assert_eq!(search.highest_passed.is_some_and(is_near), is_found);
        }
    }
}
