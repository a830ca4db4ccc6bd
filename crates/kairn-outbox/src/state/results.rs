//! Takes outcomes, from replies and from the member's stream, and gives rows their results.

use std::time::Duration;

use kairn_protocol::{
    Command, CommandStream, Deferral, LogIndex, MatchDigest, NodeEpoch, Outcome, Principal,
    Receipt, RecordedCommand, Rejection, RequestVersion, RowResult, TradeAck, TradeNumber,
    TradeRejection,
};
use tokio::time::Instant;

use super::{OutboxState, Phase};
use crate::{
    effect::{Answers, Effect},
    error::OutboxError,
    evidence::{AcknowledgedGroup, find_accepting_batch, raise_sequence},
    group_stream::OpenGroup,
    row::{IdHash, NewRow, list_group_rows, list_legacy_trades},
    row_table::{RowHandle, RowPhase},
};

const CONFLICT: TradeAck = TradeAck::Rejected(TradeRejection::ConflictingTerms);
const OUTSIDE_WINDOW: TradeAck = TradeAck::Rejected(TradeRejection::DateOutsideWindow);

fn convert_result(result: RowResult) -> Result<TradeAck, Deferral> {
    match result {
        RowResult::Accepted { number, .. } => Ok(TradeAck::Accepted(number)),
        RowResult::Duplicate(number) => Ok(TradeAck::Duplicate(number)),
        RowResult::Rejected(rejection) => Ok(TradeAck::Rejected(rejection)),
        RowResult::Deferred(deferral) => Err(deferral),
    }
}

/// Returns whether the ledger records the version of `row` if it answers `ack`. A copy with a lower version
/// then does not answer for it.
fn is_version_recorded(row: &NewRow, ack: TradeAck) -> bool {
    match ack {
        TradeAck::Rejected(_) => ack == CONFLICT && !row.ignores_conflict,
        TradeAck::Accepted(_) | TradeAck::Duplicate(_) => row.is_held,
    }
}

impl OutboxState {
    /// Takes the reply to an [`Effect::Send`]. Returns false if the command must be sent again. After a rejection
    /// that [`Rejection::is_recorded`] denies, the owner must also check its epoch and its key.
    pub fn handle_outcome(&mut self, sequence: u64, outcome: Outcome, now: Instant) -> bool {
        let is_group = CommandStream::from_sequence(sequence) == CommandStream::Trades;
        match outcome {
            // Another program has used the member's key.
            Outcome::Rejected(
                Rejection::SequenceReused { next_sequence }
                | Rejection::SequenceOutsideWindow { next_sequence },
            ) if next_sequence > sequence
                && NodeEpoch::from_sequence(next_sequence) == self.epoch =>
            {
                self.skip_sequence(next_sequence - 1);
            }
            Outcome::Rejected(ref rejection) if !rejection.is_recorded() => return false,
            Outcome::Refused(_) => return false,
            _ => {}
        }
        if is_group {
            self.complete_group(sequence, (outcome, false), now);
        } else {
            if let (Some(command), Outcome::Applied(receipt)) =
                (self.control.get_command(sequence).cloned(), &outcome)
            {
                self.reject_withdrawn_rows(&command, receipt, now);
            }
            self.complete_command(sequence, (outcome, false));
        }
        self.sign_commands();
        true
    }

    /// Takes the member's commands in its stream, which has been read up to `cursor`.
    pub fn handle_stream(&mut self, recorded: &[RecordedCommand], cursor: LogIndex, now: Instant) {
        let signer = Principal::Member(self.member);
        for recorded in recorded.iter().filter(|it| it.command.signer == signer) {
            let RecordedCommand { command, outcome, .. } = recorded;
            let (sequence, signature) = (command.sequence, Some(command.signature));
            self.skip_sequence(sequence);
            if let Outcome::Applied(receipt) = outcome {
                self.reject_withdrawn_rows(command, receipt, now);
            }
            if self.control.get_command(sequence).map(|it| it.signature) == signature {
                self.effects.push(Effect::Cancel(sequence));
                self.complete_command(sequence, (outcome.clone(), true));
            } else if self.groups.find_group(sequence).map(|it| it.signature) == signature {
                self.effects.push(Effect::Cancel(sequence));
                self.complete_group(sequence, (outcome.clone(), true), now);
            } else if (NodeEpoch::from_sequence(sequence) != self.epoch
                || self.epoch == NodeEpoch(0))
                && command.is_trade_group()
            {
                self.copies.record_other_group(sequence);
                if self.count_rows() > 0 {
                    self.apply_other_group(recorded, now);
                }
            }
            if CommandStream::from_sequence(sequence) == CommandStream::Trades {
                self.groups.books_window.record_booking(sequence);
            }
            self.evidence.note_recorded(sequence, outcome);
        }
        self.cursor = cursor;
        if cursor > 0 && cursor != self.writer.cursor.0 {
            self.writer.cursor = (cursor, true);
        }
        self.takeover_index.take_if(|index| cursor >= *index);
        let is_sending = matches!(self.phase, Phase::Active(_)) && self.takeover_index.is_none();
        if is_sending || self.count_rows() == 0 {
            self.match_digests = None;
        }
        self.sign_commands();
    }

