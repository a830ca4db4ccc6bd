//! Resolves BICs, ISINs and the currency code to ids.

use hashbrown::HashMap;
use kairn_protocol::{AssetId, MemberId};

use crate::Scenario;

const MAX_NAME_BYTES: usize = 12;

/// A name stored inline, with its length first, so that a lookup follows no pointer.
type NameKey = [u8; MAX_NAME_BYTES + 1];

pub(crate) struct NameIndex {
    members: HashMap<NameKey, MemberId>,
    assets: HashMap<NameKey, AssetId>,
}

#[inline]
fn build_key(name: &[u8]) -> Option<NameKey> {
    let name = name.trim_ascii();
    let mut key = [0; MAX_NAME_BYTES + 1];
    key.get_mut(1..=name.len())?.copy_from_slice(name);
    key[0] = name.len() as u8;
    Some(key)
}

fn build_map<T>(names: &[String], ids: impl Iterator<Item = T>) -> HashMap<NameKey, T> {
    names.iter().zip(ids).filter_map(|(name, id)| Some((build_key(name.as_bytes())?, id))).collect()
}

impl NameIndex {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        Self {
            members: build_map(&scenario.list_bics(), scenario.iter_member_ids()),
            assets: build_map(&scenario.list_asset_names(), (0..).map(AssetId)),
        }
    }

    #[inline]
    pub(crate) fn find_member(&self, bic: &[u8]) -> Option<MemberId> {
        self.members.get(&build_key(bic)?).copied()
    }

    #[inline]
    pub(crate) fn find_asset(&self, name: &[u8]) -> Option<AssetId> {
        self.assets.get(&build_key(name)?).copied()
    }
}
