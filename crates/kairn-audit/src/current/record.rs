//! What one party has asked for one trade. The result does not depend on the order of the requests.

use kairn_protocol::{TermsDigest, TradeInstruction};

/// Each optional field has the highest version of its kind of request.
#[derive(Clone, Copy, Default)]
pub(crate) struct PartyRecord {
    hold: Option<u64>,
    release: Option<u64>,
    dispute: Option<u64>,
    /// A release that named terms. Of two with one version, the greater digest counts.
    acceptance: Option<(u64, TermsDigest)>,
    pub(crate) has_cancel: bool,
}

impl PartyRecord {
    /// Returns false for a hold that a later release overrides, or a release that a hold overrides.
    pub(crate) fn apply_instruction(
        &mut self,
        instruction: TradeInstruction,
        version: u64,
    ) -> bool {
        match instruction {
            TradeInstruction::Hold => {
                self.hold = self.hold.max(Some(version));
                self.has_hold()
            }
            TradeInstruction::Release { accepted_terms } => {
                self.release = self.release.max(Some(version));
                self.acceptance = self.acceptance.max(accepted_terms.map(|terms| (version, terms)));
                !self.has_hold()
            }
            TradeInstruction::Dispute => {
                self.dispute = self.dispute.max(Some(version));
                true
            }
            TradeInstruction::Cancel => {
                self.has_cancel = true;
                true
            }
        }
    }

    fn has_hold(&self) -> bool {
        self.hold.is_some() && self.hold >= self.release
    }

    /// A dispute lasts until a later release names the terms that `compute_terms` returns.
    pub(super) fn is_disputing(&self, compute_terms: impl FnOnce() -> TermsDigest) -> bool {
        match (self.dispute, self.acceptance) {
            (None, _) => false,
            (Some(_), None) => true,
            (Some(dispute), Some((version, terms))) => {
                version <= dispute || terms != compute_terms()
            }
        }
    }

    pub(super) fn is_holding(&self, compute_terms: impl FnOnce() -> TermsDigest) -> bool {
        self.has_hold() || self.is_disputing(compute_terms)
    }
}
