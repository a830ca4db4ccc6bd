//! One member's ordered stream of trade groups, in its active node epoch.

use std::collections::{BTreeMap, VecDeque};

use kairn_protocol::{
    CommandStream, Deferral, Digest, MemberId, NodeEpoch, Outcome, limits::SEQUENCE_WINDOW,
    prefetch_line, prefetch_value,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::admission) struct TradeStream {
    next_sequence: u64,
    /// Those of the last groups, which the node may not have read.
    results: VecDeque<(Digest, Outcome)>,
    /// The last sequence with a deferred row, by counterparty, or under `None` for all of them. It
    /// has only deferrals that the node may not have read, which later rows must not overtake.
    deferrals: BTreeMap<Option<MemberId>, (u64, Deferral)>,
}

impl Default for TradeStream {
    fn default() -> Self {
        Self::new(NodeEpoch(0))
    }
}

impl TradeStream {
    pub fn new(epoch: NodeEpoch) -> Self {
        let next_sequence = CommandStream::Trades.compute_first_sequence(epoch);
        Self { next_sequence, results: VecDeque::new(), deferrals: BTreeMap::new() }
    }

    pub fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn find_result(&self, sequence: u64) -> Option<&(Digest, Outcome)> {
        let distance = usize::try_from(self.next_sequence.checked_sub(sequence)?).ok()?;
        self.results.get(self.results.len().checked_sub(distance)?)
    }

    /// Starts to load the results that the next group forgets, and the position of its own.
    #[inline]
    pub(super) fn prefetch_results(&self) {
        let (Some(first), Some(last)) = (self.results.front(), self.results.back()) else { return };
        prefetch_value(first);
        let size = size_of_val(last);
        (size..2 * size + 64).step_by(64).for_each(|it| prefetch_line(&last.0.0, it));
    }

    /// Consumes the next sequence.
    pub fn store_result(&mut self, digest: Digest, outcome: Outcome) {
        if self.results.len() == SEQUENCE_WINDOW {
            self.results.pop_front();
        }
        self.results.push_back((digest, outcome));
        self.next_sequence += 1;
    }

    /// Forgets all but the last `unread_group_count` groups.
    pub(super) fn forget_read_groups(&mut self, unread_group_count: u32) {
        self.results.drain(..self.results.len().saturating_sub(unread_group_count as usize));
        let first_unread = self.next_sequence.saturating_sub(unread_group_count.into());
        self.deferrals.retain(|_, (sequence, _)| *sequence >= first_unread);
    }

    /// Returns the deferral that a new trade with `counterparty` would overtake.
    #[inline(always)]
    pub(super) fn find_deferral(&self, counterparty: MemberId) -> Option<Deferral> {
        if self.deferrals.is_empty() {
            return None;
        }
        let deferral =
            self.deferrals.get(&None).or_else(|| self.deferrals.get(&Some(counterparty)));
        deferral.map(|(_, deferral)| *deferral)
    }

    /// Notes a deferred row of the group with the next sequence.
    pub(super) fn record_deferral(&mut self, counterparty: MemberId, deferral: Deferral) {
        let scope = (deferral == Deferral::PairQuota).then_some(counterparty);
        self.deferrals.insert(scope, (self.next_sequence, deferral));
    }
}
