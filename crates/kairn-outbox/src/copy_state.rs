//! What the outbox tracks for the copies of rows between a member's two nodes.

use std::collections::BTreeSet;

use kairn_protocol::LogIndex;

use crate::row_table::RowHandle;

#[derive(Default)]
pub(crate) struct CopyState {
    /// The rows that the other node lacks in their present version. It is `None` without such a node.
    pub uncopied: Option<BTreeSet<RowHandle>>,
    /// The highest sequence of a group that this node has read or skipped, other than in the epoch that it claimed last.
    pub last_other_group: u64,
    /// The log index of that claim, and its position in the order of requests.
    pub claim: (LogIndex, u64),
}

impl CopyState {
    pub fn add_row(&mut self, handle: RowHandle) {
        if let Some(uncopied) = &mut self.uncopied {
            uncopied.insert(handle);
        }
    }

    pub fn remove_row(&mut self, handle: RowHandle) {
        if let Some(uncopied) = &mut self.uncopied {
            uncopied.remove(&handle);
        }
    }

    pub fn record_other_group(&mut self, sequence: u64) {
        self.last_other_group = self.last_other_group.max(sequence);
    }
}
