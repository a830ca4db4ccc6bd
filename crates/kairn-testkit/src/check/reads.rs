//! Compares what single replicas reported with the streams.

use std::ops::RangeInclusive;

use kairn_protocol::*;

use super::{Checker, Verdict, check, compute_clock_lead_ms, trade_index::AcceptedTrade};
use crate::record::{Exchange, Record, compute_checksum};

/// The highest value that the recorder had seen by each time.
struct HighWaterMarks(Vec<(u64, u64)>);

impl HighWaterMarks {
    fn new(records: &[Record], get_value: impl Fn(&Exchange) -> Option<u64>) -> Self {
        let marks =
            records.iter().filter_map(|record| Some((record.end_us, get_value(&record.exchange)?)));
        let mut marks: Vec<_> = marks.collect();
        marks.sort_unstable();
        for index in 1..marks.len() {
            marks[index].1 = marks[index].1.max(marks[index - 1].1);
        }
        Self(marks)
    }

    fn get_value_before(&self, time_us: u64) -> u64 {
        self.0[..self.0.partition_point(|mark| mark.0 < time_us)].last().map_or(0, |mark| mark.1)
    }
}

/// Returns whether `view` is a state of `accepted` within `batches`, which runs from the last batch
/// that had settled when the read began to the last one in the record. A split trade is pending for as long
/// as one of its `family` is.
fn is_trade_current(
    (accepted, family): (&AcceptedTrade, Option<&(usize, BatchId)>),
    view: &TradeView,
    batches: (u64, u64),
) -> bool {
    let ends_after = |status, batch| match status {
        TradeStatus::Pending => true,
        TradeStatus::Settled(batch_id) | TradeStatus::Cancelled(batch_id) => batch_id.0 > batch,
    };
    let is_current = match (view.status, accepted.get_final_status()) {
        (TradeStatus::Pending, last) => {
            ends_after(last, batches.0)
                || family
                    .is_some_and(|(pending_count, last)| *pending_count > 0 || last.0 > batches.0)
        }
        (status, TradeStatus::Pending) => ends_after(status, batches.1),
        (status, last) => status == last,
    };
    is_current
        && (view.number, view.buyer, view.seller)
            == (accepted.number, accepted.buyer, accepted.seller)
}

