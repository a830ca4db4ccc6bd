//! A bounded queue that shares its output max-min fairly: fair queueing by virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kairn_protocol::{GatewayId, Principal, limits::SEQUENCE_WINDOW};

const MAX_BYTES: u64 = 256 << 20;
const MAX_LANE_BYTES: u64 = 16 << 20;
const MAX_LANE_ITEMS: usize = 2 * SEQUENCE_WINDOW;
/// The most refund that a lane can save.
const MAX_REFUND_BYTES: u64 = 4 << 20;
/// This fraction of an item stays charged, so that no lane can stop the others.
const MIN_CHARGE_DIVISOR: u64 = 64;

/// A signer, and the gateway that sent its items or `None` for a replica. A gateway can name any signer,
/// so its items must use neither the share nor the capacity of those that arrive by another path.
pub type LaneId = (Principal, Option<GatewayId>);

/// Each lane's items leave in order. A lane's virtual time counts the bytes that it was served, and
/// the item that ends earliest goes first. So a signer within its share never waits behind a backlog.
#[derive(Debug)]
pub struct FairQueue<T> {
    lanes: BTreeMap<LaneId, Lane<T>>,
    /// The virtual time at which the first item of each lane ends.
    ends: BTreeSet<(u64, LaneId)>,
    /// The latest start of an item that has left.
    virtual_time: u64,
    byte_count: u64,
}

#[derive(Debug)]
struct Lane<T> {
    items: VecDeque<(T, u64)>,
    byte_count: u64,
    virtual_time: u64,
    /// The bytes of later items that do not count as served.
    refunded_bytes: u64,
}

