//! An entry's payload after its preparation, with the origin of each command.

use std::sync::Arc;

use kairn_ledger::PreparedEntry;

use super::state::Origin;

pub(crate) struct PreparedPayload {
    pub entry: PreparedEntry,
    /// `None` for a control entry.
    pub(super) origins: Option<Arc<[Origin]>>,
}
