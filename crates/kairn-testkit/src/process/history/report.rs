//! The figures of a run of many days.

use std::{fmt, ops::AddAssign};

use serde::Serialize;

use crate::Percentiles;

#[derive(Clone, Debug, Default, Serialize)]
pub struct HistoryReport {
    pub settled: u64,
    /// The batches that the audit read from the archive directory.
    pub archived_batch_count: u64,
    pub days: Vec<DayReport>,
    pub floods: Vec<FloodReport>,
    pub restarts: Vec<RestartReport>,
}

#[derive(Clone, Debug, Serialize)]
pub struct DayReport {
    pub day: u64,
    pub trade_count: u64,
    pub duration_ms: u64,
    /// The replica's user and system time.
    pub cpu_ns_per_trade: u64,
    /// The replica's maximum since the start of the run.
    pub peak_rss_bytes: u64,
    pub resubmissions: Resubmissions,
}

/// The numbers of old trades that were submitted again and got the expected answer.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Resubmissions {
    pub duplicate_count: usize,
    pub conflicting_count: usize,
    pub expired_count: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct FloodReport {
    pub is_cache_cold: bool,
    pub duplicates_per_second: u64,
    /// The latency of the other members' new trades.
    pub ack_ms: Percentiles,
}

#[derive(Clone, Debug, Serialize)]
pub struct RestartReport {
    /// Whether the page cache was dropped too.
    pub is_reboot: bool,
    pub duration_ms: u64,
    pub peak_rss_bytes: u64,
}

impl AddAssign for Resubmissions {
    fn add_assign(&mut self, other: Self) {
        self.duplicate_count += other.duplicate_count;
        self.conflicting_count += other.conflicting_count;
        self.expired_count += other.expired_count;
    }
}

impl fmt::Display for DayReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { day, trade_count, duration_ms, cpu_ns_per_trade, .. } = self;
        let Resubmissions { duplicate_count, conflicting_count, expired_count } =
            self.resubmissions;
        write!(
            formatter,
            "day {day}: {trade_count} trades in {duration_ms} ms, {cpu_ns_per_trade} ns of CPU each, \
             peak {} MiB resident; resubmitted {duplicate_count} duplicate, {conflicting_count} \
             conflicting and {expired_count} expired trades",
            self.peak_rss_bytes >> 20
        )
    }
}

impl fmt::Display for FloodReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cache = if self.is_cache_cold { "cold" } else { "warm" };
        write!(
            formatter,
            "{} old duplicates/s, {cache} cache: ack {}",
            self.duplicates_per_second, self.ack_ms
        )
    }
}

impl fmt::Display for RestartReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.is_reboot { "reboot" } else { "restart" };
        let (duration_ms, mebibytes) = (self.duration_ms, self.peak_rss_bytes >> 20);
        write!(formatter, "{kind}: serving after {duration_ms} ms, peak {mebibytes} MiB resident")
    }
}
