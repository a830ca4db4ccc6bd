//! Checks which trades a batch settles at `CloseFunding`, and retires them at `Settle`.

use kairn_protocol::{
    AgreementBacklog, BatchId, BatchReport, Capability, Digest, RollReason, Trade, TradeNumber,
    compute_backlog_digest,
};

use super::{
    pending::FrozenBatch,
    pending_trade::PendingTrade,
    statement::{MemberOutcome, StatementContext, is_own_shortage, is_shortage},
};
use crate::{
    Auditor, BatchSummary, TradeStep, ViolationKind,
    chunk::Streams,
    funding::FundingBatch,
    parties::{get_parties, iter_member_ids},
    statement::Movements,
    transfers::{check_transfers_match, count_transfers},
    violation::{Check, find_mismatch, require},
};

/// What the parties of a trade that rolls were told.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Roll {
    /// The reasons, by party index.
    Listed([RollReason; 2]),
    /// Nothing: the trade is carried, and still lacks cover.
    Unlisted,
}

impl Roll {
    pub(crate) fn is_for_cover(self) -> bool {
        match self {
            Self::Listed(reasons) => reasons.into_iter().all(is_shortage),
            Self::Unlisted => true,
        }
    }
}

/// A batch between `CloseFunding` and `Settle`.
pub(crate) struct ClosedBatch {
    batch: FrozenBatch,
    /// By member id.
    outcomes: Vec<MemberOutcome>,
    /// By index in `batch`. A trade with `None` settles.
    roll_reasons: Vec<Option<Roll>>,
    /// Rolled trades that both parties cancelled, and that end with this batch.
    cancelled: Vec<PendingTrade>,
    batch_salt: Digest,
    transfer_count: u64,
}

impl ClosedBatch {
    pub(crate) fn is_carrying(&self) -> bool {
        self.batch.is_carrying()
    }

    pub(crate) fn get_trades(&self) -> &[PendingTrade] {
        &self.batch.trades
    }

    pub(crate) fn find_rolled_trade(&self, number: TradeNumber) -> Option<&PendingTrade> {
        let index = self.batch.find_trade_index(number)?;
        self.roll_reasons[index].map(|_| &self.batch.trades[index])
    }
}

/// The rolled trades under one agreement.
#[derive(Clone, Copy, Default)]
pub(crate) struct BacklogTotal {
    trade_count: u64,
    value: u128,
    /// Whether the batch that is settling adds or removes one.
    is_changed: bool,
}

impl Auditor {
    /// Returns what the batch does to each member's account.
    pub(crate) fn close_legacy_trades(
        &mut self,
        funding: &FundingBatch,
        report: &BatchReport,
        streams: &Streams,
    ) -> Check<Vec<Movements>> {
        let batch =
            self.legacy.pending.frozen.pop_front().expect("each funding batch has its trades");
        let cancelled = self.take_cancelled_trades();
        let results = self.workers.try_map_items(iter_member_ids(batch.calls.len()), |member| {
            StatementContext {
                funding: self.get_member_funding(funding, member, report),
                batch: &batch,
                call: &batch.calls[member.to_index()],
                cancelled: &cancelled,
            }
            .check_statement(streams.peek_last_event(member.into()))
        })?;
        let (outcomes, movements): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        let batch_salt = self.check_result(funding, &movements, report)?;

        let roll_reasons = self.check_rolled_trades(&batch, &outcomes)?;
        if roll_reasons.iter().any(Option::is_some) {
            self.mark_absent_members(&batch, funding);
        }
        check_transfers_match(&movements, &self.workers)?;
        if report.certificate.result.rules().has(Capability::CarriedBacklog) {
            self.check_covered_trades_settled(
                (&batch, funding),
                &roll_reasons,
                &movements,
                report,
            )?;
        }
        let transfer_count = count_transfers(&movements);
        self.legacy.closed = Some(ClosedBatch {
            batch,
            outcomes,
            roll_reasons,
            cancelled,
            batch_salt,
            transfer_count,
        });
        Ok(movements)
    }

    pub(crate) fn settle_legacy_trades(&mut self, report: &BatchReport) -> Check<BatchSummary> {
        let closed = self.legacy.closed.take().expect("the batch has closed");
        self.trace_outcomes(&closed, report);
        let summary = self.retire_trades(&closed, report);
        self.check_report(&closed, report)?;
        self.legacy.backlog.retain(|_, total| {
            total.is_changed = false;
            total.trade_count > 0
        });
        Ok(summary)
    }