    /// Takes the time that the books needed for the page of the last [`Self::handle_stream`], unless it had a
    /// statement. Groups are then signed only while the books can apply the answered ones within `max_lag`.
    pub fn record_page_time(&mut self, duration: Option<Duration>, max_lag: Duration) {
        self.groups.books_window.record_page(duration, max_lag);
    }

    /// Lets deferred rows be sent without their delay. Call it when a quota may have been freed.
    pub fn retry_deferred_rows(&mut self, now: Instant) {
        self.scheduler.end_retry_delays(now);
    }

    /// Notes that the ledger has consumed `sequence`.
    fn skip_sequence(&mut self, sequence: u64) {
        let next_sequence = match CommandStream::from_sequence(sequence) {
            CommandStream::Control => &mut self.control.next_sequence,
            CommandStream::Trades => &mut self.groups.next_sequence,
        };
        if NodeEpoch::from_sequence(sequence) == self.epoch && self.epoch > NodeEpoch(0) {
            *next_sequence = (sequence + 1).max(*next_sequence);
            // Without a version, as from another program, a command has that of its sequence.
            self.order.skip_timestamps(self.control.next_sequence - self.epoch.claim_sequence());
        }
    }

    fn complete_command(&mut self, sequence: u64, (outcome, is_in_stream): (Outcome, bool)) {
        let result = match outcome {
            Outcome::Rejected(Rejection::SequenceReused { .. }) => {
                return self.control.requeue_request(sequence);
            }
            Outcome::Rejected(Rejection::SequenceOutsideWindow { .. }) => {
                Err(OutboxError::OutcomeForgotten(sequence))
            }
            Outcome::Rejected(rejection) => Err(rejection.into()),
            Outcome::Applied(receipt) => Ok(receipt),
            Outcome::Refused(_) => return,
        };
        let Some(request) = self.control.remove_request(sequence, result.is_ok()) else { return };
        raise_sequence(&mut self.evidence.answered, sequence);
        if request.is_evidence && result.is_ok() {
            self.record_confirmation(sequence);
        }
        if !is_in_stream {
            self.evidence.unbooked.insert(sequence, Vec::new());
        }
        request.send_result(&result);
    }

    /// Reads results in the order of the stream, as the ledger assumes.
    fn complete_group(&mut self, sequence: u64, outcome: (Outcome, bool), now: Instant) {
        let Some(group) = self.groups.find_group(sequence) else { return };
        match &mut group.outcome {
            Some((first, is_in_stream)) => *is_in_stream |= outcome.1 && *first == outcome.0,
            None => group.outcome = Some(outcome),
        }
        while let Some(group) = self.groups.pop_group(false, now) {
            self.read_results(group, now);
            self.scheduler.finish_attempts(
                self.groups.get_unread_sequences().start,
                &self.rows,
                now,
            );
        }
    }

    /// Ends the trade stream. The rows of a group without an outcome are `Queued` again.
    pub(super) fn close_groups(&mut self, now: Instant) {
        while let Some(group) = self.groups.pop_group(true, now) {
            self.effects.push(Effect::Cancel(group.sequence));
            self.read_results(group, now);
        }
    }

    fn requeue_row(&mut self, handle: RowHandle, now: Instant) {
        if let Some(row) = self.rows.get_row_mut(handle) {
            (row.phase, row.match_number) = (RowPhase::Queued, TradeNumber(0));
            self.scheduler.push_priority_row(handle, now);
        }
    }

