//! The in-memory view of the log: every entry's header, and the payloads of recent entries.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use kairn_coordinator::rejoin::{Ballot, LogId};
use kairn_protocol::LogIndex;

use crate::entry::{Entry, EntryHeader, EntryKind, Membership, get_next_index};

/// Counted per entry, so that a bound in bytes also bounds the number of small entries.
const ENTRY_OVERHEAD_BYTES: u64 = 256;

pub(crate) struct Slot {
    pub header: EntryHeader,
    /// `None` once evicted. Only durable entries are evicted.
    pub payload: Option<Bytes>,
    /// The entry's position in the concatenation of all entries.
    offsets: Range<u64>,
}

#[derive(Default)]
pub(crate) struct LogView {
    purged: Option<LogId>,
    slots: VecDeque<Slot>,
    /// The membership entries among `slots`.
    memberships: VecDeque<(LogIndex, Arc<Membership>)>,
    /// Entries below this index have been evicted.
    first_cached_index: LogIndex,
}

impl LogView {
    pub fn get_purged(&self) -> Option<LogId> {
        self.purged
    }

    pub fn get_last(&self) -> Option<LogId> {
        self.slots.back().map(|slot| slot.header.log_id).or(self.purged)
    }

    pub fn get_range(&self) -> Range<LogIndex> {
        get_next_index(self.purged)..get_next_index(self.get_last())
    }

    pub fn get_last_membership(&self) -> Option<&Arc<Membership>> {
        self.memberships.back().map(|(_, membership)| membership)
    }

    /// Returns whether the entry is in the log, or at an index that a snapshot covers.
    pub fn contains(&self, log_id: LogId) -> bool {
        log_id.index < get_next_index(self.purged)
            || self
                .iter_slots(log_id.index..)
                .next()
                .is_some_and(|slot| slot.header.log_id == log_id)
    }

    /// Returns the entries from `range.start`, or from the first one if that is purged.
    pub fn iter_slots(&self, range: std::ops::RangeFrom<LogIndex>) -> impl Iterator<Item = &Slot> {
        self.slots.range(self.to_position(range.start)..)
    }

    /// Returns the consecutive entries from `range.start`, up to `max_bytes` but at least one.
    /// Returns none if `range.start` is purged.
    pub fn iter_page(&self, range: Range<LogIndex>, max_bytes: u64) -> impl Iterator<Item = &Slot> {
        let is_purged = range.start < get_next_index(self.purged);
        let end_offset = self.get_offset(range.start) + max_bytes;
        self.iter_slots(range.start..).take_while(move |slot| {
            let index = slot.header.log_id.index;
            !is_purged
                && index < range.end
                && (index == range.start || slot.offsets.end <= end_offset)
        })
    }

    /// Returns the index of the last entry with a payload before `end_index`.
    pub fn find_last_payload(&self, end_index: LogIndex) -> Option<LogIndex> {
        let mut headers = self.slots.range(..self.to_position(end_index)).map(|slot| &slot.header);
        headers.rfind(|header| header.kind == EntryKind::Payload).map(|header| header.log_id.index)
    }

    /// Returns the last log id of each ballot, in ascending order.
    pub fn list_ballot_ends(&self) -> Vec<LogId> {
        let mut ends = Vec::from_iter(self.purged);
        let mut position = 0;
        while let Some(slot) = self.slots.get(position) {
            position = self.count_through_ballot(slot.header.log_id.ballot);
            ends.push(self.slots[position - 1].header.log_id);
        }
        ends
    }

    /// Returns the last entry that this log shares with one whose ballots end at `other_ends`.
    pub fn find_common_log_id(&self, other_ends: &[LogId]) -> Option<LogId> {
        // One ballot has one leader, so two logs agree on its entries up to the shorter run.
        let own_ends = self.list_ballot_ends();
        let pairs =
            own_ends.iter().flat_map(|own| other_ends.iter().map(move |other| (own, other)));
        pairs
            .filter(|(own, other)| own.ballot == other.ballot)
            .map(|(own, other)| *own.min(other))
            .max()
    }

    /// Returns the index of the first entry with a ballot above `ballot`, if there is one.
    pub fn find_first_index_above(&self, ballot: Ballot) -> Option<LogIndex> {
        self.slots.get(self.count_through_ballot(ballot)).map(|slot| slot.header.log_id.index)
    }

    /// Returns the lowest index such that the entries from it to `end_index` fit in `max_bytes`.
    pub fn find_suffix_start(&self, end_index: LogIndex, max_bytes: u64) -> LogIndex {
        let start_offset = self.get_offset(end_index).saturating_sub(max_bytes);
        let count = self.slots.partition_point(|slot| slot.offsets.start < start_offset);
        get_next_index(self.purged) + count as u64
    }

    pub fn count_bytes_from(&self, index: LogIndex) -> u64 {
        self.get_offset(LogIndex::MAX) - self.get_offset(index)
    }

    pub fn append(&mut self, entry: Entry) {
        let index = entry.header.log_id.index;
        assert_eq!(index, self.get_range().end, "log indexes must be contiguous");
        if let EntryKind::Membership(membership) = &entry.header.kind {
            self.memberships.push_back((index, membership.clone()));
        }
        let start = self.get_offset(index);
        let offsets = start..start + entry.payload.len() as u64 + ENTRY_OVERHEAD_BYTES;
        self.slots.push_back(Slot { header: entry.header, payload: Some(entry.payload), offsets });
    }

    /// Removes the entries from `index`.
    pub fn truncate(&mut self, index: LogIndex) {
        self.slots.truncate(self.to_position(index));
        self.memberships.retain(|(membership_index, _)| *membership_index < index);
        self.first_cached_index = self.first_cached_index.min(index);
    }

    /// Removes the entries through `log_id`, which may be beyond the end.
    pub fn purge(&mut self, log_id: LogId) {
        self.slots.drain(..self.to_position(log_id.index + 1));
        self.memberships.retain(|(index, _)| *index > log_id.index);
        self.purged = Some(log_id);
    }

    /// Drops payloads below `durable_end_index`, oldest first, until `max_bytes` remain cached.
    pub fn evict(&mut self, durable_end_index: LogIndex, max_bytes: u64) {
        let end_index = self.find_suffix_start(LogIndex::MAX, max_bytes).min(durable_end_index);
        if end_index > self.first_cached_index {
            let positions = self.to_position(self.first_cached_index)..self.to_position(end_index);
            self.slots.range_mut(positions).for_each(|slot| slot.payload = None);
            self.first_cached_index = end_index;
        }
    }

    fn to_position(&self, index: LogIndex) -> usize {
        index.saturating_sub(get_next_index(self.purged)).min(self.slots.len() as u64) as usize
    }

    fn get_offset(&self, index: LogIndex) -> u64 {
        match self.slots.get(self.to_position(index)) {
            Some(slot) => slot.offsets.start,
            None => self.slots.back().map_or(0, |slot| slot.offsets.end),
        }
    }

    fn count_through_ballot(&self, ballot: Ballot) -> usize {
        self.slots.partition_point(|slot| slot.header.log_id.ballot <= ballot)
    }
}
