//! A bounded queue that shares its output by weight: fair queueing by virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kairn_protocol::{GatewayId, Principal, limits::SEQUENCE_WINDOW};

/// The most shares of one signer.
pub const MAX_SHARES: u64 = 1_024;
const MAX_BYTES: u64 = 256 << 20;
const MAX_FLOW_BYTES: u64 = 16 << 20;
const MAX_FLOW_ITEMS: usize = 2 * SEQUENCE_WINDOW;

/// A signer, and the gateway that sent its items or `None` for a replica. A gateway can name any signer,
/// so its items must use neither the share nor the capacity of those that arrive by another path.
pub type FlowId = (Principal, Option<GatewayId>);

/// Each flow's items leave in order. A flow's virtual time counts the bytes that it was served for each share, and
/// the item that ends earliest goes first. So a signer within its share never waits behind a backlog.
#[derive(Debug)]
pub struct FairQueue<T> {
    flows: BTreeMap<FlowId, Flow<T>>,
    /// The virtual time at which the first item of each flow ends.
    ends: BTreeSet<(u64, FlowId)>,
    /// The latest start of an item that has left.
    virtual_time: u64,
    byte_count: u64,
    /// By member. Every other signer has one share.
    share_counts: Vec<u64>,
}

#[derive(Debug)]
struct Flow<T> {
    items: VecDeque<(T, u64)>,
    byte_count: u64,
    virtual_time: u64,
    share_count: u64,
}

impl<T> Flow<T> {
    /// Returns the virtual time at which the first item ends.
    fn find_end_time(&self) -> Option<u64> {
        let (_, byte_count) = self.items.front()?;
        Some(self.virtual_time + byte_count * MAX_SHARES / self.share_count)
    }
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (flows, ends, share_counts) = Default::default();
        Self { flows, ends, virtual_time: 0, byte_count: 0, share_counts }
    }
}

impl<T> FairQueue<T> {
    /// Takes each member's shares, from 1 to [`MAX_SHARES`]. They also apply to the items that wait already: a large
    /// item of a member with one share can wait for a minute.
    pub fn set_shares(&mut self, share_counts: Vec<u64>) {
        self.share_counts = share_counts;
        for (_, flow_id) in std::mem::take(&mut self.ends) {
            let share_count = self.count_shares(flow_id.0);
            let flow = self.flows.get_mut(&flow_id).expect("ends lists only existing flows");
            flow.share_count = share_count;
            self.ends.extend(flow.find_end_time().map(|time| (time, flow_id)));
        }
    }

    pub fn count_shares(&self, signer: Principal) -> u64 {
        let Principal::Member(member) = signer else { return 1 };
        self.share_counts.get(member.to_index()).copied().unwrap_or(1)
    }

    pub fn count_bytes(&self) -> u64 {
        self.byte_count
    }

    pub fn count_waiting_flows(&self) -> usize {
        self.ends.len()
    }

    pub fn iter_items(&self, flow_id: FlowId) -> impl DoubleEndedIterator<Item = &T> {
        self.flows.get(&flow_id).into_iter().flat_map(|flow| &flow.items).map(|(item, _)| item)
    }

    /// Past a bound, the newest items of the longest flow are dropped.
    pub fn push(&mut self, flow_id: FlowId, item: T, byte_count: u64) {
        let share_count = self.count_shares(flow_id.0);
        let create_flow =
            || Flow { items: VecDeque::new(), byte_count: 0, virtual_time: 0, share_count };
        let flow = self.flows.entry(flow_id).or_insert_with(create_flow);
        if flow.byte_count >= MAX_FLOW_BYTES || flow.items.len() >= MAX_FLOW_ITEMS {
            return;
        }
        flow.items.push_back((item, byte_count));
        flow.byte_count += byte_count;
        if flow.items.len() == 1 {
            flow.virtual_time = flow.virtual_time.max(self.virtual_time);
            flow.share_count = share_count;
            self.ends.extend(flow.find_end_time().map(|time| (time, flow_id)));
        }
        self.byte_count += byte_count;
        while self.byte_count > MAX_BYTES {
            self.shorten_longest_flow();
        }
    }

