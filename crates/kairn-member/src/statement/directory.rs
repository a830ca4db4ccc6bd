//! The names in a proof.

use kairn_client::Directory;
use kairn_protocol::{AssetId, BatchContext, Genesis, MemberId, compute_directory_digest};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::NameSource;

/// Both lists are in order of id. An empty name stands for an unknown one.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ProofDirectory {
    pub bics: Vec<String>,
    /// The currency, then the ISINs.
    pub assets: Vec<String>,
}

impl ProofDirectory {
    /// With the `context` of the last batch, it takes exactly the names that that certifies.
    pub fn new(directory: &Directory, context: Option<BatchContext>) -> Self {
        let member_count = context.map_or(directory.member_count() as u32, |it| it.member_count);
        let instrument_count =
            context.map_or(directory.instrument_count() as u32, |it| it.instrument_count);
        let bics = (0..member_count).filter_map(|index| directory.get_bic(MemberId(index as u16)));
        let assets =
            (0..=instrument_count).filter_map(|index| directory.get_asset_name(AssetId(index)));
        Self {
            bics: bics.map(str::to_owned).collect(),
            assets: assets.map(str::to_owned).collect(),
        }
    }

    /// Without a `context`, it checks only the currency, and that no name has two ids.
    pub fn is_valid(&self, context: Option<BatchContext>, genesis: &Genesis) -> bool {
        let [bics, mut assets] = [&self.bics, &self.assets].map(|it| it.iter().map(String::as_str));
        let are_distinct = |names: &[String]| {
            let mut seen = FxHashSet::default();
            names.iter().all(|name| name.is_empty() || seen.insert(name))
        };
        assets.next() == Some(&genesis.currency)
            && match context {
                Some(it) => {
                    compute_directory_digest(&genesis.currency, bics, assets) == it.directory_digest
                }
                None => are_distinct(&self.bics) && are_distinct(&self.assets),
            }
    }
}

impl NameSource for ProofDirectory {
    fn get_asset_name(&self, asset: AssetId) -> String {
        self.assets.get(asset.to_index()).cloned().unwrap_or_default()
    }

    fn get_bic(&self, member: MemberId) -> String {
        self.bics.get(member.to_index()).cloned().unwrap_or_default()
    }
}
