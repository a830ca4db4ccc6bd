//! What the network has confirmed to this node, so that the node notices if the network loses it.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{BatchId, CommandStream, Outcome, Receipt, RowResult, TradeAck};
use tokio::sync::oneshot;

/// The highest sequence of each [`CommandStream`], or 0.
pub(crate) type StreamSequences = [u64; 2];

pub(crate) fn raise_sequence(sequences: &mut StreamSequences, sequence: u64) {
    let highest = &mut sequences[CommandStream::from_sequence(sequence) as usize];
    *highest = sequence.max(*highest);
}

/// Returns the batch that accepted a trade of the group, if one did.
pub(crate) fn find_accepting_batch(outcome: &Outcome) -> Option<BatchId> {
    match outcome {
        Outcome::Applied(Receipt::Rows(results)) => (results.iter())
            .any(|result| matches!(result, Ok(RowResult::Accepted { .. })))
            .then(|| results.first_number.batch_id()),
        Outcome::Applied(Receipt::Trades(acks)) => (acks.iter())
            .any(|ack| matches!(ack, TradeAck::Accepted(_)))
            .then(|| acks.first_number.batch_id()),
        _ => None,
    }
}

pub(crate) struct AcknowledgedGroup {
    pub batch_id: BatchId,
    /// `None` after a restart, and once the stream has shown it.
    pub outcome: Option<Outcome>,
    pub is_in_stream: bool,
}

#[derive(Default)]
pub(crate) struct Evidence {
    /// The sequences that have an outcome.
    pub answered: StreamSequences,
    /// Those whose result the back office may know, which each later start checks.
    pub confirmed: StreamSequences,
    /// The groups with accepted trades by sequence, until a statement covers them.
    pub groups: BTreeMap<u64, AcknowledgedGroup>,
    /// The answered commands that [`Self::create_books_barrier`] waits for, with their barriers.
    pub unbooked: BTreeMap<u64, Vec<Arc<oneshot::Sender<()>>>>,
}

impl Evidence {
    pub fn create_books_barrier(&mut self) -> oneshot::Receiver<()> {
        let (barrier, passed) = oneshot::channel();
        let barrier = Arc::new(barrier);
        self.unbooked.values_mut().for_each(|barriers| barriers.push(barrier.clone()));
        passed
    }

    /// Notes that the member's stream records `outcome` for `sequence`.
    pub fn note_recorded(&mut self, sequence: u64, outcome: &Outcome) {
        self.unbooked.remove(&sequence);
        let Some(group) = self.groups.get_mut(&sequence) else { return };
        group.is_in_stream |= match &group.outcome {
            Some(acknowledged) => acknowledged == outcome,
            None => find_accepting_batch(outcome) == Some(group.batch_id),
        };
        group.outcome.take_if(|_| group.is_in_stream);
    }

    /// Drops the groups up to `settled_batch` that the stream has shown. Returns the sequence of one that it has not.
    pub fn release_settled(&mut self, settled_batch: BatchId) -> Option<u64> {
        self.groups.retain(|_, group| group.batch_id > settled_batch || !group.is_in_stream);
        let missing = self.groups.iter().find(|(_, group)| group.batch_id <= settled_batch);
        missing.map(|(sequence, _)| *sequence)
    }
}
