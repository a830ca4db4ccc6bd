//! What `Settlement` keeps about a member, beside its account and its trades.

use std::sync::Arc;

use kairn_protocol::{BacklogSummary, BlockHasher};
use serde::{Deserialize, Serialize};

use super::cap_increases::CapIncreases;
use crate::settlement::{cover::BatchCaps, progress::DefaultRecord};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Member {
    pub is_suspended: bool,
    /// Its node has not reported the active rules.
    pub is_outdated: bool,
    /// It missed a funding call, and is not waited for until it reports ready.
    pub is_absent: bool,
    /// See [`kairn_protocol::NodeView::is_funding_enabled`].
    pub funding_switch: Option<bool>,
    pub cap_increases: CapIncreases,
    /// Its batch authorisation at the last `CloseFunding`.
    pub last_caps: Option<Arc<BatchCaps>>,
    /// As in its last statement.
    pub summary: BacklogSummary,
    /// The hash of its trades that the collecting batch has accepted.
    pub trade_hasher: BlockHasher,
    pub last_default: Option<DefaultRecord>,
}
