//! How much of the load of `market` or `gridlock` settled, to compare versions on one seed.

use std::fmt;

use kairn_protocol::BatchReport;
use serde::Serialize;

use crate::RunPlan;

/// Of all trades of the load, from 0 to 1. A backlog that precedes the load does not count.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SettledShare {
    pub value: f64,
    pub count: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct SettledShares {
    /// In the batches that were scheduled to close by the end of the load.
    pub during_load: SettledShare,
    pub after_drain: SettledShare,
}

impl SettledShares {
    /// Returns `None` for any other plan. `reports` start at batch 1.
    pub(crate) fn from_reports(plan: &RunPlan, reports: &[BatchReport]) -> Option<Self> {
        let workload = plan.get_workload()?;
        let (total_value, spec) = (workload.sum_load_value()?, workload.get_spec());
        let total_count = spec.count_trades_through(spec.batch_count) + spec.opening_trades;
        let get_close_ms = |report: &BatchReport| report.certificate.result.close_time_ms;
        // A late network skips closes, so a batch's id does not give its time.
        let end_ms = get_close_ms(reports.first()?) + plan.compute_load_duration_ms()
            - plan.parameters.batch_interval_ms / 2;
        let compute_share = |reports: &[BatchReport]| {
            let value: u128 = reports.iter().map(|report| report.counts.settled_value).sum();
            let count: u64 = reports.iter().map(|report| report.counts.settled_count).sum();
            SettledShare {
                value: value as f64 / total_value.max(1) as f64,
                count: count as f64 / total_count.max(1) as f64,
            }
        };
        let load_batch_count = reports.partition_point(|report| get_close_ms(report) <= end_ms);
        let [during_load, after_drain] = [&reports[..load_batch_count], reports].map(compute_share);
        Some(Self { during_load, after_drain })
    }
}

impl fmt::Display for SettledShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (value, count) = (100.0 * self.value, 100.0 * self.count);
        write!(formatter, "{value:.2}% of the value and {count:.2}% of the trades")
    }
}