    fn take_cancelled_trades(&mut self) -> Vec<PendingTrade> {
        if self.is_backlog_carried() {
            return Vec::new();
        }
        let cancelled = self.legacy.pending.instructions.iter().filter(|(_, it)| it.is_cancelled());
        let rolled = &mut self.legacy.pending.rolled;
        let numbers = cancelled.map(|(number, _)| *number);
        let is_withdrawn = |PendingTrade { trade, .. }: &PendingTrade| {
            self.legacy.pending.announced[trade.buyer.to_index()]
                .binary_search(&trade.number)
                .is_err()
        };
        let numbers: Vec<_> =
            numbers.filter(|number| rolled.find_trade(*number).is_some_and(is_withdrawn)).collect();
        rolled.take_trades(&numbers).expect("each trade was found")
    }

    /// Checks that both parties were told the same outcome of each trade, and that it was allowed.
    fn check_rolled_trades(
        &self,
        batch: &FrozenBatch,
        outcomes: &[MemberOutcome],
    ) -> Check<Vec<Option<Roll>>> {
        let mut stated = vec![[None; 2]; batch.trades.len()];
        for (member, outcome) in iter_member_ids(outcomes.len()).zip(outcomes) {
            for (index, reason) in &outcome.rolled {
                let party_index = batch.trades[*index as usize].get_party_index(member);
                stated[*index as usize][party_index] = Some(*reason);
            }
        }
        let is_anybody_short = outcomes.iter().any(|outcome| !outcome.was_covered);
        let mut roll_reasons = Vec::with_capacity(stated.len());
        for (PendingTrade { trade, .. }, [for_buyer, for_seller]) in batch.trades.iter().zip(stated)
        {
            let roll = match (for_buyer, for_seller) {
                (None, None) => None,
                (Some(None), Some(None)) => Some(Roll::Unlisted),
                (Some(Some(for_buyer)), Some(Some(for_seller))) => {
                    Some(Roll::Listed([for_buyer, for_seller]))
                }
                _ => return Err(ViolationKind::PartiesDisagree(trade.number)),
            };
            let withholding = self.legacy.pending.find_withholding(trade, &self.directory);
            let is_allowed = match withholding {
                Some(reasons) => roll == Some(Roll::Listed(reasons)),
                None => roll.is_none_or(Roll::is_for_cover),
            };
            require(is_allowed, ViolationKind::WrongWithholding(trade.number))?;
            if withholding.is_none()
                && let Some(roll) = roll
            {
                require(is_anybody_short, ViolationKind::UnjustifiedRoll(trade.number))?;
                if let Roll::Listed(reasons) = roll {
                    check_shortage_reasons(trade, reasons, outcomes)?;
                }
            }
            roll_reasons.push(roll);
        }
        Ok(roll_reasons)
    }

    /// Moves each trade of the batch to the rolled trades, or forgets it.
    fn retire_trades(&mut self, closed: &ClosedBatch, report: &BatchReport) -> BatchSummary {
        let mut summary = BatchSummary::new(report.clone());
        let mut rolled = Vec::new();
        let outcomes = closed.batch.trades.iter().zip(&closed.roll_reasons);
        for (index, (pending, roll_reasons)) in outcomes.enumerate() {
            let (is_new, is_settled) =
                (index >= closed.batch.retried_count, roll_reasons.is_none());
            if is_new {
                summary.count_new_trade(pending.trade.amount, is_settled);
            }
            if is_settled {
                self.forget_trade(pending, !is_new);
                continue;
            }
            rolled.push(*pending);
            if is_new {
                self.add_to_backlog(pending, 1);
            }
        }
        self.legacy.pending.rolled.insert_trades(&rolled);
        if closed.is_carrying() {
            self.legacy.pending.announced.iter_mut().for_each(Vec::clear);
            for PendingTrade { trade, .. } in
                rolled.iter().take_while(|it| it.trade.number.batch_id() < closed.batch.batch_id)
            {
                for party in get_parties(trade) {
                    self.legacy.pending.announced[party.to_index()].push(trade.number);
                }
            }
        }
        closed.cancelled.iter().for_each(|pending| self.forget_trade(pending, true));

        self.summary.cancelled += closed.cancelled.len() as u64;
        self.summary.first_batch_settled += summary.new_settled_count;
        summary
    }

    #[inline]
    fn forget_trade(&mut self, pending: &PendingTrade, is_in_backlog: bool) {
        self.summary.settled += 1;
        self.agreements.remove_trade(pending.get_agreement(), pending.trade.amount);
        if !self.legacy.pending.instructions.is_empty() {
            self.legacy.pending.instructions.remove(&pending.trade.number);
            // An unmatched trade ends only by cancellation, which is an instruction.
            self.legacy.pending.unmatched.remove(&pending.trade.number);
        }
        if is_in_backlog {
            self.add_to_backlog(pending, -1);
        }
    }

