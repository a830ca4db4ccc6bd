//! The latency of acknowledgements, and the refusals, of one intake.

use std::time::Duration;

use kairn_http::Histogram;
use kairn_protocol::Refusal;
use prometheus_client::{
    metrics::{counter::Counter, family::Family},
    registry::Registry,
};
use tokio::time::Instant;

use crate::ReplySummary;

/// Each is exported from the start, so that a first refusal shows as an increase.
const REFUSAL_LABELS: [&str; 7] = [
    "batch_full",
    "pending_quota",
    "overloaded",
    "no_majority",
    "disk_full",
    "ledger_date_behind",
    "out_of_order",
];

/// Refusals with no longer gap form a series, and a series that is longer is an outage.
const REFUSAL_SERIES_INTERVAL: Duration = Duration::from_secs(10);

/// Returns an index into [`REFUSAL_LABELS`].
fn get_refusal_index(refusal: Refusal) -> usize {
    match refusal {
        Refusal::BatchFull => 0,
        Refusal::PendingQuota => 1,
        Refusal::Overloaded => 2,
        Refusal::NoMajority => 3,
        Refusal::DiskFull => 4,
        Refusal::LedgerDateBehind { .. } => 5,
        Refusal::OutOfOrder { .. } => 6,
    }
}

#[derive(Clone, Default)]
pub struct ReplyMetrics {
    pub ack_latency: Histogram,
    pub reply_count: u64,
    refusal_counts: [u64; REFUSAL_LABELS.len()],
    /// The latest refusal, and the first and the last time of the series that it belongs to.
    refusal_series: Option<(Refusal, Instant, Instant)>,
}

impl ReplyMetrics {
    /// Records the reply to a command that arrived `latency` ago.
    pub(crate) fn record_reply(&mut self, summary: ReplySummary, latency: Duration) {
        self.reply_count += 1;
        self.ack_latency.observe(latency, summary.trade_count.into());
        if let Some(refusal) = summary.refusal {
            self.refusal_counts[get_refusal_index(refusal)] += 1;
            self.extend_refusal_series(refusal);
        }
    }

    pub fn extend_refusal_series(&mut self, refusal: Refusal) {
        // The others concern one submitter, or are problems with their own code.
        if matches!(refusal, Refusal::BatchFull | Refusal::LedgerDateBehind { .. }) {
            let now = Instant::now();
            let start = self.get_refusal_series().map_or(now, |(_, start, _)| start);
            self.refusal_series = Some((refusal, start, now));
        }
    }

    fn get_refusal_series(&self) -> Option<(Refusal, Instant, Instant)> {
        self.refusal_series.filter(|(.., end)| end.elapsed() < REFUSAL_SERIES_INTERVAL)
    }

    pub fn find_lasting_refusal(&self) -> Option<Refusal> {
        let (refusal, start, end) = self.get_refusal_series()?;
        (end - start > REFUSAL_SERIES_INTERVAL).then_some(refusal)
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let help = "Per trade, from its arrival at this node to the reply";
        registry.register("ack_latency_seconds", help, self.ack_latency);
        let refusals = Family::<[(&str, &str); 1], Counter>::default();
        for (label, count) in REFUSAL_LABELS.into_iter().zip(self.refusal_counts) {
            refusals.get_or_create(&[("reason", label)]).inc_by(count);
        }
        let help = "Commands answered with a temporary refusal";
        registry.register("refused_commands", help, refusals);
    }
}
