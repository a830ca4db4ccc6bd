//! Compares what single replicas reported with the replayed histories.

use std::ops::RangeInclusive;

use kairn_protocol::{
    AccountView, Answer, BatchId, BatchResult, Event, LogIndex, MemberId, Query, TradeStatus,
    TradeView, limits::MAX_BATCHES_IN_FLIGHT,
};

use super::{
    Isolation,
    account::Account,
    member::MemberHistory,
    trade_index::{AcceptedTrade, TradeIndex},
    verdict::{Verdict, check},
};
use crate::verification::{
    Exchange, Record,
    record::{hash_call, hash_statement},
};

/// The highest value that the recorder had seen by each time.
struct HighWaterMarks(Vec<(u64, u64)>);

impl HighWaterMarks {
    fn new(records: &[&Record], get_value: impl Fn(&Exchange) -> Option<u64>) -> Self {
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

/// Returns whether the account was as in `view` at `min_index` or later.
fn is_account_current(history: &MemberHistory, view: &AccountView, min_index: LogIndex) -> bool {
    // Nothing moves in the empty batches after the end of the record.
    let last_settled = view.last_settled.min(BatchId(history.batches.len() as u64));
    let fingerprint = Account::from_holdings(&view.holdings).fingerprint;
    let first =
        history.states.partition_point(|state| state.log_index <= min_index).saturating_sub(1);
    let mut states = history.states[first..].iter();
    states.any(|state| (state.last_settled, state.fingerprint) == (last_settled, fingerprint))
}

/// Returns whether `view` is right for a read that began at `start_us`. `batches` runs from the last
/// one that had settled by then to the last one in the record.
fn is_trade_current(
    accepted: Option<&AcceptedTrade>,
    view: Option<TradeView>,
    start_us: u64,
    batches: RangeInclusive<u64>,
) -> bool {
    let Some(view) = view else {
        let acknowledged_us = accepted.and_then(AcceptedTrade::get_acknowledged_us);
        return acknowledged_us.is_none_or(|acknowledged_us| acknowledged_us >= start_us);
    };
    let ends_after = |status, batch: &u64| match status {
        TradeStatus::Pending => true,
        TradeStatus::Settled(batch_id) | TradeStatus::Cancelled(batch_id) => batch_id.0 > *batch,
    };
    accepted.is_some_and(|accepted| {
        let is_current = match (view.status, accepted.get_final_status()) {
            (TradeStatus::Pending, last) => ends_after(last, batches.start()),
            (status, TradeStatus::Pending) => ends_after(status, batches.end()),
            (status, last) => status == last,
        };
        is_current
            && (view.number, view.buyer, view.seller)
                == (accepted.number, accepted.buyer, accepted.seller)
    })
}

pub fn get_by_batch<T>(items: &[T], batch_id: BatchId) -> Option<&T> {
    items.get(batch_id.to_index().checked_sub(1)?)
}

pub fn check_reads(
    records: &[&Record],
    histories: &[MemberHistory],
    results: &[BatchResult],
    trades: &TradeIndex,
    verdict: &mut Verdict,
) {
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
    let get_history = |member: &MemberId| &histories[member.to_index()];
    let is_certified = |batch_id, digest| {
        get_by_batch(results, batch_id).is_none_or(|result| result.compute_digest() == digest)
    };
    let mut max_in_flight = 0;
    for &&Record { start_us, ref exchange, .. } in records {
        let (replica, query, answer) = match exchange {
            Exchange::Read { replica, query, answer: Ok(answer) } => (replica, &**query, &**answer),
            Exchange::Read { .. } => {
                verdict.add_count("probe_reads_failed", 1);
                continue;
            }
            _ => continue,
        };
        match (query, answer) {
            (Query::Status, Answer::Status(status)) => {
                max_in_flight = max_in_flight.max(status.max_batches_in_flight);
                let is_valid = is_certified(status.pipeline.last_settled, status.settled_digest)
                    && status.max_batches_in_flight <= MAX_BATCHES_IN_FLIGHT;
                check!(verdict, OrderedFinality, is_valid, "at {start_us} us: {status:?}");
            }
            (Query::Account { member }, Answer::Account(view)) => {
                let min_index = log_indexes.get_value_before(start_us);
                check!(
                    verdict,
                    LinearizableReads,
                    is_account_current(get_history(member), view, min_index),
                    "replica {replica} at {start_us} us: the account of member {member} after batch {} is none since log index {min_index}",
                    view.last_settled
                );
            }
            (Query::Trade { trade_id, .. }, Answer::Trade(view)) => {
                let min_settled = settled_batches.get_value_before(start_us);
                check!(
                    verdict,
                    LinearizableReads,
                    is_trade_current(
                        trades.find_trade(trade_id),
                        *view,
                        start_us,
                        min_settled..=results.len() as u64
                    ),
                    "replica {replica} at {start_us} us: trade {trade_id} read as {view:?}"
                );
            }
            (&Query::Batch { batch_id }, Answer::Batch(Some(view))) => {
                let Some(result) = get_by_batch(results, batch_id) else { continue };
                check!(
                    verdict,
                    FrozenPositions,
                    view.positions_digest == result.positions_digest,
                    "replica {replica} at {start_us} us: other positions in batch {batch_id}"
                );
                let is_same_result =
                    view.settlement_digest.is_none_or(|digest| is_certified(batch_id, digest))
                        && view
                            .certificate
                            .as_ref()
                            .is_none_or(|certificate| certificate.result == *result);
                check!(
                    verdict,
                    OrderedFinality,
                    is_same_result,
                    "replica {replica} at {start_us} us: another result of batch {batch_id}"
                );
            }
            (Query::Statement { batch_id, member }, Answer::Statement(Some(view))) => {
                let Some(batch) = get_by_batch(&get_history(member).batches, *batch_id) else {
                    continue;
                };
                let is_same = hash_call(&view.call) == batch.call_checksum
                    && view.statement.as_ref().is_none_or(|statement| {
                        hash_statement(statement) == batch.statement_checksum
                    });
                check!(
                    verdict,
                    FrozenPositions,
                    is_same,
                    "replica {replica} at {start_us} us: another call or statement for member {member} in batch {batch_id}"
                );
            }
            _ => {}
        }
    }
    verdict.add_count("max_batches_in_flight", max_in_flight);
}

pub fn check_isolation(
    records: &[&Record],
    network_events: &[(LogIndex, Event)],
    isolation: &Isolation,
    verdict: &mut Verdict,
) {
    // The replica may still apply what had committed, or replay its log, but no later batch.
    let frozen_before = network_events.iter().filter_map(|(_, event)| match *event {
        Event::BatchFrozen { batch_id, time_ms } if time_ms < isolation.start_ms => Some(batch_id),
        _ => None,
    });
    let last_frozen = frozen_before.max().unwrap_or_default();
    let period = isolation.start_ms * 1000..isolation.end_ms * 1000;
    let mut probe_count = 0;
    for Record { start_us, end_us, exchange } in records {
        let (Exchange::Trades { replica: Some(replica), is_repeat: false, .. }
        | Exchange::Read { replica, .. }) = exchange
        else {
            continue;
        };
        if *replica != isolation.replica || !period.contains(start_us) || !period.contains(end_us) {
            continue;
        }
        let is_allowed = match exchange {
            Exchange::Trades { answer, .. } => answer.is_err(),
            Exchange::Read { answer: Ok(answer), .. } => match &**answer {
                Answer::Account(_) | Answer::Trade(_) => false,
                Answer::Status(status) => {
                    status.pipeline.last_frozen <= last_frozen
                        && status.pipeline.last_settled <= last_frozen
                }
                _ => true,
            },
            _ => true,
        };
        check!(
            verdict,
            MinorityRefusal,
            is_allowed,
            "at {start_us} us, while isolated: {exchange:?}"
        );
        probe_count += 1;
    }
    check!(verdict, MinorityRefusal, probe_count > 0, "no probe lies within {isolation:?}");
}
