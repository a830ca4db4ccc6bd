//! Checks exclusion, and the rules of the close in `docs/settlement.md`, without repeating its search.

use kairn_protocol::{BatchReport, Exclusion, MemberId, Trade};

use super::{backlog::Leg, book_trade::TradeState, priority::Selection};
use crate::{
    Auditor, ViolationKind,
    funding::{CLOSING_ROUND, FundingBatch, NO_ROUND, list_exclusion_rounds},
    parties::{get_parties, iter_member_ids},
    statement::Movements,
    violation::{Check, require},
};

/// Returns the net debit of `legs` to the members that `rounds` has not excluded before `round`.
fn sum_debit(legs: &[Leg], rounds: &[u32], round: u32) -> i128 {
    let remaining = legs.iter().filter(|((_, other), _)| rounds[other.to_index()] >= round);
    remaining.map(|(_, debit)| debit).sum()
}

fn sum_worst_case(legs: &[Leg]) -> i128 {
    legs.iter().map(|(_, debit)| (*debit).max(0)).sum()
}

impl Auditor {
    /// Checks that each round excluded exactly the members that were short, and returns each member's round.
    /// `joined` is by member. The backlog must not have the batch's changes yet.
    pub(super) fn check_exclusions(
        &self,
        batch: &FundingBatch,
        joined: &[Vec<Trade>],
        exclusions: &[Exclusion],
    ) -> Check<Vec<u32>> {
        let rounds = list_exclusion_rounds(exclusions, joined.len())?;
        let list_legs = |member: MemberId, asset| {
            self.book.backlog.list_legs(member, &joined[member.to_index()], asset)
        };
        self.workers.try_map_items(
            exclusions,
            |&Exclusion { member, round, asset, shortfall }| {
                let legs = list_legs(member, Some(asset));
                let debit = if round == CLOSING_ROUND {
                    sum_worst_case(&legs)
                } else {
                    sum_debit(&legs, &rounds, round)
                };
                let is_justified = shortfall > 0
                    && u128::try_from(debit - self.get_cover(batch, member, asset))
                        == Ok(shortfall)
                    && (round == 1 || rounds.contains(&(round - 1)));
                require(is_justified, ViolationKind::UnjustifiedExclusion(member))
            },
        )?;

        let last_round = exclusions.iter().map(|exclusion| exclusion.round).max().unwrap_or(0);
        let tested = iter_member_ids(joined.len()).zip(&rounds).filter(|(_, round)| **round > 1);
        self.workers.try_map_items(tested, |(member, &own_round)| {
            let legs = list_legs(member, None);
            let is_short = legs.chunk_by(|left, right| left.0.0 == right.0.0).any(|legs| {
                let cover = self.get_cover(batch, member, legs[0].0.0);
                let mut passed_rounds = 1..own_round.min(last_round + 2);
                sum_worst_case(legs) > cover
                    && (own_round == NO_ROUND && last_round == CLOSING_ROUND
                        || passed_rounds.any(|round| sum_debit(legs, &rounds, round) > cover))
            });
            require(!is_short, ViolationKind::MissingExclusion(member))
        })?;
        Ok(rounds)
    }

    /// The backlog must have the batch's changes, and the accounts not yet.
    pub(super) fn check_selection(
        &self,
        batch: &FundingBatch,
        rounds: &[u32],
        settled: &[Trade],
        movements: &[Movements],
        report: &BatchReport,
    ) -> Check {
        let is_excluded = |member: MemberId| rounds[member.to_index()] != NO_ROUND;
        if let Some(parties) =
            self.book.backlog.iter_pairs().find(|it| !it.iter().copied().any(is_excluded))
        {
            let waiting =
                self.book.trades.values().filter(|it| matches!(it.state, TradeState::Waiting(_)));
            let numbers =
                waiting.filter(|it| get_parties(&it.trade) == parties).map(|it| it.trade.number);
            return Err(ViolationKind::SurvivorTradeRolled(
                numbers.min().expect("the pair has a trade"),
            ));
        }

        let members = iter_member_ids(rounds.len()).zip(&batch.calls).zip(&self.accounts);
        let stays_out = Vec::from_iter(members.map(|((member, call), account)| {
            is_excluded(member)
                && !(self.directory.parameters.is_readmission_enabled
                    && (call.authorisation.is_some() || account.has_standing_cap()))
        }));
        let selection = Selection { auditor: self, batch, rounds, stays_out, settled, movements };
        if let Some(trade) = settled.iter().find(|trade| selection.has_party_out(trade)) {
            return Err(ViolationKind::WrongReadmission(trade.number));
        }
        if !report.is_unfinished {
            self.workers
                .try_map_items(selection.iter_debtors(), |it| selection.check_blockers(it))?;
            selection.check_delivery_order()?;
        }
        selection.check_overdue_trades()
    }
}
