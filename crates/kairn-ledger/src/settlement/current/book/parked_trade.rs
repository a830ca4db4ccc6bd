//! A trade that is in no batch and not in the backlog.

use kairn_netting::close::EligibleTrade;
use kairn_protocol::BatchId;
use serde::{Deserialize, Serialize};

use crate::book_change::SubmittedTrade;

/// The age of a trade that has been in no batch. The batch that freezes it replaces this.
pub(super) const NO_AGE: BatchId = EligibleTrade::MAX_AGE;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ParkedTrade {
    pub submitted: SubmittedTrade,
    pub age: BatchId,
    pub is_unmatched: bool,
}

impl From<EligibleTrade> for ParkedTrade {
    fn from(EligibleTrade { trade, age, is_submitted_by_buyer }: EligibleTrade) -> Self {
        Self {
            submitted: SubmittedTrade { trade, is_submitted_by_buyer },
            age,
            is_unmatched: false,
        }
    }
}
