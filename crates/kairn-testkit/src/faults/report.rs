//! What the report says of each fault.

use std::{collections::BTreeSet, fmt, ops::Range};

use kairn_protocol::{MemberId, ReplicaId};
use serde::Serialize;

use crate::{FaultKind, Percentiles, check::MemberSummary, member::AckTimeline};

/// The limit of the acknowledgements' p99.
const SLOW_ACK_US: u64 = 50_000;

/// One injected fault. Times are from the start of the load.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FaultRecord {
    pub kind: FaultKind,
    pub time_ms: u64,
    /// When every node was serving again.
    pub repaired_ms: u64,
    /// False if the earlier faults took so long that this one came after the last trade.
    pub is_under_load: bool,
    /// The longest gap between `time_ms` and `repaired_ms`, which is known only after the run.
    pub longest_ack_gap_ms: u64,
    /// The same for each member by itself, with one sample per member.
    pub member_gap_ms: Percentiles,
    /// Of the trades of all members in that period, the share acknowledged after more than 50 ms.
    pub slow_ack_share: f64,
    /// The replicas that the fault acted on. There are none for a fault of members or of settlement.
    pub struck_replicas: Vec<ReplicaId>,
    /// The members whose `Submit` stream went to one of `struck_replicas` just before `time_ms`.
    #[serde(skip)]
    pub struck_member_ids: BTreeSet<MemberId>,
    /// What those members saw between `time_ms` and `repaired_ms`, and what all others saw.
    pub struck_members: MemberLatencies,
    pub other_members: MemberLatencies,
    pub detail: String,
}

impl FaultRecord {
    /// Fills in what the members saw. `timeline` is that of all members together.
    pub fn measure_impact(&mut self, summaries: &[MemberSummary], timeline: &AckTimeline) {
        let period_ms = self.time_ms..self.repaired_ms;
        let compute_gap_ms = |it: &AckTimeline| it.compute_longest_gap_ms(period_ms.clone());
        self.longest_ack_gap_ms = compute_gap_ms(timeline);
        let gaps = summaries.iter().map(|it| (1000 * compute_gap_ms(&it.ack_timeline), 1));
        self.member_gap_ms = Percentiles::from_samples(gaps);
        let (struck, others): (Vec<_>, Vec<_>) =
            summaries.iter().partition(|it| self.struck_member_ids.contains(&it.member));
        self.struck_members = MemberLatencies::from_summaries(&struck, &period_ms);
        self.other_members = MemberLatencies::from_summaries(&others, &period_ms);
        let acks =
            summaries.iter().flat_map(|it| it.latency_timeline.iter_samples(period_ms.clone()));
        let slow_count: u64 = acks.filter(|ack| ack.0 > SLOW_ACK_US).map(|ack| ack.1).sum();
        let trade_count = self.struck_members.trade_count + self.other_members.trade_count;
        self.slow_ack_share = slow_count as f64 / trade_count.max(1) as f64;
    }
}

impl fmt::Display for FaultRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = self.time_ms as f64 / 1000.0;
        let remark = if self.is_under_load { "" } else { " (after the load)" };
        write!(formatter, "{} of {seconds:.1} s{remark}: {}", self.kind, self.detail)
    }
}

/// The latencies of a subset of the members during a fault.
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
    fn from_summaries(summaries: &[&MemberSummary], period_ms: &Range<u64>) -> Self {
        let iter_acks =
            || summaries.iter().flat_map(|it| it.latency_timeline.iter_samples(period_ms.clone()));
        let batches = summaries.iter().flat_map(|summary| &summary.batches).filter(|batch| {
            let close_time_us = batch.final_time_us.saturating_sub(batch.finality_us);
            batch.certificate_checksum.is_some()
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
