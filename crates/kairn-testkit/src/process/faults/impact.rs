//! The latencies of a subset of the members during a fault.

use std::ops::Range;

use serde::Serialize;

use crate::process::{check::MemberSummary, report::Percentiles};

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct MemberLatencies {
    pub member_count: usize,
    /// The trades that these members scheduled during the fault, which are the samples of `ack_ms`.
    pub trade_count: u64,
    pub ack_ms: Percentiles,
    /// The samples of `finality_ms`: one per member and batch that awaited finality during the fault.
    pub finality_count: usize,
    pub finality_ms: Percentiles,
}

impl MemberLatencies {
    pub(crate) fn from_summaries(summaries: &[&MemberSummary], period_ms: &Range<u64>) -> Self {
        let iter_acks =
            || summaries.iter().flat_map(|it| it.latency_timeline.iter_samples(period_ms.clone()));
        let batches = summaries.iter().flat_map(|summary| &summary.batches).filter(|batch| {
            let close_time_us = batch.final_time_us.saturating_sub(batch.finality_us);
            batch.digests.is_some()
                && close_time_us < 1000 * period_ms.end
                && batch.final_time_us >= 1000 * period_ms.start
        });
        Self {
            member_count: summaries.len(),
            trade_count: iter_acks().map(|(_, count)| count).sum(),
            ack_ms: Percentiles::from_samples(iter_acks()),
            finality_count: batches.clone().count(),
            finality_ms: Percentiles::from_samples(batches.map(|batch| (batch.finality_us, 1))),
        }
    }
}
