//! Resolves the names that a user types, with errors that say what is wrong.

use anyhow::Context;
use kairn_client::Directory;
use kairn_protocol::{AssetId, MemberId, limits::MAX_AMOUNT};

pub fn resolve_member(directory: &Directory, bic: &str) -> anyhow::Result<MemberId> {
    directory.find_member(bic).with_context(|| format!("{bic:?} is not the BIC of a member"))
}

pub fn resolve_asset(directory: &Directory, name: &str) -> anyhow::Result<AssetId> {
    directory.find_asset(name).with_context(|| {
        let currency = directory.get_asset_name(AssetId::CASH).unwrap_or_default();
        format!("{name:?} is neither {currency} nor the ISIN of a listed instrument")
    })
}

/// A clap parser for an amount or a quantity.
pub fn parse_amount(text: &str) -> Result<u64, String> {
    let amount = text.parse().ok().filter(|amount| (1..=MAX_AMOUNT).contains(amount));
    amount.ok_or_else(|| "expected a whole number of minor units, from 1 to 2^63 - 1".to_owned())
}
