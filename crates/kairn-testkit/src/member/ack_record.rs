//! The answers that a member's back office got to its submissions.

use std::ops::Range;

use hdrhistogram::Histogram;
use kairn_protocol::*;
use kairn_scenario::ScheduledTrade;

use super::{AckTimeline, IntervalLatencies, LatencyTimeline, SubmittedTrade};
use crate::check::{BatchSummary, get_batch, hash_trade};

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

#[derive(Default)]
pub struct Answers {
    /// The highest batch id in any answer.
    pub last_batch: BatchId,
    /// The ids of the conflicting submissions, each of which may have disputed a trade.
    pub conflicting_ids: Vec<TradeId>,
    /// See [`crate::check::MemberSummary::reordered_count`].
    pub reordered_count: u64,
    /// By counterparty.
    last_numbers: Vec<TradeNumber>,
    batches: Vec<BatchSummary>,
    accepted_numbers: NumberRanges,
    /// Rows that were submitted again and came back as duplicates, perhaps of themselves:
    /// `(row index, hashes as its own trade and as the counterparty's, number)`.
    ambiguous_rows: Vec<(usize, [u64; 2], TradeNumber)>,
}

impl Answers {
    /// Call it for the requests that one task submitted to the node, in their order.
    pub fn record_order(&mut self, trades: &[ScheduledTrade], acks: &[TradeAck]) {
        for (trade, ack) in trades.iter().zip(acks) {
            let &TradeAck::Accepted(number) = ack else { continue };
            let index = trade.terms.counterparty.to_index();
            if self.last_numbers.len() <= index {
                self.last_numbers.resize(index + 1, TradeNumber(0));
            }
            let previous = std::mem::replace(&mut self.last_numbers[index], number);
            self.reordered_count += u64::from(number < previous);
        }
    }

    #[inline]
    fn record_acceptance(&mut self, hash: u64, number: TradeNumber) {
        get_batch(&mut self.batches, number.batch_id()).acknowledged.insert(hash);
        self.accepted_numbers.insert(number);
    }

    #[inline]
    fn record_duplicate(&mut self, hash: u64, number: TradeNumber) {
        get_batch(&mut self.batches, number.batch_id()).duplicates.insert(hash);
    }
}

pub struct AckRecord {
    member: MemberId,
    pub answers: Answers,
    pub last_trade: Option<(TradeNumber, SubmittedTrade)>,
    acks: Option<Vec<TradeAck>>,
    pub first_submission_us: Option<u64>,
    latencies_us: Histogram<u64>,
    pub timeline: AckTimeline,
    pub interval_latencies: IntervalLatencies,
    /// Only the report of a fault needs it.
    pub latency_timeline: Option<LatencyTimeline>,
}

impl AckRecord {
    /// With `keeps_acks`, memory grows by 16 bytes a trade.
    pub fn new(member: MemberId, keeps_acks: bool) -> Self {
        let (answers, last_trade, first_submission_us, timeline, latency_timeline) =
            Default::default();
        // It grows as needed, and rounds values up by less than 1%.
        let latencies_us = Histogram::new(2).expect("2 significant digits are valid");
        let acks = keeps_acks.then(Vec::new);
        Self {
            member,
            answers,
            last_trade,
            acks,
            first_submission_us,
            latencies_us,
            timeline,
            latency_timeline,
            interval_latencies: IntervalLatencies::default(),
        }
    }

    /// Also records the latencies by batch interval.
    pub fn with_schedule(self, plan: &crate::RunPlan) -> Self {
        let (first_close_ms, interval_ms) =
            (plan.compute_first_close_ms(), plan.parameters.batch_interval_ms);
        Self { interval_latencies: IntervalLatencies::new(first_close_ms, interval_ms), ..self }
    }

    /// Records that the member's next `trades`, at least one, were answered at `time_us`.
    pub fn record_latencies(&mut self, trades: &[ScheduledTrade], time_us: u64) {
        self.first_submission_us.get_or_insert(trades[0].time_us);
        self.timeline.record_wait(trades[0].time_us / 1000, time_us / 1000);
        for trade in trades {
            let latency_us = time_us.saturating_sub(trade.time_us);
            self.latencies_us += latency_us;
            self.interval_latencies.record_latency(trade.time_us, latency_us);
            if let Some(timeline) = &mut self.latency_timeline {
                timeline.record_latency(trade.time_us, latency_us);
            }
        }
    }

