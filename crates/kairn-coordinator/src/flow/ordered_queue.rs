//! Restores the order of each member's stream in front of a [`TieredQueue`].
//!
//! A stream's commands can arrive through several gateways, and so in any order. The ledger refuses one
//! that is early, which costs its node a round trip. Nothing but speed depends on this queue.

use std::collections::BTreeMap;

use kairn_protocol::{GatewayId, MemberId, Principal, limits::SEQUENCE_WINDOW};

use super::{FlowId, TieredQueue, tiered_queue::StreamItem};

/// Past either bound, an early item is queued as if it were in order.
const MAX_EARLY_BYTES: u64 = 128 << 20;
const MAX_EARLY_ITEMS_PER_MEMBER: usize = 4 * SEQUENCE_WINDOW;
/// After this time without its predecessor, an item is proposed. The refusal names the missing sequence.
const EARLY_TIMEOUT_MS: u64 = 1_000;

/// An item enters its flow once its predecessor has left the queue, or is ahead of it in that flow.
///
/// A forged item can move a stream's cursor too far. That stream's items then keep their order of arrival.
#[derive(Debug)]
pub struct OrderedQueue<T> {
    pub fair_queue: TieredQueue<T>,
    /// By member: the ledger's next sequence, or 0 while its stream is not ordered.
    applied_sequences: Vec<u64>,
    /// By member: the later of that and the sequence after the last one that has left in order.
    cursors: Vec<u64>,
    early_items: BTreeMap<EarlyKey, EarlyItem<T>>,
    early_bytes: u64,
}

type EarlyKey = (MemberId, u64, Option<GatewayId>);

#[derive(Debug)]
struct EarlyItem<T> {
    item: T,
    byte_count: u64,
    arrival_ms: u64,
}

impl<T> Default for OrderedQueue<T> {
    fn default() -> Self {
        let (fair_queue, applied_sequences, cursors, early_items) = Default::default();
        Self { fair_queue, applied_sequences, cursors, early_items, early_bytes: 0 }
    }
}

impl<T: StreamItem> OrderedQueue<T> {
    /// Ignores an item that its flow has already. The longer the queue, the more retries arrive, and every
    /// replica would verify each. `now_ms` is a monotonic time.
    pub fn push(&mut self, flow_id: FlowId, item: T, byte_count: u64, now_ms: u64) {
        if self.fair_queue.iter_items(flow_id).any(|queued| *queued == item) {
            return;
        }
        let ((Principal::Member(member), gateway), Some(sequence)) = (flow_id, item.get_sequence())
        else {
            return self.fair_queue.push(flow_id, item, byte_count);
        };
        let key = (member, sequence, gateway);
        let earlier_copy = self.early_items.get(&key);
        if earlier_copy.is_some_and(|early| early.item == item) {
            return;
        }
        if earlier_copy.is_some() || self.is_in_order(key) || !self.has_capacity(member) {
            self.fair_queue.push(flow_id, item, byte_count);
            self.release_items(member);
        } else {
            self.early_bytes += byte_count;
            self.early_items.insert(key, EarlyItem { item, byte_count, arrival_ms: now_ms });
        }
    }

    /// Appends the next items to `items` until they have `target_bytes`, and returns their bytes.
    pub fn take_items(
        &mut self,
        target_bytes: u64,
        is_light_only: bool,
        items: &mut Vec<T>,
    ) -> u64 {
        let mut taken_bytes = 0;
        while taken_bytes < target_bytes
            && let Some(((signer, _), item, byte_count)) = self.fair_queue.pop_item(is_light_only)
        {
            if let Principal::Member(member) = signer
                && let Some(cursor) = self.cursors.get_mut(member.to_index())
                && *cursor != 0
                && item.get_sequence() == Some(*cursor)
            {
                *cursor = cursor.saturating_add(1);
                self.release_items(member);
            }
            taken_bytes += byte_count;
            items.push(item);
        }
        taken_bytes
    }

    /// Takes the next sequence of the member's stream in the ledger.
    pub fn record_applied_sequence(&mut self, member: MemberId, next_sequence: u64) {
        let index = member.to_index();
        if index >= self.cursors.len() {
            self.cursors.resize(index + 1, 0);
            self.applied_sequences.resize(index + 1, 0);
        }
        self.applied_sequences[index] = next_sequence;
        self.cursors[index] = self.cursors[index].max(next_sequence);
        self.release_items(member);
    }

    /// Forgets which items have left, because they may never reach the log.
    pub fn reset_cursors(&mut self) {
        self.cursors.clone_from(&self.applied_sequences);
    }

    /// Drops every item.
    pub fn clear(&mut self) {
        let applied_sequences = std::mem::take(&mut self.applied_sequences);
        *self = Self { cursors: applied_sequences.clone(), applied_sequences, ..Self::default() };
    }

    /// Queues the items that have waited too long for a predecessor that is in no flow.
    pub fn release_expired_items(&mut self, now_ms: u64) {
        let expired = self.early_items.iter().filter(|((member, ..), early)| {
            now_ms >= early.arrival_ms + EARLY_TIMEOUT_MS
                && !self.fair_queue.has_items(Principal::Member(*member))
        });
        for key in Vec::from_iter(expired.map(|(key, _)| *key)) {
            self.release_item(key);
        }
    }

    /// Returns the bytes of all items, the early ones included.
    pub fn count_bytes(&self) -> u64 {
        self.fair_queue.count_bytes() + self.early_bytes
    }

    fn is_in_order(&self, (member, sequence, gateway): EarlyKey) -> bool {
        let cursor = self.cursors.get(member.to_index()).copied().unwrap_or(0);
        let mut flow = self.fair_queue.iter_items((Principal::Member(member), gateway)).rev();
        cursor == 0 || sequence <= cursor || flow.any(|it| it.get_sequence() == Some(sequence - 1))
    }

