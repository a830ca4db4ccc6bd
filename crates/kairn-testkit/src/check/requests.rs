//! Compares what was sent and answered with what the streams record.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use kairn_protocol::*;
use rayon::prelude::*;

use super::{
    Checker, LatencyNames, Verdict, check, has_majority_clock_fault, hash_trade_id,
    iter_applied_commands,
    replay::{LogPosition, MemberHistory, sum_amounts},
};
use crate::record::{Exchange, Record, compute_checksum};

const ACK_LATENCY: LatencyNames = ["ack_p50_ms", "ack_p99_ms", "ack_max_ms"];

/// What one member asked for, apart from trades.
#[derive(Default)]
struct Requests<'a> {
    /// For each encoded command and outcome: the times answered, less the times recorded.
    surpluses: BTreeMap<Vec<u8>, (i64, &'a Command)>,
    /// For the same keys: the answers that a restore may or may not have abandoned.
    uncertain_counts: BTreeMap<Vec<u8>, i64>,
    outcomes_by_key: HashMap<&'a str, &'a Outcome>,
    deposits: Vec<AssetAmount>,
    decisions: HashSet<(BatchId, u128)>,
    batch_cash_limit: Option<u64>,
    daily_cash_limit: Option<u64>,
    /// See [`Checker::disputed_trades`].
    disputed_trades: HashSet<TradeNumber>,
    /// The requests to stop funding and to resume it, less those recorded.
    switch_surpluses: [i64; 2],
}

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
        for (row, (trade_id, terms)) in trades.iter().enumerate() {
            // Two trades with one id conflict only if they share a party.
            let related = self.trades.find_trades(trade_date, trade_id);
            let mut related = related.filter(|trade| trade.has_party([member, terms.counterparty]));
            let same = related.clone().find(|trade| trade.has_terms(member, *terms));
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
                        ConflictingTerms | ConflictingTermsHeld => {
                            verdict.add_count("conflicts", 1);
                            related.next().is_some() && same.is_none()
                        }
                        DateOutsideWindow => is_expired,
                        MemberSuspended | NoAgreement | AgreementLimitExceeded => {
                            let rejections = &self.histories[member.to_index()].rejections;
                            let logged = rejections.get(&hash_trade_id(trade_date, trade_id));
                            logged.into_iter().flatten().any(|&(position, logged)| {
                                logged == rejection
                                    && self.find_restriction(member, terms.counterparty, position)
                                        == Some(rejection)
                            })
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
                Some(TradeAck::Duplicate(_)) => verdict.add_count("duplicates", 1),
                _ => {}
            }
        }
    }

    /// Returns the rejection that suspensions and agreements allow for a new trade at `position`.
    fn find_restriction(
        &self,
        submitter: MemberId,
        counterparty: MemberId,
        position: LogPosition,
    ) -> Option<TradeRejection> {
        let is_suspended = |party| {
            let change = self.suspensions.iter().rfind(|it| it.0 < position && it.1 == party);
            change.is_some_and(|it| it.2)
        };
        let mut agreements = self.histories[counterparty.to_index()].agreements.iter();
        let agreement = agreements.rfind(|it| it.0 < position && it.1.submitter == submitter);
        let limit = agreement.map(|it| it.1.limit).unwrap_or_default();
        if is_suspended(submitter) || is_suspended(counterparty) {
            Some(TradeRejection::MemberSuspended)
        } else if limit.get_mode().is_none() {
            Some(TradeRejection::NoAgreement)
        } else {
            limit.get_value().map(|_| TradeRejection::AgreementLimitExceeded)
        }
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

    /// A recovery blocks exactly the withdrawals that precede its `AllowWithdrawals`.
    fn check_recovery_withdrawals(&self, verdict: &mut Verdict) {
        let allowances = iter_applied_commands(&self.network_events)
            .filter(|(_, command)| matches!(command, Command::AllowWithdrawals));
        let allowances = Vec::from_iter(allowances.map(|(position, _)| position));
        for &(reset_index, position, is_blocked) in
            self.histories.iter().flat_map(|history| &history.recovery_withdrawals)
        {
            let is_allowed = allowances.iter().any(|it| ((reset_index, 0)..position).contains(it));
            let name = if is_blocked { "withdrawals_blocked" } else { "withdrawals_allowed" };
            verdict.add_count(name, 1);
            check!(
                verdict,
                Authorisation,
                is_blocked != is_allowed,
                "the withdrawal at {position:?} has is_blocked {is_blocked}, but is_allowed {is_allowed}"
            );
        }
    }

    pub(super) fn check_commands(&self, records: &[Record], verdict: &mut Verdict) {
        self.check_recovery_withdrawals(verdict);
        let mut requests = HashMap::<MemberId, Requests>::new();
        let (mut deposits, mut references) = (Vec::new(), HashSet::new());
        let has_wrong_clocks = has_majority_clock_fault(records);
        for record in records {
            match &record.exchange {
                &Exchange::FundingDecision { member, batch_id, checksum } => {
                    requests.entry(member).or_default().decisions.insert((batch_id, checksum));
                }
                &Exchange::FundingLimits { member, batch_cash, daily_cash } => {
                    let requests = requests.entry(member).or_default();
                    requests.batch_cash_limit = batch_cash;
                    requests.daily_cash_limit = daily_cash.filter(|_| !has_wrong_clocks);
                }
                &Exchange::FundingSwitch { member, is_enabled } => {
                    requests.entry(member).or_default().switch_surpluses
                        [usize::from(is_enabled)] += 1;
                }
                Exchange::Command { member: Some(member), key, command, outcome } => {
                    let requests = requests.entry(*member).or_default();
                    match key.as_ref().and_then(|key| requests.outcomes_by_key.insert(key, outcome))
                    {
                        None => requests.count_command(command, outcome, 1),
                        Some(first) => check!(
                            verdict,
                            CommandsOnce,
                            first == outcome,
                            "member {member}: {command:?} got {first:?}, and its repeat {outcome:?}"
                        ),
                    }
                }
                Exchange::UncertainCommand { member, command, outcome } => {
                    verdict.add_count("uncertain_commands", 1);
                    let counts = &mut requests.entry(*member).or_default().uncertain_counts;
                    *counts.entry(encode(&(command, outcome))).or_default() += 1;
                }
                Exchange::Command { command: Command::Deposit(rows), .. } => deposits.extend(rows),
                Exchange::Command { command: Command::DepositOnce(rows), .. } => {
                    for row in rows {
                        match references.insert(&row.reference) {
                            true => deposits.push(&row.deposit),
                            false => verdict.add_count("repeated_deposits", 1),
                        }
                    }
                }
                _ => {}
            }
        }
        for &Deposit { member, asset, amount } in deposits {
            requests.entry(member).or_default().deposits.push(AssetAmount { asset, amount });
        }
        for &(member, number) in &*self.disputed_trades.lock() {
            requests.entry(member).or_default().disputed_trades.insert(number);
        }
        for (member, history) in (0..).map(MemberId).zip(&self.histories) {
            verdict.subject = format!("member {member}");
            let is_lost = self.lost_members.contains(&member);
            requests.remove(&member).unwrap_or_default().check_history(history, is_lost, verdict);
        }
        verdict.subject.clear();
    }
}

