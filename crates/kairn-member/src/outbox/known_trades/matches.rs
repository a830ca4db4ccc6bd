//! Moves the matches in a backlog of the main queue ahead of its new trades.
//!
//! The leader limits a member's new trades to its share. A match that waited behind their excess would
//! fall ever further behind its trade. A match adds no trade and uses no limit, so moving it changes no
//! answer, unless it passes a variant. It stays in the main queue, and is sent like any other row.

use std::{collections::BTreeMap, convert::Infallible};

use rustc_hash::FxHashSet;
use tokio::{
    task::yield_now,
    time::{Instant, sleep},
};

use super::{IDLE_TIME_FACTOR, MIN_SEARCH_INTERVAL, search_pending_trades};
use crate::{
    BookedTrade, Books, PendingTrade,
    context::Context,
    outbox::{
        NewTrade, OutboxState, RowId,
        queue::{Chunk, unpack_trades},
    },
};

/// Each move stores the chunk's other rows again, so this bounds the writes for matches in random order.
const MAX_MOVES_PER_CHUNK: u8 = 8;

/// How often matches were moved out of each chunk, by its id.
type MoveCounts = BTreeMap<u64, u8>;

pub(super) async fn prioritise_matches(context: &Context) -> Infallible {
    let mut interval = MIN_SEARCH_INTERVAL;
    let (mut previous_matches, mut move_counts) = (FxHashSet::default(), MoveCounts::new());
    loop {
        sleep(interval).await;
        if !context.outbox.read(OutboxState::has_backlog) {
            (interval, previous_matches) = (MIN_SEARCH_INTERVAL, FxHashSet::default());
            move_counts.clear();
            continue;
        }
        let start_time = Instant::now();
        let matches = find_unanswered_matches(context).await;
        let mut remaining = &matches - &previous_matches;
        previous_matches = matches;
        // Most matches are recent, so the search starts with the newest chunk.
        context.outbox.update(OutboxState::store_queue);
        let mut end_id = u64::MAX;
        while !remaining.is_empty()
            && let Some(chunk_id) = context
                .outbox
                .update(|it| it.move_matches(end_id, &mut remaining, &mut move_counts))
        {
            end_id = chunk_id;
            yield_now().await;
        }
        interval = MIN_SEARCH_INTERVAL.max(start_time.elapsed() * IDLE_TIME_FACTOR);
    }
}

/// Returns the unanswered rows that have the terms of a counterparty's unmatched trade, and no variant.
async fn find_unanswered_matches(context: &Context) -> FxHashSet<RowId> {
    let select_rows = |_: &Books, PendingTrade { trade, is_unmatched, .. }| {
        let BookedTrade { trade_date, trade_id, terms, is_own_submission, .. } = trade;
        let create_row = |flag| RowId::new(&NewTrade { trade_date, trade_id, terms }, flag);
        (is_unmatched && !is_own_submission).then(|| [false, true].map(create_row))
    };
    let mut matches = FxHashSet::default();
    search_pending_trades(context, select_rows, |rows| {
        let rows = rows.into_iter().flatten();
        context.outbox.read(|it| matches.extend(rows.filter(|row| it.unanswered.is_sole_row(row))));
    })
    .await;
    matches
}

impl OutboxState {
    /// Returns whether the main queue exceeds the window of unanswered trades, and has no inherited row.
    fn has_backlog(&self) -> bool {
        !self.is_suspended
            && !self.is_taking_over
            && !self.windows.has_room(self.queue.trade_count(), 0)
    }

    /// Moves `matches` out of the newest chunk of new rows whose id is below `end_id`, and removes them
    /// from that set. Returns the chunk's id, or `None` if the search has ended.
    fn move_matches(
        &mut self,
        end_id: u64,
        matches: &mut FxHashSet<RowId>,
        move_counts: &mut MoveCounts,
    ) -> Option<u64> {
        let index = self.queue.find_new_chunk(end_id).filter(|_| self.has_backlog())?;
        let stored = &self.queue.chunks()[index].stored;
        let (chunk_id, holds_conflicts) = (stored.id, stored.holds_conflicts);
        let (selected, others): (Vec<_>, Vec<_>) =
            unpack_trades(&stored.group).into_iter().partition(|trade| {
                let row = RowId::new(trade, holds_conflicts);
                matches.remove(&row) && self.unanswered.is_sole_row(&row)
            });
        if !selected.is_empty() && move_counts.get(&chunk_id) < Some(&MAX_MOVES_PER_CHUNK) {
            *move_counts.entry(chunk_id).or_default() += 1;
            if move_counts.len() > self.queue.chunks().len() {
                move_counts.pop_first();
            }
            let mut chunk = Chunk::new(&selected, holds_conflicts);
            chunk.stored.first_sequence = stored.first_sequence;
            self.queue.split_chunk(index, chunk, &others, &mut self.records);
        }
        Some(chunk_id)
    }
}
