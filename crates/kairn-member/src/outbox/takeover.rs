//! What the outbox does when the node starts, and when its role changes.

use std::cmp::Reverse;

use kairn_protocol::{BatchId, Signature, TradeGroup};
use rustc_hash::FxHashSet;
use tokio::time::Instant;

use super::{
    NewTrade, OutboxState, RecoveredOutbox, RowId,
    command::{Attempt, OpenCommand, Route},
    queue::{Chunk, pack_trades, unpack_trades},
    record::{Record, StoredChunk},
};
use crate::{MemberError, role::RoleState};

impl OutboxState {
    pub(super) fn recover(
        &mut self,
        recovered: RecoveredOutbox,
        settled_batch: BatchId,
        now: Instant,
    ) {
        self.skip_sequences(recovered.highest_sequence + 1);
        self.applied_sequence = recovered.confirmed_sequence;
        self.confirmed_sequence = recovered.confirmed_sequence;
        for group in recovered.commands.into_values() {
            let (sequence, record_index) =
                (group.stored.command.sequence, Some(group.record_index));
            match group.batch_id {
                None => {
                    let mut open = OpenCommand::new(group.stored);
                    open.trade_count = open.decode_group().map_or(0, |it| it.iter_rows().count());
                    if let Ok(parts) = open.stored.command.decode_parts() {
                        open.holds_conflicts = parts.holds_conflicts;
                        open.route = if parts.adds_no_trade { Route::Ahead } else { Route::Main };
                    }
                    open.record_index = record_index;
                    self.open.insert(sequence, open);
                }
                Some(batch_id) if batch_id > settled_batch => {
                    self.acknowledged.insert_group(sequence, batch_id, record_index, None);
                    self.applied_sequence = self.applied_sequence.max(sequence);
                }
                Some(_) => {}
            }
        }
        let mut chunks = Vec::from_iter(recovered.chunks.into_values());
        chunks.sort_by_key(|(_, stored)| Reverse(stored.priority));
        for (record_index, stored) in chunks {
            let record_index = Some(record_index);
            self.queue.push_chunk(Chunk { stored, record_index, is_inherited: true }, now);
        }
        self.inherit_trades();
    }

    /// Stops sending until the next [`Self::change_role`], so that no lower sequence delays a claim.
    pub fn suspend(&mut self) {
        self.is_suspended = true;
        self.set_all_attempts(Attempt::Suspended);
    }

    fn set_all_attempts(&mut self, attempt: Attempt) {
        self.open.values_mut().for_each(|open| open.set_attempt(attempt, &mut self.effects));
    }

    pub fn change_role(&mut self, role: RoleState) {
        self.role = role;
        if let Err(error) = self.check_active() {
            self.fail_requests(&error);
            self.inherit_trades();
            self.remove_answered_trades();
            if let trade_count @ 1.. = self.count_trades() {
                tracing::error!(
                    trade_count,
                    "this node will not send its queued trades: submit them to the active node"
                );
            }
            return;
        }
        (self.is_suspended, self.is_taking_over) = (false, true);
        self.sequences.skip_to(role.epoch.claim_sequence() + 1);
        self.set_all_attempts(Attempt::AwaitingStream(role.claim_index));
        self.sign_rejected_again();
    }

    /// Ends every caller's wait, and takes no further request.
    pub(super) fn stop(&mut self) {
        self.is_stopped = true;
        self.fail_requests(&MemberError::Stopped);
        (self.unbooked, self.effects) = Default::default();
    }

    /// Ends every caller's wait. The trades stay, for a later start or promotion.
    fn fail_requests(&mut self, error: &MemberError) {
        self.suspend();
        self.close_lanes();
        self.store_queue();
        self.unanswered = Default::default();
        self.open.retain(|_, open| {
            open.replies.drain(..).for_each(|reply| drop(reply.send(Err(error.clone()))));
            open.record_index.is_some()
        });
    }

    /// Returns the trades without an answer, oldest first.
    /// Each group comes with its conflict flag.
    pub(super) fn list_groups(&mut self) -> Vec<(TradeGroup, bool)> {
        self.queue.seal_open_chunk();
        let open =
            self.open.values().filter_map(|it| Some((it.decode_group()?, it.holds_conflicts)));
        let chunks = self.iter_queues().flat_map(|queue| queue.chunks());
        open.chain(chunks.map(|it| (it.stored.group.clone(), it.stored.holds_conflicts))).collect()
    }

    /// Appends a record for each trade that has neither a record nor an answer.
    pub(super) fn store_trades(&mut self) {
        self.remove_answered_trades();
        self.store_queue();
    }

    pub(super) fn track_trades(&mut self) {
        self.list_groups().iter().for_each(|(group, _)| self.answers.track_group(group));
    }

    fn inherit_trades(&mut self) {
        self.track_trades();
        self.open.values_mut().for_each(|open| open.is_inherited = true);
        self.queue.update_chunks(|chunk| chunk.is_inherited = true);
        self.answers.has_new_answers = true;
    }

    pub(super) fn has_inherited_trades(&self) -> bool {
        self.is_taking_over
            && (self.queue.chunks().front().is_some_and(|chunk| chunk.is_inherited)
                || self.open.values().any(|open| open.is_inherited))
    }

    /// Fails if `unanswered` may lack a row: from [`Self::fail_requests`] or a start, until
    /// [`Self::finish_takeover`]. The role can be `Active` during that time.
    pub(super) fn check_row_index(&self) -> Result<(), MemberError> {
        let is_indexed = self.check_active().is_ok() && !self.has_inherited_trades();
        if is_indexed || self.count_trades() == 0 {
            return Ok(());
        }
        self.role.check_active().and(Err(MemberError::OutboxNotIndexed))
    }

