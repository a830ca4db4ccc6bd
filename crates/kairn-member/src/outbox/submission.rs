//! The handles through which callers get the results of their trades.

use std::sync::{Arc, Weak};

use kairn_protocol::{Rejection, TradeAck, TradeDate, TradeId, TradeTerms};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    MemberError,
    request_order::{Position, TradeSubject},
};

/// A matched trade, from the side of the member that submits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewTrade {
    pub trade_date: TradeDate,
    pub trade_id: TradeId,
    pub terms: TradeTerms,
}

impl NewTrade {
    pub fn to_subject(self) -> TradeSubject {
        TradeSubject::new(self.trade_date, &self.trade_id)
    }
}

#[derive(Clone, Debug, Default)]
pub struct SubmissionProgress {
    /// One per trade; `None` until the network answers.
    pub acks: Vec<Option<TradeAck>>,
    /// Set if the network rejected a whole group.
    pub rejection: Option<Rejection>,
    answered_count: usize,
}

/// The pending results of some trades. Dropping it frees the results, and does not withdraw the trades.
pub struct Submission {
    progress: Arc<Mutex<SubmissionProgress>>,
    /// Closed when the last [`Waiter`] is dropped.
    waiters: watch::Receiver<()>,
}

/// What the waiters of one submission share.
pub(super) struct Caller {
    progress: Weak<Mutex<SubmissionProgress>>,
    arrival: Position,
    _guard: watch::Sender<()>,
}

/// One trade of a submission, which has no answer yet.
pub(super) struct Waiter {
    pub caller: Arc<Caller>,
    pub index: usize,
}

impl Submission {
    pub(super) fn new(trade_count: usize, arrival: Position) -> (Self, Arc<Caller>) {
        let progress = SubmissionProgress { acks: vec![None; trade_count], ..Default::default() };
        let (progress, (_guard, waiters)) = (Arc::new(Mutex::new(progress)), watch::channel(()));
        let caller = Caller { progress: Arc::downgrade(&progress), arrival, _guard };
        (Self { progress, waiters }, Arc::new(caller))
    }

    /// Returns one result per trade, in order.
    pub async fn wait_for_acks(mut self) -> Result<Vec<TradeAck>, MemberError> {
        self.wait_until_answered().await?;
        let progress = std::mem::take(&mut *self.progress.lock());
        match progress.rejection {
            Some(rejection) => Err(rejection.into()),
            None => Ok(progress.acks.into_iter().map_while(|ack| ack).collect()),
        }
    }

    /// Waits until the network has answered for every trade. It is cancel-safe.
    pub async fn wait_until_answered(&mut self) -> Result<(), MemberError> {
        let _ = self.waiters.changed().await;
        let progress = self.progress.lock();
        (progress.answered_count == progress.acks.len()).then_some(()).ok_or(MemberError::Stopped)
    }

    pub fn into_progress(self) -> SubmissionProgress {
        Arc::try_unwrap(self.progress)
            .map_or_else(|shared| shared.lock().clone(), Mutex::into_inner)
    }
}

impl Waiter {
    pub fn get_arrival(&self) -> Position {
        self.caller.arrival
    }

    pub fn is_abandoned(&self) -> bool {
        self.caller.progress.strong_count() == 0
    }

    /// `result` is an error if the network rejected the trade's whole group.
    pub fn report_result(self, result: Result<TradeAck, &Rejection>) {
        let Some(progress) = self.caller.progress.upgrade() else { return };
        let mut progress = progress.lock();
        progress.answered_count += 1;
        match result {
            Ok(ack) => {
                let earlier_ack = progress.acks[self.index].replace(ack);
                assert!(earlier_ack.is_none(), "a trade got {ack:?} after {earlier_ack:?}");
            }
            Err(rejection) => progress.rejection = Some(rejection.clone()),
        }
    }
}