impl Checker<'_> {
    pub(super) fn check_reads(&self, records: &[Record], verdict: &mut Verdict) {
        let log_indexes = HighWaterMarks::new(records, |exchange| match exchange {
            Exchange::Page { through_index, .. } => Some(*through_index),
            Exchange::Read { answer: Ok(answer), .. } => match **answer {
                Answer::Identity(identity) => Some(identity.log_index),
                _ => None,
            },
            _ => None,
        });
        let settled_batches = HighWaterMarks::new(records, |exchange| match exchange {
            Exchange::Booked { batch_id, .. } => Some(batch_id.0),
            _ => None,
        });
        let wrong_results =
            records.iter().filter(|it| matches!(it.exchange, Exchange::WrongResult(_)));
        let wrong_results = Vec::from_iter(wrong_results);
        let is_certified = |batch_id, digest| {
            self.get_result(batch_id).is_none_or(|result| result.compute_digest() == digest)
        };
        let mut max_in_flight = 0;
        for &Record { start_us, end_us, ref exchange } in records {
            let Exchange::Read { replica, query, answer } = exchange else { continue };
            verdict.subject = format!("replica {replica} at {start_us} us, {query:?}");
            let min_settled = settled_batches.get_value_before(start_us);
            match (&**query, answer.as_deref()) {
                (_, Err(_)) => verdict.add_count("probe_reads_failed", 1),
                (_, Ok(Answer::Status(status))) => {
                    max_in_flight = max_in_flight.max(status.max_batches_in_flight);
                    let is_valid =
                        is_certified(status.pipeline.last_settled, status.settled_digest)
                            && status.max_batches_in_flight <= limits::MAX_BATCHES_IN_FLIGHT;
                    check!(verdict, OrderedFinality, is_valid, "{status:?}");
                }
                (Query::Account { member }, Ok(Answer::Account(view))) => {
                    let history = &self.histories[member.to_index()];
                    // Nothing moves in the empty batches after the end of the record.
                    let last_settled = view.last_settled.min(history.get_last_settled());
                    let min_index = log_indexes.get_value_before(start_us);
                    let is_current = view.last_settled.0 >= min_settled
                        && history.has_state(last_settled, &view.holdings, min_index);
                    check!(verdict, LinearizableReads, is_current, "stale or wrong: {view:?}");
                }
                (Query::Trade { trade_date, trade_id }, Ok(Answer::Trade(view))) => {
                    let mut trades = self.trades.find_trades(*trade_date, trade_id);
                    let batches = (min_settled, self.reports.len() as u64);
                    let is_current = match view {
                        Some(view) => trades.any(|trade| {
                            let family =
                                self.histories[trade.buyer.to_index()].families.get(&trade.number);
                            is_trade_current((trade, family), view, batches)
                        }),
                        None => trades.all(|trade| trade.get_acknowledged_us() >= start_us),
                    };
                    check!(verdict, LinearizableReads, is_current, "stale or wrong: {view:?}");
                }
                (&Query::Batch { batch_id }, Ok(Answer::Batch(Some(view)))) => {
                    let Some(result) = self.get_result(batch_id) else { continue };
                    let is_same = view.positions_digest == result.positions_digest;
                    check!(verdict, FrozenPositions, is_same, "it has other positions");
                    let is_faulty = wrong_results.iter().any(|it| {
                        it.exchange == Exchange::WrongResult(*replica)
                            && it.start_us <= end_us
                            && start_us <= it.end_us
                    });
                    let is_same = view.certificate.as_ref().is_none_or(|it| it.result == *result)
                        && view
                            .settlement_digest
                            .is_none_or(|it| is_faulty || is_certified(batch_id, it));
                    check!(verdict, OrderedFinality, is_same, "it has another result");
                }
                (Query::Statement { batch_id, member }, Ok(Answer::Statement(Some(view)))) => {
                    let Some(checksums) = self.get_checksums(*member, *batch_id) else { continue };
                    let statement_checksum = view.statement.as_ref().map(compute_checksum);
                    let is_same = compute_checksum(&view.call) == checksums.call
                        && statement_checksum.is_none_or(|it| it == checksums.statement);
                    check!(verdict, FrozenPositions, is_same, "it has another call or statement");
                }
                _ => {}
            }
        }
        verdict.subject.clear();
        verdict.add_count("max_batches_in_flight", max_in_flight);
    }

    /// Checks what `replica` answered in `period_us`, in which it was cut off from the majority.
    pub(super) fn check_isolation(
        &self,
        records: &[Record],
        replica: ReplicaId,
        period_us: RangeInclusive<u64>,
        verdict: &mut Verdict,
    ) {
        let start_ms = period_us.start() / 1000 + compute_clock_lead_ms(records);
        // The replica may still apply what had committed, or replay its log, but no later batch.
        let frozen_index = self.freeze_times_ms.iter().rposition(|time_ms| *time_ms < start_ms);
        let last_frozen = BatchId(frozen_index.map_or(0, |index| index as u64 + 1));
        let mut probe_count = 0;
        for Record { start_us, end_us, exchange } in records {
            let is_allowed = match exchange {
                _ if !period_us.contains(start_us) || !period_us.contains(end_us) => continue,
                Exchange::Trades { replica: Some(id), is_repeat: false, answer, .. }
                    if *id == replica =>
                {
                    answer.is_err()
                }
                Exchange::Read { replica: id, answer, .. } if *id == replica => {
                    match answer.as_deref() {
                        Ok(Answer::Account(_) | Answer::Trade(_)) => false,
                        Ok(Answer::Status(ReplicaStatus { pipeline, .. })) => {
                            pipeline.last_frozen.max(pipeline.last_settled) <= last_frozen
                        }
                        _ => true,
                    }
                }
                _ => continue,
            };
            check!(verdict, MinorityRefusal, is_allowed, "at {start_us} us: {exchange:?}");
            probe_count += 1;
        }
        check!(
            verdict,
            MinorityRefusal,
            probe_count > 0,
            "replica {replica} has no probe within {period_us:?} us"
        );
    }
}
