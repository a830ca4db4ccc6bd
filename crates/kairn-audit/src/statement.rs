//! Checks one member's certified statement against its account and its authorisations.

use kairn_protocol::{
    AssetAmount, AssetId, BatchReport, Certificate, Digest, Event, MemberId, Position, Statement,
    StatementTransfer, decode,
};

use crate::{
    Auditor, ViolationKind,
    account::{Account, iter_debits, sum_by_asset},
    funding::{FundingBatch, OpenCall},
    violation::{Check, find_mismatch, require},
};

/// What a batch does to one member's account.
pub(crate) struct Movements {
    /// The net of the member's settled trades.
    pub(crate) net: Vec<Position>,
    /// In ascending order of [`get_sort_key`].
    pub(crate) transfers: Vec<StatementTransfer>,
    pub(crate) standing_draws: Vec<AssetAmount>,
    /// That of the statement.
    pub(crate) salt: Digest,
}

impl Movements {
    pub(crate) fn get_net(&self, asset: AssetId) -> i128 {
        let index = self.net.binary_search_by_key(&asset, |position| position.asset);
        index.map_or(0, |index| self.net[index].net)
    }
}

#[inline]
pub(crate) fn get_sort_key(transfer: &StatementTransfer) -> (AssetId, MemberId, i64) {
    (transfer.asset, transfer.counterparty, transfer.amount)
}

/// One member's state at `CloseFunding`.
pub(crate) struct MemberFunding<'a> {
    pub(crate) member: MemberId,
    pub(crate) account: &'a Account,
    pub(crate) certificate: &'a Certificate,
    batch: &'a FundingBatch,
}

impl Auditor {
    pub(crate) fn get_member_funding<'a>(
        &'a self,
        batch: &'a FundingBatch,
        member: MemberId,
        report: &'a BatchReport,
    ) -> MemberFunding<'a> {
        let account = &self.accounts[member.to_index()];
        MemberFunding { member, account, certificate: &report.certificate, batch }
    }
}

impl MemberFunding<'_> {
    pub(crate) fn get_call(&self) -> &OpenCall {
        &self.batch.calls[self.member.to_index()]
    }

    /// `encoded_event` is the last one of the member's stream in the chunk.
    pub(crate) fn open_statement(&self, encoded_event: Option<&[u8]>) -> Check<Statement> {
        let member = self.member;
        let Some(Event::Settled(certified)) = encoded_event.map(decode).transpose()? else {
            return Err(ViolationKind::MissingEvent { stream: member.into(), event: "Settled" });
        };
        let statement = certified.open_statement(member)?;
        let violation = ViolationKind::WrongStatement { member, field: "certificate" };
        require(certified.certificate == *self.certificate, violation).map(|()| statement)
    }

    /// Checks the fields that do not list trades, and takes the transfers. `net` is that of the member's
    /// settled trades.
    pub(crate) fn check_movements(
        &self,
        statement: &mut Statement,
        net: Vec<Position>,
    ) -> Check<Movements> {
        let (member, account, call) = (self.member, self.account, self.get_call());
        let mut transfers = std::mem::take(&mut statement.transfers);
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
        find_mismatch(&[
            ("close_time_ms", self.certificate.result.close_time_ms == self.batch.close_time_ms),
            ("call_digest", statement.call_digest == call.digest),
            ("trades_digest", statement.extension.trades_digest == call.trades_digest),
            ("balances", stated_balances.eq(balances)),
            ("standing_draws", statement.standing_draws == standing_draws),
            ("movements_digest", statement.movements_digest == account.movements_digest),
        ])
        .map_err(|field| ViolationKind::WrongStatement { member, field })?;
        Ok(Movements { net, transfers, standing_draws, salt: statement.salt })
    }

    /// Returns the part of `debit` that the batch authorisation leaves to the standing cap.
    pub(crate) fn compute_standing_draw(&self, asset: AssetId, debit: u128) -> Check<u64> {
        let (member, holding) = (self.member, self.account.get_holding(asset));
        let available = holding.balance.into();
        require(debit <= available, ViolationKind::Overdraft { member, asset, debit, available })?;
        let standing_draw = (debit as u64).saturating_sub(self.get_call().get_batch_cap(asset));
        if standing_draw > holding.standing_cap {
            let authorised = self.sum_caps(asset);
            return Err(ViolationKind::UnauthorisedDebit { member, asset, debit, authorised });
        }
        Ok(standing_draw)
    }

    pub(crate) fn sum_caps(&self, asset: AssetId) -> u128 {
        u128::from(self.get_call().get_batch_cap(asset))
            + u128::from(self.account.get_holding(asset).standing_cap)
    }
}