impl<T> Lane<T> {
    /// Returns the virtual time at which the first item ends. A refund counts already here, or each group of
    /// matches would wait for its whole length.
    fn find_end_time(&self) -> Option<u64> {
        let (_, byte_count) = self.items.front()?;
        let min_bytes = byte_count.div_ceil(MIN_CHARGE_DIVISOR);
        Some(self.virtual_time + byte_count.saturating_sub(self.refunded_bytes).max(min_bytes))
    }
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (lanes, ends) = Default::default();
        Self { lanes, ends, virtual_time: 0, byte_count: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn count_bytes(&self) -> u64 {
        self.byte_count
    }

    pub fn count_waiting_lanes(&self) -> usize {
        self.ends.len()
    }

    pub fn iter_items(&self, lane_id: LaneId) -> impl DoubleEndedIterator<Item = &T> {
        self.lanes.get(&lane_id).into_iter().flat_map(|lane| &lane.items).map(|(item, _)| item)
    }

    /// Past a bound, the newest items of the longest lane are dropped.
    pub fn push(&mut self, lane_id: LaneId, item: T, byte_count: u64) {
        let create_lane =
            || Lane { items: VecDeque::new(), byte_count: 0, virtual_time: 0, refunded_bytes: 0 };
        let lane = self.lanes.entry(lane_id).or_insert_with(create_lane);
        if lane.byte_count >= MAX_LANE_BYTES || lane.items.len() >= MAX_LANE_ITEMS {
            return;
        }
        lane.items.push_back((item, byte_count));
        lane.byte_count += byte_count;
        if lane.items.len() == 1 {
            lane.virtual_time = lane.virtual_time.max(self.virtual_time);
            self.ends.extend(lane.find_end_time().map(|time| (time, lane_id)));
        }
        self.byte_count += byte_count;
        while self.byte_count > MAX_BYTES {
            self.shorten_longest_lane();
        }
    }

    /// Takes `byte_count` bytes of an item that has left out of the lane's share again.
    pub fn refund_bytes(&mut self, lane_id: LaneId, byte_count: u64) {
        let Some(lane) = self.lanes.get_mut(&lane_id) else { return };
        lane.find_end_time().map(|time| self.ends.remove(&(time, lane_id)));
        lane.refunded_bytes = MAX_REFUND_BYTES.min(lane.refunded_bytes + byte_count);
        self.ends.extend(lane.find_end_time().map(|time| (time, lane_id)));
    }

    pub fn has_items(&self, signer: Principal) -> bool {
        let lanes = self.lanes.range((signer, None)..);
        lanes.take_while(|(id, _)| id.0 == signer).any(|(_, lane)| !lane.items.is_empty())
    }

    /// Removes the next item, and returns it with its lane and its bytes.
    pub fn pop_item(&mut self) -> Option<(LaneId, T, u64)> {
        let (end_time, lane_id) = self.ends.pop_first()?;
        let lane = self.lanes.get_mut(&lane_id).expect("ends lists only existing lanes");
        let (item, byte_count) = lane.items.pop_front().expect("a waiting lane has items");
        self.virtual_time = self.virtual_time.max(lane.virtual_time);
        lane.refunded_bytes = lane.refunded_bytes.saturating_sub(byte_count);
        lane.virtual_time = end_time;
        lane.byte_count -= byte_count;
        self.ends.extend(lane.find_end_time().map(|time| (time, lane_id)));
        self.byte_count -= byte_count;
        Some((lane_id, item, byte_count))
    }

    fn shorten_longest_lane(&mut self) {
        let longest = self.lanes.iter_mut().max_by_key(|(_, lane)| lane.byte_count);
        let (lane_id, lane) = longest.expect("a full queue has a lane");
        if lane.items.len() == 1 {
            lane.find_end_time().map(|time| self.ends.remove(&(time, *lane_id)));
        }
        let (_, byte_count) = lane.items.pop_back().expect("the longest lane has items");
        lane.byte_count -= byte_count;
        self.byte_count -= byte_count;
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::MemberId;

    use super::*;

    fn push_items(queue: &mut FairQueue<u16>, member: u16, item_count: usize, byte_count: u64) {
        for _ in 0..item_count {
            queue.push((Principal::Member(MemberId(member)), None), member, byte_count);
        }
    }

    fn take_items(queue: &mut FairQueue<u16>, target_bytes: u64) -> Vec<u16> {
        let mut taken_bytes = 0;
        let pop_item = || {
            let (_, item, byte_count) =
                (taken_bytes < target_bytes).then(|| queue.pop_item())??;
            taken_bytes += byte_count;
            Some(item)
        };
        std::iter::from_fn(pop_item).collect()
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
    fn lane_whose_items_are_refunded_gets_a_bounded_multiple_of_the_share() {
        let mut queue = FairQueue::default();
        (0..2).for_each(|member| push_items(&mut queue, member, 400, 6_400));
        let mut counts = [0; 2];
        for _ in 0..325 {
            let member = take_items(&mut queue, 1)[0];
            counts[usize::from(member)] += 1;
            if member == 1 {
                queue.refund_bytes((Principal::Member(MemberId(1)), None), 6_400);
            }
        }
        assert!((5..=7).contains(&counts[0]), "{counts:?}");
    }

    #[test]
    fn small_item_passes_hundreds_of_backlogged_lanes() {
        let mut queue = FairQueue::default();
        (0..300).for_each(|member| push_items(&mut queue, member, 5, 100_000));
        for _ in 0..20 {
            take_items(&mut queue, 1_000_000);
            push_items(&mut queue, 300, 1, 1_000);
            assert_eq!(take_items(&mut queue, 1), [300]);
        }
    }

    /// The groups of a stream that is striped over several gateways enter their lanes one at a time.
    #[test]
    fn refund_shortens_the_wait_of_a_lane_with_one_item() {
        let (mut queue, lane_id) = (FairQueue::default(), (Principal::Member(MemberId(1)), None));
        push_items(&mut queue, 0, 500, 6_400);
        push_items(&mut queue, 1, 1, 64_000);
        let mut counts = [0; 2];
        while counts[1] < 60 {
            let member = take_items(&mut queue, 1)[0];
            counts[usize::from(member)] += 1;
            if member == 1 {
                push_items(&mut queue, 1, 1, 64_000);
                queue.refund_bytes(lane_id, 64_000);
            }
        }
        assert!(counts[0] <= 20, "{counts:?}");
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
