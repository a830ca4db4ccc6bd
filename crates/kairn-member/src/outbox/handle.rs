//! The outbox as the node's tasks share it, and its writes to the disk.

use std::{ops::Range, sync::Arc, time::Duration};

use kairn_api::must_wake_sender;
use kairn_client::{Client, SubmitDelay};
use kairn_protocol::{BatchId, Refusal, TradeDate, TradeKey, encode, limits::MAX_GROUP_TRADES};
use kairn_storage::Log;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::{sync::Notify, time::Instant};

use super::{
    MAX_QUEUED_TRADES, NewTrade, OutboxState, RecoveredOutbox, RowId, Signer, Submission,
    command::Effect,
    durable_end::DurableEnd,
    queue::{Chunk, unpack_trades},
    record::RecordBuffer,
    submission::Waiter,
};
use crate::{
    MemberError,
    disk::Disk,
    metrics::Metrics,
    request_order::{Position, RequestOrder, RequestStart, TradeSubject},
};

/// The longest time for which a record that nobody waits for stays off the disk.
const FLUSH_DELAY: Duration = Duration::from_millis(250);
/// With this many bytes of records that wait for the disk, the outbox takes no further trades.
const MAX_UNWRITTEN_BYTES: usize = 256 << 20;

/// Why trades wait in the outbox.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Delay {
    #[error("this node is not the active one")]
    NotActive,
    #[error("the node is reading its event stream after a start or a promotion")]
    TakingOver,
    #[error(transparent)]
    Network(SubmitDelay),
    #[error("the network has not yet admitted the member's earlier trades")]
    Window,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutboxStatus {
    /// The trades without an answer.
    pub trade_count: usize,
    /// `None` if no trade waits for anything but its group and its answer.
    pub delay: Option<Delay>,
}

struct Shared {
    state: OutboxState,
    /// When [`super::send_commands`] will next run by itself.
    wake_time: Option<Instant>,
}

struct OutboxFiles {
    log: Log,
    durable_end: DurableEnd,
    /// The first failed write, whose records are lost. Every later flush reports it.
    failure: Option<MemberError>,
}

pub struct Outbox {
    shared: Mutex<Shared>,
    disk: Arc<Disk>,
    /// Held for a whole flush. The flushes that wait for it then find their records written.
    files: Arc<tokio::sync::Mutex<OutboxFiles>>,
    /// Held while a submission waits for room, so that submissions keep their order.
    submission_lock: tokio::sync::Mutex<()>,
    work_available: Notify,
    flush_needed: Notify,
    room_available: Notify,
}

impl Outbox {
    pub fn new(
        disk: Arc<Disk>,
        (signer, order): (Signer, Arc<RequestOrder>),
        mut recovered: RecoveredOutbox,
        next_sequence: u64,
        settled_batch: BatchId,
    ) -> Arc<Self> {
        let (log, durable_end) =
            (recovered.log.clone(), std::mem::take(&mut recovered.durable_end));
        let mut state =
            OutboxState::new(signer, order, next_sequence, RecordBuffer::new(log.get_range()));
        state.recover(recovered, settled_batch, Instant::now());
        Arc::new(Self {
            shared: Mutex::new(Shared { state, wake_time: None }),
            disk,
            files: Arc::new(OutboxFiles { log, durable_end, failure: None }.into()),
            submission_lock: Default::default(),
            work_available: Notify::new(),
            flush_needed: Notify::new(),
            room_available: Notify::new(),
        })
    }

    pub fn read<T>(&self, read: impl FnOnce(&OutboxState) -> T) -> T {
        read(&self.shared.lock().state)
    }

    /// Applies `update`, and wakes the tasks that it gives work.
    pub fn update<T>(&self, update: impl FnOnce(&mut OutboxState) -> T) -> T {
        let Shared { state, wake_time } = &mut *self.shared.lock();
        let result = update(state);
        let must_wake = |deadline| must_wake_sender(*wake_time, deadline, Instant::now());
        if !state.effects.is_empty()
            || state.get_group_deadline().is_some_and(must_wake)
            || state.find_due_lane().is_some()
        {
            self.work_available.notify_one();
        }
        if !state.records.is_empty() || state.queue.trade_count() > 0 {
            self.flush_needed.notify_one();
        }
        if state.is_suspended {
            self.room_available.notify_one();
        }
        result
    }

