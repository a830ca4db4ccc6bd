//! A batch's result, while it is prepared and until it settles.

use std::sync::Arc;

use kairn_netting::close::Close;
use kairn_protocol::{BatchCounts, Exclusion, MerkleTree};

use super::statements::{MemberResult, PreparedStatement};
use crate::{FinalTotals, book_change::SubmittedTrade, settlement::progress::Proposal};

/// What has been prepared for the oldest frozen batch.
#[derive(Debug, Default)]
pub(super) enum Preparation {
    #[default]
    NotStarted,
    /// A trade waits, or a balance is too low.
    Uncovered,
    /// The statements are by member, and empty until the next step.
    Covered(Box<Close>, Vec<PreparedStatement>),
}

impl Preparation {
    pub fn get_close(&self) -> Option<&Close> {
        if let Self::Covered(close, _) = self { Some(close) } else { None }
    }
}

/// A clone starts again.
impl Clone for Preparation {
    fn clone(&self) -> Self {
        Self::NotStarted
    }
}

/// A batch whose result is fixed, and waits for its certificate.
#[derive(Clone, Debug)]
pub(super) struct ClosedBatch {
    pub proposal: Arc<Proposal>,
    pub final_totals: Arc<FinalTotals>,
    pub members: Vec<MemberResult>,
    pub cancelled: Vec<SubmittedTrade>,
    pub tree: MerkleTree,
    pub counts: BatchCounts,
    pub exclusions: Vec<Exclusion>,
    pub is_unfinished: bool,
}
