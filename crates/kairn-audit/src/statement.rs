//! Checks one member's certified statement against its trades, account and authorisations.

use kairn_protocol::{
    AssetAmount, AssetId, BacklogSummary, Capability, Certificate, Digest, Event, MemberId,
    Position, RollReason, Statement, StatementTransfer, decode,
};

use crate::{
    ViolationKind,
    account::{Account, iter_debits, net_trades, sum_by_asset},
    pending::{FrozenBatch, MemberCall, PendingTrade, get_parties},
    transfers::get_sort_key,
    violation::{Check, find_mismatch, require},
};

/// What a batch does to one member.
pub(crate) struct MemberOutcome {
    /// The member's rolled trades, as indexes into the batch, with the reasons that it was given.
    /// A carried trade that the statement does not list has none.
    pub(crate) rolled: Vec<(u32, Option<RollReason>)>,
    /// The net of the member's settled trades.
    pub(crate) net: Vec<Position>,
    /// In ascending order of [`get_sort_key`].
    pub(crate) transfers: Vec<StatementTransfer>,
    pub(crate) standing_draws: Vec<AssetAmount>,
    /// Whether the member could have settled all its trades that were not withheld.
    pub(crate) was_covered: bool,
    /// The reasons that the member must be given for its own lack of cash, and of securities.
    pub(crate) shortage_reasons: [RollReason; 2],
    pub(crate) salt: Digest,
    pub(crate) backlog: BacklogSummary,
}

impl MemberOutcome {
    pub(crate) fn get_net(&self, asset: AssetId) -> i128 {
        let index = self.net.binary_search_by_key(&asset, |position| position.asset);
        index.map_or(0, |index| self.net[index].net)
    }
}

/// The state at `CloseFunding` that a member's statement must follow from.
pub(crate) struct StatementContext<'a> {
    pub(crate) member: MemberId,
    pub(crate) batch: &'a FrozenBatch,
    pub(crate) call: &'a MemberCall,
    pub(crate) account: &'a Account,
    pub(crate) cancelled: &'a [PendingTrade],
    pub(crate) certificate: &'a Certificate,
}

impl StatementContext<'_> {
    pub(crate) fn check_statement(&self, encoded_event: Option<&[u8]>) -> Check<MemberOutcome> {
        let Self { member, batch, call, account, .. } = *self;
        let Some(Event::Settled(certified)) = encoded_event.map(decode).transpose()? else {
            return Err(ViolationKind::MissingEvent { stream: member.into(), event: "Settled" });
        };
        let statement = certified.open_statement(member)?;

        let rolled = self.resolve_rolled_trades(&statement)?;
        let net = self.net_trades_except(rolled.iter());
        let mut transfers = statement.transfers;
        transfers.sort_unstable_by_key(get_sort_key);
        let transferred = sum_by_asset(transfers.iter().map(|it| (it.asset, it.amount.into())));
        require(transferred == net, ViolationKind::WrongTransfers(member))?;

        let mut standing_draws = Vec::new();
        for (asset, debit) in iter_debits(&net) {
            let amount = self.compute_standing_draw(asset, debit)?;
            standing_draws.extend((amount > 0).then_some(AssetAmount { asset, amount }));
        }
        let balances = net.iter().map(|position| {
            (position.asset, i128::from(account.get_holding(position.asset).balance) + position.net)
        });
        let stated_balances = statement.balances.iter().map(|it| (it.asset, i128::from(it.amount)));
        let cancelled = self.cancelled.iter().map(|pending| &pending.trade);
        let cancelled = cancelled.filter(|trade| get_parties(trade).contains(&member));
        find_mismatch(&[
            ("certificate", certified.certificate == *self.certificate),
            ("close_time_ms", self.certificate.result.close_time_ms == batch.close_time_ms),
            ("call_digest", statement.call_digest == call.digest),
            ("trades_digest", statement.extension.trades_digest == call.trades_digest),
            ("retried", call.is_carrying || statement.retried == call.retried),
            ("balances", stated_balances.eq(balances)),
            ("standing_draws", statement.standing_draws == standing_draws),
            ("cancelled", statement.cancelled.iter().eq(cancelled.map(|trade| trade.number))),
            ("movements_digest", statement.movements_digest == account.movements_digest),
        ])
        .map_err(|field| ViolationKind::WrongStatement { member, field })?;

        let withheld = rolled.iter().filter(|(_, reason)| !reason.is_none_or(is_shortage));
        let was_covered = withheld.clone().count() == rolled.len()
            || iter_debits(&self.net_trades_except(withheld))
                .all(|(asset, debit)| self.compute_standing_draw(asset, debit).is_ok());
        Ok(MemberOutcome {
            rolled,
            net,
            transfers,
            standing_draws,
            was_covered,
            shortage_reasons: [RollReason::OwnCash, RollReason::OwnSecurities]
                .map(|reason| self.refine_shortage(reason, &statement.shortfalls)),
            salt: statement.salt,
            backlog: statement.extension.backlog,
        })
    }

    /// Returns `reason`, unless `shortfalls` show that the member's balances sufficed.
    fn refine_shortage(&self, reason: RollReason, shortfalls: &[(AssetId, u128)]) -> RollReason {
        let is_of_kind = |asset| (asset == AssetId::CASH) == (reason == RollReason::OwnCash);
        let has_kind = shortfalls.iter().any(|(asset, _)| is_of_kind(*asset));
        let mut relevant = shortfalls.iter().filter(|(asset, _)| !has_kind || is_of_kind(*asset));
        let exceeds_balance = |&(asset, shortfall): &(AssetId, u128)| {
            let balance = u128::from(self.account.get_holding(asset).balance);
            shortfall > balance.saturating_sub(self.sum_caps(asset))
        };
        if !self.certificate.result.rules().has(Capability::AuthorisationRollReasons)
            || shortfalls.is_empty()
            || relevant.any(exceeds_balance)
        {
            reason
        } else if self.call.authorisation.is_none() && self.account.is_funding_enabled {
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
        net_trades(self.member, kept.map(|index| &self.batch.trades[*index as usize].trade))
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
        .map_err(|field| ViolationKind::WrongStatement { member: self.member, field })?;
        Ok(rolled)
    }

    /// Returns the part of `debit` that the batch authorisation leaves to the standing cap.
    fn compute_standing_draw(&self, asset: AssetId, debit: u128) -> Check<u64> {
        let (member, holding) = (self.member, self.account.get_holding(asset));
        let available = holding.balance.into();
        require(debit <= available, ViolationKind::Overdraft { member, asset, debit, available })?;
        let batch_cap = self.call.get_batch_cap(asset);
        let standing_draw = (debit as u64).saturating_sub(batch_cap);
        if standing_draw > holding.standing_cap {
            let authorised = self.sum_caps(asset);
            return Err(ViolationKind::UnauthorisedDebit { member, asset, debit, authorised });
        }
        Ok(standing_draw)
    }

    fn sum_caps(&self, asset: AssetId) -> u128 {
        u128::from(self.call.get_batch_cap(asset))
            + u128::from(self.account.get_holding(asset).standing_cap)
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
