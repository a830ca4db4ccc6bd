//! One unsettled trade, with its parties' instructions.

use kairn_protocol::{MemberId, Trade};

use crate::row_rules::IdHash;

#[derive(Clone, Copy)]
pub(crate) struct PendingTrade {
    pub(crate) trade: Trade,
    pub(crate) submitter: MemberId,
    pub(crate) id_hash: IdHash,
}

impl PendingTrade {
    /// Returns the submitter and the counterparty, whose agreement the trade is under.
    #[inline]
    pub(crate) fn get_agreement(&self) -> (MemberId, MemberId) {
        (self.submitter, self.trade.to_terms(self.submitter).counterparty)
    }

    #[inline]
    pub(crate) fn get_party_index(&self, party: MemberId) -> usize {
        usize::from(self.trade.seller == party)
    }
}

/// Each array is by party index.
#[derive(Clone, Copy, Default)]
pub(crate) struct Instructions {
    pub(crate) has_hold: [bool; 2],
    pub(crate) has_cancel: [bool; 2],
    /// The sequence of the last hold or release.
    pub(crate) hold_sequences: [u64; 2],
}

impl Instructions {
    pub(crate) fn is_cancelled(&self) -> bool {
        self.has_cancel == [true; 2]
    }
}
