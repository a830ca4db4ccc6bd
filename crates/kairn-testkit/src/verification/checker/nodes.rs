//! Compares what each member node reported during the run with the streams.

use std::collections::HashMap;

use kairn_protocol::{BatchId, BatchResult, MemberId, NetworkId};

use super::{
    account::Account,
    member::MemberHistory,
    reads::get_by_batch,
    verdict::{LatencyNames, Verdict, check},
};
use crate::verification::{Exchange, Record};

/// From a batch's scheduled close until a member has its funding call, or has booked its statement.
const CALL_LATENCY: LatencyNames = ["call_p50_ms", "call_p99_ms", "call_max_ms"];
const STATEMENT_LATENCY: LatencyNames = ["finality_p50_ms", "finality_p99_ms", "finality_max_ms"];

pub fn check_nodes(
    records: &[&Record],
    network_id: NetworkId,
    histories: &[MemberHistory],
    results: &[BatchResult],
    final_batch: BatchId,
    verdict: &mut Verdict,
) {
    let get_batch = |member: MemberId, batch_id| {
        get_by_batch(&histories.get(member.to_index())?.batches, batch_id)
    };
    // The first time of each delivery, by its name, member and batch.
    let mut deliveries = HashMap::new();
    let mut end_counts = HashMap::<_, u32>::new();
    for record in records {
        let (name, member, batch_id) = match record.exchange {
            Exchange::Called { member, batch_id, checksum } => {
                // The streams may end before the batch settles.
                let batch = get_batch(member, batch_id);
                check!(
                    verdict,
                    FrozenPositions,
                    batch.is_none_or(|batch| batch.call_checksum == checksum),
                    "member {member} got another funding call for batch {batch_id}"
                );
                (CALL_LATENCY, member, batch_id)
            }
            Exchange::Booked { member, batch_id, checksum } => {
                let batch = get_batch(member, batch_id);
                check!(
                    verdict,
                    OrderedFinality,
                    batch.map_or(batch_id > final_batch, |batch| {
                        batch.statement_checksum == checksum
                    }),
                    "member {member} booked a result of batch {batch_id} that its stream lacks"
                );
                (STATEMENT_LATENCY, member, batch_id)
            }
            Exchange::MemberFinished { member, network_id } => {
                *end_counts.entry((member, network_id)).or_default() += 1;
                continue;
            }
            _ => continue,
        };
        let time_us = deliveries.entry((name, member, batch_id)).or_insert(record.end_us);
        *time_us = record.end_us.min(*time_us);
    }
    for member in (0..histories.len() as u16).map(MemberId) {
        let end_count = end_counts.get(&(member, network_id)).copied().unwrap_or(0);
        check!(
            verdict,
            Liveness,
            end_count == 1,
            "member {member} has {end_count} complete records of this network, expected 1"
        );
    }
    for record in records {
        let Exchange::Books { member, last_settled, ref holdings } = record.exchange else {
            continue;
        };
        let Some(history) = histories.get(member.to_index()) else { continue };
        let expected = (last_settled, Account::from_holdings(holdings).fingerprint);
        check!(
            verdict,
            Balances,
            history.states.iter().any(|state| (state.last_settled, state.fingerprint) == expected),
            "member {member}: its node's books after batch {last_settled} differ from its movements"
        );
        let is_booked =
            |batch| deliveries.contains_key(&(STATEMENT_LATENCY, member, BatchId(batch)));
        check!(
            verdict,
            OrderedFinality,
            (1..=last_settled.0).all(is_booked),
            "member {member} did not book every batch up to {last_settled}"
        );
    }
    for ((name, _, batch_id), time_us) in deliveries {
        if let Some(result) = get_by_batch(results, batch_id) {
            verdict.add_latency(name, (time_us / 1000).saturating_sub(result.close_time_ms), 1);
        }
    }
}
