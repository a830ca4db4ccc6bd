//! Keeps a scenario's order among the rows and the instructions that have one trade id.
//!
//! Members send concurrently, and a command can overtake a trade. But a cancellation before a row
//! withdraws its id, and a hold after it may miss a close. So an instruction or a successor waits for
//! the answers to the earlier rows with its id or its predecessor's, and a row waits for the earlier instructions.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::{MemberId, TradeAck, TradeId};
use kairn_scenario::{ScheduledInstruction, ScheduledTrade};
use rustc_hash::FxHashMap;
use tokio::sync::watch;

/// A row of `trades.csv`, as an index among its submitter's valid rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowReference {
    pub submitter: MemberId,
    pub counterparty: MemberId,
    pub trade_id: TradeId,
    pub index: usize,
    /// Whether it has `after`.
    pub is_successor: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrderedItem {
    Instruction(ScheduledInstruction),
    Row(RowReference),
}

#[derive(Default)]
pub struct InstructionOrder {
    /// One for each trade id that has an instruction or a successor. A successor is in that of its predecessor.
    pub sequences: Vec<Vec<OrderedItem>>,
}

impl InstructionOrder {
    /// `rows` are the valid ones in the order of the file, each with its index among its submitter's. A row
    /// with `hold` adds an instruction just before it.
    pub fn new<'a>(
        instructions: &[ScheduledInstruction],
        rows: impl Iterator<Item = (usize, &'a ScheduledTrade)> + Clone,
    ) -> Self {
        let mut first_ids = FxHashMap::<TradeId, TradeId>::default();
        for (_, trade) in rows.clone() {
            if let Some(after) = trade.optional_terms.after {
                let first_id = *first_ids.entry(after).or_insert(after);
                first_ids.entry(trade.trade_id).or_insert(first_id);
            } else if trade.is_held {
                first_ids.entry(trade.trade_id).or_insert(trade.trade_id);
            }
        }
        let mut by_id = FxHashMap::<TradeId, Vec<(u64, OrderedItem)>>::default();
        for it in instructions {
            let first_id = *first_ids.entry(it.trade_id).or_insert(it.trade_id);
            by_id.entry(first_id).or_default().push((it.time_ms, OrderedItem::Instruction(*it)));
        }
        for (index, trade) in rows {
            let Some(first_id) = first_ids.get(&trade.trade_id) else { continue };
            let (submitter, counterparty, trade_id) =
                (trade.submitter, trade.terms.counterparty, trade.trade_id);
            let is_successor = trade.optional_terms.after.is_some();
            let row = OrderedItem::Row(RowReference {
                submitter,
                counterparty,
                trade_id,
                index,
                is_successor,
            });
            let items = trade.to_hold().map(OrderedItem::Instruction).into_iter().chain([row]);
            by_id
                .entry(*first_id)
                .or_default()
                .extend(items.map(|item| (trade.time_us / 1000, item)));
        }
        let sort_items = |mut items: Vec<(u64, OrderedItem)>| {
            // The sort is stable, so all sequences follow one total order, and no wait is circular.
            items.sort_by_key(|(time_ms, _)| *time_ms);
            items.into_iter().map(|(_, item)| item).collect()
        };
        Self { sequences: by_id.into_values().map(sort_items).collect() }
    }

    pub fn create_gate(&self, member: MemberId) -> RowGate {
        let mut state = GateState::default();
        for sequence in &self.sequences {
            let mut is_blocked = false;
            for item in sequence {
                is_blocked |= !matches!(item, OrderedItem::Row(row) if !row.is_successor);
                if let OrderedItem::Row(row) = item
                    && row.submitter == member
                {
                    state.blocked_rows.extend(is_blocked.then_some(row.index));
                    state.acks.insert(row.index, None);
                }
            }
        }
        RowGate(watch::Sender::new(state))
    }
}

#[derive(Default)]
struct GateState {
    blocked_rows: BTreeSet<usize>,
    /// Of the rows that are in a sequence.
    acks: BTreeMap<usize, Option<TradeAck>>,
}

/// Connects one member's submissions with the tasks that send the instructions.
pub struct RowGate(watch::Sender<GateState>);

impl RowGate {
    /// Returns the index of the first row that must not be submitted yet.
    pub fn get_row_limit(&self) -> usize {
        self.0.borrow().blocked_rows.first().copied().unwrap_or(usize::MAX)
    }

    pub async fn wait_until_unblocked(&self, index: usize) {
        let mut receiver = self.0.subscribe();
        let _ = receiver.wait_for(|state| !state.blocked_rows.contains(&index)).await;
    }

    pub fn unblock_row(&self, index: usize) {
        self.0.send_if_modified(|state| state.blocked_rows.remove(&index));
    }

    /// `acks` answer the rows from `first_index` on.
    pub fn record_acks(&self, first_index: usize, acks: &[TradeAck]) {
        self.0.send_if_modified(|state| {
            let rows = state.acks.range_mut(first_index..first_index + acks.len());
            rows.map(|(index, ack)| *ack = Some(acks[index - first_index])).count() > 0
        });
    }

    /// The row must be in a sequence.
    pub async fn wait_for_ack(&self, index: usize) -> TradeAck {
        let mut receiver = self.0.subscribe();
        let state = receiver.wait_for(|state| state.acks[&index].is_some()).await;
        state.ok().and_then(|state| state.acks[&index]).expect("self holds the sender")
    }
}
