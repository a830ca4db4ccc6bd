//! Which requests raised each standing cap, so that a delayed revocation takes no later increase.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{AssetAmount, AssetId};
use serde::{Deserialize, Serialize};

/// A revocation also takes those later increases of a cap that precede its last this many.
const MAX_INCREASES: usize = 64;

/// One member's `(version, amount)` by asset, in ascending order. Debits draw the oldest increase first,
/// so what remains of a cap belongs to the newest ones, and a debit changes nothing here until the next increase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct CapIncreases(Arc<BTreeMap<AssetId, Vec<(u64, u64)>>>);

impl CapIncreases {
    /// Reduces the increases of `asset` to the `remaining` cap. It must precede [`Self::add_increase`], or
    /// an increase that arrives late would count as drawn by the debits before it.
    pub fn remove_drawn_amounts(&mut self, asset: AssetId, mut remaining: u64) {
        let Some(increases) = Arc::make_mut(&mut self.0).get_mut(&asset) else { return };
        for (_, amount) in increases.iter_mut().rev() {
            *amount = remaining.min(*amount);
            remaining -= *amount;
        }
        increases.retain(|(_, amount)| *amount > 0);
    }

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
