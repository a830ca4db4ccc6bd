//! Compares the commands that were sent, and their answers, with what the streams record.

use std::collections::{BTreeMap, HashMap, HashSet};

use kairn_protocol::*;

use super::{
    Checker, Verdict, check, has_majority_clock_fault, iter_applied_commands,
    stream::{HistoryCommand, MemberHistory, sum_amounts},
};
use crate::record::{Exchange, Record, compute_checksum};

/// What one member asked for, apart from trades.
#[derive(Default)]
struct Requests<'a> {
    /// For each encoded command and outcome: the times answered, less the times recorded.
    surpluses: BTreeMap<Vec<u8>, (i64, &'a Command)>,
    /// For the same keys: the answers that a restore may or may not have abandoned.
    uncertain_counts: BTreeMap<Vec<u8>, i64>,
    /// The ids that the member's instructions named, by the number of their trade.
    instructed_ids: HashMap<TradeNumber, TradeReference>,
    outcomes_by_key: HashMap<&'a str, &'a Outcome>,
    deposits: Vec<AssetAmount>,
    decisions: HashSet<(BatchId, u128)>,
    batch_cash_limit: Option<u64>,
    daily_cash_limit: Option<u64>,
    /// See [`Checker::disputed_trades`].
    disputed_trades: HashSet<TradeNumber>,
    /// The requests to stop funding and to resume it, less those recorded.
    switch_surpluses: [i64; 2],
    /// By the digest of each idempotency key: when its request was first sent, and first answered.
    periods_us: HashMap<Digest, (u64, u64)>,
}

impl Checker<'_> {
    /// A recovery blocks exactly the withdrawals that precede its `AllowWithdrawals`.
    fn check_recovery_withdrawals(&self, verdict: &mut Verdict) {
        let allowances = iter_applied_commands(&self.network_events)
            .filter(|(_, command)| matches!(command, Command::AllowWithdrawals));
        let allowances = Vec::from_iter(allowances.map(|(position, _)| position));
        for &(reset_index, position, is_blocked) in
            self.histories.iter().flat_map(|history| &history.recovery_withdrawals)
        {
            let is_allowed = reset_index == 0
                || allowances.iter().any(|it| ((reset_index, 0)..position).contains(it));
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
        // Answers and the history must be encoded with the same `instructed_ids`, so those come first.
        for record in records {
            if let Exchange::Command { member: Some(member), command, .. } = &record.exchange
                && let Command::InstructTrades(items) = command
                && let [(id @ TradeReference::Id(date, trade_id), _)] = items[..]
            {
                let trades = self.trades.find_trades(date, &trade_id);
                let own = trades.filter(|trade| trade.has_party([*member; 2]));
                let ids = &mut requests.entry(*member).or_default().instructed_ids;
                ids.extend(own.map(|trade| (trade.number, id)));
            }
        }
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
                    if let Some(key) = key {
                        requests.add_period(key, record.start_us, record.end_us);
                    }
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
                Exchange::UncertainRequest { member, key } => {
                    requests.entry(*member).or_default().add_period(key, record.start_us, u64::MAX);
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
    fn add_period(&mut self, key: &str, start_us: u64, end_us: u64) {
        let digest = RequestKey::new(key.as_bytes(), &()).key;
        let period = self.periods_us.entry(digest).or_insert((start_us, end_us));
        *period = (period.0.min(start_us), period.1.min(end_us));
    }

    fn count_command(&mut self, command: &'a Command, outcome: &Outcome, count: i64) {
        self.surpluses.entry(self.encode_answer(command, outcome)).or_insert((0, command)).0 +=
            count;
    }

    /// Undoes what a node adds to an instruction; see [`crate::member::build_instruction`].
    fn encode_answer(&self, command: &Command, outcome: &Outcome) -> Vec<u8> {
        let Command::InstructTrades(items) = command else { return encode(&(command, outcome)) };
        let mut items = items.clone();
        for (reference, instruction) in &mut items {
            if let TradeReference::Number(number) = reference {
                *reference = self.instructed_ids.get(number).copied().unwrap_or(*reference);
            }
            if let TradeInstruction::Release { accepted_terms } = instruction {
                *accepted_terms = None;
            }
        }
        encode(&(Command::InstructTrades(items), outcome))
    }

    /// The ledger keeps the highest version of each setting. So a delayed request never overrides a later
    /// one, provided that a request has a higher version than all that were answered before it was sent.
    fn check_versions(&self, history: &MemberHistory, verdict: &mut Verdict) {
        let executed = history.commands.iter().filter(|it| {
            matches!(it.outcome, Outcome::Applied(_) | Outcome::Rejected(Rejection::Superseded))
        });
        let requests = executed.filter_map(|it| Some((it, *self.periods_us.get(&it.key?)?)));
        let mut requests = Vec::from_iter(requests);
        requests.sort_by_key(|(request, _)| request.version);
        let mut last_start_us = 0;
        for (HistoryCommand { command, version, .. }, (start_us, end_us)) in requests {
            check!(
                verdict,
                CommandsOnce,
                end_us >= last_start_us,
                "{command:?} was answered at {end_us} us with version {version}, but a request of \
                 {last_start_us} us has a lower one"
            );
            last_start_us = last_start_us.max(start_us);
        }
    }

    /// If the record `is_lost`, wholly or in part, the history may have commands that it lacks.
    fn check_history(mut self, history: &'a MemberHistory, is_lost: bool, verdict: &mut Verdict) {
        self.check_versions(history, verdict);
        let is_same = sum_amounts(&history.deposits) == sum_amounts(&self.deposits);
        check!(verdict, CommandsOnce, is_same, "other deposits were credited than sent");
        for HistoryCommand { command, outcome, key, .. } in &history.commands {
            let has_key = key.is_some();
            match command {
                // A node sends these by itself.
                Command::ReportReady | Command::ClaimEpoch { .. } | Command::ReportRules { .. } => {
                }
                // A standby's request for a renewal of the lease, and that renewal.
                Command::Authorise(items) if items.is_empty() && !has_key => {}
                Command::InstructTrades(items) if items.is_empty() && !has_key => {}
                _ if matches!(
                    outcome,
                    Outcome::Rejected(
                        Rejection::RequestRepeated { .. } | Rejection::WrongHistoryEpoch
                    )
                ) => {}
                // It is no answer to its key, so the member repeats it.
                Command::Withdraw(_)
                    if has_key && *outcome == Outcome::Rejected(Rejection::WithdrawalsBlocked) => {}
                // A node sends this by itself while a conflicting row is queued.
                Command::InstructTrades(items)
                    if !has_key && items.iter().all(|it| it.1 == TradeInstruction::Dispute) =>
                {
                    verdict.add_count("queued_conflict_holds", 1);
                    let is_disputed = |(reference, _): &(TradeReference, _)| matches!(reference, TradeReference::Number(it) if self.disputed_trades.contains(it));
                    let is_disputed =
                        !items.is_empty() && (is_lost || items.iter().all(is_disputed));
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
