//! The state machine: its lifecycle, and the requests that it takes.

mod copies;
mod results;
mod signing;
mod waiting_rows;

use std::{collections::VecDeque, ops::Range, sync::Arc};

use kairn_protocol::{
    BatchId, CommandStream, Deferral, LogIndex, MemberId, NodeEpoch, RequestVersion, TaggedFields,
    TradeDate, TradeKey, TradeNumber,
};
use rustc_hash::FxHashMap;
use tokio::{sync::oneshot, time::Instant};

pub use self::{
    copies::{PackedCopies, ReceivedCopies, RowCopies},
    waiting_rows::ExpiredRow,
};
use crate::{
    control_stream::{CommandReply, CommandRequest, ControlStream},
    copy_state::CopyState,
    effect::{Effect, Signer},
    error::OutboxError,
    evidence::{AcknowledgedGroup, Evidence, raise_sequence},
    group_stream::GroupStream,
    known_trades::UnmatchedTrades,
    record::{RecordBatch, RecordWriter, RecoveredRecords, StoredRow},
    request_order::{RequestOrder, RequestStart},
    row::{IdHash, NewRow},
    row_table::{RowHandle, RowPhase, RowTable},
    scheduler::Scheduler,
    submission::{Submission, Waiter},
};

/// The `first_sequence` of a row that was taken before the node had a role. No recorded group answers it.
const UNKNOWN_SEQUENCE: u64 = u64::MAX;

/// Returns the version of a row that leaves the process which took it, or that this process will not send under a claim
/// of its own. A row without an epoch follows every request of `last_epoch`, and precedes those of the later ones.
fn fix_version(version: RequestVersion, last_epoch: NodeEpoch) -> RequestVersion {
    match (version.epoch(), last_epoch) {
        (NodeEpoch(0), NodeEpoch(0)) => RequestVersion(0),
        (NodeEpoch(0), _) => RequestVersion(last_epoch.next().claim_sequence() - 1),
        _ => version,
    }
}

enum Phase {
    /// The node has no role yet. It takes rows, and signs nothing.
    Starting,
    Active(Box<Signer>),
    /// The node stays active, and is claiming a further epoch.
    Suspended,
    /// Another node is active. The rows stay for a later promotion.
    Inactive,
    Stopped,
}

/// Why rows wait, other than for their turn and their answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowDelay {
    Starting,
    NotActive,
    TakingOver,
    Deferred(Deferral),
    Window,
    Books,
}

/// Rows whose ids are hashed, which the caller does before it takes the outbox's lock.
pub struct PreparedRows(Vec<NewRow>, Vec<IdHash>);

impl PreparedRows {
    pub fn new(mut rows: Vec<NewRow>) -> Self {
        let id_hashes = rows.iter_mut().map(|row| {
            row.optional_terms.take_if(|terms| terms.is_empty());
            IdHash::from_id(&row.trade.trade_id)
        });
        let id_hashes = id_hashes.collect();
        Self(rows, id_hashes)
    }
}

pub struct OutboxState {
    member: MemberId,
    order: Arc<RequestOrder>,
    phase: Phase,
    /// The epoch that this process claimed last, or 0.
    epoch: NodeEpoch,
    /// See [`RecoveredRecords::last_epoch`].
    previous_epoch: NodeEpoch,
    /// Set until the member's stream has been read up to this index, which follows the claim. Only then is it known
    /// which of the rows from before the claim have a result.
    takeover_index: Option<LogIndex>,
    /// How far the member's stream has been read.
    cursor: LogIndex,
    rows: RowTable,
    scheduler: Scheduler,
    groups: GroupStream,
    control: ControlStream,
    evidence: Evidence,
    unmatched: UnmatchedTrades,
    /// The rows by their match digest, from the first match of another process until the end of the takeover.
    match_digests: Option<FxHashMap<[u8; 8], RowHandle>>,
    /// The rows that have not been compared with the books, oldest first; see [`waiting_rows`].
    unchecked_rows: VecDeque<RowHandle>,
    /// Whether the owner is looking up rows that it has taken from `unchecked_rows`.
    is_checking_rows: bool,
    /// The `Expired` rows, each with the ledger's next trade number at its rejection.
    expired_rows: VecDeque<(RowHandle, TradeNumber)>,
    copies: CopyState,
    writer: RecordWriter,
    effects: Vec<Effect>,
}

