//! Sends rows ahead of their queue, in groups that add no trade.
//!
//! The network takes such a group without room in the ledger or on the disks, and rejects a row that
//! would be new. A row moves to it, so the outbox still has one copy of each row. A row that is signed
//! already moves once a fence has invalidated its group.

use std::{sync::Arc, time::Duration};

use kairn_protocol::{MemberId, TradeAck, TradeGroup, TradeRejection};
use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep};

use super::{
    OutboxState, RowId, Submission,
    command::Route,
    lanes::MAX_UNORDERED_GROUPS,
    queue::{Chunk, unpack_trades},
    submission::Waiter,
    variants::{VariantKey, get_variant_key},
};
use crate::{
    MemberError,
    context::Context,
    request_order::{Position, TradeSubject},
};

const WITHDRAWAL_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const WINDOW_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A later search, which may find new conflicts, waits at most this long for an earlier one's rows.
const WINDOW_TIMEOUT: Duration = Duration::from_secs(2);

/// The rows that [`send_ahead`] considers.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RowScope {
    /// The unsigned rows of the lanes.
    Lanes,
    All,
}

/// The counterparty of a chunk's lane, or `None` for the main queue, and the chunk's id.
type ChunkKey = (Option<MemberId>, u64);

fn has_subject(group: &TradeGroup, subjects: &FxHashSet<TradeSubject>) -> bool {
    unpack_trades(group).iter().any(|trade| subjects.contains(&trade.to_subject()))
}

/// Sends the rows with `subjects` ahead. It can miss some, so the caller repeats it.
pub(super) async fn send_ahead(
    context: &Context,
    subjects: Arc<FxHashSet<TradeSubject>>,
    scope: RowScope,
) {
    // A fence can return an open row to its queue, where this search would not see it.
    let (mut chunks, mut skipped) =
        context.outbox.update(|state| (state.list_chunks(scope), state.list_open_variant_keys()));
    let shared_subjects = subjects.clone();
    let select_chunks = move || {
        chunks.retain(|(_, group)| has_subject(group, &shared_subjects));
        chunks
    };
    let chunks = context.disk.environment.run_blocking(select_chunks).await;
    let deadline = Instant::now() + WINDOW_TIMEOUT;
    'chunks: for chunk in chunks {
        while !context.outbox.update(|state| state.send_rows_ahead(&chunk, &subjects, &mut skipped))
        {
            // The rows of a later chunk must not pass those of this one.
            if Instant::now() >= deadline {
                break 'chunks;
            }
            sleep(WINDOW_POLL_INTERVAL).await;
        }
    }
    if scope == RowScope::All {
        context.outbox.update(|state| state.fence_open_rows(&subjects));
    }
}