    pub(super) async fn wait_for_work(&self) {
        self.work_available.notified().await;
    }

    /// Returns what is to be done now, and when to ask again.
    pub(super) fn take_effects(&self, metrics: &Metrics) -> (Vec<Effect>, Option<Instant>) {
        let Shared { state, wake_time } = &mut *self.shared.lock();
        state.send_groups(Instant::now());
        *wake_time = state.get_group_deadline();
        metrics.set_outbox_size(state.count_unsigned_trades(), state.open.len());
        if !state.records.is_empty() {
            self.flush_needed.notify_one();
        }
        self.room_available.notify_one();
        (std::mem::take(&mut state.effects), *wake_time)
    }

    /// Queues `trades` behind all earlier ones, once there is room for them. It is cancel-safe.
    pub async fn submit_trades(
        &self,
        trades: &[NewTrade],
        holds_conflicts: bool,
        start: RequestStart,
    ) -> Result<Submission, MemberError> {
        let _guard = self.submission_lock.lock().await;
        while !self.has_room(trades.len())? {
            self.room_available.notified().await;
        }
        self.push_trades(trades, holds_conflicts, start)
    }

    /// Returns whether the limits allow a submission of `row_count` trades now.
    pub fn has_room(&self, row_count: usize) -> Result<bool, MemberError> {
        self.read(|state| {
            let trade_count = state.count_unsigned_trades() + row_count.min(MAX_QUEUED_TRADES);
            let is_disk_current = state.records.byte_count() < MAX_UNWRITTEN_BYTES;
            state.check_active().map(|()| trade_count <= MAX_QUEUED_TRADES && is_disk_current)
        })
    }

    /// Delays further submissions, as one in progress does.
    pub async fn lock_submissions(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.submission_lock.lock().await
    }

    /// Like [`Self::submit_trades`], but ignores the limits.
    pub fn push_trades(
        &self,
        trades: &[NewTrade],
        holds_conflicts: bool,
        start: RequestStart,
    ) -> Result<Submission, MemberError> {
        let (submission, caller) = Submission::new(trades.len(), start.arrival);
        // Rows are hashed, and full groups packed, before the lock is taken, which a funding answer needs too.
        let order = self.read(|state| state.order.clone());
        let create_id = |trade| match RowId::new(trade, holds_conflicts) {
            id if order.is_released_since(&start, id.subject) => RowId::new(trade, false),
            id => id,
        };
        let ids: Vec<_> = trades.iter().map(create_id).collect();
        let mut remaining = trades;
        let flags = ids.chunk_by(|left, right| left.holds_conflicts() == right.holds_conflicts());
        let pieces = flags.flat_map(|ids| {
            let trades = remaining.split_off(..ids.len()).expect("each trade has one id");
            let holds_conflicts = ids[0].holds_conflicts();
            let dates = trades.chunk_by(|left, right| left.trade_date == right.trade_date);
            dates.flat_map(|trades| trades.chunks(MAX_GROUP_TRADES)).map(move |trades| {
                let is_full = trades.len() == MAX_GROUP_TRADES;
                (trades, holds_conflicts, is_full.then(|| Chunk::new(trades, holds_conflicts)))
            })
        });
        let counterparties = trades.iter().map(|trade| trade.terms.counterparty).collect();
        let subjects = ids.iter().map(|id| id.subject).collect();
        let (pieces, now) = (pieces.collect::<Vec<_>>(), Instant::now());
        self.update(|state| {
            state.check_active()?;
            let token_position = state.order.get_token_position(&start, state.role.epoch)?;
            if let Some(position) = token_position {
                state.order.check_submission(ids.iter().map(|id| id.subject), position)?;
            }
            state.order.record_submission(
                counterparties,
                subjects,
                token_position.unwrap_or(start.arrival),
            );
            if state.is_role_outdated() {
                state.answers.track_trades(trades);
            }
            let (next_sequence, mut rows) = (state.next_sequence(), ids.iter().enumerate());
            let mut new_trades = Vec::new();
            for (trades, holds_conflicts, full_chunk) in pieces {
                new_trades.clear();
                for (trade, (index, id)) in trades.iter().zip(&mut rows) {
                    let waiter = Waiter { caller: caller.clone(), index };
                    if state.unanswered.insert_row(*id, waiter) {
                        new_trades.push(*trade);
                    }
                }
                if let Some(mut chunk) = full_chunk.filter(|_| new_trades.len() == trades.len()) {
                    chunk.stored.first_sequence = next_sequence;
                    state.queue.push_chunk(chunk, now);
                } else if !new_trades.is_empty() {
                    state.queue.push_trades(&new_trades, holds_conflicts, next_sequence, now);
                }
            }
            Ok(submission)
        })
    }

