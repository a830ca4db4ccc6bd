//! The handles through which callers get the results of their trades.

use std::{
    ops::Range,
    sync::{Arc, Weak},
};

use kairn_protocol::{Rejection, TradeAck, TradeAcks, TradeDate, TradeId, TradeTerms};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::MemberError;

/// A matched trade, from the side of the member that submits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewTrade {
    pub trade_date: TradeDate,
    pub trade_id: TradeId,
    pub terms: TradeTerms,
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
    /// Dropped after `progress`.
    guard: CallerGuard,
}

/// Wakes the sender if the caller leaves before its answer, which can make the next group due.
struct CallerGuard {
    /// Closed when the last [`SubmissionPart`] is dropped.
    parts: watch::Receiver<()>,
    work_available: Arc<Notify>,
}

impl Drop for CallerGuard {
    fn drop(&mut self) {
        if self.parts.has_changed().is_ok() {
            self.work_available.notify_one();
        }
    }
}

/// The trades of one submission that are in one group.
#[derive(Clone)]
pub(super) struct SubmissionPart {
    progress: Weak<Mutex<SubmissionProgress>>,
    indexes: Range<usize>,
    /// The row of the first trade in its group. Recovered rows before it belong to no part.
    first_row: usize,
    _guard: watch::Sender<()>,
}

impl Submission {
    pub(super) fn new(trade_count: usize, work_available: Arc<Notify>) -> (Self, SubmissionPart) {
        let progress = SubmissionProgress { acks: vec![None; trade_count], ..Default::default() };
        let (progress, (_guard, parts)) = (Arc::new(Mutex::new(progress)), watch::channel(()));
        let whole = SubmissionPart {
            progress: Arc::downgrade(&progress),
            indexes: 0..trade_count,
            first_row: 0,
            _guard,
        };
        (Self { progress, guard: CallerGuard { parts, work_available } }, whole)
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
        let _ = self.guard.parts.changed().await;
        let progress = self.progress.lock();
        (progress.answered_count == progress.acks.len()).then_some(()).ok_or(MemberError::Stopped)
    }

    pub fn into_progress(self) -> SubmissionProgress {
        Arc::try_unwrap(self.progress)
            .map_or_else(|shared| shared.lock().clone(), Mutex::into_inner)
    }
}

impl SubmissionPart {
    /// Removes the first `trade_count` trades, and returns them as a part.
    pub fn split_front(&mut self, trade_count: usize) -> Self {
        let indexes = self.indexes.start..self.indexes.start + trade_count;
        self.indexes.start = indexes.end;
        Self { indexes, ..self.clone() }
    }

    /// Returns the part for a group that has `row_count` more rows before it.
    pub fn shift_rows(self, row_count: usize) -> Self {
        Self { first_row: self.first_row + row_count, ..self }
    }
}

/// Returns the number of trades of `parts` whose callers still wait for the answer.
pub(super) fn count_awaited_trades(parts: &[SubmissionPart]) -> usize {
    let awaited = parts.iter().filter(|part| part.progress.strong_count() > 0);
    awaited.map(|part| part.indexes.len()).sum()
}

/// Hands the `result` of a group to its `parts`, which are in row order.
pub(super) fn complete_parts(parts: Vec<SubmissionPart>, result: Result<&TradeAcks, &Rejection>) {
    let (mut acks, mut next_row) = (result.iter().flat_map(|acks| acks.iter()), 0);
    for part in parts {
        let Some(progress) = part.progress.upgrade() else { continue };
        let part_acks = acks.by_ref().skip(part.first_row - next_row).take(part.indexes.len());
        next_row = part.first_row + part.indexes.len();
        let mut progress = progress.lock();
        progress.answered_count += part.indexes.len();
        for (slot, ack) in progress.acks[part.indexes.clone()].iter_mut().zip(part_acks) {
            let earlier_ack = slot.replace(ack);
            assert!(earlier_ack.is_none(), "a trade got {ack:?} after {earlier_ack:?}");
        }
        if let Err(rejection) = result {
            progress.rejection = Some(rejection.clone());
        }
    }
}
