//! A bounded queue that shares its output max-min fairly: fair queueing by virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kairn_protocol::{GatewayId, Principal, limits::SEQUENCE_WINDOW};

const MAX_BYTES: u64 = 256 << 20;
const MAX_LANE_BYTES: u64 = 16 << 20;
const MAX_LANE_ITEMS: usize = 2 * SEQUENCE_WINDOW;
/// A lane is backlogged, and loses what it saved, once this fraction of the most that it can save waits.
const BACKLOG_DIVISOR: u64 = 4;
/// While the queue is empty nobody competes, so a lane keeps only this fraction of the most that it can
/// save. Otherwise the busiest signer would get nothing at the start of an overload.
const IDLE_DIVISOR: u64 = 32;
/// A lane pays a surcharge while more than this fraction of the most that it can save waits.
const SURCHARGE_THRESHOLD_DIVISOR: u64 = 64;
/// The surcharge, as a fraction of an item's bytes. It leaves a signer just below the equal share room
/// for its bursts and for the overhead of its smaller groups.
const SURCHARGE_DIVISOR: u64 = 4;
/// This fraction of a refund stays charged, so that no lane can stop the others.
const MIN_CHARGE_DIVISOR: u64 = 64;

/// A signer, and the gateway that sent its items or `None` for a replica. A gateway can name any signer,
/// so its items must use neither the share nor the capacity of those that arrive by another path.
pub type LaneId = (Principal, Option<GatewayId>);

/// Each lane's items leave in order. A lane's virtual time counts the bytes that it was served, and
/// the item that ends earliest goes first. So a signer within its share never waits behind a backlog.
///
/// An item is *light* if it ends by the queue's own virtual time: its signer has been served less than
/// the backlogged ones.
#[derive(Debug)]
pub struct FairQueue<T> {
    lanes: BTreeMap<LaneId, Lane<T>>,
    /// The virtual time at which the first item of each lane ends.
    ends: BTreeSet<(u64, LaneId)>,
    /// The latest start of an item that has left.
    virtual_time: u64,
    /// `virtual_time` when the queue was last empty.
    idle_time: u64,
    byte_count: u64,
    /// The most of its share that a lane can leave unused and claim later.
    pub max_saved_bytes: u64,
}

#[derive(Debug)]
struct Lane<T> {
    items: VecDeque<(T, u64)>,
    byte_count: u64,
    virtual_time: u64,
    /// The bytes of later items that do not count as served.
    refunded_bytes: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (lanes, ends) = Default::default();
        Self { lanes, ends, virtual_time: 0, idle_time: 0, byte_count: 0, max_saved_bytes: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn count_bytes(&self) -> u64 {
        self.byte_count
    }

    pub fn iter_items(&self, lane_id: LaneId) -> impl DoubleEndedIterator<Item = &T> {
        self.lanes.get(&lane_id).into_iter().flat_map(|lane| &lane.items).map(|(item, _)| item)
    }

    /// Past a bound, the newest items of the longest lane are dropped.
    pub fn push(&mut self, lane_id: LaneId, item: T, byte_count: u64) {
        let signer_time = self.find_signer_time(lane_id.0).min(self.virtual_time);
        let create_lane =
            || Lane { items: VecDeque::new(), byte_count: 0, virtual_time: 0, refunded_bytes: 0 };
        let lane = self.lanes.entry(lane_id).or_insert_with(create_lane);
        if lane.byte_count >= MAX_LANE_BYTES || lane.items.len() >= MAX_LANE_ITEMS {
            return;
        }
        // A signer's lanes share what it has saved, so that it gains nothing by changing its gateway.
        if lane.items.is_empty() {
            lane.virtual_time = lane.virtual_time.max(signer_time);
        }
        lane.items.push_back((item, byte_count));
        lane.byte_count += byte_count;
        let backlog_bytes = self.max_saved_bytes / BACKLOG_DIVISOR;
        let saved_bytes = if lane.byte_count > backlog_bytes { 0 } else { self.max_saved_bytes };
        let (_, first_bytes) = lane.items[0];
        self.ends.remove(&(lane.virtual_time + first_bytes, lane_id));
        // A lane that was already backlogged keeps its turn.
        if lane.byte_count - byte_count <= backlog_bytes {
            let earliest_time = (self.virtual_time.saturating_sub(saved_bytes))
                .max(self.idle_time.saturating_sub(self.max_saved_bytes / IDLE_DIVISOR));
            lane.virtual_time = lane.virtual_time.max(earliest_time);
        }
        self.ends.insert((lane.virtual_time + first_bytes, lane_id));
        self.byte_count += byte_count;
        while self.byte_count > MAX_BYTES {
            self.shorten_longest_lane();
        }
    }

    /// Takes `byte_count` bytes of an item that has left out of the lane's share again.
    pub fn refund_bytes(&mut self, lane_id: LaneId, byte_count: u64) {
        if let Some(lane) = self.lanes.get_mut(&lane_id) {
            let refund = byte_count - byte_count.div_ceil(MIN_CHARGE_DIVISOR);
            lane.refunded_bytes = MAX_LANE_BYTES.min(lane.refunded_bytes + refund);
        }
    }

    /// Returns the latest virtual time of any lane of `signer`.
    fn find_signer_time(&self, signer: Principal) -> u64 {
        self.iter_signer_lanes(signer).map(|lane| lane.virtual_time).max().unwrap_or(0)
    }

    pub fn has_items(&self, signer: Principal) -> bool {
        self.iter_signer_lanes(signer).any(|lane| !lane.items.is_empty())
    }

    fn iter_signer_lanes(&self, signer: Principal) -> impl Iterator<Item = &Lane<T>> {
        let lanes = self.lanes.range((signer, None)..);
        lanes.take_while(move |(id, _)| id.0 == signer).map(|(_, lane)| lane)
    }

    /// Removes the next item, and returns it with its lane and its bytes.
    pub fn pop_item(&mut self, is_light_only: bool) -> Option<(LaneId, T, u64)> {
        let is_allowed =
            |(end_time, _): &&(u64, _)| !is_light_only || *end_time <= self.virtual_time;
        let (end_time, lane_id) = *self.ends.first().filter(is_allowed)?;
        self.ends.pop_first();
        let lane = self.lanes.get_mut(&lane_id).expect("ends lists only existing lanes");
        let (item, byte_count) = lane.items.pop_front().expect("a waiting lane has items");
        self.virtual_time = self.virtual_time.max(lane.virtual_time);
        let refund = lane.refunded_bytes.min(byte_count);
        lane.refunded_bytes -= refund;
        lane.virtual_time = end_time - refund;
        if lane.byte_count > self.max_saved_bytes / SURCHARGE_THRESHOLD_DIVISOR {
            lane.virtual_time += (byte_count - refund) / SURCHARGE_DIVISOR;
        }
        lane.byte_count -= byte_count;
        if let Some((_, next_bytes)) = lane.items.front() {
            self.ends.insert((lane.virtual_time + next_bytes, lane_id));
        }
        self.byte_count -= byte_count;
        if self.byte_count == 0 {
            self.idle_time = self.virtual_time;
        }
        Some((lane_id, item, byte_count))
    }

    fn shorten_longest_lane(&mut self) {
        let longest = self.lanes.iter_mut().max_by_key(|(_, lane)| lane.byte_count);
        let (lane_id, lane) = longest.expect("a full queue has a lane");
        let (_, byte_count) = lane.items.pop_back().expect("the longest lane has items");
        lane.byte_count -= byte_count;
        self.byte_count -= byte_count;
        if lane.items.is_empty() {
            self.ends.remove(&(lane.virtual_time + byte_count, *lane_id));
        }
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
                (taken_bytes < target_bytes).then(|| queue.pop_item(false))??;
            taken_bytes += byte_count;
            Some(item)
        };
        std::iter::from_fn(pop_item).collect()
    }