    /// Returns those of `subjects` that a row may still hold. For the others, it records a release that began
    /// at `position`, which refuses the submissions in transit. The rows in `matching` conflict with no trade.
    pub fn begin_releases(
        &self,
        subjects: &FxHashSet<TradeSubject>,
        matching: &FxHashSet<RowId>,
        position: Position,
    ) -> FxHashSet<TradeSubject> {
        self.read(|state| {
            if state.has_inherited_trades() {
                return subjects.clone();
            }
            let rows = state.unanswered.iter_ids().chain(state.expired.iter_rows()).filter(|id| {
                id.holds_conflicts() && subjects.contains(&id.subject) && !matching.contains(id)
            });
            let blocked = rows.map(|id| id.subject).collect();
            state.order.add_release_barriers(subjects.difference(&blocked).copied(), position);
            blocked
        })
    }

    /// Returns those of `dates` on which a row with `key` has no answer. It fails while the rows have no index.
    pub fn list_queued_dates(
        &self,
        key: TradeKey,
        dates: &[TradeDate],
    ) -> Result<Vec<TradeDate>, MemberError> {
        self.read(|state| {
            state.check_row_index()?;
            let is_queued = |date| state.unanswered.has_subject(TradeSubject::from_key(date, key));
            Ok(dates.iter().copied().filter(|date| is_queued(*date)).collect())
        })
    }

    /// Returns the trades that have no answer now, oldest first, each with its conflict flag.
    pub fn iter_trades(&self) -> impl Iterator<Item = (NewTrade, bool)> + Send + use<> {
        let groups = self.update(|state| {
            state.remove_answered_trades();
            state.list_groups()
        });
        groups
            .into_iter()
            .flat_map(|(group, flag)| unpack_trades(&group).into_iter().map(move |it| (it, flag)))
    }

    pub fn get_status(&self, client: &Client) -> OutboxStatus {
        let network_delay = client.get_submit_delay().map(Delay::Network);
        let state = &self.shared.lock().state;
        let delay = if state.check_active().is_err() {
            Some(Delay::NotActive)
        } else if state.is_suspended || state.is_taking_over {
            network_delay.or(Some(Delay::TakingOver))
        } else {
            let is_blocked = state.queue.trade_count() > 0 && state.get_group_deadline().is_none();
            network_delay.or(is_blocked.then_some(Delay::Window))
        };
        let quota_delay = Delay::Network(SubmitDelay::Refused(Refusal::PendingQuota));
        let has_fence = state.fence.is_some();
        // A hold for a delayed conflict fences without a refusal.
        let has_quota_fence =
            has_fence && (!state.lanes.is_empty() || state.open.values().any(|it| it.is_refused));
        let delay = (delay.filter(|it| *it != Delay::Window || !has_quota_fence))
            .or((has_quota_fence || !state.lanes.is_empty()).then_some(quota_delay))
            .or(has_fence.then_some(Delay::Window));
        let trade_count = state.count_trades();
        OutboxStatus { trade_count, delay: delay.filter(|_| trade_count > 0) }
    }