impl OutboxState {
    /// `recovered` has the records of the log, whose indexes are `log_indexes`.
    pub fn new(
        member: MemberId,
        order: Arc<RequestOrder>,
        recovered: RecoveredRecords,
        log_indexes: Range<u64>,
    ) -> Self {
        let mut state = Self {
            member,
            order,
            phase: Phase::Starting,
            epoch: NodeEpoch(0),
            previous_epoch: recovered.last_epoch,
            takeover_index: None,
            cursor: 0,
            rows: RowTable::default(),
            scheduler: Scheduler::default(),
            groups: GroupStream::new(UNKNOWN_SEQUENCE),
            control: ControlStream::default(),
            evidence: Evidence::default(),
            unmatched: UnmatchedTrades::default(),
            match_digests: None,
            unchecked_rows: VecDeque::new(),
            is_checking_rows: false,
            expired_rows: VecDeque::new(),
            copies: CopyState::default(),
            writer: RecordWriter::default(),
            effects: Vec::new(),
        };
        (state.writer.live_indexes, state.writer.log_size) = (log_indexes, recovered.log_size);
        for (serial, StoredRow { row, version, first_sequence }) in recovered.rows {
            state.rows.next_serial = serial;
            let row = (IdHash::from_id(&row.trade.trade_id), row);
            let origin = (fix_version(version, state.previous_epoch), first_sequence);
            let (_, row) = state.rows.insert_row(row, origin, None);
            (row.is_stored, row.is_record_current) = (true, true);
        }
        state.rows.next_serial = recovered.next_serial;
        state.evidence.confirmed = recovered.confirmed;
        state.evidence.answered = recovered.confirmed;
        state.writer.stored_confirmed = recovered.confirmed;
        state.writer.cursor = (recovered.cursor.unwrap_or(0), false);
        state.writer.last_notice = (recovered.last_notice, false);
        for (&sequence, &batch_id) in &recovered.acknowledged {
            let group = AcknowledgedGroup { batch_id, outcome: None, is_in_stream: false };
            state.evidence.groups.insert(sequence, group);
            raise_sequence(&mut state.evidence.answered, sequence);
        }
        if let Some(rows) = recovered.unconverted_rows {
            for StoredRow { row, version, first_sequence } in rows {
                let row = (IdHash::from_id(&row.trade.trade_id), row);
                state.add_row(
                    row,
                    (fix_version(version, state.previous_epoch), first_sequence),
                    None,
                );
            }
            state.writer.unconverted_count = Some(state.writer.changed_rows.len());
            state.writer.acknowledged = recovered.acknowledged.into_iter().collect();
            state.writer.stored_confirmed = Default::default();
        }
        state
    }

    /// Forgets the acknowledgements up to `settled_batch`, from which the books will read the member's stream.
    pub fn skip_settled_batches(&mut self, settled_batch: BatchId) {
        self.evidence.groups.retain(|_, group| group.batch_id > settled_batch);
    }

    /// Starts both streams of `epoch`, whose claim has applied by `claim_index`. If the node was suspended, the
    /// member's stream must have been read up to that index.
    pub fn activate(
        &mut self,
        signer: Signer,
        epoch: NodeEpoch,
        claim_index: LogIndex,
        now: Instant,
    ) {
        if matches!(self.phase, Phase::Stopped) {
            return;
        }
        self.close_groups(now);
        self.control.requeue_all(&mut self.effects);
        self.copies.record_other_group(self.get_last_own_group());
        (self.phase, self.epoch) = (Phase::Active(Box::new(signer)), epoch);
        self.control.next_sequence = epoch.claim_sequence() + 1;
        self.groups = GroupStream::new(CommandStream::Trades.compute_first_sequence(epoch));
        self.takeover_index =
            Some(claim_index).filter(|it| self.cursor < *it && self.count_rows() > 0);
        let mut handles = self.rows.list_handles();
        handles.sort_unstable();
        self.scheduler = Scheduler::default();
        self.copies.claim = (claim_index, self.order.take_timestamp());
        let max_version = RequestVersion::new(epoch, self.copies.claim.1);
        for &handle in &handles {
            let row = self.rows.get_row_mut(handle).expect("the handle is current");
            if row.phase == RowPhase::Queued {
                row.match_number = TradeNumber(0);
                self.scheduler.push_new_row(handle, now);
            }
            let version = match row.version.epoch() {
                NodeEpoch(0) => RequestVersion::new(epoch, row.version.0),
                // Before the claim, a first token could name any epoch.
                _ => row.version.min(max_version),
            };
            if version != row.version {
                (row.version, row.is_record_current) = (version, false);
                self.writer.changed_rows.push_back(handle);
            }
        }
        self.assign_first_sequences(epoch);
        self.unchecked_rows = handles.into();
        self.effects.push(Effect::CheckExpiredRows);
        self.sign_commands();
    }

    /// Signs nothing until the next [`Self::activate`] or [`Self::deactivate`].
    pub fn suspend(&mut self) {
        if matches!(self.phase, Phase::Active(_)) {
            self.phase = Phase::Suspended;
        }
    }

