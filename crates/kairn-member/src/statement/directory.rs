//! The names that a certificate covers.

use kairn_protocol::{AssetId, BatchContext, MemberId, compute_directory_digest};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::api::{names::Names, types::DailyStatement};

/// Both lists are in order of id.
#[derive(Serialize, Deserialize)]
pub(super) struct CertifiedDirectory {
    bics: Vec<String>,
    isins: Vec<String>,
}

impl CertifiedDirectory {
    pub fn new(names: &Names, context: BatchContext) -> Self {
        let members = (0..context.member_count).map(|index| MemberId(index as u16));
        let instruments = (1..=context.instrument_count).map(AssetId);
        Self {
            bics: members.map(|member| names.get_bic(member)).collect(),
            isins: instruments.map(|asset| names.get_asset_name(asset)).collect(),
        }
    }

    pub fn is_certified_by(&self, context: BatchContext, currency: &str) -> bool {
        let [bics, isins] = [&self.bics, &self.isins].map(|it| it.iter().map(String::as_str));
        compute_directory_digest(currency, bics, isins) == context.directory_digest
    }

    /// Returns whether each id of `daily` has its name here, and its pending trades use known names.
    pub fn has_names_of(&self, daily: &DailyStatement) -> bool {
        let is_member = |id: u16, bic| self.bics.get(usize::from(id)) == Some(bic);
        let mut instruments = daily.balances.iter().filter(|line| line.asset_id != AssetId::CASH.0);
        let [bics, isins] = [&self.bics, &self.isins].map(FxHashSet::from_iter);
        is_member(daily.member_id, &daily.bic)
            && daily.counterparties.iter().all(|line| is_member(line.member_id, &line.bic))
            && instruments.all(|it| self.isins.get(it.asset_id as usize - 1) == Some(&it.asset))
            && daily.pending.iter().flatten().map(|line| &line.trade).all(|trade| {
                bics.contains(&trade.buyer)
                    && bics.contains(&trade.seller)
                    && isins.contains(&trade.isin)
            })
    }
}