    pub fn record_acks(
        &mut self,
        trades: impl Iterator<Item = SubmittedTrade>,
        acks: &[TradeAck],
        is_resubmission: bool,
    ) {
        let (answers, first_row) = (&mut self.answers, self.acks.as_ref().map_or(0, Vec::len));
        for (row, (trade, &ack)) in (first_row..).zip(trades.zip(acks)) {
            let (TradeAck::Accepted(number) | TradeAck::Duplicate(number)) = ack else {
                let is_conflict = ack == TradeAck::Rejected(TradeRejection::ConflictingTerms);
                answers.conflicting_ids.extend(is_conflict.then_some(trade.trade_id));
                continue;
            };
            let id_hash = trade.hash_id();
            let hash = |submitter| {
                hash_trade(id_hash, &trade.terms.to_trade(self.member, number), submitter)
            };
            let parties = [self.member, trade.terms.counterparty];
            if ack == TradeAck::Accepted(number) {
                answers.record_acceptance(hash(self.member), number);
            } else if is_resubmission {
                answers.ambiguous_rows.push((row, parties.map(hash), number));
            } else {
                answers.record_duplicate(hash(trade.terms.counterparty), number);
            }
            answers.last_batch = answers.last_batch.max(number.batch_id());
            if row == first_row {
                self.last_trade = Some((number, trade));
            }
        }
        self.acks.iter_mut().for_each(|all_acks| all_acks.extend_from_slice(acks));
    }

    /// Returns the non-empty buckets of the histogram, as `(microseconds, count)`.
    pub fn list_latencies(&self) -> Vec<(u64, u64)> {
        let buckets = self.latencies_us.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }

    /// Adds the acknowledged trades to `batches`, and returns the answers if they were kept.
    ///
    /// An ambiguous row was accepted if the log gave its number to this member (`own_numbers`) and
    /// no other row has that number: only the answer to its first transmission was lost.
    pub fn complete_summary(
        mut self,
        batches: &mut Vec<BatchSummary>,
        own_numbers: &NumberRanges,
    ) -> Vec<TradeAck> {
        for (row, [hash, received_hash], number) in std::mem::take(&mut self.answers.ambiguous_rows)
        {
            if own_numbers.contains(number) && !self.answers.accepted_numbers.contains(number) {
                self.answers.record_acceptance(hash, number);
                self.acks.iter_mut().for_each(|acks| acks[row] = TradeAck::Accepted(number));
            } else {
                self.answers.record_duplicate(received_hash, number);
            }
        }
        for (batch_id, batch) in (1..).map(BatchId).zip(&self.answers.batches) {
            let summary = get_batch(batches, batch_id);
            (summary.acknowledged, summary.duplicates) = (batch.acknowledged, batch.duplicates);
        }
        self.acks.unwrap_or_default()
    }
}

#[test]
fn resubmitted_row_is_accepted_only_if_its_own_first_transmission_was() {
    let (side, counterparty, instrument) = (Side::Buy, MemberId(1), AssetId(1));
    let terms = TradeTerms { side, counterparty, instrument, quantity: 1, amount: 1 };
    let trade = SubmittedTrade::new(TradeDate(0), TradeId::new(b"T").unwrap(), terms);
    let [answered, unanswered, foreign] = [0, 1, 2].map(|it| TradeNumber::new(BatchId::FIRST, it));
    let (mut own_numbers, mut batches) = (NumberRanges::default(), Vec::new());
    [unanswered, answered].into_iter().for_each(|number| own_numbers.insert(number));
    let mut record = AckRecord::new(MemberId(0), true);
    record.record_acks([trade].into_iter(), &[TradeAck::Accepted(answered)], false);
    let acks = [answered, unanswered, unanswered, foreign].map(TradeAck::Duplicate);
    record.record_acks([trade; 4].into_iter(), &acks, true);
    let expected =
        [TradeAck::Accepted(answered), acks[0], TradeAck::Accepted(unanswered), acks[2], acks[3]];
    assert_eq!(record.complete_summary(&mut batches, &own_numbers), expected);
    assert_eq!(batches[0].acknowledged.count, 2);
}