    pub fn has_items(&self, signer: Principal) -> bool {
        let flows = self.flows.range((signer, None)..);
        flows.take_while(|(id, _)| id.0 == signer).any(|(_, flow)| !flow.items.is_empty())
    }

    /// Removes the next item, and returns it with its flow and its bytes.
    pub fn pop_item(&mut self) -> Option<(FlowId, T, u64)> {
        let (end_time, flow_id) = self.ends.pop_first()?;
        let flow = self.flows.get_mut(&flow_id).expect("ends lists only existing flows");
        let (item, byte_count) = flow.items.pop_front().expect("a waiting flow has items");
        self.virtual_time = self.virtual_time.max(flow.virtual_time);
        // After a rise of its shares, an item can end before those that have left.
        flow.virtual_time = end_time.max(self.virtual_time);
        flow.byte_count -= byte_count;
        self.ends.extend(flow.find_end_time().map(|time| (time, flow_id)));
        self.byte_count -= byte_count;
        Some((flow_id, item, byte_count))
    }

    fn shorten_longest_flow(&mut self) {
        let longest = self.flows.iter_mut().max_by_key(|(_, flow)| flow.byte_count);
        let (flow_id, flow) = longest.expect("a full queue has a flow");
        if flow.items.len() == 1 {
            flow.find_end_time().map(|time| self.ends.remove(&(time, *flow_id)));
        }
        let (_, byte_count) = flow.items.pop_back().expect("the longest flow has items");
        flow.byte_count -= byte_count;
        self.byte_count -= byte_count;
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::MemberId;

    use super::*;

    const DEALER: u16 = 1;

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
    fn small_item_passes_hundreds_of_backlogged_flows() {
        let mut queue = FairQueue::default();
        (0..300).for_each(|member| push_items(&mut queue, member, 5, 100_000));
        for _ in 0..20 {
            take_items(&mut queue, 1_000_000);
            push_items(&mut queue, 300, 1, 1_000);
            assert_eq!(take_items(&mut queue, 1), [300]);
        }
    }

    /// The groups of a stream that is striped over several gateways enter their flows one at a time.
    #[test]
    fn stream_gets_its_shares_also_with_one_item_in_one_of_its_flows_at_a_time() {
        for gateway_count in [1, 8] {
            let (mut queue, mut counts) = (FairQueue::default(), [0; 2]);
            queue.set_shares(vec![1, 50]);
            push_items(&mut queue, 0, 500, 6_400);
            let push_group = |queue: &mut FairQueue<u16>, sequence: u64| {
                let gateway = GatewayId((sequence % gateway_count) as _);
                queue.push((Principal::Member(MemberId(DEALER)), Some(gateway)), DEALER, 64_000);
            };
            push_group(&mut queue, 0);
            while counts[1] < 500 {
                let is_dealer = take_items(&mut queue, 1) == [DEALER];
                counts[usize::from(is_dealer)] += 1;
                if is_dealer {
                    push_group(&mut queue, counts[1]);
                }
            }
            // Each flow can use the signer's shares.
            let expected_counts = 95 / gateway_count..=105;
            assert!(expected_counts.contains(&counts[0]), "{gateway_count} gateways: {counts:?}");
        }
    }

    #[test]
    fn new_shares_apply_to_a_waiting_item_and_give_no_burst() {
        let mut queue = FairQueue::default();
        push_items(&mut queue, 0, 500, 1_000);
        push_items(&mut queue, DEALER, 10, 200_000);
        assert_eq!(take_items(&mut queue, 100_000), [0; 100]);
        queue.set_shares(vec![1, 20]);
        assert_eq!(take_items(&mut queue, 205_000), [DEALER, 0, 0, 0, 0, 0]);
    }

    #[test]
    fn full_queue_drops_only_from_the_longest_flows() {
        let mut queue = FairQueue::default();
        (0..40).for_each(|member| push_items(&mut queue, member, 100, 512 << 10));
        push_items(&mut queue, 40, 3, 512 << 10);
        assert_eq!(queue.count_bytes(), MAX_BYTES);
        let items = take_items(&mut queue, u64::MAX);
        assert_eq!(items.iter().filter(|member| **member == 40).count(), 3);
        assert_eq!(queue.count_bytes(), 0);
    }
}
