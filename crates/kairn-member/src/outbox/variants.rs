//! Keeps the order of *variants*: rows with one date, id and counterparty, but other terms or another
//! conflict flag.
//!
//! A group in flight can overtake an earlier one. A variant could then be rejected before the earlier
//! row is accepted, so no row is signed while an open group has a variant of it.

use kairn_protocol::MemberId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    NewTrade, OutboxState,
    queue::{TradeQueue, unpack_trades},
};
use crate::request_order::TradeSubject;

pub(super) type VariantKey = (TradeSubject, MemberId);

/// The sequence of the open group that has each subject and counterparty.
pub(super) struct OpenVariants(FxHashMap<VariantKey, u64>);

pub(super) fn get_variant_key(trade: &NewTrade) -> VariantKey {
    (trade.to_subject(), trade.terms.counterparty)
}

impl OpenVariants {
    /// Returns the sequence of an open group that has a variant of `trade`.
    pub fn find_sequence(&self, trade: &NewTrade) -> Option<u64> {
        self.0.get(&get_variant_key(trade)).copied()
    }
}

impl OutboxState {
    /// Returns `None`, without decoding a group, if none of `trades` has a variant.
    pub(super) fn index_open_variants(&self, trades: &[NewTrade]) -> Option<OpenVariants> {
        trades.iter().find(|trade| self.unanswered.has_variant(get_variant_key(trade).0))?;
        Some(self.collect_open_variants())
    }

    pub(super) fn list_open_variant_keys(&self) -> FxHashSet<VariantKey> {
        match self.unanswered.has_any_variant() {
            true => self.collect_open_variants().0.into_keys().collect(),
            false => FxHashSet::default(),
        }
    }

    fn collect_open_variants(&self) -> OpenVariants {
        let rows = self.open.iter().flat_map(|(&sequence, open)| {
            let trades = open.decode_group().map(|group| unpack_trades(&group));
            trades.into_iter().flatten().map(move |trade| (get_variant_key(&trade), sequence))
        });
        OpenVariants(rows.filter(|(key, _)| self.unanswered.has_variant(key.0)).collect())
    }

    /// Returns the sequence of an open group that has a variant of a row in the next group of `queue`.
    /// It considers only the rows for which `is_sent` is true.
    pub(super) fn find_blocking_sequence(
        &self,
        queue: &TradeQueue,
        max_count: usize,
        is_sent: impl Fn(&NewTrade) -> bool,
    ) -> Option<u64> {
        if !self.unanswered.has_any_variant() {
            return None;
        }
        let trades = Vec::from_iter(queue.iter_next_group(max_count).filter(is_sent));
        let variants = self.index_open_variants(&trades)?;
        trades.iter().filter_map(|trade| variants.find_sequence(trade)).max()
    }

    pub(super) fn is_blocked_by_variant(&self, queue: &TradeQueue) -> bool {
        queue.blocking_sequence.is_some_and(|sequence| self.open.contains_key(&sequence))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use kairn_protocol::*;
    use tokio::time::Instant;

    use super::{
        super::{
            RowId, Signer, ahead::RowScope, command::Route, queue::Chunk, record::RecordBuffer,
        },
        *,
    };
    use crate::{NodeRole, request_order::RequestOrder, role::RoleState};

    pub const COUNTERPARTY: MemberId = MemberId(1);

    /// Returns an outbox that has a row in an open group of `route`, and a variant of it in a lane.
    pub fn create_outbox(route: Route) -> (OutboxState, TradeSubject) {
        let signer = Signer {
            network_id: NetworkId([0; 32]),
            member: MemberId(0),
            key: SecretKey::from_seed([1; 32]),
            history_epoch: Default::default(),
        };
        let mut state = OutboxState::new(signer, RequestOrder::new(0), 1, RecordBuffer::new(0..0));
        state.change_role(RoleState {
            role: NodeRole::Active,
            epoch: NodeEpoch(1),
            claim_index: 0,
        });
        let terms = TradeTerms {
            side: Side::Buy,
            counterparty: COUNTERPARTY,
            instrument: AssetId(1),
            quantity: 1,
            amount: 1,
        };
        let trade =
            NewTrade { trade_date: TradeDate(1), trade_id: TradeId::new(b"T").unwrap(), terms };
        let [first, mut second] = [true, false].map(|holds_conflicts| {
            state.unanswered.insert_inherited_row(RowId::new(&trade, holds_conflicts));
            Chunk::new(&[trade], holds_conflicts)
        });
        second.store(&mut state.records);
        state.send_group(first, route, false);
        state.lanes.entry(COUNTERPARTY).or_default().queue.push_chunk(second, Instant::now());
        (state, trade.to_subject())
    }

    #[test]
    fn lane_sends_no_row_while_its_variant_is_open() {
        let (mut state, _) = create_outbox(Route::Ahead);
        state.send_lane_groups();
        assert_eq!(state.count_unsigned_trades(), 1);
        state.open.clear();
        state.send_lane_groups();
        assert_eq!(state.count_unsigned_trades(), 0);
    }

    #[test]
    fn row_is_not_sent_ahead_while_its_variant_is_open() {
        let (mut state, subject) = create_outbox(Route::Lane(COUNTERPARTY));
        let subjects = FxHashSet::from_iter([subject]);
        for expected_count in [1, 0] {
            let chunks = state.list_chunks(RowScope::Lanes);
            state.send_rows_ahead(&chunks[0], &subjects, &mut FxHashSet::default());
            assert_eq!(state.count_unsigned_trades(), expected_count);
            state.open.clear();
        }
    }

    #[test]
    fn row_is_not_sent_ahead_of_a_variant_that_the_search_has_skipped() {
        let (mut state, subject) = create_outbox(Route::Lane(COUNTERPARTY));
        let mut third = unpack_trades(&state.list_chunks(RowScope::Lanes)[0].1);
        third[0].terms.amount += 1;
        state.unanswered.insert_inherited_row(RowId::new(&third[0], true));
        let mut third = Chunk::new(&third, true);
        third.store(&mut state.records);
        state.lanes.entry(COUNTERPARTY).or_default().queue.push_chunk(third, Instant::now());
        let (subjects, mut skipped) = (FxHashSet::from_iter([subject]), FxHashSet::default());
        for chunk in state.list_chunks(RowScope::Lanes) {
            state.send_rows_ahead(&chunk, &subjects, &mut skipped);
            // The first row gets its answer between the two chunks.
            state.open.clear();
        }
        assert_eq!(state.count_unsigned_trades(), 2);
    }
}