    /// Ends every caller's wait, because another node has `active_epoch`.
    pub fn deactivate(&mut self, active_epoch: NodeEpoch, now: Instant) {
        if !matches!(self.phase, Phase::Stopped) {
            self.end_requests(OutboxError::NotActive, now);
            self.phase = Phase::Inactive;
            // That node may have rejected a row before this one took it.
            self.assign_first_sequences(active_epoch.next());
            for handle in self.rows.list_handles() {
                let row = self.rows.get_row_mut(handle).expect("the handle is current");
                let version = fix_version(row.version, self.previous_epoch);
                if std::mem::replace(&mut row.version, version) != version {
                    row.is_record_current = false;
                    self.writer.changed_rows.push_back(handle);
                }
            }
        }
    }

    /// Ends every caller's wait, and takes no further request. The rows stay, for the last write.
    pub fn stop(&mut self, now: Instant) {
        self.end_requests(OutboxError::Stopped, now);
        self.phase = Phase::Stopped;
        self.evidence.unbooked.clear();
    }

    fn end_requests(&mut self, error: OutboxError, now: Instant) {
        self.close_groups(now);
        self.control.fail_all(error, &mut self.effects);
        self.rows.drop_waiters();
        (self.scheduler, self.unchecked_rows, self.takeover_index) = Default::default();
    }

    fn assign_first_sequences(&mut self, epoch: NodeEpoch) {
        for handle in self.rows.list_handles() {
            let row = self.rows.get_row_mut(handle).expect("the handle is current");
            if row.first_sequence == UNKNOWN_SEQUENCE {
                (row.first_sequence, row.is_record_current) = (epoch.claim_sequence(), false);
                self.writer.changed_rows.push_back(handle);
            }
        }
    }

    /// Fails unless the node is active, or is starting.
    pub fn check_active(&self) -> Result<(), OutboxError> {
        match self.phase {
            Phase::Inactive => Err(OutboxError::NotActive),
            Phase::Stopped => Err(OutboxError::Stopped),
            _ => Ok(()),
        }
    }

    /// Queues `rows` behind all earlier ones. A row that is queued already shares the result of that copy.
    pub fn push_rows(
        &mut self,
        PreparedRows(rows, id_hashes): PreparedRows,
        start: &RequestStart,
        now: Instant,
    ) -> Result<Submission, OutboxError> {
        self.check_active()?;
        let ids = rows.iter().zip(&id_hashes).map(|(row, id)| id.add_date(row.trade.trade_date));
        self.order.check_submission(start, ids)?;
        let origin = (self.order.get_version(start)?, self.groups.next_sequence);
        let (submission, caller) = Submission::new(rows.len());
        self.rows.prefetch_ids(id_hashes.iter().copied());
        self.unmatched
            .prefetch_ids(id_hashes.iter().zip(&rows).map(|(id, row)| (*id, row.trade.trade_date)));
        for (index, row) in id_hashes.into_iter().zip(rows).enumerate() {
            let known = self.unmatched.take_trade(row.0, &row.1);
            let Some(handle) =
                self.add_row(row, origin, Some(Waiter { caller: caller.clone(), index }))
            else {
                continue;
            };
            self.unchecked_rows.push_back(handle);
            match known {
                Some((number, is_equal)) => {
                    self.prioritise_row(handle, is_equal.then_some(number), now)
                }
                None => self.scheduler.push_new_row(handle, now),
            }
        }
        Ok(submission)
    }

    /// Returns the row's handle, unless it repeats a row and changes nothing.
    fn add_row(
        &mut self,
        (id_hash, row): (IdHash, NewRow),
        (version, first_sequence): (RequestVersion, u64),
        waiter: Option<Waiter>,
    ) -> Option<RowHandle> {
        let Some(handle) = self.rows.find_equal_row(id_hash, &row) else {
            let (handle, row) =
                self.rows.insert_row((id_hash, row), (version, first_sequence), waiter);
            if let Some(digests) = &mut self.match_digests {
                digests.insert(row.row.compute_match_digest(self.member).0, handle);
            }
            self.writer.changed_rows.push_back(handle);
            self.copies.add_row(handle);
            return Some(handle);
        };
        waiter.into_iter().for_each(|waiter| self.rows.add_repeat(handle, waiter));
        let first = self.rows.get_row_mut(handle).expect("the handle is current");
        // A version without an epoch gets that of the coming claim.
        let version =
            std::cmp::max_by_key(first.version, version, |it| (it.epoch() == NodeEpoch(0), *it));
        if std::mem::replace(&mut first.version, version) != version {
            self.copies.add_row(handle);
        }
        if first.phase != RowPhase::Signed {
            // The back office may be repeating it because of a rejection that this process has yet to read.
            first.first_sequence = first.first_sequence.max(first_sequence);
        }
        if std::mem::take(&mut first.is_record_current) {
            self.writer.changed_rows.push_back(handle);
        }
        // With its later version, the row may dispute a trade that has been released since.
        self.unchecked_rows.push_back(handle);
        None
    }

