//! The answers that a member's back office got to its submissions.

use std::ops::Range;

use hdrhistogram::Histogram;
use kairn_protocol::{BatchId, TradeAck, TradeNumber};
use kairn_scenario::ScheduledTrade;

use super::stream_record::get_batch_summary;
use crate::process::{
    check::{AckTimeline, BatchSummary, LatencyTimeline, MemberSummary, hash_trade},
    report::create_histogram,
};

/// A set of trade numbers. A group's numbers are consecutive and take one range.
#[derive(Default)]
pub struct NumberRanges(Vec<Range<u64>>);

impl NumberRanges {
    #[inline]
    pub fn insert(&mut self, TradeNumber(number): TradeNumber) {
        let index = match self.0.last() {
            Some(last) if last.start > number => self.count_ranges_through(number),
            _ => self.0.len(),
        };
        match self.0[..index].last_mut() {
            Some(range) if range.end >= number => range.end = range.end.max(number + 1),
            _ => self.0.insert(index, number..number + 1),
        }
    }

    fn contains(&self, TradeNumber(number): TradeNumber) -> bool {
        self.0[..self.count_ranges_through(number)].last().is_some_and(|range| number < range.end)
    }

    fn count_ranges_through(&self, number: u64) -> usize {
        self.0.partition_point(|range| range.start <= number)
    }
}

pub struct AckRecord {
    /// The highest batch id in any answer.
    pub last_batch: BatchId,
    batches: Vec<BatchSummary>,
    accepted_numbers: NumberRanges,
    /// Rows that were submitted again after a crash of the node and came back as duplicates,
    /// perhaps of themselves: `(row index, trade, number)`.
    ambiguous_rows: Vec<(usize, ScheduledTrade, TradeNumber)>,
    acks: Option<Vec<TradeAck>>,
    row_count: usize,
    first_submission_us: Option<u64>,
    latencies_us: Histogram<u64>,
    timeline: AckTimeline,
    latency_timeline: Option<LatencyTimeline>,
}

impl AckRecord {
    /// With `keeps_acks`, memory grows by 16 bytes a trade.
    pub fn new(keeps_acks: bool) -> Self {
        Self {
            last_batch: BatchId(0),
            batches: Vec::new(),
            accepted_numbers: NumberRanges::default(),
            ambiguous_rows: Vec::new(),
            acks: keeps_acks.then(Vec::new),
            row_count: 0,
            first_submission_us: None,
            latencies_us: create_histogram(),
            timeline: AckTimeline::default(),
            latency_timeline: None,
        }
    }

    /// With `is_enabled`, also keeps the latencies by time, which only the report of a fault needs.
    pub fn with_latency_timeline(self, is_enabled: bool) -> Self {
        Self { latency_timeline: is_enabled.then(LatencyTimeline::default), ..self }
    }

    /// Records the `acks` that arrived at `time_us` for the next `trades` of the member.
    pub fn record_acks(
        &mut self,
        trades: &[ScheduledTrade],
        acks: &[TradeAck],
        time_us: u64,
        is_resubmission: bool,
    ) {
        let Some(first) = trades.first() else { return };
        self.first_submission_us.get_or_insert(first.time_us);
        self.timeline.record_wait(first.time_us / 1000, time_us / 1000);
        for (trade, ack) in trades.iter().zip(acks) {
            let latency_us = time_us.saturating_sub(trade.time_us);
            self.latencies_us += latency_us;
            self.timeline.count_trade(trade.time_us, latency_us);
            if let Some(timeline) = &mut self.latency_timeline {
                timeline.record_latency(trade.time_us, latency_us);
            }
            match *ack {
                TradeAck::Accepted(number) => self.record_acceptance(trade, number),
                TradeAck::Duplicate(number) if is_resubmission => {
                    self.last_batch = self.last_batch.max(number.batch_id());
                    self.ambiguous_rows.push((self.row_count, *trade, number));
                }
                TradeAck::Duplicate(_) | TradeAck::Rejected(_) => {}
            }
            self.row_count += 1;
        }
        if let Some(all_acks) = &mut self.acks {
            all_acks.extend_from_slice(acks);
        }
    }

    #[inline]
    fn record_acceptance(&mut self, trade: &ScheduledTrade, number: TradeNumber) {
        let accepted = trade.terms.to_trade(trade.submitter, number);
        let hash = hash_trade(&trade.trade_id, &accepted, trade.submitter);
        get_batch_summary(&mut self.batches, number.batch_id()).acknowledged.insert(hash);
        self.accepted_numbers.insert(number);
        self.last_batch = self.last_batch.max(number.batch_id());
    }

    /// Adds this record to `summary`, and returns the answers if they were kept.
    ///
    /// An ambiguous row was accepted if the log gave its number to this member (`own_numbers`) and
    /// no other row has that number: only the answer to its first transmission was lost.
    pub fn complete_summary(
        mut self,
        summary: &mut MemberSummary,
        own_numbers: &NumberRanges,
    ) -> Vec<TradeAck> {
        for (row_index, trade, number) in std::mem::take(&mut self.ambiguous_rows) {
            if own_numbers.contains(number) && !self.accepted_numbers.contains(number) {
                self.record_acceptance(&trade, number);
                if let Some(acks) = &mut self.acks {
                    acks[row_index] = TradeAck::Accepted(number);
                }
            }
        }
        for (batch_id, batch) in (1..).map(BatchId).zip(&self.batches) {
            get_batch_summary(&mut summary.batches, batch_id).acknowledged = batch.acknowledged;
        }
        let buckets = self.latencies_us.iter_recorded();
        summary.ack_latencies =
            buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect();
        summary.ack_timeline = self.timeline;
        summary.latency_timeline = self.latency_timeline.unwrap_or_default();
        summary.first_submission_us = self.first_submission_us;
        self.acks.unwrap_or_default()
    }
}
