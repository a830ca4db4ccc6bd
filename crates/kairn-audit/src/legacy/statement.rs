//! Checks one member's certified statement against its trades, account and authorisations.

use kairn_protocol::{AssetId, BacklogSummary, Capability, Position, RollReason, Statement};

use super::{
    pending::{FrozenBatch, MemberCall},
    pending_trade::PendingTrade,
};
use crate::{
    ViolationKind,
    account::{iter_debits, net_trades},
    parties::get_parties,
    statement::{MemberFunding, Movements},
    violation::{Check, find_mismatch},
};

/// What one member is told about its trades.
pub(crate) struct MemberOutcome {
    /// The member's rolled trades, as indexes into the batch, with the reasons that it was given.
    /// A carried trade that the statement does not list has none.
    pub(crate) rolled: Vec<(u32, Option<RollReason>)>,
    /// Whether the member could have settled all its trades that were not withheld.
    pub(crate) was_covered: bool,
    /// The reasons that the member must be given for its own lack of cash, and of securities.
    pub(crate) shortage_reasons: [RollReason; 2],
    pub(crate) backlog: BacklogSummary,
}

/// The state at `CloseFunding` that a member's statement must follow from.
pub(crate) struct StatementContext<'a> {
    pub(crate) funding: MemberFunding<'a>,
    pub(crate) batch: &'a FrozenBatch,
    pub(crate) call: &'a MemberCall,
    pub(crate) cancelled: &'a [PendingTrade],
}

impl StatementContext<'_> {
    pub(crate) fn check_statement(
        &self,
        encoded_event: Option<&[u8]>,
    ) -> Check<(MemberOutcome, Movements)> {
        let (member, call) = (self.funding.member, self.call);
        let mut statement = self.funding.open_statement(encoded_event)?;
        let rolled = self.resolve_rolled_trades(&statement)?;
        let movements =
            self.funding.check_movements(&mut statement, self.net_trades_except(rolled.iter()))?;
        let cancelled = self.cancelled.iter().map(|pending| &pending.trade);
        let cancelled = cancelled.filter(|trade| get_parties(trade).contains(&member));
        find_mismatch(&[
            ("retried", call.is_carrying || statement.retried == call.retried),
            ("cancelled", statement.cancelled.iter().eq(cancelled.map(|trade| trade.number))),
        ])
        .map_err(|field| ViolationKind::WrongStatement { member, field })?;

        let withheld = rolled.iter().filter(|(_, reason)| !reason.is_none_or(is_shortage));
        let was_covered = withheld.clone().count() == rolled.len()
            || iter_debits(&self.net_trades_except(withheld))
                .all(|(asset, debit)| self.funding.compute_standing_draw(asset, debit).is_ok());
        let outcome = MemberOutcome {
            rolled,
            was_covered,
            shortage_reasons: [RollReason::OwnCash, RollReason::OwnSecurities]
                .map(|reason| self.refine_shortage(reason, &statement.shortfalls)),
            backlog: statement.extension.backlog,
        };
        Ok((outcome, movements))
    }

    /// Returns `reason`, unless `shortfalls` show that the member's balances sufficed.
    fn refine_shortage(&self, reason: RollReason, shortfalls: &[(AssetId, u128)]) -> RollReason {
        let is_of_kind = |asset| (asset == AssetId::CASH) == (reason == RollReason::OwnCash);
        let has_kind = shortfalls.iter().any(|(asset, _)| is_of_kind(*asset));
        let mut relevant = shortfalls.iter().filter(|(asset, _)| !has_kind || is_of_kind(*asset));
        let exceeds_balance = |&(asset, shortfall): &(AssetId, u128)| {
            let balance = u128::from(self.funding.account.get_holding(asset).balance);
            shortfall > balance.saturating_sub(self.funding.sum_caps(asset))
        };
        if !self.funding.certificate.result.rules().has(Capability::AuthorisationRollReasons)
            || shortfalls.is_empty()
            || relevant.any(exceeds_balance)
        {
            reason
        } else if self.funding.get_call().authorisation.is_none()
            && self.funding.account.is_funding_enabled
        {
            RollReason::OwnNoAnswer
        } else {
            RollReason::OwnNotAuthorised
        }
    }

    /// Returns the net of the member's trades without `omitted`, which are in ascending order.
    fn net_trades_except<'a>(
        &self,
        omitted: impl Iterator<Item = &'a (u32, Option<RollReason>)>,
    ) -> Vec<Position> {
        let mut omitted = omitted.map(|(index, _)| index).peekable();
        if omitted.peek().is_none() {
            return self.call.positions.clone();
        }
        let kept =
            self.call.trade_indexes.iter().filter(|index| omitted.next_if_eq(index).is_none());
        net_trades(self.funding.member, kept.map(|index| &self.batch.trades[*index as usize].trade))
    }

    /// Each listed trade must be the member's, in this batch, and listed once.
    fn resolve_rolled_trades(
        &self,
        statement: &Statement,
    ) -> Check<Vec<(u32, Option<RollReason>)>> {
        let mut listed: Vec<_> = statement
            .rolled
            .iter()
            .flat_map(|(reason, set)| set.iter().map(|number| (number, *reason)))
            .collect();
        listed.sort();
        let (mut listed, mut retried) =
            (listed.into_iter().peekable(), statement.retried.iter().peekable());
        let mut rolled = Vec::new();
        for &index in &self.call.trade_indexes {
            let is_earlier = (index as usize) < self.batch.retried_count;
            if !is_earlier && listed.peek().is_none() {
                break;
            }
            let number = self.batch.trades[index as usize].trade.number;
            if is_earlier && retried.next_if_eq(&number).is_none() && self.call.is_carrying {
                rolled.push((index, None));
            } else if let Some((_, reason)) = listed.next_if(|it| it.0 == number) {
                rolled.push((index, Some(reason)));
            }
        }
        find_mismatch(&[
            ("retried", retried.next().is_none()),
            ("rolled", listed.next().is_none()),
        ])
        .map_err(|field| ViolationKind::WrongStatement { member: self.funding.member, field })?;
        Ok(rolled)
    }
}

pub(crate) fn is_own_shortage(reason: RollReason) -> bool {
    use RollReason::{OwnCash, OwnNoAnswer, OwnNotAuthorised, OwnSecurities};
    matches!(reason, OwnCash | OwnSecurities | OwnNoAnswer | OwnNotAuthorised)
}

pub(crate) fn is_shortage(reason: RollReason) -> bool {
    is_own_shortage(reason)
        || matches!(reason, RollReason::CounterpartyCash | RollReason::CounterpartySecurities)
}
