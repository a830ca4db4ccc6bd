//! The deposits that the user named, and their references.

use std::{collections::HashMap, hash::Hash};

use anyhow::{anyhow, ensure};
use kairn_client::Directory;
use kairn_protocol::{
    Deposit, IssuerId, ReferencedDeposit, is_valid_isin, parse_asset, parse_bic,
    parse_deposit_reference, parse_positive_amount,
};
use kairn_table::{InputError, Row};

use crate::{
    input::{Record, Totals, schemas::DEPOSIT},
    names::{resolve_asset, resolve_member},
};

const MEMBER: usize = DEPOSIT.get_index("member");
pub(super) const ASSET: usize = DEPOSIT.get_index("asset");
const AMOUNT: usize = DEPOSIT.get_index("amount");
const REFERENCE: usize = DEPOSIT.get_index("reference");

pub(super) struct DepositRow {
    deposit: Deposit,
    pub(super) reference: Option<String>,
}

impl DepositRow {
    pub(super) fn resolve(
        directory: &Directory,
        issuer: IssuerId,
        bic: &str,
        asset_name: &str,
        amount: u64,
    ) -> anyhow::Result<Self> {
        let member = resolve_member(directory, bic)?;
        let asset = resolve_asset(directory, asset_name)?;
        let is_issuer = directory.get_issuer(asset) == Some(issuer);
        ensure!(is_issuer, "issuer {issuer} does not issue {asset_name}");
        let deposit = Deposit { member, asset, amount };
        Ok(Self { deposit, reference: None })
    }

    pub(super) fn parse(
        directory: &Directory,
        issuer: IssuerId,
        row: Row,
    ) -> Result<Self, InputError> {
        row.parse_field(MEMBER, parse_bic)?;
        let asset_name = row.parse_field(ASSET, parse_asset)?;
        let amount =
            match is_valid_isin(asset_name).then(|| row.parse_quantity(AMOUNT)).transpose()? {
                Some(quantity @ 1..) => quantity,
                _ => row.parse_field(AMOUNT, parse_positive_amount)?,
            };
        let resolved = Self::resolve(directory, issuer, row.get_text(MEMBER)?, asset_name, amount);
        let resolved = resolved.map_err(|error| row.build_error(error))?;
        let reference =
            row.has_column(REFERENCE).then(|| row.parse_field(REFERENCE, parse_deposit_reference));
        Ok(Self { reference: reference.transpose()?.map(str::to_owned), ..resolved })
    }
}

impl Record for DepositRow {
    const KEY_NAME: &str = "reference";

    fn get_key(&self) -> Option<impl Eq + Hash> {
        self.reference.as_ref()
    }

    fn get_totals(&self) -> Totals {
        Totals::from_row(self.deposit.amount, 0)
    }
}

/// Gives each row its own reference, or one from `option`, or else one that is derived from its
/// terms. A derived reference does not depend on the row's position, so that a file that was
/// sorted, extended or corrected credits only its new rows.
pub(super) fn assign_references(
    rows: Vec<DepositRow>,
    option: Option<&str>,
    is_file: bool,
) -> anyhow::Result<Vec<ReferencedDeposit>> {
    let mut occurrence_counts = HashMap::new();
    let assign_reference = |(DepositRow { deposit, reference, .. }, row_number): (_, u64)| {
        let reference = match (reference, option) {
            (Some(reference), _) => {
                ensure!(option.is_none(), "the file has a reference column, so omit --reference");
                reference
            }
            (None, Some(prefix)) if is_file => format!("{prefix}/{row_number}"),
            (None, Some(reference)) => reference.to_owned(),
            (None, None) => {
                let Deposit { member, asset, amount } = deposit;
                let count = occurrence_counts.entry((member, asset, amount)).or_insert(0u64);
                *count += 1;
                format!("derived/{}/{}/{amount}/{count}", member.0, asset.0)
            }
        };
        parse_deposit_reference(&reference).map_err(|error| anyhow!("reference {error}"))?;
        Ok(ReferencedDeposit { reference, deposit })
    };
    rows.into_iter().zip(1..).map(assign_reference).collect()
}
