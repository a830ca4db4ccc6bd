//! A bounded queue that shares its output max-min fairly: fair queueing by virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kairn_protocol::{Principal, limits::SEQUENCE_WINDOW};

const MAX_BYTES: u64 = 256 << 20;
const MAX_SIGNER_BYTES: u64 = 16 << 20;
const MAX_SIGNER_ITEMS: usize = 2 * SEQUENCE_WINDOW;

/// Each signer's items leave in order. A lane's virtual time counts the bytes that it was served, and
/// the item that ends earliest goes first. So a signer within its share never waits behind a backlog.
#[derive(Debug)]
pub struct FairQueue<T> {
    lanes: BTreeMap<Principal, Lane<T>>,
    /// The virtual times at which the first item of each lane starts and ends.
    starts: BTreeSet<(u64, Principal)>,
    ends: BTreeSet<(u64, Principal)>,
    latest_time: u64,
    byte_count: u64,
}

#[derive(Debug)]
struct Lane<T> {
    items: VecDeque<(T, u64)>,
    byte_count: u64,
    virtual_time: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (lanes, starts, ends) = Default::default();
        Self { lanes, starts, ends, latest_time: 0, byte_count: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn count_bytes(&self) -> u64 {
        self.byte_count
    }

    pub fn iter_items(&self, signer: Principal) -> impl Iterator<Item = &T> {
        self.lanes.get(&signer).into_iter().flat_map(|lane| &lane.items).map(|(item, _)| item)
    }

    /// Past a bound, the newest items of the longest lane are dropped.
    pub fn push(&mut self, signer: Principal, item: T, byte_count: u64) {
        let create_lane = || Lane { items: VecDeque::new(), byte_count: 0, virtual_time: 0 };
        let lane = self.lanes.entry(signer).or_insert_with(create_lane);
        if lane.byte_count >= MAX_SIGNER_BYTES || lane.items.len() >= MAX_SIGNER_ITEMS {
            return;
        }
        if lane.items.is_empty() {
            // An idle lane saves no credit.
            let earliest_time = self.starts.first().map_or(self.latest_time, |(time, _)| *time);
            lane.virtual_time = lane.virtual_time.max(earliest_time);
            self.starts.insert((lane.virtual_time, signer));
            self.ends.insert((lane.virtual_time + byte_count, signer));
        }
        lane.items.push_back((item, byte_count));
        lane.byte_count += byte_count;
        self.byte_count += byte_count;
        while self.byte_count > MAX_BYTES {
            self.shorten_longest_lane();
        }
    }

    /// Appends the next items to `items` until they have `target_bytes`, and returns their bytes.
    pub fn take_items(&mut self, target_bytes: u64, items: &mut Vec<T>) -> u64 {
        let mut taken_bytes = 0;
        while taken_bytes < target_bytes
            && let Some((end_time, signer)) = self.ends.pop_first()
        {
            let lane = self.lanes.get_mut(&signer).expect("a waiting signer has a lane");
            let (item, byte_count) = lane.items.pop_front().expect("a waiting lane has items");
            self.starts.remove(&(lane.virtual_time, signer));
            self.latest_time = self.latest_time.max(end_time);
            lane.virtual_time = end_time;
            lane.byte_count -= byte_count;
            if let Some((_, next_bytes)) = lane.items.front() {
                self.starts.insert((end_time, signer));
                self.ends.insert((end_time + next_bytes, signer));
            }
            taken_bytes += byte_count;
            items.push(item);
        }
        self.byte_count -= taken_bytes;
        taken_bytes
    }

    fn shorten_longest_lane(&mut self) {
        let longest = self.lanes.iter_mut().max_by_key(|(_, lane)| lane.byte_count);
        let (signer, lane) = longest.expect("a full queue has a lane");
        let (_, byte_count) = lane.items.pop_back().expect("the longest lane has items");
        lane.byte_count -= byte_count;
        self.byte_count -= byte_count;
        if lane.items.is_empty() {
            self.starts.remove(&(lane.virtual_time, *signer));
            self.ends.remove(&(lane.virtual_time + byte_count, *signer));
        }
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::MemberId;

    use super::*;

    fn push_items(queue: &mut FairQueue<u16>, member: u16, item_count: usize, byte_count: u64) {
        for _ in 0..item_count {
            queue.push(Principal::Member(MemberId(member)), member, byte_count);
        }
    }

    fn take_items(queue: &mut FairQueue<u16>, target_bytes: u64) -> Vec<u16> {
        let mut items = Vec::new();
        queue.take_items(target_bytes, &mut items);
        items
    }

    #[test]
    fn backlogged_signers_get_equal_bytes_whatever_their_item_size() {
        let mut queue = FairQueue::default();
        push_items(&mut queue, 0, 50, 100_000);
        push_items(&mut queue, 1, 500, 1_000);
        let items = take_items(&mut queue, 800_000);
        let counts = [0, 1].map(|member| items.iter().filter(|it| **it == member).count());
        assert_eq!(counts, [4, 400]);
    }

    #[test]
    fn light_signer_passes_hundreds_of_backlogged_ones() {
        let mut queue = FairQueue::default();
        (0..300).for_each(|member| push_items(&mut queue, member, 5, 100_000));
        for _ in 0..20 {
            take_items(&mut queue, 1_000_000);
            push_items(&mut queue, 300, 1, 1_000);
            assert_eq!(take_items(&mut queue, 1), [300]);
        }
    }

    #[test]
    fn full_queue_drops_only_from_the_longest_lanes() {
        let mut queue = FairQueue::default();
        (0..40).for_each(|member| push_items(&mut queue, member, 100, 512 << 10));
        push_items(&mut queue, 40, 3, 512 << 10);
        assert_eq!(queue.count_bytes(), MAX_BYTES);
        let items = take_items(&mut queue, u64::MAX);
        assert_eq!(items.iter().filter(|member| **member == 40).count(), 3);
        assert_eq!(queue.count_bytes(), 0);
    }
}