    fn take_light_items(queue: &mut FairQueue<u16>) -> Vec<u16> {
        std::iter::from_fn(|| queue.pop_item(true).map(|(_, item, _)| item)).collect()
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
    fn light_items_are_those_of_signers_that_left_their_share_unused() {
        let mut queue = FairQueue { max_saved_bytes: 1_000_000, ..FairQueue::default() };
        push_items(&mut queue, 0, 50, 100_000);
        take_items(&mut queue, 3_000_000);
        let mut take_light_items = |member, item_count| {
            push_items(&mut queue, member, item_count, 100_000);
            take_light_items(&mut queue)
        };
        assert_eq!(take_light_items(1, 20), [], "a new flood has saved nothing");
        let items = Vec::from_iter((0..20).flat_map(|_| take_light_items(2, 1)));
        assert_eq!(items, [2; 8], "each item costs 125,000 bytes with its surcharge");
    }

    #[test]
    fn signer_at_the_equal_share_recovers_from_a_burst() {
        let mut queue = FairQueue { max_saved_bytes: 1_000_000, ..FairQueue::default() };
        for round in 0..100 {
            (0..9).for_each(|member| push_items(&mut queue, member, 20, 1_000));
            push_items(&mut queue, 9, if round == 0 { 10 } else { 1 }, 1_000);
            take_items(&mut queue, 10_000);
        }
        assert_eq!(queue.iter_items((Principal::Member(MemberId(9)), None)).count(), 0);
    }

    #[test]
    fn lanes_of_a_signer_share_its_savings_but_not_its_debt() {
        let mut queue = FairQueue { max_saved_bytes: 1_000_000, ..FairQueue::default() };
        let get_lane_id = |id| (Principal::Member(MemberId(1)), Some(GatewayId(id)));
        push_items(&mut queue, 0, 50, 100_000);
        take_items(&mut queue, 3_000_000);
        let mut light_items = Vec::new();
        for gateway in (1..=4).cycle().take(400) {
            queue.push(get_lane_id(gateway), 1, 10_000);
            light_items.extend(take_light_items(&mut queue));
        }
        assert_eq!(light_items.len(), 100);
        take_items(&mut queue, 1_000_000);
        queue.push(get_lane_id(5), 2, 100);
        assert_eq!(take_items(&mut queue, 1), [2]);
    }

    #[test]
    fn busiest_signer_of_an_idle_queue_gets_its_share_of_an_overload() {
        let mut queue = FairQueue { max_saved_bytes: 1_000_000, ..FairQueue::default() };
        push_items(&mut queue, 0, 50, 100_000);
        take_items(&mut queue, u64::MAX);
        push_items(&mut queue, 0, 10, 20_000);
        push_items(&mut queue, 1, 10, 20_000);
        assert!(take_items(&mut queue, 200_000).contains(&0));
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
