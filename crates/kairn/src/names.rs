//! Resolves the names that a user types, with errors that say what is wrong.

use anyhow::Context;
use kairn_client::Directory;
use kairn_protocol::{AssetId, MemberId, parse_asset, parse_bic, parse_positive_amount};

pub fn resolve_member(directory: &Directory, bic: &str) -> anyhow::Result<MemberId> {
    parse_bic(bic)?;
    directory.find_member(bic).with_context(|| format!("{bic:?} is not the BIC of a member"))
}

pub fn resolve_asset(directory: &Directory, name: &str) -> anyhow::Result<AssetId> {
    directory.find_asset(parse_asset(name)?).with_context(|| {
        let currency = get_currency(directory);
        format!("{name:?} is neither {currency} nor the ISIN of a listed instrument")
    })
}

pub fn get_currency(directory: &Directory) -> &str {
    directory.get_asset_name(AssetId::CASH).unwrap_or_default()
}

/// A clap parser for an amount or a quantity.
pub fn parse_amount(text: &str) -> Result<u64, String> {
    parse_positive_amount(text)
        .map_err(|_| "expected a whole number of minor units, from 1 to 2^63 - 1".to_owned())
}
