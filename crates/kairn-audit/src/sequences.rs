//! Checks that each sequence applies once, and that a member's replaced node never acts again.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use kairn_protocol::{
    Capability, Principal, Rules, SignedCommand,
    limits::{MAX_SEQUENCE_GAP, SEQUENCE_WINDOW},
};

use crate::{
    ViolationKind,
    violation::{Check, require},
};

const SEQUENCES_PER_NODE_EPOCH: u64 = 1 << 36;
const TRADE_STREAM_BIT: u64 = 1 << 35;

/// For a member's sequence under rules 6.
pub(crate) fn is_in_trade_stream(sequence: u64) -> bool {
    sequence & TRADE_STREAM_BIT != 0
}

/// Returns whether `version` is of a later node epoch than `sequence`.
pub(crate) fn is_of_later_epoch(version: u64, sequence: u64) -> bool {
    version / SEQUENCES_PER_NODE_EPOCH > sequence / SEQUENCES_PER_NODE_EPOCH
}

#[derive(Default)]
pub(crate) struct Sequences(HashMap<Principal, UsedSequences>);

#[derive(Default)]
struct UsedSequences {
    /// No sequence up to this one may be used any more.
    floor: u64,
    highest: BTreeSet<u64>,
    /// It may be that of an earlier node epoch. The other fields are those of the control stream.
    next_trade_sequence: u64,
}

impl Sequences {
    /// Makes the sequences of `signer` up to `sequence` unusable.
    pub(crate) fn fence_sequences(&mut self, signer: Principal, sequence: u64) {
        let used = self.0.entry(signer).or_default();
        used.floor = used.floor.max(sequence);
    }

    /// `is_claim` says whether the active rules decode the payload of `signed` as a `ClaimEpoch`.
    pub(crate) fn consume_sequence(
        &mut self,
        signed: &SignedCommand,
        is_claim: bool,
        rules: Rules,
    ) -> Check {
        let SignedCommand { signer, sequence, .. } = *signed;
        let used = self.0.entry(signer).or_default();
        let highest = used.highest.last().copied().unwrap_or(0);
        let has_epochs =
            rules.has(Capability::NodeEpochs) && matches!(signer, Principal::Member(_));
        let active_epoch = highest / SEQUENCES_PER_NODE_EPOCH;
        let epoch = sequence / SEQUENCES_PER_NODE_EPOCH;
        let wrong_epoch = ViolationKind::WrongNodeEpoch { signer, sequence, active_epoch };
        if has_epochs && rules.has(Capability::OrderedStreams) {
            let first_trade_sequence = active_epoch * SEQUENCES_PER_NODE_EPOCH + TRADE_STREAM_BIT;
            let expected = match is_in_trade_stream(sequence) {
                true => used.next_trade_sequence.max(first_trade_sequence),
                false if is_claim => (active_epoch + 1).saturating_mul(SEQUENCES_PER_NODE_EPOCH),
                false => highest + 1,
            };
            require(
                sequence == expected,
                ViolationKind::WrongStreamOrder { signer, sequence, expected },
            )?;
            if is_in_trade_stream(sequence) {
                used.next_trade_sequence = sequence + 1;
                return require(epoch == active_epoch, wrong_epoch);
            }
            let cause = "its payload is of earlier rules, and must be refused";
            require(signed.is_tagged(), ViolationKind::InvalidCommand { signer, cause })?;
            if is_claim && let Ok(parts) = signed.decode_parts() {
                let is_expected = parts.expected_sequence.is_none_or(|it| it == highest + 1);
                let cause = "it claims an epoch whose lease was renewed, and must be rejected";
                require(is_expected, ViolationKind::InvalidCommand { signer, cause })?;
            }
        }
        if has_epochs && is_claim {
            let is_first = sequence.is_multiple_of(SEQUENCES_PER_NODE_EPOCH);
            require(is_first && epoch == active_epoch + 1, wrong_epoch)?;
        } else {
            require(!has_epochs || epoch == active_epoch, wrong_epoch)?;
            let is_in_range = sequence.saturating_sub(highest) <= MAX_SEQUENCE_GAP;
            require(is_in_range, ViolationKind::SequenceGap { signer, sequence })?;
        }
        let is_free = sequence > used.floor && used.highest.insert(sequence);
        if used.highest.len() > SEQUENCE_WINDOW {
            used.floor = used.floor.max(used.highest.pop_first().expect("the set is not empty"));
        }
        require(is_free, ViolationKind::RepeatedSequence { signer, sequence })
    }
}
