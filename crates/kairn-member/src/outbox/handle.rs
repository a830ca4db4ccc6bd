//! The outbox as the node's tasks share it.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use kairn_api::must_wake_sender;
use kairn_client::{Client, SubmitDelay};
use kairn_http::HopStats;
use kairn_outbox::{
    Effect, NewRow, OutboxError, OutboxState, PreparedRows, RequestOrder, RequestStart, RowDelay,
    Submission,
};
use kairn_protocol::{Deferral, LogIndex, MemberId, NodeEpoch, TradeDate, TradeKey};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use super::OutboxFiles;
use crate::{
    Checkpoint, MemberError, disk::Disk, metrics::Metrics, peer::PeerLink, role_state::SharedRole,
};

/// The most unsigned trades in the outbox, beyond which [`Outbox::submit_rows`] waits.
pub const MAX_QUEUED_TRADES: usize = 5_000_000;
/// With this many rows since the last write, the outbox takes no further ones until the disk has caught up.
const MAX_UNSTORED_ROWS: usize = 2 * MAX_QUEUED_TRADES;
/// The longest time for which a record that nobody waits for stays off the disk.
const FLUSH_DELAY: Duration = Duration::from_millis(250);
/// A listing releases the lock after this many rows.
const ROWS_PER_READ: usize = 1 << 14;

/// Why trades wait in the outbox.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Delay {
    #[error("this node is not the active one")]
    NotActive,
    #[error("the node has not reached the network since its start")]
    Starting,
    #[error("the node is reading its event stream after a start or a promotion")]
    TakingOver,
    #[error(transparent)]
    Network(SubmitDelay),
    #[error("the network refuses for now: {0}")]
    Deferred(Deferral),
    #[error("the network has not yet admitted the member's earlier trades")]
    Window,
    #[error("the node is applying the member's earlier trades to its books")]
    Books,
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

pub struct Outbox {
    shared: Mutex<Shared>,
    /// It tells why the node is not active.
    pub(crate) role: Arc<SharedRole>,
    /// The link to the member's other node, if it has one.
    pub(crate) peer: OnceLock<PeerLink>,
    pub(crate) hop_stats: Mutex<HopStats>,
    client: Client,
    disk: Arc<Disk>,
    /// The number of records that had ever been appended when the outbox was opened.
    pub(crate) opening_end_index: u64,
    /// See [`kairn_outbox::RecoveredRecords::cursor`].
    opening_cursor: Option<LogIndex>,
    /// Held for a whole flush. The flushes that wait for it then find their records written.
    files: Arc<tokio::sync::Mutex<OutboxFiles>>,
    /// Held while a submission waits for room, so that submissions keep their order.
    submission_lock: tokio::sync::Mutex<()>,
    pub(super) work_available: Notify,
    pub(super) rows_expired: Notify,
    flush_needed: Notify,
    capacity_available: Notify,
}

impl Outbox {
    /// Recovers the outbox, which takes rows at once, and signs nothing until the node is active.
    pub(crate) async fn open(
        disk: &Arc<Disk>,
        client: &Client,
        (member, last_epoch): (MemberId, NodeEpoch),
        order: Arc<RequestOrder>,
    ) -> Result<Arc<Self>, MemberError> {
        let recover = move |disk: &Disk| {
            let (files, mut recovered) = OutboxFiles::open(disk)?;
            recovered.last_epoch = last_epoch;
            Ok((
                recovered.cursor,
                OutboxState::new(member, order, recovered, files.log.get_range()),
                files,
            ))
        };
        let (opening_cursor, state, files) = disk.run(recover).await?;
        Ok(Arc::new(Self {
            shared: Mutex::new(Shared { state, wake_time: None }),
            role: Arc::default(),
            peer: OnceLock::new(),
            hop_stats: Mutex::default(),
            client: client.clone(),
            disk: disk.clone(),
            opening_end_index: files.log.get_range().end,
            opening_cursor,
            files: Arc::new(files.into()),
            submission_lock: Default::default(),
            work_available: Notify::new(),
            rows_expired: Notify::new(),
            flush_needed: Notify::new(),
            capacity_available: Notify::new(),
        }))
    }

    /// Returns whether the stream before `checkpoint` may have a result that the stored rows lack, as after a partial
    /// copy of the directory. The outbox of release 0.6.0 has no cursor.
    pub(crate) fn is_older_than(&self, checkpoint: &Checkpoint) -> bool {
        let has_fewer_records = self.opening_end_index < checkpoint.extension.outbox_end_index;
        self.opening_cursor.map_or(has_fewer_records, |cursor| cursor < checkpoint.cursor)
            && self.read(OutboxState::count_rows) > 0
    }

