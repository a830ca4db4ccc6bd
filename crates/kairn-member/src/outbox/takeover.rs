//! What the outbox does when the node starts, and when its role changes.

use kairn_protocol::{BatchId, Signature, SignedCommand, TradeGroup};
use tokio::time::Instant;

use super::{
    OutboxState, RecoveredOutbox,
    answers::AnswerTracker,
    command::{Attempt, OpenCommand},
    queue::{Chunk, pack_trades},
    record::Record,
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
        for group in recovered.commands.into_values() {
            let (sequence, record_index) =
                (group.stored.command.sequence, Some(group.record_index));
            match group.batch_id {
                None => {
                    let mut open = OpenCommand::new(group.stored);
                    open.trade_count = open.decode_group().map_or(0, |it| it.iter_rows().count());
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
        for (record_index, stored) in recovered.chunks.into_values() {
            let (record_index, parts) = (Some(record_index), Vec::new());
            self.queue.push_chunk(Chunk { stored, record_index, is_inherited: true, parts }, now);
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
        self.store_queue();
        self.queue.update_chunks(|chunk| chunk.parts.clear());
        self.open.retain(|_, open| {
            open.replies.drain(..).for_each(|reply| drop(reply.send(Err(error.clone()))));
            open.parts.clear();
            open.record_index.is_some()
        });
    }

    /// Returns the trades without an answer, oldest first.
    pub(super) fn list_groups(&mut self) -> Vec<TradeGroup> {
        self.queue.seal_open_chunk();
        let queued = self.queue.chunks().iter().map(|chunk| chunk.stored.group.clone());
        self.open.values().filter_map(OpenCommand::decode_group).chain(queued).collect()
    }

    pub(super) fn track_trades(&mut self) {
        self.list_groups().iter().for_each(|group| self.answers.track_group(group));
    }

    fn inherit_trades(&mut self) {
        self.track_trades();
        self.open.values_mut().for_each(|open| open.is_inherited = true);
        self.queue.update_chunks(|chunk| chunk.is_inherited = true);
        self.answers.has_new_answers = true;
    }

    /// Makes the inherited trades this process's own, once the books show all that others did.
    pub(super) fn finish_takeover(&mut self) {
        let is_caught_up = !self.is_suspended && self.cursor >= self.role.claim_index;
        if is_caught_up && std::mem::take(&mut self.is_taking_over) {
            self.remove_answered_trades();
            self.open.values_mut().for_each(|open| open.is_inherited = false);
            self.queue.update_chunks(|chunk| chunk.is_inherited = false);
            self.answers = AnswerTracker::default();
        }
    }

    /// Removes, also on disk, the inherited trades that the stream has answered.
    pub(super) fn remove_answered_trades(&mut self) {
        let Self { answers, records, open, queue, .. } = self;
        if !std::mem::take(&mut answers.has_new_answers) {
            return;
        }
        open.retain(|_, open| {
            let (id, group) = (open.stored.id, open.decode_group().filter(|_| open.is_inherited));
            let Some(trades) = group.and_then(|group| answers.filter_answered(&group, id)) else {
                return true;
            };
            if trades.is_empty() {
                records.append(Record::Completed { id, batch_id: None, request: None });
                return false;
            }
            // An inherited group is signed again before it is sent.
            let command = &mut open.stored.command;
            let parts = command.decode_parts().expect("the group was decoded above");
            command.payload = SignedCommand::encode_trade_payload_in_epoch(
                pack_trades(&trades),
                parts.holds_conflicts,
                parts.history_epoch,
            );
            (command.signature, open.trade_count) = (Signature([0; 64]), trades.len());
            open.record_index = Some(records.append(Record::Signed(open.stored.clone())));
            true
        });
        queue.update_chunks(|chunk| {
            let stored = &mut chunk.stored;
            if chunk.is_inherited
                && let Some(trades) = answers.filter_answered(&stored.group, stored.first_sequence)
            {
                stored.trade_count = trades.len();
                match trades.is_empty() {
                    true => stored.group.rows.clear(),
                    false => stored.group = pack_trades(&trades),
                }
                chunk.store(records);
            }
        });
    }
}
