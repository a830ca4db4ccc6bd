//! Checks that covered trades were not left waiting, from rules 4.
//!
//! Every exclusion must follow from the frozen trades. A trade may roll for lack of cover only if a party
//! was excluded and, with readmission, only if it does not fit in the cover that the batch left.

use kairn_protocol::{AssetId, BatchReport, Exclusion, MemberId, Trade};

use super::{close::Roll, pending::FrozenBatch};
use crate::{
    Auditor, ViolationKind,
    funding::{CLOSING_ROUND, FundingBatch, NO_ROUND, list_exclusion_rounds},
    parties::get_parties,
    statement::Movements,
    violation::{Check, require},
};

/// The ledger may stop looking for covered trades after this many visits, and `VISITS_PER_TRADE` more
/// for each trade of the batch, except a carried one that was withheld after the `Freeze`.
const BASE_VISIT_LIMIT: u64 = 1 << 22;
const VISITS_PER_TRADE: u64 = 4;
const JOB_TRADES: usize = 1 << 16;

impl Auditor {
    /// `rolls` is by index in `batch`, and `movements` by member.
    pub(crate) fn check_covered_trades_settled(
        &self,
        (batch, funding): (&FrozenBatch, &FundingBatch),
        rolls: &[Option<Roll>],
        movements: &[Movements],
        report: &BatchReport,
    ) -> Check {
        let rounds = list_exclusion_rounds(&report.exclusions, batch.calls.len())?;
        self.workers.try_map_items(&report.exclusions, |exclusion| {
            self.check_exclusion((batch, funding), rolls, &rounds, exclusion)
        })?;

        let carried_rolls = rolls[..batch.retried_count].iter().flatten();
        let withheld_count = carried_rolls.filter(|roll| !roll.is_for_cover()).count();
        let visit_limit =
            BASE_VISIT_LIMIT + VISITS_PER_TRADE * (batch.trades.len() - withheld_count) as u64;
        let is_search_complete = self.directory.parameters.is_readmission_enabled
            && report.counts.readmission_trade_visits < visit_limit;
        let get_unused_cover = |member: MemberId, asset| {
            self.get_cover(funding, member, asset) + movements[member.to_index()].get_net(asset)
        };
        let check_rolled_trade = |trade: &Trade| {
            let has_excluded_party =
                get_parties(trade).iter().any(|party| rounds[party.to_index()] != NO_ROUND);
            require(has_excluded_party, ViolationKind::SurvivorTradeRolled(trade.number))?;
            let is_covered = is_search_complete
                && get_unused_cover(trade.buyer, AssetId::CASH) >= trade.amount.into()
                && get_unused_cover(trade.seller, trade.instrument) >= trade.quantity.into();
            require(!is_covered, ViolationKind::CoveredTradeRolled(trade.number))
        };
        let jobs = batch.trades.chunks(JOB_TRADES).zip(rolls.chunks(JOB_TRADES));
        self.workers.try_map_items(jobs, |(trades, rolls)| {
            let pairs = trades.iter().zip(rolls);
            let mut uncovered = pairs.filter(|(_, roll)| roll.is_some_and(Roll::is_for_cover));
            uncovered.try_for_each(|(pending, _)| check_rolled_trade(&pending.trade))
        })?;
        Ok(())
    }

    /// Checks that the member was short without the members of earlier `rounds`.
    fn check_exclusion(
        &self,
        (batch, funding): (&FrozenBatch, &FundingBatch),
        rolls: &[Option<Roll>],
        rounds: &[u32],
        exclusion: &Exclusion,
    ) -> Check {
        let Exclusion { member, round, asset, shortfall } = *exclusion;
        let mut debits = vec![0i128; rounds.len()];
        for index in batch.calls[member.to_index()].trade_indexes.iter().map(|it| *it as usize) {
            let trade = &batch.trades[index].trade;
            let buyer_debit = match asset {
                _ if !rolls[index].is_none_or(Roll::is_for_cover) => continue,
                AssetId::CASH => i128::from(trade.amount),
                _ if asset == trade.instrument => -i128::from(trade.quantity),
                _ => continue,
            };
            debits[trade.to_terms(member).counterparty.to_index()] +=
                if trade.buyer == member { buyer_debit } else { -buyer_debit };
        }
        let debits = debits.into_iter().zip(rounds).filter(|(debit, other_round)| match round {
            CLOSING_ROUND => *debit > 0,
            _ => **other_round >= round,
        });
        let debit: i128 = debits.map(|(debit, _)| debit).sum();
        let is_justified = shortfall > 0
            && u128::try_from(debit - self.get_cover(funding, member, asset))
                .is_ok_and(|actual| actual == shortfall || (round == CLOSING_ROUND && actual > 0))
            && (round == 1 || rounds.contains(&(round - 1)));
        require(is_justified, ViolationKind::UnjustifiedExclusion(member))
    }
}
