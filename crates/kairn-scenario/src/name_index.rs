//! Resolves BICs, ISINs and the currency code to ids.

use std::hash::{Hash, Hasher};

use hashbrown::HashMap;
use kairn_protocol::{AssetId, MemberId, find_by_bic};

use crate::Scenario;

/// A name of up to 12 bytes, padded with zeros. A lookup follows no pointer, and a table entry has
/// 16 bytes, so that 60,000 instruments stay in the L2 cache.
#[derive(Clone, Copy, PartialEq, Eq)]
struct NameKey([u32; 3]);

impl Hash for NameKey {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let [low, middle, high] = self.0.map(u128::from);
        hasher.write_u128(low | (middle << 32) | (high << 64));
    }
}

pub(crate) struct NameIndex {
    members: HashMap<NameKey, MemberId>,
    assets: HashMap<NameKey, AssetId>,
}

#[inline]
fn build_key(name: &[u8]) -> Option<NameKey> {
    let name = name.trim_ascii();
    let (head, tail) = match (name.first_chunk(), name.last_chunk()) {
        _ if name.len() > 12 || name.last() == Some(&0) => return None,
        // Two loads cover a BIC or an ISIN. The shift drops the bytes that both have read.
        (Some(head), Some(tail)) => {
            let tail = u64::from(u32::from_le_bytes(*tail)) >> (8 * (12 - name.len()));
            (u64::from_le_bytes(*head), tail as u32)
        }
        _ => (name.iter().rfold(0, |head, byte| (head << 8) | u64::from(*byte)), 0),
    };
    Some(NameKey([head as u32, (head >> 32) as u32, tail]))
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
        let find_exact = |bic: &[u8]| self.members.get(&build_key(bic)?).copied();
        find_exact(bic).or_else(|| {
            find_by_bic(str::from_utf8(bic.trim_ascii()).ok()?, |bic| find_exact(bic.as_bytes()))
        })
    }

    #[inline]
    pub(crate) fn find_asset(&self, name: &[u8]) -> Option<AssetId> {
        self.assets.get(&build_key(name)?).copied()
    }
}
