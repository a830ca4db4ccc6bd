//! A batch from its `Freeze` to its `CloseFunding`.

use std::sync::Arc;

use kairn_protocol::{BatchId, BusinessDay, Digest};
use serde::{Deserialize, Serialize};

use crate::settlement::{
    cover::{AuthorisationOrigin, BatchCaps},
    progress::FrozenDigests,
};

/// A frozen batch whose funding has not closed. The book has its trades.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct OpenBatch {
    pub batch_id: BatchId,
    pub business_day: Option<BusinessDay>,
    pub digests: FrozenDigests,
    /// By member that was admitted before the `Freeze`, like `caps`.
    pub calls: Vec<OpenCall>,
    pub caps: Vec<Option<Arc<BatchCaps>>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct OpenCall {
    pub digest: Digest,
    /// See [`kairn_protocol::StatementExtension::trades_digest`].
    pub trades_digest: Digest,
    pub has_trades: bool,
    /// The number of its non-zero positions, by which the close schedules its statement.
    pub position_count: u32,
    pub gross_purchases: u64,
    /// That of the member's last authorisation, even if it was removed.
    pub origin: Option<AuthorisationOrigin>,
}