impl<'a> Requests<'a> {
    fn count_command(&mut self, command: &'a Command, outcome: &Outcome, count: i64) {
        self.surpluses.entry(encode(&(command, outcome))).or_insert((0, command)).0 += count;
    }

    /// If the record `is_lost`, wholly or in part, the history may have commands that it lacks.
    fn check_history(mut self, history: &'a MemberHistory, is_lost: bool, verdict: &mut Verdict) {
        let is_same = sum_amounts(&history.deposits) == sum_amounts(&self.deposits);
        check!(verdict, CommandsOnce, is_same, "other deposits were credited than sent");
        // A node repeats a stop from before its first epoch, because earlier rules do not remember it.
        let early_commands =
            history.commands.iter().take_while(|it| !matches!(it.0, Command::ClaimEpoch { .. }));
        let early_switch =
            early_commands.filter(|it| matches!(it.0, Command::ReportFundingEnabled { .. })).last();
        self.switch_surpluses[0] += i64::from(matches!(
            early_switch,
            Some((Command::ReportFundingEnabled { is_enabled: false }, ..))
        ));
        for (command, outcome, has_key) in &history.commands {
            match command {
                // A node sends these by itself.
                Command::ReportReady
                | Command::Fence
                | Command::ClaimEpoch { .. }
                | Command::ReportRules { .. } => {}
                _ if matches!(outcome, Outcome::Rejected(Rejection::RequestRepeated { .. })) => {}
                // It is no answer to its key, so the member repeats it.
                Command::Withdraw(_)
                    if *has_key && *outcome == Outcome::Rejected(Rejection::WithdrawalsBlocked) => {
                }
                // A node sends this by itself while a conflicting row is queued.
                Command::Instruct { instruction: Instruction::Hold, trades } if !has_key => {
                    verdict.add_count("queued_conflict_holds", 1);
                    let is_disputed = !trades.is_empty()
                        && (is_lost || trades.iter().all(|it| self.disputed_trades.contains(it)));
                    check!(
                        verdict,
                        CommandsOnce,
                        is_disputed,
                        "{command:?} has no conflicting row"
                    );
                }
                Command::AuthoriseBatch(_) | Command::ReportFundingEnabled { .. } if is_lost => {}
                Command::AuthoriseBatch(granted) => {
                    let checksum = compute_checksum(&(granted.cash_cap, &granted.delivery_caps));
                    let is_decided = self.decisions.contains(&(granted.batch_id, checksum))
                        || Some(granted.cash_cap) <= self.batch_cash_limit
                            && granted.delivery_caps.is_empty();
                    check!(verdict, Authorisation, is_decided, "it never decided on {granted:?}");
                }
                &Command::ReportFundingEnabled { is_enabled } => {
                    let surplus = &mut self.switch_surpluses[usize::from(is_enabled)];
                    *surplus -= i64::from(matches!(outcome, Outcome::Applied(_)));
                    check!(verdict, CommandsOnce, *surplus >= 0, "it did not request {command:?}");
                }
                _ => self.count_command(command, outcome, -1),
            }
        }
        for (encoded, (surplus, command)) in self.surpluses {
            let uncertain_count = self.uncertain_counts.get(&encoded).copied().unwrap_or(0);
            check!(
                verdict,
                CommandsOnce,
                (-uncertain_count..=0).contains(&surplus) || is_lost && surplus < 0,
                "answers less records is {surplus} for {command:?}"
            );
        }
        let limit = self.daily_cash_limit.map_or(i128::MAX, i128::from);
        let debits = &history.daily_cash_debits;
        check!(
            verdict,
            Authorisation,
            debits.values().all(|debit| *debit <= limit),
            "the debits {debits:?} exceed daily_cash_limit {limit}"
        );
    }
}