    fn read_results(&mut self, group: OpenGroup, now: Instant) {
        let OpenGroup { sequence, rows, send_time, outcome, .. } = group;
        let is_recorded = |it: &Outcome| !matches!(it, Outcome::Rejected(it) if !it.is_recorded());
        let Some((outcome, is_in_stream)) = outcome.filter(|(it, _)| is_recorded(it)) else {
            rows.into_iter().for_each(|(handle, _)| self.requeue_row(handle, now));
            return self.scheduler.enforce_priority();
        };
        self.rows.prefetch_rows(rows.iter().map(|it| it.0));
        self.rows.prefetch_ids(rows.iter().filter_map(|it| Some(self.rows.get_row(it.0)?.id_hash)));
        let mut answers = Answers { round_trip: Some(now - send_time), ..Answers::default() };
        answers.rows.reserve(rows.len());
        answers.waiters.reserve(rows.len());
        let mut needs_books = false;
        if let Outcome::Applied(Receipt::Rows(results)) = &outcome {
            let mut row_results = results.iter().map_while(Result::ok).map(convert_result);
            for (handle, version) in rows {
                let result = row_results.next().unwrap_or(Err(Deferral::TermsNeeded));
                needs_books |= matches!(result, Ok(CONFLICT | OUTSIDE_WINDOW));
                let Some(row) = self.rows.get_row_mut(handle) else { continue };
                match result {
                    Ok(OUTSIDE_WINDOW) => self.mark_expired(handle, results.first_number),
                    Ok(ack) if row.version == version || !is_version_recorded(&row.row, ack) => {
                        self.finish_row(handle, Some(ack), &mut answers, now);
                    }
                    Ok(_) | Err(Deferral::TermsNeeded) => self.requeue_row(handle, now),
                    Err(deferral) => {
                        row.phase = RowPhase::Queued;
                        let (row, end) =
                            ((handle, row.row.trade.terms.counterparty), self.groups.next_sequence);
                        self.scheduler.push_deferred_row(row, deferral, end, now);
                    }
                }
            }
        } else {
            answers.rejection = Some(match &outcome {
                Outcome::Rejected(rejection) => rejection.clone(),
                outcome => Rejection::Invalid(format!("a trade group got {outcome:?}")),
            });
            rows.into_iter()
                .for_each(|(handle, _)| self.finish_row(handle, None, &mut answers, now));
        }
        raise_sequence(&mut self.evidence.answered, sequence);
        if !answers.rows.is_empty() {
            self.record_confirmation(sequence);
        }
        if needs_books && !is_in_stream {
            self.evidence.unbooked.insert(sequence, Vec::new());
        }
        if let Some(batch_id) = find_accepting_batch(&outcome) {
            let outcome = Some(outcome).filter(|_| !is_in_stream);
            self.evidence
                .groups
                .insert(sequence, AcknowledgedGroup { batch_id, outcome, is_in_stream });
            self.writer.acknowledged.push((sequence, batch_id));
        }
        self.effects.push(Effect::Answer(answers));
    }

    /// Removes the row, if it exists. `ack` is absent if its whole group was rejected.
    pub(super) fn finish_row(
        &mut self,
        handle: RowHandle,
        ack: Option<TradeAck>,
        answers: &mut Answers,
        now: Instant,
    ) {
        if self.rows.get_row(handle).is_none() {
            return;
        }
        for successor in self.rows.take_successors(handle).into_iter().rev() {
            self.scheduler.push_older_row(successor, now);
        }
        let (row, (first, repeats), successor) = self.rows.remove_row(handle);
        if let Some(handle) = successor {
            self.scheduler.push_older_row(handle, now);
            // The removed row may have added the trade.
            self.unchecked_rows.push_back(handle);
        }
        self.copies.remove_row(handle);
        self.writer.answered_serials.extend(row.is_stored.then_some(handle.serial));
        if matches!(ack, None | Some(TradeAck::Rejected(_))) {
            self.order.record_rejected_hashes([row.id_hash.add_date(row.row.trade.trade_date)]);
        }
        let repeat_ack = match ack {
            Some(TradeAck::Accepted(number)) => Some(TradeAck::Duplicate(number)),
            ack => ack,
        };
        answers.rows.extend(ack.map(|ack| (row.row.trade, ack)));
        answers.waiters.extend(first.map(|waiter| (waiter, ack)));
        answers.waiters.extend(repeats.into_iter().map(|waiter| (waiter, repeat_ack)));
    }

