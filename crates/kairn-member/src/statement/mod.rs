//! The daily statement: built from the archive, and verifiable with the genesis alone.

mod build;
mod csv;
mod directory;
mod report;
mod verify;

pub(crate) use build::{ReadError, build_statement, read_day};
use kairn_protocol::{AssetId, BatchContext, Certificate, CertifiedStatement, MemberId, Statement};
pub use report::VerificationReport;
use serde::{Deserialize, Serialize};
pub use verify::{VerificationError, verify_daily_statement};

pub use self::csv::{format_csv, format_trade_file};
use crate::{
    BooksError, Movement,
    api::{
        names::Names,
        types::{I128, MovementKind, MovementView},
    },
    books::{Amounts, StatementRecord, sum_transfers},
};

/// The format of a statement whose last batch precedes rules 4.
const FORMAT_WITHOUT_DIRECTORY: u32 = 1;
/// In this format, a [`directory::CertifiedDirectory`] follows the encoded [`Proof`].
const FORMAT_WITH_DIRECTORY: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Proof {
    /// Leads from the genesis to the signers of `previous`, or of the first record without it.
    signer_changes: Vec<Certificate>,
    /// The statement before the first record, unless that is the member's first. It fixes where the
    /// movements start.
    previous: Option<CertifiedStatement>,
    records: Vec<StatementRecord>,
}

impl Proof {
    /// Returns the context of the last batch, whose directory has the names of all earlier ones.
    fn get_context(&self) -> Option<BatchContext> {
        self.records.last()?.certified.certificate.result.context
    }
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
