//! Versioned holds, disputes, releases and cancellations.
//!
//! Every update of an [`InstructionRecord`] keeps a maximum, so the record does not depend on the
//! order in which the updates arrive.

use serde::{Deserialize, Serialize};

use crate::{Instruction, NodeEpoch, RequestVersion, TermsDigest, TradeDate, TradeId, TradeNumber};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TradeReference {
    /// Finds a trade of the retention window, and otherwise names one that is not accepted yet. It has the
    /// id and not its key, because a key could name a record that the index derives for another purpose.
    Id(TradeDate, TradeId),
    /// Finds an unsettled trade of any age.
    Number(TradeNumber),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TradeInstruction {
    Hold,
    /// Lifts the hold. It also ends an earlier dispute, if the trade has the `accepted_terms`.
    Release {
        accepted_terms: Option<TermsDigest>,
    },
    /// What a conflicting row does. A node sends it for such a row while that waits.
    Dispute,
    /// Asks to cancel the trade, or withdraws an id that is not accepted. It cannot be undone.
    Cancel,
}

/// The result of one item of [`crate::Command::InstructTrades`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InstructionOutcome {
    Applied(TradeNumber),
    /// The instruction completed the cancellation.
    Cancelled(TradeNumber),
    /// No trade of the signer has the id. The ledger applies the record when it accepts one.
    Recorded,
    /// A later request has set the hold.
    Superseded,
    /// The trade is final, or is not the signer's.
    NotPending,
    /// Funding has closed on a batch that settles the trade.
    Reserved,
    /// The id's date is outside the retention window.
    DateOutsideWindow,
    /// The signer has [`crate::limits::MAX_MARKED_IDS`] records of ids that are not accepted.
    TooManyRecords,
    /// Only the counterparty's trades can be disputed.
    NotDisputable,
}

/// What one party has asked for one trade.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstructionRecord {
    /// The latest hold (true) or release. A hold wins against a release of the same version.
    hold: Option<(RequestVersion, bool)>,
    dispute: Option<RequestVersion>,
    /// The latest release that named terms.
    acceptance: Option<(RequestVersion, TermsDigest)>,
    is_cancel_requested: bool,
}

impl InstructionRecord {
    /// Returns false if `instruction` is a hold or a release, and a later one of the other kind had been applied.
    pub fn apply_instruction(
        &mut self,
        instruction: TradeInstruction,
        version: RequestVersion,
    ) -> bool {
        let is_held = match instruction {
            TradeInstruction::Hold => true,
            TradeInstruction::Release { accepted_terms } => {
                self.acceptance = self.acceptance.max(accepted_terms.map(|terms| (version, terms)));
                false
            }
            TradeInstruction::Dispute => {
                self.dispute = self.dispute.max(Some(version));
                return true;
            }
            TradeInstruction::Cancel => {
                self.is_cancel_requested = true;
                return true;
            }
        };
        self.hold = self.hold.max(Some((version, is_held)));
        self.hold.is_some_and(|(_, is_now_held)| is_now_held == is_held)
    }

    /// Returns whether the party holds the trade. `compute_terms` returns the trade's digest.
    pub fn is_holding(&self, compute_terms: impl FnOnce() -> TermsDigest) -> bool {
        matches!(self.hold, Some((_, true))) || self.is_disputing(compute_terms)
    }

    /// Returns whether the party has disputed the trade, and has not accepted its terms since.
    pub fn is_disputing(&self, compute_terms: impl FnOnce() -> TermsDigest) -> bool {
        self.dispute.is_some_and(|dispute| {
            !self
                .acceptance
                .is_some_and(|(version, terms)| version > dispute && terms == compute_terms())
        })
    }

    pub fn is_cancel_requested(&self) -> bool {
        self.is_cancel_requested
    }
}

/// What a member has asked for all its trades with one counterparty.
///
/// The node that took the request names each trade that it knows. This record *covers* the rows that it may not know:
/// those whose version is of an earlier node epoch than the request's. A row without an epoch is never covered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CounterpartyRecord {
    /// The latest hold (true) or release.
    hold: Option<(RequestVersion, bool)>,
    cancellation: Option<RequestVersion>,
}

impl CounterpartyRecord {
    pub fn apply_instruction(&mut self, instruction: Instruction, version: RequestVersion) {
        match instruction {
            Instruction::Cancel => self.cancellation = self.cancellation.max(Some(version)),
            _ => self.hold = self.hold.max(Some((version, instruction == Instruction::Hold))),
        }
    }

    /// Returns whether a row with `row_version` must add no trade.
    pub fn is_withdrawing(&self, row_version: RequestVersion) -> bool {
        self.cancellation.is_some_and(|version| is_covering(version, row_version))
    }

    /// Returns the version under which a row with `row_version` holds its trade, if it does. A cancellation holds
    /// the accepted trade that the row repeats or matches.
    pub fn find_hold_version(&self, row_version: RequestVersion) -> Option<RequestVersion> {
        let hold = self.hold.and_then(|(version, is_held)| is_held.then_some(version));
        hold.max(self.cancellation).filter(|version| is_covering(*version, row_version))
    }
}

fn is_covering(version: RequestVersion, row_version: RequestVersion) -> bool {
    (NodeEpoch(1)..version.epoch()).contains(&row_version.epoch())
}

#[cfg(test)]
mod tests {
    use super::{TradeInstruction::*, *};

    const TERMS: TermsDigest = TermsDigest([1; 16]);
    const RELEASE: TradeInstruction = Release { accepted_terms: Some(TERMS) };
    const OTHER_RELEASE: TradeInstruction = Release { accepted_terms: Some(TermsDigest([2; 16])) };

    fn build_record(
        updates: impl IntoIterator<Item = (u64, TradeInstruction)>,
    ) -> InstructionRecord {
        let mut record = InstructionRecord::default();
        for (version, instruction) in updates {
            record.apply_instruction(instruction, RequestVersion(version));
        }
        record
    }

    #[test]
    fn record_does_not_depend_on_the_order_of_arrival() {
        let kinds =
            [Hold, RELEASE, OTHER_RELEASE, Release { accepted_terms: None }, Dispute, Cancel];
        let updates: Vec<_> =
            (1..=3).flat_map(|version| kinds.map(|kind| (version, kind))).collect();
        for &first in &updates {
            for &second in &updates {
                for &third in &updates {
                    let expected = build_record([first, second, third]);
                    assert_eq!(build_record([second, first, third]), expected);
                    assert_eq!(build_record([first, third, second]), expected);
                }
            }
        }
    }

    #[test]
    fn dispute_ends_only_with_a_later_release_of_the_same_terms() {
        for (updates, is_held) in [
            ([(1, Dispute), (2, RELEASE)], false),
            ([(2, Dispute), (1, RELEASE)], true),
            ([(1, Dispute), (2, OTHER_RELEASE)], true),
            ([(1, Hold), (2, OTHER_RELEASE)], false),
            ([(2, Hold), (1, RELEASE)], true),
        ] {
            assert_eq!(build_record(updates).is_holding(|| TERMS), is_held, "{updates:?}");
        }
    }

    #[test]
    fn earlier_release_is_reported_as_superseded() {
        assert!(!build_record([(2, Hold)]).apply_instruction(RELEASE, RequestVersion(1)));
        assert!(build_record([(2, Hold)]).apply_instruction(RELEASE, RequestVersion(3)));
        assert!(build_record([(2, Hold)]).apply_instruction(Hold, RequestVersion(1)));
    }
}
