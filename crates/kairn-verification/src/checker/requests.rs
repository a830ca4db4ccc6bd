//! Compares what was sent and answered with what the streams record.

use std::collections::{BTreeMap, HashMap, HashSet};

use kairn_protocol::{
    AssetAmount, Command, MemberId, Outcome, Trade, TradeAck, TradeId, TradeNumber, TradeRejection,
    TradeStatus, encode,
};

use super::{
    member::{MemberHistory, sum_amounts},
    verdict::{Verdict, check},
};
use crate::{Exchange, Record};

/// A trade that its submitter's stream records as accepted.
pub struct AcceptedTrade {
    pub trade: Trade,
    pub final_status: TradeStatus,
    /// When the recorder first got its number.
    pub acknowledged_us: u64,
    was_sent: bool,
    was_answered_as_new: bool,
}

fn index_trades(
    histories: &[MemberHistory],
    verdict: &mut Verdict,
) -> HashMap<TradeId, AcceptedTrade> {
    let trade_count = histories.iter().map(|history| history.accepted.len()).sum();
    let (mut trades, mut numbers) = (HashMap::with_capacity(trade_count), Vec::new());
    for &(trade_id, trade) in histories.iter().flat_map(|history| &history.accepted) {
        let buyer = histories.get(trade.buyer.to_index());
        let status = buyer.and_then(|buyer| buyer.final_statuses.get(&trade.number));
        let accepted = AcceptedTrade {
            trade,
            final_status: status.copied().unwrap_or(TradeStatus::Pending),
            acknowledged_us: u64::MAX,
            was_sent: false,
            was_answered_as_new: false,
        };
        check!(
            verdict,
            ExactlyOnce,
            trades.insert(trade_id, accepted).is_none(),
            "trade id {trade_id} was accepted twice"
        );
        numbers.push(trade.number);
    }
    numbers.sort_unstable();
    for batch in numbers.chunk_by(|left, right| left.batch_id() == right.batch_id()) {
        let is_consecutive =
            batch.iter().map(|number| number.index_in_batch()).eq(0..batch.len() as u32);
        check!(
            verdict,
            ExactlyOnce,
            is_consecutive,
            "batch {}: its trade numbers have a gap or a repeat",
            batch[0].batch_id()
        );
    }
    verdict.add_count("trades_accepted", trade_count as u64);
    trades
}

pub fn check_trades(
    records: &[Record],
    histories: &[MemberHistory],
    verdict: &mut Verdict,
) -> HashMap<TradeId, AcceptedTrade> {
    let mut accepted_trades = index_trades(histories, verdict);
    let mut latencies_us = Vec::new();
    for record in records {
        let Exchange::Trades { member, replica, trades, answer, .. } = &record.exchange else {
            continue;
        };
        let acks = answer.as_deref().unwrap_or_default();
        if replica.is_some() {
            verdict.add_count(
                if answer.is_ok() { "probe_trades_applied" } else { "probe_trades_failed" },
                1,
            );
        } else {
            check!(
                verdict,
                Liveness,
                acks.len() == trades.len(),
                "member {member}: trades got {answer:?}"
            );
            latencies_us.extend(trades.iter().map(|_| record.end_us - record.start_us));
        }
        for (index, (trade_id, terms)) in trades.iter().enumerate() {
            let accepted = accepted_trades.get_mut(trade_id);
            let recorded = accepted.as_ref().map(|accepted| accepted.trade);
            let number = recorded.map_or(TradeNumber(0), |trade| trade.number);
            let has_same_terms = recorded == Some(terms.to_trade(*member, number));
            let ack = acks.get(index).copied();
            let is_consistent = match ack {
                None => true,
                Some(TradeAck::Accepted(answered) | TradeAck::Duplicate(answered)) => {
                    has_same_terms && answered == number
                }
                Some(TradeAck::Rejected(TradeRejection::ConflictingTerms)) => {
                    verdict.add_count("conflicts", 1);
                    recorded.is_some() && !has_same_terms
                }
                // The workload sends no other invalid trade.
                Some(TradeAck::Rejected(_)) => false,
            };
            check!(
                verdict,
                TradeDurability,
                is_consistent,
                "member {member}: trade {trade_id} got {ack:?}, but the history has {recorded:?}"
            );
            let Some(accepted) = accepted.filter(|_| has_same_terms) else { continue };
            accepted.was_sent = true;
            match ack {
                // A probe's repeat of the same signed bytes gets the stored outcome.
                Some(TradeAck::Accepted(_)) if replica.is_none() => {
                    let is_first = !std::mem::replace(&mut accepted.was_answered_as_new, true);
                    check!(
                        verdict,
                        ExactlyOnce,
                        is_first,
                        "trade {trade_id} was answered as new twice"
                    );
                }
                Some(TradeAck::Duplicate(_)) => verdict.add_count("duplicates", 1),
                Some(_) => {}
                None => continue,
            }
            accepted.acknowledged_us = accepted.acknowledged_us.min(record.end_us);
        }
    }
    for (trade_id, accepted) in &accepted_trades {
        check!(
            verdict,
            TradeDurability,
            accepted.was_sent,
            "trade {trade_id} was accepted but never sent"
        );
        if accepted.acknowledged_us < u64::MAX {
            check!(
                verdict,
                Liveness,
                accepted.final_status != TradeStatus::Pending,
                "trade {trade_id} was acknowledged, and is pending after the drain"
            );
        }
    }
    latencies_us.sort_unstable();
    for (name, percent) in [("ack_p50_ms", 50), ("ack_p99_ms", 99), ("ack_max_ms", 100)] {
        let index = latencies_us.len().saturating_sub(1) * percent / 100;
        verdict.add_count(name, latencies_us.get(index).map_or(0, |latency| latency / 1000));
    }
    accepted_trades
}

pub fn check_commands(records: &[Record], histories: &[MemberHistory], verdict: &mut Verdict) {
    // For each member, command and outcome: the times answered, less the times recorded.
    let mut surpluses = BTreeMap::<(MemberId, Vec<u8>), (i64, &Command)>::new();
    let mut deposits = HashMap::<MemberId, Vec<AssetAmount>>::new();
    let mut decisions = HashSet::new();
    for record in records {
        match &record.exchange {
            Exchange::FundingDecision { member, batch_id, cash_cap } => {
                decisions.insert((*member, *batch_id, *cash_cap));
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
                Command::ReportReady => {}
                Command::AuthoriseBatch(granted) => {
                    let is_decided =
                        decisions.contains(&(member, granted.batch_id, granted.cash_cap));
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