    pub(crate) fn read<T>(&self, read: impl FnOnce(&OutboxState) -> T) -> T {
        read(&self.shared.lock().state)
    }

    /// Applies `update`, and wakes the tasks that it gives work.
    pub(crate) fn update<T>(&self, update: impl FnOnce(&mut OutboxState) -> T) -> T {
        let Shared { state, wake_time } = &mut *self.shared.lock();
        let result = update(state);
        let must_wake = |send_time| must_wake_sender(*wake_time, send_time, Instant::now());
        if state.has_effects() || state.find_send_time().is_some_and(must_wake) {
            self.work_available.notify_one();
        }
        if state.has_unstored_changes() {
            self.flush_needed.notify_one();
        }
        if state.check_active().is_err() {
            self.capacity_available.notify_one();
        }
        result
    }

    /// Ends every caller's wait, and takes no further request.
    pub(crate) fn stop(&self) {
        let effects = self.update(|state| {
            state.stop(Instant::now());
            state.take_effects(Instant::now())
        });
        for effect in effects {
            if let Effect::Answer(answers) = effect {
                answers.notify_waiters();
            }
        }
    }

    /// Stores a stopped outbox, and ends its writes, so that its files can be opened again.
    pub(crate) async fn close(self: &Arc<Self>) -> Result<(), MemberError> {
        self.flush_queued_trades().await?;
        self.files.lock().await.failure = Some(MemberError::Stopped);
        Ok(())
    }

    /// Returns what is to be done now, and when to ask again.
    pub(super) fn take_effects(&self, metrics: &Metrics) -> (Vec<Effect>, Option<Instant>) {
        let Shared { state, wake_time } = &mut *self.shared.lock();
        let effects = state.take_effects(Instant::now());
        *wake_time = state.find_send_time();
        metrics.set_outbox_size(state.count_unsigned_rows(), state.count_commands());
        let cause = state.get_delay().and_then(|delay| match delay {
            RowDelay::Deferred(_) => Some("quota"),
            RowDelay::Window => Some("window"),
            RowDelay::Books => Some("books"),
            RowDelay::Starting | RowDelay::NotActive | RowDelay::TakingOver => None,
        });
        metrics.outbox_delays.lock().set_state(cause, Instant::now());
        self.capacity_available.notify_one();
        (effects, *wake_time)
    }

    pub(crate) fn convert_error(&self, error: OutboxError) -> MemberError {
        match error {
            OutboxError::NotActive => {
                self.role.check_active().err().unwrap_or(MemberError::Standby)
            }
            error => error.into(),
        }
    }

    /// Fails unless the node is active, or is starting and was active before.
    pub fn check_active(&self) -> Result<(), MemberError> {
        self.read(OutboxState::check_active).map_err(|error| self.convert_error(error))
    }

    /// Queues `rows` behind all earlier ones, once there is room for them. It is cancel-safe.
    pub async fn submit_rows(
        &self,
        rows: Vec<NewRow>,
        start: RequestStart,
    ) -> Result<Submission, MemberError> {
        let _guard = self.submission_lock.lock().await;
        while !self.has_capacity(rows.len())? {
            self.capacity_available.notified().await;
        }
        self.push_rows(rows, start)
    }

    /// Like [`Self::submit_rows`], but ignores the limits.
    pub(crate) fn push_rows(
        &self,
        rows: Vec<NewRow>,
        start: RequestStart,
    ) -> Result<Submission, MemberError> {
        let rows = PreparedRows::new(rows);
        let result = self.update(|state| state.push_rows(rows, &start, Instant::now()));
        result.map_err(|error| self.convert_error(error))
    }

    /// Returns whether the limits allow a submission of `row_count` trades now.
    pub fn has_capacity(&self, row_count: usize) -> Result<bool, MemberError> {
        self.check_active()?;
        Ok(self.read(|state| {
            state.count_unsigned_rows() + row_count.min(MAX_QUEUED_TRADES) <= MAX_QUEUED_TRADES
                && state.count_unstored_rows() < MAX_UNSTORED_ROWS
        }))
    }