    fn has_capacity(&self, member: MemberId) -> bool {
        self.early_bytes < MAX_EARLY_BYTES
            && self.iter_early_keys((member, 0, None)).count() < MAX_EARLY_ITEMS_PER_MEMBER
    }

    /// Returns the keys of one member, from `first` on.
    fn iter_early_keys(&self, first: EarlyKey) -> impl Iterator<Item = EarlyKey> {
        self.early_items.range(first..).map(|(key, _)| *key).take_while(move |key| key.0 == first.0)
    }

    fn release_items(&mut self, member: MemberId) {
        let mut last_sequence = None;
        for key in Vec::from_iter(self.iter_early_keys((member, 0, None))) {
            if self.is_in_order(key) {
                self.release_item(key);
                last_sequence = None;
            } else if *last_sequence.get_or_insert(key.1) != key.1 {
                // Later items follow an early one, and are released when it leaves.
                break;
            }
        }
    }

    fn release_item(&mut self, key @ (member, _, gateway): EarlyKey) {
        let early = self.early_items.remove(&key).expect("the key is of an early item");
        self.early_bytes -= early.byte_count;
        self.fair_queue.push((Principal::Member(member), gateway), early.item, early.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::Digest;

    use super::*;

    const MEMBER: MemberId = MemberId(3);

    impl StreamItem for u64 {
        fn get_sequence(&self) -> Option<u64> {
            Some(*self)
        }

        fn count_rows(&self) -> u64 {
            1
        }
    }

    fn create_queue(next_sequence: u64) -> OrderedQueue<u64> {
        let mut queue = OrderedQueue::default();
        queue.record_applied_sequence(MEMBER, next_sequence);
        queue
    }

    fn push_items(queue: &mut OrderedQueue<u64>, gateway: u64, sequences: &[u64]) {
        let flow_id = (Principal::Member(MEMBER), Some(GatewayId(gateway as _)));
        sequences.iter().for_each(|sequence| queue.push(flow_id, *sequence, 100, 0));
    }

    fn take_items(queue: &mut OrderedQueue<u64>, target_bytes: u64) -> Vec<u64> {
        let mut items = Vec::new();
        queue.take_items(target_bytes, false, &mut items);
        items
    }

    #[test]
    fn first_copies_leave_in_order_whatever_their_arrival_and_gateway() {
        for seed in 0..200_u64 {
            let draw = |value: (u64, u64)| Digest::hash_value("test", &(seed, value)).0;
            let mut copies = Vec::from_iter((10..50).flat_map(|it| [(it, 0), (it, 1)]));
            copies.retain(|copy| copy.1 == 0 || draw(*copy)[0] < 64);
            copies.sort_by_key(|copy| copy.0 + u64::from(draw(*copy)[1]) % (seed + 1));
            let (mut queue, mut taken) = (create_queue(10), Vec::new());
            for copy in copies {
                push_items(&mut queue, u64::from(draw(copy)[2] % 3), &[copy.0]);
                taken.extend(take_items(&mut queue, u64::from(draw(copy)[3] / 200)));
            }
            taken.extend(take_items(&mut queue, u64::MAX));
            let next_sequence = taken.iter().fold(10, |next_sequence, sequence| {
                assert!(*sequence <= next_sequence, "seed {seed}: {taken:?}");
                next_sequence.max(sequence + 1)
            });
            assert_eq!((next_sequence, queue.count_bytes()), (50, 0), "seed {seed}");
        }
    }

    #[test]
    fn item_waits_for_a_predecessor_that_an_earlier_leader_proposed() {
        let mut queue = create_queue(10);
        push_items(&mut queue, 1, &[12, 13, 12]);
        assert_eq!(take_items(&mut queue, u64::MAX), []);
        queue.record_applied_sequence(MEMBER, 12);
        assert_eq!(take_items(&mut queue, u64::MAX), [12, 13]);
        queue.reset_cursors();
        push_items(&mut queue, 2, &[13]);
        assert_eq!(take_items(&mut queue, u64::MAX), []);
    }

    #[test]
    fn item_expires_only_once_no_predecessor_is_queued() {
        let mut queue = create_queue(10);
        push_items(&mut queue, 1, &[10]);
        push_items(&mut queue, 2, &[12]);
        queue.release_expired_items(EARLY_TIMEOUT_MS);
        assert_eq!(take_items(&mut queue, u64::MAX), [10]);
        queue.release_expired_items(EARLY_TIMEOUT_MS - 1);
        assert_eq!(take_items(&mut queue, u64::MAX), []);
        queue.release_expired_items(EARLY_TIMEOUT_MS);
        assert_eq!(take_items(&mut queue, u64::MAX), [12]);
        push_items(&mut queue, 2, &[12, 11]);
        assert_eq!(take_items(&mut queue, u64::MAX), [11, 12]);
    }

    #[test]
    fn early_items_of_one_gateway_do_not_block_another() {
        let mut queue = create_queue(10);
        push_items(&mut queue, 1, &Vec::from_iter((0..2_000).map(|it| 1_000 + 2 * it)));
        push_items(&mut queue, 2, &[10, 11]);
        let items = take_items(&mut queue, 400);
        assert_eq!(Vec::from_iter(items.into_iter().filter(|it| *it < 1_000)), [10, 11]);
    }

    #[test]
    fn stream_is_unordered_until_the_ledger_orders_it() {
        let mut queue = OrderedQueue::default();
        push_items(&mut queue, 1, &[7, 5]);
        assert_eq!(take_items(&mut queue, u64::MAX), [7, 5]);
    }
}