    /// Returns whether the stream has shown a claim that this node's role does not reflect yet. The
    /// outbox may then hold trades that another node has got an answer for.
    pub fn is_role_outdated(&self) -> bool {
        self.role.check_active().is_ok() && self.streamed_epoch > self.role.epoch
    }

    /// Makes the inherited trades this process's own, once the books show all that others did.
    pub(super) fn finish_takeover(&mut self) {
        if self.is_taking_over && !self.is_suspended && self.cursor >= self.role.claim_index {
            self.remove_answered_trades();
            self.answers = Default::default();
            if self.has_inherited_trades() {
                self.index_inherited_trades();
            }
            self.open.values_mut().for_each(|open| open.is_inherited = false);
            self.queue.update_chunks(|chunk| chunk.is_inherited = false);
            self.is_taking_over = false;
        }
    }

    /// Adds the inherited rows to `unanswered`, and keeps only the oldest copy of each row.
    fn index_inherited_trades(&mut self) {
        let (mut unanswered, mut seen) =
            (std::mem::take(&mut self.unanswered), FxHashSet::default());
        self.store_queue();
        self.filter_groups(|rows| {
            let mut trades = unpack_trades(rows.group);
            let row_count = trades.len();
            trades.retain(|trade| {
                let id = RowId::new(trade, rows.holds_conflicts);
                if rows.is_inherited {
                    unanswered.insert_inherited_row(id);
                }
                seen.insert(id)
            });
            (trades.len() < row_count).then_some(trades)
        });
        self.unanswered = unanswered;
    }

    /// Removes, also on disk, the inherited trades that the stream has answered.
    pub(super) fn remove_answered_trades(&mut self) {
        if std::mem::take(&mut self.answers.has_new_answers) {
            let answers = std::mem::take(&mut self.answers);
            self.filter_groups(|rows| {
                rows.is_inherited.then(|| {
                    answers.filter_answered(rows.group, rows.holds_conflicts, rows.first_sequence)
                })?
            });
            self.answers = answers;
        }
    }

    /// Removes the conflict flag of each inherited row that satisfies `is_selected`. Such a row moves to the
    /// end of the queue, so the ledger must have a trade with its id. The node must not be active.
    pub fn clear_conflict_flags(&mut self, is_selected: impl Fn(&NewTrade) -> bool) {
        let partition_rows = |rows: &StoredRows| -> (Vec<_>, Vec<_>) {
            match rows.is_inherited && rows.holds_conflicts {
                true => unpack_trades(rows.group).into_iter().partition(&is_selected),
                false => Default::default(),
            }
        };
        let mut chunks = Vec::new();
        self.filter_groups(|rows| {
            let (selected, _) = partition_rows(&rows);
            if !selected.is_empty() {
                let mut chunk = Chunk::new(&selected, false);
                (chunk.stored.first_sequence, chunk.is_inherited) = (rows.first_sequence, true);
                chunks.push(chunk);
            }
            None
        });
        // The new records precede the removals, so that a torn write loses no row.
        chunks.into_iter().for_each(|chunk| self.queue.push_chunk(chunk, Instant::now()));
        self.store_queue();
        self.filter_groups(|rows| {
            let (selected, remaining) = partition_rows(&rows);
            (!selected.is_empty()).then_some(remaining)
        });
    }

    /// Replaces, also on disk, the rows of each group and sealed chunk for which `filter` returns others.
    /// No group that it changes may be in flight, and each such chunk must be stored.
    fn filter_groups(&mut self, mut filter: impl FnMut(StoredRows) -> Option<Vec<NewTrade>>) {
        let Self { records, open, queue, .. } = self;
        open.retain(|_, open| {
            let (id, is_inherited, holds_conflicts) =
                (open.stored.id, open.is_inherited, open.holds_conflicts);
            let group = open.decode_group().filter(|_| open.record_index.is_some());
            let Some(trades) = group.and_then(|group| {
                filter(StoredRows {
                    group: &group,
                    first_sequence: id,
                    holds_conflicts,
                    is_inherited,
                })
            }) else {
                return true;
            };
            if trades.is_empty() {
                records.append(Record::Completed { id, batch_id: None, request: None });
                return false;
            }
            // An inherited group is signed again before it is sent.
            let command = &mut open.stored.command;
            let parts = command.decode_parts().expect("the group was decoded above");
            command.payload = open.route.encode_payload(
                pack_trades(&trades),
                parts.holds_conflicts,
                parts.history_epoch.unwrap_or(self.signer.history_epoch),
            );
            (command.signature, open.trade_count) = (Signature([0; 64]), trades.len());
            open.record_index = Some(records.append(Record::Signed(open.stored.clone())));
            true
        });
        queue.update_chunks(|chunk| {
            let StoredChunk { ref group, first_sequence, holds_conflicts, .. } = chunk.stored;
            let is_inherited = chunk.is_inherited;
            if let Some(trades) =
                filter(StoredRows { group, first_sequence, holds_conflicts, is_inherited })
            {
                chunk.replace_trades(&trades, records);
            }
        });
    }
}

/// The rows of a group or a chunk.
struct StoredRows<'a> {
    group: &'a TradeGroup,
    /// No answer to the rows has a lower sequence.
    first_sequence: u64,
    holds_conflicts: bool,
    is_inherited: bool,
}
