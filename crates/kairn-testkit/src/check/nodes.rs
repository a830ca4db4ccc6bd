//! Compares what each member node reported during the run with the streams.

use std::collections::HashMap;

use kairn_protocol::*;

use super::{Checker, LatencyNames, Verdict, check, has_majority_clock_fault};
use crate::record::{Exchange, Record};

/// From a batch's scheduled close until a member has its funding call, or has booked its statement.
const CALL_LATENCY: LatencyNames = ["call_p50_ms", "call_p99_ms", "call_max_ms"];
const STATEMENT_LATENCY: LatencyNames = ["finality_p50_ms", "finality_p99_ms", "finality_max_ms"];
/// How far the ledger's time may be ahead of the record's clock.
const MAX_CLOCK_LEAD_MS: u64 = 10_000;

impl Checker<'_> {
    pub(super) fn check_nodes(
        &self,
        records: &[Record],
        final_batch: BatchId,
        verdict: &mut Verdict,
    ) {
        // The first time and record index of each delivery, by its name, member and batch.
        let mut deliveries = HashMap::new();
        let mut books = HashMap::<MemberId, Vec<_>>::new();
        for (index, record) in records.iter().enumerate() {
            let delivery = match record.exchange {
                Exchange::Called { member, batch_id, checksum } => {
                    // The streams may end before the batch settles.
                    let checksums = self.get_checksums(member, batch_id);
                    check!(
                        verdict,
                        FrozenPositions,
                        checksums.is_none_or(|it| it.call == checksum),
                        "member {member} got another funding call for batch {batch_id}"
                    );
                    (CALL_LATENCY, member, batch_id)
                }
                Exchange::Booked { member, batch_id, checksum, trade_checksum } => {
                    let is_same = self.get_checksums(member, batch_id).map(|checksums| {
                        let summaries = &self.histories[member.to_index()].summaries;
                        let expected = summaries[batch_id.to_index() - 1].hash_outcomes();
                        checksums.statement == checksum
                            && trade_checksum.is_none_or(|it| it == expected)
                    });
                    check!(
                        verdict,
                        OrderedFinality,
                        is_same.unwrap_or(batch_id > final_batch),
                        "member {member} booked a result of batch {batch_id} that its stream lacks"
                    );
                    (STATEMENT_LATENCY, member, batch_id)
                }
                Exchange::Recorded { member, checksum } => {
                    check!(
                        verdict,
                        CommandsOnce,
                        self.histories[member.to_index()].command_checksums.contains(&checksum),
                        "member {member} read an outcome that its stream lacks"
                    );
                    continue;
                }
                Exchange::Books { member, network_id, last_settled, ref holdings }
                    if network_id == self.genesis.compute_network_id() =>
                {
                    books.entry(member).or_default().push((last_settled, holdings));
                    continue;
                }
                _ => continue,
            };
            let first = deliveries.entry(delivery).or_insert((record.end_us, index));
            *first = (record.end_us, index).min(*first);
        }
        for (member, history) in (0..).map(MemberId).zip(&self.histories) {
            verdict.subject = format!("member {member}");
            let books = books.remove(&member).unwrap_or_default();
            let is_expected = books.len() == usize::from(!self.lost_members.contains(&member));
            check!(verdict, Liveness, is_expected, "it has {} complete records", books.len());
            let Some(&(last_settled, holdings)) = books.first() else { continue };
            let is_same = history.has_state(last_settled, holdings, 0);
            check!(verdict, Balances, is_same, "the books differ from the movements");
            let get_booking = |id| deliveries.get(&(STATEMENT_LATENCY, member, BatchId(id)));
            let bookings = Vec::from_iter((1..=last_settled.0).map(get_booking));
            let is_complete = bookings.is_sorted() && !bookings.contains(&None);
            check!(verdict, OrderedFinality, is_complete, "a batch was booked early or never");
        }
        verdict.subject.clear();
        let has_wrong_clocks = has_majority_clock_fault(records);
        for ((name, _, batch_id), (time_us, _)) in deliveries {
            let Some(result) = self.get_result(batch_id) else { continue };
            verdict.add_latency(name, (time_us / 1000).saturating_sub(result.close_time_ms), 1);
            let lead_ms = result.close_time_ms.saturating_sub(time_us / 1000);
            check!(
                verdict,
                OrderedFinality,
                has_wrong_clocks || lead_ms <= MAX_CLOCK_LEAD_MS,
                "the close of batch {batch_id} is {lead_ms} ms ahead of the correct time"
            );
        }
    }
}
