//! What the tasks of one member node share.

use std::sync::{Arc, atomic::AtomicUsize};

use kairn_client::{Client, DirectoryCache};
use kairn_outbox::RequestOrder;
use kairn_protocol::{BatchId, HistoryEpochId, Identity, LogIndex, MemberId, RequestVersion};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, RwLock, watch},
    task::JoinError,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Books, Observer,
    archive::HeldCertificate,
    disk::Disk,
    funding::{FundingSwitch, StopReach},
    metrics::Metrics,
    outbox::Outbox,
    role_state::{NodeRole, SharedRole},
};

/// About a millisecond.
pub(crate) const MAX_INLINE_LOOKUPS: usize = 1 << 11;

/// How far the books have come.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub cursor: LogIndex,
    /// The end of the log when the node started, or when the books last went back.
    pub current_index: LogIndex,
    pub checkpoint_cursor: LogIndex,
    pub settled_batch: BatchId,
    /// The newest certificate, which is ahead of `settled_batch` while a restarted node catches up.
    pub held: HeldCertificate,
    /// See [`Books::is_funding_enabled`].
    pub is_funding_enabled: bool,
    /// The version of the command that last set the funding switch, or 0.
    pub switch_sequence: u64,
    pub has_policy_holds: bool,
}

impl Progress {
    pub fn new(books: &Books, held: Option<HeldCertificate>, current_index: LogIndex) -> Self {
        let checkpoint = books.checkpoint();
        let settled_batch = checkpoint.settled_batch;
        let held = held.filter(|held| held.batch_id > settled_batch);
        let digest = checkpoint.settled_digest;
        Self {
            cursor: books.cursor(),
            current_index,
            checkpoint_cursor: checkpoint.cursor,
            settled_batch,
            held: held.unwrap_or(HeldCertificate { batch_id: settled_batch, digest }),
            is_funding_enabled: books.is_funding_enabled(),
            switch_sequence: books.switch_sequence(),
            has_policy_holds: books.has_policy_holds(),
        }
    }

    /// Returns whether the books have caught up, so that they show no outdated state.
    pub fn is_current(&self) -> bool {
        self.cursor >= self.current_index
    }
}

pub struct Context {
    pub member: MemberId,
    pub client: Client,
    pub disk: Arc<Disk>,
    pub outbox: Arc<Outbox>,
    pub order: Arc<RequestOrder>,
    pub observer: Option<Arc<dyn Observer>>,
    pub metrics: Metrics,
    pub books: Arc<RwLock<Books>>,
    pub progress: watch::Sender<Progress>,
    /// The batch up to which every statement is on disk.
    pub archived_batch: watch::Sender<BatchId>,
    /// The newest answer of [`crate::continuity::check_continuity`].
    pub identity: Mutex<Identity>,
    /// The node stops when this epoch ends.
    pub history_epoch: HistoryEpochId,
    /// Its ids are valid only in `history_epoch`, so the next node of this process must not reuse it.
    pub directory: Arc<DirectoryCache>,
    pub role: Arc<SharedRole>,
    /// Notified when a batch freezes or closes, or the funding switch, an agreement or the role changes.
    pub funding_changed: Notify,
    pub funding_switch: Arc<FundingSwitch>,
    /// See [`Self::exclude_back_office`].
    pub back_office_lock: Arc<RwLock<()>>,
    /// The number of answered back-office requests whose commands the books do not show yet.
    pub late_command_count: AtomicUsize,
}

impl Context {
    pub fn is_funding_enabled(&self) -> bool {
        let progress = *self.progress.borrow();
        progress.is_funding_enabled
            && progress.switch_sequence >= self.funding_switch.stop_version.borrow().0
    }

    /// Returns the version of the local stop of funding, or 0 if the books show that setting or a later one.
    pub(crate) fn get_unrecorded_stop(&self) -> RequestVersion {
        let version = *self.funding_switch.stop_version.borrow();
        if version.0 > self.progress.borrow().switch_sequence { version } else { RequestVersion(0) }
    }

    /// Returns how far the last stop that this node took from its back office has come.
    pub fn get_stop_reach(&self) -> StopReach {
        let (reach, state) = (self.funding_switch.get_stop_reach(), self.role.get_state());
        // A stop of a later epoch is a copy from the other node, which may have resumed funding since.
        let is_replaced = state.role != NodeRole::Active
            || self.funding_switch.stop_version.borrow().epoch() > state.epoch;
        if is_replaced { StopReach::ThisNode } else { reach }
    }

    /// Returns whether the node is active, and its books show all that earlier processes did.
    pub fn is_acting(&self) -> bool {
        let (state, progress) = (self.role.get_state(), *self.progress.borrow());
        state.role == NodeRole::Active
            && progress.is_current()
            && progress.cursor >= state.claim_index
    }

    pub async fn wait_until_acting(&self) {
        self.wait_until(|| self.is_acting()).await;
    }

    /// Waits for a condition on the role and the progress.
    pub async fn wait_until(&self, is_reached: impl Fn() -> bool) {
        let (mut role, mut progress) = (self.role.state.subscribe(), self.progress.subscribe());
        while !is_reached() {
            tokio::select! {
                biased;
                _ = role.changed() => {}
                _ = progress.changed() => {}
            }
        }
    }

    /// Runs `read`, which may take long, without blocking the runtime.
    pub async fn read_books<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Books) -> T + Send + 'static,
    ) -> T {
        let books = self.books.clone().read_owned().await;
        self.disk.environment.run_blocking(move || read(&books)).await
    }

    /// Like [`Self::read_books`], for `lookup_count` lookups. No page can be applied from the moment that a waiting
    /// reader is granted the lock, so a few lookups wait for neither a blocking thread nor the caller's busy task.
    pub(crate) async fn look_up_trades<T: Send + 'static>(
        &self,
        lookup_count: usize,
        read: impl FnOnce(&Books) -> T + Send + 'static,
    ) -> T {
        if lookup_count > MAX_INLINE_LOOKUPS {
            return self.read_books(read).await;
        } else if let Ok(books) = self.books.try_read() {
            return read(&books);
        }
        let books = self.books.clone();
        let task = tokio::spawn(async move { read(&*books.read().await) });
        match AbortOnDropHandle::new(task).await.map_err(JoinError::try_into_panic) {
            Ok(value) => value,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down.
            Err(Err(_)) => std::future::pending().await,
        }
    }

    pub async fn wait_for_progress(&self, is_reached: impl FnMut(&Progress) -> bool) {
        self.progress.subscribe().wait_for(is_reached).await.expect("self holds the sender");
    }
}
