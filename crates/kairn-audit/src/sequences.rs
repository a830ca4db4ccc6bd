//! Checks that each sequence applies once, and that a member's replaced node never acts again.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use kairn_protocol::{
    Capability, Command, Principal, Rules, SignedCommand,
    limits::{MAX_SEQUENCE_GAP, SEQUENCE_WINDOW},
};

use crate::{
    ViolationKind,
    chunk::DecodedCommand,
    violation::{Check, require},
};

const SEQUENCES_PER_NODE_EPOCH: u64 = 1 << 36;

#[derive(Default)]
pub(crate) struct Sequences(HashMap<Principal, UsedSequences>);

#[derive(Default)]
struct UsedSequences {
    /// No sequence up to this one may be used any more.
    floor: u64,
    highest: BTreeSet<u64>,
}

impl Sequences {
    /// Makes the sequences of `signer` up to `sequence` unusable.
    pub(crate) fn fence_sequences(&mut self, signer: Principal, sequence: u64) {
        let used = self.0.entry(signer).or_default();
        used.floor = used.floor.max(sequence);
    }

    pub(crate) fn consume_sequence(&mut self, decoded: &DecodedCommand, rules: Rules) -> Check {
        let SignedCommand { signer, sequence, .. } = decoded.recorded.command;
        let used = self.0.entry(signer).or_default();
        let highest = used.highest.last().copied().unwrap_or(0);
        let has_epochs =
            rules.has(Capability::NodeEpochs) && matches!(signer, Principal::Member(_));
        let active_epoch = highest / SEQUENCES_PER_NODE_EPOCH;
        let epoch = sequence / SEQUENCES_PER_NODE_EPOCH;
        let wrong_epoch = ViolationKind::WrongNodeEpoch { signer, sequence, active_epoch };
        if has_epochs && matches!(decoded.command, Some(Command::ClaimEpoch { .. })) {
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
