//! Serves the light signers first, and shares the rest among the heavy ones. See `journal/overload.md`.
//!
//! Heavy signers have shares by the matches that they owe, so a dealer has hundreds. In one fair queue those would come
//! out of the light signers' shares too.

use std::collections::BTreeMap;

use kairn_protocol::Principal;

use super::{FairQueue, FlowId};

/// A signer earns this percentage of the rows that the mean heavy signer is served. The excess over the max-min
/// fair share is room for bursts.
const SHARE_PERCENT: u64 = 120;
/// The same for the rows of a heavy signer that owes matches. Most trades of a light signer need such a row, so with
/// the max-min fair share they would stay unmatched.
const MATCHING_SHARE_PERCENT: u64 = 80;
/// At the start of an overload, a signer has the credit for as many rows as it has sent before, so that a close on a
/// busy network makes few signers heavy. It has at least this fraction of the most that it can save.
const INITIAL_DIVISOR: u64 = 8;
/// The unit of credit is this fraction of a row.
const UNITS_PER_ROW: u64 = 1 << 10;

/// An item is *light* if its signer has the credit for its rows, and no heavy item. All others are *heavy*.
///
/// Signers earn credit only while heavy items leave, so light items cannot starve those. A heavy item that leaves
/// takes all of its signer's credit.
#[derive(Debug)]
pub struct TieredQueue<T> {
    light: FairQueue<T>,
    heavy: FairQueue<T>,
    /// The credit that each signer has earned in all.
    earned_units: u64,
    /// How often the queue has been empty, and `earned_units` at the last time.
    idle: (u64, u64),
    accounts: BTreeMap<Principal, Account>,
    /// The most credit that a signer can have. With 0, every item is heavy.
    pub max_saved_rows: u64,
}

#[derive(Debug, Default)]
struct Account {
    /// The signer's credit when the queue's `earned_units` had the second value.
    credit: (u64, u64),
    idle_count: Option<u64>,
    sent_rows: u64,
}

impl<T> Default for TieredQueue<T> {
    fn default() -> Self {
        let (light, heavy, idle, accounts) = Default::default();
        Self { light, heavy, earned_units: 0, idle, accounts, max_saved_rows: 0 }
    }
}

impl<T: StreamItem> TieredQueue<T> {
    pub fn count_bytes(&self) -> u64 {
        self.light.count_bytes() + self.heavy.count_bytes()
    }

    pub fn iter_items(&self, flow_id: FlowId) -> impl DoubleEndedIterator<Item = &T> {
        self.light.iter_items(flow_id).chain(self.heavy.iter_items(flow_id))
    }

    pub fn has_items(&self, signer: Principal) -> bool {
        self.light.has_items(signer) || self.heavy.has_items(signer)
    }

    pub fn push(&mut self, flow_id @ (signer, _): FlowId, item: T, byte_count: u64) {
        let (account, max_rows) = (self.accounts.entry(signer).or_default(), self.max_saved_rows);
        if account.idle_count.replace(self.idle.0) != Some(self.idle.0) {
            let initial_rows = account.sent_rows.clamp(max_rows / INITIAL_DIVISOR, max_rows);
            account.credit = (initial_rows * UNITS_PER_ROW, self.idle.1);
        }
        let credit_units = account.credit.0 + self.earned_units - account.credit.1;
        let row_count = item.count_rows().max(1);
        account.sent_rows += row_count;
        if let Some(remaining_units) =
            credit_units.min(max_rows * UNITS_PER_ROW).checked_sub(row_count * UNITS_PER_ROW)
            && !self.heavy.has_items(signer)
        {
            account.credit = (remaining_units, self.earned_units);
            self.light.push(flow_id, item, byte_count);
        } else {
            self.heavy.push(flow_id, item, byte_count);
        }
    }

    /// See [`FairQueue::set_shares`]. They apply among the heavy items only.
    pub fn set_shares(&mut self, share_counts: Vec<u64>) {
        self.heavy.set_shares(share_counts);
    }

    /// Removes the next item, and returns it with its flow and its bytes.
    pub fn pop_item(&mut self, is_light_only: bool) -> Option<(FlowId, T, u64)> {
        if is_light_only {
            return self.light.pop_item();
        }
        let popped = self.light.pop_item().or_else(|| self.pop_heavy_item());
        if self.count_bytes() == 0 {
            // Nobody competes, so every signer starts again.
            self.idle = (self.idle.0 + 1, self.earned_units);
        }
        popped
    }

    fn pop_heavy_item(&mut self) -> Option<(FlowId, T, u64)> {
        let flow_count = self.heavy.count_waiting_flows() as u64;
        let (flow_id, item, byte_count) = self.heavy.pop_item()?;
        let percent = if self.heavy.count_shares(flow_id.0) > 1 {
            MATCHING_SHARE_PERCENT
        } else {
            SHARE_PERCENT
        };
        self.earned_units += item.count_rows() * UNITS_PER_ROW * percent / 100 / flow_count;
        self.accounts.entry(flow_id.0).or_default().credit = (0, self.earned_units);
        Some((flow_id, item, byte_count))
    }
}

pub trait StreamItem: PartialEq {
    /// Returns `None` if the item need not follow the sequence before its own.
    fn get_sequence(&self) -> Option<u64>;
    fn count_rows(&self) -> u64;
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{GatewayId, MemberId};

    use super::*;

    /// A member and a number of rows.
    type Item = (u16, u64);

    impl StreamItem for Item {
        fn get_sequence(&self) -> Option<u64> {
            None
        }

        fn count_rows(&self) -> u64 {
            self.1
        }
    }

    fn create_queue() -> TieredQueue<Item> {
        TieredQueue { max_saved_rows: 8_000, ..TieredQueue::default() }
    }

    fn push_item(queue: &mut TieredQueue<Item>, gateway: u64, item: Item) {
        queue.push(
            (Principal::Member(MemberId(item.0)), Some(GatewayId(gateway as _))),
            item,
            item.1,
        );
    }

    fn take_items(
        queue: &mut TieredQueue<Item>,
        is_light_only: bool,
        max_count: usize,
    ) -> Vec<Item> {
        std::iter::from_fn(|| queue.pop_item(is_light_only).map(|it| it.1))
            .take(max_count)
            .collect()
    }

    #[test]
    fn flows_of_a_signer_share_its_credit_and_no_item_passes_a_heavy_one() {
        let mut queue = create_queue();
        (0..4).for_each(|gateway| push_item(&mut queue, gateway, (1, 400)));
        push_item(&mut queue, 3, (1, 1));
        assert_eq!(take_items(&mut queue, true, 9), [(1, 400); 2]);
        assert_eq!(take_items(&mut queue, false, 9), [(1, 400), (1, 400), (1, 1)]);
        push_item(&mut queue, 0, (1, 1_601));
        assert_eq!(
            take_items(&mut queue, true, 9),
            [(1, 1_601)],
            "an empty queue restores the credit"
        );
    }

    #[test]
    fn credit_grows_with_the_share_of_a_heavy_signer_up_to_its_limit() {
        for (heavy_count, expected_count) in [(10, 1 + 6), (200, 8)] {
            let mut queue = create_queue();
            (0..600).for_each(|index| push_item(&mut queue, 0, (index % 4, 2_000)));
            take_items(&mut queue, false, heavy_count);
            (0..20).for_each(|_| push_item(&mut queue, 0, (9, 1_000)));
            assert_eq!(take_items(&mut queue, true, 99), vec![(9, 1_000); expected_count]);
        }
    }
}
