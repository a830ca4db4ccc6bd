//! Compares what was sent and answered with what the streams record.

use std::collections::{BTreeMap, HashMap, HashSet};

use kairn_protocol::{
    AssetAmount, Command, MemberId, Outcome, TradeAck, TradeRejection, TradeStatus, encode,
};
use rayon::prelude::*;

use super::{
    member::MemberHistory,
    sums::sum_amounts,
    trade_index::TradeIndex,
    verdict::{Verdict, check},
};
use crate::verification::{Exchange, Record};

/// Checks the answers in `record` if it holds trades, and marks those trades in `index` as sent.
pub fn check_submission(record: &Record, index: &TradeIndex, verdict: &mut Verdict) {
    let Exchange::Trades { member, replica, trades, answer, .. } = &record.exchange else { return };
    let acks = answer.as_deref().unwrap_or_default();
    if replica.is_some() {
        let name = if answer.is_ok() { "probe_trades_applied" } else { "probe_trades_failed" };
        verdict.add_count(name, 1);
    } else {
        let is_answered = acks.len() == trades.len();
        check!(verdict, Liveness, is_answered, "member {member}: trades got {answer:?}");
        let latency_ms = record.end_us.saturating_sub(record.start_us) / 1000;
        verdict.add_latency(
            ["ack_p50_ms", "ack_p99_ms", "ack_max_ms"],
            latency_ms,
            trades.len() as u64,
        );
    }
    for (row, (trade_id, terms)) in trades.iter().enumerate() {
        let accepted = index.find_trade(trade_id);
        let same = accepted.filter(|accepted| accepted.has_terms(*member, *terms));
        let ack = acks.get(row).copied();
        let is_consistent = match ack {
            None => true,
            Some(TradeAck::Accepted(number) | TradeAck::Duplicate(number)) => {
                same.is_some_and(|accepted| accepted.number == number)
            }
            Some(TradeAck::Rejected(TradeRejection::ConflictingTerms)) => {
                verdict.add_count("conflicts", 1);
                accepted.is_some() && same.is_none()
            }
            // No workload sends another invalid trade.
            Some(TradeAck::Rejected(_)) => false,
        };
        check!(
            verdict,
            TradeDurability,
            is_consistent,
            "member {member}: trade {trade_id} got {ack:?}, but the history has number {:?}, with {} terms",
            accepted.map(|accepted| accepted.number),
            if same.is_some() { "the same" } else { "no such" }
        );
        let Some(accepted) = same else { continue };
        accepted.mark_sent(ack.map(|_| record.end_us));
        match ack {
            // A probe's repeat of the same signed bytes gets the stored outcome.
            Some(TradeAck::Accepted(_)) if replica.is_none() => {
                let is_first = accepted.mark_answered_as_new();
                check!(
                    verdict,
                    ExactlyOnce,
                    is_first,
                    "trade {trade_id} was answered as new twice"
                );
            }
            Some(TradeAck::Duplicate(_)) => verdict.add_count("duplicates", 1),
            _ => {}
        }
    }
}

/// Checks every accepted trade, after [`check_submission`] has seen every record.
pub fn check_accepted_trades(index: &TradeIndex, is_drained: bool, verdict: &mut Verdict) {
    let verdicts = index.shards.par_iter().map(|shard| {
        let mut verdict = Verdict::default();
        for accepted in shard {
            let number = accepted.number;
            check!(
                verdict,
                TradeDurability,
                accepted.was_sent(),
                "trade {number} was accepted but never sent"
            );
            let is_pending = accepted.get_final_status() == TradeStatus::Pending;
            verdict.add_count("trades_pending", is_pending.into());
            if is_drained && accepted.get_acknowledged_us().is_some() {
                check!(
                    verdict,
                    Liveness,
                    !is_pending,
                    "trade {number} was acknowledged, and is pending after the drain"
                );
            }
        }
        verdict
    });
    verdict.merge_all(verdicts);
}

pub fn check_commands(records: &[&Record], histories: &[MemberHistory], verdict: &mut Verdict) {
    // For each member, command and outcome: the times answered, less the times recorded.
    let mut surpluses = BTreeMap::<(MemberId, Vec<u8>), (i64, &Command)>::new();
    let mut deposits = HashMap::<MemberId, Vec<AssetAmount>>::new();
    let mut decisions = HashSet::new();
    for record in records {
        match &record.exchange {
            Exchange::FundingDecision { member, batch_id, cash_cap, delivery_caps } => {
                decisions.insert((*member, *batch_id, *cash_cap, encode(delivery_caps)));
            }
            Exchange::Command { member, command, answer } => {
                check!(verdict, Liveness, answer.is_ok(), "{answer:?} for {command:?}");
                match (member, &**command, answer) {
                    (Some(member), command, Ok(answer)) => {
                        let outcome =
                            answer.clone().map_or_else(Outcome::Rejected, Outcome::Applied);
                        surpluses
                            .entry((*member, encode(&(command, outcome))))
                            .or_insert((0, command))
                            .0 += 1;
                    }
                    (None, Command::Deposit(rows), Ok(Ok(_))) => rows.iter().for_each(|row| {
                        let amount = AssetAmount { asset: row.asset, amount: row.amount };
                        deposits.entry(row.member).or_default().push(amount);
                    }),
                    _ => {}
                }
            }
            _ => {}
        }
    }
    for (member, history) in (0..).map(MemberId).zip(histories) {
        let expected = sum_amounts(&deposits.remove(&member).unwrap_or_default());
        check!(
            verdict,
            CommandsOnce,
            sum_amounts(&history.deposits) == expected,
            "member {member}: the deposits credited differ from those that the issuers sent"
        );
        for (command, outcome) in &history.commands {
            match command {
                // A node sends these by itself.
                Command::ReportReady | Command::Fence => {}
                Command::AuthoriseBatch(granted) => {
                    let delivery_caps = encode(&granted.delivery_caps);
                    let is_decided = decisions.contains(&(
                        member,
                        granted.batch_id,
                        granted.cash_cap,
                        delivery_caps,
                    ));
                    check!(
                        verdict,
                        Authorisation,
                        is_decided,
                        "member {member} never decided on {granted:?}"
                    );
                }
                _ => {
                    surpluses
                        .entry((member, encode(&(command, outcome))))
                        .or_insert((0, command))
                        .0 -= 1
                }
            }
        }
    }
    for ((member, _), (surplus, command)) in surpluses {
        check!(
            verdict,
            CommandsOnce,
            surplus == 0,
            "member {member}: answers less records is {surplus} for {command:?}"
        );
    }
}