    /// Removes the rows that a group of another epoch has answered. Sending one again could get it accepted
    /// after the back office was told of its rejection.
    fn apply_other_group(&mut self, recorded: &RecordedCommand, now: Instant) {
        let (Ok(parts), sequence) = (recorded.command.decode_parts(), recorded.command.sequence)
        else {
            return;
        };
        let (results, next_number) = match (&parts.command, &recorded.outcome) {
            (Command::SubmitRows(group), Outcome::Applied(Receipt::Rows(results))) => {
                let acks = results.iter().map(|result| convert_result(result.ok()?).ok());
                (Vec::from_iter(list_group_rows(group).zip(acks)), results.first_number)
            }
            (Command::SubmitTrades(group), Outcome::Applied(Receipt::Trades(acks))) => {
                // Before rules 4, which began node epochs, a row could not ask for a hold.
                let ignores_conflict =
                    !parts.holds_conflicts && NodeEpoch::from_sequence(sequence).0 > 0;
                let rows = list_legacy_trades(group).map(|trade| {
                    Some(Ok((
                        NewRow { ignores_conflict, ..trade?.into() },
                        RequestVersion(sequence),
                    )))
                });
                let convert_ack = |ack| match ack {
                    TradeAck::Rejected(TradeRejection::ConflictingTermsHeld) => Some(CONFLICT),
                    ack => Some(ack),
                };
                (rows.zip(acks.iter().map(convert_ack)).collect(), acks.first_number)
            }
            _ => return,
        };
        let mut answers = Answers::default();
        for (sent, ack) in results.into_iter().filter_map(|(sent, ack)| sent.zip(ack)) {
            for handle in self.list_answered_rows(sent, ack) {
                match self.rows.get_row(handle).filter(|row| row.first_sequence <= sequence) {
                    Some(row) if ack == OUTSIDE_WINDOW && row.phase == RowPhase::Queued => {
                        self.mark_expired(handle, next_number);
                    }
                    Some(_) => self.finish_row(handle, Some(ack), &mut answers, now),
                    None => {}
                }
            }
        }
        // The process that signed the group has counted and observed these results.
        answers.rows.clear();
        self.effects.extend((!answers.waiters.is_empty()).then_some(Effect::Answer(answers)));
    }

    /// Returns the rows for which nothing remains to be done once `sent` has got `ack`.
    fn list_answered_rows(
        &mut self,
        sent: Result<(NewRow, RequestVersion), MatchDigest>,
        ack: TradeAck,
    ) -> Vec<RowHandle> {
        let (sent, version) = match sent {
            Ok(sent) => sent,
            Err(digest) => return Vec::from_iter(self.find_matching_row(digest)),
        };
        let id_hash = IdHash::from_id(&sent.trade.trade_id);
        let flags = [(false, false), (false, true), (true, false), (true, true)];
        let handles = flags.into_iter().filter_map(|(is_held, ignores_conflict)| {
            let row = NewRow { is_held, ignores_conflict, ..sent.clone() };
            let handle = self.rows.find_equal_row(id_hash, &row)?;
            let is_covered =
                is_version_recorded(&sent, ack) && version >= self.rows.get_row(handle)?.version;
            (is_covered || !is_version_recorded(&row, ack)).then_some(handle)
        });
        let mut handles = Vec::from_iter(handles);
        // The node that took `sent` did not know the rows of earlier epochs, and has reported their id as rejected.
        if matches!(ack, TradeAck::Rejected(_)) && ![CONFLICT, OUTSIDE_WINDOW].contains(&ack) {
            let get_id = |row: &NewRow| (row.trade.trade_date, row.trade.trade_id);
            handles.extend(self.rows.iter_variants(id_hash).filter(|handle| {
                self.rows.get_row(*handle).is_some_and(|it| {
                    get_id(&it.row) == get_id(&sent)
                        && (NodeEpoch(1)..version.epoch()).contains(&it.version.epoch())
                })
            }));
        }
        handles
    }

    fn find_matching_row(&mut self, digest: MatchDigest) -> Option<RowHandle> {
        let digests = self.match_digests.get_or_insert_with(|| {
            let handles = self.rows.list_handles().into_iter();
            let compute_digest =
                |it| Some(self.rows.get_row(it)?.row.compute_match_digest(self.member).0);
            handles.filter_map(|handle| Some((compute_digest(handle)?, handle))).collect()
        });
        let handle = *digests.get(&digest.0)?;
        (!self.rows.get_row(handle)?.row.is_held).then_some(handle)
    }
}
