//! The daily statement: built from the archive, and verifiable with the genesis alone.

mod build;
mod csv;
mod verify;

pub(crate) use build::{ReadError, build_statement, read_day};
use kairn_protocol::{AssetId, Certificate, CertifiedStatement, MemberId, Statement};
use serde::{Deserialize, Serialize};
pub use verify::{VerificationError, VerificationReport, verify_daily_statement};

pub use self::csv::format_csv;
use crate::{
    BooksError, Movement,
    api::{
        names::Names,
        types::{I128, MovementKind, MovementView},
    },
    books::{Amounts, StatementRecord, sum_transfers},
};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Proof {
    /// Leads from the genesis to the signers of `previous`, or of the first record without it.
    signer_changes: Vec<Certificate>,
    /// The statement before the first record, unless that is the member's first. It fixes where the
    /// movements start.
    previous: Option<CertifiedStatement>,
    records: Vec<StatementRecord>,
}

/// The source of the names in a statement: the directory, or the statement itself when verifying.
pub(crate) trait NameSource {
    fn get_asset_name(&self, asset: AssetId) -> String;
    fn get_bic(&self, member: MemberId) -> String;
}

impl NameSource for Names {
    fn get_asset_name(&self, asset: AssetId) -> String {
        Names::get_asset_name(self, asset)
    }

    fn get_bic(&self, member: MemberId) -> String {
        Names::get_bic(self, member)
    }
}

pub(crate) fn describe_transfers(
    names: &impl NameSource,
    statement: &Statement,
) -> impl Iterator<Item = MovementView> {
    statement.transfers.iter().map(|transfer| MovementView {
        batch_id: statement.batch_id.0,
        kind: MovementKind::Transfer,
        asset: names.get_asset_name(transfer.asset),
        counterparty: Some(names.get_bic(transfer.counterparty)),
        amount: I128(transfer.amount.into()),
    })
}

/// Returns the deposits and withdrawals before a batch, then its transfers.
fn describe_batch(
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

/// Applies a batch to `balances`, and checks the result against the certified balances.
fn apply_batch(
    balances: &mut Amounts,
    movements: &[Movement],
    statement: &Statement,
) -> Result<(), BooksError> {
    movements.iter().try_for_each(|movement| movement.apply(balances, false))?;
    if balances.is_changed_to(&sum_transfers(statement), &statement.balances) {
        balances.set_ascending(&statement.balances);
        Ok(())
    } else {
        Err(BooksError::BalancesMismatch(statement.batch_id))
    }
}
