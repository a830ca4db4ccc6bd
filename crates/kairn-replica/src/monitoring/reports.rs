//! The reports of the newest settled batches, including those from before this process started.

use std::sync::Arc;

use kairn_protocol::{BatchId, BatchReport, BatchTimings};

use crate::{node::Node, service::find_report};

/// As many as the search for the start of an outage reads.
pub(super) const MAX_REPORT_COUNT: usize = 512;

/// Reads the reports that precede those of this process from history, as far as it has them. It
/// blocks, and must follow the replay of the log.
fn load_earlier_reports(node: &Node) {
    let next_batch = node.history.get_sealed_batch().next();
    let known =
        node.batches.select_newest(usize::MAX, |it| it.report.as_ref().map(|_| it.batch_id));
    let batch_ids = (1..known.first().map_or(next_batch, |first| next_batch.min(*first)).0).rev();
    let reports = batch_ids.map_while(|id| find_report(node, BatchId(id)).ok().flatten());
    node.telemetry.metrics.earlier_reports.get_or_init(|| reports.take(MAX_REPORT_COUNT).collect());
}

/// Returns `select` of the newest `max_count` consecutive reports, oldest first.
pub(super) fn select_reports<T>(
    node: &Node,
    max_count: usize,
    select: impl Fn(&BatchReport, Option<BatchTimings>) -> T,
) -> Vec<T> {
    let recent = node.batches.select_newest(max_count, |batch| {
        Some((batch.batch_id, select(batch.report.as_ref()?, batch.timings)))
    });
    let earlier = node.telemetry.metrics.earlier_reports.get().map_or(&[][..], Vec::as_slice);
    let is_adjacent = (earlier.first().zip(recent.first()))
        .is_none_or(|(newest, (first, _))| newest.certificate.result.batch_id.next() == *first);
    let earlier = earlier.iter().take(if is_adjacent { max_count - recent.len() } else { 0 });
    let recent = recent.into_iter().map(|(_, value)| value);
    earlier.rev().map(|report| select(report, None)).chain(recent).collect()
}

/// Returns the report of `batch_id`, if [`select_reports`] can list it.
pub(super) fn get_report(node: &Node, batch_id: BatchId) -> Option<BatchReport> {
    node.batches.get(batch_id).and_then(|batch| batch.report).or_else(|| {
        let mut earlier = node.telemetry.metrics.earlier_reports.get()?.iter();
        earlier.find(|report| report.certificate.result.batch_id == batch_id).cloned()
    })
}

pub(super) async fn load_reports_when_serving(node: Arc<Node>) {
    if node.health.is_serving.subscribe().wait_for(|is_serving| *is_serving).await.is_ok() {
        tokio::task::spawn_blocking(move || load_earlier_reports(&node));
    }
}
