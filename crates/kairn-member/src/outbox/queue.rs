//! Trades that wait to be signed, and the handles through which callers get their results.

use std::{collections::VecDeque, ops::Range};

use kairn_protocol::{
    Rejection, TradeAck, TradeAcks, TradeDate, TradeGroup, TradeId, TradeTerms,
    limits::MAX_GROUP_TRADES,
};
use tokio::sync::{OwnedSemaphorePermit, watch};

use crate::MemberError;

/// The number of unsigned trades at which [`crate::MemberNode::submit_trades`] starts to wait.
pub const MAX_QUEUED_TRADES: usize = 1 << 20;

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
    /// The trades before this index are in the outbox.
    pub signed_count: usize,
    /// Set if the network rejected a whole group.
    pub rejection: Option<Rejection>,
    answered_count: usize,
}

/// The pending results of some trades. Dropping it does not withdraw them.
pub struct Submission(watch::Receiver<SubmissionProgress>);

impl Submission {
    /// Returns one result per trade, in order.
    pub async fn wait_for_acks(mut self) -> Result<Vec<TradeAck>, MemberError> {
        self.wait_until_answered().await?;
        let progress = self.0.borrow();
        match &progress.rejection {
            Some(rejection) => Err(rejection.clone().into()),
            None => Ok(progress.acks.iter().flatten().copied().collect()),
        }
    }

    /// Waits until the network has answered for every trade. It is cancel-safe.
    pub async fn wait_until_answered(&mut self) -> Result<(), MemberError> {
        let answered = self.0.wait_for(|progress| progress.answered_count == progress.acks.len());
        answered.await.map(drop).map_err(|_| MemberError::Stopped)
    }

    pub fn get_progress(&self) -> SubmissionProgress {
        self.0.borrow().clone()
    }
}

pub(crate) struct QueuedTrades {
    trades: Vec<NewTrade>,
    holds_conflicts: bool,
    signed_count: usize,
    progress: watch::Sender<SubmissionProgress>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl QueuedTrades {
    pub fn new(
        trades: Vec<NewTrade>,
        holds_conflicts: bool,
        permit: Option<OwnedSemaphorePermit>,
    ) -> (Self, Submission) {
        let acks = vec![None; trades.len()];
        let (progress, receiver) =
            watch::channel(SubmissionProgress { acks, ..Default::default() });
        (
            Self { trades, holds_conflicts, signed_count: 0, progress, _permit: permit },
            Submission(receiver),
        )
    }

    fn get_unsigned(&self) -> &[NewTrade] {
        &self.trades[self.signed_count..]
    }
}

/// The submissions whose trades make up one group, in row order.
#[derive(Default)]
pub(super) struct GroupWaiters(Vec<(watch::Sender<SubmissionProgress>, Range<usize>)>);

impl GroupWaiters {
    pub fn complete(self, result: Result<&TradeAcks, Rejection>) {
        let mut acks = result.iter().flat_map(|acks| acks.iter());
        for (progress, range) in self.0 {
            progress.send_if_modified(|progress| {
                progress.answered_count += range.len();
                progress.acks[range].fill_with(|| acks.next());
                if let Err(rejection) = &result {
                    progress.rejection = Some(rejection.clone());
                }
                progress.answered_count == progress.acks.len()
            });
        }
    }
}

#[derive(Default)]
pub(super) struct TradeQueue {
    submissions: VecDeque<QueuedTrades>,
    trade_count: usize,
}

impl TradeQueue {
    pub fn push(&mut self, submission: QueuedTrades) {
        if !submission.trades.is_empty() {
            self.trade_count += submission.trades.len();
            self.submissions.push_back(submission);
        }
    }

    pub fn trade_count(&self) -> usize {
        self.trade_count
    }

    /// Packs the longest run of the oldest trades that fits one group, and returns its conflict flag too.
    pub fn take_group(&mut self) -> Option<(TradeGroup, bool, GroupWaiters)> {
        let trade_date = self.submissions.front()?.get_unsigned()[0].trade_date;
        let holds_conflicts = self.submissions[0].holds_conflicts;
        let submissions =
            self.submissions.iter().take_while(|it| it.holds_conflicts == holds_conflicts);
        let trades = submissions.flat_map(QueuedTrades::get_unsigned);
        let trades =
            trades.take(MAX_GROUP_TRADES).take_while(|trade| trade.trade_date == trade_date);
        let mut remaining_count = trades.clone().count();
        let rows = trades.map(|trade| (trade.trade_id.as_bytes(), trade.terms));
        let group = TradeGroup::pack(trade_date, rows);
        self.trade_count -= remaining_count;
        let mut waiters = GroupWaiters::default();
        while remaining_count > 0 {
            let submission = &mut self.submissions[0];
            let start = submission.signed_count;
            let end = submission.trades.len().min(start + remaining_count);
            remaining_count -= end - start;
            submission.signed_count = end;
            submission.progress.send_if_modified(|progress| {
                progress.signed_count = end;
                false
            });
            waiters.0.push((submission.progress.clone(), start..end));
            if submission.get_unsigned().is_empty() {
                self.submissions.pop_front();
            }
        }
        Some((group, holds_conflicts, waiters))
    }
}