    /// Returns the dates on which a row with `key` has no answer, in ascending order.
    pub fn list_queued_dates(&self, key: TradeKey) -> Vec<TradeDate> {
        let variants = self.read(|state| state.list_variants(key));
        let mut dates = Vec::from_iter(variants.into_iter().map(|(date, _)| date));
        dates.sort_unstable();
        dates.dedup();
        dates
    }

    /// Returns the oldest `limit` rows that satisfy `is_selected`. It omits a row that is answered meanwhile.
    pub async fn list_rows(
        &self,
        limit: usize,
        is_selected: impl Fn(&NewRow) -> bool,
    ) -> Vec<NewRow> {
        let mut handles = self.read(OutboxState::list_handles);
        if !handles.is_sorted() {
            let sort_handles = move || {
                handles.sort_unstable();
                handles
            };
            handles = self.disk.environment.run_blocking(sort_handles).await;
        }
        let mut rows = Vec::new();
        for (index, handles) in handles.chunks(ROWS_PER_READ).enumerate() {
            if rows.len() >= limit {
                break;
            } else if index > 0 {
                tokio::task::yield_now().await;
            }
            self.read(|state| {
                let selected =
                    handles.iter().filter_map(|it| state.get_row(*it)).filter(|it| is_selected(it));
                rows.extend(selected.take(limit - rows.len()).cloned());
            });
        }
        rows
    }

    pub fn get_status(&self) -> OutboxStatus {
        let network_delay = self.client.get_submit_delay().map(Delay::Network);
        let (trade_count, delay) = self.read(|state| (state.count_rows(), state.get_delay()));
        let delay = match delay {
            Some(RowDelay::NotActive) => Some(Delay::NotActive),
            Some(RowDelay::Starting) => Some(Delay::Starting),
            _ if network_delay.is_some() => network_delay,
            Some(RowDelay::TakingOver) => Some(Delay::TakingOver),
            Some(RowDelay::Deferred(deferral)) => Some(Delay::Deferred(deferral)),
            Some(RowDelay::Window) => Some(Delay::Window),
            Some(RowDelay::Books) => Some(Delay::Books),
            None => None,
        };
        OutboxStatus { trade_count, delay: delay.filter(|_| trade_count > 0) }
    }

    /// Makes the present state of the outbox durable, and returns the end index of its log.
    pub async fn flush(self: &Arc<Self>) -> Result<u64, MemberError> {
        self.write_records(false).await
    }

    /// Like [`Self::flush`]. A later start also fails if the unanswered trades are no longer on the disk.
    pub async fn flush_queued_trades(self: &Arc<Self>) -> Result<u64, MemberError> {
        self.write_records(true).await
    }

    pub(crate) async fn flush_periodically(
        self: &Arc<Self>,
        metrics: &Metrics,
    ) -> Result<(), MemberError> {
        loop {
            self.flush_needed.notified().await;
            tokio::time::sleep(FLUSH_DELAY).await;
            self.read(|it| metrics.set_outbox_size(it.count_unsigned_rows(), it.count_commands()));
            self.flush().await?;
        }
    }

    async fn write_records(self: &Arc<Self>, stores_end_index: bool) -> Result<u64, MemberError> {
        let (outbox, mut files) = (self.clone(), self.files.clone().lock_owned().await);
        let write = move |disk: &Disk| {
            if let Some(error) = &files.failure {
                return Err(error.clone());
            }
            let result = outbox.write_batches(disk, &mut files, stores_end_index);
            if let Err(error) = &result {
                // The periodic flush then stops the node.
                files.failure = Some(error.clone());
                outbox.flush_needed.notify_one();
            }
            result
        };
        self.disk.run(write).await
    }

    fn write_batches(
        &self,
        disk: &Disk,
        files: &mut OutboxFiles,
        stores_end_index: bool,
    ) -> Result<u64, MemberError> {
        let mut remaining_count = self.read(OutboxState::count_unstored_rows);
        let (live_indexes, row_count) = loop {
            let (batch, row_count) =
                self.update(|state| (state.take_records(), state.count_rows()));
            self.capacity_available.notify_one();
            files.append_batch(&batch)?;
            remaining_count = remaining_count.saturating_sub(batch.row_count);
            if remaining_count == 0 {
                break (batch.live_indexes, row_count);
            }
        };
        files.log.sync()?;
        files.log.purge_prefix(live_indexes.start)?;
        match row_count {
            0 => files.durable_end.store_index(disk, 0)?,
            _ if stores_end_index => files.durable_end.store_index(disk, live_indexes.end)?,
            _ => {}
        }
        Ok(live_indexes.end)
    }
}