/// Sends `rows` ahead, and waits until each has its answer. Returns the subjects of those that were withdrawn.
pub async fn withdraw_rows(
    context: &Context,
    rows: Vec<RowId>,
    arrival: Position,
) -> Result<FxHashSet<TradeSubject>, MemberError> {
    let (mut submission, caller) = Submission::new(rows.len(), arrival);
    let subjects = context.outbox.update(|state| {
        state.check_row_index()?;
        let (mut subjects, caller) = (FxHashSet::default(), caller);
        for (index, row) in rows.iter().enumerate() {
            if state.unanswered.has_row(row) {
                state.unanswered.insert_row(*row, Waiter { caller: caller.clone(), index });
                subjects.insert(row.subject);
            }
        }
        Ok::<_, MemberError>(Arc::new(subjects))
    })?;
    let send_repeatedly = async {
        loop {
            send_ahead(context, subjects.clone(), RowScope::All).await;
            sleep(WITHDRAWAL_RETRY_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        // Its result is an error also if a row had its answer already.
        _ = submission.wait_until_answered() => {}
        () = send_repeatedly => {}
    }
    context.outbox.read(OutboxState::check_active)?;
    let answers = rows.iter().zip(submission.into_progress().acks);
    let withdrawn =
        answers.filter(|(_, ack)| *ack == Some(TradeAck::Rejected(TradeRejection::Withdrawn)));
    Ok(withdrawn.map(|(row, _)| row.subject).collect())
}

impl OutboxState {
    pub(super) fn list_chunks(&mut self, scope: RowScope) -> Vec<(ChunkKey, TradeGroup)> {
        if scope == RowScope::All {
            // Only a stored chunk has an id.
            self.store_queue();
        }
        let lanes =
            self.lanes.iter().map(|(counterparty, lane)| (Some(*counterparty), &lane.queue));
        let queues = lanes.chain((scope == RowScope::All).then_some((None, &self.queue)));
        let chunks = queues.flat_map(|(counterparty, queue)| {
            queue
                .chunks()
                .iter()
                .map(move |it| ((counterparty, it.stored.id), it.stored.group.clone()))
        });
        chunks.collect()
    }

    /// Sends those rows of one chunk that have `subjects`. Returns false if it must wait to do so.
    /// `skipped` has the keys of the rows that the search left behind, which no later variant may pass.
    pub(super) fn send_rows_ahead(
        &mut self,
        &((counterparty, chunk_id), ref listed_group): &(ChunkKey, TradeGroup),
        subjects: &FxHashSet<TradeSubject>,
        skipped: &mut FxHashSet<VariantKey>,
    ) -> bool {
        let ahead_count = self.open.values().filter(|open| open.route == Route::Ahead).count();
        if !self.can_sign_groups() || ahead_count >= MAX_UNORDERED_GROUPS {
            return false;
        }
        let has_id = |chunk: &Chunk| chunk.record_index.is_some() && chunk.stored.id == chunk_id;
        let chunks = self.get_queue(counterparty).map(|queue| queue.chunks());
        let chunk = chunks.and_then(|it| it.iter().find(|chunk| has_id(chunk)));
        if chunk.is_none_or(|it| it.stored.group != *listed_group) {
            // A row that has left the chunk may wait in another.
            let keys = unpack_trades(listed_group).into_iter().map(|it| get_variant_key(&it));
            skipped.extend(keys.filter(|key| self.unanswered.has_variant(key.0)));
        }
        let Some(chunk) = chunk else { return true };
        let (trades, holds_conflicts) =
            (unpack_trades(&chunk.stored.group), chunk.stored.holds_conflicts);
        let variants = self.index_open_variants(&trades);
        let (selected, others): (Vec<_>, Vec<_>) = trades.into_iter().partition(|trade| {
            let key = get_variant_key(trade);
            if variants.as_ref().is_some_and(|it| it.find_sequence(trade).is_some()) {
                skipped.insert(key);
            }
            subjects.contains(&key.0) && !skipped.contains(&key)
        });
        if !selected.is_empty() {
            self.send_group(Chunk::new(&selected, holds_conflicts), Route::Ahead, false);
            let lane = counterparty.and_then(|counterparty| self.lanes.get_mut(&counterparty));
            lane.map_or(&mut self.queue, |lane| &mut lane.queue).update_chunks(|chunk| {
                if has_id(chunk) {
                    chunk.replace_trades(&others, &mut self.records);
                }
            });
            self.remove_idle_lanes();
            self.fence_displaced_groups();
        }
        true
    }

    /// Makes a fence send those rows ahead that have `subjects`, and are in open groups that need room.
    fn fence_open_rows(&mut self, subjects: &FxHashSet<TradeSubject>) {
        let groups = self.open.values().filter(|open| open.needs_room());
        let trades =
            groups.filter_map(|open| open.decode_group()).flat_map(|it| unpack_trades(&it));
        let open_subjects =
            Vec::from_iter(trades.map(|it| it.to_subject()).filter(|it| subjects.contains(it)));
        if !open_subjects.is_empty() && self.can_sign_groups() {
            self.start_fence();
        }
        if let Some(fence) = &mut self.fence {
            fence.ahead_subjects.extend(open_subjects);
        }
    }
}
