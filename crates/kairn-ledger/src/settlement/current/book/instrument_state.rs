//! The blocked and the retired instruments, with their parked trades.

use std::collections::BTreeMap;

use kairn_protocol::{AssetId, BatchId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Instruments {
    /// By asset, up to the highest one whose status was ever set. It includes the retired ones.
    pub is_blocked: Vec<bool>,
    /// The blocked instruments that may still have trades in the backlog, each with its first blocked batch.
    pub pending_withdrawals: BTreeMap<AssetId, BatchId>,
    /// The retired instruments whose trades are not cancelled yet, each with its first retired batch.
    pub pending_cancellations: BTreeMap<AssetId, BatchId>,
}

impl Instruments {
    #[inline]
    pub fn is_blocked(&self, asset: AssetId) -> bool {
        self.is_blocked.get(asset.to_index()) == Some(&true)
    }
}
