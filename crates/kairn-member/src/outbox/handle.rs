//! The outbox as the node's tasks share it, and its writes to the disk.

use std::{sync::Arc, time::Duration};

use kairn_client::{Client, SubmitDelay};
use kairn_protocol::{BatchId, encode, limits::MAX_GROUP_TRADES};
use kairn_storage::Log;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use super::{
    MAX_QUEUED_TRADES, NewTrade, OutboxState, RecoveredOutbox, Signer, Submission,
    command::Effect,
    queue::{Chunk, unpack_trades},
    record::RecordBuffer,
    submission::SubmissionPart,
};
use crate::{MemberError, disk::Disk, metrics::Metrics};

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

pub(crate) struct Outbox {
    shared: Mutex<Shared>,
    disk: Arc<Disk>,
    /// Held for a whole flush. The flushes that wait for it then find their records written.
    log: Arc<tokio::sync::Mutex<Log>>,
    /// Held while a submission waits for room, so that submissions keep their order.
    submission_lock: tokio::sync::Mutex<()>,
    work_available: Arc<Notify>,
    flush_needed: Notify,
    room_available: Notify,
}

/// The trades of a submission that go into one group.
enum Piece<'a> {
    Full(Chunk),
    Partial(&'a [NewTrade], SubmissionPart),
}

impl Outbox {
    pub fn new(
        disk: Arc<Disk>,
        signer: Signer,
        recovered: RecoveredOutbox,
        next_sequence: u64,
        settled_batch: BatchId,
    ) -> Arc<Self> {
        let log = recovered.log.clone();
        let mut state = OutboxState::new(signer, next_sequence, RecordBuffer::new(log.get_range()));
        state.recover(recovered, settled_batch, Instant::now());
        Arc::new(Self {
            shared: Mutex::new(Shared { state, wake_time: None }),
            disk,
            log: Arc::new(log.into()),
            submission_lock: Default::default(),
            work_available: Arc::default(),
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
        let is_earlier = |deadline| wake_time.is_none_or(|time| deadline < time);
        if !state.effects.is_empty() || state.get_group_deadline().is_some_and(is_earlier) {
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
        metrics.set_outbox_size(state.queue.trade_count(), state.open.len());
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
    ) -> Result<Submission, MemberError> {
        let _guard = self.submission_lock.lock().await;
        let has_room = |state: &OutboxState| {
            let trade_count = state.queue.trade_count() + trades.len().min(MAX_QUEUED_TRADES);
            let is_disk_current = state.records.byte_count() < MAX_UNWRITTEN_BYTES;
            state.check_active().map(|()| trade_count <= MAX_QUEUED_TRADES && is_disk_current)
        };
        while !self.read(has_room)? {
            self.room_available.notified().await;
        }
        self.push_trades(trades, holds_conflicts)
    }

    /// Like [`Self::submit_trades`], but ignores the limits.
    pub fn push_trades(
        &self,
        trades: &[NewTrade],
        holds_conflicts: bool,
    ) -> Result<Submission, MemberError> {
        let (submission, mut remainder) =
            Submission::new(trades.len(), self.work_available.clone());
        let dates = trades.chunk_by(|left, right| left.trade_date == right.trade_date);
        // Full groups are packed before the lock is taken, which a funding answer needs too.
        let pieces =
            dates.flat_map(|trades| trades.chunks(MAX_GROUP_TRADES)).map(|trades| match remainder
                .split_front(trades.len())
            {
                part if trades.len() < MAX_GROUP_TRADES => Piece::Partial(trades, part),
                part => Piece::Full(Chunk::new(trades, holds_conflicts, vec![part])),
            });
        let (pieces, now) = (pieces.collect::<Vec<_>>(), Instant::now());
        self.update(|state| {
            state.check_active()?;
            let next_sequence = state.next_sequence();
            for piece in pieces {
                match piece {
                    Piece::Full(mut chunk) => {
                        chunk.stored.first_sequence = next_sequence;
                        state.queue.push_chunk(chunk, now);
                    }
                    Piece::Partial(trades, part) => {
                        state.queue.push_trades(
                            (trades, holds_conflicts, part),
                            next_sequence,
                            now,
                        );
                    }
                }
            }
            Ok(submission)
        })
    }

    /// Returns the trades that have no answer now, oldest first.
    pub fn iter_trades(&self) -> impl Iterator<Item = NewTrade> + Send + use<> {
        let groups = self.update(|state| {
            state.remove_answered_trades();
            state.list_groups()
        });
        groups.into_iter().flat_map(|group| unpack_trades(&group))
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
        let trade_count = state.count_trades();
        OutboxStatus { trade_count, delay: delay.filter(|_| trade_count > 0) }
    }

    /// Makes the present state of the outbox durable, and returns the end index of its log.
    pub async fn flush(self: &Arc<Self>) -> Result<u64, MemberError> {
        self.write_records(|state| {
            state.remove_answered_trades();
            state.store_queue();
        })
        .await
    }

    pub async fn flush_periodically(
        self: &Arc<Self>,
        metrics: &Metrics,
    ) -> Result<(), MemberError> {
        loop {
            self.flush_needed.notified().await;
            tokio::time::sleep(FLUSH_DELAY).await;
            self.read(|state| metrics.set_outbox_size(state.queue.trade_count(), state.open.len()));
            // Trades that are about to be signed are written once, with their group.
            let store_blocked = |state: &mut OutboxState| {
                if state.get_group_deadline().is_none() {
                    state.store_queue();
                }
            };
            self.write_records(store_blocked).await?;
        }
    }

    async fn write_records(
        self: &Arc<Self>,
        prepare: fn(&mut OutboxState),
    ) -> Result<u64, MemberError> {
        let (outbox, log) = (self.clone(), self.log.clone().lock_owned().await);
        let write = move |_: &Disk| {
            let (records, live_indexes) = {
                let state = &mut outbox.shared.lock().state;
                prepare(state);
                state.records.take_records()
            };
            outbox.room_available.notify_one();
            let records: Vec<_> = records.into_iter().map(|record| encode(&record)).collect();
            log.append(live_indexes.end - records.len() as u64, &records)?;
            log.sync()?;
            log.purge_prefix(live_indexes.start)?;
            Ok(live_indexes.end)
        };
        self.disk.run(write).await
    }
}
