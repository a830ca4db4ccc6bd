//! Compares the trades that were sent, and their answers, with what the streams record.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kairn_protocol::*;
use rayon::prelude::*;

use super::{Checker, LatencyNames, Verdict, check, hash_trade_id, trade_index::AcceptedTrade};
use crate::record::{Exchange, Record};

const ACK_LATENCY: LatencyNames = ["ack_p50_ms", "ack_p99_ms", "ack_max_ms"];

impl Checker<'_> {
    /// Checks the answers in `record` if it holds trades, and marks those trades as sent.
    pub fn check_submission(&self, record: &Record, verdict: &mut Verdict) {
        let Exchange::Trades { member, replica, trade_date, ref trades, ref answer, .. } =
            record.exchange
        else {
            return;
        };
        let acks = answer.as_deref().unwrap_or_default();
        if replica.is_some() {
            let name = if answer.is_ok() { "probe_trades_applied" } else { "probe_trades_failed" };
            verdict.add_count(name, 1);
        } else if answer.is_ok() {
            let is_answered = acks.len() == trades.len();
            check!(verdict, Liveness, is_answered, "member {member}: trades got {answer:?}");
            let latency_ms = record.end_us.saturating_sub(record.start_us) / 1000;
            verdict.add_latency(ACK_LATENCY, latency_ms, trades.len() as u64);
        }
        let today = TradeDate::from_time_ms(self.genesis.time_ms);
        let is_expired = trade_date.0 + self.genesis.parameters.retention_days < today.0;
        for (row, (trade_id, terms, optional_hash)) in trades.iter().enumerate() {
            // Two trades with one id conflict only if they share a party.
            let related = self.trades.find_trades(trade_date, trade_id);
            let mut related = related.filter(|trade| trade.has_party([member, terms.counterparty]));
            let same =
                related.clone().find(|trade| trade.has_terms(member, *terms, *optional_hash));
            if same.is_none() {
                let received = related
                    .clone()
                    .filter(|it| it.has_party([member; 2]) && it.get_submitter() != member);
                received.for_each(|it| _ = self.disputed_trades.lock().insert((member, it.number)));
            }

            let (ack, mut acknowledged_us) = (acks.get(row).copied(), None);
            let is_consistent = match ack {
                None => true,
                Some(TradeAck::Accepted(number) | TradeAck::Duplicate(number)) => {
                    acknowledged_us = Some(record.end_us);
                    !is_expired && same.is_some_and(|accepted| accepted.number == number)
                }
                Some(TradeAck::Rejected(rejection)) => {
                    use TradeRejection::*;
                    verdict.add_count(&format!("rejected.{rejection:?}"), 1);
                    match rejection {
                        ConflictingTerms => {
                            verdict.add_count("conflicts", 1);
                            related.next().is_some() && same.is_none()
                        }
                        DateOutsideWindow => is_expired,
                        MemberSuspended
                        | NoAgreement
                        | AgreementLimitExceeded
                        | Withdrawn
                        | UnknownPredecessor => {
                            let rejections = &self.histories[member.to_index()].rejections;
                            let logged = rejections.get(&hash_trade_id(trade_date, trade_id));
                            logged.is_some_and(|logged| logged.contains(&rejection))
                        }
                        // No workload sends another invalid trade.
                        _ => false,
                    }
                }
            };
            check!(
                verdict,
                TradeDurability,
                is_consistent,
                "member {member}: trade {trade_id} got {ack:?}, but its number in the history is {:?}",
                same.map(|accepted| accepted.number)
            );
            // A rejection is final, so it does not explain a later acceptance.
            let Some(accepted) = same.filter(|_| !matches!(ack, Some(TradeAck::Rejected(_))))
            else {
                continue;
            };
            accepted.mark_sent(acknowledged_us);
            match ack {
                // A probe's repeat of the same signed bytes gets the stored outcome.
                Some(TradeAck::Accepted(_)) if replica.is_none() => {
                    let is_first = accepted.mark_answered_as_new();
                    check!(verdict, ExactlyOnce, is_first, "{trade_id} was answered as new twice");
                }
                Some(TradeAck::Duplicate(_)) => {
                    verdict.add_count("duplicates", 1);
                    self.check_match(member, accepted, record.end_us, verdict);
                }
                _ => {}
            }
        }
    }

    /// A match that was acknowledged before a `Freeze` precedes it in the log. The auditor then checks
    /// that the trade joins that batch.
    fn check_match(
        &self,
        member: MemberId,
        trade: &AcceptedTrade,
        ack_us: u64,
        verdict: &mut Verdict,
    ) {
        let number = trade.number;
        let late_matches = &self.histories[member.to_index()].late_matches;
        let Some(match_batch) = late_matches.get(&number) else { return };
        let is_timely = match match_batch {
            None => matches!(trade.get_final_status(), TradeStatus::Cancelled(_)),
            Some(batch_id) => {
                let freeze_ms = self.freeze_times_ms.get(batch_id.to_index() - 2);
                freeze_ms.is_none_or(|it| *it <= ack_us / 1000 + self.freeze_lead_ms)
            }
        };
        check!(
            verdict,
            TradeDurability,
            is_timely,
            "the match of trade {number} by member {member} was acknowledged at {ack_us} us, but the \
             batch in which the history has it is {match_batch:?}"
        );
    }

    pub(super) fn check_accepted_trades(&self, is_drained: bool, verdict: &mut Verdict) {
        let pending_count = AtomicU64::new(0);
        verdict.merge_all(self.trades.shards.par_iter().map(|shard| {
            let mut verdict = Verdict::default();
            for accepted in shard {
                let (number, was_sent) = (
                    accepted.number,
                    accepted.was_sent() || self.lost_members.contains(&accepted.get_submitter()),
                );
                check!(
                    verdict,
                    TradeDurability,
                    was_sent,
                    "trade {number} was never sent, or was rejected"
                );
                let is_pending = accepted.get_final_status() == TradeStatus::Pending;
                verdict.add_count("trades_pending", is_pending.into());
                let parties = [accepted.buyer, accepted.seller];
                if is_drained && !parties.iter().any(|party| self.lost_members.contains(party)) {
                    let is_expected =
                        !is_pending || pending_count.fetch_add(1, Relaxed) < self.uncured_count;
                    check!(
                        verdict,
                        Liveness,
                        is_expected,
                        "trade {number} is still pending, and so are {} others",
                        self.uncured_count
                    );
                }
            }
            verdict
        }));
    }
}
