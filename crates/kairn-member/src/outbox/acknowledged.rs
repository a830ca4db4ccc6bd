//! The groups with accepted trades, which stay in the outbox until a statement covers them.

use std::collections::BTreeMap;

use kairn_protocol::{BatchId, Outcome, Receipt, TradeAck, TradeRejection};

struct AcknowledgedGroup {
    batch_id: BatchId,
    record_index: Option<u64>,
    /// `None` after a restart.
    outcome: Option<Outcome>,
    is_in_stream: bool,
}

/// The groups by sequence.
#[derive(Default)]
pub(super) struct AcknowledgedGroups {
    groups: BTreeMap<u64, AcknowledgedGroup>,
    /// The trades of the groups that this process had acknowledged, and that the stream has not shown.
    unbooked_count: usize,
}

impl AcknowledgedGroup {
    fn count_unbooked_trades(&self) -> usize {
        match &self.outcome {
            Some(Outcome::Applied(Receipt::Trades(acks))) if !self.is_in_stream => {
                acks.row_count as usize
            }
            _ => 0,
        }
    }
}

impl AcknowledgedGroups {
    pub fn insert_group(
        &mut self,
        sequence: u64,
        batch_id: BatchId,
        record_index: Option<u64>,
        outcome: Option<Outcome>,
    ) {
        let group = AcknowledgedGroup { batch_id, record_index, outcome, is_in_stream: false };
        self.unbooked_count += group.count_unbooked_trades();
        let previous = self.groups.insert(sequence, group);
        self.unbooked_count -= previous.map_or(0, |group| group.count_unbooked_trades());
    }

    pub fn unbooked_count(&self) -> usize {
        self.unbooked_count
    }

    /// Notes that the stream records `outcome` for `sequence`. Returns the trades that this books.
    pub fn note_recorded(&mut self, sequence: u64, outcome: &Outcome) -> usize {
        let Some(group) = self.groups.get_mut(&sequence) else { return 0 };
        let unbooked_count = group.count_unbooked_trades();
        group.is_in_stream |= match &group.outcome {
            Some(acknowledged) => acknowledged == outcome,
            None => get_accepted_batch(outcome) == Some(group.batch_id),
        };
        let booked_count = unbooked_count - group.count_unbooked_trades();
        self.unbooked_count -= booked_count;
        booked_count
    }

    /// Drops the groups up to `settled_batch` that the stream has shown. Returns the sequence of one
    /// that it has not.
    pub fn release_settled(&mut self, settled_batch: BatchId) -> Option<u64> {
        self.groups.retain(|_, group| group.batch_id > settled_batch || !group.is_in_stream);
        let missing = self.groups.iter().find(|(_, group)| group.batch_id <= settled_batch);
        missing.map(|(sequence, _)| *sequence)
    }

    pub fn list_record_indexes(&self) -> impl Iterator<Item = u64> {
        self.groups.values().filter_map(|group| group.record_index)
    }
}

pub(super) fn has_conflict_hold(outcome: &Outcome) -> bool {
    let Outcome::Applied(Receipt::Trades(acks)) = outcome else { return false };
    acks.exceptions
        .iter()
        .any(|it| it.1 == TradeAck::Rejected(TradeRejection::ConflictingTermsHeld))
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
