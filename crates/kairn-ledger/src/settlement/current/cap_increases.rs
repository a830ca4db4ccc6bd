//! Which requests raised each standing cap, so that a delayed revocation takes no later increase.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{AssetAmount, AssetId};
use serde::{Deserialize, Serialize};

/// A revocation also takes those later increases of a cap that precede its last this many.
const MAX_INCREASES: usize = 64;

/// One member's `(version, amount)` by asset, in ascending order. Debits draw the oldest increase first,
/// so what remains of a cap belongs to the newest ones, and a debit changes nothing here.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct CapIncreases(Arc<BTreeMap<AssetId, Vec<(u64, u64)>>>);

impl CapIncreases {
    pub fn add_increase(&mut self, version: u64, AssetAmount { asset, amount }: AssetAmount) {
        let increases =
            Arc::make_mut(&mut self.0).entry(asset).or_insert_with(|| Vec::with_capacity(1));
        increases.insert(increases.partition_point(|it| it.0 <= version), (version, amount));
        increases.drain(..increases.len().saturating_sub(MAX_INCREASES));
    }

    /// Forgets the increases up to `version`, and returns the sum of the later ones.
    pub fn revoke_increases(&mut self, version: u64, asset: AssetId) -> u64 {
        let by_asset = Arc::make_mut(&mut self.0);
        let mut increases = by_asset.remove(&asset).unwrap_or_default();
        increases.retain(|it| it.0 > version);
        let kept_amount = increases.iter().map(|it| it.1).fold(0, u64::saturating_add);
        by_asset.extend((!increases.is_empty()).then_some((asset, increases)));
        kept_amount
    }
}
