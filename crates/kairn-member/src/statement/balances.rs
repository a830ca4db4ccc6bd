//! Replays the movements of a statement's batches.

use std::collections::BTreeSet;

use kairn_protocol::{AssetId, MemberId, Statement};

use super::{NameSource, describe_transfers};
use crate::{
    BooksError, Movement,
    api::types::{BalanceLine, CounterpartyLine, I128, MovementKind, MovementView, U64},
    books::{Amounts, sum_transfers},
};

pub(super) struct BalanceReplay {
    pub opening: Amounts,
    pub closing: Amounts,
    /// The assets with a deposit or a withdrawal.
    moved_assets: BTreeSet<AssetId>,
    /// The assets with a transfer, whose balances the statements certify.
    pub certified_assets: BTreeSet<AssetId>,
    counterparties: BTreeSet<MemberId>,
}

impl BalanceReplay {
    pub fn new(opening: Amounts) -> Self {
        let (moved_assets, certified_assets, counterparties) = Default::default();
        Self { closing: opening.clone(), opening, moved_assets, certified_assets, counterparties }
    }

    /// Fails unless the result equals the certified balances.
    pub fn apply_batch(
        &mut self,
        movements: &[Movement],
        statement: &Statement,
    ) -> Result<(), BooksError> {
        movements.iter().try_for_each(|movement| movement.apply(&mut self.closing, false))?;
        if !self.closing.is_changed_to(&sum_transfers(statement), &statement.balances) {
            return Err(BooksError::BalancesMismatch(statement.batch_id));
        }
        self.closing.set_ascending(&statement.balances);
        self.moved_assets.extend(movements.iter().flat_map(|it| &it.amounts).map(|it| it.asset));
        self.certified_assets.extend(statement.balances.iter().map(|item| item.asset));
        self.counterparties.extend(statement.transfers.iter().map(|it| it.counterparty));
        Ok(())
    }

    pub fn describe_balances(&self, names: &impl NameSource) -> Vec<BalanceLine> {
        let mut assets = &self.moved_assets | &self.certified_assets;
        assets.extend(self.opening.iter_assets());
        let lines = assets.into_iter().map(|asset| BalanceLine {
            asset: names.get_asset_name(asset),
            asset_id: asset.0,
            opening: U64(self.opening.get(asset)),
            closing: U64(self.closing.get(asset)),
        });
        lines.collect()
    }

    pub fn describe_counterparties(&self, names: &impl NameSource) -> Vec<CounterpartyLine> {
        let members = self.counterparties.iter();
        members.map(|it| CounterpartyLine { bic: names.get_bic(*it), member_id: it.0 }).collect()
    }
}

/// Returns the deposits and withdrawals before a batch, then its transfers.
pub(super) fn describe_movements(
    names: &impl NameSource,
    movements: &[Movement],
    statement: &Statement,
) -> impl Iterator<Item = MovementView> {
    let views = movements.iter().flat_map(move |movement| {
        let (kind, sign) = if movement.is_deposit {
            (MovementKind::Deposit, 1)
        } else {
            (MovementKind::Withdrawal, -1)
        };
        movement.amounts.iter().map(move |item| MovementView {
            batch_id: statement.batch_id.0,
            kind,
            asset: names.get_asset_name(item.asset),
            counterparty: None,
            amount: I128(sign * i128::from(item.amount)),
        })
    });
    views.chain(describe_transfers(names, statement))
}