    /// Makes the present state of the outbox durable, and returns the end index of its log.
    pub async fn flush(self: &Arc<Self>) -> Result<u64, MemberError> {
        self.write_records(OutboxState::store_trades, false).await
    }

    /// Like [`Self::flush`]. A later start also fails if the unanswered trades are no longer on the disk.
    pub async fn flush_queued_trades(self: &Arc<Self>) -> Result<u64, MemberError> {
        self.write_records(OutboxState::store_trades, true).await
    }

    pub async fn flush_periodically(
        self: &Arc<Self>,
        metrics: &Metrics,
    ) -> Result<(), MemberError> {
        loop {
            self.flush_needed.notified().await;
            tokio::time::sleep(FLUSH_DELAY).await;
            self.read(|state| {
                metrics.set_outbox_size(state.count_unsigned_trades(), state.open.len())
            });
            // Trades that are about to be signed are written once, with their group.
            let store_blocked = |state: &mut OutboxState| {
                if state.get_group_deadline().is_none() {
                    state.store_queue();
                }
            };
            self.write_records(store_blocked, false).await?;
        }
    }

    async fn write_records(
        self: &Arc<Self>,
        prepare: fn(&mut OutboxState),
        stores_end_index: bool,
    ) -> Result<u64, MemberError> {
        let (outbox, mut files) = (self.clone(), self.files.clone().lock_owned().await);
        let write = move |disk: &Disk| {
            if let Some(error) = &files.failure {
                return Err(error.clone());
            }
            let ((records, live_indexes), trade_count) = {
                let state = &mut outbox.shared.lock().state;
                prepare(state);
                (state.records.take_records(), state.count_trades())
            };
            outbox.room_available.notify_one();
            let records: Vec<_> = records.into_iter().map(|record| encode(&record)).collect();
            let end_index = live_indexes.end;
            let result =
                files.append_records(&records, live_indexes).and_then(|()| match trade_count {
                    0 => files.durable_end.store_index(disk, 0),
                    _ if stores_end_index => files.durable_end.store_index(disk, end_index),
                    _ => Ok(()),
                });
            if let Err(error) = &result {
                // The periodic flush then stops the node.
                files.failure = Some(error.clone());
                outbox.flush_needed.notify_one();
            }
            result.map(|()| end_index)
        };
        self.disk.run(write).await
    }
}

impl OutboxFiles {
    /// `live_indexes` are those that the log must have afterwards.
    fn append_records(
        &self,
        records: &[Vec<u8>],
        live_indexes: Range<u64>,
    ) -> Result<(), MemberError> {
        self.log.append(live_indexes.end - records.len() as u64, records)?;
        self.log.sync()?;
        Ok(self.log.purge_prefix(live_indexes.start)?)
    }
}

#[cfg(test)]
mod tests {
    use kairn_platform::{Environment, MemoryFileSystem};
    use kairn_protocol::{MemberId, NetworkId, SecretKey};

    use super::{super::record::Record, *};

    #[tokio::test(start_paused = true)]
    async fn periodic_flush_reports_the_cause_of_an_earlier_failed_write() {
        let file_system = MemoryFileSystem::new(0);
        let disk =
            Disk::open(Environment::in_memory(&file_system, 0), "/member".into()).await.unwrap();
        let recovered = disk.run(RecoveredOutbox::read).await.unwrap();
        let signer = Signer {
            network_id: NetworkId([0; 32]),
            member: MemberId(0),
            key: SecretKey::from_seed([1; 32]),
            history_epoch: Default::default(),
        };
        let outbox = Outbox::new(disk, (signer, RequestOrder::new(0)), recovered, 1, BatchId(0));
        outbox.update(|state| state.records.append(Record::Confirmed(1)));
        file_system.fail_next_sync();
        let first_error = outbox.flush().await.unwrap_err();
        let last_error = outbox.flush_periodically(&Metrics::default()).await.unwrap_err();
        assert_eq!(last_error.to_string(), first_error.to_string());
    }
}
