//! The deposits that the user named, and their references.

use std::{collections::HashMap, hash::Hash};

use anyhow::{anyhow, ensure};
use kairn_client::Directory;
use kairn_protocol::{
    AssetId, Deposit, IssuerId, ReferencedDeposit, parse_deposit_reference, parse_positive_amount,
};
use kairn_table::{InputError, Row};

use crate::{
    input::{Direction, Record, Terms},
    names::{resolve_asset, resolve_member},
};

pub(super) struct DepositRow {
    bic: String,
    asset_name: String,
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
        Ok(Self {
            bic: bic.to_owned(),
            asset_name: asset_name.to_owned(),
            deposit,
            reference: None,
        })
    }

    pub(super) fn parse(
        directory: &Directory,
        issuer: IssuerId,
        row: Row,
    ) -> Result<Self, InputError> {
        let amount = row.parse_field(2, parse_positive_amount)?;
        let resolved = Self::resolve(directory, issuer, row.get_text(0)?, row.get_text(1)?, amount);
        let resolved = resolved.map_err(|error| row.build_error(error))?;
        let reference = row.has_column(3).then(|| row.parse_field(3, parse_deposit_reference));
        Ok(Self { reference: reference.transpose()?.map(str::to_owned), ..resolved })
    }
}

impl Record for DepositRow {
    const REQUIRED_COLUMNS: &[&str] = &["member", "asset", "amount"];
    const OPTIONAL_COLUMNS: &[&str] = &["reference"];
    const KEY_NAME: &str = "reference";

    fn get_key(&self) -> Option<impl Eq + Hash> {
        self.reference.as_ref()
    }

    fn get_terms(&self) -> Terms<'_> {
        Terms {
            is_securities_only: self.deposit.asset != AssetId::CASH,
            lacks_reference: self.reference.is_none(),
            direction: Some(Direction::Credit),
            counterparty: Some(&self.bic),
            asset: Some(&self.asset_name),
            amount: Some(self.deposit.amount),
            ..Terms::default()
        }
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