    /// Adds the trade if `sign` is 1, or removes it if `sign` is -1.
    fn add_to_backlog(&mut self, pending: &PendingTrade, sign: i64) {
        let total = self.legacy.backlog.entry(pending.get_agreement()).or_default();
        total.trade_count = total.trade_count.strict_add_signed(sign);
        total.value =
            total.value.strict_add_signed(i128::from(sign) * i128::from(pending.trade.amount));
        total.is_changed = true;
        for party in get_parties(&pending.trade) {
            self.accounts[party.to_index()].backlog.add_trade(pending.trade.number, sign);
        }
    }

    fn check_report(&self, closed: &ClosedBatch, report: &BatchReport) -> Check {
        let ClosedBatch { batch, outcomes, roll_reasons, cancelled, batch_salt, transfer_count } =
            closed;
        let BatchReport { certificate, counts, .. } = report;
        for ((member, outcome), account) in
            iter_member_ids(outcomes.len()).zip(outcomes).zip(&self.accounts)
        {
            let expected = certificate
                .result
                .rules()
                .has(Capability::CarriedBacklog)
                .then_some(account.backlog);
            require(
                outcome.backlog == expected.unwrap_or_default(),
                ViolationKind::WrongStatement { member, field: "backlog" },
            )?;
        }
        let lists_changes =
            self.schedule.get_rules(BatchId(batch.batch_id.0 - 1)).has(Capability::CarriedBacklog);
        let mut backlog: Vec<_> = (self.legacy.backlog.iter())
            .filter(
                |(_, total)| if lists_changes { total.is_changed } else { total.trade_count > 0 },
            )
            .map(|(&(submitter, counterparty), &BacklogTotal { trade_count, value, .. })| {
                AgreementBacklog { submitter, counterparty, trade_count, value }
            })
            .collect();
        backlog.sort_unstable_by_key(|agreement| (agreement.submitter, agreement.counterparty));
        let amounts = batch.trades.iter().map(|pending| u128::from(pending.trade.amount));
        let settled = amounts.clone().zip(roll_reasons).filter(|(_, reasons)| reasons.is_none());
        let rolled_count = roll_reasons.iter().flatten().count();
        let backlog_count: u64 = self.legacy.backlog.values().map(|total| total.trade_count).sum();
        find_mismatch(&[
            (
                "backlog_digest",
                certificate.result.backlog_digest == compute_backlog_digest(*batch_salt, &backlog),
            ),
            ("trade_count", counts.trade_count == batch.trades.len() as u64),
            ("retried_count", counts.retried_count == batch.retried_count as u64),
            ("settled_count", counts.settled_count == (batch.trades.len() - rolled_count) as u64),
            ("rolled_count", counts.rolled_count == rolled_count as u64),
            ("cancelled_count", counts.cancelled_count == cancelled.len() as u64),
            ("transfer_count", counts.transfer_count == *transfer_count),
            ("backlog_count", counts.backlog_count == backlog_count),
            ("value", counts.value == amounts.sum::<u128>()),
            ("settled_value", counts.settled_value == settled.map(|(it, _)| it).sum::<u128>()),
        ])
        .map_err(ViolationKind::WrongReport)
    }

    fn trace_outcomes(&mut self, closed: &ClosedBatch, report: &BatchReport) {
        let (log_index, batch_id) = (self.log_position.0, closed.batch.batch_id);
        self.trace.record_trades(log_index, |number| {
            Some(match closed.roll_reasons[closed.batch.find_trade_index(number)?] {
                Some(Roll::Listed([buyer_reason, seller_reason])) => {
                    TradeStep::Rolled { batch_id, buyer_reason, seller_reason }
                }
                Some(Roll::Unlisted) => TradeStep::Carried { batch_id },
                None => TradeStep::build_settled(report, false),
            })
        });
        for pending in &closed.cancelled {
            self.trace.record_trade(log_index, pending.trade.number, || {
                TradeStep::build_settled(report, true)
            });
        }
    }
}

/// Checks that the `reasons` of both parties name the same party and kind of asset, and that the
/// short party is told whether its balance or its authorisation was missing.
fn check_shortage_reasons(
    trade: &Trade,
    reasons: [RollReason; 2],
    outcomes: &[MemberOutcome],
) -> Check {
    let short_index = usize::from(is_own_shortage(reasons[1]));
    let member = get_parties(trade)[short_index];
    let [for_cash, for_securities] = outcomes[member.to_index()].shortage_reasons;
    let actual = reasons[short_index];
    let expected = match reasons[1 - short_index] {
        RollReason::CounterpartyCash if is_own_shortage(actual) => for_cash,
        RollReason::CounterpartySecurities if is_own_shortage(actual) => for_securities,
        _ => return Err(ViolationKind::PartiesDisagree(trade.number)),
    };
    let trade = trade.number;
    require(actual == expected, ViolationKind::WrongRollReason { member, trade, expected, actual })
}