    /// Sends a `Queued` row that adds no trade ahead of the others. With `match_number`, it matches that trade.
    fn prioritise_row(
        &mut self,
        handle: RowHandle,
        match_number: Option<TradeNumber>,
        now: Instant,
    ) {
        if let Some(row) = self.rows.get_row_mut(handle).filter(|it| it.phase == RowPhase::Queued) {
            // A match by number has no flags, and no version that an instruction for the counterparty could cover.
            let is_plain = !row.row.is_held && row.version.epoch() == self.epoch;
            row.match_number = match_number.filter(|_| is_plain).unwrap_or_default();
            self.scheduler.push_priority_row(handle, now);
        }
    }

    /// Signs `request` at once, whatever rows wait.
    pub fn push_command(&mut self, mut request: CommandRequest, reply: CommandReply) {
        request.replies.push(reply);
        match self.check_active() {
            Ok(()) => self.control.push_request(request),
            Err(error) => request.send_result(&Err(error)),
        }
        self.sign_commands();
    }

    /// Returns the number of rows without a result.
    pub fn count_rows(&self) -> usize {
        self.rows.row_count()
    }

    pub fn count_unsigned_rows(&self) -> usize {
        self.count_rows().saturating_sub(self.groups.open_row_count())
    }

    /// Returns the number of groups and control commands without an outcome.
    pub fn count_commands(&self) -> usize {
        self.groups.open.len() + self.control.count_commands()
    }

    /// Returns the handles of all rows. Sorted, they are in the order of arrival.
    pub fn list_handles(&self) -> Vec<RowHandle> {
        self.rows.list_handles()
    }

    /// Returns `None` once the row has its result.
    pub fn get_row(&self, handle: RowHandle) -> Option<&NewRow> {
        self.rows.get_row(handle).map(|queued| &queued.row)
    }

    /// Returns the date and the version of each row with `key`.
    pub fn list_variants(&self, key: TradeKey) -> Vec<(TradeDate, RequestVersion)> {
        let rows =
            self.rows.iter_variants(IdHash::from_key(key)).filter_map(|it| self.rows.get_row(it));
        rows.map(|row| (row.row.trade.trade_date, row.version)).collect()
    }

    pub fn get_delay(&self) -> Option<RowDelay> {
        Some(match self.phase {
            Phase::Starting => RowDelay::Starting,
            Phase::Inactive | Phase::Stopped => RowDelay::NotActive,
            Phase::Suspended => RowDelay::TakingOver,
            Phase::Active(_) if self.takeover_index.is_some() => RowDelay::TakingOver,
            Phase::Active(_) => match self.scheduler.get_deferral() {
                Some(deferral) => RowDelay::Deferred(deferral),
                None if self.count_unsigned_rows() > 0 && self.find_send_time().is_none() => {
                    if self.groups.books_window.has_capacity() {
                        RowDelay::Window
                    } else {
                        RowDelay::Books
                    }
                }
                None => return None,
            },
        })
    }

    /// Returns the highest sequence of `stream` that the network has confirmed, or 0.
    pub fn get_answered_sequence(&self, stream: CommandStream) -> u64 {
        self.evidence.answered[stream as usize]
    }

    /// Makes each later start check that the ledger still has `sequence`.
    pub fn record_confirmation(&mut self, sequence: u64) {
        raise_sequence(&mut self.evidence.confirmed, sequence);
    }

    /// Returns a receiver that closes once the member's stream has shown every command that has an outcome now,
    /// other than a group whose results need nothing from the books.
    pub fn create_books_barrier(&mut self) -> oneshot::Receiver<()> {
        self.evidence.create_books_barrier()
    }

    /// Takes the last batch that the books have verified. Returns the sequence of a group that was
    /// acknowledged for it or an earlier one, and that the stream has not shown.
    pub fn release_settled(&mut self, settled_batch: BatchId) -> Option<u64> {
        self.evidence.release_settled(settled_batch)
    }

    /// Returns an upper bound of the rows whose record is missing or outdated.
    pub fn count_unstored_rows(&self) -> usize {
        self.writer.changed_rows.len()
    }

    /// Returns whether [`Self::take_records`] has work.
    pub fn has_unstored_changes(&self) -> bool {
        self.writer.has_changes(&self.evidence)
    }

    /// Returns the next records. Everything up to a moment is stored once the batches since then cover
    /// [`Self::count_unstored_rows`] of that moment.
    pub fn take_records(&mut self) -> RecordBatch {
        self.writer.take_records(&mut self.rows, &self.evidence)
    }
}
