//! What one party has asked for one trade. The result does not depend on the order of the requests.

use kairn_protocol::{Instruction, NodeEpoch, TermsDigest, TradeInstruction};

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

/// The highest versions of a member's instructions for all its trades with one counterparty.
#[derive(Clone, Copy, Default)]
pub(crate) struct BulkRecord {
    hold: u64,
    release: u64,
    cancel: u64,
}

impl BulkRecord {
    pub(crate) fn apply_instruction(&mut self, instruction: Instruction, version: u64) {
        let highest = match instruction {
            Instruction::Hold => &mut self.hold,
            Instruction::Release => &mut self.release,
            Instruction::Cancel => &mut self.cancel,
        };
        *highest = version.max(*highest);
    }

    /// Returns the hold, unless it is released, and the cancellation, each if its node epoch follows the row's.
    pub(super) fn list_covering_versions(&self, row_version: u64) -> [Option<u64>; 2] {
        let row_epoch = NodeEpoch::from_sequence(row_version);
        let is_covering =
            |version: &u64| row_epoch.0 > 0 && NodeEpoch::from_sequence(*version) > row_epoch;
        [(self.hold >= self.release).then_some(self.hold), Some(self.cancel)]
            .map(|version| version.filter(is_covering))
    }
}
