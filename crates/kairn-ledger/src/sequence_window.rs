//! The results that are stored for one signer, so that a repeated command applies only once.

use std::collections::VecDeque;

use kairn_protocol::limits::{MAX_SEQUENCE_GAP, SEQUENCE_WINDOW};
use serde::{Deserialize, Serialize};

/// The values of a signer's [`SEQUENCE_WINDOW`] highest sequences.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SequenceWindow<T> {
    /// In ascending order of sequence.
    entries: VecDeque<(u64, T)>,
    /// The highest evicted or fenced sequence. No new one is at or below it.
    floor: u64,
}

impl<T> Default for SequenceWindow<T> {
    fn default() -> Self {
        Self { entries: VecDeque::new(), floor: 0 }
    }
}

impl<T> SequenceWindow<T> {
    pub fn get(&self, sequence: u64) -> Option<&T> {
        let (found_sequence, value) = self.entries.get(self.find_index(sequence))?;
        (*found_sequence == sequence).then_some(value)
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.get_highest_sequence().saturating_add(1)
    }

    pub fn is_in_range(&self, sequence: u64) -> bool {
        sequence > self.floor
            && sequence <= self.get_highest_sequence().saturating_add(MAX_SEQUENCE_GAP)
    }

    /// Stores `value` under a `sequence` that has none yet.
    pub fn insert(&mut self, sequence: u64, value: T) {
        self.entries.insert(self.find_index(sequence), (sequence, value));
        if self.entries.len() > SEQUENCE_WINDOW
            && let Some((evicted_sequence, _)) = self.entries.pop_front()
        {
            self.raise_floor(evicted_sequence);
        }
    }

    pub fn raise_floor(&mut self, floor: u64) {
        self.floor = self.floor.max(floor);
    }

    /// Returns the index of the first entry at or above `sequence`.
    fn find_index(&self, sequence: u64) -> usize {
        // Most sequences are new. A binary search would cost each of them eight cache misses.
        if sequence > self.get_highest_sequence() {
            return self.entries.len();
        }
        self.entries.partition_point(|entry| entry.0 < sequence)
    }

    fn get_highest_sequence(&self) -> u64 {
        self.entries.back().map_or(0, |entry| entry.0)
    }
}
