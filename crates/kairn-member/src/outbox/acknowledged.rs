//! The groups with accepted trades, which stay in the outbox until a statement covers them.

use std::collections::BTreeMap;

use kairn_protocol::{BatchId, Outcome, Receipt};

struct AcknowledgedGroup {
    batch_id: BatchId,
    record_index: Option<u64>,
    /// `None` after a restart.
    outcome: Option<Outcome>,
    is_in_stream: bool,
}

/// The groups by sequence.
#[derive(Default)]
pub(super) struct AcknowledgedGroups(BTreeMap<u64, AcknowledgedGroup>);

impl AcknowledgedGroups {
    pub fn insert_group(
        &mut self,
        sequence: u64,
        batch_id: BatchId,
        record_index: Option<u64>,
        outcome: Option<Outcome>,
    ) {
        let group = AcknowledgedGroup { batch_id, record_index, outcome, is_in_stream: false };
        self.0.insert(sequence, group);
    }

    /// Notes that the stream records `outcome` for `sequence`.
    pub fn note_recorded(&mut self, sequence: u64, outcome: &Outcome) {
        if let Some(group) = self.0.get_mut(&sequence) {
            group.is_in_stream |= match &group.outcome {
                Some(acknowledged) => acknowledged == outcome,
                None => get_accepted_batch(outcome) == Some(group.batch_id),
            };
        }
    }

    /// Drops the groups up to `settled_batch` that the stream has shown. Returns the sequence of one
    /// that it has not.
    pub fn release_settled(&mut self, settled_batch: BatchId) -> Option<u64> {
        self.0.retain(|_, group| group.batch_id > settled_batch || !group.is_in_stream);
        let missing = self.0.iter().find(|(_, group)| group.batch_id <= settled_batch);
        missing.map(|(sequence, _)| *sequence)
    }

    pub fn list_record_indexes(&self) -> impl Iterator<Item = u64> {
        self.0.values().filter_map(|group| group.record_index)
    }
}

pub(super) fn get_accepted_batch(outcome: &Outcome) -> Option<BatchId> {
    match outcome {
        Outcome::Applied(Receipt::Trades(acks))
            if acks.row_count as usize > acks.exceptions.len() =>
        {
            Some(acks.first_number.batch_id())
        }
        _ => None,
    }
}
