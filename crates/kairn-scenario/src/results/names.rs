//! The names that result rows use.

use kairn_protocol::{AssetId, MemberId};

use crate::Scenario;

/// Names in one buffer, which is several times smaller than separate strings and stays cached.
struct NameList {
    text: String,
    /// Name `i` is `text[offsets[i]..offsets[i + 1]]`.
    offsets: Vec<u32>,
}

impl NameList {
    fn new(names: &[String]) -> Self {
        let mut offsets = vec![0];
        names.iter().for_each(|name| offsets.push(offsets[offsets.len() - 1] + name.len() as u32));
        Self { text: names.concat(), offsets }
    }

    #[inline]
    fn get_name(&self, index: usize) -> &str {
        &self.text[self.offsets[index] as usize..self.offsets[index + 1] as usize]
    }
}

pub(crate) struct Names {
    bics: NameList,
    assets: NameList,
}

impl Names {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let [bics, assets] = [scenario.list_bics(), scenario.list_asset_names()];
        Self { bics: NameList::new(&bics), assets: NameList::new(&assets) }
    }

    pub(crate) fn count_members(&self) -> usize {
        self.bics.offsets.len() - 1
    }

    #[inline]
    pub(crate) fn get_bic(&self, member: MemberId) -> &str {
        self.bics.get_name(member.to_index())
    }

    #[inline]
    pub(crate) fn get_asset_name(&self, asset: AssetId) -> &str {
        self.assets.get_name(asset.to_index())
    }
}
