//! The handles through which callers get the results of their rows.

use std::sync::{Arc, Weak};

use kairn_protocol::{Rejection, TradeAck};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::error::OutboxError;

#[derive(Clone, Debug, Default)]
pub struct SubmissionProgress {
    /// One per row; `None` until the network answers.
    pub acks: Vec<Option<TradeAck>>,
    /// Set if the network rejected a whole group.
    pub rejection: Option<Rejection>,
    answered_count: usize,
}

/// The pending results of some rows. Dropping it frees the results, and does not withdraw the rows.
pub struct Submission {
    progress: Arc<Mutex<SubmissionProgress>>,
    /// Closed when the last [`Waiter`] is dropped.
    waiters: watch::Receiver<()>,
}

/// What the waiters of one submission share.
pub(crate) struct Caller {
    progress: Weak<Mutex<SubmissionProgress>>,
    _guard: watch::Sender<()>,
}

/// One row of a submission, which has no answer yet.
pub(crate) struct Waiter {
    pub caller: Arc<Caller>,
    pub index: usize,
}

impl Submission {
    pub(crate) fn new(row_count: usize) -> (Self, Arc<Caller>) {
        let progress = SubmissionProgress { acks: vec![None; row_count], ..Default::default() };
        let (progress, (_guard, waiters)) = (Arc::new(Mutex::new(progress)), watch::channel(()));
        let caller = Caller { progress: Arc::downgrade(&progress), _guard };
        (Self { progress, waiters }, Arc::new(caller))
    }

    /// Returns one result per row, in order.
    pub async fn wait_for_acks(mut self) -> Result<Vec<TradeAck>, OutboxError> {
        self.wait_until_answered().await?;
        let progress = self.into_progress();
        match progress.rejection {
            Some(rejection) => Err(rejection.into()),
            None => Ok(progress.acks.into_iter().map_while(|ack| ack).collect()),
        }
    }

    /// Waits until the network has answered every row. It is cancel-safe.
    pub async fn wait_until_answered(&mut self) -> Result<(), OutboxError> {
        let _ = self.waiters.changed().await;
        self.is_answered().then_some(()).ok_or(OutboxError::Stopped)
    }

    pub fn is_answered(&self) -> bool {
        let progress = self.progress.lock();
        progress.answered_count == progress.acks.len()
    }

    pub fn into_progress(self) -> SubmissionProgress {
        Arc::try_unwrap(self.progress)
            .map_or_else(|shared| shared.lock().clone(), Mutex::into_inner)
    }
}

impl Waiter {
    pub fn is_abandoned(&self) -> bool {
        self.caller.progress.strong_count() == 0
    }

    /// `rejection` is that of the row's whole group, which then has no `ack`.
    pub fn report_result(self, ack: Option<TradeAck>, rejection: Option<&Rejection>) {
        let Some(progress) = self.caller.progress.upgrade() else { return };
        let mut progress = progress.lock();
        progress.answered_count += 1;
        let earlier_ack = std::mem::replace(&mut progress.acks[self.index], ack);
        assert!(earlier_ack.is_none(), "a row got {ack:?} after {earlier_ack:?}");
        if ack.is_none() {
            progress.rejection = rejection.cloned();
        }
    }
}
