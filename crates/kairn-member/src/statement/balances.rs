//! Replays the movements of a statement's batches.

use std::collections::BTreeSet;

use kairn_protocol::{AssetId, BatchId, MemberId, Statement};

use super::{NameSource, describe_transfers};
use crate::{
    BooksError, Movement,
    books::{Amounts, sum_transfers},
    statement::views::{BalanceLine, CounterpartyLine, I128, MovementKind, MovementView, U64},
};

pub(super) struct BalanceReplay {
    pub opening: Amounts,
    pub closing: Amounts,
    /// The assets with a deposit or a withdrawal, or with any movement up to the last gap.
    moved_assets: BTreeSet<AssetId>,
    /// The assets with a transfer since the last gap, whose balances the statements certify.
    certified_assets: BTreeSet<AssetId>,
    /// The assets with a transfer in every series before the last gap, if there is a gap.
    earlier_certified_assets: Option<BTreeSet<AssetId>>,
    counterparties: BTreeSet<MemberId>,
}

impl BalanceReplay {
    pub fn new(opening: Amounts) -> Self {
        let (moved_assets, certified_assets, counterparties) = Default::default();
        let (closing, earlier_certified_assets) = (opening.clone(), None);
        Self {
            opening,
            closing,
            moved_assets,
            certified_assets,
            earlier_certified_assets,
            counterparties,
        }
    }

    /// Returns the assets whose opening and closing balances are certified in every series.
    pub fn list_certified_assets(&self) -> BTreeSet<AssetId> {
        let earlier = self.earlier_certified_assets.as_ref().unwrap_or(&self.certified_assets);
        earlier & &self.certified_assets
    }

    /// Continues from `balances` after batches of other dates, and returns the net changes by those.
    pub fn skip_gap(&mut self, balances: Amounts) -> Vec<(AssetId, i128)> {
        let assets = BTreeSet::from_iter(self.closing.iter_assets().chain(balances.iter_assets()));
        let get_change =
            |asset| i128::from(balances.get(asset)) - i128::from(self.closing.get(asset));
        let changes = assets.into_iter().map(|asset| (asset, get_change(asset)));
        let changes = Vec::from_iter(changes.filter(|(_, change)| *change != 0));
        self.earlier_certified_assets = Some(self.list_certified_assets());
        self.moved_assets.append(&mut self.certified_assets);
        self.moved_assets.extend(changes.iter().map(|(asset, _)| asset));
        self.closing = balances;
        changes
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

/// Describes the result of [`BalanceReplay::skip_gap`], for the gap that ends with `last_batch`.
pub(super) fn describe_gap(
    names: &impl NameSource,
    last_batch: BatchId,
    changes: &[(AssetId, i128)],
) -> impl Iterator<Item = MovementView> {
    changes.iter().map(move |&(asset, change)| MovementView {
        batch_id: last_batch.0,
        kind: MovementKind::OtherDates,
        asset: names.get_asset_name(asset),
        counterparty: None,
        amount: I128(change),
    })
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
